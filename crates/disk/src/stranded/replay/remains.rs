//! The changes from a damaged file that the fleet's tables refuse, or that another damaged copy
//! contradicts. They stay in the list, while the rest is replayed.

use std::collections::HashMap;

use meshrow_core::ids::HlcTimestamp;
use rusqlite::Connection;

use crate::stranded::columns;

/// `refused` has the rows of `effects` that the latest replay left out. It is written before that is
/// submitted, so that no crash drops them with the rest.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS refused (time INTEGER, origin INTEGER, effect INTEGER PRIMARY KEY);
    CREATE INDEX IF NOT EXISTS refused_by_stamp ON refused (time, origin)";

/// Why each row is left out, by a hash of its key in today's schema.
pub type Refusals = HashMap<u64, String>;

/// One effect that a replay leaves out.
pub struct Left {
    pub written: HlcTimestamp,
    pub rowid: i64,
    pub reason: String,
}

pub fn note(conn: &Connection, left: &[Left]) -> rusqlite::Result<()> {
    let txn = conn.unchecked_transaction()?;
    txn.execute_batch("DELETE FROM refused")?;
    for it in left {
        let (time, origin) = columns(it.written);
        txn.prepare_cached("REPLACE INTO refused VALUES (?, ?, ?)")?
            .execute([time, origin, it.rowid])?;
    }
    txn.commit()
}

/// Drops a write's effects. If it `was_replayed`, those that were left out stay.
pub fn forget(conn: &Connection, write: HlcTimestamp, was_replayed: bool) -> rusqlite::Result<()> {
    let (time, origin) = columns(write);
    let sql = "DELETE FROM effects WHERE time = ? AND origin = ?
               AND NOT (? AND rowid IN (SELECT effect FROM refused))";
    conn.prepare_cached(sql)?.execute((time, origin, was_replayed))?;
    let sql = "DELETE FROM refused WHERE time = ? AND origin = ?";
    conn.prepare_cached(sql)?.execute((time, origin)).map(drop)
}
