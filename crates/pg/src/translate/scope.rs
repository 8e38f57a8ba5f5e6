//! The relations and columns that a part of a query can name.

use sqlparser::ast::TableAlias;

use super::grouping::Uses;
use super::term::{Origin, Term};
use super::{Result, folded, rejected};
use crate::names;

#[derive(Clone, Debug)]
pub(super) struct Column {
    pub name: String,
    pub term: Term,
    /// It also answers to its name in lower case, as [`names`] explains.
    pub is_bare: bool,
    /// PostgreSQL took its name from an expression, so in a view SQLite may know it by another.
    pub is_unnamed: bool,
    /// An outer join can make it NULL.
    pub is_padded: bool,
    /// What [planning](super::planning) has set aside for it.
    pub part: Option<usize>,
}

impl Column {
    pub fn new(name: String, term: Term) -> Self {
        Self { name, term, is_bare: false, is_unnamed: false, is_padded: false, part: None }
    }

    pub fn is_called(&self, name: &str) -> bool {
        names::matches(&self.name, name, || self.is_bare)
    }
}

/// An item of `FROM`.
#[derive(Clone, Default)]
pub(super) struct Relation {
    pub name: String,
    pub columns: Vec<Column>,
    /// That of a table or a view under its own name, before which it may stand.
    pub schema: Option<&'static str>,
    /// The places of a table's key among the columns.
    pub key: Vec<usize>,
}

#[derive(Default)]
pub(super) struct Scope {
    /// What a qualified name can reach.
    pub tables: Vec<Relation>,
    /// What a bare name can reach, in the order of `*`.
    pub columns: Vec<Column>,
    /// In an audit they are in SQLite's order, and PostgreSQL has another.
    pub is_reordered: bool,
    /// It has a function that reads an earlier item of its `FROM`.
    pub is_lateral: bool,
    pub uses: Uses,
}

pub(super) struct WithQuery {
    pub name: String,
    pub alias: String,
    /// Absent until they are known.
    pub columns: Option<Vec<Column>>,
    /// As for a column.
    pub part: Option<usize>,
}

impl Scope {
    pub fn of(columns: Vec<Column>) -> Self {
        Self { columns, ..Self::default() }
    }

    pub fn named(name: String, columns: Vec<Column>) -> Self {
        Self::of_relation(Relation { name, columns, ..Relation::default() })
    }

    pub fn of_relation(relation: Relation) -> Self {
        let columns = relation.columns.clone();
        Self { tables: vec![relation], ..Self::of(columns) }
    }

    pub fn extend(&mut self, other: Self) -> Result<()> {
        let is_taken = |it: &&Relation| !it.name.is_empty() && self.table(&it.name).is_some();
        if let Some(Relation { name, .. }) = other.tables.iter().find(is_taken) {
            return rejected("42712", format!("table name \"{name}\" specified more than once"));
        }
        self.tables.extend(other.tables);
        self.columns.extend(other.columns);
        self.is_reordered |= other.is_reordered;
        self.is_lateral |= other.is_lateral;
        Ok(())
    }

    pub(super) fn table(&self, name: &str) -> Option<&Relation> {
        self.tables.iter().find(|it| it.name == name)
    }

    /// The columns that a name can reach after these qualifiers, if they lead here.
    pub(super) fn reached_by(&self, qualifiers: &[String]) -> Option<&[Column]> {
        let Some((table, schema)) = qualifiers.split_last() else { return Some(&self.columns) };
        self.table(table)
            .filter(|it| schema.first().is_none_or(|schema| it.schema == Some(schema)))
            .map(|it| &*it.columns)
    }

    pub(super) fn allow_nulls(&mut self) {
        let qualified = self.tables.iter_mut().flat_map(|it| &mut it.columns);
        for column in qualified.chain(&mut self.columns) {
            (column.term.not_null, column.is_padded) = (false, true);
        }
    }
}

pub(super) fn find<'c>(columns: &'c [Column], name: &str) -> Result<Option<&'c Column>> {
    let mut found = columns.iter().filter(|column| column.is_called(name));
    match (found.next(), found.next()) {
        (first, None) => Ok(first),
        _ => rejected("42702", format!("column reference \"{name}\" is ambiguous")),
    }
}

/// The columns of a rendered query, as seen from outside it.
pub(super) fn columns_of(alias: &str, inner: &[Column]) -> Vec<Column> {
    let outer = |(at, column @ Column { name, term, .. }): (usize, &Column)| {
        let sql = format!("{alias}.c{at}");
        let term = Term { sql, origin: Origin::Column, ..*term };
        Column { name: name.clone(), term, ..*column }
    };
    inner.iter().enumerate().map(outer).collect()
}

pub(super) fn renamed(mut columns: Vec<Column>, alias: &TableAlias) -> Result<Vec<Column>> {
    super::clauses::check_alias(alias)?;
    if alias.columns.len() > columns.len() {
        return rejected("42P10", format!("{} has only {} columns", alias.name, columns.len()));
    }
    for (column, new) in columns.iter_mut().zip(&alias.columns) {
        (column.name, column.is_bare, column.is_unnamed) = (folded(&new.name)?, false, false);
    }
    Ok(columns)
}
