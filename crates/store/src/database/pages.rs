//! The file as a run of pages, for snapshots.

use std::path::Path;
use std::sync::Arc;

use super::{Database, Step};
use crate::durable::{self, Checkpointer, Pages};
use crate::{Commit, Companions, DirectInstall, Error, Exposure, PageSnapshot, Result};

impl Database {
    /// The pages as they are now, between batches. Those that change are kept in `scratch`.
    pub fn still(&mut self, scratch: &Path) -> Result<Exposure> {
        // Each still adds a frame to the log, and an idle node has no batches to checkpoint them.
        self.tend()?;
        self.live()?.stills.take(&self.conn, &self.path, scratch)
    }

    pub fn companions(&mut self) -> Result<Companions> {
        let path = self.path.clone();
        Ok(self.live()?.companions(&path))
    }

    /// While the file is hidden, every read by another program fails, on open connections too. It
    /// stays so through restarts, and a new file begins so. Call it between batches.
    pub fn set_hidden(&mut self, is_hidden: bool) -> Result<()> {
        self.live()?.set_hidden(&self.conn, is_hidden)
    }

    /// From now on the file can be read without its write-ahead log only while it is closed. That lasts
    /// through restarts, and releases before the fleet's format 4 may not open such a file.
    pub fn guard_second_names(&mut self) -> Result<()> {
        self.checkpointer
            .as_mut()
            .map_or(Ok(()), |it| it.guard_second_names(&self.conn, &self.path))
    }

    /// Begins to take another file's pages. This one must never have been larger than it is, and
    /// must not be written to meanwhile.
    pub fn begin_direct_install(&mut self) -> Result<DirectInstall> {
        DirectInstall::begin(&self.conn, &self.path)
    }

    /// Says why [`commit_direct_install`](Self::commit_graft) must not be called, if so.
    pub fn check_direct_install(&self, direct_install: &DirectInstall) -> Result<()> {
        direct_install.check(&self.conn)
    }

    /// Like [`replace_with`](Self::replace_with), but it takes no longer for a larger file.
    pub fn commit_direct_install(&mut self, direct_install: DirectInstall) -> Result<()> {
        self.change_pages(|db| direct_install.commit(&db.path))
    }

    /// Takes over all of `other`'s pages, between batches. Readers see the old state or the new,
    /// and the new only once it is durable.
    pub fn replace_with(&mut self, other: &Self) -> Result<()> {
        let new = other.pages()?;
        self.lost_inserts += other.lost_inserts;
        self.change_pages(|db| durable::replace(&db.conn, &db.path, &*new))
    }

    /// What [`replace_with`](Self::replace_with) would take of the disk. It compares every page,
    /// unless it can give a bound that is within `enough`.
    pub fn room_to_replace_with(&self, other: &Self, enough: u64) -> Result<u64> {
        let new = other.pages()?;
        match 3 * new.bytes() {
            bound if bound <= enough => Ok(bound),
            _ => durable::room_to_replace(&self.conn, &self.path, &*new),
        }
    }

    fn pages(&self) -> Result<Arc<dyn Pages>> {
        Ok(match (&self.fork, &self.checkpointer) {
            (Some(fork), _) => fork.clone(),
            (_, Some(live)) => live.stills.take(&self.conn, &self.path, &self.dir)?.finish()?,
            _ => PageSnapshot::of_scratch(&self.conn, &self.path, &self.dir)?,
        })
    }

    fn change_pages(&mut self, commit: impl FnOnce(&Self) -> Result<u32>) -> Result<()> {
        self.preparation.iter().for_each(|it| it.on_commit(vec![Step::Unrepeatable]));
        self.capture.detach(&self.conn)?;
        let frames = self.feed.around(|| commit(self), Commit::of_anything)?;
        self.checkpointer.iter_mut().for_each(|it| it.on_raw_commit(frames));
        self.replica.versions.reload(&self.conn)?;
        self.reload_schema()
    }

    pub(super) fn live(&self) -> Result<&Checkpointer> {
        self.checkpointer.as_ref().ok_or_else(|| Error::Storage("this is a scratch file".into()))
    }
}
