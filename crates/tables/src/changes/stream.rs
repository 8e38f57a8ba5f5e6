//! The bytes of a stream of changes.
//!
//! A snapshot of pages is the pages of a `data.db`, with zeros for the free ones, then up to 4 MiB
//! of its newest transactions, each after a 4-byte length. It is cut into chunks of 256 KiB. A
//! chunk on the wire is a zstd frame, then the XXH3-64 of the plain bytes, seeded with the
//! snapshot's id plus the chunk's number.
//!
//! A snapshot of *changes* has no length in its offer, and ends with its first short chunk. It is
//! those newest transactions, after their total length, before format 6 a list of keys that only
//! 0.5.0 reads (12-byte entries after their 4-byte count, an 8-byte time, and a blob after its 8-byte
//! length), and the schema's history after its 4-byte length, and
//! then parts of about 128 KiB. That history is postcard: the schema's version, and the changes
//! that led to it, newest first. A part is its heads and then its effects, each after a 4-byte
//! length, and an empty part is the last. The effects are row effects with no key, and an insert
//! has the key's columns among its cells. An update with no cells gives the time of an insert or
//! delete that lost, until which the key's versions must be kept.
//!
//! A head has these parts:
//!
//! - Counts: How many bytes the key shares with the one before, how many follow, and how many
//!   effects it has.
//! - Key: Those bytes. Keys ascend.
//! - Each effect's stamp: `place × 2 + earlier`, where the place is the origin's among those that
//!   the part has named; the origin, if it is new; the distance from the previous stamp's time.
//!
//! The file `incoming` is a run of records, each after a 4-byte length. The first is postcard: the
//! format (1), the snapshot's id and its source's address. The others are chunks as they came. A
//! file of another format is ignored.

use std::io::Read;

use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{
    Effect, EffectReader, EffectRef, KeylessWriter, TableId, put_varint, take_varint,
};
use meshrow_core::threshold::{Path, Threshold};

use crate::{Error, Result};

/// A part ends with the key that takes it past this.
const PART_BYTES: Threshold<usize> = Path::Spilling.at(128 << 10, 64);
/// An empty part, so that a stream that was cut short is not taken for whole.
pub const END_OF_CHANGES: [u8; 8] = [0; 8];

pub(super) fn malformed() -> Error {
    Error::Storage("a stream of changes is malformed".into())
}

/// What a part has said so far, which its next key and stamp refer to.
#[derive(Default)]
struct Context {
    key: Vec<u8>,
    origins: Vec<OriginId>,
    time: u64,
}

#[derive(Default)]
pub(super) struct PartWriter {
    context: Context,
    origins: foldhash::HashMap<OriginId, usize>,
    /// Keys and stamps. They compress better apart from the values.
    heads: Vec<u8>,
    effects: Vec<u8>,
    writer: KeylessWriter,
    /// Those of the effects that await their key.
    stamps: Vec<HlcTimestamp>,
}

impl PartWriter {
    pub fn add_effect(&mut self, table: TableId, stamp: HlcTimestamp, effect: EffectRef) {
        self.stamps.push(stamp);
        self.writer.write(table, effect, &mut self.effects);
    }

    /// Names the key of the effects that were just added, if there were any.
    pub fn end_key(&mut self, key: &[u8]) {
        if self.stamps.is_empty() {
            return;
        }
        let shared = crate::rows::key::shared_len(key, &self.context.key);
        for count in [shared, key.len() - shared, self.stamps.len()] {
            put_varint(&mut self.heads, count as u64);
        }
        self.heads.extend_from_slice(&key[shared..]);
        key.clone_into(&mut self.context.key);
        (0..self.stamps.len()).for_each(|at| self.put_stamp(self.stamps[at]));
        self.stamps.clear();
    }

    fn put_stamp(&mut self, stamp: HlcTimestamp) {
        let known = self.origins.len();
        let place = *self.origins.entry(stamp.origin).or_insert(known);
        let earlier = stamp.time < self.context.time;
        put_varint(&mut self.heads, (place as u64) << 1 | u64::from(earlier));
        if place == known {
            self.heads.extend_from_slice(&stamp.origin.0.to_le_bytes());
        }
        put_varint(&mut self.heads, stamp.time.abs_diff(self.context.time));
        self.context.time = stamp.time;
    }

    pub fn is_full(&self) -> bool {
        self.heads.len() + self.effects.len() >= PART_BYTES.get()
    }

    pub fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    /// Gives the part's bytes, and begins the next.
    pub fn take(&mut self) -> Result<Vec<u8>> {
        let Self { heads, effects, .. } = self;
        let len = |bytes: &[u8]| u32::try_from(bytes.len()).map_err(|_| malformed());
        let part = [&len(heads)?.to_le_bytes(), &heads[..], &len(effects)?.to_le_bytes(), effects]
            .concat();
        let fresh = |old: &[u8]| Vec::with_capacity(old.len().min(PART_BYTES.get()) * 9 / 8);
        *self = Self { heads: fresh(heads), effects: fresh(effects), ..Self::default() };
        Ok(part)
    }
}

/// Some neighbouring keys and their effects. It needs no other part to be read.
pub struct Part {
    heads: Vec<u8>,
    effects: Vec<u8>,
}

impl Part {
    /// Gives `None` at the stream's end.
    pub fn read(input: &mut impl Read) -> Result<Option<Self>> {
        let mut section = || {
            let (mut len, mut bytes) = ([0; 4], Vec::with_capacity(PART_BYTES.get()));
            input.read_exact(&mut len)?;
            let len = u64::from(u32::from_le_bytes(len));
            let whole = input.take(len).read_to_end(&mut bytes)? as u64 == len;
            if whole { Ok(bytes) } else { Err(malformed()) }
        };
        let part = Self { heads: section()?, effects: section()? };
        Ok(Some(part).filter(|part| !part.heads.is_empty()))
    }

    pub fn bytes(&self) -> usize {
        self.heads.len() + self.effects.len()
    }

    pub(super) fn reader(&self) -> PartReader<'_> {
        let effects = EffectReader::new(&self.effects);
        PartReader { context: Context::default(), heads: &self.heads, effects, left: 0 }
    }
}

pub(super) struct PartReader<'a> {
    context: Context,
    heads: &'a [u8],
    effects: EffectReader<'a>,
    /// How many effects the current key still has.
    left: u64,
}

impl PartReader<'_> {
    /// Moves to the next key, and copies it to `key`. The last one's effects must have been read.
    pub fn next_key(&mut self, key: &mut Vec<u8>) -> Result<bool> {
        if self.heads.is_empty() {
            return Ok(false);
        }
        let mut count = || take_varint(&mut self.heads).ok_or_else(malformed);
        let (shared, fresh, effects) = (count()? as usize, count()? as usize, count()?);
        let fresh = self.heads.split_off(..fresh).filter(|_| shared <= self.context.key.len());
        self.context.key.truncate(shared);
        self.context.key.extend_from_slice(fresh.ok_or_else(malformed)?);
        key.clone_from(&self.context.key);
        self.left = effects;
        Ok(true)
    }

    /// The key's next effect, which itself has no key. Inserts and deletes come first.
    pub fn next_effect(&mut self) -> Result<Option<(HlcTimestamp, &Effect)>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        let stamp = self.take_stamp().ok_or_else(malformed)?;
        let effect = self.effects.read().ok().flatten().ok_or_else(malformed)?;
        Ok(Some((stamp, effect)))
    }

    fn take_stamp(&mut self) -> Option<HlcTimestamp> {
        let (heads, Context { origins, time, .. }) = (&mut self.heads, &mut self.context);
        let head = take_varint(heads)?;
        let place = usize::try_from(head >> 1).ok()?;
        if place == origins.len() {
            origins.push(OriginId(u64::from_le_bytes(heads.split_off(..8)?.try_into().ok()?)));
        }
        let step = take_varint(heads)?;
        *time = if head & 1 == 1 { time.checked_sub(step) } else { time.checked_add(step) }?;
        Some(HlcTimestamp { time: *time, origin: *origins.get(place)? })
    }
}
