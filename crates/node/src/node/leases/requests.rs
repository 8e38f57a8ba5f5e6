//! Clients' requests to take, renew and end a lease.

use std::sync::Arc;
use std::time::Duration;

use meshrow_api::{ApiError, Code, LeaseReply, Statement, WriteReply};
use meshrow_core::lease::{LeaseId, TTLS};
use meshrow_store::Caller;
use tokio::time::timeout;

use super::Node;
use super::holding::Holding;
use super::tables::{self, Tables};
use crate::gate::Gate;

/// The most that one node holds.
const MAX_LEASES: usize = 200_000;
/// How long a request waits for a node that has just started to read its leases.
const READING_TIME: Duration = Duration::from_secs(1);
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
        let look = |it: &mut Holding| {
            (it.holder.member(), it.holder.count(), !it.is_present && it.may_show())
        };
        let (holder, count, needs_presence) = self.answer_as_holder(look).await?;
        if count >= MAX_LEASES {
            let error = format!("a node holds at most {MAX_LEASES} leases");
            return Err(ApiError::new(Code::TooLarge, error));
        }
        caller.charge_one_row()?;
        let id = LeaseId { holder, nonce: fastrand::u64(..) };
        let presence = needs_presence.then(|| tables::present(holder));
        let statements = Vec::from_iter([tables::grant(id, ttl)].into_iter().chain(presence));
        // If the client hangs up here, the next reading of the table finds the lease.
        let token = self.tend_on_any_schema(|_| statements.clone()).await?.token;
        self.holding(|it| it.holder.grant(self.lease_time(), id, ttl))?;
        Ok(LeaseReply { id: id.to_string(), ttl, token: Some(token) })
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
        for table in tables.leased.iter().filter(|it| !caller.may_write(&it.name)) {
            if !self.look_up(table.any_row_of(id)).await?.is_empty() {
                caller.check_write(&table.name)?;
            }
        }
        self.answer_as_holder(|it| it.holder.has_rows_of(id).then(|| it.holder.end(id)))
            .await?
            .ok_or_else(gone)?;
        let reply = self.tend_on_any_schema(|tables| tables.end(&[id])).await?;
        Ok(WriteReply { results: Vec::new(), ..reply })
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
            self.0.leases.hurry.notify_one();
            let _ = timeout(READING_TIME, has_read).await;
        }
        self.holding(|it| {
            // After a pause, this may come before the timer's own tick.
            it.tick(self.lease_time());
            work(it)
        })
    }

    async fn tend_on_any_schema(
        &self,
        statements: impl Fn(&Tables) -> Vec<Statement>,
    ) -> Result<WriteReply, ApiError> {
        let mut tries = 1..TRIES;
        loop {
            let tables = self.swept_tables().await?;
            match self.tend(&tables, statements(&tables)).await {
                Err(error) if error.code == Code::Conflict && tries.next().is_some() => {
                    *self.0.leases.tables.lock() = None;
                }
                outcome => return outcome,
            }
        }
    }
}
