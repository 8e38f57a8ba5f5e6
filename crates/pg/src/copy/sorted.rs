//! The rows of a large `COPY` in the order of their keys, in which each page of the table is written once.

use std::{io, panic, thread};

use bytes::Bytes;
use meshrow_api::{ApiError, Code, Value, ValueRef};
use meshrow_core::mapped::Watch;
use meshrow_core::rows::{put_varint, take_varint};
use meshrow_store::budget::STACK_BYTES;
use meshrow_store::{Borrower, Input, Record, Spool};

use crate::error::Result;
use crate::rows::spool_failed;

/// Rows are sorted this many at a time, which bounds the memory. No transaction takes more.
const LOT_ROWS: usize = 2 << 20;
/// So many rows are read side by side, so that their waits for memory overlap.
const WINDOW: usize = 32;

#[derive(Debug)]
pub(crate) struct Sorted {
    /// For each row: its length, its key, its line and its values. Places count through all the parts.
    parts: Vec<Bytes>,
    /// Where each row begins, in order.
    starts: Bytes,
    width: usize,
}

impl Sorted {
    /// `key` has the places of the key's columns in a row. Rows with one key keep their order. Each part gets
    /// a thread.
    pub fn new(
        parts: impl Iterator<Item = impl Iterator<Item = Result<Record>> + Send>,
        key: &[usize],
        width: usize,
        spool: impl Fn() -> Spool,
    ) -> Result<Self> {
        let parts = thread::scope(|scope| {
            let start = |records| {
                let (thread, rows) = (thread::Builder::new().name("copy".into()), spool());
                thread.stack_size(STACK_BYTES).spawn_scoped(scope, || encode(records, key, rows))
            };
            let threads = parts.map(start).collect::<io::Result<Vec<_>>>();
            let threads = threads.map_err(|error| {
                ApiError::new(Code::Overloaded, format!("no thread can read COPY's rows: {error}"))
            })?;
            let ended = threads.into_iter().map(|it| it.join());
            ended.map(|it| it.unwrap_or_else(|it| panic::resume_unwind(it))).collect::<Result<_>>()
        })?;
        let (sorted, mut starts) = (Self { parts, starts: Bytes::new(), width }, spool());
        let (mut next, _watches) = (0, sorted.watches());
        while sorted.part_from(next).is_some() {
            for (_, start) in sorted.sort_lot(&mut next).ok_or_else(unreadable)? {
                starts.append(|out| out.extend(start.to_le_bytes())).map_err(spool_failed)?;
            }
        }
        Ok(Self { starts: starts.finish().map_err(spool_failed)?, ..sorted })
    }

    fn watches(&self) -> Vec<Watch> {
        self.parts.iter().chain([&self.starts]).map(|it| Watch::over(it)).collect()
    }

    /// The rest of the part in which this place is.
    fn part_from(&self, start: u32) -> Option<&[u8]> {
        let mut start = start as usize;
        self.parts.iter().find_map(|part| match start.checked_sub(part.len()) {
            Some(further) => {
                start = further;
                None
            }
            None => Some(&part[start..]),
        })
    }

    fn row(&self, start: u32) -> Option<&[u8]> {
        take_bytes(&mut self.part_from(start)?)
    }

    /// Gives where each of the `next` rows begins, with its key's first bytes, which settle most comparisons.
    fn sort_lot(&self, next: &mut u32) -> Option<Vec<([u32; 3], u32)>> {
        let mut lot = Vec::new();
        while let Some(all) = self.part_from(*next).filter(|_| lot.len() < LOT_ROWS) {
            let (mut rest, mut prefix) = (all, [[0; 4]; 3]);
            let key = take_bytes(&mut take_bytes(&mut rest)?)?;
            prefix.as_flattened_mut().iter_mut().zip(key).for_each(|(to, it)| *to = *it);
            lot.push((prefix.map(u32::from_be_bytes), *next));
            *next = next.checked_add((all.len() - rest.len()).try_into().ok()?)?;
        }
        lot.sort_unstable_by_key(|&([a, b, c], start)| {
            [a, b, c, start].into_iter().fold(0, |all, it| all << 32 | u128::from(it))
        });
        for tied in lot.chunk_by_mut(|a, b| a.0 == b.0) {
            tied.sort_unstable_by_key(|it| {
                (self.row(it.1).and_then(|mut it| take_bytes(&mut it)), it.1)
            });
        }
        Some(lot)
    }

    /// Each row's line and encoded values, in order.
    fn rows(&self) -> impl Iterator<Item = Option<(u64, &[u8])>> {
        let window = |starts: &[[u8; 4]]| {
            Vec::from_iter(starts.iter().map(|start| self.row(u32::from_le_bytes(*start))))
        };
        self.starts.as_chunks().0.chunks(WINDOW).flat_map(window).map(|row| {
            let mut rest = row?;
            take_bytes(&mut rest)?;
            Some((take_varint(&mut rest)?, rest))
        })
    }
}

impl Input for Sorted {
    fn records(&self) -> Box<dyn Iterator<Item = Result<Record, ApiError>> + '_> {
        let record = |(line, mut rest): (u64, &[u8])| {
            let values = (0..self.width).map(|_| take_value(&mut rest).map(Value::from));
            Some((line, values.collect::<Option<_>>()?))
        };
        let watches = self.watches();
        Box::new(self.rows().map(move |row| {
            let _kept = &watches;
            row.and_then(record).ok_or_else(unreadable)
        }))
    }

    fn known_len(&self) -> usize {
        self.starts.len() / size_of::<u32>()
    }

    fn lend(&self, take: &mut Borrower<'_>) -> meshrow_store::Result<()> {
        let (mut values, _watches) = (Vec::new(), self.watches());
        for row in self.rows() {
            let mut rest = row.unwrap_or_default().1;
            values.clear();
            values.extend(std::iter::from_fn(|| take_value(&mut rest)));
            if values.len() != self.width {
                return Err(meshrow_store::Error::Client(unreadable()));
            }
            take(&values)?;
        }
        Ok(())
    }
}

fn encode(
    records: impl Iterator<Item = Result<Record>>,
    key: &[usize],
    mut rows: Spool,
) -> Result<Bytes> {
    let (mut sort_key, mut row) = (Vec::new(), Vec::new());
    for record in records {
        let (line, values) = record?;
        sort_key.clear();
        key.iter().for_each(|at| put_key(&mut sort_key, &values[*at]));
        row.clear();
        put_bytes(&mut row, &sort_key);
        put_varint(&mut row, line);
        values.into_iter().for_each(|value| put_value(&mut row, &value));
        rows.append(|out| put_bytes(out, &row)).map_err(spool_failed)?;
    }
    Ok(rows.finish().map_err(spool_failed)?)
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

fn take_value<'a>(rest: &mut &'a [u8]) -> Option<ValueRef<'a>> {
    Some(match (rest.split_off_first()?, take_bytes(rest)?) {
        (0, _) => ValueRef::Null,
        (1, bytes) => ValueRef::Integer(i64::from_le_bytes(bytes.try_into().ok()?)),
        (2, bytes) => ValueRef::Real(f64::from_le_bytes(bytes.try_into().ok()?)),
        (3, bytes) => ValueRef::Text(str::from_utf8(bytes).ok()?),
        (_, bytes) => ValueRef::Blob(bytes),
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
