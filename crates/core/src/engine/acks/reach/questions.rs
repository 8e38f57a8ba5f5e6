//! The questions that this node has yet to answer. Thousands may be open, so a frame touches only
//! those that it concerns.
//!
//! A question with an empty token only asks who is there, and every node may ask that about the
//! same suspect. So one call to a member serves all who ask at about that time.

use std::collections::{BTreeMap, BTreeSet};

use super::RETRY;
use crate::engine::node::Node;
use crate::fleet_state::Awaited;
use crate::ids::{Address, MILLI, MemberId, Micros};
use crate::token::Token;
use crate::wire::reach::is_to_retire;

/// A gatherer that lacks some answers sends those that it has after this long.
pub const LINGER: Micros = 10 * MILLI;
/// An asker that still cares has asked again by then.
const LIFE: Micros = 3 * RETRY;
const MAX_QUESTIONS: usize = 4096;

/// A ticket and its asker, who is `None` if that is this node.
pub type Key = (u64, Option<Address>);

#[derive(Debug, Default)]
pub struct Questions {
    open: BTreeMap<Key, Question>,
    /// Those whose token this node may not hold yet.
    unheld: BTreeSet<Key>,
    /// When each is next due.
    timers: BTreeSet<(Micros, Key)>,
    calls: BTreeMap<MemberId, Call>,
}

#[derive(Debug, Default)]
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

/// The last time that a member was asked whether it is there.
#[derive(Debug, Default)]
struct Call {
    repeat_at: Micros,
    /// The questions that its next answer settles.
    askers: BTreeSet<Key>,
}

/// What to tell an asker.
pub struct Answer {
    pub key: Key,
    pub by: Vec<MemberId>,
    pub admission: u64,
}

impl Question {
    fn due(&self) -> Micros {
        self.send_at.unwrap_or(self.expires)
    }

    fn add(&mut self, now: Micros, member: MemberId) {
        self.unsent.push(member);
        let is_last = self.token.is_none() && self.awaited.is_empty();
        self.send_at = Some(if is_last { now } else { self.send_at.unwrap_or(now + LINGER) });
    }

    fn hear(&mut self, now: Micros, holders: &[MemberId], admission: u64) {
        self.admission = self.admission.max(admission);
        for member in holders {
            if self.awaited.remove(member) {
                self.add(now, *member);
            }
        }
    }
}

impl Questions {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.open.len() >= MAX_QUESTIONS
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.timers.first().map(|(at, _)| *at)
    }

    pub fn take(&mut self, node: &Node, now: Micros, key: Key, token: Token, others: &[MemberId]) {
        self.open.entry(key).or_default();
        self.change(key, |question| {
            (question.token, question.expires) = (Some(Awaited::new(token)), now + LIFE);
            question.awaited.extend(others);
        });
        if !self.look(node, now, key) {
            self.unheld.insert(key);
        }
    }

    /// Lets a question have the next answer of this member, and says whether to call it for that.
    pub fn share_call(&mut self, now: Micros, key: Key, member: MemberId) -> bool {
        let call = self.calls.entry(member).or_default();
        let is_due = now >= call.repeat_at;
        if is_due {
            call.repeat_at = now + RETRY;
            call.askers.retain(|it| self.open.contains_key(it));
        }
        call.askers.insert(key);
        is_due
    }

    pub fn on_held(&mut self, now: Micros, ticket: u64, by: &[MemberId], admission: u64) {
        let same_ticket = self.open.range((ticket, None)..).take_while(|(key, _)| key.0 == ticket);
        for key in Vec::from_iter(same_ticket.map(|(key, _)| *key)) {
            self.change(key, |question| question.hear(now, by, admission));
        }
        // A member that cannot serve answers those too.
        for member in by.iter().filter(|_| !is_to_retire(ticket)) {
            let askers = self.calls.get_mut(member).map(|it| std::mem::take(&mut it.askers));
            for key in askers.into_iter().flatten() {
                self.change(key, |question| question.hear(now, &[*member], admission));
            }
        }
    }

    /// Finds the tokens that this node has come to hold.
    pub fn review(&mut self, node: &Node, now: Micros) {
        let mut unheld = std::mem::take(&mut self.unheld);
        unheld.retain(|key| !self.look(node, now, *key));
        self.unheld = unheld;
    }

    pub fn take_answers(&mut self, now: Micros) -> Vec<Answer> {
        let mut answers = Vec::new();
        while self.deadline().is_some_and(|at| at <= now)
            && let Some((_, key)) = self.timers.pop_first()
            && let Some(question) = self.open.get_mut(&key)
        {
            if question.send_at.take().is_some() {
                let by = std::mem::take(&mut question.unsent);
                answers.push(Answer { key, by, admission: question.admission });
            }
            if (question.token.is_some() || !question.awaited.is_empty()) && now < question.expires
            {
                self.timers.insert((question.expires, key));
            } else {
                self.open.remove(&key);
                self.unheld.remove(&key);
            }
        }
        if self.open.is_empty() {
            self.calls.retain(|_, call| now < call.repeat_at);
        }
        answers
    }

    /// Answers for this node if it holds the question's token, and says whether that is done.
    fn look(&mut self, node: &Node, now: Micros, key: Key) -> bool {
        let Some(token) = self.open.get_mut(&key).and_then(|it| it.token.as_mut()) else {
            return true;
        };
        let is_held = node.has_voice() && token.is_held_by(&node.durable);
        if is_held {
            self.change(key, |question| {
                question.token = None;
                question.add(now, node.member);
            });
        }
        is_held
    }

    fn change(&mut self, key: Key, change: impl FnOnce(&mut Question)) {
        let Some(question) = self.open.get_mut(&key) else { return };
        self.timers.remove(&(question.due(), key));
        change(question);
        self.timers.insert((question.due(), key));
    }
}
