//! Limits the memory and the stack of the client's SQL that a thread is running.
//!
//! SQLite's own limits are on a statement's text, and inlining its subqueries can make a short one
//! exponentially large or arbitrarily deep. But it allocates at each step of that, and recovers from
//! a refused allocation. So the allocator asks here.

use std::cell::Cell;
use std::io;

use meshrow_model::{ApiError, Code};

use super::{disk, heap};

/// The stack of a thread that runs clients' SQL. SQLite walks a tree without allocating, in frames
/// several times as large as those that built it, so this is far above [`MAX_DESCENT`].
pub const STACK_BYTES: usize = 16 << 20;
/// The stack that SQLite may be using when it allocates. Its deepest expression takes 560 KB.
const MAX_DESCENT: usize = 1 << 20;
/// After a statement that went this deep, the thread gives its stack's pages back.
const USUAL_DESCENT: usize = 64 << 10;
/// A statement gets this much however little is left. It gets as much again after a refusal, so
/// that SQLite can roll it back.
const GRANTED_BYTES: isize = 1 << 20;
/// After a statement that took this much, the thread gives what it has freed back to the system.
const USUAL_BYTES: isize = 8 << 20;
/// Compiling may take this much, and [`COMPILED_FOR_BYTE`] for each byte of text.
const COMPILED_BYTES: usize = 32 << 20;
const COMPILED_FOR_BYTE: usize = 128;

/// Why something was denied. It holds no message, since it is made inside the allocator.
#[derive(Clone, Copy)]
pub(super) enum Refusal {
    TooDeep,
    TooComplex,
    Memory(usize),
    Disk { is_crowded: bool },
    Files,
}

struct Running {
    /// The lowest address that the stack may reach, or 0 while no client's SQL runs.
    floor: Cell<usize>,
    went_deep: Cell<bool>,
    /// What SQLite has allocated for it, less what it has freed.
    grown: Cell<isize>,
    went_large: Cell<bool>,
    most: Cell<isize>,
    refusal: Cell<Option<Refusal>>,
}

thread_local! {
    static RUNNING: Running = const {
        Running {
            floor: Cell::new(0),
            went_deep: Cell::new(false),
            grown: Cell::new(0),
            went_large: Cell::new(false),
            most: Cell::new(isize::MAX),
            refusal: Cell::new(None),
        }
    };
}

/// Puts the floor back, after a panic too.
struct Floor(usize);

impl Floor {
    fn set(floor: usize) -> Self {
        Self(RUNNING.with(|running| running.floor.replace(floor)))
    }
}

impl Drop for Floor {
    fn drop(&mut self) {
        RUNNING.with(|running| running.floor.set(self.0));
    }
}

#[inline(always)]
fn stack_address() -> usize {
    let tombstone = 0_u8;
    std::ptr::from_ref(std::hint::black_box(&tombstone)).addr()
}

/// Runs a client's SQL, on a thread with [`STACK_BYTES`]. If it was denied anything, this fails
/// whatever `work` made of that. SQLite may then have rolled back the connection's transaction.
pub fn confine<T>(work: impl FnOnce() -> T) -> Result<T, ApiError> {
    if !is_confined() {
        RUNNING.with(|running| {
            running.grown.set(0);
            running.most.set(isize::MAX);
            running.refusal.set(None);
        });
    }
    let _floor = Floor::set(stack_address().saturating_sub(MAX_DESCENT));
    let outcome = work();
    if RUNNING.with(|running| running.went_deep.take()) {
        give_back_stack();
    }
    if RUNNING.with(|running| running.went_large.take()) {
        crate::give_back();
    }
    refusal().map_or(Ok(outcome), Err)
}

/// Hundreds of threads may run SQL in turn, and each would keep megabytes.
#[allow(unsafe_code)]
fn give_back_stack() {
    // SAFETY: the range is this thread's own stack, and ends far below any frame that is in use.
    #[cfg(target_os = "linux")]
    unsafe {
        let (mut attributes, mut start, mut len) = (std::mem::zeroed(), std::ptr::null_mut(), 0);
        if libc::pthread_getattr_np(libc::pthread_self(), &mut attributes) == 0 {
            libc::pthread_attr_getstack(&attributes, &mut start, &mut len);
            libc::pthread_attr_destroy(&mut attributes);
            let unused = stack_address().saturating_sub(start.addr() + 2 * USUAL_DESCENT);
            libc::madvise(start, unused.min(len), libc::MADV_DONTNEED);
        }
    }
}

/// Inside [`confine`], for compiling `text_bytes` of SQL.
pub fn compiling<T>(text_bytes: usize, work: impl FnOnce() -> T) -> T {
    let allowed = (COMPILED_BYTES + COMPILED_FOR_BYTE * text_bytes).cast_signed();
    let outer = RUNNING.with(|running| running.most.replace(running.grown.get() + allowed));
    let outcome = work();
    RUNNING.with(|running| running.most.set(outer));
    outcome
}

/// Inside [`confine`], for calls that cannot take a refused allocation.
pub fn unconfined<T>(work: impl FnOnce() -> T) -> T {
    let _floor = Floor::set(0);
    work()
}

pub fn is_confined() -> bool {
    RUNNING.with(|running| running.floor.get() != 0)
}

/// What the SQL in [`confine`] has been denied so far.
pub fn refusal() -> Option<ApiError> {
    RUNNING.with(|running| running.refusal.get()).filter(|_| is_confined()).map(ApiError::from)
}

/// Notes a refusal for [`confine`], since SQLite passes on only an error code.
pub(super) fn refuse(refusal: Refusal) -> Refusal {
    RUNNING.with(|running| running.refusal.update(|first| first.or(Some(refusal))));
    refusal
}

/// Does work that the SQL can do without, so that a refusal of it does not fail [`confine`].
pub fn optionally<T>(work: impl FnOnce() -> T) -> T {
    let earlier = RUNNING.with(|running| running.refusal.get());
    let outcome = work();
    RUNNING.with(|running| running.refusal.set(earlier));
    outcome
}

/// Room for a function that the SQL has called to take `bytes` outside SQLite.
pub fn reserve_for_call(bytes: usize) -> Result<heap::Reservation, ApiError> {
    if bytes.cast_signed() <= GRANTED_BYTES {
        return Ok(heap::Reservation::default());
    }
    RUNNING.with(|running| {
        running.went_large.update(|went| went || bytes.cast_signed() > USUAL_BYTES)
    });
    heap::reserve(bytes).map_err(|_| refuse(Refusal::Memory(bytes)).into())
}

/// Whether SQLite may allocate at this depth of the stack.
#[inline]
pub fn may_descend() -> bool {
    let (here, floor) = (stack_address(), RUNNING.with(|running| running.floor.get()));
    if here >= floor + (MAX_DESCENT - USUAL_DESCENT) {
        return true;
    }
    RUNNING.with(|running| running.went_deep.set(true));
    if here < floor {
        refuse(Refusal::TooDeep);
    }
    here >= floor
}

/// Whether SQLite may keep a block of this weight, which the heap's count includes.
pub fn may_allocate(weight: isize) -> bool {
    RUNNING.with(|running| {
        if running.floor.get() == 0 {
            return true;
        }
        let grown = running.grown.get() + weight;
        running.went_large.update(|went| went || grown > USUAL_BYTES);
        let refusal = if grown > running.most.get() {
            Refusal::TooComplex
        } else if grown > GRANTED_BYTES && !heap::fits(grown.cast_unsigned(), 0) {
            Refusal::Memory(grown.cast_unsigned())
        } else {
            running.grown.set(grown);
            return true;
        };
        refuse(refusal);
        running.grown.set(0);
        false
    })
}

/// Notes that SQLite has freed a block of this weight.
pub fn forget(weight: isize) {
    RUNNING.with(|running| running.grown.update(|grown| grown.saturating_sub(weight)));
}

impl From<Refusal> for ApiError {
    fn from(refusal: Refusal) -> Self {
        let inlined = "once its views and subqueries are inlined: simplify it, or write \
                       AS MATERIALIZED in its WITH clause";
        match refusal {
            Refusal::TooDeep => {
                Self::new(Code::TooLarge, format!("the statement is nested too deeply {inlined}"))
            }
            Refusal::TooComplex => {
                Self::new(Code::TooLarge, format!("the statement is too large {inlined}"))
            }
            Refusal::Memory(size) => heap::shortage(size),
            Refusal::Disk { is_crowded } => disk::shortage(is_crowded),
            Refusal::Files => {
                Self::new(Code::Overloaded, "the node is near its limit of open files")
            }
        }
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> Self {
        Self::new(io::ErrorKind::QuotaExceeded, ApiError::from(refusal))
    }
}
