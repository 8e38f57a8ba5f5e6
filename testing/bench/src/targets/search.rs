//! Finds the highest rate that a fleet takes, in few tries.

/// The p99 lag at which a rate is too high.
const LIMIT_MS: f64 = 250.0;
/// The search ends once the rates that passed and failed are this close.
const CLOSE_ENOUGH: f64 = 1.08;

pub(super) struct Search {
    pub next: f64,
    pub passed: Option<f64>,
    pub failed: Option<f64>,
}

impl Search {
    pub fn from(rate: f64) -> Self {
        Self { next: rate, passed: None, failed: None }
    }

    pub fn is_over(&self) -> bool {
        self.passed.zip(self.failed).is_some_and(|(passed, failed)| failed <= passed * CLOSE_ENOUGH)
    }

    /// Takes the p99 lag of `secs` at the rate `next`.
    pub fn record(&mut self, lag_ms: f64, secs: f64) {
        *if lag_ms <= LIMIT_MS { &mut self.passed } else { &mut self.failed } = Some(self.next);
        let next = match (self.passed, self.failed) {
            (Some(passed), Some(failed)) => (passed * failed).sqrt(),
            (Some(passed), None) => passed * 1.3,
            // The last writes waited for the backlog, which tells how much the fleet can do.
            (None, _) => self.next * (secs / (secs + lag_ms / 1e3)).clamp(0.25, 0.85),
        };
        self.next = (next / 100.0).ceil() * 100.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_from_above_and_from_below() {
        for capacity in [20e3, 95e3, 300e3] {
            let lag_ms = |rate: f64| 100.0 + 15e3 * (rate / capacity - 1.0).max(0.0);
            let mut search = Search::from(100e3);
            for _ in 0..8 {
                search.record(lag_ms(search.next), 15.0);
            }
            assert!(search.is_over() && lag_ms(search.passed.unwrap()) <= LIMIT_MS, "{capacity}");
            assert!(lag_ms(search.failed.unwrap()) > LIMIT_MS);
        }
    }
}
