//! Has SQLite compute a row's generated columns and index expressions.
//!
//! A query would not do. It would lack the columns' affinities and collations, and some functions raise
//! only in a schema, such as `date('now')`. So the row is offered to an empty copy of its table. The
//! copy's first `CHECK`s hand over the values, and the next turns the row away.

use std::sync::Arc;

use meshrow_schema::quote;
use parking_lot::Mutex;
use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, params_from_iter};

use crate::ValueRef;
use crate::record::OwnedValues;

pub(super) struct Computer {
    conn: Connection,
    insert: String,
    kept: Arc<Mutex<OwnedValues>>,
}

/// A table, without its table constraints.
pub(super) struct Copied<'a> {
    pub name: &'a str,
    pub definitions: Vec<String>,
    pub is_strict: bool,
    /// How many of its columns are not generated.
    pub inputs: usize,
}

impl Computer {
    pub fn new(conn: Connection, table: &Copied<'_>, wanted: &[String]) -> rusqlite::Result<Self> {
        let kept = Arc::new(Mutex::new(OwnedValues::default()));
        let (shared, flags) = (kept.clone(), FunctionFlags::SQLITE_INNOCUOUS);
        conn.create_scalar_function("_meshrow_keep", 1, flags | FunctionFlags::SQLITE_UTF8, {
            move |call| {
                shared.lock().push(call.get_raw(0));
                Ok(true)
            }
        })?;
        let checks =
            String::from_iter(wanted.iter().map(|it| format!("CHECK (_meshrow_keep({it}))")));
        let (name, definitions) = (quote(table.name), table.definitions.join(", "));
        let strict = if table.is_strict { "STRICT" } else { "" };
        conn.execute_batch(&format!(
            "PRAGMA foreign_keys = OFF;
             CREATE TABLE {name} (_meshrow_first ANY {checks} CHECK (0), {definitions}) {strict};
             BEGIN"
        ))?;
        let insert =
            format!("INSERT OR IGNORE INTO {name} VALUES (0{})", ",?".repeat(table.inputs));
        conn.prepare_cached(&insert)?;
        Ok(Self { conn, insert, kept })
    }

    /// Gives `None` if an expression raises an error. `out` is empty if a `NOT NULL` fails.
    pub fn run(&mut self, columns: &[ValueRef<'_>], out: &mut OwnedValues) -> Option<()> {
        self.kept.lock().clear();
        self.conn.prepare_cached(&self.insert).ok()?.execute(params_from_iter(columns)).ok()?;
        std::mem::swap(out, &mut self.kept.lock());
        Some(())
    }
}
