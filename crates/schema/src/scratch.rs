//! An empty copy of the schema in memory, where SQLite itself judges DDL.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::mpsc::{self, Receiver};

use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::types::Value;

use crate::lexer::{outermost, tokenize};
use crate::{Catalog, Error};

/// SQLite scans its table of the schema for each object that it creates. So that is emptied after this many.
const MOST_LISTED: usize = 64;

/// A connection that can tell what a query uses.
pub(crate) struct Scratch {
    conn: Connection,
    seen: Receiver<Use>,
}

/// Instructions without their texts. They give columns by their places.
pub(crate) type Program = Vec<(String, [i64; 3])>;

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
        build(&conn, catalog)?;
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

    /// Whether two `CREATE VIEW` statements compile, and give the same names by the same program.
    pub fn reads_alike(&self, one: &str, other: &str) -> bool {
        let look = |view: &str| {
            let tokens = tokenize(view);
            let (_, word) = outermost(&tokens).find(|(_, it)| it.is("AS"))?;
            let query = format!("({})", &view[word.end()..tokens.last()?.end()]);
            let statement = self.conn.prepare(&format!("SELECT * FROM {query}")).ok()?;
            let names: Vec<_> = statement.column_names().map(str::to_ascii_lowercase).collect();
            Some((names, self.program(&query).ok()?))
        };
        look(one).is_some_and(|seen| Some(seen) == look(other))
    }

    /// How SQLite computes a view or a subquery.
    pub fn program(&self, source: &str) -> rusqlite::Result<Program> {
        let mut explained = self.conn.prepare(&format!("EXPLAIN SELECT * FROM {source}"))?;
        let rows = explained
            .query_map([], |row| Ok((row.get(1)?, [row.get(2)?, row.get(3)?, row.get(4)?])))?;
        let mut program: Program = rows.collect::<Result<_, _>>()?;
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

/// Takes time in the number of objects, and not in its square. SQLite remembers those that it no longer lists.
fn build(conn: &Connection, catalog: &Catalog) -> rusqlite::Result<()> {
    let set_writable = |is| conn.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, is);
    let (all, mut unlisted) = (Vec::from_iter(catalog.statements()), Vec::new());
    for some in all.chunks(MOST_LISTED) {
        some.iter().try_for_each(|sql| conn.execute(sql, []).map(drop))?;
        if all.len() <= MOST_LISTED {
            return Ok(());
        }
        let mut listed = conn.prepare("SELECT * FROM sqlite_schema ORDER BY rowid")?;
        for row in listed.query_map([], |row| row.try_into())? {
            let row: (Value, Value, Value, Value, Value) = row?;
            unlisted.push(row);
        }
        set_writable(true)?;
        conn.execute("DELETE FROM sqlite_schema", [])?;
        set_writable(false)?;
    }
    set_writable(true)?;
    let mut list = conn.prepare("INSERT INTO sqlite_schema VALUES (?, ?, ?, ?, ?)")?;
    unlisted.into_iter().try_for_each(|row| list.execute(row).map(drop))?;
    set_writable(false).map(drop)
}

impl Deref for Scratch {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.conn
    }
}
