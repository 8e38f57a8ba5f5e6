//! Rejects a column that is neither grouped nor in an aggregate, for which SQLite would pick a row.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use sqlparser::ast::Expr;

use super::scope::{Column, Scope};
use super::term::Term;
use super::{Result, rejected};

/// Where a query, or a subquery in it, has named that query's columns.
#[derive(Default)]
pub(super) struct Uses {
    /// In order. One that needs no group has been taken out.
    columns: Vec<Option<(String, u64)>>,
    /// Kept only under `GROUP BY`.
    expressions: Option<Vec<Expression>>,
}

struct Expression {
    columns: Range<usize>,
    translated: u64,
    /// Of one with a subquery, whose aliases are new in each translation.
    written: Option<u64>,
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn identity(term: &Term) -> u64 {
    hash((&term.sql, term.kind.name()))
}

impl Uses {
    pub fn new(has_groups: bool) -> Self {
        Self { columns: Vec::new(), expressions: has_groups.then(Vec::new) }
    }

    pub fn count(&self) -> usize {
        self.columns.len()
    }

    pub fn note_column(&mut self, column: &Column) {
        self.columns.push(Some((column.name.clone(), identity(&column.term))));
    }

    /// `term` has all the uses since there were `start`.
    pub fn note_expression(&mut self, start: usize, term: &Term, with_subquery: Option<&Expr>) {
        let columns = start..self.count();
        if let Some(expressions) = self.expressions.as_mut().filter(|_| !columns.is_empty()) {
            let (translated, written) = (identity(term), with_subquery.map(hash));
            expressions.push(Expression { columns, translated, written });
        }
    }

    /// The uses since there were `start` are of single rows, as in `WHERE` or in an aggregate.
    pub fn excuse(&mut self, start: usize) {
        self.columns[start..].fill(None);
    }
}

/// For a query that has aggregates or these `keys`.
pub(super) fn check_grouped(scope: Scope, keys: &[Term]) -> Result<()> {
    let Uses { mut columns, expressions } = scope.uses;
    let expressions = expressions.unwrap_or_default();
    let mut keys: HashSet<_> = keys.iter().map(identity).collect();
    for table in scope.tables.iter().filter(|it| !it.key.is_empty()) {
        if table.key.iter().all(|&at| keys.contains(&identity(&table.columns[at].term))) {
            keys.extend(table.columns.iter().map(|it| identity(&it.term)));
        }
    }
    let is_key = |it: &Expression| keys.contains(&it.translated);
    let written: HashSet<_> =
        expressions.iter().filter(|it| is_key(it)).filter_map(|it| it.written).collect();
    for it in &expressions {
        if is_key(it) || it.written.is_some_and(|it| written.contains(&it)) {
            columns[it.columns.clone()].fill(None);
        }
    }
    match columns.into_iter().flatten().find(|(_, column)| !keys.contains(column)) {
        Some((name, _)) => rejected(
            "42803",
            format!("column \"{name}\" must appear in GROUP BY or be used in an aggregate"),
        ),
        None => Ok(()),
    }
}
