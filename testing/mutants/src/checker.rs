//! Runs of `meshrow-check` on a fleet whose nodes have a bug.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;
use serde::Deserialize;

use crate::Catcher;
use crate::copy::Source;
use crate::mutant::Mutant;

/// One short round, unless a bug gives these flags other values.
const DEFAULTS: [[&str; 2]; 4] =
    [["--duration", "0"], ["--faults", "4"], ["--lasting", "wipe"], ["--large-rows", "2000"]];
/// A seed fixes the faults and not their timing, and a bug is harmless in some histories. So the
/// search goes on until one shows it, as the simulator's does.
const SEEDS: std::ops::Range<u64> = 0..5;
const SEEDS_IF_ELUSIVE: std::ops::Range<u64> = 0..15;

/// `history PROMISE FLAGS…`: the promise that a run with these flags must find broken.
#[derive(Deserialize)]
#[serde(try_from = "String")]
pub struct Run {
    promise: String,
    flags: String,
}

impl TryFrom<String> for Run {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let words = text.strip_prefix("history ").and_then(|it| it.split_once(' '));
        let (promise, flags) = words.ok_or("expected `history PROMISE FLAGS…`")?;
        Ok(Self { promise: promise.into(), flags: flags.into() })
    }
}

pub struct Checker {
    /// It runs the `meshrow` that is beside it.
    program: PathBuf,
    reports: PathBuf,
}

impl Catcher for Checker {
    const FOLDER: &str = "checker-bugs";
    type Check = Run;

    fn build(copy: Source) -> Result<Self> {
        let [program] = copy.build("build -p meshrow -p meshrow-check", ["meshrow-check"])?;
        let reports = copy.dir.join("reports");
        fs::create_dir_all(&reports)?;
        Ok(Self { program, reports })
    }

    fn is_caught(&self, Mutant { name, caught_by: run, is_elusive, .. }: &Mutant<Run>) -> bool {
        let violations =
            |seed| self.violations(name, run, seed).expect("the program was just built");
        let mut seeds = if *is_elusive { SEEDS_IF_ELUSIVE } else { SEEDS };
        let found = seeds.find_map(|seed| Some((seed, violations(seed)?)));
        match found {
            Some((seed, count)) => {
                println!("{name:30}{}, {count} times in seed {seed}", run.promise)
            }
            None => println!("{name:30}NOT CAUGHT: see {}", self.reports.display()),
        }
        found.is_some()
    }
}

impl Checker {
    /// How often the run broke its promise, if it did.
    fn violations(&self, mutant: &str, run: &Run, seed: u64) -> Result<Option<u64>> {
        let (temp, path) =
            (tempfile::tempdir()?, self.reports.join(format!("{mutant}-{seed}.txt")));
        let report = File::create(&path)?;
        Command::new(&self.program)
            .args(["run", "--skip-pruning", "--seed", &seed.to_string()])
            .args(DEFAULTS.iter().filter(|[flag, _]| !run.flags.contains(flag)).flatten())
            .args(run.flags.split(' '))
            .current_dir(&temp)
            .env("MESHROW_MUTANT", mutant)
            .stderr(report.try_clone()?)
            .stdout(report)
            .status()?;
        let count = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
            [_, promise, "VIOLATED", count, ..] if promise == run.promise => count.parse().ok(),
            _ => None,
        };
        Ok(fs::read_to_string(path)?.lines().find_map(count))
    }
}
