//! `meshrow bench`: finds or starts a fleet, runs a scenario on it and prints the report.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meshrow_bench::{Node, Options, Report, Target};
use meshrow_fleet::Fleet;

#[derive(clap::Args)]
pub struct Args {
    /// The directory of a running stand-in fleet [default: ./meshrow-fleet], or with --nodes,
    /// where to keep the one started [default: a temporary directory here]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Start a stand-in fleet of this many nodes for the run
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// Regions of the fleet started [default: one for each node, up to 60]
    #[arg(long, value_name = "N", requires = "nodes")]
    regions: Option<usize>,
    /// Drive these nodes, Meshrow's or Corrosion's. With a region for each, the links are taken
    /// to have the workload's delays (a comma list; repeatable)
    #[arg(long, value_name = "[REGION=]URL", value_delimiter = ',', conflicts_with_all = ["dir", "nodes"])]
    url: Vec<Node>,
    /// The local process of each --url, for Corrosion's CPU, memory and disk figures
    #[arg(long, value_delimiter = ',', requires = "url")]
    pid: Vec<u32>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Print the schema as a file for Corrosion, and do nothing else
    #[arg(long, exclusive = true)]
    print_schema: bool,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    let mut out = std::io::stdout();
    if args.print_schema {
        return Ok(write!(out, "{}", meshrow_bench::portable_schema())?);
    }
    args.options.validate()?;
    let report = measure(&args)?;
    if args.json {
        writeln!(out, "{}", serde_json::to_string_pretty(&report)?)?;
    } else {
        write!(out, "{report}")?;
    }
    ensure!(report.is_valid(), "the run failed a check");
    Ok(())
}

fn measure(args: &Args) -> Result<Report> {
    let drive = |fleet| meshrow_bench::run(Target::stand_in(Arc::new(fleet))?, &args.options);
    if !args.url.is_empty() {
        return meshrow_bench::run(Target::nodes(listed_nodes(args)?), &args.options);
    }
    match (args.nodes, &args.dir) {
        (None, dir) => {
            let fleet = Fleet::attach(dir.as_deref().unwrap_or(Path::new("meshrow-fleet")));
            drive(fleet.context("no fleet to drive: start one, or give --nodes, --dir or --url")?)
        }
        (Some(_), Some(dir)) => drive(start(args, dir)?),
        (Some(_), None) => {
            // Not under /tmp, which is often memory and would flatter every figure.
            let dir = tempfile::Builder::new().prefix("meshrow-bench-").tempdir_in(".")?;
            drive(start(args, dir.path())?)
        }
    }
}

fn listed_nodes(args: &Args) -> Result<Vec<Node>> {
    let (urls, pids) = (args.url.len(), args.pid.len());
    ensure!(pids == 0 || pids == urls, "there are {urls} URLs but {pids} process ids");
    let with_pid =
        |(i, node): (usize, &Node)| Node { pid: args.pid.get(i).copied(), ..node.clone() };
    Ok(args.url.iter().enumerate().map(with_pid).collect())
}

fn start(args: &Args, dir: &Path) -> Result<Fleet> {
    Fleet::up(meshrow_fleet::Options {
        nodes: args.nodes,
        regions: args.regions,
        notify: |news| eprintln!("{news}"),
        ..meshrow_fleet::Options::new(std::env::current_exe()?, dir)
    })
}
