//! `meshrow fleet`: runs a stand-in fleet, and breaks it on request.

mod report;
mod up;

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::{Subcommand, ValueEnum};
use meshrow_fleet::{Bottleneck, Cut, Fleet, LinkSettings, Verb, split_names};

use crate::target::{parse_seconds, parse_signed_seconds};

const DEFAULT_DIR: &str = "meshrow-fleet";

#[derive(clap::Args)]
pub struct Args {
    /// The fleet's directory
    #[arg(long, global = true, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a fleet, or resume the one in the directory, and run until interrupted
    Up(up::Args),
    /// Show the nodes, their health and the network's faults
    #[command(alias = "status")]
    List {
        /// Print the nodes as in fleet.json
        #[arg(long)]
        json: bool,
    },
    /// Cut nodes off from the rest, on top of earlier partitions
    Partition {
        #[command(flatten)]
        names: Names,
        /// Cut them only from these nodes or regions
        #[arg(long, value_name = "NAMES")]
        from: Option<String>,
        /// Lose only what they send (out, the default) or only what is sent to them (in)
        #[arg(long, value_name = "WAY", num_args = 0..=1, require_equals = true, default_missing_value = "out")]
        one_way: Option<Way>,
    },
    /// Put a region or a node behind one link, which all of its traffic shares
    Bottleneck {
        /// A region or a node
        name: String,
        /// What the link carries each way; 0 for no cap
        #[arg(long, default_value_t = 0.0)]
        mbit: f64,
        /// It drops a packet that would wait longer than this many milliseconds
        #[arg(long, value_name = "MS", default_value_t = Bottleneck::default().queue_ms)]
        queue: f64,
        /// Packets that it loses each way, however empty it is
        #[arg(long, value_name = "PERCENT", default_value_t = 0.0)]
        loss: f64,
    },
    /// End every partition and bottleneck
    Heal,
    /// End nodes with SIGKILL
    Kill(Names),
    /// End nodes with SIGTERM
    Stop(Names),
    /// Start stopped nodes, and wait until they answer
    Start {
        #[command(flatten)]
        names: Names,
        #[command(flatten)]
        wait: Wait,
    },
    /// Freeze nodes with SIGSTOP
    Pause(Names),
    /// Let frozen nodes go on
    Resume(Names),
    /// Kill nodes, empty their disks, and start them again with the same names and addresses
    Wipe {
        #[command(flatten)]
        names: Names,
        /// Leave them stopped
        #[arg(long)]
        no_start: bool,
        #[command(flatten)]
        wait: Wait,
    },
    /// Add empty nodes
    Add {
        #[arg(default_value_t = 1)]
        count: usize,
        /// Put them all in this region [default: deal them out over the fleet's regions]
        #[arg(long)]
        region: Option<String>,
        #[command(flatten)]
        wait: Wait,
    },
    /// Show or set delay, jitter, loss and bandwidth caps
    Links(LinkFlags),
    /// Set how far nodes' wall clocks are ahead or behind
    Skew {
        /// A comma list of nodes or regions
        names: String,
        /// Such as 250ms, -30s, 10m, 2h or 365d; 0 puts the clocks right
        #[arg(allow_hyphen_values = true, value_parser = parse_ms)]
        offset: i64,
    },
}

#[derive(clap::Args)]
struct Names {
    /// A comma list of nodes or regions, such as n0,n3 or fra
    #[arg(required = true)]
    names: Vec<String>,
}

#[derive(clap::Args)]
struct Wait {
    /// How long to wait for an answer before saying what holds it up
    #[arg(long, default_value = "20s", value_name = "TIME", value_parser = parse_seconds)]
    wait: Duration,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Way {
    Out,
    In,
}

#[derive(clap::Args)]
struct LinkFlags {
    /// Multiply the regions' delays by this; 0 turns them off
    #[arg(long, value_name = "FACTOR")]
    delay_scale: Option<f64>,
    /// A random extra delay between regions, up to this many milliseconds
    #[arg(long, value_name = "MS")]
    jitter: Option<f64>,
    /// Packet loss between regions
    #[arg(long, value_name = "PERCENT")]
    loss: Option<f64>,
    /// What each node's link carries; 0 for no cap
    #[arg(long, value_name = "MBIT")]
    link_mbit: Option<f64>,
    /// How much of that may cross regions; 0 for no cap
    #[arg(long, value_name = "MBIT")]
    wan_mbit: Option<f64>,
}

pub fn run(Args { dir, command }: Args) -> Result<()> {
    let verb = match command {
        Command::Up(args) => return up::run(dir, args),
        Command::List { json } => return report::list(&Fleet::attach(dir)?, json),
        Command::Partition { names, from, one_way } => {
            Verb::Cut(cut(&names.list(), from.as_deref(), one_way)?)
        }
        Command::Bottleneck { name, mbit, queue, loss } => {
            Verb::Bottleneck(Bottleneck { at: name, mbit, queue_ms: queue, loss_percent: loss })
        }
        Command::Heal => Verb::Heal,
        Command::Kill(names) => Verb::Kill(names.list()),
        Command::Stop(names) => Verb::Stop(names.list()),
        Command::Start { names, wait } => Verb::Start { names: names.list(), wait: wait.wait },
        Command::Pause(names) => Verb::Pause(names.list()),
        Command::Resume(names) => Verb::Resume(names.list()),
        Command::Wipe { names, no_start, wait } => {
            Verb::Wipe { names: names.list(), wait: (!no_start).then_some(wait.wait) }
        }
        Command::Add { count, region, wait } => Verb::Add { count, region, wait: wait.wait },
        Command::Links(flags) => Verb::Links(flags.settings()),
        Command::Skew { names, offset } => Verb::Skew { names, offset_ms: offset },
    };
    let fleet = Fleet::attach(dir)?;
    let outcome = fleet.run(verb.clone())?;
    report::outcome(&fleet, &verb, &outcome)
}

fn cut(names: &str, others: Option<&str>, way: Option<Way>) -> Result<Cut> {
    let (named, rest) = (split_names(names), split_names(others.unwrap_or_default()));
    ensure!(
        !named.is_empty() && others.is_none() == rest.is_empty(),
        "no node or region was named"
    );
    let (from, to) = if way == Some(Way::In) { (rest, named) } else { (named, rest) };
    Ok(Cut { from, to, one_way: way.is_some() })
}

impl Names {
    fn list(&self) -> String {
        self.names.join(",")
    }
}

impl LinkFlags {
    fn settings(&self) -> LinkSettings {
        let LinkFlags { delay_scale, jitter, loss, link_mbit, wan_mbit } = *self;
        LinkSettings { delay_scale, jitter_ms: jitter, loss_percent: loss, link_mbit, wan_mbit }
    }
}

fn parse_ms(text: &str) -> Result<i64> {
    Ok((parse_signed_seconds(text)? * 1e3).round() as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_take_a_sign_and_a_unit() {
        let parsed = ["250ms", "-30s", "+1.5m", "2h", "0", "7"].map(|text| parse_ms(text).unwrap());
        assert_eq!(parsed, [250, -30_000, 90_000, 7_200_000, 0, 7000]);
        assert!(["", "s", "soon", "nan", "1y"].iter().all(|text| parse_ms(text).is_err()));
    }
}
