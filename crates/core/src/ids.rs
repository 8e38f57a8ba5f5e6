//! Names for fleets, members, origins and transactions.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

pub use meshrow_address::Address;
use serde::{Deserialize, Serialize};

/// A table's permanent id, which outlives renames and is never reused.
pub type TableId = u32;

/// Microseconds: since the Unix epoch in stamps, since any fixed moment in timers.
pub type Micros = u64;

/// One millisecond.
pub const MILLI: Micros = 1_000;
/// One second.
pub const SECOND: Micros = 1_000_000;

macro_rules! random_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(#[serde(with = "postcard::fixint::le")] pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{:016x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                u64::from_str_radix(text, 16).map(Self)
            }
        }
    };
}

random_id! {
    /// One fleet, from its founding. Zero means a node that has not learned its fleet yet.
    FleetId
}
random_id! {
    /// One data directory.
    MemberId
}
random_id! {
    /// One run of one member. It numbers its transactions 1, 2, 3…
    OriginId
}

/// The public half of the key that a node proves to its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeKey(pub [u8; 32]);

/// The public half of a ticket. It checks a ticket's signatures, and cannot make any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketKey(pub [u8; 32]);

/// A transaction's place in the one order that settles conflicts.
///
/// An origin's times rise with its versions, so a stamp also names a transaction and all that
/// its origin wrote before. The default stamp is older than any real one.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct HlcTimestamp {
    /// A hybrid logical clock: later than all that the origin's node had applied.
    pub time: Micros,
    pub origin: OriginId,
}

/// A transaction's place in its origin's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    pub origin: OriginId,
    pub version: u64,
}

/// A stamp prints as the first part of a write's token.
impl fmt::Display for HlcTimestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}", self.origin, self.time)
    }
}

/// Text that is not a token.
#[derive(Debug, thiserror::Error)]
#[error("{0:?} is not a token: pass the `token` of a reply as it is")]
pub struct BadToken(String);

impl BadToken {
    pub(crate) fn new(text: &str) -> Self {
        Self(text.chars().take(80).collect())
    }
}

impl FromStr for HlcTimestamp {
    type Err = BadToken;

    fn from_str(text: &str) -> Result<Self, BadToken> {
        let parse = || {
            let (origin, time) = text.split_once('-').filter(|(origin, _)| origin.len() == 16)?;
            Some(Self { time: u64::from_str_radix(time, 16).ok()?, origin: origin.parse().ok()? })
        };
        parse().ok_or_else(|| BadToken::new(text))
    }
}
