//! What the fleet records of linearizable tables: terms, their bundles, and the decree between two terms.
//! [`term`](crate::term) has the protocol.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use crate::lane::{FRAME_BYTES, FRAME_SLACK, WIDE_FRAME_BYTES};

/// The leader makes no further bundle, and an acceptor takes none, with this much outstanding.
pub const WINDOW_BYTES: usize = 2 << 20;
/// The most that a bundle's rows may take. A full window and one more bundle go in one frame when a term is closed.
pub const MAX_BUNDLE_BYTES: usize = FRAME_BYTES - FRAME_SLACK - WINDOW_BYTES;

// In 0.6.0 a bundle could fill a frame by itself, and still be committed.
const _: () = assert!(WINDOW_BYTES + FRAME_BYTES + FRAME_SLACK <= WIDE_FRAME_BYTES);

/// One member's process, from a start to a stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub member: MemberId,
    pub origin: OriginId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    /// The origin of its bundles. No other term has it, even across force.
    pub id: OriginId,
    pub leader: Run,
    pub acceptors: Vec<Run>,
}

/// The effects of some requests, as one transaction of a term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// Its origin is the term. Times rise from bundle to bundle, across terms too.
    pub stamp: HlcTimestamp,
    /// From 1.
    pub slot: u64,
    /// The prune point of the tables that it ran on. No later bundle has missed a delete up to this time.
    pub sealed: Micros,
    /// No node applies it before these.
    pub deps: Vec<HlcTimestamp>,
    pub rows: Bytes,
}

impl Bundle {
    pub fn term(&self) -> OriginId {
        self.stamp.origin
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.deps[..]) + self.rows.len()
    }

    /// A leader of 0.6.0 could save one that no frame has room for. No other node has such a bundle.
    pub fn can_be_sent(&self) -> bool {
        self.rows.len() <= FRAME_BYTES
    }
}

/// The decree that ends one term and begins the next.
///
/// It may pass only while `closes` is the latest term and `acceptors` are the voters. A voter heeds it
/// only once it holds the tail's dependencies, and all that its proposer had applied of the term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// Zero if there is no term yet.
    pub closes: OriginId,
    /// That term's last slot.
    pub end: u64,
    /// Its last bundles, which some nodes may get only from here. They apply before the decree.
    pub tail: Vec<Arc<Bundle>>,
    /// Whether every member was asked how far it had applied the term. It must be so exactly if the term is broken.
    pub is_census: bool,
    pub leader: Run,
    /// Empty if no term follows.
    pub acceptors: Vec<Run>,
}

impl Handover {
    /// How much its tail takes.
    pub fn size(&self) -> usize {
        self.tail.iter().map(|it| it.size()).sum()
    }

    /// A voter of 0.6.0 could accept a proposal of its own that no release sends. No other voter has that.
    pub fn can_be_sent(&self) -> bool {
        let rows = self.tail.iter().map(|it| it.rows.len()).sum::<usize>();
        rows <= WIDE_FRAME_BYTES && self.tail.iter().all(|it| it.can_be_sent())
    }
}
