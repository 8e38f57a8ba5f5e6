//! Finds out which members can read a write.
//!
//! The token is fanned out region by region, and the answers are aggregated on the way back. A
//! member answers as soon as it holds the write, so nobody polls. The asker retries for the members
//! that have not answered.

pub mod duty;
pub mod liveness;
mod questions;
mod roll;
pub mod routing;
pub mod witnesses;

use std::collections::{BTreeMap, BTreeSet};

use self::questions::{Answer, LINGER, Questions};
use self::routing::{ask_through, pass_on, send_round};
use crate::engine::Action;
use crate::engine::node::Node;
use crate::ids::{Address, MILLI, MemberId, Micros, SECOND};
use crate::token::Token;
use crate::wire;
use crate::wire::reach::{Duty, Message, Subject};

/// Longer than a round trip across the world.
const RETRY: Micros = 400 * MILLI;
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
    questions: Questions,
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

impl Reach {
    pub fn is_asked(&self) -> bool {
        !self.questions.is_empty()
    }

    pub fn deadline(&self) -> Option<Micros> {
        let waits = self.waits.values().map(|wait| wait.ask_at.min(wait.expires));

        waits.chain(self.questions.deadline()).min()
    }
}

impl Wait {
    fn is_enough(&self) -> bool {
        let held = (self.members - self.missing.len()) as u64;
        held * 1_000_000 >= self.members as u64 * u64::from(self.goal.millionths)
    }
}

impl Reach {
    pub fn begin_wait(
        &mut self,
        node: &Node,
        now: Micros,
        request: u64,
        goal: Goal,
        counts_only_voters: bool,
        timeout: Micros,
    ) {
        let (held, missing) = Default::default();
        let (ticket, expires) = (node.origin.0.wrapping_add(request), now.saturating_add(timeout));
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
        self.waits.insert(ticket, wait);
    }

    pub fn forget(&mut self, node: &Node, request: u64) {
        self.waits.remove(&node.origin.0.wrapping_add(request));
    }

    pub fn ask_rounds(&mut self, node: &mut Node, now: Micros) {
        let due = self.waits.iter().filter(|(_, it)| it.ask_at.min(it.expires) <= now);
        for ticket in due.map(|(ticket, _)| *ticket).collect::<Vec<_>>() {
            self.ask_round(node, now, ticket);
        }
    }

    fn ask_round(&mut self, node: &mut Node, now: Micros, ticket: u64) {
        let Some(mut wait) = self.waits.remove(&ticket) else { return };
        let counted = node
            .durable
            .answerable()
            .filter(|(id, it)| !wait.goal.leaves_out(*id, &it.member_info.name));
        let counts = |id: &_| !wait.counts_only_voters || node.durable.voters().contains(id);
        let counted: Vec<_> = counted.map(|(id, _)| id).filter(counts).collect();
        wait.members = counted.len();
        wait.missing = counted.into_iter().filter(|id| !wait.held.contains(id)).collect();
        let is_enough = wait.is_enough() && wait.admission <= node.durable.decree_number();
        if is_enough || wait.expires <= now {
            return end_wait(node, wait, is_enough);
        }
        if wait.is_enough() {
            self.waits.insert(ticket, Wait { ask_at: now + LINGER, ..wait });
            return;
        }
        send_round(node, &wait);
        if wait.missing.contains(&node.member) {
            self.questions.take(node, now, (ticket, None), wait.goal.token.clone(), &[]);
        }
        wait.ask_at = now + if wait.rounds < 4 { RETRY } else { LONGEST_RETRY };
        wait.rounds += 1;
        self.waits.insert(ticket, wait);
    }

    pub fn on_reach(&mut self, node: &mut Node, now: Micros, from: Address, message: Message) {
        match message {
            Message::Ask { subject, duty, mut others } => {
                others.retain(|id| *id != node.member);
                if let Some(token) = subject.token().filter(|_| !self.questions.is_full()) {
                    let key = (subject.ticket, Some(from));
                    self.questions.take(node, now, key, token, &others);
                    if matches!(duty, Duty::Gatherer) && subject.asks_who_serves() {
                        for other in others {
                            if node.durable.member(other).is_some()
                                && self.questions.share_call(now, key, other)
                            {
                                ask_through(node, other, &subject, &[]);
                            }
                        }
                    } else {
                        pass_on(node, &subject, duty, &others);
                    }
                }
            }
            Message::Held { ticket, by, admission } => {
                self.questions.on_held(now, ticket, &by, admission);
                self.count_holders(ticket, by, admission);
            }
        }
        self.send_answers(node, now);
    }

    fn count_holders(&mut self, ticket: u64, holders: Vec<MemberId>, admission: u64) {
        let Some(wait) = self.waits.get_mut(&ticket) else { return };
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
    pub fn answer(&mut self, node: &mut Node, now: Micros) {
        self.questions.review(node, now);
        self.send_answers(node, now);
    }

    fn send_answers(&mut self, node: &mut Node, now: Micros) {
        for Answer { key: (ticket, asker), by, admission } in self.questions.take_answers(now) {
            let admission = admission.max(node.durable.last_admission());
            match asker {
                Some(to) => {
                    node.out.send(to, wire::Message::Reach(Message::Held { ticket, by, admission }))
                }
                None => self.count_holders(ticket, by, admission),
            }
        }
    }
}

fn end_wait(node: &mut Node, wait: Wait, is_enough: bool) {
    let missing = wait.missing.into_iter().collect();
    let reached = Reached { is_enough, members: wait.members, missing };
    node.out.act(Action::Reached { request: wait.request, reached });
}
