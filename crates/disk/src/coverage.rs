//! Reads the row changes that the log has, and tells from when on it has them all.

use std::collections::HashMap;

use bytes::Bytes;
use meshrow_core::control::{Control, MigrationRows};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::txn::Txn;

/// The latest unbroken versions of each origin in the log.
#[derive(Default)]
pub struct Coverage(HashMap<OriginId, Run>);

#[derive(Clone, Copy)]
struct Run {
    /// Whatever is missing before it is older than this.
    after: Micros,
    last: u64,
}

fn migration_rows(txn: &Txn) -> Option<&MigrationRows> {
    let Control::Decree { decree, .. } = txn.control()? else { return None };
    decree.schema_change()?.1
}

/// All the row changes that a transaction has, also if they go with a schema change.
pub fn row_changes(txn: &Txn) -> &Bytes {
    migration_rows(txn).map_or(txn.rows(), |rows| &rows.effects)
}

impl Coverage {
    /// Notes the log's next transaction. Gives its row changes, with their stamp.
    pub fn note<'a>(&mut self, txn: &'a Txn) -> (HlcTimestamp, &'a Bytes) {
        self.extend(txn.stamp(), txn.id().version);
        if let Some(rows) = migration_rows(txn) {
            self.extend(rows.stamp, 1);
            return (rows.stamp, &rows.effects);
        }
        (txn.stamp(), txn.rows())
    }

    fn extend(&mut self, stamp: HlcTimestamp, version: u64) {
        let fresh = Run { after: if version == 1 { 0 } else { stamp.time }, last: version };
        let run = self.0.entry(stamp.origin).or_insert(fresh);
        if version > run.last {
            *run = if version == run.last + 1 { Run { last: version, ..*run } } else { fresh };
        }
    }

    /// For each origin, a stamp after which the log has every change that `fleet_state` holds.
    pub fn complete_after(&self, fleet_state: &FleetState) -> Vec<HlcTimestamp> {
        let missing_until = |(origin, wrote): (OriginId, Micros)| {
            let run = self.0.get(&origin).filter(|run| run.last == fleet_state.version(origin));
            HlcTimestamp { origin, time: run.map_or(wrote, |run| run.after.min(wrote)) }
        };
        fleet_state.write_times().map(missing_until).collect()
    }
}
