//! Why a subscription's work stopped.

use std::fmt::Display;

use meshrow_api::{ApiError, Code};
use meshrow_store::budget;
use rusqlite::ErrorCode;

pub type Result<T> = std::result::Result<T, Stop>;

#[derive(Debug)]
pub enum Stop {
    /// It used up its time. What it did so far stands, and a full run completes it.
    OverBudget,
    /// It met values so long that a function call might outlast its time. The same holds.
    TooLong(ApiError),
    Failed(ApiError),
}

impl From<rusqlite::Error> for Stop {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::OperationInterrupted) => Self::OverBudget,
            Some(ErrorCode::TooBig) => Self::TooLong(ApiError::new(Code::BadSql, error)),
            _ if let Some(error) = budget::too_long(&error.to_string()) => Self::TooLong(error),
            _ if error.to_string() == meshrow_values::clock::UNKNOWN => {
                Self::Failed(meshrow_store::unknown_time())
            }
            Some(ErrorCode::Unknown | ErrorCode::TypeMismatch) | None => {
                Self::Failed(ApiError::new(Code::BadSql, error))
            }
            Some(ErrorCode::AuthorizationForStatementDenied) => {
                Self::Failed(ApiError::new(Code::Forbidden, error))
            }
            Some(_) => Self::Failed(storage(error)),
        }
    }
}

impl From<std::io::Error> for Stop {
    fn from(error: std::io::Error) -> Self {
        Self::Failed(error.downcast().unwrap_or_else(storage))
    }
}

impl From<ApiError> for Stop {
    fn from(error: ApiError) -> Self {
        Self::Failed(error)
    }
}

impl From<Stop> for ApiError {
    fn from(stop: Stop) -> Self {
        match stop {
            Stop::OverBudget => Self::new(Code::Timeout, "the query ran past its time limit"),
            Stop::TooLong(error) | Stop::Failed(error) => error,
        }
    }
}

pub fn start_over(reason: impl Display) -> ApiError {
    ApiError::new(Code::StartOver, format!("start over: {reason}"))
}

pub fn storage(error: impl Display) -> ApiError {
    ApiError::new(Code::NotReady, format!("storage failed: {error}"))
}

pub fn internal(error: impl Display) -> ApiError {
    ApiError::new(Code::Internal, error)
}
