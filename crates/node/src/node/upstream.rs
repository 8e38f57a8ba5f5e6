//! What this node does for its followers, within each one's grants.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_core::fleet_state::{FleetState, Standing};
use meshrow_core::follow::{self, Ask, Fitness, Hello, Offer, Place, Scope, Tree};
use meshrow_core::rows::TableId;
use meshrow_disk::follow::{Moment, Stream, Upstream, now};
use meshrow_schema::{Catalog, Table};
use meshrow_store::{Caller, SchemaHistory, Tables, refused};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

use super::{Node, Urgency, internal, unblock};
use crate::follower::LACKS_TABLES;
use crate::host::Running;

/// The moments that are kept at one time. While all are in use, newcomers wait and share the next.
const MOMENTS: usize = 3;
/// One more is for followers that have lost their stream, as at a schema change. They mostly need it
/// only briefly, so after this long the next of them may replace it.
const SPARE_FOR: Duration = Duration::from_secs(3);
/// A follower that has neither asked nor finished for this long may lose its moment to a newcomer. It
/// keeps what it has fetched.
const IN_USE_FOR: Duration = Duration::from_secs(10);
/// A newcomer that has waited this long is sent back, before it takes this node for dead.
const WAIT_FOR_MOMENT: Duration = Duration::from_secs(6);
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
const BUSY: &str = "it is busy with followers' comparisons";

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
    began: Mutex<Instant>,
    used_at: Mutex<Instant>,
    /// The followers that were offered it, and have yet to ask for a stream.
    users: Mutex<usize>,
    /// [`refused::changes`] before it was frozen.
    refusals: u64,
    trees: HashMap<TableId, OnceCell<Tree>>,
}

impl Open {
    fn is_in_use(&self) -> bool {
        *self.users.lock() > 0 && self.used_at.lock().elapsed() < IN_USE_FOR
    }
}

/// It names every one of the caller's tables that is refused, so that a follower can refuse them too.
fn check_served(catalog: &Catalog, caller: &Caller) -> Result<(), ApiError> {
    let tables = catalog.tables.iter().filter(|it| refused::is_any() && caller.may_read(&it.name));
    let refusals =
        tables.filter_map(|it| refused::check_tables(catalog, |name| name == it.name).err());
    let join = |all: ApiError, it: ApiError| {
        ApiError::new(Code::NotReady, format!("{}; {}", all.error, it.error))
    };
    refusals.reduce(join).map_or(Ok(()), Err)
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
                // A follower can finish with a moment whose epoch has ended, and then take a patch.
                let is_awaited = *it.users.lock() > 0 && it.refusals == refused::changes();
                let is_useful = is_awaited || upstream.epoch_of(it.moment.place).is_ok();
                is_useful && it.used_at.lock().elapsed() < KEPT_FOR || Arc::strong_count(it) > 1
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
        let (arrived, readers) = (Instant::now(), self.readers()?);
        let upstream = self.0.followers.upstream.clone();
        let crossing = unblock(move || Ok(upstream.crossing())).await?;
        let check = |own: &FleetState| {
            let forsaken = crossing.and_then(|it| it.forsaken_for(own));
            let standing = hello.shown.as_ref().map(|it| own.standing(it, &hello.runs, forsaken));
            let why = standing.and_then(shortfall);
            why.map_or(Ok(()), |why| Err(ApiError::new(Code::Conflict, why)))
        };
        while self.0.disk.with_fleet_state(check).is_err() && arrived.elapsed() < AHEAD {
            tokio::time::sleep(AHEAD / 20).await;
        }
        if refused::is_any() {
            // Its followers must hear of that, whatever else keeps them from it.
            check_served(self.schema().await?.catalog(), caller)?;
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
        let is_recent = |it: &Open| !hello.wants_present && it.began.lock().elapsed() < OFFERED_FOR;
        let covered = Instant::now();
        let open = self.moment(hello.since.is_some(), |it| {
            *it.began.lock() >= covered || is_recent(it) && check(&it.moment.outline).is_ok()
        });
        let (open, caller) = (open.await?, caller.clone());
        check(&open.moment.outline)?;
        let scope = open.moment.scope.and(&granted(&caller));
        if !scope.includes(&hello.scope.and(&granted(&caller))) {
            return Err(ApiError::new(Code::Forbidden, LACKS_TABLES));
        }
        check_served(open.moment.schema.catalog(), &caller)?;
        *open.users.lock() += 1;
        self.unblock_as(Urgency::Bulk, move || {
            let Moment { place, outline, schema, .. } = &open.moment;
            let catalog =
                serde_json::to_vec(&**caller.visible(schema)?.catalog()).map_err(internal)?.into();
            let outline = outline.advance_since(&FleetState::default());
            let mut patches = hello.since.map(|it| open.moment.patches(it)).unwrap_or_default();
            if !patches.is_empty() && scope != Scope::All {
                // A patch has the keys of deleted rows, so its table must never have been withheld.
                let (had, names) = (hello.scope.and(&scope), readers.with(SchemaHistory::names)?);
                let was_had = |name: &str| matches!(&had, Scope::Named(it) if it.contains(name));
                let tables = names.tables.iter().filter(|it| it.names().all(was_had));
                let ids = HashSet::<_>::from_iter(tables.filter_map(|it| it.id));
                patches.retain(|(id, _)| ids.contains(id));
            }
            let (moment, place) = (open.id, *place);
            Ok(follow::encode(&Offer { moment, place, outline, scope, catalog, patches }))
        })
        .await
    }

    /// All who wait share the next moment.
    async fn moment(
        &self,
        was_streaming: bool,
        suits: impl Fn(&Open) -> bool,
    ) -> Result<Arc<Open>, ApiError> {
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
        let give_up = Instant::now() + WAIT_FOR_MOMENT;
        let has_room = || {
            let moments = moments.lock();
            let in_use = Vec::from_iter(moments.iter().filter(|it| it.is_in_use()));
            let is_spare_free =
                || in_use.get(MOMENTS).is_none_or(|it| it.began.lock().elapsed() >= SPARE_FOR);
            in_use.len() < MOMENTS || was_streaming && is_spare_free()
        };
        let _turn = loop {
            let turn = freezing.lock().await;
            if let Some(open) = found() {
                return Ok(open);
            } else if has_room() {
                break turn;
            } else if Instant::now() > give_up {
                return Err(ApiError::new(Code::Overloaded, BUSY));
            }
            drop(turn);
            tokio::time::sleep(LOOK_EVERY).await;
        };
        if let Some(began) = latest().map(|it| *it.began.lock()) {
            tokio::time::sleep_until((began + GAP).into()).await;
        }
        let (began, refusals, source) = (Instant::now(), refused::changes(), upstream.clone());
        let not_ready =
            |why| ApiError::new(Code::NotReady, format!("this node is not ready: {why}"));
        let moment = unblock(move || source.freeze().map_err(not_ready)).await?;
        self.readers()?;
        let mut moments = moments.lock();
        let is_same = |it: &Arc<Open>| (it.moment.place, it.refusals) == (moment.place, refusals);
        let open = moments.iter().position(is_same).map(|at| moments.remove(at));
        let open = open.unwrap_or_else(|| {
            let tables = &moment.schema.catalog().tables;
            let trees = tables.iter().map(|it| (it.id, OnceCell::new())).collect();
            let (id, users) = (fastrand::u64(..), Mutex::default());
            let (began, used_at) = (began.into(), began.into());
            Arc::new(Open { id, moment, began, used_at, users, refusals, trees })
        });
        (*open.began.lock(), *open.used_at.lock()) = (began, Instant::now());
        while moments.len() >= MOMENTS {
            let idle = (0..moments.len()).filter(|at| !moments[*at].is_in_use());
            let Some(idlest) = idle.min_by_key(|at| *moments[*at].used_at.lock()) else { break };
            moments.remove(idlest);
        }
        moments.truncate(MOMENTS);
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
        let busy = |_| ApiError::new(Code::Overloaded, BUSY);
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
        let Followers { upstream, moments, .. } = &self.0.followers;
        if let Some(finished) = moments.lock().iter().find(|it| it.moment.place == place) {
            let mut users = finished.users.lock();
            *users = users.saturating_sub(1);
        }
        let (schema, own) = upstream.epoch_of(place).map_err(|_| gone())?;
        if own.and(&granted(caller)) != *scope {
            return Err(gone());
        }
        let tables = schema.catalog().tables.iter().filter(|it| caller.may_read(&it.name));
        // Whatever would fail these checks later ends the stream.
        let stream = upstream.stream(place, tables.map(|it| it.id).collect());
        self.readers()?;
        check_served(schema.catalog(), caller)?;
        Ok(stream)
    }
}
