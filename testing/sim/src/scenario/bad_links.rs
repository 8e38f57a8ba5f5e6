//! Links that work, but badly.

use std::collections::BTreeSet;

use meshrow_core::ids::{MILLI, Micros, SECOND};

use super::faults::{MAX_MACHINES, Undo};
use super::{Scenario, pick};
use crate::network::{CutId, Host};
use crate::world::{Mode, Statement, trace};

/// A link between two sets of hosts that comes and goes.
pub struct Flap {
    sides: [BTreeSet<Host>; 2],
    cut: Option<CutId>,
    period: Micros,
    until: Micros,
}

impl Scenario {
    fn region_of(&self, host: Host) -> BTreeSet<Host> {
        let name = |host: Host| self.world.machines[host].region.name;
        self.world.hosts().filter(|other| name(*other) == name(host)).collect()
    }

    /// Puts a region behind a thin link, and has some node write more than that carries.
    pub(super) fn fill_link(&mut self, host: Host) {
        let bytes_per_second = pick(&mut self.rng, &[20_000, 60_000, 250_000]);
        let queue = pick(&mut self.rng, &[20 * MILLI, 100 * MILLI, SECOND]);
        trace!(self.world, 1, host, "has a region's link of {bytes_per_second} bytes a second");
        self.world.network.share_link(self.region_of(host), bytes_per_second, queue);
        self.afterwards(Undo::Widen(host));
        let writer = pick(&mut self.rng, &self.world.living());
        for _ in 0..self.rng.usize(10..60) {
            let pad = Statement::Pad(pick(&mut self.rng, &[1000, 4000, 4000, 30_000]));
            self.world.write(writer, vec![Statement::Upsert(1, 0), pad], Mode::Local);
        }
    }

    pub(super) fn begin_flapping(&mut self, host: Host) {
        let other = self.rng.usize(self.world.hosts());
        let sides = [self.region_of(host), self.region_of(other)];
        let period = pick(&mut self.rng, &[200 * MILLI, SECOND, 3 * SECOND]);
        trace!(self.world, 1, host, "sees the link between {sides:?} flap each {period} µs");
        self.flap(Flap { sides, cut: None, period, until: self.world.now() + self.longest_fault });
    }

    pub(super) fn flap(&mut self, mut flap: Flap) {
        let (now, [from, to]) = (self.world.now(), flap.sides.clone());
        match flap.cut.take() {
            Some(cut) => self.world.network.heal(cut),
            None if now < flap.until => flap.cut = Some(self.world.network.cut(from, to, true)),
            None => return,
        }
        self.undo.at(now + flap.period, Undo::Flap(flap));
    }

    pub(super) fn half_cut(&mut self, host: Host) {
        let bridge = self.rng.usize(self.world.hosts());
        trace!(self.world, 1, host, "reaches only n{bridge}");
        let others = (0..MAX_MACHINES).filter(|other| ![host, bridge].contains(other)).collect();
        let cut = self.world.network.cut([host].into(), others, true);
        self.afterwards(Undo::Heal(cut));
    }
}
