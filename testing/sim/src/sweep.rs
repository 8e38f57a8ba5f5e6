//! Many seeds on many threads, added up.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Mutex;

use meshrow_core::ids::Micros;

use crate::scenario;
use crate::verdict::{Bug, Check, Violation};

/// Failures that are printed for each check.
const SHOWN: usize = 8;

#[derive(Debug, Default)]
pub struct Sweep {
    pub failures: BTreeMap<u64, Violation>,
    /// The seeds whose histories left the fault model.
    pub beyond_model: BTreeSet<u64>,
    /// For each fault and rare path, how often it was reached and in how many seeds.
    pub counts: BTreeMap<&'static str, (u64, u64)>,
    /// The time from healing to identical answers, with its seed.
    convergence: Vec<(Micros, u64)>,
    simulated: Micros,
}

impl Sweep {
    /// The result does not depend on `threads`, which defaults to the number of cores.
    pub fn run(seeds: Range<u64>, bug: Option<Bug>, threads: Option<usize>) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (seeds, sweep) = (Mutex::new(seeds), Mutex::new(Self::default()));
        let next = || seeds.lock().expect("no panic under the lock").next();
        std::thread::scope(|scope| {
            for _ in 0..threads.unwrap_or(cores).max(1) {
                scope.spawn(|| {
                    while let Some(seed) = next() {
                        let report = scenario::run(seed, bug, 0);
                        sweep.lock().expect("no panic under the lock").add(seed, report);
                    }
                });
            }
        });
        let mut sweep = sweep.into_inner().expect("no panic under the lock");
        sweep.convergence.sort_unstable();
        sweep
    }

    /// The seeds that failed inside the fault model.
    pub fn failures_inside(&self) -> impl Iterator<Item = u64> {
        self.failures.keys().copied().filter(|seed| !self.beyond_model.contains(seed))
    }

    fn add(&mut self, seed: u64, report: scenario::Report) {
        self.simulated += report.simulated;
        self.beyond_model.extend(report.is_beyond_model.then_some(seed));
        for (name, count) in report.counts.into_iter().filter(|(_, count)| *count > 0) {
            let (times, seeds) = self.counts.entry(name).or_default();
            (*times, *seeds) = (*times + count, *seeds + 1);
        }
        match report.result {
            Ok(took) => self.convergence.push((took, seed)),
            Err(violation) => drop(self.failures.insert(seed, violation)),
        }
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:44}{:>12}{:>8}", "reached", "times", "seeds")?;
        for (name, (times, seeds)) in &self.counts {
            writeln!(f, "{name:44}{times:>12}{seeds:>8}")?;
        }
        if let Some((slowest, seed)) = self.convergence.last() {
            let seconds = |time: Micros| time as f64 / 1e6;
            let at = |percent: usize| {
                seconds(self.convergence[(self.convergence.len() - 1) * percent / 100].0)
            };
            writeln!(
                f,
                "converged after healing: median {} s, p99 {} s, slowest {} s (seed {seed})",
                at(50),
                at(99),
                seconds(*slowest)
            )?;
        }
        let mut by_check = BTreeMap::<(&str, Check), Vec<_>>::new();
        for failure in &self.failures {
            let place = if self.beyond_model.contains(failure.0) { "beyond" } else { "inside" };
            by_check.entry((place, failure.1.check)).or_default().push(failure);
        }
        for ((place, check), failures) in by_check {
            writeln!(
                f,
                "{check:?} failed in {} seeds {place} the fault model; see one with --replay SEED",
                failures.len()
            )?;
            for (seed, violation) in failures.iter().take(SHOWN) {
                writeln!(f, "  seed {seed}: {:.260}", violation.to_string())?;
            }
        }
        let (failed, hours) = (self.failures.len(), self.simulated as f64 / 3.6e9);
        let (beyond, inside) = (self.beyond_model.len(), self.failures_inside().count());
        writeln!(
            f,
            "beyond the fault model: {beyond} seeds, {} with a violation",
            failed - inside
        )?;
        write!(
            f,
            "{} seeds, {failed} with a violation, {hours:.1} simulated hours, ",
            self.convergence.len() + failed
        )
    }
}
