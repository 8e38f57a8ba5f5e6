//! Tries a file's rows on a private copy of the fleet's table, so that no constraint stops an import halfway.

use anyhow::{Context, Result, anyhow, bail};
use meshrow_client::api::words::count;
use meshrow_schema::lexer::{Token, tokenize, tokens};
use meshrow_schema::{Catalog, quote};
use meshrow_values::from_sqlite;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, params_from_iter};

use super::changes::{Change, show};
use super::source::{Table, list};
use super::unique::{Present, PutOff, Whole, compares_rows};

pub struct Trial<'t> {
    table: &'t Table,
    conn: Connection,
    insert: String,
    clear: String,
    regenerated: Vec<Regenerated>,
    /// If the table [compares its rows](compares_rows).
    whole: Option<Whole>,
}

pub fn stored_columns(target: &meshrow_schema::Table) -> Vec<String> {
    target.columns.iter().filter(|it| it.generated.is_none()).map(|it| it.name.clone()).collect()
}

pub fn unique_indexes<'c>(catalog: &'c Catalog, table: &str) -> Vec<&'c str> {
    let own = catalog.indexes.iter().filter(|it| it.table.eq_ignore_ascii_case(table));
    own.filter(|it| it.is_unique()).map(|it| it.sql.as_str()).collect()
}

pub fn insert_into(table: &str, columns: &[String]) -> String {
    // In a clause that overwrites, a table called `excluded` would hide the new row.
    let marks = vec!["?"; columns.len()].join(", ");
    format!("INSERT INTO {} AS own ({}) VALUES ({marks})", quote(table), list(columns))
}

pub fn refusal(values: &[ValueRef], error: &rusqlite::Error) -> anyhow::Error {
    let shown = Vec::from_iter(values.iter().take(8).map(|it| show(&from_sqlite(*it))));
    anyhow!("it would refuse the row ({}): {error}. Correct or delete it", shown.join(", "))
}

/// What becomes of a [regenerated](Table::regenerated) column.
struct Regenerated {
    /// Gives its value, unless that is the parameter.
    select: String,
    changed: u64,
    first: String,
}

impl<'t> Trial<'t> {
    /// Nothing if the table has no rule beyond its columns' types.
    pub fn of(
        table: &'t Table,
        catalog: &Catalog,
        target: &meshrow_schema::Table,
        present: &Present,
    ) -> Result<Option<Self>> {
        let compares = compares_rows(catalog, target);
        let indexes =
            catalog.indexes.iter().filter(|it| it.table.eq_ignore_ascii_case(&target.name));
        let computes = |sql: &&str| {
            let is_more = |it: &Token| it.is_any(&["(", "WHERE", "->", "->>"]);
            tokens(sql).filter(is_more).count() > 1
        };
        let indexes = Vec::from_iter(indexes.map(|it| it.sql.as_str()).filter(computes));
        let checks = tokenize(&target.sql).iter().filter(|it| it.is("CHECK")).count();
        if indexes.is_empty()
            && !compares
            && checks == target.regular_columns().len()
            && target.columns.iter().all(|it| it.generated.is_none())
        {
            return Ok(None);
        }
        let (conn, name) = (Connection::open("")?, quote(&target.name));
        ["BEGIN", &target.sql].iter().chain(&indexes).try_for_each(|it| conn.execute_batch(it))?;
        conn.set_prepared_statement_cache_capacity(table.regenerated.len() + 2);
        let mut insert = insert_into(&target.name, &table.columns);
        let whole = compares.then(|| Whole::of(table, catalog, target, present)).transpose()?;
        if !table.expected.is_empty() {
            insert += &format!(" RETURNING {}", list(&table.expected));
        }
        let clear = format!("DELETE FROM {name}");
        let regenerated = table.regenerated.iter().map(|it| quote(it)).map(|it| Regenerated {
            select: format!("SELECT {it} FROM {name} WHERE +{it} IS NOT ? COLLATE BINARY"),
            changed: 0,
            first: String::new(),
        });
        Ok(Some(Self { table, conn, insert, clear, regenerated: regenerated.collect(), whole }))
    }

    /// Tries the form that a [wide](super::wide) row has at first, and keeps nothing of it.
    pub fn pass_through(&self, first: &[ValueRef], last: &[ValueRef]) -> Result<()> {
        let outcome =
            self.conn.prepare(&self.insert)?.query(params_from_iter(first))?.next().map(drop);
        self.conn.execute(&self.clear, [])?;
        let why = "a row is too long for one write to a linearizable table, and cannot be written in parts";
        outcome.map_err(|error| refusal(first, &error)).context(why)?;
        self.whole.iter().try_for_each(|it| it.pass_through(first, last)).context(why)
    }

    /// `row` has the values to store, and then the file's for the columns that the fleet generates.
    pub fn add(&mut self, row: &[ValueRef]) -> Result<()> {
        let (values, rest) = row.split_at(self.table.columns.len());
        let (expected, regenerated) = rest.split_at(self.table.expected.len());
        let mut insert = self.conn.prepare_cached(&self.insert)?;
        let generate = |row: &rusqlite::Row| {
            Ok(Vec::from_iter((0..expected.len()).map(|at| from_sqlite(row.get_ref_unwrap(at)))))
        };
        let outcome = insert.query_map(params_from_iter(values), generate)?.next().transpose();
        let generated = outcome.map_err(|error| refusal(values, &error))?;
        self.whole.iter_mut().try_for_each(|it| it.add(values))?;
        let all = self.table.expected.iter().zip(expected).zip(generated.unwrap_or_default());
        for ((name, given), own) in all {
            let given = from_sqlite(*given);
            // CSV has no types, and SQLite may give a whole real as an integer.
            let [a, b] = [&given, &own].map(|it| it.to_string());
            if a.trim_end_matches(".0") != b.trim_end_matches(".0") {
                bail!(
                    "the fleet generates column {name} as {}, so it cannot take the file's {}",
                    show(&own),
                    show(&given)
                );
            }
        }
        for (column, given) in self.regenerated.iter_mut().zip(regenerated) {
            let mut select = self.conn.prepare_cached(&column.select)?;
            if let Some(row) = select.query([given])?.next()? {
                if column.changed == 0 {
                    let shown = [*given, row.get_ref_unwrap(0)].map(|it| show(&from_sqlite(it)));
                    column.first = shown.join(" to ");
                }
                column.changed += 1;
            }
        }
        self.conn.prepare_cached(&self.clear)?.execute([])?;
        Ok(())
    }

    /// The file's generated values that came out otherwise, and the rows that must be sent last.
    pub fn finish(self) -> Result<(Vec<Change>, PutOff)> {
        let put_off = self.whole.map(Whole::finish).transpose()?.unwrap_or_default();
        let all = self.table.regenerated.iter().zip(self.regenerated);
        let describe = |(name, column): (_, Regenerated)| Change {
            alters_meaning: true,
            description: format!(
                "{}.{name}, which the fleet generates anew: {}, such as {}",
                self.table.name,
                count(column.changed, "value"),
                column.first
            ),
        };
        Ok((all.filter(|it| it.1.changed > 0).map(describe).collect(), put_off))
    }
}
