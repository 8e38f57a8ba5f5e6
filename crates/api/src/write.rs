//! Replies to writes and schema changes.

use serde::{Deserialize, Serialize};

use crate::StatementResult;

/// The reply to `POST /v1/transactions`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WriteReply {
    /// One result for each statement.
    pub results: Vec<StatementResult>,
    /// Seconds from request to reply.
    pub time: f64,
    /// The transaction's number at its origin. Absent if it changed nothing.
    pub version: Option<u64>,
    /// The transaction's origin.
    pub actor_id: Option<String>,
    /// Pass as `?after=` to any node to read this write there.
    #[serde(default)]
    pub token: String,
    /// What to know about how a migration's DDL will behave.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
}

/// The reply to `POST /v1/migrations`, with one result for each DDL statement.
pub type MigrationReply = WriteReply;

/// The reply to `GET /v1/schema`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SchemaReply {
    /// `CREATE` statements that make the live schema, in an order that runs.
    pub statements: Vec<String>,
    /// Counts the changes that made it.
    #[serde(default)]
    pub version: u64,
}
