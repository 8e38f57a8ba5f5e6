//! The queue's entries in the order of their keys.

use std::ops::Range;

use bytes::Bytes;
use meshrow_core::mapped::into_memory;
use meshrow_core::rows::put_varint;
use meshrow_core::threshold::{Path, Threshold};
use rusqlite::Connection;

use super::super::damaged;
use super::{Chunk, entry, read_chunks, spool_beside};
use crate::file::mapped::prefetch_at;
use crate::rows::key;
use crate::rows::prepared::Prepared;
use crate::{Result, Spool};

/// Entries in key order lie all over memory, so each is fetched this many steps early.
const READ_AHEAD: usize = 8;
const BLOCK_BYTES: Threshold<usize> = Path::Spilling.at(32 << 10, 64);
const BLOCKS_PER_STRETCH: Threshold<usize> = Path::Spilling.at(16, 1);

/// The last entry of each key in some chunks, in key order. It confirms those when it is dropped, and until
/// then nothing that it gave may be saved or sent.
pub struct Sorted {
    chunks: Vec<Chunk>,
    /// Each a chunk's number and an offset. The next is last.
    places: Vec<(u32, u32)>,
}

impl Sorted {
    /// Also says whether every entry could be read.
    fn of_all(chunks: Vec<Chunk>) -> (Self, bool) {
        let (mut places, mut is_whole) = (Vec::new(), true);
        for (chunk, number) in chunks.iter().zip(0..) {
            let mut offset = 0;
            while (offset as usize) < chunk.len()
                && let Some((_, _, next)) = entry(&chunk.bytes, offset)
            {
                places.push((number, std::mem::replace(&mut offset, next)));
            }
            is_whole &= offset as usize >= chunk.len();
        }
        (Self::new(chunks, places), is_whole)
    }

    pub(super) fn new(chunks: Vec<Chunk>, places: Vec<(u32, u32)>) -> Self {
        let key = |(chunk, offset): (u32, u32)| {
            entry(&chunks[chunk as usize].bytes, offset).unwrap_or_default().0
        };
        // Most comparisons then touch no chunk, which would miss the processor's cache.
        let prefixed = |place| {
            let prefix = key::prefix(key(place));
            (((prefix >> 64) as u64, prefix as u64), place)
        };
        let mut all: Vec<_> = places.into_iter().map(prefixed).collect();
        all.sort_unstable_by(|a, b| b.cmp(a));
        let (mut places, mut fetched, mut done) = (Vec::new(), 0, 0);
        let mut ties = Vec::new();
        for group in all.chunk_by(|a, b| a.0 == b.0) {
            done += group.len();
            if let [(_, only)] = group {
                places.push(*only);
                continue;
            }
            let ahead = fetched.max(done - group.len())..all.len().min(done + 4 * READ_AHEAD);
            fetched = ahead.end;
            all[ahead].iter().for_each(|(_, place)| prefetch(&chunks, *place));
            ties.clear();
            ties.extend(group.iter().map(|(_, place)| (key(*place), *place)));
            // The sort is stable, so each key's latest entry stays first.
            ties.sort_by(|a, b| b.0.cmp(a.0));
            ties.dedup_by_key(|tie| tie.0);
            places.extend(ties.iter().map(|tie| tie.1));
        }
        Self { chunks, places }
    }

    /// How many entries are left.
    pub fn count(&self) -> usize {
        self.places.len()
    }

    /// The key and encoded versions here, or `None` past the end.
    pub fn entry(&self) -> Option<(&[u8], &[u8])> {
        let &(chunk, offset) = self.places.last()?;
        entry(&self.chunks[chunk as usize].bytes, offset).map(|(key, versions, _)| (key, versions))
    }

    pub fn advance(&mut self) {
        self.places.pop();
        if let Some(place) = self.places.iter().nth_back(READ_AHEAD) {
            prefetch(&self.chunks, *place);
        }
    }
}

impl Drop for Sorted {
    fn drop(&mut self) {
        self.chunks.iter().for_each(Chunk::confirm);
    }
}

fn prefetch(chunks: &[Chunk], (chunk, offset): (u32, u32)) {
    prefetch_at(chunks[chunk as usize].bytes[offset as usize..].as_ptr(), 64);
}

/// A copy of a file's whole queue, with each key once and in order. Threads may share it.
#[derive(Clone, Default)]
pub struct Ordered {
    /// Each with its last key.
    blocks: Vec<(Vec<u8>, Bytes)>,
}

impl Ordered {
    pub fn read(conn: &Connection) -> Result<Self> {
        let (sorted, is_whole) = Sorted::of_all(read_chunks(conn)?.1);
        if is_whole { Self::of(sorted, spool_beside(conn)) } else { Err(damaged()) }
    }

    /// What a damaged file's queue has before its first fault, and after its last.
    pub fn readable(conn: &Connection) -> Result<Self> {
        let mut chunks = std::collections::BTreeMap::new();
        for sql in [
            "SELECT * FROM _meshrow_recent ORDER BY id",
            "SELECT * FROM _meshrow_recent ORDER BY id DESC",
        ] {
            let Ok(mut select) = Prepared::new(conn, sql) else { continue };
            let Ok(mut run) = select.run([]) else { continue };
            while let Ok(true) = run.step() {
                let [id, newest, entries] = [0, 1, 2].map(|column| run.get(column).identity());
                chunks.insert(id.1, Chunk::new(newest.1, entries.2));
            }
        }
        Self::of(Sorted::of_all(chunks.into_values().collect()).0, None)
    }

    /// Without a spool it is kept on the heap.
    fn of(mut sorted: Sorted, mut spool: Option<Spool>) -> Result<Self> {
        let (mut block, mut heap, mut ends) = (Vec::new(), Vec::new(), Vec::new());
        while let Some((key, versions)) = sorted.entry() {
            for part in [key, versions] {
                put_varint(&mut block, part.len() as u64);
                block.extend_from_slice(part);
            }
            if block.len() >= BLOCK_BYTES.get() || sorted.places.len() == 1 {
                ends.push((key.to_vec(), block.len()));
                match &mut spool {
                    Some(spool) => spool.append(|out| out.append(&mut block))?,
                    None => heap.append(&mut block),
                }
            }
            sorted.advance();
        }
        let mut bytes = spool.map_or(Ok(heap.into()), Spool::finish)?;
        let blocks = ends.into_iter().map(|(last, len)| (last, bytes.split_to(len)));
        Ok(Self { blocks: blocks.collect() })
    }

    /// Keys that divide it into stretches of about half a megabyte.
    pub fn dividers(&self) -> impl Iterator<Item = &[u8]> {
        self.blocks.chunks_exact(BLOCKS_PER_STRETCH.get()).filter_map(|it| Some(&*it.last()?.0))
    }

    pub fn start(self) -> Place {
        let mut place = Place { queue: self, ..Place::default() };
        place.advance();
        place
    }
}

/// A place in an [`Ordered`] queue.
#[derive(Default)]
pub struct Place {
    queue: Ordered,
    next_block: usize,
    /// Confirmed and in memory. It is empty past the end.
    block: Bytes,
    key: Range<usize>,
    prefix: u128,
    versions: Range<usize>,
}

impl Place {
    /// The key here, in a form that compares quickly.
    pub fn place(&self) -> Option<(u128, &[u8])> {
        (!self.block.is_empty()).then(|| (self.prefix, &self.block[self.key.clone()]))
    }

    pub fn versions(&self) -> &[u8] {
        &self.block[self.versions.clone()]
    }

    pub fn advance(&mut self) {
        if self.versions.end == self.block.len() {
            let next = self.queue.blocks.get(self.next_block);
            self.block = next.map(|it| into_memory(it.1.clone())).unwrap_or_default();
            (self.next_block, self.versions) = (self.next_block + 1, 0..0);
        }
        if let Some((key, versions, end)) = entry(&self.block, self.versions.end as u32) {
            let (start, end) = (key.as_ptr().addr() - self.block.as_ptr().addr(), end as usize);
            (self.key, self.prefix) = (start..start + key.len(), key::prefix(key));
            self.versions = end - versions.len()..end;
        }
    }

    /// Moves on to the first entry at or after `place`, and reads no block that lies between.
    pub fn skip_to(&mut self, place: (u128, &[u8])) {
        let is_behind = |it: &Self| it.place().is_some_and(|here| here < place);
        if is_behind(self) && *self.queue.blocks[self.next_block - 1].0 < *place.1 {
            self.next_block = self.queue.blocks.partition_point(|it| *it.0 < *place.1);
            self.versions.end = self.block.len();
            self.advance();
        }
        while is_behind(self) {
            self.advance();
        }
    }
}
