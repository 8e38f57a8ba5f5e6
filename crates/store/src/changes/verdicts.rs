//! The merge's decisions, packed in a few flat buffers that are handed to the writing thread.

use std::ops::Range;

use meshrow_core::rows::{Cell, ColumnId, Effect, Op, RowVersions, TableId, Value, Write};
use meshrow_pages::ValueRef;

use crate::owned;
use crate::rows::layout::Layout;

/// What to write for some keys.
#[derive(Default)]
pub struct Verdicts {
    bytes: Vec<u8>,
    /// Each row's cells, and then its key.
    values: Vec<(ColumnId, Flat)>,
    rows: Vec<Row>,
    /// Keys and their whole versions.
    versions: Vec<[Range<usize>; 2]>,
    /// What the effects so far do to the row of the key that is being settled.
    op: Option<Op>,
    pub(crate) lost_inserts: u64,
}

#[derive(Clone)]
enum Flat {
    Null,
    Integer(i64),
    Real(f64),
    Text(Range<usize>),
    Blob(Range<usize>),
}

struct Row {
    table: TableId,
    op: Op,
    cells: Range<usize>,
    key_end: usize,
}

/// All that a key's effects do to its row, as one effect.
#[derive(Clone, Copy)]
pub(crate) struct RowWrite<'a> {
    pub table: TableId,
    pub op: Op,
    key: &'a [(ColumnId, Flat)],
    cells: &'a [(ColumnId, Flat)],
    bytes: &'a [u8],
}

impl Verdicts {
    /// Empty ones, with room for about as much as these have.
    pub(super) fn like(&self) -> Self {
        let room = |len: usize| (len + len / 8).min(1 << 19);
        Self {
            bytes: Vec::with_capacity(room(self.bytes.len())),
            values: Vec::with_capacity(room(self.values.len())),
            rows: Vec::with_capacity(room(self.rows.len())),
            versions: Vec::with_capacity(room(self.versions.len())),
            ..Self::default()
        }
    }

    fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    fn flatten(&mut self, value: &Value) -> Flat {
        match value {
            Value::Null => Flat::Null,
            Value::Integer(number) => Flat::Integer(*number),
            Value::Real(number) => Flat::Real(*number),
            Value::Text(bytes) => Flat::Text(self.keep(bytes)),
            Value::Blob(bytes) => Flat::Blob(self.keep(bytes)),
        }
    }

    /// Where the cells of the key that is being settled begin.
    fn open(&self) -> usize {
        self.rows.last().map_or(0, |row| row.key_end)
    }

    fn assign(&mut self, cells: &[Cell]) {
        let open = self.open();
        for (column, value) in cells {
            let cell = (*column, self.flatten(value));
            if self.values[open..].last().is_none_or(|last| last.0 < *column) {
                self.values.push(cell);
                continue;
            }
            match self.values[open..].binary_search_by_key(column, |cell| cell.0) {
                Ok(at) => self.values[open + at] = cell,
                Err(at) => self.values.insert(open + at, cell),
            }
        }
    }

    /// Adds what one more effect of the present key requires.
    pub(super) fn add(&mut self, effect: &Effect, write: Write) {
        match write {
            Write::Nothing => return,
            Write::Remove => {
                self.values.truncate(self.open());
                return self.op = Some(Op::Delete);
            }
            Write::Whole => self.assign(&effect.cells),
            Write::Only(cells) => self.assign(&cells),
            Write::Under(cells) => {
                [&effect.cells, &cells].into_iter().for_each(|it| self.assign(it))
            }
        }
        self.op =
            Some(if effect.op == Op::Update { self.op.unwrap_or(Op::Update) } else { Op::Insert });
    }

    pub(super) fn changes_row(&self) -> bool {
        self.op.is_some()
    }

    /// Ends the present key's effects.
    pub(super) fn close_row(&mut self, layout: &Layout, key: &[Value]) {
        let (Some(op), cells) = (self.op.take(), self.open()..self.values.len()) else { return };
        for (value, column) in key.iter().zip(layout.key_columns()) {
            // The encoded key has lost its spelling, which an insert's cells have.
            let spelt = self.values[cells.clone()]
                .iter()
                .find(|cell| op == Op::Insert && cell.0 == column.id);
            let part = spelt.cloned().unwrap_or_else(|| (column.id, self.flatten(value)));
            self.values.push(part);
        }
        self.rows.push(Row { table: layout.id, op, cells, key_end: self.values.len() });
    }

    pub(super) fn add_versions(&mut self, key: &[u8], versions: &RowVersions) {
        let key = self.keep(key);
        versions.encode(&mut self.bytes);
        self.versions.push([key.clone(), key.end..self.bytes.len()]);
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = RowWrite<'_>> {
        self.rows.iter().map(|Row { table, op, cells, key_end }| RowWrite {
            table: *table,
            op: *op,
            key: &self.values[cells.end..*key_end],
            cells: &self.values[cells.clone()],
            bytes: &self.bytes,
        })
    }

    /// Each key and its encoded versions.
    pub(crate) fn versions(&self) -> impl Iterator<Item = [&[u8]; 2]> {
        self.versions.iter().map(|pair| pair.clone().map(|range| &self.bytes[range]))
    }
}

impl<'a> RowWrite<'a> {
    fn lend(self, flat: &Flat) -> ValueRef<'a> {
        match flat {
            Flat::Null => ValueRef::Null,
            Flat::Integer(number) => ValueRef::Integer(*number),
            Flat::Real(number) => ValueRef::Real(*number),
            Flat::Text(range) => ValueRef::Text(&self.bytes[range.clone()]),
            Flat::Blob(range) => ValueRef::Blob(&self.bytes[range.clone()]),
        }
    }

    pub fn key(self) -> impl Iterator<Item = ValueRef<'a>> {
        self.key.iter().map(move |(_, flat)| self.lend(flat))
    }

    /// An insert's include those of its key.
    pub fn cells(self) -> impl Iterator<Item = (ColumnId, ValueRef<'a>)> {
        self.cells.iter().map(move |(column, flat)| (*column, self.lend(flat)))
    }

    pub fn to_effect(self) -> Effect {
        let cells = self.cells().map(|(column, value)| (column, owned(value)));
        Effect::new(self.table, self.op, self.key().map(owned).collect(), cells.collect())
    }
}
