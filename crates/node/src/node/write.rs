//! Runs clients' transactions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::words::some_of;
use meshrow_api::{ApiError, Code, Statement, WriteReply};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::Micros;
use meshrow_core::token::Token;
use meshrow_disk::{AWAITS_SEAL, Written};
use meshrow_store::{Caller, Rehearsals, Request, Route, Schema, Script};
use tokio::sync::Notify;

use super::acknowledge::Saved;
use super::cancel::Cancel;
use super::keys::{UnderWay, Way};
use super::normalise::{is_long, normalise};
use super::stranded::absent_members;
use super::{Node, aside_if, is_large};
use crate::gate::Gate;

/// How one transaction is to run.
#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    pub caller: Caller,
    /// Whether two other nodes must have the write first. `None` takes the node's setting.
    pub strict: Option<bool>,
    /// One of the two must be in another region. This implies `strict`.
    pub other_region: bool,
    /// Writes that this node must hold before the statements run. No node shows this one earlier.
    pub after: Vec<Token>,
    /// Limits each of: the wait for `after`, the run or the wait for the leader, and the wait for peers.
    pub timeout: Option<Duration>,
    /// A write that repeats an earlier one's key gets that one's reply and does not run.
    pub idempotency_key: Option<String>,
}

impl WriteOptions {
    pub(super) fn check(&self) -> Result<(), ApiError> {
        if self.other_region && self.strict == Some(false) {
            return Err(ApiError::new(Code::BadRequest, "`other_region` needs a strict write"));
        }
        Ok(())
    }
}

impl Node {
    /// Runs the statements as one transaction, and returns once it is saved.
    pub async fn write(
        &self,
        statements: Vec<Statement>,
        options: &WriteOptions,
    ) -> Result<WriteReply, ApiError> {
        if statements.is_empty() {
            let mistake = "a transaction needs at least one statement";
            return Err(ApiError::new(Code::BadRequest, mistake));
        }
        options.check()?;
        let request = |schema: &Arc<Schema>| {
            normalise(statements, schema, &options.caller).map(Request::Statements)
        };
        match self.save(request, options, &mut Cancel::default()).await {
            Err(error) if error.code == Code::Conflict && error.error.contains(AWAITS_SEAL) => {
                Err(self.explain_doubt(error).await)
            }
            outcome => outcome,
        }
    }

    /// While every member runs, the seal that ends the doubt will soon come.
    async fn explain_doubt(&self, refusal: ApiError) -> ApiError {
        match self.0.engine.inspect(absent_members).await.unwrap_or_default() {
            absent if absent.is_empty() => {
                let error = format!("{}, or with the same key in a while", refusal.error);
                ApiError::new(Code::NotReady, error)
            }
            absent => {
                let error =
                    format!("{}, or first start or retire {}", refusal.error, some_of(absent));
                ApiError::new(Code::Conflict, error)
            }
        }
    }

    /// Like [`write`](Self::write), for a script. It takes no idempotency key. Waking the waiters
    /// of `cancel` gives it up, and the timeout covers its wait for the writer too.
    pub async fn commit(
        &self,
        script: Script,
        options: &WriteOptions,
        cancel: &Notify,
    ) -> Result<WriteReply, ApiError> {
        let mut cancel = Cancel::new(cancel, &script);
        self.run_script(script, options, &mut cancel).await
    }

    pub(super) async fn run_script(
        &self,
        script: Script,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<WriteReply, ApiError> {
        self.save(|_| Ok(Request::Script(script)), options, cancel).await
    }

    /// A token that covers every row change that this node has applied, and its schema.
    pub fn position(&self) -> Token {
        self.0.disk.with_fleet_state(FleetState::position).into()
    }

    /// Every write that a read which begins now does not see will be stamped later than this.
    pub fn committed_time(&self) -> Micros {
        self.0.disk.with_fleet_state(meshrow_core::reservation::used_time)
    }

    /// Where an open transaction's statements run before its commit. They write nothing there.
    pub fn rehearsals(&self) -> Result<Rehearsals, ApiError> {
        self.admit(Gate::admits_writes)?;
        Ok(self.0.rehearsals.read().clone())
    }

    /// The one path of a client's transaction, whether this node's writer runs it or the leader does.
    async fn save(
        &self,
        request: impl FnOnce(&Arc<Schema>) -> Result<Request, ApiError>,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<WriteReply, ApiError> {
        let started = Instant::now();
        crate::threads::note_write();
        options.caller.check_rate()?;
        cancel.unless(self.await_start(&options.caller, &options.after, options.timeout)).await??;
        // Only now does the node have the schema that `after` names.
        let schema = self.latest_schema().await?;
        let request = request(&schema)?;
        self.admit(Gate::admits_writes)?;
        let pending = self.pending(options)?;

        let is_slow = schema.routing().has_any() && is_long(request.sql());
        let route = aside_if(is_slow, || request.route(&schema))?;
        let way = if route == Route::Leader { Way::Claim } else { Way::Plain };
        let key = options.idempotency_key.as_deref();
        let _under_way = key.map(|key| UnderWay::new(key, way)).transpose()?;
        if let Some(key) = key {
            self.judge_key(key, way, Some(&request), options.timeout).await?;
        }
        let written = match way {
            Way::Claim => Box::pin(self.submit_to_leader(&request, schema, options, cancel)).await,
            _ => self.submit_to_writer(request, options, cancel).await,
        };
        let written = written.map_err(|it| self.blame_unbuilt(it, started))?;
        let reply = pending.acknowledge(Saved::Transaction(&written), cancel).await?;
        Ok(WriteReply { results: written.results, time: started.elapsed().as_secs_f64(), ..reply })
    }

    async fn submit_to_writer(
        &self,
        request: Request,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<Written, ApiError> {
        let (disk, after) = (&self.0.disk, options.after.clone());
        let (key, run_time) =
            (options.idempotency_key.clone(), options.timeout.unwrap_or(Duration::MAX));
        match request {
            Request::Statements(it) => {
                // A key's fingerprint covers every byte of the statements.
                let is_slow = key.is_some() && is_large(it.given().iter().map(Statement::size));
                aside_if(is_slow, || disk.write_within(it, key, run_time, after)).await
            }
            Request::Script(it) => {
                cancel.answer(disk.run_script(it, run_time, after), options.timeout).await
            }
        }
    }
}
