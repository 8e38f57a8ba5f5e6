//! A SQLite file layer in which a database and its rollback journal are Rust values, and have no names.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::path::Path;
use std::sync::Once;
use std::{io, ptr, slice};

use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

use crate::Result;
use crate::file::vfs;

const NAME: &CStr = c"meshrow-virtual";

/// Nobody else sees such a file, and it need not outlast a crash. SQLite is told of
/// [`io::ErrorKind::InvalidData`] as damage, and of [`io::ErrorKind::StorageFull`] as a full disk.
pub(crate) trait VirtualFile: Send {
    fn len(&self) -> u64;
    /// The bytes lie within the file.
    fn read(&mut self, at: u64, out: &mut [u8]) -> io::Result<()>;
    fn write(&mut self, at: u64, bytes: &[u8]) -> io::Result<()>;
    fn truncate(&mut self, len: u64);
    /// An empty rollback journal, if this is a database.
    fn journal(&self) -> Option<Box<dyn VirtualFile>> {
        None
    }
    /// The page at this place, if it need not be copied.
    fn lend(&mut self, _at: u64, _len: usize) -> Option<Lent> {
        None
    }
    fn on(&mut self, _event: Event) -> io::Result<()> {
        Ok(())
    }
}

/// The steps of a transaction. One that ends without a commit was rolled back, or only read.
#[derive(Clone, Copy)]
pub(crate) enum Event {
    BeginsToRead,
    BeginsToWrite,
    Committed,
    Ended,
}

/// A page that SQLite reads where it lies.
pub(crate) struct Lent(*const u8);

impl Lent {
    /// # Safety
    /// The page must stay readable until the transaction has [ended](Event::Ended).
    pub unsafe fn new(page: &[u8]) -> Self {
        Self(page.as_ptr())
    }
}

#[repr(C)]
struct File {
    methods: *const sqlite3_io_methods,
    /// A database has none while it is being opened, and is empty.
    inner: Option<Box<dyn VirtualFile>>,
}

/// The connection says that its file is at `path`, and never touches that.
pub fn connect(path: &Path, database: impl VirtualFile + 'static) -> Result<Connection> {
    static REGISTER: Once = Once::new();
    // SAFETY: the default layer lasts for ever, and so does the copy.
    REGISTER.call_once(|| unsafe {
        let default = *vfs::default_vfs();
        let vfs = sqlite3_vfs {
            zName: NAME.as_ptr(),
            szOsFile: default.szOsFile.max(size_of::<File>() as c_int),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            xCurrentTimeInt64: Some(crate::file::clock::current_time),
            ..default
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    });
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let conn = Connection::open_with_flags_and_vfs(path, flags, NAME)?;
    // SAFETY: `open` has just made the connection's database file.
    unsafe { *inner(vfs::main_file(&conn)) = Some(Box::new(database)) };
    Ok(conn)
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 3,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(is_reserved),
    xFileControl: Some(control),
    xSectorSize: None,
    xDeviceCharacteristics: Some(characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: Some(fetch),
    xUnfetch: Some(vfs::unfetch),
};

/// # Safety
/// `file` must be one that `open` made, and not closed. SQLite uses it on one thread at a time.
unsafe fn inner<'a>(file: *mut sqlite3_file) -> &'a mut Option<Box<dyn VirtualFile>> {
    // SAFETY: by the caller's promise.
    unsafe { &mut (*file.cast::<File>()).inner }
}

/// Gives SQLite's code for how `work` went.
///
/// # Safety
/// As for `inner`.
unsafe fn attempt(
    file: *mut sqlite3_file,
    work: impl FnOnce(&mut dyn VirtualFile) -> io::Result<()>,
) -> c_int {
    // SAFETY: by the caller's promise.
    match unsafe { inner(file) }.as_mut().map(|it| work(&mut **it).map_err(|error| error.kind())) {
        None | Some(Ok(())) => SQLITE_OK,
        Some(Err(io::ErrorKind::InvalidData)) => ffi::SQLITE_CORRUPT,
        Some(Err(io::ErrorKind::StorageFull)) => ffi::SQLITE_FULL,
        Some(Err(_)) => ffi::SQLITE_IOERR,
    }
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite gives `szOsFile` aligned bytes, and opens a journal only after its database.
    unsafe {
        if flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_MAIN_JOURNAL) == 0 {
            return vfs::open_plain(name, file, flags, out_flags);
        }
        let inner = match flags & ffi::SQLITE_OPEN_MAIN_JOURNAL {
            0 => None,
            _ => {
                inner(ffi::sqlite3_database_file_object(name)).as_ref().and_then(|it| it.journal())
            }
        };
        file.cast::<File>().write(File { methods: &METHODS, inner });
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
    unsafe {
        let (at, len, end) =
            (at as u64, len as usize, inner(file).as_ref().map_or(0, |it| it.len()));
        let present = end.saturating_sub(at).min(len as u64) as usize;
        out.add(present).write_bytes(0, len - present);
        let out = slice::from_raw_parts_mut(out.cast(), present);
        match if present > 0 { attempt(file, |it| it.read(at, out)) } else { SQLITE_OK } {
            SQLITE_OK if present < len => ffi::SQLITE_IOERR_SHORT_READ,
            code => code,
        }
    }
}

unsafe extern "C" fn fetch(
    file: *mut sqlite3_file,
    at: i64,
    len: c_int,
    out: *mut *mut c_void,
) -> c_int {
    // SAFETY: the file is ours, and SQLite only reads the page. Without one it calls `read`.
    unsafe {
        let lent = inner(file).as_mut().and_then(|it| it.lend(at as u64, len as usize));
        *out = lent.map_or(ptr::null_mut(), |it| it.0.cast_mut().cast());
    }
    SQLITE_OK
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: the file is ours, and SQLite gives `len` readable bytes.
    unsafe {
        attempt(file, |it| it.write(at as u64, slice::from_raw_parts(bytes.cast(), len as usize)))
    }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, len: i64) -> c_int {
    // SAFETY: the file is ours.
    unsafe { inner(file) }.iter_mut().for_each(|it| it.truncate(len as u64));
    SQLITE_OK
}

unsafe extern "C" fn size(file: *mut sqlite3_file, len: *mut i64) -> c_int {
    // SAFETY: the file is ours, and SQLite passes a pointer to its own variable.
    unsafe { *len = inner(file).as_ref().map_or(0, |it| it.len() as i64) };
    SQLITE_OK
}

extern "C" fn sync(_: *mut sqlite3_file, _: c_int) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let event =
        if level > ffi::SQLITE_LOCK_SHARED { Event::BeginsToWrite } else { Event::BeginsToRead };
    // SAFETY: the file is ours.
    unsafe { attempt(file, |it| it.on(event)) }
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    match level {
        // SAFETY: the file is ours.
        ffi::SQLITE_LOCK_NONE => unsafe { attempt(file, |it| it.on(Event::Ended)) },
        _ => SQLITE_OK,
    }
}

unsafe extern "C" fn is_reserved(_: *mut sqlite3_file, reserved: *mut c_int) -> c_int {
    // SAFETY: SQLite passes a pointer to its own variable.
    unsafe { *reserved = 0 };
    SQLITE_OK
}

unsafe extern "C" fn control(file: *mut sqlite3_file, op: c_int, _: *mut c_void) -> c_int {
    match op {
        // SAFETY: the file is ours.
        ffi::SQLITE_FCNTL_COMMIT_PHASETWO => unsafe { attempt(file, |it| it.on(Event::Committed)) },
        _ => ffi::SQLITE_NOTFOUND,
    }
}

extern "C" fn characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
