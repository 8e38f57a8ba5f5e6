//! The messages by which the voters learn who serves, and all learn whom they have found dead.

use serde::{Deserialize, Serialize};

use crate::ids::{MemberId, Micros};

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// From a voter.
    Call {
        /// The sender's timer, to be echoed.
        sent: Micros,
        word: Option<Word>,
        /// Makes the receiver the gatherer of its region's members from the one id to the other.
        group: Option<(MemberId, MemberId)>,
    },
    /// Answers a `Call`. A gatherer sends it again whenever `present` changes.
    Here {
        sent: Micros,
        /// The digest of the last word that it has from the caller.
        holds: u64,
        /// Those that answer the gatherer, itself included. It is empty if no group was named.
        present: Vec<MemberId>,
        has_thin_link: bool,
    },
    /// From a gatherer to its group, with what most voters say.
    GroupCall { sent: Micros, word: Option<Word> },
    /// Answers a `GroupCall`.
    GroupHere { sent: Micros, holds: u64 },
}

/// Says which members are dead.
#[derive(Debug, Serialize, Deserialize)]
pub struct Word {
    pub digest: u64,
    /// A long list is left out unless the receiver has said that it lacks it.
    pub dead: Option<Vec<MemberId>>,
}
