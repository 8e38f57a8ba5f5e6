//! The file's use of disk space. Call these between batches, unless they say otherwise.

use std::sync::Weak;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rusqlite::ffi;

use super::Database;
use crate::durable::Checkpointer;
use crate::{Error, Packing, Result, Usage};

impl Database {
    /// How long a read that is held open on the file has made the write-ahead log grow.
    pub fn wal_held_for(&self) -> Option<Duration> {
        self.checkpointer.as_ref()?.held_for()
    }

    /// The same for one read of another program, if that was still open a moment ago.
    pub fn wal_held_from_outside_for(&self) -> Option<Duration> {
        self.checkpointer.as_ref()?.held_from_outside_for()
    }

    /// Whether reads are waiting for a checkpoint. Then call [`tend`](Self::tend) every few
    /// milliseconds, even if there is nothing to write.
    pub fn is_awaited(&self) -> bool {
        self.checkpointer.as_ref().is_some_and(Checkpointer::is_awaited)
    }

    /// Whether a long write-ahead log is about to start over, unless something begins to hold it.
    pub fn is_wal_ending(&self) -> bool {
        self.checkpointer.as_ref().is_some_and(|it| it.awaits_reads() || it.is_copying_large())
    }

    /// Makes any publication that is under way fail at its next round.
    pub fn end_publication(&self) {
        self.checkpointer.iter().for_each(Checkpointer::end_publication);
    }

    /// Puts checkpoints off until this token has gone, with a file whose room they need. Call it in the
    /// batch that counts on that room.
    pub fn await_room_of(&self, token: Weak<()>) {
        if let Some(live) = &self.checkpointer {
            live.await_room_of(token);
        }
    }

    /// Takes checkpoints a step further, as each batch does.
    pub fn tend(&mut self) -> Result<()> {
        self.checkpointer.as_mut().map_or(Ok(()), |it| it.tend(&self.conn))
    }

    /// Call it every few seconds while [`wal_held_for`](Self::wal_held_for) gives a time. Otherwise only
    /// heavy writes would show that the read has ended.
    pub fn look_at_held_read(&mut self) -> Result<()> {
        self.checkpointer.as_mut().map_or(Ok(()), |it| it.look_at_held_read(&self.conn))
    }

    /// Gives work for another thread, which does what [`make_durable`](Self::make_durable) would now.
    pub fn make_durable_later(&self) -> Result<impl FnOnce() -> Result<()> + use<>> {
        Ok(self.live()?.make_durable_later())
    }

    /// Puts each commit in the page journal before it is shown, or no longer. Only then can the
    /// file be mended after a crash, a checkpoint by another program that syncs nothing, and a power cut.
    pub fn sync_commits(&mut self, syncs: bool) -> Result<()> {
        self.checkpointer.as_mut().map_or(Ok(()), |it| it.sync_commits(syncs))
    }

    /// Does `work` in the open batch. Gives `None`, with all trace of it removed, if the batch would
    /// then take more than `room` of the disk: in the write-ahead log, the page journal and the file,
    /// and what the work's result takes `elsewhere`.
    pub fn within_room<T>(
        &mut self,
        room: u64,
        elsewhere: impl FnOnce(&T) -> u64,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Option<T>> {
        let (steps, checksums) = (self.batch.len(), self.checkpoints()?.checksums());
        let frames = room / 2 / checksums.page_size().unwrap_or(1) as u64;
        checksums.frame_limit.store(frames.clamp(1, u32::MAX.into()) as u32, Relaxed);
        let outcome = work(self).and_then(|done| {
            Ok(self.fits_in(room.saturating_sub(elsewhere(&done)))?.then_some(done))
        });
        // After a rollback to a savepoint, the commit still writes the pages that had changed.
        let is_taken_back = matches!(outcome, Err(Error::Client(_) | Error::Slow | Error::Blocked));
        let has_left_too_much = is_taken_back && !matches!(self.fits_in(room), Ok(true));
        let checksums = self.checkpoints()?.checksums();
        checksums.frame_limit.store(0, Relaxed);
        let is_short = outcome.as_ref().map_or_else(Error::is_full_disk, Option::is_none);
        if !checksums.has_met_limit.swap(false, Relaxed) && !is_short && !has_left_too_much {
            return outcome;
        }
        checksums.on_rollback();
        self.batch.truncate(steps);
        self.redo().map_err(Error::blame_storage)?;
        if has_left_too_much { outcome } else { Ok(None) }
    }

    /// At least the bytes of the pages that the open batch has changed.
    #[allow(unsafe_code)]
    pub fn batch_bytes(&self) -> u64 {
        let (mut cached, mut peak, kind) = (0, 0, ffi::SQLITE_DBSTATUS_CACHE_USED);
        // SAFETY: the connection is open, and the call stores two integers.
        unsafe {
            ffi::sqlite3_db_status(self.conn.handle(), kind, &raw mut cached, &raw mut peak, 0)
        };
        let written = self.checkpointer.as_ref().map(|it| it.checksums().uncommitted_bytes());
        u64::from(cached.cast_unsigned()) + self.direct.unflushed_bytes() + written.unwrap_or(0)
    }

    fn fits_in(&self, room: u64) -> Result<bool> {
        if self.batch_bytes() <= room / 3 {
            return Ok(true);
        }
        self.direct.flush()?;
        let checksums = self.checkpoints()?.checksums();
        let pages: u32 = self.conn.pragma_query_value(None, "page_count", |row| row.get(0))?;
        let len = u64::from(pages) * checksums.page_size().unwrap_or(0) as u64;
        let growth = len.saturating_sub(checksums.committed_bytes());
        Ok(2 * checksums.uncommitted_bytes() + growth <= room)
    }

    pub fn usage(&self) -> Result<Usage> {
        self.checkpointer.as_ref().map_or(Ok(Usage::default()), |it| it.usage(&self.conn))
    }

    /// Keeps the write-ahead log and the page journal to about this many bytes each.
    pub fn limit_files(&self, bytes: u64) {
        self.checkpointer.iter().for_each(|it| it.limit_files(bytes));
    }

    pub fn pack_patches(&self, packing: Packing) {
        self.checkpointer.iter().for_each(|it| it.pack_patches(packing));
    }

    /// Has the page journal end with the next [`cut_wal`](Self::cut_wal). Says whether its room is back.
    pub fn hurry_patches(&self) -> Result<bool> {
        self.checkpointer.as_ref().map_or(Ok(true), |it| it.hurry_journals())
    }

    /// Empties the write-ahead log's file now, and says whether reads let it.
    pub fn cut_wal(&mut self) -> Result<bool> {
        self.checkpointer.as_mut().map_or(Ok(true), |it| it.cut_wal())
    }
}
