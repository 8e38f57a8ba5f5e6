//! A checkpoint's copying of pages from the write-ahead log into the file.
//!
//! SQLite reads each frame and then writes its page. Most differ from the file in a few words that the
//! writer has [noted](crate::durable::Notes). Only those are then read, and they are written through the map.

use std::ffi::{c_int, c_void};
use std::slice;

use rusqlite::ffi::{SQLITE_CORRUPT, SQLITE_IOERR_WRITE, SQLITE_OK, sqlite3_file};

use super::{State, state};
use crate::durable::{FRAME_HEADER, Mask, Upcoming, WAL_HEADER, second_names};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::checksum;

/// Where a frame's page lies in the log.
fn offset(frame: u32, size: usize) -> usize {
    WAL_HEADER + frame as usize * (FRAME_HEADER + size) + FRAME_HEADER
}

impl State {
    /// This database's checkpoint is about to read a frame. Says whether it can do without the bytes.
    pub(super) fn begin_copying(&mut self, wal: &Mapped, frame: u32, size: usize) -> bool {
        let checksums = self.main.checksums();
        let [this, later] = checksums.notes.lock().reach(checksums.page_in(frame));
        if let Some(Upcoming { page, frame, changed, is_checked }) = later {
            // It arrives from memory while this one is copied.
            checksums.prefetch(page);
            checksums.prefetch_frame(frame);
            for run in changed.into_iter().flat_map(Mask::runs) {
                self.main.prefetch((page as usize - 1) * size + run.start, run.len());
                wal.prefetch(offset(frame, size) + run.start, run.len());
            }
            wal.prefetch(offset(frame, size), if is_checked { 0 } else { size });
        }
        // Without a map to write through, the words between those that have changed are copied too.
        let has_map =
            |it: &Upcoming| self.main.place((it.page as usize - 1) * size, size).is_some();
        let this = this.map(|it| Upcoming { is_checked: it.is_checked && has_map(&it), ..it });
        self.copying = this.filter(|it| it.frame == frame);
        self.copying.is_some_and(|it| it.is_checked)
    }
}

/// Only checkpoints write to a live file.
pub(super) unsafe extern "C" fn write_page(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite gives `len` readable bytes, and lets no read use the page that a checkpoint writes.
    // A frame is copied only while the log is open.
    unsafe {
        let state = state(file);
        if std::mem::take(&mut state.is_before_first_write)
            && second_names::set_needs_wal(&state.main, true).is_err()
        {
            return SQLITE_IOERR_WRITE;
        }
        let (checksums, number) = (state.main.checksums(), (at / i64::from(len)) as u32 + 1);
        let (mut page, noted) =
            (slice::from_raw_parts(bytes.cast(), len as usize), state.copying.take());
        if let Some(noted) = noted {
            let frame =
                super::state(state.twin).mapped.bytes(offset(noted.frame, page.len()), page.len());
            // Otherwise the log's index has named another page for this frame.
            let frame = frame.ok().flatten().filter(|_| checksums.judge(noted.page == number));
            let Some(frame) = frame else { return SQLITE_CORRUPT };
            page = if noted.is_checked { frame } else { page };
        }
        let _writing = checksums.writing.lock();
        let copied = noted.map_or_else(|| checksum(page), |it| checksums.of_frame(it.frame));
        let changed = noted.and_then(|it| it.changed);
        let span = changed.map_or(0..page.len(), Mask::span);
        let code = if span.is_empty() {
            SQLITE_OK
        } else if let Some((changed, to)) = changed.zip(state.main.place(at as usize, page.len())) {
            // Only a page that is not all zeros has such a note, so the file has no hole here.
            for run in changed.runs() {
                to.add(run.start).copy_from_nonoverlapping(page[run.clone()].as_ptr(), run.len());
            }
            SQLITE_OK
        } else {
            let guarded =
                (at == 0).then(|| second_names::guarded_copy(&state.main, page)).flatten();
            let page = guarded.as_deref().unwrap_or(page);
            let (from, part) = (at + span.start as i64, &page[span]);
            real!(state, xWrite(file, part.as_ptr().cast(), part.len() as c_int, from))
        };
        let size = checksums.page_size().or(checksums.staged_page_size());
        if code == SQLITE_OK && size == Some(len as usize) {
            checksums.on_checkpoint(number, copied);
        }
        code
    }
}
