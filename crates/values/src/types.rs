//! The PostgreSQL types that are supported.

use meshrow_model::ValueRef;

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
    Oid,
    RegClass,
    RegType,
    RegNamespace,
    /// The catalog's `"char"`, of one byte.
    Char,
    Name,
    Text,
    Bytes,
    Json,
    Jsonb,
    Uuid,
    Date,
    Timestamp,
    Timestamptz,
    Interval,
    Time,
    Inet,
    Cidr,
    MacAddress,
    /// The catalog's arrays that count from 0, and are printed with spaces.
    Int2Vector,
    OidVector,
    /// Of a type that has an [`array`](Self::array).
    Array(&'static Type),
}

use Type::*;

/// Each type with its OID, its array's OID, its size, its name in the catalog and its name in SQL.
static TYPES: [(Type, u32, u32, i16, &str, &str); 28] = [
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
    (Time, 1083, 1183, 8, "time", "time without time zone"),
    (Inet, 869, 1041, -1, "inet", "inet"),
    (Cidr, 650, 651, -1, "cidr", "cidr"),
    (MacAddress, 829, 1040, 6, "macaddr", "macaddr"),
    (Oid, 26, 1028, 4, "oid", "oid"),
    (RegClass, 2205, 2210, 4, "regclass", "regclass"),
    (RegType, 2206, 2211, 4, "regtype", "regtype"),
    (RegNamespace, 4089, 4090, 4, "regnamespace", "regnamespace"),
    (Char, 18, 1002, 1, "char", "\"char\""),
    (Name, 19, 1003, 64, "name", "name"),
    (Int2Vector, 22, 1006, -1, "int2vector", "int2vector"),
    (OidVector, 30, 1013, -1, "oidvector", "oidvector"),
];
/// This many of those are types on every interface. The others exist only on the PostgreSQL port.
const COMMON: usize = 16;
/// `character` and `character varying`.
const OTHER_TEXT_OIDS: [u32; 2] = [1042, 1043];
const VARCHAR_ARRAY_OID: u32 = 1015;

impl Type {
    /// Every type that has an OID of its own, but for the arrays.
    pub fn all() -> impl Iterator<Item = Self> {
        TYPES.iter().map(|entry| entry.0)
    }

    /// For an array, that of its elements.
    fn entry(self) -> &'static (Type, u32, u32, i16, &'static str, &'static str) {
        let sent = match self {
            WideInt4 => Int8,
            Array(&element) => element,
            other => other,
        };
        TYPES.iter().find(|entry| entry.0 == sent).expect("every type is listed")
    }

    pub fn oid(self) -> u32 {
        if let Array(_) = self { self.entry().2 } else { self.entry().1 }
    }

    pub fn array_oid(self) -> u32 {
        self.entry().2
    }

    /// In bytes, or -1 if it varies.
    pub fn size(self) -> i16 {
        if let Array(_) = self { -1 } else { self.entry().3 }
    }

    /// Such as `int8`.
    pub fn short_name(self) -> &'static str {
        self.entry().4
    }

    /// Such as `bigint`.
    pub fn name(self) -> &'static str {
        if let Array(_) = self { "array" } else { self.entry().5 }
    }

    pub fn of_oid(oid: u32) -> Option<Self> {
        match oid {
            _ if let Some(element) = Self::of_array_oid(oid) => element.array(),
            _ if OTHER_TEXT_OIDS.contains(&oid) => Some(Text),
            _ => TYPES.iter().find(|entry| entry.1 == oid).map(|entry| entry.0),
        }
    }

    /// The type of the elements of the array type that has this OID.
    pub fn of_array_oid(oid: u32) -> Option<Self> {
        let listed = TYPES.iter().find(|entry| entry.2 == oid).map(|entry| entry.0);
        listed.or((oid == VARCHAR_ARRAY_OID).then_some(Text))
    }

    /// An array is held as one text, so it has no element whose text depends on who reads it.
    pub fn array(self) -> Option<Self> {
        let is_held = self != Timestamptz && !self.is_reference() && !self.is_opaque();
        is_held.then(|| Array(&self.entry().0))
    }

    pub fn element(self) -> Option<Self> {
        match self {
            Array(&element) => Some(element),
            Int2Vector => Some(Int2),
            OidVector => Some(Oid),
            _ => None,
        }
    }

    /// Like [`called`](Self::called), with the types of the PostgreSQL port. An array's name ends with ` []`.
    pub fn called_on_port(name: &str) -> Option<Self> {
        if name.ends_with(" []") {
            return Self::called_on_port(name.trim_end_matches(" []"))?.array();
        }
        let own = || TYPES[COMMON..].iter().find(|it| it.5 == name || it.4 == name && it.0 != Char);
        Self::called(name).or_else(|| own().map(|entry| entry.0))
    }

    /// The type that every interface knows by this name, given in lower case and without a size.
    pub fn called(name: &str) -> Option<Self> {
        match name {
            "int" => Some(Int4),
            "decimal" | "dec" => Some(Numeric),
            "float" => Some(Float8),
            "varchar" | "character varying" | "char varying" => Some(Text),
            _ => {
                TYPES[..COMMON].iter().find(|it| it.4 == name || it.5 == name).map(|entry| entry.0)
            }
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

    pub fn is_text(self) -> bool {
        (Char..=Text).contains(&self)
    }

    pub fn is_oid(self) -> bool {
        (Oid..=RegNamespace).contains(&self)
    }

    /// An OID that is written and shown as the name of what has it.
    pub fn is_reference(self) -> bool {
        self.is_oid() && self != Oid
    }

    /// A time of day, an address or an array, few of whose operators are supported.
    pub fn is_opaque(self) -> bool {
        self >= Time
    }

    pub fn is_json(self) -> bool {
        matches!(self, Json | Jsonb)
    }
}
