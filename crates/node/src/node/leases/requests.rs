//! Clients' requests to take, renew and end a lease.

use std::sync::Arc;
use std::time::Duration;

use meshrow_api::{ApiError, Code, LeaseReply, WriteReply};
use meshrow_core::lease::{LeaseId, TTLS};
use meshrow_store::Caller;
use tokio::time::{sleep, timeout};

use super::holding::Holding;
use super::tables::{self, Tables, Turn};
use super::{Job, Node};
use crate::gate::Gate;

/// The most that one node holds.
const MAX_LEASES: usize = 200_000;
/// How long a request waits for a node that has just started to read its leases.
const READING_TIME: Duration = Duration::from_secs(1);
/// How long a grant waits for the node to speak for its member, and how often it looks.
const VOICE_TIME: (Duration, Duration) = (Duration::from_secs(10), Duration::from_millis(20));
/// How often a write is tried while the schema keeps changing.
const TRIES: usize = 5;

fn gone() -> ApiError {
    let error =
        "the lease has ended, or another node granted it. Take a new one, and insert its rows";
    ApiError::new(Code::LeaseGone, error)
}

impl Node {
    /// Grants a lease, which ends unless it is renewed on this node every `ttl` seconds.
    pub async fn grant_lease(&self, ttl: u64, caller: &Caller) -> Result<LeaseReply, ApiError> {
        if !TTLS.contains(&ttl) {
            let error = format!("`ttl` must be from {} to {} seconds", TTLS.start(), TTLS.end());
            return Err(ApiError::new(Code::BadRequest, error));
        }
        self.tables_for(caller).await?.ok_or_else(|| {
            let error = "no table has leases: create one with a column that REFERENCES \
                         meshrow_leases ON DELETE CASCADE";
            ApiError::new(Code::BadRequest, error)
        })?;
        self.await_voice().await?;
        let look = |it: &mut Holding| {
            (
                it.holder.member(),
                it.holder.count(),
                (!it.is_present && it.may_show()).then(|| it.holder.fears()),
            )
        };
        let (holder, count, fears) = self.answer_as_holder(look).await?;
        if count >= MAX_LEASES {
            let error = format!("a node holds at most {MAX_LEASES} leases");
            return Err(ApiError::new(Code::TooLarge, error));
        }
        caller.charge_one_row()?;
        let id = LeaseId { holder, nonce: fastrand::u64(..) };
        let presence = fears.map(|_| tables::present(holder));
        let statements = Vec::from_iter([tables::grant(id, ttl)].into_iter().chain(presence));
        // If the client hangs up here, the next reading of the table finds the lease.
        let statements = &statements;
        let write = |tables: Arc<Tables>| async move {
            self.tend((&tables, Turn::Usual), statements.clone()).await
        };
        let WriteReply { token, results, .. } = self.on_any_schema(write).await?;
        let is_new_row = results.get(1).is_some_and(|it| it.rows_affected > 0);
        self.holding(|it| {
            // A needless second row could be lost in a cut, and show a dead agent at the heal.
            fears.filter(|_| is_new_row).inspect(|fears| it.holder.replaced(*fears));
            it.holder.grant(self.lease_time(), id, ttl);
        })?;
        Ok(LeaseReply { id: id.to_string(), ttl, token: Some(token) })
    }

    /// A node at a new address answers before it knows that it is no clone. Until then it would neither
    /// show a lease nor time it.
    async fn await_voice(&self) -> Result<(), ApiError> {
        if self.answer_as_holder(|it| it.has_voice).await? {
            return Ok(());
        }
        let wait = async {
            while !self.holding(|it| it.has_voice).unwrap_or(false) {
                self.hurry(Job::Showing);
                sleep(VOICE_TIME.1).await;
            }
        };
        let error =
            "this node may be a clone of another, so it could not show a lease. Use another node";
        timeout(VOICE_TIME.0, wait).await.map_err(|_| ApiError::new(Code::NotReady, error))
    }

    /// Starts a lease's time again. It writes nothing.
    pub async fn renew_lease(&self, id: &str, caller: &Caller) -> Result<LeaseReply, ApiError> {
        self.tables_for(caller).await?.ok_or_else(gone)?;
        let lease = id.parse().map_err(|()| gone())?;
        let ttl = self.answer_as_holder(|it| it.holder.renew(lease)).await?.ok_or_else(gone)?;
        Ok(LeaseReply { id: id.into(), ttl, token: None })
    }

    /// Ends a lease, and returns once it and its rows are deleted.
    pub async fn end_lease(&self, id: &str, caller: &Caller) -> Result<WriteReply, ApiError> {
        let tables = self.tables_for(caller).await?.ok_or_else(gone)?;
        let id = id.parse().map_err(|()| gone())?;
        self.answer_as_holder(|it| it.holder.has_rows_of(id))
            .await?
            .then_some(())
            .ok_or_else(gone)?;
        self.charge_for_end(&tables, id, caller).await?;
        self.answer_as_holder(|it| it.holder.has_rows_of(id).then(|| it.holder.end(id)))
            .await?
            .ok_or_else(gone)?;
        let end = |tables: Arc<Tables>| async move { self.end_whole_lease(&tables, id).await };
        Ok(WriteReply { results: Vec::new(), ..self.on_any_schema(end).await? })
    }

    /// Holds a caller to the grants and limits that it would meet if it deleted the lease's rows itself.
    /// Its rate delays only its later writes, since a service that stops must not stay routed.
    async fn charge_for_end(
        &self,
        tables: &Tables,
        id: LeaseId,
        caller: &Caller,
    ) -> Result<(), ApiError> {
        let limit = caller.grants().max_rows.or(caller.grants().rows_per_second);
        let (most, mut rows) = (limit.map_or(0, |it| it.get()), 0);
        for table in tables.leased.iter().filter(|it| most > 0 || !caller.may_write(&it.name)) {
            let counted = self.look_up(table.count_of(id, most.saturating_add(1))).await?;
            let count = counted[0][0].as_i64().unwrap_or(0).unsigned_abs();
            if count > 0 {
                caller.check_write(&table.name)?;
            }
            rows += count;
        }
        caller.check_size(rows)?;
        caller.check_current()?;
        caller.owe(rows);
        Ok(())
    }

    /// Gives nothing if no table has leases. A caller must be free to write one of those that have.
    async fn tables_for(&self, caller: &Caller) -> Result<Option<Arc<Tables>>, ApiError> {
        self.admit(Gate::admits_writes)?;
        let tables = self.swept_tables().await?;
        let Some(first) = tables.leased.first() else { return Ok(None) };
        let writable = tables.leased.iter().find(|it| caller.may_write(&it.name));
        caller.check_write(&writable.unwrap_or(first).name).map(|()| Some(tables))
    }

    async fn answer_as_holder<T>(
        &self,
        work: impl FnOnce(&mut Holding) -> T,
    ) -> Result<T, ApiError> {
        let has_read = self.0.leases.has_read.notified();
        if self.holding(|_| ()).is_err() {
            self.hurry(Job::Reading);
            let _ = timeout(READING_TIME, has_read).await;
        }
        self.holding(|it| {
            // After a pause, this may come before the timer's own tick.
            it.tick(self.lease_time());
            work(it)
        })
    }

    async fn on_any_schema<F: Future<Output = Result<WriteReply, ApiError>>>(
        &self,
        write: impl Fn(Arc<Tables>) -> F,
    ) -> Result<WriteReply, ApiError> {
        let mut tries = 1..TRIES;
        loop {
            match write(self.swept_tables().await?).await {
                Err(error) if error.code == Code::Conflict && tries.next().is_some() => {
                    *self.0.leases.tables.lock() = None;
                }
                outcome => return outcome,
            }
        }
    }
}
