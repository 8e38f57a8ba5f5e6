//! Makes statements wait for the latest linearizable rows, where they need those.

use meshrow_api::Level;
use meshrow_store::{Need, Route, Touch};

use super::Session;
use crate::error::Result;
use crate::prepared::Prepared;

impl Session {
    /// Call it before any statements run, whether alone or as the last ones of a transaction that `commits` with them.
    pub(super) async fn await_rows(
        &mut self,
        statements: &[&Prepared],
        commits: bool,
    ) -> Result<()> {
        let transaction = self.transaction.as_deref();
        let need = if self.settings.level == Level::Linearizable
            && statements.iter().any(|it| it.reads_more_than_it_writes())
        {
            Need::CurrentSchema
        } else if transaction.is_some_and(|it| it.explicit && !it.read_only) {
            Need::Current
        } else {
            Need::Any
        };
        let earlier = transaction.filter(|_| commits).map_or(Touch::Nothing, |it| it.locks.touch());
        let touch = statements.iter().map(|it| it.touch).fold(earlier, Touch::max);
        self.await_route(touch.route(need, commits)).await
    }

    pub(super) async fn await_route(&mut self, route: Route) -> Result<()> {
        let node = &self.server.node;
        // A follower reads its own rows, and refuses a client that has asked for more.
        if route != Route::AfterClaims || node.is_follower() && self.settings.level == Level::Local
        {
            return Ok(());
        }
        Box::pin(self.link.attend(node.await_claims(self.settings.timeout))).await?;
        // An earlier statement may have taken a snapshot without this wait.
        if let Some(transaction) = self.transaction.as_mut().filter(|it| !it.has_awaited_claims) {
            transaction.has_awaited_claims = true;
            transaction.leave_snapshot();
        }
        Ok(())
    }
}
