//! SQLite's rollback journal, by which it undoes a statement or returns to a savepoint.
//!
//! Earlier steps of a batch are undone only together with it, so their part is dropped. That keeps the
//! journal in the processor's cache. What one step adds beyond a bound goes to a scratch file.

use std::io;
use std::path::Path;
use std::sync::Arc;

use super::Shared;
use crate::budget::ScratchFile;
use crate::file::virtual_file::VirtualFile;

const MEMORY_BYTES: usize = 16 << 20;
const KEPT_BYTES: usize = 1 << 20;

pub(super) struct Journal {
    pager: Shared,
    dir: Arc<Path>,
    /// The bytes from `start` on.
    end: Vec<u8>,
    start: u64,
    /// Has those before, from `dropped` on.
    file: Option<ScratchFile>,
    dropped: u64,
    /// The last write found no room, and so may have left a part of its record.
    has_failed: bool,
}

impl Journal {
    pub fn new(pager: Shared, dir: Arc<Path>) -> Self {
        let end = std::mem::take(&mut pager.lock().sql.spare);
        Self { pager, dir, end, start: 0, file: None, dropped: 0, has_failed: false }
    }

    fn push_out(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(ScratchFile::for_sql(&self.dir)?),
        };
        file.write_all_at(&self.end, self.start - self.dropped)?;
        self.empty_memory();
        Ok(())
    }

    fn empty_memory(&mut self) {
        self.pager.lock().sql.is_past_undoing = true;
        self.start = self.len();
        self.end.clear();
    }

    fn read_old(&self, at: u64, out: &mut [u8]) -> io::Result<()> {
        match self.file.as_ref().zip(at.checked_sub(self.dropped)) {
            Some((file, at)) => file.read_exact_at(out, at),
            None => Err(io::Error::other("too much has changed to undo a part of it")),
        }
    }
}

impl VirtualFile for Journal {
    fn len(&self) -> u64 {
        self.start + self.end.len() as u64
    }

    fn read(&mut self, at: u64, out: &mut [u8]) -> io::Result<()> {
        if at == 0 && self.start > 0 {
            // Only a whole rollback reads the header. Without one it does nothing, and the batch goes.
            out.fill(0);
            return Ok(());
        }
        let (old, new) = out.split_at_mut(out.len().min(self.start.saturating_sub(at) as usize));
        new.copy_from_slice(&self.end[at.saturating_sub(self.start) as usize..][..new.len()]);
        if old.is_empty() { Ok(()) } else { self.read_old(at, old) }
    }

    fn write(&mut self, at: u64, bytes: &[u8]) -> io::Result<()> {
        if std::mem::take(&mut self.has_failed) && at >= self.start {
            // SQLite puts its next record in that one's place.
            self.end.truncate((at - self.start) as usize);
        }
        if std::mem::take(&mut self.pager.lock().sql.may_forget) && at > 0 {
            self.empty_memory();
            (self.file, self.dropped) = (None, self.start);
        }
        if self.end.len() + bytes.len() > MEMORY_BYTES {
            let pushed = self.push_out().inspect_err(|_| self.has_failed = true);
            pushed.map_err(|error| io::Error::new(io::ErrorKind::StorageFull, error))?;
        }
        // A journal that is never synced is only appended to.
        if at < self.len() {
            return Err(io::Error::other("SQLite rewrote its journal"));
        }
        self.end.resize((at - self.start) as usize, 0);
        self.end.extend_from_slice(bytes);
        Ok(())
    }

    fn truncate(&mut self, _: u64) {
        self.end.clear();
        (self.start, self.file, self.dropped) = (0, None, 0);
    }
}

impl Drop for Journal {
    fn drop(&mut self) {
        if self.end.capacity() <= KEPT_BYTES {
            self.end.clear();
            self.pager.lock().sql.spare = std::mem::take(&mut self.end);
        }
    }
}
