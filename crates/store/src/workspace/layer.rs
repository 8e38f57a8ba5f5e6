//! A SQLite file layer in which a database and its journal are [`Overlay`]s, and have no names.
#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, Once};
use std::{ptr, slice};

use parking_lot::Mutex;
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

use super::overlay::Overlay;
use super::snapshot::file_of;
use crate::Result;

const NAME: &CStr = c"meshrow-workspace";

pub(super) type Shared = Arc<Mutex<Overlay>>;

#[repr(C)]
struct File {
    methods: *const sqlite3_io_methods,
    overlay: Shared,
}

/// An empty database, and the overlay that holds it. What outgrows memory is kept in `dir`.
pub(super) fn connect(dir: &Path) -> Result<(Connection, Shared)> {
    static REGISTER: Once = Once::new();
    // SAFETY: the default layer lasts for ever, and so does the copy.
    REGISTER.call_once(|| unsafe {
        let default = *ffi::sqlite3_vfs_find(ptr::null());
        let vfs = sqlite3_vfs {
            zName: NAME.as_ptr(),
            szOsFile: default.szOsFile.max(size_of::<File>() as c_int),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            xCurrentTimeInt64: Some(crate::pin::current_time),
            ..default
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    });
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let conn = Connection::open_with_flags_and_vfs(dir.join("workspace"), flags, NAME)?;
    // SAFETY: `open` has just made the connection's database file.
    let shared = unsafe { overlay(file_of(&conn, ffi::SQLITE_FCNTL_FILE_POINTER)) }.clone();
    Ok((conn, shared))
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(needless),
    xFileSize: Some(size),
    xLock: Some(needless),
    xUnlock: Some(needless),
    xCheckReservedLock: Some(is_reserved),
    xFileControl: Some(control),
    xSectorSize: None,
    xDeviceCharacteristics: Some(characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

/// # Safety
/// `file` must be one that `open` made an overlay of, and not closed.
unsafe fn overlay<'a>(file: *mut sqlite3_file) -> &'a Shared {
    // SAFETY: by the caller's promise.
    unsafe { &(*file.cast::<File>()).overlay }
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite gives `szOsFile` aligned bytes, and a name for a database or its journal.
    unsafe {
        if flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_MAIN_JOURNAL) == 0 {
            let vfs = ffi::sqlite3_vfs_find(ptr::null());
            let open = |open: unsafe extern "C" fn(_, _, _, _, _) -> _| {
                open(vfs, name, file, flags, out_flags)
            };
            return (*vfs).xOpen.map_or(ffi::SQLITE_CANTOPEN, open);
        }
        let path = Path::new(OsStr::from_bytes(CStr::from_ptr(name).to_bytes()));
        let overlay = Arc::new(Mutex::new(Overlay::new(path.with_file_name(""))));
        file.cast::<File>().write(File { methods: &METHODS, overlay });
        if !out_flags.is_null() {
            *out_flags = flags;
        }
    }
    SQLITE_OK
}

extern "C" fn delete(_: *mut sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn access(
    _: *mut sqlite3_vfs,
    _: *const c_char,
    _: c_int,
    exists: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a pointer to its own variable.
    unsafe { *exists = 0 };
    SQLITE_OK
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: this is the last call for the file.
    unsafe { file.cast::<File>().drop_in_place() };
    SQLITE_OK
}

unsafe extern "C" fn read(file: *mut sqlite3_file, out: *mut c_void, len: c_int, at: i64) -> c_int {
    // SAFETY: the file is ours, and SQLite gives room for `len` bytes.
    let (overlay, out) = unsafe {
        out.write_bytes(0, len as usize);
        (overlay(file).lock(), slice::from_raw_parts_mut(out.cast(), len as usize))
    };
    let present = overlay.len.saturating_sub(at as u64).min(len as u64) as usize;
    match overlay.read(at as u64, &mut out[..present]) {
        Ok(()) if present < out.len() => ffi::SQLITE_IOERR_SHORT_READ,
        Ok(()) => SQLITE_OK,
        Err(_) => ffi::SQLITE_IOERR_READ,
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: the file is ours, and SQLite gives `len` readable bytes.
    let (overlay, bytes) =
        unsafe { (overlay(file), slice::from_raw_parts(bytes.cast(), len as usize)) };
    overlay.lock().write(at as u64, bytes).map_or(ffi::SQLITE_FULL, |()| SQLITE_OK)
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, len: i64) -> c_int {
    // SAFETY: the file is ours.
    unsafe { overlay(file) }.lock().len = len as u64;
    SQLITE_OK
}

unsafe extern "C" fn size(file: *mut sqlite3_file, len: *mut i64) -> c_int {
    // SAFETY: the file is ours, and SQLite passes a pointer to its own variable.
    unsafe { *len = overlay(file).lock().len as i64 };
    SQLITE_OK
}

/// Nobody else sees the file, and it need not outlast a crash.
extern "C" fn needless(_: *mut sqlite3_file, _: c_int) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn is_reserved(_: *mut sqlite3_file, reserved: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a pointer to its own variable.
    unsafe { *reserved = 0 };
    SQLITE_OK
}

extern "C" fn control(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
