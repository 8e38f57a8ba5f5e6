//! Brings indexes back once they can be built, and says what is still amiss.

use std::collections::HashMap;

use meshrow_core::rows::{Cell, Value};
use meshrow_schema::{Catalog, Index, Table, all_of, computed, quote};
use rusqlite::Connection;

use super::{FAILING, Trial, empty_copy, insert_into};
use crate::rows::direct::Direct;
use crate::rows::prepared::{Prepared, Run};
use crate::rows::unbuilt;
use crate::{Error, Result, file};

/// A scan empties its copy of the table after this many bytes of values, counting 8 for the least.
const COPIED_BYTES: usize = 32 << 10;

#[derive(Default)]
pub struct Review {
    /// SQLite's number for the schema at the last look. Giving way to a row always changes it.
    schema: Option<i64>,
    read_schema: Option<Prepared>,
    /// What [`Direct::schema_changes`] gave before the last look.
    changes: Option<u64>,
    /// By table, and by index or else for its generated columns. With these most looks need no scan.
    witnesses: HashMap<(u32, Option<String>), Witness>,
    pub warnings: Vec<String>,
}

/// A row on which something raises.
struct Witness {
    key: Vec<Value>,
    row: Vec<Cell>,
    warning: String,
}

impl Review {
    /// Call it just before each commit.
    pub fn run(&mut self, conn: &Connection, direct: &Direct, catalog: &Catalog) -> Result<()> {
        let changes = direct.schema_changes()?;
        if changes.is_none() || changes != self.changes || !self.warnings.is_empty() {
            direct.begin_sql()?;
            self.look(conn, catalog)?;
            self.changes = changes;
        }
        Ok(())
    }

    fn look(&mut self, conn: &Connection, catalog: &Catalog) -> Result<()> {
        let is_same_schema = self.schema_number(conn)? == self.schema;
        if is_same_schema && self.warnings.is_empty() {
            return Ok(());
        }
        let (mut warnings, mut old) = (Vec::new(), std::mem::take(&mut self.witnesses));
        let mut has_witness = |table: &Table, index: Option<&Index>| {
            let subject = (table.id, index.map(|it| it.name.clone()));
            let search = Search { conn, table, index };
            let Some(witness) = search.find(old.remove(&subject), is_same_schema)? else {
                return Ok(false);
            };
            warnings.push(witness.warning.clone());
            self.witnesses.insert(subject, witness);
            Ok::<_, Error>(true)
        };
        for index in computed::indexes(conn, true)? {
            let Some(table) = catalog.table(&index.table) else { continue };
            if !unbuilt::is_marked(conn, &index.name)? && !has_witness(table, Some(&index))? {
                file::with_room_to_sort(conn, || computed::rebuild(conn, &index.name))??;
                tracing::info!("index {} has been built again", index.name);
            }
        }
        for (key, table) in failing_tables(conn, catalog)? {
            if !table.map_or(Ok(false), |table| has_witness(table, None))? {
                conn.execute("DELETE FROM _meshrow_meta WHERE key = ?", [key])?;
            }
        }
        if warnings.iter().any(|it| !self.warnings.contains(it)) {
            // The warnings quote rows, which the log must not.
            tracing::warn!(
                "an index or a generated column cannot be computed for a row: see `meshrow status`"
            );
        }
        (self.warnings, self.schema) = (warnings, self.schema_number(conn)?);
        Ok(())
    }

    fn schema_number(&mut self, conn: &Connection) -> Result<Option<i64>> {
        let read = match &mut self.read_schema {
            Some(read) => read,
            None => self.read_schema.insert(Prepared::new(conn, "PRAGMA main.schema_version")?),
        };
        let mut run = read.run([])?;
        Ok(run.step()?.then(|| run.get(0).identity().1.cast_signed()))
    }
}

/// Each with its key in `_meshrow_meta`. A table may have been dropped since.
fn failing_tables<'a>(
    conn: &Connection,
    catalog: &'a Catalog,
) -> Result<Vec<(String, Option<&'a Table>)>> {
    let list = "SELECT key FROM _meshrow_meta WHERE key GLOB ? || '*' ORDER BY key";
    let mut list = conn.prepare_cached(list)?;
    let keys = list.query_map([FAILING], |row| row.get::<_, String>(0))?;
    let table = |key: &str| catalog.table_by_id(key[FAILING.len()..].parse().ok()?);
    keys.map(|key| Ok(key.map(|key| (key.clone(), table(&key)))?)).collect()
}

/// Looks for a row on which an index raises, or without one, a generated column.
struct Search<'a> {
    conn: &'a Connection,
    table: &'a Table,
    index: Option<&'a Index>,
}

impl Search<'_> {
    /// Goes on from the last witness, so that correcting rows one by one costs one scan in all.
    fn find(&self, last: Option<Witness>, is_same_schema: bool) -> Result<Option<Witness>> {
        let (Some(last), Some(column)) = (last, self.table.key_columns().next()) else {
            return self.scan("1", None);
        };
        let (name, start) = (quote(&column.name), last.key.first().cloned());
        let mut found = self.confirm(last, is_same_schema)?;
        for sign in [">=", "<"] {
            if found.is_none() {
                let condition = format!("{name} {sign} ? COLLATE {}", self.table.key[0].collation);
                found = self.scan(&condition, start.as_ref())?;
            }
        }
        Ok(found)
    }

    fn confirm(&self, last: Witness, is_same_schema: bool) -> Result<Option<Witness>> {
        let parts = self.table.key_columns().zip(&self.table.key);
        let equal =
            parts.map(|(it, part)| format!("{} = ? COLLATE {}", quote(&it.name), part.collation));
        let mut select = self.select(&all_of(&equal.collect::<Vec<_>>()))?;
        let mut run = select.run(last.key.iter().map(Value::as_ref))?;
        let row = run.step()?.then(|| self.row(&run));
        drop(run);
        match row {
            Some(row) if is_same_schema && row == last.row => Ok(Some(last)),
            Some(row) => self.judge(row),
            None => Ok(None),
        }
    }

    /// Copies the rows one at a time, and looks closely at those that the copy refuses.
    fn scan(&self, condition: &str, bound: Option<&Value>) -> Result<Option<Witness>> {
        let (copy, columns) =
            (empty_copy(self.table)?, Vec::from_iter(self.table.stored_columns()));
        self.index.iter().try_for_each(|index| copy.execute_batch(&index.sql))?;
        let mut insert = Prepared::new(&copy, &insert_into(self.table, &columns))?;
        let (mut select, mut bytes) = (self.select(condition)?, 0);
        let mut run = select.run(bound.map(Value::as_ref))?;
        copy.execute_batch("BEGIN")?;
        while run.step()? {
            let values = || (0..columns.len()).map(|at| run.get(at));
            if insert.execute(values()).is_err()
                && let Some(witness) = self.judge(self.row(&run))?
            {
                return Ok(Some(witness));
            }
            bytes += values().map(|value| 8 + value.identity().2.len()).sum::<usize>();
            if bytes > COPIED_BYTES {
                copy.execute_batch("ROLLBACK; BEGIN")?;
                bytes = 0;
            }
        }
        Ok(None)
    }

    fn select(&self, condition: &str) -> Result<Prepared> {
        let names: Vec<_> = self.table.stored_columns().map(|it| quote(&it.name)).collect();
        let (names, table) = (names.join(", "), quote(&self.table.name));
        Prepared::new(self.conn, &format!("SELECT {names} FROM main.{table} WHERE {condition}"))
    }

    fn row(&self, run: &Run) -> Vec<Cell> {
        self.table
            .stored_columns()
            .enumerate()
            .map(|(at, it)| (it.id, run.get(at).to_value()))
            .collect()
    }

    fn judge(&self, row: Vec<Cell>) -> Result<Option<Witness>> {
        let value = |id| row.iter().find(|cell| cell.0 == id).map(|cell| cell.1.clone());
        let key: Vec<_> = self.table.key.iter().filter_map(|part| value(part.column)).collect();
        let shown: Vec<_> = key.iter().map(show).collect();
        let place = format!("the row of {} with the key {}", self.table.name, shown.join(", "));
        let trial = Trial::of(self.table, &row)?;
        let warning = match self.index {
            Some(index) => trial.error_of(index)?.map(|error| {
                format!(
                    "index {} is not in use, since it cannot be computed for {place} ({error}). It \
                     comes back once all such rows are corrected or deleted; or drop the index",
                    index.name
                )
            }),
            None => trial.failures.first().map(|(_, error)| {
                let names: Vec<_> = trial.failures.iter().map(|it| it.0.name.as_str()).collect();
                format!(
                    "generated column {} cannot be computed for {place} ({error}). Correct or \
                     delete all such rows, or drop the column",
                    names.join(" and ")
                )
            }),
        };
        Ok(warning.map(|warning| Witness { key, row, warning }))
    }
}

fn show(value: &Value) -> String {
    const SHOWN_BYTES: usize = 100;
    match value {
        Value::Null => "NULL".to_owned(),
        Value::Integer(number) => number.to_string(),
        Value::Real(number) => format!("{number:?}"),
        Value::Text(text) => {
            format!("{:?}", String::from_utf8_lossy(&text[..text.len().min(SHOWN_BYTES)]))
        }
        Value::Blob(blob) => {
            format!("x'{}'", const_hex::display(&blob[..blob.len().min(SHOWN_BYTES)]))
        }
    }
}
