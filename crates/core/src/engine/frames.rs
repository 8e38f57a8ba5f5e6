//! What the engine does with each message from a peer.

use crate::engine::delivery::inbox::Way;
use crate::engine::{Action, Engine, Now, State, surroundings};
use crate::fleet_state::{FORMAT, FleetState};
use crate::ids::{Address, FleetId, MemberId, Micros};
use crate::overlay;
use crate::txn::Fragment;
use crate::wire::{Envelope, Message, Purpose, Reply, Rest, Standing, VersionVector};

/// How many consensus messages of unknown members are kept. Their senders repeat the others.
const MAX_EARLY: usize = 16;

/// Why a peer on the other side of a fork is ignored.
pub const FORKED: &str = "it has passed other decrees than this node, so the fleet has forked; on the side to keep, retire the other side's members with --force";

/// Why a peer of another fleet is ignored.
pub const FOREIGN: &str = "it belongs to another fleet; if `meshrow init` ran on both, start one again with an empty directory";

/// Why a fleet that this version cannot follow is ignored.
const TOO_NEW: &str =
    "its fleet writes a format that this version of Meshrow does not understand; upgrade this node";

impl Engine {
    pub(super) fn on_frame(&mut self, now: Now, from: Address, frame: &[u8]) {
        let Ok(Envelope { fleet, member, message }) = Envelope::decode(frame) else {
            return self.out.act(Action::Rejected { from, reason: "it sent a malformed frame" });
        };
        if fleet != self.out.fleet {
            self.handover.on_outsider((from, member), &self.durable);
        }
        if !self.is_for_this_fleet(now, (from, fleet), &message) {
            return;
        }
        if from == self.member_info.address {
            return;
        }
        let steady = now.steady;
        if member == self.member {
            self.startup.clone_detector.on_own_frame(steady, from);
        }
        self.overlay.heard(steady, from);
        self.on_message(now, (from, member), message);
    }

    fn on_message(&mut self, now: Now, (from, member): (Address, MemberId), message: Message) {
        let steady = now.steady;
        match message {
            // Gossip would bring the name to nodes that cannot read it.
            Message::Overlay(_) if !self.durable.is_empty() && !self.durable.can_record(from) => {}
            Message::Overlay(message) => self.overlay.on_message(steady, now.wall, from, message),
            Message::VersionVector { summary, .. } if summary.format > FORMAT => {
                self.out.act(Action::Rejected { from, reason: TOO_NEW });
            }
            Message::VersionVector { summary, ask, reply } => {
                self.handover.on_reply(member, reply.as_ref(), self.origin);
                self.note_side(steady, (from, member), &summary);
                self.on_summary(now, (from, member), summary, ask, reply);
            }
            Message::Abridged { summary, ask, reply } => match summary.restore(&self.durable) {
                Some(summary) => {
                    let message = Message::VersionVector { summary, ask, reply };
                    self.on_message(now, (from, member), message);
                }
                None if ask.is_some() => self.out.send(from, Message::AskInFull),
                None => self.send_summary(from, Some(Purpose::Exchange), None),
            },
            Message::AskInFull => self.send_summary(from, Some(Purpose::Exchange), None),
            Message::Disowned { member: disowned, retired } => {
                if disowned == self.member {
                    self.on_rejection(now, (from, member), retired);
                }
            }
            Message::GiveWay { member: overruled, at } => {
                if overruled == self.member && self.durable.is_retired(member) {
                    self.on_order_to_give_way(steady, from, at);
                }
            }
            Message::Line(line) => self.on_line(now, (from, member), line),
            Message::Rival(rival) => self.on_rival(from, rival),
            // A disk that must join anew has written nothing here, and may hold unsent writes.
            Message::Pull(_)
                if self.startup.clone_detector.withholds_writes() && !self.is_moving() => {}
            Message::Pull(pull) => {
                self.server.on_pull(steady, from, pull, (&self.durable, &self.inbox), &mut self.out)
            }
            Message::Pulled(part) => {
                let is_long = part.is_long || matches!(part.rest, Some(Rest::More(_)));
                let way = if is_long && self.is_ready() { Way::Arrears } else { Way::Pulled };
                for fragment in &part.fragments {
                    if self.takes(fragment)
                        && self.inbox.offer(steady, from, fragment, way, &mut self.out)
                    {
                        self.join_swarm(steady, fragment, way);
                    }
                }
                let around = surroundings(&self.inbox, &self.nearest, self.state, &self.startup);
                if self.anti_entropy.on_pulled(steady, from, &part, &around) {
                    self.look_for_donors(steady, from);
                }
            }
            Message::Merging(mergers) => self.on_merging(steady, mergers),
            Message::Preparing { id, sample } => self.together.on_preparing(steady, id, sample),
            Message::Swap(swap) => self.on_swap(steady, from, swap),
            Message::Swapped(fragment) => self.on_swapped(steady, from, &fragment),
            Message::Offers(offers) => self.on_offers(steady, offers),
            Message::Sealable(point) => self.on_sealable(member, point),
            // A member that has yet to hear of an eviction passes on that machine's requests too.
            Message::Join(it) if it.member != member && self.durable.latest_eviction() > 0 => {}
            Message::CheckedJoin { eviction, .. } if eviction < self.durable.latest_eviction() => {}
            Message::Join(candidate) | Message::CheckedJoin { candidate, .. } => {
                self.on_join(steady, member, candidate)
            }
            Message::Move(wish) => self.on_move(steady, member, wish),
            Message::AskPosition(question) => {
                if let Some(answer) = self.position_for(now, question) {
                    self.out.send(from, answer);
                }
            }
            Message::Position(answer) => self.on_position(now, member, answer),
            Message::Reach(message) => self.on_reach(steady, from, message),
            Message::AskBehind(due) => self.on_ask_behind(from, due),
            Message::Behind(version) => self.backpressure.on_answer(steady, from, version),
            Message::Hold(hold) => self.on_hold(steady, from, member, hold),
            Message::Holding(ticket) => self.on_holding(from, member, ticket),
            // A member that has never started has cast no vote.
            Message::Consensus { to: voter, message }
                if voter != self.member
                    || !self.durable.has_started(voter) && !self.is_moving() =>
            {
                if let Some(nonce) = message.nonce() {
                    self.out.send(
                        from,
                        Message::Vacant { voter, name: self.member_info.name.clone(), nonce },
                    );
                }
            }
            Message::Vacant { voter, name, nonce } => {
                self.on_tenants_name((from, member), &name);
                let member_info = self.durable.member(voter).map(|voter| &voter.member_info);
                if self.has_voice()
                    && member_info.is_some_and(|it| it.address == from && it.name == name)
                {
                    self.consensus.on_vacant(steady, voter, nonce, &self.durable);
                }
            }
            Message::Consensus { message, .. } if self.is_stranger(member) => {
                self.early.truncate(MAX_EARLY - 1);
                self.early.push_front((member, message));
            }
            Message::Relayed(relayed) => self.on_relayed(steady, from, relayed),
            Message::Consensus { message, .. } => {
                self.on_consensus_message(steady, (from, member), message)
            }
            Message::Host(channel, payload) => {
                self.out.act(Action::Deliver { from, channel, payload })
            }
        }
    }

    /// A node that has no fleet yet hears only what helps it to find that of its seeds.
    fn is_for_this_fleet(
        &mut self,
        now: Now,
        (from, fleet): (Address, FleetId),
        message: &Message,
    ) -> bool {
        let (own, none) = (self.out.fleet, FleetId::default());
        if let Message::VersionVector { reply: Some(Reply { tag, .. }), .. } = message
            && let Purpose::Seed(seed) = tag.purpose
        {
            if tag.is_of(self.origin) {
                self.seeds.on_answer(now.steady, seed, fleet);
                self.review_state(now);
            }
            return false;
        }
        let is_foreign = fleet != none && own != none && fleet != own;
        if is_foreign {
            self.out.act(Action::Rejected { from, reason: FOREIGN });
        }
        match message {
            _ if fleet == own && own != none => true,
            // A bare summary tells the sender which fleet this is, and asks for no answer.
            Message::VersionVector { ask: Some(tag), .. } => {
                let summary = VersionVector::of(&FleetState::default(), Standing::Outsider);
                let reply = Some(Reply::bare(*tag));
                self.out.send(from, Message::VersionVector { summary, ask: None, reply });
                false
            }
            Message::Overlay(overlay::Message::Pong(_)) => !is_foreign,
            // Passed on by a node without a fleet, a write would not say whose it is.
            Message::Overlay(overlay::Message::Push(_)) => false,
            Message::Overlay(_) => {
                fleet == none || own == none && !self.seeds.members_of(fleet).is_empty()
            }
            _ => false,
        }
    }

    /// Whether a fragment may go to the inbox.
    pub(super) fn takes(&self, fragment: &Fragment) -> bool {
        self.state != State::Expelled
            && self.out.fleet != FleetId::default()
            && !self.startup.clone_detector.bars(fragment, self.inbox.admitted())
    }

    fn is_stranger(&self, member: MemberId) -> bool {
        self.durable.member(member).is_none() && !self.durable.is_retired(member)
    }

    /// Gives consensus what members sent before this node knew where to answer them.
    pub(super) fn hear_newcomers(&mut self, now: Micros) {
        for (member, message) in std::mem::take(&mut self.early).into_iter().rev() {
            if self.is_stranger(member) {
                self.early.push_front((member, message));
            } else if member != self.member {
                self.consensus.on_message(now, member, message, &self.durable);
            }
        }
    }
}
