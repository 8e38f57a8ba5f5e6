//! Trims the log to its size limit, once the SQLite file no longer needs the oldest part for
//! recovery.
//!
//! A damaged file can be rebuilt only from peers and from the log. So while the disk has room, the
//! log keeps every transaction that no peer is known to hold.

use std::collections::BTreeMap;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meshrow_core::ids::OriginId;
use meshrow_log::Position;

use crate::Error;
use crate::directory::identity::Identity;
use crate::writer::Writer;

/// For each origin, the latest version that some peer is known to hold.
#[derive(Default)]
pub struct OnPeers {
    versions: BTreeMap<OriginId, u64>,
    noted_at: Option<Instant>,
}

impl OnPeers {
    /// Finding them takes time in proportion to the fleet, so it is done only this often.
    const GAP: Duration = Duration::from_secs(1);

    pub fn note(&mut self, find: impl FnOnce() -> BTreeMap<OriginId, u64>) {
        if self.noted_at.is_none_or(|at| at.elapsed() > Self::GAP) {
            *self = Self { versions: find(), noted_at: Some(Instant::now()) };
        }
    }
}

/// A cut on a thread of its own. Dropping this waits for it.
#[derive(Default)]
pub struct Trim(Option<JoinHandle<()>>);

impl Drop for Trim {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

impl Writer<'_> {
    fn log_bound(&self) -> u64 {
        let by_size = (self.shared.stats.lock().db_bytes / 4).clamp(64 << 20, 1 << 30);
        self.shared.options.log_bytes.unwrap_or(by_size).min(self.room.share)
    }

    /// Where to cut, once the log is a quarter over its bound, since each cut costs a sync of the WAL.
    fn log_excess(&self) -> Option<Position> {
        let (log, bound) = (&self.replica.log, self.log_bound());
        let wanted = log.excess(bound + bound / 4).and(log.excess(bound))?;
        let allowed = self.first_unshared().unwrap_or(wanted).min(wanted);
        let share = self.room.share;
        let forced = log.excess(share.saturating_add(share / 4)).and(log.excess(share));
        forced.max(Some(allowed)).filter(|position| *position > log.reader().start())
    }

    /// Where the first segment begins that may have the only copy of a write.
    fn first_unshared(&self) -> Option<Position> {
        let (fleet_state, on_peers) = (&self.replica.fleet_state, self.shared.on_peers.lock());
        fleet_state.members().nth(1)?;
        self.replica.log.reader().first_beyond(|origin| match fleet_state.origins().get(&origin) {
            Some(held) if held.wrote.time > fleet_state.prune_point() => {
                on_peers.versions.get(&origin).copied().unwrap_or(0)
            }
            _ => u64::MAX,
        })
    }

    /// Cuts without making any write wait. Call it just after saving the fleet state.
    pub(crate) fn trim_later(&mut self) -> Result<(), Error> {
        let is_busy = self.trim.0.as_ref().is_some_and(|thread| !thread.is_finished());
        let Some(position) = self.log_excess().filter(|_| !is_busy) else { return Ok(()) };
        assert!(position <= self.replica.saved(), "the log is never cut past the saved ledger");
        let (db, log) = (&self.replica.db, &self.replica.log);
        let (make_durable, trim) = (db.make_durable_later()?, log.trim_later(position));
        let (shared, origin, log) = (self.shared.clone(), self.origin, log.reader().clone());
        let work = move || {
            let outcome = make_durable()
                .map_err(Error::from)
                .and_then(|()| Ok(shared.trimming.try_write().map_or(Ok(()), |_alone| trim())?));
            let mut stats = shared.stats.lock();
            stats.log_bytes = log.end() - log.start();
            drop(stats);
            outcome.unwrap_or_else(|error| shared.fail(origin, error));
        };
        self.trim = Trim(Some(thread::Builder::new().name("trim".into()).spawn(work)?));
        Ok(())
    }

    /// Cuts at once, for a disk that is short of room.
    pub(crate) fn trim_now(&mut self) -> Result<(), Error> {
        self.drain()?;
        self.trim = Trim::default();
        let Some(_alone) = self.shared.trimming.try_write() else { return Ok(()) };
        let (bound, log) = (self.log_bound(), &mut self.replica.log);
        let position = match log.excess(bound) {
            // It is all in the last segment, which is otherwise never removed.
            None if (log.end() - log.reader().start()) / 2 > self.room.share => {
                Some(log.close_segment()?)
            }
            _ => self.log_excess(),
        };
        let Some(position) = position else { return Ok(()) };
        Identity::save(self.dir, self.member, &mut self.replica)?;
        self.replica.trim(position)
    }
}
