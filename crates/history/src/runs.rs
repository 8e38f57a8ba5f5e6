//! The origins that have run on this directory.
//!
//! Once an origin is closed, the fleet remembers only when it ended. This remembers when it last wrote,
//! so that the time in between does not count as a gap.

use std::collections::BTreeMap;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MemberId, Micros, OriginId};
use serde::{Deserialize, Serialize};

use crate::Span;

/// For each, the times of its last write and of its last transaction, as of the latest start.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Runs(BTreeMap<OriginId, (Micros, Micros)>);

impl Runs {
    /// Those that a fleet state knows, as `member` begins to run as `origin`.
    pub fn begin(&mut self, member: MemberId, origin: OriginId, fleet_state: &FleetState) {
        let is_known = |id: &OriginId| fleet_state.is_empty() || fleet_state.version(*id) > 0;
        self.0.retain(|id, _| is_known(id));
        for (id, run) in fleet_state.origins() {
            if run.member == member || self.0.contains_key(id) {
                self.0.insert(*id, (run.wrote.time, run.time));
            }
        }
        self.0.insert(origin, (0, 0));
    }

    pub fn origins(&self) -> Vec<OriginId> {
        self.0.keys().copied().collect()
    }

    /// The times in which they are known to have written nothing.
    pub fn silences(&self) -> impl Iterator<Item = Span> {
        self.0.iter().map(|(&origin, &(after, until))| Span { origin, after, until })
    }
}
