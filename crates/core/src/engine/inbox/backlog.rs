//! How fast a node takes a backlog: the old transactions of nodes that were cut off.
//!
//! A live update waits for the insert of its row, and its origin's later writes wait behind it. So
//! if one node runs ahead through a backlog and builds on it, its writes stall on all the others.
//! Every node therefore takes a backlog in stamp order and at one pace, which is less than it could
//! do. One that is behind all the same learns so from the first update that waits, runs until it
//! has what that needs, and keeps the pace from there.

use super::{Inbox, MAX_ARREARS_BYTES};
use crate::ids::{Micros, OriginId, SECOND, Stamp};
use crate::ledger::Ledger;
use crate::rows::EffectReader;
use crate::txn::Txn;

/// Arrears this much older than the newest transaction are backlog.
const OLD: Micros = 5 * SECOND;
/// Three hours of a sixtieth of 6,000 rows a second take 22 s.
pub(super) const ROWS_PER_SECOND: u64 = 50_000;
/// Nodes hear of a backlog up to a second apart, so the pace starts here and grows by two for
/// each row taken. It is full after 1.6 s.
const FIRST_ROWS_PER_SECOND: u64 = 2_000;
/// How much lost time a node makes up.
const CREDIT: Micros = SECOND;
/// After this long without backlog the pace starts afresh, and without live writes none is kept.
pub(super) const QUIET: Micros = 2 * SECOND;
/// The writer is given this much of a backlog at a time, since it is in no hurry.
pub(super) const PACED_BYTES: usize = 24 << 10;
/// A backlog of more origins than this is no region's. This node is the one behind, and hurries.
const FEW_ORIGINS: usize = 64;
/// Counting stops here, so that it never takes long.
const MOST_COUNTED: u64 = 20_000;

#[derive(Debug, Default)]
pub struct Pace {
    next_at: Micros,
    taken_at: Micros,
    rows: u64,
    /// Until when there is a live stream to spare.
    live_until: Micros,
}

impl Pace {
    pub fn on_live(&mut self, now: Micros) {
        self.live_until = now + QUIET;
    }

    pub fn is_due(&self, now: Micros) -> bool {
        now >= self.next_at || now >= self.live_until
    }

    /// Counts a transaction of the backlog, whether or not it was due.
    pub fn on_taken(&mut self, now: Micros, txn: &Txn) {
        if self.rows == 0 || now > self.taken_at + QUIET {
            (self.next_at, self.rows) = (now, 0);
        }
        let (mut effects, mut rows) = (EffectReader::new(txn.rows()), 0);
        while rows < MOST_COUNTED && matches!(effects.read(), Ok(Some(_))) {
            rows += 1;
        }
        (self.rows, self.taken_at) = (self.rows + rows, now);
        let rate = ROWS_PER_SECOND.min(FIRST_ROWS_PER_SECOND + 2 * self.rows);
        self.next_at = self.next_at.clamp(now.saturating_sub(CREDIT), now) + rows * SECOND / rate;
    }
}

impl Inbox {
    pub fn is_backlog(&self, origin: OriginId) -> bool {
        self.queues.get(&origin).is_some_and(|queue| queue.is_backlog)
    }

    /// When the writer was last given a live transaction.
    pub fn live_at(&self) -> Micros {
        self.pace.live_until.saturating_sub(QUIET)
    }

    /// Whether the backlog's oldest transaction is due, or a live one waits for it.
    pub(super) fn may_take_backlog(&self, now: Micros, oldest: Stamp) -> bool {
        let room = if self.backlogs > FEW_ORIGINS { MAX_ARREARS_BYTES } else { PACED_BYTES };
        self.arrears_bytes < room && (self.pace.is_due(now) || self.is_awaited(oldest))
    }

    /// Whether a live transaction builds on the backlog as far as this stamp.
    fn is_awaited(&self, stamp: Stamp) -> bool {
        let is_live = |waiter| {
            let head = self.queues.get(&waiter).filter(|queue| !queue.is_backlog);
            head.and_then(|queue| queue.head()).is_some_and(|head| !is_old(head, &self.admitted))
        };
        let mut later = self.waits.live_deps().take_while(|(dep, _)| *dep >= stamp);
        later.any(|(dep, waiter)| self.is_backlog(dep.origin) && is_live(waiter))
    }
}

pub(super) fn is_old(txn: &Txn, ledger: &Ledger) -> bool {
    txn.stamp().time.saturating_add(OLD) < ledger.clock()
}

/// One of an ended origin goes when it is needed, and not before.
pub(super) fn is_paced(txn: &Txn, ledger: &Ledger) -> bool {
    txn.control().is_none() && is_old(txn, ledger) && !ledger.is_frozen(txn)
}
