//! What a [`Migration`] decree does to the fleet state.

use super::{End, FleetState, TERMS};
use crate::control::{Decree, Migration, MigrationKey, Report};
use crate::ids::{HlcTimestamp, MemberId, Micros};

/// How many migrations' idempotency keys are remembered.
pub const MIGRATION_KEYS: usize = 1000;
/// How many migrations with rows are remembered. Reports from before those no longer count.
const MIGRATIONS_WITH_ROWS: usize = 64;

impl FleetState {
    /// The migration that used a key of this name, with the schema number that it left.
    pub fn migration_by_key(&self, name: u64) -> Option<(MigrationKey, u64)> {
        self.decreed.migration_keys.iter().find(|(key, _)| key.name == name).copied()
    }

    /// What a change must depend on in order to follow every write of a member's directory. That may
    /// have written as another member, and a start follows all that its directory came with.
    pub fn frontier_of(&self, member: MemberId) -> Vec<HlcTimestamp> {
        let is_own = |write: &HlcTimestamp| {
            self.origins.get(&write.origin).is_some_and(|it| it.member == member)
        };
        let (own, others): (Vec<_>, Vec<_>) = self.frontier().into_iter().partition(is_own);
        let start = self.members.get(&member).and_then(|it| it.started);
        let start = start.filter(|start| others.iter().any(|write| write.time < start.time));
        if own.is_empty() { start.into_iter().collect() } else { own }
    }

    /// The same for the claims that this node holds, which are no member's writes. Its own are among them.
    pub fn frontier_of_claims(&self) -> Vec<HlcTimestamp> {
        let mut writes = self.frontier();
        writes.retain(|write| self.origins.get(&write.origin).is_some_and(|it| it.member == TERMS));
        writes
    }

    /// The condition for a migration that has [halted](crate::term::Halt) the leader: no other leads since.
    pub fn is_halted_for(&self, decree: &Decree) -> bool {
        let rows = decree.schema_change().and_then(|(_, rows)| rows);
        let follows = |term| rows.iter().flat_map(|it| &it.deps).any(|dep| dep.origin == term);
        self.term().is_none_or(|term| follows(term.id))
    }

    pub(super) fn allows_migration(&self, migration: &Migration) -> bool {
        migration.base == self.schema_number()
            && migration.key.is_none_or(|key| self.migration_by_key(key.name).is_none())
            && migration.rows.as_ref().is_none_or(|rows| self.prune_point() <= rows.settled)
    }

    /// Whether this node holds all that a decree's rows must follow, or the notices that it acts on.
    pub(crate) fn has_causes_of(&self, decree: &Decree) -> bool {
        match decree {
            Decree::Migration(it) => {
                it.rows.iter().flat_map(|rows| &rows.deps).all(|dep| self.satisfies(*dep))
            }
            Decree::Term(handover) => self.has_causes_of_tail(handover),
            Decree::Leave(batch) => batch.iter().all(|it| self.satisfies(it.notice)),
            _ => true,
        }
    }

    /// How far a report shows that its author held all of history. A migration's rows are stamped
    /// before the vote, so a report from before the decree may call their time settled without them.
    pub(super) fn settled_in(&self, report: Report) -> Micros {
        let unseen = self.decreed.migration_rows.iter().rev();
        let unseen = unseen.take_while(|(number, _)| *number > report.decree);
        unseen.map(|(_, time)| time - 1).fold(report.settled, Micros::min)
    }

    pub(super) fn migrate(&mut self, number: u64, migration: &Migration, stamp: HlcTimestamp) {
        let decreed = &mut self.decreed;
        if !migration.change.is_empty() {
            (decreed.schema_number, decreed.schema_stamp) = (number, stamp);
        }
        if let Some(key) = migration.key {
            if decreed.migration_keys.len() == MIGRATION_KEYS {
                decreed.migration_keys.pop_front();
            }
            decreed.migration_keys.push_back((key, decreed.schema_number));
        }
        if let Some(HlcTimestamp { time, origin }) = migration.rows.as_ref().map(|rows| rows.stamp)
        {
            assert!(time > decreed.prune_point, "a seal has passed a migration's rows");
            // So `holds` is true of the rows' stamp exactly where the decree is in force.
            decreed.closed.insert(origin, End { version: 1, time });
            if decreed.migration_rows.len() == MIGRATIONS_WITH_ROWS
                && let Some((oldest, _)) = decreed.migration_rows.pop_front()
            {
                decreed.epoch = decreed.epoch.max(oldest);
            }
            decreed.migration_rows.push_back((number, time));
            self.clock = self.clock.max(time);
            self.last_rows = self.last_rows.max(time);
        }
    }
}
