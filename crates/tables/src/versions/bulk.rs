//! A large transaction's versions, which go straight into a run while its keys ascend.
//!
//! That is the same as if each had spilled at once. So it is right only for a key that the queue lacks.

use meshrow_core::rows::{RowVersions, put_varint};
use meshrow_core::threshold::{Path, Threshold};

use super::{Versions, recent};
use crate::Result;

/// A run begins after this many keys in order, so that unsorted changes make no short ones.
const STREAK: Threshold<usize> = Path::Sorting.at(2048, 2);
/// Entries reach the file in lots of this size, since each turn of SQLite's stops the direct editor.
const LOT_BYTES: Threshold<usize> = Path::Spilling.at(1 << 20, 64);
/// This part of a full queue is enough to hold many of the transaction's keys.
const CROWDED_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct Bulk {
    /// The last that was looked up.
    key: Vec<u8>,
    streak: usize,
    /// Whether its versions may go into the run.
    is_fit: bool,
    lot: Vec<u8>,
    encoded: Vec<u8>,
}

impl Bulk {
    pub fn is_in_order(&self) -> bool {
        self.streak >= STREAK.get()
    }
}

impl Versions {
    /// Until [`end_bulk`](Self::end_bulk), each `put` must follow the `get` of its key. If `has_time`,
    /// it may first sort the whole queue.
    pub fn begin_bulk(&mut self, has_time: bool) -> Result<()> {
        if has_time && self.recent.bytes() > self.recent_limit / CROWDED_DIVISOR {
            self.spill_all()?;
        }
        self.bulk = Some(Bulk::default());
        Ok(())
    }

    /// After a failure of the work, roll the batch back.
    pub fn end_bulk(&mut self) -> Result<()> {
        let closed = self.close_run();
        self.bulk = None;
        closed
    }

    /// Call it before each lookup in the runs. The queue has the key if it `is_recent`.
    pub(super) fn pass(&mut self, key: &[u8], is_recent: bool) -> Result<()> {
        let Some(bulk) = &mut self.bulk else { return Ok(()) };
        let (was_in_order, ascends) = (bulk.is_in_order(), *key > *bulk.key);
        bulk.streak = if ascends { bulk.streak + 1 } else { 0 };
        bulk.is_fit = bulk.is_in_order() && !is_recent;
        key.clone_into(&mut bulk.key);
        if was_in_order && !ascends { self.close_run() } else { Ok(()) }
    }

    /// Says `false` if they must go into the queue.
    pub(super) fn put_in_run(&mut self, key: &[u8], versions: &RowVersions) -> Result<bool> {
        let Some(bulk) = self.bulk.as_mut().filter(|it| it.is_fit) else { return Ok(false) };
        assert!(*key == *bulk.key, "it was just looked up");
        bulk.encoded.clear();
        versions.encode(&mut bulk.encoded);
        for part in [key, &bulk.encoded] {
            put_varint(&mut bulk.lot, part.len() as u64);
            bulk.lot.extend_from_slice(part);
        }
        if bulk.lot.len() >= LOT_BYTES.get() {
            self.write_lot()?;
        }
        Ok(true)
    }

    fn write_lot(&mut self) -> Result<()> {
        let Some(bulk) = self.bulk.as_mut().filter(|it| !it.lot.is_empty()) else { return Ok(()) };
        self.flushed = true;
        self.direct.begin_own_sql()?;
        let mut offset = 0;
        while let Some((key, versions, next)) = recent::entry(&bulk.lot, offset) {
            self.spilled.add(key, versions)?;
            offset = next;
        }
        bulk.lot.clear();
        Ok(())
    }

    /// Lets lookups see all entries so far.
    pub(super) fn close_run(&mut self) -> Result<()> {
        self.write_lot()?;
        self.spilled.close_run()
    }
}
