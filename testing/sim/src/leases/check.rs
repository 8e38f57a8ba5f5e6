//! What leases and expiry promise.

use std::collections::BTreeSet;

use meshrow_core::ids::{Micros, SECOND};

use super::{Broken, Fleet, Key, REGION};
use crate::network::Host;

/// This long after a fault, each side shows all that it can know.
const SETTLED: Micros = 25 * SECOND;
/// A row may blink for a host that has been apart from its holder within this time.
const REUNITED: Micros = 15 * SECOND;
/// The longest that a settled side keeps a ban after its deadline. Several janitors may come before
/// the first that can tell the time.
const OVERDUE: Micros = 5 * SECOND;

impl Fleet {
    fn ensure(&self, holds: bool, what: &str, host: Host) -> Result<(), Broken> {
        holds.then_some(()).ok_or_else(|| format!("{what}: n{host} at {} µs", self.world.now()))
    }

    pub(super) fn check_deletes(&self, host: Host, deletes: &[Key]) -> Result<(), Broken> {
        deletes.iter().try_for_each(|key| match *key {
            Key::Lease(id) => {
                let is_live =
                    self.agents.iter().any(|it| it.lease == Some(id) && it.died.is_none());
                self.ensure(!is_live, "a live agent's rows were deleted", host)
            }
            Key::Ban(deadline, _) => {
                self.ensure(deadline <= self.world.true_wall(), "a row expired early", host)
            }
            Key::Presence(_) => Ok(()),
        })
    }

    pub(super) fn check(&mut self) -> Result<(), Broken> {
        let now = self.world.now();
        for host in self.answering() {
            let apart = self.world.hosts().filter(|it| self.sides[*it] != self.sides[host]);
            self.apart.extend(apart.map(|other| ((host, other), now)));
            // A host that was alone comes back like one that was down, for its own readers too.
            if self.side_of(host).count() == 1 {
                self.apart.insert((host, host), now);
            }
            for agent in 0..self.agents.len() {
                self.check_agent(host, agent)?;
            }
            if now >= self.last_fault + SETTLED && self.side_of(host).count() >= 3 {
                let overdue = self.tables[host].bans_until(self.world.true_wall() - OVERDUE).next();
                self.ensure(overdue.is_none(), "expiry stalled", host)?;
            }
        }
        Ok(())
    }

    fn side_of(&self, host: Host) -> impl Iterator<Item = Host> {
        self.answering().into_iter().filter(move |it| self.sides[*it] == self.sides[host])
    }

    /// Whether a host's side has most voters, or most of a region that it shares with the other.
    fn can_judge(&self, host: Host, other: Host) -> bool {
        let voters = self.world.disk(host).fleet_state.voters();
        let near = self.side_of(host).filter(|it| voters.contains(&self.world.disk(*it).member));
        let neighbours = self.side_of(host).filter(|it| it / REGION == other / REGION);
        2 * near.count() > voters.len()
            || host / REGION == other / REGION && 2 * neighbours.count() > REGION
    }

    fn check_agent(&mut self, host: Host, number: usize) -> Result<(), Broken> {
        let (now, is_served) = (self.world.now(), self.serves(host, number));
        let was_served = match is_served {
            true => !self.served.insert((host, number)),
            false => self.served.remove(&(host, number)),
        };
        let agent = &self.agents[number];
        let Some((lease, renewed)) = agent.lease.zip(agent.renewed) else { return Ok(()) };
        let has_stayed = self
            .apart
            .get(&(host, agent.host))
            .is_none_or(|at| now > at + REUNITED || host == agent.host && *at == now);
        if self.has_only_cuts && agent.died.is_none() && has_stayed && was_served {
            self.ensure(is_served, "a live agent's row blinked", host)?;
        }
        if let Some(died) = agent.died.filter(|_| is_served) {
            let mut rows = self.tables[host].presences().filter(|it| it.member == lease.holder);
            self.ensure(rows.any(|it| self.born[&it] <= died), "a dead agent came back", host)?;
        }
        if now < self.last_fault + SETTLED {
            return Ok(());
        }
        let has_lease = self.tables[host].rows.contains(&Key::Lease(lease));
        if self.side_of(host).all(|it| it != agent.host) {
            self.ensure(
                !is_served || !self.can_judge(host, agent.host),
                "a dead machine is served",
                host,
            )
        } else if agent.died.is_none() {
            // A holder's first presence row follows its first lease.
            let is_new = now < agent.started + 2 * SECOND;
            self.ensure(is_served || is_new, "a live agent is hidden", host)
        } else {
            let is_late = now > renewed + agent.ttl * SECOND + SECOND;
            self.ensure(!has_lease || !is_late, "a dead agent's rows are still there", host)
        }
    }

    /// With every fault over, all copies hold just the live agents' leases, and nothing more is written.
    pub(super) fn check_the_end(&mut self) -> Result<(), Broken> {
        self.run(10 * SECOND)?;
        self.last_fault = self.world.now();
        self.retire_the_destroyed()?;
        self.run(SETTLED + 5 * SECOND)?;
        let live = self.agents.iter().filter(|it| it.died.is_none());
        let live = BTreeSet::from_iter(live.map(|it| it.lease));
        for host in self.world.living() {
            let (tables, first) = (&self.tables[host], &self.tables[self.world.living()[0]]);
            self.ensure(tables.rows == first.rows, "copies differ", host)?;
            self.ensure(
                tables.leases().map(Some).eq(live.iter().copied()),
                "leases are left over",
                host,
            )?;
            self.ensure(
                tables.bans_until(Micros::MAX).next().is_none(),
                "bans are left over",
                host,
            )?;
        }
        let written = self.changes.len();
        self.run(15 * SECOND)?;
        self.ensure(self.changes.len() == written, "a quiet fleet writes", 0)
    }

    fn retire_the_destroyed(&mut self) -> Result<(), Broken> {
        let (living, host) = (self.world.living(), self.world.living()[0]);
        let members = Vec::from_iter(living.iter().map(|it| self.world.disk(*it).member));
        for _ in 0..20 {
            let mut known = self.world.disk(host).fleet_state.members().map(|it| it.0);
            let Some(gone) = known.find(|id| !members.contains(id)) else { return Ok(()) };
            drop(known);
            self.world.retire(host, gone);
            self.last_fault = self.world.now();
            self.run(3 * SECOND)?;
        }
        self.ensure(false, "a member could not be retired", host)
    }
}
