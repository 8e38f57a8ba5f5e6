//! A client's write that is too slow for the writer, and runs on a thread of its own.
//!
//! This node's other writes [pass it](meshrow_store::Passing). Peers' writes go on too, and merge
//! with it like any concurrent write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::ids::HlcTimestamp;
use meshrow_store::budget::{STACK_BYTES, cpu_time};
use meshrow_store::{Limits, Local, Passing, Request, SlowWrite, timed_out};
use parking_lot::Mutex;

use crate::large::Link;
use crate::large::own::{Own, Undated};
use crate::replica::Replica;
use crate::shared::Shared;
use crate::view;

/// How long a client's statements may hold the writer without changing rows.
pub const TURN: Duration = Duration::from_millis(20);
/// How often the writer looks whether a write has run out of time, or lost its client.
pub const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A thread that was given up on runs until its function call returns.
const MAX_THREADS: usize = 4;
/// Compiling more SQL than this, or copying a larger request, takes several turns and cannot be cut short.
const TURN_BYTES: (usize, usize) = (1 << 20, 8 << 20);

static THREADS: AtomicUsize = AtomicUsize::new(0);

/// Whether it should not even be tried on the writer.
pub fn is_too_large(request: &Request) -> bool {
    let size = request.size();
    size > TURN_BYTES.1 || size > TURN_BYTES.0 && request.sql().any(|sql| sql.len() > TURN_BYTES.0)
}

/// A large write also has a fork that holds it.
type Outcome = Result<(Local, Option<Undated>), ApiError>;

pub struct Aside {
    state: Arc<State>,
    /// The writes that its client has named. Found again at its commit, they could be later than its stamp.
    pub causes: Vec<HlcTimestamp>,
}

struct State {
    cancel: Arc<AtomicBool>,
    passing: Arc<Passing>,
    /// Passers must not make it time out, so each run has the whole time.
    deadline: Mutex<Instant>,
    is_forked: Arc<AtomicBool>,
    /// With the CPU time that it took.
    outcome: Mutex<Option<(Outcome, Duration)>>,
}

impl Aside {
    /// No other may be running.
    pub fn start(
        link: Link,
        replica: &mut Replica,
        request: Arc<Request>,
        run_time: Duration,
        causes: Vec<HlcTimestamp>,
    ) -> Self {
        let (shared, cancel) = (link.shared.clone(), request.cancel().cloned().unwrap_or_default());
        let own = Own::new(link, replica.log.reader().clone(), cancel.clone());
        let state = Arc::new(State {
            cancel,
            is_forked: own.has_begun.clone(),
            passing: Arc::default(),
            deadline: Mutex::new(Instant::now() + run_time),
            outcome: Mutex::default(),
        });
        let aside = Self { state, causes };
        replica.db.heed(aside.state.passing.clone());
        let state = aside.state.clone();
        let run = move || {
            let local = state.run(&shared, &request, run_time, own);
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
            let error = ApiError::new(Code::Overloaded, error);
            *aside.state.outcome.lock() = Some((Err(error), Duration::ZERO));
        }
        aside
    }

    pub fn is_over(&self) -> bool {
        let State { cancel, deadline, is_forked, outcome, .. } = &*self.state;
        outcome.lock().is_some()
            || cancel.load(Relaxed)
            || Instant::now() > *deadline.lock() && !is_forked.load(Relaxed)
    }

    /// What it did and what that cost, once it [is over](Self::is_over). No other of this node's
    /// writes may come before it from now on.
    pub fn finish(self) -> (Outcome, Duration) {
        let cancelled = || ApiError::new(Code::Timeout, "the statement was cancelled");
        let unfinished = if self.state.cancel.load(Relaxed) { cancelled() } else { timed_out() };
        self.state.outcome.lock().take().unwrap_or((Err(unfinished), Duration::ZERO))
    }
}

impl State {
    fn run(&self, shared: &Shared, request: &Request, run_time: Duration, mut own: Own) -> Outcome {
        let open = || {
            *self.deadline.lock() = Instant::now() + run_time;
            view::open(shared).map_err(meshrow_store::Error::Client)
        };
        let (limits, path) = (Limits { run_time, ..shared.options.limits }, &shared.db_path);
        let Self { cancel, passing, .. } = self;
        let write = SlowWrite { request, limits, cancel, passing, path, open: &open };
        let _no_rearranging = shared.rearranging.read();
        let _no_trimming = shared.trimming.read();
        let mut local = write.run_with(&mut own)?;
        let forked = own.finish(&mut local);
        Ok((local, forked))
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        self.state.cancel.store(true, Relaxed);
        self.state.passing.end();
    }
}
