//! Consensus on decrees. Each decree number (a *slot*) is one instance of Paxos, among the voters
//! that the earlier decrees name. There is no leader, and any member may propose.
//!
//! The host passes messages to [`Consensus`], and drains [`Consensus::poll`] after every call. It
//! calls [`Consensus::tick`] at [`Consensus::deadline`], and whenever it has applied a decree.
//!
//! A disk can be rolled back or cloned without the node noticing, so three things differ from the
//! textbook:
//!
//! - A voter that restarts counts towards no majority until it has recovered its votes from the
//!   others.
//! - Between prepare and accept, a proposer has its promises confirmed.
//! - Answers form a quorum only if their senders agree on every voter's address.

mod attempt;
mod barrier;
mod choose;
mod doubt;
mod force;
mod large_proposal;
mod message;
mod moved;
mod outbox;
mod pace;
mod quorum_round;
mod refusal;
mod requests;
#[cfg(test)]
mod tests;
mod voter;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use attempt::SURVEY;
pub use choose::{Candidate, Presence, desired_voters};
pub use doubt::Doubt;
pub use force::{FORCE_RISK, FORCE_TIMEOUT};
pub use message::{Message, Vote};
pub use refusal::Refusal;
pub use requests::Condition;

use crate::control::Decree;
use crate::fleet_state::FleetState;
pub use crate::fleet_state::majority;
use crate::ids::{MILLI, MemberId, Micros, OriginId, SECOND};
use crate::lane::Lane;
use crate::replica::mark::Assurance;
use crate::replica::trust::DiskTrust;
use attempt::{Attempt, Progress, seated_by};
use barrier::Barrier;
use doubt::Run;
use message::{Answer, Ballot, Question};
use outbox::Outbox;
use pace::Pace;
use requests::Request;
use voter::Voter;

/// If a proposer goes quiet, a voter that accepted its value takes over after one to two times
/// this.
const ORPHAN: Micros = 2 * SECOND;
/// After each question from a rival proposer, a voter backs off for 1 to 1.5 times this. That
/// covers two phases across the world.
const GIVE_WAY: Micros = SECOND;
/// A voter counts as answering for this long after its last answer.
const RECENT: Micros = 4 * SECOND;

/// What the host must do.
#[derive(Debug)]
pub enum Output {
    Send(MemberId, Lane, Message),
    /// Replace the saved vote, sync, then call [`Consensus::on_vote_saved`]: once for each, in
    /// order.
    SaveVote(Vote),
    /// Author this decree as a transaction. Several nodes may publish the same one.
    Publish {
        number: u64,
        decree: Decree,
    },
    /// The end of a request. On success the fleet state has applied the decree of that number.
    Done {
        request: u64,
        result: Result<u64, Refusal>,
    },
}

/// One node's part in agreeing on decrees.
#[derive(Debug)]
pub struct Consensus {
    out: Outbox,
    slot: u64,
    voter: Voter,
    requests: VecDeque<Request>,
    barriers: Vec<Barrier>,
    attempt: Option<Attempt>,
    /// The highest ballot that we know of in this slot.
    highest: Ballot,
    failures: u32,
    /// The slot is decided, and this node cannot publish the decree.
    blocked: bool,
    /// No attempt starts before this.
    rest_until: Micros,
    /// The nonce of a rival proposer's latest question, and until when this node backs off for it.
    rival: (u64, Micros),
    pace: Pace,
    /// On slow disks a seal is always due, so it backs off for a first ballot too, until this time.
    seal_after: Micros,
    /// When to finish the value that our voter accepted.
    finish_at: Option<Micros>,
    /// When each voter last answered, and whether it had recovered.
    heard: BTreeMap<MemberId, (Micros, bool)>,
    /// When a voter, this one or another, was last known to be saving a vote.
    saving_at: Option<Micros>,
    /// The number of the last decree that went to this node's writer, and when it last waited for that.
    published: u64,
    publishing_at: Option<Micros>,
    tick_now: bool,
}

impl Consensus {
    /// `saved` is the last [`Output::SaveVote`]. `seed` must differ in each run.
    pub fn new(me: MemberId, saved: Option<Vote>, seed: u64, fleet_state: &FleetState) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (large_proposal, outputs, to_self) = Default::default();
        Self {
            out: Outbox {
                me,
                run: Run::new(OriginId(rng.u64(..)), false),
                after: 0,
                addresses: 0,
                rng,
                large_proposal,
                outputs,
                to_self,
            },
            slot: fleet_state.decree_number() + 1,
            voter: Voter::new(saved, fleet_state),
            requests: VecDeque::new(),
            barriers: Vec::new(),
            attempt: None,
            highest: Ballot::default(),
            failures: 0,
            blocked: false,
            rest_until: 0,
            rival: (0, 0),
            pace: Pace::default(),
            seal_after: 0,
            finish_at: None,
            heard: BTreeMap::new(),
            saving_at: None,
            published: 0,
            publishing_at: None,
            tick_now: true,
        }
    }

    /// Says that this member's id was drawn in this run, so it has no votes to recover.
    ///
    /// Becoming a voter during the run is not enough: a disk that was rolled back sees the
    /// decree that seated it for a second time.
    pub fn mark_new_member(&mut self) {
        self.voter.trust_all();
    }

    /// Tells the voter how far its disk can be trusted, at the start of the run `origin`.
    pub fn judge_disk(
        &mut self,
        origin: OriginId,
        assurance: &Assurance,
        fleet_state: &FleetState,
    ) {
        let is_member = fleet_state.has_started(self.out.me);
        self.out.run = Run::new(origin, is_member && self.voter.vote.doubt.was_stopped(assurance));
        if is_member {
            self.voter.judge_disk(assurance, fleet_state, &mut self.out);
        }
    }

    /// Says that this node's disk may be an old image.
    pub fn distrust_disk(&mut self) {
        self.voter.may_be_old = true;
    }

    /// Keeps start-up's verdict in the vote's file, for the next start.
    pub fn save_trust(&mut self, trust: DiskTrust) {
        self.voter.save_trust(trust, &mut self.out);
    }

    /// Whether the host has synced every [`Output::SaveVote`].
    pub fn is_saved(&self) -> bool {
        self.voter.is_saved()
    }

    /// A peer holds transactions of this member that the disk lacks.
    pub fn on_rolled_back(&mut self) {
        self.voter.change_doubt(Doubt::after_rollback, &mut self.out);
    }

    /// The node is stopping cleanly.
    pub fn on_stopping(&mut self) {
        self.voter.change_doubt(Doubt::after_stop, &mut self.out);
    }

    /// Whether this voter has heard all that it can, and may still have lost votes.
    pub fn needs_operator(&self) -> bool {
        self.voter.needs_operator()
    }

    /// Whether this node's vote would count.
    pub fn recovered(&self) -> bool {
        self.voter.recovered()
    }

    /// Whether its vote has counted in any slot of this run.
    pub fn has_ever_recovered(&self) -> bool {
        self.voter.has_ever_recovered()
    }

    /// Whether its vote will count in every later slot too.
    pub fn has_all_votes(&self) -> bool {
        self.voter.has_all_votes()
    }

    /// The decree that this node has accepted, if it has yet to apply any of that number.
    pub fn accepted(&self, fleet_state: &FleetState) -> Option<&Decree> {
        self.voter.vote.accepted().filter(|_| self.voter.vote.slot > fleet_state.decree_number())
    }

    /// Whether this node has accepted a decree that can change the voters, and has yet to apply it.
    pub fn may_change_voters(&self, fleet_state: &FleetState) -> bool {
        let vote = &self.voter.vote;
        vote.slot > fleet_state.decree_number()
            && match vote.accepted() {
                Some(
                    Decree::Voters(_)
                    | Decree::Retire { .. }
                    | Decree::Evict { .. }
                    | Decree::Lost { .. }
                    | Decree::Move(_),
                ) => true,
                Some(Decree::Admit(batch)) => batch.iter().any(|it| !it.replaces.is_empty()),
                _ => false,
            }
    }

    /// The latest time since which every voter has answered, and was able to vote. `None` if that is long ago.
    pub fn all_heard_at(&self, fleet_state: &FleetState) -> Option<Micros> {
        let heard_at = |id| self.heard.get(id).filter(|it| it.1).map(|it| it.0);
        fleet_state.voters().iter().map(heard_at).min().flatten()
    }

    pub fn on_message(
        &mut self,
        now: Micros,
        from: MemberId,
        message: Message,
        fleet_state: &FleetState,
    ) {
        if self.takes(&message, fleet_state) {
            if let Some(twin) = fleet_state.idle_twin(from) {
                self.note_moved(twin, &message);
            }
            let is_question = message.nonce().is_some();
            self.receive(now, from, message);
            if is_question && self.voter.is_saving() {
                self.out.send(from, Message::Saving);
            }
        }
        self.tick(now, fleet_state);
    }

    /// Whether to handle a message. One that carries a migration is dropped until this node holds
    /// the writes that the migration depends on, and its sender repeats it. So those writes are as
    /// durable as the votes.
    fn takes(&mut self, message: &Message, fleet_state: &FleetState) -> bool {
        self.follow(fleet_state);
        self.out.large_proposal.note(message.value_for(self.slot));
        message.value_for(self.slot).is_none_or(|value| fleet_state.has_causes_of(value))
    }

    /// Another directory answered a question under this voter's name and address.
    pub fn on_vacant(
        &mut self,
        now: Micros,
        voter: MemberId,
        nonce: u64,
        fleet_state: &FleetState,
    ) {
        self.voter.on_vacant(voter, nonce);
        self.out.large_proposal.on_vacant(voter);
        if let Some(attempt) = &mut self.attempt
            && fleet_state.second_to(self.out.me) == Some(voter)
        {
            attempt.on_second_vacant(self.out.me, nonce);
        }
        self.tick(now, fleet_state);
    }

    /// Gives other voters the time to finish and publish the decree that this node was to publish.
    pub fn stand_back(&mut self, now: Micros) {
        self.rest_until = now + 3 * ORPHAN;
    }

    /// The decree of an [`Output::Publish`] has gone to the writer.
    pub fn on_publishing(&mut self, number: u64) {
        self.published = number;
    }

    pub fn on_vote_saved(&mut self, now: Micros) {
        self.voter.on_saved(&mut self.out);
        self.pace.note(now, self.voter.saves());
    }

    pub fn tick(&mut self, now: Micros, fleet_state: &FleetState) {
        self.tick_now = false;
        if self.voter.is_saving() {
            self.saving_at = Some(now);
        }
        if self.published == self.slot {
            self.publishing_at = Some(now);
        }
        self.follow(fleet_state);
        let voters: BTreeSet<_> = fleet_state.voters().iter().copied().collect();
        self.expire(now, &voters, fleet_state);
        loop {
            self.voter.recover(now, fleet_state, &mut self.out);
            self.begin(now, &voters, fleet_state);
            self.advance(now, fleet_state);
            self.barriers.retain_mut(|it| it.step(now, self.slot, &voters, &mut self.out));
            let Some(message) = self.out.to_self.pop_front() else { break };
            self.receive(now, self.out.me, message);
        }
        self.pace.note(now, self.voter.saves());
    }

    /// When to call [`Consensus::tick`] next. It may be in the past.
    pub fn deadline(&self) -> Option<Micros> {
        if self.tick_now || !self.out.to_self.is_empty() {
            return Some(0);
        }
        let work = match &self.attempt {
            Some(attempt) => Some(attempt.quorum_round.resend_at),
            None => self.next_attempt(),
        };
        let expiries = self.requests.iter().map(Request::expiry);
        let barriers = self.barriers.iter().map(Barrier::deadline);
        expiries.chain(barriers).chain(work).chain(self.voter.deadline()).min()
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.out.outputs.pop_front()
    }

    /// Moves to the fleet state's next slot, and ends the requests that the last one settled.
    fn follow(&mut self, fleet_state: &FleetState) {
        let (decided, slot) = (self.slot, fleet_state.decree_number() + 1);
        self.voter.enter(slot);
        (self.out.after, self.out.addresses) =
            (fleet_state.latest_digest(), fleet_state.voters_digest());
        self.attempt.take_if(|attempt| self.out.has_outgrown(&attempt.quorum_round));
        if slot == decided {
            return self.out.large_proposal.note(self.voter.vote.accepted());
        }
        self.out.large_proposal.enter_slot(|id| fleet_state.voters().contains(&id));
        (self.slot, self.finish_at, self.blocked) = (slot, None, false);
        (self.highest, self.failures, self.rest_until) = (Ballot::default(), 0, 0);
        self.rival = (0, 0);
        self.end_requests(|request| match fleet_state.was_decreed(decided, &request.decree) {
            _ if !std::mem::take(&mut request.offered) => None,
            Some(won) => won.then_some(Ok(decided)),
            None => Some(Err(Refusal::Undecided)),
        });
    }

    fn receive(&mut self, now: Micros, from: MemberId, message: Message) {
        match message {
            // It comes from the other side of a fork.
            Message::Ask(question)
                if question.slot == self.slot && question.after != self.out.after => {}
            Message::Ask(question)
                if from != self.out.me
                    && self.out.large_proposal.is_repeat(
                        now,
                        from,
                        &question,
                        &self.voter.vote,
                    ) => {}
            Message::Ask(question) => {
                if question.slot == self.slot {
                    self.out.large_proposal.on_question(now, &question);
                    self.note_rival(now, from, &question);
                }
                // The long wait for a large decree is for others' attempts.
                let gives_way = from != self.out.me || self.out.large_proposal.delay() == 0;
                if gives_way
                    && question.slot == self.slot
                    && question.ballot > self.voter.vote.promised
                {
                    self.finish_at = None;
                    if self.voter.vote.accepted.is_some() {
                        self.out.large_proposal.on_contest(now);
                    }
                }
                self.voter.on_question(from, question, &mut self.out);
            }
            Message::Tell(answer) => self.on_answer(now, from, &answer),
            Message::Saving => self.saving_at = Some(now),
        }
    }

    /// Backs off for a rival proposer. Duelling proposers could otherwise outbid each other for
    /// tens of seconds. Nobody backs off for a first ballot, or a busy proposer would win every
    /// slot.
    fn note_rival(&mut self, now: Micros, from: MemberId, question: &Question) {
        let leads = question.ballot >= self.voter.vote.promised && question.ballot.round > 0;
        if !leads || from == self.out.me || question.nonce == self.rival.0 {
            return;
        }
        let slack = self.pace.slack(now);
        if question.ballot.round > 1 {
            let wait = GIVE_WAY + slack + self.out.rng.u64(..GIVE_WAY / 2);
            self.rival = (question.nonce, now + wait);
        } else if slack > 0 {
            (self.rival.0, self.seal_after) = (question.nonce, now + slack);
        }
    }

    fn on_answer(&mut self, now: Micros, from: MemberId, answer: &Answer) {
        self.heard.insert(from, (now, answer.recovered));
        self.out.large_proposal.on_answer(from, answer, &mut self.out.rng);
        self.voter.on_answer(from, answer);
        self.barriers.iter_mut().for_each(|barrier| barrier.on_answer(from, answer));
        if let Some(attempt) = &mut self.attempt {
            attempt.quorum_round.record(from, answer);
        }
    }

    fn next_attempt(&self) -> Option<Micros> {
        // A large value must pass first anyway, and another ballot would void its proposer's copies.
        let holds_large = self.voter.vote.accepted().is_some_and(large_proposal::is_large);
        let wanted = match self.requests.front() {
            None => self.finish_at?,
            Some(request) if holds_large && !request.forced => self.finish_at.unwrap_or(0),
            Some(Request { decree: Decree::Seal(_), .. }) => {
                self.out.large_proposal.expected_until.max(self.seal_after)
            }
            Some(_) => 0,
        };
        Some(wanted.max(self.rest_until).max(if self.is_forcing() { 0 } else { self.rival.1 }))
    }

    /// Drops an attempt that nobody wants any more, and starts one that is due.
    fn begin(&mut self, now: Micros, voters: &BTreeSet<MemberId>, fleet_state: &FleetState) {
        let vote = &self.voter.vote;
        let holds_value = vote.slot == self.slot && vote.accepted.is_some();
        if holds_value && self.finish_at.is_none() {
            let quiet = ORPHAN + self.out.large_proposal.delay() + self.pace.slack(now);
            self.finish_at = Some(now + quiet + self.out.rng.u64(..quiet));
        }
        let forcing = self.is_forcing();
        // Fetching a large value can outlast a request, and the next would have to begin again.
        let wanted =
            holds_value || !self.requests.is_empty() || self.out.large_proposal.delay() > 0;
        let own = self.requests.front();
        let successors = own.map(|it| seated_by(&it.decree, fleet_state)).unwrap_or_default();
        self.attempt.take_if(|attempt| {
            !wanted || (attempt.is_forced() && !forcing) || attempt.is_outdated(&successors)
        });
        let restored =
            self.heard.values().filter(|heard| heard.1).count() >= majority(voters.len());
        // Force has gone back to a majority that is silent again, and would wait for it for ever.
        self.attempt.take_if(|attempt| forcing && !restored && attempt.awaits_promises());
        if self.attempt.is_some() || self.next_attempt().is_none_or(|at| now < at) {
            return;
        }
        let justified = self.requests.front().is_some_and(|request| request.justified);
        self.attempt = Some(if forcing && (self.blocked || !(justified && restored)) {
            let members = fleet_state.unretired().map(|(id, _)| id).collect();
            let awaited = own.map(|it| it.awaited(fleet_state)).unwrap_or_default();
            Attempt::forced(now, self.slot, voters.clone(), members, awaited, &mut self.out)
        } else {
            let above = self.highest.max(vote.promised);
            let deciders = match own {
                Some(it) => BTreeSet::from_iter(fleet_state.deciders(self.out.me, &it.decree)),
                None => voters.clone(),
            };
            Attempt::new(
                now,
                self.slot,
                above,
                deciders,
                successors,
                fleet_state.stand_ins(),
                &mut self.out,
            )
        });
    }

    fn advance(&mut self, now: Micros, fleet_state: &FleetState) {
        let Some(attempt) = &mut self.attempt else { return };
        let own = self.requests.front().map(|request| &request.decree);
        // A phase may have to wait for the copies of the one before.
        attempt.delay = 3 * self.out.large_proposal.delay() + self.pace.slack(now);
        attempt.saving_at = self.saving_at.unwrap_or(0);
        match attempt.step(now, own, fleet_state, &mut self.out) {
            Progress::Waiting => return,
            Progress::Offered(value) => {
                // One request at a time, or two equal ones would both claim the same decree.
                if let Some(request) = self.requests.front_mut() {
                    request.offered |= request.decree == value;
                    request.justified |= attempt.is_forced();
                }
                return;
            }
            Progress::Chosen(decree) => {
                if attempt.is_forced() && decree == Decree::Voters(vec![self.out.me]) {
                    // Force has given up on whatever only the missing members know.
                    self.voter.trust_all();
                }
                self.blocked = !fleet_state.can_publish(self.slot, &decree);
                self.out.push(Output::Publish { number: self.slot, decree });
                self.rest_until = now + ORPHAN + self.pace.slack(now);
            }
            Progress::Failed(highest) => {
                self.highest = self.highest.max(highest);
                self.out.large_proposal.on_contest(now);
                // The first failure usually just tells us where the ballots stand.
                // Whoever outbid an offer of a large decree needs time to finish.
                let is_first = self.failures == 0
                    && !attempt
                        .quorum_round
                        .question
                        .value
                        .as_ref()
                        .is_some_and(large_proposal::is_large);
                let window = ((100 * MILLI) << self.failures.min(4))
                    + 2 * self.out.large_proposal.copy_time();
                self.rest_until =
                    now + if is_first { 0 } else { self.out.rng.u64(window / 4..window) };
                self.failures += 1;
            }
            Progress::NothingToDo => self.rest_until = now + ORPHAN,
            Progress::MajorityAnswers => self.refuse_force(Refusal::MajorityAnswers),
            Progress::Unheard(members) => self.refuse_force(Refusal::Unheard(members)),
            Progress::Behind(peer) => self.refuse_force(Refusal::Behind(peer)),
            Progress::Voiceless(voter) => self.refuse_force(Refusal::Voiceless(voter)),
            Progress::Alive(member) => self.refuse_force(Refusal::Alive(member)),
        }
        self.attempt = None;
    }
}
