//! Opens the versions of the file's older formats.

use meshrow_core::ids::Micros;
use rusqlite::Connection;

use super::blocks::is_expired;
use super::damaged;
use super::spilled::Spilled;
use crate::file::FORMAT;
use crate::rows::prepared::Prepared;
use crate::{Result, file};

/// Brings a file of an older format up to date, in one transaction.
pub fn upgrade(conn: &Connection) -> Result<()> {
    let format = conn.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))?;
    if format == FORMAT {
        return Ok(());
    }
    conn.execute_batch("BEGIN IMMEDIATE")?;
    if format == 2 {
        from_format_2(conn)?;
    }
    // Versions of format 3 are read as they are.
    Ok(conn.execute_batch(&format!("PRAGMA user_version = {FORMAT}; COMMIT"))?)
}

/// Format 2 kept spilled versions in one table, with a row for each key. This makes a run of them.
fn from_format_2(conn: &Connection) -> Result<()> {
    conn.execute_batch(file::RUNS_TABLE)?;
    let summary = file::read_meta(conn, "spilled")?.map(|bytes| postcard::from_bytes(&bytes));
    let [_entries, _tombstones, _newest, expired, _swept]: [Micros; 5] =
        summary.transpose().map_err(|_| damaged())?.unwrap_or_default();
    let mut spilled = Spilled::open(conn)?;
    let mut select = Prepared::new(conn, "SELECT * FROM _meshrow_spilled ORDER BY key")?;
    let mut rows = select.run([])?;
    while rows.step()? {
        let [key, versions] = [0, 1].map(|column| rows.get(column).identity().2);
        if !is_expired(versions, expired) {
            spilled.add(key, versions)?;
        }
    }
    drop(rows);
    spilled.close_run()?;
    Ok(conn.execute_batch(
        "DROP TABLE _meshrow_spilled; DELETE FROM _meshrow_meta WHERE key = 'spilled'",
    )?)
}
