//! The time up to which a node may drop versions and tombstones. It can be earlier than the latest
//! seal.

use super::FleetState;
use crate::control::Report;
use crate::ids::Micros;

/// From this format on, inserts and deletes say which delete of their key their node knew of.
const CAUSAL_DELETES: u32 = 2;

impl FleetState {
    /// Whether new inserts and deletes say what their node knew.
    pub fn has_causal_deletes(&self) -> bool {
        self.format() >= CAUSAL_DELETES
    }

    /// Versions and tombstones up to this time may be dropped. It can fall, but what it once
    /// allowed stays allowed.
    ///
    /// A seal says that every member holds all deletes up to its point. But a member may have
    /// inserted a key before it got that key's delete, and the insert must still meet the
    /// tombstone. Its report of being settled comes after all such inserts, so this node waits for
    /// that. Likewise for the bundles of a term.
    pub fn prunable(&self) -> Micros {
        if !self.has_causal_deletes() {
            return self.prune_point();
        }
        // Retired members count until a seal closes them, which fixes what they wrote.
        let settled = self.members.values().map(|member| self.counts_as_settled(member.report()));
        settled.chain(self.sealed_for_bundles()).fold(self.prune_point(), Micros::min)
    }

    /// How far a report still shows that its author held all of history, after the decrees since.
    pub fn counts_as_settled(&self, report: Report) -> Micros {
        if report.decree >= self.decreed.epoch { self.settled_in(report) } else { 0 }
    }
}
