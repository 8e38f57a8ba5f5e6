//! The threads that follow the database, and which subscription runs on which.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use meshrow_api::{ApiError, Code};
use meshrow_store::{Follower, ReadKind, budget};
use parking_lot::Mutex;

use crate::Shared;
use crate::changes::Changes;
use crate::error::{Result, Stop, internal, start_over};
use crate::members::{self, MEMBERS};
use crate::queue::Queue;
use crate::stream::Bell;
use crate::subscription::Subscription;
use crate::unheard::Unheard;
use crate::view::{View, cpu_time};
use crate::watches::{Routed, Slot, Watches};

/// A subscription that needs more CPU time than this in one round gets a lane of its own.
const SHARED_BUDGET: Duration = Duration::from_millis(5);
/// It comes back once a full run takes less than this.
const LIGHT: Duration = Duration::from_millis(1);
/// A subscription joins the quick lane if a full run takes less than this, and leaves it past [`LIGHT`].
const QUICK: Duration = Duration::from_micros(300);
/// After this much work a shared lane looks for newer commits, which may be for someone who has had less.
const SLICE: Duration = Duration::from_millis(1);
/// How often a lane confirms that its idle subscriptions are current.
const TICK: Duration = Duration::from_millis(250);
const OWN_BUDGET: Duration = Duration::from_secs(60);
/// How long a subscription whose values were too long for a shared lane stays on its own.
const TIME_APART: Duration = Duration::from_secs(60);
/// Each lane reads every changed row that its subscriptions may want. So another of a shared kind starts only
/// once those have this many each, and there are no more than this, or than half the cores.
const FULL_LANE: usize = 512;
const MAX_LANES_OF_KIND: usize = 4;
const MAX_OWN_LANES: usize = 256;
/// A lane rests this many times as long as its full runs took, and so uses a third of a core at most.
const REST: u32 = 2;
/// How often queries that read the clock run again, and unheard subscriptions are looked for.
const CHORE_PERIOD: Duration = Duration::from_secs(1);
/// About what a lane of its own takes: a stack and a connection.
const LANE_BYTES: usize = 1 << 20;
/// The memory budget for each such lane.
const BUDGET_FOR_LANE: usize = 8 << 20;
/// Its two or three files take numbers that clients' sockets could have, so it needs this many of those.
const SOCKETS_FOR_LANE: usize = 16;

static CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Shared by those that are known to take very little.
    Quick,
    /// Shared by the other light ones, and by new ones.
    Light,
    /// It serves one heavy subscription.
    Own,
}

#[derive(Default)]
pub struct Lanes {
    /// For each shared kind.
    doors: [[Door; MAX_LANES_OF_KIND]; 2],
    own: AtomicUsize,
    /// The memory of subscriptions that have no listener.
    unheard: Arc<AtomicUsize>,
    pub full_runs: AtomicU64,
}

/// The way to one shared lane.
#[derive(Default)]
struct Door {
    /// Subscriptions on their way. `None` while the lane has no thread.
    arrivals: Mutex<Option<Vec<Subscription>>>,
    /// About how many it has, with those.
    load: AtomicUsize,
}

impl Lanes {
    /// The first lane of this kind that has room, or else the one that has fewest.
    fn choose(&self, kind: Kind) -> usize {
        let doors = self.doors[kind as usize].iter().take((*CORES / 2).max(1));
        let loads = doors.map(|door| door.load.load(Relaxed).max(FULL_LANE - 1));
        loads.enumerate().min_by_key(|(_, load)| *load).map_or(0, |(door, _)| door)
    }
}

/// Puts a subscription on a lane of this kind, or on its own if it cannot share one.
pub fn admit(shared: &Arc<Shared>, subscription: Subscription, kind: Kind) {
    if kind == Kind::Own || subscription.shared_cost().is_none() {
        return give_own_lane(shared, subscription);
    }
    subscription.stream.has_own_lane.store(false, Relaxed);
    let door = shared.lanes.choose(kind);
    let Door { arrivals, load } = &shared.lanes.doors[kind as usize][door];
    let mut arrivals = arrivals.lock();
    load.fetch_add(1, Relaxed);
    match &mut *arrivals {
        Some(waiting) => waiting.push(subscription),
        None => {
            *arrivals = Some(Vec::new());
            drop(arrivals);
            Lane::new(shared, kind, door).spawn(subscription);
        }
    }
    shared.feed.call();
}

fn give_own_lane(shared: &Arc<Shared>, subscription: Subscription) {
    let lane = Lane::new(shared, Kind::Own, 0);
    let most = MAX_OWN_LANES.min(budget::memory() / BUDGET_FOR_LANE);
    let most = most.min(budget::socket_ceiling() / SOCKETS_FOR_LANE);
    let make_room = || shared.streams.lock().make_room(|it| it.has_own_lane.load(Relaxed));
    // Clients must not crowd out the node's own subscription.
    let is_the_nodes = subscription.stream.caller.is_janitor();
    if shared.lanes.own.fetch_add(1, Relaxed) < most || make_room() || is_the_nodes {
        subscription.stream.has_own_lane.store(true, Relaxed);
        return lane.spawn(subscription);
    }
    let message = format!("this node follows {most} heavy subscriptions already");
    lane.end(&subscription, ApiError::new(Code::Overloaded, message));
}

/// Ends a subscription without a listener, if there is no more time or room for it.
fn end_if_unheard(shared: &Shared, subscription: &mut Subscription, lane_bytes: usize) {
    if subscription.stream.has_listeners() {
        subscription.unheard = None;
        return;
    }
    let (bytes, has_started) = (subscription.memory() + lane_bytes, subscription.started);
    let unheard = subscription.unheard.get_or_insert_with(|| Unheard::new(&shared.lanes.unheard));
    if !has_started || !unheard.may_stay(Instant::now(), bytes) {
        // Listeners are made under this lock, so none can come between the look and the end.
        let mut streams = shared.streams.lock();
        if !subscription.stream.has_listeners() {
            streams.end(&subscription.stream, start_over("nobody was listening"));
        }
    }
}

struct Lane {
    shared: Arc<Shared>,
    kind: Kind,
    /// Which of its kind it is.
    door: usize,
    /// It is a shared lane, and takes arrivals.
    open: bool,
    follower: Follower,
    subscriptions: HashMap<Slot, Box<Subscription>>,
    bell: Bell,
    last_slot: Slot,
    watches: Watches,
    /// `None` before the first round, and when the file may have been replaced.
    view: Option<View>,
    /// Subscriptions that have work to do.
    waiting: Queue,
    next_tick: Instant,
    next_chores: Instant,
}

impl Lane {
    fn new(shared: &Arc<Shared>, kind: Kind, door: usize) -> Self {
        Self {
            shared: shared.clone(),
            kind,
            door,
            open: kind != Kind::Own,
            follower: shared.feed.follow(),
            subscriptions: HashMap::default(),
            bell: Bell::default(),
            last_slot: 0,
            watches: Watches::default(),
            view: None,
            waiting: Queue::default(),
            next_tick: Instant::now() + TICK,
            next_chores: Instant::now() + CHORE_PERIOD,
        }
    }

    fn is_own(&self) -> bool {
        self.kind == Kind::Own
    }

    fn door(&self) -> &Door {
        &self.shared.lanes.doors[self.kind as usize][self.door]
    }

    fn spawn(mut self, first: Subscription) {
        self.add(first);
        // If the thread cannot start, dropping the lane ends its subscriptions.
        let thread = std::thread::Builder::new().name("live".into());
        let _ = thread.stack_size(budget::STACK_BYTES).spawn(move || self.run());
    }

    /// The lane has none of the changes that an arrival missed on its way, so that starts afresh.
    fn add(&mut self, mut subscription: Subscription) {
        subscription.missed = true;
        self.last_slot += 1;
        *subscription.stream.bell.lock() = Some((self.bell.clone(), self.last_slot));
        subscription.stream.ring();
        self.subscriptions.insert(self.last_slot, Box::new(subscription));
    }

    fn run(mut self) {
        while self.has_work() {
            if let Err(stop) = self.round() {
                self.end_all(stop.into());
            }
        }
    }

    fn has_work(&mut self) -> bool {
        if self.open && self.subscriptions.is_empty() {
            let Door { arrivals, load } = self.door();
            let closed = arrivals.lock().take_if(|waiting| waiting.is_empty());
            closed.iter().for_each(|_| load.store(0, Relaxed));
            self.open = closed.is_none();
        }
        self.open || !self.subscriptions.is_empty()
    }

    fn round(&mut self) -> Result<()> {
        let idle = self.next_tick.saturating_duration_since(Instant::now());
        let longest = if self.waiting.is_empty() { idle } else { Duration::ZERO };
        let (commits, called) = self.follower.wait(self.watches.tables(), longest);
        let (now, mut changes) = (Instant::now(), Changes::default());
        if let Some(view) = &self.view {
            changes.add(&commits, &view.catalog, |effect| self.watches.wants(effect));
        }
        drop(commits);
        let ticks = now >= self.next_tick;
        if called || ticks {
            self.look_around(now >= self.next_chores);
        }
        let is_old = |view: &View| !Arc::ptr_eq(&view.members, &meshrow_store::members());
        if !self.waiting.is_empty() || !changes.is_empty() || self.view.as_ref().is_some_and(is_old)
        {
            return self.serve(changes, ticks);
        }
        if ticks {
            self.confirm(now);
        }
        Ok(())
    }

    /// Notes that the subscriptions with no work waiting hold all that was committed before `moment`.
    fn confirm(&mut self, moment: Instant) {
        self.next_tick = moment + TICK;
        let idle = self.subscriptions.iter().filter(|(slot, _)| !self.waiting.contains(**slot));
        idle.for_each(|(_, subscription)| subscription.stream.set_current(moment));
    }

    /// Brings subscriptions up to a new snapshot: first those that have taken least of late.
    fn serve(&mut self, mut changes: Changes, ticks: bool) -> Result<()> {
        let mut view = self.snapshot(&mut changes)?;
        if view.load_suspended()? || changes.schema || changes.anything {
            for (slot, subscription) in &mut self.subscriptions {
                subscription.missed |= changes.anything;
                subscription.notice_schema(&view);
                if subscription.is_due() {
                    self.waiting.add(*slot, subscription.usage);
                }
            }
        }
        let (changes, mut wide) = (Arc::new(changes), Vec::new());
        self.watches.route(&changes, &view, |slot, routed| {
            let subscription = self.subscriptions.get_mut(&slot).expect("only those are watched");
            subscription.take(routed, &changes);
            self.waiting.add(slot, subscription.usage);
            wide.extend(matches!(routed, Routed::Wide).then_some(slot));
        })?;
        if ticks {
            self.confirm(view.moment);
        }
        let (mut full_runs, mut began, mut again) = (Duration::ZERO, None, Vec::new());
        // SQLite gives up the snapshot when it denies a query memory or disk.
        while !view.conn.is_autocommit()
            && (self.is_own()
                || view.must_stop(0).is_none()
                    && began.is_none_or(|it| Instant::now() < it + SLICE))
            && let Some(slot) = self.waiting.pop()
        {
            began.get_or_insert_with(Instant::now);
            full_runs += self.advance(slot, &view, &changes, &mut again);
        }
        again.into_iter().for_each(|(slot, usage)| self.waiting.add(slot, usage));
        for slot in wide.into_iter().filter(|slot| self.waiting.contains(*slot)) {
            self.subscriptions.get_mut(&slot).into_iter().for_each(|it| it.defer());
        }
        view.release()?;
        self.view = Some(view);
        if self.is_own() && !self.subscriptions.is_empty() {
            self.follower.rest(full_runs * REST);
        }
        Ok(())
    }

    /// Takes in arrivals and new listeners, drops what has ended, and notes what has work to do.
    fn look_around(&mut self, chores: bool) {
        if self.open {
            let arrivals = self.door().arrivals.lock().replace(Vec::new());
            arrivals.into_iter().flatten().for_each(|subscription| self.add(subscription));
            self.door().load.store(self.subscriptions.len(), Relaxed);
        }
        let mut slots = std::mem::take(&mut *self.bell.lock());
        if chores {
            self.do_chores();
            slots = self.subscriptions.keys().copied().collect();
        }
        slots.into_iter().for_each(|slot| self.look_at(slot));
    }

    fn look_at(&mut self, slot: Slot) {
        let lane_bytes = if self.is_own() { LANE_BYTES } else { 0 };
        let Some(subscription) = self.subscriptions.get_mut(&slot) else { return };
        end_if_unheard(&self.shared, subscription, lane_bytes);
        if subscription.stream.has_ended() {
            self.subscriptions.remove(&slot);
            return self.watches.set(slot, None);
        }
        subscription.joiners.extend(subscription.stream.take_joiners());
        if subscription.is_due() {
            self.waiting.add(slot, subscription.usage);
        }
    }

    fn do_chores(&mut self) {
        self.next_chores = Instant::now() + CHORE_PERIOD;
        self.waiting.age();
        for subscription in self.subscriptions.values_mut() {
            subscription.usage /= 2;
            subscription.rerun_if(|plan| plan.inputs.volatile);
        }
        if let Some(view) = self.view.as_ref().filter(|_| budget::check_to_keep().is_err()) {
            view.conn.flush_prepared_statement_cache();
        }
    }

    /// Opens a snapshot, and completes `changes` up to exactly that moment.
    fn snapshot(&mut self, changes: &mut Changes) -> Result<View> {
        let mut kept =
            self.view.take().filter(|it| !changes.anything && !it.readers.is_withdrawn());
        loop {
            let fresh = kept.is_none();
            let open = || View::open(&{ self.shared.readers.lock().clone() });
            let mut view = kept.take().map_or_else(open, Ok)?;
            let is_brief = !self.is_own() || self.subscriptions.values().all(|it| it.will_follow());
            view.take_lease(if is_brief { ReadKind::Brief } else { ReadKind::Repeatable });
            let members = view.members.clone();
            let commits = self.follower.between_commits(|| view.snapshot())?;
            if view.readers.is_withdrawn() {
                return Err(start_over("this node is opening its data directory again").into());
            }
            if fresh || changes.schema || commits.iter().any(|commit| commit.schema) {
                view.load_catalog()?;
            }
            changes.add(&commits, &view.catalog, |effect| self.watches.wants(effect));
            if !Arc::ptr_eq(&members, &view.members) {
                let keys = members::changed(&members, &view.members);
                keys.iter().for_each(|key| changes.add_key(&view.catalog, MEMBERS, key));
            }
            if !commits.iter().any(|commit| commit.anything) {
                return Ok(view);
            }
        }
    }

    /// Does one subscription's work, and returns the time that it took if changes forced a full run.
    /// If it must try `again` in the next round, it is added there with its usage.
    fn advance(
        &mut self,
        slot: Slot,
        view: &View,
        changes: &Changes,
        again: &mut Vec<(Slot, Duration)>,
    ) -> Duration {
        let Some(mut subscription) = self.subscriptions.remove(&slot) else {
            return Duration::ZERO;
        };
        let (budget, started) =
            (if self.is_own() { OWN_BUDGET } else { SHARED_BUDGET }, cpu_time());
        let moves_under = if self.kind == Kind::Light { QUICK } else { Duration::ZERO };
        let asked_for = subscription.missed || !subscription.joiners.is_empty();
        let (stream, is_new) = (subscription.stream.clone(), !subscription.started);
        let (was_left, used) = (AtomicBool::new(false), budget::cpu_stopwatch());
        let should_stop = || {
            was_left.fetch_or(is_new && !stream.has_listeners(), Relaxed);
            was_left.load(Relaxed) || used() > OWN_BUDGET
        };
        let outcome = budget::confine(|| {
            view.stoppable(should_stop, || {
                view.with_short_calls(!self.is_own(), subscription.sizes(), || {
                    view.within(budget, || subscription.advance(view, changes, moves_under))
                })
            })
        });
        let outcome = outcome.unwrap_or_else(|refusal| Err(refusal.into()));
        let (spent, cost) = (cpu_time() - started, subscription.shared_cost());
        subscription.usage += spent;
        if matches!(outcome, Ok(true)) {
            self.shared.lanes.full_runs.fetch_add(1, Relaxed);
        }
        let reran = matches!(outcome, Ok(true)) && !asked_for;
        let stops = std::mem::take(&mut subscription.stops);
        let stopped = view.must_stop(stops).filter(|_| matches!(outcome, Err(Stop::OverBudget)));
        match outcome {
            Err(_) if let Some(error) = stopped => {
                if error.code == Code::StartOver && subscription.is_query() {
                    subscription.missed = true;
                    subscription.stops = stops + 1;
                    again.push((slot, subscription.usage));
                    self.subscriptions.insert(slot, subscription);
                    return Duration::ZERO;
                }
                self.end(&subscription, error);
            }
            Err(Stop::OverBudget) if !self.is_own() => give_own_lane(&self.shared, *subscription),
            // The next round ends it, unless a listener has come since.
            Err(Stop::OverBudget) if was_left.load(Relaxed) => {
                stream.ring();
                subscription.missed = true;
                again.push((slot, subscription.usage));
                self.subscriptions.insert(slot, subscription);
                return Duration::ZERO;
            }
            Err(Stop::TooLong(_)) if !self.is_own() => {
                subscription.apart_until = Some(Instant::now() + TIME_APART);
                give_own_lane(&self.shared, *subscription);
            }
            Err(stop) => self.end(&subscription, stop.into()),
            Ok(ran)
                if let Some(kind) = self.better_lane(cost, ran && spent < SHARED_BUDGET / 2) =>
            {
                admit(&self.shared, *subscription, kind);
            }
            Ok(_) => {
                self.watches.set(slot, Some(subscription.watched()));
                self.subscriptions.insert(slot, subscription);
                return if reran { spent } else { Duration::ZERO };
            }
        }
        self.watches.set(slot, None);
        Duration::ZERO
    }

    /// Where a subscription belongs whose full run takes `cost`, if not here.
    fn better_lane(&self, cost: Option<Duration>, ran_lightly: bool) -> Option<Kind> {
        let cost = cost.unwrap_or(Duration::MAX);
        match self.kind {
            Kind::Own => (ran_lightly && cost < LIGHT).then_some(Kind::Light),
            _ if cost > SHARED_BUDGET => Some(Kind::Own),
            Kind::Light => (cost < QUICK).then_some(Kind::Quick),
            Kind::Quick => (cost > LIGHT).then_some(Kind::Light),
        }
    }

    fn end(&self, subscription: &Subscription, error: ApiError) {
        self.shared.streams.lock().end(&subscription.stream, error);
    }

    fn end_all(&mut self, error: ApiError) {
        for subscription in std::mem::take(&mut self.subscriptions).into_values() {
            self.end(&subscription, error.clone());
        }
        self.watches = Watches::default();
    }
}

/// A lane that panics, or never starts, must leave no listener waiting.
impl Drop for Lane {
    fn drop(&mut self) {
        if self.is_own() {
            self.shared.lanes.own.fetch_sub(1, Relaxed);
        } else if self.open {
            let arrivals = self.door().arrivals.lock().take();
            arrivals.into_iter().flatten().for_each(|subscription| self.add(subscription));
        }
        self.end_all(internal("the thread that followed this subscription failed"));
    }
}
