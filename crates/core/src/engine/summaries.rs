//! Swapping summaries with peers. Start-up judges each peer first, and catch-up then gets its summary.

use crate::engine::startup::PeerVerdict;
use crate::engine::{Action, Engine, FORKED, Now, State, surroundings};
use crate::ids::{Address, MemberId, Micros};
use crate::wire::abridged::WORTH_ABRIDGING;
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
        if !self.may_exchange(now, from, sender, &summary) {
            return;
        }
        self.answer_summary((from, sender), &summary, ask, reply.is_some());
        let reply = reply.filter(|reply| reply.tag.is_of(self.origin));
        match self.judge_peer(now.steady, (from, sender), &summary, reply) {
            PeerVerdict::Rejected => {
                return self.pull_from_retired(now.steady, (from, sender), summary);
            }
            PeerVerdict::TooEarly => return,
            PeerVerdict::Accepted => {}
        }
        let around = surroundings(&self.inbox, &self.nearest, self.state, &self.startup);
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
        let held = &self.durable;
        if self.is_ready()
            && held.is_retired(sender)
            && !held.holdings_of(sender).is_empty()
            && held.decree_digest(summary.decree) == Some(summary.decree_digest)
        {
            summary.standing = Standing::Outsider;
            let around = surroundings(&self.inbox, &self.nearest, self.state, &self.startup);
            self.anti_entropy.on_summary(now, from, summary, &around);
        }
    }

    /// Keeps the two sides of a fork apart until one retires the other's members. No rule can pick
    /// the side to keep: either may be a month of the fleet's work, or one forgotten disk.
    fn may_exchange(
        &mut self,
        now: Now,
        from: Address,
        sender: MemberId,
        summary: &VersionVector,
    ) -> bool {
        let forked = self.is_forked_from((from, sender), summary);
        let retired = self.durable.is_retired(sender);
        if (forked || retired) && self.is_ready() {
            self.out.send(from, Message::Disowned { member: sender, retired });
        }
        if forked && !retired && summary.standing == Standing::Ready {
            self.on_disowned(now, from, false);
        }
        // Whoever is to start again needs the other side's summary, to ask for its snapshot.
        !forked
            || retired
            || self.state == State::Expelled
            || summary.standing == Standing::Outsider
    }

    pub(super) fn on_disowned(&mut self, now: Now, from: Address, retired: bool) {
        // A copied disk is on no side. If nobody shares its decrees, it goes with those who answer.
        let adrift = !self.durable.has_started(self.member)
            && self.startup.gate.as_ref().is_some_and(|gate| gate.is_friendless(now.steady));
        if retired && self.leaving.expects_retirement() {
            // It pulls the decree, which says whether the fleet has all that it held.
            return;
        }
        if retired || adrift {
            // The snapshot's fleet state will show that this node's state cannot be kept.
            return self.anti_entropy.demand_snapshot(now.steady, from);
        }
        self.shun(now.steady, from);
        self.out.act(Action::Rejected { from, reason: FORKED });
    }

    pub(super) fn look_for_donors(&mut self, now: Micros, ahead: Address) {
        self.refresh_nearest(now);
        let near = self.nearest.iter().copied().filter(|peer| *peer != ahead).take(DONORS_ASKED);
        for peer in near.chain([ahead]).collect::<Vec<_>>() {
            self.send_summary(peer, Some(Purpose::Exchange), None);
        }
    }

    /// Near peers have mostly merged with the same sides as this node, so it asks any.
    pub(super) fn look_for_other_sides(&mut self, now: Micros) {
        self.refresh_nearest(now);
        for peer in self.rng.choose_multiple(self.nearest.iter().copied(), DONORS_ASKED) {
            self.send_summary(peer, Some(Purpose::Exchange), None);
        }
    }

    pub(super) fn send_summary(&mut self, to: Address, ask: Option<Purpose>, reply: Option<Reply>) {
        self.send_summary_as(self.runs_as_member(), to, ask, reply);
    }

    pub(super) fn send_summary_as(
        &mut self,
        is_ready: bool,
        to: Address,
        ask: Option<Purpose>,
        reply: Option<Reply>,
    ) {
        let is_routine = ask.or(reply.as_ref().map(|it| it.tag.purpose)) == Some(Purpose::Routine);
        let ask = ask.map(|purpose| Tag::new(self.origin, purpose));
        let summary = self.summary(is_ready);
        let message = match is_routine {
            true => Message::Abridged { summary: summary.into(), ask, reply },
            false => Message::VersionVector { summary, ask, reply },
        };
        self.out.send(to, message);
    }

    /// How a running node that has no doubts asks a neighbour.
    pub(super) fn usual_purpose(&self) -> Purpose {
        let is_long = self.durable.origins().len() >= WORTH_ABRIDGING;
        if is_long && self.durable.has_format_4() { Purpose::Routine } else { Purpose::Exchange }
    }

    pub(super) fn summary(&self, is_ready: bool) -> VersionVector {
        let standing = match self.state {
            State::Expelled => Standing::Outsider,
            _ if !self.durable.has_history(self.member) => Standing::Outsider,
            _ if is_ready => Standing::Ready,
            _ => Standing::Starting,
        };
        let mut summary = VersionVector::of(&self.durable, standing);
        // A retired node may be the only one that holds the decree that retired it. Any expelled
        // may be the only one that holds some writes of another member.
        let retired = self.durable.is_retired(self.member) && !self.durable.is_closed_out();
        if self.state == State::Expelled && !retired {
            let is_another_s = |origin| self.durable.origins()[&origin].member != self.member;
            summary
                .held
                .retain(|(origin, _)| is_another_s(*origin) && !self.durable.is_ended(*origin));
        } else if self.may_be_clone() {
            let ran_here = |origin| {
                let held = &self.durable.origins()[&origin];
                held.member == self.member && held.address == Some(self.member_info.address)
            };
            summary.held.retain(|(origin, _)| !ran_here(*origin));
        }
        summary
    }
}
