//! What this node does for its followers, within each one's grants.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::fleet_state::{FleetState, Standing};
use meshrow_core::follow::{self, Ask, Fitness, Hello, Offer, Place, Scope, Tree};
use meshrow_core::rows::TableId;
use meshrow_disk::follow::{Moment, Stream, Upstream, now};
use meshrow_schema::Table;
use meshrow_store::{Caller, Tables, refused};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use super::{Node, Urgency, internal, unblock};
use crate::host::Running;

/// The moments that are kept at one time. A follower whose moment goes keeps what it has fetched.
const MOMENTS: usize = 3;
/// A moment is offered for this long, so that followers who return together share its trees.
const OFFERED_FOR: Duration = Duration::from_secs(20);
/// It is kept for this long after its last use. Followers build their indexes meanwhile.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// The least time between two moments.
const GAP: Duration = Duration::from_millis(500);
/// A question that has waited this long is sent back, so that its follower can tell a busy node from a dead one.
const QUEUE_TIME: Duration = Duration::from_secs(2);
/// A follower that comes from another upstream may be this far ahead, and is kept waiting so long.
const AHEAD: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(200);

pub(super) struct Followers {
    pub upstream: Upstream,
    /// Oldest first.
    moments: Mutex<Vec<Arc<Open>>>,
    freezing: tokio::sync::Mutex<()>,
    /// Comparisons leave half of the cores to other work.
    threads: Arc<Semaphore>,
}

struct Open {
    id: u64,
    moment: Moment,
    /// It was frozen after this.
    began: Instant,
    used_at: Mutex<Instant>,
    trees: HashMap<TableId, OnceCell<Tree>>,
}

impl Followers {
    pub fn new(upstream: Upstream) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (threads, (moments, freezing)) =
            (Semaphore::new(cores.div_ceil(2)), Default::default());
        Self { upstream, moments, freezing, threads: Arc::new(threads) }
    }
}

fn granted(caller: &Caller) -> Scope {
    match &caller.grants().read {
        Tables::All => Scope::All,
        Tables::Named(names) => Scope::Named(names.clone()),
    }
}

fn gone() -> ApiError {
    ApiError::new(Code::StartOver, "this node no longer has that moment, so compare again")
}

/// Why an upstream's rows would take a follower backwards.
pub(crate) fn shortfall(standing: Standing) -> Option<&'static str> {
    match standing {
        Standing::Covers | Standing::HasGivenUp => None,
        Standing::Behind => Some("the upstream lacks writes that the follower has shown"),
        Standing::OtherFleet => Some("the upstream is of another fleet than the follower's rows"),
    }
}

impl Node {
    /// Runs until the node stops.
    pub(crate) async fn tend_followers(self) {
        let Followers { upstream, moments, .. } = &self.0.followers;
        loop {
            moments.lock().retain(|it| {
                it.used_at.lock().elapsed() < KEPT_FOR && upstream.epoch_of(it.moment.place).is_ok()
                    || Arc::strong_count(it) > 1
            });
            if upstream.streams() > 0 {
                self.note_staleness().await;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// A follower's writer does this for it.
    async fn note_staleness(&self) {
        let asked_at = now();
        if let Ok(Some(Some(stale))) =
            timeout(QUEUE_TIME, self.0.engine.inspect(Running::staleness)).await
        {
            self.0.followers.upstream.note_staleness(asked_at, stale);
        }
    }

    pub(crate) fn is_followed(&self) -> bool {
        self.0.followers.upstream.streams() > 0
    }

    /// For a follower that would like to return.
    pub async fn fitness(&self) -> Result<Fitness, ApiError> {
        self.readers()?;
        self.note_staleness().await;
        let upstream = self.0.follower.as_ref().map(|it| it.progress.lock().upstream);
        let is_fed = matches!(upstream, None | Some(Some((_, false))));
        let stale = self.0.followers.upstream.staleness().filter(|_| is_fed);
        Ok(Fitness { is_member: upstream.is_none(), stale: stale.map(|it| it.as_micros() as u64) })
    }

    /// Gives an encoded [`Offer`].
    pub async fn greet_follower(&self, caller: &Caller, hello: Hello) -> Result<Vec<u8>, ApiError> {
        let arrived = Instant::now();
        self.readers()?;
        let check = |own: &FleetState| {
            let why = hello.shown.as_ref().and_then(|shown| shortfall(own.standing(shown)));
            why.map_or(Ok(()), |why| Err(ApiError::new(Code::Conflict, why)))
        };
        while self.0.disk.with_fleet_state(check).is_err() && arrived.elapsed() < AHEAD {
            tokio::time::sleep(AHEAD / 20).await;
        }
        self.0.disk.with_fleet_state(check)?;
        if let Some(most) = hello.max_stale.map(Duration::from_micros) {
            self.note_staleness().await;
            if self.0.followers.upstream.staleness().is_none_or(|stale| stale > most) {
                return Err(ApiError::new(
                    Code::NotReady,
                    "it is no fresher than the last upstream",
                ));
            }
        }
        let is_recent = |it: &Open| !hello.wants_present && it.began.elapsed() < OFFERED_FOR;
        let covered = Instant::now();
        let open = self
            .moment(|it| it.began >= covered || is_recent(it) && check(&it.moment.outline).is_ok());
        let (open, caller) = (open.await?, caller.clone());
        check(&open.moment.outline)?;
        let scope = open.moment.scope.and(&granted(&caller));
        if !scope.includes(&hello.scope.and(&granted(&caller))) {
            let why = "permission denied: the upstream does not itself follow all of the follower's tables";
            return Err(ApiError::new(Code::Forbidden, why));
        }
        refused::check_tables(open.moment.schema.catalog(), |name| caller.may_read(name))?;
        self.unblock_as(Urgency::Bulk, move || {
            let Moment { place, outline, schema, .. } = &open.moment;
            let catalog =
                serde_json::to_vec(&**caller.visible(schema)?.catalog()).map_err(internal)?.into();
            let outline = outline.advance_since(&FleetState::default());
            let mut patches = hello.since.map(|it| open.moment.patches(it)).unwrap_or_default();
            let is_granted = |table: &Table| caller.may_read(&table.name);
            patches.retain(|(id, _)| schema.catalog().table_by_id(*id).is_some_and(is_granted));
            let (moment, place) = (open.id, *place);
            Ok(follow::encode(&Offer { moment, place, outline, scope, catalog, patches }))
        })
        .await
    }

    /// All who wait share the next moment.
    async fn moment(&self, suits: impl Fn(&Open) -> bool) -> Result<Arc<Open>, ApiError> {
        let Followers { upstream, moments, freezing, .. } = &self.0.followers;
        let latest = || moments.lock().last().cloned();
        let found = || {
            let open =
                latest().filter(|it| suits(it) && upstream.epoch_of(it.moment.place).is_ok());
            open.inspect(|it| *it.used_at.lock() = Instant::now())
        };
        if let Some(open) = found() {
            return Ok(open);
        }
        let _turn = freezing.lock().await;
        if let Some(open) = found() {
            return Ok(open);
        }
        if let Some(began) = latest().map(|it| it.began) {
            tokio::time::sleep_until((began + GAP).into()).await;
        }
        let (began, source) = (Instant::now(), upstream.clone());
        let not_ready =
            |why| ApiError::new(Code::NotReady, format!("this node is not ready: {why}"));
        let moment = unblock(move || source.freeze().map_err(not_ready)).await?;
        self.readers()?;
        let trees =
            moment.schema.catalog().tables.iter().map(|it| (it.id, OnceCell::new())).collect();
        let open =
            Arc::new(Open { id: fastrand::u64(..), moment, began, used_at: began.into(), trees });
        let mut moments = moments.lock();
        if moments.len() == MOMENTS {
            let idlest = (0..MOMENTS).min_by_key(|at| *moments[*at].used_at.lock());
            moments.remove(idlest.unwrap_or(0));
        }
        moments.push(open.clone());
        Ok(open)
    }

    /// Gives an encoded [`Answer`](follow::Answer).
    pub async fn answer_follower(
        &self,
        caller: &Caller,
        (moment, table): (u64, TableId),
        ask: Ask,
    ) -> Result<Vec<u8>, ApiError> {
        self.readers()?;
        let followers = &self.0.followers;
        let open =
            followers.moments.lock().iter().find(|it| it.id == moment).cloned().ok_or_else(gone)?;
        *open.used_at.lock() = Instant::now();
        let catalog = open.moment.schema.catalog();
        let table =
            catalog.table_by_id(table).filter(|it| caller.may_read(&it.name)).ok_or_else(gone)?;
        refused::check_tables(catalog, |name| name == table.name)?;
        let turn = async {
            // The scan goes on though this request gives up.
            if !open.trees[&table.id].initialized() {
                tokio::spawn(self.clone().grow_tree(open.clone(), table.clone()))
                    .await
                    .map_err(internal)??;
            }
            followers.threads.clone().acquire_owned().await.map_err(internal)
        };
        let busy = |_| ApiError::new(Code::Overloaded, "it is busy with followers' comparisons");
        let (turn, table) = (timeout(QUEUE_TIME, turn).await.map_err(busy)??, table.clone());
        self.unblock_as(Urgency::Bulk, move || {
            let (_turn, tree) = (turn, open.trees[&table.id].get().expect("it has grown"));
            Ok(follow::encode(&open.moment.answer(&table, tree, &ask)?))
        })
        .await
    }

    async fn grow_tree(self, open: Arc<Open>, table: Table) -> Result<(), ApiError> {
        let (cell, open) = (&open.trees[&table.id], open.clone());
        let grow = async || {
            let _turn = self.0.followers.threads.acquire().await;
            self.unblock_as(Urgency::Bulk, move || Ok(open.moment.tree(&table)?)).await
        };
        cell.get_or_try_init(grow).await.map(drop)
    }

    /// What has come since `place`, for a follower whose access token still gives it just that scope.
    pub fn stream_to_follower(
        &self,
        caller: &Caller,
        place: Place,
        scope: &Scope,
    ) -> Result<Stream, ApiError> {
        let upstream = &self.0.followers.upstream;
        let (schema, own) = upstream.epoch_of(place).map_err(|_| gone())?;
        if own.and(&granted(caller)) != *scope {
            return Err(gone());
        }
        let tables = schema.catalog().tables.iter().filter(|it| caller.may_read(&it.name));
        // Whatever would fail these checks later ends the stream.
        let stream = upstream.stream(place, tables.map(|it| it.id).collect());
        self.readers()?;
        refused::check_tables(schema.catalog(), |name| caller.may_read(name))?;
        Ok(stream)
    }
}
