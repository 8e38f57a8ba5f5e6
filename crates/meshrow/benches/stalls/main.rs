//! Measures what a node's own crowd costs the rest of its work.
//!
//! `cargo bench --bench stalls -- --help`. Each case starts its own nodes, and checks its answers.

mod http;
mod strict;
mod subscriptions;
mod tables;

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use meshrow_client::Client;
use meshrow_fleet::{Cores, Fleet, Node, Options};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[derive(Clone, Copy, ValueEnum)]
enum Case {
    /// Peers' lag on a node where thousands of strict writes wait
    Strict,
    /// Thousands of small subscriptions, after an edit of 5,000 rows
    Subscriptions,
    /// Writes, sessions and schema changes beside 10 tables, and beside many
    Tables,
}

#[derive(Parser)]
struct Args {
    #[arg(required = true)]
    cases: Vec<Case>,
    /// Strict writers, or subscriptions. A node that may open 20,000 files has room for no more
    #[arg(long, default_value_t = 9800)]
    clients: u64,
    #[arg(long, default_value_t = 1980)]
    tables: u64,
    /// For each phase
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// The cores of each node in turn. The first is the one that is measured
    #[arg(long, value_delimiter = ',')]
    pin: Vec<Cores>,
    /// Where to make the nodes' directories
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[arg(long, default_value = env!("CARGO_BIN_EXE_meshrow"))]
    binary: PathBuf,
    #[arg(long, hide = true)]
    bench: bool,
}

/// A fleet, until it is dropped.
struct Stage {
    nodes: Vec<Node>,
    clients: Vec<Client>,
    fleet: Fleet,
    _dir: tempfile::TempDir,
}

impl Stage {
    fn new(args: &Args, nodes: usize, regions: usize) -> Result<Self> {
        let dir = tempfile::tempdir_in(&args.dir)?;
        let mut options = Options::new(&args.binary, dir.path()).size(nodes, regions);
        (options.links.link_mbit, options.links.wan_mbit) = (Some(0.0), Some(0.0));
        options.pin.clone_from(&args.pin);
        let fleet = tokio::task::block_in_place(|| Fleet::up(options))?;
        let nodes = fleet.nodes()?;
        let clients = nodes.iter().map(|it| Client::new(&it.http)).collect::<Result<_, _>>()?;
        Ok(Self { nodes, clients, fleet, _dir: dir })
    }

    /// The first node's CPU time so far, and its megabytes besides the file's pages.
    async fn usage(&self) -> Result<(Duration, u64)> {
        let counters = self.clients[0].status().await?.counters;
        Ok((Duration::from_micros(counters.cpu_micros), counters.rss_anon_bytes / 1_000_000))
    }
}

struct Times(Vec<Duration>);

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut all = self.0.clone();
        all.sort_unstable();
        let at = |percent| all.get(all.len().saturating_sub(1) * percent / 100).copied();
        let [p50, p99, most] = [50, 99, 100].map(|it| at(it).unwrap_or_default().as_secs_f64());
        write!(f, "{:.1}/{:.1}/{:.1} ms", 1e3 * p50, 1e3 * p99, 1e3 * most)
    }
}

/// A table `n(i)` of so many numbers from 0, to put before a statement.
fn numbers(count: u64) -> String {
    format!("WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT {count})")
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let (args, maximum) = (Args::parse(), getrlimit(Resource::Nofile).maximum);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    println!("times are p50/p99/longest");
    for case in &args.cases {
        match case {
            Case::Strict => strict::run(&args).await?,
            Case::Subscriptions => subscriptions::run(&args).await?,
            Case::Tables => tables::run(&args).await?,
        }
    }
    Ok(())
}
