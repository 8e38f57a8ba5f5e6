//! Learning which members can read a write.
//!
//! The token goes out to the members by region, and their answers are gathered on the same way back.
//! A member answers once it holds the token, so nobody polls. The asker repeats the question for those
//! that it has not heard of.

mod liveness;
mod roll_call;
mod routing;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};

use self::liveness::Liveness;
pub use self::roll_call::MAX_CALLED;
use self::roll_call::RollCall;
use crate::engine::{Action, Engine};
use crate::fleet_state::Awaited;
use crate::ids::{Address, MILLI, MemberId, Micros, SECOND};
use crate::token::Token;
use crate::wire;
use crate::wire::reach::{Duty, Message, Subject};

/// Longer than a round trip across the world.
const RETRY: Micros = 400 * MILLI;
/// A gatherer that lacks some answers sends those that it has after this long.
const LINGER: Micros = 10 * MILLI;
/// An asker that still cares has asked again by then.
const LIFE: Micros = 3 * RETRY;
const MAX_QUESTIONS: usize = 4096;
const LONGEST_RETRY: Micros = SECOND;

/// What a client waits for.
#[derive(Clone, Debug)]
pub struct Goal {
    pub token: Token,
    /// How many in a million of the members must hold it.
    pub millionths: u32,
    /// The names or ids of members that do not count.
    pub except: BTreeSet<String>,
}

impl Goal {
    pub fn leaves_out(&self, id: MemberId, name: &str) -> bool {
        !self.except.is_empty()
            && (self.except.contains(name) || self.except.contains(&id.to_string()))
    }
}

/// How far a write has got.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reached {
    pub is_enough: bool,
    /// How many members count.
    pub members: usize,
    /// Those that have not said that they hold it.
    pub missing: Vec<MemberId>,
}

#[derive(Debug, Default)]
pub struct Reach {
    /// This node's own, by ticket.
    waits: BTreeMap<u64, Wait>,
    /// By ticket and asker, who is `None` if that is this node.
    questions: BTreeMap<(u64, Option<Address>), Question>,
    /// By ticket.
    roll_calls: BTreeMap<u64, RollCall>,
    liveness: Liveness,
}

#[derive(Debug)]
struct Wait {
    request: u64,
    goal: Goal,
    counts_only_voters: bool,
    subject: Subject,
    held: BTreeSet<MemberId>,
    /// Of the members as they were at the last round.
    missing: BTreeSet<MemberId>,
    members: usize,
    /// The latest admission that a holder knew of. Until this node does, it would miss a member.
    admission: u64,
    rounds: usize,
    ask_at: Micros,
    expires: Micros,
}

#[derive(Debug)]
struct Question {
    /// Present until this node holds it.
    token: Option<Awaited>,
    /// The members that this node has asked in turn, and not heard from.
    awaited: BTreeSet<MemberId>,
    unsent: Vec<MemberId>,
    admission: u64,
    send_at: Option<Micros>,
    expires: Micros,
}

impl Reach {
    pub fn is_asked(&self) -> bool {
        !self.questions.is_empty()
    }

    pub fn deadline(&self) -> Option<Micros> {
        let waits = self.waits.values().map(|wait| wait.ask_at.min(wait.expires));
        let waits = waits.chain(self.roll_calls.values().map(|call| call.ask_at));
        waits.chain(self.questions.values().map(|it| it.send_at.unwrap_or(it.expires))).min()
    }
}

impl Wait {
    fn is_enough(&self) -> bool {
        let held = (self.members - self.missing.len()) as u64;
        held * 1_000_000 >= self.members as u64 * u64::from(self.goal.millionths)
    }
}

impl Question {
    fn add(&mut self, now: Micros, member: MemberId) {
        self.unsent.push(member);
        let is_last = self.token.is_none() && self.awaited.is_empty();
        self.send_at = Some(if is_last { now } else { self.send_at.unwrap_or(now + LINGER) });
    }
}

impl Engine {
    pub(in crate::engine) fn await_reach(
        &mut self,
        now: Micros,
        request: u64,
        goal: Goal,
        timeout: Micros,
    ) {
        self.begin_wait(now, request, (goal, false), timeout);
    }

    /// Learns when a majority of the voters holds `token`; answered by [`Action::Reached`].
    pub fn await_voters(&mut self, now: Micros, request: u64, token: Token, timeout: Micros) {
        let goal = Goal { token, millionths: 500_001, except: BTreeSet::new() };
        self.begin_wait(now, request, (goal, true), timeout);
    }

    fn begin_wait(&mut self, now: Micros, request: u64, goal: (Goal, bool), timeout: Micros) {
        let (goal, counts_only_voters) = goal;
        let (held, missing) = Default::default();
        let (ticket, expires) = (self.origin.0.wrapping_add(request), now.saturating_add(timeout));
        let wait = Wait {
            request,
            subject: Subject::new(ticket, &goal.token),
            goal,
            counts_only_voters,
            held,
            missing,
            members: 0,
            admission: 0,
            rounds: 0,
            ask_at: now,
            expires,
        };
        self.reach.waits.insert(ticket, wait);
        self.tick_reach(now);
    }

    pub(in crate::engine) fn forget_reach(&mut self, request: u64) {
        self.reach.waits.remove(&self.origin.0.wrapping_add(request));
    }

    pub(in crate::engine) fn tick_reach(&mut self, now: Micros) {
        let due = self.reach.waits.iter().filter(|(_, it)| it.ask_at.min(it.expires) <= now);
        for ticket in due.map(|(ticket, _)| *ticket).collect::<Vec<_>>() {
            self.ask_round(now, ticket);
        }
        self.tick_roll_calls(now);
        self.answer_reach(now);
    }

    fn ask_round(&mut self, now: Micros, ticket: u64) {
        let Some(mut wait) = self.reach.waits.remove(&ticket) else { return };
        let counted = self
            .durable
            .answerable()
            .filter(|(id, it)| !wait.goal.leaves_out(*id, &it.member_info.name));
        let counts = |id: &_| !wait.counts_only_voters || self.durable.voters().contains(id);
        let counted: Vec<_> = counted.map(|(id, _)| id).filter(counts).collect();
        wait.members = counted.len();
        wait.missing = counted.into_iter().filter(|id| !wait.held.contains(id)).collect();
        let is_enough = wait.is_enough() && wait.admission <= self.durable.decree_number();
        if is_enough || wait.expires <= now {
            return self.end_wait(wait, is_enough);
        }
        if wait.is_enough() {
            self.reach.waits.insert(ticket, Wait { ask_at: now + LINGER, ..wait });
            return;
        }
        self.send_round(&wait);
        if wait.missing.contains(&self.member) {
            self.take_question(now, (ticket, None), wait.goal.token.clone(), &[]);
        }
        wait.ask_at = now + if wait.rounds < 4 { RETRY } else { LONGEST_RETRY };
        wait.rounds += 1;
        self.reach.waits.insert(ticket, wait);
    }

    fn end_wait(&mut self, wait: Wait, is_enough: bool) {
        let missing = wait.missing.into_iter().collect();
        let reached = Reached { is_enough, members: wait.members, missing };
        self.out.act(Action::Reached { request: wait.request, reached });
    }

    pub(in crate::engine) fn on_reach(&mut self, now: Micros, from: Address, message: Message) {
        match message {
            Message::Ask { subject, duty, mut others } => {
                others.retain(|id| *id != self.member);
                if let Some(token) =
                    subject.token().filter(|_| self.reach.questions.len() < MAX_QUESTIONS)
                {
                    self.pass_on(&subject, duty, &others);
                    self.take_question(now, (subject.ticket, Some(from)), token, &others);
                }
            }
            Message::Held { ticket, by, admission } => {
                let same_ticket = self.reach.questions.range_mut((ticket, None)..);
                for (_, question) in same_ticket.take_while(|(key, _)| key.0 == ticket) {
                    question.admission = question.admission.max(admission);
                    for member in &by {
                        if question.awaited.remove(member) {
                            question.add(now, *member);
                        }
                    }
                }
                self.on_present(now, ticket, &by);
                self.reach.liveness.on_present(now, ticket, &by);
                self.count_holders(ticket, by, admission);
            }
        }
        self.answer_reach(now);
    }

    fn take_question(
        &mut self,
        now: Micros,
        key: (u64, Option<Address>),
        token: Token,
        others: &[MemberId],
    ) {
        let question = self.reach.questions.entry(key).or_insert_with(|| Question {
            token: None,
            awaited: BTreeSet::new(),
            unsent: Vec::new(),
            admission: 0,
            send_at: None,
            expires: 0,
        });
        (question.token, question.expires) = (Some(Awaited::new(token)), now + LIFE);
        question.awaited.extend(others);
    }

    fn count_holders(&mut self, ticket: u64, holders: Vec<MemberId>, admission: u64) {
        let Some(wait) = self.reach.waits.get_mut(&ticket) else { return };
        wait.admission = wait.admission.max(admission);
        for member in holders {
            wait.held.extend(wait.missing.take(&member));
        }
        // The next round ends it, unless members have joined.
        if wait.is_enough() {
            wait.ask_at = 0;
        }
    }

    /// Sends the answers that are due. It costs nothing while nobody waits.
    pub(in crate::engine) fn answer_reach(&mut self, now: Micros) {
        let (has_voice, mut answers) = (self.has_voice(), Vec::new());
        self.reach.questions.retain(|key, question| {
            if question.token.take_if(|it| has_voice && it.is_held_by(&self.durable)).is_some() {
                question.add(now, self.member);
            }
            if question.send_at.take_if(|at| *at <= now).is_some() {
                let admission = question.admission.max(self.durable.last_admission());
                answers.push((*key, std::mem::take(&mut question.unsent), admission));
            }
            let is_open = question.token.is_some() || !question.awaited.is_empty();
            question.send_at.is_some() || is_open && now < question.expires
        });
        for ((ticket, asker), by, admission) in answers {
            match asker {
                Some(to) => {
                    self.out.send(to, wire::Message::Reach(Message::Held { ticket, by, admission }))
                }
                None => self.count_holders(ticket, by, admission),
            }
        }
    }
}
