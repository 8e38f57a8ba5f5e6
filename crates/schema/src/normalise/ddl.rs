//! Converts the constants that a view, a constraint, a generated column or an index compares with a
//! typed column. The schema must run on any SQLite, so what only the node could convert is refused.

use meshrow_api::Params;

use super::reader::{Read, Reader};
use super::relations::{Relations, defined};
use super::rewrite::rewrite;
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

/// A `CREATE INDEX` statement for `table`, converted.
pub(crate) fn index(table: &Table, sql: &str) -> Result<String, Error> {
    let (tokens, own) = (tokenize(sql), tokenize(&table.sql));
    let IndexSyntax { mut terms, condition, .. } = IndexSyntax::of(&tokens)?;
    terms.push(condition);
    expressions(&table.name, &TableSyntax::of(&own)?.columns, sql, &tokens, &terms)
}

/// A `CREATE TABLE` statement, converted for the columns of the statement `model`.
pub(crate) fn table(name: &str, model: &str, sql: &str) -> Result<String, Error> {
    let (tokens, own) = (tokenize(sql), tokenize(model));
    let all: Vec<_> = TableSyntax::of(&tokens)?.definitions().flat_map(inside).collect();
    expressions(name, &TableSyntax::of(&own)?.columns, sql, &tokens, &all)
}

/// A statement that adds a column to `table`, converted. The definition starts at the token `start`.
pub(crate) fn column(table: &Table, sql: &str, start: usize) -> Result<String, Error> {
    let (tokens, own) = (tokenize(sql), tokenize(&table.sql));
    let mut columns = TableSyntax::of(&own)?.columns;
    columns.push(&tokens[start..]);
    expressions(&table.name, &columns, sql, &tokens, &inside(&tokens[start..]))
}

/// The expressions that a definition's author wrote, besides its default.
fn inside(definition: Tokens<'_>) -> Vec<Tokens<'_>> {
    ["CHECK", "AS"].map(|word| clauses(as_written(definition), word)).concat()
}

fn expressions(
    table: &str,
    definitions: &[Tokens],
    sql: &str,
    tokens: Tokens,
    all: &[Tokens],
) -> Result<String, Error> {
    let (columns, none) = (defined(definitions), Relations::default());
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
    rewrite(reader, sql, &mut Params::default())
}
