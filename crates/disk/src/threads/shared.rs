//! What the writer shares with other threads.

use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc;
use std::sync::{Arc, Weak};
use std::time::Instant;

use meshrow_core::engine::Event;
use meshrow_core::fleet_state::{Awaited, FleetState};
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::timeline::Timeline;
use meshrow_core::txn::Txn;
use meshrow_history::{Held, History, Role, Source};
use meshrow_model::ApiError;
use meshrow_store::Request;
use parking_lot::{Condvar, Mutex, RwLock};
use tokio::sync::{Notify, oneshot};

use crate::client::barricade::Undecided;
use crate::client::replies::clock::KeyClock;
use crate::client::shown::Shown;
use crate::directory::scratch_in;
use crate::integrity::audit::disputes::Disputes;
use crate::integrity::audit::refusals::Refusals;
use crate::large::early::EarlyChange;
use crate::large::preview::Merged;
use crate::writer::command::{Ask, Drain};
use crate::writer::queue::{Queue, Status, Terms, Work, Write};
use crate::writer::trim::OnPeers;
use crate::{Error, Notice, Options, Stats, Written};

/// The folder of the history.
pub const HISTORY: &str = "history";

pub struct Shared {
    pub db_path: PathBuf,
    pub options: Options,
    pub feed: meshrow_store::Feed,
    pub holds: meshrow_store::Holds,
    pub history: Arc<History>,
    /// Present while the directory is open.
    pub log: Mutex<Option<meshrow_log::Reader>>,
    pub queue: Mutex<Queue>,
    /// Signalled when the queue changes.
    pub wake: Condvar,
    /// When the engine found the backlog that the schedule last heard of.
    pub backlog_at: AtomicU64,
    pub evaluators: meshrow_store::Evaluators,
    /// Whether clients' threads should use those.
    pub wants_evaluations: AtomicBool,
    pub undecided: Undecided,
    pub committed: Mutex<Committed>,
    /// Two facts of that which every write needs, and for which none should wait on the lock.
    pub schema_number: AtomicU64,
    has_format_6: AtomicBool,
    /// See [`Disk::schema_edition`](crate::Disk::schema_edition).
    pub schema_edition: AtomicU64,
    /// Signalled when `committed` changes.
    pub advanced: Notify,
    /// It is ahead of `committed` during a commit.
    pub shown: Shown,
    pub stats: Mutex<Stats>,
    pub refusals: Mutex<Refusals>,
    pub disputes: Mutex<Disputes>,
    /// When the writer began its present work; `None` while it waits for some.
    pub busy_since: Mutex<Option<Instant>>,
    pub timeline: Mutex<Timeline>,
    pub key_clock: KeyClock,
    /// Whether the engine has said that the node answers clients.
    pub is_ready: AtomicBool,
    /// Whether it has said that the node is fetching what it has missed.
    pub is_catching_up: AtomicBool,
    /// Set by the engine when a snapshot's draft is to go live.
    pub may_publish: AtomicBool,
    /// Leads to the last such draft.
    pub sequel: Mutex<Option<mpsc::Sender<Vec<Txn>>>>,
    /// Held while the stranded transactions are listed, replayed or discarded.
    pub stranded: Mutex<()>,
    /// Read-locked by work that needs the log to keep all that it gets.
    pub trimming: RwLock<()>,
    /// Read-locked by large transactions, whose shadows would miss a new index or a compaction.
    pub rearranging: RwLock<()>,
    pub early_change: Mutex<Weak<EarlyChange>>,
    pub merged: Mutex<Option<Merged>>,
    pub on_peers: Mutex<OnPeers>,
    host: Mutex<Host>,
}

struct Host {
    notify: Box<dyn Fn(Notice) + Send>,
    /// The origin of the engine that the host is running.
    origin: Option<OriginId>,
}

/// What readers of the SQLite file can see, and who waits to see more.
#[derive(Default)]
pub struct Committed {
    pub fleet_state: FleetState,
    waiters: Vec<(Awaited, oneshot::Sender<()>)>,
    /// The last peer's transaction that could not be applied, and why.
    unappliable: Option<(HlcTimestamp, String)>,
}

impl Shared {
    pub fn new(db_path: PathBuf, mut options: Options, notify: Box<dyn Fn(Notice) + Send>) -> Self {
        options.limits.before_bytes = options.history.before_bytes();
        Self {
            history: History::open(db_path.with_file_name(HISTORY), options.history),
            disputes: Mutex::default(),
            refusals: Mutex::new(Refusals::load(&db_path)),
            log: Mutex::default(),
            advanced: Notify::new(),
            db_path,
            options,
            feed: Default::default(),
            holds: Default::default(),
            queue: Mutex::default(),
            wake: Condvar::new(),
            backlog_at: AtomicU64::new(0),
            evaluators: Default::default(),
            wants_evaluations: AtomicBool::new(false),
            undecided: Undecided::default(),
            committed: Mutex::default(),
            schema_number: AtomicU64::new(0),
            schema_edition: AtomicU64::new(0),
            has_format_6: AtomicBool::new(false),
            shown: Shown::default(),
            stats: Mutex::default(),
            busy_since: Mutex::default(),
            timeline: Mutex::default(),
            key_clock: KeyClock::default(),
            is_ready: AtomicBool::new(false),
            may_publish: AtomicBool::new(false),
            sequel: Mutex::default(),
            is_catching_up: AtomicBool::new(false),
            stranded: Mutex::default(),
            trimming: RwLock::default(),
            rearranging: RwLock::default(),
            early_change: Mutex::default(),
            merged: Mutex::default(),
            on_peers: Mutex::default(),
            host: Mutex::new(Host { notify, origin: None }),
        }
    }

    /// Queues a client's transaction.
    pub fn submit(
        &self,
        work: Work,
        terms: Terms,
    ) -> Result<oneshot::Receiver<Result<Written, ApiError>>, ApiError> {
        let (reply, answer) = oneshot::channel();
        let write = Write::new(work, terms, reply);
        let mut queue = self.queue.lock();
        queue.push_write(write)?;
        queue.gathering.on_write();
        if !queue.gathering.is_waiting {
            drop(queue);
            self.wake.notify_one();
        }
        Ok(answer)
    }

    /// Has the writer carry out a command between two batches, and waits for its answer.
    pub fn ask<C: Ask>(&self, command: C) -> Result<C::Answer, ApiError> {
        self.ask_of(None, command).ok_or_else(|| self.queue.lock().refusal())
    }

    /// The same, but only of the run with this origin, if one is given. Gives nothing once that has stopped.
    pub fn ask_of<C: Ask>(&self, origin: Option<OriginId>, command: C) -> Option<C::Answer> {
        let ((reply, answer), mut queue) = (mpsc::channel(), self.queue.lock());
        if !matches!(queue.status, Status::Running(it) if origin.is_none_or(|origin| origin == it))
        {
            return None;
        }
        queue.commands.push_back(command.answered_to(reply));
        drop(queue);
        self.wake.notify_one();
        answer.recv().ok()
    }

    /// What history keeps of a request. Call it before the request runs.
    pub fn source_of(&self, request: &Request) -> Source {
        let held = self.history.held(|| Held::of(&self.committed.lock().fleet_state));
        let role = if self.has_format_6.load(SeqCst) { Role::Write } else { Role::Early };
        Source { client: request.caller().name().into(), held, role, undoes: None }
    }

    /// As [`Directory::scratch`](crate::Directory::scratch).
    pub fn scratch(&self) -> PathBuf {
        scratch_in(&self.db_path.with_file_name(""))
    }

    pub fn time_of_day(&self) -> Micros {
        let now = (self.options.clock)();
        self.timeline.lock().time(now)
    }

    /// The time by which idempotency keys are judged.
    pub fn sure_time(&self) -> Option<Micros> {
        let now = (self.options.clock)();
        self.key_clock.time(*self.timeline.lock(), now)
    }

    /// The time for a new stamp.
    pub fn wall(&self) -> Micros {
        let now = (self.options.clock)();
        self.timeline.lock().stamp_time(now)
    }

    /// Tells the host that the engine with `origin`, or none, is to run from now on.
    pub fn announce(&self, origin: Option<OriginId>, notice: Notice) {
        if origin.is_none() {
            self.shown.begin_recovery();
        }
        let mut host = self.host.lock();
        host.origin = origin;
        self.is_ready.store(false, Relaxed);
        self.is_catching_up.store(false, Relaxed);
        (host.notify)(notice);
    }

    pub fn notify(&self, notice: Notice) {
        (self.host.lock().notify)(notice);
    }

    /// Passes an event to the engine with `origin`, if it still runs.
    pub fn emit(&self, origin: OriginId, event: Event) {
        let host = self.host.lock();
        if host.origin == Some(origin) {
            (host.notify)(Notice::Event(event));
        }
    }

    /// Makes the writer treat another thread's storage error as its own.
    pub fn fail(&self, origin: OriginId, error: Error) {
        let mut queue = self.queue.lock();
        if queue.is_running(origin) {
            queue.failure = Some(error);
            self.wake.notify_one();
        }
    }

    /// Makes the writer wait for the publisher, as it does before any command.
    pub fn call_for_drain(&self, origin: OriginId) {
        let mut queue = self.queue.lock();
        if queue.is_running(origin) && queue.commands.is_empty() {
            queue.commands.push_back(Drain.unanswered());
            self.wake.notify_one();
        }
    }

    pub fn is_stopping(&self) -> bool {
        matches!(self.queue.lock().status, Status::Stopping)
    }

    /// Changes the committed fleet state, and wakes those who waited for what it now holds.
    pub fn advance(&self, change: impl FnOnce(&mut FleetState)) {
        let Committed { fleet_state, waiters, .. } = &mut *self.committed.lock();
        let schema = |it: &FleetState| (it.schema_number(), it.schema_stamp());
        let before = schema(fleet_state);
        change(fleet_state);
        if schema(fleet_state) != before {
            self.schema_edition.fetch_add(1, SeqCst);
        }
        self.schema_number.store(fleet_state.schema_number(), SeqCst);
        self.has_format_6.store(fleet_state.has_format_6(), SeqCst);
        self.advanced.notify_waiters();
        let done =
            waiters.extract_if(.., |(token, tx)| tx.is_closed() || token.is_held_by(fleet_state));
        for (_, waiter) in done {
            let _ = waiter.send(());
        }
    }

    /// Call it after a commit and before anyone is told of that, so that a client's next status has it.
    pub fn count_tombstones(&self, db: &mut meshrow_store::Database) {
        let mut stats = self.stats.lock();
        stats.tombstones = db.tombstones();
        stats.missing_rows = db.missing_rows();
        stats.lost_inserts += db.take_lost_inserts();
    }
}

impl meshrow_store::Rivals for Shared {
    fn are_waiting(&self) -> bool {
        let queue = self.queue.lock();
        queue.schedule.has_pressing_job()
            || !queue.commands.is_empty()
            || queue.failure.is_some()
            || !matches!(queue.status, Status::Running(_))
    }
}

impl Committed {
    pub fn note_unappliable(&mut self, stamp: HlcTimestamp, why: &str) {
        let complaint = format!("transaction {stamp} cannot be applied: {why}");
        if self.unappliable.as_ref().is_none_or(|(earlier, _)| *earlier != stamp) {
            tracing::error!("{complaint}");
        }
        self.unappliable = Some((stamp, complaint));
    }

    /// Names a transaction that could not be applied, for as long as it is still missing.
    pub fn unappliable(&self) -> Option<String> {
        let missing =
            self.unappliable.as_ref().filter(|(stamp, _)| !self.fleet_state.holds(*stamp));
        missing.map(|(_, complaint)| complaint.clone())
    }

    /// Gives a receiver that fires once the token is held, or `None` if it is held already.
    pub fn wait_for(&mut self, mut token: Awaited) -> Option<oneshot::Receiver<()>> {
        if token.is_held_by(&self.fleet_state) {
            return None;
        }
        if self.waiters.len() == self.waiters.capacity() {
            self.waiters.retain(|(_, waiter)| !waiter.is_closed());
        }
        let (waiter, receiver) = oneshot::channel();
        self.waiters.push((token, waiter));
        Some(receiver)
    }
}
