//! Keeps the start of a savepoint journal in memory.
//!
//! SQLite copies each page that a client's statement changes into this temporary file, with two
//! system calls. Its own choices are all in memory, without bound, or all on disk past 64 KiB.

use std::ffi::{c_int, c_void};
use std::slice;

use rusqlite::ffi::{SQLITE_IOERR, SQLITE_OK, sqlite3_file, sqlite3_io_methods};

const HEAD_BYTES: usize = 16 << 20;

#[repr(C)]
struct State {
    methods: sqlite3_io_methods,
    real: &'static sqlite3_io_methods,
    head: Vec<u8>,
}

/// # Safety
/// `file` must have just been opened by the default layer.
pub(super) unsafe fn wrap(file: *mut sqlite3_file) {
    // SAFETY: an open file has its methods set, and they last for ever.
    unsafe {
        let real = &*(*file).pMethods;
        let methods = sqlite3_io_methods {
            xClose: Some(close),
            xRead: Some(read),
            xWrite: Some(write),
            ..*real
        };
        (*file).pMethods =
            Box::into_raw(Box::new(State { methods, real, head: Vec::new() })).cast();
    }
}

/// How many of `len` bytes at `at` fall in memory.
fn in_head(len: c_int, at: i64) -> usize {
    HEAD_BYTES.saturating_sub(at as usize).min(len as usize)
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: this is the last call for a file that `wrap` wrapped.
    unsafe {
        let state = Box::from_raw((*file).pMethods.cast::<State>().cast_mut());
        (*file).pMethods = state.real;
        real!(state, xClose(file))
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, out: *mut c_void, len: c_int, at: i64) -> c_int {
    // SAFETY: `wrap` wrapped the file, and SQLite gives room for `len` bytes.
    unsafe {
        let (state, here) = (&*(*file).pMethods.cast::<State>(), in_head(len, at));
        if here > 0 {
            let Some(bytes) = state.head.get(at as usize..at as usize + here) else {
                return SQLITE_IOERR;
            };
            bytes.as_ptr().copy_to_nonoverlapping(out.cast(), here);
        }
        match len - here as c_int {
            0 => SQLITE_OK,
            rest => real!(state, xRead(file, out.add(here), rest, at + here as i64)),
        }
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: `wrap` wrapped the file, and SQLite gives `len` readable bytes.
    unsafe {
        let (state, here) = (&mut *(*file).pMethods.cast::<State>().cast_mut(), in_head(len, at));
        if here > 0 {
            let end = at as usize + here;
            state.head.resize(end.max(state.head.len()), 0);
            state.head[at as usize..end].copy_from_slice(slice::from_raw_parts(bytes.cast(), here));
        }
        match len - here as c_int {
            0 => SQLITE_OK,
            rest => real!(state, xWrite(file, bytes.add(here), rest, at + here as i64)),
        }
    }
}
