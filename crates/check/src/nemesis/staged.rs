//! Histories that each aim at one promise, played while the clients go on.

use std::time::Duration;

use anyhow::{Result, ensure};
use meshrow_fleet::Verb;

use super::Nemesis;
use crate::history::{FaultKind, NodeId};

/// The other nodes must hold a majority of the seven voters.
const NODES_FOR_THREE_LOSSES: usize = 7;

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Staged {
    /// Kills the only three holders of a strict write, and tries to retire them all without force
    RetireHolders,
    /// Starts an empty or copied disk with only a peer in reach that has been cut off for a while
    StalePeer,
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
            _ => self.note(FaultKind::Retire, last, began, member),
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
}
