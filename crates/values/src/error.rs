//! Failures, with PostgreSQL's codes.

use std::fmt;

pub type Result<T, E = Error> = std::result::Result<T, E>;

pub(crate) const UNSUPPORTED: &str = "0A000";
pub(crate) const MANY_ROWS: &str = "21000";
pub(crate) const TOO_LONG: &str = "22001";
pub(crate) const OUT_OF_RANGE: &str = "22003";
pub(crate) const BAD_TIME: &str = "22007";
pub(crate) const TIME_OUT_OF_RANGE: &str = "22008";
pub(crate) const BAD_LENGTH: &str = "22011";
pub(crate) const DIVISION_BY_ZERO: &str = "22012";
pub(crate) const BAD_ARGUMENT: &str = "22023";
pub(crate) const BAD_TEXT: &str = "22P02";
pub(crate) const MISMATCH: &str = "42804";
const STATES: [&str; 11] = [
    BAD_LENGTH,
    TOO_LONG,
    UNSUPPORTED,
    MANY_ROWS,
    OUT_OF_RANGE,
    BAD_TIME,
    TIME_OUT_OF_RANGE,
    DIVISION_BY_ZERO,
    BAD_ARGUMENT,
    BAD_TEXT,
    MISMATCH,
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Error {
    /// The SQLSTATE.
    pub state: &'static str,
    pub message: String,
}

impl Error {
    pub(crate) fn new(state: &'static str, message: impl Into<String>) -> Self {
        Self { state, message: message.into() }
    }

    pub(crate) fn unsupported(what: impl fmt::Display) -> Self {
        Self::new(UNSUPPORTED, format!("{what} is not supported"))
    }

    pub(crate) fn invalid(kind: &str, text: &str) -> Self {
        Self::new(BAD_TEXT, format!("invalid input syntax for type {kind}: \"{text:.200}\""))
    }

    pub(crate) fn out_of_range(kind: &str) -> Self {
        Self::new(OUT_OF_RANGE, format!("{kind} out of range"))
    }

    pub(crate) fn division_by_zero() -> Self {
        Self::new(DIVISION_BY_ZERO, "division by zero")
    }

    /// Reads back an error that has passed through SQLite, which keeps only its text.
    pub fn from_text(text: &str) -> Option<Self> {
        let (message, state) = text.strip_suffix(')')?.rsplit_once(" (SQLSTATE ")?;
        Some(Self::new(STATES.into_iter().find(|known| *known == state)?, message))
    }
}

impl fmt::Display for Error {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} (SQLSTATE {})", self.message, self.state)
    }
}

impl std::error::Error for Error {}
