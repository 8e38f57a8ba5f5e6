//! The outcome of a client's transaction.

use bytes::Bytes;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_model::StatementResult;

use crate::View;

/// What a client's transaction did.
#[derive(Debug, Default)]
pub struct Local {
    pub results: Vec<StatementResult>,
    /// Its encoded effects. Empty if it changed nothing.
    pub rows: Bytes,
    pub row_count: u64,
    /// The values that it replaced, for [`OldRows`](crate::OldRows), unless they could not be kept.
    pub before: Option<Bytes>,
    /// The inserts of the rows that it updated: of each origin's, only the last.
    pub deps: Vec<HlcTimestamp>,
    /// What [`Script::alone_since`](crate::Script::alone_since) asks, if that is yet to be checked.
    pub alone_since: Option<Micros>,
    /// Its [`Script::locks`](crate::Script::locks), if those are yet to be noted.
    pub locks: Vec<String>,
    /// The count of effects at the end of each statement, if they ran in a workspace and were kept apart.
    pub ends: Vec<u64>,
    /// How many of those ran as queries, and changed no page there.
    pub queried: usize,
    /// What its statements saw, if they ran in a workspace.
    pub view: Option<View>,
    /// Its rows were made under another schema, so this one's constraints have yet to see them.
    pub is_unchecked: bool,
}
