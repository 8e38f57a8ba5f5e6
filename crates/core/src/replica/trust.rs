//! How far the fleet has vouched for a disk.

use super::mark::Assurance;
use crate::fleet_state::FleetState;

/// What a member may do, given that its disk could be an old image. It is saved, so a process whose
/// mark covers its disk carries on as it was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskTrust {
    /// Unvouched, and a peer has shown that the disk is not the member's latest.
    Image,
    /// Nothing shows that it is. The node reads nothing, writes nothing and confirms nothing.
    Unvouched,
    /// It serves reads and takes writes.
    Vouched,
    /// It also vouches for others, counts as a copy of strict writes, and bounds staleness.
    #[default]
    Proven,
}

impl DiskTrust {
    pub fn is_proven(self) -> bool {
        self == Self::Proven
    }

    pub fn is_vouched(self) -> bool {
        self >= Self::Vouched
    }

    /// What is left of it when a member that has run before starts on a disk with this fleet state.
    pub(crate) fn after_start(self, assurance: &Assurance, fleet_state: &FleetState) -> Self {
        match assurance {
            Assurance::Operator(_) => Self::Proven,
            _ if assurance.covers(fleet_state) => self,
            _ => self.min(Self::Unvouched),
        }
    }
}
