//! Statements that say `INDEXED BY` a new index which is not in use yet.
//!
//! SQLite takes that for a mistake. So a query, or a statement of an open transaction, waits for the
//! index. Any other request is told to try again.

use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_disk::Stats;

use super::read::RUN_TIME;
use super::{Node, allowed};
use crate::host::Running;

const POLL_EVERY: Duration = Duration::from_millis(100);
/// A node that is this stale does not wait to hear that an index is in use.
const OUT_OF_TOUCH: Duration = Duration::from_secs(10);

/// Whether SQLite could not use an index that the statement demands.
pub(super) fn lacks_index(error: &ApiError) -> bool {
    error.error.contains("no query solution")
}

impl Node {
    /// Makes such an error one that clients retry, if an index was new after the statement `began`.
    pub(super) fn blame_unbuilt(&self, error: ApiError, began: Instant) -> ApiError {
        if error.code != Code::BadSql || !lacks_index(&error) {
            return error;
        }
        let Some(names) = self.new_indexes_since(began) else { return error };
        let message = format!("{error}, while nodes are still building index {names}: try again");
        ApiError { statement: error.statement, ..ApiError::new(Code::Overloaded, message) }
    }

    fn new_indexes_since(&self, began: Instant) -> Option<String> {
        let Stats { new_indexes, lately_new_indexes, .. } = self.0.disk.stats();
        let lately = lately_new_indexes.filter(|(until, _)| *until >= began);
        Some(lately.map_or(new_indexes, |it| it.1).join(", ")).filter(|it| !it.is_empty())
    }

    /// Says whether a statement that `began` then, and failed so, should run again. If it may lack
    /// only a new index, this first waits for that, and fails once the statement's time is over.
    pub async fn await_index(
        &self,
        error: &ApiError,
        began: Instant,
        timeout: Option<Duration>,
    ) -> Result<bool, ApiError> {
        if !lacks_index(error) {
            return Ok(false);
        }
        let left = allowed(timeout, RUN_TIME).saturating_sub(began.elapsed());
        let is_in_use = tokio::select! {
            outcome = tokio::time::timeout(left, self.await_new_indexes()) => outcome,
            () = self.stopping() => return Err(self.not_ready()),
        };
        match is_in_use.unwrap_or(Ok(false))? {
            true => Ok(true),
            false => Err(self.blame_unbuilt(error.clone(), began)),
        }
    }

    /// Says `false` if it gives up on them.
    async fn await_new_indexes(&self) -> Result<bool, ApiError> {
        let awaited = self.new_indexes().await?;
        let is_awaited = |it: &String| awaited.unbuilt.contains(it) || awaited.hidden.contains(it);
        loop {
            let now = self.new_indexes().await?;
            if !now.unbuilt.iter().any(is_awaited) {
                if !now.hidden.iter().any(is_awaited) {
                    return Ok(true);
                }
                let staleness = self.0.engine.inspect(Running::staleness).await.flatten();
                if staleness.is_none_or(|it| it > OUT_OF_TOUCH) {
                    return Ok(false);
                }
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
}
