//! Keeps track of the other side of a fork, and lets an operator choose the side to keep.
//!
//! A side normally gives way when it learns that the other has retired it. But a node believes no
//! member that it has retired itself. So once each side has retired the other, the operator's latest
//! word decides.

use std::collections::BTreeMap;

use crate::engine::{Action, Engine, FORKED, Now};
use crate::fleet_state::Line;
use crate::ids::{Address, MemberId, Micros, SECOND};
use crate::wire::{Message, Purpose, Standing, VersionVector};

/// How long a peer counts as on the other side after it last showed that.
const MEMORY: Micros = 30 * SECOND;
/// How often one of those peers is asked again. It may be in no roster.
const ASK_GAP: Micros = SECOND;
/// How long an order to give way holds, if no snapshot comes of it.
const ORDER_LIFE: Micros = 600 * SECOND;
const MAX_PEERS: usize = 1024;

#[derive(Debug, Default)]
pub struct Fork {
    /// Each peer's member, and when it last showed that it has passed other decrees.
    peers: BTreeMap<Address, (MemberId, Micros)>,
    ask_at: Micros,
    /// The time of day at which this node's side was last chosen, by an order here or a retirement.
    chosen_at: Micros,
    /// The peer that this node is to give way to, and until when.
    order: Option<(Address, Micros)>,
}

impl Fork {
    /// The operator may have asked another node, and an earlier order may still be on its way here.
    pub(in crate::engine) fn on_retirement(&mut self, at: Micros) {
        self.chosen_at = self.chosen_at.max(at);
    }
}

impl Engine {
    /// The members that are known to run on the other side of a fork.
    pub fn other_side(&self) -> impl Iterator<Item = (MemberId, Address)> {
        self.fork.peers.iter().map(|(address, (member, _))| (*member, *address))
    }

    /// An operator has retired a member by force. It is to give way even if it has retired this one.
    pub fn overrule(&mut self, now: Now, member: MemberId, address: Address) {
        let at = self.clocks().wall(now.steady);
        (self.fork.chosen_at, self.fork.order) = (at, None);
        if self.durable.has_landmarks() {
            self.out.send(address, Message::GiveWay { member, at });
        }
    }

    pub(in crate::engine) fn on_order_to_give_way(
        &mut self,
        now: Micros,
        from: Address,
        at: Micros,
    ) {
        if at > self.fork.chosen_at {
            self.fork.order = Some((from, now + ORDER_LIFE));
            self.send_summary(from, Some(Purpose::Exchange), None);
        }
    }

    /// A peer says that this node's member is retired, or else has passed other decrees.
    pub(in crate::engine) fn on_rejection(
        &mut self,
        now: Now,
        peer: (Address, MemberId),
        retired: bool,
    ) {
        let (from, sender) = peer;
        if !self.durable.is_retired(sender) || self.fork.order.is_some_and(|it| it.0 == from) {
            self.on_disowned(now, from, retired);
        }
        // In one line of decrees, whoever knows of the later retirement knows of the earlier.
        if !retired || self.durable.is_retired(sender) && self.durable.member(self.member).is_some()
        {
            self.note_other_side(now.steady, peer);
        }
    }

    pub(in crate::engine) fn note_side(
        &mut self,
        now: Micros,
        peer: (Address, MemberId),
        its: &VersionVector,
    ) {
        let (from, sender) = peer;
        if self.is_far_ahead_of(its) && self.is_ready() && self.durable.has_landmarks() {
            let line = self.durable.line_at(its.decree);
            line.into_iter().for_each(|line| self.out.send(from, Message::Line(line)));
        }
        let is_forked = self.durable.has_forked_from(its.decree, its.decree_digest);
        if is_forked && its.standing == Standing::Ready {
            self.note_other_side(now, peer);
        } else if self.fork.peers.get(&from).is_some_and(|(member, _)| *member != sender) {
            self.fork.peers.remove(&from);
        }
        self.note_decree_of(peer, its);
    }

    /// Whether a summary's sender is known to have passed other decrees than this node.
    pub(in crate::engine) fn is_forked_from(
        &self,
        (from, sender): (Address, MemberId),
        its: &VersionVector,
    ) -> bool {
        let has_said_so =
            || self.fork.peers.get(&from).is_some_and(|(member, _)| *member == sender);
        self.durable.has_forked_from(its.decree, its.decree_digest)
            || self.is_far_ahead_of(its) && has_said_so()
    }

    /// Whether the summary's latest decree is too old for its digest to be remembered.
    fn is_far_ahead_of(&self, its: &VersionVector) -> bool {
        its.decree < self.durable.decree_number()
            && self.durable.decree_digest(its.decree).is_none()
    }

    /// A peer that is far ahead leaves it to this node to tell whether they have forked.
    pub(in crate::engine) fn on_line(
        &mut self,
        now: Now,
        (from, sender): (Address, MemberId),
        line: Line,
    ) {
        if !self.durable.has_left_line(line) {
            return;
        }
        if self.durable.has_started(self.member) {
            self.out.send(from, Message::Disowned { member: sender, retired: false });
        }
        self.on_rejection(now, (from, sender), false);
    }

    fn note_other_side(&mut self, now: Micros, (from, member): (Address, MemberId)) {
        if self.fork.peers.len() < MAX_PEERS || self.fork.peers.contains_key(&from) {
            self.fork.peers.insert(from, (member, now));
        }
        if self.durable.is_retired(member) {
            // Other peers have been reported as their frames were dropped.
            self.out.act(Action::Rejected { from, reason: FORKED });
        }
    }

    pub(in crate::engine) fn watch_other_side(&mut self, now: Micros) {
        let Fork { peers, ask_at, order, .. } = &mut self.fork;
        if now < *ask_at {
            return;
        }
        *ask_at = now + ASK_GAP;
        peers.retain(|_, (_, at)| now < *at + MEMORY);
        order.take_if(|(_, until)| *until <= now);
        let stalest = peers.iter().min_by_key(|(_, (_, at))| *at).map(|(peer, _)| *peer);
        let latest = peers.iter().max_by_key(|(_, (_, at))| *at).map(|(peer, _)| *peer);
        for peer in [order.map(|it| it.0).or(stalest), latest].into_iter().flatten() {
            self.send_summary(peer, Some(Purpose::Exchange), None);
        }
    }
}
