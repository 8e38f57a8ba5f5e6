//! Shares the writer fairly among origins.
//!
//! The writer's queue is FIFO, so a small transaction waits behind everything in it. Busy origins
//! may therefore put only a little there. The rest of their transactions stay in the inbox, where
//! other origins can overtake them.

use std::collections::BTreeMap;

use super::{Inbox, MAX_WRITER_BYTES};
use crate::ids::{HlcTimestamp, MILLI, Micros, OriginId, SECOND, TxnId};
use crate::txn::Txn;

/// An origin is heavy while the writer has this much of its transactions.
pub(super) const SHARE_BYTES: usize = 16 << 10;
/// On a node that is overrun, the origins that it is applying divide this much, down to the least share.
/// Hundreds of full shares would be a second's work, which no quiet origin could pass. A node that keeps up
/// does better to take writes in the order of their arrival.
const ALL_SHARES_BYTES: usize = 128 << 10;
const LEAST_SHARE_BYTES: usize = 1 << 10;
/// A heavy origin's pushes wait while the writer has this much in all: 25 to 40 ms of work.
pub(super) const HEAVY_BYTES: usize = 128 << 10;
/// The same while another origin is writing a little, and would wait behind all of it.
pub(super) const HEAVY_BYTES_BESIDE_LIGHT: usize = 20 << 10;
/// Either grows to what the writer has lately applied in this time. Otherwise a fast one would run
/// out of peers' work in each batch, and give the rest of its time to its own clients.
const QUEUE_TIME: Micros = 50 * MILLI;
const MOST_QUEUE_BYTES: usize = MAX_WRITER_BYTES / 4;
const RATE_WINDOW: Micros = 100 * MILLI;
/// How long after its last transaction that origin counts as writing.
pub(super) const LIGHT_LIFE: Micros = SECOND;

/// What the writer has been given and has yet to apply.
#[derive(Debug, Default)]
pub struct Shares {
    by_origin: BTreeMap<OriginId, usize>,
    total: usize,
    /// The last version of each origin that has been applied, and waits for its sync.
    unsynced: BTreeMap<OriginId, u64>,
    /// The last origin to have nothing waiting behind a small transaction, and until when it counts.
    light: Option<(OriginId, Micros)>,
    /// When the count began, and the bytes that the writer has applied since.
    applied: (Micros, u64),
    /// What it applies in [`QUEUE_TIME`].
    queue_bytes: usize,
    is_overrun: bool,
}

impl Shares {
    pub fn add(&mut self, txn: &Txn) {
        *self.by_origin.entry(txn.id().origin).or_default() += txn.encoded_len();
        self.total += txn.encoded_len();
        self.light = self.light.filter(|(origin, _)| !self.is_heavy(*origin));
    }

    fn is_unsynced(&self, id: TxnId) -> bool {
        self.unsynced.get(&id.origin).is_some_and(|last| id.version <= *last)
    }

    /// Says whether its origin may have been heavy.
    fn remove(&mut self, txn: &Txn) -> bool {
        if self.is_unsynced(txn.id()) {
            return false;
        }
        let Some(share) = self.by_origin.get_mut(&txn.id().origin) else { return false };
        let (had, bytes) = (*share, txn.encoded_len().min(*share));
        *share -= bytes;
        self.total -= bytes;
        self.applied.1 += bytes as u64;
        if had == bytes {
            self.by_origin.remove(&txn.id().origin);
        }
        had >= LEAST_SHARE_BYTES
    }

    pub fn is_heavy(&self, origin: OriginId) -> bool {
        let Some(&share) = self.by_origin.get(&origin) else { return false };
        let crowded = (ALL_SHARES_BYTES / self.by_origin.len()).max(LEAST_SHARE_BYTES);
        share >= SHARE_BYTES || self.is_overrun && share >= crowded
    }

    /// Heavy origins take turns in this order: the one that has least with the writer goes first.
    pub fn rank(&self, origin: OriginId) -> HlcTimestamp {
        HlcTimestamp { time: self.by_origin.get(&origin).map_or(0, |share| *share as u64), origin }
    }

    /// The writer has been given all that `origin` has sent.
    pub fn on_drained(&mut self, now: Micros, origin: OriginId) {
        if !self.is_heavy(origin) {
            self.light = Some((origin, now + LIGHT_LIFE));
        }
    }

    pub fn has_room(&self, now: Micros, heavy: OriginId) -> bool {
        let is_beside_light = self.light.is_some_and(|(it, until)| it != heavy && now < until);
        let least = if is_beside_light { HEAVY_BYTES_BESIDE_LIGHT } else { HEAVY_BYTES };
        self.total < least.max(self.queue_bytes)
    }
}

impl Inbox {
    pub(super) fn free_shares(&mut self, committed: &[Txn]) {
        for txn in committed {
            if self.shares.remove(txn) {
                self.waits.wake(txn.id().origin);
            }
        }
        // The writer drops a closed origin's transactions without a commit.
        if self.with_writer.is_empty() {
            (self.shares.by_origin, self.shares.total, self.shares.unsynced) = Default::default();
        }
    }

    /// The writer is done with these, and they wait only for a sync. Nothing queues behind them, so others
    /// may take their room. Otherwise a slow disk would leave the writer idle for most of each sync.
    pub fn on_unsynced(&mut self, txns: &[Txn]) {
        // Batches are then far apart. A writer that has run dry in one has not shown its rate.
        let bytes: usize = txns.iter().map(Txn::encoded_len).sum();
        if bytes >= self.shares.total {
            self.shares.queue_bytes = self.shares.queue_bytes.max(2 * bytes).min(MOST_QUEUE_BYTES);
        }
        for txn in txns {
            let TxnId { origin, version } = txn.id();
            if self.shares.remove(txn) {
                self.waits.wake(origin);
            }
            self.shares.unsynced.insert(origin, version);
        }
        for (id, bytes, is_arrears) in &mut self.with_writer {
            if *is_arrears && self.shares.is_unsynced(*id) {
                (*is_arrears, self.arrears_bytes) = (false, self.arrears_bytes - *bytes);
            }
        }
    }

    /// Whether this node is behind because live writes came faster than it could apply them.
    pub fn set_overrun(&mut self, is_overrun: bool) {
        self.shares.is_overrun = is_overrun;
    }

    /// Call it after each commit.
    pub fn time_writer(&mut self, now: Micros) {
        let Shares { applied: (since, bytes), queue_bytes, .. } = &mut self.shares;
        if now >= *since + RATE_WINDOW {
            let latest = std::mem::take(bytes) * QUEUE_TIME / (now - std::mem::replace(since, now));
            // One long job must not shorten the queue just when more has gathered.
            *queue_bytes = (latest as usize).max(*queue_bytes / 8 * 7).min(MOST_QUEUE_BYTES);
        }
    }
}
