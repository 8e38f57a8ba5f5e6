//! The replies of history and undo, and the lines of the change feed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ChangeKind, HistoryEntry, LeftAlone, TableChanges, Value};

/// The reply to `GET /v1/history`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// The newest come first.
    pub transactions: Vec<HistoryEntry>,
    /// Whether the limit has left out older ones.
    pub more: bool,
    /// Their transactions are missing from the list.
    pub unasked: Vec<Unasked>,
    /// So are those in these gaps.
    pub gaps: Vec<HistoryGap>,
}

/// A member that gave no answer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unasked {
    pub node: String,
    pub reason: String,
}

/// A time for which some history has expired, or was purged or lost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryGap {
    /// Absent if the fleet no longer knows whose it was, as after a retirement.
    pub node: Option<String>,
    /// The missing transactions are later than this, in microseconds since the Unix epoch,
    pub after: u64,
    /// and no later than this.
    pub until: u64,
}

/// The reply to `POST /v1/history/purge`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Purged {
    pub nodes: u64,
    pub bytes: u64,
    /// They may still have their history.
    pub unasked: Vec<Unasked>,
}

/// What an undo has done, or would do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Undo {
    /// The one to be undone.
    pub transaction: HistoryEntry,
    /// The new transaction's, if one was written.
    pub token: Option<String>,
    /// The token of an earlier undo. There is then nothing to do, unless that one was forced.
    pub already_undone: Option<String>,
    pub tables: Vec<TableChanges>,
    /// How many rows it leaves alone, in whole or in part.
    pub left_rows: u64,
    /// Up to 10,000 of those.
    pub left: Vec<LeftAlone>,
    /// The members that it was forced past.
    pub unasked: Vec<Unasked>,
    pub notes: Vec<String>,
}

/// One line of `/v1/changes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FeedLine {
    Begin(TransactionHead),
    Row(RowChange),
    /// Ends a transaction. `dropped` counts its row changes that were not sent whole, because their
    /// table or one of their columns has been dropped since.
    Commit {
        rows: u64,
        dropped: u64,
    },
    /// The schema has changed to this version.
    Schema {
        version: u64,
    },
    /// A cursor that covers all lines before it. On the first line, `after` is a token that covers as much.
    Resume {
        from: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        after: Option<String>,
    },
    /// The last line, if the node cannot go on without skipping.
    Gap(FeedGap),
    /// The last line, if the node cannot go on for now.
    Error(String),
}

/// Names a transaction in the change feed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TransactionHead {
    pub token: String,
    pub origin: String,
    /// It rises with each of the origin's transactions, by one or more.
    pub version: u64,
    /// In microseconds since the Unix epoch.
    pub time: u64,
}

/// What a transaction wrote to one row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowChange {
    pub table: String,
    pub op: ChangeKind,
    pub key: BTreeMap<String, Value>,
    /// The columns that it assigned.
    pub values: BTreeMap<String, Value>,
    /// How many more it assigned, if those have been dropped since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped: Option<u64>,
}

/// Transactions followed that this node cannot send. Another node may still have them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedGap {
    pub reason: String,
    /// A cursor past the gap.
    pub from: String,
    /// A query with this token sees all that was skipped.
    pub after: String,
    /// It skips no transaction: a table was renamed, and every node would end the feed here.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub renamed: bool,
}
