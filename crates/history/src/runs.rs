//! The origins that have run on this directory, and the undos that they left unfinished.
//!
//! Once an origin is closed, the fleet remembers only when it ended. This remembers when it last wrote,
//! so that the time in between does not count as a gap.

use std::collections::BTreeMap;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use serde::{Deserialize, Serialize};

use crate::{Held, Span};

const MAX_UNFINISHED_UNDOS: usize = 64;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Runs {
    /// For each, the times of its last write and of its last transaction, as of the latest start.
    ends: BTreeMap<OriginId, (Micros, Micros)>,
    /// By the transaction that each undoes, or by [`follow_up_to`](crate::undo::follow_up_to).
    pub unfinished_undos: BTreeMap<HlcTimestamp, Held>,
}

impl Runs {
    /// Those that a fleet state knows, as `member` begins to run as `origin`.
    pub fn begin(&mut self, member: MemberId, origin: OriginId, fleet_state: &FleetState) {
        let is_known = |id: &OriginId| fleet_state.is_empty() || fleet_state.version(*id) > 0;
        self.ends.retain(|id, _| is_known(id));
        for (id, run) in fleet_state.origins() {
            if run.member == member || self.ends.contains_key(id) {
                self.ends.insert(*id, (run.wrote.time, run.time));
            }
        }
        self.ends.insert(origin, (0, 0));
    }

    pub fn set_unfinished_undo(&mut self, target: HlcTimestamp, held: Option<Held>) {
        self.unfinished_undos.remove(&target);
        if self.unfinished_undos.len() == MAX_UNFINISHED_UNDOS {
            self.unfinished_undos.pop_first();
        }
        self.unfinished_undos.extend(held.map(|held| (target, held)));
    }

    pub fn origins(&self) -> Vec<OriginId> {
        self.ends.keys().copied().collect()
    }

    /// The times in which they are known to have written nothing.
    pub fn silences(&self) -> impl Iterator<Item = Span> {
        self.ends.iter().map(|(&origin, &(after, until))| Span { origin, after, until })
    }
}
