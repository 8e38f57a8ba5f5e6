//! Live queries, behind the gate.

use meshrow_api::{ApiError, Statement};
use meshrow_live::{Checked, Listener, Start};

use super::{Node, ReadOptions};

impl Node {
    /// Listens to a query's result and its changes.
    pub async fn subscribe(
        &self,
        statement: Statement,
        start: Start,
        options: &ReadOptions,
    ) -> Result<Listener, ApiError> {
        self.wait_for(&options.after, options.timeout).await?;
        let checked =
            self.read_aside(None, |readers, _, _| Checked::new(statement, readers)).await?;
        self.gated(self.0.live.subscribe(checked, start)).await
    }

    /// Listens to a subscription by its id.
    pub async fn resume(&self, id: &str, start: Start) -> Result<Listener, ApiError> {
        self.gated(self.0.live.resume(id, start)).await
    }

    /// Listens to the keys of a table's changed rows.
    pub async fn updates(&self, table: &str, boundaries: bool) -> Result<Listener, ApiError> {
        self.gated(self.0.live.updates(table, boundaries)).await
    }

    /// Closing the gate ends every subscription, but not one that began just after.
    async fn gated(
        &self,
        listening: impl Future<Output = Result<Listener, ApiError>>,
    ) -> Result<Listener, ApiError> {
        self.readers()?;
        let listener = listening.await;
        self.readers().and(listener)
    }
}
