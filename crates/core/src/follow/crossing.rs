//! What tells a follower which side of a fork was kept.
//!
//! A side that has used force has retired the other, whether it is kept or not. So no fleet state shows
//! an operator's choice. The nodes that had to give way know it, and tell their followers.

use serde::{Deserialize, Serialize};

use crate::fleet_state::FleetState;

/// A node has left one [lineage](FleetState::lineage) for another, on an operator's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crossing {
    from: u32,
    to: u32,
}

impl Crossing {
    pub fn between(left: &FleetState, kept: &FleetState) -> Option<Self> {
        Some(Self { from: left.lineage().1, to: kept.lineage().1 }).filter(|it| it.from != it.to)
    }

    /// The lineage that was given up for that of `kept`. After later force it says nothing.
    pub fn forsaken_for(self, kept: &FleetState) -> Option<u32> {
        (self.to == kept.lineage().1).then_some(self.from)
    }
}
