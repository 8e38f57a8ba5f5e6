//! The pager as SQLite's database file.
//!
//! At the start of each transaction SQLite compares the first page's count of changes with the one
//! that it last saw, and drops its cache if they differ. That is how it learns of direct edits.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rusqlite::Connection;

use super::journal::Journal;
use super::{Pager, Shared, State};
use crate::Result;
use crate::file::virtual_file::{self, Event, Lent, VirtualFile};
use crate::integrity::imprint;

/// What the pager knows of its connection.
#[derive(Default)]
pub(super) struct Session {
    /// Pages have changed behind its cache.
    pub is_stale: bool,
    is_reading: bool,
    /// It has begun to write, and not committed.
    is_writing: bool,
    /// The last page that it has written, which the first page may not count yet.
    last_written: u32,
    /// A rollback of its transaction would lose earlier work of the batch, or cannot be done.
    pub is_past_undoing: bool,
    /// No savepoint or statement needs what the journal has so far.
    pub may_forget: bool,
    /// The journal's memory, between transactions.
    pub spare: Vec<u8>,
}

struct File {
    pager: Shared,
    dir: Arc<Path>,
}

/// The pager's only connection. Temporary files go beside `path`.
pub fn connect(pager: &Shared, path: &Path) -> Result<Connection> {
    let dir = path.parent().unwrap_or(Path::new(".")).into();
    let conn = virtual_file::connect(path, File { pager: pager.clone(), dir })?;
    // Any size makes SQLite ask to borrow pages.
    conn.execute_batch("PRAGMA mmap_size = 1; PRAGMA synchronous = OFF")?;
    Ok(conn)
}

impl Pager {
    /// Says whether pages may now change without SQLite, and if so has it drop its cache.
    pub fn take_from_sql(&mut self) -> bool {
        let is_free = self.is_in_batch() && !self.sql.is_reading;
        self.sql.is_stale |= is_free;
        is_free
    }

    /// The transaction that SQLite has begun will hold several steps of the batch.
    pub fn expect_commit(&mut self) {
        self.sql.is_past_undoing = true;
    }

    /// No statement is running and no savepoint is open, so the journal can use its memory again.
    pub fn forget_undo(&mut self) {
        self.sql.may_forget = true;
    }

    /// An edit has failed halfway.
    pub fn tear(&mut self) {
        (self.is_torn, self.has_changes) = (true, true);
    }

    fn end_sql(&mut self) {
        let is_past_undoing = std::mem::take(&mut self.sql.is_past_undoing);
        if std::mem::take(&mut self.sql.is_writing) {
            self.sql.is_stale = true;
            self.is_torn |= is_past_undoing;
        }
        (self.sql.is_reading, self.sql.last_written) = (false, 0);
        if !self.is_in_batch() {
            self.roll_back();
        }
    }
}

impl VirtualFile for File {
    fn len(&self) -> u64 {
        let pager = self.pager.lock();
        u64::from(imprint::pages(&pager.first).max(pager.sql.last_written)) * pager.size as u64
    }

    fn read(&mut self, at: u64, mut out: &mut [u8]) -> io::Result<()> {
        let pager = &mut *self.pager.lock();
        pager.keep_small()?;
        let (mut page, mut skip) = ((at / pager.size as u64) as u32 + 1, at as usize % pager.size);
        // Until it has seen the header, SQLite guesses the size of a page.
        while let Some(part) = out.split_off_mut(..out.len().min(pager.size - skip))
            && !part.is_empty()
        {
            part.copy_from_slice(&pager.page(page)?[skip..][..part.len()]);
            (page, skip) = (page + 1, 0);
        }
        Ok(())
    }

    fn write(&mut self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let pager = &mut *self.pager.lock();
        if bytes.len() != pager.size || pager.state == State::Idle {
            return Err(io::Error::other("SQLite wrote part of a page, or without its lock"));
        }
        let page = (at / pager.size as u64) as u32 + 1;
        pager.sql.last_written = pager.sql.last_written.max(page);
        if page == 1 {
            pager.set_first(bytes);
            pager.has_changes = true;
            return Ok(());
        }
        pager.page_mut(page, false).map(|it| it.copy_from_slice(bytes))
    }

    fn truncate(&mut self, len: u64) {
        let pager = &mut *self.pager.lock();
        pager.sql.last_written = (len / pager.size as u64) as u32;
    }

    fn journal(&self) -> Option<Box<dyn VirtualFile>> {
        Some(Box::new(Journal::new(self.pager.clone(), self.dir.clone())))
    }

    fn lend(&mut self, at: u64, len: usize) -> Option<Lent> {
        let pager = &mut *self.pager.lock();
        // A write between batches may start the write-ahead log over under its own read.
        if !pager.is_in_batch() || len != pager.size || at == 0 {
            return None;
        }
        pager.keep_small().ok()?;
        let bytes = pager.desk.lent(&*pager.base, (at / len as u64) as u32 + 1).ok()??;
        // SAFETY: the base keeps the page until the batch ends, which is after SQLite's transaction.
        Some(unsafe { Lent::new(bytes) })
    }

    fn on(&mut self, event: Event) -> io::Result<()> {
        let pager = &mut *self.pager.lock();
        match event {
            Event::BeginsToRead => {
                pager.refresh()?;
                if std::mem::take(&mut pager.sql.is_stale) {
                    let changes = imprint::changes(&pager.first).wrapping_add(1);
                    imprint::set_changes(&mut pager.first, changes);
                }
                pager.sql.is_reading = true;
            }
            Event::BeginsToWrite => {
                if pager.state == State::Idle {
                    pager.enter(State::Alone)?;
                }
                pager.sql.is_writing = true;
            }
            Event::Committed => {
                (pager.sql.is_writing, pager.sql.is_past_undoing) = (false, false);
                if pager.state == State::Alone {
                    pager.commit()?;
                }
            }
            Event::Ended => pager.end_sql(),
        }
        Ok(())
    }
}
