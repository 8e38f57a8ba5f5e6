//! Several nodes may list one stranded transaction. Once one has replayed it, no other may replay it
//! again, or say that it was discarded.
//!
//! Each node tells those that ask what it has replayed. The log shows it too, even if that node has left
//! or runs 0.4.0. A replay can itself be lost or stranded, so it counts only on a node that holds it.

use std::collections::{HashMap, HashSet};

use meshrow_core::control::Span;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_model::ApiError;
use rusqlite::OptionalExtension;

use super::seen::transactions;
use crate::Error;
use crate::client::replies::Key;
use crate::stranded::{Fate, Stranded, columns, open, path, plain, stamp_of};
use crate::threads::shared::Shared;

/// The stamps of a stranded transaction and of its replay.
pub(super) type Replayed = (HlcTimestamp, HlcTimestamp);

const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS replays (
    time INTEGER, origin INTEGER, replay_time INTEGER NOT NULL, replay_origin INTEGER NOT NULL,
    PRIMARY KEY (time, origin)) WITHOUT ROWID";
/// The empty transactions that let retries succeed, by the replay that each depends on.
const NOTES: &str = "CREATE TABLE IF NOT EXISTS notes (
    replay_time INTEGER, replay_origin INTEGER, time INTEGER, origin INTEGER,
    PRIMARY KEY (replay_time, replay_origin, time, origin)) WITHOUT ROWID";
/// What was read from a damaged file does not stand for another node's sound copy.
const IS_SOUND: &str = "
    EXISTS (SELECT 1 FROM whole WHERE time = ?1 AND origin = ?2) OR NOT EXISTS (
        SELECT 1 FROM basis_of JOIN basis_texts ON checksum = basis
        WHERE time = ?1 AND origin = ?2 AND json_valid(text) AND text ->> 'is_unproven')";

/// The stamps, by the tags that their replays carry.
fn by_tag(stamps: &[HlcTimestamp]) -> Result<HashMap<u64, HlcTimestamp>, ApiError> {
    stamps.iter().map(|it| Ok((Key::of_replay(*it)?.tag(), *it))).collect()
}

impl Stranded<'_> {
    /// Those of these transactions that this node has replayed, if it still holds the replays.
    pub fn replayed_here(shared: &Shared, stamps: &[HlcTimestamp]) -> Result<Vec<Replayed>, Error> {
        let (_turn, mut replayed) = (shared.stranded.lock(), Vec::new());
        if path(shared).exists() {
            let fleet = shared.committed.lock().fleet_state.clone();
            let conn = open(&path(shared))?;
            conn.execute_batch(SCHEMA).map_err(plain)?;
            let sql =
                "SELECT replay_time, replay_origin FROM replays WHERE time = ? AND origin = ?";
            let mut select = conn.prepare(sql).map_err(plain)?;
            let mut replay_of =
                |stamp| select.query_row(columns(stamp), stamp_of).optional().map_err(plain);
            for &stamp in stamps {
                let (mut replay, mut lost) = (replay_of(stamp)?, HashSet::new());
                // A replay that was stranded may have been replayed in its turn.
                while let Some(it) = replay.take_if(|it| !fleet.has_record_of(*it))
                    && lost.insert(it)
                {
                    replay = replay_of(it)?;
                }
                replayed.extend(replay.map(|it| (stamp, it)));
            }
        }
        Ok(replayed)
    }

    /// What a replay of these `joined` transactions stands for. It may lack some up to the time `given_up`.
    pub(super) fn spans_of(
        &self,
        joined: &[HlcTimestamp],
        given_up: Micros,
    ) -> Result<Vec<Span>, Error> {
        let mut is_sound =
            self.conn.prepare(&format!("SELECT 1 WHERE {IS_SOUND}")).map_err(plain)?;
        let mut spans = Span::around(&joined[joined.partition_point(|it| it.time <= given_up)..]);
        for &stamp in joined {
            if !is_sound.exists(columns(stamp)).map_err(plain)? {
                spans.retain(|span| span.origin != stamp.origin);
            }
        }
        Ok(spans)
    }

    /// The transactions that have left the list as replayed, by the tags of their replays.
    pub(super) fn replayed_by_tag(&self) -> Result<HashMap<u64, HlcTimestamp>, ApiError> {
        self.conn.execute_batch(SCHEMA).map_err(plain)?;
        let mut select = self.conn.prepare("SELECT time, origin FROM replays").map_err(plain)?;
        let stamps: rusqlite::Result<Vec<_>> =
            select.query_map([], stamp_of).and_then(Iterator::collect);
        by_tag(&stamps.map_err(plain)?)
    }

    /// Each is the stamp of a note, and of the replay that it tells of.
    pub(super) fn keep_notes(&self, notes: &[Replayed]) -> rusqlite::Result<()> {
        let txn = self.conn.unchecked_transaction()?;
        txn.execute_batch(NOTES)?;
        for (note, replay) in notes.iter().map(|it| (columns(it.0), columns(it.1))) {
            txn.prepare_cached("REPLACE INTO notes VALUES (?, ?, ?, ?)")?
                .execute([replay.0, replay.1, note.0, note.1])?;
        }
        txn.commit()
    }

    /// Each comes with the stamp of its replay, unless that is lost. One that was itself a replay took
    /// its notes along when it was stranded, so those are made again.
    pub(in crate::stranded) fn forget_replayed(
        &self,
        replayed: &[(HlcTimestamp, Option<HlcTimestamp>)],
    ) -> Result<(), ApiError> {
        self.conn.execute_batch(NOTES).map_err(plain)?;
        let sql = "SELECT time, origin FROM notes WHERE replay_time = ? AND replay_origin = ?";
        let (mut select, mut notes) = (self.conn.prepare(sql).map_err(plain)?, Vec::new());
        for (stamp, replay) in replayed.iter().filter_map(|it| Some((it.0, it.1?))) {
            for note in select.query_map(columns(stamp), stamp_of).map_err(plain)? {
                notes.push((note.map_err(plain)?, replay));
            }
        }
        self.note_replayed(&notes)?;
        Ok(self.unlist_replayed(replayed).map_err(plain)?)
    }

    fn unlist_replayed(
        &self,
        replayed: &[(HlcTimestamp, Option<HlcTimestamp>)],
    ) -> rusqlite::Result<()> {
        let txn = self.conn.unchecked_transaction()?;
        txn.execute_batch(SCHEMA)?;
        let note = format!("REPLACE INTO replays SELECT ?1, ?2, ?3, ?4 WHERE {IS_SOUND}");
        for &(stamp, replay) in replayed {
            if let (stamp, Some(replay)) = (columns(stamp), replay.map(columns)) {
                txn.prepare_cached(&note)?.execute([stamp.0, stamp.1, replay.0, replay.1])?;
            }
        }
        txn.commit()?;
        self.forget(&Vec::from_iter(replayed.iter().map(|it| it.0)), Fate::Replayed)
    }

    /// Takes off the list what other nodes have replayed, as they have `told` or the log shows.
    pub fn follow_replays(&self, told: &[Replayed]) -> Result<(), ApiError> {
        let (log, fleet) = self.shared.on_writer(|writer| {
            Ok((writer.replica.log.reader().clone(), writer.replica.fleet_state.clone()))
        })?;
        let (own, mut stamps) =
            (HashMap::<_, _>::from_iter(self.already_replayed()?), self.stamps()?);
        stamps.retain(|it| !own.contains_key(it));
        let tags = by_tag(&stamps)?;
        let mut logged = Vec::new();
        for txn in transactions(&log) {
            logged.extend(txn.tag().and_then(|tag| tags.get(&tag)).map(|it| (*it, txn.stamp())));
            for Span { origin, first, last } in txn.replayed() {
                let joined = stamps
                    .iter()
                    .filter(|it| it.origin == origin && (first..=last).contains(&it.time));
                logged.extend(joined.map(|it| (*it, txn.stamp())));
            }
        }
        let held = logged.iter().chain(told).copied().filter(|it| fleet.has_record_of(it.1));
        let held = HashMap::<_, _>::from_iter(held);
        let replayed = Vec::from_iter(stamps.iter().filter_map(|it| Some((*it, *held.get(it)?))));
        if !replayed.is_empty() {
            tracing::info!("another node has replayed {} stranded transactions", replayed.len());
        }
        self.note_replayed(&replayed)?;
        let replayed = Vec::from_iter(replayed.iter().map(|it| (it.0, Some(it.1))));
        self.forget_replayed(&replayed)
    }
}
