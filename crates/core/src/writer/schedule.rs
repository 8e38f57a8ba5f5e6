//! Jobs that wait for the writer, and whose turn it is. Clients and replication get equal time.

use std::collections::VecDeque;
use std::time::Duration;

use super::large::Large;
use super::{Job, Replication, SORTED_BYTES, Stage, Write};
use crate::control::{Control, Decree};

/// Clients' writes are refused past any of these.
pub(super) const MAX_WRITES: usize = 8192;
pub(super) const MAX_WRITE_BYTES: usize = 64 << 20;
const MAX_WAIT: Duration = Duration::from_secs(10);
/// A write that takes this long leaves more of peers' work than the engine hands over at once.
const LONG_WRITE: Duration = Duration::from_millis(500);
/// After one, clients wait until replication has left the writer idle for this part of its time.
const GRACE_DIVISOR: u32 = 8;
/// About how fast effects are applied.
const BYTES_PER_MILLI: u32 = 4000;
/// A write that comes while gathered transactions are applied has to wait for all of them.
const LONGEST_TOGETHER: Duration = Duration::from_millis(25);
const LEAST_PATIENCE: Duration = Duration::from_millis(2);
/// A batch stops taking jobs after this many times as long as the last sync took, within the bounds
/// below. A longer one spares syncs, but its pages outgrow the processor's cache.
const SYNC_TIMES: u32 = 3;
const LONGEST: (Duration, Duration) = (Duration::from_millis(12), Duration::from_millis(80));

pub struct Schedule<W> {
    /// Each with the bytes that it counts for.
    pub(super) writes: VecDeque<(W, usize)>,
    pub(super) write_bytes: usize,
    /// Writes that wait for [`release`](Self::release), oldest first.
    held: Vec<(W, usize)>,
    /// The engine bounds these.
    pub(super) replication: VecDeque<Replication>,
    pub(super) large: Large,
    /// How much more of the writer's time, in seconds, clients have had than replication while
    /// both had work.
    pub(super) client_lead: f64,
    /// The same, for writes that were tried out of turn against all other jobs.
    pub(super) trial_lead: f64,
    /// How much longer the writer may idle before replication counts as having caught up.
    pub(super) grace: Duration,
    /// How long the last batch's sync took.
    pub(super) sync_time: Duration,
}

impl<W> Default for Schedule<W> {
    fn default() -> Self {
        let (writes, held, replication, grace) = Default::default();
        let (client_lead, trial_lead, sync_time) = (0.0, 0.0, Duration::ZERO);
        Self {
            writes,
            write_bytes: 0,
            held,
            replication,
            large: Large::default(),
            client_lead,
            trial_lead,
            grace,
            sync_time,
        }
    }
}

/// How long other work may hold up a write's reply from `now` on. A writer that is behind gains by
/// longer batches, so this grows with the wait so far.
pub(super) fn patience(write: &impl Write, now: Duration) -> Duration {
    LEAST_PATIENCE.max(now.saturating_sub(write.since()) / 2)
}

impl<W: Write> Schedule<W> {
    pub fn jobs(&self) -> usize {
        self.writes.len() + self.replication.len() + self.large.jobs()
    }

    /// Whether a job waits that anyone would miss. Reports and seals only let tombstones go sooner.
    pub fn has_pressing_job(&self) -> bool {
        let is_pressing = |job: &Replication| {
            let control = match job {
                Replication::Apply(txn) => txn.control(),
                Replication::Author(control) => Some(control),
            };
            !matches!(
                control,
                Some(Control::Report(_) | Control::Decree { decree: Decree::Seal(_), .. })
            )
        };
        self.jobs() > self.replication.len() || self.replication.iter().any(is_pressing)
    }

    /// Whether all jobs wait for a large transaction that is being prepared.
    pub fn is_idle(&self) -> bool {
        self.jobs() == self.large.jobs() && !self.large.is_prepared()
    }

    pub fn push_replication(&mut self, job: Replication) {
        self.replication.push_back(job);
    }

    /// Gives the write back if too many are waiting.
    pub fn push_write(&mut self, write: W) -> Result<(), W> {
        let bytes = write.size();
        let count = self.writes.len() + self.held.len();
        let is_full =
            count >= MAX_WRITES || count > 0 && self.write_bytes + bytes > MAX_WRITE_BYTES;
        // An offloaded write is running, so its age says nothing about the wait.
        let oldest = self.writes.get(usize::from(self.is_offloaded()));
        let waited = oldest.map(|(oldest, _)| write.since().saturating_sub(oldest.since()));
        if is_full || waited > Some(MAX_WAIT) {
            return Err(write);
        }
        self.write_bytes += bytes;
        self.writes.push_back((write, bytes));
        Ok(())
    }

    /// Gives a write that is not done its place again.
    pub fn put_back(&mut self, write: W) {
        let at = match write.stage() {
            Stage::Offloaded { .. } => 0,
            _ => self.writes.iter().take_while(|(it, _)| it.since() <= write.since()).count(),
        };
        self.writes.insert(at, (write, 0));
    }

    /// The write whose turn is next.
    pub fn first_write(&mut self) -> Option<&mut W> {
        self.writes.front_mut().map(|(write, _)| write)
    }

    /// Keeps a write out of the order until [`release`](Self::release).
    pub fn hold(&mut self, write: W) {
        let bytes = write.size();
        self.write_bytes += bytes;
        self.held.push((write, bytes));
    }

    /// Gives the writes that were held the next turns.
    pub fn release(&mut self) {
        let at = usize::from(self.is_offloaded());
        for write in self.held.drain(..).rev() {
            self.writes.insert(at, write);
        }
    }

    /// Removes all writes, so that they can be refused.
    pub fn take_writes(&mut self) -> impl Iterator<Item = W> {
        self.release();
        self.write_bytes = 0;
        self.writes.drain(..).map(|(write, _)| write)
    }

    /// How long clients still wait if no replication comes.
    pub fn grace(&self) -> Option<Duration> {
        Some(self.grace).filter(|grace| !grace.is_zero() && self.client_lead > 0.0)
    }

    /// Counts time in which the writer had nothing to do.
    pub fn idled(&mut self, time: Duration) {
        self.grace = self.grace.saturating_sub(time);
    }

    pub(super) fn is_offloaded(&self) -> bool {
        self.writes.front().is_some_and(|(it, _)| matches!(it.stage(), Stage::Offloaded { .. }))
    }

    /// Whether [`pop`](Self::pop) has a job to give.
    pub(super) fn has_job(&self) -> bool {
        !self.replication.is_empty() || self.has_write() && self.grace().is_none()
    }

    /// Whether the first write is there and can be done.
    fn has_write(&self) -> bool {
        self.writes.front().is_some_and(|(it, _)| it.stage() != Stage::Offloaded { is_over: false })
    }

    /// When a batch that begins now stops taking jobs.
    pub(super) fn deadline(&self, now: Duration) -> Duration {
        now + (self.sync_time * SYNC_TIMES).clamp(LONGEST.0, LONGEST.1)
    }

    /// The next job of the side that has had less time, but a long one of replication's only if
    /// `long_too`.
    pub(super) fn pop(&mut self, long_too: bool) -> Option<Job<W>> {
        if self.grace().is_none() {
            self.grace = Duration::ZERO;
            if self.replication.is_empty() {
                self.client_lead = self.client_lead.min(0.0);
            }
            if !self.has_write() {
                self.client_lead = self.client_lead.max(0.0);
            } else if self.client_lead <= 0.0 {
                let (write, bytes) = self.writes.pop_front()?;
                self.write_bytes -= bytes;
                return Some(Job::Write(write));
            }
        }
        let is_wanted = |job: &mut Replication| long_too || !job.is_long();
        self.replication.pop_front_if(is_wanted).map(Job::Replication)
    }

    /// Joins a peer's row changes with those that follow it, as far as there is time before
    /// `deadline`, and within the patience of a waiting write.
    pub(super) fn widen(&mut self, job: Job<W>, now: Duration, deadline: Duration) -> Job<W> {
        let first = match job {
            // Behind a large transaction too many would turn out not to be ready.
            Job::Replication(first) if !self.large.is_under_way() => first,
            job => return job,
        };
        let patience = self.writes.front().map_or(LONGEST_TOGETHER, |it| patience(&it.0, now));
        let time = deadline.saturating_sub(now).min(patience).min(LONGEST_TOGETHER);
        let most = (time * BYTES_PER_MILLI).as_millis() as usize;
        let mut room = most;
        let mut fits = |job: &Replication| match job {
            Replication::Apply(txn) if txn.control().is_none() => {
                room.checked_sub(txn.rows().len()).map(|left| room = left).is_some()
            }
            _ => false,
        };
        let count = [&first].into_iter().chain(&self.replication).take_while(|it| fits(it)).count();
        if count < 2 || most - room < SORTED_BYTES {
            return Job::Replication(first);
        }
        let txn = |job| if let Replication::Apply(txn) = job { Some(txn) } else { None };
        let jobs = [first].into_iter().chain(self.replication.drain(..count - 1));
        Job::Together(jobs.filter_map(txn).collect())
    }

    /// Counts the time that a job took in its turn.
    pub(super) fn charge(&mut self, was_client: bool, spent: Duration) {
        self.credit_trials(spent);
        self.client_lead += if was_client { 1.0 } else { -1.0 } * spent.as_secs_f64();
        if was_client && spent >= LONG_WRITE && !self.replication.is_empty() {
            self.grace = spent / GRACE_DIVISOR;
        }
    }
}
