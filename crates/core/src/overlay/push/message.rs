//! Broadcast messages. Each tells its receiver what to do with it (its *duty*), and any node can
//! perform any duty. So nodes that disagree about who the relays are lose only some batching.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::{Address, MILLI, Micros};
use crate::lane::{Lane, MAX_DATAGRAM_FRAME, if_present};
use crate::txn::Fragment;

/// Small transactions, or one piece of a large one.
pub type Batch = Arc<[Fragment]>;

/// The largest [`size`] of a batch that goes in datagrams, beside the envelope and the duty.
pub const DATAGRAM_BATCH_BYTES: usize = MAX_DATAGRAM_FRAME - 48;
/// A longer transaction goes in the bulk lane. Its connections are seldom open, and dialling
/// would cost a shorter one more time than it takes from those behind it.
const MAX_LIVE_TXN_BYTES: u32 = 512 << 10;

pub fn is_large(batch: &[Fragment]) -> bool {
    batch.first().is_some_and(|fragment| fragment.count() > 1)
}

pub fn is_bulk(batch: &[Fragment]) -> bool {
    batch.first().is_some_and(|fragment| fragment.total > MAX_LIVE_TXN_BYTES)
}

/// About how many bytes the fragments take on the wire.
pub fn size(batch: &[Fragment]) -> usize {
    batch.iter().map(|fragment| fragment.data.len() + 3).sum()
}

/// One of three paths between each pair of regions, through different nodes at both ends. An entry
/// passes on what comes by a later plane only if the earlier ones fail to bring it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Plane {
    First,
    Second,
    Third,
}

pub const PLANES: [Plane; 3] = [Plane::First, Plane::Second, Plane::Third];

/// The planes that a batch takes. The fragments of a large transaction take one each, in turn, so
/// the exits share the copying.
pub fn planes_of(batch: &[Fragment]) -> &'static [Plane] {
    match batch {
        [fragment] if fragment.count() > 1 => {
            &PLANES[fragment.index as usize % PLANES.len()..][..1]
        }
        _ => &PLANES,
    }
}

/// Whether a batch fits datagrams, which may be lost. Fine fragments take them between regions,
/// where TCP would first have to widen its window.
pub fn fits_datagrams(duty: &Duty, batch: &[Fragment]) -> bool {
    size(batch) <= DATAGRAM_BATCH_BYTES
        && (!is_large(batch) || batch[0].is_fine() && matches!(duty, Duty::Enter(_)))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Duty {
    /// Bring it to every other region. With an empty batch, only get ready for that.
    Spread(Plane),
    /// Bring it to every region but the sender's, whose uplink is busy.
    Share(Plane),
    /// Bring it to your region.
    Enter(Plane),
    /// Bring it to these regions, which the sender cannot reach.
    Detour(Plane, Vec<String>),
    /// Apply it, and bring it to the `rest`, who are in your region.
    Down { beat: Beat, rest: Vec<Address> },
    /// Only answer.
    Probe,
}

/// What a region's batch says of the entry that made it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Beat {
    pub plane: Plane,
    pub tick_millis: u8,
}

impl Duty {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Spread(plane) => ["exit1", "exit2", "exit3"][*plane as usize],
            Self::Enter(plane) => ["entry1", "entry2", "entry3"][*plane as usize],
            Self::Share(_) => "share",
            Self::Detour(..) => "detour",
            Self::Down { .. } => "apply",
            Self::Probe => "probe",
        }
    }

    /// Whether the first plane brings the same batch to the same regions.
    pub fn is_spare(&self, batch: &[Fragment]) -> bool {
        matches!(self, Self::Enter(plane) | Self::Detour(plane, _) if *plane != Plane::First)
            && !is_large(batch)
    }

    /// The plane of a batch that goes to another region.
    pub fn plane(&self) -> Option<Plane> {
        match self {
            Self::Share(plane) | Self::Enter(plane) | Self::Detour(plane, _) => Some(*plane),
            Self::Spread(_) | Self::Down { .. } | Self::Probe => None,
        }
    }

    /// How often the receiver is asked whether it is alive. That is most often where many nodes
    /// wait behind a silent one and no other plane serves them.
    pub fn ask_gap(&self) -> Micros {
        match self {
            Self::Probe => 0,
            Self::Down { rest, .. } if !rest.is_empty() => 50 * MILLI,
            Self::Spread(_) | Self::Share(_) => 100 * MILLI,
            Self::Enter(Plane::First) | Self::Detour(..) | Self::Down { .. } => 500 * MILLI,
            Self::Enter(_) => 1000 * MILLI,
        }
    }
}

/// What a node says of its own room for an entry's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Offer {
    #[default]
    Willing,
    /// It takes its turn, but no entry should step down in its favour, and no region hand over to it.
    Reluctant,
    /// It is to be passed over while anyone else will do.
    Declining,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Work {
        /// The low bits of the sender's timer, if it wants them back in an answer.
        ask: Option<u32>,
        /// Counts the datagrams from this sender to this receiver, so that a lost one shows. It is
        /// zero if the loss of this one would not matter, or cannot happen.
        #[serde(with = "postcard::fixint::le")]
        number: u16,
        duty: Duty,
        batch: Batch,
        /// How it travels, if its content does not say.
        #[serde(skip)]
        lane: Option<Lane>,
        /// The regions whose links into the receiver's are full, and whether each leaves writes to pulls.
        /// A far sender names its own, with an empty name. It must end its frame, since an empty list is left out.
        #[serde(skip_serializing_if = "Vec::is_empty", deserialize_with = "if_present")]
        full: Vec<(String, bool)>,
    },
    Answer {
        ask: u32,
        offer: Offer,
        tick_millis: u8,
        /// The sender is in the middle of a long run of pulls. It must end its frame, since `false` is
        /// left out.
        #[serde(skip_serializing_if = "std::ops::Not::not", deserialize_with = "if_present")]
        is_behind: bool,
    },
    /// The numbers of batches that did not come.
    Missing(Vec<u16>),
    /// Answers a detour: the sender cannot reach these regions either.
    NoWay(Vec<String>),
}

impl Message {
    pub fn fragments(&self) -> &[Fragment] {
        if let Self::Work { batch, .. } = self { batch } else { &[] }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Work { lane: Some(lane), .. } => *lane,
            Self::Work { batch, .. } if is_large(batch) => Lane::Live,
            _ => Lane::Datagram,
        }
    }
}
