//! Sends writes to the leader of the linearizable tables, and makes reads wait until they are current.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use meshrow_api::{ApiError, Code};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId, SECOND};
use meshrow_core::term::{self, Answer};
use meshrow_core::timeline::AGREEMENT;
use meshrow_disk::{Found, Written, time_of_key};
use meshrow_store::{
    Caller, Decision, Forwarded, NamedRows, Request, SCHEMA_CHANGED, Schema, TOO_LATE,
};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::cancel::Cancel;
use super::keys::{UnderWay, Way};
use super::normalise::is_long;
use super::{Node, WriteOptions, aside_if};
use crate::follower;
use crate::gate::Gate;

/// The KiB of requests that may wait for the leader at one time. Each takes at least one.
const MAX_WAITING_KIB: usize = 32 << 10;
/// After waiting this often without its hold, a claim keeps that, or a bulk load would starve it. After coming too
/// late this often, it gets a long life.
const MAX_TRIES: usize = 2;
/// How long after its submission a claim that uses plain rows may still run. It is given up no sooner, unless its
/// term has ended.
const SHORT_LIFE: Micros = 2 * SECOND;
/// The same for any other that has a key, and for one that must first wait for large writes.
const LONG_LIFE: Micros = 40 * SECOND;
const PATIENCE: Duration = Duration::from_secs(2);
const NO_LEADER: &str = "this node is in touch with no leader that has a majority of the voters";

pub(super) struct Waiting(Arc<Semaphore>);

impl Default for Waiting {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_WAITING_KIB)))
    }
}

/// Names a request for the leader, by the engine that has taken it and its ticket there.
#[derive(Clone, Default)]
pub(crate) struct ClaimId(pub Arc<OnceLock<(OriginId, u64)>>);

/// A request that the engine has taken. Dropping it withdraws it. If that comes too late, it keeps its room and its
/// stake until it is answered, and its caller pays for its rows all the same.
struct Claim<'a> {
    node: &'a Node,
    caller: &'a Caller,
    id: ClaimId,
    /// Until the answer has come.
    due: Option<(oneshot::Receiver<Answer>, OwnedSemaphorePermit)>,
    stake: Option<Stake>,
}

/// What a claim keeps from its node's other writes.
struct Stake {
    /// Its hold on plain rows.
    held: Option<Box<dyn Send>>,
    key: Option<UnderWay>,
    /// It runs in no bundle whose stamp is later.
    deadline: Micros,
}

impl Stake {
    /// Lets go, but not so soon that a claim of unknown outcome could still overwrite a later write, or run beside one
    /// that has its key.
    fn end(self, answer: &Answer, node: &Node) {
        let (Self { held, key, deadline }, Answer::Unknown) = (self, answer) else { return };
        let disk = node.0.disk.clone();
        if let Some(key) = key {
            disk.with_fleet_state(|it| key.leave_in_doubt(deadline, it));
        }
        // Usually no time is left. While stamps are ahead, they go at half the clock's speed.
        let left = deadline.checked_sub(disk.now()).filter(|it| *it <= SHORT_LIFE + AGREEMENT);
        if let Some((held, left)) = held.zip(left) {
            tokio::spawn(async move {
                for _ in 0..2 {
                    if disk.now() <= deadline {
                        tokio::time::sleep(Duration::from_micros(left + 1)).await;
                    }
                }
                drop(held);
            });
        }
    }
}

impl Claim<'_> {
    async fn answer(&mut self) -> Answer {
        let Some((answer, _)) = &mut self.due else { return Answer::Unknown };
        let answer = answer.await.unwrap_or(Answer::Unknown);
        self.due = None;
        self.stake.take().into_iter().for_each(|it| it.end(&answer, self.node));
        answer
    }

    /// Gives up as soon as the caller's token is removed, if the request has not left by then.
    async fn decision(&mut self) -> Result<Decision, ApiError> {
        let (caller, mut reloads) = (self.caller, self.node.reloads());
        let answer = tokio::select! {
            biased;
            answer = self.answer() => answer,
            () = async { drop(reloads.wait_for(|_| caller.is_removed()).await) } => {
                if self.node.0.engine.withdraw(self.id.clone()).await {
                    caller.check_current()?;
                }
                self.answer().await
            }
        };
        paid_for(answer, caller)
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let Some((answer, room)) = self.due.take() else { return };
        let (node, caller, id) = (self.node.clone(), self.caller.clone(), self.id.clone());
        let stake = self.stake.take();
        let settle = async move {
            node.0.engine.withdraw(id).await;
            let answer = answer.await.unwrap_or(Answer::Unknown);
            stake.into_iter().for_each(|it| it.end(&answer, &node));
            drop((paid_for(answer, &caller), room));
        };
        // There is none once the process is ending.
        drop(Handle::try_current().map(|runtime| runtime.spawn(settle)));
    }
}

/// Counts the rows that the leader has changed against the caller's rate.
fn paid_for(answer: Answer, caller: &Caller) -> Result<Decision, ApiError> {
    match answer {
        Answer::Decided(it) => Decision::decode(&it).inspect(|it| caller.owe(it.row_count)),
        Answer::NoMajority => Err(not_written()),
        Answer::Unknown => Err(undecided()),
    }
}

fn not_written() -> ApiError {
    let error =
        format!("nothing was written: {NO_LEADER}, or those lack a large write that it follows");
    ApiError::new(Code::NoMajority, error)
}

fn undecided() -> ApiError {
    let error =
        "the write went to the leader, and no decision came in time. It may or may not take effect";
    ApiError::new(Code::UnknownOutcome, error)
}

impl Node {
    /// Returns once this node holds every linearizable write that was acknowledged, on any node, before the call.
    pub async fn await_claims(&self, timeout: Option<Duration>) -> Result<(), ApiError> {
        if self.is_follower() {
            return Err(follower::refusal());
        }
        self.admit(Gate::admits_reads)?;
        let has_any = async || self.latest_schema().await.map(|it| it.routing().has_any());
        let is_current = async {
            if !has_any().await? {
                // The fleet may have such a table all the same, even under the name of a plain one here.
                let is_agreed = self.0.engine.barrier(PATIENCE, false).await.is_ok();
                if !is_agreed || !has_any().await? {
                    return Ok(is_agreed);
                }
            }
            self.ask_for_bundle(Vec::new()).await
        };
        match Cancel::default().within(timeout, is_current).await.unwrap_or(Ok(false))? {
            true => Ok(()),
            false => {
                Err(ApiError::new(Code::NoMajority, format!("the read was not run: {NO_LEADER}")))
            }
        }
    }

    /// Has the leader make a bundle once its copy holds these writes. Says whether this node has applied that.
    pub(super) async fn pass_leader(&self, after: Vec<HlcTimestamp>) -> bool {
        self.0.disk.with_fleet_state(|it| it.term().is_none())
            || self.ask_for_bundle(after).await.unwrap_or(false)
    }

    async fn ask_for_bundle(&self, after: Vec<HlcTimestamp>) -> Result<bool, ApiError> {
        let request = term::Request { after, body: Bytes::new() };
        Ok(matches!(self.forward(request, Caller::unlimited())?.answer().await, Answer::Decided(_)))
    }

    /// Has the leader run a transaction, and waits until this node shows it.
    pub(super) async fn submit_to_leader(
        &self,
        request: &Request,
        mut schema: Arc<Schema>,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<Written, ApiError> {
        let mut times_late = 0;
        loop {
            let life = if times_late < MAX_TRIES { SHORT_LIFE } else { LONG_LIFE };
            let outcome = self.offer((request, life), &schema, options, cancel).await;
            if outcome.as_ref().is_err_and(|it| it.error == TOO_LATE) {
                times_late += 1;
                continue;
            }
            // The leader runs a script only on the schema that it was sent for. Whether it fits a later one is for
            // this node to judge, which has that by the time that it is answered.
            if !outcome.as_ref().is_err_and(|it| it.error == SCHEMA_CHANGED)
                || std::mem::replace(&mut schema, self.latest_schema().await?) == schema
            {
                return outcome;
            }
        }
    }

    /// The `life` is for a request that uses plain rows.
    async fn offer(
        &self,
        (request, life): (&Request, Micros),
        schema: &Schema,
        options: &WriteOptions,
        cancel: &mut Cancel<'_>,
    ) -> Result<Written, ApiError> {
        // The acknowledgement sees to the strictness.
        let WriteOptions { caller, after, timeout, idempotency_key, strict: _, other_region: _ } =
            options;
        let key = idempotency_key.as_deref();
        let is_script = matches!(request, Request::Script(_));
        let has_looked = matches!(request, Request::Script(it) if it.has_looked);
        let (key, is_slow) = (key.map(|key| (key, time_of_key(key))), is_long(request.sql()));
        let mut forwarded = aside_if(is_slow, || Forwarded::new(request, key, schema))?;

        // It must find no older plain rows than a read on this node would. The leader's position then covers all that
        // the client has seen. Otherwise this node's must, since a token has room for only one.
        let has_seen = has_looked || after.iter().any(|it| it.found.is_some());
        let causes = |held: &FleetState| {
            after.iter().map(|it| held.causes(it, |_| false)).collect::<Option<Vec<_>>>()
        };
        let mut after = match after.is_empty() {
            true => Vec::new(),
            false => self.0.disk.with_fleet_state(causes).ok_or_else(|| self.not_ready())?.concat(),
        };
        let (mut held, mut goes_at_once) = (None, false);
        if forwarded.is_mixed() {
            if let Some(rows) = aside_if(is_slow, || NamedRows::of(request, schema))? {
                let hold = self.hold_once_free(rows, &after, schema);
                let (hold, is_free) = cancel.within(*timeout, hold).await??;
                (held, goes_at_once) = (Some(hold), is_free);
            }
            after.extend(self.0.disk.shown_frontier());
        }
        let key = key.map(|it| UnderWay::new(it.0, Way::Claim)).transpose()?;
        let stake = (held.is_some() || key.is_some()).then(|| {
            let now = self.0.disk.now().max(self.0.disk.with_fleet_state(FleetState::clock));
            Stake { held, key, deadline: now + if goes_at_once { life } else { LONG_LIFE } }
        });
        forwarded.set_deadline(stake.as_ref().map(|it| it.deadline));
        let mut claim = self.forward(term::Request { after, body: forwarded.encode()? }, caller)?;
        claim.stake = stake;
        let mut decision = match cancel.within(*timeout, claim.decision()).await {
            Ok(decision) => decision?,
            Err(_) if !self.0.engine.withdraw(claim.id.clone()).await => return Err(undecided()),
            Err(why) => return Err(if is_script { why } else { not_written() }),
        };
        let found = match decision.found.take() {
            Some(leaders) => Some(leaders).filter(|it| has_seen || !it.is_sealed()),
            None => has_seen.then(|| self.0.disk.with_fleet_state(FleetState::position)),
        };
        let (token, (txn, results)) = (decision.stamp, decision.into_results()?);
        // Even if it changed nothing, its token must cover the bundles that it saw.
        let (found, changed, bytes, repeated) = (found.map(Found::new), true, 0, false);
        Ok(Written { results, txn, token, changed, bytes, found, repeated })
    }

    /// Holds a claim's plain rows. If the claim would then wait for a leader, or for large writes to spread, this
    /// lets go, and has a request that changes nothing wait in its place. Also says whether the claim can go at once.
    async fn hold_once_free(
        &self,
        rows: NamedRows,
        causes: &[HlcTimestamp],
        schema: &Schema,
    ) -> Result<(Box<dyn Send>, bool), ApiError> {
        for _ in 0..MAX_TRIES {
            let held = self.0.disk.hold(rows.clone()).await?;
            let mut after = causes.to_vec();
            after.extend(self.0.disk.shown_frontier());
            let asked = after.clone();
            let waits = self.0.engine.inspect(move |it| it.engine.would_keep_claim_back(asked));
            if waits.await != Some(true) {
                return Ok((Box::new(held), true));
            }
            drop(held);
            let nothing = Request::Statements(vec!["SELECT 1".into()].into());
            let body = Forwarded::new(&nothing, None, schema)?.encode()?;
            let mut stand_in = self.forward(term::Request { after, body }, Caller::unlimited())?;
            if !matches!(stand_in.answer().await, Answer::Decided(_)) {
                return Err(not_written());
            }
        }
        Ok((Box::new(self.0.disk.hold(rows).await?), false))
    }

    fn forward<'a>(
        &'a self,
        request: term::Request,
        caller: &'a Caller,
    ) -> Result<Claim<'a>, ApiError> {
        let kib = 1 + (request.body.len() >> 10) as u32;
        let room = self.0.claims.0.clone().try_acquire_many_owned(kib).map_err(|_| {
            let error = "too many requests are waiting for the leader; nothing was written";
            ApiError::new(Code::Overloaded, error)
        })?;
        let (id, answer) = self.0.engine.claim(request);
        Ok(Claim { node: self, caller, id, due: Some((answer, room)), stake: None })
    }
}
