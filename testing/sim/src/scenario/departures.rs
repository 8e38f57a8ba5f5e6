//! Nodes that leave the fleet, or their disks, while they hold writes that few others do.

use meshrow_core::ids::{MILLI, SECOND};

use super::Scenario;
use super::faults::Undo;
use crate::network::Host;
use crate::verdict::Violation;
use crate::world::{Mode, Restore, Statement};

impl Scenario {
    /// Some nodes are stopped together, and their clients write to the last.
    pub(super) fn stage_stop(&mut self, host: Host) -> Result<bool, Violation> {
        let hosts = self.some_hosts(host);
        let times: Vec<_> = hosts.iter().map(|it| (*it, self.rng.u64(..300 * MILLI))).collect();
        self.world.stop(&times, |world, host| {
            world.write(host, vec![Statement::Upsert(1, 0)], Mode::Local);
        })?;
        hosts.into_iter().for_each(|host| self.afterwards(Undo::Boot(host)));
        Ok(true)
    }

    /// An operator asks a node that is cut off, or cut off from the member, to retire that.
    pub(super) fn stage_blind_retirement(&mut self, host: Host) -> bool {
        let other = self.any_host();
        let cut = if self.rng.bool() {
            self.world.isolate(&[host])
        } else {
            self.world.network.cut([host].into(), [other].into(), true)
        };
        self.afterwards(Undo::Heal(cut));
        let member = self.world.disk(other).member;
        member != self.world.disk(self.anchor).member
            && self.world.retire_with_care(host, member).is_some()
    }

    /// Some nodes write while they are cut off, and perhaps reboot. Each is then lost, retired or
    /// moved to another disk, or several of these.
    pub(super) fn stage_departure(&mut self, host: Host) -> Result<bool, Violation> {
        let mut side = self.some_hosts(host);
        side.retain(|host| *host != self.anchor);
        side.truncate(3);
        if side.is_empty() {
            return Ok(false);
        }
        let cut = self.world.isolate(&side);
        for _ in 0..self.rng.usize(1..3) {
            side.iter().for_each(|host| self.write(*host));
            self.pass(SECOND / 2)?;
            // Another fault may have destroyed a machine meanwhile.
            side.retain(|host| self.is_living(*host));
            if !side.is_empty() && self.rng.bool() {
                self.world.kill(side[0]);
                self.world.boot(side[0]);
                self.pass(5 * SECOND)?;
            }
        }
        side.retain(|host| self.is_living(*host));
        for &host in &side {
            self.world.crash(host);
            let disk = self.world.disk(host).clone();
            if self.rng.u8(..3) == 0 {
                self.world.retire_with_care(self.anchor, disk.member);
            }
            match self.rng.u8(..4) {
                0 => drop(self.world.destroy(host)),
                1 => {}
                _ => drop(self.world.restore(host, disk, Restore::Detected)),
            }
        }
        self.world.network.heal(cut);
        self.pass(4 * SECOND)?;
        side.into_iter().for_each(|host| self.afterwards(Undo::Boot(host)));
        Ok(true)
    }
}
