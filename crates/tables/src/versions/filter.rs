//! A Bloom filter of a run's keys, which spares most lookups of keys that the run lacks.
//!
//! Most nodes seldom look anything up. So a filter is kept only in memory, and is built by the
//! lookups themselves, each of which reads a little more of the run into it.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{Cursor, Named, Source};
use crate::Result;

/// With four bits of one word for each key, about one absent key in thirty gets through.
const KEYS_PER_WORD: u64 = 8;
/// Larger runs are few, and their filters would take too much memory.
const MOST_KEYS: u64 = 12 << 20;
const KEYS_PER_STEP: usize = 96;

/// Lanes share it.
pub(super) struct Filter {
    words: Box<[AtomicU64]>,
    /// At the first key that the filter lacks, once it has any. Only its holder sets bits.
    cursor: Mutex<Option<Cursor>>,
    is_whole: AtomicBool,
}

impl Filter {
    /// For a run that does not grow any more.
    pub fn new(keys: u64) -> Option<Self> {
        let words = || (0..=keys / KEYS_PER_WORD).map(|_| AtomicU64::new(0)).collect();
        (keys <= MOST_KEYS).then(|| Self {
            words: words(),
            cursor: None.into(),
            is_whole: false.into(),
        })
    }

    /// Whether the run is known to lack the key. If it cannot tell yet, the filter grows.
    pub fn rules_out(&self, blocks: &mut impl Source, run: Named, key: &[u8]) -> Result<bool> {
        let (word, bits) = self.place(key);
        let lacks_it = || self.words[word].load(Relaxed) & bits != bits;
        if self.is_whole.load(Acquire) {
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
        let mut places = SmallVec::<[_; KEYS_PER_STEP]>::new();
        while let Some((key, _)) = cursor.entry().filter(|_| places.len() < KEYS_PER_STEP) {
            places.push(self.place(key));
            cursor.advance(blocks)?;
        }
        for (word, bits) in places {
            self.words[word].store(self.words[word].load(Relaxed) | bits, Relaxed);
        }
        Ok(())
    }

    fn place(&self, key: &[u8]) -> (usize, u64) {
        let hash = xxh3_64(key);
        let bits = [0, 6, 12, 18].into_iter().fold(0, |bits, at| bits | 1 << (hash >> at & 63));
        ((((hash >> 32) * self.words.len() as u64) >> 32) as usize, bits)
    }
}
