//! This node's transactions that the open batch has taken, and that the tables have yet to get.
//!
//! They are merged together, as peers' are.

use bytes::Bytes;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::threshold::{Path, Threshold};

use crate::rows::replica::Lives;
use crate::sql::keyed::Unmerged;
use crate::sql::keyed::footprint::Trace;

/// They wait until their effects are this long, or the values that they leave four times as long.
const MAX_BYTES: Threshold<usize> = Path::Spilling.at(256 << 10, 256);

#[derive(Default)]
pub(in crate::database) struct Waiting {
    pub txns: Vec<(HlcTimestamp, Bytes)>,
    /// The size of their effects.
    pub bytes: usize,
    pub rows: Unmerged,
    pub lives: Lives,
}

impl Waiting {
    pub fn clear(&mut self) {
        self.txns.clear();
        self.rows.clear();
        self.lives.clear();
        self.bytes = 0;
    }

    pub fn add(&mut self, txn: (HlcTimestamp, Bytes), trace: &Trace) {
        self.rows.add(trace);
        self.bytes += txn.1.len();
        self.txns.push(txn);
    }

    pub fn is_full(&self) -> bool {
        self.bytes.max(self.rows.bytes() / 4) >= MAX_BYTES.get()
    }
}
