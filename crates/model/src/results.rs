//! What storage reports of its work.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Value;

/// What one statement of a transaction did.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatementResult {
    pub rows_affected: u64,
    pub time: f64,
    /// Empty unless the statement returns rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub columns: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows: Option<Vec<Vec<Value>>>,
}

/// Hashes of a node's contents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// A hash of the schema.
    pub schema: String,
    pub tables: BTreeMap<String, TableDigest>,
}

/// One table's contents.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDigest {
    pub rows: u64,
    pub hash: String,
}

/// The sizes of the node's file around a compaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Compacted {
    pub before_bytes: u64,
    pub after_bytes: u64,
}

/// A write that this node held and the fleet closed out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct StrandedTransaction {
    pub token: String,
    /// When it was written, in microseconds since the Unix epoch.
    pub time: u64,
    pub bytes: u64,
    /// How many row changes it has.
    pub rows: u64,
    /// The first of them, as SQL with long values cut short.
    pub changes: Vec<String>,
}

/// What a replay or a discard of stranded transactions did.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StrandedOutcome {
    /// How many transactions were replayed or discarded.
    pub transactions: u64,
    /// How many a replay left in the list, because they might undo what the fleet has done.
    #[serde(default)]
    pub skipped: u64,
    /// The oldest 10,000 of those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reasons: Vec<SkippedTransaction>,
    /// How many force has replayed without their changes to dropped tables and columns.
    #[serde(default)]
    pub partial: u64,
}

/// A stranded transaction that was not replayed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SkippedTransaction {
    pub token: String,
    pub reason: String,
}
