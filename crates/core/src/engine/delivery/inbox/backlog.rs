//! How fast a node takes a backlog: the old transactions of nodes that were cut off.
//!
//! A live update waits for the insert of its row, and its origin's later writes wait behind it. So
//! if one node runs ahead through a backlog and builds on it, its writes stall on all the others.
//! Every node therefore takes a backlog in stamp order and at one pace, which is less than most could
//! do: see `offers`. One that is behind all the same learns so from the first update that waits, runs until it
//! has what that needs, and keeps the pace from there.

use super::Inbox;
use crate::fleet_state::FleetState;
use crate::ids::{HlcTimestamp, MILLI, Micros, OriginId, SECOND};
use crate::rows::EffectReader;
use crate::txn::Txn;

/// Arrears this much older than the newest transaction are backlog.
const OLD: Micros = 5 * SECOND;
/// The pace until nodes have offered others. Three hours of one region in sixty take 22 s at it.
pub(super) const ROWS_PER_SECOND: u64 = 50_000;
/// Nodes hear of a backlog up to a second apart, so the pace starts here and grows by two for
/// each row taken. It is full after 1.6 s.
const FIRST_ROWS_PER_SECOND: u64 = 2_000;
/// How much lost time a node makes up.
const CREDIT: Micros = SECOND;
/// After this long without backlog the pace starts afresh, and without live writes none is kept.
pub(super) const QUIET: Micros = 2 * SECOND;
/// A node is behind while the next transaction is this much overdue.
const OVERDUE: Micros = 10 * MILLI;
/// It changes its offer this often. It lowers it if it was behind for over the first of these
/// hundredths of the time, and raises it if for under the second.
const REVIEW: Micros = SECOND;
const BEHIND_PERCENT: (u64, u64) = (30, 15);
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
    /// The fleet's pace, and what this node would have it be.
    agreed: Option<u64>,
    offer: Option<u64>,
    review: Review,
    /// A snapshot may bring all of the backlog, so it goes only as far as live transactions need it.
    is_held: bool,
}

/// How this node has kept the pace lately.
#[derive(Debug, Default)]
struct Review {
    since: Micros,
    rows: u64,
    behind: Micros,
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
            (self.next_at, self.rows, self.bytes, self.offer) = (now, 0, 0, None);
            self.review = Review { since: now, ..Review::default() };
        }
        self.review.behind += now.saturating_sub(self.taken_at.max(self.next_at + OVERDUE));
        let (mut effects, mut rows) = (EffectReader::new(txn.rows()), 0);
        while rows < MOST_COUNTED && matches!(effects.read(), Ok(Some(_))) {
            rows += 1;
        }
        (self.rows, self.taken_at) = (self.rows + rows, now);
        self.bytes += txn.encoded_len() as u64;
        let rate = self.rate().min(FIRST_ROWS_PER_SECOND + 2 * self.rows);
        self.next_at = self.next_at.clamp(now.saturating_sub(CREDIT), now) + rows * SECOND / rate;
        self.review.rows += rows;
        if now >= self.review.since + REVIEW {
            self.review_offer(now, rate);
        }
    }

    fn is_kept(&self, now: Micros) -> bool {
        now < self.live_until && now < self.taken_at + QUIET
    }

    fn rate(&self) -> u64 {
        self.agreed.unwrap_or(ROWS_PER_SECOND)
    }

    fn review_offer(&mut self, now: Micros, rate: u64) {
        let fresh = Review { since: now, ..Review::default() };
        let Review { since, rows, behind } = std::mem::replace(&mut self.review, fresh);
        let (percent, achieved) = (100 * behind / (now - since), rows * SECOND / (now - since));
        self.offer = Some(match percent {
            _ if percent > BEHIND_PERCENT.0 => rate.min(achieved) * 9 / 10,
            _ if rate < self.rate() => self.rate(),
            _ if percent < BEHIND_PERCENT.1 => rate * 11 / 10,
            _ => rate,
        });
    }
}

impl Inbox {
    pub fn is_backlog(&self, origin: OriginId) -> bool {
        self.queues.get(&origin).is_some_and(|queue| queue.is_backlog)
    }

    /// The pace that this node offers, while it takes a backlog beside live writes.
    pub fn offer_pace(&self, now: Micros) -> Option<u32> {
        self.pace.offer.filter(|_| self.pace.is_kept(now)).map(|rate| rate as u32)
    }

    pub fn set_pace(&mut self, rows_per_second: Option<u32>) {
        self.pace.agreed = rows_per_second.map(u64::from);
    }

    /// The pace in bytes, if one is kept, or would be once a backlog was begun.
    pub fn paced_bytes_per_second(&self, now: Micros) -> Option<u64> {
        let (Pace { rows, bytes, .. }, rate) = (&self.pace, self.pace.rate());
        let may_be_old = || self.pulled_bytes == 0 || self.queues.values().any(|it| it.is_backlog);
        match self.pace.is_kept(now) && *bytes >= FAIR_SAMPLE {
            true => (rate * bytes).checked_div(*rows),
            false => (self.has_live_writes(now) && may_be_old()).then_some(rate * USUAL_ROW_BYTES),
        }
    }

    pub fn has_live_writes(&self, now: Micros) -> bool {
        now < self.pace.live_until
    }

    /// What a node builds on, its peers need too, and those that wait for a snapshot pull no backlog.
    pub fn hold_backlog(&mut self, holds: bool) {
        self.pace.is_held = holds;
    }

    /// The origins that were up to date here, until they built on something that is long overdue.
    pub fn held_up(&self) -> impl Iterator<Item = OriginId> {
        let overdue = self
            .waits
            .live_deps()
            .filter(|(dep, _)| dep.time.saturating_add(SECOND) < self.admitted.clock());
        overdue.map(|(_, waiter)| waiter).filter(|waiter| self.is_up_to_date(*waiter))
    }

    /// Whether the transaction that waits at the head of an origin's queue is its next, and a live one.
    fn is_up_to_date(&self, origin: OriginId) -> bool {
        let head = self.queues.get(&origin).filter(|it| !it.is_backlog).and_then(|it| it.head());
        let next = self.admitted.version(origin) + 1;
        head.is_some_and(|head| head.id().version == next && !is_old(head, &self.admitted))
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
