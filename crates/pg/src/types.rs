//! The PostgreSQL types that stand for SQLite's.

use meshrow_schema::TypeName;
use meshrow_schema::lexer::{starts_with, tokenize};
pub(crate) use meshrow_values::{Type, parse_bool};

/// The OID that clients give for a parameter whose type they leave open, besides 0.
pub(crate) const UNKNOWN_OID: u32 = 705;

/// `character` and `character varying`, which are sent as `text`.
pub(crate) const CHAR_OID: u32 = 1042;
pub(crate) const VARCHAR_OID: u32 = 1043;
pub(crate) const VARCHAR_ARRAY_OID: u32 = 1015;

/// The type that is written so in PostgreSQL's dialect, and the numbers after its name.
pub(crate) fn declared_as(written: &str) -> Option<(Type, Vec<i64>)> {
    let TypeName { name, sizes } = TypeName::parse(written);
    let name = name.strip_prefix("pg_catalog . ").unwrap_or(&name);
    let name = if written.contains("\"char\"") { &name.replace("char", "\"char\"") } else { name };
    Some((Type::called_on_port(name)?, sizes))
}

/// The type for a name as SQLite reads it. The order of the rules is SQLite's for affinity.
pub(crate) fn by_affinity(name: &str) -> Option<Type> {
    const RULES: &[(&str, Type)] = &[
        ("INTERVAL", Type::Text),
        ("INT", Type::Int8),
        ("CHAR", Type::Text),
        ("CLOB", Type::Text),
        ("TEXT", Type::Text),
        ("BLOB", Type::Bytes),
        ("REAL", Type::Float8),
        ("FLOA", Type::Float8),
        ("DOUB", Type::Float8),
        ("BYTEA", Type::Bytes),
        ("BOOL", Type::Bool),
        ("JSON", Type::Json),
        ("NUMERIC", Type::Float8),
        ("DECIMAL", Type::Float8),
        ("SERIAL", Type::Int8),
    ];
    let has = |part: &str| {
        name.as_bytes().windows(part.len()).any(|it| it.eq_ignore_ascii_case(part.as_bytes()))
    };
    RULES.iter().find(|(part, _)| has(part)).map(|(_, found)| *found)
}

/// The type that a parameter with this OID has in SQLite's dialect.
pub(crate) fn in_sqlite(oid: u32) -> Option<Type> {
    match Type::of_oid(oid) {
        _ if oid == 0 || oid == UNKNOWN_OID => None,
        Some(kind) if kind.is_integer() || kind == Type::Oid => Some(Type::Int8),
        Some(kind) if kind.is_number() => Some(Type::Float8),
        Some(kind) if kind.is_json() => Some(Type::Json),
        Some(kind @ (Type::Bool | Type::Bytes)) => Some(kind),
        _ => Some(Type::Text),
    }
}

/// A result column. Without a type, it is `text`.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Field {
    pub name: String,
    pub kind: Option<Type>,
}

/// A type without the words that SQL puts after a size, where SQLite's names end, and with `[]` for
/// `ARRAY`. PostgreSQL ignores an array's length.
pub(crate) fn usual_spelling(declared: &str) -> String {
    match &tokenize(declared)[..] {
        [element @ .., word] | [element @ .., word, _]
            if word.is("ARRAY") && !element.is_empty() =>
        {
            let rest = declared[word.end()..].trim();
            match rest.is_empty() || rest.starts_with('[') {
                true => usual_spelling(declared[..word.offset].trim_end()) + "[]",
                false => declared.to_owned(),
            }
        }
        [name, _, places, close, zone @ ..] if close.is(")") && zone.len() == 3 => match () {
            () if starts_with(zone, &["WITHOUT", "TIME", "ZONE"])
                && name.is_any(&["time", "timestamp"]) =>
            {
                format!("{}({})", name.text, places.text)
            }
            () if starts_with(zone, &["WITH", "TIME", "ZONE"]) && name.is("timestamp") => {
                format!("timestamptz({})", places.text)
            }
            () => declared.to_owned(),
        },
        _ => declared.to_owned(),
    }
}
