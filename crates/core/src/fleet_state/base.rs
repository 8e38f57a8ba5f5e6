//! What a node must already hold in order to catch up from a peer's changes, and not its whole file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::FleetState;
use crate::ids::{HlcTimestamp, Micros, OriginId, SECOND};

/// Changes reach back this much further than their asker needs, so that they also serve its
/// neighbours. Of an origin whose writes it has all of, they bring only what is this new.
const SLACK: Micros = 10 * SECOND;
/// They also reach back by this part of the time that the asker lacks.
const SLACK_SHARE: u64 = 16;
/// Pages may go to a peer that lacks this many times as many transactions as it alone holds.
const LOPSIDED: u64 = 4;

/// A set of transactions: each origin's up to some time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    schema_number: u64,
    /// All up to this time are in it.
    floor: Micros,
    times: BTreeMap<OriginId, Micros>,
    /// In a node's own, how many transactions that is of each open origin.
    versions: BTreeMap<OriginId, u64>,
}

/// A set of transactions that is asked about millions of stamps.
pub struct HeldTimes {
    by_origin: foldhash::HashMap<OriginId, Micros>,
    otherwise: Micros,
}

impl HeldTimes {
    #[inline]
    pub fn holds(&self, stamp: HlcTimestamp) -> bool {
        stamp.time <= self.by_origin.get(&stamp.origin).copied().unwrap_or(self.otherwise)
    }
}

impl Base {
    pub fn times(&self) -> HeldTimes {
        let by_origin = self.times.keys().map(|origin| (*origin, self.time(*origin))).collect();
        HeldTimes { by_origin, otherwise: self.floor }
    }

    pub fn holds(&self, stamp: HlcTimestamp) -> bool {
        stamp.time <= self.time(stamp.origin)
    }

    fn time(&self, origin: OriginId) -> Micros {
        self.times.get(&origin).map_or(self.floor, |time| self.floor.max(*time))
    }

    /// Whether changes that leave out `other` would serve a node that holds this.
    pub fn covers(&self, other: &Self) -> bool {
        self.schema_number >= other.schema_number
            && self.floor >= other.floor
            && other.times.iter().all(|(origin, time)| self.time(*origin) >= *time)
    }
}

impl FleetState {
    /// Whether this holds every row change of `other` up to `point`. If `other` has pruned that far
    /// and this does not, as across a fork or a restore, nothing says which rows those changed.
    pub fn holds_writes_of(&self, other: &Self, point: Micros) -> bool {
        let is_later = |origin| other.origins.get(&origin).is_some_and(|it| it.started > point);
        // A run that is forgotten was sealed, but only in the line of decrees that forgot it.
        let is_one_line = self.continues(other) || other.continues(self);
        let is_held = |it: HlcTimestamp| {
            it.time == 0 || self.has_record_of(it) || is_one_line && self.holds(it)
        };
        let mut writes = other.write_times().filter(|(origin, _)| !is_later(*origin));
        writes.all(|(origin, time)| is_held(HlcTimestamp { time: time.min(point), origin }))
    }

    /// The time of the last transaction held of each origin, open or closed.
    fn ends(&self) -> impl Iterator<Item = (OriginId, Micros)> {
        let closed = self.decreed.closed.iter().map(|(origin, end)| (*origin, end.time));
        self.origins.iter().map(|(origin, held)| (*origin, held.time)).chain(closed)
    }

    /// It gives the same answers as [`holds`](Self::holds).
    pub fn times(&self) -> HeldTimes {
        let ends = self.ends().filter_map(|(origin, _)| Some((origin, self.end_of(origin)?.time)));
        HeldTimes { by_origin: ends.collect(), otherwise: self.decreed.forgotten }
    }

    /// All that this node holds.
    pub fn base(&self) -> Base {
        let floor = self.prune_point();
        let times = self.ends().filter(|(_, time)| *time > floor).collect();
        let versions = self.origins.iter().map(|(origin, held)| (*origin, held.version)).collect();
        Base { schema_number: self.schema_number(), floor, times, versions }
    }

    /// What this node's changes should leave out for a peer that holds `peer`. Gives `None` if
    /// changes cannot serve it.
    pub fn base_for(&self, peer: &Base) -> Option<Base> {
        // Pulls that began before the ask have taken each of the peer's neighbours a different way
        // into what they all lack, so that is sent from before where the earliest origin stops. An
        // origin that the peer has lately merged is far past that, and so it is on the neighbours.
        let lacks = |(origin, wrote): &(_, Micros)| peer.time(*origin) < *wrote;
        let lacked: BTreeMap<_, _> = self.write_times().filter(lacks).collect();
        let known = lacked.keys().filter(|origin| peer.times.contains_key(origin));
        let cut = known.map(|origin| peer.time(*origin)).min().unwrap_or(0);
        let newest = self.ends().map(|(_, time)| time).max().unwrap_or(0);
        let leave_out = |(origin, time): (_, Micros)| {
            let held = peer.time(origin);
            let behind = newest.saturating_sub(held);
            let shared = match lacked.contains_key(&origin) {
                true => cut
                    .clamp(held.saturating_sub(behind), held)
                    .saturating_sub(behind / SLACK_SHARE),
                false => newest,
            };
            let until = time.min(held).min(shared.saturating_sub(SLACK));
            (until > peer.floor).then_some((origin, until))
        };
        let floor = peer.floor.min(self.prune_point());
        let times = self.ends().filter_map(leave_out).collect();
        let (schema_number, versions) =
            (self.schema_number().min(peer.schema_number), BTreeMap::new());
        let base = Base { schema_number, floor, times, versions };
        self.has_changes_for(peer, &base).then_some(base)
    }

    /// Whether the peer would have little to merge into this node's whole file.
    pub fn is_far_ahead_of(&self, peer: &Base) -> bool {
        let theirs = |origin| peer.versions.get(origin).copied().unwrap_or(0);
        let ours = self.origins.iter().map(|(id, held)| held.version.saturating_sub(theirs(id)));
        let lacked = peer.versions.iter().map(|(id, held)| held.saturating_sub(self.version(*id)));
        let [ours, lacked] =
            [ours.fold(0, u64::saturating_add), lacked.fold(0, u64::saturating_add)];
        self.prune_point() >= peer.floor && ours / LOPSIDED > lacked
    }

    /// Whether this node's changes, less `base`, bring a peer that holds `peer` all that it lacks.
    /// They carry nothing that has been pruned, and before format 4 no schema.
    pub fn has_changes_for(&self, peer: &Base, base: &Base) -> bool {
        let point = self.prune_point();
        let began_later = |origin| self.origins.get(&origin).is_some_and(|it| it.started > point);
        let has_pruned = |(origin, time): (_, Micros)| {
            began_later(origin) || peer.time(origin) >= time.min(point)
        };
        peer.covers(base)
            && (self.has_format_4() || peer.schema_number >= self.schema_number())
            && self.decreed.forgotten <= peer.floor
            && self.ends().all(has_pruned)
    }
}
