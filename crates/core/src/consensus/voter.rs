//! The acceptor: holds the vote, answers only from what is saved, and recovers lost votes.

use std::collections::{BTreeSet, VecDeque};

use super::message::{Answer, Ballot, Question, Vote};
use super::quorum_round::QuorumRound;
use super::{Doubt, Outbox, Output, majority};
use crate::control::Decree;
use crate::fleet_state::FleetState;
use crate::ids::{MemberId, Micros, OriginId};
use crate::replica::mark::Assurance;
use crate::replica::trust::DiskTrust;

/// Answers held for a slow disk. Askers repeat their questions, so the rest can be dropped.
const MAX_HELD: usize = 256;

/// For which slots this run's vote is known to include all that earlier runs said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Trust {
    None,
    /// This slot may have been decided before we started, so we may have voted in later ones.
    Slot(u64),
    All,
}

#[derive(Debug)]
pub(super) struct Voter {
    pub vote: Vote,
    /// The digest of the vote that the disk had at the start.
    loaded: Option<u64>,
    /// Whether nothing shows that the disk is the member's latest.
    pub may_be_old: bool,
    /// The runs that the disk knew of at the start.
    known_runs: Vec<OriginId>,
    /// Only its [`Doubt`] keeps the recovery from ending.
    is_held: bool,
    trust: Trust,
    recovery: Option<QuorumRound>,
    saves_asked: u64,
    saves_done: u64,
    /// Answers, each with the number of the save that it waits for.
    held: VecDeque<(u64, MemberId, Answer)>,
}

impl Voter {
    pub fn new(saved: Option<Vote>, fleet_state: &FleetState) -> Self {
        let loaded = saved.as_ref().map(Vote::digest);
        let mut vote = Vote { is_whole: false, ..saved.unwrap_or_default() };
        // No majority has a value that never left this node, and its proposer found none chosen under an earlier ballot.
        if fleet_state.voters().len() > 1 {
            vote.accepted.take_if(|it| matches!(&it.1, Decree::Term(it) if !it.can_be_sent()));
        }
        Self {
            loaded,
            vote,
            may_be_old: false,
            known_runs: Vec::new(),
            is_held: false,
            trust: Trust::None,
            recovery: None,
            saves_asked: 0,
            saves_done: 0,
            held: VecDeque::new(),
        }
    }

    pub fn judge_disk(
        &mut self,
        assurance: &Assurance,
        fleet_state: &FleetState,
        out: &mut Outbox,
    ) {
        self.vote.is_whole |= assurance.mark().is_some_and(|mark| {
            mark.is_reached_by(fleet_state) && self.loaded.is_some_and(|it| mark.has_vote(it))
        });
        self.change_doubt(|it| it.after_start(assurance, fleet_state), out);
        self.may_be_old |= self.vote.doubt.has_booted();
        self.known_runs = fleet_state.origins().keys().copied().collect();
    }

    pub fn change_doubt(&mut self, change: impl FnOnce(Doubt) -> Doubt, out: &mut Outbox) {
        let doubt = change(self.vote.doubt);
        if std::mem::replace(&mut self.vote.doubt, doubt) != doubt {
            self.save(out);
        }
    }

    pub fn is_saved(&self) -> bool {
        self.saves_done == self.saves_asked
    }

    pub fn save_trust(&mut self, trust: DiskTrust, out: &mut Outbox) {
        if std::mem::replace(&mut self.vote.trust, trust) != trust {
            self.save(out);
        }
    }

    pub fn needs_operator(&self) -> bool {
        self.is_held && self.recovery.is_some()
    }

    pub fn trust_all(&mut self) {
        self.trust = Trust::All;
        self.recovery = None;
    }

    pub fn recovered(&self) -> bool {
        self.trust == Trust::All || self.trust == Trust::Slot(self.vote.slot)
    }

    pub fn has_ever_recovered(&self) -> bool {
        self.trust != Trust::None
    }

    pub fn has_all_votes(&self) -> bool {
        matches!(self.trust, Trust::All)
    }

    /// Forgets the vote on a slot that the fleet state has passed.
    pub fn enter(&mut self, slot: u64) {
        if self.vote.slot < slot {
            let Vote { doubt, trust, is_whole, .. } = self.vote;
            self.vote = Vote { slot, doubt, trust, is_whole, ..Vote::default() };
            self.recovery = None;
        }
    }

    pub fn on_question(&mut self, from: MemberId, question: Question, out: &mut Outbox) {
        let Question { nonce, slot, ballot, .. } = question;
        if slot == self.vote.slot && ballot >= self.vote.promised {
            self.raise(ballot, question.value.clone().map(|value| (ballot, value)).as_ref(), out);
        }
        let vote = if slot == self.vote.slot {
            question.view_of(&self.vote)
        } else {
            Vote { slot: self.vote.slot, ..Vote::default() }
        };
        if self.held.len() < MAX_HELD {
            let answer = Answer {
                nonce,
                run: out.run,
                addresses: out.addresses,
                recovered: self.recovered(),
                vote,
            };
            self.held.push_back((self.saves_asked, from, answer));
        }
        self.release(out);
    }

    /// How many saves have been asked for, and how many are done.
    pub fn saves(&self) -> (u64, u64) {
        (self.saves_asked, self.saves_done)
    }

    /// Whether answers wait for the disk.
    pub fn is_saving(&self) -> bool {
        self.saves_done < self.saves_asked
    }

    pub fn on_saved(&mut self, out: &mut Outbox) {
        self.saves_done = (self.saves_done + 1).min(self.saves_asked);
        self.release(out);
    }

    pub fn on_answer(&mut self, from: MemberId, answer: &Answer) {
        if let Some(quorum_round) = &mut self.recovery {
            quorum_round.record(from, answer);
        }
    }

    pub fn on_vacant(&mut self, voter: MemberId, nonce: u64) {
        if let Some(quorum_round) = self.recovery.as_mut().filter(|it| it.question.nonce == nonce) {
            quorum_round.vacant.insert(voter);
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.recovery.as_ref().map(|quorum_round| quorum_round.resend_at)
    }

    /// Takes recovery as far as the answers allow.
    pub fn recover(&mut self, now: Micros, fleet_state: &FleetState, out: &mut Outbox) {
        self.ask_others(now, fleet_state, out);
        if self.trust == Trust::All {
            self.change_doubt(Doubt::after_recovery, out);
            if !self.vote.is_whole && fleet_state.voters().contains(&out.me) {
                self.vote.is_whole = true;
                self.save(out);
            }
        }
    }

    /// It asks twice. The first pass finds a ballot above any under which we can have accepted.
    /// The second has that ballot promised, so a majority that counts a vote we forgot is either
    /// complete, and we learn its value, or can never be completed.
    ///
    /// A voter that has not recovered may have been rolled back too, so its answer counts only once
    /// every voter has answered or lost its disk. No better record of our votes is then left than our
    /// own disk and those answers. A lost disk does not count if we have moved: this disk may be an
    /// old clone, whose original has the votes and could go on voting.
    ///
    /// If our mark shows that we have lost no vote, any voter's answer counts. We still ask, since
    /// the member may have run on another machine meanwhile.
    fn ask_others(&mut self, now: Micros, fleet_state: &FleetState, out: &mut Outbox) {
        let (slot, voters) = (fleet_state.decree_number() + 1, fleet_state.voters());
        if self.recovered() || slot != self.vote.slot || !voters.contains(&out.me) {
            self.recovery = None;
            return;
        }
        // A sole voter has no other to ask, but any member may know a decree that it has lost. If its
        // disk may be an old image, so may any one member's be.
        let mut others: BTreeSet<_> = match voters {
            [_] => fleet_state.members().map(|(id, _)| id).collect(),
            _ => voters.iter().copied().collect(),
        };
        others.remove(&out.me);
        let needed = match voters.len() {
            1 if self.may_be_old => others.len(),
            seats => (seats - majority(seats) + 1).min(others.len()),
        };
        let mut quorum_round = match self.recovery.take().filter(|it| !out.has_outgrown(it)) {
            // Members may have joined since.
            Some(quorum_round) => QuorumRound { asked: others.clone(), ..quorum_round },
            None => out.quorum_round(now, slot, Ballot::default(), None, others.clone()),
        };
        let may_be_clone = fleet_state.has_moved(out.me);
        let is_intact = self.vote.is_whole && !may_be_clone;
        let is_enough = |quorum_round: &QuorumRound| {
            let answers = quorum_round.answers.iter();
            answers
                .filter(|(id, answer)| is_intact || answer.recovered || !voters.contains(id))
                .count()
                >= needed
                || quorum_round.is_complete()
                    && (!may_be_clone || quorum_round.answers.len() >= others.len())
        };
        self.is_held = false;
        while is_enough(&quorum_round) {
            self.is_held = self.must_wait_for_operator(&quorum_round, fleet_state, out);
            if self.is_held {
                break;
            }
            if quorum_round.question.ballot != Ballot::default() {
                let accepted = quorum_round.latest_accepted();
                self.raise(quorum_round.highest_promise(), accepted.as_ref(), out);
                let undecided = self.vote.accepted.is_none() && !quorum_round.behind();
                self.trust = if undecided { Trust::All } else { Trust::Slot(slot) };
                return;
            }
            let higher = out.ballot_above(quorum_round.highest_promise());
            quorum_round = out.quorum_round(now, slot, higher, None, others.clone());
        }
        out.ask(now, &mut quorum_round);
        self.recovery = Some(quorum_round);
    }

    fn must_wait_for_operator(
        &mut self,
        quorum_round: &QuorumRound,
        fleet_state: &FleetState,
        out: &mut Outbox,
    ) -> bool {
        let is_alone_with_the_lost = match fleet_state.voters().len() {
            1 => quorum_round.asked.iter().any(|id| fleet_state.has_started(*id)),
            seats => seats.saturating_sub(quorum_round.answers.len()) >= majority(seats),
        };
        let was_absent = |it: &Answer| {
            it.run.follows_a_stop() && !self.known_runs.iter().any(|known| it.run.is_of(*known))
        };
        if is_alone_with_the_lost
            && quorum_round.answers.values().any(was_absent)
            && !self.was_watched(quorum_round, fleet_state)
        {
            self.change_doubt(Doubt::after_absence, out);
        }
        is_alone_with_the_lost && self.vote.doubt.is_suspect()
    }

    /// Whether at least one of those that answer has been running at every moment since this disk ends.
    fn was_watched(&self, quorum_round: &QuorumRound, fleet_state: &FleetState) -> bool {
        let answers = &quorum_round.answers;
        let mut runs: Vec<_> = fleet_state.origins().iter().collect();
        runs.retain(|(_, run)| answers.contains_key(&run.member));
        runs.sort_by_key(|(_, run)| run.started);
        let mut watched_until = 0;
        runs.into_iter().any(|(id, run)| {
            let is_linked = self.known_runs.contains(id) || run.started <= watched_until;
            watched_until = watched_until.max(if is_linked { run.time } else { 0 });
            is_linked && answers[&run.member].run.is_of(*id)
        })
    }

    fn save(&mut self, out: &mut Outbox) {
        self.saves_asked += 1;
        out.push(Output::SaveVote(self.vote.clone()));
    }

    fn raise(&mut self, promise: Ballot, accepted: Option<&(Ballot, Decree)>, out: &mut Outbox) {
        let before = self.vote.clone();
        self.vote.promised = self.vote.promised.max(promise);
        self.vote.adopt(accepted);
        if self.vote != before {
            self.save(out);
        }
    }

    fn release(&mut self, out: &mut Outbox) {
        let done = self.saves_done;
        while let Some((_, to, answer)) = self.held.pop_front_if(|(save, ..)| *save <= done) {
            out.send(to, super::Message::Tell(answer));
        }
    }
}
