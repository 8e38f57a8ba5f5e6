//! The values that a write gives to columns: those that it names, defaults and generated ones.

use std::collections::HashSet;
use std::mem::replace;

use meshrow_api::Value;
use meshrow_schema::lexer::{Token, starts_with, tokenize};
use meshrow_schema::quote_text;
use meshrow_schema::{Column, Generated, IndexText, Table, quote};
use meshrow_values::{Zone, cast};
use sqlparser::ast::{Expr, ObjectName};

use super::casts::{Context, as_sqlite_value, rounded};
use super::padding::Padding;
use super::scope::Scope;
use super::sources::{column_kind, marked_kind};
use super::term::{Kind, Term};
use super::{Result, Stop, Translator, parser, rejected, unqualified, unsupported};
use crate::names;
use crate::parameter::Parameter;
use crate::schema::Schema;
use crate::settings::Reading;
use crate::sql::does_nothing;
use crate::types::Type;

/// A column that is given a value.
#[derive(Clone)]
pub(super) struct Target<'t> {
    pub column: &'t Column,
    pub kind: Kind,
    pub sizes: Vec<i64>,
    /// It was made in this dialect.
    is_marked: bool,
    /// Its default by the transaction's time, if that reads SQLite's clock.
    exact_default: Option<&'t str>,
}

/// Starts a translated operation that can overflow.
pub(super) const ARITHMETIC: &str = "pg_arithmetic(";

/// In stored SQL a cast has one of SQLite's few types, and no longer says which of PostgreSQL's it had.
pub(super) fn has_cast(expression: &[Token]) -> bool {
    expression.iter().any(|it| it.is("CAST") || it.text.starts_with(':'))
}

fn may_fail(word: &Token) -> bool {
    word.is_any(&["+", "-", "*", "/", "abs", "substr", "substring"])
}

/// If `ddl` makes an index whose entries can fail, a query that computes them for the stored rows.
pub(crate) fn index_trial(ddl: &str, schema: &Schema, reading: &Reading) -> Option<String> {
    let tokens = tokenize(ddl);
    let open = tokens.iter().position(|it| it.is("("))?;
    let is_new = starts_with(&tokens, &["CREATE", "INDEX"]) && !does_nothing(ddl, &schema.catalog);
    let table = schema.catalog.table(&tokens[..open].last()?.unquoted()).filter(|_| is_new)?;
    let check = Translator::new(ddl, schema, reading).index_check(table, ddl)?;
    Some(format!("SELECT 1 FROM {} WHERE {check}", quote(&table.name)))
}

/// A parameter that is a column's new value.
pub(crate) struct Assigned {
    at: usize,
    kind: Type,
    length: Option<i64>,
}

impl Assigned {
    /// Whether the column is sure to take it.
    pub fn fits(&self, parameters: &[Parameter], values: &[Value]) -> bool {
        let (Parameter::Exact(from, _), value) = (parameters[self.at], &values[self.at]) else {
            return true;
        };
        let is_short = |most| value.as_str().is_some_and(|it| it.chars().count() as i64 <= most);
        self.length.is_none_or(is_short)
            && (from == self.kind || cast(value, from, self.kind, &Zone::default()).is_ok())
    }
}

/// All those of a table.
pub(super) struct Targets<'t> {
    pub table: &'t Table,
    pub all: Vec<Target<'t>>,
}

impl<'t> Target<'t> {
    pub fn new(column: &'t Column, is_marked: bool) -> Self {
        let (kind, sizes) =
            if is_marked { marked_kind } else { column_kind }(&column.declared_type);
        Self { column, kind, sizes, is_marked, exact_default: None }
    }

    /// It is stored as it was written, so that it matches a schema file.
    fn has_rounded_default(&self) -> bool {
        self.kind == Type::Float4.into() && self.column.default.is_some()
    }

    /// Refuses text that the column would not keep, such as `00101` for a `BIT(5)`, or that is too long.
    fn as_text(&self, sql: String) -> String {
        match Padding::of(&self.column.declared_type) {
            _ if !keeps_text(&self.column.declared_type) => format!("pg_text_storable({sql})"),
            Padding::Fixed(length) => format!("pg_fit({sql}, {length}, 1)"),
            Padding::Varying(Some(length)) => format!("pg_fit({sql}, {length}, 0)"),
            _ => sql,
        }
    }
}

impl<'t> Targets<'t> {
    pub fn of(table: &'t Table, schema: &'t Schema) -> Self {
        let marked = table.postgres_columns();
        let target = |column: &'t Column| Target {
            exact_default: schema.stored.normaliser().exact_default(&table.name, &column.name),
            ..Target::new(column, marked.iter().any(|it| it.id == column.id))
        };
        Self { table, all: table.columns.iter().map(target).collect() }
    }

    pub fn named(&self, name: &ObjectName) -> Result<Target<'t>> {
        let name = unqualified(name, "")?;
        let column = names::column_called(self.table, &name);
        let target = column.and_then(|column| self.all.iter().find(|it| it.column.id == column.id));
        target.cloned().ok_or_else(|| Stop::NotPostgres(names::no_column(self.table, &name)))
    }

    /// SQLite would take two spellings of one such value for two keys.
    pub fn check_key(&self, given: &[Target]) -> Result<()> {
        match given.iter().find(|it| it.kind.is_opaque() && self.table.is_key(it.column.id)) {
            None => Ok(()),
            Some(Target { column, .. }) => rejected(
                crate::error::state::NOT_SUPPORTED,
                format!(
                    "writing a key of type {} is not supported, since it is compared as text",
                    column.declared_type
                ),
            ),
        }
    }
}

/// SQLite would take one of a column's two values.
pub(super) fn check_distinct(targets: &[Target], state: &'static str) -> Result<()> {
    let mut seen = HashSet::new();
    match targets.iter().find(|it| !seen.insert(it.column.id)) {
        Some(it) => rejected(state, format!("column \"{}\" is given two values", it.column.name)),
        None => Ok(()),
    }
}

/// Whether SQLite leaves digits as they are in a column that is declared so.
fn keeps_text(declared: &str) -> bool {
    let declared = declared.to_ascii_uppercase();
    ["CHAR", "CLOB", "TEXT"].iter().any(|word| declared.contains(word))
}

pub(super) fn is_default(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}

impl Translator<'_> {
    pub(super) fn store(&mut self, term: Term, target: &Target) -> Result<String> {
        let Kind::Known(kind) = target.kind else {
            if target.kind == Kind::Opaque && term.kind.known().is_some_and(Type::is_time) {
                let (from, to) = (term.kind.name(), &target.column.declared_type);
                return unsupported(format_args!("storing a {from} in a column of type {to}"));
            }
            let sql = as_sqlite_value(term).sql;
            return Ok(if target.kind == Kind::Opaque { target.as_text(sql) } else { sql });
        };
        let term = rounded(self.convert(term, kind, Context::Assignment)?, &target.sizes);
        Ok(match kind {
            Type::Json | Type::Jsonb => format!("pg_json_storable({})", term.sql),
            Type::Numeric => format!("pg_numeric_storable({})", term.sql),
            Type::Text => target.as_text(term.sql),
            _ => term.sql,
        })
    }

    pub(super) fn stored_value(&mut self, expr: &Expr, target: &Target) -> Result<String> {
        let mark = self.mark();
        let sql = match is_default(expr) {
            true => self.default_value(target)?,
            false => self.term(expr).and_then(|term| self.store(term, target))?,
        };
        self.note_constant(mark, &sql);
        Ok(sql)
    }

    /// Call it for each value after `SET`.
    pub(super) fn note_assigned(&mut self, expr: &Expr, target: &Target) -> Result<()> {
        if let (Expr::Value(value), Kind::Known(kind)) = (expr, target.kind)
            && let sqlparser::ast::Value::Placeholder(name) = &value.value
        {
            let length = target.sizes.first().copied().filter(|_| kind == Type::Text);
            let at = self.parameter_index(name)?;
            self.assigned.push(Assigned { at, kind, length });
        }
        Ok(())
    }

    /// What a column takes from the clock by default, if SQLite would take it in the wrong zone or
    /// in whole seconds.
    fn local_default(&self, target: &Target) -> Option<Type> {
        let column = target.column;
        let word = column.default.as_deref()?.trim_matches(['(', ' ', ')']);
        let kind = match target.kind.known()? {
            Type::Text if target.is_marked => Type::Timestamptz,
            kind => Some(kind).filter(|kind| kind.is_time())?,
        };
        match &*word.to_ascii_uppercase() {
            "CURRENT_DATE" if self.is_in_zone(target) => Some(Type::Date),
            "CURRENT_TIMESTAMP" if kind != Type::Date => Some(kind),
            _ => None,
        }
    }

    /// Whether its default follows a zone other than UTC. That of a column of version 0.1.0 never has.
    fn is_in_zone(&self, target: &Target) -> bool {
        let is_regular =
            |table: &Table| table.regular_columns().iter().any(|(it, _)| it.id == target.column.id);
        let table = self.writes.as_ref().and_then(|name| self.schema.catalog.table(name));
        self.reading.zone_name != "UTC" && (target.is_marked || table.is_some_and(is_regular))
    }

    /// Adds the columns that are left out, and whose defaults SQLite would give otherwise.
    pub(super) fn add_local_defaults<'t>(&self, targets: &mut Vec<Target<'t>>, all: &Targets<'t>) {
        let is_local = |it: &&Target| {
            self.local_default(it).is_some()
                || it.exact_default.is_some()
                || it.has_rounded_default()
        };
        for absent in all.all.iter().filter(is_local) {
            if targets.iter().all(|target| target.column.id != absent.column.id) {
                targets.push(absent.clone());
            }
        }
    }

    pub(super) fn default_value(&mut self, target: &Target) -> Result<String> {
        let Some(kind) = self.local_default(target) else {
            let default =
                target.exact_default.or(target.column.default.as_deref()).unwrap_or("NULL");
            self.charge(default.len())?;
            return Ok(match target.has_rounded_default() {
                true => format!("pg_regular({default}, {})", Type::Float4.oid()),
                false => format!("({default})"),
            });
        };
        let now = self.now();
        let term = match self.is_in_zone(target) {
            true => self.convert(now, kind, Context::Explicit)?,
            false => Term::new(now.sql, kind),
        };
        self.store(term, target)
    }

    /// SQLite computes generated values, on every node, and raises no error for them. This gives
    /// expressions on a written `row` that compute each again, and fail where PostgreSQL would or
    /// where the two differ in a row that `is_seen`. An update passes the columns that it has `assigned`.
    pub(super) fn generated_checks(
        &mut self,
        targets: &Targets,
        assigned: Option<&[Target]>,
        row: &str,
        is_seen: bool,
    ) -> Result<Vec<String>> {
        let (table, mut checks) = (targets.table, Vec::new());
        for (at, target) in targets.all.iter().enumerate() {
            let Column { name, generated, .. } = target.column;
            let is_checked = target.is_marked || *generated == Some(Generated::Stored);
            let expression = table.generation(name).filter(|_| is_checked);
            let (Some(expression), Kind::Known(kind)) = (expression, target.kind) else { continue };
            let tokens = tokenize(&expression);
            let mut sources = tokens.iter().filter_map(|it| table.column(&it.unquoted()));
            let is_assigned = |column: &Column| {
                assigned.is_none_or(|all| all.iter().any(|it| it.column.id == column.id))
            };
            if assigned.is_some() && !sources.any(|it| it.generated.is_some() || is_assigned(it)) {
                continue;
            }
            let found = self.table_columns(table, row).swap_remove(at).term.sql;
            let translated = target.is_marked.then(|| self.on_written_row(table, row, &expression));
            // An expression that is SQLite's own must still give a value of the column's type.
            let wanted = match translated {
                Some(Ok(term)) => term,
                _ if kind.is_integer() => {
                    Term::new(format!("pg_cast_any({found}, {}, 'UTC')", kind.oid()), kind)
                }
                _ if kind == Type::Text && !target.sizes.is_empty() => {
                    Term::new(found.clone(), kind)
                }
                _ => continue,
            };
            let wanted = self.store(wanted, target)?;
            if !is_seen {
                checks.push(format!("iif({wanted} IS NULL, NULL, NULL)"));
                continue;
            }
            let refusal = quote_text(&format!(
                "this row is not supported, since SQLite would give its generated column {name} \
                 another value than PostgreSQL"
            ));
            checks.push(format!(
                "iif({found} COLLATE BINARY IS {wanted}, NULL, pg_refuse({refusal}))"
            ));
        }
        checks.extend(self.overflow_checks(targets, assigned.unwrap_or(&targets.all), row));
        Ok(checks)
    }

    /// The same for the arithmetic of each `CHECK` on a `written` column that was made in this dialect.
    fn overflow_checks(&mut self, targets: &Targets, written: &[Target], row: &str) -> Vec<String> {
        let marked = || written.iter().filter(|it| it.is_marked);
        let checks = marked().next().map(|_| targets.table.checks()).unwrap_or_default();
        let check = |check: &String| {
            let is_marked =
                |name: String| marked().any(|it| it.column.name.eq_ignore_ascii_case(&name));
            let is_met = tokenize(check).iter().any(|it| is_marked(it.unquoted()));
            let sql = is_met.then(|| self.on_written_row(targets.table, row, check))?.ok()?.sql;
            sql.contains(ARITHMETIC).then(|| format!("iif({sql}, NULL, NULL)"))
        };
        checks.iter().filter_map(check).collect()
    }

    /// All that is checked on a row once it is written: that, and its entries in the indexes.
    pub(super) fn row_checks(
        &mut self,
        targets: &Targets,
        assigned: Option<&[Target]>,
    ) -> Result<Vec<String>> {
        let (table, row) = (targets.table, quote(&targets.table.name));
        let mut checks = self.generated_checks(targets, assigned, &row, true)?;
        let is_written = |word: &Token| {
            let is_assigned = |column: &Column| {
                assigned.is_none_or(|all| all.iter().any(|it| it.column.id == column.id))
            };
            table
                .column(&word.unquoted())
                .is_some_and(|it| it.generated.is_some() || is_assigned(it))
        };
        for index in self.schema.catalog.indexes.iter().filter(|it| it.table == table.name) {
            let tokens = tokenize(&index.sql);
            if tokens.iter().any(may_fail) && tokens.iter().any(is_written) {
                checks.extend(self.index_check(table, &index.sql));
            }
        }
        Ok(checks)
    }

    /// Gives NULL for a row of `table`, or fails as PostgreSQL would for its entry in this index.
    fn index_check(&mut self, table: &Table, index: &str) -> Option<String> {
        let (IndexText { terms, condition }, row) = (IndexText::of(index)?, quote(&table.name));
        let lengths = self.counts.lengths;
        // What the port would not have taken keeps the meaning that it has in SQLite's dialect.
        let mut translated = |text: &str| {
            let risks = self.counts.risks;
            let sql = self.on_written_row(table, &row, text).ok()?.sql;
            let is_lost = sql.contains(ARITHMETIC) && has_cast(&tokenize(text));
            (risks == self.counts.risks && !is_lost).then_some(sql)
        };
        let condition = translated(condition.as_deref().unwrap_or("true"))?;
        let terms = terms.iter().filter_map(|it| translated(it));
        let terms: String = terms.map(|it| format!("iif({it} IS NULL, NULL, NULL), ")).collect();
        let check = format!("iif({condition}, coalesce({terms}NULL, NULL), NULL)");
        (check.contains(ARITHMETIC) || lengths != self.counts.lengths).then_some(check)
    }

    fn on_written_row(&mut self, table: &Table, row: &str, expression: &str) -> Result<Term> {
        let columns = self.table_columns(table, row);
        let scopes = replace(&mut self.scopes, vec![Scope::named(table.name.clone(), columns)]);
        let was_stored = replace(&mut self.is_stored, true);
        let term = parser::with_expression(expression, &tokenize(expression), |it| self.term(it));
        (self.scopes, self.is_stored) = (scopes, was_stored);
        term
    }
}
