//! The `meshrow` command. Each subcommand lives in a module with an `Args` type and a `run`.

mod fleet;
mod node;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a node
    Node(node::Args),
    /// Run a stand-in fleet on this machine, and break it
    Fleet(fleet::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Node(args) => node::run(args),
        Command::Fleet(args) => fleet::run(args),
    }
}

fn main() -> ExitCode {
    match run(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
