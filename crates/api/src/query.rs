//! The lines of a query's reply.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Value;

/// How fresh a query's rows must be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Level {
    /// Whatever the node holds.
    #[default]
    Local,
    /// Linearizable tables show every write that was acknowledged, on any node, before the query began.
    Linearizable,
}

impl Level {
    pub fn name(self) -> &'static str {
        match self {
            Self::Local => "local",
            Self::Linearizable => "linearizable",
        }
    }
}

impl FromStr for Level {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let mut levels = [Self::Local, Self::Linearizable].into_iter();
        levels.find(|level| level.name() == name).ok_or("a level is `local` or `linearizable`")
    }
}

/// One line of the reply to a query or a subscription.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryEvent {
    Columns(Vec<String>),
    /// A row's number, from 1, and its cells.
    Row(u64, Vec<Value>),
    /// The result is complete. A reply without this line was cut short.
    #[serde(rename = "eoq")]
    EndOfQuery {
        /// Seconds that the query took.
        time: f64,
        /// In a subscription, the last change that the rows include.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        change_id: Option<u64>,
        /// Covers all that the rows show, absent rows included. `after=` takes it on any node.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        token: Option<String>,
        /// In a subscription, as on a boundary.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        behind: Option<f64>,
        /// In a subscription, as on a boundary.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sent: Option<f64>,
    },
    /// In a subscription: what happened, to which row, its cells, and the change's id.
    Change(ChangeKind, u64, Vec<Value>, u64),
    /// In a subscription that asked for it: the changes up to this one make up whole transactions.
    Boundary {
        change_id: u64,
        /// Covers all that the stream has shown. `after=` takes it on any node.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        token: Option<String>,
        /// Present unless the stream is current: the seconds since it was known to equal its node,
        /// or for which its client has left changes unread.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        behind: Option<f64>,
        /// When the node wrote this line, in seconds since the reply began. `behind` is as of then,
        /// so a client adds the time that the line has taken since, in buffers and on its way.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        sent: Option<f64>,
    },
    /// In a stream of several queries: the columns, a row or a change of the one with this index.
    Of(usize, Box<QueryEvent>),
    /// In a table's updates: whether a changed row now exists, and its key.
    Notify(ChangeKind, Vec<Value>),
    /// The query failed after the reply began. Nothing follows.
    Error(String),
}

/// The point in a subscription's stream from which it includes a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    pub change_id: u64,
}

/// What happened to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Insert,
    Update,
    Delete,
}
