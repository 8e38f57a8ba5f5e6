//! Holds back what would spoil a [reservation](crate::reservation): this node's own transactions,
//! and peers' with later stamps.
//!
//! The schedule ends that by itself when its time is up, whatever has become of whoever asked.

use std::time::Duration;

use super::{Replication, Schedule, Write};
use crate::control::Control;
use crate::fleet_state::FleetState;
use crate::ids::{HlcTimestamp, TxnId};
use crate::reservation::latest_stamp;
use crate::txn::Txn;

/// How long the node's writes wait for the members' answers.
pub const ANSWER_TIME: Duration = Duration::from_millis(800);
/// What is left after that needs no other node, and takes this long only on a stalled one.
const COMMIT_TIME: Duration = Duration::from_secs(10);

pub(super) struct Reserving {
    until: Duration,
    /// Absent until the marker is written.
    stamp: Option<HlcTimestamp>,
    /// In the order in which they came.
    deferred: Vec<Replication>,
}

impl Reserving {
    pub fn time_left(&self, now: Duration) -> Duration {
        self.until.saturating_sub(now)
    }

    /// Gives the job back, unless it must wait. One that may go on depends only on others that may.
    pub fn admit(&mut self, job: Replication) -> Option<Replication> {
        let is_needed = |txn: &Txn| {
            // One of the very same time spoils the reservation, and must come first only if it has rows.
            let is_tied = self.stamp.is_some_and(|it| it.time == txn.stamp().time);
            Some(latest_stamp(txn)) < self.stamp && (!is_tied || txn.has_rows())
        };
        if matches!(&job, Replication::Apply(txn) if is_needed(txn)) {
            return Some(job);
        }
        self.deferred.push(job);
        None
    }
}

impl<W: Write> Schedule<W> {
    /// Has a marker written after the jobs that are queued. It refuses while those would take long.
    pub fn reserve(&mut self, now: Duration) -> bool {
        self.advance(now);
        if self.reserving.is_some() || self.large.jobs() > 0 || self.has_first() {
            return false;
        }
        self.replication.push_back(Replication::Author(Control::Reservation));
        let until = self.now + ANSWER_TIME;
        self.reserving = Some(Reserving { until, stamp: None, deferred: Vec::new() });
        true
    }

    pub(super) fn on_marker(&mut self, stamp: HlcTimestamp) {
        let Some(reserving) = &mut self.reserving else { return };
        reserving.stamp = Some(stamp);
        let deferred = std::mem::take(&mut reserving.deferred);
        deferred.into_iter().for_each(|job| self.push_replication(job));
    }

    pub fn is_reserving(&self) -> bool {
        self.reserving.is_some()
    }

    /// The reserved stamp, from when the marker is written until the reservation ends.
    pub fn reserved(&self) -> Option<HlcTimestamp> {
        self.reserving.as_ref()?.stamp
    }

    /// Takes the [ends](crate::reservation::Answer::ends) of all members' answers. Says whether
    /// `fleet_state` holds all of that which is older than the reserved stamp. The reservation then
    /// lasts until the commit.
    pub fn complete_reservation(
        &mut self,
        fleet_state: &FleetState,
        ends: &[HlcTimestamp],
    ) -> bool {
        let Some(reserving) = self.reserving.as_mut().filter(|it| it.stamp.is_some()) else {
            return false;
        };
        let is_next = |id: &TxnId| id.version == fleet_state.version(id.origin) + 1;
        let id =
            |job: &Replication| if let Replication::Apply(it) = job { Some(it.id()) } else { None };
        let passed = Vec::from_iter(reserving.deferred.iter().filter_map(id).filter(is_next));
        let is_complete = ends.iter().all(|end| {
            fleet_state.satisfies(*end) || passed.iter().any(|it| it.origin == end.origin)
        });
        if is_complete {
            reserving.until = self.now + COMMIT_TIME;
        }
        is_complete
    }

    pub fn end_reservation(&mut self) {
        self.replication.extend(self.reserving.take().into_iter().flat_map(|it| it.deferred));
    }
}
