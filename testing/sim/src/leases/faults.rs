//! Random histories: agents come and go, clients ban, and machines, links and one clock fail.

use std::collections::BTreeSet;

use meshrow_core::ids::{Micros, SECOND};

use super::{Broken, Fleet, Key, REGION};
use crate::network::Host;

/// A cut or a calm that lasts this long has been noticed by all.
const LONG: Micros = 20 * SECOND;
const SKEWS: [i64; 5] = [0, 7200, -7200, 20, -20];

impl Fleet {
    pub(super) fn play_faults(&mut self) -> Result<(), Broken> {
        let (hosts, wrong) = (self.world.hosts(), self.rng.usize(self.world.hosts()));
        self.has_only_cuts = self.rng.u8(..3) == 0;
        self.last_fault = self.world.now();
        hosts.clone().for_each(|host| _ = self.spawn(host));
        for second in 0..150 {
            let host = self.rng.usize(hosts.clone());
            self.churn(host);
            if self.rng.u8(..20) == 0 {
                self.world.machines[wrong].skew = SKEWS[self.rng.usize(..5)] * SECOND as i64;
            }
            if !self.has_only_cuts {
                if self.rng.u8(..100) < if second % 50 < 18 { 35 } else { 0 } {
                    self.fail(host);
                }
            } else if self.world.now() >= self.last_fault + LONG
                && second < 130
                && self.rng.u8(..4) == 0
            {
                if self.sides.iter().any(|it| *it != 0) { self.heal() } else { self.split(host, 3) }
            }
            self.run(SECOND)?;
        }
        self.heal();
        self.world.living().into_iter().for_each(|host| self.bring_back(host));
        Ok(())
    }

    fn churn(&mut self, host: Host) {
        if self.rng.u8(..7) == 0 && self.world.machines[host].disk.is_some() {
            self.spawn(host);
        }
        if self.rng.u8(..10) == 0 {
            let agent = self.rng.usize(..self.agents.len());
            self.kill_agent(agent);
        }
        for _ in 0..self.rng.usize(..3) {
            let ban =
                Key::Ban(self.world.true_wall() + self.rng.u64(..12 * SECOND), self.next_serial());
            self.processes[host].iter_mut().for_each(|it| it.asked.inserts.push(ban));
        }
    }

    pub fn kill_agent(&mut self, agent: usize) {
        let (agent, now) = (&mut self.agents[agent], self.world.now());
        let is_paused = self.world.origin(agent.host).is_some() && !self.world.answers(agent.host);
        agent.has_sent |= agent.died.is_none() && is_paused;
        agent.died.get_or_insert(now);
    }

    fn kill_agents(&mut self, host: Host, percent: u8) {
        for agent in 0..self.agents.len() {
            if self.agents[agent].host == host && self.rng.u8(..100) < percent {
                self.kill_agent(agent);
            }
        }
    }

    fn fail(&mut self, host: Host) {
        let down =
            Vec::from_iter(self.world.living().into_iter().filter(|it| !self.world.answers(*it)));
        self.last_fault = self.world.now();
        match (self.rng.u8(..8), down.first()) {
            (0, _) => self.split(host, 4),
            (1 | 2, _) => self.heal(),
            (3 | 4, _) if down.len() < 3 && self.world.answers(host) => {
                if self.rng.bool() {
                    self.world.pause(host)
                } else {
                    self.world.kill(host)
                }
                self.kill_agents(host, 40);
                self.count("fault: a crash or a pause");
            }
            (5 | 6, Some(down)) => self.bring_back(*down),
            (7, _) if self.world.living().len() == self.sides.len() => {
                self.world.destroy(host);
                self.kill_agents(host, 100);
            }
            _ => {}
        }
    }

    fn bring_back(&mut self, host: Host) {
        if self.world.origin(host).is_some() {
            self.world.resume(host);
        } else {
            // What was sent to its last run is lost.
            self.agents.iter_mut().filter(|it| it.host == host).for_each(|it| it.has_sent = false);
            self.world.boot(host);
        }
    }

    /// Cuts off a host, its region, every region, or, as the fourth kind, random hosts.
    fn split(&mut self, pick: Host, kinds: usize) {
        self.heal();
        let kind = self.rng.usize(..kinds);
        for host in self.world.hosts() {
            let is_near = host / REGION == pick / REGION;
            self.sides[host] =
                [usize::from(host == pick), is_near.into(), host / REGION, self.rng.usize(..3)]
                    [kind];
        }
        for side in BTreeSet::from_iter(self.sides.clone()) {
            let hosts = Vec::from_iter(self.world.hosts().filter(|it| self.sides[*it] == side));
            self.world.isolate(&hosts);
        }
        self.count("fault: a cut");
    }

    pub fn split_off(&mut self, hosts: &[Host]) {
        hosts.iter().for_each(|host| self.sides[*host] = 1);
        self.world.isolate(hosts);
        self.last_fault = self.world.now();
    }

    /// Has a host delete the presence of an agent's holder, as after a false verdict.
    pub fn hide_wrongly(&mut self, host: Host, agent: usize) {
        let holder = self.world.disk(self.agents[agent].host).member;
        let rows = self.tables[host].presences().filter(|it| it.member == holder);
        let process = self.processes[host].as_mut().expect("it runs");
        process.asked.deletes.extend(rows.map(Key::Presence));
        self.last_fault = self.world.now();
    }

    pub fn heal(&mut self) {
        self.world.network.heal_all();
        self.sides.fill(0);
        self.last_fault = self.world.now();
    }
}
