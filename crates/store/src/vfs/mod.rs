//! SQLite's own file layer, with far fewer system calls. It changes nothing on disk.
//!
//! - Pages are read from a map that lasts. SQLite's own is thrown away by every reader after every
//!   commit, stops at 2 GB, and does not cover the write-ahead log.
//! - A commit's frames reach the log in one write, not two each.
//! - What a savepoint needs for its rollback stays in memory, up to a bound.
#![allow(unsafe_code)]

/// Calls one of the default layer's methods. It has them all.
macro_rules! real {
    ($state:expr, $method:ident($($argument:expr),*)) => {
        $state.real.$method.map_or(rusqlite::ffi::SQLITE_IOERR, |method| method($($argument),*))
    };
}

mod pending;
mod savepoints;

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Once;
use std::{ptr, slice};

use rusqlite::config::DbConfig;
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

use self::pending::Pending;
use crate::Result;
use crate::mapped::{Mapped, prefetch};

const NAME: &CStr = c"meshrow";
const UNSHARED_NAME: &CStr = c"meshrow-unshared";
/// SQLite may read this far past the end of a damaged page.
const OVERREAD: usize = 256;
const WRITE_LOCK: c_int = 0;

pub(crate) fn connect(path: &Path, flags: OpenFlags) -> Result<Connection> {
    connect_through(NAME, path, flags)
}

/// A read-only connection that needs no room on the disk, since it keeps its index of the log in
/// memory. It learns of no commit, so nothing may write to the file while it is in use.
pub(crate) fn connect_unshared(path: &Path) -> Result<Connection> {
    let conn = connect_through(UNSHARED_NAME, path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    conn.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    conn.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    Ok(conn)
}

fn connect_through(layer: &CStr, path: &Path, flags: OpenFlags) -> Result<Connection> {
    static REGISTER: Once = Once::new();
    // SAFETY: the default layer lasts for ever, and so does the copy.
    REGISTER.call_once(|| unsafe {
        for name in [NAME, UNSHARED_NAME] {
            let vfs = sqlite3_vfs {
                zName: name.as_ptr(),
                xOpen: Some(open),
                xCurrentTimeInt64: Some(crate::pin::current_time),
                ..*default_vfs()
            };
            ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
        }
    });
    let conn =
        Connection::open_with_flags_and_vfs(path, flags | OpenFlags::SQLITE_OPEN_NO_MUTEX, layer)?;
    // Any size turns mapped reads on.
    conn.execute_batch("PRAGMA mmap_size = 1")?;
    Ok(conn)
}

fn default_vfs() -> *mut sqlite3_vfs {
    // SAFETY: a null name asks for the default.
    unsafe { ffi::sqlite3_vfs_find(ptr::null()) }
}

/// The file stays the default layer's own. Only its table of methods is swapped, for this.
#[repr(C)]
struct State {
    methods: sqlite3_io_methods,
    real: &'static sqlite3_io_methods,
    mapped: Mapped,
    /// The same connection's log, for a database, and the other way round. Null while it has none.
    twin: *mut sqlite3_file,
    pending: Pending,
}

/// # Safety
/// `file` must be one that `open` wrapped. SQLite uses a file on one thread at a time.
unsafe fn state<'a>(file: *mut sqlite3_file) -> &'a mut State {
    // SAFETY: `methods` is the first field of the boxed state.
    unsafe { &mut *(*file).pMethods.cast::<State>().cast_mut() }
}

unsafe extern "C" fn open(
    layer: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite's arguments are passed on as they came. A database and its log have names.
    unsafe {
        let vfs = default_vfs();
        let open = (*vfs).xOpen;
        let code =
            open.map_or(ffi::SQLITE_CANTOPEN, |open| open(vfs, name, file, flags, out_flags));
        if code == SQLITE_OK && flags & ffi::SQLITE_OPEN_SUBJOURNAL != 0 {
            savepoints::wrap(file);
        }
        if code != SQLITE_OK || flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) == 0 {
            return code;
        }
        let path = Path::new(OsStr::from_bytes(CStr::from_ptr(name).to_bytes()));
        // SQLite closes a file whose methods are set, even if opening it failed.
        let Ok(mapped) = Mapped::open(path) else { return ffi::SQLITE_CANTOPEN };
        let real = &*(*file).pMethods;
        let mut methods = *real;
        methods.xClose = Some(close);
        methods.xRead = Some(read);
        methods.xTruncate = Some(truncate);
        let mut twin = ptr::null_mut();
        if flags & ffi::SQLITE_OPEN_WAL != 0 {
            methods.xWrite = Some(write_frames);
            methods.xSync = Some(sync);
            twin = ffi::sqlite3_database_file_object(name);
            state(twin).twin = file;
        } else {
            methods.xFetch = Some(fetch);
            methods.xUnfetch = Some(unfetch);
            methods.xFileControl = Some(control);
            methods.xShmLock = Some(lock);
            if CStr::from_ptr((*layer).zName) == UNSHARED_NAME {
                methods.xLock = Some(lock_as_reader);
            }
        }
        let state = State { methods, real, mapped, twin, pending: Pending::default() };
        (*file).pMethods = Box::into_raw(Box::new(state)).cast();
        SQLITE_OK
    }
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: this is the last call for the file.
    unsafe {
        let twin = state(file).twin;
        if !twin.is_null() {
            state(twin).twin = ptr::null_mut();
        }
        let state = Box::from_raw(state(file));
        (*file).pMethods = state.real;
        real!(state, xClose(file))
    }
}

unsafe extern "C" fn read(file: *mut sqlite3_file, out: *mut c_void, len: c_int, at: i64) -> c_int {
    // SAFETY: SQLite gives room for `len` bytes, and holds the locks that keep them still.
    unsafe {
        let code = flush(file);
        let (state, is_page) = (state(file), len >= 512 && len.count_ones() == 1);
        match is_page.then(|| state.mapped.bytes(at as usize, len as usize)) {
            _ if code != SQLITE_OK => code,
            Some(Ok(Some(bytes))) => {
                ptr::copy_nonoverlapping(bytes.as_ptr(), out.cast(), bytes.len());
                SQLITE_OK
            }
            _ => real!(state, xRead(file, out, len, at)),
        }
    }
}

unsafe extern "C" fn fetch(
    file: *mut sqlite3_file,
    at: i64,
    len: c_int,
    out: *mut *mut c_void,
) -> c_int {
    // SAFETY: SQLite only reads the page, and lets go of it before it closes the file. A null
    // pointer makes it call `read` instead.
    unsafe {
        let bytes = state(file).mapped.bytes(at as usize, len as usize + OVERREAD);
        let bytes = bytes.ok().flatten().inspect(|bytes| prefetch(&bytes[..len as usize]));
        *out = bytes.map_or(ptr::null_mut(), |bytes| bytes.as_ptr().cast_mut().cast());
    }
    SQLITE_OK
}

extern "C" fn unfetch(_: *mut sqlite3_file, _: i64, _: *mut c_void) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn control(file: *mut sqlite3_file, op: c_int, argument: *mut c_void) -> c_int {
    if op == ffi::SQLITE_FCNTL_MMAP_SIZE {
        return ffi::SQLITE_NOTFOUND;
    }
    // SAFETY: SQLite's arguments are passed on as they came.
    unsafe { real!(state(file), xFileControl(file, op, argument)) }
}

/// Frames still buffered when the write lock goes were rolled back, and their place may be taken.
unsafe extern "C" fn lock(
    file: *mut sqlite3_file,
    first: c_int,
    count: c_int,
    flags: c_int,
) -> c_int {
    // SAFETY: SQLite's arguments are passed on as they came, and an open log is the database's own.
    unsafe {
        let wal = state(file).twin;
        if first == WRITE_LOCK && flags & ffi::SQLITE_SHM_UNLOCK != 0 && !wal.is_null() {
            state(wal).pending.clear();
        }
        real!(state(file), xShmLock(file, first, count, flags))
    }
}

/// SQLite keeps the log's index in memory only once it believes that it has the file to itself.
unsafe extern "C" fn lock_as_reader(file: *mut sqlite3_file, _: c_int) -> c_int {
    // SAFETY: the file is passed on as it came.
    unsafe { real!(state(file), xLock(file, ffi::SQLITE_LOCK_SHARED)) }
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, len: i64) -> c_int {
    // SAFETY: SQLite's arguments are passed on as they came.
    unsafe {
        match (flush(file), state(file)) {
            // Every full checkpoint asks for this, and the kernel would stop page faults for it.
            (SQLITE_OK, state) if has_len(state.mapped.file(), len) => SQLITE_OK,
            (SQLITE_OK, state) => {
                state.mapped.shrink(len as usize, || real!(state, xTruncate(file, len)))
            }
            (code, _) => code,
        }
    }
}

fn has_len(file: &std::fs::File, len: i64) -> bool {
    file.metadata().is_ok_and(|metadata| metadata.len() == len as u64)
}

unsafe extern "C" fn sync(file: *mut sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: SQLite's arguments are passed on as they came.
    unsafe {
        match flush(file) {
            SQLITE_OK => real!(state(file), xSync(file, flags)),
            code => code,
        }
    }
}

unsafe extern "C" fn write_frames(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    len: c_int,
    at: i64,
) -> c_int {
    // SAFETY: SQLite gives `len` readable bytes.
    unsafe {
        let (bytes, out) = (slice::from_raw_parts(bytes.cast(), len as usize), writer(file));
        state(file).pending.write(bytes, at, out).err().unwrap_or(SQLITE_OK)
    }
}

/// # Safety
/// As for `state`.
unsafe fn flush(file: *mut sqlite3_file) -> c_int {
    // SAFETY: by the caller's promise.
    unsafe {
        let out = writer(file);
        state(file).pending.flush(out).err().unwrap_or(SQLITE_OK)
    }
}

/// # Safety
/// As for `state`, for as long as the result is used.
unsafe fn writer(file: *mut sqlite3_file) -> impl Fn(&[u8], i64) -> Result<(), c_int> + Copy {
    // SAFETY: by the caller's promise.
    let write = unsafe { state(file) }.real.xWrite.ok_or(ffi::SQLITE_IOERR);
    // SAFETY: the bytes are readable for the length given.
    move |bytes, at| match unsafe { write?(file, bytes.as_ptr().cast(), bytes.len() as c_int, at) }
    {
        SQLITE_OK => Ok(()),
        code => Err(code),
    }
}
