//! Failures, sorted by whose fault they are.

use std::fmt::Display;

use meshrow_core::follow::Malformed;
use meshrow_core::rows::DecodeError;
use meshrow_model::{ApiError, Code};
use rusqlite::ffi;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// One value, and one row as it is written.
pub const MAX_ROW_BYTES: usize = 64 << 20;
/// In SQLite's words.
const FULL_DISK: &str = "database or disk is full";

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A client's statement was refused. It left no trace, and the batch goes on.
    #[error(transparent)]
    Client(ApiError),
    /// A client's statements outlasted their turn, and should run again where nobody waits for
    /// them. They left no trace, and the batch goes on.
    #[error("the statement outlasted its turn")]
    Slow,
    /// A client's statements must run again once the slow write that is running has ended. They
    /// left no trace, and the batch goes on.
    #[error("the statement must wait for a slow one")]
    Blocked,
    /// A peer's transaction cannot be applied. It left no trace, and the batch goes on.
    #[error("cannot apply the transaction: {0}")]
    Unappliable(String),
    /// The disk or the file failed. The batch is lost, and the database must be opened again.
    #[error("storage failed: {0}")]
    Storage(String),
    /// The file's contents cannot be believed.
    #[error("the file is damaged: {0}")]
    Damaged(String),
}

impl Error {
    pub fn client(code: Code, message: impl Display) -> Self {
        Self::Client(ApiError::new(code, message))
    }

    /// Sorts one of SQLite's result codes, taking the SQL to be a client's.
    pub fn sqlite(code: i32, message: String) -> Self {
        match code & 0xff {
            ffi::SQLITE_CONSTRAINT | ffi::SQLITE_MISMATCH => {
                Self::client(Code::Constraint, message)
            }
            ffi::SQLITE_ERROR if message == meshrow_values::clock::UNKNOWN => {
                Self::Client(unknown_time())
            }
            ffi::SQLITE_ERROR | ffi::SQLITE_RANGE => Self::client(Code::BadSql, message),
            ffi::SQLITE_AUTH => Self::client(Code::Forbidden, message),
            ffi::SQLITE_INTERRUPT => Self::client(Code::Timeout, message),
            ffi::SQLITE_NOMEM => Self::client(Code::TooLarge, message),
            ffi::SQLITE_TOOBIG => Self::client(
                Code::TooLarge,
                format!("a value or row is over the limit of {} MiB", MAX_ROW_BYTES >> 20),
            ),
            ffi::SQLITE_CORRUPT | ffi::SQLITE_NOTADB => {
                crate::integrity::alarm::raise();
                Self::Damaged(message)
            }
            _ => Self::Storage(message),
        }
    }

    /// Whether SQLite found no room on the disk, as it may for a sort.
    pub fn is_full_disk(&self) -> bool {
        matches!(self, Self::Storage(message) if message.ends_with(FULL_DISK))
    }

    pub fn full_disk() -> Self {
        Self::Storage(FULL_DISK.into())
    }

    /// Names the client's statement that failed.
    pub fn in_statement(mut self, index: usize) -> Self {
        if let Self::Client(error) = &mut self {
            error.statement = Some(index);
        }
        self
    }

    /// For SQL that ran on a peer's behalf.
    pub fn blame_peer(self) -> Self {
        match self {
            Self::Client(error) => Self::Unappliable(error.error),
            other => other,
        }
    }

    /// For the store's own SQL, which fails only when the file does.
    pub fn blame_storage(self) -> Self {
        match self {
            Self::Storage(_) | Self::Damaged(_) => self,
            other => Self::Storage(other.to_string()),
        }
    }
}

/// The error for a statement that reads the time while the node cannot tell it.
pub fn unknown_time() -> ApiError {
    let message = "this node cannot believe its clock, so SQL cannot read the time until a peer \
        confirms it, or the node is started with --trust-clock";
    ApiError::new(Code::NotReady, message)
}

pub fn conflict() -> ApiError {
    let message = "could not serialize access: another write changed what this transaction has \
                   seen, so run it again";
    ApiError::new(Code::Conflict, message)
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::sqlite(code_of(&error), error.to_string()).blame_storage()
    }
}

fn code_of(error: &rusqlite::Error) -> i32 {
    error.sqlite_error().map_or(ffi::SQLITE_ERROR, |error| error.extended_code.get())
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}

impl From<meshrow_schema::Error> for Error {
    fn from(error: meshrow_schema::Error) -> Self {
        match &error {
            meshrow_schema::Error::Sqlite(cause) => {
                Self::sqlite(code_of(cause), error.to_string()).blame_peer()
            }
            _ => Self::Unappliable(error.to_string()),
        }
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        Self::client(Code::BadRequest, error)
    }
}

impl From<DecodeError> for Error {
    fn from(error: DecodeError) -> Self {
        Self::Unappliable(error.to_string())
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        match error {
            Error::Client(error) => error,
            Error::Slow | Error::Blocked => Self::new(Code::Timeout, error),
            Error::Unappliable(_) => Self::new(Code::Internal, error),
            Error::Storage(_) | Error::Damaged(_) => Self::new(Code::NotReady, error),
        }
    }
}
