//! When the write-ahead log is due to start over.
//!
//! That holds the writer up, mostly for a sync of the journal, or for other programs' reads. Passes go on
//! meanwhile, and reads search only what those have left. So a longer log costs only room, and the longer
//! the writer was last held up, the longer it may get. `journal/publisher.md` has the figures.

use std::time::{Duration, Instant};

/// A short log starts over after this many times as long as that last took, or after this time.
const SHORT: (u32, Duration) = (100, Duration::from_secs(4));
/// One of this length does so after that many times.
const LONG: (u64, u32) = (64 << 20, 20);

pub(super) struct Renewal {
    started: Instant,
    /// How long the writer was held up until the log last started over, and has been since.
    cost: Duration,
    cost_since: Duration,
}

impl Renewal {
    pub fn new(now: Instant) -> Self {
        Self { started: now, cost: Duration::ZERO, cost_since: Duration::ZERO }
    }

    pub fn on_attempt(&mut self, took: Duration) {
        self.cost_since += took;
    }

    pub fn on_started_over(&mut self, now: Instant) {
        (self.started, self.cost) = (now, std::mem::take(&mut self.cost_since));
    }

    /// The log has so many `bytes`, of which the file lacks the `uncopied`. It should keep within `limit`.
    pub fn is_due(&self, now: Instant, (bytes, uncopied): (u64, u64), limit: u64) -> bool {
        let times = if bytes < LONG.0 { SHORT.0 } else { LONG.1 };
        // If passes fall behind, waiting only makes the writer's part longer.
        bytes >= limit / 2
            || uncopied >= LONG.0
            || now >= self.started + SHORT.1.min(self.cost * times)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_grows_with_the_cost_of_starting_it_over_as_far_as_there_is_room() {
        let due_at = |cost_ms, mib_a_second: u64, limit: u64| {
            let (start, ms) = (Instant::now(), Duration::from_millis);
            let mut renewal = Renewal::new(start);
            (0..cost_ms).for_each(|_| renewal.on_attempt(ms(1)));
            renewal.on_started_over(start);
            let mib = |time| time * mib_a_second / 1000;
            let is_due =
                |time: &u64| renewal.is_due(start + ms(*time), (mib(*time) << 20, 0), limit << 20);
            (0..).find(is_due).map(mib)
        };
        assert_eq!([due_at(1, 10, 1024), due_at(100, 10, 1024)], [Some(1), Some(40)]);
        let in_storm = [due_at(5, 300, 1024), due_at(30, 300, 1024), due_at(200, 300, 1024)];
        assert_eq!(in_storm, [Some(64), Some(180), Some(512)]);
        assert_eq!(due_at(200, 300, 60), Some(30));
    }
}
