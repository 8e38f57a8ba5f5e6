//! Tries a file's rows beside each other and the fleet's, by the leader's rules for unique values.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use meshrow_client::Statement;
use meshrow_client::api::Value;
use meshrow_schema::{Catalog, quote};
use meshrow_store::MAX_FORWARDED_BYTES;
use meshrow_values::as_sqlite;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ffi, params_from_iter};

use super::source::{Batch, Table, list};
use super::trial::{insert_into, refusal, stored_columns, unique_indexes};
use super::{overwriting, wide};

/// The most rows that can be put off, and their size with their deletes. The rest of a claim is for its SQL.
const MAX_PUT_OFF: (usize, usize) = (1200, MAX_FORWARDED_BYTES / 4 * 3);

/// The rows that the fleet's table has, in its [stored columns](stored_columns). Beside each are the places and the
/// real bytes of its texts that are not UTF-8.
pub type Present = Vec<(Vec<Value>, Vec<(usize, Vec<u8>)>)>;

/// The rows that need a unique value which one of the fleet's still has at their turn, as when two have swapped theirs.
/// They are sent last, in one transaction with the deletes of their own older forms.
#[derive(Default)]
pub struct PutOff {
    /// By their places in the file's table.
    pub rows: BTreeSet<u64>,
    pub deletes: Vec<Statement>,
}

/// Whether one row can keep another out, other than by having its key.
pub fn compares_rows(catalog: &Catalog, target: &meshrow_schema::Table) -> bool {
    !unique_indexes(catalog, &target.name).is_empty() || !twin_queries(catalog, target).is_empty()
}

fn twin_queries(catalog: &Catalog, target: &meshrow_schema::Table) -> Vec<String> {
    let keys = catalog.unique_keys(target).filter(|_| target.is_linearizable());
    keys.filter_map(|it| it.twin_query(target)).collect()
}

/// A copy of the fleet's table that keeps all rows.
pub struct Whole {
    conn: Connection,
    /// It returns the row's key.
    insert: String,
    twin_queries: Vec<String>,
    /// The table's name, and the name and place of each column of its key. Absent if no row can be put off.
    replaceable: Option<(String, Vec<(String, usize)>)>,
    tried: u64,
    put_off: BTreeSet<u64>,
}

impl Whole {
    pub fn of(
        table: &Table,
        catalog: &Catalog,
        target: &meshrow_schema::Table,
        present: &Present,
    ) -> Result<Self> {
        let (conn, stored) = (Connection::open("")?, stored_columns(target));
        let unique = unique_indexes(catalog, &target.name);
        ["BEGIN", &target.sql].iter().chain(&unique).try_for_each(|it| conn.execute_batch(it))?;
        let fill = insert_into(&target.name, &stored);
        for (row, texts) in present {
            let mut values = Vec::from_iter(row.iter().map(|it| as_sqlite(it.as_ref())));
            texts.iter().for_each(|(at, bytes)| values[*at] = ValueRef::Text(bytes));
            conn.prepare_cached(&fill)?.execute(params_from_iter(values))?;
        }
        let key = Vec::from_iter(target.key_columns().map(|it| it.name.clone()));
        let tail = if present.is_empty() { String::new() } else { overwriting(table, target, &[]) };
        let insert = insert_into(&target.name, &table.columns);
        let insert = format!("{insert}{tail} RETURNING {}", list(&key));
        // A delete would lose the columns that the file lacks.
        let mut replaceable = None;
        if !present.is_empty() && stored.iter().all(|it| table.has(it)) {
            conn.execute_batch(&format!(
                "CREATE TABLE meshrow_put_off ({})",
                list(&table.columns)
            ))?;
            let key = key.into_iter().zip(wide::key_places(table, target)?);
            replaceable = Some((target.name.clone(), key.collect()));
        }
        let twin_queries = twin_queries(catalog, target);
        Ok(Self { conn, insert, twin_queries, replaceable, tried: 0, put_off: BTreeSet::new() })
    }

    /// Gives the leader's reason if it would refuse the row. The row stays if it is taken, and is to be `kept`.
    fn attempt(&self, values: &[ValueRef], kept: bool) -> Result<Option<rusqlite::Error>> {
        self.conn.prepare_cached("SAVEPOINT attempt")?.execute([])?;
        let refused = self.insert(values).err();
        if refused.is_some() || !kept {
            self.conn.prepare_cached("ROLLBACK TO attempt")?.execute([])?;
        }
        self.conn.prepare_cached("RELEASE attempt")?.execute([])?;
        Ok(refused)
    }

    fn insert(&self, values: &[ValueRef]) -> rusqlite::Result<()> {
        let mut insert = self.conn.prepare_cached(&self.insert)?;
        let mut rows = insert.query(params_from_iter(values))?;
        let Some(row) = rows.next()? else { return Ok(()) };
        for query in &self.twin_queries {
            if self.conn.prepare_cached(query)?.exists(params_from_iter(cells(row)))? {
                let why = "UNIQUE constraint failed: another row has the same bytes, as text or as a blob";
                let code = ffi::Error::new(ffi::SQLITE_CONSTRAINT_UNIQUE);
                return Err(rusqlite::Error::SqliteFailure(code, Some(why.into())));
            }
        }
        Ok(())
    }

    /// Fails if only the `first` form of a [wide] row is refused.
    pub fn pass_through(&self, first: &[ValueRef], last: &[ValueRef]) -> Result<()> {
        match self.attempt(first, false)? {
            Some(error) if self.attempt(last, false)?.is_none() => Err(refusal(first, &error)),
            _ => Ok(()),
        }
    }

    pub fn add(&mut self, values: &[ValueRef]) -> Result<()> {
        if let Some(error) = self.attempt(values, true)? {
            self.replaceable.as_ref().ok_or_else(|| refusal(values, &error))?;
            let marks = vec!["?"; values.len()].join(", ");
            let keep = format!("INSERT INTO meshrow_put_off VALUES ({marks})");
            self.conn.prepare_cached(&keep)?.execute(params_from_iter(values))?;
            self.put_off.insert(self.tried);
        }
        self.tried += 1;
        Ok(())
    }

    /// Tries the rows that were put off.
    pub fn finish(self) -> Result<PutOff> {
        let Some((name, key)) = &self.replaceable else { return Ok(PutOff::default()) };
        let tests = Vec::from_iter(key.iter().map(|it| format!("{} = ?", quote(&it.0))));
        let delete = format!("DELETE FROM {} WHERE {}", quote(name), tests.join(" AND "));
        let (mut select, mut deletes) =
            (self.conn.prepare("SELECT * FROM meshrow_put_off")?, Vec::new());
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            let own = Vec::from_iter(key.iter().map(|it| (&*it.0, row.get_ref_unwrap(it.1))));
            let values = params_from_iter(own.iter().map(|it| it.1));
            if self.conn.prepare_cached(&delete)?.execute(values)? > 0 {
                deletes.push(Batch::delete(name, &own));
            }
        }
        drop(rows);
        let mut size = deletes.iter().map(Statement::size).sum::<usize>();
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            let values = cells(row);
            self.attempt(&values, true)?.map_or(Ok(()), |it| Err(refusal(&values, &it)))?;
            size += Batch::size_of_row(&values);
        }
        let (count, (most_rows, most_bytes)) = (self.put_off.len(), MAX_PUT_OFF);
        ensure!(
            deletes.is_empty() || count <= most_rows && size <= most_bytes,
            "{count} rows need a UNIQUE value that another has in the fleet. They must change in one \
             transaction, which takes at most {most_rows} rows and {} KiB. Delete the fleet's rows \
             first, while no client claims their values",
            most_bytes >> 10
        );
        Ok(PutOff { rows: self.put_off.clone(), deletes })
    }
}

fn cells<'r>(row: &'r rusqlite::Row) -> Vec<ValueRef<'r>> {
    (0..row.as_ref().column_count()).map(|at| row.get_ref_unwrap(at)).collect()
}
