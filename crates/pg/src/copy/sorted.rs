//! The rows of a large `COPY` in the order of their keys, in which each page of the table is written once.

use bytes::Bytes;
use meshrow_api::{ApiError, Code, Value};
use meshrow_core::rows::{put_varint, take_varint};
use meshrow_store::{Input, Record, Spool};

use crate::error::Result;
use crate::rows::spool_failed;

/// Rows are sorted this many at a time, which bounds the memory. No transaction takes more.
const LOT_ROWS: usize = 2 << 20;

#[derive(Debug)]
pub(crate) struct Sorted {
    /// For each row: its key, its line and its values.
    bytes: Bytes,
    /// Where each row begins, in order.
    starts: Bytes,
    width: usize,
}

impl Sorted {
    /// `key` has the places of the key's columns in a row. Rows with one key keep their order.
    pub fn new(
        records: impl Iterator<Item = Result<Record>>,
        key: &[usize],
        [mut rows, mut starts]: [Spool; 2],
    ) -> Result<Self> {
        let (mut width, mut sort_key) = (0, Vec::new());
        for record in records {
            let (line, values) = record?;
            sort_key.clear();
            key.iter().for_each(|at| put_key(&mut sort_key, &values[*at]));
            let put = |out: &mut Vec<u8>| {
                put_bytes(out, &sort_key);
                put_varint(out, line);
                values.iter().for_each(|value| put_value(out, value));
            };
            rows.append(put).map_err(spool_failed)?;
            width = values.len();
        }
        let bytes = rows.finish().map_err(spool_failed)?;
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            for (_, start) in sort_lot(&bytes, &mut rest, width).ok_or_else(unreadable)? {
                starts.append(|out| put_varint(out, start.into())).map_err(spool_failed)?;
            }
        }
        Ok(Self { starts: starts.finish().map_err(spool_failed)?, bytes, width })
    }

    fn record(&self, start: u64) -> Option<Record> {
        let rest = &mut self.bytes.get(start as usize..)?;
        take_bytes(rest)?;
        let line = take_varint(rest)?;
        Some((line, (0..self.width).map(|_| take_value(rest)).collect::<Option<_>>()?))
    }
}

impl Input for Sorted {
    fn records(&self) -> Box<dyn Iterator<Item = Result<Record, ApiError>> + '_> {
        let mut starts = &self.starts[..];
        let starts = std::iter::from_fn(move || take_varint(&mut starts));
        Box::new(starts.map(|start| self.record(start).ok_or_else(unreadable)))
    }
}

/// Gives where each of the next rows begins, with its key's first bytes, which settle most comparisons.
fn sort_lot(bytes: &[u8], rest: &mut &[u8], width: usize) -> Option<Vec<([u32; 3], u32)>> {
    let mut lot = Vec::new();
    while !rest.is_empty() && lot.len() < LOT_ROWS {
        let (start, mut prefix) = (u32::try_from(bytes.len() - rest.len()).ok()?, [[0; 4]; 3]);
        prefix.as_flattened_mut().iter_mut().zip(take_bytes(rest)?).for_each(|(to, it)| *to = *it);
        take_varint(rest)?;
        (0..width).try_for_each(|_| rest.split_off_first().and(take_bytes(rest)).map(drop))?;
        lot.push((prefix.map(u32::from_be_bytes), start));
    }
    let whole = |start: u32| (take_bytes(&mut &bytes[start as usize..]), start);
    lot.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| whole(a.1).cmp(&whole(b.1))));
    Some(lot)
}

/// Near enough to SQLite's order, which here decides only the speed.
fn put_key(out: &mut Vec<u8>, value: &Value) {
    match value {
        Value::Null => {}
        Value::Integer(number) => out.extend((number ^ i64::MIN).to_be_bytes()),
        Value::Real(number) => out.extend(number.to_be_bytes()),
        Value::Text(text) => out.extend(text.bytes().chain([0])),
        Value::Blob(blob) => out.extend(blob.iter().chain(&[0])),
    }
}

fn put_value(out: &mut Vec<u8>, value: &Value) {
    let (kind, bytes): (u8, &[u8]) = match value {
        Value::Null => (0, &[]),
        Value::Integer(number) => (1, &number.to_le_bytes()),
        Value::Real(number) => (2, &number.to_le_bytes()),
        Value::Text(text) => (3, text.as_bytes()),
        Value::Blob(blob) => (4, blob),
    };
    out.push(kind);
    put_bytes(out, bytes);
}

fn take_value(rest: &mut &[u8]) -> Option<Value> {
    Some(match (rest.split_off_first()?, take_bytes(rest)?) {
        (0, _) => Value::Null,
        (1, bytes) => Value::Integer(i64::from_le_bytes(bytes.try_into().ok()?)),
        (2, bytes) => Value::Real(f64::from_le_bytes(bytes.try_into().ok()?)),
        (3, bytes) => Value::Text(str::from_utf8(bytes).ok()?.into()),
        (_, bytes) => Value::Blob(bytes.into()),
    })
}

fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

fn take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = take_varint(rest)? as usize;
    rest.split_off(..len)
}

fn unreadable() -> ApiError {
    ApiError::new(Code::TooLarge, "COPY's rows take over 4 GiB: split the file")
}
