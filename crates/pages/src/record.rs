//! SQLite's records: the header's length, a *serial type* for each value, and then the values' bytes.

use smallvec::SmallVec;

use crate::ValueRef;

/// A row's or a key's values. Only wide ones allocate.
pub(crate) type ValueList<'a> = SmallVec<[ValueRef<'a>; 32]>;

/// The bytes that each serial type below 12 takes.
const WIDTHS: [u8; 12] = [0, 1, 2, 3, 4, 6, 8, 8, 0, 0, 0, 0];

/// Reads a varint at `at`, and moves past it.
#[inline(always)]
pub(crate) fn take_varint(bytes: &[u8], at: &mut usize) -> Option<u64> {
    let first = *bytes.get(*at)?;
    *at += 1;
    if first < 0x80 {
        return Some(first.into());
    }
    let mut value = u64::from(first & 0x7f);
    let ninth = *at + 7;
    loop {
        let byte = *bytes.get(*at)?;
        *at += 1;
        if *at > ninth {
            return Some(value << 8 | u64::from(byte));
        }
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
}

#[inline(always)]
pub(crate) fn put_varint(out: &mut Vec<u8>, value: u64) {
    if value < 0x80 { out.push(value as u8) } else { put_long_varint(out, value) }
}

fn put_long_varint(out: &mut Vec<u8>, value: u64) {
    let len = varint_len(value);
    let (high, last) = if len == 9 { (value >> 8, value) } else { (value >> 7, value & 0x7f) };
    out.extend((0..len - 1).rev().map(|group| (high >> (7 * group)) as u8 | 0x80));
    out.push(last as u8);
}

fn varint_len(value: u64) -> usize {
    ((value | 1).ilog2() as usize / 7 + 1).min(9)
}

/// A record's values as they are stored. So a whole number in a `REAL` column is an integer, and
/// columns that were added later are missing.
#[inline(always)]
pub fn values(record: &[u8]) -> Values<'_> {
    let mut at = 0;
    let len = take_varint(record, &mut at).filter(|len| *len >= at as u64);
    match len.and_then(|len| record.split_at_checked(len as usize)) {
        Some((header, body)) => Values { header, at, body },
        // A varint that never ends.
        None => Values { header: &[0x80], at: 0, body: &[] },
    }
}

/// It ends early if the record is cut short or malformed.
#[derive(Clone)]
pub struct Values<'a> {
    header: &'a [u8],
    at: usize,
    body: &'a [u8],
}

impl Values<'_> {
    /// Whether the values so far were exactly the whole record.
    #[inline]
    pub fn is_finished(&self) -> bool {
        self.at == self.header.len() && self.body.is_empty()
    }
}

impl<'a> Iterator for Values<'a> {
    type Item = ValueRef<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<ValueRef<'a>> {
        let mut at = self.at;
        let kind = take_varint(self.header, &mut at)? as usize;
        let value = if kind >= 12 {
            let bytes = self.body.split_off(..(kind - 12) / 2)?;
            if kind % 2 == 1 { ValueRef::Text(bytes) } else { ValueRef::Blob(bytes) }
        } else {
            let number = match *self.body.split_off(..usize::from(WIDTHS[kind]))? {
                [a] => i8::from_be_bytes([a]).into(),
                [a, b] => i16::from_be_bytes([a, b]).into(),
                [a, b, c] => (i32::from_be_bytes([a, b, c, 0]) >> 8).into(),
                [a, b, c, d] => i32::from_be_bytes([a, b, c, d]).into(),
                [a, b, c, d, e, f] => i64::from_be_bytes([a, b, c, d, e, f, 0, 0]) >> 16,
                ref bytes => bytes.try_into().map_or(0, i64::from_be_bytes),
            };
            match (kind, f64::from_bits(number.cast_unsigned())) {
                (1..=6, _) => ValueRef::Integer(number),
                (7, real) if !real.is_nan() => ValueRef::Real(real),
                (0 | 7, _) => ValueRef::Null,
                (8 | 9, _) => ValueRef::Integer(kind as i64 - 8),
                _ => return None,
            }
        };
        self.at = at;
        Some(value)
    }
}

#[inline(always)]
fn serial_type(value: ValueRef<'_>) -> usize {
    match value {
        ValueRef::Null => 0,
        ValueRef::Integer(number @ (0 | 1)) => 8 + number as usize,
        ValueRef::Integer(number) => {
            let bits = 64 - (number ^ number >> 63).leading_zeros();
            [1, 2, 3, 4, 5, 5, 6, 6][bits as usize / 8]
        }
        ValueRef::Real(_) => 7,
        ValueRef::Blob(bytes) => 12 + 2 * bytes.len(),
        ValueRef::Text(bytes) => 13 + 2 * bytes.len(),
    }
}

/// Appends a record of these values.
pub fn encode<'a>(
    values: impl IntoIterator<Item = ValueRef<'a>, IntoIter: Clone>,
    out: &mut Vec<u8>,
) {
    let (start, values) = (out.len(), values.into_iter());
    out.push(0);
    values.clone().for_each(|value| put_varint(out, serial_type(value) as u64));
    match out.len() - start {
        len @ ..0x80 => out[start] = len as u8,
        _ => put_long_header_len(out, start),
    }
    for value in values {
        match value {
            ValueRef::Null | ValueRef::Integer(0 | 1) => {}
            ValueRef::Integer(number) => {
                let spare = 8 - usize::from(WIDTHS[serial_type(value)]);
                out.extend_from_slice(&(number << (8 * spare)).to_be_bytes());
                out.truncate(out.len() - spare);
            }
            ValueRef::Real(number) => out.extend_from_slice(&number.to_be_bytes()),
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => out.extend_from_slice(bytes),
        }
    }
}

/// The length counts its own bytes, for which one was left at `start`.
#[cold]
fn put_long_header_len(out: &mut Vec<u8>, start: usize) {
    let (types, mut len) = (out.len() - start - 1, Vec::new());
    let with_own = |len: usize| types + varint_len(len as u64);
    put_varint(&mut len, with_own(with_own(types)) as u64);
    out.splice(start..=start, len);
}

/// Unlike `==`, this tells the two zeros apart.
#[inline]
pub(crate) fn is_identical(a: ValueRef<'_>, b: ValueRef<'_>) -> bool {
    match (a, b) {
        (ValueRef::Real(a), ValueRef::Real(b)) => a.to_bits() == b.to_bits(),
        _ => a == b,
    }
}

/// Values that own their bytes. Text need not be UTF-8, as it must in rusqlite's own type.
#[derive(Clone, Default)]
pub(crate) struct OwnedValues {
    /// A record for each.
    records: Vec<u8>,
    starts: Vec<usize>,
}

impl OwnedValues {
    pub fn clear(&mut self) {
        self.records.clear();
        self.starts.clear();
    }

    pub fn copy_from(&mut self, other: &Self) {
        self.records.clone_from(&other.records);
        self.starts.clone_from(&other.starts);
    }

    pub fn bytes(&self) -> usize {
        self.records.len()
    }

    pub fn push(&mut self, value: ValueRef<'_>) {
        self.starts.push(self.records.len());
        encode([value], &mut self.records);
    }

    pub fn get(&self, at: usize) -> Option<ValueRef<'_>> {
        values(&self.records[*self.starts.get(at)?..]).next()
    }
}
