//! What to run. Figures are compared across versions, so flags are added and never changed.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use meshrow_workload::{Dataset, Shape};
use serde::Serialize;

pub(crate) const LONGEST_SECS: f64 = 86_400.0;
const HIGHEST_RATE: f64 = 10e6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// Load the data, then drive writes and reads
    Workload,
    /// Load the data and stop
    Load,
    /// Only read the data of an earlier load, as a proxy does, while another run writes
    Reads,
    /// The workload, during which --away nodes come back with empty disks
    Empty,
    /// The workload, during which --away nodes come back after missing --gap row changes
    Behind,
    /// The workload, during which a region comes back after making a sixtieth of --gap cut off
    Region,
    /// The workload, during which two halves meet after each making half of --gap
    Halves,
    /// The workload and small writes from every node, through one kind of trouble after another
    BadHour,
}

impl Scenario {
    /// Whether some nodes are away while row changes are written before the run.
    pub(crate) fn has_gap(self) -> bool {
        matches!(self, Self::Behind | Self::Region | Self::Halves)
    }
}

/// One kind of trouble in the bad hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    /// None
    Calm,
    /// Writes at --peak-rate
    Burst,
    /// One statement fills a new column of --large-rows rows
    Backfill,
    /// One statement deletes --large-rows rows
    Delete,
    /// A new index on a large table
    Index,
    /// A client sends one transaction again and again, without a pause
    Retries,
    /// A burst, in the middle of which a relay is killed
    Death,
    /// The fleet splits into --sides, which make --gap changes to the same rows
    Split,
    /// One region loses --loss-percent of its packets
    Loss,
    /// One region's nodes share a link of --thin-mbit
    Thin,
    /// Two regions cannot reach each other, but the others reach both
    Cut,
    /// That cut comes and goes every 2 s
    Flap,
}

impl Phase {
    pub(crate) fn is_bad_link(self) -> bool {
        matches!(self, Self::Loss | Self::Thin | Self::Cut | Self::Flap)
    }
}

/// A value as the command line spells it.
pub(crate) fn spelt(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|it| it.get_name().to_owned()).unwrap_or_default()
}

/// Times are seconds from the end of the warm-up. Counts and rates may end in k or M.
#[derive(Clone, Debug, clap::Args, Serialize)]
#[command(next_help_heading = "Workload")]
pub struct Options {
    #[arg(value_enum, default_value_t = Scenario::Workload, help_heading = None)]
    #[serde(skip)]
    pub scenario: Scenario,
    /// Seed of the data and the streams [default: a new one]
    #[arg(long)]
    #[serde(skip)]
    pub seed: Option<u32>,
    /// Rows to load, such as 100k or 4M
    #[arg(long, default_value = "100k", value_parser = rows)]
    #[serde(skip)]
    pub rows: u64,
    /// The tables: larkspan, a SEED to draw them from, or wide[:SEED] for well-indexed rows of 1 KB
    #[arg(long, default_value = "larkspan")]
    #[serde(skip)]
    pub shape: Shape,
    /// Use the data that an earlier run loaded
    #[arg(long, conflicts_with_all = ["rows", "shape"])]
    pub skip_load: bool,
    /// Rows in each transaction of the load
    #[arg(long, value_name = "ROWS", default_value = "1000", value_parser = rows)]
    pub load_batch: u64,
    /// Load as `import` does: sort each table by its key, and create the indexes last
    #[arg(long)]
    pub load_sorted: bool,
    /// Row changes a second, across the fleet
    #[arg(long, default_value = "6000", value_parser = rate)]
    pub rate: f64,
    /// Seconds to measure for
    #[arg(long, value_name = "SECS", default_value = "30", value_parser = seconds)]
    pub duration: f64,
    /// Seconds of load before measuring starts
    #[arg(long, value_name = "SECS", default_value = "3", value_parser = seconds)]
    pub warmup: f64,
    /// Change the rate for a while, such as 10:10:60k (repeatable)
    #[arg(long, value_name = "AT:SECS:RATE")]
    pub burst: Vec<Burst>,
    /// Add a bulk edit at this time; drawn ones come about once in 330,000 row changes (repeatable)
    #[arg(long, value_name = "AT", value_parser = seconds)]
    pub bulk_at: Vec<f64>,
    /// Make all of the workload's writes on these nodes
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub write_on: Vec<String>,
    /// Give the writing nodes equal shares of the rows, and no strict writes. Only deploys stay with their service's node
    #[arg(long)]
    pub write_evenly: bool,
    /// Make no write strict
    #[arg(long)]
    pub no_strict: bool,
    /// Reads a second on each reading node
    #[arg(long, value_name = "RATE", default_value = "1000", value_parser = rate)]
    pub read_rate: f64,
    /// How many of the observed nodes get reads [default: all]
    #[arg(long, value_name = "N")]
    pub read_nodes: Option<usize>,
    /// Also read single rows from one node as fast as it answers, on this many connections
    #[arg(long, value_name = "CONNECTIONS", default_value_t = 0)]
    pub point_reads: u16,
    /// Nodes on which lag is observed, spread over the regions
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    pub observers: u16,
    /// Observe these nodes, in place of a draw
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "observers")]
    pub observe: Vec<String>,
    /// Follow one write in N to the observed nodes, and every bulk edit; 0 follows none
    #[arg(long, value_name = "N", default_value_t = 25)]
    pub sample_every: usize,
    /// A timed fault on a stand-in fleet, such as 10:kill:5%, 10:partition:iad,n4 or 20:heal.
    /// Actions: kill, wipe, start, pause, resume, partition, partition-one-way, heal (repeatable)
    #[arg(long, value_name = "AT:ACTION[:WHO]")]
    pub fault: Vec<Fault>,
    /// A timed schema change, such as '10:ALTER TABLE routes ADD COLUMN note TEXT' (repeatable)
    #[arg(long, value_name = "AT:SQL")]
    pub ddl: Vec<Ddl>,
    /// End the warm-up at this Unix time. With --url, each --fault is then yours to carry out
    #[arg(long, value_name = "UNIX_SECS")]
    pub start_at: Option<u32>,
    /// How many nodes are empty or behind: the fleet's last
    #[arg(long, value_name = "N", default_value_t = 1, help_heading = "Catch-up")]
    pub away: u16,
    /// Row changes written while nodes are away; 65M are three hours of the workload
    #[arg(long, value_name = "ROWS", default_value = "1M", value_parser = changes)]
    #[arg(help_heading = "Catch-up")]
    pub gap: u64,
    /// How many of them the cut-off nodes write [default: a sixtieth or a half]
    #[arg(long, value_name = "ROWS", value_parser = changes, help_heading = "Catch-up")]
    pub away_gap: Option<u64>,
    /// Join the gap's writes into transactions of this many row changes; 1 keeps their real size
    #[arg(long, value_name = "ROWS", default_value = "1000", help_heading = "Catch-up")]
    pub gap_batch: std::num::NonZeroUsize,
    /// Write the gap and stop. With --url, send the nodes away yourself first
    #[arg(long, conflicts_with = "skip_gap", help_heading = "Catch-up")]
    pub only_gap: bool,
    /// Use the gap of an earlier run, whose nodes are still away
    #[arg(long, requires = "skip_load", help_heading = "Catch-up")]
    pub skip_gap: bool,
    /// When they come back
    #[arg(long, value_name = "AT", default_value = "10", value_parser = seconds)]
    #[arg(help_heading = "Catch-up")]
    pub back_at: f64,
    /// The phases to play, which keep this order [default: calm to split]
    #[arg(long, value_enum, value_delimiter = ',', help_heading = "Bad hour")]
    pub phases: Vec<Phase>,
    /// Seconds of calm, of each burst or bad link, and of the retries
    #[arg(long, value_name = "SECS", default_value = "10", value_parser = seconds)]
    #[arg(help_heading = "Bad hour")]
    pub phase_secs: f64,
    /// Row changes a second that a burst or a split adds [default: 60k; 30k on drawn tables]
    #[arg(long, value_name = "RATE", value_parser = rate, help_heading = "Bad hour")]
    pub peak_rate: Option<f64>,
    /// Rows of the backfill and of the mass delete, up to 90% of their table
    #[arg(long, value_name = "ROWS", default_value = "1M", value_parser = rows)]
    #[arg(help_heading = "Bad hour")]
    pub large_rows: u64,
    /// Also time those two statements in bare SQLite, on a copy of a node's file
    #[arg(long, help_heading = "Bad hour")]
    pub beside_sqlite: bool,
    /// Sides of the split: whole regions if there are enough, and otherwise nodes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    #[arg(help_heading = "Bad hour")]
    pub sides: u16,
    /// Packets that the lossy region loses each way
    #[arg(long, value_name = "PERCENT", default_value = "20", value_parser = rate)]
    #[arg(help_heading = "Bad hour")]
    pub loss_percent: f64,
    /// The thin region's link; with three regions, one copy of the usual writes takes about 2.7
    #[arg(long, value_name = "MBIT", default_value = "3.5", value_parser = rate)]
    #[arg(help_heading = "Bad hour")]
    pub thin_mbit: f64,
    /// Small writes a second from each node
    #[arg(long, value_name = "RATE", default_value = "20", value_parser = rate)]
    #[arg(help_heading = "Bad hour")]
    pub small_rate: f64,
    /// Seconds that the nodes get to become identical at the end
    #[arg(long, value_name = "SECS", default_value = "30", value_parser = seconds)]
    pub settle: f64,
    /// Compare the nodes' own hashes of their tables, where there is too much to download
    #[arg(long)]
    pub digests: bool,
}

impl Options {
    /// Refuses options that contradict each other.
    pub fn validate(&self) -> Result<()> {
        ensure!(self.duration > 0.0, "--duration must be above 0");
        let bursts = self.burst.iter().map(|burst| ("--burst", burst.at + burst.secs));
        let faults = self.fault.iter().map(|fault| ("--fault", fault.at));
        let bulks = self.bulk_at.iter().map(|&at| ("--bulk-at", at));
        let ddl = self.ddl.iter().map(|ddl| ("--ddl", ddl.at));
        ensure!(
            self.away_gap <= Some(self.gap),
            "--away-gap is a part of --gap, and cannot be more"
        );
        if self.scenario == Scenario::BadHour {
            ensure!(
                bursts.len() + faults.len() + bulks.len() + ddl.len() == 0,
                "bad-hour keeps its own time, and takes no --burst, --fault, --bulk-at or --ddl"
            );
            ensure!(
                self.peak_rate.is_none_or(|rate| rate >= 1.0),
                "--peak-rate must be at least 1"
            );
            ensure!(self.loss_percent < 100.0, "--loss-percent must be below 100");
            ensure!(self.thin_mbit >= 0.1, "--thin-mbit must be at least 0.1");
        } else {
            ensure!(
                self.phases.is_empty() && !self.beside_sqlite,
                "--phases and --beside-sqlite are for `meshrow bench bad-hour`"
            );
        }
        let catches_up = self.scenario.has_gap() || self.scenario == Scenario::Empty;
        let back = catches_up.then_some(("--back-at", self.back_at));
        for (flag, at) in bursts.chain(faults).chain(bulks).chain(ddl).chain(back) {
            ensure!(
                at <= self.duration,
                "{flag} reaches {at} s, but --duration is {}",
                self.duration
            );
        }
        Ok(())
    }

    /// The phases of the bad hour to play, in order.
    pub(crate) fn chosen_phases(&self) -> Vec<Phase> {
        let all = Phase::value_variants().iter().copied();
        let is_usual = |phase: &Phase| self.phases.is_empty() && !phase.is_bad_link();
        all.filter(|phase| is_usual(phase) || self.phases.contains(phase)).collect()
    }

    /// A time in the options as a time from the start of the streams.
    pub(crate) fn offset(&self, secs: f64) -> Duration {
        Duration::from_secs_f64(self.warmup + secs)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Burst {
    pub at: f64,
    pub secs: f64,
    pub rate: f64,
}

impl FromStr for Burst {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let [at, secs, rows] = text.split(':').collect::<Vec<_>>()[..] else {
            bail!("expected AT:SECS:RATE, such as 10:10:60k");
        };
        Ok(Self { at: seconds(at)?, secs: seconds(secs)?, rate: rate(rows)? })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Ddl {
    pub at: f64,
    pub sql: String,
}

impl FromStr for Ddl {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (at, sql) = text.split_once(':').context("expected AT:SQL")?;
        Ok(Self { at: seconds(at)?, sql: sql.to_owned() })
    }
}

/// What can be done to the nodes of a stand-in fleet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Kill,
    Wipe,
    Start,
    Pause,
    Resume,
    Partition,
    PartitionOneWay,
    Heal,
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&spelt(self))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Who {
    /// Every node that the action applies to.
    Affected,
    Percent(f64),
    /// Nodes and regions.
    Named(Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Fault {
    pub at: f64,
    pub action: Action,
    pub who: Who,
}

impl FromStr for Fault {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut parts = text.splitn(3, ':');
        let at = seconds(parts.next().unwrap_or_default())?;
        let action = parts.next().and_then(|name| Action::from_str(name, false).ok());
        let action = action.context(
            "expected kill, wipe, start, pause, resume, partition, partition-one-way or heal after the time",
        )?;
        let who = match parts.next().map(|who| (who, who.strip_suffix('%'))) {
            None => Who::Affected,
            Some((_, Some(percent))) => Who::Percent(number(percent, 100.0)?),
            Some((names, None)) => Who::Named(names.split(',').map(str::to_owned).collect()),
        };
        match (action, &who) {
            (Action::Heal | Action::Start | Action::Resume, Who::Affected) => {}
            (Action::Heal, _) => bail!("heal takes no nodes"),
            (Action::Start | Action::Resume, Who::Percent(_)) => {
                bail!("{action} takes names, or nothing for every node that needs it")
            }
            (_, Who::Affected) => bail!("{action} needs nodes, regions or a share such as 5%"),
            _ => {}
        }
        Ok(Self { at, action, who })
    }
}

fn number(text: &str, most: f64) -> Result<f64> {
    let scaled = |suffix, scale| text.strip_suffix(suffix).map(|digits| (digits, scale));
    let (digits, scale) = scaled('k', 1e3).or(scaled('M', 1e6)).unwrap_or((text, 1.0));
    let value = digits.parse::<f64>().ok().map(|value| value * scale);
    let value = value.filter(|value| (0.0..=most).contains(value));
    value.with_context(|| format!("`{text}` is not a number from 0 to {most}"))
}

fn seconds(text: &str) -> Result<f64> {
    number(text.strip_suffix('s').unwrap_or(text), LONGEST_SECS)
}

pub(crate) fn rate(text: &str) -> Result<f64> {
    number(text, HIGHEST_RATE)
}

fn changes(text: &str) -> Result<u64> {
    Ok(number(text, 10e9)? as u64)
}

fn rows(text: &str) -> Result<u64> {
    Ok(number(text, Dataset::MAX_ROWS as f64)? as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_and_bursts_are_read() {
        let fault = |text: &str| text.parse::<Fault>().unwrap();
        assert_eq!(
            fault("10:kill:5%"),
            Fault { at: 10.0, action: Action::Kill, who: Who::Percent(5.0) }
        );
        assert_eq!(fault("1.5s:partition:iad,n4").who, Who::Named(vec!["iad".into(), "n4".into()]));
        assert_eq!(fault("20:start").who, Who::Affected);
        assert_eq!("5:10:60k".parse::<Burst>().unwrap(), Burst { at: 5.0, secs: 10.0, rate: 60e3 });
    }

    #[test]
    fn a_misshapen_fault_is_told_what_is_expected() {
        for (text, hint) in [
            ("kill:n1", "not a number"),
            ("-1:heal", "not a number"),
            ("NaN:heal", "not a number"),
            ("3:explode", "expected kill"),
            ("3:kill", "needs nodes"),
            ("3:kill:120%", "0 to 100"),
            ("3:heal:n1", "no nodes"),
        ] {
            let error = text.parse::<Fault>().unwrap_err().to_string();
            assert!(error.contains(hint), "{text}: {error}");
        }
    }
}
