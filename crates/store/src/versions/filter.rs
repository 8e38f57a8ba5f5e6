//! A Bloom filter of a run's keys, which spares most lookups of keys that the run lacks.
//!
//! Most nodes seldom look anything up. So a filter is kept only in memory, and is built by the
//! lookups themselves, each of which reads a little more of the run into it.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::{Blocks, Cursor, Named};
use crate::Result;

/// With four bits of one word for each key, about one absent key in thirty gets through.
const KEYS_PER_WORD: u64 = 8;
/// Larger runs are few, and their filters would take too much memory.
const MOST_KEYS: u64 = 12 << 20;
const KEYS_PER_STEP: usize = 96;

pub(super) struct Filter {
    words: Vec<u64>,
    /// At the first key that the filter lacks.
    cursor: Cursor,
}

impl Filter {
    /// The run must not grow any more.
    pub fn start(blocks: &mut Blocks, run: Named, keys: u64) -> Result<Option<Self>> {
        if keys > MOST_KEYS {
            return Ok(None);
        }
        let mut cursor = Cursor::new(run);
        cursor.seek(blocks, &[])?;
        Ok(Some(Self { words: vec![0; (keys / KEYS_PER_WORD + 1) as usize], cursor }))
    }

    pub fn grow(&mut self, blocks: &mut Blocks) -> Result<()> {
        // Each word misses the processor's cache. Set together, they wait for memory together.
        let (mut places, mut outcome) = (SmallVec::<[_; KEYS_PER_STEP]>::new(), Ok(()));
        while let Some((key, _)) = self.cursor.entry()
            && places.len() < KEYS_PER_STEP
            && outcome.is_ok()
        {
            places.push(self.place(key));
            outcome = self.cursor.advance(blocks);
        }
        places.into_iter().for_each(|(word, bits)| self.words[word] |= bits);
        outcome
    }

    pub fn rules_out(&self, key: &[u8]) -> bool {
        let (word, bits) = self.place(key);
        self.cursor.entry().is_none_or(|(unread, _)| key < unread)
            && self.words[word] & bits != bits
    }

    fn place(&self, key: &[u8]) -> (usize, u64) {
        let hash = xxh3_64(key);
        let bits = [0, 6, 12, 18].into_iter().fold(0, |bits, at| bits | 1 << (hash >> at & 63));
        ((((hash >> 32) * self.words.len() as u64) >> 32) as usize, bits)
    }
}
