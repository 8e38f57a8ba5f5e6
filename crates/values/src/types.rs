//! The PostgreSQL types that are supported.

use meshrow_api::ValueRef;

/// Numbers come in the order in which PostgreSQL widens them, and so do times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Type {
    Bool,
    Int2,
    Int4,
    /// A column declared `INTEGER`. It holds 64 bits and is sent as `bigint`, but its sum is not
    /// `numeric`.
    WideInt4,
    Int8,
    Numeric,
    Float4,
    Float8,
    Text,
    Bytes,
    Json,
    Jsonb,
    Uuid,
    Date,
    Timestamp,
    Timestamptz,
    Interval,
}

use Type::*;

/// Each type with its OID, its array's OID, its size, its name in the catalog and its name in SQL.
const TYPES: [(Type, u32, u32, i16, &str, &str); 16] = [
    (Bool, 16, 1000, 1, "bool", "boolean"),
    (Int2, 21, 1005, 2, "int2", "smallint"),
    (Int4, 23, 1007, 4, "int4", "integer"),
    (Int8, 20, 1016, 8, "int8", "bigint"),
    (Numeric, 1700, 1231, -1, "numeric", "numeric"),
    (Float4, 700, 1021, 4, "float4", "real"),
    (Float8, 701, 1022, 8, "float8", "double precision"),
    (Text, 25, 1009, -1, "text", "text"),
    (Bytes, 17, 1001, -1, "bytea", "bytea"),
    (Json, 114, 199, -1, "json", "json"),
    (Jsonb, 3802, 3807, -1, "jsonb", "jsonb"),
    (Uuid, 2950, 2951, 16, "uuid", "uuid"),
    (Date, 1082, 1182, 4, "date", "date"),
    (Timestamp, 1114, 1115, 8, "timestamp", "timestamp without time zone"),
    (Timestamptz, 1184, 1185, 8, "timestamptz", "timestamp with time zone"),
    (Interval, 1186, 1187, 16, "interval", "interval"),
];
/// `"char"`, `name`, `character` and `character varying`.
const OTHER_TEXT_OIDS: [u32; 4] = [18, 19, 1042, 1043];
const VARCHAR_ARRAY_OID: u32 = 1015;
const OID_OID: u32 = 26;

impl Type {
    fn entry(self) -> &'static (Type, u32, u32, i16, &'static str, &'static str) {
        let sent = if self == WideInt4 { Int8 } else { self };
        TYPES.iter().find(|entry| entry.0 == sent).expect("every type is listed")
    }

    pub fn oid(self) -> u32 {
        self.entry().1
    }

    pub fn array_oid(self) -> u32 {
        self.entry().2
    }

    /// In bytes, or -1 if it varies.
    pub fn size(self) -> i16 {
        self.entry().3
    }

    /// Such as `int8`.
    pub fn short_name(self) -> &'static str {
        self.entry().4
    }

    /// Such as `bigint`.
    pub fn name(self) -> &'static str {
        self.entry().5
    }

    pub fn of_oid(oid: u32) -> Option<Self> {
        match oid {
            OID_OID => Some(Int8),
            _ if OTHER_TEXT_OIDS.contains(&oid) => Some(Text),
            _ => TYPES.iter().find(|entry| entry.1 == oid).map(|entry| entry.0),
        }
    }

    /// The type of the elements of the array type that has this OID.
    pub fn of_array_oid(oid: u32) -> Option<Self> {
        let listed = TYPES.iter().find(|entry| entry.2 == oid).map(|entry| entry.0);
        listed.or((oid == VARCHAR_ARRAY_OID).then_some(Text))
    }

    /// The type that PostgreSQL knows by this name, given in lower case and without a size.
    pub fn called(name: &str) -> Option<Self> {
        match name {
            "int" => Some(Int4),
            "decimal" | "dec" => Some(Numeric),
            "float" => Some(Float8),
            "varchar" | "character varying" | "char varying" => Some(Text),
            _ => TYPES.iter().find(|it| it.4 == name || it.5 == name).map(|entry| entry.0),
        }
    }

    /// The type that SQLite's own kind of value stands for.
    pub fn of_value(value: ValueRef) -> Option<Self> {
        match value {
            ValueRef::Null => None,
            ValueRef::Integer(_) => Some(Int8),
            ValueRef::Real(_) => Some(Float8),
            ValueRef::Text(_) => Some(Text),
            ValueRef::Blob(_) => Some(Bytes),
        }
    }

    pub fn is_integer(self) -> bool {
        (Int2..=Int8).contains(&self)
    }

    pub fn is_float(self) -> bool {
        matches!(self, Float4 | Float8)
    }

    pub fn is_number(self) -> bool {
        (Int2..=Float8).contains(&self)
    }

    /// A date or a timestamp.
    pub fn is_time(self) -> bool {
        (Date..=Timestamptz).contains(&self)
    }

    /// Whether a new column of this type is held to one stored form.
    pub fn has_one_form(self) -> bool {
        self.is_time() || matches!(self, Bool | Uuid)
    }

    pub fn is_json(self) -> bool {
        matches!(self, Json | Jsonb)
    }
}
