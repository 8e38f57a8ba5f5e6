//! What goes wrong.

use std::collections::BTreeMap;

use fastrand::Rng;
use meshrow_core::term::{Bundle, Term};

use super::decrees::Config;
use super::host::Node;
use super::replication::Disk;
use super::{FAULTS_END, Kind, World};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Heal,
    Restart,
    Pause,
    Split,
    Isolate,
    CutLinks,
    /// Timers run out early.
    Leap,
    RollBack,
    Wipe,
    Clone,
    PowerCut,
    Reseat,
    /// A voter is retired. It may run for a while yet.
    Retire,
    /// The leader applies no decree for a while.
    Lag,
    ChangeSchema,
    /// Some voters start elsewhere with their disks, and so without their marks.
    Move,
    Unmount,
    RestartAll,
}

const AROUND_DECREES: [(Fault, usize); 6] = [
    (Fault::Lag, 3),
    (Fault::ChangeSchema, 4),
    (Fault::Reseat, 2),
    (Fault::Move, 1),
    (Fault::Unmount, 2),
    (Fault::RestartAll, 2),
];

const WEIGHTS: [(Fault, usize); 12] = [
    (Fault::Restart, 2),
    (Fault::Pause, 2),
    (Fault::Split, 3),
    (Fault::Isolate, 3),
    (Fault::CutLinks, 1),
    (Fault::Leap, 2),
    (Fault::RollBack, 5),
    (Fault::Wipe, 1),
    (Fault::Clone, 1),
    (Fault::PowerCut, 1),
    (Fault::Reseat, 1),
    (Fault::Retire, 2),
];

/// Each history has its own mix.
#[derive(Default)]
pub(super) struct Faults {
    /// The shares of messages that are lost or late, and of bundles that are large.
    pub loss: f64,
    pub late: f64,
    pub large: f64,
    pub slowest_sync: u64,
    pub will_force: bool,
    /// Any number of disks may be out for a while, and so none is ever spoilt.
    has_mounts: bool,
    /// The term that force has broken.
    pub broken: Option<u64>,
    /// Whether any disk has been, so that its vote may have been forgotten.
    pub was_spoilt: bool,
    pub clones: Vec<usize>,
    pub retired: Option<usize>,
    /// Each fault, as many times as it is likely.
    mix: Vec<Fault>,
    gap: u64,
    ambushes: f64,
    /// The members whose disks cannot be trusted, each with the term at that time.
    spoilt: BTreeMap<usize, u64>,
}

impl Faults {
    pub fn draw(rng: &mut Rng, has_decrees: bool) -> Self {
        let mut any = |shares: [f64; 3]| shares[rng.usize(..3)];
        let (loss, late) = (any([0.0, 0.02, 0.1]), any([0.0, 0.02, 0.1]));
        let (large, ambushes) = (any([0.0, 0.0, 0.1]), any([0.0, 0.3, 1.0]));
        let mut mix = vec![Fault::Heal; 30];
        for (fault, weight) in
            WEIGHTS.into_iter().chain(AROUND_DECREES.into_iter().filter(|_| has_decrees))
        {
            mix.extend(vec![fault; weight * [0, 3, 10][rng.usize(..3)]]);
        }
        let (gap, slowest_sync) = ([300, 900, 2_000][rng.usize(..3)], [30, 600][rng.usize(..2)]);
        let will_force = rng.f64() < 0.15;
        let has_mounts = has_decrees && !will_force && rng.u8(..3) == 0;
        let unharmed = Self { has_mounts, ..Self::default() };
        Self { loss, late, large, slowest_sync, will_force, mix, gap, ambushes, ..unharmed }
    }
}

impl World {
    pub(super) fn fault(&mut self) {
        if self.now >= FAULTS_END {
            return;
        }
        let gap = self.rng.u64(..self.faults.gap);
        self.at(gap, Self::fault);
        let node = if self.chance(0.3) { self.leader() } else { self.any_member() };
        let all = self.members.clone();
        for it in &mut self.nodes[..=self.witness] {
            if self.rng.f64() < 0.4 {
                it.images.push(it.disk.clone());
            }
        }
        match self.faults.mix[self.rng.usize(..self.faults.mix.len())] {
            Fault::Heal => self.heal(),
            Fault::Restart => {
                let delay = self.pick(&[1, 300, 3_000]);
                self.restart(node, delay);
            }
            Fault::Pause => self.nodes[node].paused_until = self.now + self.rng.u64(..4_000),
            Fault::Split => all.iter().for_each(|it| self.nodes[*it].side = self.rng.bool()),
            Fault::Isolate => self.isolate(self.leader()),
            Fault::CutLinks => {
                let links = all.iter().flat_map(|from| all.iter().map(|to| (*from, *to)));
                self.cut.extend(links.filter(|(from, to)| from != to && self.rng.f64() < 0.3));
            }
            Fault::Leap => {
                all.iter().for_each(|it| self.nodes[*it].leap += self.rng.u64(..4) * 1_000);
            }
            Fault::PowerCut => {
                self.count("power cuts");
                for node in all {
                    let delay = self.rng.u64(1..1_000);
                    self.boot(node, delay);
                }
            }
            Fault::RestartAll => {
                for node in all {
                    let delay = self.rng.u64(1..1_000);
                    self.restart(node, delay);
                }
            }
            Fault::Move => {
                for node in self.voters.clone() {
                    if self.rng.bool() {
                        self.boot(node, 100);
                    }
                }
            }
            Fault::Lag => {
                let leader = self.leader();
                self.nodes[leader].lags_until = self.now + self.rng.u64(..5_000);
            }
            Fault::ChangeSchema => self.halt(node),
            Fault::Unmount if self.faults.has_mounts => {
                // Some of its last bundles are then on a bare majority.
                let (leader, delay) = (self.leader(), self.rng.u64(80..400));
                self.isolate(leader);
                let beside = self.pick(&self.voters.clone());
                self.nodes[beside].side = true;
                self.at(delay, move |world| {
                    [leader, beside].into_iter().for_each(|it| world.unmount(it))
                });
            }
            Fault::Unmount => {}
            Fault::Reseat => {
                let seat = self.rng.usize(..self.voters.len());
                self.reseat(node, seat);
            }
            Fault::Retire => self.retire(node),
            Fault::Clone => self.clone_node(node),
            kind @ (Fault::RollBack | Fault::Wipe) => {
                let disk = if kind == Fault::Wipe { Disk::default() } else { self.image_of(node) };
                let (side, delay) = (self.any_member(), self.pick(&[1, 100, 1_000]));
                self.roll_back(node, disk, self.nodes[side].side, delay);
            }
        }
    }

    fn reseat(&mut self, proposer: usize, seat: usize) -> bool {
        let may_sit = |it: &usize| !self.voters.contains(it) && self.faults.retired != Some(*it);
        let spare = self.members.iter().copied().find(may_sit);
        let reseat = |it: &mut Config| {
            it.voters[seat] = spare.expect("two members had no seat, and only one retires");
        };
        let passes = match self.has_decrees {
            true => self.vote(proposer, reseat),
            false => (self.reached(proposer).len() >= self.majority())
                .then(|| self.decree(reseat))
                .is_some(),
        };
        if passes {
            self.count("changes of voters");
        }
        passes
    }

    fn retire(&mut self, node: usize) {
        let seat = self.voters.iter().position(|it| *it == node);
        let (proposer, life) = (self.any_member(), self.pick(&[0, 0, 3_000]));
        if let Some(seat) = seat.filter(|_| self.faults.retired.is_none())
            && self.spoil(node)
            && self.reseat(proposer, seat)
        {
            self.faults.retired = Some(node);
            self.at(life.min(FAULTS_END - self.now), move |world| {
                world.members.retain(|it| *it != node);
                world.kill(node);
            });
            self.count("retirements");
        }
    }

    fn restart(&mut self, node: usize, delay: u64) {
        self.kill(node);
        self.at(delay, move |world| {
            if world.nodes[node].participant.is_none()
                && world.members.contains(&node)
                && !world.config().replaced.contains(&node)
            {
                world.start(node);
            }
        });
    }

    pub(super) fn boot(&mut self, node: usize, delay: u64) {
        self.restart(node, delay);
        self.nodes[node].custody = Default::default();
    }

    /// Claims must resume whenever most voters have whole disks.
    pub(super) fn restart_beside_the_dead(&mut self) -> Result<(), &'static str> {
        if !self.has_decrees {
            return Ok(());
        }
        // The term may name a clone that has ended.
        self.members.clone().into_iter().for_each(|it| self.restart(it, 1));
        self.run_for(10_000)?;
        let mut voters = self.voters.clone();
        self.rng.shuffle(&mut voters);
        voters.split_off(self.majority()).into_iter().for_each(|it| self.kill(it));
        voters.iter().for_each(|it| self.restart(*it, 100));
        self.run_for(10_000)?;
        for _ in 0..5 {
            self.begin(voters[0], Kind::Read);
            self.run_for(2_000)?;
            if self.ops.last().is_some_and(|it| it.ended.is_some()) {
                return Ok(());
            }
        }
        Err("stuck though most voters have whole disks")
    }

    fn heal(&mut self) {
        self.cut.clear();
        self.nodes.iter_mut().for_each(|it| it.side = false);
    }

    /// Leaves the leader with the largest minority of voters or none, and one other member.
    fn isolate(&mut self, leader: usize) {
        let leader = self.nodes[leader].member;
        let mut side = Vec::from_iter(self.voters.iter().copied().filter(|it| *it != leader));
        self.rng.shuffle(&mut side);
        side.truncate(self.pick(&[0, self.majority() - 2]));
        side.extend([leader, self.witness]);
        self.members.iter().for_each(|it| self.nodes[*it].side = side.contains(it));
    }

    fn image_of(&mut self, node: usize) -> Disk {
        let latest = self.nodes[node].images.iter().rev().nth(self.rng.usize(..3));
        latest.cloned().unwrap_or_default()
    }

    /// The fault model: only a minority, each of them until a later term has seated it.
    fn spoil(&mut self, node: usize) -> bool {
        let others = self.faults.spoilt.keys().filter(|it| **it != node).count();
        let may = !self.faults.has_mounts
            && self.now < FAULTS_END
            && node < self.witness
            && 2 * (others + 1) < self.voters.len();
        self.faults.was_spoilt |= may;
        self.faults.spoilt.extend(may.then_some((node, self.last_term)));
        may
    }

    pub(super) fn on_seated(&mut self, node: usize, term: &Term) {
        let (run, Faults { clones, spoilt, retired, .. }) =
            (self.nodes[node].run, &mut self.faults);
        if term.id.0 == self.last_term
            && let Some(gone) = retired
            && term.acceptors.iter().all(|it| it.member.0 != *gone as u64)
        {
            spoilt.remove(gone);
        }
        if clones.is_empty()
            && *retired != Some(node)
            && term.acceptors.iter().all(|it| it.member != run.member || *it == run)
        {
            spoilt.retain(|member, since| *member != node || term.id.0 <= *since);
        }
    }

    fn roll_back(&mut self, node: usize, disk: Disk, side: bool, delay: u64) -> bool {
        let may = self.spoil(node);
        if may {
            self.restart(node, delay);
            self.nodes[node].disk = Disk { id: self.new_id(), ..disk };
            self.nodes[node].side = side;
            self.count("rollbacks and wipes");
        }
        may
    }

    fn clone_node(&mut self, node: usize) {
        if self.spoil(node) {
            let (clone, disk) = (self.nodes.len(), self.image_of(node));
            self.nodes.push(Node::new(node, &mut self.rng));
            (self.nodes[clone].disk, self.nodes[clone].side) = (disk, self.rng.bool());
            self.faults.clones.push(clone);
            self.start(clone);
            let life = self.rng.u64(..4_000).min(FAULTS_END - self.now);
            self.at(life, move |world| {
                world.kill(clone);
                world.faults.clones.retain(|it| *it != clone);
                world.faults.spoilt.insert(node, world.last_term);
            });
            self.count("clones");
        }
    }

    /// Few nodes hear of this commit, and then the leader forgets it.
    pub(super) fn ambush_leader(&mut self, leader: usize, bundle: &Bundle) {
        let holders = self.members.iter().filter(|it| self.nodes[**it].disk.holds(&bundle.deps));
        let share = if holders.count() == 1 { 0.5 } else { 0.02 };
        if self.now < FAULTS_END && self.chance(share * self.faults.ambushes) {
            self.isolate(leader);
            let (disk, delay) = (self.image_of(leader), self.rng.u64(80..400));
            self.at(delay, move |world| {
                if world.roll_back(leader, disk, false, 1) && world.rng.bool() {
                    (0..world.witness).for_each(|it| world.restart(it, 1));
                }
            });
        }
    }

    /// It forgets that it has stopped, and meets the old leader again.
    pub(super) fn ambush_acceptor(&mut self, node: usize) {
        if self.chance(0.1 * self.faults.ambushes) {
            let (disk, side) = (self.nodes[node].disk.clone(), self.nodes[self.leader()].side);
            self.at(1, move |world| _ = world.roll_back(node, disk, side, 1));
        }
    }

    pub(super) fn end_faults(&mut self) -> Result<(), &'static str> {
        (self.faults.loss, self.faults.late, self.faults.ambushes) = (0.0, 0.0, 0.0);
        self.heal();
        if self.faults.will_force { self.force() } else { Ok(()) }
    }

    /// Destroys most voters and one other member. The survivors become the voters, and must close the term.
    fn force(&mut self) -> Result<(), &'static str> {
        let mut lost = self.voters.clone();
        self.rng.shuffle(&mut lost);
        lost.truncate(self.majority());
        lost.push(self.witness);
        self.members.retain(|it| !lost.contains(it));
        lost.into_iter().for_each(|it| self.kill(it));
        self.run_for(10_000)?;
        // Force waits until its node has every decree that a survivor holds.
        let places = self.members.iter().map(|it| self.nodes[*it].disk.place().0);
        let term = places.max().expect("some member is left");
        self.decrees.retain(|closes, _| *closes < term);
        // With no term there is nothing to break, and a client's request asks for the first.
        self.faults.broken = Some(term).filter(|it| *it > 0);
        self.keep_known_decrees();
        for node in self.members.clone() {
            self.nodes[node].memory.inbox.clear();
            let delay = self.rng.u64(..1_000);
            self.at(delay, move |world| world.nodes[node].disk.broken = world.faults.broken);
        }
        self.count("forced");
        Ok(())
    }
}
