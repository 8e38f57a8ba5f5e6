//! The cores and the disk that nodes on this machine share, and how busy they are.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::Result;
use meshrow_fleet::Cores;
use rustix::fs::{major, minor};

use crate::Node;

pub(crate) struct Machine {
    /// The cores on which a node competes with another, or with the driver.
    shared_cores: BTreeSet<usize>,
    /// The device that holds several nodes' directories.
    shared_disk: Option<u64>,
    /// What the calling thread gets back afterwards.
    allowed: Cores,
}

/// Seconds of work so far, for what is shared. Memory is no disk.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub at: Duration,
    /// For the mean core.
    pub cores_secs: Option<f64>,
    pub disk_secs: Option<f64>,
}

impl Machine {
    /// Moves the calling thread to the cores that no node may use, if there are any, until it is dropped.
    pub fn share_with(nodes: &[Node]) -> Result<Self> {
        let pinned = nodes.iter().filter_map(|node| Cores::of_process(node.pid?).ok());
        let mut used: Vec<_> = pinned.flat_map(|cores| cores.0).collect();
        let allowed = Cores::allowed()?;
        let free = Cores(&allowed.0 - &used.iter().copied().collect());
        match free.0.is_empty() {
            true => used.extend(&allowed.0),
            false => free.pin()?,
        }
        let device = |node: &Node| Some(node.dir.as_ref()?.metadata().ok()?.dev());
        let shared_disk = repeated(nodes.iter().filter_map(device)).pop_first();
        Ok(Self { shared_cores: repeated(used), shared_disk, allowed })
    }

    pub fn read(&self, at: Duration) -> Reading {
        let cores = fs::read_to_string("/proc/stat").ok();
        let disk = self.shared_disk.and_then(|device| {
            fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)))
                .ok()
        });
        Reading {
            at,
            cores_secs: cores
                .and_then(|stat| idle_secs(&stat, &self.shared_cores))
                .map(|idle| at.as_secs_f64() - idle),
            disk_secs: disk.as_deref().and_then(busy_secs),
        }
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        let _ = self.allowed.pin();
    }
}

fn repeated<T: Ord>(items: impl IntoIterator<Item = T>) -> BTreeSet<T> {
    let mut counts = BTreeMap::new();
    items.into_iter().for_each(|item| *counts.entry(item).or_insert(0) += 1);
    counts.into_iter().filter(|(_, count)| *count > 1).map(|(item, _)| item).collect()
}

/// The mean time that these cores have been idle or waiting for a disk, from `/proc/stat`.
fn idle_secs(stat: &str, cores: &BTreeSet<usize>) -> Option<f64> {
    let hundredths = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        cores.get(&core.parse().ok()?)?;
        times.split(' ').skip(3).take(2).map(|it| it.parse::<f64>().ok()).sum::<Option<f64>>()
    };
    let total = stat.lines().filter_map(hundredths).reduce(|a, b| a + b)?;
    Some(total / 100.0 / cores.len() as f64)
}

/// The time that a block device has had requests in flight.
fn busy_secs(stat: &str) -> Option<f64> {
    Some(stat.split_whitespace().nth(9)?.parse::<f64>().ok()? / 1e3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_kernels_counters_are_read_for_what_is_shared() {
        let stat =
            "cpu  9 9 9 9 9\ncpu0 1 1 1 100 20 1\ncpu1 1 1 1 9000 0 1\ncpu2 1 1 1 250 30 1\nintr 5";
        assert_eq!(idle_secs(stat, &repeated([0, 1, 2, 2, 0])), Some(2.0));
        assert_eq!(idle_secs(stat, &repeated([0, 1, 2])), None);
        assert_eq!(busy_secs("  1 2 3 4 5 6 7 8 0 17250 11 12"), Some(17.25));
    }
}
