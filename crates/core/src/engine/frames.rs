//! What the engine does with each message from a peer.

use crate::engine::delivery::backpressure::on_ask_behind;
use crate::engine::delivery::inbox::Way;
use crate::engine::sync::repeats::Repeats;
use crate::engine::{Action, Channel, Engine, Now, surroundings};
use crate::fleet_state::{FORMAT, FleetState};
use crate::ids::{Address, FleetId, MemberId, Micros};
use crate::wire::{
    Envelope, Message, Pulled, Purpose, Reply, Rest, Standing, VersionVector, reach,
};
use crate::{consensus, overlay, term};

/// How many consensus messages of unknown members are kept. Their senders repeat the others.
const MAX_EARLY: usize = 16;

/// Why a peer on the other side of a fork is ignored.
pub const FORKED: &str = "it has passed other decrees than this node, so the fleet has forked; on the side to keep, retire the other side's members with --force";

/// Why a peer of another fleet is ignored.
pub const FOREIGN: &str = "it belongs to another fleet; if `meshrow init` ran on both, start one again with an empty directory";

/// Why a fleet that this version cannot follow is ignored.
const TOO_NEW: &str =
    "its fleet writes a format that this version of Meshrow does not understand; upgrade this node";

/// Why a peer of an earlier release is ignored.
pub const TOO_OLD: &str = "it runs 0.6.0 or earlier, at a format before 6; first run 0.6.0 on every node until status shows format 6, or else stop every node and start them all on this release";

impl Engine {
    pub(super) fn on_frame(&mut self, now: Now, from: Address, frame: &[u8]) {
        let Ok(Envelope { fleet, member, message }) = Envelope::decode(frame) else {
            return self
                .node
                .out
                .act(Action::Rejected { from, reason: "it sent a malformed frame" });
        };
        if fleet != self.node.out.fleet {
            self.handover.on_outsider((from, member), &self.node.durable);
        }
        if !self.is_for_this_fleet(now, (from, fleet), &message) {
            return;
        }
        if from == self.node.member_info.address {
            return;
        }
        let steady = now.steady;
        // Its sender has no engine, and must not seem to be up.
        if Repeats::is_refusal(&message) {
            return self.repeats.on_refusal(steady, from);
        }
        // A node whose engine or disk has failed still tells the voters so.
        if let Message::Host(Channel::Operator, _) = message {
            return self.on_message(now, (from, member), message);
        }
        if member == self.node.member {
            self.node.clone_detector.on_own_frame(steady, from);
        }
        self.node.heard_at = steady;
        self.node.overlay.heard(steady, from);
        self.leaving.on_heard(member);
        self.surveyor.on_frame(&self.consensus, steady, from, member);
        self.liveness.roll.on_heard(steady, member);
        self.on_message(now, (from, member), message);
    }

    fn on_message(&mut self, now: Now, (from, member): (Address, MemberId), message: Message) {
        let steady = now.steady;
        match message {
            Message::Overlay(overlay::Message::Push(_))
            | Message::Pull(_)
            | Message::Pulled(_)
            | Message::Swap(_)
            | Message::Swapped(_)
            | Message::Roll(_)
                if self.fork.is_on_other_side((from, member)) => {}
            Message::Overlay(message) => {
                self.node.overlay.on_message(steady, now.wall, from, message)
            }
            Message::VersionVector { summary, .. } if summary.format > FORMAT => {
                self.node.out.act(Action::Rejected { from, reason: TOO_NEW });
            }
            Message::VersionVector { summary, .. } if summary.is_outdated() => {
                self.node.out.act(Action::Rejected { from, reason: TOO_OLD });
            }
            Message::VersionVector { summary, ask, reply } => {
                self.handover.on_reply(member, reply.as_ref(), self.node.origin);
                self.fork.note_side(&mut self.node, steady, (from, member), &summary);
                self.surveyor.note_decree_of(
                    &self.node,
                    &mut self.consensus,
                    &self.fork,
                    (from, member),
                    &summary,
                );
                self.on_summary(now, (from, member), summary, ask, reply);
            }
            Message::Abridged { summary, ask, reply } => {
                match summary.restore(&self.node.durable) {
                    Some(summary) => {
                        let message = Message::VersionVector { summary, ask, reply };
                        self.on_message(now, (from, member), message);
                    }
                    None if ask.is_some() => self.node.out.send(from, Message::AskInFull),
                    None => self.node.send_summary(from, Some(Purpose::Exchange), None),
                }
            }
            Message::AskInFull => self.node.send_summary(from, Some(Purpose::Exchange), None),
            Message::Disowned { member: disowned, retired } => {
                if disowned == self.node.member {
                    self.on_rejection(now, (from, member), retired);
                }
            }
            Message::GiveWay { member: overruled, at } => {
                if overruled == self.node.member {
                    self.fork.on_order_to_give_way(&mut self.node, steady, (from, member), at);
                }
            }
            Message::Line(line) => self.on_line(now, (from, member), line),
            Message::OtherSide(word) => self.fork.hearsay.on_word(&self.node.durable, steady, word),
            Message::Rival(rival) => self.starter().on_rival(from, rival),
            // A disk that must join anew has written nothing here, and may hold unsent writes.
            Message::Pull(_)
                if self.node.clone_detector.withholds_writes()
                    && !self.startup.is_moving(&self.node) => {}
            Message::Pull(pull) => self.server.on_pull(
                steady,
                from,
                pull,
                (&self.node.durable, &self.inbox),
                &mut self.node.out,
            ),
            Message::Pulled(part) => self.on_pulled(steady, from, &part),
            Message::Merging(mergers) => {
                let donor = self.meeting.on_merging(&mut self.node, &self.inbox, steady, mergers);
                donor.into_iter().for_each(|donor| self.anti_entropy.follow(steady, donor));
            }
            Message::Preparing { id, sample } => self.together.on_preparing(steady, id, sample),
            Message::Swap(swap) if swap.has.is_empty() => {
                if self.node.is_ready() && !self.inbox.admitted().contains(swap.id) {
                    self.anti_entropy.hurry(steady, swap.id, from);
                }
            }
            Message::Swap(swap) => self.swarms.on_swap(
                &mut self.node,
                &self.inbox,
                &mut self.server,
                steady,
                from,
                swap,
            ),
            Message::Swapped(fragment) => {
                self.anti_entropy.on_swapped(from, fragment.data.len());
                self.swarms.on_swapped(&mut self.node, &mut self.inbox, steady, from, &fragment)
            }
            Message::Unused => {}
            Message::Sealable(point) => self.node.clone_detector.on_sealable(member, point),
            // A member that has yet to hear of an eviction passes on that machine's requests too.
            Message::Join(it) if it.member != member && self.node.durable.latest_eviction() > 0 => {
            }
            Message::CheckedJoin { eviction, .. }
                if eviction < self.node.durable.latest_eviction() => {}
            Message::Join(candidate) | Message::CheckedJoin { candidate, .. } => self
                .admissions
                .on_join(&mut self.node, &mut self.consensus, steady, member, candidate),
            Message::Move(wish) => self.admissions.on_move(
                &mut self.node,
                &mut self.consensus,
                steady,
                member,
                wish,
                self.startup.answering(),
            ),
            Message::AskPosition(question) => {
                if let Some(answer) =
                    self.freshness.position_for(&self.node, &self.consensus, now, question)
                {
                    self.node.out.send(from, answer);
                }
            }
            Message::Position(answer) => {
                self.freshness.on_position(&self.node, &self.consensus, now, member, answer)
            }
            Message::Reach(message) => self.on_reach(steady, from, message),
            Message::Roll(message) => {
                self.liveness.roll.on_message(&mut self.node, steady, member, message)
            }
            Message::AskBehind(due) => {
                let is_merging = self.meeting.is_installing()
                    || self.anti_entropy.leaves_to_snapshot(steady, due.origin, &self.inbox);
                on_ask_behind(&mut self.node, from, due, is_merging)
            }
            Message::Behind(version) => self.backpressure.on_answer(steady, from, version),
            Message::Hold(hold) => self.strict.on_hold(
                &mut self.node,
                &mut self.anti_entropy,
                &mut self.handover,
                steady,
                (from, member),
                hold,
            ),
            Message::Holding(ticket) => self.on_holder(steady, from, member, ticket),
            Message::Consensus { to, message } => {
                self.on_consensus(steady, (from, member), to, message)
            }
            Message::Vacant { voter, name, nonce } => {
                self.starter().on_tenants_name((from, member), &name);
                let member_info = self.node.durable.member(voter).map(|voter| &voter.member_info);
                if self.node.has_voice()
                    && member_info.is_some_and(|it| it.address == from && it.name == name)
                {
                    self.consensus.on_vacant(steady, voter, nonce, &self.node.durable);
                }
            }
            Message::Relayed(relayed) => self.voter_links.on_relayed(
                &mut self.node,
                &mut self.consensus,
                steady,
                from,
                relayed,
            ),
            Message::Term { from: origin, to, message } => {
                if to == self.node.member && !self.fork.is_on_other_side((from, member)) {
                    let from = term::Run { member, origin };
                    self.terms.on_message(&mut self.node, steady, from, message);
                }
            }
            Message::RelayedTerm { from: run, to, message } => {
                if !self.fork.is_on_other_side((from, member)) {
                    self.terms.on_relayed(&mut self.node, steady, member, (run, to), message);
                }
            }
            Message::Host(channel, payload) => {
                self.node.out.act(Action::Deliver { from, channel, payload })
            }
        }
    }

    /// Takes one part of a peer's answer to a pull.
    fn on_pulled(&mut self, now: Micros, from: Address, part: &Pulled) {
        let is_long = part.is_long || matches!(part.rest, Some(Rest::More(_)));
        let way = match is_long && self.node.is_ready() {
            _ if self.anti_entropy.is_overrun(now) => Way::Overflow,
            true => Way::Arrears,
            false => Way::Pulled,
        };
        for fragment in &part.fragments {
            if self.node.takes(self.inbox.admitted(), fragment)
                && self.inbox.offer(now, from, fragment, way, &mut self.node.out)
            {
                self.swarms.join(&mut self.node, &mut self.inbox, now, fragment, way);
                self.swarms.herald(&mut self.node, now, fragment);
                if self.anti_entropy.passes_on(now, from, fragment, &self.inbox) {
                    self.node.overlay.pass_on(now, fragment);
                }
            }
        }
        let around = surroundings(&self.inbox, &self.node.nearest, &self.node, &self.startup);
        if self.anti_entropy.on_pulled(now, from, part, &around) {
            self.look_for_donors(now, from);
        }
    }

    /// Roll calls and the check for dead members use the same probe as `meshrow wait`.
    fn on_reach(&mut self, now: Micros, from: Address, message: reach::Message) {
        if let reach::Message::Held { ticket, by, .. } = &message {
            self.roll_calls.on_present(
                &mut self.node,
                &mut self.consensus,
                &mut self.maintenance,
                now,
                *ticket,
                by,
            );
            self.liveness.on_present(now, *ticket, by);
        }
        self.reach.on_reach(&mut self.node, now, from, message);
    }

    fn on_consensus(
        &mut self,
        now: Micros,
        (from, member): (Address, MemberId),
        voter: MemberId,
        message: consensus::Message,
    ) {
        let is_moving = self.startup.is_moving(&self.node);
        // A member that has never started has cast no vote.
        if voter != self.node.member || !self.node.durable.has_started(voter) && !is_moving {
            if let Some(nonce) = message.nonce() {
                let name = self.node.member_info.name.clone();
                self.node.out.send(from, Message::Vacant { voter, name, nonce });
            }
        } else if self.is_stranger(member) {
            self.early.truncate(MAX_EARLY - 1);
            self.early.push_front((member, message));
        } else {
            let Self { voter_links, node, consensus, .. } = self;
            voter_links.on_message(node, consensus, now, (from, member), message, is_moving);
        }
    }

    /// A node that has no fleet yet hears only what helps it to find that of its seeds.
    fn is_for_this_fleet(
        &mut self,
        now: Now,
        (from, fleet): (Address, FleetId),
        message: &Message,
    ) -> bool {
        let (own, none) = (self.node.out.fleet, FleetId::default());
        if let Message::VersionVector { reply: Some(Reply { tag, .. }), .. } = message
            && let Purpose::Seed(seed) = tag.purpose
        {
            if tag.is_of(self.node.origin) {
                self.startup.seeds.on_answer(now.steady, seed, fleet);
                self.review_state(now);
            }
            return false;
        }
        let is_foreign = fleet != none && own != none && fleet != own;
        // A fleet sends its line to whoever has the address of a voter that it once forced out.
        if is_foreign && !matches!(message, Message::Line(_)) {
            self.node.out.act(Action::Rejected { from, reason: FOREIGN });
        }
        match message {
            _ if fleet == own && own != none => true,
            // A bare summary tells the sender which fleet this is, and asks for no answer.
            Message::VersionVector { ask: Some(tag), .. } => {
                let summary = VersionVector::of(&FleetState::default(), Standing::Outsider);
                let reply = Some(Reply::bare(*tag));
                self.node.out.send(from, Message::VersionVector { summary, ask: None, reply });
                false
            }
            Message::Overlay(overlay::Message::Pong(_)) => !is_foreign,
            // Passed on by a node without a fleet, a write would not say whose it is.
            Message::Overlay(overlay::Message::Push(_)) => false,
            Message::Overlay(_) => {
                fleet == none || own == none && !self.startup.seeds.members_of(fleet).is_empty()
            }
            _ => false,
        }
    }

    fn is_stranger(&self, member: MemberId) -> bool {
        self.node.durable.member(member).is_none() && !self.node.durable.is_retired(member)
    }

    /// Gives consensus what members sent before this node knew where to answer them.
    pub(super) fn hear_newcomers(&mut self, now: Micros) {
        for (member, message) in std::mem::take(&mut self.early).into_iter().rev() {
            if self.is_stranger(member) {
                self.early.push_front((member, message));
            } else if member != self.node.member {
                self.consensus.on_message(now, member, message, &self.node.durable);
            }
        }
    }

    /// A peer holds what this node asked about: for a stop, for its own start, or for a strict write.
    fn on_holder(&mut self, now: Micros, from: Address, member: MemberId, ticket: u64) {
        let counts = member != self.node.member && !self.node.durable.has_left(member);
        if !counts || self.node.durable.member(member).is_none() {
            return;
        }
        self.handover.on_holding(member, ticket);
        if ticket == self.startup.voucher_ticket(&self.node) {
            self.starter().on_proven_peer(now, from, member);
        } else {
            self.strict.on_holding(&mut self.node, &mut self.handover, from, member, ticket);
        }
    }
}
