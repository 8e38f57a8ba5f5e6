//! A shorter spelling of versions, for the large runs that only a long absence leaves.
//!
//! Most of a tombstone is three numbers that repeat all over a run: the high bytes of its time, its
//! origin, and its era, which follows from the prune point. So a file keeps a list of such *words*,
//! and a packed entry names them by their places in it.
//!
//! **Packed blocks:** from fleet format 4 on, a join of over 240 MiB writes these. They begin with
//! the byte 1, and empty versions stand for those of the entry before. `run_words` in
//! `_meshrow_meta` lists origins and eras, in 8 little-endian bytes each, and a packed entry gives
//! their places. A stamp is its time less the first word, in zigzag, and its origin's place.
//! Versions are `assigned columns × 4 + kind`, a stamp for kinds 2 (inserted) and 3 (deleted), the
//! era's place for kind 3, and the columns as in `rows::stored`. Kind 1 has only updates. After a
//! 0, they follow unpacked.

use foldhash::HashMap;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::rows::{Life, RowVersions, ValueRef, put_varint, take_varint};
use rusqlite::Connection;

use super::damaged;
use crate::rows::prepared::Prepared;
use crate::{Result, file};

/// The key in `_meshrow_meta`.
const WORDS: &str = "run_words";
/// The list is saved whole when it grows. An entry that needs a further word is not packed.
const MAX_WORDS: usize = 1 << 16;

/// What an entry's life is. Any other entry follows this tag as it is.
const UNPACKED: u64 = 0;
const UPDATED: u64 = 1;
const INSERTED: u64 = 2;
const DELETED: u64 = 3;

/// The first word is the time from which the others count.
#[derive(Default)]
pub(super) struct Words {
    list: Vec<u64>,
    /// Filled when the first entry is packed.
    places: HashMap<u64, u64>,
    /// How many the file has.
    saved: usize,
    decoded: RowVersions,
}

impl Words {
    pub fn read(conn: &Connection) -> Result<Self> {
        let bytes = file::read_meta(conn, WORDS)?.unwrap_or_default();
        let (words, []) = bytes.as_chunks() else { return Err(damaged()) };
        let list: Vec<_> = words.iter().copied().map(u64::from_le_bytes).collect();
        Ok(Self { saved: list.len(), list, ..Self::default() })
    }

    /// `put` is [`file::PUT_META`].
    pub fn save(&mut self, put: &mut Prepared) -> Result<()> {
        if std::mem::replace(&mut self.saved, self.list.len()) != self.list.len() {
            let bytes: Vec<_> = self.list.iter().flat_map(|word| word.to_le_bytes()).collect();
            put.execute([ValueRef::Text(WORDS.as_bytes()), ValueRef::Blob(&bytes)])?;
        }
        Ok(())
    }

    /// No packed block may be left.
    pub fn clear(&mut self) {
        *self = Self { saved: self.saved, ..Self::default() };
    }

    /// Replaces `out` with the packed form of encoded versions, which is never empty.
    pub fn pack(&mut self, versions: &[u8], out: &mut Vec<u8>) {
        let mut decoded = std::mem::take(&mut self.decoded);
        out.clear();
        if decoded.decode_from(versions).and_then(|()| self.put(&decoded, out)).is_none() {
            out.clear();
            put_varint(out, UNPACKED);
            out.extend_from_slice(versions);
        }
        self.decoded = decoded;
    }

    fn put(&mut self, versions: &RowVersions, out: &mut Vec<u8>) -> Option<()> {
        let Life { since, era, .. } = versions.life;
        let is_it = |kind: &u64| life_of(*kind, since, era.time) == versions.life;
        let kind = [UPDATED, INSERTED, DELETED].into_iter().find(is_it);
        let kind = kind.filter(|_| versions.hidden.is_empty())?;
        put_varint(out, (versions.assigned.len() as u64) << 2 | kind);
        if self.list.is_empty() {
            self.place_of(versions.newest())?;
        }
        if kind != UPDATED {
            self.put_stamp(since, out)?;
        }
        if kind == DELETED {
            put_varint(out, self.place_of(era.time)?);
        }
        let mut previous = since;
        for &(column, stamp) in &versions.assigned {
            let differs = std::mem::replace(&mut previous, stamp) != stamp;
            put_varint(out, u64::from(column) << 1 | u64::from(differs));
            if differs {
                self.put_stamp(stamp, out)?;
            }
        }
        Some(())
    }

    fn put_stamp(&mut self, stamp: HlcTimestamp, out: &mut Vec<u8>) -> Option<()> {
        let later = stamp.time.wrapping_sub(self.list[0]).cast_signed();
        put_varint(out, (later << 1 ^ later >> 63).cast_unsigned());
        put_varint(out, self.place_of(stamp.origin.0)?);
        Some(())
    }

    fn place_of(&mut self, word: u64) -> Option<u64> {
        if self.places.is_empty() {
            self.places.extend(self.list.iter().copied().zip(0..));
        }
        if let Some(place) = self.places.get(&word) {
            return Some(*place);
        }
        let place = Some(self.list.len()).filter(|it| *it < MAX_WORDS)? as u64;
        self.list.push(word);
        self.places.insert(word, place);
        Some(place)
    }

    /// Replaces `out` with the encoded versions that were packed. `versions` is room to work in.
    pub fn unpack(
        &self,
        mut packed: &[u8],
        versions: &mut RowVersions,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let (input, list) = (&mut packed, &self.list);
        let word =
            |input: &mut &[u8]| list.get(usize::try_from(take_varint(input)?).ok()?).copied();
        let stamp = |input: &mut &[u8]| {
            let later = take_varint(input)?;
            let time = list.first()?.wrapping_add(later >> 1 ^ (later & 1).wrapping_neg());
            Some(HlcTimestamp { time, origin: OriginId(word(input)?) })
        };
        out.clear();
        let head = take_varint(input)?;
        if head == UNPACKED {
            out.extend_from_slice(input);
            return Some(());
        }
        let kind = head & 3;
        let since = if kind == UPDATED { HlcTimestamp::default() } else { stamp(input)? };
        let era = if kind == DELETED { word(input).filter(|it| *it <= since.time)? } else { 0 };
        versions.life = life_of(kind, since, era);
        versions.assigned.clear();
        versions.hidden.clear();
        let mut previous = since;
        for _ in 0..head >> 2 {
            let head = take_varint(input)?;
            if head & 1 == 1 {
                previous = stamp(input)?;
            }
            versions.assigned.push(((head >> 1).try_into().ok()?, previous));
        }
        versions.encode(out);
        Some(())
    }
}

/// The life of a row that has only been updated, was inserted once, or was deleted once.
fn life_of(kind: u64, since: HlcTimestamp, era: Micros) -> Life {
    let era = HlcTimestamp { time: era, origin: OriginId(0) };
    match kind {
        UPDATED => Life { live: true, ..Life::default() },
        INSERTED => Life { since, live: true, ..Life::default() },
        _ => Life { since, era, deleted: since, ..Life::default() },
    }
}
