//! A subscription's last result: in memory while it is small, and then in a nameless SQLite file.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::Path;

use rusqlite::{Connection, OptionalExtension};

use crate::error::Result;

const MEMORY_BYTES: usize = 2 << 20;
/// About what a row costs in memory besides its bytes.
const ROW_OVERHEAD: usize = 96;

#[derive(Clone)]
pub struct Row {
    /// The number by which listeners know it.
    pub id: u64,
    /// The last run of the query that produced it.
    pub run: u64,
    /// As a JSON array.
    pub cells: Vec<u8>,
}

/// Rows by their identity.
#[derive(Default)]
pub struct Rows {
    memory: BTreeMap<Vec<u8>, Row>,
    file: Option<Connection>,
    pub bytes: usize,
}

impl Rows {
    pub fn is_on_disk(&self) -> bool {
        self.file.is_some()
    }

    pub fn get(&self, identity: &[u8]) -> Result<Option<Row>> {
        let Some(file) = &self.file else { return Ok(self.memory.get(identity).cloned()) };
        let mut select =
            file.prepare_cached("SELECT id, run, cells FROM rows WHERE identity = ?")?;
        Ok(select.query_row([identity], read).optional()?)
    }

    /// Stores a row in place of `old`, moving to a file in `dir` if there are too many.
    pub fn put(&mut self, identity: &[u8], old: Option<&Row>, row: Row, dir: &Path) -> Result<()> {
        self.bytes += size(identity, &row);
        self.bytes -= old.map_or(0, |old| size(identity, old));
        if self.file.is_none() && self.bytes > MEMORY_BYTES {
            let file = self.file.insert(create(dir)?);
            for (identity, row) in std::mem::take(&mut self.memory) {
                write(file, &identity, &row)?;
            }
        }
        match &self.file {
            Some(file) => write(file, identity, &row)?,
            None => drop(self.memory.insert(identity.to_vec(), row)),
        }
        Ok(())
    }

    /// Visits the rows in order of identity.
    pub fn each(&self, mut visit: impl FnMut(&Row) -> Result<()>) -> Result<()> {
        let Some(file) = &self.file else { return self.memory.values().try_for_each(visit) };
        let mut select =
            file.prepare_cached("SELECT id, run, cells FROM rows ORDER BY identity")?;
        select.query_map([], read)?.try_for_each(|row| visit(&row?))
    }

    /// Removes the rows under `prefix` that `run` did not produce, and shows each to `removed`.
    /// No identity goes on from a prefix with the byte 0xff.
    pub fn sweep(
        &mut self,
        prefix: &[u8],
        run: u64,
        mut removed: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        let (end, mut any) = ([prefix, &[0xff]].concat(), false);
        let mut remove = |identity: &[u8], row: &Row| {
            (self.bytes, any) = (self.bytes - size(identity, row), true);
            removed(row)
        };
        let Some(file) = &self.file else {
            let range = (Bound::Included(prefix.to_vec()), Bound::Excluded(end));
            let mut old = self.memory.extract_if(range, |_, row| row.run != run);
            return old.try_for_each(|(identity, row)| remove(&identity, &row));
        };
        const OLD: &str = "FROM rows WHERE identity >= ? AND identity < ? AND run <> ?";
        let params = (prefix, end, run.cast_signed());
        // RETURNING would gather all the rows in memory first.
        let mut select = file.prepare_cached(&format!("SELECT id, run, cells, identity {OLD}"))?;
        let old =
            select.query_map(params.clone(), |row| Ok((row.get::<_, Vec<u8>>(3)?, read(row)?)))?;
        for entry in old {
            let (identity, row) = entry?;
            remove(&identity, &row)?;
        }
        if any {
            file.prepare_cached(&format!("DELETE {OLD}"))?.execute(params)?;
        }
        Ok(())
    }
}

fn size(identity: &[u8], row: &Row) -> usize {
    identity.len() + row.cells.len() + ROW_OVERHEAD
}

/// The file never has to survive anything, so all of its life is one transaction with no journal.
fn create(dir: &Path) -> Result<Connection> {
    let file = tempfile::Builder::new().prefix("subscription").tempfile_in(dir)?;
    let conn = Connection::open(file.path())?;
    conn.execute_batch(
        "PRAGMA journal_mode = OFF;
         PRAGMA synchronous = OFF;
         PRAGMA locking_mode = EXCLUSIVE;
         PRAGMA cache_size = -4096;
         BEGIN;
         CREATE TABLE rows (identity BLOB PRIMARY KEY, id, run, cells) WITHOUT ROWID",
    )?;
    Ok(conn)
}

fn read(row: &rusqlite::Row<'_>) -> rusqlite::Result<Row> {
    let number = |index| row.get(index).map(i64::cast_unsigned);
    Ok(Row { id: number(0)?, run: number(1)?, cells: row.get(2)? })
}

fn write(file: &Connection, identity: &[u8], row: &Row) -> Result<()> {
    let mut insert = file.prepare_cached("INSERT OR REPLACE INTO rows VALUES (?, ?, ?, ?)")?;
    insert.execute((identity, row.id.cast_signed(), row.run.cast_signed(), &row.cells))?;
    Ok(())
}
