//! Faults among the voters that need several steps to fall together, which chance seldom brings.

use meshrow_core::ids::{MILLI, SECOND};

use super::faults::{MAX_MACHINES, Undo};
use super::{Scenario, pick};
use crate::network::Host;
use crate::verdict::Violation;
use crate::world::{Restore, World};

impl Scenario {
    /// A decree passes without some voters. An image from before it then boots on another machine,
    /// while its original is cut off and perhaps another voter's disk is wiped.
    pub(super) fn stage_old_clone(&mut self, host: Host) -> Result<bool, Violation> {
        let (original, image) = (self.unreliable, self.world.disk(self.unreliable).clone());
        let away = self.some_hosts(self.anchor);
        let apart = self.world.isolate(&away);
        self.world.change_schema(original);
        self.pass(SECOND / 2)?;
        if self.world.machines.len() >= MAX_MACHINES || !self.may_return(&image) {
            self.world.network.heal(apart);
            return Ok(false);
        }
        let clone = self.world.add_machine(pick(&mut self.rng, &self.regions));
        self.world.restore(clone, image, Restore::Undetected);
        if ![self.anchor, original].contains(&host) && self.is_living(host) {
            self.world.wipe(host);
            self.world.boot(host);
        }
        self.world.network.heal(apart);
        self.split_from(original, clone)
    }

    /// An image that is up to date boots on another machine, and reaches only part of the fleet.
    pub(super) fn stage_twin(&mut self) -> Result<bool, Violation> {
        let image = self.world.disk(self.unreliable).clone();
        if self.world.machines.len() >= MAX_MACHINES || !self.may_return(&image) {
            return Ok(false);
        }
        let clone = self.world.add_machine(pick(&mut self.rng, &self.regions));
        self.world.restore(clone, image, Restore::Undetected);
        self.split_from(self.unreliable, clone)
    }

    /// Lets the clone take over on its side of a partition. The line then shifts, and both sides
    /// ask for a decree.
    fn split_from(&mut self, original: Host, clone: Host) -> Result<bool, Violation> {
        let mut near = self.some_hosts(original);
        near.retain(|host| *host != clone);
        let first = self.world.isolate(&near);
        self.world.boot(clone);
        let takeover = self.rng.u64(4 * SECOND..10 * SECOND);
        self.pass(takeover)?;
        let (mut far, turncoat) = (self.world.living(), self.any_host());
        far.retain(|host| *host == clone || !near.contains(host) && *host != turncoat);
        let second = self.world.isolate(&far);
        self.afterwards(Undo::Heal(second));
        self.world.network.heal(first);
        for host in self.world.living() {
            self.world.change_schema(host);
        }
        Ok(true)
    }

    /// Just as another directory takes a member's seat, it stops or gives way to the member's own,
    /// and an operator retires someone.
    pub(super) fn stage_seating(&mut self, host: Host) -> Result<bool, Violation> {
        if host == self.anchor {
            return Ok(false);
        }
        let (anchor, returns) = (self.anchor, self.rng.bool());
        let member = self.world.disk(host).member;
        if returns {
            self.world.unmount(host)
        } else {
            self.world.wipe(host)
        }
        self.world.boot(host);
        let is_seated = |world: &World| world.disk(anchor).fleet_state.is_replaced(member);
        for _ in 0..4 * SECOND / MILLI {
            if is_seated(&self.world) {
                self.world.crash(host);
                self.afterwards(if returns { Undo::Remount(host) } else { Undo::Boot(host) });
                return Ok(self.retire_someone(anchor));
            }
            self.world.run(MILLI)?;
        }
        Ok(false)
    }

    pub(super) fn is_living(&self, host: Host) -> bool {
        self.world.machines[host].disk.is_some()
    }
}
