//! A translated expression.

use meshrow_api::Value;
use meshrow_schema::quote_text;

use super::padding::Padding;
use super::spellings::Index;
use super::untyped::Among;
use crate::types::Type;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    Known(Type),
    /// A string, a NULL or a parameter, which takes its type from its place.
    Unknown,
    /// It comes from a column with no type, or with one that only SQLite has.
    Any,
    /// It has a type of PostgreSQL's, but nothing has checked its values, so it can only be stored and shown.
    Opaque,
    /// `x'00'`, which is a blob to SQLite and a bit string to PostgreSQL.
    Bits,
    /// A row of `_pg_expandarray`, held as JSON: the text of an element of this type, and its place.
    /// Only its fields can be used.
    Numbered(Type),
}

/// What else is known of a term.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Origin {
    Computed,
    Column,
    /// A column of a type that only SQLite has, beside which it reads digits as a number.
    Converting,
    Constant(Value),
    /// Counted from 0.
    Parameter(usize),
    /// A column whose stored values may be in other forms than the one of their type.
    Irregular {
        stored: String,
        indexed: bool,
        /// An index that starts with it.
        index: Option<Index>,
    },
}

#[derive(Clone, Debug)]
pub(super) struct Term {
    /// It needs no further parentheses to be an operand.
    pub sql: String,
    pub kind: Kind,
    pub origin: Origin,
    pub not_null: bool,
    pub padding: Padding,
    /// As a `numeric` it has no fraction, since it comes from integers alone and from no division.
    pub is_whole: bool,
    /// It has no type, but some of its values are times or UUIDs.
    pub among: Option<Among>,
}

impl Kind {
    pub fn known(self) -> Option<Type> {
        if let Self::Known(kind) = self { Some(kind) } else { None }
    }

    pub fn is_opaque(self) -> bool {
        matches!(self, Self::Opaque | Self::Numbered(_))
            || self.known().is_some_and(Type::is_opaque)
    }

    pub fn name(self) -> &'static str {
        self.known().map_or("unknown", Type::name)
    }
}

impl From<Type> for Kind {
    fn from(kind: Type) -> Self {
        Self::Known(kind)
    }
}

impl Term {
    pub fn new(sql: String, kind: impl Into<Kind>) -> Self {
        Self {
            sql,
            kind: kind.into(),
            origin: Origin::Computed,
            not_null: false,
            padding: Padding::None,
            is_whole: false,
            among: None,
        }
    }

    pub fn constant(value: Value, kind: impl Into<Kind>) -> Self {
        let sql = match &value {
            Value::Text(text) => quote_text(text),
            Value::Integer(number @ ..0) => format!("({number})"),
            Value::Real(number) => match format!("{number:?}") {
                short if short.len() <= 15 && !short.contains(['e', 'i']) => format!("({short})"),
                // SQLite does not promise to read a long number exactly.
                long => format!("pg_cast_any('{long}', {}, 'UTC')", Type::Float8.oid()),
            },
            other => other.to_string(),
        };
        let not_null = value != Value::Null;
        Self {
            origin: Origin::Constant(value),
            not_null,
            is_whole: !not_null,
            ..Self::new(sql, kind)
        }
    }

    /// `at` counts from 0. A node refuses a bare blob parameter that might reach a JSON function.
    pub fn parameter(at: usize, kind: Kind) -> Self {
        let sql = match kind {
            Kind::Known(Type::Bytes) => format!("CAST(?{} AS BLOB)", at + 1),
            Kind::Known(kind) if kind.is_reference() => {
                format!("pg_oid_of(?{}, {})", at + 1, kind.oid())
            }
            _ => format!("?{}", at + 1),
        };
        Self { origin: Origin::Parameter(at), ..Self::new(sql, kind) }
    }

    pub fn padded(self, padding: Padding) -> Self {
        Self { padding, ..self }
    }

    pub fn whole_if(self, is_whole: bool) -> Self {
        Self { is_whole, ..self }
    }

    /// An expression that gives one of this term's values.
    pub fn chosen_by(&self, sql: String) -> Self {
        let Self { kind, padding, is_whole, among, .. } = *self;
        Self { padding, is_whole, among, ..Self::new(sql, kind) }
    }

    /// Operators and aggregates take a `name` or a `"char"` as text.
    pub fn into_operand(self) -> Self {
        match self.kind.known().is_some_and(Type::is_text) {
            true => Self { kind: Type::Text.into(), ..self },
            false => self,
        }
    }

    pub fn is(&self, kind: Type) -> bool {
        self.kind == Kind::Known(kind)
    }

    pub fn text(&self) -> Option<&str> {
        if let Origin::Constant(value) = &self.origin { value.as_str() } else { None }
    }

    /// For a place where SQLite compares it. A collation spreads from any part of an expression to
    /// the whole, so it is also taken back where it does not belong.
    pub fn collated(&self) -> String {
        let collation = match self.kind {
            Kind::Known(Type::Numeric) => "pg_numeric",
            Kind::Known(Type::Interval) => "pg_interval",
            _ if self.padding == Padding::Loose => "pg_char",
            _ if self.sql.contains(" COLLATE pg_") => "BINARY",
            _ => return self.sql.clone(),
        };
        format!("{} COLLATE {collation}", self.sql)
    }

    /// A stored value that is not of its column's type can still be shown as it is.
    pub fn into_result(self) -> Self {
        match (&self.origin, self.kind) {
            (Origin::Irregular { stored, .. }, Kind::Known(kind)) if kind != Type::Float8 => {
                Self::new(format!("pg_regular_if_valid({stored}, {})", kind.oid()), kind)
            }
            _ => self,
        }
    }
}

/// The terms with commas between them.
pub(super) fn list<'t>(
    terms: impl IntoIterator<Item = &'t Term>,
    sql: fn(&Term) -> String,
) -> String {
    terms.into_iter().map(sql).collect::<Vec<_>>().join(", ")
}

pub(super) fn plain(term: &Term) -> String {
    term.sql.clone()
}
