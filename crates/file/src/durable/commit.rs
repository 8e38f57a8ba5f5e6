//! One commit of whole pages, written to the write-ahead log without SQLite.
//!
//! SQLite's backup call searches the log for each page that it writes, so its time grows with the
//! square of the file's size. It also writes pages that have not changed, and cannot leave any out.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use meshrow_pages::header;
use rusqlite::{Connection, Transaction, TransactionBehavior};

use super::hold::{Hold, wal_changed};
use super::index::Index;
use super::wal::Wal;
use crate::file::mapped::Mapped;
use crate::{Error, Result};

const LOT_BYTES: usize = 256 << 10;
/// Where the first page says its size, the file's format and whose file it is.
const MUST_MATCH: [Range<usize>; 3] =
    [header::PAGE_SIZE, header::USER_VERSION, header::APPLICATION_ID];
/// A connection without the log drops its cache when this count changes, so it must never go back.
const CHANGE_COUNTS: [Range<usize>; 2] = [header::CHANGES, header::CHANGES_COPY];

pub(super) struct RawCommit<'a> {
    /// Holds the write lock. The writer's own connection would not see that its cache is stale.
    lock: Transaction<'a>,
    main: &'a Mapped,
    file: &'a Mapped,
    /// The frames that the log had.
    start: u32,
    /// The first page as of those.
    pub old_first: &'a [u8],
    wal: Wal<'a>,
    sum: [u32; 2],
    /// The page of each new frame.
    pages: Vec<u32>,
    buffer: Vec<u8>,
    /// Whether it must reach the disk before it shows.
    is_durable: bool,
}

/// Fails unless a file that starts with `first` can take the place of the held one.
pub(super) fn check_fit(hold: &Hold, first: &[u8]) -> Result<()> {
    let old = hold.last()?.bytes;
    match MUST_MATCH.iter().all(|range| first.get(range.clone()) == old.get(range.clone())) {
        true => Ok(()),
        false => Err(Error::Storage("the donor's file has another format or page size".into())),
    }
}

impl<'a> RawCommit<'a> {
    /// `lock` must be an idle connection, other than the writer's.
    pub fn begin(hold: &'a Hold, lock: &'a Connection) -> Result<Self> {
        let commit = Self::unsynced(lock, (&hold.main, &hold.file), hold.frames)?;
        Ok(Self { is_durable: true, ..commit })
    }

    /// One that need not reach the disk. The log must have `start` frames, and at least one.
    pub fn unsynced(
        lock: &'a Connection,
        (main, file): (&'a Mapped, &'a Mapped),
        start: u32,
    ) -> Result<Self> {
        let lock = Transaction::new_unchecked(lock, TransactionBehavior::Immediate)?;
        if start == 0 || !Index::of(&lock)?.ends_at(start)? {
            return Err(wal_changed());
        }
        let wal = Wal::open(file)?.ok_or_else(wal_changed)?;
        let last = wal.frame(start - 1)?.ok_or_else(wal_changed)?;
        let ((pages, buffer), sum, old_first) = (Default::default(), last.sum(), last.bytes);
        Ok(Self { lock, main, file, start, old_first, wal, sum, pages, buffer, is_durable: false })
    }

    pub fn make_durable(&mut self) {
        self.is_durable = true;
    }

    /// Takes in frames that the log has already, from the one after next. They have these pages, follow
    /// the checksum `before`, and end with `after`.
    pub fn join(&mut self, before: [u32; 2], pages: &[u32], after: [u32; 2]) -> Result<()> {
        self.add(pages[0], &self.wal.bytes_that_lead(self.sum, pages[0], before))?;
        self.write()?;
        for page in pages {
            self.main.checksums().on_frame_header(self.frames(), *page, 0)?;
            self.pages.push(*page);
        }
        self.sum = after;
        Ok(())
    }

    /// Any page but the first.
    pub fn add(&mut self, page: u32, bytes: &[u8]) -> Result<()> {
        self.main.checksums().ahead.claim(self.frames() + 1);
        self.main.checksums().on_frame(self.frames(), bytes);
        self.frame(page, bytes, 0)?;
        if self.buffer.len() >= LOT_BYTES { self.write() } else { Ok(()) }
    }

    fn frame(&mut self, page: u32, bytes: &[u8], commits: u32) -> Result<()> {
        self.main.checksums().on_frame_header(self.frames(), page, commits)?;
        self.sum = self.wal.encode(self.sum, page, commits, bytes, &mut self.buffer);
        self.pages.push(page);
        Ok(())
    }

    fn frames(&self) -> u32 {
        self.start + self.pages.len() as u32
    }

    fn write(&mut self) -> Result<()> {
        let (log, end) = (self.file, self.wal.offset(self.frames()) as u64);
        log.file().write_all_at(&self.buffer, end - self.buffer.len() as u64)?;
        self.buffer.clear();
        Ok(())
    }

    /// Makes it durable and then visible, as a database of `len` pages that starts with `first`.
    /// Gives the frames that the log now has.
    pub fn finish(self, first: &[u8], len: u32) -> Result<u32> {
        let cookie: i32 = self.lock.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        let mut first = first.to_vec();
        first[header::SCHEMA_COOKIE].copy_from_slice(&cookie.wrapping_add(1).to_be_bytes());
        self.end_with(first, len)
    }

    /// The same, for a commit that leaves the schema as it is.
    pub fn end_with(mut self, mut first: Vec<u8>, len: u32) -> Result<u32> {
        first[header::VERSIONS].fill(2);
        for count in CHANGE_COUNTS {
            first[count.clone()].copy_from_slice(&self.old_first[count]);
        }
        first[header::PAGE_COUNT].copy_from_slice(&len.to_be_bytes());
        let checksums = self.main.checksums();
        checksums.ahead.claim(self.frames() + 1);
        checksums.imprint(self.frames(), &mut first)?;
        self.publish(&first, len).inspect_err(|_| checksums.on_failed_commit())?;
        checksums.on_shown();
        Ok(self.frames())
    }

    fn publish(&mut self, first: &[u8], len: u32) -> Result<()> {
        self.frame(1, first, len)?;
        self.write()?;
        if self.is_durable {
            self.file.sync()?;
        }
        self.main.record_commit().transpose()?;
        Index::of(&self.lock)?.append(&self.pages, len, self.sum)?;
        Ok(self.lock.execute_batch("COMMIT")?)
    }
}
