//! Reads a file's rows by their encoded keys, which come in order.

use foldhash::HashMap;
use meshrow_core::rows::{Cell, ColumnId, TableId, Value};
use meshrow_schema::Catalog;
use rusqlite::Connection;

use crate::layout::Layout;
use crate::table::Table;
use crate::{Error, Result, key};

/// Holds statements of the connection that it was made for, so it must be dropped before that.
pub(super) struct Rows {
    tables: HashMap<TableId, Table>,
    key: Vec<Value>,
}

/// The place of one key. Many keys are settled by their versions alone, so it is decoded only if need be.
pub(super) struct RowAt<'a> {
    table: &'a mut Table,
    undecoded: Option<&'a [u8]>,
    key: &'a mut Vec<Value>,
    bad_key: fn() -> Error,
}

impl Rows {
    pub fn open(conn: &Connection) -> Result<Self> {
        let catalog = Catalog::load(conn).map_err(|error| Error::from(error).blame_storage())?;
        let layouts = Layout::all(&catalog)?.into_iter();
        Ok(Self { tables: layouts.map(|it| (it.id, Table::new(it))).collect(), key: Vec::new() })
    }

    /// Gives `None` if the key's table has been dropped.
    pub fn at<'a>(
        &'a mut self,
        encoded: &'a [u8],
        bad_key: fn() -> Error,
    ) -> Result<Option<RowAt<'a>>> {
        let table = self.tables.get_mut(&key::table_of(encoded).ok_or_else(bad_key)?.0);
        Ok(table.map(|table| RowAt {
            table,
            undecoded: Some(encoded),
            key: &mut self.key,
            bad_key,
        }))
    }
}

impl RowAt<'_> {
    pub fn layout(&self) -> &Layout {
        &self.table.layout
    }

    pub fn key(&mut self) -> Result<(&Layout, &[Value])> {
        if let Some(encoded) = self.undecoded.take() {
            let is_sound = key::decode(encoded, self.key).is_some();
            if !is_sound || self.key.len() != self.table.layout.key.len() {
                return Err((self.bad_key)());
            }
        }
        Ok((&self.table.layout, self.key))
    }

    pub fn exists(&mut self, conn: &Connection) -> Result<bool> {
        self.key()?;
        self.table.has(conn, self.key)
    }

    /// All of the row's stored columns, in the layout's order.
    pub fn cells(&mut self, conn: &Connection) -> Result<Option<Vec<Cell>>> {
        self.key()?;
        let row = self.table.read(conn, self.key)?;
        Ok(row.map(|row| self.layout().columns.iter().map(|it| it.id).zip(row).collect()))
    }

    pub fn cell(&mut self, conn: &Connection, column: ColumnId) -> Result<Option<Value>> {
        let cells = self.cells(conn)?.unwrap_or_default();
        Ok(cells.into_iter().find(|cell| cell.0 == column).map(|cell| cell.1))
    }
}
