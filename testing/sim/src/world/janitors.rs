//! What [the simulation of leases](crate::leases) asks of a running engine.

use meshrow_core::ids::{MemberId, OriginId};
use meshrow_core::lease::Outlook;

use super::World;
use crate::network::Host;

impl World {
    pub(crate) fn origin(&self, host: Host) -> Option<OriginId> {
        self.machines[host].run.as_ref().map(|run| run.origin)
    }

    pub fn outlook(&mut self, host: Host) -> Outlook {
        let now = self.clocks(host);
        let outlook = self.run_mut(host).engine.outlook(now);
        self.drain(host);
        outlook
    }

    pub(crate) fn doubt_deaths(&mut self, host: Host, members: &[MemberId]) {
        self.run_mut(host).engine.doubt_deaths(members);
    }

    /// What a right clock shows.
    pub(crate) fn true_wall(&self) -> meshrow_core::ids::Micros {
        super::EPOCH + self.now()
    }
}
