//! Runs a range of seeds, or replays one with a trace.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use meshrow_sim::scenario;
use meshrow_sim::sweep::Sweep;
use meshrow_sim::verdict::Bug;

/// Runs Meshrow's protocol through random faults and checks its promises.
#[derive(Parser)]
struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Run only this seed, and print what happens.
    #[arg(long, conflicts_with_all = ["seeds", "from"])]
    replay: Option<u64>,
    /// 1 traces faults, states and bookkeeping; 2 adds rows; 3 adds every frame.
    #[arg(long, default_value_t = 1, requires = "replay")]
    trace: u8,
    /// Plant a bug in the model host, to see it caught.
    #[arg(long)]
    bug: Option<Bug>,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<usize>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let passed = if let Some(seed) = args.replay {
        let result = scenario::run(seed, args.bug, args.trace).result;
        match &result {
            Ok(_) => println!("seed {seed}: no violation"),
            Err(violation) => println!("seed {seed}: {violation}"),
        }
        result.is_ok()
    } else {
        let started = Instant::now();
        let sweep =
            Sweep::run(args.from..args.from.saturating_add(args.seeds), args.bug, args.threads);
        println!("{sweep}in {:.1} s", started.elapsed().as_secs_f64());
        sweep.failures.is_empty()
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
