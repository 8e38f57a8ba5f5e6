//! Counts the acceptors' answers.

use std::collections::BTreeMap;

use super::Term;
use crate::ids::MemberId;

/// For each acceptor of one term, the last slot that it is known to have saved.
#[derive(Default)]
pub(super) struct Tally(BTreeMap<MemberId, u64>);

impl Tally {
    pub fn note(&mut self, member: MemberId, slot: u64) {
        let known = self.0.entry(member).or_default();
        *known = slot.max(*known);
    }

    pub fn lacks(&self, member: MemberId, slot: u64) -> bool {
        self.0.get(&member).is_none_or(|it| *it < slot)
    }

    pub fn is_committed(&self, term: &Term, slot: u64) -> bool {
        // A disk that has moved may be a clone, whose original has lost its seat and answers still.
        let holders = term.acceptors.iter().filter(|it| !self.lacks(it.member, slot)).count();
        2 * holders > term.acceptors.len()
    }
}
