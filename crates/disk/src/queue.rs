//! Work that waits for the writer.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::ids::OriginId;
use meshrow_core::token::Token;
use meshrow_core::writer::{self, Schedule, Stage};
use meshrow_store::{Request, Statements};
use tokio::sync::oneshot;

use crate::aside::Aside;
use crate::fence::Fences;
use crate::replies::Key;
use crate::stranded::Replay;
use crate::writer::Writer;
use crate::{Error, Written};

/// The time, as the schedule counts it.
pub fn now() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

pub type Reply = oneshot::Sender<Result<Written, ApiError>>;

/// Work for the writer between batches. An error is a failure of the disk.
pub type Task = Box<dyn FnOnce(&mut Writer) -> Result<(), Error> + Send>;

pub enum Work {
    /// With the longest that it may run. Its client keeps a clone, so that the thread that
    /// allocated it frees it.
    Client(Arc<Request>, Duration),
    /// The same, once a trial has shown that it changes many rows.
    Heavy(Arc<Request>, Duration),
    /// The same, once a trial has outlasted its turn. It goes aside when its place comes.
    Slow(Arc<Request>, Duration),
    Aside(Aside),
    Replay(Replay),
}

impl Work {
    /// Present if its client sent them all at once, and they have yet to run.
    pub fn statements(&self) -> Option<&Statements> {
        match self {
            Self::Client(request, _) | Self::Heavy(request, _) | Self::Slow(request, _) => {
                if let Request::Statements(statements) = &**request {
                    Some(statements)
                } else {
                    None
                }
            }
            Self::Aside(_) | Self::Replay(_) => None,
        }
    }

    /// Present if its client may withdraw it while it waits.
    pub fn is_taken(&self) -> Option<&AtomicBool> {
        match self {
            Self::Client(request, _) | Self::Heavy(request, _) | Self::Slow(request, _) => {
                match &**request {
                    Request::Script(script) => Some(&script.is_taken),
                    Request::Statements(_) => None,
                }
            }
            Self::Aside(_) | Self::Replay(_) => None,
        }
    }
}

/// What a client asks of its transaction, besides its statements.
#[derive(Default)]
pub struct Terms {
    pub key: Option<Key>,
    /// No node may show it before these tokens' writes.
    pub after: Vec<Token>,
    /// Its outcome says nothing about other writes.
    pub is_blind: bool,
    pub source: meshrow_history::Source,
}

/// A client's transaction.
pub struct Write {
    pub work: Work,
    pub terms: Terms,
    pub reply: Reply,
    /// When it came.
    pub since: Duration,
}

impl writer::Write for Write {
    fn size(&self) -> usize {
        match &self.work {
            Work::Client(request, _) | Work::Heavy(request, _) | Work::Slow(request, _) => {
                request.size()
            }
            Work::Aside(_) | Work::Replay(_) => 0,
        }
    }

    fn since(&self) -> Duration {
        self.since
    }

    fn stage(&self) -> Stage {
        match &self.work {
            Work::Client(..) => Stage::Untried,
            Work::Heavy(..) | Work::Slow(..) => Stage::Heavy,
            Work::Aside(aside) => {
                Stage::Offloaded { is_over: aside.is_over() || self.reply.is_closed() }
            }
            Work::Replay(_) => Stage::InTurn,
        }
    }
}

/// Whether the writer takes work.
#[derive(Debug, Default)]
pub enum Status {
    #[default]
    Opening,
    /// It takes clients' writes, and the actions of the engine with this origin.
    Running(OriginId),
    Failed(String),
    Stopping,
}

#[derive(Default)]
pub struct Queue {
    pub status: Status,
    /// A failure on another thread, for the writer to act on.
    pub failure: Option<Error>,
    pub tasks: VecDeque<Task>,
    /// What writes get while the writer waits for room on the disk.
    suspended: Option<ApiError>,
    /// The node is stopping, so the writer serves only its engine.
    has_ended_writes: bool,
    /// Dropped when no client's write is waiting or running any more.
    last_writes: Option<oneshot::Sender<()>>,
    pub schedule: Schedule<Write>,
    pub fences: Fences,
}

impl Queue {
    /// The first write, if it has been set aside.
    pub fn aside(&mut self) -> Option<&mut Aside> {
        match &mut self.schedule.first_write()?.work {
            Work::Aside(aside) => Some(aside),
            _ => None,
        }
    }

    /// Gives a write that is not done its place again.
    pub fn put_back(&mut self, write: Write) {
        if matches!(self.status, Status::Running(_)) {
            self.schedule.put_back(write);
        } else {
            let _ = write.reply.send(Err(self.refusal()));
        }
    }

    pub fn is_running(&self, origin: OriginId) -> bool {
        matches!(self.status, Status::Running(running) if running == origin)
    }

    pub fn push_write(&mut self, write: Write) -> Result<(), ApiError> {
        if self.has_ended_writes || !matches!(self.status, Status::Running(_)) {
            return Err(self.refusal());
        }
        self.suspended.clone().map_or(Ok(()), Err)?;
        let error = "too many writes are waiting on this node; nothing was written";
        self.schedule.push_write(write).map_err(|_| ApiError::new(Code::Overloaded, error))
    }

    /// Refuses waiting and new writes with `refusal`, or takes them again. Says whether that is a change.
    pub fn suspend(&mut self, refusal: Option<ApiError>) -> bool {
        refusal.iter().for_each(|refusal| self.refuse_all(refusal));
        std::mem::replace(&mut self.suspended, refusal).is_some() != self.suspended.is_some()
    }

    /// Refuses new writes for good, and the waiting ones after the open batch. The receiver then closes.
    pub fn end_writes(&mut self) -> oneshot::Receiver<()> {
        let (sender, ended) = oneshot::channel();
        self.has_ended_writes = true;
        if matches!(self.status, Status::Running(_)) && self.suspended.is_none() {
            self.last_writes = Some(sender);
            self.tasks.push_front(Box::new(|writer| {
                let mut queue = writer.shared.queue.lock();
                let refusal = queue.refusal();
                queue.refuse_all(&refusal);
                Ok(())
            }));
        }
        ended
    }

    /// No batch may be open, unless the disk is being stopped.
    fn refuse_all(&mut self, refusal: &ApiError) {
        self.schedule.take_writes().for_each(|write| drop(write.reply.send(Err(refusal.clone()))));
        self.last_writes = None;
    }

    /// Stops taking work, and refuses all that is waiting.
    pub fn close(&mut self, status: Status) {
        if !matches!(self.status, Status::Stopping) {
            self.status = status;
        }
        self.refuse_all(&self.refusal());
        self.tasks.clear();
        (self.schedule, self.suspended) = Default::default();
    }

    pub fn refusal(&self) -> ApiError {
        let why = match &self.status {
            Status::Failed(reason) => format!("this node's disk takes no writes ({reason})"),
            Status::Stopping => "this node is stopping".to_owned(),
            _ if self.has_ended_writes => "this node is stopping".to_owned(),
            Status::Opening | Status::Running(_) => "this node is starting".to_owned(),
        };
        ApiError::new(Code::NotReady, format!("{why}; nothing was written"))
    }
}
