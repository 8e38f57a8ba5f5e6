//! Writing a merge's verdicts into the file.
//!
//! Rows come in key order, so a table is written from end to end. Its indexes are not, and each
//! entry would cost a page. So a table that takes many rows goes without its indexes, which are
//! built again from a sort.

use std::collections::HashMap;

use meshrow_core::rows::{Effect, TableId};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;
use rusqlite::types::Value;

use super::{Database, Step};
use crate::layout::Layout;
use crate::{Error, Result, Verdicts};

/// An index is kept up until its table has taken a row for every this many pages of the file.
const PAGES_PER_ROW: u64 = 6;
/// Each page is passed once, so a cache is of little use. Each sorting thread takes as much again.
const MEMORY: &str = "PRAGMA cache_size = -4096; PRAGMA cache_spill = -4096; PRAGMA threads = 3";

/// One batch that merges another file. After any failure the database must be thrown away.
pub struct Merge {
    /// How many more rows each table takes with its indexes.
    allowances: HashMap<TableId, u64>,
    /// Rows taken out of `sqlite_schema`, each with its rowid first.
    hidden: Vec<[Value; 6]>,
}

impl Merge {
    pub fn begin(db: &mut Database) -> Result<Self> {
        db.conn.execute_batch(MEMORY)?;
        db.begin()?;
        db.batch.push(Step::Unrepeatable);
        let pages: u32 = db.conn.pragma_query_value(None, "page_count", |row| row.get(0))?;
        let allowance =
            |table: &meshrow_schema::Table| (table.id, u64::from(pages) / PAGES_PER_ROW);
        Ok(Self {
            allowances: db.catalog.tables.iter().map(allowance).collect(),
            hidden: Vec::new(),
        })
    }

    /// Writes what a [`Judge`](crate::Judge) of this file, or of the one that it is a copy of,
    /// decided.
    pub fn carry_out(&mut self, db: &mut Database, verdicts: &Verdicts) -> Result<()> {
        db.lost_inserts += verdicts.lost_inserts;
        self.write_all(db, verdicts).map_err(Error::blame_storage)
    }

    fn write_all(&mut self, db: &mut Database, verdicts: &Verdicts) -> Result<()> {
        let (direct, mut effects) = (db.direct.clone(), <[Effect; 3]>::default());
        direct.with_indexes_last(|| {
            verdicts.rows().try_for_each(|row| {
                let effect = &mut effects[row.op as usize];
                row.fill(effect);
                self.write(db, effect)
            })
        })?;
        direct.begin_sql()?;
        verdicts.versions().try_for_each(|[key, it]| db.replica.versions.append(key, it))
    }

    fn write(&mut self, db: &mut Database, effect: &Effect) -> Result<()> {
        match self.allowances.get_mut(&effect.table) {
            Some(0) => self.hide_indexes(db, effect.table)?,
            Some(allowance) => *allowance -= 1,
            None => {}
        }
        db.replica.write(&db.conn, effect)
    }

    /// Dropping them and creating them again would change their order in the schema, by which the
    /// planner breaks ties, and so the order of some results.
    fn hide_indexes(&mut self, db: &mut Database, table: TableId) -> Result<()> {
        self.allowances.remove(&table);
        let name = db.catalog.table_by_id(table).map(|table| table.name.clone());
        let take = "DELETE FROM main.sqlite_schema WHERE type = 'index' AND sql NOT NULL
                    AND tbl_name = ? RETURNING rowid, type, name, tbl_name, rootpage, sql";
        db.edit_schema(|conn| {
            let mut take = conn.prepare(take)?;
            let mut rows = take.query([name])?;
            while let Some(row) = rows.next()? {
                self.hidden.push([0, 1, 2, 3, 4, 5].map(|at| row.get_unwrap(at)));
            }
            Ok(())
        })
    }

    /// Builds the indexes that were left out, and commits.
    pub fn finish(self, db: &mut Database) -> Result<()> {
        let put = "INSERT INTO main.sqlite_schema (rowid, type, name, tbl_name, rootpage, sql)
                   VALUES (?, ?, ?, ?, ?, ?)";
        db.edit_schema(|conn| {
            let put = |row| conn.execute(put, rusqlite::params_from_iter(row)).map(drop);
            self.hidden.iter().try_for_each(put)
        })?;
        for row in &self.hidden {
            let Value::Text(name) = &row[2] else { continue };
            db.rebuild_index(name)?;
        }
        db.commit()
    }
}

impl Database {
    /// Sorts the recent versions into a run, between batches. A merge and its judge would otherwise each
    /// do that, and each hold them in memory.
    pub fn make_room_to_merge(&mut self) -> Result<()> {
        self.begin()?;
        self.replica.versions.spill_all().map_err(Error::blame_storage)?;
        self.commit()
    }

    /// Lists the schema's objects in the order of `original`, of which this is a packed copy.
    pub fn order_schema_like(&mut self, original: &rusqlite::Connection) -> Result<()> {
        let mut select = original.prepare("SELECT rowid, name FROM sqlite_schema")?;
        let places = select.query_map([], |row| row.try_into())?;
        let places: Vec<(i64, String)> = places.collect::<Result<_, _>>()?;
        self.edit_schema(|conn| {
            conn.execute("UPDATE sqlite_schema SET rowid = -rowid", [])?;
            let mut put = conn.prepare("UPDATE sqlite_schema SET rowid = ? WHERE name = ?")?;
            places.into_iter().try_for_each(|place| put.execute(place).map(drop))
        })
    }

    pub(super) fn edit_schema(
        &mut self,
        edit: impl FnOnce(&rusqlite::Connection) -> rusqlite::Result<()>,
    ) -> Result<()> {
        self.direct.begin_sql()?;
        self.conn.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, false)?;
        self.conn.execute_batch("PRAGMA writable_schema = ON")?;
        edit(&self.conn)?;
        self.conn.execute_batch("PRAGMA writable_schema = RESET")?;
        self.conn.set_db_config(SQLITE_DBCONFIG_DEFENSIVE, true)?;
        self.replica.set_layouts(&Layout::all(&self.catalog)?);
        Ok(())
    }
}
