//! Statements that say `INDEXED BY` an index which this node is still building.
//!
//! SQLite takes that for a mistake, though nodes that have finished accept it. So a query, or a
//! statement of an open transaction, waits for the index. Any other request is told to try again.

use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_disk::Stats;

use super::read::RUN_TIME;
use super::{Node, allowed, unblock};

const POLL_EVERY: Duration = Duration::from_millis(20);

/// Whether SQLite could not use an index that the statement demands.
pub(super) fn lacks_index(error: &ApiError) -> bool {
    error.error.contains("no query solution")
}

pub(super) fn still_building(error: &ApiError, names: &str) -> ApiError {
    let message = format!("{error}, while this node is still building index {names}: try again");
    ApiError { statement: error.statement, ..ApiError::new(Code::Overloaded, message) }
}

impl Node {
    /// Makes such an error one that clients retry, if an index was unbuilt after the statement `began`.
    pub(super) fn blame_unbuilt(&self, error: ApiError, began: Instant) -> ApiError {
        if error.code != Code::BadSql || !lacks_index(&error) {
            return error;
        }
        let Some(names) = self.unbuilt_since(began) else { return error };
        still_building(&error, &names)
    }

    fn unbuilt_since(&self, began: Instant) -> Option<String> {
        let Stats { unbuilt, lately_unbuilt, .. } = self.0.disk.stats();
        let lately = lately_unbuilt.filter(|(until, _)| *until >= began);
        Some(lately.map_or(unbuilt, |it| it.1).join(", ")).filter(|it| !it.is_empty())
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
        let outcome = tokio::select! {
            outcome = tokio::time::timeout(left, self.await_builds()) => outcome,
            () = self.stopping() => return Err(self.not_ready()),
        };
        outcome.map_err(|_| self.blame_unbuilt(error.clone(), began))?.map(|()| true)
    }

    /// Waits for the indexes that are unbuilt now. It asks the file, since [`Stats`] can lag a commit.
    async fn await_builds(&self) -> Result<(), ApiError> {
        let awaited = self.unbuilt_indexes().await?;
        while self.unbuilt_indexes().await?.iter().any(|it| awaited.contains(it)) {
            tokio::time::sleep(POLL_EVERY).await;
        }
        Ok(())
    }

    pub(super) async fn unbuilt_indexes(&self) -> Result<Vec<String>, ApiError> {
        let readers = self.readers()?;
        unblock(move || Ok(readers.unbuilt_indexes()?)).await
    }
}
