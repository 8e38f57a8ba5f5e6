//! PostgreSQL's rules for explicit and implicit casts.

use meshrow_api::Value;
use meshrow_schema::TypeName;
use meshrow_schema::quote_text;
use meshrow_values::clock;
use sqlparser::ast::{CharacterLength, DataType};

use super::padding::Padding;
use super::term::{Kind, Origin, Term};
use super::untyped::Among;
use super::{Result, Translator, rejected, unsupported};
use crate::catalog::ARRAY_INPUT;
use crate::error::state;
use crate::parameter::Parameter;
use crate::types::{Type, declared_as, usual_spelling};

const MANY_PARAMETERS: usize = 500;
/// A cast to `char(n)` spells out its spaces.
const MAX_PADDING: u64 = 256;
const SQL_NAMES: [&str; 9] =
    ["bigint", "boolean", "character", "dec", "decimal", "float", "int", "integer", "smallint"];

/// Each allows all the casts of the one before.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Context {
    Operand,
    Assignment,
    Explicit,
}

/// The least context in which PostgreSQL has this cast.
pub(super) fn context_of(from: Type, to: Type) -> Option<Context> {
    let same_family = from.is_number() && to.is_number() || from.is_time() && to.is_time();
    Some(match (from, to) {
        _ if from == to || from.is_integer() && to == Type::WideInt4 => Context::Operand,
        _ if same_family && from < to => Context::Operand,
        _ if same_family || from.is_json() && to.is_json() => Context::Assignment,
        (Type::Char | Type::Name, Type::Text) | (Type::Text, Type::Name | Type::RegClass) => {
            Context::Operand
        }
        _ if to.is_oid() && (from.is_integer() || from == Type::Oid) => Context::Operand,
        (_, Type::Oid) if from.is_oid() => Context::Operand,
        (_, Type::Int4 | Type::WideInt4 | Type::Int8) if from.is_oid() => Context::Assignment,
        // Any other would not keep the text of each element.
        (Type::Array(&from), Type::Array(&to))
            if from.is_text() || from.is_integer() && to != Type::Bool =>
        {
            context_of(from, to)?
        }
        // As names, these have another text.
        (Type::Bool | Type::Inet, Type::Name) => return None,
        (_, Type::Text | Type::Name) | (Type::Text, Type::Char) => Context::Assignment,
        (Type::Text | Type::Name, _) | (Type::Bool, Type::Int4) => Context::Explicit,
        (Type::Int4 | Type::WideInt4 | Type::Jsonb, Type::Bool) => Context::Explicit,
        (Type::Jsonb, _) if to.is_number() => Context::Explicit,
        _ => return None,
    })
}

/// The type that `CASE`, `UNION` and their like give to a mix of these.
pub(super) fn common_kind(kinds: impl IntoIterator<Item = Kind>) -> Result<Kind> {
    kinds.into_iter().try_fold(Kind::Unknown, |common, next| match (common, next) {
        (Kind::Opaque | Kind::Numbered(_), _) | (_, Kind::Opaque | Kind::Numbered(_)) => opaque(),
        (Kind::Bits, Kind::Bits | Kind::Unknown) | (Kind::Unknown, Kind::Bits) => Ok(Kind::Bits),
        (Kind::Bits, _) | (_, Kind::Bits) => blob(),
        (Kind::Unknown, other) | (other, Kind::Unknown) => Ok(other),
        (Kind::Any, _) | (_, Kind::Any) => Ok(Kind::Any),
        (Kind::Known(one), Kind::Known(other)) => match (one.min(other), one.max(other)) {
            (low, high) if context_of(low, high) == Some(Context::Operand) => Ok(high.into()),
            (_, high) if high.is_opaque() => opaque(),
            _ => {
                let message =
                    format!("types {} and {} cannot be matched", one.name(), other.name());
                rejected(state::TYPE_MISMATCH, message)
            }
        },
    })
}

pub(super) fn blob<T>() -> Result<T> {
    rejected(state::TYPE_MISMATCH, "a bit string does not fit here")
}

pub(super) fn opaque<T>() -> Result<T> {
    unsupported("this use of an array, a time of day, an address or a like type")
}

impl Translator<'_> {
    /// The session's time zone, as an argument for a function on values of this type.
    pub(super) fn zone_for(&self, kind: Type) -> String {
        quote_text(if kind == Type::Timestamptz { &self.session.zone_name } else { "UTC" })
    }

    /// Makes text of a term that nothing has given a type.
    pub(super) fn settle(&mut self, term: Term) -> Result<Term> {
        if term.kind == Kind::Unknown { self.coerce(term, Type::Text) } else { Ok(term) }
    }

    pub(super) fn coerce(&mut self, term: Term, to: Type) -> Result<Term> {
        self.convert(term, to, Context::Operand)
    }

    pub(super) fn coerce_to_kind(&mut self, term: Term, to: Kind) -> Result<Term> {
        match to {
            Kind::Known(to) => {
                self.audit_choice(&term, to);
                self.coerce(term, to)
            }
            Kind::Unknown => self.settle(term),
            Kind::Bits => unsupported("a bit string"),
            Kind::Numbered(_) => opaque(),
            Kind::Any | Kind::Opaque => Ok(as_sqlite_value(term)),
        }
    }

    /// Brings terms to their common type.
    pub(super) fn unify(&mut self, terms: Vec<Term>) -> Result<Vec<Term>> {
        let kind = common_kind(terms.iter().map(|term| term.kind))?;
        let (padding, among) = (Padding::of_choice(&terms), Among::of_choice(&terms, kind));
        let terms = terms.into_iter().map(|term| {
            self.as_branch(term, among).and_then(|it| self.as_choice(it, kind, padding))
        });
        let terms = terms.collect::<Result<Vec<_>>>()?;
        let is_whole = terms.iter().all(|term| term.is_whole);
        Ok(terms.into_iter().map(|term| Term { is_whole, among, ..term }).collect())
    }

    pub(super) fn convert(&mut self, term: Term, to: Type, context: Context) -> Result<Term> {
        let term = term.without_spaces();
        let from = match (term.kind, &term.origin) {
            (Kind::Known(from), _) => from,
            (Kind::Opaque | Kind::Numbered(_), _) => return opaque(),
            (Kind::Bits, _) if to == Type::Bytes => return blob(),
            (Kind::Bits, _) => return unsupported("a bit string"),
            (Kind::Unknown, &Origin::Parameter(at)) => match self.parameters[at] {
                Parameter::Exact(from, _) => from,
                _ => {
                    self.parameters[at] = Parameter::Exact(to, to.oid());
                    return Ok(Term::parameter(at, to.into()));
                }
            },
            (Kind::Unknown, Origin::Constant(Value::Text(text))) => return self.literal(text, to),
            (Kind::Unknown, _) => to,
            (Kind::Any, _) if context == Context::Explicit || to == Type::Text => {
                self.counts.risks += usize::from(!to.is_text());
                let sql = format!("pg_cast_any({}, {}, 'UTC')", term.sql, to.oid());
                return Ok(Term::new(sql, to));
            }
            (Kind::Any, _) if context == Context::Assignment || to == Type::Bool => to,
            (Kind::Any, _) => return rejected(state::TYPE_MISMATCH, "a column has no known type"),
        };
        if !context_of(from, to).is_some_and(|needed| needed <= context) {
            let has = |test: fn(Type) -> bool| test(from) || test(to);
            if has(Type::is_opaque) && !has(Type::is_text)
                || has(|it| it == Type::Char)
                || to == Type::Name
            {
                return unsupported(format_args!(
                    "using this {} as type {}",
                    from.name(),
                    to.name()
                ));
            }
            let state = if context == Context::Explicit { "42846" } else { state::TYPE_MISMATCH };
            return rejected(state, format!("cannot use type {} as {}", from.name(), to.name()));
        }
        self.audit_cast(&term, from, to, context);
        let is_printed = |kind: Type| kind.is_time() || kind.element().is_some();
        self.folding.printings +=
            usize::from(to.is_text() && is_printed(from) || from.is_text() && is_printed(to));
        if from.is_reference() && to.is_text() || from.is_text() && to.is_reference() {
            return self.look_up(&term, from, to);
        }
        if from != to && (from.is_reference() || to.is_reference()) {
            let plain = |kind: Type| if kind.is_oid() { Type::Oid } else { kind };
            let term =
                self.convert(Term { kind: plain(from).into(), ..term }, plain(to), context)?;
            return Ok(Term { kind: to.into(), ..term });
        }
        self.heeds_zone |= from != to && [from, to].contains(&Type::Timestamptz);
        let widens = from.is_integer() && (to == Type::WideInt4 || to.is_integer() && from < to);
        let is_same_text = matches!((from, to), (Type::Timestamp, Type::Timestamptz))
            && self.session.zone_name == "UTC"
            || from.is_text() && to == Type::Text;
        if from == to || widens || is_same_text || (from, to) == (Type::Float4, Type::Float8) {
            return Ok(Term { kind: to.into(), ..term });
        }
        if let Origin::Constant(value) = &term.origin
            && let Ok(value) = meshrow_values::cast(value, from, to, &self.session.zone)
        {
            return Ok(Term::constant(value, to).whole_if(from.is_integer()));
        }
        let is_safe = to.is_text()
            || from.is_time() && to.is_time()
            || from.is_integer() && (to.is_float() || to == Type::Numeric)
            || from == Type::Bool;
        self.counts.risks += usize::from(!is_safe);
        let zone = self.zone_for(if from == Type::Timestamptz { from } else { to });
        let sql = format!("pg_cast({}, {}, {}, {zone})", term.sql, from.oid(), to.oid());
        Ok(Term { not_null: term.not_null, is_whole: from.is_integer(), ..Term::new(sql, to) })
    }

    fn literal(&mut self, text: &str, kind: Type) -> Result<Term> {
        self.audit_literal(text, kind);
        if kind.is_reference() {
            let term = self.look_up(&Term::constant(text.into(), Type::Text), Type::Text, kind)?;
            self.references.push(term.sql.clone());
            return Ok(term);
        }
        if kind.is_time() && text.eq_ignore_ascii_case("now") {
            let now = self.now();
            return self.convert(now, kind, Context::Explicit);
        }
        Ok(Term::constant(meshrow_values::parse(text, kind, &self.reading.zone)?, kind))
    }

    pub(super) fn now(&mut self) -> Term {
        self.counts.variables += 1;
        // SQLite searches a list for each parameter that comes after one with a higher number.
        if self.writes.is_some() && self.parameters.len() > MANY_PARAMETERS {
            return Term::new(format!("{}(6, 'now')", clock::FUNCTION), Type::Timestamptz);
        }
        self.takes_time = true;
        Term::new(format!("?{}", self.parameters.len() + 1), Type::Timestamptz)
    }

    pub(super) fn cast(&mut self, term: Term, target: &DataType) -> Result<Term> {
        // Drivers tell an array's type by this function.
        if self.in_catalog
            && target.to_string().eq_ignore_ascii_case("regproc")
            && term
                .text()
                .is_some_and(|it| it.strip_prefix("pg_catalog.").unwrap_or(it) == ARRAY_INPUT)
        {
            return Ok(Term::constant(ARRAY_INPUT.into(), Type::Name));
        }
        if let Some(length) = char_length(target).filter(|_| !self.is_stored) {
            let text = self.convert(term, Type::Text, Context::Explicit)?.sql;
            let sql = format!("substr({text} || '{:length$}', 1, {length})", "");
            return Ok(Term::new(sql, Type::Text).padded(Padding::Loose));
        }
        let (kind, sizes) = cast_target(target)?;
        let term = self.convert(term, kind, Context::Explicit)?;
        let term = match (kind, &sizes[..]) {
            (Type::Text, &[length])
                if term.text().is_some_and(|it| Padding::Varying(Some(length)).keeps(it)) =>
            {
                term
            }
            (Type::Text, [length]) => Term::new(format!("substr({}, 1, {length})", term.sql), kind),
            _ => rounded(term, &sizes),
        };
        // The cast says how a mix of times and plain text is to compare.
        let among = term.among.filter(|it| matches!(it, Among::Exactly(_)));
        Ok(Term { among, ..term }.padded(Padding::of(&usual_spelling(&target.to_string()))))
    }
}

/// The `n` of `char(n)`, which is 1 if it is left out.
pub(super) fn char_length(target: &DataType) -> Option<usize> {
    let (DataType::Char(size) | DataType::Character(size)) = target else { return None };
    match *size {
        None => Some(1),
        Some(CharacterLength::IntegerLength { length: length @ 1..=MAX_PADDING, unit: None }) => {
            Some(length as usize)
        }
        Some(_) => None,
    }
}

/// The type that a cast names, and the numbers after its name.
pub(super) fn cast_target(target: &DataType) -> Result<(Type, Vec<i64>)> {
    let written = usual_spelling(&target.to_string());
    // In quotes it is the name in PostgreSQL's catalog, which has none of SQL's own.
    let is_absent = |it: &&str| SQL_NAMES.contains(it) || it.contains(char::is_uppercase);
    if let Some(name) = written.split('"').nth(1).filter(is_absent) {
        return rejected(state::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"));
    }
    let (name, (kind, sizes)) = (TypeName::parse(&written).name, declared_as(&written).unzip());
    let sizes = sizes.unwrap_or_default();
    match (kind, &sizes[..]) {
        (Some(Type::Float8), [1..=24]) if name == "float" => Ok((Type::Float4, Vec::new())),
        (Some(kind @ Type::Text), [(1..)]) if name.contains("char") => Ok((kind, sizes)),
        (Some(kind @ Type::Float8), [25..=53])
        | (Some(kind @ Type::Numeric), [1..=1000] | [1..=1000, -1000..=1000])
        | (Some(kind @ (Type::Time | Type::Timestamp | Type::Timestamptz)), [(0..)])
        | (Some(kind), []) => Ok((kind, sizes)),
        (None, _) if ["blob", "datetime", "string", "double", "clob"].contains(&&*name) => {
            rejected(state::UNDEFINED_OBJECT, format!("type \"{name}\" does not exist"))
        }
        _ => unsupported(format_args!("the type {target}")),
    }
}

/// Fits a value to a type such as `numeric(10, 2)` or `timestamp(3)`.
pub(super) fn rounded(term: Term, sizes: &[i64]) -> Term {
    let sql = match (term.kind.known(), sizes) {
        (Some(Type::Numeric), [digits]) => format!("pg_numeric_fit({}, {digits}, 0)", term.sql),
        (Some(Type::Numeric), [digits, places]) => {
            format!("pg_numeric_fit({}, {digits}, {places})", term.sql)
        }
        (Some(Type::Time), [places]) => format!("pg_round_time_of_day({}, {places})", term.sql),
        (Some(Type::Timestamp | Type::Timestamptz), [places]) => {
            format!("pg_round_time({}, {places})", term.sql)
        }
        _ => return term,
    };
    Term::new(sql, term.kind)
}

/// For a place that has no type of PostgreSQL's, where a number must be one of SQLite's.
pub(super) fn as_sqlite_value(term: Term) -> Term {
    match (term.is(Type::Numeric), term.text()) {
        (true, Some(digits)) => Term::new(format!("({digits})"), Kind::Any),
        (true, None) => Term::new(format!("(0 + {})", term.sql), Kind::Any),
        (false, _) => Term { kind: Kind::Any, ..term },
    }
}
