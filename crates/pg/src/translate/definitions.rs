//! The expressions in a new table or index: defaults, checks, generated values and indexed terms.

use meshrow_api::Value;
use meshrow_schema::lexer::{Kind as Lexeme, Token, render, starts_with};
use meshrow_schema::quote_text;
use meshrow_schema::{RANDOM_UUID, Table, quote};
use meshrow_store::budget;
use sqlparser::ast::Expr;

use super::comparisons::check_comparable;
use super::expressions::bare;
use super::functions::arguments_of;
use super::scope::{Column, Scope};
use super::sources::{marked, marked_kind, needs_mark, stored};
use super::stored::Audit;
use super::targets::Target;
use super::targets::{ARITHMETIC, has_cast};
use super::term::Kind;
use super::{Stop, Translator, parser, rejected, unsupported};
use crate::error::{Error, Result, fail};
use crate::names;
use crate::schema::Schema;
use crate::settings::Reading;
use crate::types::Type;

/// How a default of `now()` is stored. Its case lets the catalog show it as it was written, which tools compare.
pub(crate) const STORED_NOW: &str = "current_timestamp";

/// The columns that those expressions can name.
pub(crate) struct Definitions<'a> {
    pub table: String,
    columns: Vec<Column>,
    /// The table exists already.
    has_rows: bool,
    source: &'a str,
    schema: &'a Schema,
    reading: Reading,
}

/// A default in SQLite's words.
pub(crate) struct NewDefault {
    pub sql: String,
    /// Only the column's mark tells it from one that has SQLite's meaning.
    pub needs_mark: bool,
}

impl<'a> Definitions<'a> {
    pub fn new(source: &'a str, schema: &'a Schema, reading: &Reading) -> Self {
        Self {
            table: String::new(),
            columns: Vec::new(),
            has_rows: false,
            source,
            schema,
            reading: reading.clone(),
        }
    }

    /// Those of a table that has no rows yet.
    pub fn of_empty(table: &Table, source: &'a str, schema: &'a Schema, reading: &Reading) -> Self {
        let mut own = Self::new(source, schema, reading);
        own.add_stored(table);
        Self { table: table.name.clone(), has_rows: false, ..own }
    }

    pub fn add_stored(&mut self, table: &Table) {
        self.columns = self.translator().table_columns(table, "t");
        self.has_rows = true;
    }

    pub fn add(&mut self, name: &str, declared: &str) {
        let term = match marked_kind(declared).0.known().filter(|&it| needs_mark(it)) {
            Some(kind) => marked(quote("column"), kind, false),
            None => stored(quote("column"), declared, true, false),
        };
        self.columns.push(Column::new(name.to_owned(), term));
    }

    pub fn remove(&mut self, name: &str) {
        self.columns.retain(|it| !it.is_called(name));
    }

    fn translator(&self) -> Translator<'_> {
        Translator::new(self.source, self.schema, &self.reading)
    }

    fn scope(&self) -> Scope {
        Scope::named(self.table.clone(), self.columns.clone())
    }

    /// SQLite would take two spellings of one value for two keys.
    pub fn check_key(&self, name: &str) -> Result<()> {
        match self.columns.iter().find(|it| it.is_called(name)).map(|it| it.term.kind) {
            None => Err(Error::new("42703", format!("no such column for the key: {name}"))),
            Some(kind) if has_spellings(kind) => fail!(
                NOT_SUPPORTED,
                "the type of {name} is not supported in a key or with UNIQUE: use TEXT, or DOUBLE \
                 PRECISION for a REAL"
            ),
            Some(_) => Ok(()),
        }
    }

    /// The same for each column whose value counts in a term of a unique index, or in its condition.
    /// Gives what SQLite would read otherwise there.
    pub fn difference_in_key(&self, tokens: &[Token], is_term: bool) -> Result<Option<String>> {
        for (at, word) in tokens.iter().enumerate().filter(|it| it.1.is_name()) {
            let (name, rest) = (names::of_token(word), &tokens[at + 1..]);
            let is_unread = [&["("][..], &["."], &["IS", "NULL"], &["IS", "NOT", "NULL"]]
                .iter()
                .any(|words| starts_with(rest, words));
            if !is_unread && self.columns.iter().any(|it| it.is_called(&name)) {
                self.check_key(&name)?;
            }
        }
        let mut translator = self.auditor();
        let outcome = parser::with_expression(self.source, tokens, |expr| {
            let kind = match is_term {
                true => translator.term(expr)?.kind,
                false => translator.condition(expr).map(|_| Type::Bool.into())?,
            };
            match kind.known() {
                _ if translator.heeds_zone || translator.takes_time => {
                    rejected("42P17", "an index cannot depend on the time or its zone")
                }
                Some(own) if own != Type::Numeric && !has_spellings(kind) => Ok(()),
                _ => unsupported("a value of this type"),
            }
        });
        translator.verdict(outcome)
    }

    fn auditor(&self) -> Translator<'_> {
        let mut translator = Translator::auditor(self.source, self.schema, &self.reading);
        translator.audit = Some(Audit::of_table());
        translator.scopes.push(self.scope());
        translator
    }

    /// A plain index changes no answer, so it need only be one that PostgreSQL may take. But there a row is
    /// refused if its entry cannot be computed, and SQLite would index it. So what can fail must be
    /// something that [writes check](Translator::row_checks).
    pub fn check_indexed(&self, expression: &[Token]) -> Result<()> {
        let mut translator = self.translator();
        translator.scopes.push(self.scope());
        match parser::with_expression(self.source, expression, |expr| {
            translator.term(expr).and_then(|term| check_comparable(&term).map(|()| term.sql))
        }) {
            Err(Stop::NotPostgres(error)) => Err(error),
            Ok(_) if translator.counts.risks > 0 => Err(Error::unsupported(
                "an index on a cast that may fail, a negative length, or a division by what may be zero,",
            )),
            Ok(sql) if sql.contains(ARITHMETIC) && has_cast(expression) => {
                Err(Error::unsupported("an index on both arithmetic and a cast"))
            }
            _ => Ok(()),
        }
    }

    /// What SQLite would read otherwise in a check, or in a value for a column that is `declared` so.
    pub fn difference(
        &self,
        expression: &[Token],
        declared: Option<&str>,
    ) -> Result<Option<String>> {
        let mut translator = self.auditor();
        let outcome = parser::with_expression(self.source, expression, |expr| {
            let Some(declared) = declared else { return translator.condition(expr).map(drop) };
            let term = translator.term(expr)?;
            translator.audit_assignment(&term, declared);
            let audit = translator.audit.take();
            let stored = translator.store(term, &Target::new(&column_of(declared), true));
            translator.audit = audit;
            match stored? {
                // No write will check the rows that are there.
                sql if self.has_rows && sql.contains("pg_") => {
                    unsupported("arithmetic or a conversion on the rows that a table already has")
                }
                _ if translator.heeds_zone => {
                    rejected("42P17", "a generated value cannot depend on the time zone")
                }
                _ => Ok(()),
            }
        });
        translator.verdict(outcome)
    }

    /// A default becomes SQLite's word for the time, a random UUID, or the constant that it gives.
    pub fn default(&self, expression: &[Token], declared: &str) -> Result<NewDefault> {
        let (mut translator, kind) = (self.translator(), marked_kind(declared).0);
        let is = |wanted| kind == Kind::Known(wanted);
        let mut needs_mark = false;
        let sql = parser::with_expression(self.source, expression, |expr| {
            let term = translator.term(expr)?;
            let value = translator.store(term, &Target::new(&column_of(declared), true))?;
            let is_bare = |it| arguments_of(it).is_ok_and(|it| it.is_some_and(|it| it.is_empty()));
            let call = matches!(bare(expr), Expr::Function(it) if is_bare(it));
            let call = call.then(|| translator.label(expr));
            let is_computed = translator.takes_time || translator.counts.random_values > 0;
            needs_mark = translator.takes_time && is(Type::Text);
            let takes_time = is(Type::Text) || kind.known().is_some_and(Type::is_time);
            Ok(match call.as_deref().filter(|_| takes_time || !translator.takes_time) {
                Some("gen_random_uuid")
                    if is(Type::Uuid) || is(Type::Text) && !value.starts_with("pg_fit") =>
                {
                    RANDOM_UUID.to_owned()
                }
                Some("gen_random_uuid") if is(Type::Text) => {
                    evaluate(&value).map(|_| RANDOM_UUID.to_owned()).map_err(Stop::Refused)?
                }
                Some("current_date") => "CURRENT_DATE".to_owned(),
                Some(
                    name @ ("now"
                    | "current_timestamp"
                    | "transaction_timestamp"
                    | "localtimestamp"),
                ) if name != "localtimestamp" || !is(Type::Text) && !is(Type::Timestamptz) => {
                    let word = if name == "now" { STORED_NOW } else { "CURRENT_TIMESTAMP" };
                    if is(Type::Date) { "CURRENT_DATE" } else { word }.to_owned()
                }
                _ if is_computed
                    || translator.heeds_zone
                    || translator.counts.queries + translator.counts.aggregates > 0 =>
                {
                    return unsupported(
                        "a default other than a constant, now(), CURRENT_DATE or gen_random_uuid()",
                    );
                }
                _ => constant(expression, &value, kind).map_err(Stop::Refused)?,
            })
        });
        Ok(NewDefault { sql: sql?, needs_mark })
    }
}

/// Whether one value of this kind can be stored in several ways.
fn has_spellings(kind: Kind) -> bool {
    kind.is_opaque() || matches!(kind.known(), Some(Type::Float4 | Type::Json | Type::Jsonb))
}

fn column_of(declared: &str) -> meshrow_schema::Column {
    let (id, name, not_null, default, generated) = Default::default();
    meshrow_schema::Column {
        id,
        name,
        declared_type: declared.to_owned(),
        not_null,
        default,
        first_default: None,
        generated,
    }
}

/// A literal for the translated `value`. One that SQLite reads alike stays as it is `written`, so
/// that it still matches a schema file.
fn constant(written: &[Token], value: &str, kind: Kind) -> Result<String> {
    let value = evaluate(value)?;
    let is_alike = match (written, kind.known()) {
        ([word], Some(Type::Bool)) => word.is_any(&["TRUE", "FALSE"]),
        ([.., last], Some(kind)) if kind.is_number() && written.len() <= 2 => {
            let digits = render(written).replace('\'', "");
            let is_literal = last.kind == Lexeme::Number || written.len() == 1;
            is_literal
                && digits.parse().is_ok_and(|it: f64| it.is_finite() && it.total_cmp(&-0.0).is_ne())
                && meshrow_values::parse(&digits, kind, &Default::default()).as_ref() == Ok(&value)
        }
        ([text], Some(Type::Jsonb)) => text.text.starts_with("'{") || text.text.starts_with("'["),
        _ => false,
    };
    Ok(match value {
        _ if is_alike => render(written),
        Value::Text(text) => quote_text(&text),
        Value::Real(number) => format!("{number:?}").replace("inf", "9e999"),
        other => other.to_string(),
    })
}

/// The value of a translated expression that names no column.
pub(super) fn evaluate(sql: &str) -> Result<Value> {
    Ok(meshrow_node::block_in_place(|| budget::confine(|| crate::catalog::value_of(sql)))??)
}
