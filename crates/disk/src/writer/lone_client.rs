//! Keeps the writer awake for a lone client that sends each write as soon as it has the last one's reply.
//!
//! Waking takes a tenth of such a write's time. `journal/own-writes.md` has the figures.

use std::time::Duration;

/// Such a client's next write comes within this time of the last batch's end.
const GAP: Duration = Duration::from_micros(300);
/// It takes this many of them in a row, which a stream of unrelated writes seldom has.
const STREAK: u32 = 8;
/// With fewer, readers need the core.
const LEAST_CORES: usize = 4;

/// Times are those of [`super::queue::now`].
pub struct LoneClient {
    has_core_to_spare: bool,
    streak: u32,
    /// Of the last batch.
    ended: Duration,
}

impl LoneClient {
    pub fn new(cores: usize) -> Self {
        Self { has_core_to_spare: cores >= LEAST_CORES, streak: 0, ended: Duration::ZERO }
    }

    /// A batch `was_alone` if it had one job, which was a client's.
    pub fn after_batch(&mut self, began: Duration, ended: Duration, was_alone: bool) {
        let follows = was_alone && began < self.ended + GAP;
        (self.streak, self.ended) =
            (if follows { self.streak.saturating_add(1) } else { 0 }, ended);
    }

    pub fn is_expected(&self, now: Duration) -> bool {
        self.has_core_to_spare && self.streak >= STREAK && now < self.ended + GAP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many of 1,000 batches the writer stays awake, given the microseconds between them.
    fn awake(cores: usize, mut gap: impl FnMut() -> u64) -> usize {
        let (mut client, mut now) = (LoneClient::new(cores), Duration::ZERO);
        let stays_awake = |_: &u32| {
            let began = now + Duration::from_micros(gap());
            now = began + Duration::from_micros(400);
            client.after_batch(began, now, true);
            assert!(!client.is_expected(now + GAP));
            client.is_expected(now)
        };
        (0..1000).filter(stays_awake).count()
    }

    #[test]
    fn only_a_prompt_client_keeps_the_writer_awake_and_only_on_a_spare_core() {
        let mut rng = fastrand::Rng::with_seed(1);
        assert_eq!([awake(4, || 120), awake(2, || 120), awake(4, || 500)], [993, 0, 0]);
        assert!(awake(4, || (-500.0 * rng.f64().ln()) as u64) < 10);
    }
}
