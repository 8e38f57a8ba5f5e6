//! Work that waits for the writer.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Weak, mpsc};
use std::time::{Duration, Instant};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::OriginId;
use meshrow_core::token::Token;
use meshrow_core::writer::{self, Schedule};
use meshrow_model::{ApiError, Code};
use meshrow_schema::lexer::without_literals;
use meshrow_store::{Evaluation, Request, Statements};
use tokio::sync::oneshot;

use crate::client::aside::{Aside, Loan};
use crate::client::barricade::Barricades;
use crate::client::replies::Key;
use crate::large::own::Own;
use crate::stranded::Replay;
use crate::writer::command::{Ask, Command, RefuseWaitingWrites};
use crate::writer::gathering::Gathering;
use crate::{Error, Written};

/// How much of a statement tells its kind.
const KIND_BYTES: usize = 200;

/// The time, as the schedule counts it.
pub fn now() -> Duration {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed()
}

pub type Reply = oneshot::Sender<Result<Written, ApiError>>;

pub enum Work {
    /// With the longest that it may run. Its client keeps a clone, so that the thread that
    /// allocated it frees it.
    Client(Arc<Request>, Duration),
    /// The same, once it is known to be too slow for the writer.
    Slow(Arc<Request>, Duration),
    /// The same, once it is known that it cannot pass another slow write.
    Long(Arc<Request>, Duration),
    Aside(Aside),
    Replay(Replay),
    /// An undo, which is sent the place of the slow write once that is free.
    Undo(mpsc::Sender<(Loan, Own)>),
}

impl Work {
    /// Present if it has yet to run, with the longest that it may.
    pub fn request(&self) -> Option<(&Request, Duration)> {
        match self {
            Self::Client(request, limit)
            | Self::Slow(request, limit)
            | Self::Long(request, limit) => Some((request, *limit)),
            Self::Aside(_) | Self::Replay(_) | Self::Undo(_) => None,
        }
    }

    /// Present if its client sent them all at once, and they have yet to run.
    pub fn statements(&self) -> Option<&Statements> {
        if let (Request::Statements(it), _) = self.request()? { Some(it) } else { None }
    }

    /// Present if its client may withdraw it while it waits.
    pub fn is_taken(&self) -> Option<&AtomicBool> {
        if let (Request::Script(it), _) = self.request()? { Some(&it.is_taken) } else { None }
    }

    /// Whether it waits for the place of the slow write, which goes in order of arrival.
    fn awaits_place(&self) -> bool {
        matches!(self, Self::Slow(..)) || !self.may_pass()
    }

    /// Whether it may be tried while a slow write runs. An empty request asks when those have ended.
    pub fn may_pass(&self) -> bool {
        match self {
            Self::Client(request, _) | Self::Slow(request, _) => request.sql().next().is_some(),
            Self::Aside(aside) => aside.is_second(),
            Self::Long(..) | Self::Replay(_) | Self::Undo(_) => false,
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
    /// It is answered once the writes before it have committed, and is not run. So no slow write holds it up.
    pub only_queues: bool,
    pub source: meshrow_history::Source,
    /// It goes up when the write's turn comes.
    pub barricade: Option<Arc<crate::client::barricade::State>>,
    /// What its own thread has found that it does, until its first turn.
    pub evaluation: Option<Box<Evaluation>>,
}

/// A client's transaction.
pub struct Write {
    pub work: Work,
    pub terms: Terms,
    pub reply: Reply,
    /// When it came.
    pub since: Duration,
    pub size: usize,
    pub kind: u64,
}

impl Write {
    pub fn new(work: Work, terms: Terms, reply: Reply) -> Self {
        let (size, kind) = work.request().map_or((0, 0), |(it, _)| (it.size(), kind_of(it)));
        let size = size + terms.evaluation.as_ref().map_or(0, |it| it.size());
        Self { work, terms, reply, since: now(), size, kind }
    }
}

/// Writes are of one kind if they have one caller, begin with the same SQL, literals aside, and are
/// of about the same size.
fn kind_of(request: &Request) -> u64 {
    let mix = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
    let first = without_literals(request.sql().next().unwrap_or_default()).take(KIND_BYTES);
    let size = request.size().max(256).ilog2() as u8 / 2;
    first.chain([size]).chain(request.caller().name().bytes()).fold(0xcbf2_9ce4_8422_2325, mix)
}

impl writer::Write for Write {
    fn size(&self) -> usize {
        self.size
    }

    fn since(&self) -> Duration {
        self.since
    }

    fn kind(&self) -> u64 {
        self.kind
    }

    fn timeout(&self) -> Duration {
        self.work.request().map_or(Duration::MAX, |(_, limit)| limit)
    }

    fn is_urgent(&self) -> bool {
        self.work.request().is_some_and(|(it, _)| it.caller().is_urgent())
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
    pub commands: VecDeque<Command>,
    /// What writes get while the writer waits for room on the disk.
    suspended: Option<ApiError>,
    /// The node is stopping, so the writer serves only its engine.
    has_ended_writes: bool,
    /// Dropped when no client's write is waiting or running any more.
    last_writes: Option<oneshot::Sender<()>>,
    pub schedule: Schedule<Write>,
    /// The slow write that runs on another thread, and the second that may run beside it.
    pub aside: Option<Write>,
    pub second: Option<Write>,
    /// What the writes that run on [views](crate::client::view) have seen, until they have committed.
    pub views: Vec<Weak<FleetState>>,
    pub barricades: Barricades,
    pub gathering: Gathering,
}

impl Queue {
    /// Keeps a write that runs on another thread, or else one that waits for that to end.
    pub fn keep(&mut self, write: Write) {
        match (&self.status, &write.work) {
            (Status::Running(_), Work::Aside(it)) if it.is_second() => self.second = Some(write),
            (Status::Running(_), Work::Aside(_)) => self.aside = Some(write),
            (Status::Running(_), _) => self.schedule.hold(write),
            _ => _ = write.reply.send(Err(self.refusal())),
        }
    }

    /// If a slow write is over, makes it the next job, and the oldest that waits for its place the job after.
    pub fn look_at_aside(&mut self) {
        if self.schedule.has_first() {
            // The first could not pass a second that is over, and must have its batch to itself.
            return;
        }
        let is_over = |write: &mut Write| {
            write.reply.is_closed() || matches!(&write.work, Work::Aside(it) if it.is_over())
        };
        let second = self.second.take_if(|it| !self.schedule.is_reserving() && is_over(it));
        if let Some(write) = second.or_else(|| self.aside.take_if(is_over)) {
            // The first does not pass the second, so that starts again.
            if let Some(second) = self.second.take()
                && let Work::Aside(aside) = &second.work
                && let Some(work) = aside.again(Work::Slow)
            {
                work.is_taken().inspect(|it| it.store(false, SeqCst));
                self.schedule.hold(Write { work, ..second });
            }
            self.schedule.push_first(write);
            self.schedule.release_first(|write| write.work.awaits_place());
            self.schedule.release();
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
        let error = "too many writes are waiting for this node or its peers; nothing was written";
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
            self.commands.push_front(RefuseWaitingWrites.unanswered());
        }
        ended
    }

    /// No batch may be open, unless the disk is being stopped.
    pub(super) fn refuse_all(&mut self, refusal: &ApiError) {
        let writes = self
            .aside
            .take()
            .into_iter()
            .chain(self.second.take())
            .chain(self.schedule.take_writes());
        writes.for_each(|write| drop(write.reply.send(Err(refusal.clone()))));
        self.last_writes = None;
    }

    /// Stops taking work, and refuses all that is waiting.
    pub fn close(&mut self, status: Status) {
        if !matches!(self.status, Status::Stopping) {
            self.status = status;
        }
        self.refuse_all(&self.refusal());
        self.commands.clear();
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
