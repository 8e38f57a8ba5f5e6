//! Settles most comparisons in a search by the first bytes of a key's first value, with no record parsed.

use std::cmp::Ordering;

use super::page::Format;
use crate::ValueRef;
use crate::order::{Collation, Part};

const BYTES: usize = size_of::<u128>();

/// By a value's length, the bytes of a word that are its own.
const MASKS: [u128; 64] = {
    let (mut masks, mut len) = ([u128::MAX; 64], 0);
    while len < BYTES {
        masks[len] = !(u128::MAX >> (8 * len));
        len += 1;
    }
    masks
};

#[derive(Clone, Copy)]
pub(super) enum Lead {
    /// The first bytes of a string, padded with zeros, and the serial type of an empty one.
    String(u128, u8),
    Integer(i64),
    /// Only a whole comparison will do.
    Other,
}

impl Lead {
    pub fn of(parts: &[Part], key: &[ValueRef<'_>]) -> Self {
        let word = |bytes: &[u8]| {
            u128::from_be_bytes(bytes.first_chunk().copied().unwrap_or_else(|| {
                let mut padded = [0; BYTES];
                padded[..bytes.len()].copy_from_slice(bytes);
                padded
            }))
        };
        match (parts.first().filter(|part| !part.descends).map(|part| part.collation), key.first())
        {
            (Some(Collation::Binary), Some(ValueRef::Text(text))) => Self::String(word(text), 13),
            (Some(_), Some(ValueRef::Blob(blob))) => Self::String(word(blob), 12),
            (Some(_), Some(ValueRef::Integer(number))) => Self::Integer(*number),
            _ => Self::Other,
        }
    }

    /// How the key compares with the index's cell whose body begins `bytes`, if this much can tell.
    #[inline(always)]
    pub fn compare(self, format: Format, bytes: &[u8]) -> Option<Ordering> {
        // The record's length takes one byte or two. Its header's, and the first serial type, must take one.
        let head: &[u8; 4] = bytes.first_chunk()?;
        let start = 1 + usize::from(head[0] >> 7);
        let (header, kind) = (head[start], head[start + 1]);
        let at = usize::from(header);
        if (head[start - 1] | header | kind) >= 0x80 || at + BYTES > format.least_local() {
            return None;
        }
        let word = u128::from_be_bytes(*bytes.get(start + at..)?.first_chunk()?);
        let order = match self {
            Self::String(lead, empty) => {
                let twice = kind.checked_sub(empty).filter(|it| it % 2 == 0)?;
                lead.cmp(&(word & MASKS[usize::from(twice / 2) % MASKS.len()]))
            }
            Self::Integer(number) => {
                let width = *[1, 2, 3, 4, 6, 8].get(usize::from(kind.wrapping_sub(1)))?;
                number.cmp(&((word >> 64) as i64 >> (64 - 8 * width)))
            }
            Self::Other => return None,
        };
        order.is_ne().then_some(order)
    }
}
