//! The live file as the base of the writer's [pager](crate::pager): a batch becomes frames of the
//! write-ahead log.
//!
//! The writer reads with no lock and no search of the log's index. It alone commits or starts the log
//! over, so it knows each page's last frame, and a checkpoint writes only pages that have one.
#![allow(unsafe_code)]

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::HashMap;
use meshrow_pages::wal::Term;
use parking_lot::Mutex;
use rusqlite::Connection;

use super::hold::{commit_nothing, wal_changed};
use super::index::{Index, WriteLock};
use super::notes::Note;
use super::parking::Parking;
use super::patch::Mask;
use super::wal::{FRAME_HEADER, Wal};
use crate::file::mapped::{Mapped, prefetch};
use crate::file::vfs::OVERREAD;
use crate::integrity::checksums::{checksum, from_hash, hash};
use crate::integrity::seal;
use crate::pager::{Base, Changed};
use crate::{Error, Result};

/// Frames that cannot go through the map are gathered into writes of this size.
const WRITE_BYTES: usize = 60 << 10;
/// Pages are written while both they and their old versions are still in the processor's cache.
const MOST_UNWRITTEN: usize = 192 << 10;

pub(crate) struct Frames {
    main: Mapped,
    wal: Mapped,
    /// An ordinary connection. Its commits start the log over, and mend its index.
    file: Arc<Mutex<Connection>>,
    /// Frames in the log after the last commit.
    committed: Arc<AtomicU32>,
    page_size: usize,
    batch: Batch,
    lock: Option<WriteLock>,
}

/// The frames that are not yet committed.
#[derive(Default)]
struct Batch {
    start: u32,
    /// The database's length before them.
    old_len: u32,
    /// The page of each.
    pages: Vec<u32>,
    /// The other way round.
    frames: HashMap<u32, u32>,
    terms: Vec<Term>,
    notes: Vec<Note>,
    /// The checksum of the last.
    sum: [u32; 2],
    /// From here on their checksums are wrong, since this frame's page has changed again.
    stale_from: Option<u32>,
    /// The last commit's count of changes.
    changes: u32,
}

impl Frames {
    pub(super) fn new(
        (main, wal): (Mapped, Mapped),
        file: Arc<Mutex<Connection>>,
        committed: Arc<AtomicU32>,
        page_size: usize,
    ) -> Self {
        Self { main, wal, file, committed, page_size, batch: Batch::default(), lock: None }
    }

    /// Where a page lies, and what its checksum must be. A new page lies nowhere until it is written.
    fn locate(&self, page: u32) -> Option<(&Mapped, usize, u32)> {
        let checksums = self.main.checksums();
        let in_wal = |frame| Wal::offset_of(frame, self.page_size) + FRAME_HEADER;
        if let Some(&frame) = self.batch.frames.get(&page) {
            return Some((&self.wal, in_wal(frame), checksums.of_frame(frame)));
        }
        let (frames, len) = match self.lock {
            Some(_) => (self.batch.start, self.batch.old_len),
            None => checksums.committed(),
        };
        (1..=len).contains(&page).then(|| match checksums.last_committed(page, frames) {
            (expected, Some(frame)) => (&self.wal, in_wal(frame), expected),
            (expected, None) => (&self.main, (page as usize - 1) * self.page_size, expected),
        })
    }

    fn check(&self, page: u32, bytes: &[u8], expected: u32) -> io::Result<()> {
        let mismatch = || format!("page {page} does not match its checksum");
        match self.main.checksums().judge(checksum(bytes) == expected) {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, mismatch())),
        }
    }

    fn try_to_begin(&mut self, may_follow_checkpoint: bool) -> Result<bool> {
        let (file, (start, len)) = (self.file.lock(), self.main.checksums().committed());
        let (lock, index) = (WriteLock::take(&self.main)?, Index::of(&file)?);
        let Some(wal) = Wal::open(&self.wal)?.filter(|_| start > 0) else { return Ok(false) };
        let last = wal.frame(start - 1)?.ok_or_else(wal_changed)?;
        let is_copied = index.is_copied() || self.main.guard().parked.lock().is_some();
        if !index.ends_with(start, last.sum())? || is_copied && !may_follow_checkpoint {
            return Ok(false);
        }
        (self.batch.start, self.batch.old_len) = (start, len);
        (self.batch.sum, self.batch.changes) = (last.sum(), seal::changes(last.bytes));
        self.lock = Some(lock);
        Ok(true)
    }

    /// Gives the stale frames their checksums, now that their pages are final.
    fn sum_again(&mut self, wal: &Wal<'_>, out: &mut Output<'_>) -> Result<()> {
        let Batch { start, pages, terms, sum, stale_from, .. } = &mut self.batch;
        let Some(from) = stale_from.take() else { return Ok(()) };
        *sum = wal.frame(from - 1)?.ok_or_else(wal_changed)?.sum();
        // This lets the map reach frames that have made the file longer.
        wal.frame(*start + pages.len() as u32 - 1)?;
        for (frame, (&page, &term)) in
            (*start..).zip(pages.iter().zip(&*terms)).skip((from - *start) as usize)
        {
            self.wal.prefetch(wal.offset(frame + 8), 1);
            out.put(wal.offset(frame), &wal.frame_header(sum, page, 0, term))?;
        }
        Ok(())
    }

    fn publish(&mut self, first: &[u8]) -> Result<()> {
        let file = self.wal.clone();
        let (wal, mut out) = (Wal::open(&file)?.ok_or_else(wal_changed)?, Output::to(&file));
        self.sum_again(&wal, &mut out)?;
        let (Batch { start, pages, notes, sum, changes, .. }, mut first) =
            (&mut self.batch, first.to_vec());
        let (checksums, len) = (self.main.checksums(), seal::pages(&first));
        let frame = *start + pages.len() as u32;
        checksums.ahead.claim(frame + 1);
        // A connection without the log drops its cache when this changes, so it must never go back.
        seal::set_changes(&mut first, changes.wrapping_add(1));
        checksums.seal(frame, &mut first)?;
        pages.push(1);
        let mut show = || {
            checksums.on_frame_header(frame, 1, len)?;
            out.put(wal.offset(frame), &wal.frame_header(sum, 1, len, wal.term(&first)))?;
            out.put(wal.offset(frame) + FRAME_HEADER, &first)?;
            out.flush()?;
            checksums.notes.lock().add(*start, notes);
            self.main.record_commit().transpose()?;
            Result::<()>::Ok(Index::of(&self.file.lock())?.append(pages, len, *sum)?)
        };
        show().inspect_err(|_| checksums.on_failed_commit())?;
        checksums.on_shown();
        self.committed.store(frame + 1, Relaxed);
        Ok(())
    }
}

// SAFETY: the maps last. A frame stays until `begin` starts the log over or another commit does, and a
// page of the file until it has a committed frame. Uncommitted frames are never lent.
unsafe impl Base for Frames {
    fn page_size(&self) -> usize {
        self.page_size
    }

    fn most_unwritten(&self) -> usize {
        MOST_UNWRITTEN
    }

    fn version(&self) -> u32 {
        self.main.checksums().last_shown()
    }

    fn last_change(&self) -> Option<u32> {
        Some(self.main.checksums().last_change())
    }

    fn has_changed(&self, page: u32, since: u32) -> bool {
        self.main.checksums().has_changed(page, since)
    }

    fn lend(&self, page: u32) -> io::Result<Option<&[u8]>> {
        let Some((file, at, expected)) = self.locate(page).filter(|_| !self.has_written(page))
        else {
            return Ok(None);
        };
        let Some(bytes) = file.bytes(at, self.page_size + OVERREAD)? else { return Ok(None) };
        let bytes = &bytes[..self.page_size];
        prefetch(bytes);
        self.check(page, bytes, expected).map(|()| Some(bytes))
    }

    fn peek(&self, page: u32) -> Option<&[u8]> {
        self.locate(page).and_then(|(file, at, _)| file.bytes(at, self.page_size).ok()?)
    }

    fn expect(&self, page: u32) {
        self.main.checksums().prefetch(page);
    }

    fn read(&self, page: u32, out: &mut [u8]) -> io::Result<()> {
        // The file may lack its last page, if that is all zeros too.
        out.fill(0);
        let Some((file, at, expected)) = self.locate(page) else { return Ok(()) };
        file.bytes(at, self.page_size)?.inspect(|bytes| out.copy_from_slice(bytes));
        self.check(page, out, expected)?;
        if page == 1 {
            seal::remove(out);
        }
        Ok(())
    }

    fn begin(&mut self) -> io::Result<()> {
        let mut begin = || {
            if !self.try_to_begin(false)? {
                let conn = self.file.lock();
                Parking { main: &self.main, wal: &self.wal, conn: &conn }.start_over_or_unpark()?;
                commit_nothing(&conn)?;
                drop(conn);
                self.try_to_begin(true)?.then_some(()).ok_or_else(wal_changed)?;
            }
            Ok(())
        };
        begin().map_err(to_io)
    }

    fn write(&mut self, changed: &[Changed<'_>]) -> io::Result<()> {
        let wal = Wal::open(&self.wal)?.ok_or_else(|| to_io(wal_changed()))?;
        let (checksums, mut out) = (self.main.checksums(), Output::to(&self.wal));
        let Batch { start, pages, frames, terms, notes, sum, stale_from, .. } = &mut self.batch;
        checksums.pages_written.fetch_add(changed.len() as u64, Relaxed);
        for &Changed { page, bytes, lent } in changed {
            let end = *start + pages.len() as u32;
            // The next frame's place arrives from memory a part at a time, between the passes over this page.
            let (next, part) = (wal.offset(end + 1), (FRAME_HEADER + bytes.len()).div_ceil(3));
            let fetch = |at| self.wal.prefetch(next + at * part, part);
            fetch(0);
            let (frame, term) = (*frames.entry(page).or_insert(end), wal.term(bytes));
            fetch(1);
            let (hash, place) = (hash(bytes), wal.offset(frame) + FRAME_HEADER);
            fetch(2);
            if frame == end {
                checksums.ahead.claim(frame + 1);
                checksums.on_frame_header(frame, page, 0)?;
                pages.push(page);
                terms.push(term);
                notes.push(Note::of(bytes, hash, lent.and_then(|old| Mask::between(old, bytes))));
                out.put(wal.offset(frame), &wal.frame_header(sum, page, 0, term))?;
            } else {
                let (at, before) = ((frame - *start) as usize, self.wal.bytes(place, bytes.len())?);
                let changed =
                    notes[at].changed.and_then(|it| Some(it | Mask::between(before?, bytes)?));
                (terms[at], notes[at]) = (term, Note::of(bytes, hash, changed));
                *stale_from = Some(stale_from.map_or(frame, |it| it.min(frame)));
            }
            checksums.on_checked_frame(frame, from_hash(hash));
            out.put(place, bytes)?;
        }
        out.flush()
    }

    fn has_written(&self, page: u32) -> bool {
        self.batch.frames.contains_key(&page)
    }

    fn commit(&mut self, first: &[u8]) -> io::Result<()> {
        self.publish(first).map(|()| self.roll_back()).map_err(to_io)
    }

    fn roll_back(&mut self) {
        let Batch { pages, frames, terms, notes, stale_from, .. } = &mut self.batch;
        let needed = 2 * pages.len() + 100;
        empty(pages, needed);
        empty(terms, needed);
        empty(notes, needed);
        frames.clear();
        frames.shrink_to(needed);
        self.main.checksums().on_rollback();
        (*stale_from, self.lock) = (None, None);
    }
}

fn empty<T>(list: &mut Vec<T>, capacity: usize) {
    list.clear();
    list.shrink_to(capacity);
}

fn to_io(error: Error) -> io::Error {
    match error {
        Error::Damaged(why) => io::Error::new(io::ErrorKind::InvalidData, why),
        _ if error.is_full_disk() => io::ErrorKind::StorageFull.into(),
        Error::Storage(why) => io::Error::other(why),
        _ => io::Error::other(error),
    }
}

/// Writes through the log's map as far as that reaches, which takes no system call.
struct Output<'a> {
    wal: &'a Mapped,
    at: usize,
    waiting: Vec<u8>,
}

impl<'a> Output<'a> {
    fn to(wal: &'a Mapped) -> Self {
        Self { wal, at: 0, waiting: Vec::new() }
    }

    fn put(&mut self, at: usize, bytes: &[u8]) -> io::Result<()> {
        if let Some(place) = self.wal.place(at, bytes.len()) {
            // SAFETY: the place is that long, and the batch holds the write lock.
            unsafe { place.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
            return Ok(());
        }
        if at != self.at + self.waiting.len() || self.waiting.len() >= WRITE_BYTES {
            self.flush()?;
            self.at = at;
        }
        self.waiting.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.wal.file().write_all_at(&self.waiting, self.at as u64)?;
        self.waiting.clear();
        Ok(())
    }
}
