//! Finds the stranded writes whose keys their nodes may run again.
//!
//! A node that boots from an old image lacks the keys of the writes that it lost. Once a seal has left
//! those out, it takes a retry for a new write. So only force replays them: the retry may come before the
//! replay or after it.
//!
//! A start that the fleet has kept lacks every stranded write. So it is an old image's if it is later than
//! the write's run, and is not of the disk that lists the write.

use std::collections::HashMap;
use std::path::Path;

use meshrow_core::control::Control;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use meshrow_core::txn::Txn;
use rusqlite::{Connection, OptionalExtension};

use super::{FILE, columns, open, plain};

/// A run `began` at its start, or at the last of this disk's own that have followed it.
pub const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS runs (
        origin INTEGER PRIMARY KEY, member INTEGER NOT NULL, began INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS keyless (
        time INTEGER, origin INTEGER, PRIMARY KEY (time, origin)) WITHOUT ROWID";
pub const MAY_BE_RETRIED: &str = "its node has since started from an older disk, which lacked its \
    Idempotency-Key, so a retry may have run it again: look for that before you use --force";

/// What is learnt of stranded writes while they are kept.
#[derive(Default)]
pub struct Findings {
    runs: HashMap<OriginId, (MemberId, Micros)>,
    keyless: Vec<HlcTimestamp>,
}

impl Findings {
    pub fn note_runs(&mut self, state: &FleetState) {
        self.runs.extend(state.origins().iter().map(|(id, it)| (*id, (it.member, it.started))));
    }

    pub fn note_stranded(&mut self, txn: &Txn) {
        match txn.control() {
            Some(Control::Start { member, .. }) => {
                self.runs.insert(txn.id().origin, (*member, txn.stamp().time));
            }
            None if txn.tag().is_none() => self.keyless.push(txn.stamp()),
            _ => {}
        }
    }

    pub fn save(&self, conn: &Connection) -> rusqlite::Result<()> {
        let mut add_run = conn.prepare("INSERT OR IGNORE INTO runs VALUES (?, ?, ?)")?;
        for (origin, (member, began)) in &self.runs {
            add_run.execute([origin.0, member.0, *began].map(u64::cast_signed))?;
        }
        let mut add_keyless = conn.prepare("REPLACE INTO keyless VALUES (?, ?)")?;
        self.keyless.iter().try_for_each(|it| add_keyless.execute(columns(*it)).map(drop))
    }
}

/// Takes a start of the disk whose `data.db` is at this path, which `fleet` is about to apply. That disk has
/// the keys of its own stranded writes, so its start does not count, unless another has come since them.
pub fn note_own_start(db_path: &Path, start: &Txn, fleet: &FleetState) {
    let (path, Some(Control::Start { member, .. })) =
        (db_path.with_file_name(FILE), start.control())
    else {
        return;
    };
    let pass = |conn: Connection, member: MemberId| {
        let sql = "UPDATE runs SET began = max(began, ?3) WHERE member = ?1 AND began >= ?2";
        let values = [member.0, fleet.last_start_of(member), start.stamp().time];
        conn.execute(sql, values.map(u64::cast_signed)).map_err(plain)
    };
    for member in fleet.moved_from(*member).into_iter().chain([*member]).filter(|_| path.exists()) {
        // At worst those writes need force.
        if let Err(error) = open(&path).and_then(|conn| pass(conn, member)) {
            tracing::warn!("{error}");
        }
    }
}

/// A write that was read from the tables counts as keyed, since they do not say.
pub fn may_be_retried(
    conn: &Connection,
    write: HlcTimestamp,
    fleet: &FleetState,
) -> rusqlite::Result<bool> {
    let sql = "SELECT member, began FROM runs WHERE origin = ?2
               AND NOT EXISTS (SELECT 1 FROM keyless WHERE time = ?1 AND origin = ?2)";
    let run = conn.prepare_cached(sql)?.query_row(columns(write), |row| row.try_into());
    Ok(run.optional()?.is_some_and(|(member, began): (i64, i64)| {
        fleet.last_start_of(MemberId(member.cast_unsigned())) > began.cast_unsigned()
    }))
}
