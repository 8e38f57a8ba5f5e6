//! Rows on which an index or a generated column raises an error.
//!
//! [`meshrow_schema::computed`] says what gives way. An index stays suspended for just as long as
//! its table holds such a row, so nodes with the same rows end up alike without asking each other.
//!
//! Each question is put to SQLite on a copy of the table in memory. A query would not do, since
//! some functions raise only in the schema, such as `date('now')`.

mod review;

use meshrow_core::rows::Cell;
use meshrow_schema::computed::{self, blames_row};
use meshrow_schema::{Column, Generated, Index, Table, quote};
use rusqlite::{Connection, params_from_iter};

pub use self::review::Review;
use crate::{Result, bound, file};

/// With a table's id, the key in `_meshrow_meta` that says that its generated columns have failed.
const FAILING: &str = "uncomputable/";

/// What must give way for one row to be written.
pub(crate) struct Failing<'a> {
    table: &'a Table,
    columns: Vec<&'a Column>,
    indexes: Vec<Index>,
}

impl<'a> Failing<'a> {
    pub fn on(conn: &Connection, table: &'a Table, row: &[Cell]) -> Result<Self> {
        let trial = Trial::of(table, row)?;
        let columns: Vec<_> = trial.failures.iter().map(|(column, _)| *column).collect();
        // A virtual column reads as NULL during the write, and has no value afterwards.
        let is_valueless =
            |it: &&Column| it.generated == Some(Generated::Virtual) && columns.contains(it);
        let mut indexes = Vec::new();
        for index in computed::indexes(conn, false)?.into_iter().filter(|it| it.table == table.name)
        {
            let lacks_a_value = table.columns_behind(&index.sql).iter().any(is_valueless);
            if lacks_a_value || trial.error_of(&index)?.is_some() {
                indexes.push(index);
            }
        }
        Ok(Self { table, columns, indexes })
    }

    pub fn is_empty(&self) -> bool {
        self.columns.is_empty() && self.indexes.is_empty()
    }

    /// Runs `write`, which inserts or deletes the row, without all that.
    pub fn give_way<T>(self, conn: &Connection, write: impl FnOnce() -> Result<T>) -> Result<T> {
        self.indexes.iter().try_for_each(|index| computed::suspend(conn, index))?;
        if !self.columns.is_empty() {
            conn.execute(file::PUT_META, (format!("{FAILING}{}", self.table.id), b""))?;
        }
        computed::without_columns(conn, self.table, &self.columns, write)?
    }
}

/// A copy of a table with no index, and with one row as every node would store it.
struct Trial<'a> {
    copy: Connection,
    /// The generated columns that raise on the row, each with its error.
    failures: Vec<(&'a Column, String)>,
}

impl<'a> Trial<'a> {
    fn of(table: &'a Table, row: &[Cell]) -> Result<Self> {
        let cells = row.iter().filter_map(|(id, value)| Some((table.column_by_id(*id)?, value)));
        let (columns, values): (Vec<_>, Vec<_>) = cells.map(|(it, v)| (it, bound(v))).unzip();
        let (copy, insert) = (empty_copy(table)?, insert_into(table, &columns));
        let store_without = |left_out: &[&Column]| {
            let write = || error_of(copy.execute(&insert, params_from_iter(&values)));
            computed::without_columns(&copy, table, left_out, write)?
        };
        let mut left_out: Vec<_> =
            table.columns.iter().filter(|it| it.generated.is_some()).collect();
        // Each is tried after those that it reads, so that the blame falls on the right one.
        left_out.sort_by_cached_key(|it| table.columns_behind(&quote(&it.name)).len());
        let mut failures = Vec::new();
        if store_without(&left_out)?.is_none() {
            for column in left_out.clone() {
                let others: Vec<_> = left_out.iter().copied().filter(|it| *it != column).collect();
                match store_without(&others)? {
                    Some(error) => failures.push((column, error)),
                    None => left_out = others,
                }
            }
            store_without(&left_out)?;
        }
        Ok(Self { copy, failures })
    }

    fn error_of(&self, index: &Index) -> Result<Option<String>> {
        error_of(self.copy.execute_batch(&index.sql))
    }
}

fn empty_copy(table: &Table) -> Result<Connection> {
    let copy = Connection::open_in_memory()?;
    copy.execute_batch("PRAGMA ignore_check_constraints = ON")?;
    copy.execute_batch(&table.sql)?;
    Ok(copy)
}

fn insert_into(table: &Table, columns: &[&Column]) -> String {
    let names: Vec<_> = columns.iter().map(|it| quote(&it.name)).collect();
    let marks = vec!["?"; names.len()].join(", ");
    format!("REPLACE INTO {} ({}) VALUES ({marks})", quote(&table.name), names.join(", "))
}

/// What SQLite has against the row, if anything.
fn error_of<T>(outcome: rusqlite::Result<T>) -> Result<Option<String>> {
    match outcome {
        Err(error) if blames_row(&error) => Ok(Some(error.to_string())),
        outcome => Ok(outcome.map(|_| None).map_err(meshrow_schema::Error::from)?),
    }
}
