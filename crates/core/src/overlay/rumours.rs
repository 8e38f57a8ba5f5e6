//! What the fleet says about who is down, for the peers that this node does not probe itself.

use std::collections::BTreeMap;

use super::directory::{Directory, scatter};
use crate::ids::{Address, Micros};

/// A count for each member that was ever accused of being down, merged by maximum. An accusation
/// makes it odd, and only the node at that address makes it even again. The next bit is that node's
/// word that it does not serve.
#[derive(Default)]
pub struct Rumours {
    counts: BTreeMap<Address, u32>,
    /// When each count last rose.
    changed: BTreeMap<Address, Micros>,
    digest: u32,
}

const WAITING: u32 = 2;

impl Rumours {
    pub fn is_down(&self, addr: Address) -> bool {
        self.count(addr) % 2 == 1
    }

    pub fn is_waiting(&self, addr: Address) -> bool {
        self.count(addr) & WAITING != 0
    }

    /// Raises this node's own count, if it must, to deny any accusation and to say whether it waits.
    pub fn declare(&mut self, now: Micros, me: Address, is_waiting: bool) {
        let count = self.count(me);
        let step = (u32::from(is_waiting) * WAITING).wrapping_sub(count) % (2 * WAITING);
        self.raise(now, me, count.saturating_add(step));
    }

    pub fn denials(&self, addr: Address) -> u32 {
        self.count(addr) / 2
    }

    pub fn changed(&self, addr: Address) -> Option<Micros> {
        self.changed.get(&addr).copied()
    }

    pub fn accuse(&mut self, now: Micros, addr: Address) {
        self.raise(now, addr, self.count(addr) | 1);
    }

    /// Equal on two nodes that know the same.
    pub fn digest(&self) -> u32 {
        self.digest
    }

    /// What a peer lacks that knows `theirs`, and knew the same as this node at `since`.
    pub fn beyond(&self, theirs: &[(Address, u32)], since: Micros) -> Vec<(Address, u32)> {
        let theirs: BTreeMap<_, _> = theirs.iter().copied().collect();
        let changed = self.changed.iter().filter(|(_, at)| **at >= since);
        let ours = changed.map(|(addr, _)| (*addr, self.count(*addr)));
        ours.filter(|(addr, count)| theirs.get(addr).is_none_or(|known| known < count)).collect()
    }

    /// Takes in a peer's counts. A newcomer needs that of its own address, which may be a dead member's.
    pub fn merge(&mut self, now: Micros, directory: &Directory, theirs: &[(Address, u32)]) {
        let is_known = |addr| addr == directory.me() || directory.is_member(addr);
        for &(addr, count) in theirs.iter().filter(|(addr, _)| is_known(*addr)) {
            self.raise(now, addr, count);
        }
    }

    pub fn forget_departed(&mut self, directory: &Directory) {
        self.counts.retain(|addr, _| directory.is_member(*addr));
        self.changed.retain(|addr, _| directory.is_member(*addr));
        self.digest = self.counts.iter().fold(0, |sum, (addr, count)| sum ^ hash(*addr, *count));
    }

    fn count(&self, addr: Address) -> u32 {
        self.counts.get(&addr).copied().unwrap_or(0)
    }

    fn raise(&mut self, now: Micros, addr: Address, count: u32) {
        if count > self.count(addr) {
            self.changed.insert(addr, now);
            let old = self.counts.insert(addr, count);
            self.digest ^= old.map_or(0, |old| hash(addr, old)) ^ hash(addr, count);
        }
    }
}

fn hash(addr: Address, count: u32) -> u32 {
    scatter(addr, count.into()) as u32
}
