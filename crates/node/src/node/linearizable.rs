//! Sends writes to the leader of the linearizable tables, and makes reads wait until they are current.

use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_api::{ApiError, Code, WriteReply};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::term::{Answer, Request};
use meshrow_core::token::Token;
use meshrow_disk::{Found, Written, check_key_length, time_of_key};
use meshrow_store::{Decision, Forwarded, Schema, Script, Statements};
use tokio::sync::Semaphore;

use super::acknowledge::Saved;
use super::cancel::Cancel;
use super::{Node, WriteOptions};
use crate::gate::Gate;

/// The KiB of requests that may wait for the leader at one time. Each takes at least one.
const MAX_WAITING_KIB: usize = 32 << 10;
const PATIENCE: Duration = Duration::from_secs(2);
const NO_LEADER: &str = "this node is in touch with no leader that has a majority of the voters";

pub(super) struct Waiting(Semaphore);

impl Default for Waiting {
    fn default() -> Self {
        Self(Semaphore::new(MAX_WAITING_KIB))
    }
}

impl Node {
    /// Returns once this node holds every linearizable write that was acknowledged, on any node, before the call.
    pub async fn await_claims(&self) -> Result<(), ApiError> {
        if self.is_follower() {
            let error = "a follower cannot read at the level `linearizable`: ask a member";
            return Err(ApiError::new(Code::Forbidden, error));
        }
        self.admit(Gate::admits_reads)?;
        let refusal =
            || ApiError::new(Code::NoMajority, format!("the read was not run: {NO_LEADER}"));
        let has_any = async || self.latest_schema().await.map(|it| it.routing().has_any());
        if !has_any().await? {
            // The fleet may have such a table all the same, even under the name of a plain one here.
            self.0.engine.barrier(PATIENCE, false).await.map_err(|_| refusal())?;
            if !has_any().await? {
                return Ok(());
            }
        }
        match self.forward(Request { after: Vec::new(), body: Bytes::new() }).await? {
            Answer::Decided(_) => Ok(()),
            _ => Err(refusal()),
        }
    }

    /// Has the leader make a bundle once its copy holds these writes. Says whether this node has applied that.
    pub(super) async fn pass_leader(&self, after: Vec<HlcTimestamp>) -> bool {
        self.0.disk.with_fleet_state(|it| it.term().is_none())
            || matches!(
                self.forward(Request { after, body: Bytes::new() }).await,
                Ok(Answer::Decided(_))
            )
    }

    pub(super) async fn write_by_leader(
        &self,
        statements: Statements,
        schema: &Schema,
        options: &WriteOptions,
    ) -> Result<WriteReply, ApiError> {
        let key = options.idempotency_key.as_deref();
        key.map(check_key_length).transpose()?;
        let key = key.map(|key| (key, time_of_key(key)));
        let forwarded = Forwarded::of_statements(statements, key, schema)?;
        self.save_by_leader(&forwarded, options, &mut Cancel::default()).await
    }

    /// Gives nothing if the script neither writes nor locks a linearizable table.
    pub(super) async fn commit_by_leader(
        &self,
        script: &Script,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<Option<WriteReply>, ApiError> {
        let schema = self.latest_schema().await?;
        let routing = schema.routing();
        if !routing.has_any()
            || !script.locks.iter().any(|it| routing.is_linearizable(it))
                && !script.lines().any(|it| routing.writes(&it.statement.sql))
        {
            return Ok(None);
        }
        let forwarded = Forwarded::of_script(script, &schema)?;
        Box::pin(self.save_by_leader(&forwarded, options, cancel)).await.map(Some)
    }

    async fn save_by_leader(
        &self,
        forwarded: &Forwarded,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<WriteReply, ApiError> {
        let (started, body) = (Instant::now(), forwarded.encode()?);
        cancel.unless(self.await_start(&options.caller, &options.after, options.timeout)).await??;
        self.admit(Gate::admits_writes)?;
        let pending = self.pending(options)?;
        let causes = |held: &FleetState| {
            let of = |token: &Token| held.causes(token, |_| false);
            options.after.iter().map(of).collect::<Option<Vec<_>>>()
        };
        let after = match options.after.is_empty() {
            true => Vec::new(),
            false => self.0.disk.with_fleet_state(causes).ok_or_else(|| self.not_ready())?.concat(),
        };
        let mut decision = match self.forward(Request { after, body }).await? {
            Answer::Decided(decision) => Decision::decode(&decision)?,
            Answer::NoMajority => {
                let error = format!(
                    "nothing was written: {NO_LEADER}, or those lack a large write that it follows"
                );
                return Err(ApiError::new(Code::NoMajority, error));
            }
            Answer::Unknown => {
                let error = "the write went to the leader, and no decision came in time. It may or \
                             may not take effect";
                return Err(ApiError::new(Code::UnknownOutcome, error));
            }
        };
        options.caller.owe(decision.row_count);
        let found = decision.found.take().filter(|it| !it.is_sealed()).map(Found::new);
        let (token, (txn, results)) = (decision.stamp, decision.into_results()?);
        // Even if it changed nothing, its token must cover the bundles that it saw.
        let (changed, bytes, repeated) = (true, 0, false);
        let written = Written { results, txn, token, changed, bytes, found, repeated };
        let reply = pending.acknowledge(Saved::Transaction(&written), cancel).await?;
        Ok(WriteReply { results: written.results, time: started.elapsed().as_secs_f64(), ..reply })
    }

    async fn forward(&self, request: Request) -> Result<Answer, ApiError> {
        let kib = 1 + (request.body.len() >> 10) as u32;
        let _room = self.0.claims.0.try_acquire_many(kib).map_err(|_| {
            let error = "too many requests are waiting for the leader; nothing was written";
            ApiError::new(Code::Overloaded, error)
        })?;
        Ok(self.0.engine.claim(request).await.unwrap_or(Answer::Unknown))
    }
}
