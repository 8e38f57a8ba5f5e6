//! The messages by which a node learns which members can read a write.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{HlcTimestamp, MemberId};
use crate::token::{Position, Token};

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// Asks whether the receiver holds this token, and which of `others` do.
    Ask { subject: Subject, duty: Duty, others: Vec<MemberId> },
    Held {
        ticket: u64,
        by: Vec<MemberId>,
        /// The latest admission that any of them knew of.
        admission: u64,
    },
}

/// What the receiver of a question does about the other members in it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Duty {
    /// Passes it to an entry of each of their regions.
    Exit,
    /// Passes it to gatherers among them, which are others for each ticket.
    Entry,
    /// Asks each of them.
    Gatherer,
}

/// The upper half of the ticket of a roll call that comes before a retirement.
pub const TO_RETIRE: u64 = 0x7265_7469;

pub fn is_to_retire(ticket: u64) -> bool {
    ticket >> 32 == TO_RETIRE
}

/// A wait's ticket and token. The position stays encoded, since it is sent many times.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subject {
    pub ticket: u64,
    write: Option<HlcTimestamp>,
    found: Option<Bytes>,
}

impl Subject {
    pub fn new(ticket: u64, token: &Token) -> Self {
        let found = token.found.as_ref().map(|found| found.encode().into());
        Self { ticket, write: token.write, found }
    }

    /// Whether any member that serves holds it, and no other.
    pub fn asks_who_serves(&self) -> bool {
        self.write.is_none() && self.found.is_none() && !is_to_retire(self.ticket)
    }

    pub fn token(&self) -> Option<Token> {
        let found = match &self.found {
            Some(bytes) => Some(Position::decode(bytes)?),
            None => None,
        };
        Some(Token { write: self.write, found })
    }
}
