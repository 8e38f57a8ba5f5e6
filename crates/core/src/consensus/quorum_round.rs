//! One question put to some members, repeated until the asker has heard enough.

use std::collections::{BTreeMap, BTreeSet};

use super::message::{Answer, Ballot, Question, Vote};
use crate::control::Decree;
use crate::ids::{MILLI, MemberId, Micros};

/// Longer than a round trip between any two regions plus a sync.
const RESEND: Micros = 500 * MILLI;
/// A question often overtakes the decree before it. It is repeated after these delays, the first of which is about a sync.
const OVERTAKEN: [Micros; 5] = [5 * MILLI, 50 * MILLI, 50 * MILLI, 50 * MILLI, 50 * MILLI];

#[derive(Debug)]
pub(super) struct QuorumRound {
    pub question: Question,
    /// The digest of the voters' addresses when it began.
    pub addresses: u64,
    pub asked: BTreeSet<MemberId>,
    /// Answers about the question's slot.
    pub answers: BTreeMap<MemberId, Answer>,
    /// Members that answered about another slot or know a voter at another address, each with its slot.
    pub elsewhere: BTreeMap<MemberId, u64>,
    /// Members at whose place another directory answered.
    pub vacant: BTreeSet<MemberId>,
    /// Voters for which only a disk that has moved has answered.
    pub moved: BTreeSet<MemberId>,
    pub started: Micros,
    pub resend_at: Micros,
    pub sent_at: Micros,
    pub hurried: u8,
}

impl QuorumRound {
    pub fn new(now: Micros, question: Question, addresses: u64, asked: BTreeSet<MemberId>) -> Self {
        let (answers, elsewhere, vacant, moved) = Default::default();
        Self {
            question,
            addresses,
            asked,
            answers,
            elsewhere,
            vacant,
            moved,
            started: now,
            resend_at: now,
            sent_at: now,
            hurried: 0,
        }
    }

    /// The members to send the question to now. Those that answered a ballot are asked again
    /// too, so that a refusal names only the voters that are silent by then.
    pub fn due(&mut self, now: Micros) -> Vec<MemberId> {
        if now < self.resend_at {
            return Vec::new();
        }
        (self.sent_at, self.resend_at) = (now, now + RESEND);
        let reads = self.question.ballot == Ballot::default();
        let settled = |id: &MemberId| reads && self.answers.get(id).is_some_and(|a| a.recovered);
        self.asked.iter().copied().filter(|member| !settled(member)).collect()
    }

    pub fn record(&mut self, from: MemberId, answer: &Answer) {
        if answer.nonce != self.question.nonce || !self.asked.contains(&from) {
            return;
        }
        // Otherwise a voter's original could complete one majority, and its clone another.
        if answer.vote.slot == self.question.slot && answer.addresses == self.addresses {
            self.elsewhere.remove(&from);
            self.moved.remove(&from);
            self.answers.insert(from, answer.clone());
        } else {
            self.elsewhere.insert(from, answer.vote.slot);
            if answer.vote.slot == self.question.slot - 1
                && let Some(delay) = OVERTAKEN.get(usize::from(self.hurried))
                && self.sent_at + delay < self.resend_at
            {
                (self.resend_at, self.hurried) = (self.sent_at + delay, self.hurried + 1);
            }
        }
    }

    /// Whether every member that was asked has answered, or has lost its disk.
    pub fn is_complete(&self) -> bool {
        self.asked.iter().all(|id| self.answers.contains_key(id) || self.vacant.contains(id))
    }

    /// Whether someone knows a decree that we do not.
    pub fn behind(&self) -> bool {
        self.elsewhere.values().any(|slot| *slot > self.question.slot)
    }

    pub fn highest_promise(&self) -> Ballot {
        self.answers.values().map(|answer| answer.vote.promised).max().unwrap_or_default()
    }

    /// The value accepted under the latest ballot among the answers.
    pub fn latest_accepted(&self) -> Option<(Ballot, Decree)> {
        let mut merged = Vote::default();
        for answer in self.answers.values() {
            merged.adopt(answer.vote.accepted.as_ref());
        }
        merged.accepted
    }
}
