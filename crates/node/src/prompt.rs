//! Asks the kernel to run a thread as soon as it wakes.
//!
//! Linux lets a running thread finish its slice of about 3 ms before one that has just woken, so a
//! read of 50 µs can wait that long behind the writer or a checkpoint. A thread that asks for
//! shorter slices goes first. It gets no larger share of the processor, and needs no privilege.
//! Kernels before 6.12 ignore the request.

use std::cell::Cell;

/// The least that Linux allows.
const SHORT_SLICE_NANOS: u64 = 100_000;

thread_local! {
    static PROMPT: Cell<bool> = const { Cell::new(false) };
}

/// For the calling thread. Threads and processes that it starts are ordinary again.
pub(crate) fn set(prompt: bool) {
    if PROMPT.replace(prompt) != prompt {
        ask_for_slice(if prompt { SHORT_SLICE_NANOS } else { 0 });
    }
}

/// Zero is the kernel's default. A refusal only costs time.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn ask_for_slice(nanos: u64) {
    // SAFETY: a zeroed `sched_attr` is valid, and both calls get its address and its size.
    unsafe {
        let (mut attr, size) =
            (std::mem::zeroed::<libc::sched_attr>(), size_of::<libc::sched_attr>());
        let known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attr, size, 0) == 0;
        // An operator's own choice of policy or of a higher priority stands.
        if known && attr.sched_policy == libc::SCHED_OTHER as u32 && attr.sched_nice >= 0 {
            (attr.sched_runtime, attr.sched_flags) = (nanos, libc::SCHED_FLAG_RESET_ON_FORK as u64);
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attr, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn ask_for_slice(_: u64) {}
