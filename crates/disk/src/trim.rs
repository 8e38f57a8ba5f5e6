//! Cuts the log back to its bound. The file must first be able to do without the part that goes.

use std::thread::{self, JoinHandle};

use meshrow_log::Position;

use crate::Error;
use crate::identity::Identity;
use crate::writer::Writer;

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
        log.excess(bound + bound / 4).and(log.excess(bound))
    }

    /// Cuts without making any write wait. Call it just after saving the ledger.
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
        self.trim = Trim::default();
        let Some(_alone) = self.shared.trimming.try_write() else { return Ok(()) };
        let (bound, log) = (self.log_bound(), &mut self.replica.log);
        let position = match log.excess(bound) {
            // It is all in the last segment, which is otherwise never removed.
            None if (log.end() - log.reader().start()) / 2 > self.room.share => Some(log.seal()?),
            _ => self.log_excess(),
        };
        let Some(position) = position else { return Ok(()) };
        Identity::save(self.dir, self.member, &mut self.replica)?;
        self.replica.trim(position)
    }
}
