//! Starts a [guarded](super::second_names) file's write-ahead log over, though it is never seen empty.
//!
//! SQLite sends new reads to the file alone once that has all of the log, and starts the log over when
//! the older reads have ended. Here new reads are *parked* instead. The log's first frame is always an
//! empty commit, which no read needs any longer. It gets the current first page, and the index shows
//! just that frame. It is also the first frame of the next log, so parked reads are in nobody's way.
//!
//! If a commit comes before the older reads have ended, the index shows the whole log again. The frame
//! keeps its checksum, so the log is valid throughout. No checkpoint passes a parked read in either case.

use std::os::unix::fs::FileExt;

use meshrow_pages::wal::index::{Header, MARKS};
use rusqlite::Connection;

use super::hold::wal_changed;
use super::index::{Index, WriteLock};
use super::wal::Wal;
use crate::Result;
use crate::file::mapped::Mapped;
use crate::integrity::imprint;

pub(super) struct Parked {
    /// The index's header from before.
    whole: Header,
    shown: Header,
    /// The readers' marks that an older read may still hold.
    held: Vec<usize>,
}

/// For the writer's thread, between transactions.
pub(super) struct Parking<'a> {
    pub main: &'a Mapped,
    pub wal: &'a Mapped,
    /// Any ordinary connection that is idle.
    pub conn: &'a Connection,
}

impl Parking<'_> {
    pub fn is_parked(&self) -> Result<bool> {
        self.with(|_, parked| Ok(parked.is_some()))
    }

    /// Parks new reads if a mark is free for them, and says whether all older ones have ended. The file
    /// must have all of the log.
    pub fn park(&self) -> Result<bool> {
        self.with(|index, parked| {
            for mark in MARKS {
                if parked.is_none() {
                    *parked =
                        index.rewind_mark(mark, || self.show_first(index, mark)).transpose()?;
                }
            }
            if parked.is_none() {
                index.set_copied(index.header().frames() - 1);
            }
            Ok(parked.as_mut().is_some_and(|it| it.is_clear(index)))
        })
    }

    /// Makes the log ready for a commit, which must be SQLite's own: that clears the rest of the index.
    pub fn start_over_or_unpark(&self) -> Result<()> {
        self.with(|index, parked| {
            if parked.as_mut().is_some_and(|it| it.is_clear(index)) {
                self.start_over(index)?;
                *parked = None;
            }
            Ok(())
        })?;
        self.unpark()
    }

    /// A transaction may be open, since that has done so already.
    pub fn unpark(&self) -> Result<()> {
        if self.main.guard().parked.lock().is_none() {
            return Ok(());
        }
        self.with(|index, parked| {
            if let Some(Parked { whole, .. }) = parked.take() {
                index.show(whole);
                index.set_copied(whole.frames() - 1);
            }
            Ok(())
        })
    }

    fn with<T>(&self, work: impl FnOnce(&Index, &mut Option<Parked>) -> Result<T>) -> Result<T> {
        let (_lock, index) = (WriteLock::take(self.main)?, Index::of(self.conn)?);
        let mut parked = self.main.guard().parked.lock();
        // A reader that finds the index damaged builds it again, from the whole log.
        parked.take_if(|it| it.shown != index.header());
        work(&index, &mut parked)
    }

    /// No read can take the mark `free` meanwhile.
    fn show_first(&self, index: &Index, free: usize) -> Result<Parked> {
        let (wal, whole) = (Wal::open(self.wal)?.ok_or_else(wal_changed)?, index.header());
        let (checksums, frame) =
            (self.main.checksums(), |it| wal.frame(it)?.ok_or_else(wal_changed));
        let number = checksums.committed_frames() - 1;
        let (sum, last) = (frame(0)?.sum(), frame(number)?);
        let (mut page, mut bytes) = (last.bytes.to_vec(), Vec::new());
        if !checksums.judge(checksums.is_frame_sound(number, Some(&page), None)) {
            return Err(super::journal_writer::damaged());
        }
        wal.steer(wal.first_sum(), [1, last.commits], &mut page, imprint::FILLER.start, sum);
        wal.encode(wal.first_sum(), 1, last.commits, &page, &mut bytes);
        self.wal.file().write_all_at(&bytes, wal.offset(0) as u64)?;
        checksums.on_parking(&page);
        index.set_copied(0);
        let shown = index.show(whole.with_one_frame(wal.generation(), sum));
        Ok(Parked { whole, shown, held: MARKS.filter(|it| *it != free).collect() })
    }

    fn start_over(&self, index: &Index) -> Result<()> {
        let old = Wal::open(self.wal)?.ok_or_else(wal_changed)?;
        let (first, (wal, mut bytes)) = (old.frame(0)?.ok_or_else(wal_changed)?, old.successor());
        let mut sum = wal.first_sum();
        bytes.extend(wal.frame_header(&mut sum, 1, first.commits, wal.term(first.bytes)));
        // In one write, so that no crash leaves an empty log.
        self.wal.file().write_all_at(&bytes, 0)?;
        self.main.checksums().on_start_from_parking();
        index.show(index.header().with_one_frame(wal.generation(), sum));
        index.forget_checkpoints();
        Ok(())
    }
}

impl Parked {
    /// Whoever takes a mark after it has been seen free is a parked read.
    fn is_clear(&mut self, index: &Index) -> bool {
        self.held.retain(|mark| index.rewind_mark(*mark, || ()).is_none());
        self.held.is_empty()
    }
}
