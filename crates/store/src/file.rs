//! Opening and laying out the file. `docs/formats.md` describes it.

use std::path::Path;

use rusqlite::{Connection, OptionalExtension};

use crate::checkpoint::BUSY_WAIT;
use crate::{Error, Result, versions};

/// "MROW".
const APPLICATION_ID: u32 = 0x4d52_4f57;
const FORMAT: u32 = 1;

pub(crate) const PUT_META: &str = "INSERT OR REPLACE INTO _meshrow_meta VALUES (?, ?)";

/// Opens the writer's connection, and creates the file if there is none.
pub(crate) fn open(path: &Path) -> Result<Connection> {
    let conn = Connection::open(path)?;
    conn.busy_timeout(BUSY_WAIT)?;
    let number = |pragma| conn.pragma_query_value(None, pragma, |row| row.get::<_, u32>(0));
    let (id, format, file) = (number("application_id")?, number("user_version")?, path.display());
    let fresh = number("schema_version")? == 0;
    if !fresh && id != APPLICATION_ID {
        return Err(Error::Storage(format!("{file} is a SQLite file, but not Meshrow's")));
    }
    if !fresh && format != FORMAT {
        let message = format!("{file} has format {format}, and this Meshrow reads format {FORMAT}");
        return Err(Error::Storage(message));
    }
    // A commit is not synced, because the node's log already holds all that is in it.
    conn.execute_batch(
        "PRAGMA journal_mode = WAL;
         PRAGMA synchronous = NORMAL;
         PRAGMA journal_size_limit = 67108864;
         PRAGMA cache_size = -65536;
         PRAGMA foreign_keys = OFF;",
    )?;
    if fresh {
        conn.execute_batch(&format!(
            "BEGIN;
             PRAGMA application_id = {APPLICATION_ID};
             PRAGMA user_version = {FORMAT};
             CREATE TABLE _meshrow_meta (key TEXT NOT NULL PRIMARY KEY, value BLOB NOT NULL);
             {};
             COMMIT",
            versions::SCHEMA
        ))?;
    }
    Ok(conn)
}

/// What [`Database::put_meta`](crate::Database::put_meta) stored, through any connection.
pub fn read_meta(conn: &Connection, key: &str) -> Result<Option<Vec<u8>>> {
    let mut select = conn.prepare_cached("SELECT value FROM _meshrow_meta WHERE key = ?")?;
    Ok(select.query_row([key], |row| row.get(0)).optional()?)
}
