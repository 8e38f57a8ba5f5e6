//! Peers' transactions.

use bytes::Bytes;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::writer::SORTED_BYTES;

use super::{Database, Step};
use crate::file::cache::{IS_WIDE, ROWS_TO_WIDEN};
use crate::rows::lanes::Lanes;
use crate::{Error, Result, file};

/// About one and a half pages for each row.
const CACHE_PER_EFFECT_BYTE: usize = 80;
/// The usual cache is enough for fewer bytes of effects.
const LEAST_BULK_BYTES: usize = 16 << 10;
const MOST_CACHE_BYTES: usize = 32 << 20;

impl Database {
    /// Sets whether merged rows are written into the pages directly. Call it between batches.
    pub fn set_direct(&mut self, is_on: bool) {
        self.direct.set_on(is_on);
    }

    /// Sets how many threads merge large lots of rows, this one among them. With none, it merges each lot whole.
    pub fn set_lanes(&mut self, count: usize) {
        self.replica.lanes = Lanes::new(count);
    }

    pub fn lanes(&self) -> usize {
        self.replica.lanes.count()
    }

    /// Merges a peer's transaction, and gives the number of its row changes.
    ///
    /// Transactions may come in any order. One may come again, unless it is at or below a point
    /// that has been pruned, or first came in a merge of changes, which leaves out inserts that lost.
    pub fn apply_rows(&mut self, stamp: HlcTimestamp, rows: &Bytes) -> Result<u64> {
        Ok(self.apply_together(&[(stamp, rows)])?[0])
    }

    /// Like [`apply_rows`](Self::apply_rows) for each, and quicker. If one fails, none is applied.
    pub fn apply_together(&mut self, txns: &[(HlcTimestamp, &Bytes)]) -> Result<Vec<u64>> {
        self.enter_batch()?;
        if let bytes @ SORTED_BYTES.. = txns.iter().map(|(_, rows)| rows.len()).sum() {
            self.widen_cache(bytes)?;
        }
        let counts = self.merge(txns).map_err(|error| self.undo(error.blame_peer()))?;
        txns.iter().for_each(|&(stamp, rows)| self.add_unjudged(Step::Rows(stamp, rows.clone())));
        Ok(counts)
    }

    pub(super) fn merge(&mut self, txns: &[(HlcTimestamp, &Bytes)]) -> Result<Vec<u64>> {
        self.replica.apply(&self.conn, txns, self.shadow.is_some().then_some(&*self.dir))
    }

    /// SQLite never drops a changed page from its cache. Once those fill it, each row would read
    /// every page from the root down again.
    pub(super) fn widen_cache(&mut self, effect_bytes: usize) -> Result<()> {
        self.bulk_bytes += effect_bytes;
        if self.bulk_bytes < LEAST_BULK_BYTES {
            return Ok(());
        }
        let extra = MOST_CACHE_BYTES.min(self.bulk_bytes.saturating_mul(CACHE_PER_EFFECT_BYTE));
        IS_WIDE.set(extra >= MOST_CACHE_BYTES / 4);
        file::set_extra_cache(&self.conn, extra)
    }

    /// How many more row changes of clients make the cache widen, unless it has.
    pub(super) fn rows_to_widen(&self) -> Option<u64> {
        ROWS_TO_WIDEN.checked_sub(self.own_rows).filter(|rows| *rows > 0)
    }

    pub(super) fn count_own_rows(&mut self, rows: u64) {
        self.own_rows += rows;
        if self.own_rows >= ROWS_TO_WIDEN {
            self.bulk_bytes = self.bulk_bytes.max(MOST_CACHE_BYTES);
        }
    }

    /// A large cache makes small commits slower.
    pub(super) fn narrow_cache(&mut self) -> Result<()> {
        self.own_rows = 0;
        IS_WIDE.set(false);
        match std::mem::take(&mut self.bulk_bytes) {
            ..LEAST_BULK_BYTES => Ok(()),
            _ => file::set_extra_cache(&self.conn, 0),
        }
    }

    /// Takes back the last `count` transactions of the call just before. This does the rest of
    /// the batch again.
    pub fn retract(&mut self, count: usize) -> Result<()> {
        assert!(count <= self.batch.len(), "only this batch's work can be taken back");
        self.batch.truncate(self.batch.len() - count);
        self.redo().map_err(Error::blame_storage)
    }
}
