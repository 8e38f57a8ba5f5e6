//! Live queries, behind the gate.

use meshrow_api::{ApiError, Statement};
use meshrow_live::{Checked, Listener, Start};
use meshrow_store::{Readers, refused};

use super::{Node, ReadOptions, Urgency};
use crate::Caller;

const REFUSALS_CHANGED: &str = "this node refuses a table whose rows differ from its peers'";

/// A refusal ends every subscription, but not one that was checked before it and began just after.
fn still_served(refusals: u64, listener: Result<Listener, ApiError>) -> Result<Listener, ApiError> {
    let changed = || Err(ApiError::new(meshrow_api::Code::NotReady, REFUSALS_CHANGED));
    if refused::changes() == refusals { listener } else { changed() }
}

impl Node {
    /// Listens to a query's result and its changes.
    pub async fn subscribe(
        &self,
        statement: Statement,
        start: Start,
        options: &ReadOptions,
    ) -> Result<Listener, ApiError> {
        self.check_and_listen(start, options, |readers, caller| {
            Checked::new(statement, readers, caller)
        })
        .await
    }

    /// Listens to several queries in one stream, with boundaries in common.
    pub async fn subscribe_all(
        &self,
        statements: Vec<Statement>,
        start: Start,
        options: &ReadOptions,
    ) -> Result<Listener, ApiError> {
        self.check_and_listen(start, options, |readers, caller| {
            Checked::several(statements, readers, caller)
        })
        .await
    }

    async fn check_and_listen(
        &self,
        start: Start,
        options: &ReadOptions,
        check: impl FnOnce(&Readers, &Caller) -> Result<Checked, ApiError> + Send + 'static,
    ) -> Result<Listener, ApiError> {
        self.await_start(&options.caller, &options.after, options.timeout).await?;
        let (caller, refusals) = (options.caller.clone(), refused::changes());
        let check = move |readers: &Readers, _, _| check(readers, &caller);
        let checked = self.read_on(&options.caller, Urgency::Usual, None, check).await?;
        still_served(refusals, self.listen_to(checked, start, &options.caller).await)
    }

    /// A query may be incremental once an index is built, so until then its refusal is not final.
    async fn listen_to(
        &self,
        checked: Checked,
        start: Start,
        caller: &Caller,
    ) -> Result<Listener, ApiError> {
        let unbuilt = if start.incremental { self.unbuilt_indexes().await? } else { Vec::new() };
        match self.gated(self.0.live.for_caller(caller).subscribe(checked, start)).await {
            Err(error) if error.code == meshrow_api::Code::BadRequest && !unbuilt.is_empty() => {
                Err(super::unbuilt::still_building(&error, &unbuilt.join(", ")))
            }
            outcome => outcome,
        }
    }

    /// A change from which a subscription's stream includes the writes in `options.after`.
    pub async fn stream_position(&self, id: &str, options: &ReadOptions) -> Result<u64, ApiError> {
        self.await_start(&options.caller, &options.after, options.timeout).await?;
        self.gated(self.0.live.for_caller(&options.caller).position(id)).await
    }

    /// Listens to a subscription by its id.
    pub async fn resume(
        &self,
        caller: &Caller,
        id: &str,
        start: Start,
    ) -> Result<Listener, ApiError> {
        self.gated(self.0.live.for_caller(caller).resume(id, start)).await
    }

    /// Listens to the keys of a table's changed rows.
    pub async fn updates(
        &self,
        caller: &Caller,
        table: &str,
        boundaries: bool,
    ) -> Result<Listener, ApiError> {
        let listener =
            self.gated(self.0.live.for_caller(caller).updates(table, boundaries)).await?;
        self.check_served(|name| name.eq_ignore_ascii_case(table)).await.map(|()| listener)
    }

    /// Those that do not read a refused table can begin again at once.
    pub(crate) fn end_live_queries(&self) {
        self.0.live.end_all(REFUSALS_CHANGED);
        self.0.followers.upstream.end_streams();
    }

    /// Closing the gate ends every subscription, but not one that began just after.
    async fn gated<T>(
        &self,
        listening: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        self.readers()?;
        let listener = listening.await;
        self.readers().and(listener)
    }
}
