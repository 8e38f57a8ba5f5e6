//! Writes that this node held and the fleet lacks.

use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, Stranded, StrandedOutcome};

use super::{Node, unblock};
use crate::gate::Gate;

/// How long a replay waits to hold what the voters do, and how often it looks.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(50);

impl Node {
    pub async fn stranded(&self) -> Result<Stranded, ApiError> {
        let disk = self.0.disk.clone();
        Ok(Stranded { transactions: unblock(move || disk.stranded()).await? })
    }

    pub async fn replay_stranded(
        &self,
        force: bool,
        renames: Vec<String>,
    ) -> Result<StrandedOutcome, ApiError> {
        self.admit(Gate::admits_writes)?;
        if !force {
            self.catch_up_with_voters().await?;
        }
        let disk = self.0.disk.clone();
        unblock(move || disk.replay_stranded(force, &renames)).await
    }

    /// Waits until this node holds all that a majority of the voters hold now. It would otherwise
    /// take a change that it has not received for one that was never made.
    async fn catch_up_with_voters(&self) -> Result<(), ApiError> {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            let waited = began.elapsed();
            let stale = self.0.engine.inspect(|running| running.staleness()).await.flatten();
            if stale.is_some_and(|stale| stale <= waited) {
                return Ok(());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
        let error = "nothing was replayed, because this node is cut off from the voters or behind \
                     them, and cannot tell what the fleet has changed since";
        Err(ApiError::new(Code::NoMajority, error))
    }

    pub async fn discard_stranded(&self) -> Result<StrandedOutcome, ApiError> {
        self.admit(Gate::admits_writes)?;
        let disk = self.0.disk.clone();
        unblock(move || disk.discard_stranded()).await
    }
}
