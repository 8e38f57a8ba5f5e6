//! Recognises a crowd of clients whose writes are so many and so quick that short batches serve them best.
//!
//! If each waits for its reply, one long batch takes in them all. The writer then has nothing to do until that is
//! synced and they have answered. In short batches they take turns, and the writer works through each sync.
//! `journal/crowds-of-writers.md` has the figures.

use std::time::Duration;

/// A crowd has had this many writes in each such time. With fewer, the further commits cost more than they gain.
const LEAST: (u32, Duration) = (250, Duration::from_millis(10));

#[derive(Default)]
pub(super) struct Crowd {
    /// When the writes that are being counted began, and how many they are.
    since: Duration,
    writes: u32,
    until: Duration,
}

impl Crowd {
    pub fn on_write(&mut self, now: Duration) {
        self.writes += 1;
        if self.writes == LEAST.0 {
            if now <= self.since + LEAST.1 {
                self.until = now + 2 * LEAST.1;
            }
            (self.since, self.writes) = (now, 0);
        }
    }

    pub fn is_there(&self, now: Duration) -> bool {
        now < self.until
    }
}
