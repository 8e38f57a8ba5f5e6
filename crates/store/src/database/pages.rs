//! The file as a run of pages, for snapshots.

use std::path::Path;

use super::Database;
use crate::durable::Checkpointer;
use crate::{Commit, Error, Exposure, Graft, Result};

impl Database {
    /// The pages as they are now, between batches. Those that change are kept in `scratch`.
    pub fn still(&self, scratch: &Path) -> Result<Exposure> {
        self.live()?.stills.take(&self.conn, &self.path, scratch)
    }

    /// Begins to take another file's pages. This one must never have been larger than it is, and
    /// must not be written to meanwhile.
    pub fn begin_graft(&mut self) -> Result<Graft> {
        Graft::begin(&self.conn, &self.path)
    }

    /// Says why [`commit_graft`](Self::commit_graft) must not be called, if so.
    pub fn check_graft(&self, graft: &Graft) -> Result<()> {
        graft.check(&self.conn)
    }

    /// Like [`replace_with`](Self::replace_with), but it takes no longer for a larger file.
    pub fn commit_graft(&mut self, graft: Graft) -> Result<()> {
        self.capture.detach(&self.conn)?;
        self.feed.around(|| graft.commit(&self.conn, &self.path), Commit::of_anything)?;
        self.replica.versions.reload(&self.conn)?;
        self.reload_schema()
    }

    fn live(&self) -> Result<&Checkpointer> {
        self.checkpointer.as_ref().ok_or_else(|| Error::Storage("this is a scratch file".into()))
    }
}
