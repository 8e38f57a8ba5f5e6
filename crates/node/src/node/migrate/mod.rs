//! Schema changes.
//!
//! `carry_out` has the steps: plan the change, wait until the voters hold the writes that it
//! depends on, block this node's writes, halt the claims if it concerns their tables, and propose
//! the decree. If another change passes first, it starts over.
//!
//! Every reply is true of the schema that the voters have agreed on, even if this node's copy is
//! behind.

mod causes;
mod halt;
mod plan;
mod renewal;

use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, MigrationReply, StatementResult, WriteReply};
use meshrow_core::consensus::{Condition, Refusal};
use meshrow_core::control::{Decree, Migration, MigrationKey, MigrationRows};
use meshrow_core::fleet_state::FleetState;
use meshrow_disk::{Draft, Stats, migration_key};
use meshrow_schema::lexer::tokens;
use meshrow_schema::{Catalog, Change};
use meshrow_store::{Schema, Script, Step, timed_out};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use self::plan::Plan;
use super::acknowledge::{Saved, is_too_small_for_strict};
use super::cancel::Cancel;
use super::decree::DECREE_TIME;
use super::keys::{UnderWay, Way};
use super::undecided::behind;
use super::{Node, WriteOptions, allowed, unblock};
use crate::gate::Gate;

/// How long a change may block this node's writes before the voters have been offered it. It then
/// lets the writes through, and retries with twice the time.
const FIRST_HOLD: Duration = Duration::from_millis(1250);
/// The most that steps which waited for a disk may add to a change's time.
const MOST_EXCUSED: Duration = Duration::from_secs(50);
const POLL_EVERY: Duration = Duration::from_millis(20);

/// A client's request for a schema change.
struct Order {
    ddl: Arc<[String]>,
    /// It has no DDL, and asks for the [`renewal`].
    renews: bool,
    key: Option<MigrationKey>,
    /// As its client sent it.
    key_text: Option<String>,
    if_version: Option<u64>,
    /// The schema on which a transaction has already run it.
    ran_on: Option<Arc<Schema>>,
    /// The version of the schema that its transaction has inspected, and so must commit on.
    relies_on: Option<u64>,
    /// When to stop waiting for the voters. It is set once the wait for `after` is over.
    deadline: Instant,
    /// Its client has set no timeout. The default one is meant for missing voters, and not for slow disks.
    outwaits_disks: bool,
    excused: Duration,
}

impl Node {
    /// This node's schema.
    pub async fn catalog(&self) -> Result<Catalog, ApiError> {
        Ok(Catalog::clone(self.schema().await?.catalog()))
    }

    /// The schema with every change that the voters had agreed when this was called.
    pub async fn agreed_catalog(&self, timeout: Option<Duration>) -> Result<Catalog, ApiError> {
        self.admit(Gate::admits_writes)?;
        let deadline = Instant::now() + allowed(timeout, DECREE_TIME);
        self.catch_up_on_decrees(deadline, timeout.is_none()).await?;
        self.catalog().await
    }

    /// A number that changes whenever the schema has.
    pub fn schema_number(&self) -> u64 {
        self.0.disk.schema_number()
    }

    /// Applies DDL statements as one change, on this node before it returns. With `if_version` it
    /// is refused unless the agreed schema has that version. A change that repeats an earlier one's
    /// idempotency key, on any node, gets that one's token and does not run.
    pub async fn migrate(
        &self,
        ddl: Vec<String>,
        if_version: Option<u64>,
        options: &WriteOptions,
    ) -> Result<MigrationReply, ApiError> {
        options.check()?;
        let results = vec![StatementResult::default(); ddl.len()];
        let key = options.idempotency_key.as_ref().map(|key| migration_key(key, &ddl));
        let key_text = options.idempotency_key.clone();
        let _under_way =
            key_text.as_ref().map(|it| UnderWay::new(it, Way::Migration)).transpose()?;
        let order = Order { key: key.transpose()?, key_text, if_version, ..Order::new(ddl)? };
        let reply = self.carry_out(order, None, options, &mut Cancel::default()).await?;
        Ok(MigrationReply { results, ..reply })
    }

    /// Applies DDL and then a script, so that every node shows both or neither. Until the vote
    /// begins, waking the waiters of `cancel` gives it up. The DDL's names must still mean what they
    /// did in the schema that it `ran_on`, and the schema must still have any version that it `relies_on`.
    pub async fn migrate_and_commit(
        &self,
        ddl: Vec<String>,
        ran_on: Option<Arc<Schema>>,
        relies_on: Option<u64>,
        script: Script,
        options: &WriteOptions,
        cancel: &Notify,
    ) -> Result<WriteReply, ApiError> {
        let mut cancel = Cancel::new(cancel, &script);
        self.carry_out(
            Order { ran_on, relies_on, ..Order::new(ddl)? },
            Some(script),
            options,
            &mut cancel,
        )
        .await
    }

    async fn carry_out(
        &self,
        mut order: Order,
        script: Option<Script>,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<WriteReply, ApiError> {
        let started = Instant::now();
        if !order.renews {
            crate::record::asked_for_schema_change(&options.caller, &order.ddl);
        }
        cancel.unless(self.await_start(&options.caller, &options.after, options.timeout)).await??;
        order.deadline = Instant::now() + allowed(options.timeout, DECREE_TIME);
        order.outwaits_disks = options.timeout.is_none();
        // A fleet whose nodes are strict by default must be able to get its schema before its third member.
        let is_waived = self.0.config.strict
            && (options.strict, options.other_region) == (None, false)
            && self.0.disk.with_fleet_state(is_too_small_for_strict);
        let options = &WriteOptions {
            strict: if is_waived { Some(false) } else { options.strict },
            ..options.clone()
        };
        let pending = self.pending(options)?;
        let turn = cancel.unless(self.turn_to_propose(order.deadline)).await??;
        let script = script.filter(|script| script.lines().next().is_some());
        let follows_all = script.is_some() || !options.after.is_empty();
        let (key, mut hold) = (order.key, FIRST_HOLD);
        let (schema_number, mut reply) = loop {
            let began = Instant::now();
            let (base, change, halts) = match cancel.unless(self.plan(&order)).await?? {
                Plan::Repeated(schema_number) => break (schema_number, WriteReply::default()),
                Plan::Change { base, change, halts } => (base, change, halts),
            };
            order.excuse(began);
            let notes = change.notes.clone();
            // Even one that does nothing today must use up its key, or its retry might do something.
            if change.is_empty() && order.key.is_none() {
                let Some(script) = script else {
                    break (base, WriteReply { notes, ..WriteReply::default() });
                };
                drop((turn, pending));
                let mut script = cancel.unless(self.without_stages(script, options)).await??;
                let check = order.relies_on.map(|it| Step::on_version(it, &options.caller));
                Arc::make_mut(&mut script.steps).extend(check);
                return Ok(WriteReply { notes, ..self.run_script(script, options, cancel).await? });
            }
            let (_shadow, took) = cancel.unless(self.begin_early(&change, options)).await?;
            order.deadline += took;
            // A vote cannot be cancelled, and writes wait for it. So the voters must be ready for one.
            let ready = async {
                order.deadline += self.await_slow_write(options).await?;
                let causes = self.causes(&change, follows_all).await?;
                let began = Instant::now();
                self.await_voters(&causes, &order).await?;
                if halts {
                    self.await_leader(&order).await?;
                }
                order.excuse(began);
                Ok::<_, ApiError>(causes)
            };
            let causes = tokio::select! {
                causes = cancel.unless(ready) => causes??,
                () = self.key_is_used(key) => continue,
            };
            if self.schema_number() != base {
                order.check_time()?;
                continue;
            }
            let began = Instant::now();
            let drafted = cancel.unless(self.draft(&change, script.as_ref(), options)).await?;
            if drafted.is_err() && self.schema_number() != base {
                order.check_time()?;
                continue;
            }
            order.deadline += began.elapsed();
            let Draft { results, rows, barricade } = drafted?;
            let offer_by = order.deadline.min(Instant::now() + hold);
            let latest = self.causes(&change, follows_all).await?;
            let is_held = latest.token == causes.token
                || cancel.unless(self.reach_voters(&latest, offer_by)).await?;
            let mut rows = rows.or(latest.rows);
            let is_ready = is_held
                && (!halts || cancel.unless(self.halt_claims(base, offer_by, &mut rows)).await?);
            let outcome = if is_ready {
                let began = Instant::now();
                let vote = async {
                    // The barricade has been saved meanwhile.
                    order.excuse(began);
                    self.vote(&order, base, &change, (rows, halts), offer_by).await
                };
                behind(barricade, base, vote).await?
            } else {
                Err(Refusal::Busy)
            };
            match outcome {
                Err(Refusal::Stale) => {
                    order.check_time()?;
                    // The halt may have ended before the vote.
                    hold *= 1 + u32::from(halts);
                }
                Err(Refusal::Busy | Refusal::NoMajority { .. })
                    if Instant::now() < order.deadline =>
                {
                    hold *= 2;
                }
                outcome => {
                    let number = self.decided(outcome)?;
                    let reply = WriteReply { results, notes, ..WriteReply::default() };
                    break (if change.is_empty() { base } else { number }, reply);
                }
            }
        };
        drop(turn);
        let saved = script.map_or(Saved::Schema(schema_number), |_| Saved::Everything(None));
        let token = pending.acknowledge(saved, cancel).await?.token;
        reply.notes.extend(self.await_indexes(&order, started, options, cancel).await);
        if is_waived {
            reply.notes.push("the fleet has under 3 members, so this change was not strict".into());
        }
        Ok(WriteReply { time: started.elapsed().as_secs_f64(), token, ..reply })
    }

    /// Waits until this node has built the indexes that the order made, and otherwise gives a note.
    async fn await_indexes(
        &self,
        order: &Order,
        started: Instant,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Option<String> {
        let is_named = |index: &String| {
            let mut words = order.ddl.iter().flat_map(|sql| tokens(sql));
            words.any(|word| word.unquoted().eq_ignore_ascii_case(index))
        };
        loop {
            let Stats { mut unbuilt, index_error, .. } = self.0.disk.stats();
            unbuilt.retain(is_named);
            if unbuilt.is_empty() {
                return None;
            }
            if index_error.is_some()
                || options.timeout.is_some_and(|it| started.elapsed() > it)
                || cancel.unless(sleep(POLL_EVERY)).await.is_err()
            {
                let names = unbuilt.join(", ");
                return Some(format!(
                    "the change is made, but this node has yet to build index {names}"
                ));
            }
        }
    }

    /// Prepares a slow change on a shadow. Returns the shadow, which must live until the change is
    /// applied, and the time taken.
    async fn begin_early(
        &self,
        change: &Change,
        options: &WriteOptions,
    ) -> (impl Send + use<>, Duration) {
        let (disk, change, began) = (self.0.disk.clone(), change.clone(), Instant::now());
        let work = unblock(move || Ok(disk.begin_early(&change)));
        (timeout(options.timeout.unwrap_or(Duration::MAX), work).await, began.elapsed())
    }

    /// Waits for any slow write of this node to end, and returns how long that took.
    async fn await_slow_write(&self, options: &WriteOptions) -> Result<Duration, ApiError> {
        let (began, most) = (Instant::now(), options.timeout.unwrap_or(Duration::MAX));
        timeout(most, self.0.disk.after_slow_write()).await.map_err(|_| timed_out())?;
        Ok(began.elapsed())
    }

    /// Blocks this node's writes, and computes the script's effects on the new schema.
    async fn draft(
        &self,
        change: &Change,
        script: Option<&Script>,
        options: &WriteOptions,
    ) -> Result<Draft, ApiError> {
        let (disk, change) = (self.0.disk.clone(), change.clone());
        let (again, run_time) = (script.cloned(), options.timeout.unwrap_or(Duration::MAX));
        let drafting = unblock(move || match again {
            Some(script) => disk.draft(&change, script.clone(), run_time).or_else(|error| {
                // Its own indexes may have put rows in another order than the client saw.
                match script.previewed.clone().filter(|it| it.differs_only_in_indexes(&change)) {
                    Some(previewed) if error.code == Code::Conflict => {
                        disk.draft(&previewed, script, run_time)
                    }
                    _ => Err(error),
                }
            }),
            None => Ok(Draft { results: Vec::new(), rows: None, barricade: disk.barricade()? }),
        });
        // The barricade waits for the writer, and that counts too.
        let draft = timeout(run_time, drafting).await.unwrap_or_else(|_| Err(timed_out()))?;
        if let Some(script) = script {
            self.confirm_earlier_stages(script, options).await?;
        }
        Ok(draft)
    }

    async fn confirm_earlier_stages(
        &self,
        script: &Script,
        options: &WriteOptions,
    ) -> Result<(), ApiError> {
        if Step::earlier_stages(&script.steps).next().is_none() {
            return Ok(());
        }
        let (rehearsals, steps) = (self.rehearsals()?, script.steps.clone());
        self.read_aside(options.timeout, move |_, deadline, cancel| {
            Ok(rehearsals.confirm_earlier_stages(&steps, deadline, &cancel)?)
        })
        .await
    }

    /// Flattens a script whose DDL turns out to change nothing. The writer then checks the
    /// statements from before the DDL along with the rest.
    async fn without_stages(
        &self,
        script: Script,
        options: &WriteOptions,
    ) -> Result<Script, ApiError> {
        self.confirm_earlier_stages(&script, options).await?;
        let unchanged = Step::earlier_stages(&script.steps).filter(|(change, _)| change.is_none());
        let steps = unchanged.flat_map(|(_, steps)| steps).chain(Step::last_stage(&script.steps));
        Ok(Script { steps: Arc::new(steps.cloned().collect()), ..script.clone() })
    }

    /// Gives the decree's number.
    async fn vote(
        &self,
        order: &Order,
        base: u64,
        change: &Change,
        (rows, halts): (Option<MigrationRows>, bool),
        offer_by: Instant,
    ) -> Result<u64, Refusal> {
        let change = if change.is_empty() { Default::default() } else { change.encode().into() };
        let decree = Decree::Migration(Box::new(Migration { base, change, key: order.key, rows }));
        let [patience, left] =
            [offer_by, order.deadline].map(|at| at.saturating_duration_since(Instant::now()));
        let condition: Condition = if halts { FleetState::is_halted_for } else { |_, _| true };
        self.0
            .engine
            .propose_promptly(decree, condition, patience, left, order.outwaits_disks)
            .await
    }
}

impl Order {
    fn new(ddl: Vec<String>) -> Result<Self, ApiError> {
        if ddl.is_empty() {
            return Err(ApiError::new(
                Code::BadRequest,
                "a migration needs at least one statement",
            ));
        }
        Ok(Self {
            ddl: ddl.into(),
            renews: false,
            key: None,
            key_text: None,
            if_version: None,
            ran_on: None,
            relies_on: None,
            deadline: Instant::now(),
            outwaits_disks: false,
            excused: Duration::ZERO,
        })
    }

    /// A step that `began` then has succeeded, and may have waited for a disk.
    fn excuse(&mut self, began: Instant) {
        if self.outwaits_disks {
            let time = began.elapsed().min(MOST_EXCUSED - self.excused);
            self.excused += time;
            self.deadline += time;
        }
    }

    fn check_time(&self) -> Result<(), ApiError> {
        let has_time = Instant::now() < self.deadline;
        has_time.then_some(()).ok_or_else(|| ApiError::new(Code::Conflict, Refusal::Stale))
    }
}
