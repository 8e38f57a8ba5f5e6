//! Writing a merge's verdicts into the file.
//!
//! Rows come in key order, so a table is written from end to end. Its indexes are not, and each
//! entry would cost a page. So their changes are sorted, and made when the table is finished. A table
//! that takes very many rows goes without its indexes, which are built again.

use std::collections::HashMap;

use meshrow_core::rows::TableId;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;
use rusqlite::types::Value;

use super::{Database, Step};
use crate::rows::layout::Layout;
use crate::{Error, Result, Verdicts};

/// Each page is passed once, so a cache is of little use. Each sorting thread takes as much again.
const MEMORY: &str = "PRAGMA cache_size = -4096; PRAGMA cache_spill = -4096; PRAGMA threads = 3";

/// One batch that merges another file. After any failure the database must be thrown away.
pub struct Merge {
    /// How many more rows each table takes with its indexes: at first one for each page of the file.
    allowances: HashMap<TableId, u64>,
    /// The table that is being written.
    table: Option<TableId>,
    /// Its indexes' rows, taken out of `sqlite_schema`, each with its rowid first.
    hidden: Vec<[Value; 6]>,
}

impl Merge {
    pub fn begin(db: &mut Database) -> Result<Self> {
        db.conn.execute_batch(MEMORY)?;
        db.begin()?;
        db.add_unjudged(Step::Unrepeatable);
        let pages: u32 = db.conn.pragma_query_value(None, "page_count", |row| row.get(0))?;
        let allowance = |table: &meshrow_schema::Table| (table.id, u64::from(pages));
        db.direct.set_bulk(true, Some(&db.dir));
        Ok(Self {
            allowances: db.catalog.tables.iter().map(allowance).collect(),
            table: None,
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
        let direct = db.direct.clone();
        for (table, rows) in verdicts.tables() {
            if self.table.replace(table) != Some(table) {
                // The last table is finished, and what is still on its way need not wait for this.
                self.finish_indexes(db)?;
                direct.leave_indexes_for_later();
            }
            match self.allowances.get_mut(&table) {
                Some(left) if *left < rows.len() as u64 => self.hide_indexes(db, table)?,
                Some(left) => *left -= rows.len() as u64,
                None => {}
            }
            for number in rows {
                verdicts.lend(number, |write| db.replica.write(&db.conn, table, write))?;
            }
            direct.bound_indexes()?;
        }
        direct.begin_own_sql()?;
        verdicts.versions().try_for_each(|[key, it]| db.replica.versions.append(key, it))
    }

    /// Dropping them and creating them again would change their order in the schema, by which the
    /// planner breaks ties, and so the order of some results.
    fn hide_indexes(&mut self, db: &mut Database, table: TableId) -> Result<()> {
        self.allowances.remove(&table);
        let name = db.catalog.table_by_id(table).map(|table| table.name.clone());
        // The index of a constraint stays, and so needs the changes that wait.
        let kept = "SELECT 1 FROM main.sqlite_schema WHERE tbl_name = ? AND sql IS NULL";
        db.direct.begin_own_sql()?;
        let keeps_one = db.conn.prepare(kept)?.exists([&name])?;
        db.direct.end_leaving_indexes(keeps_one)?;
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

    /// Brings the last table's indexes up to date.
    fn finish_indexes(&mut self, db: &mut Database) -> Result<()> {
        db.direct.end_leaving_indexes(true)?;
        if self.hidden.is_empty() {
            return Ok(());
        }
        let put = "INSERT INTO main.sqlite_schema (rowid, type, name, tbl_name, rootpage, sql)
                   VALUES (?, ?, ?, ?, ?, ?)";
        db.edit_schema(|conn| {
            let put = |row| conn.execute(put, rusqlite::params_from_iter(row)).map(drop);
            self.hidden.iter().try_for_each(put)
        })?;
        for row in std::mem::take(&mut self.hidden) {
            let Value::Text(name) = &row[2] else { continue };
            db.rebuild_index(name)?;
        }
        Ok(())
    }

    /// Commits it.
    pub fn finish(mut self, db: &mut Database) -> Result<()> {
        self.finish_indexes(db).map_err(Error::blame_storage)?;
        db.direct.set_bulk(false, None);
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
        self.replica.set_layouts(&Layout::all(&self.catalog)?, self.catalog.last_table_id);
        Ok(())
    }
}
