//! Plants bugs in a copy of the protocol's source, and fails unless some check catches each one.
//!
//! `cargo run -p meshrow-mutants [NAME or AREA…]`
//!
//! The bugs are listed by area in `bugs/`. The copy is built once, with every bug behind a switch
//! that an environment variable turns on.

mod check;
mod copy;
mod mutant;

use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;
use rayon::prelude::*;

use crate::check::Programs;
use crate::mutant::Mutant;

#[derive(Parser)]
#[command(about)]
struct Args {
    /// The bugs or areas to try. The default is all of them.
    names: Vec<String>,
    /// Stop once the copy is built.
    #[arg(long)]
    build_only: bool,
}

fn main() -> Result<ExitCode> {
    let Args { names, build_only } = Args::parse();
    let all = mutant::all()?;
    for name in &names {
        ensure!(all.iter().any(|it| it.answers_to(name)), "no bug or area is called {name}");
    }
    let programs = copy::build(&all)?;
    if build_only {
        return Ok(ExitCode::SUCCESS);
    }
    let is_chosen = |it: &&Mutant| names.is_empty() || names.iter().any(|name| it.answers_to(name));
    let chosen: Vec<_> = all.iter().filter(is_chosen).collect();
    let caught = chosen.par_iter().filter(|it| is_caught(it, &programs)).count();
    println!("mutants: {caught} passed, {} failed", chosen.len() - caught);
    Ok(if caught == chosen.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Tries the check that the mutant names, and every other one only if that misses the bug.
fn is_caught(mutant: &Mutant, programs: &Programs) -> bool {
    let Mutant { name, area, caught_by, .. } = mutant;
    if programs.catches(caught_by, name) {
        println!("{name:30}{caught_by}");
        return true;
    }
    println!("{name:30}is not caught by {caught_by}. Trying all checks, which is slow.");
    let found =
        programs.checks().into_iter().par_bridge().find_any(|it| programs.catches(it, name));
    match &found {
        Some(check) => println!("{name:30}set caught_by = \"{check}\" in bugs/{area}.toml"),
        None => println!("{name:30}NOT CAUGHT"),
    }
    found.is_some()
}
