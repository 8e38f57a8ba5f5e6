//! What the inbox lacks, and so what is worth pulling.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Inbox;
use crate::engine::Want;
use crate::ids::{Address, Micros, OriginId, TxnId};

/// More is pulled ahead of the writer while less than this waits.
const AHEAD_BYTES: usize = 3 << 20;

/// The origins that waiting transactions of running origins depend on, directly or not, each with
/// a peer that may hold them.
pub type Needs = BTreeMap<OriginId, Address>;

impl Inbox {
    pub fn needs(&self) -> Needs {
        let mut needs = Needs::new();
        let mut waiting: Vec<_> = self.queues.iter().filter(|it| !self.is_ended(*it.0)).collect();
        while let Some((origin, queue)) = waiting.pop() {
            for dep in self.waits.deps_of(*origin) {
                needs.entry(dep.origin).or_insert_with(|| {
                    waiting.extend(self.queues.get_key_value(&dep.origin));
                    queue.source
                });
            }
        }
        needs
    }

    /// What the origins that are [held up](Self::held_up) wait for, directly or not. Each comes with the
    /// address of a node that has built on it, and so holds it.
    pub fn pressing_needs(&self) -> Needs {
        let address = |origin| Some((origin, self.admitted.origins().get(&origin)?.address?));
        let (mut needs, mut waiting) = (
            Needs::new(),
            Vec::from_iter(self.held_up().filter_map(|[_, waiter]| address(waiter))),
        );
        while let Some((origin, holder)) = waiting.pop() {
            let deps = self.waits.deps_of(origin).iter().map(|dep| (dep.origin, holder));
            waiting.extend(deps.filter(|(origin, _)| needs.insert(*origin, holder).is_none()));
        }
        needs
    }

    /// The latest time of `origin` that a running origin waits for, directly or not.
    pub(super) fn needed_until(&self, origin: OriginId) -> Micros {
        let counted =
            self.waits.waiters(origin).filter(|(waiter, _)| self.leads_to_running(*waiter));
        counted.map(|(_, time)| time).max().unwrap_or(0)
    }

    /// Whether `origin` is running, or a running origin waits for it, directly or not.
    fn leads_to_running(&self, origin: OriginId) -> bool {
        let (mut seen, mut next) = (BTreeSet::from([origin]), vec![origin]);
        while let Some(origin) = next.pop() {
            if self.has_begun(origin) && !self.is_ended(origin) {
                return true;
            }
            let waiters = self.waits.waiters(origin).map(|(waiter, _)| waiter);
            next.extend(waiters.filter(|waiter| seen.insert(*waiter)));
        }
        false
    }

    /// Whether the first transaction of `origin` is here. Until then it may yet prove to be frozen.
    fn has_begun(&self, origin: OriginId) -> bool {
        let first = TxnId { origin, version: 1 };
        self.admitted.contains(first) || self.queues.get(&origin).is_some_and(|it| it.has(first))
    }

    /// The origins that hold something up, each with a peer that may have what is missing.
    pub fn obstacles(&self, needs: &Needs) -> BTreeMap<OriginId, Address> {
        let queued = self.queues.iter().map(|(origin, queue)| (*origin, queue.source));
        needs.clone().into_iter().chain(self.assembly.unpushed()).chain(queued).collect()
    }

    pub fn has_obstacles(&self) -> bool {
        !self.is_empty() || self.assembly.unpushed().next().is_some()
    }

    /// Whether enough that was pulled is waiting, so that only what holds it up should be.
    pub fn is_stocked(&self) -> bool {
        self.pulled_bytes >= AHEAD_BYTES
    }

    /// Whether something waits only for the writer.
    pub fn is_flowing(&self) -> bool {
        self.waits.oldest_ready().next().is_some()
    }

    fn is_worth_pulling(&self, origin: OriginId, needs: &Needs) -> bool {
        !self.admitted.is_closed(origin)
            && (needs.contains_key(&origin) || !self.admitted.is_ended(origin))
    }

    /// The version of `origin` that must come next, if it is neither here nor on its way.
    pub fn next_missing(&self, now: Micros, origin: OriginId, needs: &Needs) -> Option<u64> {
        let id = TxnId { origin, version: self.admitted.version(origin) + 1 };
        let is_here = self.queues.get(&origin).is_some_and(|queue| queue.has(id));
        let missing = !is_here && !self.assembly.is_coming(now, id);
        (missing && self.is_worth_pulling(origin, needs)).then_some(id.version)
    }

    /// The newest version of `origin` that waits here.
    pub fn newest_waiting(&self, origin: OriginId) -> Option<u64> {
        self.queues.get(&origin)?.versions(0).next_back()
    }

    /// Whether versions of `origin` wait here, and not the one that must come next.
    pub fn has_gap(&self, origin: OriginId) -> bool {
        self.newest_waiting(origin).is_some_and(|newest| self.first_gap(origin, newest) > 0)
    }

    /// How many versions of an origin, up to `until`, must come before any that waits here.
    pub fn first_gap(&self, origin: OriginId, until: u64) -> u64 {
        let (held, queue) = (self.admitted.version(origin), self.queues.get(&origin));
        let waiting = queue.and_then(|queue| queue.versions(held).next());
        waiting.map_or(until, |version| until.min(version - 1)).saturating_sub(held)
    }

    /// What is missing between a version that this node lacks and the next that waits here.
    pub fn hole_after(&self, origin: OriginId, after: u64) -> Option<Want> {
        let until = self.queues.get(&origin)?.versions(after).next()? - 1;
        (self.admitted.version(origin) < after && after < until).then_some(Want {
            origin,
            after,
            until,
        })
    }

    /// Every range of an origin, up to version `until`, that is neither here nor on its way.
    pub fn wants(&self, now: Micros, origin: OriginId, until: u64, needs: &Needs) -> Vec<Want> {
        let (held, queue) = (self.admitted.version(origin), self.queues.get(&origin));
        // A backlog that waits only for the writer need not be searched for gaps.
        let mut after = queue.and_then(|queue| queue.unbroken_until(held + 1)).unwrap_or(held);
        if after >= until || !self.is_worth_pulling(origin, needs) {
            return Vec::new();
        }
        let queued = queue.into_iter().flat_map(|queue| queue.versions(after));
        let mut present: Vec<_> = queued.chain(self.assembly.coming(now, origin)).collect();
        present.sort_unstable();
        let mut wants = Vec::new();
        for version in present.into_iter().take_while(|version| *version <= until) {
            wants.extend((version > after + 1).then_some(Want {
                origin,
                after,
                until: version - 1,
            }));
            after = after.max(version);
        }
        wants.extend((after < until).then_some(Want { origin, after, until }));
        wants
    }

    /// The wanted transactions that are partly here, each with the fragments that it lacks.
    pub fn partly_here(&self, want: &Want) -> impl Iterator<Item = (TxnId, Vec<Range<u32>>)> {
        self.assembly.missing_fragments(want)
    }
}
