//! Lag figures, from pairs of a sampled write and another node that was observed.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use meshrow_geo::{DISTANCES, distance_of};
use meshrow_workload::WriteKind;
use serde::Serialize;

use super::stats::{Percentiles, millis};
use crate::Action;
use crate::drive::Run;
use crate::drive::faults::Done;
use crate::drive::lag::Sightings;
use crate::drive::stream::Source;
use crate::drive::writes::Record;
use crate::options::Burst;

pub(super) const AFTER_FAULT: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize)]
pub(crate) struct Lag {
    pub ms: Percentiles,
    pub floor_ms: Option<Percentiles>,
    /// Each pair's lag less its own floor.
    pub above_floor_ms: Option<Percentiles>,
    /// The same for each band of floors that has pairs, nearest first.
    pub above_floor_by_distance: Vec<DistanceLag>,
    pub bulk_ms: Option<Percentiles>,
    pub never_arrived: usize,
    /// The observed nodes, the worst p99 first.
    pub nodes: Vec<NodeLag>,
    /// By the second in which the write was due.
    pub seconds: Vec<Option<Percentiles>>,
    pub bursts: Vec<BurstLag>,
    pub faults: Vec<FaultLag>,
}

#[derive(Debug, Serialize)]
pub(crate) struct DistanceLag {
    pub distance: &'static str,
    pub ms: Percentiles,
}

#[derive(Debug, Serialize)]
pub(crate) struct NodeLag {
    pub name: String,
    pub region: String,
    pub ms: Percentiles,
}

#[derive(Debug, Serialize)]
pub(crate) struct BurstLag {
    #[serde(flatten)]
    pub burst: Burst,
    pub ms: Option<Percentiles>,
    /// From the burst's end until the last of its sampled writes was everywhere.
    pub drained_secs: f32,
}

#[derive(Debug, Serialize)]
pub(crate) struct FaultLag {
    pub at: f64,
    pub action: Action,
    pub nodes: Vec<String>,
    pub relays: Option<usize>,
    /// Of the writes due in the next 10 s.
    pub ms: Option<Percentiles>,
    pub above_floor_ms: Option<Percentiles>,
}

pub(super) struct Pair {
    pub source: Source,
    due: Duration,
    pub origin: usize,
    pub observer: usize,
    bulk: bool,
    lag_ms: f32,
    floor_ms: Option<f32>,
}

impl Pair {
    /// From when the write was due until the observer showed it.
    pub fn wait(&self) -> Range<Duration> {
        let lag = Duration::try_from_secs_f32(self.lag_ms / 1e3).unwrap_or(Duration::MAX);
        self.due..self.due.saturating_add(lag)
    }
}

/// In order of due time.
pub(super) struct Pairs(Vec<Pair>);

impl Pairs {
    /// With the observed nodes that were never down.
    pub fn new(run: &Run, writes: &[Record], sightings: &[Sightings]) -> Self {
        let live: Vec<_> =
            sightings.iter().filter(|s| !run.fleet.members[s.node].was_ever_down()).collect();
        Self::seen_by(run, writes, &live)
    }

    /// A write that got no reply counts if it turned out to be committed.
    pub fn seen_by(run: &Run, writes: &[Record], live: &[&Sightings]) -> Self {
        let mut pairs = Vec::new();
        for record @ Record { source, write, outcome, .. } in writes.iter().filter(|it| it.marked) {
            let seen = |sightings: &Sightings| sightings.seen.get(&record.id()).copied();
            if !outcome.is_committed() && live.iter().all(|sightings| seen(sightings).is_none()) {
                continue;
            }
            pairs.extend(
                live.iter().filter(|s| s.node != write.node).map(|sightings| Pair {
                    source: *source,
                    due: write.due,
                    origin: write.node,
                    observer: sightings.node,
                    bulk: write.kind() == WriteKind::Bulk,
                    lag_ms: seen(sightings)
                        .map_or(f32::INFINITY, |at| millis(at.saturating_sub(write.due))),
                    floor_ms: run.fleet.floor(write.node, sightings.node).map(millis),
                }),
            );
        }
        Self(pairs)
    }

    /// Leaves out the pairs that have one of `nodes` at either end.
    pub fn without(mut self, nodes: &HashSet<usize>) -> Self {
        self.0.retain(|pair| !nodes.contains(&pair.origin) && !nodes.contains(&pair.observer));
        self
    }

    pub fn lag(&self, during: Range<Duration>) -> Option<Percentiles> {
        lag_of(self.due_in(during))
    }

    pub fn floor(&self, during: Range<Duration>) -> Option<Percentiles> {
        Percentiles::of(self.due_in(during).iter().filter_map(|pair| pair.floor_ms))
    }

    /// The highest p99 of any one observed node.
    pub fn worst_node(&self, run: &Run, during: Range<Duration>) -> Option<f32> {
        let pairs = self.due_in(during);
        let of = |&node: &usize| lag_of(pairs.iter().filter(|pair| pair.observer == node));
        run.observers.iter().filter_map(of).map(|lag| lag.p99).reduce(f32::max)
    }

    /// By the second in which the write was due.
    pub fn seconds(&self, run: &Run) -> Vec<Option<Percentiles>> {
        let second = |second: u32| {
            let start = run.options.offset(second.into());
            self.lag(start..start + Duration::from_secs(1))
        };
        (0..run.measured_secs().ceil() as u32).map(second).collect()
    }

    pub fn due_in(&self, during: Range<Duration>) -> &[Pair] {
        let before = |time| self.0.partition_point(|pair| pair.due < time);
        &self.0[before(during.start)..before(during.end)]
    }

    fn burst(&self, run: &Run, burst: Burst) -> BurstLag {
        let end = run.options.offset(burst.at + burst.secs);
        let pairs = self.due_in(run.options.offset(burst.at)..end);
        let past_end = pairs.iter().map(|pair| pair.lag_ms - millis(end - pair.due));
        BurstLag { burst, ms: lag_of(pairs), drained_secs: past_end.fold(0.0, f32::max) / 1e3 }
    }

    fn fault(&self, run: &Run, fault: &Done) -> FaultLag {
        let pairs = self.due_in(fault.at..fault.at + AFTER_FAULT);
        FaultLag {
            at: fault.at.saturating_sub(run.measured_from()).as_secs_f64(),
            action: fault.action,
            nodes: fault.nodes.iter().map(|&node| run.fleet.name(node).to_owned()).collect(),
            relays: fault.relays,
            ms: lag_of(pairs),
            above_floor_ms: excess_of(pairs),
        }
    }

    fn node(&self, run: &Run, node: usize) -> Option<NodeLag> {
        let host = run.fleet.members[node].host.clone();
        let ms = lag_of(self.0.iter().filter(|pair| pair.observer == node))?;
        Some(NodeLag { name: host.name, region: host.region, ms })
    }
}

pub(super) fn lag_of<'a>(pairs: impl IntoIterator<Item = &'a Pair>) -> Option<Percentiles> {
    Percentiles::of(pairs.into_iter().map(|pair| pair.lag_ms))
}

pub(super) fn excess_of<'a>(pairs: impl IntoIterator<Item = &'a Pair>) -> Option<Percentiles> {
    Percentiles::of(pairs.into_iter().filter_map(|pair| Some(pair.lag_ms - pair.floor_ms?)))
}

impl Lag {
    pub fn new(
        run: &Run,
        writes: &[Record],
        sightings: &[Sightings],
        faults: &[Done],
    ) -> Option<Self> {
        let pairs = Pairs::new(run, writes, sightings);
        let all = || pairs.0.iter();
        let mut nodes: Vec<_> =
            run.observers.iter().filter_map(|&node| pairs.node(run, node)).collect();
        nodes.sort_by(|a, b| b.ms.p99.total_cmp(&a.ms.p99));
        let at_distance = |distance| {
            let band = |pair: &Pair| pair.floor_ms.map(|floor| distance_of(floor.into()));
            let ms = excess_of(all().filter(|pair| band(pair) == Some(distance)))?;
            Some(DistanceLag { distance, ms })
        };
        Some(Self {
            ms: lag_of(all())?,
            floor_ms: Percentiles::of(all().filter_map(|pair| pair.floor_ms)),
            above_floor_ms: excess_of(all()),
            above_floor_by_distance: DISTANCES.into_iter().filter_map(at_distance).collect(),
            bulk_ms: lag_of(all().filter(|pair| pair.bulk)),
            never_arrived: all().filter(|pair| pair.lag_ms.is_infinite()).count(),
            nodes,
            seconds: pairs.seconds(run),
            bursts: run.options.burst.iter().map(|&burst| pairs.burst(run, burst)).collect(),
            faults: faults.iter().map(|fault| pairs.fault(run, fault)).collect(),
        })
    }
}
