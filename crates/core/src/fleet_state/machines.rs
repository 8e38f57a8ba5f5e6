//! Remembers that the fleet has several machines, from format 7 on.
//!
//! Nodes on one machine count as one clock, unless the whole fleet is on it. A node that has just started may hear
//! only those of its own, and cannot tell the two apart. So the fleet state names two members on different machines.

use super::FleetState;
use crate::ids::{Address, MemberId};

impl FleetState {
    /// The addresses of those two, unless either is retired.
    pub fn members_apart(&self) -> Option<[Address; 2]> {
        let [one, other] = self.apart.1.map(|id| self.member(id).map(|it| it.member_info.address));
        one.zip(other).map(Into::into)
    }

    pub fn may_name_apart(&self, members: [MemberId; 2]) -> bool {
        self.has_format_7() && self.apart.1 != members
    }
}
