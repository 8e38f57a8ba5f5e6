//! Which writes a node takes while it writes faster than the fleet applies.
//!
//! Past a rate that is always allowed it refuses them at once, since a write that is not strict
//! never waits on another node.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use parking_lot::Mutex;

use super::valve::{LARGE_BYTES, LEAD, TIME_FOR_ROW};

/// 250 KB a second. This limits wide rows, and writes whose clients leave before they are counted.
const TIME_FOR_BYTE: Duration = Duration::from_micros(4);

#[derive(Default)]
pub(super) struct Throttle {
    is_outrunning: AtomicBool,
    /// When the rows, and the bytes, that were written meanwhile would end at the allowed rate.
    paid_at: Mutex<[Option<Instant>; 2]>,
    written_bytes: AtomicU64,
}

impl Throttle {
    pub fn set_outrunning(&self, is_outrunning: bool) {
        if self.is_outrunning.load(Relaxed) != is_outrunning {
            *self.paid_at.lock() = [None; 2];
            self.is_outrunning.store(is_outrunning, Relaxed);
        }
    }

    /// `bytes` is the size of the write's statements.
    pub fn admit(&self, now: Instant, bytes: usize) -> Result<(), ApiError> {
        let is_in_debt = || self.paid_at.lock().iter().flatten().any(|at| *at > now + LEAD);
        if !self.is_outrunning.load(Relaxed) || bytes <= LARGE_BYTES && !is_in_debt() {
            return Ok(());
        }
        let message = "this node writes faster than the fleet can apply, and meanwhile takes only \
                       2,000 row changes and 250 KB a second, and no transaction over 64 KiB";
        Err(ApiError::new(Code::Overloaded, message))
    }

    pub fn count(&self, now: Instant, rows: u64) {
        self.charge(now, 0, TIME_FOR_ROW, rows);
    }

    /// `total` is the bytes of all the transactions that the engine has made.
    pub fn set_written(&self, total: u64) {
        let bytes = total.saturating_sub(self.written_bytes.swap(total, Relaxed));
        if bytes > 0 {
            self.charge(Instant::now(), 1, TIME_FOR_BYTE, bytes);
        }
    }

    fn charge(&self, now: Instant, account: usize, price: Duration, count: u64) {
        if self.is_outrunning.load(Relaxed) {
            let paid_at = &mut self.paid_at.lock()[account];
            let start = paid_at.map_or(now, |paid_at| paid_at.max(now));
            *paid_at = Some(start + price * count.try_into().unwrap_or(u32::MAX));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rows taken of those offered in ten seconds, in writes of `bytes` each 10 ms.
    fn taken(is_outrunning: bool, rows: u64, bytes: usize) -> u64 {
        let (throttle, start) = (Throttle::default(), Instant::now());
        throttle.set_outrunning(is_outrunning);
        let times = (0..1000).map(|number| start + number * Duration::from_millis(10));
        let admitted = times.filter(|now| throttle.admit(*now, bytes).is_ok());
        admitted.inspect(|now| throttle.count(*now, rows)).map(|_| rows).sum()
    }

    #[test]
    fn a_node_that_outruns_its_peers_takes_2000_rows_a_second_and_no_large_write() {
        assert_eq!(taken(true, 19, 2000), 19_000);
        assert!((20_000..23_000).contains(&taken(true, 1000, 2000)));
        assert_eq!(taken(true, 1_000_000, 100), 1_000_000);
        assert_eq!(taken(true, 1, 100_000), 0);
        assert_eq!(taken(false, 1000, 100_000), 1_000_000);
    }

    #[test]
    fn a_write_counts_although_its_client_has_left_until_the_peers_have_caught_up() {
        let (throttle, now) = (Throttle::default(), Instant::now());
        throttle.set_outrunning(true);
        throttle.set_written(10 << 20);
        assert_eq!(throttle.admit(now + 30 * LEAD, 100).unwrap_err().code, Code::Overloaded);
        throttle.set_outrunning(false);
        throttle.set_outrunning(true);
        assert!(throttle.admit(now, 100).is_ok());
    }
}
