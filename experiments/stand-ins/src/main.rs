//! Surrounds one real node with the rest of a fleet. See the README.

mod directory;
mod fleet;
#[allow(dead_code)]
#[path = "../../../crates/disk/tests/disk/host.rs"]
mod host;
mod workload;

use std::path::PathBuf;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Founds a fleet in this directory, with Larkspan's rows
    Load { dir: PathBuf },
    /// Adds the stand-ins to a copy of such a directory, and then plays them
    Play(Play),
}

#[derive(clap::Args)]
struct Play {
    dir: PathBuf,
    /// The real node's duty: entry1, exit1 or none
    #[arg(long)]
    role: String,
    #[arg(long, default_value_t = 60)]
    regions: usize,
    /// Nodes in each
    #[arg(long, default_value_t = 15)]
    each: usize,
    /// Row changes a second in the burst. Before and after it there are 6,000
    #[arg(long, default_value_t = 60_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
}

fn main() {
    meshrow_store::configure();
    match Command::parse() {
        Command::Load { dir } => directory::load(&dir),
        Command::Play(play) => fleet::play(&play),
    }
}
