//! Converts the constants that a view, a constraint, a generated column or an index compares with a
//! typed column. The schema must run on any SQLite, so what only the node could convert is refused.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_model::Params;
use meshrow_values::Type;

use super::clock::{Wording, sharpen};
use super::reader::{Read, Reader};
use super::relations::{Columns, Relations, defined};
use super::rewrite::{Edits, constant, rewrite};
use crate::error::refuse;
use crate::forms::as_written;
use crate::lexer::tokenize;
use crate::syntax::{IndexSyntax, TableSyntax, Tokens, clauses};
use crate::{Catalog, Error, Table};

/// A `CREATE VIEW` statement, converted.
pub(crate) fn view(catalog: &Catalog, sql: &str) -> Result<String, Error> {
    let tokens = tokenize(sql);
    let relations = Relations::behind(catalog, &tokens);
    let mut reader = Reader::new(&relations, &tokens);
    let read = reader.view().map(drop);
    finish(&reader, read, sql)
}

/// The same with only its clocks converted. The node reads those exactly anyway, so its rows stay.
pub(crate) fn view_with_portable_clocks(catalog: &Catalog, sql: &str) -> Option<String> {
    let (tokens, mut edits) = (tokenize(sql), Edits::new());
    let relations = Relations::behind(catalog, &tokens);
    let mut reader = Reader::new(&relations, &tokens);
    reader.view().ok()?;
    sharpen(&reader, Wording::Portable, &mut edits);
    super::rewrite::finish(&reader, sql, edits).ok()
}

/// Constants, each with the type that it meets and a number that tells equal ones apart. Their places
/// would not do, since binding moves them.
pub(crate) type TypedConstants = BTreeSet<(String, Type, usize)>;

/// Which tokens of a view are constants that meet a typed column, and so may have been converted.
pub(crate) fn typed_constants(catalog: &Catalog, sql: &str) -> TypedConstants {
    let tokens = tokenize(sql);
    let relations = Relations::behind(catalog, &tokens);
    let mut reader = Reader::new(&relations, &tokens);
    if reader.view().is_err() {
        return BTreeSet::new();
    }
    let values = reader.flow.values.iter().filter(|it| it.site.len() == 1);
    let places = values.filter_map(|it| Some((it.site.start as usize, it.compared?.kind)));
    let constants = places.filter(|&(at, _)| constant(&tokens[at]).is_some());
    let mut counts = BTreeMap::<_, usize>::new();
    let numbered = |(at, kind): (usize, Type)| {
        let count = counts.entry((tokens[at].text, kind)).or_default();
        *count += 1;
        (tokens[at].text.to_owned(), kind, *count)
    };
    constants.collect::<BTreeSet<_>>().into_iter().map(numbered).collect()
}

/// A `CREATE INDEX` statement for `table`, converted.
pub(crate) fn index(table: &Table, sql: &str) -> Result<String, Error> {
    let tokens = tokenize(sql);
    let IndexSyntax { mut terms, condition, .. } = IndexSyntax::of(&tokens)?;
    terms.push(condition);
    expressions(&table.name, &columns_of(table, None)?, sql, &tokens, &terms)
}

/// A `CREATE TABLE` statement, converted.
pub(crate) fn table(name: &str, sql: &str) -> Result<String, Error> {
    let tokens = tokenize(sql);
    let syntax = TableSyntax::of(&tokens)?;
    let all: Vec<_> = syntax.definitions().flat_map(inside).collect();
    expressions(name, &defined(&syntax.columns), sql, &tokens, &all)
}

/// The same for a file's version of a live table. A clause that cannot be converted stays as it is,
/// since the table may be older than these rules.
pub(crate) fn table_like(live: &Table, sql: &str) -> Result<String, Error> {
    let tokens = tokenize(sql);
    let columns = columns_of(live, None)?;
    let convert = |some: &[Tokens]| expressions(&live.name, &columns, sql, &tokens, some);
    let mut all: Vec<_> = TableSyntax::of(&tokens)?.definitions().flat_map(inside).collect();
    convert(&all).or_else(|_| {
        all.retain(|clause| convert(&[clause]).is_ok());
        convert(&all)
    })
}

/// A statement that adds a column to `table`, converted. The definition starts at the token `start`.
pub(crate) fn column(table: &Table, sql: &str, start: usize) -> Result<String, Error> {
    let tokens = tokenize(sql);
    let columns = columns_of(table, Some(&tokens[start..]))?;
    expressions(&table.name, &columns, sql, &tokens, &inside(&tokens[start..]))
}

fn columns_of(table: &Table, added: Option<Tokens>) -> Result<Columns, Error> {
    let tokens = tokenize(&table.sql);
    let mut definitions = TableSyntax::of(&tokens)?.columns;
    definitions.extend(added);
    Ok(defined(&definitions))
}

/// The expressions that a definition's author wrote, besides its default.
fn inside(definition: Tokens<'_>) -> Vec<Tokens<'_>> {
    ["CHECK", "AS"].map(|word| clauses(as_written(definition), word)).concat()
}

fn expressions(
    table: &str,
    columns: &Columns,
    sql: &str,
    tokens: Tokens,
    all: &[Tokens],
) -> Result<String, Error> {
    let none = Relations::default();
    if columns.iter().all(|column| column.nature.kind().is_none()) {
        return Ok(sql.to_owned());
    }
    let mut reader = Reader::new(&none, tokens);
    let read = all.iter().filter_map(|it| it.first()).try_for_each(|first| {
        let at = tokens.partition_point(|token| token.offset < first.offset);
        reader.of_table(table, columns.clone(), at).map(drop)
    });
    finish(&reader, read, sql)
}

fn finish(reader: &Reader, read: Read, sql: &str) -> Result<String, Error> {
    if read.is_err() {
        refuse!("{}", super::UNREAD);
    }
    rewrite(reader, sql, &mut Params::default(), &mut Default::default())
}
