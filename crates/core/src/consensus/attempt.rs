//! One proposer's attempt, under one ballot, to have a slot decided.

use std::collections::{BTreeMap, BTreeSet};

use super::doubt::Run;
use super::large_proposal::is_large;
use super::message::{Answer, Ballot};
use super::quorum_round::QuorumRound;
use super::{Outbox, majority};
use crate::control::Decree;
use crate::fleet_state::FleetState;
use crate::ids::{Address, MemberId, Micros, SECOND};

/// A phase that needs particular members to answer gives up on them after this long.
const PATIENCE: Micros = 3 * SECOND;
/// How long a forced attempt listens for survivors.
pub const SURVEY: Micros = 3 * SECOND;
/// How long it listens for one that shows signs of life. A member that has just stopped takes less to seem so.
const LONGEST_SURVEY: Micros = 4 * SURVEY;

#[derive(Debug)]
enum Phase {
    /// Forced attempts only: find out who is left.
    Survey(Survey),
    Prepare,
    /// Ask the voters that promised once more. If none has restarted, all the promises held at one
    /// moment, so a voter that is rolled back later can recover its own from the others.
    Confirm(BTreeMap<MemberId, Run>),
    Accept,
}

#[derive(Debug, Default)]
pub(super) struct Survey {
    /// The members that must answer, and have not shown by a summary that they hold no later decree.
    pub awaited: BTreeSet<MemberId>,
    /// A peer whose summary has shown a later decree.
    pub ahead: Option<Address>,
    /// Voters whose summaries have shown them running, and in this slot. Only an answer shows their votes.
    pub running: BTreeMap<MemberId, Address>,
    /// Members that force takes to be gone, though they show signs of life.
    pub alive: BTreeMap<MemberId, Address>,
}

/// What consensus must know after a step.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Progress {
    Waiting,
    /// The value has just been sent for acceptance.
    Offered(Decree),
    Chosen(Decree),
    /// Try again later with a ballot above this one.
    Failed(Ballot),
    /// Neither we nor any promiser has a value.
    NothingToDo,
    /// A forced attempt found a working majority.
    MajorityAnswers,
    /// A forced attempt did not hear from these members, which may hold a later decree.
    Unheard(Vec<MemberId>),
    /// A forced attempt learnt that this peer holds a later decree.
    Behind(Address),
    /// A forced attempt got no answer from the voter that runs at this address.
    Voiceless(Address),
    /// A forced attempt got no answer from the member at this address, which shows other signs of life.
    Alive(Address),
}

#[derive(Debug)]
pub(super) struct Attempt {
    phase: Phase,
    pub quorum_round: QuorumRound,
    acceptors: BTreeSet<MemberId>,
    quorum: usize,
    /// The voters that our own value would seat, if it changes them.
    successors: BTreeSet<MemberId>,
    /// See [`FleetState::stand_ins`].
    stand_ins: BTreeSet<MemberId>,
    forced: bool,
    /// Until then a forced attempt that is outbid bids again without another survey.
    rebid_until: Micros,
    /// What a large decree or slow disks add to a phase.
    pub delay: Micros,
    /// When a voter was last known to be saving a vote.
    pub saving_at: Micros,
}

impl Attempt {
    pub fn new(
        now: Micros,
        slot: u64,
        above: Ballot,
        voters: BTreeSet<MemberId>,
        successors: BTreeSet<MemberId>,
        stand_ins: BTreeSet<MemberId>,
        out: &mut Outbox,
    ) -> Self {
        let ballot = out.ballot_above(above);
        let quorum_round =
            out.quorum_round(now, slot, ballot, None, &(&voters | &successors) | &stand_ins);
        let quorum = majority(voters.len());
        Self {
            phase: Phase::Prepare,
            quorum_round,
            acceptors: voters,
            quorum,
            successors,
            stand_ins,
            forced: false,
            delay: 0,
            saving_at: 0,
            rebid_until: 0,
        }
    }

    /// Surveys all members, since one that is not a voter may hold the newest decree.
    pub fn forced(
        now: Micros,
        slot: u64,
        voters: BTreeSet<MemberId>,
        members: BTreeSet<MemberId>,
        awaited: BTreeSet<MemberId>,
        out: &mut Outbox,
    ) -> Self {
        let quorum_round = out.quorum_round(now, slot, Ballot::default(), None, &members | &voters);
        let quorum = majority(voters.len());
        Self {
            phase: Phase::Survey(Survey { awaited, ..Survey::default() }),
            quorum_round,
            acceptors: voters,
            quorum,
            successors: BTreeSet::new(),
            stand_ins: BTreeSet::new(),
            forced: true,
            delay: 0,
            saving_at: 0,
            rebid_until: 0,
        }
    }

    pub fn is_forced(&self) -> bool {
        self.forced
    }

    /// Whether it waits for a majority's promises, which has no time limit.
    pub fn awaits_promises(&self) -> bool {
        matches!(self.phase, Phase::Prepare) && !self.forced
    }

    pub fn as_survey(&mut self) -> Option<&mut Survey> {
        if let Phase::Survey(survey) = &mut self.phase { Some(survey) } else { None }
    }

    /// Whether it has been waiting for other successors than these.
    pub fn is_outdated(&self, successors: &BTreeSet<MemberId>) -> bool {
        !self.forced && !matches!(self.phase, Phase::Accept) && self.successors != *successors
    }

    /// Another directory has answered in the place of a pair's second voter. If our value unseats that
    /// voter, the `first` decides alone.
    pub fn on_second_vacant(&mut self, first: MemberId, nonce: u64) {
        if nonce == self.quorum_round.question.nonce && self.successors == [first].into() {
            (self.acceptors, self.quorum) = ([first].into(), 1);
        }
    }

    /// Moves on if the answers allow. `own` is the value to offer if the slot is free.
    pub fn step(
        &mut self,
        now: Micros,
        own: Option<&Decree>,
        fleet_state: &FleetState,
        out: &mut Outbox,
    ) -> Progress {
        let progress = match self.phase {
            Phase::Survey(_) => self.survey(now, fleet_state, out),
            _ => self.vote(now, own, fleet_state, out),
        };
        if matches!(progress, Progress::Waiting | Progress::Offered(_)) {
            out.ask(now, &mut self.quorum_round);
        }
        progress
    }

    /// Once the survey is over, all surviving voters are the quorum. With none left, the lowest
    /// member stands in, so that two operators who force at once still meet somewhere.
    fn survey(&mut self, now: Micros, fleet_state: &FleetState, out: &mut Outbox) -> Progress {
        let quorum_round = &self.quorum_round;
        let voters = quorum_round.answers.iter().filter(|(id, _)| self.acceptors.contains(id));
        let accepted = quorum_round.latest_accepted();
        let blocked = accepted
            .is_some_and(|(_, value)| !fleet_state.can_publish(quorum_round.question.slot, &value));
        if !blocked && voters.filter(|(_, answer)| answer.recovered).count() >= self.quorum {
            return Progress::MajorityAnswers;
        }
        // This node was paused, so the silence was its own.
        if now > quorum_round.resend_at + SURVEY / 2 {
            return Progress::Failed(Ballot::default());
        }
        if now < quorum_round.started + SURVEY {
            return Progress::Waiting;
        }
        let heard: BTreeSet<_> =
            quorum_round.answers.keys().chain(quorum_round.elsewhere.keys()).copied().collect();
        if let Phase::Survey(Survey { awaited, ahead, running, alive }) = &self.phase {
            if let Some((_, member)) = alive.iter().find(|(id, _)| !heard.contains(id)) {
                let is_over = now >= quorum_round.started + LONGEST_SURVEY;
                return if is_over { Progress::Alive(*member) } else { Progress::Waiting };
            }
            if !awaited.is_subset(&heard) {
                return Progress::Unheard(awaited.difference(&heard).copied().collect());
            }
            if let Some(peer) = ahead.filter(|_| !quorum_round.behind()) {
                return Progress::Behind(peer);
            }
            if let Some((_, voter)) = running.iter().find(|(id, _)| !heard.contains(id)) {
                return Progress::Voiceless(*voter);
            }
        }
        let mut survivors = &heard & &self.acceptors;
        let lagging = survivors.iter().any(|id| quorum_round.elsewhere.contains_key(id));
        if survivors.is_empty() {
            survivors.extend(quorum_round.answers.keys().next());
        }
        if quorum_round.behind() || lagging || survivors.is_empty() {
            return Progress::Failed(Ballot::default());
        }
        // A member that stood in for an earlier forced attempt may hold its value.
        let holders =
            quorum_round.answers.iter().filter(|(_, answer)| answer.vote.accepted.is_some());
        survivors.extend(holders.map(|(id, _)| *id));
        (self.quorum, self.rebid_until) = (survivors.len(), now + PATIENCE);
        self.acceptors = survivors;
        self.bid(now, out)
    }

    /// Asks the acceptors to promise a ballot above all that they have named.
    fn bid(&mut self, now: Micros, out: &mut Outbox) -> Progress {
        let (slot, ballot) = (
            self.quorum_round.question.slot,
            out.ballot_above(self.quorum_round.highest_promise()),
        );
        self.quorum_round = out.quorum_round(now, slot, ballot, None, self.acceptors.clone());
        self.phase = Phase::Prepare;
        Progress::Waiting
    }

    fn vote(
        &mut self,
        now: Micros,
        own: Option<&Decree>,
        fleet_state: &FleetState,
        out: &mut Outbox,
    ) -> Progress {
        let (slot, ballot) = (self.quorum_round.question.slot, self.quorum_round.question.ballot);
        let is_unanimous = self.quorum_round.is_full_house(&self.acceptors)
            && self.acceptors.iter().all(|id| self.agrees(id, &self.quorum_round.answers[id]));
        let counts =
            |id, answer| self.counts(id, answer) || is_unanimous && self.acceptors.contains(id);
        let ayes: BTreeMap<_, _> = (self.quorum_round.answers.iter())
            .filter(|(id, answer)| self.agrees(id, answer) && counts(id, answer))
            .map(|(id, answer)| (*id, answer.run))
            .collect();
        if ayes.len() < self.quorum {
            // Survivors go on bidding while a survey runs, so another one would end the same way.
            if now < self.rebid_until && self.quorum_round.highest_promise() > ballot {
                return self.bid(now, out);
            }
            return self.without_quorum(now);
        }
        if let Some(value) = &self.quorum_round.question.value {
            assert!(self.forced || 2 * ayes.len() > self.acceptors.len(), "a majority chooses");
            return Progress::Chosen(value.clone());
        }
        if matches!(self.phase, Phase::Prepare) {
            // A successor needs no decree to start, and its disk has just answered.
            let are_coming = is_unanimous && matches!(own, Some(Decree::Move(_)));
            if self.awaits_successors() && !are_coming {
                return Progress::Waiting;
            }
            let asked = ayes.keys().chain(&self.stand_ins).copied().collect();
            self.quorum_round = out.quorum_round(now, slot, ballot, None, asked);
            self.phase = Phase::Confirm(ayes);
            return Progress::Waiting;
        }
        let found = self.quorum_round.latest_accepted().map(|(_, value)| value);
        // Nobody has applied this seal, and it could block the slot for ever.
        let found = found.filter(|value| !self.forced || fleet_state.can_publish(slot, value));
        // The lost voters may have ended the term elsewhere, and told clients that this tail was dropped.
        let found = found.filter(|value| !self.forced || !matches!(value, Decree::Term(_)));
        let Some(value) = found.or_else(|| own.cloned()) else { return Progress::NothingToDo };
        let asked = &self.acceptors | &self.stand_ins;
        self.quorum_round = out.quorum_round(now, slot, ballot, Some(value.clone()), asked);
        self.phase = Phase::Accept;
        Progress::Offered(value)
    }

    /// Whether too few of the proposed voters have answered. Failure detection lags, so without
    /// this check a decree could seat members that are dead or have not started, and only force
    /// would help. The same goes if too few have recovered their votes for the rest to recover
    /// from.
    pub fn awaits_successors(&self) -> bool {
        let answers = || self.successors.iter().filter_map(|id| self.quorum_round.answers.get(id));
        let (seats, answered) = (self.successors.len(), answers().count());
        let recovered = answers().filter(|answer| answer.recovered).count();
        let can_decide = answered >= majority(seats) && recovered + majority(seats) > seats;
        matches!(self.phase, Phase::Prepare) && answered < seats && !can_decide
    }

    fn without_quorum(&self, now: Micros) -> Progress {
        let QuorumRound { question, answers, started, .. } = &self.quorum_round;
        let highest = self.quorum_round.highest_promise();
        let outbid = highest > question.ballot;
        let failed = if self.awaits_promises() {
            // A minority that bids higher gains nothing, and would keep outbidding a forced attempt.
            let counted = answers.iter().filter(|(id, answer)| self.counts(id, answer)).count();
            outbid && (counted >= self.quorum || self.quorum_round.is_full_house(&self.acceptors))
        } else if !self.forced && question.value.as_ref().is_some_and(is_large) {
            // Another ballot would only void the copies that are on their way.
            outbid
        } else if !self.forced && matches!(self.phase, Phase::Accept) {
            // Another ballot would need the same slow disks again, so no decree would ever pass.
            outbid || now >= self.saving_at.max(*started) + PATIENCE + self.delay
        } else {
            outbid || now >= started + PATIENCE + self.delay
        };
        if failed { Progress::Failed(highest.max(question.ballot)) } else { Progress::Waiting }
    }

    fn agrees(&self, id: &MemberId, answer: &Answer) -> bool {
        let ballot = self.quorum_round.question.ballot;
        match &self.phase {
            Phase::Survey(_) => false,
            Phase::Prepare => answer.vote.promised == ballot,
            Phase::Confirm(runs) => {
                answer.vote.promised == ballot && runs.get(id) == Some(&answer.run)
            }
            Phase::Accept => answer.vote.accepted.as_ref().is_some_and(|(at, _)| *at == ballot),
        }
    }

    fn counts(&self, id: &MemberId, answer: &Answer) -> bool {
        self.acceptors.contains(id) && (answer.recovered || self.forced)
    }
}

/// The voters that a decree would leave, if it changes them.
pub(super) fn seated_by(decree: &Decree, fleet_state: &FleetState) -> BTreeSet<MemberId> {
    let seated = fleet_state.voters_after(decree);
    seated.iter().copied().filter(|_| seated != fleet_state.voters()).collect()
}
