//! One allocator for Rust and SQLite, in every program that has the store.
//!
//! A write's statements are allocated on one thread and freed on another, and changed pages come
//! and go by the thousand. With the C library's allocator that was an eighth of the writer's time.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_long, c_void};

use libmimalloc_sys as mi;
use rusqlite::ffi;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Freed memory goes back to the system after a small multiple of this. Any sooner, and each batch
/// has to fault its pages in again.
const PURGE_MILLIS: c_long = 200;

/// Sets SQLite up for this process. Call it first in `main`; it does nothing once SQLite is in use.
pub fn configure() {
    crate::unreadable::explain_bus_errors();
    let methods = ffi::sqlite3_mem_methods {
        xMalloc: Some(malloc),
        xFree: Some(mi::mi_free),
        xRealloc: Some(realloc),
        xSize: Some(size),
        xRoundup: Some(round_up),
        xInit: Some(start),
        xShutdown: None,
        pAppData: std::ptr::null_mut(),
    };
    // SAFETY: each option gets the one argument that it takes, and SQLite copies the methods.
    unsafe {
        mi::mi_option_set_default(mi::mi_option_purge_delay, PURGE_MILLIS);
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &methods);
        // Counting allocations takes a lock that all threads share.
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0);
    }
}

/// Returns freed memory to the system at once, and not within a second.
pub fn give_back() {
    // SAFETY: it takes no pointers, and any thread may call it.
    unsafe { mi::mi_collect(true) }
}

unsafe extern "C" fn malloc(bytes: c_int) -> *mut c_void {
    // SAFETY: any size may be asked for.
    unsafe { mi::mi_malloc(bytes as usize) }
}

unsafe extern "C" fn realloc(block: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: SQLite passes only blocks that it got from here.
    unsafe { mi::mi_realloc(block, bytes as usize) }
}

unsafe extern "C" fn size(block: *mut c_void) -> c_int {
    // SAFETY: SQLite passes only blocks that it got from here.
    unsafe { mi::mi_usable_size(block) }.try_into().unwrap_or(c_int::MAX)
}

extern "C" fn round_up(bytes: c_int) -> c_int {
    bytes.saturating_add(7) & !7
}

extern "C" fn start(_: *mut c_void) -> c_int {
    ffi::SQLITE_OK
}
