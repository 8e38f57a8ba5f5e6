//! `meshrow bench`: finds or starts a fleet, runs a scenario on it and prints the report.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meshrow_bench::{Launch, Node, Options, Report, Target, Targets};
use meshrow_fleet::Fleet;

#[derive(clap::Args)]
#[command(
    args_conflicts_with_subcommands = true,
    args_override_self = true,
    disable_help_subcommand = true
)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The directory of a running stand-in fleet [default: ./meshrow-fleet], or with --nodes,
    /// where to keep the one started [default: a temporary directory here]
    #[arg(long, conflicts_with = "keep")]
    dir: Option<PathBuf>,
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
    /// Print the schema of --shape as a file for Corrosion, and do nothing else
    #[arg(long, conflicts_with_all = ["scenario", "dir", "nodes", "url", "json"])]
    print_schema: bool,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    launch: Launch,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Measure each of the project's targets that one machine can, and print it beside its figure
    Targets(Targets),
}

pub fn run(args: Args) -> Result<()> {
    let mut out = std::io::stdout();
    if let Some(Command::Targets(targets)) = &args.command {
        return targets.run(&mut out);
    }
    if args.print_schema {
        return Ok(write!(out, "{}", meshrow_bench::portable_schema(args.options.shape))?);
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
    if !args.url.is_empty() {
        return meshrow_bench::run(Target::nodes(listed_nodes(args)?), &args.options);
    }
    if args.launch.nodes.is_some() {
        return args.launch.run(args.dir.as_deref(), &args.options);
    }
    let fleet = Fleet::attach(args.dir.as_deref().unwrap_or(Path::new("meshrow-fleet")));
    let fleet = fleet.context("no fleet to drive: start one, or give --nodes, --dir or --url")?;
    meshrow_bench::run(Target::stand_in(Arc::new(fleet))?, &args.options)
}

fn listed_nodes(args: &Args) -> Result<Vec<Node>> {
    let (urls, pids) = (args.url.len(), args.pid.len());
    ensure!(pids == 0 || pids == urls, "there are {urls} URLs but {pids} process ids");
    let with_pid =
        |(i, node): (usize, &Node)| Node { pid: args.pid.get(i).copied(), ..node.clone() };
    Ok(args.url.iter().enumerate().map(with_pid).collect())
}
