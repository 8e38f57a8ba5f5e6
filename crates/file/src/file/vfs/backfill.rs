//! A checkpoint's copying of pages from the write-ahead log into the file.
//!
//! SQLite reads each frame and then writes its page. Most differ from the file in a few words that the
//! writer has [noted](crate::durable::Notes). Only those are then read, and they are written through the map.

use std::ffi::{c_int, c_void};
use std::slice;

use rusqlite::ffi::{SQLITE_CORRUPT, SQLITE_IOERR_WRITE, SQLITE_OK, sqlite3_file};

use super::{State, state};
use crate::durable::{Copying, Upcoming, second_names};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::checksum;

impl State {
    /// This database's checkpoint is about to read a frame. Says whether it can do without the bytes.
    pub(super) fn begin_copying(&mut self, wal: &Mapped, frame: u32, size: usize) -> bool {
        let checksums = self.main.checksums();
        let [this, later] = checksums.notes.lock().reach(checksums.page_in(frame));
        let files = Copying { main: &self.main, wal, page_size: size };
        // It arrives from memory while this one is copied.
        later.inspect(|it| files.prefetch(*it));
        let this = this.map(|it| Upcoming { is_checked: files.is_checked(it), ..it });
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
        // A file that has no log has no notes either.
        let wal = if noted.is_some() { &super::state(state.twin).mapped } else { &state.main };
        let files = Copying { main: &state.main, wal, page_size: page.len() };
        if let Some(noted) = noted {
            // Otherwise the log's index has named another page for this frame.
            let frame = files.frame(noted.frame).filter(|_| checksums.judge(noted.page == number));
            let Some(frame) = frame else { return SQLITE_CORRUPT };
            page = if noted.is_checked { frame } else { page };
        }
        files.ask_ahead(number, &mut state.asked);
        let _writing = checksums.writing.lock();
        let copied = noted.map_or_else(|| checksum(page), |it| checksums.of_frame(it.frame));
        let write = |part: &[u8], from: usize| {
            let code =
                real!(state, xWrite(file, part.as_ptr().cast(), part.len() as c_int, from as i64));
            if code == SQLITE_OK { Ok(()) } else { Err(code) }
        };
        let written = match noted {
            Some(noted) => files.put((number, page), noted.changed, write),
            None if at == 0 => files.put((1, page), None, write),
            None => write(page, at as usize),
        };
        let code = written.err().unwrap_or(SQLITE_OK);
        let size = checksums.page_size().or(checksums.staged_page_size());
        if code == SQLITE_OK && size == Some(len as usize) {
            checksums.on_checkpoint([(number, copied)]);
        }
        code
    }
}
