//! The JSON requests and replies of Meshrow's HTTP interface, shared by the node and its clients.
//!
//! Statements, query events and write replies have Corrosion's shapes, with fields added.

mod activity;
mod admin;
mod history;
mod lease;
mod query;
mod trouble;
pub mod words;
mod write;

pub use activity::*;
pub use admin::*;
pub use history::*;
pub use lease::{LeaseReply, LeaseRequest};
pub use meshrow_model::*;
pub use query::{ChangeKind, Level, QueryEvent, StreamPosition};
pub use trouble::*;
pub use write::{MigrationReply, SchemaReply, WriteReply};

/// Where a node listens for HTTP unless told otherwise.
pub const DEFAULT_URL: &str = "http://127.0.0.1:7480";

/// The reply header that names a subscription, as in Corrosion.
pub const QUERY_ID_HEADER: &str = "corro-query-id";
/// The reply header that is equal for subscriptions to the same statement.
pub const QUERY_HASH_HEADER: &str = "corro-query-hash";
/// The reply header that says whether a subscription costs only what changes: `true` or `false`.
pub const INCREMENTAL_HEADER: &str = "meshrow-incremental";

/// The request header that makes a retried write safe.
pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";

/// With this request header, each row of a query ends in two more cells for each text that is not UTF-8:
/// its column's number from 0, and its bytes.
pub const TEXT_BYTES_HEADER: &str = "meshrow-text-bytes";

/// The HTTP status that carries a code.
pub fn http_status(code: Code) -> u16 {
    match code {
        Code::BadRequest | Code::BadSql | Code::Forbidden => 400,
        Code::Unauthorized => 401,
        Code::NotFound => 404,
        Code::Timeout => 408,
        Code::Constraint | Code::Conflict => 409,
        Code::StartOver | Code::TokenExpired | Code::LeaseGone => 410,
        Code::TooLarge => 413,
        Code::Overloaded => 429,
        Code::UnknownOutcome | Code::Internal => 500,
        Code::NotReady | Code::NoMajority => 503,
        Code::Unconfirmed | Code::TokenTimeout => 504,
    }
}
