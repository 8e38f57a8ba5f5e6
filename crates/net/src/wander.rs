//! Tells a delay that wanders from a queue that governed senders keep.
//!
//! A queue drains at the link's rate less what still enters, and paced senders stay near that rate.
//! So their queue rises and falls gently. A delay that leaps, and then falls as fast as time passes,
//! is not theirs. The depth of such a fall shows how much of a delay can be the path's own.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// A step of the delay is steep if it is this long, and this share of the time that it took.
const STEEP: (Duration, f32) = (Duration::from_millis(10), 0.7);
/// It takes this many swings within this time, since a flow that starts or ends makes one.
const SWINGS: (usize, Duration) = (3, Duration::from_secs(10));

#[derive(Default)]
pub(crate) struct Wander {
    /// An unpaced sender's own bursts swing too, so they can keep up a verdict, and not begin one.
    pub is_paced: bool,
    last: Option<(Instant, Duration)>,
    /// A steep rise has come since the last steep fall.
    has_leapt: bool,
    /// Where the steep fall that is under way began.
    peak: Option<Duration>,
    /// When each recent fall ended, and its depth.
    swings: VecDeque<(Instant, Duration)>,
}

impl Wander {
    /// Takes the delay of a datagram that left at this time.
    pub fn add(&mut self, delay: Duration, at: Instant) {
        let Some((before, last)) = self.last.replace((at, delay)).filter(|it| it.0 < at) else {
            // A step that took no time has no slope, and ends any fall.
            self.peak = None;
            return;
        };
        self.swings.retain(|(ended, _)| at < *ended + SWINGS.1);
        let is_steep = delay.abs_diff(last) >= STEEP.0.max((at - before).mul_f32(STEEP.1));
        if !is_steep || delay > last {
            self.has_leapt |= is_steep && (self.is_paced || !self.depth().is_zero());
            self.peak = None;
        } else if let Some((peak, swing)) = self.peak.zip(self.swings.back_mut()) {
            *swing = (at, peak - delay);
        } else if std::mem::take(&mut self.has_leapt) {
            self.peak = Some(last);
            self.swings.push_back((at, last - delay));
        }
    }

    /// How far the delay wanders. Few falls run from its very top to its very bottom.
    pub fn depth(&self) -> Duration {
        let deepest = self.swings.iter().map(|it| it.1 * 3 / 2).max();
        deepest.filter(|_| self.swings.len() >= SWINGS.0).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn datagrams_that_left_together_may_have_any_delays() {
        let (mut at, mut rng) = (Instant::now(), fastrand::Rng::with_seed(meshrow_seeds::seed(0)));
        let mut wander = Wander { is_paced: true, ..Wander::default() };
        for _ in 0..10_000 {
            at += Duration::from_millis(20 * rng.u64(..2));
            wander.add(Duration::from_millis(rng.u64(..=300)), at);
            assert!(wander.depth() <= Duration::from_millis(450));
        }
    }
}
