//! The merge rule, run against the user tables and their versions.

mod ordered;

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use meshrow_core::ids::Stamp;
use meshrow_core::rows::{Effect, EffectReader, Op, RowVersions, TableId, Value, Write};
use rusqlite::Connection;

use crate::layout::Layout;
use crate::table::Table;
use crate::versions::Versions;
use crate::{Error, Result};

pub(crate) struct Replica {
    tables: HashMap<TableId, Table>,
    pub versions: Versions,
    key: Vec<u8>,
}

impl Replica {
    pub fn new(versions: Versions) -> Self {
        Self { tables: HashMap::default(), versions, key: Vec::new() }
    }

    pub fn set_layouts(&mut self, layouts: &[Arc<Layout>]) {
        self.tables =
            layouts.iter().map(|layout| (layout.id, Table::new(layout.clone()))).collect();
    }

    /// Merges a peer's transaction, and gives the number of its effects.
    pub fn apply(&mut self, conn: &Connection, stamp: Stamp, rows: &[u8]) -> Result<u64> {
        let (mut effects, mut count) = (EffectReader::new(rows), 0);
        while let Some(effect) = effects.read()? {
            self.merge(conn, stamp, effect)?;
            count += 1;
        }
        Ok(count)
    }

    pub fn merge(&mut self, conn: &Connection, stamp: Stamp, effect: &Effect) -> Result<()> {
        // A late write to a dropped table is skipped alike everywhere.
        let Some(table) = self.tables.get_mut(&effect.table) else { return Ok(()) };
        if effect.key.len() != table.layout.key.len() {
            return Err(Error::Unappliable(format!("a key does not fit {}", table.layout.name)));
        }
        table.layout.encode_key(&effect.key, &mut self.key);
        let known = self.versions.get(&self.key, stamp)?;
        // Only an update cares whether a forgotten key has a row, and it finds out by running.
        let mut versions = known.unwrap_or_else(|| RowVersions::forgotten(true));
        let write =
            versions.merge(stamp, effect, |column| table.cell(conn, &effect.key, column))?;
        let mut run = |op, cells| table.write(conn, op, &effect.key, cells);
        let found = match &write {
            Write::Nothing => true,
            Write::Whole => run(effect.op, &effect.cells)?,
            Write::Only(cells) => run(Op::Update, cells)?,
            Write::Under(cells) => run(Op::Insert, &effect.cells)? && run(Op::Update, cells)?,
        };
        if effect.op == Op::Update && !found {
            versions = RowVersions::forgotten(false);
            versions.merge(stamp, effect, |_| Ok::<_, Error>(None))?;
        }
        self.versions.put(&self.key, versions)
    }

    /// Notes the versions of a local transaction that has already changed the tables. Gives the
    /// inserts of the rows that it updated: of each origin's, only the last.
    pub fn record(&mut self, stamp: Stamp, rows: &[u8]) -> Result<Vec<Stamp>> {
        let (mut effects, mut deps) = (EffectReader::new(rows), BTreeMap::new());
        while let Some(effect) = effects.read()? {
            let Some(table) = self.tables.get(&effect.table) else { continue };
            table.layout.encode_key(&effect.key, &mut self.key);
            // An update needs the row's insert, however old.
            let back_to = if effect.op == Op::Update { Stamp::default() } else { stamp };
            let known = self.versions.get(&self.key, back_to)?;
            let mut versions = known.unwrap_or_else(|| RowVersions::forgotten(true));
            if versions.newest() > stamp {
                // Peers would let the write lose, so it must not stand here.
                return Err(Error::Unappliable("its stamp is older than a row's".into()));
            }
            let inserted = versions.life.since;
            if effect.op == Op::Update && inserted != stamp && inserted != Stamp::default() {
                let last = deps.entry(inserted.origin).or_insert(inserted);
                *last = inserted.max(*last);
            }
            versions.merge(stamp, effect, |_| Ok::<_, Error>(None))?;
            self.versions.put(&self.key, versions)?;
        }
        Ok(deps.into_values().collect())
    }

    /// The inserts of the rows that these effects update: of each origin's, only the last.
    pub fn inserts_under(&mut self, rows: &[u8]) -> Result<Vec<Stamp>> {
        let (mut effects, mut deps) = (EffectReader::new(rows), BTreeMap::new());
        while let Some(effect) = effects.read()? {
            let table = self.tables.get(&effect.table).filter(|_| effect.op == Op::Update);
            let Some(table) = table else { continue };
            table.layout.encode_key(&effect.key, &mut self.key);
            let known = self.versions.get(&self.key, Stamp::default())?;
            if let Some(since) = known.map(|it| it.life.since).filter(|it| *it != Stamp::default())
            {
                let last = deps.entry(since.origin).or_insert(since);
                *last = since.max(*last);
            }
        }
        Ok(deps.into_values().collect())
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
        Ok((row, self.versions.get(&encoded, Stamp::default())?.unwrap_or_default()))
    }

    pub fn mend(
        &mut self,
        conn: &Connection,
        id: TableId,
        key: &[Value],
        row: Option<Vec<Value>>,
    ) -> Result<()> {
        self.table_for(id, key)?.set(conn, key, row)
    }

    /// Runs an effect that the merge rule has already settled.
    pub fn write(&mut self, conn: &Connection, effect: &Effect) -> Result<()> {
        let Effect { table, op, key, cells } = effect;
        self.table_for(*table, key)?.write(conn, *op, key, cells).map(drop)
    }
}
