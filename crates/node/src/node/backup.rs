//! Online backups.

use std::fs::File;

use meshrow_api::{ApiError, Code};

use super::{Node, unblock};
use crate::gate::Gate;

impl Node {
    /// A whole backup, in a file without a name.
    pub async fn backup(&self) -> Result<File, ApiError> {
        self.admit(Gate::admits_writes)?;
        let busy = |_| ApiError::new(Code::Overloaded, "this node is making another backup");
        let turn = self.0.backing_up.clone().try_lock_owned().map_err(busy)?;
        let run = self.0.engine.inspect(|running| running.run.clone()).await;
        let run = run.ok_or_else(|| self.not_ready())?;
        unblock(move || {
            let _turn = turn;
            let failed =
                |error| ApiError::new(Code::Internal, format!("no backup was made: {error}"));
            run.backup().map_err(failed)
        })
        .await
    }
}
