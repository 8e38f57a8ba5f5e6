//! Statements that say `INDEXED BY` an index which this node is still building.
//!
//! SQLite takes that for a mistake, though nodes that have finished accept it. So a query waits for
//! the index, and any other request is told to try again.

use std::time::Duration;

use meshrow_api::{ApiError, Code};

use super::Node;

const POLL_EVERY: Duration = Duration::from_millis(20);

/// Whether SQLite could not use an index that the statement demands.
pub(super) fn lacks_index(error: &ApiError) -> bool {
    error.error.contains("no query solution")
}

impl Node {
    /// Makes such an error one that clients retry, if a build may be its cause.
    pub(super) fn blame_unbuilt(&self, error: ApiError) -> ApiError {
        let unbuilt = (error.code == Code::BadSql && lacks_index(&error))
            .then(|| self.0.disk.stats().unbuilt.join(", "));
        let Some(names) = unbuilt.filter(|it| !it.is_empty()) else { return error };
        let message =
            format!("{error}, while this node is still building index {names}: try again");
        ApiError { statement: error.statement, ..ApiError::new(Code::Overloaded, message) }
    }

    /// Says whether the indexes that are unbuilt now got built within this time.
    pub(super) async fn await_builds(&self, time: Duration) -> bool {
        let awaited = self.0.disk.stats().unbuilt;
        let built = async {
            while self.0.disk.stats().unbuilt.iter().any(|it| awaited.contains(it)) {
                tokio::time::sleep(POLL_EVERY).await;
            }
        };
        tokio::select! {
            outcome = tokio::time::timeout(time, built) => outcome.is_ok(),
            () = self.stopping() => false,
        }
    }
}
