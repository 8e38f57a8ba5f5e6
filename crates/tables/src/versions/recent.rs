//! The queue of recently written versions: a blob for each commit, and an index of them in memory.

mod date;
mod sorted;

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::io::Write;
use std::path::Path;

use bytes::Bytes;
use foldhash::quality::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use meshrow_core::ids::Micros;
use meshrow_core::mapped::{confirm, is_mapped};
use meshrow_core::rows::{RowVersions, ValueRef, take_varint};
use rusqlite::Connection;
use rusqlite::types::ValueRef::{Blob, Integer};

pub use self::sorted::Ordered;
pub(super) use self::sorted::{Place, Sorted};
use super::damaged;
use crate::budget::free_disk;
use crate::rows::direct::{Direct, Own};
use crate::rows::prepared::Prepared;
use crate::{Result, Spool};

/// The index grows one shard at a time, so that no commit waits for all of it to be rehashed.
const SHARDS: usize = 64;
/// A shard is swept whenever one slot in this many is of a chunk that has been pruned.
const STALE_DIVISOR: usize = 8;
/// And at least once for this many chunks that leave the queue.
const CHUNKS_PER_SWEEP: i64 = 1 << 12;
/// The most keys that are warmed together.
const WARMED: usize = 32;
/// What merging a smaller chunk has loaded is still in the processor's cache when the chunk is indexed.
const WARMED_BYTES: usize = 8 << 10;
/// With less of the disk free, the queue is read into memory, so that opening a file takes no room.
const ROOM_TO_SPOOL: u64 = 256 << 20;

/// Entries that were written together.
pub(super) struct Chunk {
    newest: Micros,
    bytes: Bytes,
    /// To confirm one entry costs as much as to confirm forty. So a pass over many confirms them at its end.
    is_mapped: bool,
    counts: Counts,
}

/// Of a chunk's entries, once it is indexed.
#[derive(Clone, Copy, Default)]
struct Counts {
    all: u32,
    /// Those that no later entry has replaced, and the tombstones among them.
    latest: u32,
    tombstones: u32,
}

/// Where a key's latest entry is. It is *stale* once its chunk has been pruned.
struct Slot {
    hash: u32,
    /// The low bits of the chunk's id.
    chunk: u32,
    offset: u32,
}

#[derive(Default)]
struct Chunks {
    queue: VecDeque<Chunk>,
    first_id: i64,
    bytes: usize,
}

/// What is in memory, which any thread may read.
pub(super) struct Queue {
    chunks: Chunks,
    shards: [HashTable<Slot>; SHARDS],
    hasher: RandomState,
    tombstones: u64,
    /// To find a pruned chunk's slots would take a miss of the cache for each, so they are swept out later.
    stale: usize,
    next_swept: usize,
}

pub(super) struct Recent {
    pub queue: Queue,
    insert: Prepared,
    delete: Prepared,
    direct: Direct,
}

impl Chunk {
    /// `bytes` are entries, of which none is later than `newest`.
    pub fn new(newest: Micros, bytes: &[u8]) -> Self {
        let (bytes, counts) = (Bytes::copy_from_slice(bytes), Counts::default());
        Self { newest, bytes, is_mapped: false, counts }
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    fn confirmed_entry(&self, offset: u32) -> Option<(&[u8], &[u8], u32)> {
        let found = entry(&self.bytes, offset);
        if self.is_mapped {
            confirm(self.bytes.get(offset as usize..found.map_or(self.len(), |it| it.2 as usize))?);
        }
        found
    }

    fn confirm(&self) {
        if self.is_mapped {
            confirm(&self.bytes);
        }
    }

    /// Only as a hint, since they are not confirmed.
    fn keys_from(&self, offset: u32) -> impl Iterator<Item = &[u8]> {
        let next = |last: &(_, _, u32)| entry(&self.bytes, last.2);
        std::iter::successors(entry(&self.bytes, offset), next).map(|it| it.0)
    }
}

/// The key and encoded versions at `offset`, and where the next entry starts.
pub(super) fn entry(bytes: &[u8], offset: u32) -> Option<(&[u8], &[u8], u32)> {
    let mut rest = bytes.get(offset as usize..)?;
    let mut part = || {
        let len = take_varint(&mut rest)? as usize;
        rest.split_off(..len)
    };
    let (key, versions) = (part()?, part()?);
    Some((key, versions, (bytes.len() - rest.len()) as u32))
}

impl Chunks {
    fn place_of(&self, slot: &Slot) -> usize {
        slot.chunk.wrapping_sub(self.first_id as u32) as usize
    }

    /// A stale slot has none.
    fn of(&self, slot: &Slot) -> Option<&Chunk> {
        self.queue.get(self.place_of(slot))
    }

    fn entry(&self, slot: &Slot) -> Option<(&[u8], &[u8])> {
        let entry = self.of(slot)?.confirmed_entry(slot.offset);
        let (key, versions, _) = entry.expect("it was read when it was indexed");
        Some((key, versions))
    }

    fn pop(&mut self) -> Option<Chunk> {
        let chunk = self.queue.pop_front()?;
        self.first_id += 1;
        self.bytes -= chunk.bytes.len() + size_of::<Chunk>();
        Some(chunk)
    }

    fn next_id(&self) -> i64 {
        self.first_id + self.queue.len() as i64
    }
}

/// The table wants its randomness in both the top and the bottom bits.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Default for Queue {
    fn default() -> Self {
        let (chunks, hasher, tombstones, stale, next_swept) = Default::default();
        let shards = std::array::from_fn(|_| HashTable::new());
        Self { chunks, shards, hasher, tombstones, stale, next_swept }
    }
}

impl Queue {
    fn locate(&self, key: &[u8]) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % SHARDS, hash as u32)
    }

    /// A key's encoded versions.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let (shard, hash) = self.locate(key);
        let slots = self.shards[shard].iter_hash(widen(hash)).filter(|slot| slot.hash == hash);
        slots.filter_map(|slot| self.chunks.entry(slot)).find(|it| it.0 == key).map(|it| it.1)
    }

    /// Starts to load what [`get`](Self::get) will need for these keys. No step waits for another key's, so
    /// their waits for memory overlap.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        for slot in self.warm_slots(keys).into_iter().flatten() {
            if let Some(chunk) = self.chunks.of(slot) {
                crate::file::mapped::prefetch(&chunk.bytes[slot.offset as usize..][..1]);
            }
        }
    }

    /// Gives each key's likely slot, which may be on its way from memory.
    fn warm_slots<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) -> [Option<&Slot>; WARMED] {
        let (mut places, mut slots) = ([None; WARMED], [None; WARMED]);
        places.iter_mut().zip(keys).for_each(|(place, key)| *place = Some(self.locate(key)));
        for (slot, (shard, hash)) in slots.iter_mut().zip(places.into_iter().flatten()) {
            *slot = self.shards[shard].iter_hash(widen(hash)).next();
            slot.inspect(|slot| crate::file::mapped::prefetch(std::slice::from_ref(*slot)));
        }
        slots
    }

    /// Takes a file's whole queue.
    fn of(first_id: i64, chunks: Vec<Chunk>) -> Result<Self> {
        let (mut queue, is_mapped) = (Self::default(), chunks.iter().any(|it| it.is_mapped));
        queue.chunks.first_id = first_id;
        let indexed =
            chunks.into_iter().try_for_each(|it| queue.index(Chunk { is_mapped: false, ..it }));
        for chunk in &mut queue.chunks.queue {
            chunk.is_mapped = is_mapped;
            chunk.confirm();
        }
        indexed.map(|()| queue)
    }

    fn index(&mut self, chunk: Chunk) -> Result<()> {
        let (id, at, len) = (self.chunks.next_id(), self.chunks.queue.len(), chunk.bytes.len());
        self.chunks.bytes += len + size_of::<Chunk>();
        self.chunks.queue.push_back(chunk);
        let mut offset = 0;
        let mut turns = (0..WARMED).cycle();
        while (offset as usize) < len {
            if turns.next() == Some(0) && len > WARMED_BYTES {
                self.warm(self.chunks.queue[at].keys_from(offset));
            }
            let (key, versions, next) =
                self.chunks.queue[at].confirmed_entry(offset).ok_or_else(damaged)?;
            let (shard, hash) = self.locate(key);
            let slot = Slot { hash, chunk: id as u32, offset };
            let is_it = |slot: &Slot| {
                slot.hash == hash && self.chunks.entry(slot).is_some_and(|it| it.0 == key)
            };
            let is_tombstone = RowVersions::encodes_tombstone(versions);
            let old = match self.shards[shard].entry(widen(hash), is_it, |slot| widen(slot.hash)) {
                Entry::Vacant(entry) => {
                    entry.insert(slot);
                    None
                }
                Entry::Occupied(mut entry) => Some(std::mem::replace(entry.get_mut(), slot)),
            };
            let counts = &mut self.chunks.queue[at].counts;
            (counts.all, counts.latest) = (counts.all + 1, counts.latest + 1);
            counts.tombstones += u32::from(is_tombstone);
            self.tombstones += u64::from(is_tombstone);
            old.into_iter().for_each(|old| self.note_replaced(&old));
            offset = next;
        }
        Ok(())
    }

    fn note_replaced(&mut self, slot: &Slot) {
        let was_tombstone =
            self.chunks.entry(slot).is_some_and(|it| RowVersions::encodes_tombstone(it.1));
        let at = self.chunks.place_of(slot);
        let counts = &mut self.chunks.queue[at].counts;
        counts.latest -= 1;
        counts.tombstones -= u32::from(was_tombstone);
        self.tombstones -= u64::from(was_tombstone);
    }

    /// Gives the number of its entries.
    fn drop_oldest(&mut self) -> Option<usize> {
        let Counts { all, latest, tombstones } = self.chunks.pop()?.counts;
        self.tombstones -= u64::from(tombstones);
        self.stale += latest as usize;
        let most = self.shards.iter().map(HashTable::len).sum::<usize>() / STALE_DIVISOR;
        while self.stale > most {
            self.sweep();
        }
        self.sweep_in_turn();
        Some(all as usize)
    }

    /// No stale slot may last until the low bits of its chunk's id come again.
    fn sweep_in_turn(&mut self) {
        if self.stale > 0 && self.chunks.first_id % CHUNKS_PER_SWEEP == 0 {
            self.sweep();
        }
    }

    fn sweep(&mut self) {
        let (shard, chunks) = (&mut self.shards[self.next_swept], &self.chunks);
        let before = shard.len();
        shard.retain(|slot| chunks.of(slot).is_some());
        self.stale -= before - shard.len();
        if shard.capacity() > 8 * before {
            shard.shrink_to(2 * before, |slot| widen(slot.hash));
        }
        self.next_swept = (self.next_swept + 1) % SHARDS;
    }

    /// Calls `visit` with the offset of each entry that was its key's latest.
    fn take_oldest(&mut self, mut visit: impl FnMut(u32)) -> Option<Chunk> {
        let (id, mut offset) = (self.chunks.first_id, 0);
        let chunk = self.chunks.pop()?;
        self.tombstones -= u64::from(chunk.counts.tombstones);
        let mut turns = (0..WARMED).cycle();
        while let Some((key, _, next)) = entry(&chunk.bytes, offset) {
            if turns.next() == Some(0) {
                self.warm_slots(chunk.keys_from(offset));
            }
            let (shard, hash) = self.locate(key);
            let is_it = |slot: &Slot| (slot.chunk, slot.offset) == (id as u32, offset);
            if let Ok(latest) = self.shards[shard].find_entry(widen(hash), is_it) {
                latest.remove();
                visit(offset);
            }
            offset = next;
        }
        chunk.confirm();
        self.sweep_in_turn();
        Some(chunk)
    }
}

impl Recent {
    pub fn open(conn: &Connection, direct: &Direct) -> Result<Self> {
        let (first_id, chunks) = read_chunks(conn)?;
        Ok(Self {
            queue: Queue::of(first_id, chunks)?,
            direct: direct.clone(),
            insert: Prepared::new(conn, "INSERT INTO _meshrow_recent VALUES (?, ?, ?)")?,
            delete: Prepared::new(conn, "DELETE FROM _meshrow_recent WHERE id = ?")?,
        })
    }

    /// Frees the memory, and leaves the file alone.
    pub fn clear(&mut self) {
        self.queue = Queue::default();
    }

    pub fn push(&mut self, chunk: Chunk) -> Result<()> {
        let (id, newest) = (self.queue.chunks.next_id(), chunk.newest.cast_signed());
        if !self.direct.set(Own::Recent, &[Integer(id), Integer(newest), Blob(&chunk.bytes)])? {
            let [id, newest] = [id, newest].map(ValueRef::Integer);
            self.insert.execute([id, newest, ValueRef::Blob(&chunk.bytes)])?;
        }
        self.queue.index(chunk)
    }

    /// Removes the oldest chunk, and gives the number of its entries.
    pub fn pop(&mut self) -> Result<usize> {
        Ok(self.remove_oldest(Queue::drop_oldest)?.unwrap_or(0))
    }

    /// Removes the oldest chunks, leaving at most `bytes`. Gives those of their entries that no
    /// later chunk has replaced.
    pub fn pop_sorted(&mut self, bytes: usize) -> Result<Sorted> {
        let (mut chunks, mut places) = (Vec::new(), Vec::new());
        while self.queue.chunks.bytes > bytes {
            let number = chunks.len() as u32;
            let note = |offset| places.push((number, offset));
            chunks.extend(self.remove_oldest(|queue| queue.take_oldest(note))?);
        }
        Ok(Sorted::new(chunks, places))
    }

    /// Deletes from the file the chunk that `take` removes from memory.
    fn remove_oldest<T>(
        &mut self,
        take: impl FnOnce(&mut Queue) -> Option<T>,
    ) -> Result<Option<T>> {
        let id = self.queue.chunks.first_id;
        let Some(taken) = take(&mut self.queue) else { return Ok(None) };
        if !self.direct.set(Own::Recent, &[Integer(id)])? {
            self.delete.execute([ValueRef::Integer(id)])?;
        }
        Ok(Some(taken))
    }

    /// The newest time in the oldest chunk.
    pub fn oldest(&self) -> Option<Micros> {
        self.queue.chunks.queue.front().map(|chunk| chunk.newest)
    }

    pub fn bytes(&self) -> usize {
        self.queue.chunks.bytes
    }

    pub fn tombstones(&self) -> u64 {
        self.queue.tombstones
    }
}

/// The id of the queue's first chunk, and all of them.
fn read_chunks(conn: &Connection) -> Result<(i64, Vec<Chunk>)> {
    let mut select = Prepared::new(conn, "SELECT * FROM _meshrow_recent ORDER BY id")?;
    let mut run = select.run([])?;
    let mut spool = spool_beside(conn);
    let (mut heap, mut found, mut first_id) = (Vec::new(), Vec::new(), 0);
    while run.step()? {
        let [id, newest, entries] = [0, 1, 2].map(|column| run.get(column).identity());
        if found.is_empty() {
            first_id = id.1.cast_signed();
        } else if first_id + found.len() as i64 != id.1.cast_signed() {
            return Err(damaged());
        }
        match &mut spool {
            Some(spool) => spool.write_all(entries.2)?,
            None => heap.push(Chunk::new(newest.1, entries.2)),
        }
        found.push((newest.1, entries.2.len()));
    }
    let Some(spool) = spool else { return Ok((first_id, heap)) };
    let mut bytes = spool.finish()?;
    let is_mapped = is_mapped(&bytes);
    let counts = Counts::default();
    let chunk = |(newest, len)| Chunk { newest, bytes: bytes.split_to(len), is_mapped, counts };
    Ok((first_id, found.into_iter().map(chunk).collect()))
}

/// A snapshot's merge has three files open, so what is already there stays off the heap.
fn spool_beside(conn: &Connection) -> Option<Spool> {
    let dir = conn.path().and_then(|path| Path::new(path).parent()).unwrap_or(Path::new("."));
    (free_disk(dir) >= ROOM_TO_SPOOL).then(|| Spool::new(dir))
}
