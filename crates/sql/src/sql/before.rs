//! The values that a client's transaction replaces, which an undo needs.
//!
//! Each update and delete adds one row: its table, the old cells with the key's among them, and a zero.
//! Rows stand alone, so two runs of them can be joined. Of two values for one cell, the first counts.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::rows::{ColumnId, DecodeError, TableId, ValueRef, put_varint, take_varint};
use rusqlite::types::ValueRef as Sql;

use crate::Spool;
use crate::budget::free_disk;

// Each value starts with a number whose low bits are one of these. The rest is its length.
const NUMBER: u64 = 0;
const REAL: u64 = 1;
const TEXT: u64 = 2;
const BLOB: u64 = 3;
/// A real has eight bytes, so one with none can stand for NULL.
const NULL: u64 = REAL;
/// A spool takes a long value in parts of this size, and needs no file for less.
const PART_BYTES: usize = 1 << 20;
/// Most values are shorter.
const SHORT_BYTES: usize = 256;
/// No cell takes more besides its text or blob, nor does a row's table with its end.
const CELL_BYTES: usize = 16;
/// They take at most this part of the free disk.
const DISK_DIVISOR: u64 = 16;

/// Collects them. It never fails: past its limit, or on any error, it gives up.
pub(crate) struct Before {
    dir: Arc<Path>,
    spool: Option<Spool>,
    limit: usize,
    has_looked_at_disk: bool,
}

impl Before {
    pub fn new(dir: Arc<Path>, limit: usize) -> Self {
        let spool = (limit > 0).then(|| Spool::new(dir.clone()));
        Self { dir, spool, limit, has_looked_at_disk: false }
    }

    /// Does what the next three do, and more quickly if the row is short.
    #[inline]
    pub fn add_row<'a>(
        &mut self,
        table: TableId,
        cells: impl Iterator<Item = (ColumnId, Sql<'a>)> + Clone,
    ) {
        let Some(spool) = &mut self.spool else { return };
        let length = |(_, value): (_, Sql)| CELL_BYTES + value.as_bytes().map_or(0, <[u8]>::len);
        let most = CELL_BYTES + cells.clone().map(length).sum::<usize>();
        if spool.len() + most > self.limit.min(PART_BYTES) {
            self.begin_row(table);
            cells.for_each(|(column, value)| self.add_cell(column, value));
            return self.end_row();
        }
        let put = |out: &mut Vec<u8>| {
            out.reserve(most.max(SHORT_BYTES.saturating_sub(out.len())));
            put_row(out, table, cells);
        };
        if spool.append(put).is_err() {
            self.spool = None;
        }
    }

    pub fn begin_row(&mut self, table: TableId) {
        self.put(&[table.into()], &[]);
    }

    pub fn add_cell(&mut self, column: ColumnId, value: Sql<'_>) {
        with_cell(column, value, |numbers, bytes| self.put(numbers, bytes));
    }

    pub fn end_row(&mut self) {
        self.put(&[0], &[]);
    }

    /// Gives up if that frees some of the disk, and says whether it did.
    pub fn give_way(&mut self) -> bool {
        self.spool.take_if(|spool| spool.len() > PART_BYTES).is_some()
    }

    pub fn finish(self) -> Option<Bytes> {
        self.spool?.finish().ok()
    }

    #[inline]
    fn put(&mut self, numbers: &[u64], bytes: &[u8]) {
        let Some(spool) = &mut self.spool else { return };
        let len = spool.len() + bytes.len();
        if len > PART_BYTES && !std::mem::replace(&mut self.has_looked_at_disk, true) {
            self.limit = self.limit.min((free_disk(&self.dir) / DISK_DIVISOR) as usize);
        }
        let (short, long) = bytes.split_at(bytes.len().min(SHORT_BYTES));
        let head = |out: &mut Vec<u8>| {
            out.reserve(SHORT_BYTES.saturating_sub(out.len()));
            numbers.iter().for_each(|number| put_varint(out, *number));
            out.extend_from_slice(short);
        };
        let is_kept = len <= self.limit
            && spool.append(head).is_ok()
            && long.chunks(PART_BYTES).all(|part| spool.write_all(part).is_ok());
        if !is_kept {
            self.spool = None;
        }
    }
}

/// Gives `put` the numbers and then the bytes that stand for a cell.
#[inline]
fn with_cell(column: ColumnId, value: Sql<'_>, put: impl FnOnce(&[u64], &[u8])) {
    let word;
    let (kind, bytes) = match value {
        Sql::Null => (NULL, &[][..]),
        Sql::Integer(number) => {
            word = number.to_le_bytes();
            (NUMBER, &word[..8 - number.leading_zeros() as usize / 8])
        }
        Sql::Real(number) => {
            word = number.to_le_bytes();
            (REAL, &word[..])
        }
        Sql::Text(bytes) => (TEXT, bytes),
        Sql::Blob(bytes) => (BLOB, bytes),
    };
    put(&[u64::from(column) + 1, (bytes.len() as u64) << 2 | kind], bytes);
}

/// Appends a whole row, as [`Before`] would.
pub fn put_row<'a>(
    out: &mut Vec<u8>,
    table: TableId,
    cells: impl Iterator<Item = (ColumnId, Sql<'a>)>,
) {
    put_varint(out, table.into());
    for (column, value) in cells {
        with_cell(column, value, |numbers, bytes| {
            numbers.iter().for_each(|number| put_varint(out, *number));
            out.extend_from_slice(bytes);
        });
    }
    put_varint(out, 0);
}

/// The table and the cells of a row that [`put_row`] has written at the start of these bytes.
#[inline]
pub(crate) fn cells_of(mut row: &[u8]) -> (u64, impl Iterator<Item = (ColumnId, ValueRef<'_>)>) {
    let table = take_varint(&mut row).expect("it was put");
    (table, std::iter::from_fn(move || take_cell(&mut row).expect("it was put")))
}

/// Gives `Some(None)` at the end of the row.
#[inline]
fn take_cell<'a>(input: &mut &'a [u8]) -> Option<Option<(ColumnId, ValueRef<'a>)>> {
    let Some(column) = take_varint(input)?.checked_sub(1) else { return Some(None) };
    let head = take_varint(input)?;
    let bytes = input.split_off(..usize::try_from(head >> 2).ok()?)?;
    let value = match head & 3 {
        _ if head == NULL => ValueRef::Null,
        NUMBER => {
            let mut word = [0; 8];
            word.get_mut(..bytes.len())?.copy_from_slice(bytes);
            ValueRef::Integer(i64::from_le_bytes(word))
        }
        REAL => ValueRef::Real(f64::from_le_bytes(bytes.try_into().ok()?)),
        TEXT => ValueRef::Text(bytes),
        _ => ValueRef::Blob(bytes),
    };
    Some(Some((column.try_into().ok()?, value)))
}

/// What one update or delete replaced.
#[derive(Debug)]
pub struct OldRow<'a> {
    /// Where it starts.
    pub offset: usize,
    pub table: TableId,
    pub cells: Vec<(ColumnId, ValueRef<'a>)>,
}

/// Reads [`Local::before`](crate::Local::before).
pub struct OldRows<'a> {
    rest: &'a [u8],
    len: usize,
}

impl<'a> OldRows<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes, len: bytes.len() }
    }

    fn read(&mut self) -> Option<OldRow<'a>> {
        let (offset, mut input) = (self.len - self.rest.len(), std::mem::take(&mut self.rest));
        let (table, mut cells) = (take_varint(&mut input)?.try_into().ok()?, Vec::new());
        while let Some(cell) = take_cell(&mut input)? {
            cells.push(cell);
        }
        self.rest = input;
        Some(OldRow { offset, table, cells })
    }
}

impl<'a> Iterator for OldRows<'a> {
    type Item = Result<OldRow<'a>, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        (!self.rest.is_empty()).then(|| self.read().ok_or(DecodeError))
    }
}
