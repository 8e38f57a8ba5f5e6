//! The types as the catalog lists and names them.

use crate::translate::MODIFIER_OFFSET;
use crate::types::{CHAR_OID, Type, VARCHAR_ARRAY_OID, VARCHAR_OID, declared_as};

const CHAR_ARRAY_OID: u32 = 1014;
pub(crate) const ARRAY_INPUT: &str = "array_in";
pub(super) const DEFAULT_COLLATION: u32 = 100;
pub(super) const C_COLLATION: u32 = 950;

/// A type that is no array.
pub(super) struct Listed {
    pub oid: u32,
    pub array_oid: u32,
    pub short_name: &'static str,
    name: &'static str,
    pub kind: Type,
}

impl Listed {
    /// The name of PostgreSQL's function that reads a value's text.
    pub fn input_function(&self) -> String {
        let kind = self.kind;
        let is_apart = ["D", "T", "I"].contains(&category(kind))
            || category(kind) == "U" && kind != Type::Bytes && kind != Type::Char
            || kind == Type::Numeric;
        format!("{}{}", self.short_name, if is_apart { "_in" } else { "in" })
    }
}

pub(super) fn listed() -> impl Iterator<Item = Listed> {
    let own = |kind: Type| (kind.oid(), kind.array_oid(), kind.short_name(), kind.name(), kind);
    let texts = [
        (CHAR_OID, CHAR_ARRAY_OID, "bpchar", "character", Type::Text),
        (VARCHAR_OID, VARCHAR_ARRAY_OID, "varchar", "character varying", Type::Text),
    ];
    let all = Type::all().map(own).chain(texts);
    all.map(|(oid, array_oid, short_name, name, kind)| Listed {
        oid,
        array_oid,
        short_name,
        name,
        kind,
    })
}

pub(super) fn category(kind: Type) -> &'static str {
    match kind {
        Type::Bool => "B",
        Type::Interval => "T",
        Type::Inet | Type::Cidr => "I",
        _ if kind.element().is_some() => "A",
        _ if kind.is_time() || kind == Type::Time => "D",
        _ if kind.is_number() || kind.is_oid() => "N",
        _ if kind.is_text() => "S",
        _ => "U",
    }
}

pub(super) fn collation(kind: Type) -> u32 {
    match kind.element().unwrap_or(kind) {
        Type::Text => DEFAULT_COLLATION,
        Type::Name => C_COLLATION,
        _ => 0,
    }
}

/// The number and the name of the class by which an index sorts values of the type with this OID.
pub(super) fn operator_class(oid: u32) -> (u32, String) {
    let name = match listed().find(|it| it.oid == oid) {
        Some(it) if it.oid == VARCHAR_OID => return operator_class(Type::Text.oid()),
        Some(it) if it.kind == Type::Cidr => return operator_class(Type::Inet.oid()),
        Some(it) => it.short_name,
        None => return (10_000, "array_ops".to_owned()),
    };
    (10_000 + oid, format!("{name}_ops"))
}

/// The OID of the type that is written so.
pub(super) fn oid_of(written: &str) -> Option<u32> {
    let short = written.strip_prefix("\"pg_catalog\".").or(written.strip_prefix("pg_catalog."));
    let is_named = |it: &Listed| {
        short.is_some_and(|short| short.trim_matches('"').trim_start_matches('_') == it.short_name)
    };
    if let Some(own) = listed().find(is_named) {
        return Some(if short?.trim_matches('"').starts_with('_') {
            own.array_oid
        } else {
            own.oid
        });
    }
    let lower = written.to_ascii_lowercase();
    match declared_as(written).map(|it| it.0) {
        Some(Type::Text) if lower.contains("char") => Some(VARCHAR_OID),
        Some(Type::Array(Type::Text)) if lower.contains("char") => Some(VARCHAR_ARRAY_OID),
        Some(kind) => Some(kind.oid()),
        None if lower
            .split('(')
            .next()
            .is_some_and(|it| ["char", "character", "bpchar"].contains(&it)) =>
        {
            Some(CHAR_OID)
        }
        None => listed()
            .find(|it| lower.strip_prefix('_') == Some(it.short_name))
            .map(|it| it.array_oid),
    }
}

/// What `format_type` gives for a type that exists.
pub(super) fn format(oid: u32, modifier: Option<i64>) -> Option<String> {
    let own = listed().find(|it| it.oid == oid || it.array_oid == oid)?;
    let name = match (own.kind, modifier) {
        (_, Some(..0)) if own.oid == CHAR_OID => own.short_name.to_owned(),
        (Type::Text, Some(size @ 5..)) if own.name != "text" => {
            format!("{}({})", own.name, size - MODIFIER_OFFSET)
        }
        (Type::Numeric, Some(size @ 4..)) => {
            format!(
                "numeric({},{})",
                (size - MODIFIER_OFFSET) >> 16,
                (size - MODIFIER_OFFSET) & 0xffff
            )
        }
        (Type::Time | Type::Timestamp | Type::Timestamptz, Some(places @ 0..)) => {
            own.name.replacen(' ', &format!("({places}) "), 1)
        }
        _ => own.name.to_owned(),
    };
    Some(if own.oid == oid { name } else { name + "[]" })
}
