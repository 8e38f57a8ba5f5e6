//! Reads the schema's own SQL as PostgreSQL would: views, checks and generated columns.
//!
//! SQLite runs that SQL as it is written, so the translation is thrown away. What is kept is the type
//! of each result, and whether the translation had to do something that SQLite will not.

use std::collections::HashMap;
use std::sync::Arc;

use meshrow_api::Value;
use meshrow_schema::lexer::{Token, tokenize};
use sqlparser::ast::Statement;

use super::casts::Context;
use super::expressions::deeper;
use super::padding::Padding;
use super::scope::Column;
use super::sources::column_kind;
use super::term::{Kind, Origin, Term};
use super::{Result, Stop, Translator, parser, query_of, refuse_any, unsupported};
use crate::error::Error;
use crate::schema::Schema;
use crate::settings::Reading;
use crate::types::Type;

/// The types of the columns of each view that a statement has met.
pub(super) type ViewKinds = HashMap<String, Arc<[Kind]>>;

#[derive(Default)]
pub(super) struct Audit {
    /// The first thing that SQLite would read otherwise, or that is not known to be the same.
    difference: Option<String>,
    /// The error with which PostgreSQL would reject it.
    rejection: Option<Error>,
    /// An integer stands where PostgreSQL would make a fraction of it.
    has_unwidened: bool,
    has_quotient: bool,
    /// The translations of expressions whose [mends](super::mends) have been judged. Absent if only
    /// types are wanted.
    pub operands: Option<Vec<String>>,
    /// It is a table's expression, which unlike a view is never translated.
    is_tables: bool,
    /// The tables and views that it names.
    read: Vec<String>,
    /// Those of the results of the queries that are being read, each after the depth of its scope.
    pub aliases: Vec<(usize, String)>,
}

/// A view whose own query reads the table or view that is stored under this name.
pub(crate) fn view_reading<'s>(name: &str, schema: &'s Schema) -> Option<&'s str> {
    let reads = |view: &&meshrow_schema::View| {
        let (source, reading) =
            (with_same_types(&meshrow_schema::with_plain_clock(&view.sql)), Reading::default());
        let mut translator = Translator::auditor(&source, schema, &reading);
        // One that only SQLite can read may name it too, but PostgreSQL has no such view.
        drop(translator.kinds_of(query_of(&tokenize(&source))));
        translator.audit.is_some_and(|it| it.read.iter().any(|it| it.eq_ignore_ascii_case(name)))
    };
    let lower = name.to_ascii_lowercase().replace('"', "\"\"");
    let mut views =
        schema.catalog.views.iter().filter(|it| it.sql.to_ascii_lowercase().contains(&lower));
    views.find(reads).map(|it| &*it.name)
}

/// What SQLite would read otherwise in a view's query.
pub(crate) fn difference_in_query(
    source: &str,
    query: &[Token],
    schema: &Schema,
    reading: &Reading,
) -> crate::error::Result<Option<String>> {
    let reading = Reading { sees_public: true, ..reading.clone() };
    let mut translator = Translator::auditor(source, schema, &reading);
    translator.audit = Some(Audit::of_view());
    let has_bits = |kinds: Vec<Kind>| refuse_any(&[(kinds.contains(&Kind::Bits), "a bit string")]);
    let outcome = translator.kinds_of(query).and_then(has_bits);
    translator.verdict(outcome)
}

impl<'a> Translator<'a> {
    pub(super) fn auditor(source: &'a str, schema: &'a Schema, reading: &'a Reading) -> Self {
        Self {
            audit: Some(Audit::default()),
            is_stored: true,
            ..Self::new(source, schema, reading)
        }
    }

    /// Empty if they cannot be told.
    pub(super) fn kinds_of_view(&mut self, name: &str) -> Arc<[Kind]> {
        let views = &self.schema.catalog.views;
        let Some(view) = views.iter().find(|it| it.name.eq_ignore_ascii_case(name)) else {
            return Arc::default();
        };
        if let Some(known) = self.view_kinds.get(&view.name) {
            return known.clone();
        }
        let (source, reading) =
            (with_same_types(&meshrow_schema::with_plain_clock(&view.sql)), Reading::default());
        let tokens = tokenize(&source);
        let mut inner = Translator::auditor(&source, self.schema, &reading);
        inner.view_kinds = std::mem::take(&mut self.view_kinds);
        let kinds: Arc<[Kind]> =
            deeper(|| inner.kinds_of(query_of(&tokens))).unwrap_or_default().into();
        self.folding.note_view(&inner.folding);
        self.view_kinds = inner.view_kinds;
        self.view_kinds.insert(view.name.clone(), kinds.clone());
        kinds
    }

    fn kinds_of(&mut self, tokens: &[Token]) -> Result<Vec<Kind>> {
        parser::with_statement(self.source, tokens, |statement, _| match statement {
            Statement::Query(query) => {
                let select = self.query(query)?;
                // SQLite computes with 64 bits.
                let sql = select.render();
                let computes = tokens.iter().any(|it| it.is("CAST"))
                    || ["pg_arithmetic(", "pg_real_sum("].iter().any(|it| sql.contains(it));
                let kind = |column: &Column| match column.term.kind.known().filter(|_| computes) {
                    Some(Type::Int2 | Type::Int4) => Type::WideInt4.into(),
                    Some(Type::Float4) => Type::Float8.into(),
                    _ => column.term.kind,
                };
                Ok(select.columns.iter().map(kind).collect())
            }
            _ => unsupported("this kind of query"),
        })
    }

    pub(super) fn verdict(mut self, outcome: Result<()>) -> crate::error::Result<Option<String>> {
        let mut audit = self.audit.take().unwrap_or_default();
        outcome.unwrap_or_else(|stop| audit.note(stop));
        let truncates = audit.has_unwidened && audit.has_quotient;
        let quotient =
            truncates.then(|| "dividing what may be an integer or a fraction".to_owned());
        audit.rejection.map_or(Ok(audit.difference.or(quotient)), Err)
    }

    /// An audit goes on past what it cannot translate, so that other columns still get their types.
    /// There were `depth` scopes before the expression.
    pub(super) fn pass_over(&mut self, stop: Stop, depth: usize) -> Result<Term> {
        let Some(audit) = &mut self.audit else { return Err(stop) };
        self.scopes.truncate(depth);
        audit.note(stop);
        Ok(Term::new("NULL".to_owned(), Kind::Any))
    }

    pub(super) fn note_read(&mut self, relation: &str) {
        if let Some(audit) = &mut self.audit {
            audit.read.push(relation.to_owned());
        }
    }

    /// Notes something that SQLite would read otherwise, if this is an audit.
    pub(super) fn differs(&mut self, what: impl FnOnce() -> String) {
        if let Some(audit) = &mut self.audit {
            audit.difference.get_or_insert_with(what);
        }
    }

    /// SQLite takes a string for text, so it must be spelt as a value of its type is stored.
    pub(super) fn audit_literal(&mut self, text: &str, kind: Type) {
        let is_stored_form = || {
            let value = meshrow_values::parse(text, kind, &self.reading.zone);
            value.is_ok_and(|value| value.as_str() == Some(text))
        };
        let is_never_text = kind == Type::Interval || kind.is_number();
        if self.audit.is_some() && !kind.is_json() && (is_never_text || !is_stored_form()) {
            self.differs(|| format!("the string '{text:.60}' as a {}", kind.name()));
        }
    }

    /// Gives `other` its type unaudited if it is a number in quotes that is compared with a table's
    /// column of numbers. There, and only there, SQLite reads it as a number too.
    pub(super) fn beside_column(&self, column: &Term, other: Term) -> Term {
        // A subquery's column has no name in the translation, and may have been computed.
        let is_stored = column.origin == Origin::Column && column.sql.ends_with('"');
        let is_plain = |text: &&str| {
            text.len() <= 15 && text.bytes().all(|it| it.is_ascii_digit() || b"-.".contains(&it))
        };
        let number = || {
            let kind = column
                .kind
                .known()
                .filter(|&it| it.is_number() && it != Type::Float4 && is_stored)?;
            let text = other.text().filter(is_plain).filter(|_| other.kind == Kind::Unknown)?;
            Some(Term::constant(meshrow_values::parse(text, kind, &self.reading.zone).ok()?, kind))
        };
        self.audit.as_ref().and_then(|_| number()).unwrap_or(other)
    }

    /// SQLite converts nothing unasked, and prints only some types as PostgreSQL does.
    pub(super) fn audit_cast(&mut self, term: &Term, from: Type, to: Type, context: Context) {
        if self.audit.is_none() {
            return;
        }
        let differs = match to {
            _ if from != to && (from.is_opaque() || to.is_opaque()) => true,
            Type::Text => {
                from.is_float()
                    || from == Type::Numeric && !(term.is_whole && term.sql.contains("sum"))
                    || [Type::Bool, Type::Timestamptz, Type::Bytes, Type::Jsonb].contains(&from)
            }
            Type::Float4 if from != to => {
                !matches!(term.origin, Origin::Constant(Value::Integer(-9999..=9999)))
            }
            Type::Timestamptz if from == Type::Timestamp => self.reading.zone_name != "UTC",
            _ => from == Type::Date && to > from && context == Context::Operand,
        };
        if differs {
            self.differs(|| format!("using a {} as a {}", from.name(), to.name()));
        }
    }

    /// `term` is one of the values that `CASE`, `coalesce` or a union chooses from.
    pub(super) fn audit_choice(&mut self, term: &Term, to: Type) {
        if let Some(audit) = &mut self.audit {
            let is_integer = term.kind.known().is_some_and(Type::is_integer);
            audit.has_unwidened |= is_integer && !to.is_integer();
        }
    }

    /// To PostgreSQL the sum of a `bigint` is `numeric`, and to SQLite an integer.
    pub(super) fn audit_operator(&mut self, left: &Term, sign: &str, right: &Term) {
        let Some(audit) = &mut self.audit else { return };
        let is_whole = |term: &Term| term.kind.known().is_some_and(Type::is_integer);
        let is_truncated = |term: &Term| is_whole(term) || is_sum(term);
        let is_float = |term: &Term| term.kind.known().is_some_and(Type::is_float);
        let rounds = |one, other| is_inexact(one) && !is_float(other);
        match sign {
            "<<" | ">>" => self.audit_shift(left, sign, right),
            _ if is_whole(left) && is_whole(right) => {}
            "+" | "-" | "*" | "/"
                if audit.is_tables && (rounds(left, right) || rounds(right, left)) =>
            {
                self.differs(|| "arithmetic on a decimal that a float cannot hold exactly".into());
            }
            _ if audit.is_tables && left.is(Type::Float4) && right.is(Type::Float4) => {
                self.differs(|| "arithmetic between two values of type real".into());
            }
            "%" => self.differs(|| "% of a fraction".into()),
            "/" if is_truncated(left) && is_truncated(right) => {
                self.differs(|| "dividing the sum of a bigint, without a 1.0 * before it,".into());
            }
            "/" => {
                let chooses = |it: &Term| {
                    ["coalesce(", "CASE ", "UNION", "'sign'", "lag(", "lead("]
                        .iter()
                        .any(|word| it.sql.contains(word))
                };
                // A subquery's column, which has no name in the translation, may be such a choice.
                let is_float = |it: &Term| {
                    it.is(Type::Float8) && !it.sql.contains(".c") && !it.sql.contains("SELECT")
                };
                // Beside a float, an integer constant is translated with a fraction too.
                let is_decimal = |it: &Term| it.is(Type::Numeric) && has_fraction(it);
                let is_real = |it: &Term| (is_decimal(it) || is_float(it)) && !chooses(it);
                audit.has_quotient |= !is_real(left) && !is_real(right);
            }
            _ => {}
        }
    }

    /// A generated value. SQLite rounds nothing, and decodes no `bytea`. The schema's
    /// own rules see to times, UUIDs and booleans, in UTC.
    pub(super) fn audit_assignment(&mut self, term: &Term, declared: &str) {
        let differs = match (column_kind(declared).0, term.kind, term.text()) {
            (Kind::Known(to), Kind::Unknown, Some(text)) => {
                let in_zone = |it: &Reading| meshrow_values::parse(text, to, &it.zone).ok();
                let is_kept = match to {
                    Type::Bytes => false,
                    Type::Text => Padding::of(declared).keeps(text),
                    Type::Float8 => text.trim().parse().is_ok_and(f64::is_finite),
                    _ => !to.is_json() || meshrow_values::storable_json(text).is_ok(),
                };
                !is_kept || in_zone(self.reading) != in_zone(&Reading::default())
            }
            (Kind::Known(to), Kind::Known(from), _) if to.is_integer() => {
                from.is_number() && !from.is_integer()
            }
            (Kind::Known(Type::Text), Kind::Known(from), text) => {
                let is_kept = |text: &str| {
                    text.len() <= 15
                        && text.parse::<f64>().is_ok_and(|it| format!("{it:?}") == text)
                };
                from == Type::Bool
                    || from.is_float()
                    || from == Type::Numeric && !text.is_some_and(is_kept)
            }
            (Kind::Opaque, ..) => true,
            _ => false,
        };
        if differs {
            self.differs(|| format!("giving this value to a column of type {declared}"));
        }
    }
}

impl Audit {
    fn of_view() -> Self {
        Self { operands: Some(Vec::new()), ..Self::default() }
    }

    pub fn of_table() -> Self {
        Self { is_tables: true, ..Self::of_view() }
    }

    fn note(&mut self, stop: Stop) {
        match stop {
            // After a refusal, a value may have lost its type.
            Stop::NotPostgres(_) if self.difference.is_some() => {}
            Stop::NotPostgres(error) => _ = self.rejection.get_or_insert(error),
            Stop::Refused(error) => {
                let what = error.message.trim_end_matches(" is not supported");
                self.difference.get_or_insert_with(|| what.to_owned());
            }
        }
    }
}

/// Whether its translation has a constant with a decimal point.
fn has_fraction(term: &Term) -> bool {
    let mut triples = term.sql.as_bytes().windows(3);
    triples.any(|it| it[1] == b'.' && it[0].is_ascii_digit() && it[2].is_ascii_digit())
}

/// Whether it is a decimal that a float holds only roughly, as with `0.1` or a quotient.
fn is_inexact(term: &Term) -> bool {
    let mut numbers = term.sql.split(|it: char| !it.is_ascii_digit() && it != '.');
    let is_rounded = |text: &str| text.parse::<f64>().is_ok_and(|it| (it * 1024.0).fract() != 0.0);
    term.is(Type::Numeric) && (term.sql.contains("'/'") || numbers.any(is_rounded))
}

/// Whether it is `numeric` to PostgreSQL and may be an integer to SQLite, as the sum of a `bigint` is.
fn is_sum(term: &Term) -> bool {
    term.is(Type::Numeric) && !has_fraction(term) && !term.sql.contains("'/'")
}

/// Replaces words that only SQLite has by PostgreSQL's that give the same types.
fn with_same_types(sql: &str) -> String {
    let (tokens, mut text, mut copied) = (tokenize(sql), String::new(), 0);
    for (at, token) in tokens.iter().enumerate() {
        let is_call = tokens.get(at + 1).is_some_and(|next| next.is("("));
        let word = match () {
            () if token.is("ifnull") && is_call => "coalesce",
            () if token.is("GLOB") && !is_call => "LIKE",
            () if token.is("==") => "=",
            () => continue,
        };
        text.extend([&sql[copied..token.offset], word]);
        copied = token.end();
    }
    text + &sql[copied..]
}
