//! Reads rows as they are now.

use std::collections::btree_map;
use std::collections::hash_map::Entry::{Occupied, Vacant};

use foldhash::HashMap;
use meshrow_core::rows::{ColumnId, TableId, Value};
use meshrow_model::ApiError;
use meshrow_schema::{Affinity, Column, Table, all_of, quote};
use meshrow_store::{Error, bound, owned};
use rusqlite::{Connection, OptionalExtension, Statement, params_from_iter};

use super::Cells;

pub trait Rows {
    fn read(&mut self, table: &Table, key: &[Value]) -> Result<Option<Cells>, ApiError>;

    /// What a row has in a column that was added after the row was written.
    fn first_default(&mut self, table: &Table, column: &Column) -> Result<Value, ApiError>;

    /// Gives a row a value in each such column.
    fn completed(&mut self, table: &Table, mut row: Cells) -> Result<Cells, ApiError> {
        for column in table.stored_columns() {
            if let btree_map::Entry::Vacant(cell) = row.entry(column.id) {
                cell.insert(self.first_default(table, column)?);
            }
        }
        Ok(row)
    }
}

/// An expression for what a column with this affinity stores of the value `it`.
fn stored(affinity: Affinity) -> &'static str {
    // A comparison with a cast converts text only if all of it is a number, as a column does.
    match affinity {
        Affinity::None => "it",
        Affinity::Text => "iif(typeof(it) = 'blob', it, CAST(it AS TEXT))",
        Affinity::Real => "iif(CAST(it AS NUMERIC) = it, CAST(it AS REAL), it)",
        Affinity::Numeric => {
            "CASE WHEN CAST(it AS NUMERIC) <> it THEN it
                  WHEN CAST(it + 0 AS INTEGER) = it THEN CAST(it + 0 AS INTEGER) ELSE it + 0 END"
        }
    }
}

/// The rows of a node's file.
pub struct Tables<'c> {
    conn: &'c Connection,
    selects: HashMap<TableId, Statement<'c>>,
    first_defaults: HashMap<(TableId, ColumnId), Value>,
}

impl<'c> Tables<'c> {
    pub fn new(conn: &'c Connection) -> Self {
        Self { conn, selects: HashMap::default(), first_defaults: HashMap::default() }
    }
}

impl Rows for Tables<'_> {
    fn read(&mut self, table: &Table, key: &[Value]) -> Result<Option<Cells>, ApiError> {
        let select = match self.selects.entry(table.id) {
            Occupied(select) => select.into_mut(),
            Vacant(place) => {
                let columns =
                    Vec::from_iter(table.stored_columns().map(|it| quote(&it.name))).join(", ");
                let by_key = table.key_columns().zip(&table.key).map(|(column, part)| {
                    format!("{} = ? COLLATE {}", quote(&column.name), part.collation)
                });
                let (name, found) = (quote(&table.name), all_of(&Vec::from_iter(by_key)));
                let sql = format!("SELECT {columns} FROM {name} WHERE {found}");
                place.insert(self.conn.prepare(&sql).map_err(Error::from)?)
            }
        };
        let cells = |row: &rusqlite::Row| {
            let columns = table.stored_columns().enumerate();
            columns.map(|(at, it)| Ok((it.id, owned(row.get_ref(at)?)))).collect()
        };
        let row = select.query_row(params_from_iter(key.iter().map(bound)), cells);
        Ok(row.optional().map_err(Error::from)?)
    }

    fn first_default(&mut self, table: &Table, column: &Column) -> Result<Value, ApiError> {
        let value = match self.first_defaults.entry((table.id, column.id)) {
            Occupied(value) => value.into_mut(),
            Vacant(place) => {
                let (stored, default) =
                    (stored(table.affinity(column)), table.first_default(column));
                let sql = format!("SELECT {stored} FROM (SELECT {default} AS it)");
                let value = self.conn.query_row(&sql, [], |row| row.get_ref(0).map(owned));
                place.insert(value.map_err(Error::from)?)
            }
        };
        Ok(value.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_default_is_converted_as_its_column_would() {
        let values = "1|1.0|-1.5|1e30|'7'|' 7 '|'7.0'|'1e2'|'2.5'|'7a'|'0x10'|''|x'37'|NULL";
        for declared in ["INTEGER", "NUMERIC", "REAL", "TEXT", "BLOB"] {
            for value in values.split('|') {
                let conn = Connection::open_in_memory().unwrap();
                let fill = format!("CREATE TABLE t (c {declared}); INSERT INTO t VALUES ({value})");
                conn.execute_batch(&fill).unwrap();
                let ours = stored(Affinity::of(declared));
                let sql = format!("SELECT quote(c), quote({ours}) FROM t, (SELECT {value} AS it)");
                let both: (String, String) = conn.query_row(&sql, [], |it| it.try_into()).unwrap();
                assert_eq!(both.0, both.1, "{value} as {declared}");
            }
        }
    }
}
