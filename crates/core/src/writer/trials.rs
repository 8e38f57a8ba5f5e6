//! Lets small writes pass while long jobs take turns.
//!
//! After a long job, the other side is owed as much time, and may spend it on a long job of its
//! own. A small write should not wait for all that. Nothing says beforehand that a write is small,
//! so each is tried with a low limit on its rows. One that goes over keeps its place in the queue.

use std::time::Duration;

use super::{Job, Schedule, Stage, Write};

/// The row changes that a write may make when it is tried.
pub const TRIAL_ROWS: u64 = 1000;
/// A larger request is not tried.
const TRIAL_BYTES: usize = 64 << 10;
/// One side's lead, in seconds, that only a long job makes.
const UNEVEN: f64 = 0.1;

impl<W: Write> Schedule<W> {
    /// A write to try, or else the next job. It gives no long one unless `long_too`.
    pub(super) fn next(&mut self, long_too: bool) -> Option<Job<W>> {
        if let Some((write, bytes)) = self.to_try().and_then(|at| self.writes.remove(at)) {
            self.write_bytes -= bytes;
            return Some(Job::Trial(write));
        }
        if !long_too && self.is_uneven() { None } else { self.pop(long_too) }
    }

    /// Whether a batch that began now would have a job.
    pub fn has_next(&self) -> bool {
        self.has_job() || self.large.is_prepared() || self.to_try().is_some()
    }

    fn is_uneven(&self) -> bool {
        self.client_lead.abs() > UNEVEN
            || self.writes.front().is_some_and(|(write, _)| write.stage() == Stage::Heavy)
    }

    fn to_try(&self) -> Option<usize> {
        let has_time = self.trial_lead <= 0.0 || self.is_resting();
        let is_untried =
            |(write, bytes): &(W, usize)| write.stage() == Stage::Untried && *bytes <= TRIAL_BYTES;
        let may_try = self.is_uneven() && has_time && !self.is_offloaded();
        may_try.then(|| self.writes.iter().position(is_untried))?
    }

    /// Whether nothing else may run.
    fn is_resting(&self) -> bool {
        self.grace().is_some() && self.replication.is_empty()
    }

    /// Counts the time that a tried write took. Such writes get as much as all other jobs do.
    pub(super) fn charge_trial(&mut self, spent: Duration) {
        if self.is_resting() {
            self.grace = self.grace.saturating_sub(spent);
        } else {
            self.trial_lead += spent.as_secs_f64();
        }
        if self.client_lead < 0.0 {
            self.client_lead += spent.as_secs_f64();
        }
    }

    pub(super) fn credit_trials(&mut self, spent_on_others: Duration) {
        self.trial_lead = (self.trial_lead - spent_on_others.as_secs_f64()).max(-UNEVEN);
    }
}
