//! Marks a column as having PostgreSQL's semantics where SQLite's differ.
//!
//! The mark is a named constraint at the end of the column's definition, which every SQLite and
//! every release accepts. For an integer it checks the type's range. For other types only its name
//! matters.

use meshrow_values::Type;

use crate::lexer::{outermost, tokenize};
use crate::syntax::{TableSyntax, Tokens, canonical, has_words};
use crate::{Column, Table, TypeName, forms, quote};

const PREFIX: &str = "CONSTRAINT postgres_";

/// The mark for a column that is declared so. A generated one may take no `CHECK`.
pub fn postgres_mark(column: &str, declared: &str, is_generated: bool) -> String {
    let (name, low, high) = match Type::called(&TypeName::parse(declared).name) {
        Some(Type::Int2) if !is_generated => ("smallint", i16::MIN.into(), i16::MAX.into()),
        Some(Type::Int4) if !is_generated => ("integer", i32::MIN, i32::MAX),
        _ => return format!("{PREFIX}type"),
    };
    format!("{PREFIX}{name} CHECK ({} BETWEEN {low} AND {high})", quote(column))
}

pub(crate) fn without_mark<'t>(definition: Tokens<'t>) -> Tokens<'t> {
    let last = outermost(definition).filter(|(_, token)| token.is("CONSTRAINT")).last();
    let is_mark = |&(at, _): &(usize, _)| {
        let (name, declared) = (definition[0].unquoted(), forms::declared_type(definition));
        let mark = postgres_mark(&name, &declared, has_words(definition, &["AS"]));
        canonical(&definition[at..]) == canonical(&tokenize(&mark))
    };
    &definition[..last.filter(is_mark).map_or(definition.len(), |(at, _)| at)]
}

impl Table {
    /// The columns that have a [`postgres_mark`].
    pub fn postgres_columns(&self) -> Vec<&Column> {
        if !self.sql.contains(PREFIX) {
            return Vec::new();
        }
        let tokens = tokenize(&self.sql);
        let definitions = TableSyntax::parse(&tokens).map(|it| it.columns).unwrap_or_default();
        let columns = self.columns.iter().zip(definitions);
        columns.filter(|(_, it)| without_mark(it).len() < it.len()).map(|it| it.0).collect()
    }
}
