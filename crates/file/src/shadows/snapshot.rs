//! The file's pages as one open read sees them.
//!
//! SQLite has no call for this, so a page is looked up in the write-ahead log's index just as a
//! reader would (<https://sqlite.org/walformat.html>). The open read's lock keeps it in place.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::io;
use std::path::Path;
use std::ptr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicU16, AtomicU32};

use rusqlite::ffi::{self, sqlite3_file};
use rusqlite::{Connection, OpenFlags};

use crate::Result;
use crate::durable::drain::{Drain, Lease, ReadKind};
use crate::file::vfs;
use crate::integrity::imprint;

const FILE_HEADER: usize = 100;
const LOG_HEADER: u64 = 32;
const FRAME_HEADER: u64 = 24;
/// The index comes in blocks: a page number for each frame, and then a hash table of them.
const BLOCK_FRAMES: u32 = 4096;
const BLOCK_SLOTS: u32 = 8192;
const BLOCK_BYTES: c_int = 32 << 10;
/// The index's header takes the place of the first block's first page numbers.
const HEADER_WORDS: u32 = 34;
/// The header begins with two copies of what the last commit left.
const COMMIT_WORDS: usize = 12;
const LAST_FRAME_WORD: usize = 4;
const CHECKPOINTED_WORD: usize = 24;

#[repr(C)]
struct Block {
    pages: [AtomicU32; BLOCK_FRAMES as usize],
    slots: [AtomicU16; BLOCK_SLOTS as usize],
}

pub struct Snapshot {
    conn: Connection,
    drain: Arc<Drain>,
    lease: Option<Lease>,
    /// For the next read.
    reserved: Option<Lease>,
    pub page_bytes: u64,
    pub pages: u32,
    /// The frames that this read sees, and that are not in the database file yet, counted from 1.
    first_frame: u32,
    last_frame: u32,
}

impl Snapshot {
    /// It has no pages until [`begin`](Self::begin).
    pub fn open(path: &Path) -> Result<Self> {
        let conn = vfs::connect(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        let page_bytes = number(&conn, "PRAGMA page_size")?.into();
        Ok(Self {
            conn,
            drain: Drain::of(path),
            lease: None,
            reserved: None,
            page_bytes,
            pages: 0,
            first_frame: 1,
            last_frame: 0,
        })
    }

    /// Moves to the latest commit, and gives SQLite's number for its schema.
    pub fn begin(&mut self) -> Result<u32> {
        // This also opens the log, if the connection has not read yet.
        number(&self.conn, "PRAGMA schema_version")?;
        loop {
            self.reserve()?;
            self.lease = self.reserved.take();
            let before = self.commit_words()?;
            self.conn.prepare_cached("BEGIN")?.execute([])?;
            let schema = number(&self.conn, "PRAGMA schema_version")?;
            // If all is checkpointed by now, the read may hold no lock on the log, and needs none.
            let checkpointed = self.block(0)?.pages[CHECKPOINTED_WORD].load(Acquire);
            let whole = before[..COMMIT_WORDS] == before[COMMIT_WORDS..];
            if whole && self.commit_words()? == before {
                (self.first_frame, self.last_frame) = (checkpointed + 1, before[LAST_FRAME_WORD]);
                self.pages = self.count_pages()?;
                return Ok(schema);
            }
        }
    }

    /// To ask SQLite would have it parse the whole schema, which this connection has no other use for.
    fn count_pages(&self) -> Result<u32> {
        let mut header = [0; FILE_HEADER];
        let stated =
            self.read(1, 0, &mut header).ok().and_then(|()| imprint::believed_pages(&header));
        stated.map_or_else(|| number(&self.conn, "PRAGMA page_count"), Ok)
    }

    /// Ends the read, and waits until the next may begin.
    pub fn reserve(&mut self) -> Result<()> {
        self.end()?;
        self.reserved.get_or_insert_with(|| self.drain.lease(ReadKind::Firm));
        Ok(())
    }

    /// Lets the log start over.
    pub fn end(&mut self) -> Result<()> {
        self.pages = 0;
        if !self.conn.is_autocommit() {
            self.conn.prepare_cached("ROLLBACK")?.execute([])?;
        }
        self.lease = None;
        Ok(())
    }

    /// Fills `out` from `offset` in a page, which is counted from 1 and at most `pages`.
    pub fn read(&self, page: u32, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let (which, start) = match self.frame_of(page)? {
            Some(frame) => {
                let before = u64::from(frame - 1) * (FRAME_HEADER + self.page_bytes);
                (ffi::SQLITE_FCNTL_JOURNAL_POINTER, LOG_HEADER + before + FRAME_HEADER)
            }
            None => (ffi::SQLITE_FCNTL_FILE_POINTER, u64::from(page - 1) * self.page_bytes),
        };
        let (file, methods) = self.file(which)?;
        let (len, at) = (out.len() as c_int, (start + offset) as i64);
        // SAFETY: the file is open, and `out` has room for `len` bytes.
        match methods.xRead.map(|read| unsafe { read(file, out.as_mut_ptr().cast(), len, at) }) {
            // SQLite too takes the zeros that a short read leaves.
            Some(ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ) => Ok(()),
            _ => Err(io::Error::other(format!("cannot read page {page}"))),
        }
    }

    /// The last frame that this read sees of the page. The writer may be adding later ones.
    fn frame_of(&self, page: u32) -> io::Result<Option<u32>> {
        if self.first_frame > self.last_frame {
            return Ok(None);
        }
        let block_of = |frame: u32| (frame + HEADER_WORDS - 1) / BLOCK_FRAMES;
        for number in (block_of(self.first_frame)..=block_of(self.last_frame)).rev() {
            let block = self.block(number)?;
            let (skipped, earlier) = match number {
                0 => (HEADER_WORDS, 0),
                _ => (0, number * BLOCK_FRAMES - HEADER_WORDS),
            };
            let slots = (0..BLOCK_SLOTS).map(|step| page.wrapping_mul(383).wrapping_add(step));
            let entries = slots.map(|at| block.slots[(at % BLOCK_SLOTS) as usize].load(Relaxed));
            let is_wanted = |entry: &u32| {
                let listed = block.pages.get((skipped + entry - 1) as usize);
                (self.first_frame..=self.last_frame).contains(&(earlier + entry))
                    && listed.is_some_and(|listed| listed.load(Relaxed) == page)
            };
            let found = entries.map(u32::from).take_while(|&it| it != 0).filter(is_wanted).max();
            if let Some(entry) = found {
                return Ok(Some(earlier + entry));
            }
        }
        Ok(None)
    }

    fn commit_words(&self) -> io::Result<[u32; 2 * COMMIT_WORDS]> {
        let header = &self.block(0)?.pages;
        Ok(std::array::from_fn(|at| header[at].load(Acquire)))
    }

    fn block(&self, number: u32) -> io::Result<&Block> {
        let (file, methods) = self.file(ffi::SQLITE_FCNTL_FILE_POINTER)?;
        let mut start: *mut c_void = ptr::null_mut();
        // SAFETY: the file is open. A block stays mapped until its connection is closed.
        let block = unsafe {
            let code =
                methods.xShmMap.map(|map| map(file, number as _, BLOCK_BYTES, 0, &mut start));
            start.cast::<Block>().as_ref().filter(|_| code == Some(ffi::SQLITE_OK))
        };
        block.ok_or_else(|| io::Error::other("cannot map the write-ahead log's index"))
    }

    fn file(&self, which: c_int) -> io::Result<(*mut sqlite3_file, &ffi::sqlite3_io_methods)> {
        let file = file_of(&self.conn, which);
        // SAFETY: a connection's file and its methods last as long as it does.
        let methods = unsafe { file.as_ref().and_then(|file| file.pMethods.as_ref()) };
        Ok((file, methods.ok_or_else(|| io::Error::other("the database is not open"))?))
    }
}

/// A connection's database file or its log, or null.
pub(crate) fn file_of(conn: &Connection, which: c_int) -> *mut sqlite3_file {
    let mut file: *mut sqlite3_file = ptr::null_mut();
    // SAFETY: both requests write one pointer.
    unsafe { ffi::sqlite3_file_control(conn.handle(), ptr::null(), which, (&raw mut file).cast()) };
    file
}

pub fn number(conn: &Connection, sql: &str) -> Result<u32> {
    Ok(conn.prepare_cached(sql)?.query_row([], |row| row.get(0))?)
}
