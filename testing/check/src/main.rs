//! The `meshrow-check` command.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use meshrow_check::{
    check::{self, Promise},
    history,
    model::{Model, Outside},
    nemesis::{self, Schedule},
    record::{self, Load, Target},
    scenario::{churn::Churn, deleted::Deleted, members::Members, replay::Replay},
};
use meshrow_fleet::{Fleet, Manifest, Options};
use tokio::signal::unix::{SignalKind, signal};

/// Checks Meshrow's promises from outside. Exits with 1 if one is broken or was not put to the test.
#[derive(Parser)]
enum Command {
    /// Start a stand-in fleet, record its clients under random faults, and check the history
    Run {
        #[command(flatten)]
        fleet: NewFleet,
        #[command(flatten)]
        schedule: Schedule,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        required: Required,
    },
    /// Record the clients of a fleet that is already running, making no faults
    Record {
        /// A stand-in fleet's directory
        #[arg(long, required_unless_present = "url", conflicts_with = "url")]
        dir: Option<PathBuf>,
        /// The nodes. Without a name, one is named after its host and port
        #[arg(long, value_delimiter = ',', value_name = "[NAME=]URL")]
        url: Vec<String>,
        /// Seconds to write for; SIGINT or SIGTERM ends that sooner. All faults must have healed by then
        #[arg(long, default_value_t = 60)]
        duration: u64,
        /// The history to write
        #[arg(long, default_value = "history.jsonl")]
        out: PathBuf,
        #[command(flatten)]
        load: Load,
    },
    /// Check a history
    Check {
        history: PathBuf,
        #[command(flatten)]
        outside: Outside,
        #[command(flatten)]
        required: Required,
    },
    /// Delete rows while a node is absent, bring it back, and see that no row returns
    Deleted(Scenario<Deleted>),
    /// Churn keys around a fixed live set, and see disk use level off
    Churn(Scenario<Churn>),
    /// Replace members by empty disks, and see the fleet forget the old ones
    Members(Scenario<Members>),
    /// Replay a retired node's stranded writes, and see that they undo nothing
    Replay(Scenario<Replay>),
}

#[derive(clap::Args)]
struct Scenario<T: clap::Args> {
    #[command(flatten)]
    fleet: NewFleet,
    #[command(flatten)]
    settings: T,
}

impl<T: clap::Args> Scenario<T> {
    fn play(&self, run: fn(&T, &Fleet) -> Result<()>) -> Result<bool> {
        run(&self.settings, &self.fleet.up()?)?;
        println!("PASSED");
        Ok(true)
    }
}

#[derive(clap::Args)]
struct NewFleet {
    /// A new directory for the fleet, its logs and any history
    #[arg(long, default_value = "meshrow-check")]
    dir: PathBuf,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(4..))]
    nodes: u16,
    /// Followers besides those. With more of them than nodes, some follow other followers
    #[arg(long, default_value_t = 0)]
    followers: usize,
    /// [default: one for every two nodes, up to 10]
    #[arg(long)]
    regions: Option<usize>,
    /// The `meshrow` program [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Give each node a file system of its own, whose power can be cut. It needs root, and only the logs and the
    /// history show in --dir
    #[arg(long)]
    volumes: bool,
}

impl NewFleet {
    fn up(&self) -> Result<Fleet> {
        ensure!(!self.dir.exists(), "{} exists; give a new --dir", self.dir.display());
        let binary =
            self.binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("meshrow"));
        let nodes = usize::from(self.nodes);
        let mut options = Options::new(binary, &self.dir)
            .size(nodes, self.regions.unwrap_or(nodes.div_ceil(2).min(10)));
        // The checks wait for markers to go after a disk was replaced.
        options.node_args = vec![format!("--replaced-grace-seconds={}", nemesis::GRACE.as_secs())];
        options.followers = Some(self.followers);
        options.notify = |line| eprintln!("{line}");
        // They go with this process's mounts.
        std::mem::forget(nemesis::volumes(&self.dir, if self.volumes { nodes } else { 0 })?);
        Fleet::up(options)
    }
}

#[derive(clap::Args)]
struct Required {
    /// Fail unless the run put these promises to the test [default: all after `run`, and after `record`
    /// those that need no fault]
    #[arg(long, value_delimiter = ',', value_name = "PROMISES")]
    require: Option<Vec<Promise>>,
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<bool> {
    match command {
        Command::Run { fleet, schedule, load, required } => {
            let out = fleet.dir.join("history.jsonl");
            let outcome = nemesis::run(&fleet.up()?, &schedule, load, &out);
            let passed = judge(&out, &Outside::default(), required);
            outcome.and(passed)
        }
        Command::Record { dir, url, duration, out, load } => {
            let targets = match dir {
                Some(dir) => Manifest::read(dir)?.nodes.iter().map(Target::from).collect(),
                None => url.iter().map(|text| target(text)).collect::<Result<_>>()?,
            };
            tokio::runtime::Runtime::new()?.block_on(async {
                let (mut interrupt, mut terminate) =
                    (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
                let until = async {
                    tokio::select! {
                        () = tokio::time::sleep(Duration::from_secs(duration)) => {}
                        _ = interrupt.recv() => {}
                        _ = terminate.recv() => {}
                    }
                };
                record::record(targets, load, &out, until).await
            })?;
            eprintln!("now run: meshrow-check check {}", out.display());
            Ok(true)
        }
        Command::Deleted(scenario) => scenario.play(Deleted::run),
        Command::Churn(scenario) => scenario.play(Churn::run),
        Command::Members(scenario) => scenario.play(Members::run),
        Command::Replay(scenario) => scenario.play(Replay::run),
        Command::Check { history, outside, required } => judge(&history, &outside, required),
    }
}

fn target(text: &str) -> Result<Target> {
    let (name, url) = text.split_once('=').map_or((None, text), |(name, url)| (Some(name), url));
    let url = url.trim_end_matches('/');
    let host = url
        .strip_prefix("http://")
        .with_context(|| format!("`{url}` does not start with http://"))?;
    Ok(Target {
        name: name.unwrap_or(host).into(),
        url: url.into(),
        region: None,
        file: None,
        postgres: None,
    })
}

fn judge(history: &Path, outside: &Outside, required: Required) -> Result<bool> {
    let model = Model::new(history::read(history)?, outside)?;
    let report = check::check(
        &model,
        &required.require.unwrap_or_else(|| check::required_by_default(&model)),
    );
    print!("{report}");
    Ok(report.passed())
}
