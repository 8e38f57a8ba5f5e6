//! A fork that holds one of this node's own transactions, which has run in a workspace.

use std::path::Path;

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{RowVersions, TableId, Value};

use super::{Database, Local};
use crate::replica::Recorded;
use crate::{Error, Result, View};

/// A row as the live file has it.
pub struct Original {
    table: TableId,
    key: Vec<Value>,
    row: Option<Vec<Value>>,
    versions: RowVersions,
}

impl Database {
    /// A fork with the pages that a transaction has left in its view, so that its rows need not be
    /// written again. Only if it `may_restore` can that be called.
    pub fn fork_of(view: &View, may_restore: bool, scratch: &Path) -> Result<Self> {
        let mut fork = Self::over(view.pages(), scratch)?;
        fork.set_causal_deletes(view.fleet_state().has_causal_deletes());
        fork.keep_restorable(may_restore);
        Ok(fork)
    }

    /// Versions can be taken back only while they are recent.
    pub fn keep_restorable(&mut self, may_restore: bool) {
        if may_restore {
            self.set_recent_versions_limit(usize::MAX);
        }
    }

    /// Notes the versions of effects that the tables have already, in the open batch. Gives the effects
    /// as peers must get them, and the inserts that they depend on.
    pub fn note_versions(
        &mut self,
        stamp: HlcTimestamp,
        rows: &Bytes,
    ) -> Result<(Bytes, Vec<HlcTimestamp>)> {
        let Recorded { rows, deps, .. } =
            self.replica.record(None, None, stamp, rows, &self.dir)?;
        Ok((rows, deps))
    }

    /// Gives the fork's own transaction another time, between batches. Both must be later than all else
    /// that it holds. Like [`restore`](Self::restore), this needs versions that are recent.
    pub fn restamp(&mut self, from: Micros, to: Micros) -> Result<()> {
        self.check_restorable()?;
        self.begin()?;
        self.replica.versions.restamp(from, to)?;
        self.commit()
    }

    fn check_restorable(&self) -> Result<()> {
        let error = || Error::Storage("its versions can no longer be taken back".into());
        (self.replica.versions.recent_limit == usize::MAX).then_some(()).ok_or_else(error)
    }

    pub fn original(&mut self, table: TableId, key: Vec<Value>) -> Result<Original> {
        let (row, versions) = self.inspect(table, &key)?;
        Ok(Original { table, key, row, versions })
    }

    /// Takes back all that the fork's own transaction did to a row, in the open batch. The fork may
    /// later get changes that the row has had already.
    pub fn restore(&mut self, original: Original) -> Result<()> {
        self.check_restorable()?;
        let Original { table, key, row, mut versions } = original;
        versions.life.live = row.is_some();
        self.replica.restore(&self.conn, table, &key, row, versions)
    }

    /// Applies the effects of a workspace in the open batch, and makes them as peers must get them.
    pub fn take_in(&mut self, local: &mut Local, stamp: HlcTimestamp) -> Result<()> {
        let (conn, view) = (Some(&self.conn), local.view.as_mut());
        let Recorded { rows, deps, .. } =
            self.replica.record(conn, view, stamp, &local.rows, &self.dir)?;
        (local.rows, local.deps) = (rows, deps);
        Ok(())
    }

    /// Does what [`adopt_local`](Self::adopt_local) does besides its rows, for a transaction that a fork
    /// is about to bring. `now` is the stamp that it would get if it had none yet.
    pub fn admit_forked(&mut self, local: &Local, now: HlcTimestamp) -> Result<()> {
        self.replica.check_alone(&local.rows, local.alone_since)?;
        // An open transaction may have begun after its stamp, and still not have seen it.
        self.note_all_locked(now.time);
        Ok(())
    }
}
