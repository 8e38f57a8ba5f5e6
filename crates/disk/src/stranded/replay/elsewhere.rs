//! Several nodes may list one stranded transaction. Once one has replayed it, no other may replay it
//! again, or say that it was discarded.
//!
//! Each node tells those that ask what it has replayed. The fleet's list of recent idempotency keys
//! shows it too, even if that node has left or runs 0.4.0.

use std::collections::HashSet;

use meshrow_core::ids::HlcTimestamp;
use meshrow_model::ApiError;

use crate::Error;
use crate::client::replies::Key;
use crate::client::replies::used::UsedKeys;
use crate::stranded::{Fate, Stranded, columns, open, path, plain};
use crate::threads::shared::Shared;

const SCHEMA: &str = "CREATE TABLE IF NOT EXISTS replayed (
    time INTEGER, origin INTEGER, PRIMARY KEY (time, origin)) WITHOUT ROWID";
/// What was read from a damaged file does not stand for another node's sound copy.
const NOTE_REPLAYED: &str = "
    INSERT OR IGNORE INTO replayed SELECT ?1, ?2
    WHERE EXISTS (SELECT 1 FROM whole WHERE time = ?1 AND origin = ?2) OR NOT EXISTS (
        SELECT 1 FROM basis_of JOIN basis_texts ON checksum = basis
        WHERE time = ?1 AND origin = ?2 AND json_valid(text) AND text ->> 'is_unproven')";

impl Stranded<'_> {
    /// Those of these transactions that this node has replayed.
    pub fn replayed_here(
        shared: &Shared,
        stamps: &[HlcTimestamp],
    ) -> Result<Vec<HlcTimestamp>, Error> {
        let (_turn, mut replayed) = (shared.stranded.lock(), Vec::new());
        if path(shared).exists() {
            let conn = open(&path(shared))?;
            conn.execute_batch(SCHEMA).map_err(plain)?;
            let sql = "SELECT 1 FROM replayed WHERE time = ? AND origin = ?";
            let mut select = conn.prepare(sql).map_err(plain)?;
            for stamp in stamps {
                replayed.extend(select.exists(columns(*stamp)).map_err(plain)?.then_some(stamp));
            }
        }
        Ok(replayed)
    }

    pub(in crate::stranded) fn forget_replayed(
        &self,
        stamps: &[HlcTimestamp],
    ) -> rusqlite::Result<()> {
        let txn = self.conn.unchecked_transaction()?;
        txn.execute_batch(SCHEMA)?;
        for stamp in stamps {
            txn.prepare_cached(NOTE_REPLAYED)?.execute(columns(*stamp))?;
        }
        txn.commit()?;
        self.forget(stamps, Fate::Replayed)
    }

    /// Takes off the list what other nodes have replayed. They have `told` of these, and this node
    /// holds those replays.
    pub fn follow_replays(&self, told: &[HlcTimestamp]) -> Result<(), ApiError> {
        let keys = self.shared.on_writer(|writer| UsedKeys::of(writer.replica.db.connection()))?;
        let (tags, told) = (keys.tags(), HashSet::<_>::from_iter(told));
        let (own, mut replayed) = (HashSet::<_>::from_iter(self.already_replayed()?), Vec::new());
        for stamp in self.stamps()?.into_iter().filter(|it| !own.contains(it)) {
            if told.contains(&stamp) || tags.contains(&Key::of_replay(stamp)?.tag()) {
                replayed.push(stamp);
            }
        }
        if !replayed.is_empty() {
            tracing::info!("another node has replayed {} stranded transactions", replayed.len());
        }
        self.note_replayed(&replayed)?;
        Ok(self.forget_replayed(&replayed).map_err(plain)?)
    }
}
