//! The DDL that takes a live schema to the one that a file describes.

use serde::Serialize;

use crate::error::refuse;
use crate::expression::leading_guard;
use crate::lexer::{self, Kind, outermost, render, starts_with, tokenize};
use crate::plan::rehearse;
use crate::rules::split_validity_tests;
use crate::syntax::{IndexSyntax, TableSyntax, Tokens, clauses};
use crate::{Catalog, Column, Error, Index, Table, View, forms, plan, quote};

/// A plan for a schema file. It has no steps if the file describes the live schema.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Diff {
    /// To be sent together, in this order.
    pub steps: Vec<DiffStep>,
    /// See [`Change::notes`](crate::Change::notes).
    pub notes: Vec<String>,
}

/// One statement of a [`Diff`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DiffStep {
    pub sql: String,
    /// It discards stored values.
    pub destructive: bool,
}

impl Diff {
    /// The statements to give to [`plan`].
    pub fn ddl(&self) -> Vec<String> {
        self.steps.iter().map(|step| step.sql.clone()).collect()
    }

    fn push(&mut self, sql: impl Into<String>, destructive: bool) {
        self.steps.push(DiffStep { sql: sql.into(), destructive });
    }
}

/// Compares `file`, the whole schema that is wanted, with `live`. Case, quoting, comments and the
/// order of columns make no difference. What the file lacks is dropped.
pub fn diff(live: &Catalog, file: &str) -> Result<Diff, Error> {
    // Whatever differs from the live schema is judged at the end, with the whole plan.
    let (_, wanted) = rehearse(&Catalog::default(), &[tidy(file)], &|name| live.has_name(name))?;
    let mut edits = Vec::new();
    for table in &live.tables {
        if let Some(new) = wanted.table(&table.name) {
            let context = format!("table {}", table.name);
            edits.push(TableEdit::between(table, new).map_err(|it| it.blame(None, &context))?);
        }
    }
    // SQLite compiles every view when it drops a column, and no index may name that column.
    let renew_views = edits.iter().any(|edit| !edit.dropped.is_empty());
    let keeps_view =
        |view: &View, other: &[View]| !renew_views && other.iter().any(|it| same_view(view, it));
    let keeps_index = |index: &Index, other: &[Index]| {
        other.iter().any(|it| same_index(index, it)) && !edits.iter().any(|it| it.disturbs(index))
    };

    let mut diff = Diff::default();
    for view in live.views.iter().filter(|view| !keeps_view(view, &wanted.views)) {
        diff.push(format!("DROP VIEW {}", quote(&view.name)), false);
    }
    for index in live.indexes.iter().filter(|index| !keeps_index(index, &wanted.indexes)) {
        diff.push(format!("DROP INDEX {}", quote(&index.name)), false);
    }
    for table in live.tables.iter().filter(|table| wanted.table(&table.name).is_none()) {
        diff.push(format!("DROP TABLE {}", quote(&table.name)), true);
    }
    edits.iter().for_each(|edit| edit.add_steps(&mut diff));
    for table in wanted.tables.iter().filter(|table| live.table(&table.name).is_none()) {
        diff.push(&table.sql, false);
    }
    for index in wanted.indexes.iter().filter(|index| !keeps_index(index, &live.indexes)) {
        diff.push(&index.sql, false);
    }
    for view in wanted.views.iter().filter(|view| !keeps_view(view, &live.views)) {
        diff.push(&view.sql, false);
    }
    diff.notes = plan(live, &diff.ddl())?.notes;
    Ok(diff)
}

/// Whether a schema file has no DDL at all, as after a failed export.
pub fn is_blank(file: &str) -> bool {
    lexer::statements(&tokenize(&tidy(file))).next().is_none()
}

/// Undoes what tools and editors do to a file, and keeps the line numbers: statements that
/// `sqlite3 .dump` puts around DDL, no-break spaces pasted from a page, and lone carriage returns.
fn tidy(file: &str) -> String {
    let file = if file.contains('\n') { file.to_owned() } else { file.replace('\r', "\n") };
    let mut text = file.clone();
    for statement in lexer::statements(&tokenize(&file)) {
        let wraps = statement[0].is_any(&["BEGIN", "COMMIT", "END"]) && statement.len() <= 3
            || starts_with(statement, &["PRAGMA", "foreign_keys"]);
        for token in statement.iter().filter(|it| !matches!(it.kind, Kind::Quoted | Kind::String)) {
            // Each replacement is as long as what it replaces.
            let blank = " ".repeat(token.text.len());
            let tidied = if wraps { blank } else { token.text.replace('\u{a0}', "  ") };
            text.replace_range(token.offset..token.end(), &tidied);
        }
    }
    text
}

/// The columns that a table loses and gains.
struct TableEdit<'a> {
    table: &'a Table,
    dropped: Vec<&'a Column>,
    added: Vec<String>,
}

impl<'a> TableEdit<'a> {
    fn between(old: &'a Table, new: &Table) -> Result<Self, Error> {
        let (old_tokens, new_tokens) = (tokenize(&old.sql), tokenize(&new.sql));
        let (was, is) = (TableSyntax::of(&old_tokens)?, TableSyntax::of(&new_tokens)?);
        if table_traits(old, &was) != table_traits(new, &is) {
            refuse!(
                "its primary key, table-level CHECKs or STRICT option differ from the file's, and \
                 cannot change. Create a new table, copy the rows, and drop this one"
            );
        }
        let mut dropped: Vec<&Column> = Vec::new();
        for (column, definition) in old.columns.iter().zip(&was.columns) {
            let Some((wanted, text)) = new.column(&column.name).zip(is.column(&column.name)) else {
                dropped.push(column);
                continue;
            };
            let changed = column_traits(column, definition) != column_traits(wanted, text);
            if column.generated.is_some() && wanted.generated.is_none() {
                refuse!(
                    "generated column {0} cannot become an ordinary one, which would start empty. \
                     Add a column with another name and fill it from {0}",
                    column.name
                );
            } else if column.generated.is_some() && (changed || mentions(definition, &dropped)) {
                dropped.push(column);
            } else if changed {
                refuse!(
                    "column `{}` cannot become `{}`, since other nodes may hold rows that do not \
                     fit. Add a new column, copy the values, and drop the old one",
                    render(definition),
                    render(text)
                );
            }
        }
        let stays = |name: &str| old.column(name).is_some_and(|it| !dropped.contains(&it));
        let added = new.columns.iter().zip(&is.columns).filter(|(column, _)| !stays(&column.name));
        let added = added.map(|(_, definition)| render(definition)).collect();
        Ok(Self { table: old, dropped, added })
    }

    fn disturbs(&self, index: &Index) -> bool {
        index.table.eq_ignore_ascii_case(&self.table.name)
            && mentions(&tokenize(&index.sql), &self.dropped)
    }

    fn add_steps(&self, diff: &mut Diff) {
        let table = quote(&self.table.name);
        // Generated columns go first, since they may read the others.
        let mut dropped = self.dropped.clone();
        dropped.sort_by_key(|column| (column.generated.is_none(), std::cmp::Reverse(column.id)));
        for column in dropped {
            let sql = format!("ALTER TABLE {table} DROP COLUMN {}", quote(&column.name));
            diff.push(sql, column.generated.is_none());
        }
        for definition in &self.added {
            diff.push(format!("ALTER TABLE {table} ADD COLUMN {definition}"), false);
        }
    }
}

fn mentions(tokens: Tokens, columns: &[&Column]) -> bool {
    let names = tokens.iter().filter(|token| token.is_name()).map(|token| token.unquoted());
    names.into_iter().any(|name| columns.iter().any(|it| it.name.eq_ignore_ascii_case(&name)))
}

fn table_traits(table: &Table, syntax: &TableSyntax) -> impl PartialEq + use<> {
    let names = table.key_columns().map(|column| column.name.to_ascii_lowercase());
    let orders = table.key.iter().map(|part| (part.collation.clone(), part.descending));
    (names.zip(orders).collect::<Vec<_>>(), checks(&syntax.constraints), table.strict)
}

fn column_traits(column: &Column, definition: Tokens) -> impl PartialEq + use<> {
    let collation = outermost(definition)
        .filter(|(_, token)| token.is("COLLATE"))
        .filter_map(|(at, _)| definition.get(at + 1))
        .last()
        .map_or("binary".to_owned(), |name| name.unquoted().to_ascii_lowercase());
    let regular = |default: &str| match tokenize(default)[..] {
        [literal] => forms::regular_literal(&literal, forms::form_of(&column.declared_type)?),
        _ => None,
    };
    let default = column.default.as_deref().filter(|it| !it.eq_ignore_ascii_case("NULL"));
    (
        canonical(&tokenize(&column.declared_type)),
        (column.not_null, column.generated, collation),
        default.map(|default| canonical(&tokenize(regular(default).as_deref().unwrap_or(default)))),
        clauses(definition, "AS").pop().map(canonical),
        checks(&[forms::as_written(definition)]),
    )
}

fn checks(definitions: &[Tokens]) -> Vec<Vec<String>> {
    let mut checks: Vec<_> =
        definitions.iter().flat_map(|it| clauses(it, "CHECK")).map(canonical).collect();
    checks.sort();
    checks
}

fn same_view(one: &View, other: &View) -> bool {
    one.name.eq_ignore_ascii_case(&other.name)
        && canonical(&tokenize(&one.sql)) == canonical(&tokenize(&other.sql))
}

fn same_index(one: &Index, other: &Index) -> bool {
    let traits = |index: &Index| {
        let tokens = tokenize(&index.sql);
        let syntax = IndexSyntax::of(&tokens).ok()?;
        // Twice, since the user's own condition may start with a test too.
        let condition = split_validity_tests(split_validity_tests(syntax.condition).1).1;
        Some((canonical(syntax.head), canonical(condition)))
    };
    one.name.eq_ignore_ascii_case(&other.name) && traits(one) == traits(other)
}

/// Tokens without their case, their quoting, or the JSON guards that planning adds.
fn canonical(mut tokens: Tokens) -> Vec<String> {
    let mut words = Vec::new();
    while let Some(first) = tokens.first() {
        let (token, length) = leading_guard(tokens).unwrap_or((*first, 1));
        words.push(match token.kind {
            Kind::String => token.text.to_owned(),
            _ => token.unquoted().to_ascii_lowercase(),
        });
        tokens = &tokens[length..];
    }
    words
}
