//! A value that a session keeps between statements, and that expires after a while.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

/// A task ends the lease, so that happens on time even if the session is stuck.
pub(super) struct Lease<T> {
    slot: Arc<Mutex<Option<T>>>,
    ends: Instant,
    _timer: JoinSet<()>,
}

impl<T: Send + 'static> Lease<T> {
    pub fn new(value: T, ends: Instant) -> Self {
        let (slot, mut timer) = (Arc::new(Mutex::new(Some(value))), JoinSet::new());
        let expiring = Arc::downgrade(&slot);
        timer.spawn(async move {
            sleep_until(ends).await;
            expiring.upgrade().map(|slot| slot.lock().take());
        });
        Self { slot, ends, _timer: timer }
    }

    /// The value, and when the lease would have ended.
    pub fn take(self) -> Option<(T, Instant)> {
        self.slot.lock().take().filter(|_| Instant::now() < self.ends).map(|it| (it, self.ends))
    }
}
