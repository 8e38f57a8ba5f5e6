//! The merge rule, run against the user tables and their versions.

mod bulk;
mod local;
mod ordered;

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Effect, EffectReader, Op, RowVersions, TableId, Value, Write};
use meshrow_core::writer::SORTED_BYTES;
use rusqlite::Connection;

pub(crate) use self::local::Recorded;
use crate::rows::direct::Direct;
use crate::rows::layout::{Layout, check_dropped};
use crate::rows::table::Table;
use crate::versions::Versions;
use crate::{Error, Result};

pub(crate) struct Replica {
    tables: HashMap<TableId, Table>,
    /// See [`meshrow_schema::Catalog::last_table_id`].
    last_table_id: TableId,
    pub versions: Versions,
    direct: Direct,
    /// Whether this node's inserts and deletes say what it knew.
    pub has_causal_deletes: bool,
    /// Hashes of the keys and stamps of the inserts that have lost to a delete in the open batch.
    pub lost_inserts: HashSet<u64>,
    /// How many updates have found no row, though the key's versions said that it had one.
    pub missing_rows: u64,
    /// When a transaction that had locked rows of each table last committed.
    pub locked: HashMap<TableId, Micros>,
    key: Vec<u8>,
    /// Its buffers serve one small transaction after another.
    reader: EffectReader<'static>,
    /// The same for each change of a group.
    readers: Vec<EffectReader<'static>>,
}

impl Replica {
    pub fn new(versions: Versions, direct: &Direct) -> Self {
        let (tables, lost_inserts, key) = Default::default();
        Self {
            tables,
            last_table_id: 0,
            versions,
            direct: direct.clone(),
            has_causal_deletes: true,
            lost_inserts,
            missing_rows: 0,
            locked: HashMap::default(),
            key,
            reader: EffectReader::default(),
            readers: Vec::new(),
        }
    }

    pub fn set_layouts(&mut self, layouts: &[Arc<Layout>], last_table_id: TableId) {
        self.last_table_id = last_table_id;
        self.tables = layouts
            .iter()
            .map(|layout| (layout.id, Table::new(layout.clone()).sharing(&self.direct)))
            .collect();
    }

    pub fn set_checked(&mut self, is_checked: bool) {
        self.tables.values_mut().for_each(|table| table.is_checked = is_checked);
    }

    /// Merges a peer's transaction, and gives the number of its effects.
    pub fn apply(&mut self, conn: &Connection, stamp: HlcTimestamp, rows: &[u8]) -> Result<u64> {
        let (mut effects, mut count) = (std::mem::take(&mut self.reader).reused(rows), 0);
        while let Some(effect) = effects.read()? {
            self.merge(conn, stamp, effect)?;
            count += 1;
        }
        if rows.len() < SORTED_BYTES {
            self.reader = effects.reused(&[]);
        }
        Ok(count)
    }

    pub fn merge(&mut self, conn: &Connection, stamp: HlcTimestamp, effect: &Effect) -> Result<()> {
        if self.encode_key(effect)? { self.merge_encoded(conn, stamp, effect) } else { Ok(()) }
    }

    /// Merges the effect whose key was just encoded.
    fn merge_encoded(
        &mut self,
        conn: &Connection,
        stamp: HlcTimestamp,
        effect: &Effect,
    ) -> Result<()> {
        let known = self.versions.get(&self.key, stamp, effect.op)?;
        // Only an update cares whether a forgotten key has a row, and it finds out by running.
        self.merge_into(conn, stamp, effect, known.unwrap_or_else(|| RowVersions::forgotten(true)))
    }

    /// Sets `key` to the effect's, or gives `false` if its table was dropped. A late write to such
    /// a table is skipped alike everywhere. An effect that was made for a later schema is an error.
    fn encode_key(&mut self, effect: &Effect) -> Result<bool> {
        match self.encode_key_if_known(effect)? {
            Some(layout) => layout.check_cells(&effect.cells).map(|()| true),
            None => check_dropped(effect.table, self.last_table_id).map(|()| false),
        }
    }

    /// The same for an effect that is not to be written, and so may be of any schema.
    fn encode_key_if_known(&mut self, effect: &Effect) -> Result<Option<&Layout>> {
        let Some(table) = self.tables.get(&effect.table) else { return Ok(None) };
        if effect.key.len() != table.layout.key.len() {
            return Err(Error::Unappliable(format!("a key does not fit {}", table.layout.name)));
        }
        table.layout.encode_key(&effect.key, &mut self.key);
        Ok(Some(&table.layout))
    }

    /// The same, given that key's versions.
    fn merge_into(
        &mut self,
        conn: &Connection,
        stamp: HlcTimestamp,
        effect: &Effect,
        mut versions: RowVersions,
    ) -> Result<()> {
        let table = self.tables.get_mut(&effect.table).expect("its key was encoded");
        let had_row = versions.life.live && versions.stamps().next().is_some();
        let (before, pruned) = (versions.life, self.versions.pruned());
        let read = |column| table.cell(conn, &effect.key, column);
        let write = versions.merge(stamp, effect, pruned, read)?;
        let lost = &mut self.lost_inserts;
        if versions.life.lost_an_insert(&before, stamp, effect.op) {
            lost.insert(lost.hasher().hash_one((&self.key, stamp.max(before.since))));
        } else if effect.op == Op::Delete && !lost.is_empty() {
            // Its own transaction deletes it, as one does that asserts a row.
            lost.remove(&lost.hasher().hash_one((&self.key, stamp)));
        }
        let mut run = |op, cells| table.write(conn, op, &effect.key, cells);
        let found = match &write {
            Write::Nothing => true,
            Write::Whole => run(effect.op, &effect.cells)?,
            Write::Only(cells) => run(Op::Update, cells)?,
            Write::Under(cells) => run(Op::Insert, &effect.cells)? && run(Op::Update, cells)?,
            Write::Remove => run(Op::Delete, &[])?,
        };
        if effect.op == Op::Update && !found {
            self.missing_rows += u64::from(had_row);
            versions = RowVersions::forgotten(false);
            versions.merge(stamp, effect, pruned, |_| Ok::<_, Error>(None))?;
        }
        self.versions.put(&self.key, versions)
    }

    pub fn table(&mut self, id: TableId) -> Option<&mut Table> {
        self.tables.get_mut(&id)
    }

    fn table_for(&mut self, id: TableId, key: &[Value]) -> Result<&mut Table> {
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

    /// Sets a row and its versions, in a fork that has an undated transaction.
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

    /// Runs an effect that the merge rule has already settled.
    pub fn write(&mut self, conn: &Connection, effect: &Effect) -> Result<()> {
        let Effect { table, op, key, cells, .. } = effect;
        let found = self.table_for(*table, key)?.write(conn, *op, key, cells)?;
        self.missing_rows += u64::from(*op == Op::Update && !found);
        Ok(())
    }
}
