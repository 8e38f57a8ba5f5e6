//! What the file takes of the disk. Call all of these between batches.

use std::time::Duration;

use super::Database;
use crate::durable::Checkpointer;
use crate::{Result, Usage};

impl Database {
    /// How long a read that is held open on the file has made the write-ahead log grow.
    pub fn wal_held_for(&self) -> Option<Duration> {
        self.checkpointer.as_ref()?.held_for()
    }

    /// Whether reads are waiting for a checkpoint. Then call [`tend`](Self::tend) every few
    /// milliseconds, even if there is nothing to write.
    pub fn is_awaited(&self) -> bool {
        self.checkpointer.as_ref().is_some_and(Checkpointer::is_awaited)
    }

    /// Takes checkpoints a step further, as each batch does.
    pub fn tend(&mut self) -> Result<()> {
        self.checkpointer.as_mut().map_or(Ok(()), Checkpointer::tend)
    }

    /// Gives work for another thread, which does what [`make_durable`](Self::make_durable) would now.
    pub fn make_durable_later(&self) -> Result<impl FnOnce() -> Result<()> + use<>> {
        Ok(self.live()?.make_durable_later())
    }

    pub fn usage(&self) -> Result<Usage> {
        self.checkpointer.as_ref().map_or(Ok(Usage::default()), |it| it.usage(&self.conn))
    }

    /// Keeps the write-ahead log and the page journal to about this many bytes each.
    pub fn limit_files(&self, bytes: u64) {
        self.checkpointer.iter().for_each(|it| it.limit_files(bytes));
    }

    /// Empties the write-ahead log's file now, and says whether reads let it.
    pub fn cut_wal(&mut self) -> Result<bool> {
        self.checkpointer.as_mut().map_or(Ok(true), |it| it.cut_wal(&self.conn))
    }
}
