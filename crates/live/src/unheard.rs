//! Keeps a subscription for a while after its last listener has gone, so that the client can
//! resume.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_store::budget;

const LIFE: Duration = Duration::from_secs(120);
/// The memory that they may take together.
const ROOM_BYTES: usize = 32 << 20;

/// One such subscription's part of that memory.
pub struct Unheard {
    since: Instant,
    bytes: usize,
    total: Arc<AtomicUsize>,
}

impl Unheard {
    pub fn new(total: &Arc<AtomicUsize>) -> Self {
        Self { since: Instant::now(), bytes: 0, total: total.clone() }
    }

    /// Notes that it takes `bytes` now, and says whether it may stay. If not, it frees its part.
    pub fn may_stay(&mut self, now: Instant, bytes: usize) -> bool {
        self.resize(bytes);
        let stays = now <= self.since + LIFE
            && self.total.load(Relaxed) <= ROOM_BYTES
            && budget::check_to_keep().is_ok();
        if !stays {
            self.resize(0);
        }
        stays
    }

    fn resize(&mut self, bytes: usize) {
        self.total.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        self.bytes = bytes;
    }
}

impl Drop for Unheard {
    fn drop(&mut self) {
        self.resize(0);
    }
}
