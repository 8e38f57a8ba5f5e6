//! Why a request failed, on any interface.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Follows the key in each refusal of a write whose idempotency key the node cannot judge.
pub const KEY_NOT_RUN: &str = "was not run now";

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApiError {
    pub error: String,
    pub code: Code,
    /// The statement at fault, counted from 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub statement: Option<usize>,
    /// With [`Code::Unconfirmed`], the token of the committed write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// The kinds of failure. Only `Unconfirmed` and `UnknownOutcome` can leave a write behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request's JSON, parameters or headers are wrong.
    BadRequest,
    /// SQLite or the schema rules refused a statement.
    BadSql,
    /// The request reaches for something that clients may not touch.
    Forbidden,
    Unauthorized,
    NotFound,
    /// A key, `NOT NULL` or `CHECK` constraint failed.
    Constraint,
    /// The request contradicts an earlier one.
    Conflict,
    TooLarge,
    /// The statements ran past their time limit.
    Timeout,
    Overloaded,
    /// The node is starting, catching up or recovering.
    NotReady,
    NoMajority,
    /// The write is committed here, but too few peers confirmed it in time.
    Unconfirmed,
    /// The node did not get the write named by `?after=` in time.
    TokenTimeout,
    /// The token is so old that the fleet no longer knows whether it kept those writes.
    TokenExpired,
    /// A subscription cannot go on from where the client is. Subscribe afresh.
    StartOver,
    /// The lease has ended, or is another node's. Take a new one.
    LeaseGone,
    /// The change may or may not take effect.
    UnknownOutcome,
    /// A fault in the node, or a code that this client does not know.
    #[serde(other)]
    Internal,
}

impl Code {
    /// Whether nothing was written and the same request may succeed shortly.
    pub fn is_retryable(self) -> bool {
        matches!(self, Self::Overloaded | Self::NotReady | Self::NoMajority)
    }
}

impl ApiError {
    pub fn new(code: Code, error: impl fmt::Display) -> Self {
        Self { error: error.to_string(), code, statement: None, token: None }
    }
}

impl fmt::Display for ApiError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.error)
    }
}

impl std::error::Error for ApiError {}
