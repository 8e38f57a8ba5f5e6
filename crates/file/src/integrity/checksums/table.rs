//! An array that grows while other threads read it.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};

/// The first parts have this power of two of entries.
const FIRST_BITS: u32 = 12;
/// After this many parts, they become twice as long. So little of a large table is unused.
const ALIKE: usize = 8;
const PARTS: usize = 18 * ALIKE;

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

pub(super) struct Table<T = Number> {
    parts: [OnceLock<Box<[T]>>; PARTS],
    /// Stands for the entries that nobody has asked to change.
    blank: T,
}

impl<T: Default> Default for Table<T> {
    fn default() -> Self {
        Self { parts: [const { OnceLock::new() }; PARTS], blank: T::default() }
    }
}

fn place(index: u32) -> (usize, usize) {
    let at = index as usize + (ALIKE << FIRST_BITS);
    let bits = at.ilog2() - ALIKE.ilog2();
    ((bits - FIRST_BITS) as usize * ALIKE + (at >> bits) % ALIKE, at % (1 << bits))
}

fn len_of(part: usize) -> usize {
    1 << FIRST_BITS << (part / ALIKE)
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
        let blanks = || (0..len_of(part)).map(|_| T::default()).collect();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_follow_each_other_up_to_the_last_index() {
        let mut start = 0;
        for part in 0..place(u32::MAX).0 {
            assert_eq!(place(start), (part, 0));
            start += len_of(part) as u32;
            assert_eq!(place(start - 1), (part, len_of(part) - 1));
        }
        assert!(place(u32::MAX).0 < PARTS);
    }
}
