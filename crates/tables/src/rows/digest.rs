//! Hashes of a node's contents, for finding nodes that differ.

use std::collections::BTreeMap;

use meshrow_core::rows::ValueRef;
use meshrow_model::{Digest, TableDigest};
use meshrow_schema::{Index, quote, quote_text};
use rusqlite::Connection;
use xxhash_rust::xxh3::xxh3_128;

use crate::Result;
use crate::rows::prepared::Prepared;
use crate::rows::unbuilt;

const USERS_OWN: &str = r"FROM sqlite_schema
    WHERE tbl_name NOT LIKE '\_meshrow\_%' ESCAPE '\' AND name NOT LIKE 'sqlite\_%' ESCAPE '\'";

/// Scans every user table. Call it inside a transaction to see them all at one moment.
pub fn digest(conn: &Connection) -> Result<Digest> {
    let mut list = conn.prepare(&format!("SELECT name {USERS_OWN} AND type = 'table'"))?;
    let mut tables = BTreeMap::new();
    for name in list.query_map([], |row| row.get::<_, String>(0))? {
        let name = name?;
        // Virtual columns follow from the others, and one may raise an error on some row.
        let stored = "SELECT name FROM pragma_table_xinfo(?, 'main') WHERE hidden <> 2";
        let mut stored = conn.prepare(stored)?;
        let columns = stored.query_map([&name], |row| Ok(quote(&row.get::<_, String>(0)?)))?;
        let columns = columns.collect::<Result<Vec<_>, _>>()?.join(", ");
        let table = scan(conn, &format!("SELECT {columns} FROM main.{}", quote(&name)))?;
        tables.insert(name, table);
    }
    // Each node builds a new index in its own time.
    let declared =
        |it: Index| format!("WHEN {} THEN {} ", quote_text(&it.name), quote_text(&it.sql));
    let declared: String = unbuilt::list(conn)?.into_iter().map(declared).collect();
    let sql = format!("CASE name {declared} WHEN name THEN sql END");
    let schema = scan(conn, &format!("SELECT type, name, {sql} {USERS_OWN}"))?.hash;
    Ok(Digest { schema, tables })
}

/// The sum of the rows' hashes, so that their order does not matter.
fn scan(conn: &Connection, sql: &str) -> Result<TableDigest> {
    let mut select = Prepared::new(conn, sql)?;
    let mut run = select.run([])?;
    let (mut rows, mut sum, mut row) = (0, 0u128, Vec::new());
    while run.step()? {
        row.clear();
        for index in 0..run.column_count() {
            put_cell(&mut row, run.get(index));
        }
        sum = sum.wrapping_add(xxh3_128(&row));
        rows += 1;
    }
    Ok(TableDigest { rows, hash: format!("{sum:032x}") })
}

/// Appends all that tells a value apart.
pub(crate) fn put_cell(out: &mut Vec<u8>, value: ValueRef<'_>) {
    let (kind, bits, bytes) = value.identity();
    out.push(kind);
    out.extend_from_slice(&(bits | bytes.len() as u64).to_le_bytes());
    // Copying from an empty slice's made-up address is slow on some processors.
    if !bytes.is_empty() {
        out.extend_from_slice(bytes);
    }
}
