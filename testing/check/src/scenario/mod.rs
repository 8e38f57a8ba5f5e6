//! Set pieces about pruning and retirement, too big or too particular for the nemesis to come upon.
//!
//! Each runs on a new stand-in fleet, prints its steps, and fails at the first thing that is wrong.

pub mod churn;
pub mod deleted;
pub mod members;
pub mod replay;

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use meshrow_fleet::{Fleet, Node};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{history::Failure, http::Http};

/// The target for markers to go in, and ample for anything else here.
const PATIENCE: Duration = Duration::from_secs(300);

/// Blocking calls on a fleet's nodes.
struct Stage {
    nodes: Vec<Node>,
    http: Http,
    runtime: Runtime,
    began: Instant,
}

impl Stage {
    fn new(fleet: &Fleet, table: &str) -> Result<Stage> {
        let (nodes, runtime) = (fleet.nodes()?, Runtime::new()?);
        let stage = Stage { nodes, http: Http::new(PATIENCE), runtime, began: Instant::now() };
        stage.post(&stage.nodes[0], "/v1/migrations", &json!([table]))?;
        stage.wait_until_identical()?;
        Ok(stage)
    }

    fn say(&self, text: std::fmt::Arguments) {
        println!("{:7.1} s  {text}", self.began.elapsed().as_secs_f64());
    }

    fn post(&self, node: &Node, path: &str, body: &Value) -> Result<Value> {
        loop {
            match self.runtime.block_on(self.http.post(&node.http, path, body, None)) {
                Err(failure) if failure.code() == "overloaded" => sleep(Duration::from_millis(200)),
                reply => {
                    return reply.map_err(|failure| anyhow!("{}{path}: {failure:?}", node.name));
                }
            }
        }
    }

    fn write(&self, node: &Node, statements: &[String]) -> Result<Value> {
        self.post(node, "/v1/transactions", &json!(statements))
    }

    fn get(&self, node: &Node, path: &str) -> Result<Value> {
        let reply = self.runtime.block_on(self.http.get(&node.http, path));
        reply.map_err(|failure| anyhow!("{}{path}: {failure:?}", node.name))
    }

    fn status(&self, node: &Node, field: &str) -> Result<u64> {
        let status = self.get(node, "/v1/status")?;
        status
            .pointer(field)
            .and_then(Value::as_u64)
            .with_context(|| format!("status has no {field}"))
    }

    /// `None` while the node is not answering.
    fn number(&self, node: &Node, sql: &str) -> Result<Option<u64>> {
        match self.runtime.block_on(self.http.cell(&node.http, "", sql)) {
            Ok(cell) => Ok(cell.as_u64()),
            Err(Failure::Unreachable) => Ok(None),
            Err(failure) if failure.code() == "not_ready" => Ok(None),
            Err(failure) => Err(anyhow!("{}: {sql}: {failure:?}", node.name)),
        }
    }

    fn wait(&self, what: &str, mut done: impl FnMut() -> Result<bool>) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !done()? {
            ensure!(Instant::now() < deadline, "waited {PATIENCE:?} until {what}");
            sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    fn wait_on_each(
        &self,
        nodes: &[Node],
        what: &str,
        mut done: impl FnMut(&Node) -> Result<bool>,
    ) -> Result<()> {
        for node in nodes {
            self.wait(&format!("{what} ({})", node.name), || done(node))?;
        }
        self.say(format_args!("{what}"));
        Ok(())
    }

    fn wait_for_no_markers(&self, nodes: &[Node]) -> Result<()> {
        self.wait_on_each(nodes, "no markers are left", |node| {
            Ok(self.status(node, "/markers")? == 0)
        })
    }

    fn wait_until_identical(&self) -> Result<()> {
        self.wait("all nodes are identical", || {
            let digests: Vec<_> =
                self.nodes.iter().map(|node| self.get(node, "/v1/digest").ok()).collect();
            Ok(digests.iter().all(|digest| digest.is_some() && *digest == digests[0]))
        })
    }
}

/// Starts a statement in which the table `s` counts `i` from `first` up to `end`.
fn series(first: u64, end: u64) -> String {
    format!(
        "WITH RECURSIVE s(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM s WHERE i + 1 < {end})"
    )
}
