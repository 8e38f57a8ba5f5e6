//! SQLite's own file layer, with checksums and far fewer system calls.
//!
//! - Each page of a live file is checked whenever it is read, and each commit is imprinted.
//! - The node's own connections pass the lockout that stops other programs.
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

mod backfill;
mod checked;
mod pending;
mod read_locks;
mod savepoints;

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr;
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;

use rusqlite::config::DbConfig;
use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

use self::pending::Pending;
pub(crate) use self::read_locks::ReadLocks;
use super::read_ahead::ReadAhead;
use crate::Result;
use crate::durable::{Upcoming, second_names};
use crate::file::mapped::Mapped;

const NAME: &CStr = c"meshrow";
const UNSHARED_NAME: &CStr = c"meshrow-unshared";
/// SQLite may read this far past the end of a damaged page.
pub(crate) const OVERREAD: usize = 256;
const WRITE_LOCK: c_int = 0;
const FIRST_READ_LOCK: c_int = 3;

pub fn connect(path: &Path, flags: OpenFlags) -> Result<Connection> {
    connect_through(NAME, path, flags)
}

/// A read-only connection that needs no room on the disk, since it keeps its index of the log in
/// memory. It learns of no commit, so nothing may write to the file while it is in use.
pub fn connect_unshared(path: &Path) -> Result<Connection> {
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
                xAccess: Some(access),
                xCurrentTimeInt64: Some(crate::file::clock::current_time),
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

pub(crate) fn default_vfs() -> *mut sqlite3_vfs {
    // SAFETY: a null name asks for the default.
    unsafe { ffi::sqlite3_vfs_find(ptr::null()) }
}

/// The file stays the default layer's own. Only its table of methods is swapped, for this.
#[repr(C)]
struct State {
    methods: sqlite3_io_methods,
    real: &'static sqlite3_io_methods,
    mapped: Mapped,
    /// The database, which for a log is another file.
    main: Mapped,
    is_wal: bool,
    /// The same connection's log, for a database, and the other way round. Null while it has none.
    twin: *mut sqlite3_file,
    pending: Pending,
    read_ahead: ReadAhead,
    /// Where the first page is imprinted.
    first_page: Vec<u8>,
    in_checkpoint: bool,
    /// Whether that checkpoint has yet to write a page.
    is_before_first_write: bool,
    /// The pages that its checkpoint has last [looked ahead](crate::durable::Copying::ask_ahead) to.
    asked: std::ops::Range<u32>,
    /// What is known of the frame that it has read, and is about to write.
    copying: Option<Upcoming>,
    /// The last commit that was shown when the connection's open read began.
    began: Option<u32>,
    /// The commit of the first page that the connection last read.
    first_page_read: u32,
    /// Whether it has borrowed the lockout's write lock, and its checkpoint lock.
    has_borrowed: [bool; 2],
    /// Only connections that never write use [`ReadLocks`].
    only_reads: bool,
    /// The one of those that it has joined.
    joined: Option<usize>,
}

/// # Safety
/// `file` must be one that `open` wrapped. SQLite uses a file on one thread at a time.
unsafe fn state<'a>(file: *mut sqlite3_file) -> &'a mut State {
    // SAFETY: `methods` is the first field of the boxed state.
    unsafe { &mut *(*file).pMethods.cast::<State>().cast_mut() }
}

/// The connection's database file.
pub(crate) fn main_file(conn: &Connection) -> *mut sqlite3_file {
    let mut file = ptr::null_mut::<sqlite3_file>();
    let (op, out) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
    // SAFETY: the call stores one pointer, which is good while the connection is open.
    unsafe { ffi::sqlite3_file_control(conn.handle(), ptr::null(), op, out) };
    file
}

/// Opens a file through the default layer.
///
/// # Safety
/// The arguments must be those that SQLite gave to a layer's `xOpen`.
pub(crate) unsafe fn open_plain(
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    // SAFETY: by the caller's promise.
    unsafe {
        let vfs = default_vfs();
        let open = (*vfs).xOpen;
        let code =
            open.map_or(ffi::SQLITE_CANTOPEN, |open| open(vfs, name, file, flags, out_flags));
        if code == SQLITE_OK && flags & ffi::SQLITE_OPEN_SUBJOURNAL != 0 {
            savepoints::wrap(file);
        }
        code
    }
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
        let code = open_plain(name, file, flags, out_flags);
        if code != SQLITE_OK || flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) == 0 {
            return code;
        }
        let path = Path::new(OsStr::from_bytes(CStr::from_ptr(name).to_bytes()));
        // SQLite closes a file whose methods are set, even if opening it failed.
        let Ok(mapped) = Mapped::open(path) else { return ffi::SQLITE_CANTOPEN };
        let real = &*(*file).pMethods;
        let mut methods = *real;
        methods.xClose = Some(close);
        methods.xRead = Some(checked::read);
        methods.xTruncate = Some(truncate);
        let (mut twin, is_wal) = (ptr::null_mut(), flags & ffi::SQLITE_OPEN_WAL != 0);
        if is_wal {
            methods.xWrite = Some(checked::write_frames);
            methods.xSync = Some(sync);
            twin = ffi::sqlite3_database_file_object(name);
            state(twin).twin = file;
        } else {
            methods.xWrite = Some(backfill::write_page);
            methods.xFetch = Some(checked::fetch);
            methods.xUnfetch = Some(unfetch);
            methods.xFileControl = Some(control);
            methods.xShmLock = Some(lock);
            methods.xShmBarrier = Some(barrier);
            if CStr::from_ptr((*layer).zName) == UNSHARED_NAME {
                methods.xLock = Some(lock_as_reader);
            }
        }
        let state = State {
            methods,
            real,
            main: if is_wal { &state(twin).mapped } else { &mapped }.clone(),
            mapped,
            is_wal,
            twin,
            pending: Pending::default(),
            read_ahead: ReadAhead::default(),
            first_page: Vec::new(),
            in_checkpoint: false,
            is_before_first_write: false,
            asked: 0..0,
            copying: None,
            began: None,
            first_page_read: 0,
            has_borrowed: [false; 2],
            only_reads: flags & ffi::SQLITE_OPEN_READONLY != 0,
            joined: None,
        };
        (*file).pMethods = Box::into_raw(Box::new(state)).cast();
        SQLITE_OK
    }
}

/// The lockout is no journal.
unsafe extern "C" fn access(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    flags: c_int,
    out: *mut c_int,
) -> c_int {
    // SAFETY: SQLite gives a name and a place for the answer, which are passed on as they came.
    unsafe {
        let (vfs, path) = (default_vfs(), CStr::from_ptr(name).to_bytes());
        if path.ends_with(b"-journal") && Path::new(OsStr::from_bytes(path)).is_dir() {
            *out = 0;
            return SQLITE_OK;
        }
        (*vfs).xAccess.map_or(ffi::SQLITE_IOERR, |access| access(vfs, name, flags, out))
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
        state.joined.inspect(|slot| state.main.locks().reads.leave(*slot));
        (*file).pMethods = state.real;
        real!(state, xClose(file))
    }
}

pub(crate) extern "C" fn unfetch(_: *mut sqlite3_file, _: i64, _: *mut c_void) -> c_int {
    SQLITE_OK
}

unsafe extern "C" fn control(file: *mut sqlite3_file, op: c_int, argument: *mut c_void) -> c_int {
    if op == ffi::SQLITE_FCNTL_MMAP_SIZE {
        return ffi::SQLITE_NOTFOUND;
    }
    // SAFETY: SQLite's arguments are passed on as they came.
    unsafe {
        if matches!(op, ffi::SQLITE_FCNTL_CKPT_START | ffi::SQLITE_FCNTL_CKPT_DONE) {
            state(file).in_checkpoint = op == ffi::SQLITE_FCNTL_CKPT_START;
            state(file).is_before_first_write = state(file).in_checkpoint;
            state(file).copying = None;
            if state(file).in_checkpoint {
                state(file).main.checksums().before_overwriting();
            }
        }
        real!(state(file), xFileControl(file, op, argument))
    }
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
        let real = |first, count| match count {
            0 => SQLITE_OK,
            _ => real!(state(file), xShmLock(file, first, count, flags)),
        };
        let (locks, takes) = (state(file).main.locks(), flags & ffi::SQLITE_SHM_LOCK != 0);
        if first >= FIRST_READ_LOCK && flags & ffi::SQLITE_SHM_SHARED != 0 {
            let slot = (first - FIRST_READ_LOCK) as usize;
            let code = if takes && state(file).only_reads && locks.reads.join(slot) {
                state(file).joined = Some(slot);
                SQLITE_OK
            } else if state(file).joined.take_if(|it| !takes && *it == slot).is_some() {
                locks.reads.leave(slot);
                SQLITE_OK
            } else {
                let code = real(first, count);
                if takes && code == SQLITE_OK && state(file).only_reads {
                    locks.reads.keep(slot);
                }
                code
            };
            let began = takes && code == SQLITE_OK;
            let began = began.then(|| state(file).main.checksums().last_shown());
            for file in [file, wal].into_iter().filter(|file| !file.is_null()) {
                state(file).began = began;
            }
            return code;
        }
        if first >= FIRST_READ_LOCK && takes {
            let mut slots = (first..first + count).map(|lock| (lock - FIRST_READ_LOCK) as usize);
            let are_free = slots.all(|slot| locks.reads.let_go(slot));
            return if are_free { real(first, count) } else { ffi::SQLITE_BUSY };
        }
        let slot = first as usize;
        let Some(has_borrowed) = state(file).has_borrowed.get_mut(slot) else {
            return real(first, count);
        };
        if !(if takes { locks.lends.load(SeqCst) } else { *has_borrowed }) {
            return real(first, count);
        }
        if takes && locks.borrowed[slot].swap(true, SeqCst) {
            return ffi::SQLITE_BUSY;
        }
        // A recovery of the log takes the next lock together with the checkpoint lock.
        let code = real(first + 1, count - 1);
        let holds = takes && code == SQLITE_OK;
        locks.borrowed[slot].store(holds, SeqCst);
        state(file).has_borrowed[slot] = holds;
        code
    }
}

/// SQLite's own also takes a lock of the whole process, which any thread may hold as it loses its core.
extern "C" fn barrier(_: *mut sqlite3_file) {
    std::sync::atomic::fence(SeqCst);
}

/// SQLite keeps the log's index in memory only once it believes that it has the file to itself.
unsafe extern "C" fn lock_as_reader(file: *mut sqlite3_file, _: c_int) -> c_int {
    // SAFETY: the file is passed on as it came.
    unsafe { real!(state(file), xLock(file, ffi::SQLITE_LOCK_SHARED)) }
}

/// A live database gets this call just when a checkpoint has copied all of its log.
unsafe extern "C" fn truncate(file: *mut sqlite3_file, len: i64) -> c_int {
    // SAFETY: SQLite's file is passed on as it came.
    unsafe {
        let (code, state) = (flush(file), state(file));
        if code != SQLITE_OK {
            return code;
        }
        // Reads of a guarded file would take an empty log for a missing one, and do without it.
        let is_guarded = state.main.guard().is_on() && state.main.locks().lends.load(SeqCst);
        let len = (len as u64).max((state.is_wal && is_guarded).into());
        let Ok(found) = state.mapped.file().metadata() else { return ffi::SQLITE_IOERR_FSTAT };
        // The kernel would stop page faults even for the length that the file has.
        if found.len() != len {
            let _writing = state.main.checksums().writing.lock();
            state.mapped.checksums().on_cut(found.len(), len);
            let cut = || real!(state, xTruncate(file, len as i64));
            match state.mapped.shrink(len as usize, cut) {
                SQLITE_OK => {}
                code => return code,
            }
        }
        match second_names::on_copied_all(&state.mapped) {
            Ok(true) => SQLITE_OK,
            // SQLite then leaves the index's count of copied frames as it was.
            Ok(false) => ffi::SQLITE_BUSY,
            Err(_) => ffi::SQLITE_IOERR_WRITE,
        }
    }
}

unsafe extern "C" fn sync(file: *mut sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: SQLite's arguments are passed on as they came.
    unsafe {
        let code = match flush(file) {
            SQLITE_OK => match state(file).main.record_commit() {
                None => real!(state(file), xSync(file, flags)),
                Some(Ok(())) => SQLITE_OK,
                Some(Err(error)) => {
                    tracing::error!("cannot write to data.db-patches: {error}");
                    ffi::SQLITE_IOERR_FSYNC
                }
            },
            code => code,
        };
        // SQLite rolls back the commit that it was syncing, though that is imprinted and counted.
        if code != SQLITE_OK && state(file).is_wal {
            state(file).main.checksums().on_failed_commit();
        }
        code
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
