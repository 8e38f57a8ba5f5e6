//! Publishes batches: syncs the log, shows the commit, and then tells the engine and the clients.
//!
//! A writer that has nothing else to do takes those steps itself, which spares two wake-ups. A busy one
//! leaves them to the publisher's thread, and goes on with the next batch. All batches that wait there
//! share one sync. `journal/publisher.md` has the figures.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{Micros, OriginId};
use meshrow_core::txn::Txn;
use meshrow_core::writer::{Committed, Failed};
use meshrow_history::Entry;
use meshrow_log::{Flight, Names, Position, Reader, Unsynced};
use meshrow_model::{ApiError, Code};
use meshrow_store::Ended;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::threads::shared::Shared;
use crate::writer::queue::Reply;
use crate::writer::replica::Replica;
use crate::writer::room::leave_staged_copy;
use crate::{Error, Written};

/// The writer waits once this many batches do. It looks for each page in all of them.
const MOST_WAITING: usize = 6;
/// With a stride of this part of the delay, that many batches outlast two syncs.
const DELAY_PER_STRIDE: u32 = 3;
const STRIDE: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(80));
/// For a crowd there is no least stride, until so many batches wait. The other places are kept for a slow sync.
const CROWD_PLACES: usize = 4;

pub type Answer = (Reply, Result<Written, ApiError>);

/// What is to be told of a batch once it shows.
pub struct News {
    pub batch: Committed<Answer>,
    /// For the history of its clients' writes.
    pub entries: Vec<Entry>,
    pub rows: u64,
    /// The [`landmark`] of the writer's fleet state after it.
    pub landmark: (Micros, u64),
}

pub fn landmark(fleet_state: &FleetState) -> (Micros, u64) {
    (fleet_state.clock(), fleet_state.decree_number())
}

/// A batch that has ended, in the log and in the file.
pub struct Job {
    pub flight: Flight,
    pub ended: Ended,
    /// Where it ends in the log.
    pub position: Position,
    pub news: News,
}

/// Dropping it waits for all that it has been given.
pub struct Publisher {
    desk: Arc<Desk>,
    thread: Option<JoinHandle<()>>,
}

struct Desk {
    shared: Arc<Shared>,
    origin: OriginId,
    log: Reader,
    state: Mutex<State>,
    /// Signalled when there is a job, and when one is done.
    has_work: Condvar,
    has_done: Condvar,
}

#[derive(Default)]
struct State {
    jobs: VecDeque<Job>,
    /// When each came of the jobs that wait or are under way.
    since: VecDeque<Instant>,
    /// Batches that show, and that must not be announced before the writer has made the tables durable.
    unsettled: Vec<News>,
    sync_time: Duration,
    failure: Option<Error>,
    is_closed: bool,
}

/// Whether the log is not enough to keep these transactions, so that the tables must be synced too.
pub fn needs_tables(names: Names, txns: &[Txn], origin: OriginId) -> bool {
    // Until the scrub has started a new log, only the tables can keep a write. And without a second name,
    // a removal of the log would take the only synced copy that any node has.
    names.is_removed && !txns.is_empty()
        || !names.has_spare && txns.iter().any(|it| it.id().origin == origin)
}

impl Publisher {
    pub fn new(shared: &Arc<Shared>, origin: OriginId, log: &Reader) -> Self {
        let (state, has_work, has_done) = Default::default();
        let desk =
            Desk { shared: shared.clone(), origin, log: log.clone(), state, has_work, has_done };
        Self { desk: Arc::new(desk), thread: None }
    }

    /// Whether the next batch must be handed over too, or it could pass an earlier one.
    pub fn is_busy(&self) -> bool {
        let state = self.desk.state.lock();
        !state.since.is_empty() || !state.unsettled.is_empty() || state.failure.is_some()
    }

    /// When it got the oldest batch that it still has.
    pub fn busy_since(&self) -> Option<Instant> {
        self.desk.state.lock().since.front().copied()
    }

    /// How long that batch has waited.
    pub fn delay(&self) -> Duration {
        self.busy_since().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// How far apart batches should begin while it is busy. Those that queue up share one sync, and short
    /// ones would fill its places long before a slow sync has ended.
    pub fn stride(&self, has_crowd: bool) -> Duration {
        let may_hurry = has_crowd && self.desk.state.lock().since.len() < CROWD_PLACES;
        let least = if may_hurry { Duration::ZERO } else { STRIDE.0 };
        (self.delay() / DELAY_PER_STRIDE).clamp(least, STRIDE.1)
    }

    /// Waits until it has room for a job, and gives the time that the last sync took.
    pub fn make_room(&mut self) -> Result<Duration, Error> {
        if self.thread.is_none() {
            let (desk, thread) =
                (self.desk.clone(), thread::Builder::new().name("publisher".into()));
            self.thread = Some(thread.spawn(move || desk.work())?);
        }
        self.await_fewer(MOST_WAITING).map(|state| state.sync_time)
    }

    pub fn hand_over(&self, job: Job) {
        let mut state = self.desk.state.lock();
        state.jobs.push_back(job);
        state.since.push_back(Instant::now());
        drop(state);
        self.desk.has_work.notify_one();
    }

    fn await_fewer(&self, jobs: usize) -> Result<MutexGuard<'_, State>, Error> {
        let mut state = self.desk.state.lock();
        self.desk.has_done.wait_while(&mut state, |it| it.since.len() >= jobs);
        state.failure.as_ref().map(Error::again).map_or(Ok(state), Err)
    }

    /// Waits until every batch that has ended shows, or until this time.
    pub fn await_shown_until(&self, due: Instant) {
        self.desk.has_done.wait_while_until(
            &mut self.desk.state.lock(),
            |it| !it.since.is_empty(),
            due,
        );
    }

    /// Waits until every batch that has ended shows. One may be open.
    pub fn await_shown(&self) -> Result<(), Error> {
        self.await_fewer(1).map(drop)
    }

    /// Waits until every batch has been announced too. Call it between batches.
    pub fn drain(&self, replica: &mut Replica) -> Result<(), Error> {
        let unsettled = std::mem::take(&mut self.await_fewer(1)?.unsettled);
        let settled = if unsettled.is_empty() { Ok(()) } else { replica.settle() };
        for news in unsettled {
            match &settled {
                Ok(()) => self.announce(news),
                Err(error) => news.refuse(error, false),
            }
        }
        settled
    }

    /// Tells of a batch that the writer has synced and shown itself.
    pub fn announce(&self, mut news: News) {
        self.desk.leave_staged_copies(&mut news);
        self.desk.announce(news);
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        self.desk.state.lock().is_closed = true;
        self.desk.has_work.notify_one();
        self.thread.take().map(JoinHandle::join);
        let error = Error::Storage("its writer has stopped".into());
        self.desk.state.lock().unsettled.drain(..).for_each(|it| it.refuse(&error, false));
    }
}

impl Desk {
    fn work(&self) {
        loop {
            let mut state = self.state.lock();
            self.has_work.wait_while(&mut state, |it| it.jobs.is_empty() && !it.is_closed);
            let Some(first) = state.jobs.pop_front() else { return };
            let later = std::iter::from_fn(|| state.jobs.pop_front_if(|it| it.flight.may_join()));
            let (jobs, failure) = (
                Vec::from_iter([first].into_iter().chain(later)),
                state.failure.as_ref().map(Error::again),
            );
            drop(state);
            let count = jobs.len();
            let work = || match failure {
                None => self.publish(jobs),
                Some(error) => {
                    for Job { flight, news, .. } in jobs {
                        news.refuse(&error, flight.discard());
                    }
                    Ok(())
                }
            };
            let outcome = catch_unwind(AssertUnwindSafe(work))
                .unwrap_or_else(|_| Err(Error::Storage("the publisher met a bug".into())));
            let mut state = self.state.lock();
            state.since.drain(..count);
            state.failure = state.failure.take().or(outcome.as_ref().err().map(Error::again));
            drop(state);
            self.has_done.notify_all();
            outcome.unwrap_or_else(|error| self.shared.fail(self.origin, error));
        }
    }

    /// After a failure, every client of these batches has been refused or answered.
    fn publish(&self, jobs: Vec<Job>) -> Result<(), Error> {
        let (flights, batches): (_, Vec<_>) =
            jobs.into_iter().map(|it| (it.flight, (it.ended, it.position, it.news))).unzip();
        let began = Instant::now();
        let mut outcome = Flight::sync(flights)
            .map_err(|Unsynced { error, is_gone }| (Error::from(error), is_gone));
        self.state.lock().sync_time = began.elapsed();
        for (ended, position, mut news) in batches {
            outcome = outcome.and_then(|names| {
                assert!(self.log.end() >= position, "a batch is shown only once it is synced");
                // This takes a while, and the checkpoint that follows the showing needs that room.
                self.leave_staged_copies(&mut news);
                self.shared.shown.add(&news.batch.txns);
                ended.show().map(|()| names).map_err(|error| (error.into(), false))
            });
            match &outcome {
                Ok(names) => self.announce_once_kept(news, *names),
                Err((error, is_gone)) => news.refuse(error, *is_gone),
            }
        }
        outcome.map(drop).map_err(|(error, _)| error)
    }

    fn leave_staged_copies(&self, news: &mut News) {
        let peers = news.batch.txns.iter_mut().filter(|txn| txn.id().origin != self.origin);
        peers.for_each(|txn| leave_staged_copy(txn, &self.log));
    }

    fn announce_once_kept(&self, news: News, names: Names) {
        let mut state = self.state.lock();
        if state.unsettled.is_empty() && !needs_tables(names, &news.batch.txns, self.origin) {
            drop(state);
            return self.announce(news);
        }
        state.unsettled.push(news);
        drop(state);
        self.shared.call_for_drain(self.origin);
    }

    fn announce(&self, News { batch, entries, rows, landmark: expected }: News) {
        let (Committed { txns, replies, has_skipped }, shared) = (batch, &self.shared);
        shared.stats.lock().rows_applied += rows;
        if !txns.is_empty() {
            shared.history.add(entries, &txns, self.origin);
            shared.advance(|fleet_state| {
                txns.iter().for_each(|txn| _ = fleet_state.apply(txn));
                assert_eq!(landmark(fleet_state), expected, "readers' ledger is the file's");
            });
            shared.emit(self.origin, Event::Committed(txns));
        }
        if has_skipped {
            shared.emit(self.origin, Event::Skipped);
        }
        for (reply, outcome) in replies {
            let _ = reply.send(outcome);
        }
    }
}

impl News {
    pub fn none() -> Self {
        let batch = Committed { txns: Vec::new(), replies: Vec::new(), has_skipped: false };
        Self { batch, entries: Vec::new(), rows: 0, landmark: (0, 0) }
    }

    fn refuse(self, error: &Error, is_gone: bool) {
        refuse(Failed { error: error.again(), replies: self.batch.replies, is_gone });
    }
}

/// Answers the clients of a batch that failed.
pub fn refuse(Failed { error, replies, is_gone }: Failed<Answer, Error>) -> Error {
    let (code, outcome) = if is_gone {
        (Code::NotReady, "nothing was written")
    } else {
        (Code::UnknownOutcome, "the write may or may not take effect")
    };
    let refusal = ApiError::new(code, format!("this node's disk failed ({error}); {outcome}"));
    for (reply, _) in replies {
        let _ = reply.send(Err(refusal.clone()));
    }
    error
}
