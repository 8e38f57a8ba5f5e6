//! Indexes blocked queues by what they wait for, and lists those that may have become unblocked.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::{HlcTimestamp, Micros, OriginId};

/// The writer takes these in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Live,
    /// It was pushed by an origin that has its share of the writer already.
    Heavy,
    /// It came in a long pull.
    Arrears,
    /// Old arrears, which go at a set pace.
    Backlog,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Wait {
    /// For its origin's previous transaction, or for `deps`. With `on_news`, any other transaction
    /// may end the wait too.
    Early { deps: Vec<HlcTimestamp>, is_live: bool, on_news: bool },
    /// Only for the writer. It has this stamp, or if it is heavy, this rank.
    Room(Class, HlcTimestamp),
}

impl Wait {
    pub fn news() -> Self {
        Self::Early { deps: Vec::new(), is_live: false, on_news: true }
    }
}

#[derive(Debug, Default)]
pub struct Waits {
    /// By the origin that waits.
    filed: BTreeMap<OriginId, Wait>,
    /// Each dependency's origin and time, and the origin that waits for it.
    deps: BTreeSet<(OriginId, Micros, OriginId)>,
    /// The same for live transactions only, by time.
    live_deps: BTreeSet<(HlcTimestamp, OriginId)>,
    on_news: BTreeSet<OriginId>,
    /// By class.
    ready: [BTreeSet<HlcTimestamp>; 4],
    woken: BTreeSet<OriginId>,
    has_news: bool,
}

impl Waits {
    pub fn file(&mut self, origin: OriginId, wait: Wait) {
        if self.filed.get(&origin) == Some(&wait) {
            return;
        }
        self.remove(origin);
        match &wait {
            Wait::Early { deps, is_live, on_news } => {
                self.deps.extend(deps.iter().map(|dep| (dep.origin, dep.time, origin)));
                self.live_deps.extend(deps.iter().filter(|_| *is_live).map(|dep| (*dep, origin)));
                self.on_news.extend(on_news.then_some(origin));
                // An ended origin's transaction may be needed now.
                self.has_news |= !deps.is_empty();
            }
            Wait::Room(class, head) => drop(self.ready[*class as usize].insert(*head)),
        }
        self.filed.insert(origin, wait);
    }

    pub fn remove(&mut self, origin: OriginId) {
        match self.filed.remove(&origin) {
            Some(Wait::Early { deps, .. }) => {
                for dep in deps {
                    self.deps.remove(&(dep.origin, dep.time, origin));
                    self.live_deps.remove(&(dep, origin));
                }
                self.on_news.remove(&origin);
            }
            Some(Wait::Room(class, head)) => drop(self.ready[class as usize].remove(&head)),
            None => {}
        }
    }

    pub fn note_change(&mut self) {
        self.has_news = true;
    }

    pub fn wake(&mut self, origin: OriginId) {
        self.woken.extend(self.filed.contains_key(&origin).then_some(origin));
    }

    pub fn wake_all(&mut self) {
        self.woken.extend(self.filed.keys());
    }

    /// Wakes the queues that waited for this transaction.
    pub fn on_admitted(&mut self, stamp: HlcTimestamp) {
        let met = (stamp.origin, 0, OriginId(0))..=(stamp.origin, stamp.time, OriginId(u64::MAX));
        self.woken.extend(self.deps.range(met).map(|(.., waiter)| *waiter));
        self.has_news = true;
    }

    pub fn next_woken(&mut self) -> Option<OriginId> {
        if self.woken.is_empty() && std::mem::take(&mut self.has_news) {
            self.woken.extend(&self.on_news);
        }
        self.woken.pop_first()
    }

    /// The oldest head of each class that waits only for the writer.
    pub fn oldest_ready(&self) -> impl Iterator<Item = (Class, HlcTimestamp)> {
        let classes = [Class::Live, Class::Heavy, Class::Arrears, Class::Backlog].into_iter();
        classes.filter_map(|class| Some((class, *self.ready[class as usize].first()?)))
    }

    /// The origins that wait for transactions of `origin`, each with the time that it needs.
    pub fn waiters(&self, origin: OriginId) -> impl Iterator<Item = (OriginId, Micros)> {
        let all = (origin, 0, OriginId(0))..=(origin, Micros::MAX, OriginId(u64::MAX));
        self.deps.range(all).map(|(_, time, waiter)| (*waiter, *time))
    }

    /// What the head of `origin` waits for.
    pub fn deps_of(&self, origin: OriginId) -> &[HlcTimestamp] {
        match self.filed.get(&origin) {
            Some(Wait::Early { deps, .. }) => deps,
            _ => &[],
        }
    }

    /// What live transactions wait for, latest first, each with the origin that waits.
    pub fn live_deps(&self) -> impl Iterator<Item = (HlcTimestamp, OriginId)> {
        self.live_deps.iter().rev().copied()
    }
}
