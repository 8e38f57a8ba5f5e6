//! Lets small transactions overtake a peer's large one, while that is applied to a shadow of the
//! tables.
//!
//! Row changes commute, so the result is as if the large one had arrived later. Two kinds of
//! transaction still wait for it: those that depend on it, and those that could change whether the
//! engine accepts it.
//!
//! Its origin may have written for seconds meanwhile. So the waiting transactions return to the
//! queue a *slice* at a time, and small ones keep overtaking them.
//!
//! A schema change that rewrites or drops many rows is treated in the same way, whoever publishes
//! it. A concurrent write has the same result before such a change as after it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::{Replication, SORTED_BYTES, Schedule, Storage, Write};
use crate::control::{Control, Decree, Seal};
use crate::fleet_state::Verdict;
use crate::ids::{OriginId, TxnId};
use crate::threshold::{Path, Threshold};
use crate::txn::Txn;

/// A copy costs more in all. It is worth that only if another origin has written this lately.
const LATELY: Duration = Duration::from_secs(1);
/// ...or if the effects have this size, so that the first write to come would wait too long.
const HUGE_BYTES: Threshold<usize> = Path::Shadows.at(4 * super::LARGE_BYTES, 64);

#[derive(Default)]
pub(super) struct Large {
    txn: Option<(Txn, Phase)>,
    /// Whether that is this node's, and so gets its version and its stamp only at the end.
    is_own: bool,
    /// In the order in which they came.
    waiting: VecDeque<Replication>,
    /// The places in the queue of those that have left `waiting`.
    slice: Range<usize>,
    /// Whether the job at hand was one of those.
    has_waited: bool,
    kept_back: Vec<TxnId>,
    /// The origins of the last two small transactions that had different ones, each with its time.
    small: [Option<(OriginId, Duration)>; 2],
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// A copy can be made only between batches.
    Chosen,
    Preparing,
    Prepared,
}

impl Large {
    pub fn is_under_way(&self) -> bool {
        self.txn.is_some()
    }

    /// Whether the job at hand has come after others that are yet to be done.
    fn is_ahead_of_its_turn(&self) -> bool {
        self.is_under_way()
            || !(self.has_waited || self.waiting.is_empty() && self.slice.is_empty())
    }

    /// How many of the queue's next jobs may be done together with the one at hand. Of those that come ahead
    /// of their turn, too many would turn out not to be ready.
    pub fn most_companions(&self) -> usize {
        match self.is_ahead_of_its_turn() {
            true => 0,
            false if self.has_waited => self.slice.end,
            false => usize::MAX,
        }
    }

    /// So many jobs have left the front of the queue, to be done together.
    pub fn on_taken(&mut self, count: usize) {
        let Range { start, end } = self.slice;
        self.has_waited = start == 0 && end > 0;
        self.slice = start.saturating_sub(count)..end.saturating_sub(count);
    }

    pub fn is_prepared(&self) -> bool {
        matches!(self.txn, Some((_, Phase::Prepared)))
    }

    pub fn jobs(&self) -> usize {
        self.waiting.len() + usize::from(self.is_under_way())
    }

    pub fn note_small(&mut self, origin: OriginId, now: Duration) {
        if self.small[0].is_some_and(|last| last.0 != origin) {
            self.small[1] = self.small[0];
        }
        self.small[0] = Some((origin, now));
    }

    fn would_hold_up_others(&self, origin: OriginId, now: Duration) -> bool {
        self.small.iter().flatten().any(|(other, at)| *other != origin && now < *at + LATELY)
    }

    /// The transaction to prepare now, once.
    pub fn start(&mut self) -> Option<Txn> {
        let (txn, phase) = self.txn.as_mut().filter(|it| it.1 == Phase::Chosen)?;
        *phase = Phase::Preparing;
        Some(txn.clone())
    }

    /// The origins of all that a seal would pass, unless some of it must not be passed.
    fn origins(&self) -> Option<Vec<OriginId>> {
        let origin = |job: &Replication| match job {
            Replication::Apply(txn) if commutes(txn) => Some(txn.id().origin),
            _ => None,
        };
        self.slice.is_empty().then_some(())?;
        let first = self.txn.iter().map(|(txn, _)| Some(txn.id().origin));
        first.chain(self.waiting.iter().map(origin)).collect()
    }
}

impl<W: Write> Schedule<W> {
    /// Takes the engine's list of the transactions for which other nodes are not ready yet.
    pub fn keep_back(&mut self, txns: Vec<TxnId>) {
        self.large.kept_back = txns;
    }

    /// The transaction that is being prepared.
    pub fn preparing(&self) -> Option<TxnId> {
        self.large.txn.as_ref().map(|(txn, _)| txn.id())
    }

    /// Whether [`on_prepared`](Self::on_prepared) should wait. It should not once that would hold up another
    /// origin's rows, or another large transaction.
    pub fn is_kept_back(&self) -> bool {
        let Some(id) = self.preparing().filter(|id| self.large.kept_back.contains(id)) else {
            return false;
        };
        !self.large.waiting.iter().any(|job| match job {
            Replication::Apply(txn) if txn.id().origin == id.origin => {
                txn.rows().len() >= HUGE_BYTES.get()
            }
            Replication::Apply(txn) => txn.control().is_none(),
            Replication::Author(_) => job.is_long(),
        })
    }

    /// Call it when the work that [`Storage::prepare`] began is over, however it went.
    pub fn on_prepared(&mut self) {
        if let Some((_, phase @ Phase::Preparing)) = &mut self.large.txn {
            *phase = Phase::Prepared;
        }
    }

    /// Adds the next slice to the queue if it is due, with about as much work as that has already.
    pub(super) fn queue_slice(&mut self) {
        let Self { large, replication: queue, .. } = self;
        if large.is_under_way() || !large.slice.is_empty() || large.waiting.is_empty() {
            return;
        }
        let bytes =
            |job: &Replication| if let Replication::Apply(it) = job { it.encoded_len() } else { 0 };
        let (start, mut room) =
            (queue.len(), queue.iter().map(bytes).sum::<usize>().max(2 * SORTED_BYTES));
        while let Some(job) = large.waiting.pop_front_if(|_| room > 0) {
            room = room.saturating_sub(bytes(&job));
            queue.push_back(job);
        }
        large.slice = start..queue.len();
    }

    fn choose(&mut self, txn: Txn, is_own: bool) {
        let Self { large, replication: queue, .. } = self;
        (large.txn, large.is_own) = (Some((txn, Phase::Chosen)), is_own);
        let slice = std::mem::take(&mut large.slice);
        queue.drain(slice).rev().for_each(|job| large.waiting.push_front(job));
    }

    pub(super) fn take_prepared(&mut self) -> Option<Replication> {
        let (txn, _) = self.large.txn.take_if(|it| it.1 == Phase::Prepared)?;
        self.queue_slice();
        let draft = txn.control().filter(|_| self.large.is_own).cloned();
        Some(draft.map_or(Replication::Apply(txn), Replication::Author))
    }
}

/// Gives the job back if it is to be done now. Otherwise the schedule keeps it.
pub(super) fn admit<S: Storage>(storage: &mut S, job: Replication) -> Option<Replication> {
    if storage.schedule(|schedule| schedule.large.is_ahead_of_its_turn()) {
        if matches!(&job, Replication::Apply(txn) if may_pass(storage, txn)) {
            return Some(job);
        }
        storage.schedule(|schedule| schedule.large.waiting.push_back(job));
        return None;
    }
    let (txn, is_own) = match &job {
        Replication::Apply(txn) if is_worth_a_copy(storage, txn) => (Some(txn.clone()), false),
        Replication::Author(draft) if job.is_long() => {
            (storage.author(draft.clone()).filter(|txn| is_worth_a_copy(storage, txn)), true)
        }
        _ => (None, false),
    };
    let Some(txn) = txn else { return Some(job) };
    storage.schedule(|schedule| schedule.choose(txn, is_own));
    None
}

fn is_worth_a_copy<S: Storage>(storage: &mut S, txn: &Txn) -> bool {
    let (origin, now) = (txn.id().origin, storage.now());
    storage.is_large(txn)
        && storage.fleet_state().check(txn) == Verdict::Ready
        && (txn.control().is_some()
            || txn.rows().len() >= HUGE_BYTES.get()
            || storage.schedule(|schedule| schedule.large.would_hold_up_others(origin, now)))
}

fn commutes(txn: &Txn) -> bool {
    matches!(txn.control(), None | Some(Control::Report(_)))
}

fn may_pass<S: Storage>(storage: &mut S, txn: &Txn) -> bool {
    let is_harmless = match txn.control() {
        Some(Control::Decree { decree: Decree::Seal(seal), .. }) => spares_all(storage, seal),
        _ => commutes(txn) && !storage.is_large(txn),
    };
    is_harmless && storage.fleet_state().check(txn) == Verdict::Ready
}

/// Whether the seal leaves open the origin of each transaction that it would pass. Seals are
/// frequent, and every origin's writes soon depend on the last.
fn spares_all<S: Storage>(storage: &mut S, seal: &Seal) -> bool {
    let origins = storage.schedule(|schedule| schedule.large.origins());
    let is_spared = |origin: OriginId| {
        !storage.fleet_state().is_ended(origin) && seal.ends.iter().all(|end| end.origin != origin)
    };
    origins.is_some_and(|origins| origins.into_iter().all(is_spared))
}
