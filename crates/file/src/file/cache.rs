//! Widens a connection's cache in the middle of a client's statement.
//!
//! SQLite never drops a changed page from its cache. Once those fill it, each row reads and checks
//! every page from the root down again. Nothing says beforehand how many rows a statement changes.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr;

use rusqlite::hooks::AuthAction;
use rusqlite::{Connection, ffi};

use crate::budget;

/// Own row changes in one batch that fill most of the usual cache.
pub const ROWS_TO_WIDEN: u64 = 128;

const WIDE_BYTES: usize = 32 << 20;

thread_local! {
    /// Whether this thread's writing connection has a wide cache. It then reads no page from the map,
    /// since such a page is checked again at each use. Each comparison with a long row uses all of its pages.
    pub static IS_WIDE: Cell<bool> = const { Cell::new(false) };
}

pub struct Cache(*mut ffi::sqlite3);

// SAFETY: it moves between threads only inside one of its connection's functions.
unsafe impl Send for Cache {}

impl Cache {
    /// Use it only while `conn` is open, and on the thread that is using that.
    pub fn of(conn: &Connection) -> Self {
        // SAFETY: the handle is only passed back to SQLite.
        Self(unsafe { conn.handle() })
    }

    /// Inside a client's statement, call it [`budget::unconfined`]. It does nothing while memory is short, and says whether
    /// it worked.
    pub fn widen(&self) -> bool {
        if budget::check(WIDE_BYTES).is_err() {
            return false;
        }
        let sql = format!("PRAGMA cache_size = -{}\0", WIDE_BYTES >> 10);
        let (sql, none) = (sql.as_ptr().cast(), ptr::null_mut());
        // SAFETY: the connection is open, and a function that it calls may run statements.
        unsafe { ffi::sqlite3_exec(self.0, sql, None, none, none.cast()) == ffi::SQLITE_OK }
    }
}

/// Whether this is [`Cache::widen`] at work. Clients' SQL is always confined.
pub fn is_widening(action: AuthAction<'_>) -> bool {
    matches!(action, AuthAction::Pragma { pragma_name: "cache_size", .. }) && !budget::is_confined()
}
