//! The judge of idempotency keys.
//!
//! A key is saved together with its write, so there are three memories of keys, one for each way that a write can take.
//! Each answers a repeat that comes its way. But a retry may take another way than the first try did, as after a table
//! was replaced. So before a write runs, this asks the other two.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, KEY_NOT_RUN};
use meshrow_core::fleet_state::{FleetState, Unjudged};
use meshrow_core::ids::{Micros, OriginId};
use meshrow_core::timeline::AGREEMENT;
use meshrow_disk::{Recalled, check_key_form, key_refusal, tag_of_key, time_of_key};
use meshrow_schema::OUTCOMES;
use meshrow_store::{Claimed, Request, SchemaHistory, claimed};
use parking_lot::Mutex;

use super::{Node, unblock};

/// How long a key may wait for its time to come, or for a peer to confirm the time.
const PATIENCE: Duration = Duration::from_secs(2);

/// The way that a write takes, and so the memory that has its key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    /// To this node's writer, and its replies.
    Plain,
    /// To the leader, and `meshrow_outcomes`.
    Claim,
    /// To the voters, and the fleet state.
    Migration,
}

/// What one memory says of a key. Each but the last comes with what the client is told.
enum Trace {
    Used(ApiError),
    Perhaps(ApiError),
    Never,
}

/// The tags of the keys whose requests are being served, each with their way and their number. A process is one node.
static UNDER_WAY: Mutex<BTreeMap<u64, (Way, usize)>> = Mutex::new(BTreeMap::new());

/// The tags of claims' keys whose outcome this node never heard, each with what may yet come of it.
static IN_DOUBT: Mutex<BTreeMap<u64, Doubt>> = Mutex::new(BTreeMap::new());

/// A claim can run in no later term than this one, and in no bundle after its deadline.
struct Doubt {
    term: OriginId,
    deadline: Micros,
}

impl Doubt {
    /// Once it is not, the node shows the claim's outcome, or there will be none.
    fn is_open(&self, held: &FleetState) -> bool {
        held.term().is_some_and(|it| it.id == self.term)
            && held.last_bundle().is_none_or(|it| it.time <= self.deadline)
    }
}

/// Keeps a key from the other ways, while no memory may have it yet.
pub(super) struct UnderWay(u64);

impl UnderWay {
    pub fn new(key: &str, way: Way) -> Result<Self, ApiError> {
        let (tag, mut all) = (tag_of_key(key), UNDER_WAY.lock());
        let (taken, requests) = all.entry(tag).or_insert((way, 0));
        if *taken != way {
            let error = format!(
                "nothing was written: another request with the Idempotency-Key {key:?} is under way"
            );
            return Err(ApiError::new(Code::Overloaded, error));
        }
        *requests += 1;
        Ok(Self(tag))
    }

    /// Its claim has gone to the leader with this `deadline`, and will get no answer.
    pub fn leave_in_doubt(self, deadline: Micros, held: &FleetState) {
        let (Some(term), mut all) = (held.term(), IN_DOUBT.lock()) else { return };
        let earlier = all.get(&self.0).map_or(0, |it| it.deadline);
        all.insert(self.0, Doubt { term: term.id, deadline: deadline.max(earlier) });
        if all.len().is_power_of_two() {
            all.retain(|_, it| it.is_open(held));
        }
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        let mut all = UNDER_WAY.lock();
        match all.get_mut(&self.0) {
            Some((_, requests @ 2..)) => *requests -= 1,
            _ => drop(all.remove(&self.0)),
        }
    }
}

impl Node {
    /// Fails unless the key cannot have run in another way, or this way's own memory will answer it. The key
    /// must be [`UnderWay`] from before this until its write has ended.
    pub(super) async fn judge_key(
        &self,
        key: &str,
        way: Way,
        request: Option<&Request>,
        timeout: Option<Duration>,
    ) -> Result<(), ApiError> {
        check_key_form(key)?;
        let made = time_of_key(key);
        if let Some(made) = made {
            self.await_time(made).await;
        }
        // A key moves only from the fleet state to the replies, so in this order none is missed.
        for other in [Way::Migration, Way::Plain, Way::Claim].into_iter().filter(|it| *it != way) {
            let refusal = match self.trace((key, made), other, (way, request)).await? {
                Trace::Never => continue,
                // This node has answered that write, even if a claim has run under the same key too.
                Trace::Used(refusal) if (way, other) == (Way::Claim, Way::Plain) => {
                    return Err(refusal);
                }
                Trace::Used(refusal) | Trace::Perhaps(refusal) => refusal,
            };
            if way == Way::Claim {
                // The first try may have gone through another node.
                Box::pin(self.await_claims(timeout)).await?;
            }
            let is_repeat =
                matches!(self.trace((key, made), way, (way, request)).await?, Trace::Used(_));
            return if is_repeat { Ok(()) } else { Err(refusal) };
        }
        Ok(())
    }

    /// A key never runs before the time that it carries, so one from a clock that is a little fast waits.
    async fn await_time(&self, made: Micros) {
        let mut began = None;
        while let Some(wait) = self.0.disk.wait_for_key(made)
            && began.get_or_insert_with(Instant::now).elapsed() < PATIENCE
        {
            tokio::time::sleep(wait).await;
        }
    }

    /// Asks one `memory` about the key of a write that takes this `way`.
    async fn trace(
        &self,
        (key, made): (&str, Option<Micros>),
        memory: Way,
        (way, request): (Way, Option<&Request>),
    ) -> Result<Trace, ApiError> {
        let conflict = |what: &str| {
            ApiError::new(
                Code::Conflict,
                format!("the write with the Idempotency-Key {key:?} {what}"),
            )
        };
        let committed = |kind: &str| {
            Trace::Used(conflict(&format!(
                "has been committed already, as {kind}. Use a new key for each write"
            )))
        };
        let disk = &self.0.disk;
        Ok(match memory {
            Way::Migration => {
                match disk.with_fleet_state(|it| it.migration_by_key(tag_of_key(key))) {
                    Some(_) => committed("a schema change"),
                    None => Trace::Never,
                }
            }
            Way::Plain => match self.readers()?.with(|file| Ok(disk.recall_key(file, key)))?? {
                Recalled::Used => committed("a plain write or an old schema change"),
                Recalled::Perhaps(why) if self.matters(why, made, (way, request)).await? => {
                    Trace::Perhaps(key_refusal(key, why))
                }
                _ => Trace::Never,
            },
            Way::Claim => {
                let is_open = |held: &FleetState| {
                    IN_DOUBT.lock().get(&tag_of_key(key)).is_some_and(|it| it.is_open(held))
                };
                // Asked first, so that an outcome which comes meanwhile is not missed.
                let is_in_doubt = !IN_DOUBT.lock().is_empty() && disk.with_fleet_state(is_open);
                let schema = self.latest_schema().await?;
                if schema.catalog().table(OUTCOMES).is_none() {
                    return Ok(Trace::Never);
                }
                match self.readers()?.with(|file| claimed(file, schema.catalog(), key, made))? {
                    Claimed::Committed => committed("a write to a linearizable table"),
                    Claimed::Refused => Trace::Used(conflict(
                        "was refused as a write to a linearizable table. Use a new key for each attempt",
                    )),
                    Claimed::Perhaps => Trace::Perhaps(conflict(&format!(
                        "{KEY_NOT_RUN}, since that key is older than all that {OUTCOMES} remembers"
                    ))),
                    Claimed::Never if is_in_doubt => Trace::Perhaps(ApiError::new(
                        Code::Overloaded,
                        format!(
                            "nothing was written: a write to a linearizable table with the \
                             Idempotency-Key {key:?} may yet take effect. Ask again in a minute"
                        ),
                    )),
                    Claimed::Never => Trace::Never,
                }
            }
        })
    }

    /// Whether a gap in the node's replies may hide an earlier try of a write that now takes this `way`.
    async fn matters(
        &self,
        why: Unjudged,
        made: Option<Micros>,
        (way, request): (Way, Option<&Request>),
    ) -> Result<bool, ApiError> {
        let disk = &self.0.disk;
        let changed = disk.with_fleet_state(FleetState::schema_stamp).time;
        let Some(made) = made else {
            return Ok(match request.filter(|_| way == Way::Claim) {
                Some(_) if why == (Unjudged::Doubted { kept_schema: true }) => false,
                Some(request) => changed != 0 && !self.was_always_a_claim(request).await?,
                None => disk.with_fleet_state(|it| it.next_key_to_go().is_some()),
            });
        };
        let may_be_new = match why {
            Unjudged::Booted { .. } => true,
            // A fleet that was founded from a backup has had no schema change, and the key may be the old fleet's.
            Unjudged::Lost(_) | Unjudged::TooOld => way == Way::Claim && changed != 0,
            _ => false,
        };
        // Only a schema change makes the same statements take another way. A node that lags keeps the old schema for
        // any length of time, so a claim's key must also be younger than this disk's copy of the change.
        Ok(match request.filter(|_| way == Way::Claim) {
            _ if !may_be_new || made <= changed + AGREEMENT => true,
            _ if why == (Unjudged::Booted { kept_schema: true }) => false,
            Some(request) => !self.was_always_a_claim(request).await?,
            None => false,
        })
    }

    /// Whether it writes a linearizable table by a name that no plain table has ever had.
    async fn was_always_a_claim(&self, request: &Request) -> Result<bool, ApiError> {
        let (readers, sql) = (self.readers()?, Vec::from_iter(request.sql().map(str::to_owned)));
        unblock(move || {
            let (schema, names) = (readers.schema()?, readers.with(SchemaHistory::names)?);
            let was_never_plain = |name: &String| {
                let mut holders = names
                    .tables
                    .iter()
                    .filter(|it| it.names().any(|it| it.eq_ignore_ascii_case(name)));
                names.oldest == 0
                    && schema.routing().is_linearizable(name)
                    && holders.all(|it| it.was_made_linearizable)
            };
            sql.iter().try_fold(false, |was, sql| {
                Ok(was || schema.routing().footprint(sql)?.written.iter().any(was_never_plain))
            })
        })
        .await
    }
}
