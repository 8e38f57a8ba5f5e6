//! One spelling for all the keys that SQLite finds equal.
//!
//! `1` equals `1.0`, and a collation can equate `'a'` with `'A'` or `'a '`. Versions are filed
//! under an encoding in which equal keys have equal bytes, and which keeps a table's keys of one
//! type in their order, so that neighbouring rows have neighbouring versions.

use meshrow_core::rows::{TableId, Value, put_varint, take_varint};

const NULL: u8 = 1;
const INTEGER: u8 = 2;
const REAL: u8 = 3;
const TEXT: u8 = 4;
const BLOB: u8 = 5;
/// Follows a zero that is part of a string, and does not end it.
const ESCAPE: u8 = 0xff;
const SIGN: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Collation {
    Binary,
    NoCase,
    Rtrim,
}

impl Collation {
    pub fn name(self) -> &'static str {
        match self {
            Self::Binary => "BINARY",
            Self::NoCase => "NOCASE",
            Self::Rtrim => "RTRIM",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        [Self::Binary, Self::NoCase, Self::Rtrim]
            .into_iter()
            .find(|collation| collation.name().eq_ignore_ascii_case(name))
    }
}

/// Bytes that are equal for exactly those keys of `table` that name one row.
pub fn key_bytes(table: &meshrow_schema::Table, key: &[Value]) -> Vec<u8> {
    key_bytes_under(table.id, key, table.key.iter().map(|part| &*part.collation))
}

/// Bytes that are equal for exactly those values that the named collations find equal.
pub fn key_bytes_under<'a>(
    table: TableId,
    values: &[Value],
    collations: impl Iterator<Item = &'a str>,
) -> Vec<u8> {
    let collations = collations.map(|name| Collation::named(name).unwrap_or(Collation::Binary));
    let mut bytes = Vec::new();
    encode(table, values.iter().zip(collations), &mut bytes);
    bytes
}

/// Replaces `out` with the encoding of `key`.
pub(crate) fn encode<'a>(
    table: TableId,
    key: impl Iterator<Item = (&'a Value, Collation)>,
    out: &mut Vec<u8>,
) {
    out.clear();
    put_varint(out, u64::from(table));
    for (value, collation) in key {
        match value {
            Value::Null => out.push(NULL),
            Value::Integer(number) => put_word(out, INTEGER, number.cast_unsigned() ^ SIGN),
            Value::Real(number) if is_integer(*number) => {
                put_word(out, INTEGER, (*number as i64).cast_unsigned() ^ SIGN);
            }
            Value::Real(number) => put_word(out, REAL, number.to_bits()),
            Value::Text(text) => put_text(out, text, collation),
            Value::Blob(bytes) => put_string(out, BLOB, bytes),
        }
    }
}

fn is_integer(number: f64) -> bool {
    number.fract() == 0.0 && (-(SIGN as f64)..SIGN as f64).contains(&number)
}

fn put_word(out: &mut Vec<u8>, tag: u8, word: u64) {
    out.push(tag);
    out.extend_from_slice(&word.to_be_bytes());
}

fn put_text(out: &mut Vec<u8>, text: &[u8], collation: Collation) {
    match collation {
        Collation::Binary => put_string(out, TEXT, text),
        Collation::Rtrim => {
            let spaces = text.iter().rev().take_while(|byte| **byte == b' ').count();
            put_string(out, TEXT, &text[..text.len() - spaces]);
        }
        Collation::NoCase => {
            let mut folded = text.to_ascii_lowercase();
            // From a NUL on, NOCASE compares only the lengths.
            if let Some(nul) = folded.iter().position(|byte| *byte == 0) {
                folded[nul..].fill(0);
            }
            put_string(out, TEXT, &folded);
        }
    }
}

fn put_string(out: &mut Vec<u8>, tag: u8, bytes: &[u8]) {
    out.push(tag);
    if !meshrow_pages::has_zero(bytes) {
        out.extend_from_slice(bytes);
        return out.push(0);
    }
    for run in bytes.split_inclusive(|byte| *byte == 0) {
        out.extend_from_slice(run);
        if run.ends_with(&[0]) {
            out.push(ESCAPE);
        }
    }
    out.push(0);
}

/// Makes `key` equal to the one that was encoded, though perhaps spelt otherwise.
pub(crate) fn decode(input: &[u8], key: &mut Vec<Value>) -> Option<TableId> {
    let (table, mut input) = table_of(input)?;
    let (input, mut count) = (&mut input, 0);
    while let Some(tag) = input.split_off_first() {
        key.resize(key.len().max(count + 1), Value::Null);
        key[count] = match *tag {
            NULL => Value::Null,
            INTEGER => Value::Integer((take_word(input)? ^ SIGN).cast_signed()),
            REAL => Value::Real(f64::from_bits(take_word(input)?)),
            TEXT => Value::Text(take_string(input, key[count].take_buffer())?),
            BLOB => Value::Blob(take_string(input, key[count].take_buffer())?),
            _ => return None,
        };
        count += 1;
    }
    key.truncate(count);
    Some(table)
}

/// Also gives the rest of the encoded key.
pub(crate) fn table_of(mut input: &[u8]) -> Option<(TableId, &[u8])> {
    Some((take_varint(&mut input)?.try_into().ok()?, input))
}

/// The start of an encoded key as a number. Keys whose numbers differ are in the order of those.
#[inline]
pub(crate) fn prefix(key: &[u8]) -> u128 {
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..key.len()].copy_from_slice(key);
        padded
    }))
}

/// How many bytes two keys have in common at their start.
#[inline]
pub(crate) fn shared_len(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

fn take_word(input: &mut &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(input.split_off(..8)?.try_into().ok()?))
}

fn take_string(input: &mut &[u8], mut bytes: Vec<u8>) -> Option<Vec<u8>> {
    loop {
        let run = &input[..memchr::memchr(0, input)?];
        bytes.extend_from_slice(run);
        *input = &input[run.len() + 1..];
        let Some(rest) = input.strip_prefix(&[ESCAPE]) else { return Some(bytes) };
        *input = rest;
        bytes.push(0);
    }
}

#[cfg(test)]
mod tests {
    use rusqlite::Connection;

    use super::*;
    use crate::rows::prepared::Prepared;

    #[test]
    fn keys_encode_alike_exactly_when_sqlite_finds_them_equal() {
        let texts = ["", " ", "a", "A", "a ", "a\0x", "A\0y", "a\0", "é", "É", "1", "a\t"];
        let integers = [0, 1, -1, i64::MAX, i64::MIN, (1 << 53) + 1, 1 << 53];
        let reals =
            [0.0, -0.0, 1.0, 1.5, 2f64.powi(53), 2f64.powi(63), -(2f64.powi(63)), f64::INFINITY];
        let mut values = Vec::from(texts.map(Value::from));
        values.extend(texts.map(|text| Value::Blob(text.into())));
        values.extend(integers.map(Value::from).into_iter().chain(reals.map(Value::from)));

        let conn = Connection::open_in_memory().unwrap();
        for collation in [Collation::Binary, Collation::NoCase, Collation::Rtrim] {
            let sql = format!("SELECT 1 WHERE ?1 = ?2 COLLATE {}", collation.name());
            let mut compare = Prepared::new(&conn, &sql).unwrap();
            let mut equal = |a: &Value, b: &Value| {
                compare.run([a.as_ref(), b.as_ref()]).unwrap().step().unwrap()
            };
            let encoded = |value| {
                let mut out = Vec::new();
                encode(300, [(value, collation); 2].into_iter(), &mut out);
                out
            };
            for a in &values {
                let mut back = vec![Value::from("stale"); 3];
                let table = decode(&encoded(a), &mut back).unwrap();
                assert!(table == 300 && back.len() == 2 && equal(a, &back[1]), "{a:?}");
                for b in &values {
                    assert_eq!(encoded(a) == encoded(b), equal(a, b), "{a:?} {b:?} {collation:?}");
                }
            }
        }
    }
}
