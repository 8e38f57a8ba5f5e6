//! Keeps one query's result up to date, in the cheapest way that its plan and its data allow.

use std::time::Duration;

use meshrow_api::{ChangeKind, Code};

use crate::changes::Changes;
use crate::error::{Result, Stop};
use crate::kept::{Differences, Kept};
use crate::lines::Lines;
use crate::plan::{Part, Plan};
use crate::totals::Groups;
use crate::view::{View, cpu_time};
use crate::watches::{Watched, key_mark};

mod listing;

/// Following a change gets this, or as long as a full run takes if that is more.
const LEAST_FOLLOW_BUDGET: Duration = Duration::from_millis(1);
/// A row that leaves a small result keeps its mark. So the query runs again, and drops such marks, once it
/// has twice as many as its last run gave it, and this many more.
const SPARE_MARKS: usize = 16;
const REWRITE_FAILED: &str =
    "one of its expressions fails on a row that only a run of the whole query leaves out";

/// Takes each change to the result: its kind, its row's id, and the row's cells.
pub type Report<'a> = &'a mut dyn FnMut(ChangeKind, u64, &[u8]) -> Result<()>;

pub struct Query {
    pub plan: Plan,
    pub watched: Watched,
    /// The CPU time of the last full run.
    pub cost: Duration,
    result: Kept,
    most_marks: usize,
    /// Present while the plan's totals make the result.
    groups: Option<Groups>,
    /// Why they no longer do.
    totals_failure: Option<&'static str>,
    /// Once it is known for this plan: why changes cannot be followed cheaply, if they cannot.
    obstacle: Option<Option<String>>,
}

impl Query {
    pub fn new(plan: Plan) -> Self {
        let (result, watched) = Default::default();
        Self {
            plan,
            watched,
            cost: Duration::ZERO,
            result,
            most_marks: 0,
            groups: None,
            totals_failure: None,
            obstacle: None,
        }
    }

    /// It must then run in full.
    pub fn replan(&mut self, plan: Plan) {
        *self =
            Self { result: std::mem::take(&mut self.result), cost: self.cost, ..Self::new(plan) };
    }

    pub fn is_on_disk(&self) -> bool {
        self.result.is_on_disk() || self.groups.as_ref().is_some_and(Groups::is_on_disk)
    }

    pub fn memory(&self) -> usize {
        self.result.memory() + self.groups.as_ref().map_or(0, Groups::memory)
    }

    pub fn result_bytes(&self) -> usize {
        self.result.rows.bytes
    }

    /// Whether any change to its tables matters, and not only those to rows with its marks.
    pub fn is_wide(&self) -> bool {
        !self.watched.wide.is_empty()
    }

    /// Why its work is not limited to the rows that a change reaches, if it is not.
    pub fn reruns(&self) -> Option<&str> {
        if self.plan.inputs.volatile {
            return Some("it reads the clock or random numbers, so it runs again every second");
        }
        self.obstacle.as_ref()?.as_deref().filter(|_| self.is_wide())
    }

    /// Brings the result up to the snapshot, and says whether that took a full run. Without `changes`
    /// it does. Unless it [is wide](Self::is_wide), it needs only those to rows with its marks. It writes
    /// the rows to `listing`, in the query's order.
    pub fn advance(
        &mut self,
        view: &View,
        changes: Option<&Changes>,
        report: Report,
        listing: Option<&mut Lines>,
    ) -> Result<bool> {
        let before = meshrow_values::clock::readings();
        let outcome = self.advance_by_any_plan(view, changes, report, listing);
        // A date function may get 'now' from any value, which the query's text does not show.
        self.plan.inputs.volatile |= meshrow_values::clock::readings() != before;
        outcome
    }

    fn advance_by_any_plan(
        &mut self,
        view: &View,
        changes: Option<&Changes>,
        report: Report,
        mut listing: Option<&mut Lines>,
    ) -> Result<bool> {
        let place = listing.as_deref().map(Lines::place);
        let outcome = self.advance_by_plan(view, changes, report, listing.as_deref_mut());
        if !(may_be_the_rewrites(&outcome) && self.plan.is_rewritten()) {
            return outcome;
        }
        self.plan.run_as_written(REWRITE_FAILED);
        (self.totals_failure, self.obstacle) = (None, None);
        if let Some((listing, place)) = listing.as_deref_mut().zip(place) {
            listing.rewind(place, view.readers.spool())?;
        }
        self.advance_by_plan(view, None, report, listing)
    }

    fn advance_by_plan(
        &mut self,
        view: &View,
        changes: Option<&Changes>,
        report: Report,
        listing: Option<&mut Lines>,
    ) -> Result<bool> {
        let differences = &mut |id, old: Option<&[u8]>, new: Option<&[u8]>| match (old, new) {
            (None, Some(cells)) => report(ChangeKind::Insert, id, cells),
            (Some(_), Some(cells)) => report(ChangeKind::Update, id, cells),
            (old, None) => report(ChangeKind::Delete, id, old.unwrap_or_default()),
        };
        // Kept rows that show the clock cannot be matched with fresh ones, to put them in order.
        let must_run = listing.is_some() && self.plan.inputs.ordered && self.plan.inputs.volatile;
        if let Some(changes) = changes.filter(|_| !must_run) {
            match self.follow(view, changes, differences) {
                Err(Stop::OverBudget) => {}
                followed => {
                    return followed.and_then(|()| self.list(view, listing)).map(|()| false);
                }
            }
        }
        self.rerun(view, differences, listing).map(|()| true)
    }

    /// [`Stop::OverBudget`] asks for a rerun.
    fn follow(&mut self, view: &View, changes: &Changes, differences: Differences) -> Result<()> {
        if !self.watched.tables.iter().any(|table| changes.tables.contains_key(table)) {
            return Ok(());
        }
        if !self.is_wide() {
            self.mark(changes)?;
        }
        let Self { plan, result, .. } = self;
        view.within(self.cost.max(LEAST_FOLLOW_BUDGET), || match &mut self.groups {
            Some(groups) => groups.advance(plan, view, Some(changes), result, differences),
            None => result.follow(&plan.parts, &plan.params, view, changes, differences),
        })
    }

    /// Watches the changed rows from now on, since any of them may have started to match.
    fn mark(&mut self, changes: &Changes) -> Result<()> {
        let Watched { tables, marks, .. } = &mut self.watched;
        for keys in tables.iter().filter_map(|table| changes.tables.get(table)) {
            let keys =
                keys.as_ref().filter(|_| self.plan.follows_rows()).ok_or(Stop::OverBudget)?;
            marks.extend(keys.keys().map(|key| key_mark(key)));
        }
        if marks.len() > self.most_marks { Err(Stop::OverBudget) } else { Ok(()) }
    }

    fn rerun(
        &mut self,
        view: &View,
        differences: Differences,
        mut listing: Option<&mut Lines>,
    ) -> Result<()> {
        let started = cpu_time();
        let is_wide = self.watch(view)?;
        if !(is_wide && self.rerun_totals(view, differences)?) {
            let Plan { parts, params, inputs, .. } = &self.plan;
            // Several parts do not give their rows in the query's order.
            let listing = listing.take_if(|_| parts.len() == 1 || !inputs.ordered);
            self.groups = None;
            self.result.rerun(parts, params, view, differences, listing)?;
            if is_wide || self.plan.follows_rows() {
                self.result.memorise(parts, view)?;
            }
        }
        self.cost = cpu_time() - started;
        if is_wide && self.obstacle.is_none() {
            self.obstacle = Some(self.find_obstacle(view));
        }
        self.list(view, listing)
    }

    /// Works out which changes matter from this snapshot on, and says whether all do.
    fn watch(&mut self, view: &View) -> Result<bool> {
        let tables: Vec<_> = self.plan.inputs.tables.iter().copied().collect();
        let mut watched = Watched { tables: tables.clone(), ..Watched::default() };
        let narrowed = self
            .plan
            .keyed
            .as_ref()
            .ok_or(Stop::OverBudget)
            .and_then(|parts| parts.iter().try_for_each(|it| it.watch(view, &mut watched)));
        let narrowed =
            if may_be_the_rewrites(&narrowed) { Err(Stop::OverBudget) } else { narrowed };
        self.watched = match narrowed {
            Err(Stop::OverBudget) => view.check_limits().map(|()| Watched::whole(tables))?,
            narrowed => narrowed.map(|()| watched)?,
        };
        self.most_marks = 2 * self.watched.marks.len() + SPARE_MARKS;
        Ok(self.is_wide())
    }

    /// Says whether the totals made the result.
    fn rerun_totals(&mut self, view: &View, differences: Differences) -> Result<bool> {
        if self.plan.totals.is_none() || self.totals_failure.is_some() {
            return Ok(false);
        }
        self.result.forget_memos();
        let groups = self.groups.get_or_insert_with(Groups::new);
        let outcome = match groups.failure {
            Some(_) => Ok(()),
            None => groups.advance(&self.plan, view, None, &mut self.result, differences),
        };
        if groups.failure.is_some() {
            (self.totals_failure, self.obstacle) = (groups.failure, None);
            return Ok(false);
        }
        outcome.map(|()| true)
    }

    fn find_obstacle(&self, view: &View) -> Option<String> {
        let parts: &[Part] = match &self.plan.totals {
            Some((_, parts)) if self.groups.is_some() => parts,
            _ => &self.plan.parts,
        };
        for part in parts {
            if let Some(obstacle) = part.obstacle(view).or_else(|| part.scan()) {
                let cause =
                    self.totals_failure.or(self.plan.doubt.filter(|_| self.groups.is_none()));
                return Some(cause.map_or(obstacle, str::to_owned));
            }
        }
        None
    }

    fn list(&mut self, view: &View, listing: Option<&mut Lines>) -> Result<()> {
        listing.map_or(Ok(()), |it| listing::write(&self.plan, &mut self.result.rows, view, it))
    }
}

/// A rewritten statement may meet a row that the query as written never reads, and fail on it.
fn may_be_the_rewrites<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(Stop::Failed(error)) if error.code == Code::BadSql)
}
