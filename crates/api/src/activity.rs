//! What a node is doing for its clients.

use serde::{Deserialize, Serialize};

/// The reply to `GET /v1/activity`, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activities {
    pub activity: Vec<Activity>,
}

/// A query, a stream or a PostgreSQL session.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// For a session, it is what `pg_backend_pid()` gives.
    pub id: i32,
    pub kind: ActivityKind,
    pub state: ActivityState,
    /// The name of its access token, which is empty without one.
    pub client: String,
    pub address: Option<std::net::SocketAddr>,
    /// A session's `application_name`.
    pub application: String,
    /// Its first 1,024 bytes, without the parameters. For a session it is the latest statement, and
    /// a stream without SQL has a note here.
    pub sql: String,
    /// When it began, and when that SQL did, in microseconds since the Unix epoch.
    pub began: u64,
    pub sql_began: u64,
}

/// What an [`Activity`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActivityKind {
    /// Over HTTP, once it has run for a millisecond.
    Query,
    Subscription,
    /// The change feed.
    Feed,
    Follower,
    /// Of PostgreSQL's protocol.
    Session,
}

/// Only a session is ever idle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActivityState {
    Active,
    Idle,
    IdleInTransaction,
}

impl ActivityKind {
    /// As in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Query => "query",
            Self::Subscription => "subscription",
            Self::Feed => "feed",
            Self::Follower => "follower",
            Self::Session => "session",
        }
    }
}

impl ActivityState {
    /// In PostgreSQL's words.
    pub fn name(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::Idle => "idle",
            Self::IdleInTransaction => "idle in transaction",
        }
    }
}
