//! `fleet.json`: how other programs find the nodes. It exists only while the fleet is up.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::files::{self, Files};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The members.
    pub nodes: Vec<Node>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub followers: Vec<Node>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub region: String,
    /// A URL such as `http://127.0.0.1:7480`.
    pub http: String,
    /// A URL that `psql` takes, such as `postgresql://meshrow@127.0.0.1:7482/meshrow`.
    pub pg: String,
    pub dir: PathBuf,
    /// `None` while the node is stopped.
    pub pid: Option<u32>,
    pub state: NodeState,
    pub peer: SocketAddr,
    pub log: PathBuf,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Running,
    Paused,
    Stopped,
}

impl Node {
    pub fn is_follower(&self) -> bool {
        crate::layout::is_follower(&self.name)
    }
}

impl Manifest {
    pub(crate) fn of(all: Vec<Node>) -> Manifest {
        let (followers, nodes) = all.into_iter().partition(Node::is_follower);
        Manifest { nodes, followers }
    }

    /// Reads the manifest of the fleet in `dir`.
    pub fn read(dir: impl AsRef<Path>) -> Result<Manifest> {
        let path = Files::new(dir.as_ref())?.manifest();
        let text = files::read_if_present(&path)?.with_context(|| {
            format!("{} does not exist; `meshrow fleet up` writes it", path.display())
        })?;
        serde_json::from_str(&text).with_context(|| format!("{} is not valid", path.display()))
    }

    pub(crate) fn write(&self, files: &Files) -> Result<()> {
        files::replace(&files.manifest(), &(serde_json::to_string_pretty(self)? + "\n"))
    }
}
