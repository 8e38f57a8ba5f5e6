//! Keeps a migration's fence up until this node knows how its vote ended.

use std::time::Duration;

use meshrow_api::ApiError;
use meshrow_core::control::{Decree, Migration};
use meshrow_core::council::Refusal;
use meshrow_disk::Fence;

use super::decree::DECREE_TIME;
use super::{Node, unblock};
use crate::gate::Gate;

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Holds the `vote` on a migration of the schema numbered `base`. The fence outlasts it if the
/// outcome is unknown, or the future is dropped.
pub(super) async fn behind(
    fence: Fence,
    base: u64,
    vote: impl Future<Output = Result<u64, Refusal>>,
) -> Result<Result<u64, Refusal>, ApiError> {
    let fence = unblock(move || fence.offer(base)).await?;
    let outcome = vote.await;
    if outcome != Err(Refusal::Undecided) {
        settle(fence).await;
    }
    Ok(outcome)
}

async fn settle(fence: Fence) {
    let _ = unblock(move || {
        fence.settle();
        Ok(())
    })
    .await;
}

impl Node {
    /// Runs for as long as the node. A value that a few voters have accepted can pass for as long
    /// as its decree number is open, so asking them proves nothing. This has a decree passed that
    /// changes nothing, and which takes that number or a later one.
    pub(crate) async fn settle_votes(self) {
        loop {
            let fence = self.0.disk.undecided().await;
            loop {
                let base = self.schema_number();
                let nothing = Migration { base, change: Default::default(), key: None, rows: None };
                let nothing = Decree::Migration(Box::new(nothing));
                if fence.is_passed_by(base)
                    || self.admit(Gate::admits_writes).is_ok()
                        && self.0.engine.propose(nothing, DECREE_TIME).await.is_ok()
                {
                    break;
                }
                tokio::time::sleep(RETRY_AFTER).await;
            }
            settle(fence).await;
        }
    }
}
