//! The PostgreSQL types that stand for SQLite's.

use meshrow_api::ValueRef;

/// PostgreSQL's numbers for its types.
pub(crate) mod oid {
    pub const BOOL: u32 = 16;
    pub const BYTEA: u32 = 17;
    pub const CHAR: u32 = 18;
    pub const NAME: u32 = 19;
    pub const INT8: u32 = 20;
    pub const INT2: u32 = 21;
    pub const INT4: u32 = 23;
    pub const TEXT: u32 = 25;
    pub const OID: u32 = 26;
    pub const JSON: u32 = 114;
    pub const FLOAT4: u32 = 700;
    pub const FLOAT8: u32 = 701;
    pub const UNKNOWN: u32 = 705;
    pub const BPCHAR: u32 = 1042;
    pub const VARCHAR: u32 = 1043;
    pub const DATE: u32 = 1082;
    pub const TIME: u32 = 1083;
    pub const TIMESTAMP: u32 = 1114;
    pub const TIMESTAMPTZ: u32 = 1184;
    pub const NUMERIC: u32 = 1700;
    pub const UUID: u32 = 2950;
    pub const JSONB: u32 = 3802;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Type {
    Bool,
    Int,
    Float,
    Text,
    Bytes,
    Json,
}

impl Type {
    /// The type for a name in DDL or in a cast. The order of the rules is SQLite's for affinity.
    pub fn named(name: &str) -> Option<Self> {
        const RULES: &[(&str, Type)] = &[
            ("INTERVAL", Type::Text),
            ("INT", Type::Int),
            ("CHAR", Type::Text),
            ("CLOB", Type::Text),
            ("TEXT", Type::Text),
            ("BLOB", Type::Bytes),
            ("REAL", Type::Float),
            ("FLOA", Type::Float),
            ("DOUB", Type::Float),
            ("BYTEA", Type::Bytes),
            ("BOOL", Type::Bool),
            ("JSON", Type::Json),
            ("NUMERIC", Type::Float),
            ("DECIMAL", Type::Float),
            ("SERIAL", Type::Int),
        ];
        let has = |part: &str| {
            name.as_bytes().windows(part.len()).any(|it| it.eq_ignore_ascii_case(part.as_bytes()))
        };
        RULES.iter().find(|(part, _)| has(part)).map(|(_, found)| *found)
    }

    pub fn of_value(value: ValueRef) -> Option<Self> {
        match value {
            ValueRef::Null => None,
            ValueRef::Integer(_) => Some(Self::Int),
            ValueRef::Real(_) => Some(Self::Float),
            ValueRef::Text(_) => Some(Self::Text),
            ValueRef::Blob(_) => Some(Self::Bytes),
        }
    }

    /// What a parameter of this PostgreSQL type becomes.
    pub fn of_oid(oid: u32) -> Option<Self> {
        match oid {
            0 | oid::UNKNOWN => None,
            oid::BOOL => Some(Self::Bool),
            oid::INT2 | oid::INT4 | oid::INT8 | oid::OID => Some(Self::Int),
            oid::FLOAT4 | oid::FLOAT8 | oid::NUMERIC => Some(Self::Float),
            oid::BYTEA => Some(Self::Bytes),
            oid::JSON | oid::JSONB => Some(Self::Json),
            _ => Some(Self::Text),
        }
    }

    pub fn oid(self) -> u32 {
        match self {
            Self::Bool => oid::BOOL,
            Self::Int => oid::INT8,
            Self::Float => oid::FLOAT8,
            Self::Text => oid::TEXT,
            Self::Bytes => oid::BYTEA,
            Self::Json => oid::JSON,
        }
    }

    /// In bytes, or -1 if it varies.
    pub fn size(self) -> i16 {
        match self {
            Self::Bool => 1,
            Self::Int | Self::Float => 8,
            Self::Text | Self::Bytes | Self::Json => -1,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Bool => "boolean",
            Self::Int => "bigint",
            Self::Float => "double precision",
            Self::Text => "text",
            Self::Bytes => "bytea",
            Self::Json => "json",
        }
    }
}

/// A result column. Without a type, it is `text`.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Field {
    pub name: String,
    pub kind: Option<Type>,
}

/// A boolean in any of PostgreSQL's spellings.
pub(crate) fn parse_bool(text: &str) -> Option<bool> {
    match text.trim().to_ascii_lowercase().as_str() {
        "t" | "true" | "y" | "yes" | "on" | "1" => Some(true),
        "f" | "false" | "n" | "no" | "off" | "0" => Some(false),
        _ => None,
    }
}
