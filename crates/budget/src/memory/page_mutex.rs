//! Takes away the one mutex that all of SQLite's connections take for each page that they allocate or free.
//!
//! Every reader frees its whole cache after every commit, so whenever one lost its core meanwhile, all reads
//! waited. While SQLite has no buffer of pages to share out, the mutex guards only two statistics that nothing reads.

use std::ffi::c_int;
use std::sync::OnceLock;

use rusqlite::ffi::{self, sqlite3_mutex, sqlite3_mutex_methods};

type Alloc = unsafe extern "C" fn(c_int) -> *mut sqlite3_mutex;

static DEFAULT: OnceLock<Alloc> = OnceLock::new();

/// # Safety
/// SQLite must not be in use yet, and must never be given a buffer of pages.
pub(super) unsafe fn remove() {
    // SAFETY: each option gets the argument that it takes, and SQLite copies the methods.
    unsafe {
        // SQLite chooses its default methods at the first call for a mutex.
        ffi::sqlite3_mutex_alloc(ffi::SQLITE_MUTEX_STATIC_APP1);
        let mut methods = std::mem::zeroed::<sqlite3_mutex_methods>();
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMUTEX, &raw mut methods);
        if methods.xMutexAlloc.replace(alloc).is_some_and(|default| DEFAULT.set(default).is_ok()) {
            ffi::sqlite3_config(ffi::SQLITE_CONFIG_MUTEX, &raw const methods);
        }
    }
}

/// SQLite takes a null pointer for a mutex that is always free.
unsafe extern "C" fn alloc(kind: c_int) -> *mut sqlite3_mutex {
    match DEFAULT.get() {
        // SAFETY: SQLite's argument is passed on as it came.
        Some(default) if kind != ffi::SQLITE_MUTEX_STATIC_PMEM => unsafe { default(kind) },
        _ => std::ptr::null_mut(),
    }
}
