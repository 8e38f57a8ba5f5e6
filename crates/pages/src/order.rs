//! The order of keys: NULL, then numbers, then text under a collation, then blobs.

use std::cmp::Ordering;

use parking_lot::Mutex;

use crate::ValueRef::{self, Blob, Integer, Null, Real, Text};
use crate::record;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Collation {
    Binary,
    NoCase,
    Rtrim,
}

impl Collation {
    pub fn named(name: &str) -> Option<Self> {
        match &*name.to_ascii_uppercase() {
            "BINARY" => Some(Self::Binary),
            "NOCASE" => Some(Self::NoCase),
            "RTRIM" => Some(Self::Rtrim),
            _ => None,
        }
    }
}

/// How one value of a key is ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Part {
    pub collation: Collation,
    pub descends: bool,
}

impl Part {
    /// A copy that lasts. Few orders differ, and threads then share no count of references.
    pub fn keep(parts: &[Self]) -> &'static [Self] {
        static KEPT: Mutex<Vec<&'static [Part]>> = Mutex::new(Vec::new());
        let mut kept = KEPT.lock();
        kept.iter()
            .copied()
            .find(|it| *it == parts)
            .unwrap_or_else(|| kept.push_mut(parts.to_vec().leak()))
    }

    #[inline(always)]
    pub fn compare(self, a: ValueRef<'_>, b: ValueRef<'_>) -> Ordering {
        let order = match (a, b) {
            (Text(a), Text(b)) if self.collation == Collation::Binary => compare_bytes(a, b),
            (Integer(a), Integer(b)) => a.cmp(&b),
            _ => compare_any(a, b, self.collation),
        };
        if self.descends { order.reverse() } else { order }
    }

    /// Appends bytes that sort as the value does, and that begin no other value's.
    #[inline(always)]
    pub fn put_sort_key(self, value: ValueRef<'_>, out: &mut Vec<u8>) {
        match (value, self) {
            (Text(text), Self { collation: Collation::Binary, descends: false }) => {
                out.push(class(value));
                put_string(text, out);
            }
            _ => self.put_any_sort_key(value, out),
        }
    }

    fn put_any_sort_key(self, value: ValueRef<'_>, out: &mut Vec<u8>) {
        let start = out.len();
        out.push(class(value));
        match (value, self.collation) {
            (Null, _) => {}
            (Integer(_) | Real(_), _) => {
                let (nearest, rest) = number_key(value);
                out.extend_from_slice(&nearest.to_be_bytes());
                out.extend_from_slice(&rest.to_be_bytes());
            }
            (Text(text), Collation::NoCase) => put_escaped(folded(text), out),
            (Text(text), Collation::Rtrim) => put_string(trimmed(text), out),
            (Text(bytes) | Blob(bytes), _) => put_string(bytes, out),
        }
        if self.descends {
            out[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }
}

/// Compares a key with as many of a record's first values. Gives `None` if the record is malformed,
/// or is cut off before that is decided.
#[inline(always)]
pub(crate) fn compare(parts: &[Part], key: &[ValueRef<'_>], record: &[u8]) -> Option<Ordering> {
    let mut values = record::values(record);
    for (part, value) in parts.iter().zip(key) {
        match part.compare(*value, values.next()?) {
            Ordering::Equal => {}
            order => return Some(order),
        }
    }
    Some(Ordering::Equal)
}

/// Most keys differ within a few words, which costs less to find here than in a call of `memcmp`.
#[inline(always)]
pub(crate) fn compare_bytes(a: &[u8], b: &[u8]) -> Ordering {
    let len = a.len().min(b.len());
    if len < 8 {
        return a.iter().cmp(b);
    } else if len > 64 {
        return a.cmp(b);
    }
    let word = |bytes: &[u8], at: usize| u64::from_be_bytes(bytes[at..at + 8].as_chunks().0[0]);
    let mut at = 0;
    while at + 8 < len && word(a, at) == word(b, at) {
        at += 8;
    }
    let at = at.min(len - 8);
    (word(a, at), a.len()).cmp(&(word(b, at), b.len()))
}

fn compare_any(a: ValueRef<'_>, b: ValueRef<'_>, collation: Collation) -> Ordering {
    match (a, b, collation) {
        (Text(a), Text(b), Collation::NoCase) => folded(a).cmp(folded(b)),
        (Text(a), Text(b), Collation::Rtrim) => trimmed(a).cmp(trimmed(b)),
        (Text(a), Text(b), _) | (Blob(a), Blob(b), _) => compare_bytes(a, b),
        _ => (class(a), number_key(a)).cmp(&(class(b), number_key(b))),
    }
}

fn class(value: ValueRef<'_>) -> u8 {
    match value {
        Null => 1,
        Integer(_) | Real(_) => 2,
        Text(_) => 3,
        Blob(_) => 4,
    }
}

/// The nearest real and the distance from it, each changed so as to sort without a sign.
fn number_key(value: ValueRef<'_>) -> (u64, u16) {
    let (nearest, rest) = match value {
        Integer(number) => (number as f64, i128::from(number) - number as f64 as i128),
        // The sum has only one zero.
        Real(number) => (number + 0.0, 0),
        _ => (0.0, 0),
    };
    let bits = nearest.to_bits();
    (if nearest < 0.0 { !bits } else { bits | 1 << 63 }, (rest + 0x8000) as u16)
}

/// From a NUL on, `NOCASE` compares only the lengths.
fn folded(text: &[u8]) -> impl Iterator<Item = u8> {
    text.iter().scan(false, |has_ended, byte| {
        *has_ended |= *byte == 0;
        Some(if *has_ended { 0 } else { byte.to_ascii_lowercase() })
    })
}

fn trimmed(text: &[u8]) -> &[u8] {
    &text[..text.iter().rposition(|byte| *byte != b' ').map_or(0, |last| last + 1)]
}

#[inline(always)]
fn put_string(bytes: &[u8], out: &mut Vec<u8>) {
    if has_zero(bytes) {
        return put_escaped(bytes.iter().copied(), out);
    }
    out.extend_from_slice(bytes);
    out.extend_from_slice(&[0, 0]);
}

/// The standard search goes through a short string a byte at a time.
#[inline(always)]
pub fn has_zero(bytes: &[u8]) -> bool {
    const ONES: u64 = u64::MAX / 0xff;
    let zeros = |word: &[u8; 8]| {
        let word = u64::from_ne_bytes(*word);
        word.wrapping_sub(ONES) & !word & ONES << 7
    };
    match bytes.last_chunk() {
        Some(last) => bytes.as_chunks().0.iter().fold(zeros(last), |all, it| all | zeros(it)) != 0,
        None => bytes.contains(&0),
    }
}

/// Two zeros end a string, and a zero within it is followed by a one.
fn put_escaped(bytes: impl Iterator<Item = u8>, out: &mut Vec<u8>) {
    for byte in bytes {
        out.push(byte);
        out.extend((byte == 0).then_some(1));
    }
    out.extend([0, 0]);
}
