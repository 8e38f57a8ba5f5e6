//! Paces a *backlog*: the old transactions of nodes that were cut off.
//!
//! An update waits for the insert of its row, and its origin's later writes wait behind it. So if
//! one node raced through a backlog and updated those rows, its writes would stall on every other
//! node.
//!
//! All nodes therefore apply a backlog in stamp order and at the same rate, which is below what
//! most could do. A node that falls behind anyway finds out when an update blocks. It then runs at
//! full speed until it has what that update needs. A backlog that would take more than a few
//! seconds comes as a snapshot instead.

use std::collections::BTreeSet;

use super::Inbox;
use crate::fleet_state::{FleetState, Origin};
use crate::ids::{HlcTimestamp, Micros, OriginId, SECOND};
use crate::rows::EffectReader;
use crate::txn::Txn;

/// Arrears this much older than the newest transaction are backlog.
const OLD: Micros = 5 * SECOND;
/// It takes the writer about half a core.
pub(super) const ROWS_PER_SECOND: u64 = 50_000;
/// Nodes hear of a backlog up to a second apart, so the pace starts here and grows by two for
/// each row taken. It is full after 1.6 s.
const FIRST_ROWS_PER_SECOND: u64 = 2_000;
/// How much lost time a node makes up.
const CREDIT: Micros = SECOND;
/// After this long without backlog the pace starts afresh, and without live writes none is kept.
pub(super) const QUIET: Micros = 2 * SECOND;
/// The next snapshot begins within this time of the last, if there is one to come.
const NEW: Micros = 3 * SECOND;
/// Until this many bytes have been counted, each row is taken to have the usual size.
const FAIR_SAMPLE: u64 = 50_000;
const USUAL_ROW_BYTES: u64 = 50;
/// Counting stops here, so that it never takes long.
const MOST_COUNTED: u64 = 20_000;

#[derive(Debug, Default)]
pub struct Pace {
    next_at: Micros,
    taken_at: Micros,
    rows: u64,
    bytes: u64,
    /// Until when there is a live stream to spare.
    live_until: Micros,
    /// A snapshot may bring all of the backlog, so it goes only as far as live transactions need it.
    is_held: bool,
    /// The origins that a snapshot has just brought from far behind, and until when that counts. After a
    /// split of many sides they build on sides that are yet to come, and wait for the next snapshot.
    newcomers: BTreeSet<OriginId>,
    new_until: Micros,
}

impl Pace {
    pub fn on_live(&mut self, now: Micros) {
        self.live_until = now + QUIET;
    }

    pub fn is_due(&self, now: Micros) -> bool {
        !self.is_held && now >= self.next_at || now >= self.live_until
    }

    /// Counts a transaction of the backlog, whether or not it was due.
    pub fn on_taken(&mut self, now: Micros, txn: &Txn) {
        if self.rows == 0 || now > self.taken_at + QUIET {
            (self.next_at, self.rows, self.bytes) = (now, 0, 0);
        }
        let (mut effects, mut rows) = (EffectReader::new(txn.rows()), 0);
        while rows < MOST_COUNTED && matches!(effects.read(), Ok(Some(_))) {
            rows += 1;
        }
        (self.rows, self.taken_at) = (self.rows + rows, now);
        self.bytes += txn.encoded_len() as u64;
        let rate = ROWS_PER_SECOND.min(FIRST_ROWS_PER_SECOND + 2 * self.rows);
        self.next_at = self.next_at.clamp(now.saturating_sub(CREDIT), now) + rows * SECOND / rate;
    }

    fn is_kept(&self, now: Micros) -> bool {
        now < self.live_until && now < self.taken_at + QUIET
    }
}

impl Inbox {
    pub fn is_backlog(&self, origin: OriginId) -> bool {
        self.queues.get(&origin).is_some_and(|queue| queue.is_backlog)
    }

    /// Whether the next transaction of this origin could be old enough to be backlog.
    pub fn may_be_backlog(&self, origin: OriginId) -> bool {
        let held = self.admitted.origins().get(&origin);
        held.is_none_or(|it| it.time.saturating_add(OLD) < self.admitted.clock())
    }

    /// The pace in bytes, if one is kept, or would be once a backlog was begun. `lacks_old` says
    /// that what is still to be pulled [may be one](Self::may_be_backlog).
    pub fn paced_bytes_per_second(&self, now: Micros, lacks_old: bool) -> Option<u64> {
        let (Pace { rows, bytes, .. }, rate) = (&self.pace, ROWS_PER_SECOND);
        let may_be_old =
            || lacks_old && self.pulled_bytes == 0 || self.queues.values().any(|it| it.is_backlog);
        match self.pace.is_kept(now) && *bytes >= FAIR_SAMPLE {
            true => (rate * bytes).checked_div(*rows),
            false => (self.has_live_writes(now) && may_be_old()).then_some(rate * USUAL_ROW_BYTES),
        }
    }

    pub fn has_live_writes(&self, now: Micros) -> bool {
        now < self.pace.live_until
    }

    /// What a node builds on, its peers need too, and those that wait for a snapshot pull no backlog.
    pub fn hold_backlog(&mut self, now: Micros, holds: bool) {
        self.pace.is_held = holds || now < self.pace.new_until;
        if !self.pace.is_held {
            self.pace.newcomers.clear();
        }
    }

    /// Call it before the [`reset`](Self::reset) that follows a snapshot.
    pub fn note_newcomers(&mut self, now: Micros, merged: &FleetState) {
        let was_far_behind = |(origin, held): &(&OriginId, &Origin)| {
            let before = self.admitted.origins().get(*origin);
            before.is_none_or(|it| it.time + OLD < held.time && it.version + 1 < held.version)
        };
        let origins = merged.origins().iter().filter(was_far_behind);
        self.pace.newcomers.extend(origins.map(|(origin, _)| *origin));
        self.pace.new_until = now + NEW;
        // What they pushed during the merge must not reach the writer in one lump.
        for (_, queue) in self.queues.iter_mut().filter(|it| self.pace.newcomers.contains(it.0)) {
            let newest = queue.versions(0).next_back();
            queue.arrears_to = newest.unwrap_or(0);
        }
    }

    pub fn newcomers(&self) -> &BTreeSet<OriginId> {
        &self.pace.newcomers
    }

    /// The origins that were up to date here, until they built on something that no push will bring.
    /// Each comes after the origin of that.
    pub(super) fn held_up(&self) -> impl Iterator<Item = [OriginId; 2]> {
        let overdue = self.waits.live_deps().filter(|(dep, _)| {
            dep.time.saturating_add(SECOND) < self.admitted.clock()
                || self.pace.newcomers.contains(&dep.origin)
        });
        overdue.map(|(dep, waiter)| [dep.origin, waiter]).filter(|it| self.is_up_to_date(it[1]))
    }

    /// Whether a node of this side has built on an origin that this one has yet to merge.
    pub fn is_snapshot_awaited(&self) -> bool {
        self.held_up().any(|[needed, _]| !self.pace.newcomers.contains(&needed))
    }

    /// Whether one has got further with an origin that both have just merged.
    pub fn is_outrun(&self) -> bool {
        !self.pace.newcomers.is_empty() && self.held_up().next().is_some()
    }

    /// Whether the transaction that waits at the head of an origin's queue is its next, and a live one
    /// from this node's own side.
    fn is_up_to_date(&self, origin: OriginId) -> bool {
        let head = self.queues.get(&origin).filter(|it| !it.is_backlog).and_then(|it| it.head());
        let next = self.admitted.version(origin) + 1;
        head.is_some_and(|head| head.id().version == next && !is_old(head, &self.admitted))
            && !self.pace.newcomers.contains(&origin)
    }

    /// Whether the backlog's oldest transaction is due, or a live one waits for it.
    pub(super) fn may_take_backlog(&self, now: Micros, oldest: HlcTimestamp) -> bool {
        !self.is_in_arrears() && (self.pace.is_due(now) || self.is_awaited(oldest))
    }

    /// Whether a live transaction builds on the backlog as far as this stamp.
    fn is_awaited(&self, stamp: HlcTimestamp) -> bool {
        let mut later = self.waits.live_deps().take_while(|(dep, _)| *dep >= stamp);
        later.any(|(dep, waiter)| self.is_backlog(dep.origin) && self.is_up_to_date(waiter))
    }
}

pub(super) fn is_old(txn: &Txn, fleet_state: &FleetState) -> bool {
    txn.stamp().time.saturating_add(OLD) < fleet_state.clock()
}

/// One of an ended origin goes when it is needed, and not before.
pub(super) fn is_paced(txn: &Txn, fleet_state: &FleetState) -> bool {
    txn.control().is_none() && is_old(txn, fleet_state) && !fleet_state.is_frozen(txn)
}
