//! Has SQLite work out one expression, as a query that reads no table.

use std::time::{Duration, Instant};

use meshrow_model::{Statement, Value};
use rusqlite::Connection;
use rusqlite::types::ValueRef;

use crate::sql::sandbox::Sandbox;
use crate::sql::turn::Turn;

/// The turn also keeps values short, since nothing can stop a function's work on one.
const TURN: Duration = Duration::from_millis(2);
const DEADLINE: Duration = Duration::from_secs(1);

pub struct Calculator<'a> {
    pub sandbox: &'a mut Sandbox,
    pub conn: &'a Connection,
}

impl Calculator<'_> {
    /// The names of a statement's results, if it compiles.
    pub(super) fn columns(&mut self, sql: &str) -> Option<Vec<String>> {
        let mut visit = self.sandbox.enter(self.conn, Instant::now() + DEADLINE, None).ok()?;
        Some(visit.describe(sql).ok()?.columns.into_iter().map(|it| it.0).collect())
    }

    /// Gives `take` the only value of a query. Gives nothing for any error.
    pub(super) fn work_out<T>(
        &mut self,
        sql: &str,
        arguments: &[ValueRef<'_>],
        take: impl Fn(ValueRef<'_>) -> T,
    ) -> Option<T> {
        use meshrow_core::rows::ValueRef as Cell;

        let values = arguments.iter().map(|it| to_model(*it)).collect::<Option<Vec<_>>>()?;
        let mut visit = self.sandbox.enter(self.conn, Instant::now() + DEADLINE, None).ok()?;
        visit.take_turn(Turn::new(TURN, Box::new(|| 0)));
        let mut result = None;
        let keep = |row: &[Cell]| {
            result = Some(take(match row[0] {
                Cell::Null => ValueRef::Null,
                Cell::Integer(number) => ValueRef::Integer(number),
                Cell::Real(number) => ValueRef::Real(number),
                Cell::Text(bytes) => ValueRef::Text(bytes),
                Cell::Blob(bytes) => ValueRef::Blob(bytes),
            }));
            Ok(())
        };
        visit.scan(&Statement::new(sql, values), None, |_| false, keep).ok()?;
        result
    }
}

pub(super) fn to_model(value: ValueRef<'_>) -> Option<Value> {
    Some(match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => Value::Integer(number),
        ValueRef::Real(number) => Value::Real(number),
        ValueRef::Text(bytes) => Value::Text(str::from_utf8(bytes).ok()?.into()),
        ValueRef::Blob(bytes) => Value::Blob(bytes.into()),
    })
}
