//! An array that grows while other threads read it.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};

/// The first part has this power of two of entries, and each further part is twice as long as the last.
const FIRST_BITS: u32 = 12;

#[derive(Default)]
pub(super) struct Number(AtomicU32);

impl Number {
    pub fn get(&self) -> u32 {
        self.0.load(Acquire)
    }

    pub fn set(&self, value: u32) {
        self.0.store(value, Release);
    }

    /// Memory that was never written takes no room, and this keeps it so.
    pub fn clear(&self) {
        if self.get() != 0 {
            self.set(0);
        }
    }
}

#[derive(Default)]
pub(super) struct Table<T = Number> {
    parts: [OnceLock<Box<[T]>>; 21],
    /// Stands for the entries that nobody has asked to change.
    blank: T,
}

fn place(index: u32) -> (usize, usize) {
    let at = index as usize + (1 << FIRST_BITS);
    ((at.ilog2() - FIRST_BITS) as usize, at - (1 << at.ilog2()))
}

impl<T: Default> Table<T> {
    /// An entry to read.
    pub fn at(&self, index: u32) -> &T {
        let (part, at) = place(index);
        self.parts[part].get().map_or(&self.blank, |part| &part[at])
    }

    /// An entry to change.
    pub fn make(&self, index: u32) -> &T {
        let (part, at) = place(index);
        let blanks = || (0..1u64 << FIRST_BITS << part).map(|_| T::default()).collect();
        &self.parts[part].get_or_init(blanks)[at]
    }

    /// All that may have been changed, from this one on.
    pub fn from(&self, index: u32) -> impl Iterator<Item = &T> {
        let (part, at) = place(index);
        let first = self.parts[part].get().into_iter().flat_map(move |part| &part[at..]);
        first.chain(self.parts[part + 1..].iter().filter_map(OnceLock::get).flatten())
    }
}

impl Table {
    pub fn get(&self, index: u32) -> u32 {
        self.at(index).get()
    }

    pub fn set(&self, index: u32, value: u32) {
        self.make(index).set(value);
    }
}
