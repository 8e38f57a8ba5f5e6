//! The question by which a node learns how stale it is, and its answer.

use serde::{Deserialize, Serialize};

use crate::ids::{HlcTimestamp, Micros};
use crate::token::Position;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    /// With `asked_at`, it means something only to the run that asked.
    pub run: u32,
    pub asked_at: Micros,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    pub question: Question,
    pub position: Position,
    /// The latest decree's number and digest. The asker's idea of who the voters are counts only
    /// once it knows that decree.
    pub decree: (u64, u64),
    pub stale: Option<Micros>,
    pub time: PeerTime,
    /// The sender is a voter that may be a clone. Version 0.5.0 neither writes nor reads this.
    #[serde(deserialize_with = "super::if_present")]
    pub may_share_seat: bool,
    /// It must end its frame, since an empty one is left out.
    #[serde(skip_serializing_if = "Extra::is_empty", deserialize_with = "super::if_present")]
    pub extra: Extra,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Extra {
    /// The sender's region has a thin link, so others should be asked.
    pub has_thin_link: bool,
    /// Left out if they make no difference. Version 0.6.0 neither writes nor reads this.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "super::if_present")]
    pub claims: Option<SavedClaims>,
}

impl Extra {
    fn is_empty(&self) -> bool {
        !self.has_thin_link && self.claims.is_none()
    }
}

/// What changes in an answer if the claims that voters have only saved count too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedClaims {
    /// The last one that the sender has saved, and not applied.
    pub last: Option<HlcTimestamp>,
    pub stale: Option<Micros>,
}

/// A peer's steady clock, which starts again with each run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PeerTime {
    pub run: u32,
    pub steady: Micros,
}
