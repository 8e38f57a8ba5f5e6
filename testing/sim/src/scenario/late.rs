//! A write that turns up just as the fleet is about to seal it off.

use meshrow_core::ids::SECOND;

use super::Scenario;
use super::faults::Undo;
use crate::verdict::Violation;
use crate::world::Restore;

impl Scenario {
    /// A disk takes a write that it cannot send, and its backup stands in for some rounds of
    /// reports. The disk then starts alone, and meets some members before it meets the rest.
    pub(super) fn stage_late_write(&mut self) -> Result<bool, Violation> {
        let host = self.unreliable;
        if !self.world.answers(host) || !self.may_return(self.world.disk(host)) {
            return Ok(false);
        }
        let backup = self.world.disk(host).clone();
        let cut = self.world.isolate(&[host]);
        self.write(host);
        self.pass(SECOND / 5)?;
        if !self.stops_for(host, &backup) {
            self.world.network.heal(cut);
            return Ok(false);
        }
        let original = self.world.restore(host, backup, Restore::Undetected);
        self.world.network.heal(cut);
        self.world.boot(host);
        let rounds = self.rng.u64(3 * SECOND..9 * SECOND);
        self.pass(rounds)?;
        let Some(original) = original.filter(|disk| self.stops_for(host, disk)) else {
            return Ok(false);
        };

        let first = self.some_hosts(host);
        let apart = self.world.isolate(&first);
        self.world.restore(host, original, Restore::Undetected);
        let alone = self.world.isolate(&[host]);
        self.world.boot(host);
        self.pass(5 * SECOND)?;
        self.write(host);
        self.world.network.heal(alone);
        self.afterwards(Undo::Heal(apart));
        Ok(true)
    }
}
