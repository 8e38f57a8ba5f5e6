//! The earlier writes that a migration depends on. The voters must hold them before they vote.

use std::time::Instant;

use meshrow_api::{ApiError, Code};
use meshrow_core::control::MigrationRows;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::token::Token;
use meshrow_schema::Change;

use super::Order;
use crate::node::Node;

/// The origin of every empty set of rows. Tokens name each origin until a seal passes it, so a new
/// one for each schema change would lengthen them for as long as a member is down.
const OF_NO_ROWS: OriginId = OriginId(1);

/// The writes that every node must apply before the change, if any.
#[derive(Default)]
pub(super) struct Causes {
    pub token: Option<Token>,
    /// Only a decree's rows can have dependencies, so this is an empty set of rows that carries
    /// them.
    pub rows: Option<MigrationRows>,
}

pub(super) fn no_rows(fleet_state: &FleetState) -> MigrationRows {
    MigrationRows {
        stamp: HlcTimestamp { time: fleet_state.clock() + 1, origin: OF_NO_ROWS },
        settled: fleet_state.report().settled.max(fleet_state.prune_point()),
        deps: Vec::new(),
        effects: Default::default(),
    }
}

impl Node {
    /// Lists the change's dependencies: this node's own writes and the claims, or with `follows_all`
    /// every write that it holds. They must be explicit, because another voter may be the one to
    /// publish the decree.
    pub(super) async fn causes(
        &self,
        change: &Change,
        follows_all: bool,
    ) -> Result<Causes, ApiError> {
        let member = self.0.engine.inspect(|running| running.member).await;
        let member = member.ok_or_else(|| self.not_ready())?;
        Ok(self.0.disk.with_fleet_state(|fleet_state| {
            let mut deps =
                if follows_all { fleet_state.frontier() } else { fleet_state.frontier_of(member) };
            // A run follows its member's earlier ones. Most voters have saved each bundle already.
            let last = deps.iter().max().map(|it| Token { write: Some(*it), found: None });
            if !follows_all {
                deps.extend(fleet_state.frontier_of_claims());
            }
            if deps.is_empty() || change.is_empty() {
                return Causes::default();
            }
            let rows = MigrationRows { deps, ..no_rows(fleet_state) };
            let token = last.map(|it| if follows_all { fleet_state.position().into() } else { it });
            Causes { token, rows: Some(rows) }
        }))
    }

    /// A voter accepts a decree only once it holds the writes that it follows. While those cannot
    /// spread, a refusal here is certain. A vote would have an unknown outcome, and block others.
    pub(super) async fn await_voters(
        &self,
        causes: &Causes,
        &Order { deadline, outwaits_disks, .. }: &Order,
    ) -> Result<(), ApiError> {
        let (caught_up, is_held) = tokio::join!(
            self.catch_up_on_decrees(deadline, outwaits_disks),
            self.reach_voters(causes, deadline)
        );
        let error = "nothing changed: too few voters hold the writes that this change follows; \
                     try again once they have caught up";
        caught_up.and(is_held.then_some(()).ok_or_else(|| ApiError::new(Code::Overloaded, error)))
    }

    pub(super) async fn reach_voters(&self, causes: &Causes, deadline: Instant) -> bool {
        let Some(token) = causes.token.clone() else { return true };
        self.0.engine.reach_voters(token, deadline.saturating_duration_since(Instant::now())).await
    }
}
