//! Large work: done on a shadow of the file while the writer goes on, and then shown in one short step.
//!
//! 1. A thread [shadows](Link::shadow) the file, or stages another, and does the work there.
//! 2. It lets the shadow follow the log, and writes its pages ahead, until both are [level](Staged::approach).
//! 3. The writer [shows](Ready::show) it.

pub mod early;
pub mod indexes;
pub(crate) mod originals;
pub mod own;
pub mod peer;
pub mod preview;
pub(crate) mod staged;

use std::sync::Arc;
use std::{io, thread};

use meshrow_core::ids::OriginId;
use meshrow_log::Reader;
use meshrow_store::budget::STACK_BYTES;
use meshrow_store::{Commit, Database};

pub use self::staged::{Ready, Staged};
use crate::Error;
use crate::snapshot::Moment;
use crate::threads::shared::Shared;
use crate::writer::Writer;
use crate::writer::command::{Ask, Look};

/// How another thread reaches the writer of one run.
#[derive(Clone)]
pub struct Link {
    pub shared: Arc<Shared>,
    pub origin: OriginId,
}

impl Link {
    pub fn new(shared: &Arc<Shared>, origin: OriginId) -> Self {
        Self { shared: shared.clone(), origin }
    }

    /// Has the writer carry out a command between two batches, and waits for its answer.
    pub fn ask<C: Ask>(&self, command: C) -> Result<C::Answer, Error> {
        let answer = self.shared.ask_of(Some(self.origin), command);
        answer.ok_or_else(|| Error::Storage("the writer has stopped".into()))
    }

    /// Runs `work` on a thread of its own. Peers' writes and checkpoints wait for it, so it keeps its priority.
    fn spawn(self, work: impl FnOnce(&Self) + Send + 'static) -> io::Result<()> {
        let thread = thread::Builder::new().name("large work".into()).stack_size(STACK_BYTES);
        thread.spawn(move || work(&self)).map(drop)
    }

    fn log(&self) -> Result<Reader, Error> {
        Ok(self.ask(Look)?.log)
    }

    /// The file as it is now. The log must keep all that it gets from here on.
    fn shadow(&self) -> Result<Staged, Error> {
        let Moment { pages, fleet_state, position } = Moment::through(self)?;
        let db = Database::shadow(pages, &self.shared.scratch())?;
        Ok(Staged { db, _file: None, donor: fleet_state, position })
    }
}

impl Writer<'_> {
    /// Shows a shadow that has the same rows as the live file. The outer error is that file's, and the
    /// inner only the shadow's.
    pub(crate) fn rearrange(
        &mut self,
        mut ready: Ready,
        news: Commit,
    ) -> Result<Result<(), Error>, Error> {
        let followed = ready.rejoin(&self.replica, 0);
        if followed.is_ok() {
            self.replica.commit_prepared(ready, news)?;
            self.shared.stats.lock().rearranged += 1;
            self.publish_state();
        }
        Ok(followed)
    }
}

/// Counts the changes to the file that its log does not have, and that a shadow therefore misses.
#[derive(Clone, Copy, PartialEq)]
pub struct Unlogged {
    /// Those that brought rows from a peer's file.
    pub rows: u64,
    /// Those that left the rows as they were.
    layout: u64,
}

impl Unlogged {
    pub fn so_far(shared: &Shared) -> Self {
        let stats = shared.stats.lock();
        Self { rows: stats.snapshots_installed + stats.rows_mended, layout: stats.rearranged }
    }
}
