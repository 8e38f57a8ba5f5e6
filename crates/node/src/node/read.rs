//! Reads. A query known to be quick runs on the caller's thread, and any other on its own.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use meshrow_api::{ActivityKind, ApiError, Code, Statement};
use meshrow_core::token::Token;
use meshrow_store::budget::Quota;
use meshrow_store::{Caller, Readers, RowSink, Schema, Spool, budget, clock, timed_out};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::pace::{Pace, Shape};
use super::unbuilt::lacks_index;
use super::{Node, Urgency, allowed, is_large};
use crate::activity::{CANCELLED, Visitor};

pub(super) const RUN_TIME: Duration = Duration::from_secs(60);
/// How long after its deadline a query is given up on, if it has not stopped by itself.
const OVERTIME: Duration = Duration::from_millis(50);
const TOKEN_WAIT: Duration = Duration::from_secs(10);
/// The work that a query may do on a thread that other clients need. Past it, the query starts over.
const INLINE_WORK: Duration = Duration::from_millis(1);
/// An interrupt, or a virtual machine's wait for its host, is charged to the thread as its own work.
/// On a busy machine that spoils one try now and then, but hardly this many in a row.
const TRIES_BEFORE_A_WAIT: u8 = 3;
/// A longer statement takes too long just to parse.
const INLINE_SQL_BYTES: usize = 8 << 10;
/// Queries on threads of their own at one time.
const MAX_SLOW: usize = 64;
/// The memory budget for each of those, which covers a deep stack.
const BUDGET_FOR_SLOW: usize = 32 << 20;
/// The node's own jobs have this many threads besides, so that clients' queries hold up none.
const OWN_THREADS: usize = 8;
/// How long a query waits to be one of those.
const QUEUE_TIME: Duration = Duration::from_secs(5);

/// How one query is to run.
#[derive(Clone, Debug, Default)]
pub struct ReadOptions {
    pub caller: Caller,
    /// Writes that the answer must include.
    pub after: Vec<Token>,
    /// Limits the wait for those writes, and then the run.
    pub timeout: Option<Duration>,
    /// The time of the transaction that the query is part of.
    pub time: Option<SystemTime>,
    /// Its client's address, if it is to be [listed](crate::Activities) once it proves slow.
    pub listed_from: Option<SocketAddr>,
}

pub(super) struct Reads {
    pace: Pace,
    threads: Arc<Semaphore>,
    own_threads: Arc<Semaphore>,
}

fn most_slow() -> usize {
    MAX_SLOW.min(budget::memory() / BUDGET_FOR_SLOW)
}

impl Default for Reads {
    fn default() -> Self {
        let [threads, own_threads] = [most_slow(), OWN_THREADS].map(|it| Semaphore::new(it).into());
        Self { pace: Pace::default(), threads, own_threads }
    }
}

impl Reads {
    /// Whether a query should run on the caller's thread, where it has given up `tries` times.
    fn runs_inline(&self, is_quick: bool, tries: u8, readers: &Readers) -> bool {
        // A query that was misjudged must not wait with the slow ones, for a thread or a checkpoint.
        // So before any such wait it gets more tries.
        let would_wait = || self.threads.available_permits() == 0 || readers.is_draining();
        tries < u8::from(is_quick) || tries < TRIES_BEFORE_A_WAIT && would_wait()
    }

    async fn thread(&self, caller: &Caller) -> Result<OwnedSemaphorePermit, ApiError> {
        let threads = if caller.is_janitor() { &self.own_threads } else { &self.threads };
        let permit = timeout(QUEUE_TIME, threads.clone().acquire_owned()).await;
        permit.ok().and_then(Result::ok).ok_or_else(|| {
            ApiError::new(
                Code::Overloaded,
                format!("{} slow queries are running already", most_slow()),
            )
        })
    }
}

/// Stops a query when its caller goes away.
#[derive(Default)]
struct CancelOnDrop(Arc<AtomicBool>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Node {
    /// Runs a read-only statement and returns the sink that took all of its rows. It is as its
    /// client wrote it, unless it was translated for the schema `made_for`.
    ///
    /// The query may be started several times, each time with a sink made from a new spool. Dropping the future stops it.
    pub async fn query<S: RowSink + Send + 'static>(
        &self,
        statement: Statement,
        made_for: Option<&Arc<Schema>>,
        options: &ReadOptions,
        new_sink: impl Fn(Spool) -> S,
    ) -> Result<S, ApiError> {
        crate::threads::note_read();
        self.await_start(&options.caller, &options.after, options.timeout).await?;
        let (reads, readers) = (&self.0.reads, self.readers()?);
        let shape = Shape::of(&statement.sql);
        let is_small =
            statement.sql.len() <= INLINE_SQL_BYTES && !is_large([statement.size()].into_iter());
        let (is_quick, mut tries) = (reads.pace.is_quick(shape), 0);
        while is_small && reads.runs_inline(is_quick, tries, &readers) {
            let (mut sink, query) = (
                new_sink(readers.spool()),
                (&statement, made_for.map(Arc::as_ref), &options.caller),
            );
            let _clock = clock::stop(options.time);
            let quota = || match reads.pace.is_trusted(shape) {
                true => Quota::begin_on_trust(INLINE_WORK),
                false => Quota::begin(INLINE_WORK),
            };
            let outcome = readers.query_briefly(query, quota, &mut sink);
            let gave_up = outcome.as_ref().is_err_and(|error| error.code == Code::Timeout);
            reads.pace.record(shape, outcome.as_ref().map_or(Some(!gave_up), |kept| *kept));
            if outcome.as_ref().is_err_and(lacks_index) {
                break;
            } else if !gave_up {
                return outcome.map(|_| sink);
            }
            tries += 1;
        }
        // The rarer paths are boxed, so that the usual one has little to set up and copy.
        let query = Arc::new((statement, made_for.cloned()));
        let new_sink = move || new_sink(readers.spool());
        let aside = || self.query_aside(query.clone(), shape, options, new_sink);
        Box::pin(self.listed(&query.0.sql, options, aside)).await
    }

    /// Lets an operator see and cancel the work, if its options ask for that.
    async fn listed<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        sql: &str,
        ReadOptions { caller, listed_from: address, .. }: &ReadOptions,
        work: impl FnOnce() -> F,
    ) -> Result<T, ApiError> {
        let (activities, cancel) = (self.activities(), Arc::new(Notify::new()));
        let _listed = address.map(|_| {
            let (visitor, cancel) = (Visitor { caller, address: *address }, cancel.clone());
            let id = (activities.new_id(), ActivityKind::Query);
            let listed = activities.add(id, visitor, move || cancel.notify_one());
            listed.run(sql);
            listed
        });
        tokio::select! {
            outcome = work() => outcome,
            () = cancel.notified() => Err(ApiError::new(Code::Timeout, CANCELLED)),
        }
    }

    async fn query_aside<S: RowSink + Send + 'static>(
        &self,
        query: Arc<(Statement, Option<Arc<Schema>>)>,
        shape: Shape,
        options: &ReadOptions,
        new_sink: impl Fn() -> S,
    ) -> Result<S, ApiError> {
        let (mut time, mut stops) = (allowed(options.timeout, RUN_TIME), 0);
        let mut has_waited = false;
        let urgency = if options.caller.is_janitor() { Urgency::Usual } else { Urgency::Bulk };
        loop {
            let (node, query, began) = (self.clone(), query.clone(), Instant::now());
            let (mut sink, now, caller) = (new_sink(), options.time, options.caller.clone());
            let read = self.read_on(
                &options.caller,
                urgency,
                Some(time),
                move |readers, deadline, cancel| {
                    let (mut quota, query) =
                        (Quota::begin(INLINE_WORK / 2), (&query.0, query.1.as_deref(), &caller));
                    let _clock = clock::stop(now);
                    let outcome =
                        readers.query_again(stops, query, deadline, Some(cancel), &mut sink);
                    node.0.reads.pace.record(shape, quota.was_kept());
                    outcome.map(|()| sink)
                },
            );
            match read.await {
                Err(error) if error.code == Code::StartOver => {
                    (time, stops) = (time.saturating_sub(began.elapsed()), stops + 1);
                }
                Err(error) if lacks_index(&error) && !has_waited => {
                    self.await_index(&error, began, Some(time)).await?;
                    (time, has_waited) = (time.saturating_sub(began.elapsed()), true);
                }
                outcome => return outcome,
            }
        }
    }

    /// Runs `read` on a thread of its own, with its deadline and a flag that dropping the future sets.
    pub async fn read_aside<T: Send + 'static>(
        &self,
        timeout: Option<Duration>,
        read: impl FnOnce(&Readers, Instant, Arc<AtomicBool>) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.read_on(Caller::unlimited(), Urgency::Usual, timeout, read).await
    }

    pub(super) async fn read_on<T: Send + 'static>(
        &self,
        caller: &Caller,
        urgency: Urgency,
        timeout: Option<Duration>,
        read: impl FnOnce(&Readers, Instant, Arc<AtomicBool>) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let thread = self.0.reads.thread(caller).await?;
        let (node, guard) = (self.clone(), CancelOnDrop::default());
        let (cancel, run_time) = (guard.0.clone(), allowed(timeout, RUN_TIME));
        let read = self.unblock_as(urgency, move || {
            let _thread = thread;
            let began = Instant::now();
            read(&node.readers()?, began + run_time, cancel)
                .map_err(|it| node.blame_unbuilt(it, began))
        });
        // A function call cannot be stopped, but its client need not wait for it.
        tokio::time::timeout(run_time + OVERTIME, read).await.unwrap_or_else(|_| Err(timed_out()))
    }

    /// Fails unless the node may answer reads.
    pub fn admit_reader(&self) -> Result<(), ApiError> {
        self.readers().map(drop)
    }

    /// An empty spool that overflows into the data directory.
    pub fn spool(&self) -> Spool {
        self.0.readers.read().spool()
    }

    /// Waits until this node holds all that these tokens cover.
    pub async fn wait_for(&self, tokens: &[Token], wait: Option<Duration>) -> Result<(), ApiError> {
        if tokens.is_empty() { Ok(()) } else { Box::pin(self.wait_for_each(tokens, wait)).await }
    }

    /// Waits for the writes that a client's work must follow. Its token must still be good then.
    pub(super) async fn await_start(
        &self,
        caller: &Caller,
        after: &[Token],
        wait: Option<Duration>,
    ) -> Result<(), ApiError> {
        self.wait_for(after, wait).await?;
        caller.check_current()
    }

    async fn wait_for_each(
        &self,
        tokens: &[Token],
        wait: Option<Duration>,
    ) -> Result<(), ApiError> {
        let (disk, wait) = (&self.0.disk, allowed(wait, TOKEN_WAIT));
        let mut deadline = None;
        for token in tokens
            .iter()
            .filter(|token| !disk.with_fleet_state(|fleet_state| fleet_state.covers(token)))
        {
            self.readers()?;
            self.check_age(token)?;
            let deadline = *deadline.get_or_insert_with(|| tokio::time::Instant::now() + wait);
            tokio::select! {
                _ = disk.wait_for(token.clone()) => {}
                () = self.stopping() => return Err(self.not_ready()),
                () = tokio::time::sleep_until(deadline) => {
                    let message = format!("{} did not reach this node within {wait:?}", token.describe());
                    return Err(ApiError::new(Code::TokenTimeout, message));
                }
            }
        }
        Ok(())
    }
}
