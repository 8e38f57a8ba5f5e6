//! Which failures are worth another try, and how long to wait for it.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use crate::Error;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// The state of one series of tries. It does not know whether a request is safe to repeat: see
/// [`Error::may_have_committed`].
#[derive(Clone, Copy, Debug)]
pub struct Retry {
    pause: Duration,
    longest: Duration,
    has_answered: bool,
}

impl Default for Retry {
    fn default() -> Self {
        Self::at_most(LONGEST_PAUSE)
    }
}

impl Retry {
    /// For a request that has a deadline to meet, so that no pause may be longer than this.
    pub fn at_most(longest: Duration) -> Self {
        Self { pause: Duration::ZERO, longest, has_answered: false }
    }

    /// Notes that a node has answered at this address. The pauses start short again.
    #[must_use]
    pub fn after_answer(self) -> Self {
        Self { pause: Duration::ZERO, has_answered: true, ..self }
    }

    /// Whether another try may succeed.
    pub fn may_pass(&self, error: &Error) -> bool {
        error.may_pass(self.has_answered)
    }

    /// How long to wait after a failure. It doubles, and is partly random, so that clients that
    /// have failed together do not return together.
    pub fn next_pause(&mut self) -> Duration {
        self.pause = (self.pause * 2).max(FIRST_PAUSE).min(self.longest);
        let share = RandomState::new().hash_one(()) as f64 / u64::MAX as f64;
        self.pause.mul_f64(0.5 + share / 2.0)
    }

    /// Waits for [that long](Self::next_pause).
    pub async fn pause(&mut self) {
        tokio::time::sleep(self.next_pause()).await;
    }
}
