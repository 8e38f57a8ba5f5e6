//! Starts a stand-in fleet for one run.

mod kept;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use meshrow_fleet::{Cores, Fleet, LinkSettings};
use tempfile::TempDir;

use crate::{Options, Report, Target};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Starting a fleet")]
pub struct Launch {
    /// Start a stand-in fleet of this many nodes for the run
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// Regions of the fleet started [default: one for each node, up to 60]
    #[arg(long, value_name = "N", requires = "nodes")]
    regions: Option<usize>,
    /// The `meshrow` program that the nodes run [default: this one]
    #[arg(long, value_name = "PATH", requires = "nodes")]
    binary: Option<PathBuf>,
    /// Pin the nodes to these cores in turn, such as 0-1,2-3,4-5. The driver takes the rest
    #[arg(long, value_name = "CORES", value_delimiter = ',', requires = "nodes")]
    pin: Vec<Cores>,
    /// Pin each node to this many cores of its own. In a list such as 3,2 the last is for all further nodes
    #[arg(
        long,
        value_name = "N",
        value_delimiter = ',',
        requires = "nodes",
        conflicts_with = "pin"
    )]
    #[arg(value_parser = clap::value_parser!(u16).range(1..), action = clap::ArgAction::Set)]
    node_cores: Vec<u16>,
    /// Lose this share of the packets between regions
    #[arg(long, value_name = "PERCENT", requires = "nodes")]
    loss: Option<f64>,
    /// Keep the loaded fleet, and any gap, in this directory, and start later runs from a copy
    #[arg(long, value_name = "DIR", requires = "nodes", conflicts_with = "skip_load")]
    keep: Option<PathBuf>,
    /// Flags for every `meshrow node`, such as `-- --memory-mb 512`
    #[arg(last = true, value_name = "NODE_FLAGS", requires = "nodes")]
    node_args: Vec<String>,
}

impl Launch {
    /// Starts the fleet, in `dir` if the caller wants it to stay, runs a scenario and stops the fleet.
    pub fn run(&self, dir: Option<&Path>, options: &Options) -> Result<Report> {
        let start =
            |dir: &Path| self.measure(&Arc::new(Fleet::up(self.fleet_options(dir)?)?), options);
        match (&self.keep, dir) {
            (Some(keep), _) => kept::run(self, keep, options),
            (None, Some(dir)) => start(dir),
            (None, None) => start(scratch()?.path()),
        }
    }

    fn measure(&self, fleet: &Arc<Fleet>, options: &Options) -> Result<Report> {
        fleet.set_links(LinkSettings { loss_percent: self.loss, ..LinkSettings::default() })?;
        crate::run(Target::stand_in(fleet.clone())?, options)
    }

    fn fleet_options(&self, dir: &Path) -> Result<meshrow_fleet::Options> {
        let binary = match &self.binary {
            Some(path) => {
                path.canonicalize().with_context(|| format!("--binary {}", path.display()))?
            }
            None => std::env::current_exe()?,
        };
        Ok(meshrow_fleet::Options {
            nodes: self.nodes,
            regions: self.regions,
            pin: if self.node_cores.is_empty() { self.pin.clone() } else { self.deal_cores()? },
            node_args: self.node_args.clone(),
            notify: |news| eprintln!("{news}"),
            ..meshrow_fleet::Options::new(binary, dir)
        })
    }

    fn deal_cores(&self) -> Result<Vec<Cores>> {
        let counts = core_counts(&self.node_cores, self.nodes.unwrap_or_default());
        let (wanted, allowed) = (counts.clone().sum::<usize>(), Cores::allowed()?);
        ensure!(
            wanted <= allowed.0.len(),
            "--node-cores needs {wanted} cores, and this process may use only {allowed}; with --pin, nodes can share"
        );
        let mut free = allowed.0.into_iter();
        Ok(counts.map(|count| Cores(free.by_ref().take(count).collect())).collect())
    }
}

/// How many cores each node gets from `--node-cores`.
pub(crate) fn core_counts(list: &[u16], nodes: usize) -> impl Iterator<Item = usize> + Clone {
    list.iter().chain(list.last().into_iter().cycle()).take(nodes).map(|&count| count.into())
}

/// Not under /tmp, which is often memory and would flatter every figure.
pub(crate) fn scratch() -> Result<TempDir> {
    let made = tempfile::Builder::new().prefix("meshrow-bench-").tempdir_in(".");
    made.context("cannot make a directory for the fleet here")
}
