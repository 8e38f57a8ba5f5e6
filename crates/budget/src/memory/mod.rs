//! One allocator for Rust and SQLite, in every program that has the store.
//!
//! A write's statements are allocated on one thread and freed on another, and changed pages come
//! and go by the thousand. With the C library's allocator that was an eighth of the writer's time.
//! It also tells the [`budget`] what is in use, and lets that refuse clients' SQL more.
#![allow(unsafe_code)]

mod page_mutex;
mod recent;
pub(crate) mod spool;
pub(crate) mod sums;

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_long, c_void};
use std::ptr;

use libmimalloc_sys as mi;
use mimalloc::MiMalloc;
use rusqlite::ffi;

use self::recent::Class;
use crate::budget::{self, count, weight};

#[global_allocator]
static ALLOCATOR: Counted = Counted;

struct Counted;

/// Freed memory goes back to the system after a small multiple of this. Any sooner, and each batch
/// has to fault its pages in again.
const PURGE_MILLIS: c_long = 200;

/// Gives SQLite this allocator. It does nothing once SQLite is in use.
pub fn configure() {
    let methods = ffi::sqlite3_mem_methods {
        xMalloc: Some(malloc),
        xFree: Some(free),
        xRealloc: Some(realloc),
        xSize: Some(size),
        xRoundup: Some(round_up),
        xInit: Some(start),
        xShutdown: None,
        pAppData: std::ptr::null_mut(),
    };
    // SAFETY: each option gets the arguments that it takes, and SQLite copies the methods.
    unsafe {
        mi::mi_option_set_default(mi::mi_option_purge_delay, PURGE_MILLIS);
        if ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &methods) != ffi::SQLITE_OK {
            return;
        }
        // Counting allocations takes a lock that all threads share.
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0);
        // Each temporary table of each statement would otherwise begin by taking room for 20 pages.
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_PAGECACHE, ptr::null_mut::<c_void>(), 0, 0);
        page_mutex::remove();
    }
    budget::limit_temporary_files();
}

/// Returns freed memory to the system at once, and not within a second.
pub fn give_back() {
    recent::release();
    // SAFETY: it takes no pointers, and any thread may call it.
    unsafe { mi::mi_collect(true) }
}

/// While this is on, the allocator keeps no freed memory for its next blocks.
pub(crate) fn purge_at_once(is_on: bool) {
    // SAFETY: it takes no pointers, and the allocator reads the option afresh at each use.
    let delay = |millis| unsafe { mi::mi_option_set(mi::mi_option_purge_delay, millis) };
    if is_on {
        // What waits for the delay to pass is collected only while there is one.
        delay(1);
        give_back();
    }
    delay(if is_on { 0 } else { PURGE_MILLIS });
}

fn counted(block: *mut u8, bytes: usize) -> *mut u8 {
    count(weight(block.addr(), bytes));
    block
}

#[inline]
fn class_of(layout: Layout, bytes: usize) -> Option<Class> {
    Class::of(bytes).filter(|_| layout.align() <= recent::ALIGN)
}

// SAFETY: a layout that has a class always gets a block of that class, and others are passed on.
unsafe impl GlobalAlloc for Counted {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = match class_of(layout, layout.size()) {
            Some(class) => recent::take(class),
            // SAFETY: by the caller's promise.
            None => unsafe { MiMalloc.alloc(layout) },
        };
        counted(block, layout.size())
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: by the caller's promise, and a new block has room for its layout.
        unsafe {
            if class_of(layout, layout.size()).is_none() {
                return counted(MiMalloc.alloc_zeroed(layout), layout.size());
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-weight(block.addr(), layout.size()));
        // SAFETY: by the caller's promise.
        unsafe {
            match class_of(layout, layout.size()) {
                Some(class) => recent::give(class, block),
                None => MiMalloc.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        let classes = (class_of(layout, layout.size()), class_of(layout, bytes));
        // SAFETY: by the caller's promise, and the copy fits both blocks.
        unsafe {
            if classes.0 != classes.1 {
                let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                return moved;
            }
            let moved =
                if classes.0.is_some() { block } else { MiMalloc.realloc(block, layout, bytes) };
            if !moved.is_null() {
                count(weight(moved.addr(), bytes) - weight(block.addr(), layout.size()));
            }
            moved
        }
    }
}

/// A refused block has not been touched, so it never took any memory.
unsafe extern "C" fn malloc(bytes: c_int) -> *mut c_void {
    if !budget::may_descend() || budget::is_overtime() {
        return ptr::null_mut();
    }
    if bytes as usize > budget::NOTED_BYTES {
        budget::note_value(bytes as usize);
    }
    // SAFETY: any size may be asked for, and a refused block is not used again.
    unsafe {
        let block = match Class::of(bytes as usize) {
            Some(class) => recent::take(class).cast(),
            None => mi::mi_malloc(bytes as usize),
        };
        let weight = weight(block.addr(), mi::mi_usable_size(block));
        count(weight);
        if weight == 0 || budget::may_allocate(weight) {
            return block;
        }
        count(-weight);
        mi::mi_free(block);
        ptr::null_mut()
    }
}

unsafe extern "C" fn free(block: *mut c_void) {
    // SAFETY: SQLite passes only blocks that it got from here. Null has no size, and so no class.
    unsafe {
        let bytes = mi::mi_usable_size(block);
        let weight = weight(block.addr(), bytes);
        if weight != 0 {
            count(-weight);
            budget::forget(weight);
        }
        match Class::of(bytes).filter(|class| class.bytes() == bytes) {
            Some(class) => recent::give(class, block.cast()),
            None => mi::mi_free(block),
        }
    }
}

unsafe extern "C" fn realloc(block: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: SQLite passes only blocks that it got from here, and the copy fits both.
    unsafe {
        let (had, wanted) = (mi::mi_usable_size(block), bytes as usize);
        if (had / 2..=had).contains(&wanted) {
            return block;
        }
        let moved = malloc(bytes);
        if !moved.is_null() {
            ptr::copy_nonoverlapping(block.cast::<u8>(), moved.cast(), had.min(wanted));
            free(block);
        }
        moved
    }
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
