//! Gives a change of a linearizable table its place among the claims. `docs/internals/terms.md` has the rule.

use std::time::Instant;

use meshrow_api::{ApiError, Code};
use meshrow_core::control::MigrationRows;
use meshrow_core::ids::Micros;
use meshrow_core::term::Halt;

use super::causes::no_rows;
use super::{Order, POLL_EVERY};
use crate::node::Node;

impl Node {
    /// A halt holds up this node's writes, so it is asked only of a leader that has just made a bundle.
    pub(super) async fn await_leader(&self, order: &Order) -> Result<(), ApiError> {
        while !self.pass_leader(Vec::new()).await {
            if Instant::now() >= order.deadline {
                let error = "nothing changed: a change of a linearizable table needs their leader, \
                             and this node is in touch with none that has a majority of the voters";
                return Err(ApiError::new(Code::NoMajority, error));
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
        Ok(())
    }

    /// Has the leader run nothing more on the schema numbered `base`. Makes the change's `rows` follow its last
    /// bundle, and says whether all that was done in time.
    pub(super) async fn halt_claims(
        &self,
        base: u64,
        offer_by: Instant,
        rows: &mut Option<MigrationRows>,
    ) -> bool {
        let Some(term) = self.0.disk.with_fleet_state(|it| it.term().map(|it| it.id)) else {
            return true;
        };
        let time = offer_by.saturating_duration_since(Instant::now()).as_micros() as Micros;
        let is_halted = self.0.engine.halt(Halt { term, schema: base, time }).await;
        self.0.disk.with_fleet_state(|held| {
            let last = held.last_bundle().filter(|it| is_halted && it.origin == term);
            last.inspect(|it| rows.get_or_insert_with(|| no_rows(held)).deps.push(*it)).is_some()
        })
    }
}
