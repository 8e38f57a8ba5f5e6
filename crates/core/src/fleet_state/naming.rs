//! Keeps the dependencies of starts and reports few, however many runs await a seal.
//!
//! Dependencies are transitive. So nobody need name a run that its member's next start follows, and a report
//! can *lean* on an earlier one that names the same. To lean on few, all prefer the report of the lowest
//! origin id, and an origin that is lower still names things itself. Ids are random, so N reports name
//! each start about ln N times, and each leans on about ln N others.

use serde::{Deserialize, Serialize};

use super::FleetState;
use crate::control::Control;
use crate::ids::{HlcTimestamp, Micros, OriginId, SECOND};
use crate::sorted_map::SortedMap;
use crate::txn::Txn;

/// A report that has no more to name than this waits for no other.
const FEW: usize = 8;
/// A start names this many of its member's runs anyway, so that a peer which has missed some can ask for them.
const RECENT_RUNS: usize = 4;
/// A write of this size may take seconds to reach a node.
const LARGE_BYTES: usize = 512 << 10;
/// For this long some nodes may lack a large write, and so the reports behind it.
const SPREADING: Micros = 60 * SECOND;

/// Reports to lean on. Any that is held will do, so nodes need not agree on them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Namers {
    /// For each origin, a time of it, and a report that names that time.
    reports: SortedMap<OriginId, (Micros, HlcTimestamp)>,
    /// The time of each origin's last large write.
    #[serde(skip)]
    large: SortedMap<OriginId, Micros>,
}

impl PartialEq for Namers {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Namers {}

impl Namers {
    fn note(&mut self, named: HlcTimestamp, report: HlcTimestamp) {
        let best = self.reports.get_or_insert_with(named.origin, || (named.time, report));
        if (named.time, best.1.origin) > (best.0, report.origin) {
            *best = (named.time, report);
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (&origin, &(time, report)) in &other.reports {
            self.note(HlcTimestamp { time, origin }, report);
        }
    }

    pub(super) fn keep_only(&mut self, is_open: impl Fn(&OriginId) -> bool) {
        self.reports.retain(|origin, _| is_open(origin));
        self.large.retain(|origin, _| is_open(origin));
    }
}

impl FleetState {
    pub(super) fn note_namer(&mut self, txn: &Txn) {
        let stamp = txn.stamp();
        if txn.encoded_len() >= LARGE_BYTES {
            self.namers.large.insert(stamp.origin, stamp.time);
        }
        let is_late = |large: &Micros| stamp.time < large + SPREADING;
        if !matches!(txn.control(), Some(Control::Report(_)))
            || self.namers.large.get(&stamp.origin).is_some_and(is_late)
        {
            return;
        }
        for dep in txn.deps() {
            // The others are reports that this one leans on.
            if self.origins.get(&dep.origin).is_some_and(|run| {
                dep.time == run.started || dep.time == run.time && self.has_stopped(dep.origin, run)
            }) {
                self.namers.note(*dep, stamp);
            }
        }
    }

    /// All that is [vouched](Self::vouched) for, less the runs that a later one follows. It is sorted.
    pub fn vouched_in_brief(&self) -> Vec<HlcTimestamp> {
        let (mut vouched, followed) = (self.vouched(), self.followed_runs(1));
        vouched.retain(|it| followed.binary_search(&it.origin).is_err());
        vouched.sort_unstable();
        vouched
    }

    /// Replaces what it can of a report's dependencies with earlier reports that name them.
    pub fn lean(&self, author: OriginId, deps: &mut [HlcTimestamp]) {
        if deps.len() <= FEW {
            return;
        }
        for dep in deps {
            if let Some(&(time, report)) = self.namers.reports.get(&dep.origin)
                && time >= dep.time
                && report.origin < author
            {
                *dep = report;
            }
        }
    }

    /// Takes from a start's dependencies the older runs, which the rest follow.
    pub fn drop_older_runs(&self, deps: &mut Vec<HlcTimestamp>) {
        let followed = self.followed_runs(RECENT_RUNS);
        deps.retain(|it| followed.binary_search(&it.origin).is_err());
    }

    /// The runs of [unbroken lines](Self::followed_in_lines) but for the `last` of each.
    fn followed_runs(&self, last: usize) -> Vec<OriginId> {
        self.followed_in_lines(|line| line.len().saturating_sub(last))
    }

    /// The first runs of each member, as many as `count` says, if each of its starts follows all of the run
    /// before. They are sorted.
    pub(super) fn followed_in_lines(&self, count: impl Fn(&[Run]) -> usize) -> Vec<OriginId> {
        let mut runs = Vec::from_iter(self.origins.iter().map(|(id, run)| (*id, run)));
        runs.sort_unstable_by_key(|(_, run)| (run.member, run.started));
        // A start names the time that it follows, and that shows the run unless two overlap.
        let is_followed = |pair: &[Run]| {
            let (run, next) = (pair[0].1, pair[1].1);
            run.time < next.started && next.outset.is_some_and(|it| it.follows == run.time)
        };
        let lines = runs.chunk_by(|a, b| a.1.member == b.1.member);
        let unbroken = lines.filter(|line| line.windows(2).all(is_followed));
        let mut followed =
            Vec::from_iter(unbroken.flat_map(|line| &line[..count(line)]).map(|it| it.0));
        followed.sort_unstable();
        followed
    }
}

type Run<'a> = (OriginId, &'a super::Origin);
