//! Tells asyncpg what an array type holds, which it asks before it sends such a parameter.
//!
//! Its query also covers domains, ranges and records, in SQL that the catalog cannot run. There are
//! none of those here, so a simpler query gives the same rows.

use meshrow_schema::lexer::{Token, starts_with};

use crate::parameter::Parameter;
use crate::types::{Field, Type};

const OID_ARRAY_OID: u32 = 1028;

/// The OIDs that are asked about.
pub(crate) const PARAMETER: Parameter = Parameter::List(Type::Int4, OID_ARRAY_OID);

/// Names, values and types. The driver reads a `"char"` as bytes.
const COLUMNS: &[(&str, &str, Type)] = &[
    ("oid", "oid", Type::Int8),
    ("ns", "'pg_catalog'", Type::Text),
    ("name", "typname", Type::Text),
    ("kind", "CAST(typtype AS BLOB)", Type::Bytes),
    ("basetype", "NULL", Type::Int8),
    ("elemtype", "typelem", Type::Int8),
    ("elemdelim", "iif(typelem, CAST(typdelim AS BLOB), NULL)", Type::Bytes),
    ("range_subtype", "NULL", Type::Int8),
    ("attrtypoids", "NULL", Type::Text),
    ("attrnames", "NULL", Type::Text),
    ("depth", "depth", Type::Int8),
    ("basetype_name", "NULL", Type::Text),
    ("elemtype_name", "coalesce(format_type(typelem), '-')", Type::Text),
    ("range_subtype_name", "NULL", Type::Text),
];

pub(crate) fn is_asked_by(tokens: &[Token]) -> bool {
    starts_with(tokens, &["WITH", "RECURSIVE", "typeinfo_tree"])
}

/// It gives the types that are asked about, after those of their elements.
pub(crate) fn query() -> (String, Vec<Field>) {
    let value = |(name, sql, _): &(&str, &str, Type)| format!("{sql} AS {name}");
    let values = COLUMNS.iter().map(value).collect::<Vec<_>>().join(", ");
    let sql = format!(
        "WITH known AS (
            SELECT oid, typname, typtype, typdelim, 0 AS typelem FROM pg_type UNION ALL
            SELECT pg_array_of(oid), '_' || typname, typtype, typdelim, oid FROM pg_type
            WHERE typname <> 'varchar'),
        asked AS (SELECT * FROM known WHERE oid IN (SELECT 0 + value FROM json_each(?1)))
        SELECT {values} FROM (
            SELECT *, 1 AS depth FROM known WHERE oid IN (SELECT typelem FROM asked) UNION ALL
            SELECT *, 0 FROM asked)
        ORDER BY depth DESC"
    );
    let field =
        |&(name, _, kind): &(&str, &str, Type)| Field { name: name.into(), kind: Some(kind) };
    (sql, COLUMNS.iter().map(field).collect())
}
