//! Puts another database's pages in the place of an empty one's, writing each of them once.
//!
//! SQLite ignores whatever lies past the database's last page, so nearly all of the new pages go
//! straight to their places in the file while readers still see the old state. When they are
//! synced, one commit in the write-ahead log replaces the first few pages and sets the new length.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rusqlite::Connection;

use super::commit::{RawCommit, check_fit};
use super::hold::Hold;
use super::journal::Folder;
use super::saved_checksums;
use crate::file::copy::WriteBehind;
use crate::file::mapped::Mapped;
use crate::{Error, Result};

/// The kernel caches a file in units as large as the writes that made it, and from then on counts
/// a whole unit as dirty when one page changes.
const WRITE_BYTES: usize = 4096;

pub struct DirectInstall {
    main: Mapped,
    hold: Hold,
    /// The new pages whose places the old ones take up.
    head: Vec<u8>,
    head_len: usize,
    len: u64,
    /// The start of a page whose end has not come.
    partial: Vec<u8>,
    behind: WriteBehind,
    /// The file's length before, until the direct install has taken.
    found_len: Option<u64>,
    saved_checksums: PathBuf,
    _end_in_use: Arc<()>,
}

impl DirectInstall {
    /// Call it on the writer's thread, between transactions.
    pub fn begin(writer: &Connection, path: &Path, end_in_use: Arc<()>) -> Result<Self> {
        let (hold, main) = (Hold::begin(writer, path)?, Mapped::open(path)?);
        if main.has_failed_to_sync() {
            // No graft can be committed until the file has been opened and repaired again.
            return Err(Error::Storage("a sync failed during the last snapshot".into()));
        }
        let head_len = hold.pages as usize * hold.page_size;
        Ok(Self {
            found_len: Some(
                main.file().metadata()?.len().max(u64::from(hold.pages) * hold.page_size as u64),
            ),
            main,
            hold,
            head: Vec::new(),
            head_len,
            len: 0,
            partial: Vec::new(),
            behind: WriteBehind::default(),
            saved_checksums: Folder::of(path).saved_checksums(),
            _end_in_use: end_in_use,
        })
    }

    /// Takes the new database's next bytes.
    pub fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (head, mut rest) = bytes.split_at(bytes.len().min(self.head_len - self.head.len()));
        self.head.extend_from_slice(head);
        self.len += head.len() as u64;
        self.note_checksums(rest);
        while let Some(part) = rest.split_off(..self.next_write().min(rest.len()))
            && !part.is_empty()
        {
            self.main.file().write_all_at(part, self.len)?;
            self.len += part.len() as u64;
        }
        self.main.synced(self.behind.follow(self.main.file(), self.len))
    }

    /// These bytes are about to go into the file.
    fn note_checksums(&mut self, mut bytes: &[u8]) {
        let size = self.hold.page_size;
        for page in (self.len / size as u64) as u32 + 1.. {
            let wanted = size - self.partial.len();
            self.partial.extend(bytes.split_off(..wanted.min(bytes.len())).unwrap_or_default());
            if self.partial.len() < size {
                break;
            }
            self.main.checksums().on_direct_install(page, &self.partial);
            self.partial.clear();
        }
    }

    fn next_write(&self) -> usize {
        WRITE_BYTES - self.len as usize % WRITE_BYTES
    }

    /// Waits for the disk, which is better done off the writer's thread.
    pub fn sync(&self) -> io::Result<()> {
        self.main.sync()?;
        // No journal will name these pages.
        let pages = (self.len / self.hold.page_size as u64) as u32;
        saved_checksums::save(&self.saved_checksums, &self.main.checksums().of_file(pages));
        Ok(())
    }

    /// Why it cannot be committed, if it cannot. Nothing has been harmed.
    pub fn check(&self) -> Result<()> {
        let refuse = |why: &str| Err(Error::Storage(why.into()));
        if self.main.checksums().committed_frames() != self.hold.frames {
            return refuse("the file was written to while the snapshot travelled");
        }
        if self.len == 0 || !self.len.is_multiple_of(self.hold.page_size as u64) {
            return refuse("the donor's file does not end with a whole page");
        }
        check_fit(&self.hold, &self.head)
    }

    /// Readers see the new state once it is durable. Gives the frames that the log then has.
    pub fn commit(mut self, path: &Path) -> Result<u32> {
        self.main.sync()?;
        let lock = crate::file::connect_unsynced(path)?;
        let (mut commit, size) = (RawCommit::begin(&self.hold, &lock)?, self.hold.page_size);
        for (page, bytes) in (1..).zip(self.head.chunks(size)).skip(1) {
            commit.add(page, bytes)?;
        }
        // From here on a crash may find the commit, so the pages must stay.
        self.found_len = None;
        commit.finish(&self.head[..size], (self.len / size as u64) as u32)
    }
}

impl Drop for DirectInstall {
    fn drop(&mut self) {
        if let Some(len) = self.found_len.filter(|len| self.len > *len) {
            // If it fails, a later checkpoint does it.
            let _ = self.main.shrink(len as usize, || self.main.file().set_len(len));
        }
    }
}
