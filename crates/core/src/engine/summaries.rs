//! Swapping summaries with peers, and what they show about this node and about the peer.

use super::{Action, Engine, FORKED, Now, State, surroundings};
use crate::ids::{Address, MemberId, Micros};
use crate::ledger::Hindrance;
use crate::wire::{Message, Purpose, Reply, Rival, Standing, Summary, Tag};

/// How many of the nearest peers are asked whether they could give a snapshot.
const DONORS_ASKED: usize = 6;

impl Engine {
    pub(super) fn on_summary(
        &mut self,
        now: Now,
        (from, sender): (Address, MemberId),
        summary: Summary,
        ask: Option<Tag>,
        reply: Option<Reply>,
    ) {
        if !self.may_exchange(now, from, sender, &summary) {
            return;
        }
        let home = self.durable.member(sender).map(|it| it.card.address);
        let is_starting = sender != self.member && summary.standing == Standing::Starting;
        let former_home = home.filter(|home| *home != from && is_starting);
        if let Some((home, tag)) = former_home.zip(ask) {
            // It may be a clone that cannot reach its original.
            let rival = Rival { member: sender, address: from, tag, is_running: false };
            self.out.send(home, Message::Rival(rival));
        }
        let ask_back = (self.gate.is_some() && reply.is_none()).then_some(Purpose::Exchange);
        if ask.is_some() || ask_back.is_some() {
            let reply = ask.map(|tag| Reply {
                tag,
                yours: self.durable.holdings_of(sender),
                newest: self.durable.member(sender).and_then(|it| Some(it.started?.origin)),
                lacks: (!summary.held.is_empty() && !self.double.has_refusers())
                    .then(|| self.durable.lacks_late(sender, &summary.held)),
            });
            // A disk that has moved gives up its member once most voters are ready to admit another.
            // A voter that has yet to recover its votes is not, and may be waiting for that member.
            let is_voter = self.durable.voters().contains(&self.member);
            let is_unable = former_home.is_some() && is_voter && !self.council.recovered();
            self.send_summary_as(self.has_voice() && !is_unable, from, ask_back, reply);
        }
        if sender == self.member && summary.standing == Standing::Ready && self.gate.is_some() {
            // Another copy of this disk already answers as this member.
            self.move_to(State::Outcast);
        }
        let forked = self.is_forked_from((from, sender), &summary);
        let is_ignored = (forked || sender == self.member) && self.state != State::Outcast;
        if self.durable.is_retired(sender) || is_ignored {
            self.gate.iter_mut().for_each(|gate| gate.forget(from));
            return self.pull_from_retired(now.steady, (from, sender), summary);
        }
        self.handover.on_summary((from, sender), &summary, &self.durable);
        self.note_reach_of_writes(now.steady);
        self.alone &= summary.standing == Standing::Outsider;
        let reply = reply.filter(|reply| reply.tag.is_of(self.origin));
        if reply.is_some() && summary.standing != Standing::Outsider {
            self.timers.on_members_answer(now.steady);
        }
        if self.double.on_summary(now.steady, (sender, &summary), reply.as_ref(), &self.durable) {
            self.move_to(State::Outcast);
        }
        let reply =
            reply.map(|it| Reply { lacks: self.refused_by(sender, &summary, it.lacks), ..it });
        if let Some(gate) = &mut self.gate {
            // Only a reply says whether this disk was rolled back.
            let Some(reply) = &reply else { return };
            gate.on_reply(now.steady, (from, sender), &summary, reply);
            // What only another newcomer holds may be what every member refuses.
            if summary.standing == Standing::Outsider
                && !gate.is_friendless(now.steady)
                && !self.durable.has_started(self.member)
            {
                return;
            }
        }
        let around = surroundings(&self.inbox, &self.nearest, self.state);
        if self.repair.on_summary(now.steady, from, summary, &around) {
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
        mut summary: Summary,
    ) {
        let held = &self.durable;
        if self.is_ready()
            && held.is_retired(sender)
            && !held.holdings_of(sender).is_empty()
            && held.decree_digest(summary.decree) == Some(summary.decree_digest)
        {
            summary.standing = Standing::Outsider;
            let around = surroundings(&self.inbox, &self.nearest, self.state);
            self.repair.on_summary(now, from, summary, &around);
        }
    }

    /// Makes a peer's count of what it lacks of a new member's directory into a count of what it may be
    /// refusing. Gives `None` while it is still fetching, which may take any time.
    fn refused_by(&self, peer: MemberId, summary: &Summary, lacks: Option<u64>) -> Option<u64> {
        let held = &self.durable;
        if lacks.is_none_or(|it| it == 0) || held.has_started(self.member) {
            return lacks;
        }
        let may_be_closed = summary.prune_point > held.prune_point();
        let theirs = |origin| Some(summary.version(origin)).filter(|it| *it > 0 || !may_be_closed);
        let unknown = || summary.held.iter().filter(|(origin, _)| held.version(*origin) == 0);
        let has_backlog =
            self.gate.as_ref().is_some_and(|gate| gate.has_backlog_for(summary, held));
        let needs_snapshot = self.server.falls_short_of(summary, held);
        // A disk that has just changed its id knows that a remaining member held what it brings.
        let is_anyones = self.came_with_data && self.former_member.is_none();
        let may_be_discarded =
            is_anyones && !has_backlog && held.has_spare_of_retired(peer, |it| summary.version(it));
        match held.hindrance(theirs) {
            _ if unknown().any(|(origin, _)| self.inbox.is_ended(*origin)) => lacks,
            Hindrance::Branch => lacks,
            _ if may_be_closed || unknown().next().is_some() => None,
            Hindrance::None if may_be_discarded => lacks,
            Hindrance::None => Some(0),
            // A snapshot would bring the peer the same starts, but it takes none before this one's.
            _ if needs_snapshot && held.has_more_of_retired(|it| summary.version(it)) => Some(0),
            Hindrance::Start if !has_backlog && !needs_snapshot => lacks,
            Hindrance::Start | Hindrance::Backlog => None,
        }
    }

    /// Keeps the two sides of a fork apart until one retires the other's members. No rule can pick
    /// the side to keep: either may be a month of the fleet's work, or one forgotten disk.
    fn may_exchange(
        &mut self,
        now: Now,
        from: Address,
        sender: MemberId,
        summary: &Summary,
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
        !forked || retired || self.state == State::Outcast || summary.standing == Standing::Outsider
    }

    pub(super) fn on_disowned(&mut self, now: Now, from: Address, retired: bool) {
        // A copied disk is on no side. If nobody shares its decrees, it goes with those who answer.
        let adrift = !self.durable.has_started(self.member)
            && self.gate.as_ref().is_some_and(|gate| gate.is_friendless(now.steady));
        if retired || adrift {
            // The snapshot's ledger will show that this node's state cannot be kept.
            return self.repair.demand_snapshot(now.steady, from);
        }
        self.gate.iter_mut().for_each(|gate| gate.shun(now.steady, from));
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
        self.send_summary_as(self.has_voice(), to, ask, reply);
    }

    fn send_summary_as(
        &mut self,
        is_ready: bool,
        to: Address,
        ask: Option<Purpose>,
        reply: Option<Reply>,
    ) {
        let standing = match self.state {
            State::Outcast => Standing::Outsider,
            _ if !self.durable.has_started(self.member) => Standing::Outsider,
            _ if is_ready => Standing::Ready,
            _ => Standing::Starting,
        };
        let mut summary = Summary::of(&self.durable, standing);
        // A retired node may be the only one that holds the decree that retired it. Any outcast may
        // be the only one that holds some writes of another member.
        let retired = self.durable.is_retired(self.member) && !self.durable.is_closed_out();
        if self.state == State::Outcast && !retired {
            let is_another_s = |origin| self.durable.origins()[&origin].member != self.member;
            summary
                .held
                .retain(|(origin, _)| is_another_s(*origin) && !self.durable.is_ended(*origin));
        } else if self.may_be_clone() {
            let ran_here = |origin| {
                let held = &self.durable.origins()[&origin];
                held.member == self.member && held.address == Some(self.card.address)
            };
            summary.held.retain(|(origin, _)| !ran_here(*origin));
        }
        let ask = ask.map(|purpose| Tag::new(self.origin, purpose));
        self.out.send(to, Message::Summary { summary, ask, reply });
    }
}
