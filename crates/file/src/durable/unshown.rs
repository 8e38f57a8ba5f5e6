//! Batches that have ended, and wait to be shown.
//!
//! All of such a batch's frames are in the write-ahead log, but for the header of the last. That one makes
//! it a commit, so until then neither a reader nor a recovery finds any of it. The writer goes on from its
//! pages meanwhile.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};

use parking_lot::{Condvar, Mutex};
use rusqlite::Connection;

use super::drafts::{Drafts, Output};
use super::growth;
use super::hold::wal_changed;
use super::index::{Index, WriteLock};
use super::wal::{FRAME_HEADER, Wal};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::Shown;
use crate::integrity::imprint;
use crate::{Error, Result};

/// Where commits go.
pub(super) struct Stage {
    pub main: Mapped,
    pub wal: Mapped,
    /// The one ordinary connection that commits. That starts the log over, and mends its index.
    pub file: Mutex<Connection>,
    /// Frames in the log after the last commit that shows.
    pub frames: Arc<AtomicU32>,
    pub queue: Queue,
    /// The file may be opened again once this is set, with other commits under the same numbers.
    pub is_closed: AtomicBool,
}

impl Stage {
    pub fn shown(&self) -> Option<Shown> {
        Some(self.main.checksums().shown()).filter(|_| !self.is_closed.load(SeqCst))
    }
}

/// Keeps batches in the order in which they ended. Their *tickets* count from 1.
#[derive(Default)]
pub(super) struct Queue {
    counts: Mutex<Counts>,
    changed: Condvar,
}

#[derive(Default)]
struct Counts {
    ended: u64,
    /// Those that have begun to show, and those that do.
    begun: u64,
    shown: u64,
    /// The first that never will. Neither will any after it.
    discarded: Option<u64>,
}

impl Queue {
    /// A batch of which no read that has begun so far sees anything.
    pub fn next_unseen(&self) -> Option<u64> {
        let counts = self.counts.lock();
        (counts.begun < counts.ended).then_some(counts.begun + 1)
    }

    pub fn await_shown(&self, ticket: u64) -> Result<()> {
        let mut counts = self.counts.lock();
        while counts.shown < ticket {
            if counts.discarded.is_some_and(|first| first <= ticket) {
                return Err(discarded());
            }
            self.changed.wait(&mut counts);
        }
        Ok(())
    }

    /// Waits until every batch that has ended shows.
    pub fn drain(&self) -> Result<()> {
        let last = self.counts.lock().ended;
        self.await_shown(last)
    }
}

pub(super) fn discarded() -> Error {
    Error::Storage("an earlier batch was never committed".into())
}

/// What both the writer and the publisher know of a batch.
pub(super) struct Ended {
    /// Its first frame, and the checksum of the one before.
    pub start: (u32, [u32; 2]),
    pub drafts: Drafts,
    /// The first page, with no imprint. Its frame follows the drafts.
    pub first: Box<[u8]>,
    /// The checksums before and after that frame, which the imprint leaves as they are.
    pub sums: [[u32; 2]; 2],
    /// The number of its commit, and of the last that was not empty.
    pub number: u32,
    pub last_change: u32,
    /// The database's length before it.
    pub old_len: u32,
    pub is_shown: AtomicBool,
}

impl Ended {
    /// The log's frames after it.
    pub fn end(&self) -> u32 {
        self.start.0 + self.drafts.list.len() as u32 + 1
    }

    #[inline]
    pub fn is_waiting(&self) -> bool {
        !self.is_shown.load(Acquire)
    }
}

/// If it is dropped, the file takes no more commits until it is opened again.
pub struct Unshown {
    stage: Arc<Stage>,
    batch: Arc<Ended>,
    ticket: u64,
    lock: Option<Arc<WriteLock>>,
}

impl Unshown {
    pub(super) fn new(stage: Arc<Stage>, batch: Arc<Ended>, lock: Arc<WriteLock>) -> Self {
        let mut counts = stage.queue.counts.lock();
        counts.ended += 1;
        let ticket = counts.ended;
        drop(counts);
        Self { stage, batch, ticket, lock: Some(lock) }
    }

    /// Waits until the batches before it show.
    pub fn await_turn(&self) -> Result<()> {
        self.stage.queue.await_shown(self.ticket - 1)
    }

    /// Any thread may call it, once. The next batch's turn comes when this is dropped.
    pub fn show(&self) -> Result<()> {
        self.await_turn()?;
        self.stage.queue.counts.lock().begun = self.ticket;
        let (Stage { main, wal: file, frames, .. }, batch) = (&*self.stage, &*self.batch);
        let (wal, checksums) = (Wal::open(file)?.ok_or_else(wal_changed)?, main.checksums());
        let (mut first, [mut sum, end_sum]) = (batch.first.clone(), batch.sums);
        let (len, place) = (imprint::pages(&first), wal.offset(batch.end() - 1));
        let pages = Vec::from_iter(batch.drafts.list.iter().map(|it| it.page).chain([1]));
        if !Index::of(&self.stage.file.lock())?.ends_with(batch.start.0, batch.start.1)? {
            return Err(wal_changed());
        }
        checksums.commit(batch.start.0, &pages[..pages.len() - 1], &mut first)?;
        let header = wal.frame_header(&mut sum, 1, len, wal.term(&first));
        assert_eq!(sum, end_sum, "the next batch's frames follow this checksum");
        let mut out = Output::to(file);
        out.put(place, &header)?;
        out.put(place + FRAME_HEADER, &first)?;
        out.flush()?;
        checksums.notes.lock().add(batch.start.0, batch.drafts.list.iter().map(|it| it.note));
        main.record_commit().transpose()?;
        let conn = self.stage.file.lock();
        Index::of(&conn)?.append(&pages, len, sum)?;
        checksums.on_shown();
        drop(conn);
        frames.store(batch.end(), Relaxed);
        if len > batch.old_len {
            growth::reserve(main, u64::from(len) * first.len() as u64);
        }
        batch.is_shown.store(true, Release);
        Ok(())
    }
}

impl Drop for Unshown {
    fn drop(&mut self) {
        let (Stage { main, queue, .. }, ticket) = (&*self.stage, self.ticket);
        let mut counts = queue.counts.lock();
        if self.batch.is_waiting() {
            counts.discarded = Some(counts.discarded.map_or(ticket, |it| it.min(ticket)));
            main.checksums().on_failed_commit();
        } else {
            counts.shown = ticket;
        }
        // Whoever has waited may want the lock at once.
        self.lock = None;
        drop(counts);
        queue.changed.notify_all();
    }
}
