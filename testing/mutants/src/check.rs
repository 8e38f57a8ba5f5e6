//! The tests and seeds that may catch a bug in the protocol, the page editor, the pager or a write's shortcuts.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Result;
use rayon::prelude::*;
use serde::Deserialize;

use crate::Catcher;
use crate::copy::Source;
use crate::mutant::Mutant;

/// The simulator's plain seeds, and those that stage late writes.
const SEEDS: [std::ops::Range<u64>; 2] = [0..200, 1_000_000_000..1_000_000_200];

#[derive(Deserialize)]
#[serde(try_from = "String")]
pub enum Check {
    /// `core PATH`: one of the protocol's unit tests.
    Core(String),
    /// `sim PATH`: one of the simulator's scripted histories.
    Sim(String),
    /// `pages PATH`: one of the page editor's tests.
    Pages(String),
    /// `serial PATH`: the test of transactions against plain SQLite.
    Serial(String),
    /// `store PATH`: one of the store's tests.
    Store(String),
    /// `lanes PATH`: the test of merging with any number of lanes.
    Lanes(String),
    /// `undo PATH`: one of the histories of undos.
    Undo(String),
    /// `seed NUMBER`: one of the simulator's random runs.
    Seed(String),
}

impl TryFrom<String> for Check {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match text.split_once(' ') {
            Some(("core", test)) => Ok(Self::Core(test.into())),
            Some(("sim", test)) => Ok(Self::Sim(test.into())),
            Some(("pages", test)) => Ok(Self::Pages(test.into())),
            Some(("serial", test)) => Ok(Self::Serial(test.into())),
            Some(("store", test)) => Ok(Self::Store(test.into())),
            Some(("lanes", test)) => Ok(Self::Lanes(test.into())),
            Some(("undo", test)) => Ok(Self::Undo(test.into())),
            Some(("seed", seed)) => Ok(Self::Seed(seed.into())),
            _ => Err("expected `core|sim|pages|serial|store|lanes|undo PATH` or `seed NUMBER`"),
        }
    }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Core(test) => write!(f, "core {test}"),
            Self::Sim(test) => write!(f, "sim {test}"),
            Self::Pages(test) => write!(f, "pages {test}"),
            Self::Serial(test) => write!(f, "serial {test}"),
            Self::Store(test) => write!(f, "store {test}"),
            Self::Lanes(test) => write!(f, "lanes {test}"),
            Self::Undo(test) => write!(f, "undo {test}"),
            Self::Seed(seed) => write!(f, "seed {seed}"),
        }
    }
}

/// What the copy with the bugs in it was built into.
pub struct Programs {
    core: PathBuf,
    sim: PathBuf,
    sweep: PathBuf,
    pages: PathBuf,
    serial: PathBuf,
    store: PathBuf,
    lanes: PathBuf,
    undo: PathBuf,
}

impl Catcher for Programs {
    const FOLDER: &str = "bugs";
    type Check = Check;

    fn build(copy: Source) -> Result<Self> {
        let command = "test --no-run -p meshrow-core -p meshrow-sim -p meshrow-pages \
                       -p meshrow-disk -p meshrow-store --lib --test sim --test pages \
                       --test serial --test store --test lanes -p meshrow-history --test undo";
        let [core, sim, sweep, pages, serial, store, lanes, undo] = copy.build(
            command,
            ["meshrow_core", "sim", "meshrow-sim", "pages", "serial", "store", "lanes", "undo"],
        )?;
        Ok(Self { core, sim, sweep, pages, serial, store, lanes, undo })
    }

    /// Tries the check that the mutant names, and every other one only if that misses the bug.
    fn is_caught(&self, Mutant { name, area, caught_by, .. }: &Mutant<Check>) -> bool {
        if self.catches(caught_by, name) {
            println!("{name:29} {caught_by}");
            return true;
        }
        println!("{name:29} is not caught by {caught_by}. Trying all checks, which is slow.");
        let found = self.checks().into_iter().par_bridge().find_any(|it| self.catches(it, name));
        match &found {
            Some(check) => println!("{name:29} set caught_by = \"{check}\" in bugs/{area}.toml"),
            None => println!("{name:29} NOT CAUGHT"),
        }
        found.is_some()
    }
}

impl Programs {
    /// Whether the check fails with the bug and passes without it.
    fn catches(&self, check: &Check, mutant: &str) -> bool {
        !self.passes(check, mutant) && self.passes(check, "")
    }

    /// Every check, the quicker kinds first.
    fn checks(&self) -> Vec<Check> {
        let core = tests(&self.core).into_iter().map(Check::Core);
        let sim = tests(&self.sim).into_iter().filter(|it| !it.starts_with("seeds::"));
        let seeds = SEEDS.into_iter().flatten().map(|seed| Check::Seed(seed.to_string()));
        let pages = tests(&self.pages).into_iter().map(Check::Pages);
        let serial = tests(&self.serial).into_iter().map(Check::Serial);
        let store = tests(&self.store).into_iter().map(Check::Store);
        core.chain(pages)
            .chain(store)
            .chain(tests(&self.lanes).into_iter().map(Check::Lanes))
            .chain(tests(&self.undo).into_iter().map(Check::Undo))
            .chain(sim.map(Check::Sim))
            .chain(serial)
            .chain(seeds)
            .collect()
    }

    fn passes(&self, check: &Check, mutant: &str) -> bool {
        let (program, option, value) = match check {
            Check::Core(test) => (&self.core, "--exact", test),
            Check::Sim(test) => (&self.sim, "--exact", test),
            Check::Pages(test) => (&self.pages, "--exact", test),
            Check::Serial(test) => (&self.serial, "--exact", test),
            Check::Store(test) => (&self.store, "--exact", test),
            Check::Lanes(test) => (&self.lanes, "--exact", test),
            Check::Undo(test) => (&self.undo, "--exact", test),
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
