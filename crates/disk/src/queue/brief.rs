//! Lets small writes pass while long jobs take turns.
//!
//! After a long job, the other side is owed as much time, and may spend it on a long job of its
//! own. A small write should not wait for all that. Nothing says beforehand that a write is small,
//! so each is tried with a low limit on its rows. One that goes over keeps its place in the queue.

use std::time::Duration;

use super::{Job, Queue, Status, Work, Write};

/// The row changes that a write may make when it is tried.
pub const BRIEF_ROWS: u64 = 1000;
/// A larger request is not tried.
const BRIEF_BYTES: usize = 64 << 10;
/// One side's lead, in seconds, that only a long job makes.
const UNEVEN: f64 = 0.1;

impl Queue {
    /// A write to try, or else the next job. It gives no long one unless `long_too`.
    pub fn next(&mut self, long_too: bool) -> Option<Job> {
        if let Some((write, bytes)) = self.to_try().and_then(|at| self.writes.remove(at)) {
            self.write_bytes -= bytes;
            return Some(Job::Brief(write));
        }
        if !long_too && self.is_uneven() { None } else { self.pop_if(long_too) }
    }

    /// Whether [`next`](Self::next) has a job to give.
    pub fn has_next(&self) -> bool {
        self.has_job() || self.to_try().is_some()
    }

    fn is_uneven(&self) -> bool {
        let first = self.writes.front().map(|(write, _)| &write.work);
        self.client_lead.abs() > UNEVEN || matches!(first, Some(Work::Heavy(..)))
    }

    fn to_try(&self) -> Option<usize> {
        let is_held = matches!(self.writes.front()?.0.work, Work::Aside(_));
        let has_time = self.brief_lead <= 0.0 || self.is_resting();
        let is_untried = |(write, bytes): &(Write, usize)| {
            matches!(write.work, Work::Client(..)) && *bytes <= BRIEF_BYTES
        };
        let may_try = self.is_uneven() && has_time && !is_held;
        may_try.then(|| self.writes.iter().position(is_untried))?
    }

    /// Whether nothing else may run.
    fn is_resting(&self) -> bool {
        self.grace().is_some() && self.replication.is_empty()
    }

    /// Gives a write that went over the limit its place again.
    pub fn put_back_heavy(&mut self, write: Write) {
        if !matches!(self.status, Status::Running(_)) {
            return self.put_back(write);
        }
        let at = self.writes.iter().take_while(|(other, _)| other.since <= write.since).count();
        self.writes.insert(at, (write, 0));
    }

    /// Counts the time that a tried write took. Such writes get as much as all other jobs do.
    pub fn charge_brief(&mut self, spent: Duration) {
        if self.is_resting() {
            self.grace = self.grace.saturating_sub(spent);
        } else {
            self.brief_lead += spent.as_secs_f64();
        }
        if self.client_lead < 0.0 {
            self.client_lead += spent.as_secs_f64();
        }
    }

    pub(super) fn credit_brief(&mut self, spent_on_others: Duration) {
        self.brief_lead = (self.brief_lead - spent_on_others.as_secs_f64()).max(-UNEVEN);
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::ids::{OriginId, TxnId};
    use meshrow_core::txn::Txn;

    use super::super::tests::{running, write};
    use super::*;

    #[test]
    fn after_a_long_write_small_ones_and_replication_share_the_time() {
        let (mut queue, step) = (running(), Duration::from_millis(1));
        let id = TxnId { origin: OriginId(2), version: 1 };
        for _ in 0..1000 {
            queue.push_replication(Job::Apply(Txn::of_rows(id, 1, vec![], "".into())));
            queue.push_write(write("")).unwrap();
        }
        queue.charge(true, 30_000 * step);
        let mut tried = 0;
        for _ in 0..1500 {
            match queue.next(true).unwrap() {
                Job::Brief(_) => {
                    queue.charge_brief(step);
                    tried += 1;
                }
                Job::Apply(_) => queue.charge(false, step),
                _ => panic!("the clients' debt is not paid"),
            }
        }
        assert!((795..805).contains(&tried), "{tried}");
    }
}
