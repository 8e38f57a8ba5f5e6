//! Faults that pass: every node keeps its disk and its membership.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::Result;
use meshrow_fleet::{Cut, LinkSettings, Verb, split_names};

use super::Nemesis;
use crate::{
    history::{FaultKind, NodeId},
    record::{Target, migrator, sweeper, undoer},
};

const HOUR_MS: i64 = 3_600_000;
/// Long enough for a strict write to run out of time behind a cut.
const ISOLATION_MS: std::ops::Range<u64> = 2000..4000;

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Passing {
    Kill,
    Stop,
    Pause,
    Isolate,
    IsolatePair,
    /// Cuts a node off, and restarts it with the writes that only it holds
    RebootAlone,
    Split,
    Mute,
    Deafen,
    Overlap,
    Loss,
    SkewHour,
    SkewYear,
    Join,
    Large,
    /// Updates all of a large table beside small updates and changes to its columns, and sometimes hangs up.
    /// Meanwhile it undoes a mistake in another table
    Sweep,
    FleetRestart,
    /// A minority loses power. That costs it unsynced writes only with --volumes
    PowerCut,
    /// The whole fleet does
    Blackout,
}

impl Nemesis<'_> {
    pub(super) fn inflict(&mut self, fault: Passing) -> Result<()> {
        let running = self.running()?;
        let few = &running[..self.rng.usize(1..=(running.len() / 5).max(1))];
        let (one, half) = (&running[..1], &running[..running.len() / 2]);
        match fault {
            Passing::Kill => self.kill(few),
            Passing::Stop => {
                self.stopped.extend(few);
                self.apply(FaultKind::Stop, few, Verb::Stop(self.names(few)))
            }
            Passing::Pause => {
                self.paused.extend(few);
                self.apply(FaultKind::Pause, few, Verb::Pause(self.names(few)))
            }
            Passing::Isolate => {
                self.cut(FaultKind::Partition, one, &[])?;
                migrator::ask_for_nothing(&self.recorder, self.node(running[0]));
                self.linger(ISOLATION_MS);
                Ok(())
            }
            // Beside other faults the larger side may be no majority, and would be asked in vain.
            Passing::IsolatePair if running.len() > 4 && self.is_unharmed() => {
                self.split_vote(&running[..2], running[2])
            }
            Passing::IsolatePair => self.isolate(&running[..2]),
            Passing::RebootAlone => {
                self.isolate(one)?;
                self.kill(one)?;
                self.start(one, Duration::from_secs(6))
            }
            Passing::Split => self.cut(FaultKind::Partition, half, &[]),
            Passing::Mute => self.cut(FaultKind::Mute, few, &[]),
            Passing::Deafen => self.cut(FaultKind::Deafen, few, &[]),
            Passing::Overlap => self.overlap(&running),
            Passing::Loss => {
                let loss_percent = Some([1.0, 5.0, 20.0][self.rng.usize(..3)]);
                let links =
                    LinkSettings { loss_percent, jitter_ms: Some(40.0), ..LinkSettings::default() };
                self.apply(FaultKind::Loss, &[], Verb::Links(links))
            }
            Passing::SkewHour => self.skew(FaultKind::SkewHour, one, HOUR_MS),
            Passing::SkewYear => self.skew(FaultKind::SkewYear, one, 365 * 24 * HOUR_MS),
            Passing::Join => self.join(),
            Passing::Large => self.large(running[0]),
            Passing::Sweep => {
                self.note(FaultKind::Sweep, one, self.recorder.log.now(), String::new());
                let (node, other) = (self.node(running[0]), self.node(running[1]));
                let sweep = sweeper::run(&self.recorder, &node, &other);
                let undo = undoer::run(&self.recorder, &node, &other);
                self.runtime.block_on(async { tokio::join!(sweep, undo) });
                Ok(())
            }
            Passing::PowerCut => {
                let count = self.rng.usize(1..=(running.len() - 1) / 2);
                self.cut_power(&running[..count])
            }
            Passing::Blackout => self.black_out(&running),
            Passing::FleetRestart => {
                self.note(FaultKind::FleetRestart, &[], self.recorder.log.now(), String::new());
                let all: Vec<_> = running.iter().chain(&self.paused).copied().collect();
                self.kill(&all)?;
                self.revive()
            }
        }
    }

    fn is_unharmed(&self) -> bool {
        self.cuts == 0
            && [&self.stopped, &self.paused, &self.victims].iter().all(|it| it.is_empty())
    }

    pub(super) fn isolate(&mut self, nodes: &[NodeId]) -> Result<()> {
        self.cut(FaultKind::Partition, nodes, &[])?;
        self.linger(ISOLATION_MS);
        Ok(())
    }

    /// Cuts `nodes` from `others`, or from the rest if there are none.
    fn cut(&mut self, kind: FaultKind, nodes: &[NodeId], others: &[NodeId]) -> Result<()> {
        if self.cuts > 0 {
            self.note(FaultKind::OverlappingCuts, &[], self.recorder.log.now(), String::new());
        }
        self.cuts += 1;
        let (from, to) = (split_names(&self.names(nodes)), split_names(&self.names(others)));
        let (from, to) = if kind == FaultKind::Deafen { (to, from) } else { (from, to) };
        let cut = Cut { from, to, one_way: matches!(kind, FaultKind::Mute | FaultKind::Deafen) };
        self.record(kind, nodes, self.names(others), || self.fleet.cut(cut).map(drop))
    }

    /// Two groups that cannot hear each other, with one node between them that hears both.
    fn overlap(&mut self, running: &[NodeId]) -> Result<()> {
        let (left, right) = running[1..].split_at(running.len() / 2);
        self.cut(FaultKind::PartialCut, left, right)
    }

    fn skew(&mut self, kind: FaultKind, nodes: &[NodeId], millis: i64) -> Result<()> {
        let offset = if self.rng.bool() { millis } else { -millis };
        self.skewed.extend(nodes);
        self.record(kind, nodes, format!("{offset} ms"), || {
            self.fleet.skew(&self.names(nodes), offset).map(drop)
        })
    }

    pub(super) fn join(&mut self) -> Result<()> {
        let began = self.recorder.log.now();
        let added = self.fleet.run(Verb::Add { count: 1, region: None, wait: Duration::ZERO })?;
        let nodes: Vec<_> =
            added.nodes.iter().map(|node| self.recorder.add(Target::from(node))).collect();
        self.note(FaultKind::Join, &nodes, began, String::new());
        Ok(())
    }

    /// Half of the time, the origin dies while the chunks may be on their way.
    fn large(&mut self, node: NodeId) -> Result<()> {
        self.note(FaultKind::LargeTransaction, &[node], self.recorder.log.now(), String::new());
        self.node(node).wants_large.store(true, Relaxed);
        self.linger(200..900);
        if self.rng.bool() { self.kill(&[node]) } else { Ok(()) }
    }
}
