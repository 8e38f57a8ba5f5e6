//! Disk faults on demand, for tests. A node's configuration cannot reach them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

/// Switches that make a log's writes and syncs fail. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Faults(Arc<Switches>);

#[derive(Debug, Default)]
struct Switches {
    full: AtomicBool,
    failing_syncs: AtomicU32,
}

impl Faults {
    /// While set, each write stops half way, as on a full disk.
    pub fn fill_disk(&self, full: bool) {
        self.0.full.store(full, SeqCst);
    }

    /// Makes the next `count` syncs fail.
    pub fn fail_syncs(&self, count: u32) {
        self.0.failing_syncs.store(count, SeqCst);
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.full.load(SeqCst)
    }

    pub(crate) fn before_sync(&self) -> io::Result<()> {
        match self.0.failing_syncs.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)) {
            Ok(_) => Err(io::Error::other("injected sync failure")),
            Err(_) => Ok(()),
        }
    }
}
