//! Plans a migration against this node's schema, or finds that its idempotency key was used before.

use meshrow_api::{ApiError, Code};
use meshrow_core::control::MigrationKey;
use meshrow_core::fleet_state::FleetState;
use meshrow_schema::{Catalog, Change, Error};
use meshrow_store::{SCHEMA_CHANGED, budget};
use tokio::time::sleep;

use super::{Order, POLL_EVERY};
use crate::node::keys::Way;
use crate::node::{Node, internal, unblock};

/// The result of planning a request against the schema of decree number `base`.
pub(super) enum Plan {
    /// Its key was used before, and left this schema number.
    Repeated(u64),
    Change {
        base: u64,
        change: Change,
        /// Whether the leader of the linearizable tables must halt for it.
        halts: bool,
    },
}

impl Node {
    /// Voters refuse a change that was planned on an old schema. An outcome that needs no vote, a
    /// refusal or a change of nothing, is given only once this node is known to be up to date.
    pub(super) async fn plan(&self, order: &Order) -> Result<Plan, ApiError> {
        match self.plan_here(order).await {
            Ok(Plan::Change { change, .. }) if change.is_empty() && order.key.is_none() => {
                self.catch_up_on_decrees(order.deadline, order.outwaits_disks).await?;
            }
            Err(refusal) if matches!(refusal.code, Code::BadSql | Code::Conflict) => {
                self.catch_up_on_decrees(order.deadline, order.outwaits_disks).await.map_err(
                    |error| {
                        let here = "this node's schema, which may be behind, would refuse it";
                        ApiError { error: format!("{error} ({here}: {refusal})"), ..error }
                    },
                )?;
            }
            outcome => return outcome,
        }
        self.plan_here(order).await
    }

    async fn plan_here(&self, order: &Order) -> Result<Plan, ApiError> {
        let key = order.key;
        let look = move |fleet_state: &FleetState| {
            (
                fleet_state.schema_number(),
                key.and_then(|key| fleet_state.migration_by_key(key.name)),
            )
        };
        // Read in this order, a base can only be older than the catalog, which voters refuse.
        let (base, earlier) = self.with_fleet_state(look).await?;
        if let Some((used, schema_number)) = earlier {
            let error = "this Idempotency-Key was already used for different statements; \
                         use a new key for each migration";
            let repeated = (Some(used) == key).then_some(Plan::Repeated(schema_number));
            return repeated.ok_or_else(|| ApiError::new(Code::Conflict, error));
        }
        if let Some(key) = &order.key_text {
            self.judge_key(key, Way::Migration, None, None).await?;
        }
        let catalog = self.catalog().await?;
        if let Some(wanted) = order.if_version.filter(|wanted| *wanted != catalog.version) {
            let error = format!(
                "nothing changed: the schema's version is {}, not {wanted}",
                catalog.version
            );
            return Err(ApiError::new(Code::Conflict, error));
        }
        let changed =
            || ApiError { statement: Some(0), ..ApiError::new(Code::Conflict, SCHEMA_CHANGED) };
        if order.relies_on.is_some_and(|version| version != catalog.version) {
            return Err(changed());
        }
        order.ran_on.as_ref().map_or(Ok(()), |old| old.check_ddl(&catalog, &order.ddl))?;
        // The client was told that its DDL had run, so what only a newer schema refuses is a conflict.
        let is_rerun =
            order.ran_on.as_ref().is_some_and(|it| it.catalog().version != catalog.version);
        let planned = plan(catalog, order).await.map_err(|error| match error.code {
            Code::BadSql if is_rerun => changed(),
            _ => error,
        });
        let (mut change, concerns_claims) = planned?;
        if change.redefines_tables() && !self.0.disk.with_fleet_state(FleetState::has_format_4) {
            let error = "nothing changed: changing a column or dropping a CHECK needs the fleet's \
                         format 4. First start every member on this release, or retire it";
            return Err(ApiError::new(Code::Conflict, error));
        }
        if change.uses_options() && !self.0.disk.with_fleet_state(FleetState::has_format_6) {
            let error = "nothing changed: leases and table options need the fleet's format 6. First \
                         start every member on this release, or retire it";
            return Err(ApiError::new(Code::Conflict, error));
        }
        change.nonce = fastrand::u64(..);
        let halts = concerns_claims && self.0.disk.with_fleet_state(FleetState::has_format_7);
        Ok(Plan::Change { base, change, halts })
    }

    /// Resolves once a migration with this key has reached the node, so that its repeat can stop waiting.
    pub(super) async fn key_is_used(&self, key: Option<MigrationKey>) {
        let Some(key) = key else { return std::future::pending().await };
        let is_used = move |it: &FleetState| it.migration_by_key(key.name).is_some();
        while !self.with_fleet_state(is_used).await.unwrap_or(false) {
            sleep(POLL_EVERY).await;
        }
    }
}

/// Also says whether it concerns a linearizable table.
async fn plan(catalog: Catalog, order: &Order) -> Result<(Change, bool), ApiError> {
    let (ddl, renews) = (order.ddl.clone(), order.renews);
    plan_with(catalog, ddl.iter().map(String::len).sum(), move |catalog| {
        let renewal = if renews { Change::renewal(catalog)? } else { None };
        let change = renewal.map_or_else(|| meshrow_schema::plan(catalog, &ddl), Ok)?;
        let concerns_claims = change.concerns_claims(catalog);
        Ok((change, concerns_claims))
    })
    .await
}

/// Runs a planner on another thread, within the budget of memory.
pub(super) async fn plan_with<T: Send + 'static>(
    catalog: Catalog,
    ddl_bytes: usize,
    planner: impl FnOnce(&Catalog) -> Result<T, Error> + Send + 'static,
) -> Result<T, ApiError> {
    unblock(move || {
        // Planning compiles the whole schema first.
        let text_bytes = catalog.text_bytes() + ddl_bytes;
        let plan = || budget::compiling(text_bytes, || planner(&catalog));
        budget::confine(plan)?.map_err(|error| match error {
            Error::Refused { statement, reason } => {
                ApiError { statement, ..ApiError::new(Code::BadSql, reason) }
            }
            Error::TooLarge(message) => ApiError::new(Code::TooLarge, message),
            other => internal(other),
        })
    })
    .await
}
