//! Which writes a node takes while it is behind its peers'.
//!
//! Refusing none would let a fleet write faster than its nodes apply, without end. Refusing all
//! would make one slow node's clients wait on other nodes' traffic. So only heavy writing is held back.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use parking_lot::Mutex;

/// 2,000 row changes a second.
pub(super) const TIME_FOR_ROW: Duration = Duration::from_micros(500);
/// How far ahead of that rate the clients may be.
pub(super) const LEAD: Duration = Duration::from_secs(1);
/// One transaction closes the valve for no longer than this.
const LONGEST_DEBT: Duration = Duration::from_secs(5);
pub(super) const LARGE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Valve {
    /// Peers' transactions arrive faster than the writer takes them.
    is_behind: AtomicBool,
    /// When the rows that were written while it was behind would end, at the allowed rate.
    paid_at: Mutex<Option<Instant>>,
}

impl Valve {
    pub fn set_behind(&self, is_behind: bool) {
        self.is_behind.store(is_behind, Relaxed);
    }

    /// `bytes` is the size of the write's statements.
    pub fn admit(&self, now: Instant, bytes: usize) -> Result<(), ApiError> {
        let what = if !self.is_behind.load(Relaxed) {
            return Ok(());
        } else if bytes > LARGE_BYTES {
            "no transaction over 64 KiB"
        } else if self.paid_at.lock().is_some_and(|paid_at| paid_at > now + LEAD) {
            "only 2,000 row changes a second"
        } else {
            return Ok(());
        };
        let message = format!("this node is behind its peers' writes, and meanwhile takes {what}");
        Err(ApiError::new(Code::Overloaded, message))
    }

    pub fn count(&self, now: Instant, rows: u64) {
        if self.is_behind.load(Relaxed) {
            let mut paid_at = self.paid_at.lock();
            let owed = TIME_FOR_ROW * rows.try_into().unwrap_or(u32::MAX);
            let start = paid_at.map_or(now, |paid_at| paid_at.max(now));
            *paid_at = Some((start + owed).min(now + LONGEST_DEBT));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rows taken of those offered in ten seconds, in writes of `bytes` each 10 ms.
    fn taken(is_behind: bool, rows: u64, bytes: usize) -> u64 {
        let (valve, start) = (Valve::default(), Instant::now());
        valve.set_behind(is_behind);
        let times = (0..1000).map(|number| start + number * Duration::from_millis(10));
        let admitted = times.filter(|now| valve.admit(*now, bytes).is_ok());
        admitted.inspect(|now| valve.count(*now, rows)).map(|_| rows).sum()
    }

    #[test]
    fn a_node_that_is_behind_takes_ordinary_writes_and_holds_back_heavy_ones() {
        assert_eq!(taken(true, 19, 2000), 19_000);
        assert!((20_000..23_000).contains(&taken(true, 100, 2000)));
        assert_eq!(taken(true, 1, 100_000), 0);
        assert_eq!(taken(false, 1000, 100_000), 1_000_000);
    }
}
