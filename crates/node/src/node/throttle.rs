//! Makes this node's clients wait while it writes faster than the fleet applies.
//!
//! They wait and are not refused, so that a loader needs no retries and a loop of them gains nothing.
//! A write's size is known only once it has run, so the writes before it stand in for that.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use meshrow_api::{ApiError, Code};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout, timeout_at};

use super::valve::{LARGE_BYTES, LEAD, TIME_FOR_ROW};

/// A write that has waited this long is refused.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// About how many row changes the writer is given at a time. Otherwise all the writes that waited
/// would reach the fleet together.
const WINDOW_ROWS: u32 = 4096;
/// 250 KB a second. This limits wide rows, and writes whose clients leave before they are counted.
const TIME_FOR_BYTE: Duration = Duration::from_micros(4);
/// The window applies for this long after the node last outran its peers.
const WARY: Duration = Duration::from_secs(10);

pub(super) struct Throttle {
    is_outrunning: AtomicBool,
    /// While it is not set, nothing else here needs a look.
    is_wary: AtomicBool,
    times: Mutex<Times>,
    caught_up: Notify,
    line: tokio::sync::Mutex<()>,
    window: Semaphore,
    /// The row changes of the largest write of late.
    usual_rows: AtomicU32,
    written_bytes: AtomicU64,
}

/// A write's leave to run.
#[derive(Debug, Default)]
pub(super) struct Turn<'a> {
    _place: Option<SemaphorePermit<'a>>,
    /// The rows that it has been charged for.
    prepaid: u32,
}

struct Times {
    changed_at: Instant,
    /// When the rows that were written since then would end, at the rate that is always allowed.
    rows_paid_at: Instant,
    bytes_paid_at: Instant,
}

impl Times {
    fn now() -> Self {
        let now = Instant::now();
        Self { changed_at: now, rows_paid_at: now, bytes_paid_at: now }
    }

    fn charge(&mut self, rows: u32) {
        self.rows_paid_at = self.rows_paid_at.max(Instant::now()) + TIME_FOR_ROW * rows;
    }

    fn paid_at(&self) -> Instant {
        self.rows_paid_at.max(self.bytes_paid_at)
    }
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            is_outrunning: AtomicBool::new(false),
            is_wary: AtomicBool::new(false),
            times: Mutex::new(Times::now()),
            caught_up: Notify::new(),
            line: Default::default(),
            window: Semaphore::new(WINDOW_ROWS as usize),
            usual_rows: AtomicU32::new(WINDOW_ROWS),
            written_bytes: AtomicU64::new(0),
        }
    }
}

impl Throttle {
    pub fn set_outrunning(&self, is_outrunning: bool) {
        if self.is_outrunning.load(Relaxed) != is_outrunning {
            let mut times = self.times.lock();
            *times = Times::now();
            self.is_outrunning.store(is_outrunning, Relaxed);
            self.is_wary.store(true, Relaxed);
            self.caught_up.notify_waiters();
        }
    }

    /// `total` is the bytes of all the transactions that the engine has made.
    pub fn set_written(&self, total: u64) {
        let bytes = total.saturating_sub(self.written_bytes.swap(total, Relaxed));
        if bytes > 0 && self.is_outrunning.load(Relaxed) {
            let (bytes, mut times) = (bytes.try_into().unwrap_or(u32::MAX), self.times.lock());
            times.bytes_paid_at = times.bytes_paid_at.max(Instant::now()) + TIME_FOR_BYTE * bytes;
        }
    }

    /// Waits for a write's turn. `bytes` is the size of its statements.
    pub async fn admit(&self, bytes: usize, patience: Duration) -> Result<Turn<'_>, ApiError> {
        if !self.is_wary() {
            return Ok(Turn::default());
        }
        Box::pin(timeout(patience, self.turn(bytes))).await.map_err(|_| {
            let message = "this node's clients write faster than the fleet can apply, and this \
                           write's turn did not come in time; nothing was written";
            ApiError::new(Code::Overloaded, message)
        })
    }

    fn is_wary(&self) -> bool {
        self.is_wary.load(Relaxed) && {
            let times = self.times.lock();
            let is_wary = self.is_outrunning.load(Relaxed) || times.changed_at.elapsed() < WARY;
            self.is_wary.store(is_wary, Relaxed);
            is_wary
        }
    }

    async fn turn(&self, bytes: usize) -> Turn<'_> {
        let _first_in_line = self.line.lock().await;
        // Two at a time, so that the writer never waits for the next.
        let expected = self.usual_rows.load(Relaxed).clamp(1, WINDOW_ROWS / 2);
        let place = self.window.acquire_many(expected).await.ok();
        loop {
            let caught_up = self.caught_up.notified();
            let paid_at = self.times.lock().paid_at();
            if !self.is_outrunning.load(Relaxed) {
                return Turn { _place: place, prepaid: 0 };
            } else if bytes > LARGE_BYTES {
                caught_up.await;
            } else if paid_at > Instant::now() + LEAD {
                let _ = timeout_at(paid_at - LEAD, caught_up).await;
            } else {
                self.times.lock().charge(expected);
                return Turn { _place: place, prepaid: expected };
            }
        }
    }

    /// Ends the turn of a write that changed `rows`.
    pub fn count(&self, turn: Turn<'_>, rows: u64) {
        if self.is_wary.load(Relaxed) {
            let (rows, mut times) = (rows.try_into().unwrap_or(u32::MAX), self.times.lock());
            times.charge(rows.saturating_sub(turn.prepaid));
            times.rows_paid_at -= TIME_FOR_ROW * turn.prepaid.saturating_sub(rows);
            let usual = self.usual_rows.load(Relaxed);
            self.usual_rows.store(rows.min(WINDOW_ROWS).max(usual - usual.div_ceil(8)), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// The rows that 100 clients write in ten seconds, if a write takes 10 ms.
    async fn written(throttle: &Throttle, rows: u64, bytes: usize) -> u64 {
        let end = Instant::now() + Duration::from_secs(10);
        let client = |_| async move {
            let mut written = 0;
            while Instant::now() < end {
                let Ok(turn) = throttle.admit(bytes, end - Instant::now()).await else { break };
                sleep(Duration::from_millis(10)).await;
                throttle.count(turn, rows);
                written += rows;
            }
            written
        };
        join_all((0..100).map(client)).await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_outruns_its_peers_takes_2000_rows_a_second_and_no_large_write() {
        let throttle = Throttle::default();
        assert_eq!(written(&throttle, 1000, 100_000).await, 100_000_000);
        throttle.set_outrunning(true);
        assert_eq!(written(&throttle, 1, 100_000).await, 0);
        for rows in [1, 100, 1000] {
            let written = written(&throttle, rows, 2000).await;
            assert!((15_000..30_000).contains(&written), "{written} in writes of {rows}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_counts_although_its_client_has_left() {
        let throttle = Throttle::default();
        throttle.set_outrunning(true);
        drop(throttle.admit(100, LEAD).await.unwrap());
        throttle.set_written(10 << 20);
        assert_eq!(throttle.admit(100, 30 * LEAD).await.unwrap_err().code, Code::Overloaded);
        assert!(throttle.admit(100, 30 * LEAD).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn writes_that_waited_go_a_few_at_a_time_until_the_node_has_long_kept_pace() {
        let throttle = Throttle::default();
        throttle.set_outrunning(true);
        let catch_up = async {
            sleep(Duration::from_secs(5)).await;
            throttle.set_outrunning(false);
        };
        let (written_slowly, ()) = tokio::join!(written(&throttle, 5000, 100_000), catch_up);
        assert!((990..1010).contains(&(written_slowly / 5000)), "{written_slowly}");
        sleep(WARY).await;
        assert_eq!(written(&throttle, 1000, 100_000).await, 100_000_000);
    }
}
