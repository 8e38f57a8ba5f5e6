//! `rusqlite`, linked with a SQLite whose known wrong answers are edited out by `edits.toml`.
//!
//! The workspace knows this crate as `rusqlite`, so no connection can be opened on any other build.

pub use rusqlite::*;
