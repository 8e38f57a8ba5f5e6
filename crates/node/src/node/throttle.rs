//! Slows heavy clients while the fleet, or this node, cannot apply all that is written.
//!
//! A flood may come over any number of connections, and a write's cost shows only once it has run.
//! So writes are told apart by their statements. Each kind has an allowance, and only a kind that has
//! used it up is held back. A write goes on after [`LONGEST_WAIT`], whatever other nodes do.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::pace::without_literals;

/// 125 KB of changes a second, which is about 2,500 rows.
const TIME_FOR_BYTE: Duration = Duration::from_micros(8);
/// How far ahead of that rate a kind of write may be.
const LEAD: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const LONGEST_DEBT: Duration = Duration::from_secs(5);
/// What a write counts for if its client leaves before the reply, since it may commit all the same.
const ABANDONED_BYTES: usize = 32 << 10;
/// So many writes may wait for their whole time. Further ones are refused, since waiting does not
/// slow a program that sends its next write without a reply to the last.
const MAX_WAITING: usize = 256;
const KINDS: usize = 4096;

pub(super) struct Throttle {
    is_on: AtomicBool,
    turned_off: Notify,
    waiting: Semaphore,
    debts: Mutex<Debts>,
}

/// Writes that begin with the same SQL, literals aside, and are of about the same size.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Kind(u64);

impl Kind {
    fn of(sql: &str, bytes: usize) -> Self {
        let mut hasher = DefaultHasher::new();
        without_literals(sql).take(200).for_each(|byte| hasher.write_u8(byte));
        (bytes.max(256).ilog2() / 2).hash(&mut hasher);
        Self(hasher.finish())
    }

    fn place(self) -> usize {
        self.0 as usize % KINDS
    }
}

/// For each kind, when what it has written would end at the allowed rate. A kind that finds its
/// place taken by another has no debt.
struct Debts(Vec<Option<(Kind, Instant)>>);

impl Debts {
    fn of(&self, kind: Kind, now: Instant) -> Duration {
        let own = self.0[kind.place()].filter(|(owner, _)| *owner == kind);
        own.map_or(Duration::ZERO, |(_, paid_at)| paid_at.saturating_duration_since(now))
    }

    fn charge(&mut self, kind: Kind, now: Instant, bytes: usize) {
        let debt = self.of(kind, now) + TIME_FOR_BYTE * bytes.try_into().unwrap_or(u32::MAX);
        self.0[kind.place()] = Some((kind, now + debt.min(LONGEST_DEBT)));
    }
}

/// Counts a write against its kind when it is dropped.
pub(super) struct Turn<'a> {
    account: Option<(&'a Throttle, Kind)>,
    bytes: usize,
}

impl Turn<'_> {
    /// The write goes to the writer.
    pub fn begin(mut self) -> Self {
        self.bytes = ABANDONED_BYTES;
        self
    }

    /// `bytes` is the size of the write's changes.
    pub fn end(mut self, bytes: usize) {
        self.bytes = bytes;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if let Some((throttle, kind)) = self.account {
            throttle.debts.lock().charge(kind, Instant::now(), self.bytes);
        }
    }
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            is_on: AtomicBool::new(false),
            turned_off: Notify::new(),
            waiting: Semaphore::new(MAX_WAITING),
            debts: Mutex::new(Debts(vec![None; KINDS])),
        }
    }
}

impl Throttle {
    pub fn set(&self, is_on: bool) {
        if self.is_on.load(Relaxed) != is_on {
            self.is_on.store(is_on, Relaxed);
            self.turned_off.notify_waiters();
        }
    }

    /// Waits for a write's turn, but no longer than `timeout`. `sql` is its first statement, and
    /// `bytes` the size of all of them.
    pub async fn admit(
        &self,
        sql: &str,
        bytes: usize,
        timeout: Option<Duration>,
    ) -> Result<Turn<'_>, ApiError> {
        let kind = self.is_on.load(Relaxed).then(|| Kind::of(sql, bytes));
        if let Some(kind) = kind {
            Box::pin(self.wait(kind, timeout.unwrap_or(LONGEST_WAIT))).await?;
        }
        Ok(Turn { account: kind.map(|kind| (self, kind)), bytes: 0 })
    }

    async fn wait(&self, kind: Kind, timeout: Duration) -> Result<(), ApiError> {
        let turned_off = self.turned_off.notified();
        let wait = self.debts.lock().of(kind, Instant::now()).saturating_sub(LEAD);
        if wait.is_zero() || !self.is_on.load(Relaxed) {
            return Ok(());
        }
        let place = (wait > LONGEST_WAIT).then(|| self.waiting.try_acquire());
        let _place = place.transpose().map_err(|_| {
            let message = format!(
                "more is being written than the fleet can apply, and {MAX_WAITING} heavy writes \
                 are waiting on this node already; nothing was written"
            );
            ApiError::new(Code::Overloaded, message)
        })?;
        let _ = tokio::time::timeout(wait.min(LONGEST_WAIT).min(timeout), turned_off).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const INSERT: &str = "INSERT INTO t VALUES (1, 'a')";

    /// A throttle at which large inserts have used up their allowance.
    fn flooded() -> Throttle {
        let throttle = Throttle::default();
        throttle.set(true);
        throttle.admit(INSERT, 50_000, None).now_or_never().unwrap().unwrap().end(100 << 20);
        throttle
    }

    fn waits(throttle: &Throttle, sql: &str, bytes: usize) -> bool {
        throttle.admit(sql, bytes, None).now_or_never().map(Result::unwrap).is_none()
    }

    #[test]
    fn a_kind_of_write_may_take_125_kb_a_second_and_a_second_more() {
        let (mut debts, kind, start) = (Debts(vec![None; KINDS]), Kind(1), Instant::now());
        let mut taken = 0;
        for now in (0..10_000).map(|millis| start + Duration::from_millis(millis)) {
            if debts.of(kind, now) <= LEAD {
                debts.charge(kind, now, 5000);
                taken += 5000;
            }
        }
        assert_eq!(taken, 11 * 125_000);
        assert_eq!(debts.of(Kind(1 + KINDS as u64), start), Duration::ZERO);
    }

    #[test]
    fn a_kind_within_its_allowance_never_waits_and_no_write_counts_before_the_overload() {
        let (mut debts, kind, start) = (Debts(vec![None; KINDS]), Kind(1), Instant::now());
        for now in (0..1000).map(|number| start + number * Duration::from_millis(10)) {
            assert!(debts.of(kind, now) <= LEAD);
            debts.charge(kind, now, 1200);
        }
        let throttle = Throttle::default();
        for _ in 0..1000 {
            throttle.admit(INSERT, 100_000, None).now_or_never().unwrap().unwrap().end(100_000);
        }
        throttle.set(true);
        assert!(!waits(&throttle, INSERT, 100_000));
    }

    #[tokio::test]
    async fn only_the_kind_of_write_that_floods_waits_and_only_during_the_overload() {
        let throttle = flooded();
        assert!(waits(&throttle, "INSERT INTO t VALUES (23, 'bc')", 60_000));
        assert!(!waits(&throttle, INSERT, 50));
        assert!(!waits(&throttle, "INSERT INTO u VALUES (1, 'a')", 50_000));
        let mut waiting = Box::pin(throttle.admit(INSERT, 50_000, None));
        assert!(waiting.as_mut().now_or_never().is_none());
        throttle.set(false);
        assert!(waiting.now_or_never().unwrap().is_ok() && !waits(&throttle, INSERT, 50_000));
    }

    #[tokio::test]
    async fn a_write_goes_on_after_its_timeout_or_two_seconds_though_the_overload_lasts() {
        for timeout in [Duration::from_millis(10), Duration::from_secs(3600)] {
            let throttle = flooded();
            let limit = timeout.min(LONGEST_WAIT) + Duration::from_millis(900);
            let admitted = throttle.admit(INSERT, 50_000, Some(timeout));
            assert!(tokio::time::timeout(limit, admitted).await.unwrap().is_ok());
        }
    }

    #[tokio::test]
    async fn clients_that_leave_early_or_send_without_waiting_are_held_back_too() {
        let throttle = flooded();
        let turns = (0..100).map(|_| throttle.admit(INSERT, 50, None).now_or_never().unwrap());
        drop(turns.map(|turn| turn.unwrap().begin()).collect::<Vec<_>>());
        assert!(waits(&throttle, INSERT, 50));
        let mut writes: Vec<_> =
            (0..1000).map(|_| Box::pin(throttle.admit(INSERT, 50_000, None))).collect();
        let refused = writes.iter_mut().filter_map(|write| write.now_or_never()?.err());
        assert_eq!(refused.count(), 1000 - MAX_WAITING);
        assert!(!waits(&throttle, "DELETE FROM t", 50));
    }
}
