//! The time, as SQLite asks its file layer for it.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::time::UNIX_EPOCH;

use meshrow_values::clock;
use rusqlite::ffi;

/// The Unix epoch, in SQLite's milliseconds since noon on 24 November 4714 BC.
const JULIAN_EPOCH_MILLIS: i64 = 210_866_760_000_000;

/// The clock that all of SQLite's date functions ask, through the file layer.
pub(crate) unsafe extern "C" fn current_time(_: *mut ffi::sqlite3_vfs, out: *mut i64) -> c_int {
    let now = clock::now();
    if !clock::is_known(now) {
        return ffi::SQLITE_ERROR;
    }
    let since = now.duration_since(UNIX_EPOCH).unwrap_or_default();
    // SQLite rounds a timestamp's text in this way, so `julianday` finds a row's stamp equal to 'now'.
    let millis = ((since.subsec_micros() + 500) / 1000).min(999);
    // SAFETY: SQLite passes a pointer to its own variable.
    unsafe { *out = JULIAN_EPOCH_MILLIS + since.as_secs() as i64 * 1000 + i64::from(millis) };
    ffi::SQLITE_OK
}
