//! The user tables and their versions, as the writer has them.

mod local;
mod peers;
mod site;

use std::sync::Arc;

use bumpalo::Bump;
use foldhash::HashMap;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{EffectReader, Op, RowVersions, TableId, Value};
use rusqlite::Connection;

pub use self::local::{Lives, Recorded, Tables};
use crate::rows::direct::Direct;
use crate::rows::judge::Judge;
use crate::rows::lanes::Lanes;
use crate::rows::layout::{Layout, Layouts};
use crate::rows::table::Table;
use crate::rows::verdicts::RowWrite;
use crate::versions::Versions;
use crate::{Error, Result};

pub struct Replica {
    layouts: Arc<Layouts>,
    tables: HashMap<TableId, Table>,
    pub versions: Versions,
    direct: Direct,
    /// Its lost inserts are those of the open batch.
    pub judge: Judge,
    pub lanes: Lanes,
    /// Whether this node's inserts and deletes say what it knew.
    pub has_causal_deletes: bool,
    /// When a transaction that had locked rows of each table last committed.
    pub locked: HashMap<TableId, Micros>,
    /// Which of its effects a table refused, if [`record`](Self::record) has just failed for that.
    pub refused_effect: Option<u64>,
    /// These buffers serve one transaction after another.
    key: Vec<u8>,
    reader: EffectReader<'static>,
    arena: Bump,
}

impl Replica {
    pub fn new(versions: Versions, direct: &Direct) -> Self {
        let (layouts, tables, judge, lanes, locked, key, reader, arena) = Default::default();
        let (direct, has_causal_deletes) = (direct.clone(), true);
        Self {
            layouts,
            tables,
            versions,
            direct,
            judge,
            lanes,
            has_causal_deletes,
            locked,
            refused_effect: None,
            key,
            reader,
            arena,
        }
    }

    pub fn set_layouts(&mut self, layouts: &[Arc<Layout>], last_table_id: TableId) {
        self.direct.forget_listing();
        self.layouts = Arc::new(Layouts::new(layouts, last_table_id));
        self.tables = layouts
            .iter()
            .map(|layout| (layout.id, Table::new(layout.clone()).sharing(&self.direct)))
            .collect();
    }

    pub fn set_checked(&mut self, is_checked: bool) {
        // All tables have the same, and most writes leave it.
        if self.tables.values().next().is_some_and(|table| table.is_checked != is_checked) {
            self.tables.values_mut().for_each(|table| table.is_checked = is_checked);
        }
    }

    pub fn layout(&self, id: TableId) -> Option<&Layout> {
        self.tables.get(&id).map(|it| &*it.layout)
    }

    pub fn table(&mut self, id: TableId) -> Option<&mut Table> {
        self.tables.get_mut(&id)
    }

    fn table_for<V>(&mut self, id: TableId, key: &[V]) -> Result<&mut Table> {
        let table = self.tables.get_mut(&id).filter(|table| table.layout.key.len() == key.len());
        table.ok_or_else(|| Error::Unappliable("a key fits no table".into()))
    }

    pub fn inspect(
        &mut self,
        conn: &Connection,
        id: TableId,
        key: &[Value],
    ) -> Result<(Option<Vec<Value>>, RowVersions)> {
        let (table, mut encoded) = (self.table_for(id, key)?, Vec::new());
        table.layout.encode_key(key, &mut encoded);
        let row = table.read(conn, key)?;
        Ok((
            row,
            self.versions.get(&encoded, HlcTimestamp::default(), Op::Insert)?.unwrap_or_default(),
        ))
    }

    pub fn mend(
        &mut self,
        conn: &Connection,
        id: TableId,
        key: &[Value],
        row: Option<Vec<Value>>,
        versions: Option<RowVersions>,
    ) -> Result<()> {
        let (table, mut encoded) = (self.table_for(id, key)?, Vec::new());
        table.layout.encode_key(key, &mut encoded);
        let (old, live) = (table.read(conn, key)?.unwrap_or_default(), row.is_some());
        let old: Vec<_> = table.layout.columns.iter().map(|column| column.id).zip(old).collect();
        table.set(conn, key, row)?;
        if let Some(versions) = versions {
            return self.versions.put(&encoded, versions);
        }
        // An update that found no row, or found one that should not be there, noted that.
        let known = self.versions.get(&encoded, HlcTimestamp::default(), Op::Update)?;
        let Some(mut versions) = known.filter(|it| it.life.live != live) else { return Ok(()) };
        versions.set_live(live, &old);
        self.versions.put(&encoded, versions)
    }

    /// Sets a row and its versions, in a shadow that has an undated transaction.
    pub fn restore(
        &mut self,
        conn: &Connection,
        id: TableId,
        key: &[Value],
        row: Option<Vec<Value>>,
        versions: RowVersions,
    ) -> Result<()> {
        let (table, mut encoded) = (self.table_for(id, key)?, Vec::new());
        table.layout.encode_key(key, &mut encoded);
        table.set(conn, key, row)?;
        self.versions.restore(&encoded, versions)
    }

    /// Carries out a verdict that a judge has reached on a copy of this file.
    pub fn write(&mut self, conn: &Connection, id: TableId, write: RowWrite) -> Result<()> {
        let found = self.table_for(id, write.key)?.apply(conn, write)?;
        self.judge.missing_rows += u64::from(write.op == Op::Update && !found);
        Ok(())
    }
}
