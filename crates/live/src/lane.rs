//! The threads that follow the database, and which subscription runs on which.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_store::{Follower, ReadKind, budget};
use parking_lot::Mutex;

use crate::Shared;
use crate::changes::Changes;
use crate::error::{Result, Stop, internal, start_over};
use crate::members::{self, MEMBERS};
use crate::subscription::Subscription;
use crate::unheard::Unheard;
use crate::view::{View, cpu_time};
use crate::watches::{Slot, Watches};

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
    /// Subscriptions on their way to each shared lane. `None` while it has no thread.
    arrivals: [Mutex<Option<Vec<Subscription>>>; 2],
    own: AtomicUsize,
    /// The memory of subscriptions that have no listener.
    unheard: Arc<AtomicUsize>,
}

/// Puts a subscription on a lane of this kind, or on its own if it cannot share one.
pub fn admit(shared: &Arc<Shared>, subscription: Subscription, kind: Kind) {
    if kind == Kind::Own || subscription.shared_cost().is_none() {
        return give_own_lane(shared, subscription);
    }
    subscription.stream.has_own_lane.store(false, Relaxed);
    let mut arrivals = shared.lanes.arrivals[kind as usize].lock();
    match &mut *arrivals {
        Some(waiting) => waiting.push(subscription),
        None => {
            *arrivals = Some(Vec::new());
            drop(arrivals);
            Lane::new(shared, kind).spawn(subscription);
        }
    }
    shared.feed.call();
}

fn give_own_lane(shared: &Arc<Shared>, subscription: Subscription) {
    let lane = Lane::new(shared, Kind::Own);
    let most = MAX_OWN_LANES.min(budget::memory() / BUDGET_FOR_LANE);
    let most = most.min(budget::socket_ceiling() / SOCKETS_FOR_LANE);
    let make_room = || shared.streams.lock().make_room(|it| it.has_own_lane.load(Relaxed));
    if shared.lanes.own.fetch_add(1, Relaxed) < most || make_room() {
        subscription.stream.has_own_lane.store(true, Relaxed);
        return lane.spawn(subscription);
    }
    let message = format!("this node follows {most} heavy subscriptions already");
    lane.end(&subscription, ApiError::new(Code::Overloaded, message));
}

struct Lane {
    shared: Arc<Shared>,
    kind: Kind,
    /// It is a shared lane, and takes arrivals.
    open: bool,
    follower: Follower,
    subscriptions: BTreeMap<Slot, Subscription>,
    last_slot: Slot,
    watches: Watches,
    /// `None` before the first round, and when the file may have been replaced.
    view: Option<View>,
    /// Subscriptions that had work left when the last round ended.
    waiting: BTreeSet<Slot>,
    next_tick: Instant,
    next_chores: Instant,
}

impl Lane {
    fn new(shared: &Arc<Shared>, kind: Kind) -> Self {
        Self {
            shared: shared.clone(),
            kind,
            open: kind != Kind::Own,
            follower: shared.feed.follow(),
            subscriptions: BTreeMap::new(),
            last_slot: 0,
            watches: Watches::default(),
            view: None,
            waiting: BTreeSet::new(),
            next_tick: Instant::now() + TICK,
            next_chores: Instant::now() + CHORE_PERIOD,
        }
    }

    fn is_own(&self) -> bool {
        self.kind == Kind::Own
    }

    fn arrivals(&self) -> &Mutex<Option<Vec<Subscription>>> {
        &self.shared.lanes.arrivals[self.kind as usize]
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
        self.subscriptions.insert(self.last_slot, subscription);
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
            let closed = self.arrivals().lock().take_if(|waiting| waiting.is_empty());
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
        let idle = self.subscriptions.iter().filter(|(slot, _)| !self.waiting.contains(slot));
        idle.for_each(|(_, subscription)| subscription.stream.set_current(moment));
    }

    /// Brings subscriptions up to a new snapshot: first those that have taken least of late.
    fn serve(&mut self, mut changes: Changes, ticks: bool) -> Result<()> {
        let mut view = self.snapshot(&mut changes)?;
        if view.load_suspended()? || changes.schema || changes.anything {
            for (slot, subscription) in &mut self.subscriptions {
                subscription.missed |= changes.anything;
                subscription.notice_schema(&view);
                self.waiting.extend(subscription.is_due().then_some(slot));
            }
        }
        self.waiting.extend(self.watches.reached(&changes, &view)?);
        if ticks {
            self.confirm(view.moment);
        }
        let due = std::mem::take(&mut self.waiting).into_iter();
        let mut due: Vec<_> =
            due.filter_map(|slot| Some((self.subscriptions.get(&slot)?.usage, slot))).collect();
        due.sort_unstable();
        let (mut full_runs, began, changes) = (Duration::ZERO, Instant::now(), Arc::new(changes));
        for (place, (_, slot)) in due.into_iter().enumerate() {
            // SQLite gives up the snapshot when it denies a query memory or disk.
            let may_go_on =
                || view.must_stop(0).is_none() && (place == 0 || began.elapsed() < SLICE);
            if !view.conn.is_autocommit() && (self.is_own() || may_go_on()) {
                full_runs += self.advance(slot, &view, &changes);
            } else if let Some(subscription) = self.subscriptions.get_mut(&slot) {
                subscription.defer(&changes);
                self.waiting.insert(slot);
            }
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
            let arrivals = self.arrivals().lock().replace(Vec::new());
            arrivals.into_iter().flatten().for_each(|subscription| self.add(subscription));
        }
        if chores {
            self.do_chores();
        }
        self.end_unheard();
        for (slot, _) in self.subscriptions.extract_if(.., |_, it| it.stream.has_ended()) {
            self.watches.set(slot, None);
        }
        for (slot, subscription) in &mut self.subscriptions {
            subscription.joiners.extend(subscription.stream.take_joiners());
            self.waiting.extend(subscription.is_due().then_some(slot));
        }
    }

    fn do_chores(&mut self) {
        self.next_chores = Instant::now() + CHORE_PERIOD;
        for subscription in self.subscriptions.values_mut() {
            subscription.usage /= 2;
            subscription.rerun_if(|plan| plan.inputs.volatile);
        }
        if let Some(view) = self.view.as_ref().filter(|_| budget::check_to_keep().is_err()) {
            view.conn.flush_prepared_statement_cache();
        }
    }

    /// Ends the subscriptions without a listener that there is no more time or room for.
    fn end_unheard(&mut self) {
        let (now, lane_bytes) = (Instant::now(), if self.is_own() { LANE_BYTES } else { 0 });
        for subscription in self.subscriptions.values_mut() {
            if subscription.stream.has_listeners() {
                subscription.unheard = None;
                continue;
            }
            let (bytes, has_started) = (subscription.memory() + lane_bytes, subscription.started);
            let unheard = subscription
                .unheard
                .get_or_insert_with(|| Unheard::new(&self.shared.lanes.unheard));
            if !has_started || !unheard.may_stay(now, bytes) {
                // Listeners are made under this lock, so none can come between the look and the end.
                let mut streams = self.shared.streams.lock();
                if !subscription.stream.has_listeners() {
                    streams.end(&subscription.stream, start_over("nobody was listening"));
                }
            }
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
            let is_brief =
                !self.is_own() || self.subscriptions.values().all(Subscription::will_follow);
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
    fn advance(&mut self, slot: Slot, view: &View, changes: &Changes) -> Duration {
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
        let reran = matches!(outcome, Ok(true)) && !asked_for;
        let stops = std::mem::take(&mut subscription.stops);
        let stopped = view.must_stop(stops).filter(|_| matches!(outcome, Err(Stop::OverBudget)));
        match outcome {
            Err(_) if let Some(error) = stopped => {
                if error.code == Code::StartOver && subscription.is_query() {
                    subscription.missed = true;
                    subscription.stops = stops + 1;
                    self.subscriptions.insert(slot, subscription);
                    self.waiting.insert(slot);
                    return Duration::ZERO;
                }
                self.end(&subscription, error);
            }
            Err(Stop::OverBudget) if !self.is_own() => give_own_lane(&self.shared, subscription),
            // The next round ends it, unless a listener has come since.
            Err(Stop::OverBudget) if was_left.load(Relaxed) => {
                subscription.missed = true;
                self.subscriptions.insert(slot, subscription);
                self.waiting.insert(slot);
                return Duration::ZERO;
            }
            Err(Stop::TooLong(_)) if !self.is_own() => {
                subscription.apart_until = Some(Instant::now() + TIME_APART);
                give_own_lane(&self.shared, subscription);
            }
            Err(stop) => self.end(&subscription, stop.into()),
            Ok(ran)
                if let Some(kind) = self.better_lane(cost, ran && spent < SHARED_BUDGET / 2) =>
            {
                admit(&self.shared, subscription, kind);
            }
            Ok(_) => {
                self.watches.set(slot, Some(&subscription.watched()));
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
            let arrivals = self.arrivals().lock().take();
            arrivals.into_iter().flatten().for_each(|subscription| self.add(subscription));
        }
        self.end_all(internal("the thread that followed this subscription failed"));
    }
}
