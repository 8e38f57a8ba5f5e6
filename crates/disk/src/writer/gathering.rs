//! Delays a commit briefly, so that several clients' writes can share it.
//!
//! A commit costs as much CPU as three small writes. A delay helps when writes arrive independently
//! of replies (an open loop). It only slows clients that wait for each reply (a closed loop). The
//! writer recognises those because no write arrives while their batch runs.
//! `journal/commit-cost.md` has the figures.

use std::ops::RangeInclusive;
use std::time::Duration;

/// From the start of one batch to that of the next. Peers take batches no more often.
const GAP: Duration = Duration::from_millis(2);
/// The writes a second that must come during batches, to begin gathering and to go on with it. Fewer
/// would share little, and more share their commits anyway.
const TO_BEGIN: RangeInclusive<f64> = 2000.0..=12_000.0;
const TO_GO_ON: RangeInclusive<f64> = 700.0..=20_000.0;
/// That rate is measured over this much of batches' time.
const SAMPLE: Duration = Duration::from_millis(5);
/// After gathering has ended, it is not tried for this long.
const REST: Duration = Duration::from_secs(2);

/// Times are those of [`super::queue::now`].
#[derive(Default)]
pub struct Gathering {
    /// While this is set, a new write need not wake the writer.
    pub is_waiting: bool,
    is_on: bool,
    not_before: Duration,
    /// When the last batch began, and the writes that have come since.
    began: Duration,
    came: u32,
    /// The time of the batches that have been sampled so far, and the writes that came in it.
    sample: (Duration, u32),
}

impl Gathering {
    pub fn on_write(&mut self) {
        self.came = self.came.saturating_add(1);
    }

    pub fn before_batch(&mut self, now: Duration) {
        (self.began, self.came) = (now, 0);
    }

    pub fn after_batch(&mut self, now: Duration) {
        self.sample = (self.sample.0 + (now - self.began), self.sample.1 + self.came);
        if self.sample.0 >= SAMPLE {
            let (time, writes) = std::mem::take(&mut self.sample);
            let rate = f64::from(writes) / time.as_secs_f64();
            if self.is_on && rate < *TO_GO_ON.start() {
                self.not_before = now + REST;
            }
            let wanted = if self.is_on { TO_GO_ON } else { TO_BEGIN };
            self.is_on = wanted.contains(&rate) && now >= self.not_before;
        }
    }

    /// For how much longer writes should wait, if nothing else needs a batch.
    pub fn pause(&self, now: Duration) -> Option<Duration> {
        (self.began + GAP).checked_sub(now).filter(|_| self.is_on)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::binary_heap::{BinaryHeap, PeekMut};

    use super::*;

    const SECONDS: u64 = 20;

    /// Gives the commits and the writes in a second. Times are in microseconds. Each of the first writes
    /// has a client that sends another soon after its reply, if they `are_answered`.
    fn run(first: Vec<u64>, are_answered: bool, batch: u64, may_gather: bool) -> (u64, u64) {
        let mut due = BinaryHeap::from_iter(first.into_iter().map(Reverse));
        let (mut gathering, mut rng) = (Gathering::default(), fastrand::Rng::with_seed(1));
        let (mut now, mut commits, mut writes) = (0, 0, 0);
        let at = Duration::from_micros;
        while let Some(&Reverse(next)) = due.peek().filter(|_| now < SECONDS * 1_000_000) {
            let pause = gathering.pause(at(now)).filter(|_| may_gather).unwrap_or_default();
            now = next.max(now + pause.as_micros() as u64);
            gathering.before_batch(at(now));
            let mut take_until = |time| {
                let is_due = |it: &PeekMut<Reverse<u64>>| it.0 <= time;
                Vec::from_iter(std::iter::from_fn(|| {
                    due.peek_mut().filter(is_due).map(PeekMut::pop)
                }))
            };
            let (taken, late) = (take_until(now), take_until(now + batch));
            late.iter().for_each(|_| gathering.on_write());
            now += batch;
            gathering.after_batch(at(now));
            due.extend(late);
            due.extend(
                taken.iter().filter(|_| are_answered).map(|_| Reverse(now + rng.u64(50..250))),
            );
            (commits, writes) = (commits + 1, writes + taken.len() as u64);
        }
        (commits / SECONDS, writes / SECONDS)
    }

    #[test]
    fn only_a_quick_stream_is_gathered() {
        let commits = |rate, may_gather| {
            let mut rng = fastrand::Rng::with_seed(rate);
            let writes = (0..rate * SECONDS).map(|_| rng.u64(..SECONDS * 1_000_000));
            run(writes.collect(), false, 450, may_gather).0
        };
        assert!(commits(4000, false) > 1800 && commits(4000, true) < 550);
        assert!(commits(600, true) > commits(600, false) * 97 / 100);
    }

    #[test]
    fn clients_that_wait_for_their_replies_keep_their_rate() {
        for clients in [1, 2, 3, 4, 8, 16, 128] {
            for batch in [100, 450, 1200, 5000] {
                let first = || Vec::from_iter((0..clients).map(|client| client * 37));
                let [free, gathered] = [false, true].map(|may| run(first(), true, batch, may).1);
                assert!(gathered >= free * 95 / 100, "{clients}, {batch} µs: {gathered} of {free}");
            }
        }
    }
}
