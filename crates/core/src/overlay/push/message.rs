//! What crosses the wire. Each message names its receiver's duty, and any node carries out any
//! duty, so nodes that disagree about who the relays are lose only some batching.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::{MILLI, Micros};
use crate::txn::Piece;

/// Small transactions, or one piece of a large one.
pub type Batch = Arc<[Piece]>;

/// A longer transaction goes in the bulk lane. Its connections are seldom open, and dialling
/// would cost a shorter one more time than it takes from those behind it.
const MAX_LIVE_TXN_BYTES: u32 = 512 << 10;

pub fn is_large(batch: &[Piece]) -> bool {
    batch.first().is_some_and(|piece| piece.count() > 1)
}

pub fn is_bulk(batch: &[Piece]) -> bool {
    batch.first().is_some_and(|piece| piece.total > MAX_LIVE_TXN_BYTES)
}

pub fn size(batch: &[Piece]) -> usize {
    batch.iter().map(|piece| piece.data.len()).sum()
}

/// One of two paths between each pair of regions, through different relays at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plane {
    Main,
    /// Sent in larger batches, and passed on only where the main copy fails to come.
    Spare,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Duty {
    /// Bring it to every region, yours included.
    Spread(Plane),
    /// The same but for the sender's region, whose uplink is busy.
    Share,
    /// Bring it to your region.
    Enter,
    /// The same, if the main copy fails to come. That may be held back this many milliseconds.
    StandBy(u8),
    /// Bring it to these regions, which the sender cannot reach.
    Detour(Vec<String>),
    /// Bring it to these nodes of your region.
    Down(Vec<SocketAddr>),
    /// Only answer.
    Probe,
}

impl Duty {
    /// How long the receiver may keep its receipt, hoping to send it along with something else.
    /// It is short where many nodes wait behind a silent one and no spare copy serves them.
    pub fn receipt_delay(&self) -> Micros {
        match self {
            Self::Probe => 0,
            Self::Down(rest) if rest.is_empty() => 500 * MILLI,
            Self::Enter => 250 * MILLI,
            Self::Spread(Plane::Spare) => 300 * MILLI,
            Self::StandBy(_) => 1000 * MILLI,
            Self::Spread(Plane::Main) | Self::Down(_) => 60 * MILLI,
            Self::Share | Self::Detour(_) => 100 * MILLI,
        }
    }
}

/// What a message's sender says of its own room for a relay's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Offer {
    #[default]
    Willing,
    /// It takes its turn, but no relay should step down in its favour.
    Reluctant,
    /// It is to be passed over while anyone else will do.
    Declining,
}

/// Confirms a numbered message and, by implication, the earlier ones.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Receipt {
    pub number: u32,
    /// Milliseconds since it arrived.
    pub kept: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Live {
        number: u32,
        offer: Offer,
        receipt: Option<Receipt>,
        duty: Duty,
        batch: Batch,
    },
    /// Has no number, because it may wait long in its lane. A probe follows it in the live one.
    Bulk {
        duty: Duty,
        batch: Batch,
    },
    Receipt(Receipt, Offer),
    /// Answers a detour: the sender cannot reach these regions either.
    NoWay(Vec<String>),
}

impl Message {
    pub fn pieces(&self) -> &[Piece] {
        match self {
            Self::Live { batch, .. } | Self::Bulk { batch, .. } => batch,
            Self::Receipt(..) | Self::NoWay(_) => &[],
        }
    }

    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Bulk { .. })
    }
}
