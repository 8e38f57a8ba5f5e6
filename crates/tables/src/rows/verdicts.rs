//! The judge's decisions, packed in a few flat buffers, and how each is written into the pages.

use std::ops::Range;

use meshrow_core::rows::{
    Cell, CellRef, ColumnId, Op, RowVersions, TableId, Value, ValueRef, Write,
};
use meshrow_pages::{Editor, Outcome, PagesMut, Rows};
use smallvec::SmallVec;

use super::cells::lent;
use super::layout::Layout;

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
    pub lost_inserts: u64,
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
pub struct RowWrite<'a> {
    pub op: Op,
    pub key: &'a [ValueRef<'a>],
    /// An insert's may include those of its key.
    pub cells: &'a [CellRef<'a>],
}

impl Verdicts {
    /// Empty ones, with room for about as much as these have.
    pub(crate) fn like(&self) -> Self {
        let room = |len: usize| (len + len / 8).min(1 << 19);
        Self {
            bytes: Vec::with_capacity(room(self.bytes.len())),
            values: Vec::with_capacity(room(self.values.len())),
            rows: Vec::with_capacity(room(self.rows.len())),
            versions: Vec::with_capacity(room(self.versions.len())),
            ..Self::default()
        }
    }

    pub(crate) fn clear(&mut self) {
        // One long value must not hold on to its memory.
        self.bytes.clear();
        self.bytes.shrink_to(1 << 16);
        self.values.clear();
        self.rows.clear();
        self.op = None;
    }

    fn keep(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }

    fn flatten(&mut self, value: ValueRef) -> Flat {
        match value {
            ValueRef::Null => Flat::Null,
            ValueRef::Integer(number) => Flat::Integer(number),
            ValueRef::Real(number) => Flat::Real(number),
            ValueRef::Text(bytes) => Flat::Text(self.keep(bytes)),
            ValueRef::Blob(bytes) => Flat::Blob(self.keep(bytes)),
        }
    }

    fn value(&self, flat: &Flat) -> ValueRef<'_> {
        match flat {
            Flat::Null => ValueRef::Null,
            Flat::Integer(number) => ValueRef::Integer(*number),
            Flat::Real(number) => ValueRef::Real(*number),
            Flat::Text(range) => ValueRef::Text(&self.bytes[range.clone()]),
            Flat::Blob(range) => ValueRef::Blob(&self.bytes[range.clone()]),
        }
    }

    /// Where the cells of the key that is being settled begin.
    fn open(&self) -> usize {
        self.rows.last().map_or(0, |row| row.key_end)
    }

    fn assign<'a>(&mut self, cells: impl Iterator<Item = CellRef<'a>>) {
        let open = self.open();
        for (column, value) in cells {
            let cell = (column, self.flatten(value));
            if self.values[open..].last().is_none_or(|last| last.0 < column) {
                self.values.push(cell);
                continue;
            }
            match self.values[open..].binary_search_by_key(&column, |cell| cell.0) {
                Ok(at) => self.values[open + at] = cell,
                Err(at) => self.values.insert(open + at, cell),
            }
        }
    }

    /// What the effects so far give a column of the present key's row.
    pub(crate) fn cell(&self, column: ColumnId) -> Option<Value> {
        let cell = self.values[self.open()..].iter().find(|cell| cell.0 == column)?;
        Some(self.value(&cell.1).to_value())
    }

    /// Adds what one more effect of the present key requires.
    pub(crate) fn add<'a>(
        &mut self,
        op: Op,
        cells: impl Iterator<Item = CellRef<'a>>,
        write: Write,
    ) {
        if write != Write::Nothing && op != Op::Update {
            self.values.truncate(self.open());
        }
        match write {
            Write::Nothing => return,
            Write::Remove => return self.op = Some(Op::Delete),
            Write::Whole => self.assign(cells),
            Write::Only(cells) => self.assign(lend_cells(&cells)),
            Write::Under(newer) => {
                self.assign(cells);
                self.assign(lend_cells(&newer));
            }
        }
        self.op = Some(if op == Op::Update { self.op.unwrap_or(Op::Update) } else { Op::Insert });
    }

    pub(crate) fn changes_row(&self) -> bool {
        self.op.is_some()
    }

    /// Ends the present key's effects.
    pub(crate) fn close_row<'a>(
        &mut self,
        layout: &Layout,
        key: impl Iterator<Item = ValueRef<'a>>,
    ) {
        let (Some(op), cells) = (self.op.take(), self.open()..self.values.len()) else { return };
        for (value, column) in key.zip(layout.key_columns()) {
            // A new row's cells may give its key another spelling.
            let spelt = self.values[cells.clone()]
                .iter()
                .find(|cell| op == Op::Insert && cell.0 == column.id);
            let part = spelt.cloned().unwrap_or_else(|| (column.id, self.flatten(value)));
            self.values.push(part);
        }
        self.rows.push(Row { table: layout.id, op, cells, key_end: self.values.len() });
    }

    pub(crate) fn add_versions(&mut self, key: &[u8], versions: &RowVersions) {
        let key = self.keep(key);
        versions.encode(&mut self.bytes);
        self.versions.push([key.clone(), key.end..self.bytes.len()]);
    }

    /// The table of each write, and the writes' numbers.
    pub fn tables(&self) -> impl Iterator<Item = (TableId, Range<usize>)> {
        self.rows.chunk_by(|a, b| a.table == b.table).scan(0, |end, rows| {
            *end += rows.len();
            Some((rows[0].table, *end - rows.len()..*end))
        })
    }

    /// Lends the write with this number.
    pub fn lend<T>(&self, number: usize, take: impl FnOnce(RowWrite) -> T) -> T {
        let Row { op, cells, key_end, .. } = &self.rows[number];
        let (mut key, mut lent) = (Key::new(), Cells::new());
        key.extend(self.values[cells.end..*key_end].iter().map(|it| self.value(&it.1)));
        lent.extend(self.values[cells.clone()].iter().map(|it| (it.0, self.value(&it.1))));
        take(RowWrite { op: *op, key: &key, cells: &lent })
    }

    /// Each key and its encoded versions.
    pub fn versions(&self) -> impl Iterator<Item = [&[u8]; 2]> {
        self.versions.iter().map(|pair| pair.clone().map(|range| &self.bytes[range]))
    }
}

type Key<'a> = SmallVec<[ValueRef<'a>; 4]>;
type Cells<'a> = SmallVec<[CellRef<'a>; 32]>;

pub(crate) fn lend_cells(cells: &[Cell]) -> impl Iterator<Item = CellRef<'_>> {
    cells.iter().map(|(column, value)| (*column, value.as_ref()))
}

impl RowWrite<'_> {
    #[inline]
    pub fn lend<T>(op: Op, key: &[Value], cells: &[Cell], take: impl FnOnce(RowWrite) -> T) -> T {
        let (mut parts, mut lent) = (Key::new(), Cells::new());
        parts.extend(key.iter().map(Value::as_ref));
        lent.extend(lend_cells(cells));
        take(RowWrite { op, key: &parts, cells: &lent })
    }

    /// Writes it into the pages, less its cells of dropped columns. An insert must be [completed](Layout::completed).
    #[inline]
    pub fn edit(
        self,
        (editor, pages): (&mut Editor, &mut impl PagesMut),
        (table, layout): (Rows, &Layout),
    ) -> meshrow_pages::Result<Outcome> {
        let key = self.key.iter().copied().map(lent);
        let cells = self.cells.iter().filter_map(|it| Some((layout.position(it.0)?, lent(it.1))));
        match self.op {
            Op::Insert => editor.upsert(pages, table, key, cells),
            Op::Update => editor.update(pages, table, key, cells),
            Op::Delete => editor.delete(pages, table, key),
        }
    }
}
