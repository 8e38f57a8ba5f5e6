//! The changes to a column that no stored or late row can break. Each gives the table a new statement.
//! `journal/changing-columns.md` gives the reasons.

use std::ops::Range;

use meshrow_values::Type;
use rusqlite::Connection;

use super::Draft;
use crate::change::Step;
use crate::constraints::span;
use crate::error::refuse;
use crate::lexer::{closing, outermost, render, starts_with, tokenize};
use crate::rules::{Judge, is_checked_json};
use crate::syntax::{Cursor, IndexSyntax, TableSyntax, Tokens, has_words};
use crate::{
    Affinity, Check, Column, Error, Table, TypeName, View, computed, forms, inspect, oldest,
    postgres_mark, quote,
};

pub(super) const FIXED: &str = "a column's type and constraints cannot change in this way, since \
    other nodes may hold rows that break them. A column can take SET DEFAULT, DROP DEFAULT, DROP NOT \
    NULL and a wider TYPE of VARCHAR or integer, and a CHECK can be dropped, one in each statement. \
    Otherwise add a new column, copy the values, and drop the old one";

/// Bytes of a table's statement, in order, each with what takes their place.
type Edits = Vec<(Range<usize>, String)>;

impl Draft {
    /// `cursor` is after `ALTER TABLE table ALTER`.
    pub(super) fn alter_column(&mut self, table: &str, mut cursor: Cursor) -> Result<(), Error> {
        cursor.eat(&["COLUMN"]);
        let (table, name) = (self.table(table)?.clone(), cursor.name()?);
        let tokens = tokenize(&table.sql);
        let Some((column, definition)) =
            table.column(&name).zip(TableSyntax::of(&tokens)?.column(&name))
        else {
            refuse!("no such column: {name}");
        };
        let is_only =
            |words: &[&str]| cursor.rest.len() == words.len() && starts_with(cursor.rest, words);
        if is_only(&["DROP", "NOT", "NULL"]) {
            if table.is_key(column.id) {
                refuse!("column {name} is in the primary key, which is never NULL");
            }
            self.redefine(&table, without_not_null(definition))
        } else if column.generated.is_some() {
            refuse!("generated column {name} cannot change. Drop it, and add it again")
        } else if is_only(&["DROP", "DEFAULT"]) {
            self.replace_default((&table, column), definition, None)
        } else if cursor.eat(&["SET", "DEFAULT"]) {
            let value = self.checked_default(&table, column, cursor.rest)?;
            self.replace_default((&table, column), definition, Some(value))?;
            // SQLite looks for a default's functions only when it compiles an insert that uses it.
            let insert = format!("INSERT INTO {} DEFAULT VALUES", quote(&table.name));
            Ok(self.conn.prepare(&insert).map(drop)?)
        } else if cursor.eat(&["TYPE"]) || cursor.eat(&["SET", "DATA", "TYPE"]) {
            let edits = widened(&table, column, definition, &render(cursor.rest))?;
            if has_form_of_text(&column.declared_type) {
                self.check_form_unused(&table, column)?;
            }
            self.redefine(&table, edits)
        } else {
            refuse!("{FIXED}")
        }
    }

    /// An expression was converted for its columns' types, and SQLite compares by their affinities.
    fn check_form_unused(&mut self, table: &Table, column: &Column) -> Result<(), Error> {
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let reads = |sql: &str| table.columns_behind(sql).contains(&column);
        let mut expressions =
            Vec::from_iter(table.named_checks().into_iter().map(|it| it.expression));
        expressions.extend(table.columns.iter().filter_map(|it| table.generation(&it.name)));
        for index in self.catalog.indexes.iter().filter(|it| it.table == table.name) {
            let tokens = tokenize(&index.sql);
            let IndexSyntax { terms, condition, .. } = IndexSyntax::of(&tokens)?;
            expressions
                .extend(terms.into_iter().filter(|it| it.len() > 1).chain([condition]).map(render));
        }
        let reads_table = |view: &View| {
            self.catalog.named_in(&tokenize(&view.sql)).0.iter().any(|it| it.id == table.id)
        };
        let is_computed = |default: &String| !default.starts_with('\'');
        let user = match () {
            () if table.is_key(column.id) => "the primary key",
            () if column.default.as_ref().is_some_and(is_computed) => "its default",
            () if expressions.iter().any(|it| reads(it)) => {
                "a check, an index or a generated column"
            }
            () if self.catalog.views.iter().any(reads_table) => "a view",
            () => return Ok(()),
        };
        refuse!("column {} cannot change to TEXT while {user} relies on its type", column.name)
    }

    /// `cursor` is after `DROP CONSTRAINT`.
    pub(super) fn drop_check(&mut self, table: &str, mut cursor: Cursor) -> Result<(), Error> {
        let may_be_absent = cursor.eat(&["IF", "EXISTS"]);
        let (table, name) = (self.table(table)?.clone(), cursor.name()?);
        if !cursor.rest.is_empty() {
            refuse!("{FIXED}");
        }
        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let (checks, tokens) = (table.named_checks(), tokenize(&table.sql));
        let exact = checks.iter().find(|it| it.name == name);
        let Some(check) =
            exact.or_else(|| checks.iter().find(|it| it.name.eq_ignore_ascii_case(&name)))
        else {
            for key in self.catalog.unique_keys(&table) {
                // PostgreSQL would have cut a long name short.
                if let Some(index) = key.index
                    && [&index.name, &key.usual_name(&table)]
                        .iter()
                        .any(|it| it.eq_ignore_ascii_case(&name))
                {
                    refuse!(
                        "{name} is kept as a unique index. Use DROP INDEX {}",
                        quote(&index.name)
                    );
                }
            }
            let others =
                tokens.windows(2).filter(|it| it[0].is("CONSTRAINT")).map(|it| it[1].unquoted());
            if others
                .chain([format!("{}_pkey", table.name)])
                .any(|it| it.eq_ignore_ascii_case(&name))
            {
                refuse!("{name} is no CHECK that you wrote, and only those can be dropped");
            } else if may_be_absent {
                return Ok(());
            }
            let names = Vec::from_iter(checks.iter().map(|it| &it.name));
            refuse!("no such constraint: {name}. The table's checks are {names:?}");
        };
        let mut span = check.span.clone();
        let (before, after) =
            (table.sql[..span.start].trim_end(), table.sql[span.end..].trim_start());
        span.start =
            before.len() - usize::from(before.ends_with(',') && after.starts_with([',', ')']));
        // Others would move up to its name, and a repeated statement would drop one of them.
        let stem = |it: &Check| it.name.trim_end_matches(|c: char| c.is_ascii_digit()).to_owned();
        let follows = |it: &&Check| {
            stem(it) == stem(check) && (it.name.len(), &it.name) >= (check.name.len(), &check.name)
        };
        let edits = checks.iter().filter(follows).filter_map(|it| {
            if it.span == check.span {
                return Some((span.clone(), String::new()));
            }
            let is_unnamed = tokenize(&table.sql[it.span.clone()])[0].is("CHECK");
            is_unnamed.then(|| named(it, &it.name))
        });
        self.redefine(&table, edits.collect())?;

        inspect::refresh_statements(&self.conn, &mut self.catalog)?;
        let new = self.table(&table.name)?;
        let indexes = self.catalog.indexes.iter().filter(|it| it.table == table.name);
        let generated = table.columns.iter().filter_map(|it| table.generation(&it.name));
        for sql in indexes.map(|it| it.sql.clone()).chain(generated) {
            let is_unguarded =
                |it: &&Column| is_checked_json(&table, it) && !is_checked_json(new, it);
            if let Some(Column { name, .. }) =
                table.columns_behind(&sql).into_iter().find(is_unguarded)
            {
                refuse!(
                    "an index or a generated column relies on {name} being valid JSON. Drop that first"
                );
            }
        }
        Ok(())
    }

    /// An unnamed check is called after its table and its column. If the change that has made `table`
    /// out of `old` would give one another name, this writes the old name into its definition.
    pub(super) fn keep_check_names(&mut self, old: &Table, table: &str) -> Result<(), Error> {
        let new = self.table(table)?.clone();
        let [before, after] = [(old, &new), (&new, old)].map(|(one, other)| {
            let is_shared =
                |it: &Check| it.owner.is_none_or(|it| other.column_by_id(it.id).is_some());
            Vec::from_iter(one.named_checks().into_iter().filter(is_shared))
        });
        let renamed = before.iter().zip(&after).filter(|(was, is)| was.name != is.name);
        self.redefine(&new, renamed.map(|(was, is)| named(is, &was.name)).collect())
    }

    /// The default as it is stored, if a new column could have it.
    fn checked_default(
        &mut self,
        table: &Table,
        column: &Column,
        value: Tokens,
    ) -> Result<String, Error> {
        let alone =
            format!("{} {} DEFAULT {}", quote(&column.name), column.declared_type, render(value));
        let tokens = &tokenize(&alone);
        if defaults(tokens).next().is_none_or(|(_, last)| last + 1 < tokens.len()) {
            refuse!("syntax error: a default is a constant, or an expression in parentheses");
        }
        Judge::new(&self.conn, table, false).column(tokens)?;
        self.change
            .notes
            .extend(oldest::check(&tokenize(&format!("CREATE TABLE t (k, {alone})")))?);
        let regular = forms::constrain(tokens, &[tokens])?;
        let regular = tokenize(&regular);
        Ok(defaults(&regular).map(|(word, last)| render(&regular[word + 1..=last])).collect())
    }

    fn replace_default(
        &mut self,
        (table, column): (&Table, &Column),
        definition: Tokens,
        value: Option<String>,
    ) -> Result<(), Error> {
        let old =
            defaults(definition).last().map(|(word, last)| render(&definition[word + 1..=last]));
        if old == value {
            return Ok(());
        }
        // Rows from before the column store nothing for it, and would take the new default. Dropping a
        // column has SQLite write out every row in full.
        let may_be_added =
            table.key.iter().all(|it| it.column < column.id) && (old.is_some() || !column.not_null);
        for verb in ["ADD", "DROP"].into_iter().filter(|_| may_be_added) {
            let sql = format!("ALTER TABLE {} {verb} COLUMN _meshrow_rewrite", quote(&table.name));
            let sql = if verb == "ADD" { sql + " ANY" } else { sql };
            self.run(sql, Some(table.name.clone()), Some(table.name.clone()))?;
        }
        let end = definition[tokenize(&forms::declared_type(definition)).len()].end();
        let new = value.map(|value| (end..end, format!(" DEFAULT {value}")));
        let removals =
            defaults(definition).map(|(word, last)| (span(definition, word, last), String::new()));
        self.redefine(table, new.into_iter().chain(removals).collect())
    }

    fn redefine(&mut self, table: &Table, edits: Edits) -> Result<(), Error> {
        let mut sql = table.sql.clone();
        for (span, text) in edits.into_iter().rev() {
            let gap = if sql[span.end..].starts_with([' ', ',', ')']) { "" } else { " " };
            sql.replace_range(sql[..span.start].trim_end().len()..span.end, &(text + gap));
        }
        if sql == table.sql { Ok(()) } else { self.restate(table, sql) }
    }

    /// Gives a table another statement, under which it stores its rows as before.
    pub(super) fn restate(&mut self, table: &Table, sql: String) -> Result<(), Error> {
        Connection::open_in_memory()?.execute(&sql, [])?;
        let step = Step { sql, before: Some(table.name.clone()), after: Some(table.name.clone()) };
        computed::run_step(&self.conn, &step, None)?;
        inspect::follow_step(&self.conn, &mut self.catalog, &step)?;
        let stored_as = |it: &Table| {
            let tokens = tokenize(&it.sql);
            let definitions = TableSyntax::parse(&tokens).map(|it| it.columns).unwrap_or_default();
            let kinds = it.columns.iter().zip(definitions).map(|(column, definition)| {
                let is_text = has_form_of_text(&column.declared_type)
                    && forms::held_form(definition).is_some();
                (if is_text { Affinity::Text } else { it.affinity(column) }, column.generated)
            });
            (it.key.clone(), Vec::from_iter(kinds))
        };
        if stored_as(self.table(&table.name)?) != stored_as(table) {
            refuse!("{FIXED}");
        }
        self.change.steps.push(step);
        Ok(())
    }
}

/// The edit that gives an unnamed check a name.
fn named(check: &Check, name: &str) -> (Range<usize>, String) {
    (check.span.start..check.span.start, format!(" CONSTRAINT {}", quote(name)))
}

/// The place of each `DEFAULT` in a column's definition, and that of its value's last token.
pub(crate) fn defaults(definition: Tokens<'_>) -> impl Iterator<Item = (usize, usize)> {
    outermost(definition).filter(|(_, it)| it.is("DEFAULT")).filter_map(|(at, _)| {
        let first = at + 1 + usize::from(definition.get(at + 1)?.is_any(&["+", "-"]));
        Some((at, closing(definition, first)?))
    })
}

fn without_not_null(definition: Tokens) -> Edits {
    let places =
        outermost(definition).filter(|(at, _)| starts_with(&definition[*at..], &["NOT", "NULL"]));
    let removal = |(at, _)| {
        let has_rule = starts_with(&definition[at + 2..], &["ON", "CONFLICT"]);
        (span(definition, at, at + if has_rule { 4 } else { 1 }), String::new())
    };
    places.map(removal).collect()
}

/// Whether it is a type of text, and how much it holds. `None` if a column cannot change from or to it.
fn width(declared: &str) -> Option<(bool, i64)> {
    let TypeName { name, sizes } = TypeName::parse(declared);
    let is_plain = tokenize(declared).len() == name.split(' ').count() + 3 * sizes.len();
    is_plain.then_some(match (&*name, Type::called(&name)?, &sizes[..]) {
        (_, Type::Int2, []) => (false, 2),
        (_, Type::Int4, []) => (false, 4),
        (_, Type::Int8, []) => (false, 8),
        ("text" | "varchar" | "character varying", _, []) => (true, i64::MAX),
        ("varchar" | "character varying", _, &[length]) => (true, length),
        _ => return None,
    })
}

/// Whether its one stored form is the text that PostgreSQL makes of a value, and is never a number.
fn has_form_of_text(declared: &str) -> bool {
    matches!(forms::form_of(declared), Some(Type::Uuid | Type::Date | Type::Timestamp))
}

pub(crate) fn is_widening(from: &str, to: &str) -> bool {
    let is_text = has_form_of_text(from)
        || ["clob", "nvarchar", "varying character"].contains(&&*TypeName::parse(from).name);
    is_text && width(to) == Some((true, i64::MAX))
        || width(from).zip(width(to)).is_some_and(|(from, to)| from.0 == to.0 && from.1 <= to.1)
}

fn widened(
    table: &Table,
    column: &Column,
    definition: Tokens,
    declared: &str,
) -> Result<Edits, Error> {
    if !is_widening(&column.declared_type, declared) {
        refuse!("{FIXED}");
    }
    let last = tokenize(&forms::declared_type(definition)).len();
    let mut edits = vec![(definition[1].offset..definition[last].end(), format!(" {declared}"))];
    // The mark holds an integer to its range, and tells the PostgreSQL port to compute a check.
    let written = forms::as_written(definition);
    if let [first, .., last] = &definition[written.len()..] {
        let is_needed = table.postgres_columns().contains(&column)
            && (has_words(written, &["CHECK"]) || width(declared) != Some((false, 8)));
        let mark = is_needed.then(|| format!(" {}", postgres_mark(&column.name, declared, false)));
        edits.push((first.offset..last.end(), mark.unwrap_or_default()));
    }
    Ok(edits)
}
