//! The queue of recently written versions: a blob for each commit, and an index of them in memory.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::io::Write;
use std::path::Path;

use bytes::Bytes;
use foldhash::quality::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use meshrow_core::ids::Micros;
use meshrow_core::rows::{RowVersions, ValueRef, put_varint, take_varint};
use rusqlite::Connection;

use super::damaged;
use crate::prepared::Prepared;
use crate::{Result, Spool};

pub(super) const SCHEMA: &str = "CREATE TABLE _meshrow_recent \
    (id INTEGER PRIMARY KEY, newest INTEGER NOT NULL, entries BLOB NOT NULL)";

/// The index grows one shard at a time, so that no commit waits for all of it to be rehashed.
const SHARDS: usize = 64;

/// Entries that were written together.
pub(super) struct Chunk {
    newest: Micros,
    bytes: Bytes,
}

/// Where a key's latest entry is.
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

pub(super) struct Recent {
    chunks: Chunks,
    shards: [HashTable<Slot>; SHARDS],
    hasher: RandomState,
    markers: u64,
    insert: Prepared,
    delete: Prepared,
}

impl Chunk {
    pub fn of(entries: impl ExactSizeIterator<Item = (Vec<u8>, RowVersions)>) -> Self {
        let (mut newest, mut bytes) = (0, Vec::with_capacity(64 * entries.len()));
        let mut encoded = Vec::new();
        for (key, versions) in entries {
            newest = newest.max(versions.newest().time);
            encoded.clear();
            versions.encode(&mut encoded);
            for part in [&key, &encoded] {
                put_varint(&mut bytes, part.len() as u64);
                bytes.extend_from_slice(part);
            }
        }
        Self { newest, bytes: Bytes::copy_from_slice(&bytes) }
    }

    /// The key and encoded versions at `offset`, and where the next entry starts.
    fn entry(&self, offset: u32) -> Option<(&[u8], &[u8], u32)> {
        let mut rest = self.bytes.get(offset as usize..)?;
        let mut part = || {
            let len = take_varint(&mut rest)? as usize;
            rest.split_off(..len)
        };
        let (key, versions) = (part()?, part()?);
        Some((key, versions, (self.bytes.len() - rest.len()) as u32))
    }
}

impl Chunks {
    fn entry(&self, slot: &Slot) -> (&[u8], &[u8]) {
        let chunk = &self.queue[slot.chunk.wrapping_sub(self.first_id as u32) as usize];
        let (key, versions, _) = chunk.entry(slot.offset).expect("it was read when it was indexed");
        (key, versions)
    }

    fn next_id(&self) -> i64 {
        self.first_id + self.queue.len() as i64
    }
}

/// The table wants its randomness in both the top and the bottom bits.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Recent {
    pub fn open(conn: &Connection) -> Result<Self> {
        let mut recent = Self {
            chunks: Chunks::default(),
            shards: std::array::from_fn(|_| HashTable::new()),
            hasher: RandomState::default(),
            markers: 0,
            insert: Prepared::new(conn, "INSERT INTO _meshrow_recent VALUES (?, ?, ?)")?,
            delete: Prepared::new(conn, "DELETE FROM _meshrow_recent WHERE id = ?")?,
        };
        let mut select = Prepared::new(conn, "SELECT * FROM _meshrow_recent ORDER BY id")?;
        let mut run = select.run([])?;
        // A snapshot's merge has three files open, so what is already there stays off the heap.
        let dir = conn.path().and_then(|path| Path::new(path).parent()).unwrap_or(Path::new("."));
        let (mut spool, mut found) = (Spool::new(dir), Vec::new());
        while run.step()? {
            let [id, newest, entries] = [0, 1, 2].map(|column| run.get(column).identity());
            if found.is_empty() {
                recent.chunks.first_id = id.1.cast_signed();
            } else if recent.chunks.first_id + found.len() as i64 != id.1.cast_signed() {
                return Err(damaged());
            }
            spool.write_all(entries.2)?;
            found.push((newest.1, entries.2.len()));
        }
        let mut bytes = spool.finish()?;
        for (newest, len) in found {
            recent.index(Chunk { newest, bytes: bytes.split_to(len) })?;
        }
        Ok(recent)
    }

    /// Frees the memory, and leaves the file alone.
    pub fn clear(&mut self) {
        (self.chunks, self.markers) = Default::default();
        self.shards.fill_with(HashTable::new);
    }

    fn locate(&self, key: &[u8]) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % SHARDS, hash as u32)
    }

    /// A key's encoded versions.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let (shard, hash) = self.locate(key);
        let is_it = |slot: &Slot| slot.hash == hash && self.chunks.entry(slot).0 == key;
        self.shards[shard].find(widen(hash), is_it).map(|slot| self.chunks.entry(slot).1)
    }

    /// Each key and its encoded versions, in no order.
    pub fn entries(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.shards.iter().flatten().map(|slot| self.chunks.entry(slot))
    }

    pub fn push(&mut self, chunk: Chunk) -> Result<()> {
        let [id, newest] =
            [self.chunks.next_id(), chunk.newest.cast_signed()].map(ValueRef::Integer);
        self.insert.execute([id, newest, ValueRef::Blob(&chunk.bytes)])?;
        self.index(chunk)
    }

    fn index(&mut self, chunk: Chunk) -> Result<()> {
        let (id, at, len) = (self.chunks.next_id(), self.chunks.queue.len(), chunk.bytes.len());
        self.chunks.bytes += len + size_of::<Chunk>();
        self.chunks.queue.push_back(chunk);
        let mut offset = 0;
        while (offset as usize) < len {
            let (key, versions, next) = self.chunks.queue[at].entry(offset).ok_or_else(damaged)?;
            let (shard, hash) = self.locate(key);
            let slot = Slot { hash, chunk: id as u32, offset };
            let is_it = |slot: &Slot| slot.hash == hash && self.chunks.entry(slot).0 == key;
            match self.shards[shard].entry(widen(hash), is_it, |slot| widen(slot.hash)) {
                Entry::Vacant(entry) => _ = entry.insert(slot),
                Entry::Occupied(mut entry) => {
                    let old = std::mem::replace(entry.get_mut(), slot);
                    self.markers -=
                        u64::from(RowVersions::encodes_marker(self.chunks.entry(&old).1));
                }
            }
            self.markers += u64::from(RowVersions::encodes_marker(versions));
            offset = next;
        }
        Ok(())
    }

    /// Removes the oldest chunk, passing on those of its entries that no later chunk has replaced.
    /// Gives the number of its entries.
    pub fn pop(&mut self, mut latest: impl FnMut(&[u8], &[u8])) -> Result<usize> {
        let Some(chunk) = self.chunks.queue.pop_front() else { return Ok(0) };
        let (id, mut offset, mut count) = (self.chunks.first_id, 0, 0);
        self.chunks.first_id += 1;
        self.chunks.bytes -= chunk.bytes.len() + size_of::<Chunk>();
        while let Some((key, versions, next)) = chunk.entry(offset) {
            let (shard, hash) = self.locate(key);
            let is_it = |slot: &Slot| (slot.chunk, slot.offset) == (id as u32, offset);
            if let Ok(entry) = self.shards[shard].find_entry(widen(hash), is_it) {
                entry.remove();
                self.markers -= u64::from(RowVersions::encodes_marker(versions));
                latest(key, versions);
            }
            (offset, count) = (next, count + 1);
        }
        self.delete.execute([ValueRef::Integer(id)])?;
        Ok(count)
    }

    /// The newest time in the oldest chunk.
    pub fn oldest(&self) -> Option<Micros> {
        self.chunks.queue.front().map(|chunk| chunk.newest)
    }

    pub fn bytes(&self) -> usize {
        self.chunks.bytes
    }

    pub fn markers(&self) -> u64 {
        self.markers
    }
}
