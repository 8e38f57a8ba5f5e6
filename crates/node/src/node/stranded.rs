//! Writes that this node held and the fleet lacks.

use meshrow_api::{ApiError, Stranded, StrandedOutcome};

use super::{Node, unblock};
use crate::gate::Gate;

impl Node {
    pub async fn stranded(&self) -> Result<Stranded, ApiError> {
        let disk = self.0.disk.clone();
        Ok(Stranded { transactions: unblock(move || disk.stranded()).await? })
    }

    pub async fn replay_stranded(&self, force: bool) -> Result<StrandedOutcome, ApiError> {
        self.admit(Gate::admits_writes)?;
        let disk = self.0.disk.clone();
        unblock(move || disk.replay_stranded(force)).await
    }

    pub async fn discard_stranded(&self) -> Result<StrandedOutcome, ApiError> {
        self.admit(Gate::admits_writes)?;
        let disk = self.0.disk.clone();
        Ok(StrandedOutcome {
            transactions: unblock(move || disk.discard_stranded()).await?,
            ..Default::default()
        })
    }
}
