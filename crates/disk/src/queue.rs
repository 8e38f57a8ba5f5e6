//! Work that waits for the writer, and whose turn it is.

mod brief;

use std::collections::VecDeque;
use std::iter::once;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::control::Control;
use meshrow_core::ids::OriginId;
use meshrow_core::token::Token;
use meshrow_core::txn::Txn;
use meshrow_store::Request;
use tokio::sync::oneshot;

pub use self::brief::BRIEF_ROWS;
use crate::aside::Aside;
use crate::fence::Tables;
use crate::replies::Key;
use crate::stranded::Replay;
use crate::writer::Writer;
use crate::{Error, Written};

/// Clients' writes are refused past any of these.
const MAX_WRITES: usize = 8192;
const MAX_WRITE_BYTES: usize = 64 << 20;
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A write that takes this long leaves more of peers' work than the engine hands over at once.
const LONG_WRITE: Duration = Duration::from_millis(500);
/// After one, clients wait until replication has left the writer idle for this part of its time.
const GRACE_DIVISOR: u32 = 8;
/// Effects of this size take a few milliseconds, or ten at the worst.
const LONG_BYTES: usize = 16 << 10;
/// About how fast effects are applied.
const BYTES_PER_MILLI: u32 = 4000;
/// A write that comes while gathered transactions are applied has to wait for all of them.
const LONGEST_TOGETHER: Duration = Duration::from_millis(25);
const LEAST_PATIENCE: Duration = Duration::from_millis(2);

pub type Reply = oneshot::Sender<Result<Written, ApiError>>;

/// Work for the writer between batches. An error is a failure of the disk.
pub type Task = Box<dyn FnOnce(&mut Writer) -> Result<(), Error> + Send>;

pub enum Work {
    /// With the longest that it may run. Its client keeps a clone, so that the thread that
    /// allocated it frees it.
    Client(Arc<Request>, Duration),
    /// The same, once it has been tried and was not brief.
    Heavy(Arc<Request>, Duration),
    Aside(Aside),
    Replay(Replay),
}

impl Work {
    fn size(&self) -> usize {
        match self {
            Self::Client(request, _) | Self::Heavy(request, _) => request.size(),
            Self::Aside(_) | Self::Replay(_) => 0,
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
}

/// A client's transaction.
pub struct Write {
    pub work: Work,
    pub terms: Terms,
    pub reply: Reply,
    /// When it came.
    pub since: Instant,
}

impl Write {
    /// How long other work may hold up its reply from `now` on. A writer that is behind gains by
    /// longer batches, so this grows with the wait so far.
    pub fn patience(&self, now: Instant) -> Duration {
        LEAST_PATIENCE.max(now.saturating_duration_since(self.since) / 2)
    }
}

pub enum Job {
    Write(Write),
    /// A write to try out of its turn.
    Brief(Write),
    Apply(Txn),
    /// Peers' row changes that [`Queue::widen`] has gathered.
    Together(Vec<Txn>),
    Author(Control),
}

impl Job {
    /// Whether it is a peer's, and may take many times as long as a commit.
    fn is_long(&self) -> bool {
        let is_schema = |control: Option<&Control>| matches!(control, Some(Control::Decree { decree, .. }) if decree.schema_change().is_some());
        match self {
            Self::Apply(txn) => txn.rows().len() > LONG_BYTES || is_schema(txn.control()),
            Self::Author(control) => is_schema(Some(control)),
            Self::Write(_) | Self::Brief(_) | Self::Together(_) => false,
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
    writes: VecDeque<(Write, usize)>,
    write_bytes: usize,
    /// The tables of each [`Fence`](crate::fence::Fence) that is up.
    pub fences: Vec<Arc<Tables>>,
    /// The writes that wait for those, oldest first.
    fenced: Vec<(Write, usize)>,
    /// The engine bounds these.
    replication: VecDeque<Job>,
    /// How much more of the writer's time, in seconds, clients have had than replication while
    /// both had work.
    client_lead: f64,
    /// The same, for writes that were tried out of turn against all other jobs.
    brief_lead: f64,
    /// How much longer the writer may idle before replication counts as having caught up.
    grace: Duration,
    /// When the writer began its first batch since it last idled.
    behind_since: Option<Instant>,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.writes.len() + self.replication.len()
    }

    /// Whether [`pop_if`](Self::pop_if) has a job to give.
    fn has_job(&self) -> bool {
        !self.replication.is_empty() || self.has_write() && self.grace().is_none()
    }

    /// Whether the first write is there and can be done. None may pass one that is running aside.
    fn has_write(&self) -> bool {
        self.writes.front().is_some_and(|(write, ..)| match &write.work {
            Work::Aside(aside) => aside.is_over() || write.reply.is_closed(),
            _ => true,
        })
    }

    /// The first write, if it has been set aside.
    pub fn aside(&mut self) -> Option<&mut Aside> {
        match &mut self.writes.front_mut()?.0.work {
            Work::Aside(aside) => Some(aside),
            _ => None,
        }
    }

    /// Makes a write the first again.
    pub fn put_back(&mut self, write: Write) {
        if matches!(self.status, Status::Running(_)) {
            self.writes.push_front((write, 0));
        } else {
            let _ = write.reply.send(Err(self.refusal()));
        }
    }

    /// Keeps a write until a fence is lifted.
    pub fn hold(&mut self, write: Write) {
        let bytes = write.work.size();
        self.write_bytes += bytes;
        self.fenced.push((write, bytes));
    }

    /// Gives the writes that were held the next turns.
    pub fn release(&mut self) {
        let at = usize::from(self.aside().is_some());
        for write in self.fenced.drain(..).rev() {
            self.writes.insert(at, write);
        }
    }

    /// How long clients still wait if no replication comes.
    pub fn grace(&self) -> Option<Duration> {
        Some(self.grace).filter(|grace| !grace.is_zero() && self.client_lead > 0.0)
    }

    /// Counts time in which the writer had nothing to do.
    pub fn idled(&mut self, time: Duration) {
        (self.grace, self.behind_since) = (self.grace.saturating_sub(time), None);
    }

    pub fn is_running(&self, origin: OriginId) -> bool {
        matches!(self.status, Status::Running(running) if running == origin)
    }

    pub fn push_replication(&mut self, job: Job) {
        self.replication.push_back(job);
    }

    pub fn push_write(&mut self, write: Write) -> Result<(), ApiError> {
        if !matches!(self.status, Status::Running(_)) {
            return Err(self.refusal());
        }
        self.suspended.clone().map_or(Ok(()), Err)?;
        let bytes = write.work.size();
        let full = self.writes.front().or(self.fenced.first()).is_some_and(|(oldest, _)| {
            self.writes.len() + self.fenced.len() >= MAX_WRITES
                || self.write_bytes + bytes > MAX_WRITE_BYTES
                || !self.writes.is_empty()
                    && write.since.saturating_duration_since(oldest.since) > MAX_WAIT
        });
        if full {
            let error = "too many writes are waiting on this node; nothing was written";
            return Err(ApiError::new(Code::Overloaded, error));
        }
        self.write_bytes += bytes;
        self.writes.push_back((write, bytes));
        Ok(())
    }

    /// Refuses waiting and new writes with `refusal`, or takes them again. Says whether that is a change.
    pub fn suspend(&mut self, refusal: Option<ApiError>) -> bool {
        if let Some(refusal) = &refusal {
            self.release();
            self.writes
                .drain(..)
                .for_each(|(write, _)| drop(write.reply.send(Err(refusal.clone()))));
            self.write_bytes = 0;
        }
        std::mem::replace(&mut self.suspended, refusal).is_some() != self.suspended.is_some()
    }

    /// For how long the writer has gone from batch to batch without idling.
    pub fn behind_for(&mut self, now: Instant) -> Duration {
        now - *self.behind_since.get_or_insert(now)
    }

    #[cfg(test)]
    fn pop(&mut self) -> Option<Job> {
        self.pop_if(true)
    }

    /// The next job of the side that has had less time, but a long one of replication's only if
    /// `long_too`.
    fn pop_if(&mut self, long_too: bool) -> Option<Job> {
        let is_wanted = |job: &mut Job| long_too || !job.is_long();
        if self.grace().is_some() {
            return self.replication.pop_front_if(is_wanted);
        }
        self.grace = Duration::ZERO;
        if self.replication.is_empty() {
            self.client_lead = self.client_lead.min(0.0);
        }
        let has_write = self.has_write();
        if !has_write {
            self.client_lead = self.client_lead.max(0.0);
        }
        if !has_write || self.client_lead > 0.0 {
            return self.replication.pop_front_if(is_wanted);
        }
        let (write, bytes) = self.writes.pop_front()?;
        self.write_bytes -= bytes;
        Some(Job::Write(write))
    }

    /// Joins a peer's row changes with those that follow it, as far as there is time before
    /// `deadline`, and within the patience of a waiting write.
    pub fn widen(&mut self, job: Job, now: Instant, deadline: Instant) -> Job {
        let patience = self.writes.front().map_or(LONGEST_TOGETHER, |it| it.0.patience(now));
        let time = deadline.saturating_duration_since(now).min(patience).min(LONGEST_TOGETHER);
        let most = (time * BYTES_PER_MILLI).as_millis() as usize;
        let mut room = most;
        let mut fits = |job: &Job| match job {
            Job::Apply(txn) if txn.control().is_none() => {
                room.checked_sub(txn.rows().len()).map(|left| room = left).is_some()
            }
            _ => false,
        };
        let count = once(&job).chain(&self.replication).take_while(|job| fits(job)).count();
        if count < 2 || most - room < meshrow_store::SORTED_BYTES {
            return job;
        }
        let txn = |job| if let Job::Apply(txn) = job { Some(txn) } else { None };
        Job::Together(
            once(job).chain(self.replication.drain(..count - 1)).filter_map(txn).collect(),
        )
    }

    /// Counts the time that the last job took.
    pub fn charge(&mut self, was_client: bool, spent: Duration) {
        self.credit_brief(spent);
        self.client_lead += if was_client { 1.0 } else { -1.0 } * spent.as_secs_f64();
        if was_client && spent >= LONG_WRITE && !self.replication.is_empty() {
            self.grace = spent / GRACE_DIVISOR;
        }
    }

    /// Stops taking work, and refuses all that is waiting.
    pub fn close(&mut self, status: Status) {
        if !matches!(self.status, Status::Stopping) {
            self.status = status;
        }
        let refusal = self.refusal();
        self.release();
        for (write, ..) in self.writes.drain(..) {
            let _ = write.reply.send(Err(refusal.clone()));
        }
        self.replication.clear();
        self.tasks.clear();
        self.suspended = None;
        (self.write_bytes, self.client_lead) = (0, 0.0);
    }

    pub fn refusal(&self) -> ApiError {
        let why = match &self.status {
            Status::Failed(reason) => format!("this node's disk takes no writes ({reason})"),
            Status::Stopping => "this node is stopping".to_owned(),
            Status::Opening | Status::Running(_) => "this node is starting".to_owned(),
        };
        ApiError::new(Code::NotReady, format!("{why}; nothing was written"))
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::ids::TxnId;

    use super::*;

    pub fn running() -> Queue {
        Queue { status: Status::Running(OriginId(1)), ..Queue::default() }
    }

    pub fn write(sql: &str) -> Write {
        Write {
            work: Work::Client(Request::Statements(vec![sql.into()]).into(), Duration::MAX),
            terms: Terms::default(),
            reply: oneshot::channel().0,
            since: Instant::now(),
        }
    }

    #[test]
    fn busy_sides_get_equal_time_however_long_their_jobs() {
        for (client_ms, peer_ms) in [(500, 1), (1, 500), (3, 3)] {
            let (mut queue, mut spent) = (running(), [0_u64; 2]);
            for version in 1..=8000 {
                let id = TxnId { origin: OriginId(2), version };
                queue.push_replication(Job::Apply(Txn::of_rows(id, 1, vec![], "".into())));
                queue.push_write(write("")).unwrap();
            }
            while spent[0] + spent[1] < 10_000 {
                let client = matches!(queue.pop().unwrap(), Job::Write(_));
                let cost = if client { client_ms } else { peer_ms };
                spent[usize::from(client)] += cost;
                queue.charge(client, Duration::from_millis(cost));
                assert!(spent[0].abs_diff(spent[1]) <= 501, "{spent:?}");
            }
        }
    }

    #[test]
    fn after_a_long_write_replication_keeps_its_turn_across_the_engine_s_pauses() {
        let (mut queue, second) = (running(), Duration::from_secs(1));
        let id = TxnId { origin: OriginId(2), version: 1 };
        let peers = || Job::Apply(Txn::of_rows(id, 1, vec![], "".into()));
        (0..2).for_each(|_| queue.push_write(write("")).unwrap());
        assert!(matches!(queue.pop(), Some(Job::Write(_))));
        queue.push_replication(peers());
        queue.charge(true, 30 * second);
        // The engine hands over more only when it hears of a commit.
        for _ in 0..10 {
            assert!(matches!(queue.pop(), Some(Job::Apply(_))));
            queue.charge(false, second);
            assert!(queue.pop().is_none() && !queue.has_job());
            queue.idled(second / 10);
            queue.push_replication(peers());
        }
        queue.pop();
        queue.idled(queue.grace().unwrap());
        assert!(queue.has_job() && matches!(queue.pop(), Some(Job::Write(_))));
    }

    #[test]
    fn writes_past_the_bounds_are_refused_but_one_large_write_is_not() {
        let mut queue = running();
        queue.push_write(write(&" ".repeat(2 * MAX_WRITE_BYTES))).unwrap();
        assert_eq!(queue.push_write(write("")).unwrap_err().code, Code::Overloaded);
        queue.pop();
        (0..MAX_WRITES).for_each(|_| queue.push_write(write("")).unwrap());
        assert_eq!(queue.push_write(write("")).unwrap_err().code, Code::Overloaded);
    }
}
