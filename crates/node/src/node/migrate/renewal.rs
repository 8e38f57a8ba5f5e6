//! The one schema change that a fleet makes by itself: [`Change::renewal`], after an upgrade.
//!
//! The new text depends on the tables' types at that moment, so it must be agreed like any other.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::fleet_state::FleetState;
use meshrow_schema::Change;
use tokio::time::sleep;

use super::Order;
use super::plan::plan_with;
use crate::gate::Gate;
use crate::node::cancel::Cancel;
use crate::node::{Node, WriteOptions};

const LOOK_EVERY: Duration = Duration::from_secs(2);

impl Node {
    /// Ends once the schema needs no renewal.
    pub(crate) async fn renew_schema(self) {
        loop {
            sleep(LOOK_EVERY.mul_f64(1.0 + fastrand::f64())).await;
            match self.try_renewal().await {
                Ok(true) => return,
                Err(error) if matches!(error.code, Code::BadSql | Code::TooLarge) => {
                    return tracing::warn!(
                        "an earlier release's views and virtual columns could not be renewed \
                         ({error}). If programs read data.db, create them again"
                    );
                }
                Ok(false) | Err(_) => {}
            }
        }
    }

    /// Says whether the schema needs no more. Only voters propose it, so that few nodes compete.
    async fn try_renewal(&self) -> Result<bool, ApiError> {
        self.admit(Gate::admits_writes)?;
        if !self.0.disk.with_fleet_state(FleetState::has_format_5) {
            return Ok(false);
        }
        if plan_with(self.catalog().await?, 0, Change::renewal).await?.is_none() {
            return Ok(true);
        }
        let me = self.0.engine.inspect(|running| running.member).await;
        if !me.is_some_and(|me| self.0.disk.with_fleet_state(|it| it.voters().contains(&me))) {
            return Ok(false);
        }
        let (ddl, deadline) = (Arc::default(), Instant::now());
        let order = Order {
            ddl,
            renews: true,
            key: None,
            key_text: None,
            if_version: None,
            ran_on: None,
            relies_on: None,
            deadline,
            outwaits_disks: false,
            excused: Duration::ZERO,
        };
        let options = WriteOptions { strict: Some(false), ..WriteOptions::default() };
        self.carry_out(order, None, &options, &mut Cancel::default()).await?;
        tracing::info!("an earlier release's views and virtual columns have been renewed");
        Ok(true)
    }
}
