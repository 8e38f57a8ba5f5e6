//! The versions that the open batch has changed, already laid out as a chunk of the queue.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use meshrow_core::ids::Micros;
use meshrow_core::rows::{RowVersions, put_varint};

use super::recent::{Chunk, entry};

/// What is kept from batch to batch. A small table stays in the processor's cache.
const KEPT_ENTRIES: usize = 800;
const KEPT_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct Open {
    bytes: Vec<u8>,
    newest: Micros,
    /// Where each key's last entry starts.
    offsets: HashTable<u32>,
    hasher: RandomState,
    encoded: Vec<u8>,
}

/// New versions of some keys, on their way there.
#[derive(Default)]
pub struct Entries {
    bytes: Vec<u8>,
    newest: Micros,
    encoded: Vec<u8>,
}

impl Entries {
    pub fn push(&mut self, key: &[u8], versions: &RowVersions) {
        super::check(versions);
        self.newest = versions.newest().max(self.newest);
        self.encoded.clear();
        versions.encode(&mut self.encoded);
        put_entry(&mut self.bytes, key, &self.encoded);
    }
}

fn put_entry(out: &mut Vec<u8>, key: &[u8], versions: &[u8]) {
    for part in [key, versions] {
        put_varint(out, part.len() as u64);
        out.extend_from_slice(part);
    }
}

fn key_at(bytes: &[u8], offset: u32) -> &[u8] {
    entry(bytes, offset).map_or(&[], |(key, ..)| key)
}

impl Open {
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// A key's encoded versions.
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let is_it = |offset: &u32| key_at(&self.bytes, *offset) == key;
        Some(entry(&self.bytes, *self.offsets.find(self.hasher.hash_one(key), is_it)?)?.1)
    }

    pub fn put(&mut self, key: &[u8], versions: &RowVersions) {
        let mut encoded = std::mem::take(&mut self.encoded);
        self.newest = versions.newest().max(self.newest);
        encoded.clear();
        versions.encode(&mut encoded);
        self.put_encoded(key, &encoded);
        self.encoded = encoded;
    }

    pub fn put_all(&mut self, entries: &Entries) {
        self.newest = entries.newest.max(self.newest);
        let mut offset = 0;
        while let Some((key, versions, next)) = entry(&entries.bytes, offset) {
            self.put_encoded(key, versions);
            offset = next;
        }
    }

    fn put_encoded(&mut self, key: &[u8], encoded: &[u8]) {
        let Self { bytes, offsets, hasher, .. } = self;
        let slot = offsets.entry(
            hasher.hash_one(key),
            |offset| key_at(bytes, *offset) == key,
            |offset| hasher.hash_one(key_at(bytes, *offset)),
        );
        let offset = slot.or_insert(bytes.len() as u32).into_mut();
        match entry(bytes, *offset).map(|(_, old, end)| (old.len(), end as usize)) {
            Some((len, end)) if len == encoded.len() => {
                bytes[end - len..end].copy_from_slice(encoded)
            }
            _ => {
                *offset = bytes.len() as u32;
                put_entry(bytes, key, encoded);
            }
        }
    }

    pub(super) fn take(&mut self) -> Option<Chunk> {
        let chunk = (!self.bytes.is_empty()).then(|| Chunk::new(self.newest, &self.bytes));
        self.clear();
        chunk
    }

    pub fn clear(&mut self) {
        let needed = self.offsets.len().max(KEPT_ENTRIES);
        self.offsets.clear();
        self.offsets.shrink_to(needed, |_| 0);
        self.newest = 0;
        for buffer in [&mut self.bytes, &mut self.encoded] {
            buffer.clear();
            buffer.shrink_to(KEPT_BYTES);
        }
    }
}
