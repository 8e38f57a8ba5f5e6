//! Summaries of past transactions, and of the rows that an undo skips.

use serde::{Deserialize, Serialize};

use crate::Value;

/// One transaction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryEntry {
    pub token: String,
    /// In microseconds since the Unix epoch.
    pub time: u64,
    /// The node that took it.
    pub node: String,
    /// The name of the access token that made it. It is empty on a node that needs none.
    pub client: String,
    pub tables: Vec<TableChanges>,
    /// Whether the values that it replaced were kept.
    pub undoable: bool,
    /// If it is an undo, the token of the transaction that it undid.
    pub undoes: Option<String>,
}

/// How many rows of one table a transaction changes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableChanges {
    /// Its name today, or nothing if it has been dropped.
    pub table: Option<String>,
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
}

impl TableChanges {
    pub fn rows(&self) -> u64 {
        self.inserted + self.updated + self.deleted
    }
}

/// A row, or some of its cells, that another transaction has written.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftAlone {
    pub table: String,
    pub key: Vec<Value>,
    /// None stand for the whole row.
    pub columns: Vec<String>,
    /// That transaction's token, if it is known.
    pub written_by: Option<String>,
}
