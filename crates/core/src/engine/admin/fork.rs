//! Keeps track of the other side of a fork, and lets an operator choose the side to keep.
//!
//! A fleet has *forked* if two groups of members have passed different decrees under one number. A
//! retirement on one side then binds nobody on the other. A node gives way only to an operator's
//! *order*, which comes of retiring it by force. If both sides have one, the latest decides.

use std::collections::BTreeMap;

use super::hearsay::Hearsay;
use crate::engine::node::Node;
use crate::engine::{Action, FORKED, Now, State};
use crate::ids::{Address, MemberId, Micros, SECOND};
use crate::timeline::AGREEMENT;
use crate::wire::{Message, Purpose, Standing, VersionVector};

/// How long a peer counts as on the other side after it last showed that.
pub(super) const MEMORY: Micros = 30 * SECOND;
/// How often one of those peers is asked again. It may be in no roster.
const ASK_GAP: Micros = SECOND;
/// How long an order to give way is repeated, and how long it holds if no snapshot comes of it.
const ORDER_LIFE: Micros = 600 * SECOND;
/// How often a voter calls at the addresses of those that its side has forced out.
const CALL_GAP: Micros = 60 * SECOND;
pub(super) const MAX_PEERS: usize = 1024;

/// Each peer's member, and until when it counts as on the other side.
pub(super) type Peers = BTreeMap<Address, (MemberId, Micros)>;

#[derive(Debug, Default)]
pub struct Fork {
    /// Those that have shown this node that they have passed other decrees.
    peers: Peers,
    pub hearsay: Hearsay,
    ask_at: Micros,
    call_at: Micros,
    /// When this node's side was last chosen: the time of an order here, or a retirement's stamp.
    chosen_at: Micros,
    /// When this node learned of that, by its steady clock.
    learned_at: Micros,
    /// The peer that this node is to give way to, and until when.
    order: Option<((Address, MemberId), Micros)>,
    /// The members that are to give way to this node: the time of day of each order, and until when.
    overruled: BTreeMap<MemberId, (Micros, Micros)>,
}

impl Fork {
    /// The operator may have asked another node, and an earlier order may still be on its way here.
    pub(in crate::engine) fn on_retirement(&mut self, now: Micros, at: Micros) {
        (self.chosen_at, self.learned_at) = (self.chosen_at.max(at), now);
    }

    /// The member to whose side an operator has ordered this node.
    pub fn gives_way_to(&self) -> Option<MemberId> {
        self.order.map(|((_, member), _)| member)
    }

    /// Whom to ask for the snapshot that an order calls for. A node that still serves its own side
    /// does not keep asking one that has fallen silent.
    pub fn ordered_donor(&self, node: &Node) -> Option<Address> {
        let (peer, _) = self.order?;
        (node.state == State::Expelled || self.is_on_other_side(peer)).then_some(peer.0)
    }

    pub fn is_on_other_side(&self, (from, sender): (Address, MemberId)) -> bool {
        self.peers.get(&from).is_some_and(|(member, _)| *member == sender)
    }

    pub fn other_side(&self) -> impl Iterator<Item = (MemberId, Address)> {
        self.peers.iter().map(|(address, (member, _))| (*member, *address))
    }

    /// The same, with those that only other nodes of this side have met.
    pub fn reported_side(&self, node: &Node) -> impl Iterator<Item = (MemberId, Address)> + use<> {
        let all = self.hearsay.with(&self.peers, &node.durable);
        all.into_iter().map(|(address, (member, _))| (member, address))
    }

    /// An operator who forces a side away from members takes them for destroyed, and so makes no choice
    /// between two sides. That takes a retirement once the fork is known, or on the side that they left.
    pub fn overrule(&mut self, node: &mut Node, now: Now, member: MemberId, address: Address) {
        let at = node.clocks().wall(now.steady);
        (self.chosen_at, self.learned_at, self.order) = (at, now.steady, None);
        let is_choice =
            self.reported_side(node).next().is_some() || node.durable.has_followed_force(member);
        if is_choice {
            self.overruled.insert(member, (at, now.steady + ORDER_LIFE));
            self.repeat_order(node, (address, member));
        }
    }

    fn repeat_order(&self, node: &mut Node, (address, member): (Address, MemberId)) {
        if let Some(&(at, _)) = self.overruled.get(&member) {
            node.out.send(address, Message::GiveWay { member, at });
        }
    }

    pub fn on_order_to_give_way(
        &mut self,
        node: &mut Node,
        now: Micros,
        peer: (Address, MemberId),
        at: Micros,
    ) {
        // A stamp may be far ahead of the time of day, but the choice came before this node knew of it.
        let chosen_at = self.chosen_at.min(node.clocks().wall(self.learned_at) + AGREEMENT);
        if at > chosen_at && self.is_on_other_side(peer) {
            self.overruled.clear();
            if self.order.replace((peer, now + ORDER_LIFE)).is_none() {
                node.send_summary(peer.0, Some(Purpose::Exchange), None);
            }
        }
    }

    pub fn note_side(
        &mut self,
        node: &mut Node,
        now: Micros,
        peer: (Address, MemberId),
        its: &VersionVector,
    ) {
        let (from, sender) = peer;
        // Whoever gave the order has started again, so its side may have given way instead.
        let is_ready = its.standing == Standing::Ready;
        self.order.take_if(|((at, by), _)| *at == from && *by != sender && is_ready);
        if is_far_ahead_of(node, its) && node.is_ready() {
            let line = node.durable.line_at(its.decree);
            line.into_iter().for_each(|line| node.out.send(from, Message::Line(line)));
        }
        let is_forked = node.durable.has_forked_from(its.decree, its.decree_digest);
        // One that was retired here may never become ready, unless it is ordered to give way.
        let is_stuck = its.standing == Standing::Starting && node.durable.is_retired(sender);
        if is_forked && (is_ready || is_stuck) {
            self.note_other_side(node, now, peer);
        } else if !self.is_on_other_side(peer)
            || node.durable.decree_digest(its.decree) == Some(its.decree_digest)
        {
            self.peers.remove(&from);
        }
    }

    /// Whether a summary's sender is known to have passed other decrees than this node.
    pub fn is_forked_from(
        &self,
        node: &Node,
        peer: (Address, MemberId),
        its: &VersionVector,
    ) -> bool {
        match node.durable.decree_digest(its.decree) {
            Some(ours) => ours != its.decree_digest,
            None => {
                self.is_on_other_side(peer)
                    || node.durable.has_forked_from(its.decree, its.decree_digest)
            }
        }
    }

    pub fn note_other_side(
        &mut self,
        node: &mut Node,
        now: Micros,
        (from, member): (Address, MemberId),
    ) {
        if self.peers.len() < MAX_PEERS || self.peers.contains_key(&from) {
            self.peers.insert(from, (member, now + MEMORY));
        }
        self.repeat_order(node, (from, member));
        if node.durable.is_retired(member) {
            // Other peers have been reported as their frames were dropped.
            node.out.act(Action::Rejected { from, reason: FORKED });
        }
    }

    pub fn watch_other_side(&mut self, node: &mut Node, now: Micros) {
        let Fork { peers, hearsay, ask_at, order, overruled, .. } = self;
        if now < *ask_at {
            return;
        }
        *ask_at = now + ASK_GAP;
        peers.retain(|_, (_, until)| now < *until);
        overruled.retain(|_, (_, until)| now < *until);
        // Without the order, a node that has left its side would join it again.
        order.take_if(|(_, until)| *until <= now && node.state != State::Expelled);
        let stalest = peers.iter().min_by_key(|(_, (_, at))| *at).map(|(peer, _)| *peer);
        let latest = peers.iter().max_by_key(|(_, (_, at))| *at).map(|(peer, _)| *peer);
        for peer in [order.map(|((peer, _), _)| peer).or(stalest), latest].into_iter().flatten() {
            node.send_summary(peer, Some(Purpose::Exchange), None);
        }
        hearsay.pass_on(node, now, peers);
        // A node obeys only a peer that it has met.
        let reported = (!overruled.is_empty()).then(|| hearsay.with(peers, &node.durable));
        for (peer, (member, _)) in reported.unwrap_or_default() {
            if overruled.contains_key(&member) && !peers.contains_key(&peer) {
                node.send_summary(peer, Some(Purpose::Exchange), None);
            }
        }
    }

    /// Sides that have retired each other, and have no seed on the other, would otherwise never meet.
    /// Only a node that has forked does anything about a [`Message::Line`].
    pub fn call_forced_out(&mut self, node: &mut Node, now: Micros) {
        if now >= self.call_at && node.durable.voters().contains(&node.member) {
            self.call_at = now + CALL_GAP;
            for (address, line) in node.durable.forced_out(node.clocks().wall(now)) {
                node.out.send(address, Message::Line(line));
            }
        }
    }
}

/// Whether the summary's latest decree is too old for its digest to be remembered.
fn is_far_ahead_of(node: &Node, its: &VersionVector) -> bool {
    its.decree < node.durable.decree_number() && node.durable.decree_digest(its.decree).is_none()
}
