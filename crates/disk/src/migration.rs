//! Making the rows that travel with a schema change, in one decree.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use meshrow_api::{ApiError, Code, StatementResult};
use meshrow_core::control::{MAX_MIGRATION_ROWS_BYTES, MigrationRows};
use meshrow_core::ids::{OriginId, Stamp};
use meshrow_schema::Change;
use meshrow_store::{Limits, Request, Workspace};

use crate::queue::Status;
use crate::shared::Shared;
use crate::writer::Writer;
use crate::{Error, random_id};

/// While one exists this node writes no report, so that no seal passes the rows that it makes.
pub struct Drafting(Arc<Shared>);

/// What a transaction's statements do once its schema change is made.
pub struct Draft {
    pub results: Vec<StatementResult>,
    /// `None` if they change no row.
    pub rows: Option<MigrationRows>,
}

impl Drafting {
    pub(crate) fn begin(shared: Arc<Shared>) -> Self {
        shared.drafts.fetch_add(1, Relaxed);
        Self(shared)
    }

    /// Runs the change and the request on a private view of the latest commit. It gives `None` if
    /// decree number `base` no longer made the schema. This blocks.
    pub fn run(
        &self,
        base: u64,
        change: &Change,
        request: &Request,
        run_time: Duration,
    ) -> Result<Option<Draft>, ApiError> {
        let origin = OriginId(random_id().map_err(Error::from)?);
        // Between two batches, the file and the ledger agree.
        let begun = self.on_writer(move |writer| {
            let ledger = &writer.replica.ledger;
            let rows = MigrationRows {
                stamp: Stamp { time: writer.shared.wall().max(ledger.clock() + 1), origin },
                settled: ledger.report().settled.max(ledger.prune_point()),
                deps: ledger.frontier(),
                effects: Default::default(),
            };
            (ledger.schema_number() == base)
                .then(|| (Workspace::open(&writer.shared.db_path), rows))
        })?;
        let Some((workspace, mut rows)) = begun else { return Ok(None) };
        let limits = self.0.options.limits;
        let limits = Limits { run_time: limits.run_time.min(run_time), ..limits };
        let local = workspace?.run_after(change, request, &limits)?;
        rows.effects = local.rows;
        if rows.effects.len() > MAX_MIGRATION_ROWS_BYTES {
            let error = format!(
                "a transaction that changes the schema may also change {} MiB of rows, and this one \
                 changes {:.1}: commit the schema change first; nothing was written",
                MAX_MIGRATION_ROWS_BYTES >> 20,
                rows.effects.len() as f64 / f64::from(1 << 20),
            );
            return Err(ApiError::new(Code::TooLarge, error));
        }
        let rows = Some(rows).filter(|rows| !rows.effects.is_empty());
        Ok(Some(Draft { results: local.results, rows }))
    }

    fn on_writer<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Writer) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let (done, outcome) = mpsc::channel();
        let mut queue = self.0.queue.lock();
        if matches!(queue.status, Status::Running(_)) {
            queue.tasks.push_back(Box::new(move |writer| {
                drop(done.send(task(writer)));
                Ok(())
            }));
        } else {
            return Err(queue.refusal());
        }
        drop(queue);
        self.0.wake.notify_one();
        outcome.recv().map_err(|_| self.0.queue.lock().refusal())
    }
}

impl Drop for Drafting {
    fn drop(&mut self) {
        self.0.drafts.fetch_sub(1, Relaxed);
    }
}
