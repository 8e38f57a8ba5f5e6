//! PostgreSQL's types as SQLite values, and its operators as SQLite functions.
//!
//! Each [`Type`] has one form in SQLite. Booleans are 0 and 1. Numbers and bytes are SQLite's own,
//! except `numeric`. Everything else is the text that PostgreSQL would print, with times in UTC.
//! The functions serve clients' statements only. No schema can name them, so none of them runs while
//! a peer's write is applied.

mod array;
mod cast;
pub mod clock;
mod documents;
mod error;
mod functions;
mod interval;
mod json;
mod numeric;
mod once;
mod opaque;
mod regular;
mod spellings;
mod sqlite;
mod text;
mod time;
mod types;

pub use array::{Array, MAX_DIMENSIONS};
pub use cast::{cast, is_regular, normalise, parse, parse_bool, print_float};
pub use error::{Error, Result};
pub use functions::{
    Scalar, UNMARKED, becomes_another_number, install, is_inexact_key, is_long_number,
    storable_json, time_bound,
};
pub use interval::Interval;
pub use numeric::{numeric_from_binary, numeric_to_binary};
pub use opaque::{opaque_from_binary, opaque_to_binary};
pub use sqlite::{as_sqlite, from_sqlite, into_sqlite};
pub use text::{like_to_glob, without_padding};
pub use time::{Zone, time_from_binary, time_to_binary, timestamp_of};
pub use types::Type;
