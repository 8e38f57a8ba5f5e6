//! A client's write that outlasted its turn on the writer, and runs again in a workspace.
//!
//! It keeps its place at the head of the queue, so this node's other clients wait and their writes
//! stay in series with it. Peers' writes go on, and merge with it like any concurrent write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_store::budget::STACK_BYTES;
use meshrow_store::{Limits, Local, Request, Workspace, timed_out};
use parking_lot::Mutex;

use crate::shared::Shared;
use crate::view;

/// How long a client's statements may hold the writer without changing rows.
pub const TURN: Duration = Duration::from_millis(20);
/// How often the writer looks whether a write has run out of time, or lost its client.
pub const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A thread that was given up on runs until its function call returns.
const MAX_THREADS: usize = 4;

static THREADS: AtomicUsize = AtomicUsize::new(0);

pub struct Aside {
    /// Present until it starts.
    request: Option<Arc<Request>>,
    deadline: Instant,
    cancel: Arc<AtomicBool>,
    outcome: Arc<Mutex<Option<Result<Local, ApiError>>>>,
}

impl Aside {
    pub fn new(request: Arc<Request>, deadline: Instant) -> Self {
        let cancel = request.cancel().cloned().unwrap_or_default();
        Self { request: Some(request), deadline, cancel, outcome: Arc::default() }
    }

    /// Call it between batches, so that the workspace holds every earlier write.
    pub fn start(&mut self, shared: &Arc<Shared>) {
        let Some(request) = self.request.take() else { return };
        let run_time = self.deadline.saturating_duration_since(Instant::now());
        let limits = Limits { run_time, ..shared.options.limits };
        let (shared, cancel, outcome) = (shared.clone(), self.cancel.clone(), self.outcome.clone());
        let run = move || {
            let run = |workspace: Workspace| Ok(workspace.run_once(&request, &limits, &cancel)?);
            let local = view::open(&shared).and_then(run);
            drop(request);
            THREADS.fetch_sub(1, Relaxed);
            *outcome.lock() = Some(local);
            // The writer holds this from its last look until it sleeps.
            drop(shared.queue.lock());
            shared.wake.notify_one();
        };
        let has_room = THREADS.fetch_add(1, Relaxed) < MAX_THREADS;
        let thread = thread::Builder::new().name("slow write".into()).stack_size(STACK_BYTES);
        if !has_room || thread.spawn(run).is_err() {
            THREADS.fetch_sub(1, Relaxed);
            let error = "too many slow statements are still running; nothing was written";
            *self.outcome.lock() = Some(Err(ApiError::new(Code::Overloaded, error)));
        }
    }

    pub fn is_over(&self) -> bool {
        self.outcome.lock().is_some() || self.cancel.load(Relaxed) || Instant::now() > self.deadline
    }

    /// What it did, once it [is over](Self::is_over).
    pub fn finish(self) -> Result<Local, ApiError> {
        let cancelled = || ApiError::new(Code::Timeout, "the statement was cancelled");
        let unfinished = if self.cancel.load(Relaxed) { cancelled() } else { timed_out() };
        self.outcome.lock().take().unwrap_or(Err(unfinished))
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        self.cancel.store(true, Relaxed);
    }
}
