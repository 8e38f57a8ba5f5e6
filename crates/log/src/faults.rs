//! Disk faults on demand, for tests. A node's configuration cannot reach them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};

use parking_lot::{Condvar, Mutex};

/// Switches that make a log's writes and syncs fail. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Faults(Arc<Switches>);

#[derive(Debug, Default)]
struct Switches {
    full: AtomicBool,
    failing_syncs: AtomicU32,
    /// While syncs are held, how many more may pass.
    permits: Mutex<Option<u32>>,
    permitted: Condvar,
    held_syncs: AtomicU32,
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

    /// Makes all syncs wait but the next `count`, or with `None` none.
    pub fn permit_syncs(&self, count: Option<u32>) {
        *self.0.permits.lock() = count;
        self.0.permitted.notify_all();
    }

    /// Whether a sync is waiting for that.
    pub fn is_holding_sync(&self) -> bool {
        let permits = self.0.permits.lock();
        *permits == Some(0) && self.0.held_syncs.load(SeqCst) > 0
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.full.load(SeqCst)
    }

    pub(crate) fn before_sync(&self) -> io::Result<()> {
        let mut permits = self.0.permits.lock();
        self.0.held_syncs.fetch_add(1, SeqCst);
        self.0.permitted.wait_while(&mut permits, |left| *left == Some(0));
        self.0.held_syncs.fetch_sub(1, SeqCst);
        permits.iter_mut().for_each(|left| *left -= 1);
        match self.0.failing_syncs.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)) {
            Ok(_) => Err(io::Error::other("injected sync failure")),
            Err(_) => Ok(()),
        }
    }
}
