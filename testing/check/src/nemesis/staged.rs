//! Histories that each aim at one promise, played while the clients go on.

use std::{
    fs,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use meshrow_fleet::Verb;

use super::Nemesis;
use crate::{
    history::{FaultKind, NodeId},
    record::migrator::ask_both_sides,
};

/// The other nodes must hold a majority of the seven voters.
const NODES_FOR_THREE_LOSSES: usize = 7;
/// How long the fleets of `run` wait for a replaced disk.
pub const GRACE: Duration = Duration::from_secs(10);
const FLOOD: Duration = Duration::from_secs(15);

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Staged {
    /// Kills the only three holders of a strict write, and tries to retire them all without force
    RetireHolders,
    /// Starts an empty or copied disk with only a peer in reach that has been cut off for a while
    StalePeer,
    /// Stops a node that has unsent writes, and destroys its disk if it exits with 0
    HandOver,
    /// Starts a node that has unsent writes on an empty directory, and soon on its own again
    EmptyMount,
    /// Starts a new node on a copy of a running node's directory
    CopyElsewhere,
    /// Writes large transactions on one node without a break, while the others are mostly paused
    Flood,
    /// Cuts two nodes off until the rest have changed the schema, and the two have been asked to
    SplitVote,
}

impl Nemesis<'_> {
    pub(super) fn stage(&mut self, history: Staged) -> Result<()> {
        // Nodes that were away in the last round come back first.
        self.revive()?;
        self.runtime.block_on(self.recorder.settle(&self.present()));
        let running = self.running()?;
        match history {
            Staged::RetireHolders => {
                ensure!(
                    running.len() >= NODES_FOR_THREE_LOSSES,
                    "retire-holders needs {NODES_FOR_THREE_LOSSES} nodes"
                );
                self.retire_holders(&running[..3])
            }
            Staged::StalePeer => self.stale_peer(running[0], running[1]),
            Staged::HandOver => self.hand_over(running[0]),
            Staged::EmptyMount => self.empty_mount(running[0]),
            Staged::CopyElsewhere => self.copy_elsewhere(running[0]),
            Staged::Flood => self.flood(running[0], &running[1..]),
            Staged::SplitVote => self.split_vote(&running[..2], running[2]),
        }
    }

    /// The origin is retired first or second, so the write must spread from a member that only holds it.
    fn retire_holders(&mut self, holders: &[NodeId]) -> Result<()> {
        self.isolate(holders)?;
        let origin = holders[self.rng.usize(..2)];
        let confirmed = self.write_strictly(origin).recv_timeout(Duration::from_secs(10)).is_ok();
        self.kill(holders)?;
        *self.node(origin).on_strict.lock().unwrap() = None;
        if confirmed {
            self.note(FaultKind::HoldersLost, holders, self.recorder.log.now(), String::new());
        }
        self.heal()?;
        self.victims.extend(holders);
        holders[..2].iter().try_for_each(|&node| self.retire(node))?;
        self.finish_retirements()?;

        let (last, began) = (&holders[2..], self.recorder.log.now());
        let member = self.node(last[0]).admitted.lock().unwrap().clone().unwrap_or_default();
        match self.ask_to_retire(&member, false)? {
            Err(failure) if !failure.may_have_committed() => {
                self.note(FaultKind::RetirementRefused, last, began, failure.code().into())
            }
            Err(_) => self.note(FaultKind::Retire, last, began, member),
            // The fleet says that it needs none of them. Their return would hide a loss.
            Ok(_) => {
                self.note(FaultKind::Retire, last, began, member);
                holders.iter().try_for_each(|&node| self.wipe(node))?;
            }
        }
        Ok(())
    }

    /// The stale peer is cut off from all but the node, and the node from all but the stale peer.
    fn stale_peer(&mut self, node: NodeId, stale: NodeId) -> Result<()> {
        self.isolate(&[stale])?;
        self.kill(&[node])?;
        // Paused, so that it learns nothing between the two cuts.
        self.apply(FaultKind::Pause, &[stale], Verb::Pause(self.names(&[stale])))?;
        self.heal()?;
        self.isolate(&[node, stale])?;
        self.apply(FaultKind::Resume, &[stale], Verb::Resume(self.names(&[stale])))?;
        self.victims.insert(node);
        self.note(FaultKind::StalePeer, &[node], self.recorder.log.now(), String::new());
        if self.backups.contains_key(&node) {
            self.restore(node, FaultKind::CopiedDisk)?;
        } else {
            self.wipe(node)?;
            self.revive()?;
        }
        // Longer than any node waits before it answers alone.
        self.linger(6000..8000);
        Ok(())
    }

    /// It stops first while it is still cut off, and then just after the heal.
    fn hand_over(&mut self, node: NodeId) -> Result<()> {
        for is_healed in [false, true] {
            self.isolate(&[node])?;
            if is_healed {
                self.heal()?;
            }
            let mut is_clean = false;
            self.stopped.insert(node);
            self.record(FaultKind::Stop, &[node], String::new(), || {
                self.fleet.stop(&self.names(&[node])).map(|it| is_clean = it.clean_stops == 1)
            })?;
            if is_clean {
                self.note(FaultKind::HandedOver, &[node], self.recorder.log.now(), String::new());
                self.victims.insert(node);
                return self.wipe(node);
            }
            self.heal()?;
            self.start(&[node], Duration::from_secs(30))?;
        }
        Ok(())
    }

    fn empty_mount(&mut self, node: NodeId) -> Result<()> {
        self.isolate(&[node])?;
        self.kill(&[node])?;
        let (target, left) = (self.node(node), self.recorder.log.now());
        let dir = self.fleet.node(&target.target.name)?.dir;
        let aside = dir.with_extension("unmounted");
        self.linger(1..2);
        self.record(FaultKind::Wipe, &[node], "unmounted".into(), || {
            let _closed = target.files.lock().unwrap();
            Ok(fs::rename(&dir, &aside).and_then(|()| fs::create_dir(&dir))?)
        })?;
        self.victims.insert(node);
        self.heal()?;
        let replaced = Instant::now();
        self.start(&[node], GRACE / 2)?;
        self.linger(0..1500);
        self.kill(&[node])?;
        self.record(FaultKind::ReturnedDisk, &[node], String::new(), || {
            let _closed = target.files.lock().unwrap();
            Ok(fs::remove_dir_all(&dir).and_then(|()| fs::rename(&aside, &dir))?)
        })?;
        self.start(&[node], GRACE)?;
        if replaced.elapsed() < GRACE {
            self.note(FaultKind::BackInTime, &[node], left, String::new());
        }
        Ok(())
    }

    /// The original has no excuse for anything, and the copy has those of an old disk.
    fn copy_elsewhere(&mut self, original: NodeId) -> Result<()> {
        let image = self.image(original)?;
        self.join()?;
        let copy = self.recorder.nodes().len() - 1;
        self.note(FaultKind::CopyElsewhere, &[copy], self.recorder.log.now(), String::new());
        self.victims.insert(copy);
        self.backups.insert(copy, image);
        self.restore(copy, FaultKind::CopiedDisk)
    }

    pub(super) fn split_vote(&mut self, pair: &[NodeId], other: NodeId) -> Result<()> {
        self.isolate(pair)?;
        let (larger, smaller) = (self.node(other), self.node(pair[0]));
        self.runtime.block_on(ask_both_sides(&self.recorder, &larger, &smaller));
        Ok(())
    }

    /// The origin is left alone, so its small writes and its reads are held to `local`.
    fn flood(&mut self, origin: NodeId, peers: &[NodeId]) -> Result<()> {
        self.note(FaultKind::Flood, &[origin], self.recorder.log.now(), String::new());
        let (began, names) = (Instant::now(), self.names(peers));
        self.record(FaultKind::Pause, peers, "nine tenths of the time".into(), || Ok(()))?;
        while began.elapsed() < FLOOD {
            self.node(origin).wants_large.store(true, Relaxed);
            self.fleet.run(Verb::Pause(names.clone()))?;
            self.linger(180..181);
            self.fleet.run(Verb::Resume(names.clone()))?;
            self.linger(20..21);
        }
        self.record(FaultKind::Resume, peers, String::new(), || Ok(()))
    }
}
