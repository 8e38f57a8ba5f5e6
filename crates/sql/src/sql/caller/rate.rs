//! A limit on rows a second, for transactions whose size shows only once they have run.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How far a client may get ahead of its rate before it is refused.
const BURST: Duration = Duration::from_secs(1);

pub(super) struct Rate {
    pub per_second: NonZeroU64,
    /// When the rows so far will have been earned.
    earned_at: Mutex<Instant>,
}

impl Rate {
    pub fn new(per_second: NonZeroU64, now: Instant) -> Self {
        Self { per_second, earned_at: Mutex::new(now) }
    }

    /// Says whether the rows may pass. The last that do may overdraw, so that the next transaction
    /// can be refused without being run.
    pub fn spend(&self, rows: u64, now: Instant) -> bool {
        let mut earned_at = self.earned_at.lock();
        let may_pass = *earned_at < now + BURST;
        if may_pass {
            *earned_at = now.max(*earned_at) + self.time_for(rows);
        }
        may_pass
    }

    /// Counts rows that have passed already.
    pub fn owe(&self, rows: u64, now: Instant) {
        let mut earned_at = self.earned_at.lock();
        *earned_at = now.max(*earned_at) + self.time_for(rows);
    }

    fn time_for(&self, rows: u64) -> Duration {
        Duration::from_secs_f64(rows as f64 / self.per_second.get() as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_greedy_client_gets_its_rate_and_one_burst_however_long_it_was_idle() {
        for rows in [1, 7, 100, 500] {
            let made = Instant::now();
            let rate = Rate::new(NonZeroU64::new(100).unwrap(), made);
            let at = |millis| made + Duration::from_secs(3600) + Duration::from_millis(millis);
            let passed = (0..60_000).filter(|&millis| rate.spend(rows, at(millis))).count() as u64;
            assert!((6000..=6100 + rows).contains(&(passed * rows)), "{passed} of {rows}");
        }
    }
}
