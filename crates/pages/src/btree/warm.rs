//! Guesses of where keys are, and prefetching.
//!
//! A guess only chooses which cell a search tries first. So a wrong one costs time and nothing else.

use std::hash::{BuildHasher, Hasher};

use super::Tree;
use super::page::Page;
use super::search::{Key, UNKNOWN};
use crate::{Pages, ValueRef};

/// How many keys go down together.
pub(crate) const WINDOW: usize = 32;
/// How many keys ahead a whole page is fetched.
const AHEAD: usize = 3;
const CACHE_LINE: usize = 64;
const LEAST_PAGE: usize = 512;
/// More of a large page would cost more than the misses that it saves.
const MOST_FETCHED: usize = 4096;

/// The cell to try in each page from the root down.
pub(super) type Guess = [u16; 12];

pub(crate) struct Guesses {
    /// By a hash of the root, where the last search of a tree went.
    last: Box<[Guess; 64]>,
    /// Each key of the last window, as its hash.
    hashes: [u32; WINDOW],
    warmed: [Guess; WINDOW],
    /// The last search's hash and its place in `last`, and where in the window to keep the next.
    latest: (u32, usize),
    next: usize,
}

impl Default for Guesses {
    fn default() -> Self {
        let (last, warmed) = (Box::new([[UNKNOWN; _]; _]), [[UNKNOWN; _]; _]);
        Self { last, hashes: [0; _], warmed, latest: (0, 0), next: 0 }
    }
}

impl Guesses {
    /// The search should leave there the cells that it took.
    pub(super) fn of(&mut self, tree: &Tree, key: &[ValueRef<'_>]) -> &mut Guess {
        self.latest = (hash(tree, key), tree.root as usize % 61);
        let (hash, last) = (self.latest.0, &mut self.last[self.latest.1]);
        if let Some(at) = self.hashes.iter().position(|it| *it == hash) {
            *last = self.warmed[at];
        }
        last
    }

    /// Puts the key of the last search into the window, with the way that it went.
    pub fn keep_latest(&mut self) {
        (self.hashes[self.next], self.warmed[self.next]) =
            (self.latest.0, self.last[self.latest.1]);
        self.next = (self.next + 1) % WINDOW;
    }

    /// Takes a [`WINDOW`] of keys down their trees a level at a time, so that their cache misses overlap.
    pub fn warm<'a>(
        &mut self,
        pages: &impl Pages,
        keys: impl Iterator<Item = (&'a Tree, &'a [ValueRef<'a>])>,
    ) {
        let (mut going, mut count) = ([(0, Key::Rowid(0), 0); WINDOW], 0);
        for (tree, values) in keys.take(WINDOW) {
            let Ok(key) = Key::new(tree, values) else { continue };
            (self.hashes[count], self.warmed[count]) = (hash(tree, values), [UNKNOWN; _]);
            going[count] = (count, key, tree.root);
            count += 1;
        }
        let mut found = [None; WINDOW];
        for depth in 0..self.warmed[0].len() {
            let found = &mut found[..std::mem::take(&mut count)];
            let mut peeked = (0, None);
            for (bytes, (.., number)) in found.iter_mut().zip(&going) {
                if std::mem::replace(&mut peeked.0, *number) != *number {
                    peeked.1 = pages.peek(*number).inspect(|bytes| prefetch(&bytes[..1]));
                }
                *bytes = peeked.1;
            }
            let (mut fetched, mut last) = (0, (0, UNKNOWN));
            for turn in 0..found.len() + AHEAD {
                if let Some(Some(bytes)) = found.get(turn)
                    && std::mem::replace(&mut fetched, going[turn].2) != fetched
                {
                    let parts = bytes[..bytes.len().min(MOST_FETCHED)].as_chunks::<LEAST_PAGE>().0;
                    parts.iter().for_each(|part| prefetch(part));
                }
                let Some(turn) = turn.checked_sub(AHEAD) else { continue };
                let (at, key, number) = going[turn];
                let page = found[turn].and_then(|it| Page::new(it, key.kind(), number).ok());
                let Some(page) = page.filter(|page| !page.format.is_leaf) else { continue };
                let guess = if last.0 == number { last.1 } else { UNKNOWN };
                let Some(place) = key.search(&page, guess) else { continue };
                last = (number, place.cell as u16);
                self.warmed[at][depth] = last.1;
                if let Some(child @ 1..) = place.child(&page) {
                    pages.expect(child);
                    going[count] = (at, key, child);
                    count += 1;
                }
            }
        }
    }
}

fn hash(tree: &Tree, key: &[ValueRef<'_>]) -> u32 {
    let mut hasher = foldhash::fast::FixedState::with_seed(tree.root.into()).build_hasher();
    for value in key {
        match *value {
            ValueRef::Null => {}
            ValueRef::Integer(number) => hasher.write_i64(number),
            ValueRef::Real(number) => hasher.write_u64(number.to_bits()),
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => hasher.write(bytes),
        }
    }
    hasher.finish() as u32
}

#[inline(always)]
#[allow(unsafe_code)]
fn prefetch(bytes: &[u8]) {
    for _line in bytes.chunks(CACHE_LINE) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 processor has the instruction, and it cannot fault.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(_line.as_ptr().cast());
        }
    }
}
