//! Lets plans treat `meshrow_members` like any table, although its changes are not commits.

use std::collections::BTreeSet;

use meshrow_core::rows::{TableId, Value};
use meshrow_schema::{Catalog, Column, KeyPart, Table};
use meshrow_store::{MEMBERS_TABLE, MemberRow};

/// No replicated table reaches it.
pub const MEMBERS: TableId = TableId::MAX;
const COLUMNS: [(&str, &str); 8] = [
    ("name", "TEXT"),
    ("region", "TEXT"),
    ("address", "TEXT"),
    ("id", "TEXT"),
    ("voter", "BOOLEAN"),
    ("alive", "BOOLEAN"),
    ("self", "BOOLEAN"),
    ("rtt_ms", "INTEGER"),
];
/// The name comes first because joins go by it. It is not unique by itself.
const KEY: [u32; 2] = [0, 3];

/// Adds the table, unless one of the user's hides it.
pub fn add_to(catalog: &mut Catalog) {
    if catalog.has_name(MEMBERS_TABLE) {
        return;
    }
    let column = |(id, (name, declared_type)): (u32, (&str, &str))| Column {
        id,
        name: name.into(),
        declared_type: declared_type.into(),
        not_null: !["alive", "rtt_ms"].contains(&name),
        default: None,
        first_default: None,
        generated: None,
    };
    let part = |column| KeyPart { column, collation: "BINARY".into(), descending: false };
    catalog.tables.push(Table {
        id: MEMBERS,
        name: MEMBERS_TABLE.into(),
        columns: (0..).zip(COLUMNS).map(column).collect(),
        key: KEY.map(part).into(),
        strict: false,
        sql: String::new(),
        next_column_id: COLUMNS.len() as u32,
    });
}

/// The keys of the rows that differ.
pub fn changed(old: &[MemberRow], new: &[MemberRow]) -> Vec<[Value; 2]> {
    let (old, new) = (BTreeSet::from_iter(old), BTreeSet::from_iter(new));
    let key = |row: &&MemberRow| [&row.name, &row.id].map(|text| Value::Text(text.clone().into()));
    old.symmetric_difference(&new).map(key).collect()
}
