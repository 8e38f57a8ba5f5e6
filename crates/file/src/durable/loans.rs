//! Room on the disk that the next checkpoint needs, and that other files have yet to give back.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Whoever has such a file by then is stuck, and the write-ahead log must not grow for good.
const LONGEST: Duration = Duration::from_secs(60);

/// It lasts for as long as its token, and began at this time.
type Loan = (Weak<()>, Instant);

/// Clones share one list.
#[derive(Clone, Default)]
pub(super) struct Loans(Arc<Mutex<Vec<Loan>>>);

impl Loans {
    pub fn add(&self, token: Weak<()>) {
        self.0.lock().push((token, Instant::now()));
    }

    /// Whether no checkpoint may journal yet.
    pub fn are_out(&self) -> bool {
        let mut loans = self.0.lock();
        loans.retain(|(token, since)| token.strong_count() > 0 && since.elapsed() < LONGEST);
        !loans.is_empty()
    }
}
