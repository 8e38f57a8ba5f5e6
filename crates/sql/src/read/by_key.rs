//! Reads a table's stored columns by key and in key order, for followers and their upstreams.

use meshrow_core::follow::{self, Row, Shape};
use meshrow_core::rows::Value;
use meshrow_schema::{all_of, quote};
use rusqlite::Connection;

use crate::rows::prepared::Prepared;
use crate::{Error, Result};

/// One table of a connection, or of a database that is not live.
pub struct KeyedTable<C> {
    /// Each is compiled at its first use. They come before the connection, and so are dropped first.
    selects: Vec<(String, Option<Prepared>)>,
    shape: Shape,
    source: C,
}

/// Keeps one connection open for as long as it lives.
pub trait Connected {
    fn connection(&self) -> &Connection;
}

impl Connected for &Connection {
    fn connection(&self) -> &Connection {
        self
    }
}

/// The places in `selects`. After these comes one for each part of the key, from the last: the rows
/// that agree with a key before that part, and follow it there.
const ALL: usize = 0;
const ONE: usize = 1;

impl<C: Connected> KeyedTable<C> {
    pub fn source(&mut self) -> &mut C {
        &mut self.source
    }

    pub fn new(source: C, table: &meshrow_schema::Table) -> Self {
        let others = || table.stored_columns().filter(|it| !table.is_key(it.id));
        let names = Vec::from_iter(table.key_columns().chain(others()).map(|it| quote(&it.name)));
        let term = |at: usize| format!("{} COLLATE {}", names[at], table.key[at].collation);
        let test = |at: usize, operator: &str| format!("{} {operator} ?{}", term(at), at + 1);
        let (len, is_descending) = (table.key.len(), |at: usize| table.key[at].descending);
        let select = |equal: usize, beyond: Option<&str>| {
            let tests = (0..equal).map(|at| test(at, "=")).chain(beyond.map(|it| test(equal, it)));
            let order = (0..len).map(|at| term(at) + if is_descending(at) { " DESC" } else { "" });
            let sql = format!(
                "SELECT {} FROM main.{} WHERE {} ORDER BY {}",
                names.join(", "),
                quote(&table.name),
                all_of(&Vec::from_iter(tests.chain(["1".to_owned()]))),
                Vec::from_iter(order).join(", ")
            );
            (sql, None)
        };
        let operator =
            |at| [[">", ">="], ["<", "<="]][is_descending(at) as usize][usize::from(at + 1 == len)];
        let ranges = (0..len).rev().map(|at| select(at, Some(operator(at))));
        Self {
            selects: [select(0, None), select(len, None)].into_iter().chain(ranges).collect(),
            shape: Shape {
                table: table.id,
                key_len: len,
                columns: others().map(|it| it.id).collect(),
            },
            source,
        }
    }

    /// Says whether `visit` would go on.
    fn run(
        &mut self,
        at: usize,
        key: &[Value],
        visit: &mut dyn FnMut(&dyn Row) -> bool,
    ) -> Result<bool> {
        let select = match &mut self.selects[at] {
            (_, Some(select)) => select,
            (sql, none) => none.insert(Prepared::new(self.source.connection(), sql)?),
        };
        let mut run = select.run(key.iter().map(Value::as_ref))?;
        while run.step()? {
            if !visit(&run) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl<C: Connected> follow::Table for KeyedTable<C> {
    type Error = Error;

    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn get(&mut self, key: &[Value], visit: &mut dyn FnMut(&dyn Row)) -> Result<()> {
        let mut once = |row: &dyn Row| {
            visit(row);
            false
        };
        self.run(ONE, key, &mut once).map(drop)
    }

    fn scan(&mut self, from: &[Value], visit: &mut dyn FnMut(&dyn Row) -> bool) -> Result<()> {
        for at in if from.is_empty() { ALL..ONE } else { ONE + 1..self.selects.len() } {
            if !self.run(at, from, visit)? {
                break;
            }
        }
        Ok(())
    }
}
