//! Faults that last: a node loses its disk, or the newer part of it, or its membership.

use std::{sync::mpsc, thread::sleep, time::Duration};

use anyhow::Result;
use meshrow_fleet::Verb;

use super::{Nemesis, disks::Image};
use crate::history::{FaultKind, NodeId};

/// Old disks kept at once.
const BACKUPS: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Lasting {
    Wipe,
    DestroyAfterStrict,
    CopiedDisk,
    RolledBackDisk,
    /// Stops a node and retires it. It returns once the fleet has pruned without it
    RetireStopped,
    /// Retires a node that is cut off and still taking writes
    RetireCutOff,
}

impl Nemesis<'_> {
    pub(super) fn lose(&mut self, fault: Lasting) -> Result<()> {
        if fault == Lasting::RolledBackDisk {
            // One that boots while it is cut off answers from its old state, as the manual says.
            self.heal()?;
            self.revive()?;
            self.linger(1000..2000);
        }
        let old = matches!(fault, Lasting::CopiedDisk | Lasting::RolledBackDisk);
        let mut candidates = self.running()?;
        candidates.retain(|node| !self.victims.contains(node));
        if matches!(fault, Lasting::RetireStopped | Lasting::RetireCutOff) {
            // A joiner cannot be retired before it is admitted.
            candidates.retain(|node| self.node(*node).admitted.lock().unwrap().is_some());
        }
        // A voter's loss tests more, and the first nodes are the likeliest voters.
        let early = self.rng.bool();
        let best = |node: &NodeId| (old && !self.backups.contains_key(node), early && *node >= 7);
        let Some(node) = candidates.into_iter().min_by_key(best) else { return Ok(()) };
        self.victims.insert(node);
        match fault {
            Lasting::Wipe => self.wipe(node),
            Lasting::DestroyAfterStrict => self.destroy_after_strict(node),
            Lasting::CopiedDisk => self.restore(node, FaultKind::CopiedDisk),
            Lasting::RolledBackDisk => self.restore(node, FaultKind::RolledBackDisk),
            Lasting::RetireStopped => {
                self.kill(&[node])?;
                self.away.insert(node);
                self.retire(node)
            }
            Lasting::RetireCutOff => {
                self.isolate(&[node])?;
                self.retire(node)
            }
        }
    }

    pub(super) fn wipe(&mut self, node: NodeId) -> Result<()> {
        self.kill(&[node])?;
        let target = self.node(node);
        let _closed = target.files.lock().unwrap();
        self.apply(FaultKind::Wipe, &[node], Verb::Wipe { names: self.names(&[node]), wait: None })
    }

    /// Makes the node's writes strict until `on_strict` is cleared, and tells of each that is confirmed.
    pub(super) fn write_strictly(&self, node: NodeId) -> mpsc::Receiver<()> {
        let (sender, receiver) = mpsc::channel();
        *self.node(node).on_strict.lock().unwrap() = Some(sender);
        receiver
    }

    fn destroy_after_strict(&mut self, node: NodeId) -> Result<()> {
        let (target, receiver) = (self.node(node), self.write_strictly(node));
        let mut confirmed = receiver.recv_timeout(Duration::from_secs(3)).is_ok();
        if !confirmed {
            self.heal()?;
            self.revive()?;
            confirmed = receiver.recv_timeout(Duration::from_secs(15)).is_ok();
        }
        let at = self.recorder.log.now();
        self.wipe(node)?;
        *target.on_strict.lock().unwrap() = None;
        if confirmed {
            self.note(FaultKind::DestroyAfterStrict, &[node], at, String::new());
        }
        Ok(())
    }

    /// Keeps a few old disks. Most stay for several rounds, and so fall behind the prune point.
    pub(super) fn back_up(&mut self) -> Result<()> {
        let running = self.running()?;
        let node = if self.rng.bool() {
            running[0]
        } else {
            running.into_iter().find(|&node| node < 7).unwrap_or(0)
        };
        if self.backups.len() < BACKUPS && !self.backups.contains_key(&node) {
            let image = self.image(node)?;
            self.backups.insert(node, image);
        }
        Ok(())
    }

    /// A paused node's files are as a crash would leave them.
    pub(super) fn image(&self, node: NodeId) -> Result<Image> {
        let (target, names) = (self.node(node), self.names(&[node]));
        let _closed = target.files.lock().unwrap();
        self.apply(FaultKind::Pause, &[node], Verb::Pause(names.clone()))?;
        sleep(Duration::from_millis(50));
        let image = Image::take(&self.fleet.node(&names)?.dir);
        self.apply(FaultKind::Resume, &[node], Verb::Resume(names))?;
        image
    }

    pub(super) fn restore(&mut self, node: NodeId, kind: FaultKind) -> Result<()> {
        let image = match self.backups.remove(&node) {
            Some(image) => image,
            None => self.image(node).inspect(|_| sleep(Duration::from_secs(2)))?,
        };
        self.kill(&[node])?;
        let target = self.node(node);
        let dir = self.fleet.node(&target.target.name)?.dir;
        self.record(kind, &[node], format!("from {:.0?} ago", image.age()), || {
            let _closed = target.files.lock().unwrap();
            if kind == FaultKind::CopiedDisk { image.copy_to(&dir) } else { image.roll_back(&dir) }
        })?;
        let wait = if kind == FaultKind::RolledBackDisk {
            Duration::from_secs(30)
        } else {
            Duration::ZERO
        };
        self.start(&[node], wait)
    }
}
