//! Schema changes. Every reply speaks for the schema that the voters have agreed, and not for this
//! node's copy of it, which may be behind.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, MigrationReply, StatementResult, WriteReply};
use meshrow_core::control::{Decree, Migration, MigrationKey, MigrationRows};
use meshrow_core::council::Refusal;
use meshrow_core::engine::STRICT_COPIES;
use meshrow_core::ledger::Ledger;
use meshrow_core::token::Token;
use meshrow_disk::{Draft, migration_key};
use meshrow_schema::{Catalog, Change};
use meshrow_store::{Script, budget};

use super::decree::DECREE_TIME;
use super::{Node, WriteOptions, allowed, internal, unblock};
use crate::gate::Gate;

/// How one schema change is to run.
#[derive(Clone, Debug, Default)]
pub struct MigrationOptions {
    /// Limits the wait for the voters.
    pub timeout: Option<Duration>,
    /// A change that repeats an earlier one's key, on any node, gets that one's token and does not run.
    pub idempotency_key: Option<String>,
    /// Refuse the change unless the agreed schema has this version.
    pub if_version: Option<u64>,
}

/// DDL, and the terms on which it is to be made.
struct Order {
    ddl: Arc<[String]>,
    key: Option<MigrationKey>,
    if_version: Option<u64>,
    deadline: Instant,
}

/// What an order comes to on the schema that decree number `base` left.
enum Plan {
    /// Its key was used before, and left this schema number.
    Repeated(u64),
    Change {
        base: u64,
        change: Change,
    },
}

impl Node {
    /// This node's schema.
    pub async fn catalog(&self) -> Result<Catalog, ApiError> {
        let readers = self.readers()?;
        unblock(move || readers.with(|conn| Ok(Catalog::load(conn)))?.map_err(internal)).await
    }

    /// The schema with every change that the voters had agreed when this was called.
    pub async fn agreed_catalog(&self, timeout: Option<Duration>) -> Result<Catalog, ApiError> {
        self.admit(Gate::admits_writes)?;
        self.catch_up_on_decrees(Instant::now() + allowed(timeout, DECREE_TIME)).await?;
        self.catalog().await
    }

    /// A number that changes whenever the schema has.
    pub fn schema_number(&self) -> u64 {
        self.0.disk.with_ledger(Ledger::schema_number)
    }

    /// Applies DDL statements as one change, on this node before it returns.
    pub async fn migrate(
        &self,
        ddl: Vec<String>,
        options: MigrationOptions,
    ) -> Result<MigrationReply, ApiError> {
        let started = Instant::now();
        let key = options.idempotency_key.map(|key| migration_key(&key, &ddl)).transpose()?;
        let order =
            Order { key, if_version: options.if_version, ..Order::new(ddl, options.timeout)? };
        let _turn = self.turn_to_propose(order.deadline).await?;
        let (schema_number, notes) = loop {
            let (base, change) = match self.plan(&order).await? {
                Plan::Repeated(schema_number) => break (schema_number, Vec::new()),
                Plan::Change { base, change } => (base, change),
            };
            // Even one that does nothing today must use up its key, or its retry might do something.
            if change.is_empty() && key.is_none() {
                break (base, change.notes);
            }
            if let Some(number) = self.enact(&order, base, &change, None).await? {
                break (if change.is_empty() { base } else { number }, change.notes);
            }
        };
        Ok(MigrationReply {
            results: vec![StatementResult::default(); order.ddl.len()],
            time: started.elapsed().as_secs_f64(),
            token: self.schema_token(schema_number).to_string(),
            notes,
            ..MigrationReply::default()
        })
    }

    /// Applies DDL and then a script, so that every node shows both or neither.
    pub async fn migrate_and_commit(
        &self,
        ddl: Vec<String>,
        script: Script,
        options: &WriteOptions,
    ) -> Result<WriteReply, ApiError> {
        let started = Instant::now();
        self.wait_for(&options.after, options.timeout).await?;
        let mut order = Order::new(ddl, options.timeout)?;
        let slot = self.strict_slot(options)?;
        let turn = self.turn_to_propose(order.deadline).await?;
        // Other writes will wait for the vote, so there must be voters to hold one.
        self.catch_up_on_decrees(order.deadline).await?;
        let (results, notes) = loop {
            let Plan::Change { base, change } = self.plan(&order).await? else {
                return Err(internal("a migration with no key was taken for a repeat"));
            };
            if change.is_empty() {
                drop((turn, slot));
                return Ok(WriteReply {
                    notes: change.notes,
                    ..self.commit(script, options).await?
                });
            }
            let (again, ddl) = (script.clone(), order.ddl.clone());
            let (disk, planned) = (self.0.disk.clone(), change.clone());
            let (began, run_time) = (Instant::now(), options.timeout.unwrap_or(Duration::MAX));
            let drafted = unblock(move || disk.draft(&ddl, &planned, again, run_time)).await;
            if drafted.is_err() && self.schema_number() != base {
                order.check_time()?;
                continue;
            }
            let Draft { results, rows, fence: _fence } = drafted?;
            order.deadline += began.elapsed();
            if rows.is_some() {
                self.spread_causes(order.deadline).await?;
            }
            if self.enact(&order, base, &change, rows).await?.is_some() {
                break (results, change.notes);
            }
        };
        drop(turn);
        let token = Token::from(self.0.disk.with_ledger(Ledger::position));
        if slot.is_some() {
            self.confirm(None, &token, options).await?;
        }
        let (time, token) = (started.elapsed().as_secs_f64(), token.to_string());
        Ok(WriteReply { results, time, token, notes, ..WriteReply::default() })
    }

    /// A voter accepts a decree only once it holds the writes that its rows follow. While those
    /// cannot spread, a refusal here is certain, whereas a vote would end with an unknown outcome.
    async fn spread_causes(&self, deadline: Instant) -> Result<(), ApiError> {
        loop {
            let holders = self.spread(deadline).await;
            let live = self.0.engine.inspect(|running| running.engine.live_members()).await;
            if holders >= live.ok_or_else(|| self.not_ready())?.min(STRICT_COPIES) {
                return Ok(());
            }
            if deadline <= Instant::now() {
                let error = "nothing changed: too few peers hold the writes that this transaction \
                             follows; try again once they have caught up";
                return Err(ApiError::new(Code::Overloaded, error));
            }
        }
    }

    /// Voters refuse a change that was planned on an old schema. An outcome that needs no vote, a
    /// refusal or a change of nothing, is given only once this node is known to be up to date.
    async fn plan(&self, order: &Order) -> Result<Plan, ApiError> {
        match self.plan_here(order).await {
            Ok(Plan::Change { change, .. }) if change.is_empty() && order.key.is_none() => {
                self.catch_up_on_decrees(order.deadline).await?;
            }
            Err(refusal) if matches!(refusal.code, Code::BadSql | Code::Conflict) => {
                self.catch_up_on_decrees(order.deadline).await.map_err(|error| {
                    let here = "this node's schema, which may be behind, would refuse it";
                    ApiError { error: format!("{error} ({here}: {refusal})"), ..error }
                })?;
            }
            outcome => return outcome,
        }
        self.plan_here(order).await
    }

    async fn plan_here(&self, order: &Order) -> Result<Plan, ApiError> {
        let key = order.key;
        let look = move |ledger: &Ledger| {
            (ledger.schema_number(), key.and_then(|key| ledger.migration_by_key(key.name)))
        };
        // Read in this order, a base can only be older than the catalog, which voters refuse.
        let (base, earlier) = self.with_ledger(look).await?;
        if let Some((used, schema_number)) = earlier {
            let error = "this Idempotency-Key was already used for different statements; \
                         use a new key for each migration";
            let repeated = (Some(used) == key).then_some(Plan::Repeated(schema_number));
            return repeated.ok_or_else(|| ApiError::new(Code::Conflict, error));
        }
        let catalog = self.catalog().await?;
        if let Some(wanted) = order.if_version.filter(|wanted| *wanted != catalog.version) {
            let error = format!(
                "nothing changed: the schema's version is {}, not {wanted}",
                catalog.version
            );
            return Err(ApiError::new(Code::Conflict, error));
        }
        let mut change = plan(catalog, order.ddl.clone()).await?;
        change.nonce = fastrand::u64(..);
        Ok(Plan::Change { base, change })
    }

    /// Gives the decree's number, or `None` if another came first and the order must be planned again.
    async fn enact(
        &self,
        order: &Order,
        base: u64,
        change: &Change,
        rows: Option<MigrationRows>,
    ) -> Result<Option<u64>, ApiError> {
        let change = if change.is_empty() { Default::default() } else { change.encode().into() };
        let decree = Decree::Migration(Box::new(Migration { base, change, key: order.key, rows }));
        let left = order.deadline.saturating_duration_since(Instant::now());
        match self.0.engine.propose(decree, left).await {
            Err(Refusal::Stale) => order.check_time().map(|()| None),
            outcome => self.decided(outcome).map(Some),
        }
    }

    /// It names the decree, and not the transaction in which this node published it.
    fn schema_token(&self, schema_number: u64) -> Token {
        self.0.disk.with_ledger(|ledger| ledger.position_of_schema(schema_number)).into()
    }
}

impl Order {
    fn new(ddl: Vec<String>, timeout: Option<Duration>) -> Result<Self, ApiError> {
        if ddl.is_empty() {
            return Err(ApiError::new(
                Code::BadRequest,
                "a migration needs at least one statement",
            ));
        }
        let deadline = Instant::now() + allowed(timeout, DECREE_TIME);
        Ok(Self { ddl: ddl.into(), key: None, if_version: None, deadline })
    }

    fn check_time(&self) -> Result<(), ApiError> {
        let has_time = Instant::now() < self.deadline;
        has_time.then_some(()).ok_or_else(|| ApiError::new(Code::Conflict, Refusal::Stale))
    }
}

async fn plan(catalog: Catalog, ddl: Arc<[String]>) -> Result<Change, ApiError> {
    use meshrow_schema::Error;
    unblock(move || {
        let text_bytes = ddl.iter().map(String::len).sum();
        let plan = || budget::compiling(text_bytes, || meshrow_schema::plan(&catalog, &ddl));
        budget::confine(plan)?.map_err(|error| match error {
            Error::Refused { statement, reason } => {
                ApiError { statement, ..ApiError::new(Code::BadSql, reason) }
            }
            Error::TooLarge(message) => ApiError::new(Code::TooLarge, message),
            other => internal(other),
        })
    })
    .await
}
