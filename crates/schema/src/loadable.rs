//! Writes the schema for a dump, which any SQLite from the [oldest](crate::oldest) on must load with
//! the node's values.
//!
//! The loader computes generated columns and indexes from the rows. So each keeps its expression only
//! if every version gets the node's result for every row. Views get their [guards](crate::guards).
//! [`without_guards`](crate::without_guards) undoes each of these edits.

use std::ops::Range;

use rusqlite::Connection;

use crate::computed::blames_row;
use crate::guards::{self, Guarding, replacement};
use crate::lexer::{Kind, Token, all_of, closing, outermost, render, starts_with, tokenize};
use crate::normalise::hazards;
use crate::normalise::portable::doubt_in_view;
use crate::rules::split_validity_tests;
use crate::syntax::{IndexSyntax, TableSyntax, Tokens, clauses};
use crate::{
    Affinity, Catalog, Column, Error, Generated, Index, OLDEST_SQLITE, Table, View, oldest, quote,
};

/// Bytes of a statement, each with the text that the loader gets for them.
type Edits = Vec<(Range<usize>, String)>;

pub struct Loadable<'f> {
    file: &'f Connection,
    catalog: &'f Catalog,
    /// What the loader does not get.
    pub notes: Vec<String>,
}

impl<'f> Loadable<'f> {
    /// `file` holds the rows that are dumped.
    pub fn new(file: &'f Connection, catalog: &'f Catalog) -> Self {
        Self { file, catalog, notes: Vec::new() }
    }

    /// Its statement, and the columns whose values the loader needs.
    pub fn table<'t>(&mut self, table: &'t Table) -> Result<(String, Vec<&'t Column>), Error> {
        let tokens = tokenize(&table.sql);
        let (syntax, mut edits, mut filled) = (TableSyntax::of(&tokens)?, Edits::new(), Vec::new());
        let zeroed = self.with_negative_zero(table)?;
        for column in &zeroed {
            self.note(format!(
                "column {}.{} holds -0.0, which an older SQLite can store there only as 0",
                table.name, column.name
            ));
        }
        for (column, definition) in table.columns.iter().zip(&syntax.columns) {
            if let Some(expression) = clauses(definition, "AS").pop() {
                // A virtual column that fails on the node has no values to give.
                if is_known(expression)
                    && !table
                        .columns_behind(&render(expression))
                        .iter()
                        .any(|it| zeroed.contains(it))
                    && self.is_alike(table, expression, table.affinity(column), "1")?
                    || !self.runs(table, &quote(&column.name), "1")?
                {
                    continue;
                }
                edits.extend(generation(definition).map(|it| (it, String::new())));
                self.note(format!(
                    "column {}.{} has its values, but is no longer generated, since another SQLite \
                     may not compute them",
                    table.name, column.name
                ));
            }
            filled.push(column);
        }
        for check in syntax.definitions().flat_map(|it| clauses(it, "CHECK")) {
            if !is_known(check) {
                edits.push((span(check), "1".into()));
                self.note(format!(
                    "table {} loses CHECK ({}), which SQLite {OLDEST_SQLITE} cannot run",
                    table.name,
                    render(check)
                ));
            }
        }
        let sql = self.finish(&table.name, edited(&table.sql, edits), creates(""));
        Ok((sql, filled))
    }

    /// To another version, an index with the loader's own values would look damaged.
    pub fn index(&mut self, index: &Index, table: &Table) -> Result<String, Error> {
        let tokens = tokenize(&index.sql);
        let IndexSyntax { head, terms, condition, .. } = IndexSyntax::of(&tokens)?;
        let (tested, rest) = split_validity_tests(condition);
        let tests = tested.iter().map(|it| format!("json_valid({}) AND ", quote(it)));
        let valid = tests.collect::<String>() + "1";
        let indexed = if condition.is_empty() { "1".into() } else { render(condition) };
        let mut loads = is_known(&tokens[1..]);
        for (part, rows) in
            [(rest, &valid)].into_iter().chain(terms.iter().map(|&it| (it, &indexed)))
        {
            loads =
                loads && (part.len() < 2 || self.is_alike(table, part, Affinity::None, rows)?);
        }
        let mut edits = Edits::new();
        if !loads && let Some(open) = head.iter().position(|it| it.is("(")) {
            let key = Vec::from_iter(table.key_columns().map(|it| quote(&it.name))).join(", ");
            edits.push((span(&tokens[open..]), format!("({key}) WHERE 0")));
            self.note(format!(
                "index {} is empty, since another SQLite may not compute its values",
                index.name
            ));
        }
        Ok(self.finish(&index.name, edited(&index.sql, edits), creates(&table.sql)))
    }

    /// One from before there were guards gets them too.
    pub fn view(&mut self, view: &View) -> Result<String, Error> {
        let (file, tokens) = (self.file, tokenize(&view.sql));
        let Some(first) = guards::query_start(&tokens) else { return Ok(view.sql.clone()) };
        let guard = |sql: &str| guards::guarded_view(file, self.catalog, sql, Guarding::Format6);
        let guarded = match doubt_in_view(self.catalog, &view.sql) {
            _ if oldest::check(&tokens).is_err() => None,
            None if !guards::is_marked(&view.sql, first) => {
                Some(guard(&view.sql)?.map_or_else(|| view.sql.clone(), |it| it.sql))
            }
            _ => guard(&guards::marked(&view.sql, [first]))?.map(|it| it.sql),
        };
        let mut sql = guarded.unwrap_or_else(|| {
            self.note(format!(
                "view {} fails, since SQLite {OLDEST_SQLITE} cannot parse it",
                view.name
            ));
            let failure = format!("SELECT * FROM {}", quote("this view needs a newer SQLite"));
            edited(&view.sql, vec![(first.offset..view.sql.len(), failure)])
        });
        // A result without an alias is named by its text, which is about to change.
        let head = &tokens[..tokens.partition_point(|it| it.offset < first.offset) - 1];
        if tokens.iter().any(has_line_ending)
            && let Some(name) = head.last().filter(|it| !it.is(")"))
            && let Ok(query) = file.prepare(&format!("SELECT * FROM {}", quote(&view.name)))
        {
            let names = Vec::from_iter(query.column_names().map(quote)).join(", ");
            sql = edited(&sql, vec![(name.end()..name.end(), format!("({names})"))]);
        }
        Ok(self.finish(&view.name, sql, creates("")))
    }

    /// Spells out the strings that have line endings, which the `sqlite3` shell and editors change.
    /// Numbers lose their separators, which the first release allowed.
    fn finish(&mut self, name: &str, sql: String, is_valid: impl Fn(&str) -> bool) -> String {
        let spelt = guards::with_replaced(&sql, |token| {
            if token.kind == Kind::Number && token.text.contains('_') {
                return Some(token.text.replace('_', ""));
            }
            let hex = || const_hex::display(token.unquoted()).to_string();
            // A cast would have an affinity.
            has_line_ending(token).then(|| format!("(X'{}' || '')", hex()))
        });
        // SQLite also takes a string for a name.
        let sql = if spelt != sql && is_valid(&spelt) { spelt } else { sql };
        if sql.contains("\r\n") {
            self.note(format!("{name} has a name with a carriage return, which sqlite3 drops"));
        }
        sql
    }

    fn note(&mut self, text: String) {
        self.notes.push(format!("outside Meshrow, {text}"));
    }

    /// The columns of numbers that hold a zero with a sign.
    fn with_negative_zero<'t>(&self, table: &'t Table) -> Result<Vec<&'t Column>, Error> {
        let is_numeric =
            |it: &&Column| matches!(table.affinity(it), Affinity::Numeric | Affinity::Real);
        let stored = table.columns.iter().filter(|it| it.generated != Some(Generated::Virtual));
        let mut found = Vec::from_iter(stored.filter(is_numeric).map(|it| (it, false)));
        let names = Vec::from_iter(found.iter().map(|it| quote(&it.0.name)));
        if !names.is_empty() {
            let others =
                names.iter().map(|it| format!("({it} IS NOT 0 OR typeof({it}) <> 'real')"));
            let mut select = self.file.prepare(&format!(
                "SELECT {} FROM {} NOT INDEXED WHERE NOT ({})",
                names.join(", "),
                quote(&table.name),
                all_of(&Vec::from_iter(others))
            ))?;
            let mut rows = select.query([])?;
            while let Some(row) = rows.next()? {
                for (at, (_, has)) in found.iter_mut().enumerate() {
                    *has |= row.get_ref(at)?.as_f64().is_ok_and(|it| it.total_cmp(&-0.0).is_eq());
                }
            }
        }
        Ok(found.into_iter().filter_map(|(column, has)| has.then_some(column)).collect())
    }

    /// Whether every version gives the node's value in the `rows` that meet this condition.
    fn is_alike(
        &self,
        table: &Table,
        expression: Tokens,
        affinity: Affinity,
        rows: &str,
    ) -> Result<bool, Error> {
        let sql = render(expression);
        let trial = match hazards::on_trial(table, &tokenize(&sql), affinity) {
            Some(guards) => guards::with_guards(&sql, guards),
            None => hazards::FAIL.into(),
        };
        self.runs(table, &trial, rows)
    }

    fn runs(&self, table: &Table, expression: &str, rows: &str) -> Result<bool, Error> {
        let name = quote(&table.name);
        let sql = format!("SELECT count({expression}) FROM {name} NOT INDEXED WHERE {rows}");
        match self.file.query_row(&sql, [], |_| Ok(true)) {
            Err(error) if blames_row(&error) => Ok(false),
            outcome => Ok(outcome?),
        }
    }
}

/// Whether the oldest SQLite can parse it, and has its functions.
fn is_known(expression: Tokens) -> bool {
    let sql = format!("({})", render(expression));
    oldest::check(&tokenize(&sql)).is_ok_and(|notes| notes.is_empty())
}

fn has_line_ending(token: &Token) -> bool {
    token.kind == Kind::String && token.text.contains(['\r', '\n'])
}

/// A test of whether SQLite takes a statement after `first`.
fn creates(first: &str) -> impl Fn(&str) -> bool {
    move |sql| {
        let run = |conn: Connection| conn.execute_batch(&format!("{first}; {sql}"));
        Connection::open_in_memory().and_then(run).is_ok()
    }
}

fn span(tokens: Tokens) -> Range<usize> {
    tokens[0].offset..tokens[tokens.len() - 1].end()
}

/// The bytes of a column's definition that make it generated.
fn generation(definition: Tokens) -> Option<Range<usize>> {
    let is_start = |(at, _): &(usize, _)| starts_with(&definition[*at..], &["AS", "("]);
    let (at, _) = outermost(definition).filter(is_start).last()?;
    let is_long = starts_with(&definition[at.saturating_sub(2)..], &["GENERATED", "ALWAYS"]);
    let close = closing(definition, at + 1)?;
    let has_kind = definition.get(close + 1).is_some_and(|it| it.is_any(&["STORED", "VIRTUAL"]));
    Some(span(&definition[at - 2 * usize::from(is_long)..=close + usize::from(has_kind)]))
}

fn edited(sql: &str, mut edits: Edits) -> String {
    edits.sort_by_key(|it| it.0.start);
    let mut sql = sql.to_owned();
    for (range, text) in edits.into_iter().rev() {
        sql.replace_range(range.clone(), &replacement(&sql[range], &text));
    }
    sql
}
