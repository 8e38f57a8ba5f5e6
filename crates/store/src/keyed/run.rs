//! Works out what planned statements do. Each function gives nothing where SQLite must decide.

use std::time::Instant;

use meshrow_api::{self as api, Params, StatementResult};
use meshrow_core::rows::{Op, TableId, Value};
use rusqlite::Connection;

use super::parse::{Plan, Term, Verb};
use super::rules::stored;
use super::{Keyed, Planned};
use crate::capture::Capture;
use crate::layout::Layout;
use crate::replica::Replica;
use crate::{Error, Result, bound};

/// A transaction may change this many rows, and a part of a key may find this many.
const MAX_ROWS: (usize, usize) = (256, 16);

/// A value for each column of a layout.
type Row = Vec<Value>;

pub(crate) struct Run<'a> {
    keyed: &'a mut Keyed,
    replica: &'a mut Replica,
    conn: &'a Connection,
    capture: &'a Capture,
    /// Each row that the transaction has changed, and whether it is still there.
    changed: Vec<(TableId, Row, bool)>,
    /// Of the storage.
    failure: Option<Error>,
}

/// What a term may read.
#[derive(Clone, Copy, Default)]
struct Scope<'a> {
    parameters: &'a [api::Value],
    row: &'a [Value],
    excluded: &'a [Value],
}

impl<'a> Run<'a> {
    pub fn new(
        keyed: &'a mut Keyed,
        replica: &'a mut Replica,
        conn: &'a Connection,
        capture: &'a Capture,
    ) -> Self {
        Self { keyed, replica, conn, capture, changed: Vec::new(), failure: None }
    }

    /// Gives the changes to the capture, and makes none.
    pub fn statements(mut self, planned: &[Planned]) -> Result<Option<Vec<StatementResult>>> {
        let (mut results, mut since) = (Vec::with_capacity(planned.len()), Instant::now());
        self.changed.reserve(planned.len());
        for (plan, statement) in planned {
            let Some(rows_affected) = self.statement(plan, &statement.params) else {
                return self.failure.map_or(Ok(None), Err);
            };
            let began = std::mem::replace(&mut since, Instant::now());
            let time = (since - began).as_secs_f64();
            results.push(StatementResult { rows_affected, time, ..StatementResult::default() });
        }
        Ok(Some(results))
    }

    fn statement(&mut self, plan: &Plan, params: &Params) -> Option<u64> {
        let Params::Positional(parameters) = params else { return None };
        let scope = (parameters.len() == plan.parameters)
            .then_some(Scope { parameters, ..Scope::default() })?;
        let mut count = 0;
        self.capture.start_statement(&plan.facts);
        match &plan.verb {
            Verb::Insert(rows, is_upsert) => {
                for terms in rows {
                    count += u64::from(self.insert(plan, terms, *is_upsert, scope)?);
                }
            }
            Verb::Update(key) | Verb::Delete(key) => {
                for old in self.find(&plan.table, key, scope)? {
                    count += 1;
                    if matches!(plan.verb, Verb::Update(_)) {
                        self.update(plan, Scope { row: &old, ..scope })?;
                    } else {
                        self.change(&plan.table, Op::Delete, old, &[])?;
                    }
                }
            }
        }
        Some(count)
    }

    /// Says whether it changed a row.
    fn insert(
        &mut self,
        plan: &Plan,
        terms: &[Term],
        is_upsert: bool,
        scope: Scope,
    ) -> Option<bool> {
        let cells = terms.iter().zip(&plan.table.columns);
        let cells = cells.map(|(term, column)| stored(self.value(term, scope)?, column.affinity));
        let new = cells.collect::<Option<Row>>()?;
        match self.rows(&plan.table, &plan.table.key_of(&new))?.pop() {
            None => self.change(&plan.table, Op::Insert, new, &[])?,
            // SQLite judges the new row before it looks for the old.
            Some(_) if !is_upsert || !self.keyed.tables.get_mut(&plan.table.id)?.allow(&new) => {
                return None;
            }
            Some(_) if plan.sets.is_empty() => return Some(false),
            Some(old) => self.update(plan, Scope { row: &old, excluded: &new, ..scope })?,
        }
        Some(true)
    }

    fn update(&mut self, plan: &Plan, scope: Scope) -> Option<()> {
        let mut new = scope.row.to_vec();
        for (at, term) in &plan.sets {
            new[*at] = stored(self.value(term, scope)?, plan.table.columns[*at].affinity)?;
        }
        self.change(&plan.table, Op::Update, new, scope.row)
    }

    /// `old` is the row that an update replaces.
    fn change(&mut self, table: &Layout, op: Op, row: Row, old: &[Value]) -> Option<()> {
        let is_allowed = op == Op::Delete || self.keyed.tables.get_mut(&table.id)?.allow(&row);
        (is_allowed && self.changed.len() < MAX_ROWS.0).then_some(())?;
        self.capture.take_row(table, op, row.iter().chain(old).map(bound)).ok()?;
        self.changed.push((table.id, row, op != Op::Delete));
        Some(())
    }

    fn value(&mut self, term: &Term, scope: Scope) -> Option<Value> {
        Some(match term {
            Term::Parameter(at) => match &scope.parameters[*at] {
                api::Value::Null => Value::Null,
                api::Value::Integer(number) => Value::Integer(*number),
                api::Value::Real(number) => Value::Real(*number),
                api::Value::Text(text) => Value::Text(text.as_bytes().into()),
                api::Value::Blob(bytes) => Value::Blob(bytes.clone()),
            },
            Term::Literal(value) => value.clone(),
            Term::Column(at) => scope.row.get(*at)?.clone(),
            Term::Excluded(at) => scope.excluded.get(*at)?.clone(),
            Term::Sum(terms, sign) => match terms.each_ref().map(|it| self.value(it, scope)) {
                [Some(Value::Integer(a)), Some(Value::Integer(b))] => {
                    Value::Integer(a.checked_add(b.checked_mul(*sign)?)?)
                }
                _ => return None,
            },
            Term::Lookup(table, key, at) => self
                .find(table, key, scope)?
                .pop()
                .map_or(Value::Null, |mut it| it.swap_remove(*at)),
        })
    }

    fn find(&mut self, table: &Layout, key: &[Term], scope: Scope) -> Option<Vec<Row>> {
        let parts = key.iter().zip(table.key_columns());
        let parts = parts.map(|(term, column)| stored(self.value(term, scope)?, column.affinity));
        let key = parts.collect::<Option<Vec<_>>>()?;
        self.rows(table, &key)
    }

    /// The rows whose keys begin with these parts, as the transaction has left them.
    fn rows(&mut self, table: &Layout, key: &[Value]) -> Option<Vec<Row>> {
        // Keys of other types are equal only if they are spelt alike.
        let is_plain = |value: &Value| !matches!(value, Value::Null | Value::Real(_));
        key.iter().all(is_plain).then_some(())?;
        let found = self.replica.table(table.id)?.rows_by_key(self.conn, key, MAX_ROWS.1);
        let mut rows = found.map_err(|error| self.failure = Some(error)).ok()??;
        let parts = || table.key.iter().map(|part| part.position);
        rows.iter().all(|row| parts().all(|at| is_plain(&row[at]))).then_some(())?;
        for (id, changed, is_there) in &self.changed {
            if *id == table.id && parts().zip(key).all(|(at, part)| changed[at] == *part) {
                rows.retain(|row| parts().any(|at| row[at] != changed[at]));
                rows.extend(is_there.then(|| changed.clone()));
            }
        }
        Some(rows)
    }
}
