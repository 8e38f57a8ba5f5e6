//! A limit on rows a second, for transactions whose size shows only once they have run.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use meshrow_model::{ApiError, Code};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How far a client may get ahead of its rate before it is refused.
const BURST: Duration = Duration::from_secs(1);

/// What the leader is told of an access token's rate on one node.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct RateTerms {
    /// Tells it from the same token's on other nodes.
    id: u64,
    per_second: NonZeroU64,
}

impl RateTerms {
    pub fn refusal(self, token: &str) -> ApiError {
        let most = self.per_second;
        let message =
            format!("the token {token} has used up its rows_per_second={most}: slow down");
        ApiError::new(Code::Overloaded, message)
    }
}

/// The leader's count of each rate. A node hears of a claim's rows only with its answer, and by then may have let
/// any number of others in.
#[derive(Default)]
pub(crate) struct Rates(HashMap<RateTerms, Rate>);

impl Rates {
    pub fn is_used_up(&self, terms: RateTerms, now: Instant) -> bool {
        self.0.get(&terms).is_some_and(|it| !it.spend(0, now))
    }

    pub fn owe(&mut self, terms: RateTerms, rows: u64, now: Instant) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, it| *it.earned_at.get_mut() > now);
        }
        self.0.entry(terms).or_insert_with(|| Rate { terms, earned_at: now.into() }).owe(rows, now);
    }
}

pub(super) struct Rate {
    pub terms: RateTerms,
    /// When the rows so far will have been earned.
    earned_at: Mutex<Instant>,
}

impl Rate {
    pub fn new(per_second: NonZeroU64, now: Instant) -> Self {
        Self { terms: RateTerms { id: fastrand::u64(..), per_second }, earned_at: Mutex::new(now) }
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
        Duration::from_secs_f64(rows as f64 / self.terms.per_second.get() as f64)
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
