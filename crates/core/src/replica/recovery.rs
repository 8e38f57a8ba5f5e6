//! Recovery after a stop, a crash or a power cut.
//!
//! Only the log is synced with each batch. The SQLite file records two log positions: how far its
//! tables have applied the log, and where its fleet state was saved, which may be earlier. Recovery
//! checks that the file and the log belong together ([`pair`]). It then [`replay`]s the log into
//! the tables and the fleet state, each from its own position.

use super::Position;
use crate::fleet_state::{FleetState, Verdict};
use crate::txn::Txn;

/// A replay commits after this much log, to bound the open transaction.
const REPLAY_BATCH: u64 = 4 << 20;

/// What the tables say about their log.
#[derive(Clone, Copy, Debug, Default)]
pub struct Bookmark {
    pub log_id: u64,
    /// Where the log takes over from the saved fleet state, and from the tables.
    pub saved: Position,
    pub applied: Position,
}

#[derive(Clone, Copy, Debug)]
pub struct LogExtent {
    pub id: u64,
    pub start: Position,
    pub end: Position,
    /// It has no record, and its directory has never held a fleet's data.
    pub is_unused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pairing {
    /// The log continues the tables.
    Continued,
    /// There is no log, and the tables can do without one.
    NewLog,
    /// The tables are a donor's: an empty node stopped just as its first snapshot was committed.
    Unclaimed,
}

/// Says why the files cannot be believed, if so. Tables that were never tied to a log have no bookmark.
pub fn pair(tables: Option<Bookmark>, log: Option<LogExtent>) -> Result<Pairing, &'static str> {
    let Bookmark { saved, applied, .. } = tables.unwrap_or_default();
    // Then the saved fleet state describes all that the tables hold.
    let stands_alone = applied == saved;
    match log {
        None if stands_alone => Ok(Pairing::NewLog),
        None => Err("the log is missing"),
        Some(log) if tables.is_some_and(|tables| tables.log_id != log.id) => {
            let unclaimed = (log.is_unused && stands_alone).then_some(Pairing::Unclaimed);
            unclaimed.ok_or("data.db and the log come from different directories")
        }
        Some(log) if applied > log.end => Err("the log is older than data.db, or has lost its end"),
        Some(log) if saved < log.start => Err("data.db is missing, or older than the log's start"),
        Some(_) => Ok(Pairing::Continued),
    }
}

/// A transaction of the log.
pub struct Entry<N> {
    /// The place after it.
    pub end: Position,
    pub txn: Txn,
    /// What the host logged beside it.
    pub note: N,
}

/// Tables with a transaction open, and the fleet state that was saved in them.
pub trait Replayed {
    type Note;
    type Error;

    /// The error for a log that does not continue the tables.
    fn broken(why: &str) -> Self::Error;
    fn fleet_state(&mut self) -> &mut FleetState;
    /// Does to the tables what a ready transaction asks.
    fn apply(&mut self, txn: &Txn, note: &Self::Note) -> Result<(), Self::Error>;
    /// Commits the tables and the fleet state as of this place, and opens another transaction.
    fn commit(&mut self, position: Position) -> Result<(), Self::Error>;
    /// Commits them for the last time, so that they survive a power cut without the log.
    fn settle(&mut self, position: Position) -> Result<(), Self::Error>;
}

/// `log` begins where the fleet state was saved. The caller commits what is left.
pub fn replay<R: Replayed>(
    replica: &mut R,
    Bookmark { saved: mut reached, mut applied, .. }: Bookmark,
    log: impl IntoIterator<Item = Result<Entry<R::Note>, R::Error>>,
) -> Result<(), R::Error> {
    for entry in log {
        if entry.is_err() && reached >= applied {
            // The tables can then do without this log.
            replica.settle(reached)?;
        }
        let Entry { end, txn, note } = entry?;
        reached = end;
        match replica.fleet_state().check(&txn) {
            // It came with a snapshot, and was logged only to be served.
            Verdict::Held => {}
            Verdict::Early | Verdict::Refused => return Err(R::broken("transactions are missing")),
            Verdict::Ready => {
                if end > applied {
                    replica.apply(&txn, &note)?;
                }
                replica.fleet_state().apply(&txn);
            }
        }
        if end > applied + REPLAY_BATCH {
            replica.commit(end)?;
            applied = end;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_pair_only_if_the_log_has_all_that_the_tables_lack() {
        let tables = |log_id, saved, applied| Some(Bookmark { log_id, saved, applied });
        let log = |start, end, is_unused| Some(LogExtent { id: 1, start, end, is_unused });
        for (tables, log, pairing) in [
            (None, None, Some(Pairing::NewLog)),
            (tables(1, 5, 5), None, Some(Pairing::NewLog)),
            (tables(1, 5, 6), None, None),
            (None, log(0, 9, false), Some(Pairing::Continued)),
            (None, log(1, 9, false), None),
            (tables(1, 5, 9), log(5, 9, false), Some(Pairing::Continued)),
            (tables(1, 4, 9), log(5, 9, false), None),
            (tables(1, 5, 10), log(5, 9, false), None),
            (tables(2, 5, 5), log(0, 0, true), Some(Pairing::Unclaimed)),
            (tables(2, 5, 6), log(0, 0, true), None),
            (tables(2, 5, 5), log(0, 9, false), None),
        ] {
            assert_eq!(pair(tables, log).ok(), pairing, "{tables:?} and {log:?}");
        }
    }
}
