//! Lets the node's reads share SQLite's read locks with no system call and no mutex.
//!
//! SQLite takes and drops a lock in the kernel for each read, under a mutex that all reads need.
//! Here the process keeps that lock between reads, which only count themselves in and out. It lets
//! go when a connection wants the lock for itself, as a checkpoint does.
//!
//! The kept lock belongs to a descriptor, so the kernel holds it against this process's SQLite as
//! it does against other programs. Those cannot ask for it, so it is kept only behind the
//! [lockout](crate::durable::Lockout), where they have no checkpoint to make.

use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use crate::durable::set_lock;

/// SQLite's read locks, and the byte of the log's index that stands for the first.
const SLOTS: Range<usize> = 0..5;
const FIRST_BYTE: usize = 123;

/// A slot's states. From `KEPT` up they also count its reads.
const FREE: u32 = 0;
const CHANGING: u32 = 1;
const KEPT: u32 = 2;

#[derive(Default)]
pub struct ReadLocks {
    slots: [AtomicU32; SLOTS.end],
    index: OnceLock<Arc<File>>,
    is_on: AtomicBool,
}

impl ReadLocks {
    /// It stays off for an index that has replaced the first, on which reads may still count.
    pub fn turn_on(&self, index: &Arc<File>) {
        self.is_on.store(Arc::ptr_eq(self.index.get_or_init(|| index.clone()), index), SeqCst);
    }

    /// Each lock goes with its last read.
    pub fn turn_off(&self) {
        self.is_on.store(false, SeqCst);
        SLOTS.for_each(|slot| _ = self.let_go(slot));
    }

    /// Counts a read in, if the lock is being kept.
    pub fn join(&self, slot: usize) -> bool {
        let one_more = |state| (state >= KEPT).then_some(state + 1);
        self.is_on.load(SeqCst) && self.slots[slot].fetch_update(SeqCst, SeqCst, one_more).is_ok()
    }

    pub fn leave(&self, slot: usize) {
        self.slots[slot].fetch_sub(1, SeqCst);
        self.let_go_if_off(slot);
    }

    /// Keeps a lock that the caller holds through SQLite, for the reads to come.
    pub fn keep(&self, slot: usize) {
        if self.is_on.load(SeqCst) && self.begin_change(slot, FREE) {
            let is_kept = self.lock(slot, libc::F_RDLCK);
            self.slots[slot].store(if is_kept { KEPT } else { FREE }, SeqCst);
            self.let_go_if_off(slot);
        }
    }

    /// Lets go of the lock unless a read uses it, and says whether it is free.
    pub fn let_go(&self, slot: usize) -> bool {
        if self.begin_change(slot, KEPT) {
            let is_free = self.lock(slot, libc::F_UNLCK);
            self.slots[slot].store(if is_free { FREE } else { KEPT }, SeqCst);
        }
        self.slots[slot].load(SeqCst) == FREE
    }

    fn let_go_if_off(&self, slot: usize) {
        if !self.is_on.load(SeqCst) {
            self.let_go(slot);
        }
    }

    fn begin_change(&self, slot: usize, from: u32) -> bool {
        self.slots[slot].compare_exchange(from, CHANGING, SeqCst, SeqCst).is_ok()
    }

    fn lock(&self, slot: usize, kind: impl Into<i32>) -> bool {
        self.index.get().is_some_and(|index| set_lock(index, kind, (FIRST_BYTE + slot, 1)).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernel_holds_a_lock_for_as_long_as_a_read_counts_on_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (locks, other) = (ReadLocks::default(), file.reopen().unwrap());
        let is_locked = || {
            let is_locked = set_lock(&other, libc::F_WRLCK, (FIRST_BYTE + 2, 1)).is_err();
            set_lock(&other, libc::F_UNLCK, (0, 0)).map(|()| is_locked).unwrap()
        };
        locks.keep(2);
        assert!(!locks.join(2) && !is_locked());
        locks.turn_on(&Arc::new(file.reopen().unwrap()));
        locks.keep(2);
        assert!(locks.join(2) && !locks.join(1) && !locks.let_go(2) && is_locked());
        locks.leave(2);
        assert!(is_locked() && locks.let_go(2) && !is_locked() && !locks.join(2));

        locks.keep(2);
        assert!(locks.join(2));
        locks.turn_off();
        assert!(is_locked() && !locks.join(2));
        locks.leave(2);
        assert!(!is_locked());

        locks.turn_on(&Arc::new(file.reopen().unwrap()));
        locks.keep(2);
        assert!(!locks.join(2) && !is_locked());
    }
}
