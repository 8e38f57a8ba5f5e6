//! Copies a pass's pages from the write-ahead log into the file, by the writer's [notes](super::notes).
//!
//! SQLite would sort the log's index to find them, and take several locks for each. It is left the passes
//! that a read cuts short, and the end of the log.
#![allow(unsafe_code)]

use std::ops::Range;
use std::os::unix::fs::FileExt;

use meshrow_pages::wal::index::MARKS;
use rusqlite::Connection;

use super::hold::wal_changed;
use super::index::{Borrowed, Index};
use super::journal_writer::damaged;
use super::notes::{PAGES_AHEAD, Upcoming};
use super::patch::Mask;
use super::second_names;
use super::wal::{FRAME_HEADER, Wal};
use crate::Result;
use crate::file::cold::{ask_for_pages, cache_bytes, is_cold};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::checksum;

/// Locks are taken for this many pages at a time.
const LOT_PAGES: usize = 32;
/// A cold file's pages are asked of the disk from among so many at a time.
const ASKED_PAGES: u32 = 2048;

/// A database and its log.
#[derive(Clone, Copy)]
pub(crate) struct Copying<'a> {
    pub main: &'a Mapped,
    pub wal: &'a Mapped,
    pub page_size: usize,
}

impl<'a> Copying<'a> {
    fn in_file(self, page: u32) -> usize {
        (page as usize - 1) * self.page_size
    }

    fn in_wal(self, frame: u32) -> usize {
        Wal::offset_of(frame, self.page_size) + FRAME_HEADER
    }

    pub fn frame(self, frame: u32) -> Option<&'a [u8]> {
        self.wal.bytes(self.in_wal(frame), self.page_size).ok().flatten()
    }

    /// Starts to load all that the page's copying will need.
    pub fn prefetch(self, Upcoming { page, frame, changed, is_checked }: Upcoming) {
        self.main.checksums().prefetch(page);
        self.main.checksums().prefetch_frame(frame);
        for run in changed.into_iter().flat_map(Mask::runs) {
            self.main.prefetch(self.in_file(page) + run.start, run.len());
            self.wal.prefetch(self.in_wal(frame) + run.start, run.len());
        }
        self.wal.prefetch(self.in_wal(frame), if is_checked { 0 } else { self.page_size });
    }

    /// Call it before each page is written, with the pages that it has looked at. A page is less than a block, so
    /// the kernel must read that first, and would wait for each in turn.
    pub fn ask_ahead(self, page: u32, asked: &mut Range<u32>) {
        if asked.contains(&page) {
            return;
        }
        *asked = page..page.saturating_add(ASKED_PAGES);
        let checksums = self.main.checksums();
        if is_cold() || checksums.committed_bytes() > cache_bytes() {
            let due =
                Vec::from_iter(asked.clone().filter(|page| checksums.is_outdated_in_file(*page)));
            ask_for_pages(self.main, &due, self.page_size);
        }
    }

    /// Whether only the changed words will be read. Without a map to write through, those between them are too.
    pub fn is_checked(self, it: Upcoming) -> bool {
        it.is_checked && self.main.place(self.in_file(it.page), self.page_size).is_some()
    }

    /// Gives the file these bytes of a page. No read may use the page, and the file must be locked for `writing`.
    pub fn put<E>(
        self,
        (page, bytes): (u32, &[u8]),
        changed: Option<Mask>,
        write: impl FnOnce(&[u8], usize) -> Result<(), E>,
    ) -> Result<(), E> {
        let (at, span) = (self.in_file(page), changed.map_or(0..bytes.len(), Mask::span));
        if let Some((changed, to)) = changed.zip(self.main.place(at, bytes.len())) {
            for run in changed.runs() {
                // SAFETY: the place is a page long. Only a page that is not all zeros has such a note, so
                // the file has no hole here.
                unsafe { to.add(run.start).copy_from(bytes[run.clone()].as_ptr(), run.len()) };
            }
            return Ok(());
        }
        let guarded = (page == 1).then(|| second_names::guarded_copy(self.main, bytes)).flatten();
        let part = &guarded.as_deref().unwrap_or(bytes)[span.clone()];
        if part.is_empty() { Ok(()) } else { write(part, at + span.start) }
    }

    /// Copies the frames that the file lacks before `end`, if those are just the journal's last record and no
    /// read is in the way. Says whether it has. `conn` must be idle.
    pub(super) fn copy_record(self, conn: &Connection, end: u32) -> Result<bool> {
        let Some(_lock) = Borrowed::checkpoint_lock(self.main) else { return Ok(false) };
        let (index, checksums) = (Index::of(conn)?, self.main.checksums());
        let (shown, start) = (checksums.shown(), index.copied());
        if end >= shown.frames || !MARKS.into_iter().all(|mark| index.advance_mark(mark, end)) {
            return Ok(false);
        }
        let Some(pages) = checksums.notes.lock().take_pages(start..end, shown.len) else {
            return Ok(false);
        };
        let copy = || {
            self.copy(&pages)?;
            let is_in_file = |frame| {
                let page = checksums.page_in(frame);
                checksums.as_shown(page, end).1.is_some_and(|it| checksums.is_in_file(page, it))
            };
            debug_assert!((start..end).all(is_in_file), "the file has each page's last frame");
            Ok(())
        };
        index.checkpoint(end, copy).transpose().map(|it| it.is_some())
    }

    fn copy(self, pages: &[Upcoming]) -> Result<()> {
        let checksums = self.main.checksums();
        checksums.before_overwriting();
        second_names::set_needs_wal(self.main, true)?;
        let (mut later, mut asked) = (pages.iter().skip(PAGES_AHEAD), 0..0);
        for lot in pages.chunks(LOT_PAGES) {
            let _writing = checksums.writing.lock();
            let mut done = 0;
            let outcome = lot.iter().try_for_each(|&it| {
                later.next().inspect(|it| self.prefetch(**it));
                self.ask_ahead(it.page, &mut asked);
                let bytes = self.frame(it.frame).ok_or_else(wal_changed)?;
                let is_sound =
                    self.is_checked(it) || checksum(bytes) == checksums.of_frame(it.frame);
                checksums.judge(is_sound).then_some(()).ok_or_else(damaged)?;
                let write = |part: &[u8], at| self.main.file().write_all_at(part, at as u64);
                self.put((it.page, bytes), it.changed, write)?;
                done += 1;
                Result::<()>::Ok(())
            });
            checksums.on_checkpoint(
                lot[..done].iter().map(|it| (it.page, checksums.of_frame(it.frame))),
            );
            outcome?;
        }
        Ok(())
    }
}
