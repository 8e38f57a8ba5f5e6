//! Members that come and go with no operator, or with one who only says that their disks are lost.

use meshrow_core::consensus::majority;
use meshrow_core::ids::{MILLI, SECOND};

use super::faults::{MAX_MACHINES, Undo};
use super::{Scenario, pick};
use crate::network::Host;
use crate::verdict::Violation;
use crate::world::{Mode, Statement};

impl Scenario {
    /// Some nodes, or all, leave together while clients write. One may crash or be cut off on the way.
    pub(super) fn stage_leave(&mut self, host: Host) -> Result<bool, Violation> {
        let mut hosts =
            if self.rng.u8(..8) == 0 { self.world.living() } else { self.some_hosts(host) };
        let keeps_disks = self.deck.iter().all(|(it, _)| it.keeps_disks());
        hosts.retain(|host| keeps_disks || *host != self.anchor);
        let mut asked = Vec::new();
        for &host in &hosts {
            self.write(host);
            asked.extend(self.world.leave(host).map(|request| (host, request)));
        }
        let trouble_at = self.rng.u64(..4 * SECOND) + self.world.now();
        let (mut is_troubled, until) = (self.rng.bool(), self.world.now() + 8 * SECOND);
        while !asked.is_empty() && self.world.now() < until {
            let writer = pick(&mut self.rng, &hosts);
            self.write(writer);
            self.pass(100 * MILLI)?;
            if self.world.now() >= trouble_at && !std::mem::replace(&mut is_troubled, true) {
                self.trouble(asked[0].0);
            }
            for (host, request) in std::mem::take(&mut asked) {
                match self.world.outcomes.remove(&request) {
                    None => asked.push((host, request)),
                    Some(Ok(_)) if host != self.anchor && self.rng.u8(..4) > 0 => {
                        self.replace(host)
                    }
                    Some(_) => {}
                }
            }
        }
        Ok(true)
    }

    fn trouble(&mut self, host: Host) {
        if self.rng.bool() {
            self.cut_off(host);
        }
        if self.rng.bool() {
            self.world.crash(host);
            self.world.boot(host);
        }
    }

    /// Destroys a machine, and starts an empty one: in its place, or under another name and address.
    fn replace(&mut self, host: Host) {
        let new = if self.world.machines.len() < MAX_MACHINES && self.rng.bool() {
            self.world.destroy(host);
            self.world.add_machine(pick(&mut self.rng, &self.regions))
        } else {
            self.world.wipe(host);
            host
        };
        self.afterwards(Undo::Boot(new));
    }

    /// Machines vanish, but no more than the voters can spare. An operator may say that they are lost.
    pub(super) fn stage_reclaim(&mut self, host: Host) -> Result<bool, Violation> {
        if self.world.divergence().is_some() {
            return Ok(false);
        }
        let mut hosts = self.some_hosts(host);
        hosts.retain(|host| *host != self.anchor);
        let held = &self.world.disk(self.anchor).fleet_state;
        let is_there =
            |id: &&_| self.world.living().iter().any(|it| self.world.disk(*it).member == **id);
        let present = held.voters().iter().filter(is_there).count();
        hosts.truncate(present.saturating_sub(majority(held.voters().len())));
        let members: Vec<_> = hosts.iter().map(|host| self.world.disk(*host).member).collect();
        hosts.iter().for_each(|host| self.replace(*host));
        if self.rng.bool() {
            self.world.retire_lost(self.anchor, &members);
        }
        Ok(!hosts.is_empty())
    }

    /// Nodes drop out one after another into a group of their own, and make strict writes there for
    /// longer than the fleet lets a member be silent.
    pub(super) fn stage_long_silence(&mut self, host: Host) -> Result<bool, Violation> {
        let Some(limit) = self.world.settings.silence_limit else { return Ok(false) };
        let mut side = self.some_hosts(host);
        side.truncate(4);
        let (gap, mut cut) = (pick(&mut self.rng, &[SECOND, limit / 2, 2 * limit]), None);
        for count in 1..=side.len() {
            cut.into_iter().for_each(|cut| self.world.network.heal(cut));
            cut = Some(self.world.isolate(&side[..count]));
            let until = self.world.now() + if count == side.len() { 3 * limit } else { gap };
            while self.world.now() < until {
                let (writer, key) = (pick(&mut self.rng, &side), self.rng.i64(0..self.keys));
                let strict = Mode::Strict { other_region: false };
                self.world.write(writer, vec![Statement::Upsert(1, key)], strict);
                self.write(self.anchor);
                self.pass(SECOND)?;
            }
        }
        cut.into_iter().for_each(|cut| self.afterwards(Undo::Heal(cut)));
        Ok(true)
    }
}
