//! The write-ahead log's index, and the lock under which commits are added to it.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

pub(super) use meshrow_pages::wal::index::{HEADER_BYTES, Index, frames_shown, unusable_header};

use crate::file::BUSY_WAIT;
use crate::file::mapped::Mapped;
use crate::{Error, Result};

/// SQLite's write lock, borrowed from the [lockout](super::Lockout). A reader that finds the index's header
/// half written takes it to build the index again.
pub(super) type WriteLock = Borrowed<0>;

/// The lock with this number.
pub(super) struct Borrowed<const LOCK: usize>(Mapped);

impl Borrowed<1> {
    /// `None` if it is in use, or is not the lockout's to lend.
    pub fn checkpoint_lock(main: &Mapped) -> Option<Self> {
        let is_free =
            main.locks().lends.load(SeqCst) && !main.locks().borrowed[1].swap(true, SeqCst);
        is_free.then(|| Self(main.clone()))
    }
}

impl WriteLock {
    pub fn take(main: &Mapped) -> Result<Self> {
        let mut since = None;
        while main.locks().borrowed[0].swap(true, SeqCst) {
            if since.get_or_insert_with(Instant::now).elapsed() > BUSY_WAIT {
                return Err(Error::Storage("database is locked".into()));
            }
            std::thread::sleep(Duration::from_micros(50));
        }
        Ok(Self(main.clone()))
    }
}

impl<const LOCK: usize> Drop for Borrowed<LOCK> {
    fn drop(&mut self) {
        self.0.locks().borrowed[LOCK].store(false, SeqCst);
    }
}
