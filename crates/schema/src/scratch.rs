//! An empty copy of the schema in memory, where SQLite itself judges DDL.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::mpsc::{self, Receiver};

use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};

use crate::{Catalog, Error, quote};

/// A connection that can tell what a query uses.
pub(crate) struct Scratch {
    conn: Connection,
    seen: Receiver<Use>,
}

enum Use {
    Column { table: String, column: String },
    Function(String),
}

/// What SQLite resolves the names in a query to.
#[derive(Default)]
pub(crate) struct Uses {
    pub tables: BTreeSet<String>,
    pub columns: BTreeSet<String>,
    /// SQLite also reports those in the default of each column that is read.
    pub functions: BTreeSet<String>,
}

impl Scratch {
    pub fn new(catalog: &Catalog) -> Result<Self, Error> {
        let mut conn = Connection::open_in_memory()?;
        // A "string" in double quotes would turn into a column once a column took that name.
        conn.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DDL, false)?;
        conn.set_db_config(DbConfig::SQLITE_DBCONFIG_DQS_DML, false)?;
        for sql in catalog.statements() {
            conn.execute(sql, [])?;
        }
        let (sender, seen) = mpsc::channel();
        conn.authorizer(Some(move |context: AuthContext<'_>| {
            let _ = match context.action {
                AuthAction::Read { table_name, column_name } => sender
                    .send(Use::Column { table: table_name.into(), column: column_name.into() }),
                AuthAction::Function { function_name } => {
                    sender.send(Use::Function(function_name.to_ascii_lowercase()))
                }
                _ => Ok(()),
            };
            Authorization::Allow
        }))?;
        Ok(Self { conn, seen })
    }

    /// The instructions that compute a view, without their texts. They give columns by their places.
    pub fn program(&self, view: &str) -> rusqlite::Result<Vec<(String, [i64; 3])>> {
        let mut explained = self.conn.prepare(&format!("EXPLAIN SELECT * FROM {}", quote(view)))?;
        let rows = explained
            .query_map([], |row| Ok((row.get(1)?, [row.get(2)?, row.get(3)?, row.get(4)?])))?;
        let mut program: Vec<(String, _)> = rows.collect::<Result<_, _>>()?;
        // This one holds the schema's version.
        program.retain(|(opcode, _)| opcode != "Transaction");
        self.seen.try_iter().for_each(drop);
        Ok(program)
    }

    /// Compiles `query` without running it.
    pub fn uses(&self, query: &str) -> Result<Uses, Error> {
        self.seen.try_iter().for_each(drop);
        self.conn.prepare(query)?;
        let mut uses = Uses::default();
        for found in self.seen.try_iter() {
            match found {
                Use::Column { table, column } => {
                    uses.tables.insert(table);
                    uses.columns.insert(column)
                }
                Use::Function(name) => uses.functions.insert(name),
            };
        }
        Ok(uses)
    }
}

impl Deref for Scratch {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.conn
    }
}
