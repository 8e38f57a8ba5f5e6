//! Checks what SQLite reads from its temporary files, such as a large sort's, and makes those of
//! clients' SQL claim their room.
//!
//! This becomes SQLite's default file layer, through which the store's other layers open files.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::sync::OnceLock;
use std::{io, ptr, slice};

use parking_lot::Mutex;
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::descriptors;
use super::disk::Claim;
use super::statement::{Refusal, is_confined, refuse};
use crate::memory::sums::{self, Sums};

const NAME: &CStr = c"meshrow-temporary";

type Open = unsafe extern "C" fn(
    *mut sqlite3_vfs,
    *const c_char,
    *mut sqlite3_file,
    c_int,
    *mut c_int,
) -> c_int;

struct State {
    /// Only a file that a client's SQL opened has one.
    claim: Option<Claim>,
    sums: Sums,
}

/// SQLite's own way to open a file, and the size of its file. The state follows that in memory.
static REAL: OnceLock<(Open, usize)> = OnceLock::new();
/// SQLite's methods for a temporary file, and the ones that take their place.
static METHODS: OnceLock<[sqlite3_io_methods; 2]> = OnceLock::new();

/// Call it before any connection is opened.
pub(crate) fn limit_temporary_files() {
    // SAFETY: the default layer lasts for ever, and so does the copy.
    REAL.get_or_init(|| unsafe {
        let real = *ffi::sqlite3_vfs_find(ptr::null());
        let size = (real.szOsFile as usize).next_multiple_of(align_of::<Mutex<State>>());
        let vfs = sqlite3_vfs {
            zName: NAME.as_ptr(),
            szOsFile: (size + size_of::<Mutex<State>>()) as c_int,
            xOpen: Some(open),
            ..real
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 1);
        (real.xOpen.expect("every layer opens files"), size)
    });
}

/// A sorter's threads may share a file.
fn state_of(file: *mut sqlite3_file) -> *mut Mutex<State> {
    file.wrapping_byte_add(REAL.wait().1).cast()
}

fn real() -> &'static sqlite3_io_methods {
    &METHODS.wait()[0]
}

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite's arguments are passed on as they came, and it gives `szOsFile` aligned bytes.
    unsafe {
        if name.is_null() && is_confined() && !descriptors::may_open() {
            refuse(Refusal::Files);
            (*file).pMethods = ptr::null();
            return ffi::SQLITE_FULL;
        }
        let code = REAL.wait().0(vfs, name, file, flags, out_flags);
        if code == SQLITE_OK && name.is_null() {
            let real = *(*file).pMethods;
            // With version 1, the sorter does not enlarge the file ahead of its writes, or read it
            // through a map.
            let own = sqlite3_io_methods {
                iVersion: 1,
                xClose: Some(close),
                xRead: Some(read),
                xWrite: Some(write),
                xTruncate: Some(truncate),
                ..real
            };
            let claim = is_confined().then(Claim::default);
            state_of(file).write(Mutex::new(State { claim, sums: Sums::default() }));
            (*file).pMethods = &METHODS.get_or_init(|| [real, own])[1];
        }
        code
    }
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: this is the last call for a file that `open` gave a state.
    unsafe {
        let _state = state_of(file).read();
        real().xClose.map_or(SQLITE_OK, |close| close(file))
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: `open` gave the file a state. The directory is set before other threads use SQLite.
    unsafe {
        let look = || match ffi::sqlite3_temp_directory {
            dir if dir.is_null() => rustix::fs::statvfs(std::env::temp_dir()),
            dir => rustix::fs::statvfs(CStr::from_ptr(dir)),
        };
        let State { claim, sums } = &mut *(*state_of(file)).lock();
        // The writer's savepoint journal outlives the statement that opened it.
        let claim = claim.as_mut().filter(|_| is_confined());
        if claim.is_some_and(|claim| claim.cover((at + i64::from(len)) as u64, look).is_err()) {
            return ffi::SQLITE_FULL;
        }
        let mut code = ffi::SQLITE_IOERR_WRITE;
        let write = || {
            code = real().xWrite.map_or(code, |write| write(file, bytes, len, at));
            outcome(code)
        };
        let bytes = slice::from_raw_parts(bytes.cast(), len as usize);
        sums.write((bytes, at as u64), reader(file), write).map_or(code, |()| SQLITE_OK)
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, out: *mut c_void, len: c_int, at: i64) -> c_int {
    // SAFETY: `open` gave the file a state, and SQLite gives room for `len` bytes.
    unsafe {
        out.write_bytes(0, len as usize);
        let (out, state) = (slice::from_raw_parts_mut(out.cast(), len as usize), &*state_of(file));
        let sums = &state.lock().sums;
        let present = sums.len().saturating_sub(at as u64).min(len as u64) as usize;
        match sums.read(&mut out[..present], at as u64, reader(file)) {
            Ok(()) if present < out.len() => ffi::SQLITE_IOERR_SHORT_READ,
            Ok(()) => SQLITE_OK,
            Err(_) => ffi::SQLITE_IOERR_READ,
        }
    }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, len: i64) -> c_int {
    // SAFETY: `open` gave the file a state.
    unsafe {
        let is_noted = (*state_of(file)).lock().sums.set_len(len as u64, reader(file)).is_ok();
        let truncate = real().xTruncate.filter(|_| is_noted);
        truncate.map_or(ffi::SQLITE_IOERR_TRUNCATE, |truncate| truncate(file, len))
    }
}

/// # Safety
/// `file` must stay open for as long as the result is used.
unsafe fn reader(file: *mut sqlite3_file) -> impl sums::Read {
    move |out: &mut [u8], at: u64| {
        let (len, out) = (out.len() as c_int, out.as_mut_ptr().cast());
        // SAFETY: the file is open, and the pointer and the length are the buffer's.
        outcome(
            real()
                .xRead
                .map_or(ffi::SQLITE_IOERR, |read| unsafe { read(file, out, len, at as i64) }),
        )
    }
}

fn outcome(code: c_int) -> io::Result<()> {
    if code == SQLITE_OK { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    #[test]
    fn a_sort_whose_file_is_damaged_fails_and_gives_no_wrong_row() {
        const WORDS: &str = "a value in a large sort";
        super::limit_temporary_files();
        let conn = rusqlite::Connection::open_in_memory().unwrap();
        let mut select = conn
            .prepare(
                "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300000)
                 SELECT ?1 || '' FROM n ORDER BY -i",
            )
            .unwrap();
        let mut rows = select.query_map([WORDS], |row| row.get::<_, String>(0)).unwrap();
        assert_eq!(rows.next(), Some(Ok(WORDS.into())));
        let is_nameless = |it: &fs::DirEntry| {
            it.path().read_link().is_ok_and(|to| to.to_string_lossy().contains("/#"))
        };
        for open in fs::read_dir("/proc/self/fd").unwrap().flatten().filter(is_nameless) {
            let bytes = fs::read(open.path()).unwrap_or_default();
            // The sorter has yet to read the middle of its first run.
            let mut places = bytes.windows(WORDS.len()).enumerate().skip(500_000);
            if let Some((at, _)) = places.find(|(_, it)| *it == WORDS.as_bytes()) {
                let file = fs::File::options().write(true).open(open.path()).unwrap();
                file.write_all_at(b"A", at as u64).unwrap();
            }
        }
        let odd = rows.find(|row| row.as_deref() != Ok(WORDS));
        assert!(matches!(odd, Some(Err(_))), "{odd:?}");
    }
}
