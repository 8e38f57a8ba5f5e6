//! `rusqlite`, linked with a SQLite whose known wrong answers are edited out by `edits.toml`.
//!
//! The workspace knows this crate as `rusqlite`, so no connection can be opened on any other build.

pub use rusqlite::*;

/// Runs `work`, and says whether a pure function on this thread may meanwhile have given another
/// answer than an unedited SQLite's.
#[allow(unsafe_code)]
pub fn notice_changed_answers<T>(work: impl FnOnce() -> T) -> (T, bool) {
    // SAFETY: `edits.toml` defines it so. It only reads a counter of this thread.
    unsafe extern "C" {
        safe fn meshrow_changed_answers() -> std::ffi::c_uint;
    }
    let before = meshrow_changed_answers();
    (work(), meshrow_changed_answers() != before)
}
