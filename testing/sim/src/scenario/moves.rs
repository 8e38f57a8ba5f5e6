//! Nodes that boot at other addresses, and are interrupted on the way.

use meshrow_core::ids::{MILLI, SECOND};

use super::faults::{MAX_MACHINES, Undo};
use super::{Scenario, pick};
use crate::network::Host;
use crate::verdict::Violation;
use crate::world::{Mode, Statement, Trip};

impl Scenario {
    pub(super) fn stage_region_move(&mut self, host: Host) -> Result<bool, Violation> {
        let region = |host: Host| self.world.machines[host].region.name;
        let mut hosts = self.world.living();
        hosts.retain(|it| region(*it) == region(host));
        self.stage_move(hosts)
    }

    /// The nodes may first write while they are cut off. After the move they may restart, move on or
    /// move back, at any moment before their first answer.
    pub(super) fn stage_move(&mut self, mut hosts: Vec<Host>) -> Result<bool, Violation> {
        if self.rng.bool() {
            let cut = self.world.isolate(&hosts);
            let pad = Statement::Pad(pick(&mut self.rng, &[0, 300_000]));
            let strict = Mode::Strict { other_region: false };
            self.world.write(hosts[0], vec![Statement::Upsert(1, 0), pad], strict);
            hosts.iter().for_each(|host| self.write(*host));
            self.pass(SECOND / 2)?;
            hosts.iter().for_each(|host| self.world.kill(*host));
            self.world.network.heal(cut);
        }
        for round in 0..pick(&mut self.rng, &[1, 2, 2, 3]) {
            hosts.retain(|host| self.is_living(*host));
            for host in &mut hosts {
                match if round == 0 { 0 } else { self.rng.u8(..4) } {
                    0 | 1 => *host = self.relocate(*host),
                    2 => self.world.reboot(*host),
                    _ => self.world.kill(*host),
                }
            }
            hosts.iter().for_each(|host| self.world.boot(*host));
            match hosts.first() {
                Some(first) if self.rng.bool() => self.await_step_of_move(*first)?,
                _ => {
                    let pause = self.rng.u64(..3 * SECOND);
                    self.pass(pause)?;
                }
            }
        }
        hosts.into_iter().for_each(|host| self.afterwards(Undo::Boot(host)));
        Ok(true)
    }

    /// Runs until some voter has accepted a decree, or until the disk has a new id.
    fn await_step_of_move(&mut self, host: Host) -> Result<(), Violation> {
        let (member, awaits_vote) = (self.world.disk(host).member, self.rng.bool());
        for _ in 0..2000 {
            let mut disks = self.world.machines.iter().filter_map(|it| it.disk.as_ref());
            let is_voted = disks.any(|it| {
                it.vote.as_ref().is_some_and(|vote| {
                    vote.accepted().is_some() && vote.slot() > it.fleet_state.decree_number()
                })
            });
            if awaits_vote && is_voted
                || !self.is_living(host)
                || self.world.disk(host).member != member
            {
                break;
            }
            self.world.run(2 * MILLI)?;
        }
        Ok(())
    }

    /// The new address may be one that this node or another has had before.
    fn relocate(&mut self, host: Host) -> Host {
        let free: Vec<_> = self.world.hosts().filter(|it| !self.is_living(*it)).collect();
        let has_room = self.world.machines.len() < MAX_MACHINES;
        let to = match self.rng.choice(free) {
            Some(to) if !has_room || self.rng.bool() => {
                self.world.relocate_to(host, to);
                to
            }
            _ if has_room => self.world.relocate(host),
            _ => host,
        };
        if host == self.anchor {
            // That fault was meant for an earlier disk of the machine.
            self.world.machines[to].trip.take_if(|trip| *trip == Trip::DestroyAfterStrict);
        }
        if host == self.anchor && to == self.unreliable {
            // That machine's disk is gone, and the anchor's must not be rolled back in its place.
            (self.anchor, self.unreliable) = (to, host);
            self.backups.iter_mut().chain(&mut self.originals).for_each(|it| {
                it.0 = [(host, to), (to, host)]
                    .iter()
                    .find(|swap| swap.0 == it.0)
                    .map_or(it.0, |it| it.1);
            });
            return to;
        }
        let owners = self.backups.iter_mut().chain(&mut self.originals).map(|it| &mut it.0);
        for known in
            owners.chain([&mut self.anchor, &mut self.unreliable]).filter(|it| **it == host)
        {
            *known = to;
        }
        to
    }
}
