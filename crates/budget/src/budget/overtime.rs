//! Interrupts a statement between two function calls.
//!
//! SQLite checks for a timeout only at jumps, and thousands of calls on one long value can run
//! without a jump. So a watchdog thread follows each statement that has met a long value. Once its
//! time is up, its next allocation, read of a long value or pattern match fails.
#![allow(unsafe_code)]

use std::cell::{Cell, OnceCell};
use std::ffi::c_int;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rusqlite::{Connection, ffi};

use super::is_confined;

/// Calls on shorter values are too quick to matter.
const LONG_BYTES: usize = 32 << 10;
/// A statement with jumps is stopped the usual way in less. After a refusal, this is also the time
/// in which SQLite may allocate to roll back.
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
/// SQLite's limits for a statement that must stop.
const LIMITS: [(c_int, c_int); 2] =
    [(ffi::SQLITE_LIMIT_LENGTH, LONG_BYTES as c_int), (ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 0)];

type ShouldStop<'a> = &'a (dyn Fn() -> bool + Sync);

/// What a statement shares with the watcher.
struct Watch {
    conn: AtomicPtr<ffi::sqlite3>,
    first_look: Instant,
    /// Taken away when the statement ends, after which the connection must not be touched.
    should_stop: Mutex<Option<ShouldStop<'static>>>,
    denies_allocation: AtomicBool,
}

/// The statement that a thread is running.
struct Running {
    conn: *mut ffi::sqlite3,
    should_stop: ShouldStop<'static>,
    limits: [(c_int, c_int); 2],
    /// Present once the statement has met a long value.
    watch: OnceCell<Arc<Watch>>,
}

thread_local!(static RUNNING: Cell<Option<NonNull<Running>>> = const { Cell::new(None) });

/// Present while the watcher's thread runs.
static WATCHES: Mutex<Option<Vec<Weak<Watch>>>> = Mutex::new(None);

impl Drop for Running {
    fn drop(&mut self) {
        RUNNING.set(None);
        if let Some(watch) = self.watch.get() {
            *watch.should_stop.lock() = None;
            // SAFETY: `watched` still borrows the connection.
            unsafe { set_limits(self.conn, self.limits) };
        }
    }
}

/// Gives the limits as they were. A negative one stays as it is.
///
/// # Safety
/// The connection is open. It may be in use on another thread: SQLite only stores a word, as it does for
/// an interrupt.
unsafe fn set_limits(conn: *mut ffi::sqlite3, limits: [(c_int, c_int); 2]) -> [(c_int, c_int); 2] {
    // SAFETY: by the caller's promise.
    limits.map(|(kind, value)| (kind, unsafe { ffi::sqlite3_limit(conn, kind, value) }))
}

/// Runs a client's SQL, and makes it fail once `should_stop` says so. That is called on another thread.
pub fn watched<T>(conn: &Connection, should_stop: ShouldStop, work: impl FnOnce() -> T) -> T {
    // SAFETY: only the closure's lifetime changes. Dropping `running` ends all use of it and of the handle.
    let running = unsafe {
        let (conn, should_stop) =
            (conn.handle(), std::mem::transmute::<ShouldStop, ShouldStop>(should_stop));
        let limits = set_limits(conn, LIMITS.map(|(kind, _)| (kind, -1)));
        Running { conn, should_stop, limits, watch: OnceCell::new() }
    };
    RUNNING.set(Some(NonNull::from(&running)));
    work()
}

#[inline]
fn with_running<T>(look: impl FnOnce(&Running) -> T) -> Option<T> {
    // SAFETY: it is on this thread's stack for as long as the pointer is set.
    RUNNING.get().map(|running| look(unsafe { running.as_ref() }))
}

pub(super) fn note_value(bytes: usize) {
    if bytes > LONG_BYTES {
        with_running(|running| _ = running.watch.get_or_init(|| begin_watch(running)));
    }
}

/// Whether SQLite must be denied its next allocation.
#[inline]
pub(crate) fn is_overtime() -> bool {
    let denies = |it: &Arc<Watch>| {
        it.denies_allocation.load(Relaxed)
            && is_confined()
            && it.denies_allocation.swap(false, Relaxed)
    };
    with_running(|running| running.watch.get().is_some_and(denies)) == Some(true)
}

#[cold]
fn begin_watch(running: &Running) -> Arc<Watch> {
    let watch = Arc::new(Watch {
        conn: running.conn.into(),
        first_look: Instant::now() + BETWEEN_LOOKS / 2,
        should_stop: Mutex::new(Some(running.should_stop)),
        denies_allocation: false.into(),
    });
    let mut watches = WATCHES.lock();
    // If no thread can be had, the next statement tries again.
    if watches.is_none()
        && std::thread::Builder::new().name("overtime".into()).spawn(keep_watch).is_ok()
    {
        *watches = Some(Vec::new());
    }
    watches.iter_mut().for_each(|all| all.push(Arc::downgrade(&watch)));
    watch
}

fn keep_watch() {
    loop {
        std::thread::sleep(BETWEEN_LOOKS);
        let mut watches = WATCHES.lock();
        let running: Vec<_> = watches.take().iter().flatten().filter_map(Weak::upgrade).collect();
        if running.is_empty() {
            return;
        }
        *watches = Some(running.iter().map(Arc::downgrade).collect());
        drop(watches);
        for watch in running.iter().filter(|it| it.first_look < Instant::now()) {
            let should_stop = watch.should_stop.lock();
            if should_stop.is_some_and(|should_stop| should_stop()) {
                watch.denies_allocation.store(true, Relaxed);
                // SAFETY: the statement cannot end while the lock is held.
                unsafe { set_limits(watch.conn.load(Relaxed), LIMITS) };
            }
        }
    }
}
