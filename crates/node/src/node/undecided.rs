//! Keeps a migration's barricade up until this node knows how its vote ended.

use std::time::Duration;

use meshrow_api::ApiError;
use meshrow_core::consensus::Refusal;
use meshrow_core::control::{Decree, Migration};
use meshrow_disk::Barricade;

use super::decree::DECREE_TIME;
use super::{Node, unblock};
use crate::gate::Gate;

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How often the voters are called while writes wait for them.
const CALL_EVERY: Duration = Duration::from_millis(250);
/// Health fails once a vote has kept writes out for this long. A shorter stall moves no clients.
const UNHEALTHY_AFTER: Duration = Duration::from_secs(10);

/// Holds the `vote` on a migration of the schema numbered `base`. The barricade outlasts it if the
/// outcome is unknown, or the future is dropped.
pub(super) async fn behind(
    barricade: Barricade,
    base: u64,
    vote: impl Future<Output = Result<u64, Refusal>>,
) -> Result<Result<u64, Refusal>, ApiError> {
    let barricade = unblock(move || barricade.offer(base)).await?;
    let outcome = vote.await;
    if outcome != Err(Refusal::Undecided) {
        settle(barricade).await;
    }
    Ok(outcome)
}

async fn settle(barricade: Barricade) {
    let _ = unblock(move || {
        barricade.settle();
        Ok(())
    })
    .await;
}

impl Node {
    /// Runs for as long as the node.
    pub(crate) async fn settle_votes(self) {
        tokio::join!(self.call_voters(), self.learn_outcomes());
    }

    /// Why this node is of no use to a client that writes, if a vote has long stalled.
    pub(super) fn stalled_vote(&self) -> Option<String> {
        let time = self.0.disk.barricaded_for();
        (time >= UNHEALTHY_AFTER).then(|| {
            format!(
                "this node answers reads, but has taken no write for {} s: it waits for a majority of the \
                 voters to decide on its schema change",
                time.as_secs()
            )
        })
    }

    /// Tells a vote that is only slow from one that has met a fault. A proposer asks nobody while it
    /// rests or gives way to another, so this does.
    async fn call_voters(&self) {
        loop {
            self.0.disk.vote_begun().await;
            loop {
                tokio::time::sleep(CALL_EVERY).await;
                if !self.0.disk.hear_voters(self.0.engine.voters_heard_ago().await) {
                    break;
                }
                // The answers count whenever they come.
                let _ = self.0.engine.barrier(RETRY_AFTER, false).await;
            }
        }
    }

    /// A value that a few voters have accepted can pass for as long as its decree number is open, so
    /// asking them proves nothing. This has a decree passed that changes nothing, and which takes
    /// that number or a later one.
    async fn learn_outcomes(&self) {
        loop {
            let barricade = self.0.disk.undecided().await;
            loop {
                let base = self.schema_number();
                let nothing = Migration { base, change: Default::default(), key: None, rows: None };
                let nothing = Decree::Migration(Box::new(nothing));
                if barricade.is_passed_by(base)
                    || self.admit(Gate::admits_writes).is_ok()
                        && self.0.engine.propose(nothing, DECREE_TIME).await.is_ok()
                {
                    break;
                }
                barricade.note_trouble();
                tokio::time::sleep(RETRY_AFTER).await;
            }
            settle(barricade).await;
        }
    }
}
