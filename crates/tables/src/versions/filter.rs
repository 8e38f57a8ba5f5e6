//! A Bloom filter of a run's keys, which spares most lookups of keys that the run lacks.
//!
//! Most nodes seldom look anything up. So a filter is kept only in memory, and is built by the
//! lookups themselves, each of which reads a little more of the run into it. While any is in use,
//! new runs fill theirs as they are written.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use meshrow_core::rows::RowVersions;
use parking_lot::Mutex;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{Cursor, Named, Source};
use crate::Result;

/// With four bits of one word for each key, about one absent key in thirty gets through.
const KEYS_PER_WORD: u64 = 8;
/// Most entries have only updates. Where they do not, the words for all keys tell as much.
const KEYS_PER_WORD_OF_LIVES: u64 = 24;
/// Larger runs are few, and their filters would take too much memory.
const MOST_KEYS: u64 = 12 << 20;
const KEYS_PER_STEP: usize = 96;

/// Lanes share it.
pub(super) struct Filter {
    keys: Words,
    /// Those whose entries have an insert or delete.
    lives: Words,
    /// At the first key that the filter lacks, once it has any. Only its holder sets bits.
    cursor: Mutex<Option<Cursor>>,
    is_whole: AtomicBool,
}

/// An entry that is looked for in one run after another.
#[derive(Clone, Copy)]
pub(super) struct Sought<'a> {
    pub key: &'a [u8],
    hash: u64,
    needs_life: bool,
}

impl<'a> Sought<'a> {
    pub fn any(key: &'a [u8]) -> Self {
        Self { key, hash: xxh3_64(key), needs_life: false }
    }

    /// Only an entry with an insert or delete is wanted.
    pub fn life(key: &'a [u8]) -> Self {
        Self { needs_life: true, ..Self::any(key) }
    }
}

struct Words(Box<[AtomicU64]>);

impl Words {
    fn new(count: u64) -> Self {
        Self((0..=count).map(|_| AtomicU64::new(0)).collect())
    }

    fn place(&self, hash: u64) -> (&AtomicU64, u64) {
        let bits = [0, 6, 12, 18].into_iter().fold(0, |bits, at| bits | 1 << (hash >> at & 63));
        (&self.0[(((hash >> 32) * self.0.len() as u64) >> 32) as usize], bits)
    }

    fn lack(&self, hash: u64) -> bool {
        let (word, bits) = self.place(hash);
        word.load(Relaxed) & bits != bits
    }

    fn set(&self, hash: u64) {
        let (word, bits) = self.place(hash);
        word.store(word.load(Relaxed) | bits, Relaxed);
    }
}

impl Filter {
    /// For a run that does not grow any more.
    pub fn new(keys: u64) -> Option<Self> {
        (keys <= MOST_KEYS).then(|| Self {
            keys: Words::new(keys / KEYS_PER_WORD),
            lives: Words::new(keys / KEYS_PER_WORD_OF_LIVES),
            cursor: None.into(),
            is_whole: false.into(),
        })
    }

    /// For an empty run that will have up to so many keys. Each must be [added](Self::add).
    pub fn for_new_run(keys: u64) -> Option<Self> {
        Self::new(keys).map(|it| Self { is_whole: true.into(), ..it })
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole.load(Acquire)
    }

    pub fn add(&mut self, key: &[u8], versions: &[u8]) {
        self.set((xxh3_64(key), RowVersions::encodes_life(versions)));
    }

    fn set(&self, (hash, has_life): (u64, bool)) {
        self.keys.set(hash);
        if has_life {
            self.lives.set(hash);
        }
    }

    /// Whether the run is known to lack the entry. If it cannot tell yet, the filter grows.
    pub fn rules_out(&self, blocks: &mut impl Source, run: Named, sought: Sought) -> Result<bool> {
        let Sought { key, hash, needs_life } = sought;
        let lacks_it = || needs_life && self.lives.lack(hash) || self.keys.lack(hash);
        if self.is_whole() {
            return Ok(lacks_it());
        }
        let Some(mut held) = self.cursor.try_lock() else { return Ok(false) };
        // After a failure it starts over.
        let mut cursor = match held.take() {
            Some(cursor) => cursor,
            None => {
                let mut cursor = Cursor::new(run);
                cursor.seek(blocks, &[]).map(|()| cursor)?
            }
        };
        let is_ruled_out = cursor.entry().is_none_or(|(unread, _)| key < unread) && lacks_it();
        self.grow(blocks, &mut cursor)?;
        self.is_whole.store(cursor.entry().is_none(), Release);
        *held = Some(cursor);
        Ok(is_ruled_out)
    }

    fn grow(&self, blocks: &mut impl Source, cursor: &mut Cursor) -> Result<()> {
        // Each word misses the processor's cache. Set together, they wait for memory together.
        let mut found = SmallVec::<[_; KEYS_PER_STEP]>::new();
        while let Some((key, versions)) = cursor.entry().filter(|_| found.len() < KEYS_PER_STEP) {
            found.push((xxh3_64(key), RowVersions::encodes_life(versions)));
            cursor.advance(blocks)?;
        }
        found.into_iter().for_each(|it| self.set(it));
        Ok(())
    }
}
