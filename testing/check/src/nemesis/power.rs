//! Power cuts. A node loses its mark, and on a [volume](volumes) of its own all that it has not synced.

use std::{fs, path::Path, time::Duration};

use anyhow::Result;

use super::{Nemesis, disks::walk, followers::forget_mark};
use crate::{
    history::{FaultKind, NodeId},
    volume::{Volume, write_back_some},
};

/// Gives each of a new fleet's first nodes a file system of its own. It needs root, and must come before any thread
/// that is to see them. They must outlast the fleet.
pub fn volumes(fleet: &Path, nodes: usize) -> Result<Vec<Volume>> {
    let make = |node| {
        let (dir, mount) = meshrow_fleet::own_disk(fleet, &format!("n{node}"));
        fs::create_dir_all(&dir)?;
        Ok(Volume::new(&dir)).inspect(|it| assert_eq!(it.path, mount))
    };
    (0..nodes).map(make).collect()
}

impl Nemesis<'_> {
    pub(super) fn cut_power(&mut self, nodes: &[NodeId]) -> Result<()> {
        // Only a node that has served in this round has a mark that is known by name.
        let is_known = |it: &NodeId| {
            !self.victims.contains(it) && self.node(*it).admitted.lock().unwrap().is_some()
        };
        let known = Vec::from_iter(nodes.iter().copied().filter(is_known));
        let targets = Vec::from_iter(known.iter().map(|it| self.node(*it)));
        let _closed = Vec::from_iter(targets.iter().map(|it| it.files.lock().unwrap()));
        self.kill(nodes)?;
        self.booted.extend(&known);
        let (began, mut unsynced) = (self.recorder.log.now(), 0);
        for node in &targets {
            forget_mark(node.admitted.lock().unwrap().as_deref().unwrap_or_default())?;
            let (dir, mount) = meshrow_fleet::own_disk(self.fleet.dir(), &node.target.name);
            if mount.exists() {
                for file in walk(&mount)?.iter().filter(|it| it.is_file()) {
                    write_back_some(file, &mut self.rng);
                }
                let volume = Volume::lent(&dir);
                volume.cut_power();
                volume.remount();
                unsynced += 1;
            }
        }
        self.note(FaultKind::PowerCut, &known, began, format!("on {unsynced} volumes"));
        Ok(())
    }

    /// The manual lets a fleet wait for good if a voter does not return from this, so all do, and at once.
    pub(super) fn black_out(&mut self, running: &[NodeId]) -> Result<()> {
        if !self.victims.is_empty() {
            return self.cut_power(&running[..1]);
        }
        let all = Vec::from_iter(running.iter().chain(&self.paused).copied());
        self.cut_power(&all)?;
        self.heal()?;
        self.start(&Vec::from_iter(self.stopped.clone()), Duration::from_secs(30))?;
        self.linger(2000..3000);
        Ok(())
    }
}
