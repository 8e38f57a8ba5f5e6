//! Notes each page's checksum on its way to the disk, and checks it on its way back.

use std::ffi::{c_int, c_void};
use std::{ptr, slice};

use rusqlite::ffi::{
    SQLITE_CORRUPT, SQLITE_IOERR_READ, SQLITE_IOERR_WRITE, SQLITE_OK, sqlite3_file,
};

use super::{OVERREAD, State, flush, state, writer};
use crate::durable::{FRAME_HEADER, WAL_HEADER, ask_for};
use crate::file::cache::IS_WIDE;
use crate::file::mapped::prefetch;
use crate::integrity::imprint;

/// The frame in which this byte of a log lies, and how far into it.
fn frame_at(at: usize, page_size: usize) -> Option<(u32, usize)> {
    let (at, frame) = (at.checked_sub(WAL_HEADER)?, FRAME_HEADER + page_size);
    Some(((at / frame) as u32, at % frame))
}

impl State {
    /// The bytes, if they lie within one page or frame that has a checksum. All of that is checked.
    fn compared(&self, at: usize, len: usize) -> Result<Option<&[u8]>, c_int> {
        let checksums = self.main.checksums();
        // Until it has opened the log a connection holds no read lock, and keeps nothing it reads.
        let live = checksums.page_size().filter(|_| !self.twin.is_null());
        let Some(size) = live.or_else(|| checksums.staged_page_size().filter(|_| !self.is_wal))
        else {
            return Ok(None);
        };
        let place = match self.is_wal {
            true => {
                frame_at(at, size).and_then(|(it, at)| Some((it, at.checked_sub(FRAME_HEADER)?)))
            }
            false => Some(((at / size) as u32 + 1, at % size)),
        };
        let Some((number, skip)) = place.filter(|(_, skip)| skip + len <= size) else {
            return Ok(None);
        };
        let page = self.mapped.bytes(at - skip, size).map_err(|_| SQLITE_IOERR_READ)?;
        if !self.is_wal {
            checksums.prefetch(number);
        }
        page.inspect(|page| prefetch(page));
        // A commit reaches the index a moment before it counts as shown.
        let next = Some(self.first_page_read).filter(|it| self.began == it.checked_sub(1));
        let began = self.began.map(|shown| next.unwrap_or(shown));
        let is_sound = match self.is_wal {
            true => checksums.is_frame_sound(number, page, began),
            false => checksums.is_page_sound(number, page, began),
        };
        if is_sound { Ok(page.map(|page| &page[skip..skip + len])) } else { Err(SQLITE_CORRUPT) }
    }

    /// The same for bytes that SQLite is sure to use, so that a mismatch is damage.
    fn checked(&self, at: usize, len: usize) -> Result<Option<&[u8]>, c_int> {
        let outcome = self.compared(at, len);
        self.main.checksums().judge(outcome != Err(SQLITE_CORRUPT));
        outcome
    }

    /// Whether a read at this place begins a page.
    fn begins_page(&self, at: usize, len: usize) -> bool {
        let in_frame = || frame_at(at, self.main.checksums().page_size().unwrap_or(len));
        if self.is_wal { in_frame().is_some_and(|(_, at)| at == FRAME_HEADER) } else { at == 0 }
    }
}

pub(super) unsafe extern "C" fn read(
    file: *mut sqlite3_file,
    out: *mut c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite gives room for `len` bytes, and holds the locks that keep them still. A log is
    // closed before its database.
    unsafe {
        let code = flush(file);
        if code != SQLITE_OK {
            return code;
        }
        let (state, is_page) = (&*state(file), len >= 512 && len.count_ones() == 1);
        let (start, count) = (at as usize, len as usize);
        if state.is_wal
            && let Some(size) = state.main.checksums().page_size().filter(|size| *size == count)
            && let Some((frame, FRAME_HEADER)) = frame_at(start, size)
            && super::state(state.twin).in_checkpoint
            && super::state(state.twin).begin_copying(&state.mapped, frame, size)
        {
            return SQLITE_OK;
        }
        let mapped = || is_page.then(|| state.mapped.bytes(start, count).ok()?).flatten();
        let code = match state.checked(start, count).map(|bytes| bytes.or_else(mapped)) {
            Err(code) => return code,
            Ok(Some(bytes)) => {
                ptr::copy_nonoverlapping(bytes.as_ptr(), out.cast(), count);
                SQLITE_OK
            }
            Ok(None) => real!(state, xRead(file, out, len, at)),
        };
        if code == SQLITE_OK && count >= imprint::HEADER_BYTES {
            let out = slice::from_raw_parts_mut(out.cast::<u8>(), count);
            let is_copied = || state.is_wal && super::state(state.twin).in_checkpoint;
            if imprint::is_first_page(out) && state.begins_page(start, count) && !is_copied() {
                for file in [file, state.twin].into_iter().filter(|it| !it.is_null()) {
                    super::state(file).first_page_read = imprint::commits(out);
                }
                imprint::remove(out);
            }
        }
        code
    }
}

pub(super) unsafe extern "C" fn fetch(
    file: *mut sqlite3_file,
    at: i64,
    len: c_int,
    out: *mut *mut c_void,
) -> c_int {
    // SAFETY: SQLite only reads the page, and lets go of it before it closes the file. A null
    // pointer makes it call `read` instead, as it always does for the first page.
    unsafe {
        if let Some(bytes) = state(file).read_ahead.after(at as usize) {
            ask_for(&state(file).mapped, bytes);
        }
        let (state, at, len) = (&*state(file), at as usize, len as usize);
        let bytes =
            state.mapped.bytes(at, len + OVERREAD).ok().flatten().filter(|_| !IS_WIDE.get());
        // SQLite asks before it looks in its cache. So this may be a page that the open transaction
        // has just added, of which the file has what was there before the database shrank.
        let bytes = bytes.filter(|bytes| match state.compared(at, len) {
            Ok(None) => (prefetch(&bytes[..len]), true).1,
            checked => checked.is_ok(),
        });
        *out = bytes.map_or(ptr::null_mut(), |bytes| bytes.as_ptr().cast_mut().cast());
    }
    SQLITE_OK
}

pub(super) unsafe extern "C" fn write_frames(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite gives `len` readable bytes.
    let (out, mut bytes, State { main, mapped, pending, first_page, .. }) =
        unsafe { (writer(file), slice::from_raw_parts(bytes.cast(), len as usize), state(file)) };
    let checksums = main.checksums();
    let word = |bytes: &[u8], at| u32::from_be_bytes(std::array::from_fn(|byte| bytes[at + byte]));
    let mut ends_commit = false;
    let mut noted = Ok(());
    let place = checksums.page_size().map(|size| frame_at(at as usize, size));
    place.flatten().inspect(|(frame, _)| checksums.ahead.claim(frame + 1));
    match place {
        None => {}
        Some(None) => checksums.on_wal_header(),
        Some(Some((frame, 0))) => {
            ends_commit = word(bytes, 4) > 0;
            noted = checksums.on_frame_header(frame, word(bytes, 0), word(bytes, 4));
        }
        Some(Some((frame, _))) if imprint::is_first_page(bytes) => {
            bytes.clone_into(first_page);
            noted = checksums.imprint(frame, first_page);
            bytes = first_page;
        }
        Some(Some((frame, _))) => checksums.on_frame(frame, bytes),
    }
    if bytes.len() > FRAME_HEADER {
        // A later frame's place arrives from memory while SQLite sums the next page.
        let frame = FRAME_HEADER + bytes.len();
        mapped.prefetch(at as usize + 2 * frame, frame);
    }
    let write = |()| match mapped.place(at as usize, bytes.len()) {
        // SAFETY: the place is that long, and SQLite holds the write lock.
        Some(to) => pending.flush(out).map(|()| unsafe {
            ptr::copy_nonoverlapping(bytes.as_ptr(), to, bytes.len());
        }),
        None => pending.write(bytes, at, out),
    };
    let written = noted.map_err(|_| SQLITE_IOERR_WRITE).and_then(write);
    if written.is_err() && ends_commit {
        checksums.on_failed_commit();
    }
    written.err().unwrap_or(SQLITE_OK)
}
