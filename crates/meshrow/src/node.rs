//! `meshrow node`, `init` and `restore`.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;

pub use meshrow_node::Options as Args;
use meshrow_node::{Config, LogFormat, log_queue};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::target::InputFile;

#[derive(clap::Args)]
pub struct InitArgs {
    /// Keep the tables that the directory holds, such as a restored backup's. Nodes of their old
    /// fleet can join the new one only with empty directories
    #[arg(long)]
    from_existing: bool,
    #[command(flatten)]
    node: Args,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A file that `meshrow backup` wrote, or - for standard input
    file: PathBuf,
    /// Found a new fleet with its tables. Otherwise it is a head start for a node that will join
    /// the fleet that it came from
    #[arg(long)]
    new_fleet: bool,
    #[command(flatten)]
    node: Args,
}

/// The settings for a command that makes a member's directory, which a follower could not start on.
fn of_member(args: Args) -> anyhow::Result<Config> {
    let config = args.resolve()?;
    anyhow::ensure!(
        config.follow.is_none(),
        "a follower gets its rows from its upstreams: start it with `meshrow node`, on an empty directory"
    );
    Ok(config)
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let config = of_member(args.node)?;
    start_logs(config.log_format)?;
    let backup = InputFile::named(&args.file)?;
    match args.new_fleet {
        true => meshrow_node::restore_as_new_fleet(&config, &backup.path),
        false => meshrow_node::restore(&config, &backup.path),
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args.resolve()?;
    meshrow_node::make_room_for_files();
    start_logs(config.log_format)?;
    meshrow_node::exit_when_a_part_dies();
    meshrow_node::run(config, meshrow_pg::serve)
}

pub fn init(args: InitArgs) -> anyhow::Result<()> {
    let config = of_member(args.node)?;
    start_logs(config.log_format)?;
    match args.from_existing {
        true => meshrow_node::init_from_existing(&config),
        false => meshrow_node::init(&config),
    }
}

/// Logs to standard error, at the levels in `MESHROW_LOG`.
fn start_logs(format: LogFormat) -> anyhow::Result<()> {
    let levels = log_levels(std::env::var(crate::variables::LOG).unwrap_or_default().trim());
    let levels = levels.map_err(|error| anyhow::anyhow!("MESHROW_LOG: {error}"))?;
    log_queue::start()?;
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(|| log_queue::Lines)
        .log_internal_errors(false);
    let logs = tracing_subscriber::registry().with(levels);
    match format {
        LogFormat::Text => logs.with(lines.with_ansi(stderr().is_terminal())).init(),
        LogFormat::Json => logs.with(lines.json().flatten_event(true)).init(),
    }
    Ok(())
}

fn log_levels(text: &str) -> anyhow::Result<Targets> {
    if text.is_empty() {
        return Ok(Targets::new().with_default(LevelFilter::INFO));
    }
    // A misspelt level would pass for a target, and silence all others.
    for word in text.split(',').filter(|it| !it.contains('=') && !it.starts_with("meshrow")) {
        word.parse::<LevelFilter>()?;
    }
    Ok(text.parse()?)
}
