//! Versions and tombstones: how many are kept, and forgetting them.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{EffectReader, Op};
use meshrow_model::Code;

use super::Database;
use crate::rows::replica::Tables;
use crate::{Error, Keys, Lives, Local, Result, Workspace};

impl Database {
    /// Moves a workspace that [stands by](Workspace::stand_by) to the last commit, whose fleet
    /// state this is. Call it between batches. It says `false` if the workspace is of an older
    /// schema, and so of no use.
    pub fn show(&mut self, workspace: &mut Workspace, fleet_state: &FleetState) -> Result<bool> {
        let seen = Arc::new(fleet_state.clone());
        self.views.retain(|view| view.strong_count() > 0);
        self.views.push(Arc::downgrade(&seen));
        workspace.move_to(seen)
    }

    /// The fleet states of the workspaces that were [shown](Self::show), and whose rows may yet
    /// come.
    pub fn views(&self) -> impl Iterator<Item = Arc<FleetState>> {
        self.views.iter().filter_map(Weak::upgrade)
    }

    /// Prunes no further than `point`, or than it has already, for as long as the result is kept.
    pub fn limit_pruning(&mut self, point: Micros) -> Arc<Micros> {
        let limit = Arc::new(point.max(self.pruned()));
        self.pruning_limits.retain(|it| it.strong_count() > 0);
        self.pruning_limits.push(Arc::downgrade(&limit));
        limit
    }

    /// How far towards `point` pruning may go. A workspace's inserts have yet to meet the
    /// tombstones that came after it was shown.
    fn spare_views(&self, point: Micros) -> Micros {
        let limits = self.pruning_limits.iter().filter_map(|it| Some(*it.upgrade()?));
        self.views().map(|seen| seen.prune_point()).chain(limits).fold(point, Micros::min)
    }

    /// Fails if a tombstone that a workspace had not seen may be gone, which takes a snapshot.
    pub(super) fn check_view(&self, local: &Local) -> Result<()> {
        if local.view.as_ref().is_none_or(|view| self.pruned() <= view.fleet_state().prune_point())
        {
            return Ok(());
        }
        let mut effects = EffectReader::new(&local.rows);
        while let Some(effect) = effects.read()? {
            if effect.op != Op::Update {
                let error = "this node installed a snapshot while the transaction ran, so run it \
                             again; nothing was written";
                return Err(Error::client(Code::Conflict, error));
            }
        }
        Ok(())
    }

    /// Makes a workspace's inserts and deletes say which deletes they knew of, without applying
    /// them. Call it between batches. Effects of tables that do not exist yet stay as they are.
    pub fn name_tombstones(&mut self, mut local: Local, stamp: HlcTimestamp) -> Result<Bytes> {
        self.check_view(&local)?;
        self.begin()?;
        let recorded = self.replica.record(
            Tables::Changed,
            local.view.as_mut(),
            stamp,
            &local.rows,
            &self.dir,
        );
        self.rollback()?;
        Ok(recorded?.rows)
    }

    /// What is remembered of these keys' inserts and deletes. Call it between batches.
    pub fn lives(&mut self, keys: &Keys) -> Result<Lives> {
        let versions = &mut self.replica.versions;
        let life = |key: &Vec<u8>| {
            Ok(versions.get(key, HlcTimestamp::default(), Op::Insert)?.unwrap_or_default().life)
        };
        Ok(Lives {
            of_keys: keys.0.iter().map(life).collect::<Result<_>>()?,
            pruned: self.pruned(),
        })
    }

    /// Sets whether this node's inserts and deletes say which delete of their key it knew of, as
    /// they do at first.
    pub fn set_causal_deletes(&mut self, on: bool) {
        self.replica.has_causal_deletes = on;
    }

    /// Versions and tombstones up to this time may have been forgotten.
    pub fn pruned(&self) -> Micros {
        self.replica.versions.pruned()
    }

    /// A file of format 3 does not say how far it was pruned. This makes it say `point`, between
    /// batches, and does nothing to a file that says so already.
    pub fn assume_pruned(&mut self, point: Micros) -> Result<()> {
        if self.replica.versions.knows_pruned() {
            return Ok(());
        }
        self.begin()?;
        self.replica.versions.set_pruned(point).map_err(Error::blame_storage)?;
        self.commit()
    }

    /// Whether [`prune_step`](Self::prune_step) has work to do.
    pub fn needs_pruning(&self, point: Micros) -> bool {
        self.replica.versions.needs_pruning(self.spare_views(point))
    }

    /// Forgets some of the versions and tombstones that have nothing newer than `point`, looking at
    /// about `budget` of them. Says whether there is more to do.
    ///
    /// `point` must be one that the fleet state has found prunable.
    pub fn prune_step(&mut self, point: Micros, budget: usize) -> Result<bool> {
        if self.needs_pruning(point) {
            let point = self.spare_views(point);
            self.replica.versions.prune(point, budget).map_err(Error::blame_storage)?;
        }
        Ok(self.needs_pruning(point))
    }

    /// Forgets all versions and tombstones between batches, so that the file can start a new
    /// history.
    pub fn forget_versions(&mut self) -> Result<()> {
        /// How many go in one commit.
        const STEP: usize = 100_000;
        loop {
            self.begin()?;
            let more = self.prune_step(Micros::MAX, STEP)?;
            self.replica.versions.set_pruned(0).map_err(Error::blame_storage)?;
            self.commit()?;
            if !more {
                return Ok(());
            }
        }
    }

    /// Sets how many bytes of recent versions are kept in memory. Older ones cost more to keep.
    pub fn set_recent_versions_limit(&mut self, bytes: usize) {
        self.replica.versions.recent_limit = bytes;
    }

    /// The tombstones kept, as of the last commit.
    pub fn tombstones(&self) -> u64 {
        self.replica.versions.tombstones()
    }

    /// How many inserts have lost to a delete that was stamped before them, since the last call.
    pub fn take_lost_inserts(&mut self) -> u64 {
        std::mem::take(&mut self.lost_inserts)
    }
}
