//! The writer's queues, and which job runs next.
//!
//! Clients' writes that are within their allowance share the writer equally with peers' writes.
//! Heavier clients get only spare time, since peers' writes are already committed and theirs are
//! not. Every node applies every write. So if the nodes are equally fast, this alone stops the
//! fleet from accepting more than it can apply.

use std::collections::VecDeque;
use std::time::Duration;

use super::clients::{Claim, Clients};
use super::crowd::Crowd;
use super::large::Large;
use super::pace::{Backlog, Pace};
use super::reserving::Reserving;
use super::{Job, LARGE_BYTES, Replication, SORTED_BYTES, Write};
use crate::control::{Control, Decree};
use crate::rows::EffectReader;

/// Clients' writes are refused past either of these. The last eighth is kept for light kinds.
pub(super) const MAX_WRITES: usize = 8192;
pub(super) const MAX_WRITE_BYTES: usize = 64 << 20;
/// About how fast one thread applies effects, by their [`weight`].
const BYTES_PER_MILLI: u32 = 4000;
/// A long row takes about as long as short ones of this many bytes, and of this part of its own.
const LONG_ROW: (usize, usize) = (64, 16);
/// So many of a transaction's rows stand for all.
const SAMPLED_ROWS: usize = 4;
/// A write that comes while gathered transactions are applied has to wait for all of them.
const LONGEST_TOGETHER: Duration = Duration::from_millis(25);
const LEAST_PATIENCE: Duration = Duration::from_millis(2);
/// The same for a [`Crowd`]: about as long as a quick sync takes.
const CROWD_PATIENCE: Duration = Duration::from_micros(500);
/// A batch stops taking jobs after this many times as long as the last sync took, within the bounds
/// below. A longer one spares syncs, but its pages outgrow the processor's cache.
const SYNC_TIMES: u32 = 3;
const LONGEST: (Duration, Duration) = (Duration::from_millis(12), Duration::from_millis(80));
/// Heavy writes go on for this long while replication waits, which is cheaper in larger lots.
const GATHER: Duration = Duration::from_millis(4);
/// In seconds: the lead at which a side gives way to the other, and the most that is held against it.
const LEAD: (f64, f64) = (0.001, 0.05);
/// While writes wait for the pace, the writer looks this often whether one has got a better claim.
const LOOK_EVERY: Duration = Duration::from_millis(2);

pub struct Schedule<W> {
    clients: Clients<W>,
    crowd: Crowd,
    /// Writes that go before every other job.
    first: VecDeque<W>,
    /// Writes that wait for [`release`](Self::release).
    held: Vec<W>,
    write_bytes: usize,
    /// The engine bounds these.
    pub(super) replication: VecDeque<Replication>,
    pub(super) large: Large,
    pub(super) reserving: Option<Reserving>,
    pace: Pace,
    pub(super) now: Duration,
    /// How much more of the writer's time, in seconds, clients have had than replication while
    /// both had a right to it.
    client_lead: f64,
    /// Whether the last job was a client's.
    was_client: bool,
    /// Since when replication has had jobs without a break.
    replication_since: Option<Duration>,
    /// Since when every batch has left jobs for the next.
    behind_since: Option<Duration>,
    /// See [`set_stride`](Self::set_stride).
    stride: Duration,
    /// How long the last batch's sync held the writer up, and how long they usually take.
    sync_time: Duration,
    usual_sync_time: Duration,
}

impl<W> Default for Schedule<W> {
    fn default() -> Self {
        Self {
            clients: Clients::default(),
            crowd: Crowd::default(),
            first: VecDeque::new(),
            held: Vec::new(),
            write_bytes: 0,
            replication: VecDeque::new(),
            large: Large::default(),
            reserving: None,
            pace: Pace::default(),
            now: Duration::ZERO,
            client_lead: 0.0,
            was_client: false,
            replication_since: None,
            behind_since: None,
            stride: Duration::ZERO,
            sync_time: Duration::ZERO,
            usual_sync_time: Duration::ZERO,
        }
    }
}

impl<W: Write> Schedule<W> {
    pub fn jobs(&self) -> usize {
        self.writes() + self.replication.len() + self.large.jobs()
    }

    fn writes(&self) -> usize {
        self.clients.len() + self.first.len()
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

    /// Whether no job could run but clients' writes that have yet to have a turn.
    pub fn has_only_new_writes(&self) -> bool {
        self.writes() == self.clients.len()
            && self.replication.is_empty()
            && !self.large.is_prepared()
    }

    /// Whether all jobs wait for a large transaction that is being prepared.
    pub fn is_idle(&self) -> bool {
        self.jobs() == self.large.jobs() && !self.large.is_prepared()
    }

    pub fn push_replication(&mut self, job: Replication) {
        match &mut self.reserving {
            Some(reserving) => self.replication.extend(reserving.admit(job)),
            None => self.replication.push_back(job),
        }
    }

    /// Gives the write back if too many are waiting.
    pub fn push_write(&mut self, write: W) -> Result<(), W> {
        let count = self.writes() + self.held.len();
        let eighths = if self.clients.is_heavy(&write) { 7 } else { 8 };
        let is_full = count >= MAX_WRITES / 8 * eighths
            || count > 0 && self.write_bytes + write.size() > MAX_WRITE_BYTES / 8 * eighths;
        if (is_full || self.clients.is_swamped_by(&write)) && !write.is_urgent() {
            return Err(write);
        }
        self.write_bytes += counted_bytes(&write);
        self.clients.push(write);
        Ok(())
    }

    /// Has a write that has had its turn already go before every other job.
    pub fn push_first(&mut self, write: W) {
        self.first.push_back(write);
    }

    pub fn has_first(&self) -> bool {
        !self.first.is_empty()
    }

    /// Keeps a write out of the order until [`release`](Self::release).
    pub fn hold(&mut self, write: W) {
        self.write_bytes += counted_bytes(&write);
        self.held.push(write);
    }

    /// Lets the writes that were held wait for their turns again.
    pub fn release(&mut self) {
        self.held.drain(..).for_each(|write| self.clients.push(write));
    }

    /// Has the oldest held write that `is_wanted` [go first](Self::push_first).
    pub fn release_first(&mut self, is_wanted: impl Fn(&W) -> bool) {
        let wanted = self.held.iter().enumerate().filter(|(_, write)| is_wanted(write));
        if let Some((at, write)) = wanted.min_by_key(|(_, write)| write.since()) {
            self.write_bytes -= counted_bytes(write);
            self.first.push_back(self.held.remove(at));
        }
    }

    /// Removes all writes, so that they can be refused.
    pub fn take_writes(&mut self) -> Vec<W> {
        self.write_bytes = 0;
        self.first.drain(..).chain(self.held.drain(..)).chain(self.clients.drain()).collect()
    }

    /// Takes the engine's word on how far the fleet is behind this node's writes.
    pub fn on_backlog(&mut self, now: Duration, backlog: Backlog) {
        self.advance(now);
        self.pace.on_backlog(backlog, self.usual_sync_time);
    }

    /// Whether a batch that began now would have a job.
    pub fn has_next(&mut self, now: Duration) -> bool {
        self.advance(now);
        let may_run = |(claim, _)| claim != Claim::Spare || self.pace.allows_more();
        !self.first.is_empty()
            || !self.replication.is_empty()
            || self.large.is_prepared()
            || self.next_client().is_some_and(may_run)
    }

    fn next_client(&self) -> Option<(Claim, usize)> {
        self.clients.next(self.now).filter(|_| self.reserving.is_none())
    }

    /// If jobs may be waiting although there is no next job: how soon to ask again.
    pub fn rest(&self) -> Option<Duration> {
        if let Some(reserving) = &self.reserving {
            return Some(reserving.time_left(self.now));
        }
        (self.clients.len() > 0).then(|| self.pace.wait().min(LOOK_EVERY))
    }

    pub(super) fn advance(&mut self, now: Duration) {
        self.now = self.now.max(now);
        self.pace.advance(self.now);
        if self.reserving.as_ref().is_some_and(|it| it.time_left(self.now).is_zero()) {
            self.end_reservation();
        }
    }

    /// When a batch that begins now stops taking jobs.
    pub(super) fn deadline(&mut self, now: Duration) -> Duration {
        self.advance(now);
        now + (self.sync_time * SYNC_TIMES).max(self.stride).clamp(LONGEST.0, LONGEST.1)
    }

    /// How long other work may hold up a write's reply. A writer that is behind gains by longer
    /// batches, so this grows with the time for which it has been.
    pub(super) fn patience(&self) -> Duration {
        let behind = self.behind_since.map_or(Duration::ZERO, |since| self.now - since);
        let least = if self.has_crowd(self.now) { CROWD_PATIENCE } else { LEAST_PATIENCE };
        least.max(self.stride).max(behind / 2)
    }

    /// Whether clients' writes come so quickly that batches should be short, and overlap their syncs.
    pub fn has_crowd(&self, now: Duration) -> bool {
        self.crowd.is_there(now)
    }

    /// Batches begin this far apart, so each may take as long.
    pub fn set_stride(&mut self, stride: Duration) {
        self.stride = stride;
    }

    /// A batch has taken its last job.
    pub(super) fn on_filled(&mut self) {
        let is_behind = self.has_next(self.now);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(self.now));
    }

    /// The writer has `waited` for a sync, or for others to catch up with syncs that take this `time`.
    pub(super) fn on_synced(&mut self, waited: Duration, time: Duration) {
        (self.sync_time, self.usual_sync_time) = (waited, (self.usual_sync_time * 15 + time) / 16);
    }

    /// A batch that took this `time` has been committed.
    pub(super) fn on_committed(&mut self, now: Duration, time: Duration) {
        self.clients.on_committed(now, time);
    }

    /// The next job, but a long one of replication's only if `long_too`.
    pub(super) fn next(&mut self, long_too: bool) -> Option<Job<W>> {
        if let Some(write) = self.first.pop_front() {
            self.clients.note_running(&write);
            return Some(Job::Write(write));
        }
        let next = self.next_client();
        if self.is_clients_turn(next.map(|(claim, _)| claim)) {
            let write = self.clients.pop(next?)?;
            self.write_bytes -= counted_bytes(&write);
            self.crowd.on_write(self.now);
            return Some(Job::Write(write));
        }
        let is_wanted = |job: &mut Replication| long_too || !job.is_long();
        let job = self.replication.pop_front_if(is_wanted)?;
        self.large.on_taken(1);
        Some(Job::Replication(job))
    }

    fn is_clients_turn(&mut self, claim: Option<Claim>) -> bool {
        let has_right = claim.is_some_and(|it| it != Claim::Spare);
        if !has_right || self.replication.is_empty() {
            self.client_lead = 0.0;
        }
        if self.replication.is_empty() {
            self.replication_since = None;
            return has_right || claim.is_some() && self.pace.allows_more();
        }
        let has_gathered = self.now >= *self.replication_since.get_or_insert(self.now) + GATHER;
        match has_right {
            true => self.client_lead <= if self.was_client { LEAD.0 } else { -LEAD.0 },
            false => claim.is_some() && self.was_client && !has_gathered && self.pace.allows_more(),
        }
    }

    /// Joins a peer's row changes with those that follow it, as far as there is time before
    /// `deadline`, and within the patience of a waiting write.
    pub(super) fn widen(
        &mut self,
        job: Job<W>,
        (now, deadline): (Duration, Duration),
        lanes: usize,
    ) -> Job<W> {
        let first = match job {
            Job::Replication(first) if self.large.most_companions() > 0 => first,
            job => return job,
        };
        let patience = if self.clients.len() > 0 { self.patience() } else { LONGEST_TOGETHER };
        let time = deadline.saturating_sub(now).min(patience).min(LONGEST_TOGETHER);
        // Lanes gain only on long lots, and a part of the work stays the writer's. But a transaction that is long
        // by itself may be large, and must be judged alone.
        let longest = (time * BYTES_PER_MILLI).as_millis() as usize;
        let most = longest * ((lanes + 3) / 2);
        let mut room = most;
        let mut fits = |job: &Replication| match job {
            Replication::Apply(txn) if txn.control().is_none() => {
                let weight = Some(weight(txn.rows())).filter(|it| *it <= longest);
                weight.and_then(|it| room.checked_sub(it)).map(|left| room = left).is_some()
            }
            _ => false,
        };
        let companions = self.replication.iter().take(self.large.most_companions());
        let count = [&first].into_iter().chain(companions).take_while(|it| fits(it)).count();
        if count < 2 || most - room < SORTED_BYTES {
            return Job::Replication(first);
        }
        self.large.on_taken(count - 1);
        let txn = |job| if let Replication::Apply(txn) = job { Some(txn) } else { None };
        let jobs = [first].into_iter().chain(self.replication.drain(..count - 1));
        Job::Together(jobs.filter_map(txn).collect())
    }

    /// Counts what the job that has just ended cost.
    pub(super) fn charge(&mut self, now: Duration, was_client: bool, cost: Duration) {
        self.queue_slice();
        if was_client {
            self.clients.charge(self.now, cost, self.pace.share());
            self.pace.charge(cost);
        }
        self.advance(now);
        let lead = self.client_lead + if was_client { 1.0 } else { -1.0 } * cost.as_secs_f64();
        (self.client_lead, self.was_client) = (lead.clamp(-LEAD.1, LEAD.1), was_client);
    }
}

/// The bytes of short rows that take about as long to apply as these effects do.
fn weight(rows: &[u8]) -> usize {
    if !(SORTED_BYTES..LARGE_BYTES).contains(&rows.len()) {
        return rows.len();
    }
    let (mut effects, mut shortest) = (EffectReader::new(rows), rows.len());
    for _ in 0..SAMPLED_ROWS {
        match effects.read_with_body() {
            Ok(Some((_, bytes))) => shortest = shortest.min(bytes.len()),
            Ok(None) => break,
            Err(_) => return rows.len(),
        }
    }
    rows.len().min(rows.len() / shortest * LONG_ROW.0 + rows.len() / LONG_ROW.1)
}

/// One write of any size is taken if it is alone, and must then leave room for small ones.
fn counted_bytes(write: &impl Write) -> usize {
    write.size().min(MAX_WRITE_BYTES / 8 * 7)
}
