//! The members whose files this node has salvaged. Their writes are in its list, so a replay need not
//! wait for them, even once their folders in `set-aside/` are gone.

use std::path::Path;

use meshrow_core::ids::MemberId;

use super::{FILE, open, plain};
use crate::Error;

const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS salvaged (member INTEGER PRIMARY KEY)";

pub fn note(dir: &Path, member: MemberId) -> Result<(), Error> {
    if dir.join(FILE).exists() {
        let conn = open(&dir.join(FILE))?;
        conn.execute_batch(SCHEMA).map_err(plain)?;
        conn.execute("REPLACE INTO salvaged VALUES (?)", [member.0.cast_signed()])
            .map_err(plain)?;
    }
    Ok(())
}

pub fn members(dir: &Path) -> Result<Vec<MemberId>, Error> {
    if !dir.join(FILE).exists() {
        return Ok(Vec::new());
    }
    let conn = open(&dir.join(FILE))?;
    conn.execute_batch(SCHEMA).map_err(plain)?;
    let mut select = conn.prepare("SELECT member FROM salvaged").map_err(plain)?;
    let members = select.query_map([], |row| row.get(0).map(i64::cast_unsigned).map(MemberId));
    members.and_then(Iterator::collect).map_err(plain)
}
