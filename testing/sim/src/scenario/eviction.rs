//! A member is evicted, and its machine tries every way back in.

use meshrow_core::ids::{HlcTimestamp, SECOND};

use super::Scenario;
use super::faults::{Fault, MAX_MACHINES};
use crate::network::Host;
use crate::operator::CONVERGE_WITHIN;
use crate::verdict::{Check, Violation};
use crate::world::{Restore, World};

impl Scenario {
    /// The vote meets crashes and partitions, so some nodes go on talking to the machine for a while.
    pub(super) fn stage_eviction(&mut self, victim: Host) -> Result<bool, Violation> {
        if victim == self.anchor || self.world.machines.len() + 2 > MAX_MACHINES {
            return Ok(false);
        }
        self.undo = Default::default();
        self.world.settle()?;
        let (image, member) = (self.world.disk(victim).clone(), self.world.disk(victim).member);
        for fault in [
            Fault::Partition,
            Fault::BrokenLinks,
            Fault::CrashAtAMoment,
            Fault::Crash,
            Fault::BadWeather,
        ] {
            if self.rng.u8(..3) == 0 {
                let host = if self.rng.bool() { victim } else { self.any_host() };
                self.inflict(fault, host)?;
            }
        }
        self.world.machines[victim].is_outlaw = true;
        let asked = self.any_host();
        self.world.evict(asked, member);
        for _ in 0..self.rng.u8(..12) {
            self.write_everywhere()?;
        }
        self.world.heal();
        let is_done = |world: &World| world.history.retired.contains(&member);
        let anchor = self.anchor;
        self.world.run(5 * SECOND)?;
        self.world.insist("an eviction", |world, _| world.evict(anchor, member), is_done)?;
        self.world.await_that(Check::ShutOut, CONVERGE_WITHIN, |world| {
            let is_unaware = |host: &Host| match *host == victim {
                true => world.answers(victim),
                false => !world.disk(*host).fleet_state.is_retired(member),
            };
            world
                .living()
                .into_iter()
                .find(is_unaware)
                .map(|it| format!("n{it} knows of no eviction"))
        })?;

        let region = self.world.machines[victim].region;
        let outlaws = [victim, self.world.add_machine(region), self.world.add_machine(region)];
        let how = if self.rng.bool() { Restore::Detected } else { Restore::Undetected };
        self.world.restore(outlaws[1], image, how);
        for host in outlaws {
            (self.world.machines[host].is_outlaw, self.world.machines[host].is_trusted) =
                (true, false);
            self.world.boot(host);
        }
        self.check_shut_out(&outlaws)?;
        outlaws.into_iter().for_each(|host| drop(self.world.destroy(host)));
        outlaws.into_iter().for_each(|host| self.world.machines[host].is_outlaw = false);
        for disks in [&mut self.backups, &mut self.originals] {
            disks.retain(|(owner, _)| *owner != victim);
        }
        self.world.issue_ticket().map(|()| true)
    }

    fn write_everywhere(&mut self) -> Result<(), Violation> {
        self.world.living().into_iter().for_each(|host| self.write(host));
        self.pass(SECOND / 2)
    }

    /// No later write may cross between the outlaws and the others, and no outlaw may be a member.
    fn check_shut_out(&mut self, outlaws: &[Host]) -> Result<(), Violation> {
        let earlier: Vec<HlcTimestamp> = self.world.history.writes.keys().copied().collect();
        (0..12).try_for_each(|_| self.write_everywhere())?;
        let world = &mut self.world;
        let fleet_state = |host: Host| &world.disk(host).fleet_state;
        let mut later = world.history.writes.values().filter(|it| !earlier.contains(&it.stamp));
        let crossed = later.find(|write| {
            let holders =
                || world.living().into_iter().filter(|it| fleet_state(*it).contains(write.id));
            holders().any(|it| outlaws.contains(&it)) && holders().any(|it| !outlaws.contains(&it))
        });
        let is_member =
            |it: &&Host| fleet_state(self.anchor).member(world.disk(**it).member).is_some();
        let breach = (crossed.map(|it| format!("{:?} has crossed", it.id)))
            .or_else(|| outlaws.iter().find(is_member).map(|it| format!("n{it} has joined")));
        breach.into_iter().for_each(|detail| world.violate(Check::ShutOut, detail));
        world.run(0)
    }
}
