//! Replays that 0.5.0 or earlier made, which the fleet state does not know of.
//!
//! Each had an idempotency key, and was noted in its node's `stranded.db`. A node that still lists such a
//! write looks for those traces, and tells the fleet.

use std::collections::{HashMap, HashSet};

use meshrow_core::ids::HlcTimestamp;
use meshrow_model::ApiError;
use rusqlite::OptionalExtension;

use super::seen::transactions;
use crate::Error;
use crate::client::replies::released;
use crate::stranded::{Stranded, columns, open, path, plain, stamp_of};
use crate::threads::shared::Shared;
use crate::writer::Writer;
use crate::writer::command::{FindOldReplays, Glance, Look};

/// The stamps of a stranded transaction and of its replay.
pub type Replayed = (HlcTimestamp, HlcTimestamp);

impl Stranded<'_> {
    /// Those of these transactions that this node replayed so, if it still holds the replays.
    pub fn replayed_here(shared: &Shared, stamps: &[HlcTimestamp]) -> Result<Vec<Replayed>, Error> {
        let (_turn, mut replayed) = (shared.stranded.lock(), Vec::new());
        let conn = path(shared).exists().then(|| open(&path(shared))).transpose()?;
        let sql = "SELECT replay_time, replay_origin FROM replays WHERE time = ? AND origin = ?";
        let Some(mut select) = conn.as_ref().and_then(|it| it.prepare(sql).ok()) else {
            return Ok(replayed);
        };
        let fleet = shared.committed.lock().fleet_state.clone();
        let mut replay_of = |it| select.query_row(columns(it), stamp_of).optional().map_err(plain);
        for &stamp in stamps {
            let (mut replay, mut lost) = (replay_of(stamp)?, HashSet::new());
            // A replay that was stranded may have been replayed in its turn.
            while let Some(it) =
                replay.take_if(|it| !fleet.has_record_of(*it) && !fleet.is_replayed(*it))
                && lost.insert(it)
            {
                replay = replay_of(it)?;
            }
            replayed.extend(replay.map(|it| (stamp, it)));
        }
        Ok(replayed)
    }

    /// The listed writes that were replayed so, as members have `told` or this node's log or keys show.
    pub(super) fn replayed_by_release(
        &self,
        told: &[Replayed],
    ) -> Result<Vec<HlcTimestamp>, ApiError> {
        let mut listed = self.stamps()?;
        let Glance { log, fleet_state: fleet, .. } = self.shared.ask(Look)?;
        let mut found = self.shared.ask(FindOldReplays(listed.clone()))?;
        let tags =
            HashMap::<_, _>::from_iter(listed.iter().map(|it| (released::tag_of_replay(*it), *it)));
        for txn in transactions(&log).filter(|txn| fleet.contains(txn.id())) {
            let Some(tag) = txn.tag() else { continue };
            found.extend(tags.get(&tag));
            for span in txn.replayed() {
                found.extend(listed.iter().filter(|it| span.covers(**it)));
            }
        }
        found.extend(told.iter().map(|it| it.0));
        listed.retain(|it| found.contains(it) && !fleet.is_replayed(*it));
        Ok(listed)
    }
}

/// Those of these writes whose replays have keys here.
pub fn find_by_keys(
    Writer { replica, .. }: &mut Writer,
    writes: Vec<HlcTimestamp>,
) -> Result<HashSet<HlcTimestamp>, Error> {
    let mut found = HashSet::new();
    for write in writes {
        let is_replayed = released::is_replayed(write, false, &replica.db, &replica.fleet_state)?;
        found.extend(is_replayed.then_some(write));
    }
    Ok(found)
}
