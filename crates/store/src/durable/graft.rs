//! Puts another database's pages in the place of an empty one's, writing each of them once.
//!
//! SQLite ignores whatever lies past the database's last page, so nearly all of the new pages go
//! straight to their places in the file while readers still see the old state. When they are
//! synced, one commit in the write-ahead log replaces the first few pages and sets the new length.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{io, ptr};

use rusqlite::{Connection, Transaction, TransactionBehavior, ffi};

use super::hold::{Hold, wal_changed};
use super::keeper::committed_frames;
use super::repair::WAL_INDEX_HEADER;
use crate::copy::WriteBehind;
use crate::mapped::Mapped;
use crate::{Error, Result, file};

/// The kernel caches a file in units as large as the writes that made it, and from then on counts
/// a whole unit as dirty when one page changes.
const WRITE_BYTES: usize = 4096;
/// Where the first page says its size, the file's format and whose file it is.
const MUST_MATCH: [Range<usize>; 3] = [16..18, 60..64, 68..72];
/// Connections read the schema again when this changes.
const SCHEMA_COOKIE: Range<usize> = 40..44;
const WAL_INDEX_REGION: i32 = 32 << 10;

pub struct Graft {
    main: Mapped,
    hold: Hold,
    /// The new pages whose places the old ones take up.
    head: Vec<u8>,
    head_len: usize,
    len: u64,
    behind: WriteBehind,
    /// The file's length before, until the graft has taken.
    found_len: Option<u64>,
}

impl Graft {
    /// Call it on the writer's thread, between transactions.
    pub(crate) fn begin(writer: &Connection, path: &Path) -> Result<Self> {
        let (hold, main) = (Hold::begin(writer, path)?, Mapped::open(path)?);
        let head_len = hold.pages as usize * hold.page_size;
        Ok(Self {
            found_len: Some(main.file().metadata()?.len().max(head_len as u64)),
            main,
            hold,
            head: Vec::new(),
            head_len,
            len: 0,
            behind: WriteBehind::default(),
        })
    }

    /// Takes the new database's next bytes.
    pub fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (head, mut rest) = bytes.split_at(bytes.len().min(self.head_len - self.head.len()));
        self.head.extend_from_slice(head);
        self.len += head.len() as u64;
        while let Some(part) = rest.split_off(..self.next_write().min(rest.len()))
            && !part.is_empty()
        {
            self.main.file().write_all_at(part, self.len)?;
            self.len += part.len() as u64;
        }
        self.main.synced(self.behind.follow(self.main.file(), self.len))
    }

    fn next_write(&self) -> usize {
        WRITE_BYTES - self.len as usize % WRITE_BYTES
    }

    /// Waits for the disk, which is better done off the writer's thread.
    pub fn sync(&self) -> io::Result<()> {
        self.main.sync()
    }

    /// Why it cannot be committed, if it cannot. Nothing has been harmed.
    pub(crate) fn check(&self, writer: &Connection) -> Result<()> {
        let refuse = |why: &str| Err(Error::Storage(why.into()));
        if committed_frames(writer)? != self.hold.frames {
            return refuse("the file was written to while the snapshot travelled");
        }
        let first = self.hold.latest()?.next().ok_or_else(wal_changed)??.bytes;
        let matches =
            |range: &Range<usize>| self.head.get(range.clone()) == first.get(range.clone());
        if !MUST_MATCH.iter().all(matches) || !self.len.is_multiple_of(self.hold.page_size as u64) {
            return refuse("the donor's file has another format or page size");
        }
        Ok(())
    }

    /// Readers see the new state once it is durable.
    pub(crate) fn commit(mut self, writer: &Connection, path: &Path) -> Result<()> {
        self.main.sync()?;
        let lock = Transaction::new_unchecked(writer, TransactionBehavior::Immediate)?;
        let cookie =
            writer.pragma_query_value(None, "schema_version", |row| row.get::<_, i32>(0))?;
        self.head[SCHEMA_COOKIE].copy_from_slice(&cookie.wrapping_add(1).to_be_bytes());
        // A write by another program would have its frame overwritten.
        if committed_frames(&file::connect_unsynced(path)?)? != self.hold.frames {
            return Err(wal_changed());
        }
        // From here on a crash may find the commit, so the pages must stay.
        self.found_len = None;
        let pages = (self.len / self.hold.page_size as u64) as u32;
        self.hold.wal()?.append_commit(self.hold.frames, &self.head, pages)?;
        self.hold.file.sync()?;
        spoil_index(writer)?;
        Ok(lock.rollback()?)
    }
}

/// Makes SQLite build its index of the log again, as after a writer's crash. Opening the index's
/// file would not do, since closing it drops this process's locks.
#[allow(unsafe_code)]
fn spoil_index(writer: &Connection) -> Result<()> {
    let (mut file, mut index) = (ptr::null_mut::<ffi::sqlite3_file>(), ptr::null_mut());
    // SAFETY: the connection is in a write, so its file is open, the first region of the index is
    // mapped, and nobody else writes to the header.
    unsafe {
        let (op, out) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        ffi::sqlite3_file_control(writer.handle(), c"main".as_ptr(), op, out);
        if let Some(map) = file.as_ref().and_then(|file| (*file.pMethods).xShmMap) {
            map(file, 0, WAL_INDEX_REGION, 0, &raw mut index);
        }
        if index.is_null() {
            return Err(Error::Storage("the write-ahead log has no index".into()));
        }
        index.cast::<[u8; WAL_INDEX_HEADER]>().write_volatile([0; WAL_INDEX_HEADER]);
    }
    Ok(())
}

impl Drop for Graft {
    fn drop(&mut self) {
        if let Some(len) = self.found_len.filter(|len| self.len > *len) {
            // If it fails, a later checkpoint does it.
            let _ = self.main.shrink(len as usize, || self.main.file().set_len(len));
        }
    }
}
