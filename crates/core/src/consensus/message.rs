//! What consensus members say to each other, and what a voter keeps on its disk.

use serde::{Deserialize, Serialize};

use super::doubt::{Doubt, Run};
use crate::control::{Decree, digest};
use crate::replica::trust::DiskTrust;

/// Orders the attempts at one decree number. The default ballot is below every real one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub(super) round: u64,
    /// Random, so a proposer needs no disk to avoid reusing a ballot.
    pub(super) draw: u64,
}

/// A voter's word on one decree number. The host saves it and gives it back at the next start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub(super) slot: u64,
    pub(super) promised: Ballot,
    pub(super) accepted: Option<(Ballot, Decree)>,
    /// It is saved with the vote, and never sent.
    #[serde(skip)]
    pub doubt: Doubt,
    /// This too is saved with the vote, and never sent.
    #[serde(skip)]
    pub trust: DiskTrust,
    /// It is known to include all that the member's earlier runs said. Only the mark keeps that.
    #[serde(skip)]
    pub(super) is_whole: bool,
}

impl Vote {
    pub fn slot(&self) -> u64 {
        self.slot
    }

    pub fn accepted(&self) -> Option<&Decree> {
        self.accepted.as_ref().map(|(_, decree)| decree)
    }

    /// What the member's mark must say once this is saved.
    pub fn for_mark(&self) -> Option<u64> {
        self.is_whole.then(|| self.digest())
    }

    /// A ballot has only one value.
    pub(super) fn digest(&self) -> u64 {
        digest(&(self.slot, self.promised, self.accepted.as_ref().map(|(ballot, _)| ballot)))
    }

    /// Takes over `other` if it was accepted under a later ballot than ours.
    pub(super) fn adopt(&mut self, other: Option<&(Ballot, Decree)>) {
        let ballot = |accepted: Option<&(Ballot, Decree)>| accepted.map(|(ballot, _)| *ballot);
        if ballot(other) > ballot(self.accepted.as_ref()) {
            self.accepted = other.cloned();
        }
    }
}

/// One question and one answer serve Paxos's phases, recovery and the forced way out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Ask(Question),
    Tell(Answer),
    /// The answer to a question waits for its sender's disk.
    Saving,
}

impl Message {
    /// Asks nothing. Any node but the one that it is meant for answers with its name.
    pub fn roll_call(nonce: u64) -> Self {
        Self::Ask(Question { nonce, slot: 0, after: 0, ballot: Ballot::default(), value: None })
    }

    /// What an answer must repeat, if this is a question.
    pub fn nonce(&self) -> Option<u64> {
        if let Self::Ask(question) = self { Some(question.nonce) } else { None }
    }

    /// The decree that it offers for this slot, or says was accepted for it.
    pub(super) fn value_for(&self, slot: u64) -> Option<&Decree> {
        match self {
            Self::Ask(question) => question.value.as_ref().filter(|_| question.slot == slot),
            Self::Tell(answer) => answer.vote.accepted().filter(|_| answer.vote.slot == slot),
            Self::Saving => None,
        }
    }
}

/// "Promise this ballot unless you promised a later one, accept the value if there is one, and
/// tell me your vote." With the default ballot it only reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub(super) nonce: u64,
    pub(super) slot: u64,
    /// The digest of the decrees before the slot.
    pub(super) after: u64,
    pub(super) ballot: Ballot,
    pub(super) value: Option<Decree>,
}

/// A member's saved vote after a question. Its slot tells the asker who is behind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub(super) nonce: u64,
    pub(super) run: Run,
    /// Where the member takes the voters to run, as a digest.
    pub(super) addresses: u64,
    /// False while the member may have lost votes. Such an answer counts towards no majority.
    pub(super) recovered: bool,
    pub(super) vote: Vote,
}
