//! Opening and laying out the file.
//!
//! `data.db` has `application_id` 0x4D524F57 and its format, 4, in `user_version`. A node upgrades
//! formats 2 and 3 when it opens the file, and refuses any other. Its pages have 2,048 bytes.
//! `_meshrow_meta` holds named blobs, such as the fleet state, and `_meshrow_schema` holds the
//! catalog as JSON. There a column whose default has changed also has its `first_default`. Once the
//! fleet writes format 4, `sqlite_schema` lists the node's own objects, then tables, indexes and
//! views, each in order of creation. A default that SQLite 3.40 would misread is then spelt as a
//! plain literal. A view or virtual column that the catalog marks `/* guarded */` has extra text in
//! `sqlite_schema`, each piece between `/* guard */` and `/* end */`, which fails in an older
//! SQLite. From format 5 on, so has one that uses `LIKE` or `GLOB`.
//! An index that fails on some row has the false condition `'_meshrow_suspended'` in
//! `sqlite_schema`, but not in the catalog. `uncomputable/ID` in `_meshrow_meta` says that a
//! generated column of that table has failed. `unbuilt/NAME` says that an index has that condition
//! only until the node has built it.
//!
//! Keys that changed after the prune point have versions. `_meshrow_recent` is a queue with a row
//! for each commit: its newest time, and a blob of keys and versions, each after its length. A
//! key's last entry counts. Past 48 MiB the oldest entries are sorted into a *run*, as a large
//! transaction's are at once, and runs of about one size are joined. An entry may lack stamps that
//! are older than all of its own, and then an older run supplies them.
//!
//! **Runs:** `runs` in `_meshrow_meta` lists them, oldest first. `_meshrow_runs` has their blocks
//! of about 4 KB, under the run's id and the block's last key. An entry is the count of bytes that
//! its key shares with the one before, then the rest of the key and the versions, each after its
//! length. Since fleet format 4, the time 2⁶³ in a run stands for that run's newest time.
//!
//! **Key:** the table id, then each key value as a tag and its bytes. Tag 2 is an integer or a
//! whole real (8 bytes, big-endian, sign bit flipped), and 3 is any other real. Tag 4 is text,
//! folded by its collation, and 5 is a blob. Both end with 0x00, and write a zero inside as 0x00
//! 0xFF.
//!
//! From format 6 on, every view and virtual column may have such text, and `zeros` in `_meshrow_meta`
//! says that no column of integers holds -0.0 any more.
//!
//! `pruned` in `_meshrow_meta` is the time up to which versions may have been forgotten, in 8
//! little-endian bytes. `schema/N` there is one of the last 256 schema changes, as in its decree. N
//! is the version that it changed, modulo 256. `unchecked` there is from 0.5.0 or earlier, and unused.
//!
//! A note is postcard: the key, the XXH3-128 of the statements' JSON, the transaction's id if it
//! has one, its stamp, the results as JSON, and, except in notes of 0.1.0, whether it changed rows
//! and its token's position. `_meshrow_replies` in `data.db` holds the latest notes by key, and
//! `_meshrow_large_replies` lists the large ones, each with the shorter note that will take its
//! place. From format 5 on, `_meshrow_namesakes` has the hashes of the latest keys of other members
//! with this node's name, in the same layout.
//!
//! `key_memory` in `_meshrow_meta` is a `KeyMemory` in postcard. A note with the key
//! `meshrow-regained-memory` has a new one after its hash.
//!
//! 0.5.0 listed the whole fleet's keys in `_meshrow_keys` and `_meshrow_older_keys`, which format 6
//! empties. Until then `keys_gap` in `_meshrow_meta` tells that release that they may lack any key.
//! Its reply under the empty key says that the node had lost keys.

pub mod cache;
mod clock;
pub mod cold;
pub mod copy;
pub mod mapped;
mod read_ahead;
pub(crate) mod staged;
pub mod vfs;
pub(crate) mod virtual_file;

use std::ffi::CString;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::time::Duration;

use meshrow_core::threshold::{self, Threshold};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags, OptionalExtension, ffi};

use crate::durable::if_there;
use crate::integrity::imprint;
use crate::{Error, Result, durable};

/// "MROW".
const APPLICATION_ID: u32 = 0x4d52_4f57;
pub const FORMAT: u32 = 4;
/// The oldest that can be upgraded.
const OLDEST_FORMAT: u32 = 2;
const RECENT_TABLE: &str = "CREATE TABLE _meshrow_recent \
    (id INTEGER PRIMARY KEY, newest INTEGER NOT NULL, entries BLOB NOT NULL)";
pub const RUNS_TABLE: &str = "CREATE TABLE _meshrow_runs \
    (run INTEGER NOT NULL, last BLOB NOT NULL, entries BLOB NOT NULL, UNIQUE (run, last))";
/// A `WITHOUT ROWID` row of over a quarter of a page takes a further whole page, and a changed page
/// is copied several times. Both favour small pages, until ordinary rows no longer fit.
const PAGE_BYTES: u32 = 2048;

/// The cache is small on purpose, though changed pages may swell it. A miss only copies from the
/// kernel's, and SQLite scans all of its own at each commit that has split a page.
const CACHE_KIB: usize = 512;

pub(crate) const BUSY_WAIT: Duration = Duration::from_secs(5);

/// Replacing the row would change its index as well.
pub const PUT_META: &str =
    "INSERT INTO _meshrow_meta VALUES (?, ?) ON CONFLICT DO UPDATE SET value = excluded.value";

/// Where the whole process's SQLite puts what overflows its memory, such as a large sort. Call it
/// before any other thread uses SQLite.
#[allow(unsafe_code)]
pub fn keep_temporary_files_in(dir: &Path) -> std::io::Result<()> {
    let dir = CString::new(dir.as_os_str().as_bytes())?;
    // SAFETY: the format takes one string, SQLite owns the copy, and nobody else is reading it yet.
    unsafe { ffi::sqlite3_temp_directory = ffi::sqlite3_mprintf(c"%s".as_ptr(), dir.as_ptr()) };
    Ok(())
}

/// Has `fill` make an empty file into an imprinted database, and only then puts that at `path`. Until its
/// first imprint, another program could write to it.
pub fn create(path: &Path, fill: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    let folder = durable::beside(path, "-new");
    let draft = folder.join("data.db");
    // A crash may have left the folder. SQLite would take an old log for the new file's.
    if_there(fs::remove_dir_all(&folder))?;
    if_there(fs::remove_file(durable::beside(path, "-wal")))?;
    durable::disconnect_readers(path)?;
    fs::create_dir(&folder).and_then(|()| fs::write(&draft, ""))?;
    fill(&draft)?;
    match fs::hard_link(&draft, path) {
        Err(error) if error.kind() != std::io::ErrorKind::AlreadyExists => Err(error.into()),
        _ => Ok(fs::remove_dir_all(&folder)?),
    }
}

/// Whether a SQLite file with this header is some other program's. A new file of Meshrow's has one blank
/// page until its first checkpoint.
pub(crate) fn is_foreign(header: &[u8]) -> bool {
    let is_new = imprint::page_size_in_wal_mode(header) == Some(PAGE_BYTES as usize)
        && imprint::pages(header) <= 1;
    !is_new && header[68..72] != APPLICATION_ID.to_be_bytes()
}

/// Opens the writer's connection, and creates the file if there is none. Repair it first.
/// Gives `None`, having removed it, for a blank file that another program began with other pages.
pub fn open(path: &Path) -> Result<Option<Connection>> {
    let mut conn = connect_unsynced(path)?;
    end_commits_with_first_page(&mut conn)?;
    let number = |pragma| conn.pragma_query_value(None, pragma, |row| row.get::<_, u32>(0));
    let (id, format, file) = (number("application_id")?, number("user_version")?, path.display());
    // A program that came first may have created the file, and analysed it.
    let is_blank = "SELECT NOT total(name NOT GLOB 'sqlite_stat*') FROM sqlite_schema";
    let fresh = id != APPLICATION_ID && conn.query_row(is_blank, [], |row| row.get(0))?;
    if !fresh && id != APPLICATION_ID {
        return Err(Error::Storage(format!("{file} is a SQLite file, but not Meshrow's")));
    }
    if !fresh && !(OLDEST_FORMAT..=FORMAT).contains(&format) {
        let message = format!("{file} has format {format}, and this Meshrow reads format {FORMAT}");
        return Err(Error::Storage(message));
    }
    set_up_for_batches(&conn)?;
    // A restored backup may be in another mode. The page size counts only for a new file.
    conn.execute_batch(&format!(
        "PRAGMA synchronous = FULL; PRAGMA page_size = {PAGE_BYTES}; PRAGMA journal_mode = WAL"
    ))?;
    if fresh && number("page_size")? != PAGE_BYTES {
        drop(conn);
        durable::disconnect_readers(path)?;
        if_there(fs::remove_file(durable::beside(path, "-wal")))?;
        return Ok(fs::remove_file(path).map(|()| None)?);
    }
    if fresh {
        conn.execute_batch(&format!(
            "BEGIN IMMEDIATE;
             PRAGMA application_id = {APPLICATION_ID};
             PRAGMA user_version = {FORMAT};
             CREATE TABLE _meshrow_meta (key TEXT NOT NULL PRIMARY KEY, value BLOB NOT NULL);
             {RECENT_TABLE};
             {RUNS_TABLE};
             COMMIT"
        ))?;
    }
    leave_unsynced(&conn)?;
    Ok(Some(conn))
}

/// A connection with no file, which tells the time as the node does.
pub fn open_in_memory() -> Result<Connection> {
    vfs::connect(Path::new(":memory:"), OpenFlags::SQLITE_OPEN_READ_WRITE)
}

pub fn set_up_for_batches(conn: &Connection) -> Result<()> {
    set_extra_cache(conn, 0)?;
    Ok(conn.execute_batch("PRAGMA cache_spill = -32768; PRAGMA foreign_keys = OFF")?)
}

/// The imprint can be made only once a commit's other pages are written. When none is left to write,
/// SQLite ends the commit with the first page.
#[allow(unsafe_code)]
fn end_commits_with_first_page(conn: &mut Connection) -> Result<()> {
    // SAFETY: the pointer is only kept.
    let handle = AtomicPtr::new(unsafe { conn.handle() });
    Ok(conn.commit_hook(Some(move || {
        // SAFETY: the connection is the one that calls, and this changes none of its contents.
        // After a failure the commit fails too, with the same error.
        unsafe { ffi::sqlite3_db_cacheflush(handle.load(Ordering::Relaxed)) };
        false
    }))?)
}

/// Drops what another program's `ANALYZE` left in a file that had no imprint. With it this node would
/// plan queries in its own way, and give some rows in another order.
pub fn forget_statistics(conn: &Connection) -> Result<()> {
    let list = "SELECT group_concat('DROP TABLE ' || name, ';') FROM sqlite_schema
                WHERE name GLOB 'sqlite_stat[1-4]'";
    let Some(drops) = conn.query_row(list, [], |row| row.get::<_, Option<String>>(0))? else {
        return Ok(());
    };
    Ok(conn.execute_batch(&format!("{drops}; PRAGMA writable_schema = RESET"))?)
}

/// A read-only connection to one of the node's files. It checks the pages of a file that is open, and
/// passes the lockout of one that has only been repaired.
pub fn open_to_read(path: &Path) -> Result<Connection> {
    vfs::connect(path, OpenFlags::SQLITE_OPEN_READ_ONLY)
}

/// The same for a file that could not be repaired, and so may be shorter than its header says.
pub fn open_to_salvage(path: &Path) -> Result<Connection> {
    let conn = open_to_read(path)?;
    conn.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, true)?;
    // Or a column that the file lacks would read as its own name.
    conn.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
    Ok(conn)
}

/// Makes the cache this much larger than usual.
pub fn set_extra_cache(conn: &Connection, bytes: usize) -> Result<()> {
    Ok(conn.execute_batch(&format!("PRAGMA cache_size = -{}", CACHE_KIB + (bytes >> 10)))?)
}

/// How much to sort at a time. Each such run is written whole, between two looks at the disk.
pub fn run_bytes(wanted: usize, dir: &Path) -> usize {
    const MOST: Threshold<usize> = threshold::Path::Spilling.at(usize::MAX, 128);
    let bytes = (crate::budget::free_disk(dir) / 32).clamp(512 << 10, wanted as u64) as usize;
    bytes.min(MOST.get())
}

/// For building an index. Each of the sorter's threads takes
/// as much memory as the cache may.
pub fn with_room_to_sort<T>(conn: &Connection, work: impl FnOnce() -> T) -> Result<T> {
    let dir = conn.path().and_then(|path| Path::new(path).parent()).unwrap_or(Path::new("."));
    let kibibytes = run_bytes(16 << 20, dir) >> 10;
    conn.execute_batch(&format!("PRAGMA cache_size = -{kibibytes}; PRAGMA threads = 3"))?;
    let result = work();
    conn.execute_batch("PRAGMA threads = 0")?;
    set_extra_cache(conn, 0)?;
    Ok(result)
}

/// A connection that neither syncs nor checkpoints by itself: [`durable`] does both.
pub(crate) fn connect_unsynced(path: &Path) -> Result<Connection> {
    let conn =
        vfs::connect(path, OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE)?;
    conn.busy_timeout(BUSY_WAIT)?;
    leave_unsynced(&conn)?;
    Ok(conn)
}

/// Turns off SQLite's own syncs, and its checkpoint at the last close. That would also delete the log
/// and its index, which a program that may not write to the directory cannot make again.
fn leave_unsynced(conn: &Connection) -> Result<()> {
    conn.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    Ok(conn.pragma_update(None, "synchronous", "OFF")?)
}

/// Moves the WAL into a file that has no journals, unless a read is in the way. A stopped node's
/// file can then be copied or replaced by itself.
pub(crate) fn empty_wal(conn: &Connection) -> Result<()> {
    if !conn.is_autocommit() {
        conn.execute_batch("ROLLBACK")?;
    }
    conn.pragma_update(None, "synchronous", "NORMAL")?;
    conn.busy_timeout(Duration::from_millis(100))?;
    Ok(conn.query_row("PRAGMA main.wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?)
}

/// What [`Database::put_meta`](crate::Database::put_meta) stored, through any connection.
pub fn read_meta(conn: &Connection, key: &str) -> Result<Option<Vec<u8>>> {
    let mut select = conn.prepare_cached("SELECT value FROM _meshrow_meta WHERE key = ?")?;
    Ok(select.query_row([key], |row| row.get(0)).optional()?)
}
