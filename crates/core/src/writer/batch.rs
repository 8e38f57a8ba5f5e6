//! One batch: many transactions, one sync of the log and one commit.

use std::time::Duration;

use super::{Job, Replication, Schedule, Write, large};
use crate::control::Control;
use crate::fleet_state::{FleetState, Verdict};
use crate::reservation::latest_stamp;
use crate::txn::Txn;

/// The tables, the log and the fleet state that a batch changes. After any error they must be
/// recovered.
pub trait Storage {
    type Write: Write;
    /// What a client is to be told.
    type Reply;
    type Error;

    fn now(&self) -> Duration;
    /// Other threads may add jobs between these calls.
    fn schedule<T>(&mut self, with: impl FnOnce(&mut Schedule<Self::Write>) -> T) -> T;
    /// It includes all that has been recorded.
    fn fleet_state(&self) -> &FleetState;

    fn begin(&mut self) -> Result<(), Self::Error>;
    /// Applies a ready transaction to the tables. If it cannot, it changes nothing and returns
    /// `false`.
    fn apply(&mut self, txn: &Txn) -> Result<bool, Self::Error>;
    /// Like `apply`, for the rows of several transactions: all of them, or none.
    fn apply_together(&mut self, txns: &[Txn]) -> Result<bool, Self::Error>;
    /// How many threads share that work, unless it has no helpers.
    fn lanes(&self) -> usize {
        0
    }
    /// Undoes the last `count` of the transactions that were applied together.
    fn retract(&mut self, count: usize) -> Result<(), Self::Error>;
    /// Adds a transaction that was applied to the log and to the fleet state.
    fn record(&mut self, txn: &Txn) -> Result<(), Self::Error>;
    /// Completes one of this node's control transactions, unless it is no longer valid or needed.
    fn author(&mut self, draft: Control) -> Option<Txn>;
    /// Runs a client's write, and records and gives the transaction that it makes, if any. It
    /// adds a reply, even if it fails, or else returns the write to the schedule.
    fn write(
        &mut self,
        write: Self::Write,
        replies: &mut Vec<Self::Reply>,
    ) -> Result<Option<Txn>, Self::Error>;
    /// Does any work that the last writes have put off, and says whether there was some.
    fn finish_writes(&mut self) -> Result<bool, Self::Error> {
        Ok(false)
    }
    /// How much of such work the job that has just ended had to do first.
    fn take_inherited_cost(&mut self) -> Duration {
        Duration::ZERO
    }
    /// The cost to charge for the job that has just taken `time`.
    fn cost(&mut self, time: Duration) -> Duration {
        time
    }

    /// Whether a transaction is better applied to a copy of the tables, if others are writing.
    fn is_large(&self, txn: &Txn) -> bool;
    /// Starts applying a large transaction to such a copy, between batches.
    /// [`Schedule::on_prepared`] must follow, even after a failure.
    fn prepare(&mut self, txn: &Txn);
    /// Begins a batch that has applied the prepared transaction, and must get no other job. Says
    /// `false`, having begun nothing, if the copy is of no use or `is_wanted` is false.
    fn begin_prepared(&mut self, is_wanted: bool) -> bool;
    /// Whether a client's write has turned the open batch into one that must get no other job.
    fn is_prepared(&self) -> bool {
        false
    }

    /// May leave the sync, the commit and the replies to another thread, so that the next batch can begin.
    /// It then empties `batch`, and gives the time that syncs take there. Batches keep their order, and
    /// none outlives a failure of an earlier one.
    fn hand_over(
        &mut self,
        _batch: &mut Committed<Self::Reply>,
    ) -> Result<Option<Duration>, Self::Error> {
        Ok(None)
    }
    /// Makes all that was recorded survive a power cut.
    fn sync(&mut self) -> Result<(), Self::Error>;
    /// Drops what was recorded since the last sync, and says whether it is surely gone.
    fn abandon(&mut self) -> bool;
    /// Makes the batch, which consists of `txns`, visible to readers.
    fn commit(&mut self, txns: &[Txn]) -> Result<(), Self::Error>;
}

/// A batch that is durable and visible. Tell the engine first, so that it knows a write by the time
/// that it is asked to confirm it.
pub struct Committed<R> {
    pub txns: Vec<Txn>,
    /// Even refusals wait for the commit, since they may rest on earlier jobs of the batch.
    pub replies: Vec<R>,
    /// A peer's transaction could not be applied.
    pub has_skipped: bool,
}

pub struct Failed<R, E> {
    pub error: E,
    /// The replies that were waiting. They assumed a commit, so none may be sent unchanged.
    pub replies: Vec<R>,
    /// The batch is certainly not in the log. Otherwise recovery may bring back any prefix of it.
    pub is_gone: bool,
}

type Outcome<S> =
    Result<Committed<<S as Storage>::Reply>, Failed<<S as Storage>::Reply, <S as Storage>::Error>>;

/// Runs one batch of waiting jobs, then syncs the log and commits.
pub fn run_batch<S: Storage>(storage: &mut S) -> Outcome<S> {
    let mut batch = Committed { txns: Vec::new(), replies: Vec::new(), has_skipped: false };
    let began = storage.now();
    let is_here = match fill(storage, &mut batch).and_then(|()| sync(storage, &mut batch)) {
        Ok(is_here) => is_here,
        Err(error) => {
            return Err(Failed { error, replies: batch.replies, is_gone: storage.abandon() });
        }
    };
    if is_here && let Err(error) = storage.commit(&batch.txns) {
        return Err(Failed { error, replies: batch.replies, is_gone: false });
    }
    let now = storage.now();
    let large = storage.schedule(|schedule| {
        schedule.on_committed(now, now - began);
        schedule.large.start()
    });
    large.iter().for_each(|txn| storage.prepare(txn));
    Ok(batch)
}

/// Says `false` if the batch has been handed over instead.
fn sync<S: Storage>(storage: &mut S, batch: &mut Committed<S::Reply>) -> Result<bool, S::Error> {
    let since = storage.now();
    let elsewhere = storage.hand_over(batch)?;
    if elsewhere.is_none() {
        storage.sync()?;
    }
    let waited = storage.now() - since;
    storage.schedule(|schedule| schedule.on_synced(waited, elsewhere.unwrap_or(waited)));
    Ok(elsewhere.is_none())
}

fn complete<S: Storage>(storage: &mut S, job: Replication) -> Option<Txn> {
    match job {
        Replication::Apply(txn) => Some(txn),
        Replication::Author(draft) => storage.author(draft),
    }
}

/// A batch of one large transaction.
fn finish_large<S: Storage>(
    storage: &mut S,
    batch: &mut Committed<S::Reply>,
    job: Replication,
) -> Result<(), S::Error> {
    let Some(txn) = complete(storage, job) else {
        storage.begin_prepared(false);
        return storage.begin();
    };
    let verdict = storage.fleet_state().check(&txn);
    batch.has_skipped = !matches!(verdict, Verdict::Ready | Verdict::Held);
    if !storage.begin_prepared(verdict == Verdict::Ready) {
        storage.begin()?;
        return apply(storage, batch, txn);
    }
    storage.record(&txn)?;
    batch.txns.push(txn);
    Ok(())
}

fn fill<S: Storage>(storage: &mut S, batch: &mut Committed<S::Reply>) -> Result<(), S::Error> {
    if let Some(job) = storage.schedule(Schedule::take_prepared) {
        return finish_large(storage, batch, job);
    }
    storage.begin()?;
    let (mut since, lanes) = (storage.now(), storage.lanes());
    let (mut deadline, patience, mut next) = storage.schedule(|schedule| {
        let deadline = schedule.deadline(since);
        let job = schedule.next(true).map(|job| schedule.widen(job, (since, deadline), lanes));
        (deadline, schedule.patience(), job)
    });
    while let Some(job) = next {
        let is_client = matches!(job, Job::Write(_));
        if !is_client {
            since = finish_writes(storage, since)?;
        }
        let before = batch.txns.len();
        match job {
            Job::Write(write) => {
                deadline = deadline.min(since + patience);
                batch.txns.extend(storage.write(write, &mut batch.replies)?);
                deadline = if storage.is_prepared() { since } else { deadline };
            }
            Job::Replication(job) => {
                let is_start = matches!(job, Replication::Author(Control::Start { .. }));
                let is_marker = matches!(job, Replication::Author(Control::Reservation));
                let txn = large::admit(storage, job).and_then(|job| complete(storage, job));
                txn.map_or(Ok(()), |txn| apply(storage, batch, txn))?;
                if let [marker] = &batch.txns[before..]
                    && is_marker
                {
                    storage.schedule(|schedule| schedule.on_marker(latest_stamp(marker)));
                }
                if is_start && batch.txns.len() > before {
                    let report = storage.fleet_state().report_with_start().map(Control::Report);
                    let txn = report.and_then(|draft| storage.author(draft));
                    txn.map_or(Ok(()), |txn| apply(storage, batch, txn))?;
                }
            }
            Job::Together(txns) => apply_together(storage, batch, txns)?,
        }
        let now = storage.now();
        // Clients whose writes have run do not wait for a long job as well.
        let long_too = batch.replies.is_empty();
        let is_small = |txn: &&Txn| txn.control().is_none() && !storage.is_large(txn);
        let small = batch.txns[before..].last().filter(is_small).map(|txn| txn.id().origin);
        let cost = storage.cost(now - since);
        let inherited = storage.take_inherited_cost().min(cost);
        next = storage.schedule(|schedule| {
            small.into_iter().for_each(|origin| schedule.large.note_small(origin, now));
            schedule.charge(now, is_client, cost - inherited);
            if !inherited.is_zero() {
                // This falls on all clients, and on no kind.
                schedule.charge(now, true, inherited);
            }
            let job = if now < deadline { schedule.next(long_too) } else { None };
            job.map(|job| schedule.widen(job, (now, deadline), lanes))
        });
        since = now;
    }
    finish_writes(storage, since)?;
    storage.schedule(Schedule::on_filled);
    Ok(())
}

/// Charges the clients with that work, and gives the time at its end.
fn finish_writes<S: Storage>(storage: &mut S, since: Duration) -> Result<Duration, S::Error> {
    if !storage.finish_writes()? {
        return Ok(since);
    }
    let now = storage.now();
    let cost = storage.cost(now - since);
    storage.schedule(|schedule| schedule.charge(now, true, cost));
    Ok(now)
}

fn apply<S: Storage>(
    storage: &mut S,
    batch: &mut Committed<S::Reply>,
    txn: Txn,
) -> Result<(), S::Error> {
    if storage.fleet_state().check(&txn) != Verdict::Ready {
        return Ok(());
    }
    if storage.apply(&txn)? {
        storage.record(&txn)?;
        batch.txns.push(txn);
    } else {
        batch.has_skipped = true;
    }
    Ok(())
}

/// Merges several transactions' rows optimistically, before checking that each is ready, since that
/// may depend on the ones before it. The engine seldom hands over one that is not.
fn apply_together<S: Storage>(
    storage: &mut S,
    batch: &mut Committed<S::Reply>,
    mut txns: Vec<Txn>,
) -> Result<(), S::Error> {
    txns.retain(|txn| !storage.fleet_state().contains(txn.id()));
    let merged = if storage.apply_together(&txns)? { txns.len() } else { 0 };
    let mut txns = txns.into_iter().peekable();
    for done in 0..merged {
        let Some(txn) = txns.next_if(|txn| storage.fleet_state().check(txn) == Verdict::Ready)
        else {
            storage.retract(merged - done)?;
            break;
        };
        storage.record(&txn)?;
        batch.txns.push(txn);
    }
    txns.try_for_each(|txn| apply(storage, batch, txn))
}
