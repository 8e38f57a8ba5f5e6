//! Plants bugs in a copy of the source, and fails unless some check catches each one.
//!
//! `cargo run -p meshrow-mutants [--checker] [NAME or AREA…]`
//!
//! The bugs are listed by area. Those in `bugs/` test the protocol's tests and the simulator, and
//! those in `checker-bugs/` test `meshrow-check`. The copy is built once, with every bug behind a
//! switch that an environment variable turns on.

mod check;
mod checker;
mod copy;
mod mutant;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;
use rayon::prelude::*;
use serde::de::DeserializeOwned;

use crate::copy::Source;
use crate::mutant::Mutant;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// The bugs or areas to try. The default is all of them.
    names: Vec<String>,
    /// Plant the bugs that `meshrow-check` must catch on real processes.
    #[arg(long)]
    checker: bool,
    /// Stop once the copy is built.
    #[arg(long)]
    build_only: bool,
}

/// The programs that must catch one set of bugs.
trait Catcher: Sized + Sync {
    /// The folder that lists the bugs.
    const FOLDER: &str;
    /// What a bug's `caught_by` says.
    type Check: DeserializeOwned + Sync;

    fn build(copy: Source) -> Result<Self>;
    /// Also prints a line about the bug.
    fn is_caught(&self, mutant: &Mutant<Self::Check>) -> bool;
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    if args.checker { run::<checker::Checker>(args) } else { run::<check::Programs>(args) }
}

fn run<C: Catcher>(Args { names, build_only, .. }: Args) -> Result<ExitCode> {
    let all = mutant::all::<C::Check>(C::FOLDER)?;
    for name in &names {
        ensure!(all.iter().any(|it| it.answers_to(name)), "no bug or area is called {name}");
    }
    let catcher = C::build(Source::copy_with(C::FOLDER, &all)?)?;
    if build_only {
        return Ok(ExitCode::SUCCESS);
    }
    let is_chosen =
        |it: &&Mutant<_>| names.is_empty() || names.iter().any(|name| it.answers_to(name));
    let chosen: Vec<_> = all.iter().filter(is_chosen).collect();
    let caught = chosen.par_iter().with_max_len(1).filter(|it| catcher.is_caught(it)).count();
    println!("mutants: {caught} passed, {} failed", chosen.len() - caught);
    Ok(if caught == chosen.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
