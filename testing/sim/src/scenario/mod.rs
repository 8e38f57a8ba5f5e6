//! A random run: a fleet, its load and its faults, all drawn from one seed.
//!
//! Each seed turns on only some kinds of fault. Runs with few kinds go deeper into each than a
//! uniform mix would.

mod bad_links;
mod branches;
mod churn;
mod departures;
mod eviction;
mod faults;
mod late;
mod moves;
mod voters;

use std::panic::{AssertUnwindSafe, catch_unwind};

use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_geo::Region;

pub use self::faults::{
    BAD_LINKS_FROM, BRANCHES_FROM, CHURN_FROM, CLAIMS_FROM, DEPARTURES_FROM, EVICTIONS_FROM,
    GUARANTORS_FROM, LATE_WRITES_FROM, MINORITIES_FROM, MOVES_FROM, VOTER_TROUBLE_FROM,
    fault_names,
};
use self::faults::{Fault, Undo};
use crate::disk::Disk;
use crate::network::Host;
use crate::queue::Queue;
use crate::verdict::{Bug, Check, Violation};
use crate::world::{Counts, Mode, Settings, Statement, World, trace};

const STEP: Micros = 20 * MILLI;

/// What came of one seed.
#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// On success, the time from healing to identical answers.
    pub result: Result<Micros, Violation>,
    pub counts: Counts,
    pub simulated: Micros,
    /// Half of the voters were on old, cloned or empty disks at once, or an image was trusted.
    pub is_beyond_model: bool,
}

struct Scenario {
    world: World,
    rng: fastrand::Rng,
    regions: Vec<&'static Region>,
    /// The kinds of fault that are on, each as often as its weight.
    deck: Vec<(Fault, &'static str)>,
    undo: Queue<Undo>,
    backups: Vec<(Host, Disk)>,
    /// Disks that a backup took the place of.
    originals: Vec<(Host, Disk)>,
    /// Keeps its disk and is never retired, so that the fleet itself is never lost.
    anchor: Host,
    /// The one machine whose disk is rolled back unseen, except in seeds that stage branches.
    unreliable: Host,
    longest_fault: Micros,
    keys: i64,
    /// The mean time between two requests to the linearizable table, if there is one.
    claim_gap: Option<Micros>,
}

/// Runs one seed from founding to the last check.
pub fn run(seed: u64, bug: Option<Bug>, trace: u8) -> Report {
    let mut scenario = Scenario::new(seed, bug, trace);
    let result = catch_unwind(AssertUnwindSafe(|| scenario.play())).unwrap_or_else(|panic| {
        let text = panic
            .downcast_ref::<String>()
            .map(String::as_str)
            .or(panic.downcast_ref::<&str>().copied());
        let detail = format!("panic: {}", text.unwrap_or_default());
        let panicked = Violation { check: Check::Health, at: scenario.world.now(), detail };
        Err(scenario.world.violation().unwrap_or(panicked))
    });
    let (simulated, World { counts, history, .. }) = (scenario.world.now(), scenario.world);
    Report { result, simulated, counts, is_beyond_model: history.is_beyond_model }
}

fn pick<T: Copy>(rng: &mut fastrand::Rng, options: &[T]) -> T {
    options[rng.usize(..options.len())]
}

impl Scenario {
    fn new(seed: u64, bug: Option<Bug>, trace: u8) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let size = if rng.u8(..25) == 0 {
            rng.usize(13..18)
        } else {
            pick(&mut rng, &[2, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7, 9])
        };
        let all = meshrow_geo::regions();
        let regions: Vec<_> = (0..rng.usize(1..5)).map(|_| &all[rng.usize(..all.len())]).collect();
        let mut settings = Settings {
            log_limit: pick(&mut rng, &[30, 200, 10_000]),
            sync: pick(&mut rng, &[MILLI, 10 * MILLI, 80 * MILLI]),
            transfer: pick(&mut rng, &[50 * MILLI, 500 * MILLI, 3 * SECOND]),
            log_travels_with_snapshot: rng.u8(..4) > 0,
            named_regions: rng.u8(..5) > 0,
            has_keys: true,
            previews: faults::has_previews(seed),
            bug,
            trace,
            ..Settings::default()
        };
        let deck = faults::deal(seed, &mut rng);
        settings.replaced_grace = pick(&mut rng, &[10 * SECOND, settings.replaced_grace]);
        // With most voters gone, an operator would have to turn this off.
        settings.waits_for_voters =
            seed.is_multiple_of(2) && deck.iter().all(|(fault, _)| fault.keeps_disks());
        settings.trusts_disks =
            seed % 8 == 1 && !deck.iter().any(|(fault, _)| fault.makes_images());
        // It may retire the anchor, so the fleet must not depend on that one's disk.
        let has_limit = seed >= CHURN_FROM && faults::is_gentle(seed) && seed % 5 < 3;
        settings.silence_limit = has_limit.then_some([8, 12, 20][(seed % 5) as usize % 3] * SECOND);
        settings.reboots = [0, 30, 100][(seed / 4 % 3) as usize];
        // In a small fleet a trusted clone may become the only voter, and that is as good as force.
        settings.trusts_images = size >= 4 && (seed / 12).is_multiple_of(3) && seed < BRANCHES_FROM;
        settings.takes_stale_word = (GUARANTORS_FROM..MOVES_FROM).contains(&seed) && seed % 7 < 4;
        let anchor = rng.usize(..size);
        if trace > 0 {
            println!("{size} nodes, anchor n{anchor}, {settings:?}");
        }
        Self {
            world: World::new(rng.u64(..), settings, (0..size).map(|i| regions[i % regions.len()])),
            regions,
            deck,
            undo: Queue::default(),
            backups: Vec::new(),
            originals: Vec::new(),
            anchor,
            unreliable: (anchor + rng.usize(1..size)) % size,
            longest_fault: pick(&mut rng, &[2, 8, 30]) * SECOND,
            keys: pick(&mut rng, &[2, 6, 20]),
            claim_gap: faults::has_claims(seed).then(|| pick(&mut rng, &[60, 300, 2000]) * MILLI),
            rng,
        }
    }

    fn play(&mut self) -> Result<Micros, Violation> {
        self.world.await_that(Check::Converges, 30 * SECOND, World::divergence)?;
        self.world.run(self.rng.u64(..4 * SECOND))?;
        let write_gap = pick(&mut self.rng, &[100 * MILLI, 200 * MILLI, SECOND]);
        let fault_gap = pick(&mut self.rng, &[SECOND / 2, 2 * SECOND, 6 * SECOND]);
        for _ in 0..self.rng.u64(20..90) * SECOND / STEP {
            let mut due = |gap| self.rng.u64(..gap) < STEP;
            let (write, read, backup, fault) =
                (due(write_gap), due(SECOND), due(3 * SECOND), due(fault_gap));
            let host = self.any_host();
            if write {
                self.write(host);
            }
            if read {
                self.world.read(host);
                self.world.await_spread(host);
                self.world.check_staleness(host);
            }
            if backup {
                self.backups.push((host, self.world.disk(host).clone()));
            }
            if let Some(&(fault, name)) = self.rng.choice(&self.deck).filter(|_| fault)
                && self.inflict(fault, host)?
            {
                self.world.count(name);
            }
            self.step()?;
        }
        trace!(self.world, 1, 0, "and all others are healed");
        self.world.settle()
    }

    fn step(&mut self) -> Result<(), Violation> {
        while let Some(undo) = self.undo.next_until(self.world.now()) {
            self.end(undo);
        }
        if self.claim_gap.is_some_and(|gap| self.rng.u64(..gap) < STEP) {
            let host = self.any_host();
            self.world.claim(host, self.rng.u8(..3) > 0);
        }
        self.world.run(STEP)
    }

    fn pass(&mut self, duration: Micros) -> Result<(), Violation> {
        (0..duration / STEP).try_for_each(|_| self.step())
    }

    fn any_host(&mut self) -> Host {
        pick(&mut self.rng, &self.world.living())
    }

    /// `host` and a random share of the others.
    fn some_hosts(&mut self, host: Host) -> Vec<Host> {
        let share = pick(&mut self.rng, &[0.0, 0.2, 0.5]);
        self.world
            .living()
            .into_iter()
            .filter(|other| *other == host || self.rng.f64() < share)
            .collect()
    }

    fn write(&mut self, host: Host) {
        if !self.is_living(host) {
            return;
        }
        let (rng, schema) = (&mut self.rng, &self.world.disk(host).schema);
        let mut statements = Vec::new();
        for _ in 0..rng.usize(1..4) {
            let Some((&table, columns)) = rng.choice(&schema.tables) else { return };
            let key = rng.i64(0..self.keys);
            let (upsert, delete) = (Statement::Upsert(table, key), Statement::Delete(table, key));
            statements.extend(match rng.u8(..8) {
                0..2 => vec![upsert],
                2..4 => vec![delete],
                4 => vec![delete, upsert],
                _ => vec![Statement::Update(table, key, rng.choice(columns).copied().unwrap_or(0))],
            });
        }
        match rng.u16(..600) {
            0 => statements.push(Statement::Pad(1_100_000)),
            1..8 => statements.push(Statement::Pad(rng.usize(60_000..300_000))),
            _ => {}
        }
        let strict = Mode::Strict { other_region: rng.u8(..4) == 0 };
        let mode = if rng.u8(..5) == 0 { strict } else { Mode::Local };
        self.world.write(host, statements, mode);
    }
}
