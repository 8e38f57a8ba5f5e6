//! Stores each stranded transaction's [`Basis`] in `stranded.db`.
//!
//! It has tables of its own, because 0.2.0 cannot insert effects if their table has an extra
//! column. After a downgrade, an earlier release may delete and add effects. So the only keys are
//! stamps and checksums.

use std::collections::HashMap;

use rusqlite::Connection;
use xxhash_rust::xxh3::xxh3_64;

use super::{Basis, plain};
use crate::Error;

/// By checksum. A transaction whose basis is not among them is of another fleet.
pub type Bases = HashMap<i64, Basis>;

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS basis_texts (checksum INTEGER PRIMARY KEY, text TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS basis_of (
        time INTEGER, origin INTEGER, basis INTEGER NOT NULL, PRIMARY KEY (time, origin)) WITHOUT ROWID";
/// Gives a transaction its basis.
pub const ASSIGN: &str = "REPLACE INTO basis_of VALUES (?, ?, ?)";
pub const FORGET_UNUSED: &str = "
    DELETE FROM basis_of AS it
    WHERE NOT EXISTS (SELECT 1 FROM effects WHERE time = it.time AND origin = it.origin);
    DELETE FROM basis_texts WHERE checksum NOT IN (SELECT basis FROM basis_of)";

/// Creates the tables, and moves into them what the third release kept in a column of the effects.
pub fn prepare(conn: &mut Connection) -> rusqlite::Result<()> {
    conn.execute_batch(SCHEMA)?;
    if !conn.column_exists(None, "effects", "basis")? {
        return Ok(());
    }
    let txn = conn.transaction()?;
    for row in txn.prepare("SELECT id, basis FROM bases")?.query_map([], |row| row.try_into())? {
        let (id, text): (i64, String) = row?;
        txn.execute("UPDATE effects SET basis = ? WHERE basis = ?", [add_text(&txn, &text)?, id])?;
    }
    // If the node went back to that release for a while, it only inferred what is known here.
    txn.execute_batch(
        "INSERT OR IGNORE INTO basis_of
         SELECT time, origin, min(basis) FROM effects
         GROUP BY 1, 2 HAVING count(basis) = count(*) AND min(basis) = max(basis);
         INSERT OR IGNORE INTO basis_of SELECT time, origin, 0 FROM effects WHERE basis = 0;
         ALTER TABLE effects DROP COLUMN basis;
         DROP TABLE bases",
    )?;
    txn.commit()
}

/// Gives its checksum.
pub fn add(conn: &Connection, basis: &Basis) -> Result<i64, Error> {
    add_text(conn, &serde_json::to_string(basis).map_err(std::io::Error::from)?).map_err(plain)
}

fn add_text(conn: &Connection, text: &str) -> rusqlite::Result<i64> {
    let checksum = xxh3_64(text.as_bytes()).cast_signed();
    conn.execute("REPLACE INTO basis_texts VALUES (?, ?)", (checksum, text)).map(|_| checksum)
}

/// Those that can be read.
pub fn load(conn: &Connection) -> rusqlite::Result<Bases> {
    let mut bases = Bases::new();
    for row in conn.prepare("SELECT * FROM basis_texts")?.query_map([], |row| row.try_into())? {
        let (checksum, text): (i64, String) = row?;
        bases.extend(serde_json::from_str(&text).ok().map(|basis| (checksum, basis)));
    }
    Ok(bases)
}
