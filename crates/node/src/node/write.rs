//! Runs clients' transactions.

use std::time::{Duration, Instant};

use meshrow_api::words::some_of;
use meshrow_api::{ApiError, Code, Statement, WriteReply};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MILLI, Micros};
use meshrow_core::timeline::AGREEMENT;
use meshrow_core::token::Token;
use meshrow_disk::{AWAITS_SEAL, Written, time_of_key};
use meshrow_store::{Caller, Rehearsals, Script};
use tokio::sync::Notify;

use super::acknowledge::Saved;
use super::cancel::Cancel;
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
    /// Limits each of: the wait for `after`, the run, and the wait for peers.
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
        options.caller.check_rate()?;
        let key = options.idempotency_key.clone();
        let bytes = statements.iter().map(Statement::size).sum();
        // A key's fingerprint covers every byte of the statements.
        let slow = key.is_some() && is_large([bytes].into_iter());
        if let Some(made) = key.as_deref().and_then(time_of_key) {
            self.await_time(made).await;
        }
        let statements = self.normalise(statements, &options.caller).await?;
        if let Some(schema) = statements.for_leader() {
            return Box::pin(self.write_by_leader(statements, &schema, options)).await;
        }
        let submit = |run_time| {
            aside_if(slow, || {
                self.0.disk.write_within(statements, key, run_time, options.after.clone())
            })
        };
        match self.save(options, &mut Cancel::default(), submit).await {
            Err(error) if error.code == Code::Conflict && error.error.contains(AWAITS_SEAL) => {
                Err(self.explain_doubt(error).await)
            }
            outcome => outcome,
        }
    }

    /// A key never runs before the time that it carries, so one from a clock that is a little fast waits.
    async fn await_time(&self, made: Micros) {
        let ahead = self.0.disk.sure_time().map_or(0, |now| made.saturating_sub(now));
        if (1..=AGREEMENT).contains(&ahead) {
            tokio::time::sleep(Duration::from_micros(ahead + MILLI)).await;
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
        options.caller.check_rate()?;
        if let Some(reply) = self.commit_by_leader(&script, options, cancel).await? {
            return Ok(reply);
        }
        self.save(options, cancel, |run_time| {
            self.0.disk.run_script(script, run_time, options.after.clone())
        })
        .await
    }

    /// A token that covers every row change that this node has applied, and its schema.
    pub fn position(&self) -> Token {
        self.0.disk.with_fleet_state(FleetState::position).into()
    }

    /// Every write that a read which begins now does not see will be stamped later than this.
    pub fn committed_time(&self) -> Micros {
        self.0.disk.with_fleet_state(|fleet_state| fleet_state.clock())
    }

    /// Where an open transaction's statements run before its commit. They write nothing there.
    pub fn rehearsals(&self) -> Result<Rehearsals, ApiError> {
        self.admit(Gate::admits_writes)?;
        Ok(self.0.rehearsals.read().clone())
    }

    async fn save<F: Future<Output = Result<Written, ApiError>>>(
        &self,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
        submit: impl FnOnce(Duration) -> F,
    ) -> Result<WriteReply, ApiError> {
        let started = Instant::now();
        crate::threads::note_write();
        cancel.unless(self.await_start(&options.caller, &options.after, options.timeout)).await??;
        self.admit(Gate::admits_writes)?;
        let pending = self.pending(options)?;

        let answer = submit(options.timeout.unwrap_or(Duration::MAX));
        let written = cancel
            .answer(answer, options.timeout)
            .await
            .map_err(|it| self.blame_unbuilt(it, started))?;
        let reply = pending.acknowledge(Saved::Transaction(&written), cancel).await?;
        Ok(WriteReply { results: written.results, time: started.elapsed().as_secs_f64(), ..reply })
    }
}
