//! What each name of a view stands for, as the [`Reader`] has resolved it.
//!
//! Places are those of tokens. A recursive query is read twice, so most notes are kept by place, and
//! the last reading holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use super::flow::Id;
use super::reader::{Read, Reader};
use super::relations::{Column, Source};

#[derive(Default)]
pub(super) struct Trace {
    /// `WITH` queries have PostgreSQL's scopes, and the case of their names counts.
    pub is_postgres: bool,
    /// By the place of the column's own name.
    pub mentions: BTreeMap<usize, Mention>,
    /// Each result but those of a `*`, by its value.
    pub results: BTreeMap<Id, Shown>,
    /// By the place of each `*`.
    pub stars: BTreeMap<usize, Vec<Starred>>,
    /// By the place of each `NATURAL`: that of its join's last token, and the columns that it matches.
    pub naturals: BTreeMap<usize, (usize, Vec<String>)>,
    /// By the place of each name of a relation: the place that defines it, if it is a `WITH` query.
    pub relations: BTreeMap<usize, Option<usize>>,
    /// The [place](Source::place) of each item of a `FROM` clause.
    pub sources: BTreeSet<usize>,
    /// The places of the names in lists, such as those of a view's columns.
    pub listed: BTreeSet<usize>,
    /// Each operator, function and cast, by its place.
    pub operations: BTreeMap<usize, Operation>,
    /// By the place where it starts: the condition of each clause and each `WHEN`.
    pub conditions: BTreeMap<usize, Id>,
    /// It has a join in parentheses, which SQLite keeps as a subquery.
    pub has_nested_join: bool,
}

pub(super) enum Mention {
    Column {
        /// The [place](Source::place) of its source.
        source: usize,
        /// The place of that source's own name, if it is a table or a view.
        relation: Option<usize>,
        /// It has no table's name before it, though another source is in its reach and that would help.
        is_loose: bool,
        /// It belongs to a query around its own.
        is_outer: bool,
    },
    /// It is the alias of the result with this value.
    Alias(Id),
}

pub(super) struct Operation {
    pub operands: Vec<Id>,
    pub result: Id,
}

/// A result of a query.
pub(super) struct Shown {
    pub site: Range<usize>,
    pub alias: Option<usize>,
    /// Something outside its query may go by its name.
    pub is_named: bool,
}

/// One of the columns that a `*` stands for.
pub(super) struct Starred {
    /// The [place](Source::place) of its source. Nothing if a join merges it.
    pub source: Option<usize>,
    pub name: Arc<str>,
}

impl Reader<'_> {
    pub fn note(&mut self, note: impl FnOnce(&mut Trace)) {
        self.trace.as_deref_mut().map(note);
    }

    /// Notes the operator or function at this place, and gives its result.
    pub fn note_operation(&mut self, at: usize, operands: &[Id], result: Id) -> Id {
        self.note(|it| {
            _ = it.operations.insert(at, Operation { operands: operands.into(), result })
        });
        result
    }

    /// Reads an expression that is taken as true or false.
    pub fn condition(&mut self) -> Read<Id> {
        let (start, value) = (self.at, self.expression()?);
        self.note(|it| _ = it.conditions.insert(start, value));
        Ok(value)
    }

    /// Notes the column whose name has just been read.
    pub fn note_mention(&mut self, table: Option<&str>, name: &str) {
        let Some(trace) = &mut self.trace else { return };
        let mut scopes = self.scopes.iter().enumerate().rev();
        let Some((depth, column)) = scopes.find_map(|(at, it)| Some((at, it.find(table, name)?)))
        else {
            return;
        };
        let has_it = |columns: &[Column]| columns.iter().any(|it| std::ptr::eq(it, column));
        // Two uses of one table share their columns.
        let is_owner = |it: &&Source| table.is_none_or(|table| it.is(table)) && has_it(it.all());
        let scope = &self.scopes[depth];
        let mention = if let Some(source) = scope.sources.iter().find(is_owner) {
            let others = |from: usize| {
                let all = self.scopes[from..].iter().flat_map(|it| &it.sources);
                all.filter(|it| it.place != source.place)
            };
            let own_name = self.tokens[source.place].unquoted();
            Mention::Column {
                source: source.place,
                relation: source.site.as_ref().map(|(site, _)| site.end - 1),
                is_loose: table.is_none()
                    && others(0).next().is_some()
                    && !others(depth).any(|it| it.is(&own_name)),
                is_outer: depth + 1 < self.scopes.len(),
            }
        } else if let Some(value) = column.origin.filter(|_| has_it(&scope.aliases)) {
            Mention::Alias(value)
        } else {
            return;
        };
        trace.mentions.insert(self.at - 1, mention);
    }

    /// Forgets the names from `start` on, which SQLite matches with results and not with columns.
    pub fn forget_mentions(&mut self, start: usize) {
        let site = start..self.at;
        self.note(|trace| trace.mentions.extract_if(site, |_, _| true).for_each(drop));
    }
}
