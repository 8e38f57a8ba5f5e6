//! The whole file as the judge's site. It can write any row, through SQL if need be.

use foldhash::HashMap;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{ColumnId, Op, RowVersions, TableId, Value};
use rusqlite::Connection;

use super::Replica;
use crate::rows::cells::lent;
use crate::rows::change::Listed;
use crate::rows::direct::Direct;
use crate::rows::judge::{Judge, Site};
use crate::rows::layout::Layout;
use crate::rows::table::Table;
use crate::rows::verdicts::RowWrite;
use crate::versions::Versions;
use crate::{Error, Result};

pub(super) struct WholeFile<'a> {
    conn: &'a Connection,
    tables: &'a mut HashMap<TableId, Table>,
    versions: &'a mut Versions,
    direct: &'a Direct,
}

impl Replica {
    pub(super) fn site<'a>(&'a mut self, conn: &'a Connection) -> (&'a mut Judge, WholeFile<'a>) {
        let Self { judge, tables, versions, direct, .. } = self;
        judge.pruned = versions.pruned();
        (judge, WholeFile { conn, tables, versions, direct })
    }
}

impl WholeFile<'_> {
    fn table(&mut self, layout: &Layout) -> &mut Table {
        self.tables.get_mut(&layout.id).expect("its effect was admitted")
    }
}

fn key_of(change: &Listed) -> Vec<Value> {
    change.key.iter().map(|it| it.to_value()).collect()
}

impl Site for WholeFile<'_> {
    type Error = Error;

    fn warm<'a, 'c: 'a>(&mut self, keys: impl Iterator<Item = &'a Listed<'c>> + Clone) {
        self.versions.known().warm(keys.clone().map(|it| it.encoded_key));
        self.direct.warm(keys.filter_map(|it| {
            Some((&self.tables.get(&it.layout.id)?.plan, it.key.iter().copied().map(lent)))
        }));
    }

    fn versions(
        &mut self,
        key: &[u8],
        stamp: HlcTimestamp,
        op: Op,
        out: &mut RowVersions,
    ) -> Result<bool> {
        self.versions.read(key, stamp, op, out)
    }

    fn has_row(&mut self, of: &Listed) -> Result<bool> {
        let conn = self.conn;
        let (table, mut is_found) = (self.table(of.layout), false);
        let key = Vec::from_iter(of.key.iter().copied().map(lent));
        match table.rows_by_key(conn, &key, |_| {
            is_found = true;
            true
        })? {
            true => Ok(is_found),
            false => table.has(conn, &key_of(of)),
        }
    }

    fn cell(&mut self, of: &Listed, column: ColumnId) -> Result<Option<Value>> {
        let conn = self.conn;
        self.table(of.layout).cell(conn, &key_of(of), column)
    }

    fn write(&mut self, of: &Listed, write: RowWrite) -> Result<bool> {
        let conn = self.conn;
        self.table(of.layout).apply(conn, write)
    }

    fn keep(&mut self, key: &[u8], versions: &RowVersions) -> Result<()> {
        self.versions.set(key, versions)?;
        self.direct.bound_indexes()
    }
}
