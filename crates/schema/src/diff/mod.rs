//! The DDL that takes a live schema to the one that a file describes.

mod views;

use std::collections::BTreeSet;

use serde::Serialize;

use self::views::Views;
use crate::error::refuse;
use crate::expression::{is_document, leading_guard};
use crate::lexer::{self, Kind, outermost, render, starts_with, tokenize};
use crate::normalise::ddl;
use crate::plan::columns::{defaults, is_widening};
use crate::plan::{described, doubt_in_column};
use crate::rules::{is_checked_json, split_validity_tests};
use crate::syntax::{IndexSyntax, TableSyntax, Tokens, canonical, clauses, has_words};
use crate::unique::free_name;
use crate::{
    Catalog, Column, Error, Generated, Index, LOCKS, OUTCOMES, Table, UniqueKey, View, forms, plan,
    quote,
};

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
    /// It discards a table, a column or a constraint.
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
/// order of columns make no difference. What the file lacks is dropped, but for [`LOCKS`] and [`OUTCOMES`].
pub fn diff(live: &Catalog, file: &str) -> Result<Diff, Error> {
    // Whatever differs from the live schema is judged at the end, with the whole plan.
    let (file, describe) = (tidy(file), |ddl: &str| described(ddl, &|name| live.has_name(name)));
    let mut wanted = describe(&file)?;
    // Without these, a lock that is held could be taken again, and a keyed write could run again.
    if let Some(own) = [LOCKS, OUTCOMES]
        .into_iter()
        .filter(|name| !wanted.has_name(name))
        .find_map(|name| live.table(name).filter(|it| it.is_linearizable()))
    {
        wanted = describe(&format!("{};\n{file}", own.sql))?;
    }
    let mut edits = Vec::new();
    for table in &live.tables {
        if let Some(new) = wanted.table(&table.name) {
            let context = format!("table {}", table.name);
            edits.push(TableEdit::between(table, new).map_err(|it| it.blame(None, &context))?);
        }
    }
    let views = Views::new(live, &wanted, &edits)?;
    views.check_names()?;
    // SQLite compiles every view when it drops a column, and no index may name that column.
    let renew_views = edits.iter().any(|edit| !edit.dropped.is_empty());
    let kept_views = if renew_views { Vec::new() } else { views.kept() };
    let keeps_view = |view: &View| kept_views.iter().any(|it| it.eq_ignore_ascii_case(&view.name));
    let keeps_index = |old: &Index, new: &Index| {
        let is_same = same_index(live, old, new) || same_unnamed(live, old, new);
        is_same && !edits.iter().any(|it| it.disturbs(old))
    };

    let mut diff = Diff::default();
    for view in live.views.iter().filter(|old| !keeps_view(old)) {
        diff.push(format!("DROP VIEW {}", quote(&view.name)), false);
    }
    for index in
        live.indexes.iter().filter(|old| !wanted.indexes.iter().any(|new| keeps_index(old, new)))
    {
        diff.push(format!("DROP INDEX {}", quote(&index.name)), index.is_unique());
    }
    for table in live.tables.iter().filter(|table| wanted.table(&table.name).is_none()) {
        diff.push(format!("DROP TABLE {}", quote(&table.name)), true);
    }
    edits.iter().for_each(|edit| edit.add_steps(&mut diff));
    for table in wanted.tables.iter().filter(|table| live.table(&table.name).is_none()) {
        diff.push(&table.sql, false);
    }
    for index in
        wanted.indexes.iter().filter(|new| !live.indexes.iter().any(|old| keeps_index(old, new)))
    {
        diff.push(with_free_name(live, &wanted, index).as_ref().unwrap_or(&index.sql), false);
    }
    for view in wanted.views.iter().filter(|new| !keeps_view(new)) {
        diff.push(views.statement_for(view)?, false);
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
    let file = crate::without_guards(&lexer::with_line_feeds(&file));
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

/// The columns that a table changes, loses and gains.
struct TableEdit<'a> {
    table: &'a Table,
    /// Each follows `ALTER TABLE name`.
    altered: Vec<String>,
    dropped: Vec<&'a Column>,
    /// Those of the dropped ones that are only generated anew, and lose no constraint.
    renewed: Vec<&'a Column>,
    added: Vec<String>,
}

impl<'a> TableEdit<'a> {
    fn between(old: &'a Table, new: &Table) -> Result<Self, Error> {
        let (old_tokens, new_tokens) = (tokenize(&old.sql), tokenize(&new.sql));
        let (was, is) = (TableSyntax::of(&old_tokens)?, TableSyntax::of(&new_tokens)?);
        // Planning converts the constants in new definitions, and older ones are as they were written.
        let converted = ddl::table_like(old, &new.sql)?;
        let converted = tokenize(&converted);
        let forms = [&is, &TableSyntax::of(&converted)?];
        let adds_check =
            |form: &&TableSyntax| !are_among(&checks(&form.constraints), &checks(&was.constraints));
        if table_traits(old) != table_traits(new) || forms.iter().all(adds_check) {
            refuse!(
                "its primary key, table-level CHECKs or options differ from the file's, and \
                 cannot change. Create a new table, copy the rows, and drop this one"
            );
        }
        let (mut dropped, mut renewed, mut altered) =
            (Vec::<&Column>::new(), Vec::new(), Vec::new());
        for (column, definition) in old.columns.iter().zip(&was.columns) {
            let Some((wanted, text)) = new.column(&column.name).zip(is.column(&column.name)) else {
                dropped.push(column);
                continue;
            };
            let is_stored_unasked = |text: Tokens| {
                wanted.generated == Some(Generated::Virtual)
                    && !has_words(text, &["VIRTUAL"])
                    && doubt_in_column(old, column).is_some()
            };
            let is_old = |text: Tokens| {
                let expression = |it| clauses(it, "AS").pop().unwrap_or_default();
                column_traits(old, column, definition) == column_traits(new, wanted, text)
                    && (column.generated == wanted.generated || is_stored_unasked(text))
                    && same_expression(old, expression(definition), expression(text))
            };
            let changed = !forms.iter().filter_map(|form| form.column(&column.name)).any(is_old);
            if column.generated.is_some() && wanted.generated.is_none() {
                refuse!(
                    "generated column {0} cannot become an ordinary one, which would start empty. \
                     Add a column with another name and fill it from {0}",
                    column.name
                );
            } else if column.generated.is_some() && (changed || mentions(definition, &dropped)) {
                dropped.push(column);
                let own = column_traits(old, column, definition);
                let kept = column_traits(new, wanted, text);
                let loses = own.not_null && !kept.not_null || !are_among(&own.checks, &kept.checks);
                renewed.extend((!loses).then_some(column));
            } else if changed {
                let mut texts = forms.iter().filter_map(|form| form.column(&column.name));
                let Some(actions) =
                    texts.find_map(|it| alterations((old, column, definition), (new, wanted, it)))
                else {
                    refuse!(
                        "column `{}` cannot become `{}`, since other nodes may hold rows that do not \
                         fit. Add a new column, copy the values, and drop the old one",
                        render(definition),
                        render(text)
                    );
                };
                altered.extend(
                    actions.iter().map(|it| format!("ALTER COLUMN {} {it}", quote(&column.name))),
                );
            }
        }
        // The last goes first, since the names of unnamed ones are numbered in order.
        for check in old.named_checks().into_iter().rev() {
            let own = canonical(&tokenize(&check.expression));
            let has_it = |form: &&TableSyntax| match check.owner {
                Some(owner) => {
                    dropped.contains(&owner)
                        || checks(form.column(&owner.name).as_slice()).contains(&own)
                }
                None => checks(&form.constraints).contains(&own),
            };
            if !forms.iter().any(has_it) {
                altered.push(format!("DROP CONSTRAINT {}", quote(&check.name)));
            }
        }
        let stays = |name: &str| old.column(name).is_some_and(|it| !dropped.contains(&it));
        let added = new.columns.iter().zip(&is.columns).filter(|(column, _)| !stays(&column.name));
        let added = added.map(|(_, definition)| render(definition)).collect();
        Ok(Self { table: old, altered, dropped, renewed, added })
    }

    fn disturbs(&self, index: &Index) -> bool {
        index.table.eq_ignore_ascii_case(&self.table.name)
            && mentions(&tokenize(&index.sql), &self.dropped)
    }

    fn add_steps(&self, diff: &mut Diff) {
        let table = quote(&self.table.name);
        for action in &self.altered {
            let is_final =
                action.starts_with("DROP CONSTRAINT") || action.ends_with("DROP NOT NULL");
            diff.push(format!("ALTER TABLE {table} {action}"), is_final);
        }
        // Generated columns go first, since they may read the others.
        let mut dropped = self.dropped.clone();
        dropped.sort_by_key(|column| (column.generated.is_none(), std::cmp::Reverse(column.id)));
        for column in dropped {
            let sql = format!("ALTER TABLE {table} DROP COLUMN {}", quote(&column.name));
            diff.push(sql, !self.renewed.contains(&column));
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

fn table_traits(table: &Table) -> impl PartialEq + use<> {
    let names = table.key_columns().map(|column| column.name.to_ascii_lowercase());
    let orders = table.key.iter().map(|part| (part.collation.clone(), part.descending));
    (names.zip(orders).collect::<Vec<_>>(), table.strict)
}

#[derive(PartialEq)]
struct Traits {
    declared_type: Vec<String>,
    not_null: bool,
    collation: String,
    default: Vec<String>,
    checks: Vec<Vec<String>>,
}

fn column_traits(table: &Table, column: &Column, definition: Tokens) -> Traits {
    let collation = outermost(definition)
        .filter(|(_, token)| token.is("COLLATE"))
        .filter_map(|(at, _)| definition.get(at + 1))
        .last()
        .map_or("binary".to_owned(), |name| name.unquoted().to_ascii_lowercase());
    let regular = |default: &str| match tokenize(default)[..] {
        [literal] => forms::regular_literal(&literal, forms::form_of(&column.declared_type)?),
        _ => None,
    };
    let default = crate::defaults::as_expression(table, column);
    Traits {
        declared_type: canonical(&tokenize(&column.declared_type)),
        not_null: column.not_null,
        collation,
        default: canonical(&tokenize(&regular(&default).unwrap_or(default))),
        checks: checks(&[forms::as_written(definition)]),
    }
}

/// Whether a file's checks are all among the live ones.
fn are_among(wanted: &[Vec<String>], live: &[Vec<String>]) -> bool {
    wanted.iter().all(|check| live.contains(check))
}

/// What must follow `ALTER COLUMN name` for the live column to be the file's, but for its checks. `None`
/// if it cannot become that.
fn alterations(
    (old, column, definition): (&Table, &Column, Tokens),
    (new, wanted, text): (&Table, &Column, Tokens),
) -> Option<Vec<String>> {
    let (was, is) = (column_traits(old, column, definition), column_traits(new, wanted, text));
    let keeps_type = was.declared_type == is.declared_type;
    let is_looser = (keeps_type || is_widening(&column.declared_type, &wanted.declared_type))
        && (was.not_null || !is.not_null)
        && was.collation == is.collation
        && are_among(&is.checks, &was.checks)
        && wanted.generated.is_none();
    let default = || match defaults(text).last() {
        Some((word, last)) => format!("SET {}", render(&text[word..=last])),
        None => "DROP DEFAULT".into(),
    };
    let actions = [
        (!keeps_type).then(|| format!("TYPE {}", wanted.declared_type)),
        (was.default != is.default).then(default),
        (was.not_null != is.not_null).then(|| "DROP NOT NULL".into()),
    ];
    is_looser.then(|| actions.into_iter().flatten().collect())
}

fn checks(definitions: &[Tokens]) -> Vec<Vec<String>> {
    let mut checks: Vec<_> =
        definitions.iter().flat_map(|it| clauses(it, "CHECK")).map(canonical).collect();
    checks.sort();
    checks
}

/// Whether the index of the file is the live one, as planning converts it. That may have added tests to
/// its condition.
fn same_index(live: &Catalog, old: &Index, new: &Index) -> bool {
    let Some(table) = live.table(&old.table).filter(|_| old.name.eq_ignore_ascii_case(&new.name))
    else {
        return false;
    };
    let is_old = |sql: &str| {
        let (old, new) = (tokenize(&old.sql), tokenize(sql));
        let (Ok(was), Ok(is)) = (IndexSyntax::of(&old), IndexSyntax::of(&new)) else {
            return false;
        };
        let ((had, old_rest), (has, new_rest)) = (tests(was.condition), tests(is.condition));
        let is_added = |name: &String| {
            (0..new.len()).any(|at| {
                is_guarded(table, &new, at) && new[at].unquoted().eq_ignore_ascii_case(name)
            })
        };
        canonical(was.head) == canonical(is.head)
            && canonical(old_rest) == canonical(new_rest)
            && has.is_subset(&had)
            && had.difference(&has).all(is_added)
    };
    is_old(&new.sql) || ddl::index(table, &new.sql).is_ok_and(|sql| is_old(&sql))
}

/// The key of an index that has the name which `UNIQUE` would give it.
fn unnamed<'c>(catalog: &'c Catalog, index: &'c Index) -> Option<UniqueKey<'c>> {
    let table = catalog.table(&index.table).filter(|_| index.is_unique())?;
    let key = UniqueKey::of_index(table, index)?;
    let stem = |name: &str| name.trim_end_matches(|it: char| it.is_ascii_digit()).to_lowercase();
    (stem(&key.usual_name(table)) == stem(&index.name)).then_some(key)
}

/// What follows an index's name.
fn definition(index: &Index) -> &str {
    let on = lexer::tokens(&index.sql).find(|it| it.is("ON"));
    &index.sql[on.map_or(0, |it| it.offset)..]
}

/// Whether the live index is a `UNIQUE` of the file. Its name tells of the table and the columns as they were
/// called at first.
fn same_unnamed(live: &Catalog, old: &Index, new: &Index) -> bool {
    let words = |it| canonical(&tokenize(definition(it)));
    old.is_unique() && new.is_unique() && words(old) == words(new) && unnamed(live, new).is_some()
}

/// The statement for a new `UNIQUE`, if a renamed table has kept its name.
fn with_free_name(live: &Catalog, wanted: &Catalog, index: &Index) -> Option<String> {
    let key = unnamed(wanted, index).filter(|_| live.has_name(&index.name))?;
    let columns = key.columns.iter().map(|it| it.0.name.clone());
    let name = free_name(&index.table, columns, |it| live.has_name(it) || wanted.has_name(it));
    Some(format!("CREATE UNIQUE INDEX {} {}", quote(&name), definition(index)))
}

/// The columns that an index's condition first tests for JSON, and the rest of it.
fn tests(condition: Tokens<'_>) -> (BTreeSet<String>, Tokens<'_>) {
    // Twice, since the user's own condition may start with a test too.
    let (first, rest) = split_validity_tests(condition);
    let (second, rest) = split_validity_tests(rest);
    (first.iter().chain(&second).map(|name| name.to_ascii_lowercase()).collect(), rest)
}

/// Whether planning would guard the token at `at`, in an expression that is added to `table`.
fn is_guarded(table: &Table, tokens: Tokens, at: usize) -> bool {
    is_document(tokens, at)
        && table.column(&tokens[at].unquoted()).is_some_and(|it| !is_checked_json(table, it))
}

/// Whether a live generated column's expression is the file's, but for the guards that planning adds.
fn same_expression(table: &Table, mut old: Tokens, new: Tokens) -> bool {
    let is_next = |at: usize| {
        let guard = leading_guard(old).filter(|_| is_guarded(table, new, at));
        let Some((token, length)) = guard.or(old.first().map(|first| (*first, 1))) else {
            return false;
        };
        old = &old[length..];
        canonical(&[token]) == canonical(&new[at..=at])
    };
    (0..new.len()).all(is_next) && old.is_empty()
}
