//! The tests and seeds that may catch a bug.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde::Deserialize;

/// The simulator's plain seeds, and those that stage late writes.
const SEEDS: [std::ops::Range<u64>; 2] = [0..200, 1_000_000_000..1_000_000_200];

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub enum Check {
    /// `core PATH`: one of the protocol's unit tests.
    Core(String),
    /// `sim PATH`: one of the simulator's scripted histories.
    Sim(String),
    /// `seed NUMBER`: one of its random runs.
    Seed(String),
}

impl TryFrom<String> for Check {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text.split_once(' ') {
            Some(("core", test)) => Ok(Self::Core(test.into())),
            Some(("sim", test)) => Ok(Self::Sim(test.into())),
            Some(("seed", seed)) => Ok(Self::Seed(seed.into())),
            _ => Err("expected `core PATH`, `sim PATH` or `seed NUMBER`"),
        }
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Core(test) => write!(f, "core {test}"),
            Self::Sim(test) => write!(f, "sim {test}"),
            Self::Seed(seed) => write!(f, "seed {seed}"),
        }
    }
}

/// What the copy with the bugs in it was built into.
pub struct Programs {
    pub core: PathBuf,
    pub sim: PathBuf,
    pub sweep: PathBuf,
}

impl Programs {
    /// Whether the check fails with the bug and passes without it.
    pub fn catches(&self, check: &Check, mutant: &str) -> bool {
        !self.passes(check, mutant) && self.passes(check, "")
    }

    /// Every check, the quicker kinds first.
    pub fn checks(&self) -> Vec<Check> {
        let core = tests(&self.core).into_iter().map(Check::Core);
        let sim = tests(&self.sim).into_iter().filter(|it| !it.starts_with("seeds::"));
        let seeds = SEEDS.into_iter().flatten().map(|seed| Check::Seed(seed.to_string()));
        core.chain(sim.map(Check::Sim)).chain(seeds).collect()
    }

    fn passes(&self, check: &Check, mutant: &str) -> bool {
        let (program, option, value) = match check {
            Check::Core(test) => (&self.core, "--exact", test),
            Check::Sim(test) => (&self.sim, "--exact", test),
            Check::Seed(seed) => (&self.sweep, "--replay", seed),
        };
        let mut command = Command::new(program);
        command.arg(option).arg(value).env("MESHROW_MUTANT", mutant).env("RUST_BACKTRACE", "0");
        let status = command.stdout(Stdio::null()).stderr(Stdio::null()).status();
        status.expect("the program was just built").success()
    }
}

fn tests(program: &Path) -> Vec<String> {
    let list = Command::new(program).arg("--list").output().expect("the program was just built");
    let list = String::from_utf8_lossy(&list.stdout);
    list.lines().filter_map(|line| line.strip_suffix(": test")).map(String::from).collect()
}
