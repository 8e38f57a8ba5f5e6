//! Swapping summaries with peers. Start-up judges each peer first, and catch-up then gets its summary.

use crate::engine::startup::PeerVerdict;
use crate::engine::{Action, Engine, FORKED, Now, State, surroundings};
use crate::fleet_state::Line;
use crate::ids::{Address, MemberId, Micros};
use crate::wire::{Message, Purpose, Reply, Standing, Tag, VersionVector};

/// How many of the nearest peers are asked whether they could give a snapshot.
const DONORS_ASKED: usize = 6;

impl Engine {
    pub(super) fn on_summary(
        &mut self,
        now: Now,
        (from, sender): (Address, MemberId),
        summary: VersionVector,
        ask: Option<Tag>,
        reply: Option<Reply>,
    ) {
        self.admissions.on_summary(now.steady, (from, sender));
        if reply.as_ref().is_some_and(|reply| reply.tag.is_of(self.node.origin)) {
            self.startup.questions.on_answer(from, &summary);
        }
        if !self.may_exchange(now, from, sender, &summary) {
            return;
        }
        if self.node.durable.is_retired(sender) && self.node.is_ready() {
            self.node.out.send(from, Message::Disowned { member: sender, retired: true });
        }
        self.starter().answer_summary(now.steady, (from, sender), &summary, ask, reply.is_some());
        let reply = reply.filter(|reply| reply.tag.is_of(self.node.origin));
        let forked = self.fork.is_forked_from(&self.node, (from, sender), &summary);
        let verdict =
            self.starter().judge_peer(now.steady, (from, sender), &summary, reply, forked);
        if verdict == PeerVerdict::Rejected {
            return self.pull_from_retired(now.steady, (from, sender), summary);
        }
        self.handover.on_summary((from, sender), &summary, &self.node.durable);
        self.handover.note_reach_of_writes(&self.node, now.steady, |id| {
            self.admissions.is_up(&self.node, id)
        });
        let is_giving_way =
            self.node.state == State::Expelled && self.fork.gives_way_to().is_some();
        // Its old side would make snapshots in vain.
        if verdict == PeerVerdict::TooEarly || is_giving_way && !forked {
            return;
        }
        let around = surroundings(&self.inbox, &self.node.nearest, &self.node, &self.startup);
        if self.anti_entropy.on_summary(now.steady, from, summary, &around) {
            self.look_for_donors(now.steady, from);
        }
        self.review_state(now);
    }

    /// A retired member's own writes stay out of the fleet's history, since they are frozen. But it may
    /// be the last holder of other members' writes, until a seal shows that those have been heard from.
    fn pull_from_retired(
        &mut self,
        now: Micros,
        (from, sender): (Address, MemberId),
        mut summary: VersionVector,
    ) {
        let held = &self.node.durable;
        if self.node.is_ready()
            && held.is_retired(sender)
            && !held.holdings_of(sender).is_empty()
            && held.decree_digest(summary.decree) == Some(summary.decree_digest)
        {
            summary.standing = Standing::Outsider;
            let around = surroundings(&self.inbox, &self.node.nearest, &self.node, &self.startup);
            self.anti_entropy.on_summary(now, from, summary, &around);
        }
    }

    /// Keeps the two sides of a fork apart until an operator has chosen one. No rule can pick
    /// the side to keep: either may be a month of the fleet's work, or one forgotten disk.
    fn may_exchange(
        &mut self,
        now: Now,
        from: Address,
        sender: MemberId,
        summary: &VersionVector,
    ) -> bool {
        let forked = self.fork.is_forked_from(&self.node, (from, sender), summary);
        let retired = self.node.durable.is_retired(sender);
        let is_ready = summary.standing == Standing::Ready;
        let lacks_force = self.node.durable.lineage().0 > summary.decree;
        self.node.is_rival_copy |= retired && is_ready && (forked || lacks_force);
        self.node.is_rival_copy &=
            self.is_adrift(now) && !self.node.durable.has_history(self.node.member);
        if forked && self.node.is_ready() {
            self.node.out.send(from, Message::Disowned { member: sender, retired: false });
        }
        if forked && !retired && is_ready {
            self.on_disowned(now, from, false);
        }
        // Whoever is to start again needs the other side's summary, to ask for its snapshot.
        !forked
            || retired
            || self.node.state == State::Expelled
            || summary.standing == Standing::Outsider
    }

    /// Whether this is a copied disk, and nobody who shares its decrees answers. It then goes with those
    /// who do answer, unless its side has retired them.
    fn is_adrift(&self, now: Now) -> bool {
        !self.node.durable.has_started(self.node.member)
            && self.startup.gate.as_ref().is_some_and(|gate| gate.is_friendless(now.steady))
    }

    pub(super) fn on_disowned(&mut self, now: Now, from: Address, retired: bool) {
        if retired && self.leaving.expects_retirement() {
            // It pulls the decree, which says whether the fleet has all that it held.
            return;
        }
        if retired || self.is_adrift(now) {
            self.startup.is_disowned = true;
            // The snapshot's fleet state will show that this node's state cannot be kept.
            return self.anti_entropy.demand_snapshot(now.steady, from);
        }
        self.starter().shun(now.steady, from);
        self.node.out.act(Action::Rejected { from, reason: FORKED });
    }

    /// The order is enough, so this does not wait for the kept side to disown the node.
    pub(super) fn follow_order(&mut self, now: Now) {
        if let Some(donor) = self.fork.ordered_donor(&self.node) {
            self.on_disowned(now, donor, true);
        }
    }

    pub(super) fn look_for_donors(&mut self, now: Micros, ahead: Address) {
        self.node.refresh_nearest(now);
        let near =
            self.node.nearest.iter().copied().filter(|peer| *peer != ahead).take(DONORS_ASKED);
        for peer in near.chain([ahead]).collect::<Vec<_>>() {
            self.node.send_summary(peer, Some(Purpose::Exchange), None);
        }
    }

    /// Near peers have mostly merged with the same sides as this node, so it asks any.
    pub(super) fn look_for_other_sides(&mut self, now: Micros) {
        self.node.refresh_nearest(now);
        for peer in self.node.rng.choose_multiple(self.node.nearest.iter().copied(), DONORS_ASKED) {
            self.node.send_summary(peer, Some(Purpose::Exchange), None);
        }
    }

    /// A peer says that this node's member is retired, or else has passed other decrees.
    pub(super) fn on_rejection(&mut self, now: Now, peer: (Address, MemberId), retired: bool) {
        let (from, sender) = peer;
        if self.fork.gives_way_to() == Some(sender) {
            self.on_disowned(now, from, retired);
        } else if !self.node.durable.is_retired(sender) {
            let is_member = self.node.durable.has_started(self.node.member)
                && self.node.state != State::Expelled;
            let is_void = is_member && self.fork.is_on_other_side(peer);
            self.on_disowned(now, from, retired && !is_void);
        }
        // In one line of decrees, whoever knows of the later retirement knows of the earlier.
        if !retired
            || self.fork.is_on_other_side(peer)
            || self.node.durable.is_retired(sender)
                && self.node.durable.member(self.node.member).is_some()
        {
            self.fork.note_other_side(&mut self.node, now.steady, peer);
        }
    }

    /// A peer that is far ahead leaves it to this node to tell whether they have forked.
    pub(super) fn on_line(&mut self, now: Now, (from, sender): (Address, MemberId), line: Line) {
        if !self.node.durable.has_left_line(line) {
            return;
        }
        if self.node.durable.has_started(self.node.member) {
            self.node.out.send(from, Message::Disowned { member: sender, retired: false });
        }
        self.on_rejection(now, (from, sender), false);
    }
}
