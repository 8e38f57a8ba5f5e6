//! Stops a statement between two function calls, where SQLite does not look at the clock.
//!
//! It looks only at jumps, and thousands of calls on one long value can follow each other with none.
//! But most of them allocate, and SQLite gives a statement up when an allocation is refused.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr::NonNull;
use std::time::{Duration, Instant};

use super::is_confined;

/// Calls on shorter values are too quick to matter.
const LONG_BYTES: usize = 32 << 10;
/// A statement with jumps is stopped the usual way in less. After a refusal, this is also the time
/// in which SQLite may allocate to roll back.
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

thread_local! {
    static SHOULD_STOP: Cell<Option<NonNull<dyn Fn() -> bool>>> = const { Cell::new(None) };
    /// Present once the statement has met a long value.
    static NEXT_LOOK: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Ends the watch, after a panic too.
struct End;

impl Drop for End {
    fn drop(&mut self) {
        SHOULD_STOP.set(None);
        NEXT_LOOK.set(None);
    }
}

/// Runs a client's SQL, and denies it an allocation whenever `should_stop` says so.
pub fn watched<T>(should_stop: &dyn Fn() -> bool, work: impl FnOnce() -> T) -> T {
    // SAFETY: only the lifetime changes, and `_end` forgets the pointer before that is over.
    let should_stop: &'static dyn Fn() -> bool = unsafe { std::mem::transmute(should_stop) };
    SHOULD_STOP.set(Some(should_stop.into()));
    let _end = End;
    work()
}

pub(super) fn note_value(bytes: usize) {
    if bytes > LONG_BYTES && SHOULD_STOP.get().is_some() && NEXT_LOOK.get().is_none() {
        NEXT_LOOK.set(Some(Instant::now() + BETWEEN_LOOKS));
    }
}

/// Whether SQLite must be denied its next allocation.
#[inline]
pub(crate) fn is_overtime() -> bool {
    NEXT_LOOK.get().is_some_and(look)
}

#[cold]
fn look(due: Instant) -> bool {
    let now = Instant::now();
    if now < due || !is_confined() {
        return false;
    }
    NEXT_LOOK.set(Some(now + BETWEEN_LOOKS));
    // SAFETY: `watched` still borrows the closure, on this thread.
    SHOULD_STOP.get().is_some_and(|should_stop| unsafe { should_stop.as_ref() }())
}
