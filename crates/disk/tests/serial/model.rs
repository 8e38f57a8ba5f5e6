//! Plain SQLite, which runs one transaction after another.

use meshrow_model::{Params, Statement, Value};
use rusqlite::types::Value as Plain;
use rusqlite::{Connection, params_from_iter};

use crate::sql::{CONTENTS, DDL};

/// How many rows a statement changed, and the rows that it gave.
pub type Answer = (u64, Vec<Vec<Value>>);

#[derive(Clone, Debug, Default)]
pub struct Transaction {
    pub statements: Vec<Statement>,
    /// So many of the first are rolled back to a savepoint.
    pub undone: usize,
}

pub struct Model(pub Connection);

impl Model {
    pub fn new() -> Self {
        let conn = Connection::open_in_memory().unwrap();
        conn.execute_batch(DDL).unwrap();
        Self(conn)
    }

    /// Gives nothing if it fails. Its changes stay only if it `is_kept`.
    pub fn run(&self, transaction: &Transaction, is_kept: bool) -> Option<Vec<Answer>> {
        self.0.execute_batch("BEGIN; SAVEPOINT start").unwrap();
        let run = |(statement, count)| {
            let answer = answer(&self.0, statement).ok();
            if count == transaction.undone {
                self.0.execute_batch("ROLLBACK TO start").unwrap();
            }
            answer
        };
        let answers: Option<_> = transaction.statements.iter().zip(1..).map(run).collect();
        self.0
            .execute_batch(if answers.is_some() && is_kept { "COMMIT" } else { "ROLLBACK" })
            .unwrap();
        answers
    }

    /// Takes on a node's rows.
    pub fn load(&self, contents: &[Vec<Vec<Value>>]) {
        for (sql, rows) in CONTENTS.iter().zip(contents) {
            let table = sql.split(' ').skip_while(|it| *it != "FROM").nth(1).unwrap();
            let stored = format!("SELECT hidden = 0 FROM pragma_table_xinfo('{table}')");
            let is_stored = answer(&self.0, &stored.as_str().into()).unwrap().1.concat();
            self.0.execute(&format!("DELETE FROM {table}"), []).unwrap();
            for row in rows {
                let cells = row.iter().zip(&is_stored).filter(|it| *it.1 == 1.into());
                let cells = Vec::from_iter(cells.map(|it| it.0.clone()));
                let sql =
                    format!("INSERT INTO {table} VALUES ({})", vec!["?"; cells.len()].join(","));
                answer(&self.0, &Statement::new(sql, cells)).unwrap();
            }
        }
    }
}

/// Each table's rows.
pub fn contents(conn: &Connection) -> Vec<Vec<Vec<Value>>> {
    CONTENTS.iter().map(|sql| answer(conn, &(*sql).into()).unwrap().1).collect()
}

fn answer(conn: &Connection, statement: &Statement) -> rusqlite::Result<Answer> {
    let Params::Positional(params) = &statement.params else { unreachable!("none is named") };
    let params = params.iter().cloned().map(|value| match value {
        Value::Null => Plain::Null,
        Value::Integer(it) => Plain::Integer(it),
        Value::Real(it) => Plain::Real(it),
        Value::Text(it) => Plain::Text(it),
        Value::Blob(it) => Plain::Blob(it),
    });
    let cell = |value| match value {
        Plain::Null => Value::Null,
        Plain::Integer(it) => Value::Integer(it),
        Plain::Real(it) => Value::Real(it),
        Plain::Text(it) => Value::Text(it),
        Plain::Blob(it) => Value::Blob(it),
    };
    let mut prepared = conn.prepare(&statement.sql)?;
    let rows = prepared.query_map(params_from_iter(params), |row| {
        Ok((0..).map_while(|at| row.get(at).ok()).map(cell).collect())
    })?;
    let rows = rows.collect::<Result<_, _>>()?;
    Ok((if prepared.readonly() { 0 } else { conn.changes() }, rows))
}
