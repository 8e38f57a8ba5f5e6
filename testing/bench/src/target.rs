//! Where a run is aimed: a stand-in fleet, or any nodes by their URLs.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use meshrow_fleet::{Cut, Verb};

use crate::options::Action;

/// A node to drive. It parses from `URL` or `REGION=URL`.
#[derive(Clone, Debug, Default)]
pub struct Node {
    pub url: String,
    pub name: Option<String>,
    /// Given for every node, regions declare that the links have the workload's delays.
    pub region: Option<String>,
    /// Its process on this machine, for CPU, memory and disk figures where it reports none.
    pub pid: Option<u32>,
    /// Its data directory on this machine, for telling whether nodes share a disk.
    pub dir: Option<PathBuf>,
}

impl FromStr for Node {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        let (region, url) = text.split_once('=').map_or((None, text), |(r, url)| (Some(r), url));
        Ok(Self { url: url.to_owned(), region: region.map(str::to_owned), ..Self::default() })
    }
}

/// The fleet to drive.
pub struct Target {
    pub(crate) nodes: Vec<Node>,
    pub(crate) stand_in: Option<StandIn>,
}

impl Target {
    pub fn nodes(nodes: Vec<Node>) -> Self {
        Self { nodes, stand_in: None }
    }

    /// Only a stand-in fleet takes faults.
    pub fn stand_in(fleet: Arc<meshrow_fleet::Fleet>) -> Result<Self> {
        let node = |meshrow_fleet::Node { name, region, http, pid, dir, .. }| Node {
            url: http,
            name: Some(name),
            region: Some(region),
            pid,
            dir: Some(dir),
        };
        let nodes = fleet.nodes()?.into_iter().map(node).collect();
        Ok(Self { nodes, stand_in: Some(StandIn(fleet)) })
    }

    pub(crate) fn delay_scale(&self) -> Result<Option<f64>> {
        Ok(match &self.stand_in {
            Some(StandIn(fleet)) => Some(fleet.links()?.delay_scale),
            None => self.nodes.iter().all(|node| node.region.is_some()).then_some(1.0),
        })
    }
}

#[derive(Clone)]
pub(crate) struct StandIn(Arc<meshrow_fleet::Fleet>);

impl StandIn {
    pub fn dir(&self) -> &Path {
        self.0.dir()
    }

    /// Blocks until the fault is in force, but not until started nodes answer.
    pub fn act(&self, action: Action, nodes: &[String]) -> Result<()> {
        let names = nodes.join(",");
        let cut = |one_way| Verb::Cut(Cut { from: nodes.to_vec(), to: Vec::new(), one_way });
        let verb = match action {
            Action::Kill => Verb::Kill(names),
            Action::Wipe => Verb::Wipe { names, wait: None },
            Action::Start => Verb::Start { names, wait: Duration::ZERO },
            Action::Pause => Verb::Pause(names),
            Action::Resume => Verb::Resume(names),
            Action::Partition => cut(false),
            Action::PartitionOneWay => cut(true),
            Action::Heal => Verb::Heal,
        };
        self.run(verb)
    }

    pub fn run(&self, verb: Verb) -> Result<()> {
        self.0.run(verb).map(drop)
    }
}
