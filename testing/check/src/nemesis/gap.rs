//! A cut in which both sides write so much that they need snapshots, and faults aimed at those.
//!
//! The contested rows are edited throughout, so the bulk pushes their versions out of memory before the two
//! sides meet. The history notes what was really reached, since all of it depends on timing.

use std::{
    collections::BTreeSet,
    sync::atomic::Ordering::Relaxed,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use meshrow_fleet::{LinkSettings, Verb};
use rusqlite::{Connection, OpenFlags};

use super::Nemesis;
use crate::history::{FaultKind, NodeId};

/// Slow enough that a snapshot can be caught on its way.
const NARROW_MBIT: f64 = 60.0;
const WATCH: Duration = Duration::from_secs(6);
const MOST_AMBUSHES: usize = 3;

impl Nemesis<'_> {
    pub(super) fn long_gap(&mut self, larges: usize) -> Result<()> {
        let running = self.running()?;
        let region = |node: NodeId| self.node(node).target.region.clone();
        let home = region(running[0]);
        let (local, mut all): (Vec<_>, Vec<_>) =
            running.iter().partition(|node| region(**node) == home);
        let size = [local.len(), local.len(), 1, running.len() / 2][self.rng.usize(..4)];
        all.splice(..0, local);
        let (few, rest) = all.split_at(size.min(all.len() - 1));
        self.isolate(few)?;
        let quiet = self.rng.u8(..4) == 0;
        for _ in 0..larges {
            let origins = [few, rest].map(|side| side[self.rng.usize(..side.len())]);
            self.write_large(&origins[usize::from(quiet)..]);
        }
        let spilled: Vec<_> = all.iter().copied().filter(|node| self.has_spilled(*node)).collect();
        if !spilled.is_empty() {
            self.observe(FaultKind::VersionsSpilled, &spilled);
        }

        let usual = self.fleet.links()?.wan_mbit;
        self.cap_wan(NARROW_MBIT)?;
        self.heal()?;
        if self.rng.u8(..3) == 0 {
            self.join()?;
        }
        self.ambush_snapshots()?;
        self.cap_wan(usual)?;
        self.revive()
    }

    /// Returns a moment after the nodes' writers have begun.
    fn write_large(&mut self, origins: &[NodeId]) {
        let nodes: Vec<_> = origins.iter().map(|node| self.node(*node)).collect();
        nodes.iter().for_each(|node| node.wants_large.store(true, Relaxed));
        let deadline = Instant::now() + Duration::from_secs(2);
        while nodes.iter().any(|node| node.wants_large.load(Relaxed)) && Instant::now() < deadline {
            sleep(Duration::from_millis(20));
        }
        self.linger(300..500);
    }

    fn has_spilled(&self, node: NodeId) -> bool {
        let node = self.node(node);
        let _open = node.files.lock().unwrap();
        node.target.file.as_ref().is_some_and(|path| {
            let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY);
            connection.and_then(|it| it.prepare("SELECT 1 FROM _meshrow_runs")?.exists([]))
                == Ok(true)
        })
    }

    fn cap_wan(&self, mbit: f64) -> Result<()> {
        let settings = LinkSettings { wan_mbit: Some(mbit), ..LinkSettings::default() };
        self.fleet.set_links(settings).map(drop)
    }

    fn ambush_snapshots(&mut self) -> Result<()> {
        let (mut until, mut seen) = (Instant::now() + WATCH, BTreeSet::new());
        let mut left = MOST_AMBUSHES;
        while Instant::now() < until {
            for node in self.running()? {
                let Some((stage, source)) = self.snapshot_of(node)? else { continue };
                if !seen.insert((node, stage)) {
                    continue;
                }
                self.observe(stage, &[node]);
                if left > 0 && self.rng.bool() {
                    self.ambush(node, source)?;
                    (left, until) = (left - 1, Instant::now() + WATCH);
                    break;
                }
            }
            sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    fn ambush(&mut self, receiver: NodeId, source: Option<NodeId>) -> Result<()> {
        let source = source.filter(|_| self.rng.bool());
        let victim = [source.unwrap_or(receiver)];
        if source.is_some() && self.rng.u8(..3) == 0 {
            self.paused.extend(victim);
            self.apply(FaultKind::Pause, &victim, Verb::Pause(self.names(&victim)))?;
        } else {
            self.kill(&victim)?;
        }
        let kind = if source.is_some() { FaultKind::SourceLost } else { FaultKind::ReceiverLost };
        self.observe(kind, &victim);
        self.linger(100..1000);
        self.revive()
    }

    /// The stage of the snapshot that a node is getting, and who is sending it.
    fn snapshot_of(&self, node: NodeId) -> Result<Option<(FaultKind, Option<NodeId>)>> {
        let url = self.node(node).target.url.clone();
        let status = self.runtime.block_on(self.recorder.http.get(&url, "/v1/status?brief"));
        let status = status.unwrap_or_default();
        let progress = status["snapshot"]["progress"].as_str().unwrap_or_default();
        let stage = match progress {
            _ if progress.contains("installing") => FaultKind::SnapshotInstalling,
            _ if progress.contains("changes from") => FaultKind::SnapshotOfChanges,
            _ if progress.contains("snapshot from") => FaultKind::SnapshotOfPages,
            _ => return Ok(None),
        };
        let named = |peer: &meshrow_fleet::Node| progress.contains(&format!("{}:", peer.peer));
        Ok(Some((stage, self.fleet.nodes()?.iter().position(named))))
    }

    fn observe(&self, kind: FaultKind, nodes: &[NodeId]) {
        self.note(kind, nodes, self.recorder.log.now(), String::new());
    }
}
