//! Format 2 kept spilled versions in one table, with a row for each key.

use meshrow_core::ids::Micros;
use rusqlite::Connection;

use super::blocks::{self, is_expired};
use super::damaged;
use super::spilled::Spilled;
use crate::rows::prepared::Prepared;
use crate::{Result, file};

/// Makes a run of that table, in the open transaction.
pub(crate) fn from_format_2(conn: &Connection) -> Result<()> {
    conn.execute_batch(blocks::SCHEMA)?;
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
