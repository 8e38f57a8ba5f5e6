//! A table as effects see it: its stored columns and its key.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use meshrow_core::rows::{Cell, CellRef, ColumnId, Effect, Op, TableId, Value};
use meshrow_schema::Affinity;
use rusqlite::types::ValueRef;

use crate::rows::key::{self, Collation};
use crate::rows::rules::{self, Leasing, max_value_bytes};
use crate::{Error, Result};

pub struct Layout {
    pub id: TableId,
    pub name: String,
    /// In order of id. Each node computes generated columns itself, so they are left out.
    pub columns: Vec<Column>,
    /// A lower id that is not among `columns` is a dropped column's.
    next_column_id: ColumnId,
    pub has_generated: bool,
    pub is_linearizable: bool,
    pub is_strict: bool,
    pub max_value_bytes: u64,
    pub key: Vec<KeyPart>,
    /// See [`rules::guard`].
    pub guard: String,
    pub leasing: Option<Leasing>,
    /// The value of each [first default](meshrow_schema::Column::first_default), once it is needed.
    first_defaults: Vec<(ColumnId, String, OnceLock<Value>)>,
}

pub struct Column {
    pub id: ColumnId,
    pub name: String,
    pub in_key: bool,
    pub affinity: Affinity,
    /// See [`meshrow_schema::Column::is_declared_numeric`].
    pub declared_numeric: bool,
}

pub struct KeyPart {
    /// In `Layout::columns`.
    pub position: usize,
    pub collation: Collation,
}

/// Fails unless a table that a schema lacks is one that it has dropped. Only a write to that may be skipped.
pub(crate) fn check_dropped(table: TableId, last_table_id: TableId) -> Result<()> {
    if table <= last_table_id { Ok(()) } else { Err(too_new("a table")) }
}

fn too_new(what: &str) -> Error {
    Error::Unappliable(format!("it writes to {what} that this schema has yet to get"))
}

/// Those of one schema.
#[derive(Default)]
pub struct Layouts {
    by_id: HashMap<TableId, Arc<Layout>>,
    /// See [`meshrow_schema::Catalog::last_table_id`].
    last_table_id: TableId,
}

impl Layouts {
    pub fn new(layouts: &[Arc<Layout>], last_table_id: TableId) -> Self {
        Self { by_id: layouts.iter().map(|it| (it.id, it.clone())).collect(), last_table_id }
    }

    /// Every effect passes here on its way to a table. It gets its encoded `key`, and its table's layout unless
    /// that was dropped: a late write to such a table is skipped alike everywhere. One that was made for a
    /// later schema is an error.
    #[inline]
    pub fn admit(&self, effect: &Effect, key: &mut Vec<u8>) -> Result<Option<&Layout>> {
        match self.find(effect, key)? {
            Some(layout) => layout.check_cells(&effect.cells).map(|()| Some(layout)),
            None => check_dropped(effect.table, self.last_table_id).map(|()| None),
        }
    }

    /// The same for an effect that is not to be written, and so may be of any schema.
    #[inline]
    pub fn find(&self, effect: &Effect, key: &mut Vec<u8>) -> Result<Option<&Layout>> {
        let Some(layout) = self.by_id.get(&effect.table) else { return Ok(None) };
        if effect.key.len() != layout.key.len() {
            return Err(Error::Unappliable(format!("a key does not fit {}", layout.name)));
        }
        layout.encode_key(&effect.key, key);
        Ok(Some(layout))
    }
}

impl Layout {
    pub fn all(catalog: &meshrow_schema::Catalog) -> Result<Vec<Arc<Self>>> {
        catalog.tables.iter().map(|table| Self::of(table).map(Arc::new)).collect()
    }

    pub fn of(table: &meshrow_schema::Table) -> Result<Self> {
        let stored = table.columns.iter().filter(|column| column.generated.is_none());
        let columns = stored.map(|c| Column {
            id: c.id,
            name: c.name.clone(),
            in_key: table.is_key(c.id),
            affinity: table.affinity(c),
            declared_numeric: c.is_declared_numeric(),
        });
        let (name, columns) = (table.name.clone(), columns.collect());
        let has_generated = table.columns.iter().any(|column| column.generated.is_some());
        let mut layout = Self {
            id: table.id,
            name,
            columns,
            next_column_id: table.next_column_id,
            has_generated,
            is_linearizable: table.is_linearizable(),
            is_strict: table.strict,
            max_value_bytes: max_value_bytes(table),
            key: Vec::new(),
            guard: rules::guard(table),
            leasing: Leasing::of(table),
            first_defaults: (table.columns.iter())
                .filter_map(|it| Some((it.id, it.first_default.clone()?, OnceLock::new())))
                .collect(),
        };
        let part = |part: &meshrow_schema::KeyPart| {
            let collation = Collation::named(&part.collation)?;
            Some(KeyPart { position: layout.position(part.column)?, collation })
        };
        layout.key = (table.key.iter().map(part).collect::<Option<_>>())
            .ok_or_else(|| Error::Storage(format!("the key of {} is unreadable", table.name)))?;
        Ok(layout)
    }

    /// The cells of an insert that may be older than a column whose default has changed since. Nodes
    /// that had the row before that change gave it the first default, so all must.
    pub fn completed<'c>(
        &'c self,
        op: Op,
        cells: &'c [CellRef<'c>],
    ) -> Result<Cow<'c, [CellRef<'c>]>> {
        let mut cells = Cow::Borrowed(cells);
        for (id, sql, known) in self.first_defaults.iter().filter(|_| op == Op::Insert) {
            if cells.iter().all(|cell| cell.0 != *id) {
                if known.get().is_none() {
                    let read = |row: &rusqlite::Row| row.get_ref(0).map(crate::owned);
                    let empty = rusqlite::Connection::open_in_memory()?;
                    let _ = known.set(empty.query_row(&format!("SELECT {sql}"), [], read)?);
                }
                cells.to_mut().extend(known.get().map(|value| (*id, value.as_ref())));
            }
        }
        Ok(cells)
    }

    /// Fails if a cell is of a column that the table has yet to get. Skipping it would lose its value.
    pub fn check_cells(&self, cells: &[Cell]) -> Result<()> {
        match cells.iter().all(|cell| cell.0 < self.next_column_id) {
            true => Ok(()),
            false => Err(too_new(&format!("a column of {}", self.name))),
        }
    }

    /// Where a column is in `columns`, unless it was dropped.
    #[inline]
    pub fn position(&self, column: ColumnId) -> Option<usize> {
        match self.columns.get(column as usize) {
            Some(same) if same.id == column => Some(column as usize),
            _ => self.columns.binary_search_by_key(&column, |column| column.id).ok(),
        }
    }

    pub fn key_columns(&self) -> impl Iterator<Item = &Column> {
        self.key.iter().map(|part| &self.columns[part.position])
    }

    /// The key of a row that has a value for each of `columns`.
    pub fn key_of(&self, row: &[Value]) -> Vec<Value> {
        self.key.iter().map(|part| row[part.position].clone()).collect()
    }

    pub fn encode_key(&self, key: &[Value], out: &mut Vec<u8>) {
        key::encode(self.id, key.iter().zip(self.key.iter().map(|part| part.collation)), out);
    }

    /// Whether the column at `position` is part of the key, and can hold no other value that equals
    /// this one.
    pub fn is_key_with_one_spelling(&self, position: usize, value: ValueRef<'_>) -> bool {
        let part = self.key.iter().find(|part| part.position == position);
        part.is_some_and(|part| match value {
            ValueRef::Null | ValueRef::Blob(_) => true,
            ValueRef::Text(_) => part.collation == Collation::Binary,
            // A numeric column keeps the reals -0.0 and -2^63 as they are.
            ValueRef::Integer(number) => {
                self.columns[position].affinity == Affinity::Numeric
                    && ![0, i64::MIN].contains(&number)
            }
            ValueRef::Real(_) => false,
        })
    }

    /// Whether SQLite takes the two for one key.
    pub fn same_key(&self, a: &[Value], b: &[Value]) -> bool {
        let (mut left, mut right) = (Vec::new(), Vec::new());
        self.encode_key(a, &mut left);
        self.encode_key(b, &mut right);
        left == right
    }
}
