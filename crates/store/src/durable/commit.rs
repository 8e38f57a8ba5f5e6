//! One commit of whole pages, written to the write-ahead log without SQLite.
//!
//! SQLite's backup call searches the log for each page that it writes, so its time grows with the
//! square of the file's size. It also writes pages that have not changed, and cannot leave any out.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use foldhash::HashMap;
use rusqlite::{Connection, Transaction, TransactionBehavior};

use super::hold::{Hold, wal_changed};
use super::index::Index;
use super::still::PageSnapshot;
use super::wal::Wal;
use crate::copy::WriteBehind;
use crate::mapped::Mapped;
use crate::{Error, Result, file, seal};

const LOT_BYTES: usize = 256 << 10;
/// Where the first page says its size, the file's format and whose file it is.
const MUST_MATCH: [Range<usize>; 3] = [16..18, 60..64, 68..72];
/// Both are 2 in a file with a write-ahead log.
const JOURNAL_MODE: Range<usize> = 18..20;
/// A connection without the log drops its cache when this count changes, so it must never go back.
const CHANGE_COUNTS: [Range<usize>; 2] = [24..28, 92..96];
/// Connections read the schema again when this changes.
const SCHEMA_COOKIE: Range<usize> = 40..44;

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
    /// Absent if the node's log can bring the commit back, so that it need not reach the disk.
    behind: Option<WriteBehind>,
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
        Ok(Self { behind: Some(WriteBehind::default()), ..commit })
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
        Ok(Self { lock, main, file, start, old_first, wal, sum, pages, buffer, behind: None })
    }

    /// Any page but the first.
    pub fn add(&mut self, page: u32, bytes: &[u8]) -> Result<()> {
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
        Ok(log.synced(self.behind.as_mut().map_or(Ok(()), |it| it.follow(log.file(), end)))?)
    }

    /// Makes it durable and then visible, as a database of `len` pages that starts with `first`.
    /// Gives the frames that the log now has.
    pub fn finish(self, first: &[u8], len: u32) -> Result<u32> {
        let cookie: i32 = self.lock.pragma_query_value(None, "schema_version", |row| row.get(0))?;
        let mut first = first.to_vec();
        first[SCHEMA_COOKIE].copy_from_slice(&cookie.wrapping_add(1).to_be_bytes());
        self.end_with(first, len)
    }

    /// The same, for a commit that leaves the schema as it is.
    pub fn end_with(mut self, mut first: Vec<u8>, len: u32) -> Result<u32> {
        first[JOURNAL_MODE].fill(2);
        for count in CHANGE_COUNTS {
            first[count.clone()].copy_from_slice(&self.old_first[count]);
        }
        first[seal::PAGE_COUNT].copy_from_slice(&len.to_be_bytes());
        let checksums = self.main.checksums();
        checksums.seal(self.frames(), &mut first)?;
        self.publish(&first, len).inspect_err(|_| checksums.on_failed_commit())?;
        checksums.on_shown();
        Ok(self.frames())
    }

    fn publish(&mut self, first: &[u8], len: u32) -> Result<()> {
        self.frame(1, first, len)?;
        self.write()?;
        if self.behind.is_some() {
            self.file.sync()?;
        }
        self.main.record_commit().transpose()?;
        Index::of(&self.lock)?.append(&self.pages, len, self.sum)?;
        Ok(self.lock.execute_batch("COMMIT")?)
    }
}

/// A database that does not change, as a run of pages.
pub(crate) trait Pages {
    fn bytes(&self) -> u64;
    /// Fills `out` with whole pages, from the one at `offset`.
    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()>;
    /// Whether it is known to hold nothing.
    fn is_free(&self, page: u32) -> bool;
    /// Whether it may differ from the file's page at the time when these were taken from it.
    fn is_written(&self, _page: u32) -> bool {
        true
    }
}

impl Pages for PageSnapshot {
    fn bytes(&self) -> u64 {
        self.bytes()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.read(offset, out)
    }

    fn is_free(&self, page: u32) -> bool {
        self.is_free(page)
    }
}

/// Commits the pages in which `new` differs from the file, and gives the frames that the log then
/// has. Call it on the writer's thread, between transactions.
pub(crate) fn replace(writer: &Connection, path: &Path, new: &dyn Pages) -> Result<u32> {
    let hold = Hold::begin(writer, path)?;
    let mut first = vec![0; hold.page_size];
    new.read(0, &mut first)?;
    check_fit(&hold, &first)?;
    let lock = file::connect_unsynced(path)?;
    let mut commit = RawCommit::begin(&hold, &lock)?;
    let len = for_each_difference(&hold, new, |page, bytes| commit.add(page, bytes))?;
    commit.finish(&first, len)
}

/// What [`replace`] would take of the disk, for the log and for the file's growth.
pub(crate) fn room_to_replace(writer: &Connection, path: &Path, new: &dyn Pages) -> Result<u64> {
    let (hold, mut frames) = (Hold::begin(writer, path)?, 1);
    for_each_difference(&hold, new, |_, _| {
        frames += 1;
        Ok(())
    })?;
    let wal_end = hold.wal()?.offset(hold.frames + frames) as u64;
    let beyond =
        |end: u64, file: &Mapped| file.file().metadata().map(|it| end.saturating_sub(it.len()));
    Ok(beyond(wal_end, &hold.file)? + beyond(new.bytes(), &hold.main)?)
}

/// Visits the pages after the first in which `new` differs from the file, and gives its length in pages.
fn for_each_difference(
    hold: &Hold,
    new: &dyn Pages,
    mut visit: impl FnMut(u32, &[u8]) -> Result<()>,
) -> Result<u32> {
    let (size, mut in_wal) = (hold.page_size, HashMap::default());
    for frame in hold.latest()? {
        frame.map(|frame| _ = in_wal.entry(frame.page).or_insert(frame.bytes))?;
    }
    let (mut lot, mut page) = (Vec::new(), 1);
    for offset in (size as u64..new.bytes()).step_by(LOT_BYTES) {
        lot.resize(LOT_BYTES.min((new.bytes() - offset) as usize), 0);
        new.read(offset, &mut lot)?;
        for bytes in lot.chunks(size) {
            page += 1;
            let in_file = || hold.main.bytes((page as usize - 1) * size, size);
            let old = || in_wal.get(&page).map_or_else(in_file, |old| Ok(Some(*old)));
            if page > hold.pages || !(new.is_free(page) || old()? == Some(bytes)) {
                visit(page, bytes)?;
            }
        }
    }
    Ok(page)
}

/// Like [`replace`], for a fork of the file's commit number `began` that has the same schema. It looks
/// only at the pages that either has written since, and syncs nothing.
pub(crate) fn patch(writer: &Connection, path: &Path, new: &dyn Pages, began: u32) -> Result<u32> {
    let hold = Hold::begin(writer, path)?;
    let lock = file::connect_unsynced(path)?;
    let mut commit = RawCommit::unsynced(&lock, (&hold.main, &hold.file), hold.frames)?;
    let (size, checksums) = (hold.page_size as u64, hold.main.checksums());
    let (len, mut bytes) = ((new.bytes() / size) as u32, vec![0; hold.page_size]);
    for page in 2..=len {
        if page > hold.pages || new.is_written(page) || checksums.has_changed(page, began) {
            new.read(u64::from(page - 1) * size, &mut bytes)?;
            commit.add(page, &bytes)?;
        }
    }
    new.read(0, &mut bytes)?;
    commit.end_with(bytes, len)
}
