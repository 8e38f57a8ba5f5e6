//! Makes the temporary files of clients' SQL, such as a large sort's, claim their room.
//!
//! This becomes SQLite's default file layer, through which the store's other layers open files.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::descriptors;
use super::disk::Claim;
use super::statement::{Refusal, is_confined, refuse};

const NAME: &CStr = c"meshrow-temporary";

type Open = unsafe extern "C" fn(
    *mut sqlite3_vfs,
    *const c_char,
    *mut sqlite3_file,
    c_int,
    *mut c_int,
) -> c_int;

/// SQLite's own way to open a file, and the size of its file. A claim follows that in memory.
static REAL: OnceLock<(Open, usize)> = OnceLock::new();
/// SQLite's methods for a temporary file, and the ones that take their place.
static METHODS: OnceLock<[sqlite3_io_methods; 2]> = OnceLock::new();

/// Call it before any connection is opened.
pub(crate) fn limit_temporary_files() {
    // SAFETY: the default layer lasts for ever, and so does the copy.
    REAL.get_or_init(|| unsafe {
        let real = *ffi::sqlite3_vfs_find(ptr::null());
        let size = (real.szOsFile as usize).next_multiple_of(align_of::<Claim>());
        let vfs = sqlite3_vfs {
            zName: NAME.as_ptr(),
            szOsFile: (size + size_of::<Claim>()) as c_int,
            xOpen: Some(open),
            ..real
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 1);
        (real.xOpen.expect("every layer opens files"), size)
    });
}

fn claim_of(file: *mut sqlite3_file) -> *mut Claim {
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
        if code == SQLITE_OK && name.is_null() && is_confined() {
            let real = *(*file).pMethods;
            // With version 1, the sorter does not enlarge the file ahead of its writes to map it.
            let own = sqlite3_io_methods {
                iVersion: 1,
                xClose: Some(close),
                xWrite: Some(write),
                ..real
            };
            claim_of(file).write(Claim::default());
            (*file).pMethods = &METHODS.get_or_init(|| [real, own])[1];
        }
        code
    }
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: this is the last call for a file that `open` gave a claim.
    unsafe {
        let _claim = claim_of(file).read();
        real().xClose.map_or(SQLITE_OK, |close| close(file))
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: `open` gave the file a claim. The directory is set before other threads use SQLite.
    unsafe {
        let look = || match ffi::sqlite3_temp_directory {
            dir if dir.is_null() => rustix::fs::statvfs(std::env::temp_dir()),
            dir => rustix::fs::statvfs(CStr::from_ptr(dir)),
        };
        // The writer's savepoint journal outlives the statement that opened it.
        if is_confined() && (*claim_of(file)).cover((at + i64::from(len)) as u64, look).is_err() {
            return ffi::SQLITE_FULL;
        }
        real().xWrite.map_or(ffi::SQLITE_IOERR, |write| write(file, bytes, len, at))
    }
}
