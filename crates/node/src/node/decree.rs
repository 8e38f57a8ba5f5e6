//! Changes that the voters must agree on: the schema, retirements and the voters themselves.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, MigrationReply, Retired, StatementResult};
use meshrow_core::control::Decree;
use meshrow_core::council::{FORCE_TIMEOUT, Refusal};
use meshrow_core::ids::MemberId;
use meshrow_core::ledger::Ledger;
use meshrow_schema::{Catalog, Change};

use super::{Node, allowed, internal, unblock};
use crate::gate::Gate;

const DECREE_TIME: Duration = Duration::from_secs(10);

impl Node {
    /// The live schema.
    pub async fn catalog(&self) -> Result<Catalog, ApiError> {
        let readers = self.readers()?;
        unblock(move || readers.with(|conn| Ok(Catalog::load(conn)))?.map_err(internal)).await
    }

    /// A number that changes whenever the schema has.
    pub fn schema_number(&self) -> u64 {
        self.0.disk.with_ledger(Ledger::schema_number)
    }

    /// Applies DDL statements as one change, on this node before it returns.
    pub async fn migrate(
        &self,
        ddl: Vec<String>,
        timeout: Option<Duration>,
    ) -> Result<MigrationReply, ApiError> {
        if ddl.is_empty() {
            return Err(ApiError::new(
                Code::BadRequest,
                "a migration needs at least one statement",
            ));
        }
        let started = Instant::now();
        let deadline = started + allowed(timeout, DECREE_TIME);
        let ddl: Arc<[String]> = ddl.into();
        let _turn = self.turn_to_propose(deadline).await?;
        let change = loop {
            // Read in this order, a base can only be older than the catalog, which voters refuse.
            let base = self.with_ledger(Ledger::schema_number).await?;
            let mut change = plan(self.catalog().await?, ddl.clone()).await?;
            change.nonce = fastrand::u64(..);
            if change.is_empty() {
                break change;
            }
            let decree = Decree::Schema { base, change: change.encode().into() };
            let left = deadline.saturating_duration_since(Instant::now());
            match self.0.engine.propose(decree, left).await {
                Err(Refusal::Stale) if Instant::now() < deadline => {}
                outcome => break self.decided(outcome).map(|()| change)?,
            }
        };
        Ok(MigrationReply {
            results: vec![StatementResult::default(); ddl.len()],
            time: started.elapsed().as_secs_f64(),
            token: self.0.disk.with_ledger(Ledger::schema_stamp).to_string(),
            notes: change.notes,
            ..MigrationReply::default()
        })
    }

    /// Retires the member with this name or id. With `force`, this node first makes itself the
    /// only voter if no majority answers.
    pub async fn retire(&self, who: &str, force: bool) -> Result<Retired, ApiError> {
        let _turn = self.turn_to_propose(Instant::now() + DECREE_TIME).await?;
        let me = self.0.engine.inspect(|running| running.member).await;
        let me = me.ok_or_else(|| self.not_ready())?;
        let (id, name) = self.0.disk.with_ledger(|ledger| find_member(ledger, who))?;
        if id == me {
            let message = "a node cannot retire itself: stop it, and ask another node";
            return Err(ApiError::new(Code::Conflict, message));
        }
        if force {
            let timeout = DECREE_TIME + Duration::from_micros(FORCE_TIMEOUT);
            match self.0.engine.force(Decree::Voters(vec![me]), timeout).await {
                Err(Refusal::MajorityAnswers) => {}
                outcome => self.decided(outcome)?,
            }
        }
        let decree = Decree::Retire { member: id, heir: me };
        self.decided(self.0.engine.propose(decree, DECREE_TIME).await)?;
        tracing::info!(member = %id, name, force, "retired a member");
        let token = self.0.disk.with_ledger(Ledger::decree_stamp).to_string();
        Ok(Retired { id: id.to_string(), name, token })
    }

    async fn turn_to_propose(
        &self,
        deadline: Instant,
    ) -> Result<tokio::sync::MutexGuard<'_, ()>, ApiError> {
        let turn = tokio::time::timeout_at(deadline.into(), self.0.proposing.lock()).await;
        self.admit(Gate::admits_writes)?;
        // Whoever holds the turn is most likely waiting for the same missing majority.
        turn.map_err(|_| match &*self.0.no_majority.lock() {
            Some((error, at)) if at.elapsed() < 3 * DECREE_TIME => error.clone(),
            _ => ApiError::new(Code::Overloaded, Refusal::Busy),
        })
    }

    /// Looks at the engine's ledger, which has only what readers can already see.
    async fn with_ledger<T: Send + 'static>(&self, look: fn(&Ledger) -> T) -> Result<T, ApiError> {
        let seen = self.0.engine.inspect(move |running| look(running.engine.ledger())).await;
        seen.ok_or_else(|| self.not_ready())
    }

    fn decided(&self, outcome: Result<u64, Refusal>) -> Result<(), ApiError> {
        *self.0.no_majority.lock() = None;
        let Err(refusal) = outcome else { return Ok(()) };
        let code = match &refusal {
            Refusal::NoMajority { silent, recovering } => {
                let error =
                    self.0.disk.with_ledger(|ledger| no_majority(ledger, silent, recovering));
                *self.0.no_majority.lock() = Some((error.clone(), Instant::now()));
                return Err(error);
            }
            Refusal::Busy => Code::Overloaded,
            Refusal::Stale | Refusal::MajorityAnswers | Refusal::Blocked => Code::Conflict,
            Refusal::Undecided => Code::UnknownOutcome,
        };
        Err(ApiError::new(code, refusal))
    }
}

async fn plan(catalog: Catalog, ddl: Arc<[String]>) -> Result<Change, ApiError> {
    use meshrow_schema::Error;
    unblock(move || {
        meshrow_schema::plan(&catalog, &ddl).map_err(|error| match error {
            Error::Refused { statement, reason } => {
                ApiError { statement, ..ApiError::new(Code::BadSql, reason) }
            }
            Error::TooLarge(message) => ApiError::new(Code::TooLarge, message),
            other => internal(other),
        })
    })
    .await
}

fn find_member(ledger: &Ledger, who: &str) -> Result<(MemberId, String), ApiError> {
    let matching: Vec<_> = ledger
        .members()
        .filter(|(id, member)| member.card.name == who || id.to_string() == who)
        .collect();
    match matching[..] {
        [(id, member)] => Ok((id, member.card.name.clone())),
        [] => Err(ApiError::new(Code::NotFound, format!("no member has the name or id {who:?}"))),
        _ => {
            let ids: Vec<_> = matching.iter().map(|(id, _)| id.to_string()).collect();
            let message =
                format!("several members are named {who:?}: give one of {}", ids.join(", "));
            Err(ApiError::new(Code::Conflict, message))
        }
    }
}

fn no_majority(ledger: &Ledger, silent: &[MemberId], recovering: &[MemberId]) -> ApiError {
    let mut message =
        format!("nothing changed: no majority of the {} voters answered", ledger.voters().len());
    for (what, ids) in [("silent", silent), ("restarted and waiting for other voters", recovering)]
    {
        let name =
            |id: &MemberId| ledger.member(*id).map_or(id.to_string(), |m| m.card.name.clone());
        if !ids.is_empty() {
            message +=
                &format!("; {what}: {}", ids.iter().map(name).collect::<Vec<_>>().join(", "));
        }
    }
    ApiError::new(Code::NoMajority, message)
}
