//! The keys under which 0.5.0 and earlier replayed stranded writes.

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_store::Database;

use super::{Key, REPLAY_PREFIX, decode};
use crate::Error;

/// What the replay of that write carries.
pub fn tag_of_replay(write: HlcTimestamp) -> u64 {
    Key::marker(format!("{REPLAY_PREFIX}{write}")).tag()
}

/// Whether the node has the key of a replay of that write, which the fleet has kept. A key for a whole list
/// ends `until-LAST-STAMP-AFTER`. It stands for the writes between those two times that were not listed.
pub fn is_replayed(
    write: HlcTimestamp,
    is_unlisted: bool,
    db: &Database,
    fleet: &FleetState,
) -> Result<bool, Error> {
    let sql = "SELECT note FROM _meshrow_replies WHERE key = ?1 || ?2 UNION ALL
               SELECT note FROM _meshrow_replies
               WHERE ?4 AND key > ?1 || 'until-' || ?3 AND key < ?1 || 'until-g' AND substr(key, -16) < ?3";
    let mut find = db.connection().prepare_cached(sql)?;
    let names = (REPLAY_PREFIX, write.to_string(), format!("{:016x}", write.time), is_unlisted);
    for note in
        find.query_map(names, |row| row.get::<_, Vec<u8>>(0))?.collect::<Result<Vec<_>, _>>()?
    {
        // One whose reply was lost has no stamp.
        let Ok((note, _)) = decode(&note) else { return Ok(true) };
        let is_replayed_in_turn = || match note.token > write {
            true => is_replayed(note.token, false, db, fleet),
            false => Ok(false),
        };
        if fleet.has_record_of(note.token)
            || fleet.is_replayed(note.token)
            || is_replayed_in_turn()?
        {
            return Ok(true);
        }
    }
    Ok(false)
}
