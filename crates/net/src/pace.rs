//! A limit on a sender's rate, which exists only while its path has lately been too full.
//!
//! Many senders may share one link, and none knows of the others. They all see its queue, though.
//! So each changes its rate by a factor, and the sum changes by that factor however many there are.

use std::time::Duration;

use tokio::time::Instant;

/// No rate falls below this, in bytes a second.
pub(crate) const FLOOR: f64 = 16_000.0;
/// Each clear round in a row adds this much more to the growth, up to a doubling.
const ACCELERATION: f64 = 0.015;
/// Added in each clear round as well, so that slow senders catch up with fast ones.
const STEP: f64 = 1500.0;
/// A limit ends once the path has been clear for this long.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// The rate, and when it was last cut.
    limit: Option<(f64, Instant)>,
    clear_rounds: u32,
}

impl Pace {
    /// In bytes a second.
    pub fn rate(&self) -> Option<f64> {
        self.limit.map(|(rate, _)| rate)
    }

    /// Goes down to this share of what the path has been carrying.
    pub fn cut(&mut self, carried: f64, share: f64, now: Instant) {
        let rate = self.rate().map_or(carried, |rate| rate.min(carried));
        (self.limit, self.clear_rounds) = (Some((FLOOR.max(rate * share), now)), 0);
    }

    /// A round has passed without trouble. A limit that was hardly used proves nothing, and stays.
    pub fn ease(&mut self, sent: f64, now: Instant) {
        self.limit.take_if(|(rate, cut_at)| now >= *cut_at + MEMORY && 2.0 * sent < *rate);
        if let Some((rate, _)) = self.limit.as_mut().filter(|(rate, _)| 2.0 * sent >= *rate) {
            self.clear_rounds += 1;
            *rate = *rate * (1.0 + ACCELERATION * f64::from(self.clear_rounds)).min(2.0) + STEP;
        }
    }
}
