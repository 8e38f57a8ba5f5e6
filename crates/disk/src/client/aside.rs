//! A client's write that is too slow for the writer, and runs on a thread of its own.
//!
//! This node's other writes [pass it](meshrow_store::Passing). Peers' writes go on too, and merge
//! with it like any concurrent write.
//!
//! Beside the first, a *second* may run, and then pass it like any other. So one that is only a little too slow for
//! the writer does not wait for one that takes seconds.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::mapped;
use meshrow_core::threshold::{Path, Threshold};
use meshrow_history::undo::Commit;
use meshrow_model::{ApiError, Code};
use meshrow_schema::Catalog;
use meshrow_store::budget::{STACK_BYTES, cpu_time};
use meshrow_store::{Error, Limits, Local, Passing, Request, SlowWrite, check_leases, timed_out};
use parking_lot::Mutex;

use crate::client::view;
use crate::large::Link;
use crate::large::own::{LARGE, Own, Undated};
use crate::threads::shared::Shared;
use crate::writer::queue::Work;
use crate::writer::replica::Replica;

/// How long a client's statements may hold the writer without changing rows.
pub const TURN: Threshold<Duration> = Path::Slow.at(Duration::from_millis(20), Duration::ZERO);
/// How often the writer looks whether a write has run out of time, or lost its client.
pub const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A thread that was given up on runs until its function call returns.
const MAX_THREADS: usize = 4;
/// A second slow write that works for longer than this, or has more effects, gives way to the next.
const SECOND_TIME: Duration = Duration::from_secs(1);
/// So does one that takes this long by the clock, since a function call cannot be cut short.
const SECOND_CLOCK_TIME: Duration = Duration::from_secs(10);
/// Compiling more SQL than this, or copying a larger request, takes several turns and cannot be cut short.
const TURN_BYTES: (usize, usize) = (1 << 20, 8 << 20);
/// No turn is long enough for a `COPY` of more rows than this.
const TURN_RECORDS: usize = 100_000;

static THREADS: AtomicUsize = AtomicUsize::new(0);

/// Whether it should not even be tried on the writer.
pub fn is_too_large(request: &Request) -> bool {
    let size = request.size();
    request.records() > TURN_RECORDS
        || size > TURN_BYTES.1
        || size > TURN_BYTES.0 && request.sql().any(|sql| sql.len() > TURN_BYTES.0)
}

/// A large write also has a shadow that holds it.
type Outcome = meshrow_store::Result<(Local, Option<Undated>)>;

pub struct Aside {
    state: Arc<State>,
    /// The writes that its client has named. Found again at its commit, they could be later than its stamp.
    pub causes: Vec<HlcTimestamp>,
    /// Present if it is the second, with the longest that it may run as the first.
    second: Option<(Arc<Request>, Duration)>,
}

/// The place of the slow write, lent to an undo. Dropping it gives that up.
pub struct Loan(Arc<State>);

#[derive(Default)]
struct State {
    cancel: Arc<AtomicBool>,
    passing: Arc<Passing>,
    /// Neither passers nor a wait for a compaction may make it time out, so each run has the whole time.
    deadline: Mutex<Option<Instant>>,
    has_shadow: Arc<AtomicBool>,
    /// With the CPU time that it took.
    outcome: Mutex<Option<(Outcome, Duration)>>,
    /// Present if that is an undo's.
    undo: OnceLock<Commit>,
    /// As it was at the start.
    catalog: Arc<Catalog>,
    /// See [`Local::leased_inserts`]. They are found off the writer, since there may be many rows.
    leased: OnceLock<Vec<u8>>,
}

impl Loan {
    /// Has the writer take it next.
    pub fn finish(self, outcome: (Local, Option<Undated>), undo: Commit) {
        self.0.undo.get_or_init(|| undo);
        *self.0.outcome.lock() = Some((self.0.note_leases(outcome), Duration::ZERO));
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.cancel.store(true, Relaxed);
    }
}

impl Aside {
    /// Unless it `is_second`, no other may be running.
    pub fn start(
        link: Link,
        replica: &mut Replica,
        request: Arc<Request>,
        run_time: Duration,
        causes: Vec<HlcTimestamp>,
        is_second: bool,
    ) -> Self {
        let second = is_second.then(|| (request.clone(), run_time));
        let run_time = if is_second { run_time.min(SECOND_CLOCK_TIME) } else { run_time };
        // Giving up a second's run must not cancel its request.
        let cancel = request.cancel().filter(|_| !is_second).cloned().unwrap_or_default();
        let shared = link.shared.clone();
        let own = Own::new(link, replica.log.reader().clone(), cancel.clone());
        let (has_shadow, catalog) = (own.has_begun.clone(), replica.db.catalog().clone());
        let state = Arc::new(State { cancel, has_shadow, catalog, ..State::default() });
        let aside = Self { state, causes, second };
        replica.db.heed(aside.state.passing.clone());
        let state = aside.state.clone();
        let run = move || {
            let own = (!is_second).then_some(own);
            let local =
                mapped::attempt(|| state.note_leases(state.run(&shared, &request, run_time, own)?));
            let local = local.unwrap_or_else(|damage| {
                tracing::error!("a write is refused: {damage}");
                Err(Error::Storage(format!("{damage}; nothing was written")))
            });
            let local = local.map_err(|error| match error {
                Error::Blocked => error,
                // A failure in a workspace is none of the writer's.
                error => Error::Client(error.into()),
            });
            drop(request);
            THREADS.fetch_sub(1, Relaxed);
            *state.outcome.lock() = Some((local, cpu_time()));
            // The writer holds this from its last look until it sleeps.
            drop(shared.queue.lock());
            shared.wake.notify_one();
        };
        let has_room = THREADS.fetch_add(1, Relaxed) < MAX_THREADS;
        let thread = thread::Builder::new().name("slow write".into()).stack_size(STACK_BYTES);
        if !has_room || thread.spawn(run).is_err() {
            THREADS.fetch_sub(1, Relaxed);
            let error = "too many slow statements are still running; nothing was written";
            let error = Error::Client(ApiError::new(Code::Overloaded, error));
            *aside.state.outcome.lock() = Some((Err(error), Duration::ZERO));
        }
        aside
    }

    /// No other may be running. Every write passes it, since an undo follows the log by itself.
    pub fn lend(link: Link, replica: &Replica) -> (Self, (Loan, Own)) {
        let state = Arc::new(State { catalog: replica.db.catalog().clone(), ..State::default() });
        let own = Own::new(link, replica.log.reader().clone(), state.cancel.clone());
        (Self { state: state.clone(), causes: Vec::new(), second: None }, (Loan(state), own))
    }

    pub fn undo(&self) -> Option<&Commit> {
        self.state.undo.get()
    }

    pub fn is_over(&self) -> bool {
        let State { cancel, deadline, has_shadow, outcome, .. } = &*self.state;
        outcome.lock().is_some()
            || cancel.load(Relaxed)
            || deadline.lock().is_some_and(|it| Instant::now() > it) && !has_shadow.load(Relaxed)
    }

    pub fn is_second(&self) -> bool {
        self.second.is_some()
    }

    /// A second's work as `kind`, so that it starts again.
    pub fn again(&self, kind: fn(Arc<Request>, Duration) -> Work) -> Option<Work> {
        self.second.clone().map(|(request, run_time)| kind(request, run_time))
    }

    /// What it did and what that cost, once it [is over](Self::is_over). No other of this node's
    /// writes may come before it from now on. A second fails with [`Error::Blocked`] if it must wait to be the first.
    pub fn finish(self) -> (Outcome, Duration) {
        let cancelled = || ApiError::new(Code::Timeout, "the statement was cancelled");
        let unfinished = if self.state.cancel.load(Relaxed) { cancelled() } else { timed_out() };
        let unfinished = (Err(Error::Client(unfinished)), Duration::ZERO);
        let (outcome, cost) = self.state.outcome.lock().take().unwrap_or(unfinished);
        let State { catalog, leased, .. } = &*self.state;
        let check = || leased.get().map_or(Ok(()), |inserts| check_leases(catalog, inserts));
        let outcome = outcome.and_then(|it| check().map(|()| it));
        let needs_more = |code| {
            self.second.as_ref().is_some_and(|(_, run_time)| {
                matches!(code, Code::TooLarge | Code::Overloaded)
                    || code == Code::Timeout && *run_time > SECOND_TIME
            })
        };
        match outcome {
            Err(Error::Client(error)) if needs_more(error.code) => (Err(Error::Blocked), cost),
            outcome => (outcome, cost),
        }
    }
}

impl State {
    fn note_leases(&self, done: (Local, Option<Undated>)) -> Outcome {
        let _ = self.leased.set(done.0.leased_inserts(&self.catalog)?);
        Ok(done)
    }

    /// A second has no shadow.
    fn run(
        &self,
        shared: &Shared,
        request: &Request,
        run_time: Duration,
        own: Option<Own>,
    ) -> Outcome {
        let _for_shadow = own.as_ref().map(|_| (shared.rearranging.read(), shared.trimming.read()));
        let renew = || *self.deadline.lock() = Some(Instant::now() + run_time);
        renew();
        let open = || {
            renew();
            view::open(shared).map_err(Error::Client)
        };
        let (limits, path) = (Limits { run_time, ..shared.options.limits }, &shared.db_path);
        let Self { cancel, passing, .. } = self;
        let write = SlowWrite { request, limits, cancel, passing, path, open: &open };
        let Some(mut own) = own else {
            let (rows, bytes) = (limits.rows.min(LARGE.get().0), limits.bytes.min(LARGE.get().1));
            let limits = Limits { rows, bytes, work: Some(SECOND_TIME), ..limits };
            return Ok((SlowWrite { limits, ..write }.run()?, None));
        };
        let mut local = write.run_with(&mut own)?;
        let shadowed = own.finish(&mut local);
        Ok((local, shadowed))
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        self.state.cancel.store(true, Relaxed);
        self.state.passing.end();
    }
}
