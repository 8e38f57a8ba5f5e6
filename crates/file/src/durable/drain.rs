//! Makes a gap among the node's own long reads, so that the write-ahead log can start over.
//!
//! SQLite starts the log over only at a moment when no read uses it, and reads that overlap never
//! leave one. So each long read takes a [`Lease`]. Once the log is long, new ones wait until the open
//! ones have ended. If those take too long, they are stopped at the log's limit and run again.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use meshrow_model::{ApiError, Code};
use parking_lot::{Condvar, Mutex};

use super::Packing;

/// The log's limit, on a disk with room.
pub const MAX_WAL_BYTES: u64 = 1 << 30;
/// New reads wait this long for each MiB that the log has, so they seldom wait for long.
const PATIENCE_FOR_MIB: Duration = Duration::from_millis(16);
const PATIENCE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// For the checkpoint, once the reads have ended.
const CHECKPOINT_TIME: Duration = Duration::from_millis(500);
/// The same after reads were stopped, when there is much more to copy.
const LONG_CHECKPOINT_TIME: Duration = Duration::from_secs(5);
/// A little more than an open transaction keeps its snapshot, and the longest that a read waits.
const TRANSACTION_TIME: Duration = Duration::from_secs(6);
/// A little more than a slow write may run.
const WRITE_TIME: Duration = Duration::from_secs(35);
/// A read that has been stopped this often in a row is not run again.
const MAX_STOPS: u32 = 4;

static OPEN: Mutex<BTreeMap<PathBuf, Weak<Drain>>> = Mutex::new(BTreeMap::new());

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadKind {
    /// It can be stopped and run again, and usually ends within milliseconds. So it need not wait
    /// while other reads are open.
    Brief,
    /// It can be stopped and run again.
    Repeatable,
    /// It cannot be stopped, and has a time limit of its own.
    Firm,
}

#[derive(Default)]
pub struct Drain {
    state: Mutex<State>,
    changed: Condvar,
    /// Reads that can be stopped must stop.
    stopping: AtomicBool,
    /// The log is at its limit.
    is_forced: AtomicBool,
    /// All the bytes that have been added to the log.
    written: AtomicU64,
    /// What the log, and the journals too, may take of the disk.
    room: AtomicU64,
    packing: Mutex<Packing>,
    /// How often a repair has taken the file back to before a commit that it had shown.
    setbacks: AtomicU64,
}

#[derive(Default)]
struct State {
    /// By age.
    leases: BTreeMap<u64, (Instant, ReadKind)>,
    last_lease: u64,
    /// Present while new reads wait.
    closed_until: Option<Instant>,
}

pub enum Progress {
    Waiting,
    Drained,
    TimedOut,
}

/// Keep it for as long as the read is open.
pub struct Lease {
    drain: Arc<Drain>,
    number: u64,
    began: Instant,
    written: u64,
    /// It has been told to stop. That holds even if the gap ends first, so that a read which was
    /// interrupted can still learn why.
    is_stopped: AtomicBool,
}

impl State {
    fn has_firm(&self) -> bool {
        self.leases.values().any(|(_, kind)| *kind == ReadKind::Firm)
    }
}

impl Drain {
    /// The one that all connections to the file at `path` share.
    pub fn of(path: &Path) -> Arc<Self> {
        let mut open = OPEN.lock();
        open.get(path).and_then(Weak::upgrade).unwrap_or_else(|| {
            let drain = Arc::new(Self { room: MAX_WAL_BYTES.into(), ..Self::default() });
            open.retain(|_, drain| drain.strong_count() > 0);
            open.insert(path.to_owned(), Arc::downgrade(&drain));
            drain
        })
    }

    /// Call it before any read can see the earlier commit.
    pub fn note_setback(&self) {
        self.setbacks.fetch_add(1, SeqCst);
    }

    pub fn setbacks(&self) -> u64 {
        self.setbacks.load(SeqCst)
    }

    /// Waits for any gap to be over. Call it before the read begins, and never on the writer's thread.
    pub fn lease(self: &Arc<Self>, kind: ReadKind) -> Lease {
        let (mut state, latest) = (self.state.lock(), Instant::now() + TRANSACTION_TIME);
        while let Some(until) = state.closed_until {
            let now = Instant::now();
            if now >= until {
                self.reopen(&mut state);
            } else if now >= latest || self.lets_pass(&state, kind) {
                break;
            } else {
                self.changed.wait_until(&mut state, until.min(latest));
            }
        }
        state.last_lease += 1;
        let (number, began) = (state.last_lease, Instant::now());
        state.leases.insert(number, (began, kind));
        self.stop_if_due(&mut state);
        let written = self.written.load(Relaxed);
        Lease { drain: self.clone(), number, began, written, is_stopped: false.into() }
    }

    /// While the gap has to wait for other reads anyway, one that will not delay it may begin.
    fn lets_pass(&self, state: &State, kind: ReadKind) -> bool {
        match self.is_forced.load(Relaxed) {
            true => kind != ReadKind::Firm && state.has_firm(),
            false => kind == ReadKind::Brief && !state.leases.is_empty(),
        }
    }

    /// Stopping reads gains nothing while one is open that cannot be stopped.
    fn stop_if_due(&self, state: &mut State) {
        let is_due = self.is_forced.load(Relaxed) && !state.has_firm();
        if !self.stopping.swap(is_due, Relaxed) && is_due {
            state.closed_until = Some(Instant::now() + LONG_CHECKPOINT_TIME);
        }
    }

    /// Makes new reads wait, and says whether it did. It does not if the open ones are unlikely to
    /// end in the time that a log of `wal_bytes` is worth.
    pub fn close(&self, wal_bytes: u64) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let patience = (PATIENCE_FOR_MIB * (wal_bytes >> 20) as u32).clamp(PATIENCE.0, PATIENCE.1);
        let is_forced = wal_bytes >= self.limit();
        if !is_forced && state.leases.values().next().is_some_and(|(at, _)| *at + patience < now) {
            return false;
        }
        let time = if is_forced { WRITE_TIME } else { patience + CHECKPOINT_TIME };
        state.closed_until = Some(now + time);
        self.is_forced.store(is_forced, Relaxed);
        self.stop_if_due(&mut state);
        true
    }

    pub fn progress(&self) -> Progress {
        let state = self.state.lock();
        match state.closed_until.filter(|until| Instant::now() < *until) {
            None => Progress::TimedOut,
            Some(_) if state.leases.is_empty() => Progress::Drained,
            Some(_) => Progress::Waiting,
        }
    }

    pub fn open(&self) {
        self.reopen(&mut self.state.lock());
    }

    fn reopen(&self, state: &mut State) {
        state.closed_until = None;
        self.is_forced.store(false, Relaxed);
        self.stopping.store(false, Relaxed);
        self.changed.notify_all();
    }

    pub fn has_leases(&self) -> bool {
        !self.state.lock().leases.is_empty()
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().closed_until.is_some()
    }

    pub fn add_written(&self, bytes: u64) {
        self.written.fetch_add(bytes, Relaxed);
    }

    /// The length of the log at which reads are stopped.
    pub fn limit(&self) -> u64 {
        self.room().min(MAX_WAL_BYTES)
    }

    pub fn room(&self) -> u64 {
        self.room.load(Relaxed)
    }

    pub fn packing(&self) -> Packing {
        *self.packing.lock()
    }

    pub fn set_packing(&self, packing: Packing) {
        *self.packing.lock() = packing;
    }

    pub fn set_limit(&self, bytes: u64) {
        self.room.store(bytes, Relaxed);
    }
}

impl Lease {
    /// Why the read must stop, if it must. With [`Code::StartOver`] it should run again.
    pub fn must_stop(&self, earlier_stops: u32) -> Option<ApiError> {
        if self.drain.stopping.load(Relaxed) {
            self.is_stopped.store(true, Relaxed);
        } else if !self.is_stopped.load(Relaxed) {
            return None;
        }
        // Another run would have the whole limit to itself, so it helps only if this one had not.
        let (held, limit) = (self.drain.written.load(Relaxed) - self.written, self.drain.limit());
        let may_help = held < limit / 4 * 3 || self.began.elapsed() < PATIENCE.1;
        Some(if may_help && earlier_stops < MAX_STOPS {
            ApiError::new(Code::StartOver, "start over: the read gave way to a checkpoint")
        } else {
            let message = format!(
                "the query was stopped, because it held back too many newer writes: the limit is {} MiB",
                limit >> 20
            );
            ApiError::new(Code::Timeout, message)
        })
    }

    /// Whether the log is at its limit, and this is older than a transaction's snapshot should be.
    pub fn is_overdue(&self) -> bool {
        self.drain.is_forced.load(Relaxed) && self.began.elapsed() > TRANSACTION_TIME
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut state = self.drain.state.lock();
        state.leases.remove(&self.number);
        self.drain.stop_if_due(&mut state);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_was_stopped_can_learn_why_after_the_gap_has_ended() {
        let drain = Drain::of(tempfile::tempdir().unwrap().path());
        let [stopped, spared] = [(); 2].map(|()| drain.lease(ReadKind::Repeatable));
        assert!(drain.close(MAX_WAL_BYTES) && stopped.must_stop(0).is_some());
        drain.open();
        assert_eq!(stopped.must_stop(0).map(|error| error.code), Some(Code::StartOver));
        assert!(spared.must_stop(0).is_none());
    }
}
