//! How other threads reach the disk. Nothing here waits on IO, except starting and stopping.

use std::fmt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use meshrow_api::{ApiError, Code, Statement};
use meshrow_core::engine::Action;
use meshrow_core::ids::{MemberId, OriginId, Stamp};
use meshrow_core::ledger::Ledger;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::queue::{Job, Status, Write};
use crate::replies::Key;
use crate::server::Errand;
use crate::shared::Shared;
use crate::{Directory, Error, Notice, Options, Stats, Written, recovery, writer};

/// A running data directory. Clones share it.
#[derive(Clone)]
pub struct Disk {
    shared: Arc<Shared>,
    writer: Arc<Mutex<Option<JoinHandle<()>>>>,
}

impl Disk {
    /// Starts the writer. `notify` is called on the disk's threads, and must neither block nor
    /// call back into the disk.
    ///
    /// Fails only if waiting cannot help. Other trouble comes as [`Notice::Failed`].
    pub fn start(
        dir: Directory,
        options: Options,
        notify: impl Fn(Notice) + Send + 'static,
    ) -> Result<Self, Error> {
        recovery::check_usable(&dir)?;
        let shared = Arc::new(Shared::new(dir.db_path(), options, Box::new(notify)));
        let for_writer = shared.clone();
        let writer = thread::Builder::new()
            .name("writer".into())
            .spawn(move || writer::run(&Arc::new(dir), &for_writer))?;
        Ok(Self { shared, writer: Arc::new(Mutex::new(Some(writer))) })
    }

    pub fn db_path(&self) -> &Path {
        &self.shared.db_path
    }

    /// Queues a client's transaction at once, and resolves when it is synced and committed.
    ///
    /// An error other than [`Code::UnknownOutcome`] means that nothing was written. If the future
    /// is dropped before the transaction's turn comes, it is not run.
    pub fn write(
        &self,
        statements: Vec<Statement>,
        idempotency_key: Option<String>,
    ) -> impl Future<Output = Result<Written, ApiError>> + Send + use<> {
        self.write_within(statements, idempotency_key, Duration::MAX)
    }

    /// Like [`Disk::write`], with a shorter limit on how long the statements may run.
    pub fn write_within(
        &self,
        statements: Vec<Statement>,
        idempotency_key: Option<String>,
        run_time: Duration,
    ) -> impl Future<Output = Result<Written, ApiError>> + Send + use<> {
        let (reply, answer) = oneshot::channel();
        let key = idempotency_key.map(|key| Key::new(key, &statements)).transpose();
        let queued = key.and_then(|key| {
            self.shared.queue.lock().push_write(Write { statements, key, run_time, reply })
        });
        self.shared.wake.notify_one();
        async move {
            queued?;
            let lost = "the writer failed during this write, which may or may not take effect";
            answer.await.unwrap_or_else(|_| Err(ApiError::new(Code::UnknownOutcome, lost)))
        }
    }

    /// Whether a read that begins now sees the transaction with this stamp.
    pub fn holds(&self, stamp: Stamp) -> bool {
        self.with_ledger(|ledger| ledger.holds(stamp))
    }

    /// Resolves once [`Disk::holds`] is true.
    pub async fn wait_for(&self, stamp: Stamp) {
        let waiting = self.shared.committed.lock().wait_for(stamp);
        if let Some(waiting) = waiting {
            // The sender lives in `shared`, which outlives this borrow.
            let _ = waiting.await;
        }
    }

    /// Looks at the ledger of what is committed. The writer waits meanwhile, so be brief.
    pub fn with_ledger<T>(&self, look: impl FnOnce(&Ledger) -> T) -> T {
        look(&self.shared.committed.lock().ledger)
    }

    pub fn stats(&self) -> Stats {
        let queued = self.shared.queue.lock().len() as u64;
        Stats { queued, ..self.shared.stats.lock().clone() }
    }

    /// Refuses waiting writes, finishes the open batch, closes the files and unlocks them.
    pub fn stop(&self) {
        self.shared.queue.lock().close(Status::Stopping);
        self.shared.wake.notify_one();
        if let Some(writer) = self.writer.lock().take() {
            let _ = writer.join();
        }
    }
}

/// The disk as one engine sees it. It ignores that engine once the directory has been reopened.
#[derive(Clone)]
pub struct Run {
    pub(crate) shared: Arc<Shared>,
    pub(crate) member: MemberId,
    pub(crate) origin: OriginId,
    pub(crate) errands: mpsc::Sender<Errand>,
}

impl Run {
    /// Takes an action if it concerns the disk, and otherwise hands it back.
    pub fn perform(&self, action: Action) -> Option<Action> {
        match action {
            Action::Apply(txn) => self.enqueue(Job::Apply(txn)),
            Action::Author(draft) => self.enqueue(Job::Author(draft)),
            Action::CorrectClock(micros) => self.shared.clock_correction.store(micros, Relaxed),
            Action::Serve { request, wants, budget_bytes } => {
                self.send(Errand::Serve { request, wants, budget_bytes });
            }
            Action::Stage(piece) => self.send(Errand::Stage(piece)),
            Action::Assemble(id) => self.send(Errand::Assemble(id)),
            Action::Discard(id) => self.send(Errand::Discard(id)),
            Action::SaveVote(vote) => self.send(Errand::SaveVote(self.member, vote)),
            other => return Some(other),
        }
        None
    }

    fn enqueue(&self, job: Job) {
        let mut queue = self.shared.queue.lock();
        if queue.is_running(self.origin) {
            queue.push_replication(job);
            drop(queue);
            self.shared.wake.notify_one();
        }
    }

    pub(crate) fn send(&self, errand: Errand) {
        // The receiver is gone only when this run is over.
        let _ = self.errands.send(errand);
    }
}

impl fmt::Debug for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Run({})", self.origin)
    }
}
