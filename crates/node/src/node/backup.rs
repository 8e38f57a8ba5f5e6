//! Online backups and compaction, each of which copies the whole file.

use std::fs::File;
use std::time::Duration;

use meshrow_api::{ApiError, Code, Compacted};
use meshrow_disk::Run;
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use super::{Node, Urgency};
use crate::gate::Gate;

const TURN_TIME: Duration = Duration::from_secs(1);

impl Node {
    /// A whole backup, in a file without a name. Keep the guard as long as the file, so that unread
    /// backups cannot fill the disk.
    pub async fn backup(&self) -> Result<(File, OwnedMutexGuard<()>), ApiError> {
        self.admit(Gate::admits_reads)?;
        self.check_served(|_| true).await?;
        let backup = self.copy_file("no backup was made", Run::backup).await?;
        self.check_served(|_| true).await.map(|()| backup)
    }

    /// Gives back the space of deleted rows.
    pub async fn compact(&self) -> Result<Compacted, ApiError> {
        self.copy_file("the file was not compacted", Run::compact).await.map(|(sizes, _)| sizes)
    }

    async fn copy_file<T: Send + 'static>(
        &self,
        failure: &'static str,
        work: fn(&Run) -> Result<T, meshrow_disk::Error>,
    ) -> Result<(T, OwnedMutexGuard<()>), ApiError> {
        self.admit(Gate::admits_writes)?;
        let busy = |_| {
            ApiError::new(
                Code::Overloaded,
                "this node is making or sending another backup, or compacting",
            )
        };
        let turn =
            timeout(TURN_TIME, self.0.backing_up.clone().lock_owned()).await.map_err(busy)?;
        let run = self.0.engine.inspect(|running| running.run.clone()).await;
        let run = run.ok_or_else(|| self.not_ready())?;
        self.unblock_as(Urgency::Bulk, move || {
            let failed = |error| ApiError::new(Code::Internal, format!("{failure}: {error}"));
            Ok((work(&run).map_err(failed)?, turn))
        })
        .await
    }
}
