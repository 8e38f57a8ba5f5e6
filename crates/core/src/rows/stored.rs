//! The bytes in which a key's versions are kept on disk.
//!
//! They are `assigned columns × 2 + live`, then an entry for the insert or delete that won,
//! and one for each assigned column. An entry is `column id × 2 + fresh`, and if fresh a stamp
//! (time and origin, 8 little-endian bytes each). Otherwise it shares the previous entry's stamp.
//! The values of assigned columns that the table does not show come last, each a column id and a
//! value.
//!
//! The first entry has flags in place of a column id, and what they announce follows it. Without
//! flags, the key's *era* (the delete that the winner knew of, or just after it for a delete) and
//! its newest delete are both the winner's stamp. Format 3 had no flags.
//!
//! | Flag | Meaning |
//! |---|---|
//! | 1 | Set with any other. Alone, there is no era and no delete |
//! | 2 | The era follows: `how much older it is × 2 + has origin`, and that origin |
//! | 4, 8 | The newest delete is the winner, or its stamp follows. With neither it is the era |
//! | 16 | A time follows, in 8 bytes, until which the entry must be kept |

use super::codec::{put_value, take_value};
use super::{ColumnId, Life, RowVersions, Value, put_varint, take_varint};
use crate::ids::{HlcTimestamp, Micros, OriginId};

// These flags say how to read the rest of a life. With none of them, its era and its newest delete
// are both its own stamp, which is what versions of file format 3 mean.

/// Alone, it means that there is neither an era nor a delete.
const APART: u32 = 1;
const ERA_FOLLOWS: u32 = 2;
/// Without this or the next, the newest delete is the era.
const DELETED_IS_SINCE: u32 = 4;
const DELETED_FOLLOWS: u32 = 8;
const DISPLACED_FOLLOWS: u32 = 16;

impl RowVersions {
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut previous = HlcTimestamp::default();
        put_varint(out, (self.assigned.len() as u64) << 1 | u64::from(self.life.live));
        put_life(out, &self.life, &mut previous);
        for (column, stamp) in &self.assigned {
            put_stamped(out, *column, *stamp, &mut previous);
        }
        for (column, value) in &self.hidden {
            put_varint(out, u64::from(*column));
            put_value(out, value);
        }
    }

    /// Whether `encode` wrote these bytes for a dead row.
    pub fn encodes_tombstone(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|head| head & 1 == 0)
    }

    /// Whether `encode` wrote these bytes for a live row with no update and no delete. Any newer
    /// insert or delete replaces such versions whole, so it need not read them.
    pub fn encodes_bare_insert(bytes: &[u8]) -> bool {
        bytes.starts_with(&[1, (APART << 1 | 1) as u8])
    }

    /// Whether `encode` may have written these bytes for a key with an insert or delete.
    pub fn encodes_life(mut bytes: &[u8]) -> bool {
        take_varint(&mut bytes).and_then(|_| take_varint(&mut bytes)).is_none_or(|it| it & 1 == 1)
    }

    /// [`newest`](Self::newest), from what `encode` wrote.
    pub fn newest_encoded(mut input: &[u8]) -> Option<Micros> {
        let (input, mut previous) = (&mut input, HlcTimestamp::default());
        let assigned = take_varint(input)? >> 1;
        (0..assigned).try_fold(take_life(input, &mut previous)?.newest(), |newest, _| {
            Some(take_stamped(input, &mut previous)?.1.time.max(newest))
        })
    }

    /// Reads all of `input`, or gives `None` if `encode` did not write it.
    pub fn decode(input: &[u8]) -> Option<Self> {
        let mut versions = Self::default();
        versions.decode_from(input).map(|()| versions)
    }

    /// The same, in the memory that these versions have.
    pub fn decode_from(&mut self, mut input: &[u8]) -> Option<()> {
        let (input, mut previous) = (&mut input, HlcTimestamp::default());
        let head = take_varint(input)?;
        self.life = Life { live: head & 1 == 1, ..take_life(input, &mut previous)? };
        self.assigned.clear();
        for _ in 0..head >> 1 {
            self.assigned.push(take_stamped(input, &mut previous)?);
        }
        self.hidden.clear();
        while !input.is_empty() {
            let mut cell = (take_varint(input)?.try_into().ok()?, Value::Null);
            take_value(input, &mut cell.1)?;
            self.hidden.push(cell);
        }
        Some(())
    }
}

fn put_life(out: &mut Vec<u8>, life: &Life, previous: &mut HlcTimestamp) {
    let Life { since, era, deleted, displaced, .. } = *life;
    if (era, deleted, displaced) == (since, since, 0) {
        return put_stamped(out, 0, since, previous);
    }
    let flag = |flag, is_set: bool| if is_set { flag } else { 0 };
    let flags = APART
        | flag(ERA_FOLLOWS, era != HlcTimestamp::default())
        | flag(DELETED_IS_SINCE, deleted == since)
        | flag(DELETED_FOLLOWS, deleted != since && deleted != era)
        | flag(DISPLACED_FOLLOWS, displaced != 0);
    put_stamped(out, flags, since, previous);
    if flags & ERA_FOLLOWS != 0 {
        // Most deletes' eras are just after a prune point, where the origin is zero.
        put_varint(out, (since.time - era.time) << 1 | u64::from(era.origin.0 != 0));
        if era.origin.0 != 0 {
            put_word(out, era.origin.0);
        }
    }
    if flags & DELETED_FOLLOWS != 0 {
        put_stamp(out, deleted);
    }
    if flags & DISPLACED_FOLLOWS != 0 {
        put_word(out, displaced);
    }
}

fn take_life(input: &mut &[u8], previous: &mut HlcTimestamp) -> Option<Life> {
    let (flags, since) = take_stamped(input, previous)?;
    let mut life = Life { since, ..Life::default() };
    if flags == 0 {
        return Some(Life { era: since, deleted: since, ..life });
    }
    if flags & ERA_FOLLOWS != 0 {
        let head = take_varint(input)?;
        let origin = OriginId(if head & 1 == 1 { take_word(input)? } else { 0 });
        life.era = HlcTimestamp { time: since.time.checked_sub(head >> 1)?, origin };
    }
    life.deleted = match flags & (DELETED_IS_SINCE | DELETED_FOLLOWS) {
        0 => life.era,
        DELETED_IS_SINCE => since,
        _ => take_stamp(input)?,
    };
    if flags & DISPLACED_FOLLOWS != 0 {
        life.displaced = take_word(input)?;
    }
    Some(life)
}

/// Columns are mostly assigned together, so a stamp is written only when it differs from the last.
fn put_stamped(
    out: &mut Vec<u8>,
    column: ColumnId,
    stamp: HlcTimestamp,
    previous: &mut HlcTimestamp,
) {
    let differs = stamp != *previous;
    put_varint(out, u64::from(column) << 1 | u64::from(differs));
    if differs {
        put_stamp(out, stamp);
    }
    *previous = stamp;
}

fn take_stamped(
    input: &mut &[u8],
    previous: &mut HlcTimestamp,
) -> Option<(ColumnId, HlcTimestamp)> {
    let head = take_varint(input)?;
    if head & 1 == 1 {
        *previous = take_stamp(input)?;
    }
    Some(((head >> 1).try_into().ok()?, *previous))
}

pub(super) fn put_stamp(out: &mut Vec<u8>, stamp: HlcTimestamp) {
    put_word(out, stamp.time);
    put_word(out, stamp.origin.0);
}

pub(super) fn take_stamp(input: &mut &[u8]) -> Option<HlcTimestamp> {
    Some(HlcTimestamp { time: take_word(input)?, origin: OriginId(take_word(input)?) })
}

fn put_word(out: &mut Vec<u8>, word: u64) {
    out.extend_from_slice(&word.to_le_bytes());
}

fn take_word(input: &mut &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_of_format_3_have_their_own_stamp_as_era_and_newest_delete() {
        let words = |time: u64, origin: u64| [time.to_le_bytes(), origin.to_le_bytes()].concat();
        // A row that was inserted at 5, and whose column 2 was assigned at 9.
        let bytes = [&[3, 1][..], &words(5, 7), &[5], &words(9, 8)].concat();
        let since = HlcTimestamp { time: 5, origin: OriginId(7) };
        let life = Life { since, era: since, deleted: since, displaced: 0, live: true };
        let assigned = vec![(2, HlcTimestamp { time: 9, origin: OriginId(8) })];
        let versions = RowVersions { life, assigned, hidden: Vec::new() };
        assert_eq!(RowVersions::decode(&bytes), Some(versions));
        assert_eq!(RowVersions::newest_encoded(&bytes), Some(9));
    }
}
