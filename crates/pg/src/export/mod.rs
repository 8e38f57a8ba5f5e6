//! Writes a database as a script for `psql`.
//!
//! Every value goes. An expression goes only if the translator finds that PostgreSQL reads it as
//! SQLite does, and each one that stays behind gets a note. Since SQLite's rows may be beyond that
//! finding, the script also [tries](trials) each on them. `journal/dumps.md` gives the reasons.

mod columns;
mod spelling;
mod tables;
mod trials;

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use meshrow_schema::lexer::{Token, tokenize};
use meshrow_schema::{Catalog, View, quote, with_plain_clock};
use rusqlite::Connection;

use self::spelling::{Names, Spellings};
use self::tables::Exported;
use crate::prepared::Request;
use crate::schema::Schema;
use crate::sql::check_query;
use crate::translate::query_of;

const START: &str = "-- A dump by Meshrow. Load it with: psql URL -f FILE
\\set ON_ERROR_STOP on
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SET search_path = public;
SET TimeZone = 'UTC';
SET statement_timeout = 0;
SET extra_float_digits = 1;
BEGIN;";

/// Writes the objects of `catalog` with their rows in `file`, and says what differs from them.
/// `on_table` is called as each table's rows have been written.
pub fn export(
    file: &Connection,
    catalog: &Catalog,
    out: &mut impl Write,
    on_table: impl Fn(),
) -> Result<Vec<String>> {
    let (real, mut notes) = (schema_of(catalog.clone()), Vec::new());
    let others =
        catalog.indexes.iter().map(|it| &it.name).chain(catalog.views.iter().map(|it| &it.name));
    let mut names = Names::new(catalog.tables.iter().map(|it| &it.name).chain(others));
    let mut tables = Vec::new();
    for table in &catalog.tables {
        let surveyed =
            Exported::survey(table, named(&table.name, &mut names, &mut notes), &real, file);
        tables.push(surveyed.with_context(|| format!("cannot dump {}", table.name))?);
    }
    let mut model = Catalog::from_stored(&Vec::from_iter(tables.iter().map(Exported::model)))?;
    let views = catalog.views.iter().map(|view| {
        let columns = real.view_columns(&view.name).map_err(|error| anyhow!(error.message));
        let columns =
            Vec::from_iter(columns.ok().flatten().into_iter().flatten().map(|it| it.name));
        let mut own = Names::new(&columns);
        let columns = columns.iter().map(|it| (it.clone(), own.of(it))).collect();
        ExportedView { view, name: named(&view.name, &mut names, &mut notes), columns }
    });
    let views: Vec<_> = views.collect();
    let spelt = Vec::from_iter(views.iter().map(|it| it.spelt(catalog, &tables, &views)));
    model.views = spelt.iter().flatten().cloned().collect();
    let model = schema_of(model);

    writeln!(out, "{START}")?;
    for table in &mut tables {
        let (definitions, name) = (table.define(&model, &mut notes), table.full_name());
        if table.columns.iter().any(|it| it.generation.is_some()) {
            writeln!(out, "\n{}", tables::create("UNLOGGED TABLE", trials::ROWS, &definitions))?;
            copy(file, table, trials::ROWS, out, &mut notes)?;
            writeln!(out, "{}", trials::generated_columns(table, definitions, &mut notes))?;
        } else {
            writeln!(out, "\n{}", tables::create("TABLE", &name, &definitions))?;
            copy(file, table, &name, out, &mut notes)?;
        }
        on_table();
        table.checks(&model, &mut notes).iter().try_for_each(|sql| writeln!(out, "{sql}"))?;
        writeln!(out, "{}", table.add_key(&mut names, &mut notes))?;
        for index in catalog.indexes.iter().filter(|it| it.table == table.table.name) {
            let name = named(&index.name, &mut names, &mut notes);
            match table.index(index, &name, &model, &mut notes) {
                Some(sql) => writeln!(out, "{sql}")?,
                None => notes.push(format!("this is left out: {}", index.sql)),
            }
        }
    }
    let mut left: Vec<_> = views.iter().zip(&spelt).collect();
    // A view may be older than one that it reads.
    while let Some(at) = left.iter().position(|(it, spelt)| {
        let read = catalog.named_in(&it.query()).1;
        let waits =
            left.iter().any(|other| other.0.view != it.view && read.contains(&other.0.view));
        !waits && spelt.as_ref().is_some_and(|it| is_alike(it, &model))
    }) {
        if let Some(view) = left.remove(at).1 {
            writeln!(out, "\n{}", trials::view(view))?;
        }
    }
    notes.extend(
        left.iter().map(|(it, _)| format!("this is left out: {}", with_plain_clock(&it.view.sql))),
    );
    writeln!(out)?;
    for note in &notes {
        writeln!(out, "-- Note: {}", note.replace(char::is_control, " "))?;
    }
    writeln!(out, "COMMIT;")?;
    Ok(notes)
}

fn schema_of(catalog: Catalog) -> Arc<Schema> {
    Schema::new(meshrow_store::Schema::new(catalog))
}

fn named(name: &str, names: &mut Names, notes: &mut Vec<String>) -> String {
    let new = names.of(name);
    notes
        .extend((new != name).then(|| {
            format!("{name} is named {new}, since PostgreSQL does not take its own name")
        }));
    new
}

fn copy(
    file: &Connection,
    table: &Exported,
    target: &str,
    out: &mut impl Write,
    notes: &mut Vec<String>,
) -> Result<()> {
    let fields = Vec::from_iter(&table.columns);
    writeln!(out, "COPY {target} ({}) FROM stdin;", tables::list(&table.columns))?;
    let kinds = Vec::from_iter(fields.iter().map(|it| it.survey.kind()));
    let mut select = file.prepare(&tables::select(table.table, &fields))?;
    let (mut rows, mut line, mut is_sure) = (select.query([])?, Vec::new(), true);
    while let Some(row) = rows.next()? {
        line.clear();
        let mut size = columns::RowSize::default();
        for (at, &kind) in kinds.iter().enumerate() {
            let (value, start) = (row.get_ref_unwrap(at), line.len());
            columns::write_field(value, kind, &mut line);
            size.add(value, kind, line.len() - start);
            line.push(if at + 1 == kinds.len() { b'\n' } else { b'\t' });
        }
        ensure!(
            size.fits() != Some(false),
            "a row of {} has more values than PostgreSQL can store in one",
            table.table.name
        );
        is_sure &= size.fits().is_some();
        out.write_all(&line)?;
    }
    if !is_sure {
        notes.push(format!(
            "a row of {} may have more values than PostgreSQL can store in one, and then psql will fail",
            table.table.name
        ));
    }
    Ok(writeln!(out, "\\.")?)
}

struct ExportedView<'v> {
    view: &'v View,
    name: String,
    /// Each with its old name and its new.
    columns: Vec<(String, String)>,
}

impl ExportedView<'_> {
    fn query(&self) -> Vec<Token<'_>> {
        let mut tokens = tokenize(&self.view.sql);
        tokens.split_off(tokens.len() - query_of(&tokens).len())
    }

    /// With the new names, unless it uses a column that PostgreSQL would take for something else.
    fn spelt(&self, catalog: &Catalog, tables: &[Exported], views: &[Self]) -> Option<View> {
        let sql = with_plain_clock(&self.view.sql);
        let tokens = tokenize(&sql);
        let (query, mut spellings) = (query_of(&tokens), Spellings::default());
        let has_wildcard = query
            .windows(2)
            .any(|it| it[1].is("*") && it[0].is_any(&["SELECT", "DISTINCT", "ALL", ",", "."]));
        let (read_tables, read_views) = catalog.named_in(query);
        let tables = Vec::from_iter(tables.iter().filter(|it| read_tables.contains(&it.table)));
        let views = Vec::from_iter(views.iter().filter(|it| read_views.contains(&it.view)));
        tables.iter().for_each(|it| spellings.add_relation(&it.table.name, &it.name));
        views.iter().for_each(|it| spellings.add_relation(&it.view.name, &it.name));
        tables.iter().for_each(|it| it.spell(query, &mut spellings));
        views
            .iter()
            .flat_map(|it| &it.columns)
            .for_each(|(old, new)| spellings.add(old, Some(new)));
        let serves = |it: &&Exported| it.columns.iter().all(|it| it.serves(query));
        if has_wildcard && !tables.iter().all(serves) || self.columns.is_empty() {
            return None;
        }
        let columns = Vec::from_iter(self.columns.iter().map(|it| quote(&it.1))).join(", ");
        let sql =
            format!("CREATE VIEW {} ({columns}) AS {}", quote(&self.name), spellings.write(query)?);
        Some(View { name: self.name.clone(), sql })
    }
}

fn is_alike(view: &View, schema: &Schema) -> bool {
    let (source, reading) = (&view.sql, &Arc::default());
    check_query(Request { source, tokens: &tokenize(source), declared: &[], schema, reading })
        .is_ok()
}
