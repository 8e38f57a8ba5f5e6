//! The threads that follow the database, and which subscription runs on which.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code};
use meshrow_store::{Follower, ReadKind, budget};
use parking_lot::Mutex;

use crate::Shared;
use crate::changes::Changes;
use crate::error::{Result, Stop, internal, start_over};
use crate::subscription::{Owed, Subscription};
use crate::unheard::Unheard;
use crate::view::{View, cpu_time};
use crate::watches::{Slot, Watches};

/// A subscription that needs more CPU time than this in one round leaves the shared lane.
const SHARED_BUDGET: Duration = Duration::from_millis(5);
/// It comes back once a full run takes less than this.
const LIGHT: Duration = Duration::from_millis(1);
const OWN_BUDGET: Duration = Duration::from_secs(60);
const MAX_OWN_LANES: usize = 256;
/// A lane rests this many times as long as its full runs took, and so uses a third of a core at most.
const REST: u32 = 2;
/// How often queries that read the clock run again, and unheard subscriptions are looked for.
const CHORE_PERIOD: Duration = Duration::from_secs(1);
/// About what a lane of its own takes: a stack and a connection.
const LANE_BYTES: usize = 1 << 20;
/// The memory budget for each such lane.
const BUDGET_FOR_LANE: usize = 8 << 20;

#[derive(Default)]
pub struct Lanes {
    /// Subscriptions on their way to the shared lane. `None` while it has no thread.
    arrivals: Mutex<Option<Vec<Subscription>>>,
    own: AtomicUsize,
    /// The memory of subscriptions that have no listener.
    unheard: Arc<AtomicUsize>,
}

/// Finds a subscription its lane.
pub fn admit(shared: &Arc<Shared>, subscription: Subscription) {
    if subscription.shared_cost().is_none() {
        return give_own_lane(shared, subscription);
    }
    let mut arrivals = shared.lanes.arrivals.lock();
    match &mut *arrivals {
        Some(waiting) => waiting.push(subscription),
        None => {
            *arrivals = Some(Vec::new());
            drop(arrivals);
            Lane::new(shared, false).spawn(subscription);
        }
    }
    shared.feed.call();
}

fn give_own_lane(shared: &Arc<Shared>, subscription: Subscription) {
    let lane = Lane::new(shared, true);
    let most = MAX_OWN_LANES.min(budget::memory() / BUDGET_FOR_LANE);
    if shared.lanes.own.fetch_add(1, Relaxed) < most {
        return lane.spawn(subscription);
    }
    let message = format!("this node follows {most} heavy subscriptions already");
    lane.end(&subscription, ApiError::new(Code::Overloaded, message));
}

struct Lane {
    shared: Arc<Shared>,
    /// It serves one heavy subscription.
    own: bool,
    /// It is the shared lane, and takes arrivals.
    open: bool,
    follower: Follower,
    subscriptions: BTreeMap<Slot, Subscription>,
    last_slot: Slot,
    watches: Watches,
    /// `None` before the first round, and when the file may have been replaced.
    view: Option<View>,
    next_chores: Instant,
}

impl Lane {
    fn new(shared: &Arc<Shared>, own: bool) -> Self {
        Self {
            shared: shared.clone(),
            own,
            open: !own,
            follower: shared.feed.follow(),
            subscriptions: BTreeMap::new(),
            last_slot: 0,
            watches: Watches::default(),
            view: None,
            next_chores: Instant::now() + CHORE_PERIOD,
        }
    }

    fn spawn(mut self, first: Subscription) {
        self.add(first);
        // If the thread cannot start, dropping the lane ends its subscriptions.
        let thread = std::thread::Builder::new().name("live".into());
        let _ = thread.stack_size(budget::STACK_BYTES).spawn(move || self.run());
    }

    /// The lane has none of the changes that an arrival missed on its way, so that starts afresh.
    fn add(&mut self, mut subscription: Subscription) {
        subscription.owed = Owed::Replan;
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
            let mut arrivals = self.shared.lanes.arrivals.lock();
            self.open = arrivals.take_if(|waiting| waiting.is_empty()).is_none();
        }
        self.open || !self.subscriptions.is_empty()
    }

    fn round(&mut self) -> Result<()> {
        let (commits, called) =
            self.follower.wait(self.next_chores.saturating_duration_since(Instant::now()));
        let mut changes = Changes::default();
        if let Some(view) = &self.view {
            changes.add(&commits, &view.catalog, |table| self.watches.wants(table));
        }
        drop(commits);
        let chores = Instant::now() >= self.next_chores;
        let mut due = if called || chores { self.look_around(chores) } else { Vec::new() };
        if due.is_empty() && changes.is_empty() {
            return Ok(());
        }

        let view = self.snapshot(&mut changes)?;
        if changes.schema || changes.anything {
            self.subscriptions.values_mut().for_each(|it| it.owed = Owed::Replan);
            due = self.subscriptions.keys().copied().collect();
        } else {
            let mut reached = self.watches.reached(&changes, &view)?;
            reached.extend(due);
            due = reached.into_iter().collect();
        }
        let mut full_runs = Duration::ZERO;
        for slot in due {
            // SQLite gives up the snapshot when it denies a query memory or disk.
            if !view.conn.is_autocommit() && (self.own || view.must_stop(0).is_none()) {
                full_runs += self.advance(slot, &view, &changes);
            } else if let Some(subscription) = self.subscriptions.get_mut(&slot) {
                subscription.owed = subscription.owed.max(Owed::Rerun);
                self.shared.feed.call();
            }
        }
        view.release()?;
        self.view = Some(view);
        if self.own && !self.subscriptions.is_empty() {
            self.follower.rest(full_runs * REST);
        }
        Ok(())
    }

    /// Takes in arrivals and new listeners, drops what has ended, and returns what has work to do.
    fn look_around(&mut self, chores: bool) -> Vec<Slot> {
        if self.open {
            let arrivals = self.shared.lanes.arrivals.lock().replace(Vec::new());
            arrivals.into_iter().flatten().for_each(|subscription| self.add(subscription));
        }
        if chores {
            self.do_chores();
        }
        self.end_unheard();
        for (slot, _) in self.subscriptions.extract_if(.., |_, it| it.stream.has_ended()) {
            self.watches.set(slot, None);
        }
        let due = self.subscriptions.iter_mut().filter_map(|(slot, subscription)| {
            subscription.joiners.extend(subscription.stream.take_joiners());
            (subscription.owed > Owed::Nothing || !subscription.joiners.is_empty()).then_some(*slot)
        });
        due.collect()
    }

    fn do_chores(&mut self) {
        self.next_chores = Instant::now() + CHORE_PERIOD;
        for subscription in self.subscriptions.values_mut().filter(|it| it.is_volatile()) {
            subscription.owed = subscription.owed.max(Owed::Rerun);
        }
        if let Some(view) = self.view.as_ref().filter(|_| budget::check_to_keep().is_err()) {
            view.conn.flush_prepared_statement_cache();
        }
    }

    /// Ends the subscriptions without a listener that there is no more time or room for.
    fn end_unheard(&mut self) {
        let (now, lane_bytes) = (Instant::now(), if self.own { LANE_BYTES } else { 0 });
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
        let mut kept = self.view.take().filter(|_| !changes.anything);
        loop {
            let fresh = kept.is_none();
            let mut view = kept.take().map_or_else(|| View::open(&self.shared.readers), Ok)?;
            view.take_lease(if self.own { ReadKind::Repeatable } else { ReadKind::Brief });
            let commits = self.follower.between_commits(|| view.snapshot())?;
            if fresh || changes.schema || commits.iter().any(|commit| commit.schema) {
                view.load_catalog()?;
            }
            changes.add(&commits, &view.catalog, |table| self.watches.wants(table));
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
        let (budget, started) = (if self.own { OWN_BUDGET } else { SHARED_BUDGET }, cpu_time());
        let asked_for = subscription.owed == Owed::Replan || !subscription.joiners.is_empty();
        let outcome =
            budget::confine(|| view.within(budget, || subscription.advance(view, changes)));
        let outcome = outcome.unwrap_or_else(|refusal| Err(refusal.into()));
        let (spent, cost) = (cpu_time() - started, subscription.shared_cost());
        let reran = matches!(outcome, Ok(true)) && !asked_for;
        let stops = std::mem::take(&mut subscription.stops);
        let stopped = view.must_stop(stops).filter(|_| matches!(outcome, Err(Stop::OverBudget)));
        match outcome {
            Err(_) if let Some(error) = stopped => {
                if error.code == Code::StartOver && subscription.is_query() {
                    subscription.owed = subscription.owed.max(Owed::Rerun);
                    subscription.stops = stops + 1;
                    self.subscriptions.insert(slot, subscription);
                    self.shared.feed.call();
                    return Duration::ZERO;
                }
                self.end(&subscription, error);
            }
            Err(Stop::OverBudget) if !self.own => give_own_lane(&self.shared, subscription),
            Err(stop) => self.end(&subscription, stop.into()),
            Ok(_) if !self.own && cost.is_none_or(|cost| cost > SHARED_BUDGET) => {
                give_own_lane(&self.shared, subscription);
            }
            Ok(true)
                if self.own
                    && cost.is_some_and(|cost| cost < LIGHT)
                    && spent < SHARED_BUDGET / 2 =>
            {
                admit(&self.shared, subscription);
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
        if self.own {
            self.shared.lanes.own.fetch_sub(1, Relaxed);
        } else if self.open {
            let arrivals = self.shared.lanes.arrivals.lock().take();
            arrivals.into_iter().flatten().for_each(|subscription| self.add(subscription));
        }
        self.end_all(internal("the thread that followed this subscription failed"));
    }
}
