//! Members are replaced by empty disks many times over, and the fleet must forget the old ones.
//!
//! Summaries are not shown to clients, but they are most of what an idle fleet sends. So their size is judged
//! by idle traffic, before and after.

use std::{collections::HashSet, thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use meshrow_fleet::{Fleet, Node};

use super::Stage;

/// Longer than a report period, so a fleet that still has something to seal moves its prune point within it.
const IDLE: Duration = Duration::from_secs(10);
const SAME_SIZE: f64 = 1.25;

#[derive(Debug, Clone, clap::Args)]
pub struct Members {
    /// Members to replace, one at a time
    #[arg(long, default_value_t = 200)]
    pub count: usize,
}

impl Members {
    pub fn run(&self, fleet: &Fleet) -> Result<()> {
        let stage = Stage::new(fleet, "CREATE TABLE t (member TEXT PRIMARY KEY)")?;
        let mut members = HashSet::new();
        for node in &stage.nodes {
            members.insert(sign(&stage, node)?);
        }
        let before = idle_frame_bytes(&stage)?;
        for (number, node) in (1..=self.count).zip(stage.nodes.iter().cycle()) {
            fleet.wipe(&node.name)?;
            stage.wait("the new member is ready", || Ok(stage.get(node, "/v1/health").is_ok()))?;
            ensure!(members.insert(sign(&stage, node)?), "{} is its old member still", node.name);
            stage.wait("the old member is retired", || is_own_size(&stage, node))?;
            if number % 20 == 0 {
                stage.say(format_args!("replaced {number} members"));
            }
        }
        stage.wait_on_each(
            &stage.nodes,
            "members and peers are back to the fleet's size",
            |node| is_own_size(&stage, node),
        )?;
        stage.wait_until_identical()?;
        let rows = stage.number(&stage.nodes[0], "SELECT count(*) FROM t")?;
        ensure!(
            rows == Some(members.len() as u64),
            "{rows:?} rows are left of {} strict writes",
            members.len()
        );
        let after = idle_frame_bytes(&stage)?;
        ensure!(
            after <= before * SAME_SIZE,
            "idle traffic grew from {before:.0} to {after:.0} bytes a frame"
        );
        Ok(())
    }
}

/// Makes a strict write as the node's present member, and returns that member's id.
fn sign(stage: &Stage, node: &Node) -> Result<String> {
    let member = stage.get(node, "/v1/status")?["member"].as_str().unwrap_or_default().to_owned();
    stage.post(
        node,
        "/v1/transactions?strict=true",
        &serde_json::json!([["INSERT INTO t VALUES (?)", [member]]]),
    )?;
    Ok(member)
}

fn is_own_size(stage: &Stage, node: &Node) -> Result<bool> {
    let length = |path, field: &str| {
        Ok::<_, anyhow::Error>(stage.get(node, path)?[field].as_array().map_or(0, Vec::len))
    };
    Ok(length("/v1/members", "members")? == stage.nodes.len()
        && length("/v1/status", "peers")? + 1 == stage.nodes.len())
}

/// The mean size of the frames that nodes send once nothing at all has been committed for a while. Summaries
/// are the largest frames and go out more often after a commit, so a sooner stretch has another mix.
fn idle_frame_bytes(stage: &Stage) -> Result<f64> {
    let total =
        |field| stage.nodes.iter().map(|node| stage.status(node, field)).sum::<Result<u64>>();
    let sample = || {
        Ok::<_, anyhow::Error>([
            total("/counters/peer_bytes_out")?,
            total("/counters/peer_frames_out")?,
        ])
    };
    let holdings =
        || Ok::<_, anyhow::Error>(stage.get(&stage.nodes[0], "/v1/status")?["holdings"].take());
    let (mut bytes, mut frames) = (0, 0);
    stage.wait("the fleet is idle", || {
        let held = holdings()?;
        sleep(IDLE);
        if holdings()? != held {
            return Ok(false);
        }
        let first = sample()?;
        sleep(IDLE);
        let last = sample()?;
        (bytes, frames) = (last[0] - first[0], last[1] - first[1]);
        Ok(holdings()? == held)
    })?;
    let mean = bytes as f64 / frames as f64;
    let each_second = bytes / IDLE.as_secs() / stage.nodes.len() as u64;
    stage
        .say(format_args!("idle, a node sends {each_second} bytes a second, {mean:.0} in a frame"));
    Ok(mean)
}
