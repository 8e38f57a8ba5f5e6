//! Reads a view. SQLite runs it as it is written, unless it is marked as one that computes as
//! PostgreSQL does. Then its query is translated with the statement that reads it.

use std::mem::{replace, take};
use std::sync::LazyLock;

use meshrow_schema::lexer::{Token, outermost, tokenize};
use meshrow_schema::{View, quote, with_plain_clock};
use sqlparser::ast::{SetExpr, Statement};

use super::expressions::deeper;
use super::mends::calls;
use super::padding::Padding;
use super::queries::Select;
use super::scope::{Column, columns_of};
use super::sources::{column_type, marked, needs_mark, stored};
use super::spellings::Index;
use super::term::{Kind, Origin};
use super::untyped::Among;
use super::{Result, Stop, Translator, parser, unsupported};
use crate::error::Error;
use crate::schema::{Schema, ViewColumn};
use crate::settings::Reading;
use crate::types::Type;

/// A view's constants are stored in UTC, and its names do not depend on who reads it.
static STORED: LazyLock<Reading> = LazyLock::new(Reading::default);

/// The translation's own functions that only read or find a stored value.
const READS: [&str; 2] = ["pg_regular", "pg_next_spelling"];
/// How a translated call ends that rounds a stored value to a `real`.
const READS_REAL: &str = ", 700)";

/// The query in a `CREATE VIEW` statement.
pub(crate) fn query_of<'t>(view: &'t [Token<'t>]) -> &'t [Token<'t>] {
    &view[outermost(view).find(|(_, token)| token.is("AS")).map_or(view.len(), |(at, _)| at + 1)..]
}

/// Whether SQLite, which runs a view's query as it is written, lacks PostgreSQL's errors, its exact
/// decimals, its time or its `char`. The error names what keeps such a view from being translated.
pub(crate) fn needs_translation(
    source: &str,
    query: &[Token],
    schema: &Schema,
    has_arithmetic: bool,
) -> std::result::Result<bool, String> {
    let mut translator = Translator::new(source, schema, &STORED);
    let refusal = match translator.stored_query(source, query).map(|select| select.render()) {
        // A translation is nested more deeply than its text, and may be too much for SQLite.
        Ok(sql) if schema.describe(&sql).is_err_and(|error| !error.is_mistake()) => {
            Error::unsupported("so long an expression")
        }
        Ok(sql) => {
            let differs = calls(&sql).iter().any(|it| it.starts_with("pg_") && !READS.contains(it))
                || [" COLLATE pg_", READS_REAL].iter().any(|it| sql.contains(it))
                // Otherwise it is stored as a `CAST`, after which an integer is taken to have 64 bits.
                || query.iter().any(|it| it.is("::"));
            return Ok(has_arithmetic || differs || translator.takes_time || translator.heeds_zone);
        }
        Err(Stop::Refused(error)) => error,
        Err(Stop::NotPostgres(_)) => return Ok(false),
    };
    let what = match query.iter().any(|token| token.is("current_date")) {
        true => "current_date",
        false if has_arithmetic => "arithmetic",
        false => return Ok(false),
    };
    Err(format!("{what} beside {}", refusal.message.trim_end_matches(" is not supported")))
}

impl<'a> Translator<'a> {
    /// Refuses a view whose names mean something else to SQLite. 0.3.0 stored such views, and nothing
    /// tells them from those that were written in SQLite's dialect, so they cannot be mended.
    pub(super) fn check_scopes(&self, name: &str) -> Result<()> {
        let catalog = &self.schema.catalog;
        for view in catalog.named_in(&tokenize(&quote(name))).1 {
            if !view.is_marked()
                && view.hides_a_table(catalog).map_err(|it| Stop::Refused(it.into()))?
            {
                return unsupported(format_args!(
                    "reading the view {} before you create it again in this dialect, since a WITH \
                     query hides a table there,",
                    view.name
                ));
            }
        }
        Ok(())
    }

    /// What to select from, and its columns under `alias`.
    pub(super) fn view(
        &mut self,
        name: &str,
        described: Vec<ViewColumn>,
        alias: &str,
    ) -> (String, Vec<Column>) {
        let view = self.schema.catalog.views.iter().find(|it| it.name.eq_ignore_ascii_case(name));
        // A column that has been added since, and that a `*` takes in, may have no translation.
        if let Some(view) =
            view.filter(|it| it.is_marked() && self.audit.is_none() || self.planning.is_some())
            && let Ok(translated) = self.translated_view(view, &described, alias)
        {
            return translated;
        }
        let kinds = self.kinds_of_view(name);
        let column = |(at, it): (usize, ViewColumn)| {
            let sql = format!("{alias}.{}", quote(&it.name));
            // SQLite cannot tell that it has computed a time, a UUID, a boolean or JSON.
            let translated = kinds.get(at).and_then(|kind| kind.known());
            // The normaliser reads all of SQLite's dialect, but takes any number for a boolean.
            let traced =
                || self.schema.stored.normaliser().type_of(name, at).filter(|&it| it != Type::Bool);
            let computed = translated.or_else(traced).or(it.is_test.then_some(Type::Bool));
            let computed = computed.filter(|&kind| {
                (kind.has_one_form() || kind.is_json())
                    && column_type(&it.declared_type) != Some(kind)
            });
            let mut term = match computed {
                _ if let Some(kind) = translated.filter(|&it| needs_mark(it) || it.is_opaque()) => {
                    marked(sql, kind, true).padded(Padding::of(&it.declared_type))
                }
                Some(kind) => stored(sql, kind.short_name(), false, false),
                // Unlike that of an `integer`, its sum is a `numeric`.
                None if translated == Some(Type::Int8) => stored(sql, "bigint", false, true),
                None => stored(sql, &it.declared_type, it.is_regular, true),
            };
            if matches!(term.kind, Kind::Any | Kind::Known(Type::Text)) {
                let among = self.schema.stored.normaliser().type_among(name, at);
                term.among = among.filter(|&it| it != Type::Bool).map(Among::Exactly);
            }
            if let Origin::Irregular { indexed: true, index, .. } = &mut term.origin {
                *index = view.and_then(|view| self.index_behind(view, &it.name));
            }
            Column::new(it.name, term)
        };
        let exact = self.schema.stored.normaliser().exact_view(name);
        (
            exact.map_or_else(|| quote(name), str::to_owned),
            described.into_iter().enumerate().map(column).collect(),
        )
    }

    /// A search of the view itself, if an index is likely to serve it. It is right in any case.
    fn index_behind(&self, view: &View, column: &str) -> Option<Index> {
        let catalog = &self.schema.catalog;
        let mut tables = catalog.named_in(&tokenize(&view.sql)).0.into_iter();
        let mut index =
            tables.find_map(|it| Index::starting_with(catalog, it, it.column(column)?))?;
        index.relation = quote(&view.name);
        Some(index)
    }

    fn translated_view(
        &mut self,
        view: &View,
        described: &[ViewColumn],
        alias: &str,
    ) -> Result<(String, Vec<Column>)> {
        let sql = with_plain_clock(&view.sql);
        let select = self.stored_query(&sql, query_of(&tokenize(&sql)))?;
        if select.columns.len() != described.len() {
            return unsupported("this view");
        }
        let mut columns = columns_of(alias, &select.columns);
        for (outer, described) in columns.iter_mut().zip(described) {
            outer.name.clone_from(&described.name);
        }
        // A statement is run again when a view that it names has changed, so this one stays named.
        let unused = format!("WITH {} AS (SELECT 1 FROM {})", self.alias(), quote(&view.name));
        Ok((format!("({unused} SELECT * FROM ({}))", select.render()), columns))
    }

    /// Translates a query of the schema, which sees no name of the statement around it.
    fn stored_query(&mut self, source: &str, query: &[Token]) -> Result<Select> {
        let (scopes, with_queries) = (take(&mut self.scopes), take(&mut self.with_queries));
        let (reading, is_stored) =
            (replace(&mut self.reading, &STORED), replace(&mut self.is_stored, true));
        let select = deeper(|| {
            parser::with_statement(source, query, |statement, _| match statement {
                Statement::Query(query) => self.table_query(query).map(|mut select| {
                    // PostgreSQL 15 computes a view that is only `VALUES` apart from its reader.
                    if matches!(*query.body, SetExpr::Values(_)) {
                        self.optional(|it| it.plan_results(&mut select.columns, None));
                    }
                    select
                }),
                _ => unsupported("this kind of query"),
            })
        });
        (self.scopes, self.with_queries) = (scopes, with_queries);
        (self.reading, self.is_stored) = (reading, is_stored);
        select
    }
}
