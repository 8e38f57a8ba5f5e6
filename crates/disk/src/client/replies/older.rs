//! Each node's latest keys among those that leave [the fleet's list](super::used).
//!
//! Other nodes can fill that list in minutes, while a node's disk is being replaced. So the keys that
//! leave it go here, where no node's keys take more than an equal share from another's.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use meshrow_core::ids::Micros;
use serde::{Deserialize, Serialize};

use super::REPLIES_KEPT;
use super::used::Owner;

const KEPT: usize = 1_000_000;
/// More than they can take when encoded.
pub(super) const MAX_BYTES: u64 = 32 * KEPT as u64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct OlderKeys {
    /// Lots of tags, oldest first, each under its owner and a time that none of it is later than.
    lots: BTreeMap<(Owner, Micros), Vec<[u8; 8]>>,
    /// The owners that have lost keys which their nodes would still remember.
    pub cut_short: BTreeSet<Owner>,
}

impl OlderKeys {
    /// Takes the keys oldest first.
    pub fn of(keys: impl Iterator<Item = (Owner, u64, Micros)>) -> Self {
        let mut lots = HashMap::<_, (Micros, Vec<_>)>::new();
        for (owner, tag, time) in keys {
            let (latest, tags) = lots.entry(owner).or_default();
            *latest = time.max(*latest);
            tags.push(tag.to_le_bytes());
        }
        let lots = lots.into_iter().map(|(owner, (time, tags))| ((owner, time), tags)).collect();
        Self { lots, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.lots.is_empty() && self.cut_short.is_empty()
    }

    pub fn keys(&self) -> impl Iterator<Item = (Owner, u64)> {
        self.lots
            .iter()
            .flat_map(|((owner, _), tags)| tags.iter().map(|it| (*owner, u64::from_le_bytes(*it))))
    }

    pub fn remove(&mut self, keys: impl Iterator<Item = (Owner, u64)>) {
        if self.is_empty() {
            return;
        }
        let mut keys = Vec::from_iter(keys);
        keys.sort_unstable();
        self.lots.retain(|(owner, _), tags| {
            tags.retain(|tag| keys.binary_search(&(*owner, u64::from_le_bytes(*tag))).is_err());
            !tags.is_empty()
        });
    }

    /// Oldest first.
    pub fn tags_of(&self, owners: &[Owner]) -> impl Iterator<Item = u64> {
        let mut lots = Vec::from_iter(self.lots.iter().filter(|(key, _)| owners.contains(&key.0)));
        lots.sort_by_key(|((_, time), _)| *time);
        lots.into_iter().flat_map(|(_, tags)| tags).map(|tag| u64::from_le_bytes(*tag))
    }

    /// If they are then too many, the owners that have most lose their oldest.
    pub fn add(&mut self, more: Self) {
        more.lots
            .into_iter()
            .for_each(|(key, tags)| self.lots.entry(key).or_default().extend(tags));
        self.cut_short.extend(more.cut_short);
        let mut counts = HashMap::<Owner, usize>::new();
        self.lots
            .iter()
            .for_each(|((owner, _), tags)| *counts.entry(*owner).or_default() += tags.len());
        let share = share_among(counts.values().copied().collect());
        let cut = counts.iter().filter(|it| *it.1 > share && share < REPLIES_KEPT as usize);
        self.cut_short.extend(cut.map(|it| *it.0));
        self.lots.retain(|(owner, _), tags| {
            let count = counts.entry(*owner).or_default();
            *count -= tags.drain(..count.saturating_sub(share).min(tags.len())).len();
            !tags.is_empty()
        });
    }
}

/// The most that an owner may keep. What some leave of their shares goes to the others.
fn share_among(mut counts: Vec<usize>) -> usize {
    counts.sort_unstable_by(|a, b| b.cmp(a));
    let mut left = KEPT;
    while let Some(least) = counts.last().filter(|it| **it <= left / counts.len()) {
        left -= least;
        counts.pop();
    }
    left.checked_div(counts.len()).unwrap_or(KEPT).min(REPLIES_KEPT as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_nodes_take_only_the_room_that_quiet_ones_leave() {
        let mut keys = OlderKeys::of((0..100).map(|tag| (0, tag, 1)));
        for round in 0..4 {
            let tags = round * 450_000..(round + 1) * 450_000;
            keys.add(OlderKeys::of(tags.map(|tag| (1 + tag as Owner % 9, tag, 2 + round))));
        }
        assert!(keys.tags_of(&[0]).eq(0..100));
        assert!(keys.tags_of(&[1]).eq((800_100..1_800_000).step_by(9)));
        assert!(keys.cut_short.into_iter().eq(1..=9));
    }
}
