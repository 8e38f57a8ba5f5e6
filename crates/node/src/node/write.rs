//! Writes, and waiting for peers to confirm the strict ones.

use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, Statement, WriteReply};
use meshrow_core::engine::STRICT_COPIES;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{Micros, TxnId};
use meshrow_core::token::Token;
use meshrow_disk::Written;
use meshrow_store::{Caller, Rehearsals, Script};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use super::cancel::Cancel;
use super::{Node, allowed, aside_if, is_large};
use crate::gate::Gate;

const CONFIRM_TIME: Duration = Duration::from_secs(10);
/// Strict writes that wait for their peers at one time.
const MAX_UNCONFIRMED: usize = 10_000;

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

pub(super) struct Writes {
    unconfirmed: Semaphore,
}

impl Default for Writes {
    fn default() -> Self {
        Self { unconfirmed: Semaphore::new(MAX_UNCONFIRMED) }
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
        let statements = self.normalise(statements, &options.caller).await?;
        let submit = |run_time| {
            aside_if(slow, || {
                self.0.disk.write_within(statements, key, run_time, options.after.clone())
            })
        };
        self.save(options, &mut Cancel::default(), submit).await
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
        cancel.unless(self.wait_for(&options.after, options.timeout)).await??;
        self.admit(Gate::admits_writes)?;
        let slot = self.strict_slot(options)?;

        let answer = submit(options.timeout.unwrap_or(Duration::MAX));
        let written = cancel.answer(answer, options.timeout).await?;
        let token = written.print_token();
        // A key's reply needs a transaction even if no row has changed.
        let txn = written.txn.filter(|_| written.changed);
        if slot.is_some() {
            Box::pin(self.confirm(txn, &written.client_token(), options, cancel)).await?;
        }
        Ok(WriteReply {
            results: written.results,
            time: started.elapsed().as_secs_f64(),
            version: txn.map(|txn| txn.version),
            actor_id: txn.map(|txn| txn.origin.to_string()),
            token,
            ..WriteReply::default()
        })
    }

    /// Gives a strict write its place among those that wait. It refuses one that could never be
    /// confirmed, or that finds too many waiting.
    pub(super) fn strict_slot(
        &self,
        options: &WriteOptions,
    ) -> Result<Option<SemaphorePermit<'_>>, ApiError> {
        let (other_region, own) = (options.other_region, &self.0.config.region);
        if !other_region && !options.strict.unwrap_or(self.0.config.strict) {
            return Ok(None);
        }
        let lacking = self.0.disk.with_fleet_state(|fleet_state| {
            let mut regions = fleet_state.members().map(|(_, member)| &member.member_info.region);
            if is_too_small_for_strict(fleet_state) {
                Some("a strict write needs a fleet of at least 3 members")
            } else if other_region && own.is_empty() {
                Some("`other_region` needs this node to have a `--region`")
            } else if other_region && regions.all(|region| region == own || region.is_empty()) {
                Some("`other_region` needs a member in another region")
            } else {
                None
            }
        });
        if let Some(lacking) = lacking {
            return Err(ApiError::new(
                Code::Conflict,
                format!("{lacking}, so this one was not run"),
            ));
        }
        self.0.writes.unconfirmed.try_acquire().map(Some).map_err(|_| {
            let message = format!("{MAX_UNCONFIRMED} strict writes are waiting for peers already");
            ApiError::new(Code::Overloaded, message)
        })
    }

    /// Waits until two other members hold the transaction, and all that its token found.
    pub(super) async fn confirm(
        &self,
        txn: Option<TxnId>,
        token: &Token,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<(), ApiError> {
        let wait = allowed(options.timeout, CONFIRM_TIME);
        let confirmed = self.0.engine.confirm(txn, token.found.clone(), options.other_region, wait);
        let shortfall = match cancel.unless(confirmed).await.unwrap_or(None) {
            Some((true, _)) => return Ok(()),
            Some((false, STRICT_COPIES..)) => {
                format!("no node in another region confirmed it within {wait:?}")
            }
            Some((false, holders)) => {
                format!(
                    "{holders} of the {STRICT_COPIES} other nodes that it needs confirmed it within {wait:?}"
                )
            }
            None => "this node stopped waiting for its peers".into(),
        };
        let message = format!("the write is committed here but unconfirmed: {shortfall}");
        Err(ApiError {
            token: Some(token.to_string()),
            ..ApiError::new(Code::Unconfirmed, message)
        })
    }
}

pub(super) fn is_too_small_for_strict(fleet_state: &FleetState) -> bool {
    fleet_state.members().nth(STRICT_COPIES).is_none()
}
