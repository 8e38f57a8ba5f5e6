//! Makes the timed schema changes.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep_until;

use super::Run;
use crate::http::{Route, json};
use crate::options::Ddl;

/// A schema change that was asked for.
pub(crate) struct Change {
    pub at: Duration,
    pub sql: String,
    pub acknowledged: Duration,
    pub problem: Option<String>,
}

/// Each goes to the first observed node.
pub(super) async fn drive(run: &Run) -> Vec<Change> {
    let change = async |Ddl { at, sql }: &Ddl| {
        let at = run.options.offset(*at);
        sleep_until(run.start + at).await;
        let node = &run.fleet.members[run.observers[0]].http;
        let reply = async { node.insist(Route::Migrate, json(&[sql])).await?.ok() };
        let problem = reply.await.err().map(|error| format!("--ddl `{sql}` failed: {error:#}"));
        Change { at, sql: sql.clone(), acknowledged: run.now() - at, problem }
    };
    join_all(run.options.ddl.iter().map(change)).await
}
