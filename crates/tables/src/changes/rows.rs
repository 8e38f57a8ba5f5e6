//! Reads a file's rows by their encoded keys, which come in order.

use std::io::ErrorKind;
use std::sync::Arc;

use foldhash::HashMap;
use meshrow_core::rows::{CellRef, ColumnId, TableId, Value, ValueRef};
use meshrow_pages::Cursor;
use meshrow_schema::Catalog;
use rusqlite::Connection;
use smallvec::SmallVec;

use super::Source;
use crate::durable::Pages;
use crate::rows::cells::borrowed;
use crate::rows::layout::{Layout, check_dropped};
use crate::rows::table::Table;
use crate::rows::{direct, key};
use crate::{Error, Result, bound};

/// Holds statements of the connection that it was made for, so it must be dropped before that.
pub(super) struct Rows {
    tables: HashMap<TableId, (Table, Option<Walk>)>,
    last_table_id: TableId,
    key: Vec<Value>,
}

/// A walk through one table's pages.
struct Walk {
    table: meshrow_pages::Table,
    cursor: Cursor,
    pages: LastPage,
}

/// A cursor keeps its own path, so one page is all that need be held for it.
struct LastPage {
    file: Arc<dyn Pages>,
    bytes: Vec<u8>,
}

/// The place of one key. Many keys are settled by their versions alone, so it is decoded only if need be.
pub(super) struct RowAt<'a> {
    table: &'a mut Table,
    walk: Option<&'a mut Walk>,
    undecoded: Option<&'a [u8]>,
    key: &'a mut Vec<Value>,
    bad_key: fn() -> Error,
}

impl Rows {
    pub fn open(file: &Source) -> Result<Self> {
        let catalog =
            Catalog::load(file.conn).map_err(|error| Error::from(error).blame_storage())?;
        Self::by_catalog(file, &catalog)
    }

    pub fn by_catalog(Source { conn, pages }: &Source, catalog: &Catalog) -> Result<Self> {
        let open = |layout: Arc<Layout>| {
            let walk = pages
                .clone()
                .filter(|_| direct::is_on())
                .and_then(|file| Walk::open(conn, &layout.name, file));
            (layout.id, (Table::new(layout), walk))
        };
        let tables = Layout::all(catalog)?.into_iter().map(open).collect();
        Ok(Self { tables, last_table_id: catalog.last_table_id, key: Vec::new() })
    }

    /// Gives `None` if the key's table has been dropped, and fails if the file has never had it.
    pub fn at<'a>(
        &'a mut self,
        encoded: &'a [u8],
        bad_key: fn() -> Error,
    ) -> Result<Option<RowAt<'a>>> {
        let table = key::table_of(encoded).ok_or_else(bad_key)?.0;
        let found = self.tables.get_mut(&table);
        if found.is_none() {
            check_dropped(table, self.last_table_id)?;
        }
        let (undecoded, key) = (Some(encoded), &mut self.key);
        Ok(found.map(|(table, walk)| RowAt { table, walk: walk.as_mut(), undecoded, key, bad_key }))
    }
}

impl RowAt<'_> {
    pub fn layout(&self) -> &Layout {
        &self.table.layout
    }

    pub fn shared_layout(&self) -> Arc<Layout> {
        self.table.layout.clone()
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
        match &mut self.walk {
            Some(walk) => walk.seek(self.key).map_err(unreadable),
            None => self.table.has(conn, self.key),
        }
    }

    /// Lends the row's stored columns, in the layout's order, if there is a row.
    pub fn with_cells<T>(
        &mut self,
        conn: &Connection,
        take: impl FnOnce(&[CellRef]) -> T,
    ) -> Result<Option<T>> {
        self.key()?;
        let Some(walk) = &mut self.walk else {
            let row = self.table.read(conn, self.key)?;
            return Ok(row.map(|row| lend(self.layout(), row.iter().map(Value::as_ref), take)));
        };
        let row = walk.row(self.key).map_err(unreadable)?;
        Ok(row.map(|row| lend(&self.table.layout, row.values().map(borrowed), take)))
    }

    pub fn cell(&mut self, conn: &Connection, column: ColumnId) -> Result<Option<Value>> {
        let find = |cells: &[CellRef]| Some(cells.iter().find(|it| it.0 == column)?.1.to_value());
        Ok(self.with_cells(conn, find)?.flatten())
    }
}

fn lend<'a, T>(
    layout: &Layout,
    values: impl Iterator<Item = ValueRef<'a>>,
    take: impl FnOnce(&[CellRef]) -> T,
) -> T {
    let mut cells = SmallVec::<[_; 32]>::new();
    cells.extend(layout.columns.iter().map(|it| it.id).zip(values));
    take(&cells)
}

impl Walk {
    fn open(conn: &Connection, name: &str, file: Arc<dyn Pages>) -> Option<Self> {
        let table = meshrow_pages::Table::load(conn, name).ok()?;
        let pages = LastPage { bytes: vec![0; file.page_bytes() as usize], file };
        Some(Self { cursor: Cursor::new(table.tree()), table, pages })
    }

    fn seek(&mut self, key: &[Value]) -> meshrow_pages::Result<bool> {
        self.cursor.seek(&mut self.pages, &SmallVec::<[_; 4]>::from_iter(key.iter().map(bound)))
    }

    fn row(&mut self, key: &[Value]) -> meshrow_pages::Result<Option<meshrow_pages::Row<'_>>> {
        let entry = if self.seek(key)? { self.cursor.entry(&mut self.pages)? } else { None };
        entry.map(|entry| self.table.row(entry)).transpose()
    }
}

impl meshrow_pages::Pages for LastPage {
    fn page_size(&self) -> usize {
        self.bytes.len()
    }

    fn read(&mut self, page: u32) -> meshrow_pages::Result<&[u8]> {
        let offset = u64::from(page.wrapping_sub(1)) * self.bytes.len() as u64;
        if offset >= self.file.bytes() {
            return Err(meshrow_pages::Error::Damaged { page, why: "it lies outside the file" });
        }
        self.file.read(offset, &mut self.bytes)?;
        Ok(&self.bytes)
    }
}

fn unreadable(error: meshrow_pages::Error) -> Error {
    match error {
        meshrow_pages::Error::Io(error) if error.kind() != ErrorKind::InvalidData => error.into(),
        error => Error::Damaged(error.to_string()),
    }
}
