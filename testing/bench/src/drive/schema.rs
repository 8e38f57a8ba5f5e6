//! Makes the timed schema changes.

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use tokio::time::sleep_until;

use super::Run;
use crate::http::{Route, json};
use crate::options::Ddl;

/// A schema change that was made.
pub(crate) struct Change {
    pub at: Duration,
    pub sql: String,
    pub acknowledged: Duration,
}

/// Each goes to the first observed node.
pub(super) async fn drive(run: &Run) -> Result<Vec<Change>> {
    let change = async |Ddl { at, sql }: &Ddl| {
        let at = run.options.offset(*at);
        sleep_until(run.start + at).await;
        let node = &run.fleet.members[run.observers[0]].http;
        let reply = async { node.insist(Route::Migrate, json(&[sql])).await?.ok() };
        reply.await.with_context(|| format!("--ddl `{sql}` failed"))?;
        Ok(Change { at, sql: sql.clone(), acknowledged: run.now() - at })
    };
    try_join_all(run.options.ddl.iter().map(change)).await
}
