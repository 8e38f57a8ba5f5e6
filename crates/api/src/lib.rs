//! The JSON requests and replies of Meshrow's HTTP interface, shared by the node and its clients.
//!
//! Statements, query events and write replies have Corrosion's shapes, with fields added.

mod admin;
mod error;
mod query;
mod statement;
mod value;
pub mod words;
mod write;

pub use admin::*;
pub use error::{ApiError, Code};
pub use query::{ChangeKind, QueryEvent};
pub use statement::{Params, Statement};
pub use value::{Value, ValueRef};
pub use write::{MigrationReply, SchemaReply, StatementResult, WriteReply};

/// Where a node listens for HTTP unless told otherwise.
pub const DEFAULT_URL: &str = "http://127.0.0.1:7480";

/// The request header that makes a retried write safe.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
