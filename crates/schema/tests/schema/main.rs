//! Plans DDL and applies it to real SQLite databases.

mod changes;
mod clock;
mod columns;
mod converted;
mod copied;
mod files;
mod guards;
mod names;
mod oldest;
mod options;
mod poison;
mod readers;
mod refusals;
mod shared_values;
mod spellings;
mod unique;
mod views;

use meshrow_schema::{Catalog, Change, Error, apply, plan};
use rusqlite::Connection;

/// One node's database.
struct Node {
    conn: Connection,
}

impl Node {
    fn with(ddl: &str) -> Self {
        let node = Self { conn: Connection::open_in_memory().unwrap() };
        node.migrate(ddl).unwrap();
        node
    }

    fn catalog(&self) -> Catalog {
        Catalog::load(&self.conn).unwrap()
    }

    /// Whatever planning accepts must apply.
    fn migrate(&self, ddl: &str) -> Result<Change, Error> {
        let change = plan(&self.catalog(), &[ddl])?;
        let applied = apply(&self.conn, &Change::decode(&change.encode()).unwrap());
        assert_eq!(applied.unwrap_or_else(|error| panic!("{ddl}: {error}")), self.catalog());
        Ok(change)
    }

    fn run(&self, sql: &str) {
        self.conn.execute_batch(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }

    /// Rows as `a|b` lines.
    fn rows(&self, sql: &str) -> Vec<String> {
        use rusqlite::types::Value;
        let mut statement = self.conn.prepare(sql).unwrap();
        let width = statement.column_count();
        let cell = |value| match value {
            Value::Null => "NULL".to_owned(),
            Value::Integer(it) => it.to_string(),
            Value::Real(it) => format!("{it:?}"),
            Value::Text(it) => it,
            Value::Blob(it) => format!("{it:?}"),
        };
        let line = |row: &rusqlite::Row| {
            (0..width).map(|at| row.get(at).map(cell)).collect::<Result<Vec<_>, _>>()
        };
        statement.query_map([], line).unwrap().map(|cells| cells.unwrap().join("|")).collect()
    }
}
