//! Runs a slow write while others pass it.

use std::borrow::Cow;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use meshrow_core::rows::{TableId, Value};
use meshrow_model::Statement;
use meshrow_values::clock;

use super::Passing;
use super::access::Columns;
use super::judge::{Judge, Premises};
use super::plan::{Part, Plan, plan};
use super::quick::{Quick, try_out};
use super::restrict::can_be_restricted;
use super::rounds::Rounds;
use super::scope::{Own, Scope};
use super::splice::{Splice, key_hashes_of};
use crate::rows::layout::Layout;
use crate::sql::runner::Runner;
use crate::workspace::queried::{Planner, Queries};
use crate::workspace::sorted::Statements;
use crate::{Error, Limits, Line, Local, Request, Result, SCHEMA_CHANGED, Schema, Step, Workspace};

/// After it has started again this often, nothing passes that could make it do so once more.
const MAX_SETBACKS: u32 = 2;

/// A client's transaction that is to run in workspaces.
pub struct SlowWrite<'a> {
    pub request: &'a Request,
    /// They hold for each run.
    pub limits: Limits,
    pub cancel: &'a Arc<AtomicBool>,
    /// The writer must [heed](crate::Database::heed) it already.
    pub passing: &'a Passing,
    pub path: &'a Path,
    /// Gives a workspace that the writer has [shown](crate::Database::show) the latest commit. It is
    /// called just before each run.
    pub open: &'a dyn Fn() -> Result<Workspace>,
}

/// Takes a large outcome into a shadow of the file, and keeps that up to date.
pub trait ShadowMaker {
    /// Gets the first run. If it takes that, its rows then say what they knew. It is told whether the run is known
    /// to change many rows twice.
    fn begin(&mut self, _local: &mut Local, _repeats_keys: bool) {}
    /// The effects on the rows with these keys are now those of `new`, which it may change alike.
    fn redo(&mut self, _local: &mut Local, _keys: &[(TableId, Vec<Value>)], _new: &mut Local) {}
    /// Does all that it can before the last round, during which some writes wait.
    fn approach(&mut self) {}
    /// The write is about to run again from its start.
    fn forget(&mut self) {}
}

/// It takes nothing.
impl ShadowMaker for () {}

/// What its earlier runs have taught.
#[derive(Default)]
struct Lessons {
    setbacks: u32,
    /// The keys that the last wrote.
    own: Arc<[u64]>,
    /// A round has failed or taken too long, or peers' writes have kept it from moving to a later view.
    cannot_redo: bool,
    cannot_query: bool,
}

/// What is known before the view is opened.
struct Announced {
    schema: Arc<Schema>,
    plan: Arc<Plan>,
    quick: Option<Quick>,
    /// Anything may have to be done again.
    has_rounds: bool,
    queries: Queries,
}

impl SlowWrite<'_> {
    /// Gives what [`Database::adopt_local`](crate::Database::adopt_local) needs. From then on only
    /// writes pass that leave it as it is.
    pub fn run(&self) -> Result<Local> {
        self.run_with(&mut ())
    }

    pub fn run_with(&self, shadows: &mut dyn ShadowMaker) -> Result<Local> {
        let mut lessons =
            Lessons { cannot_query: self.request.has_savepoints(), ..Lessons::default() };
        loop {
            let mut announced = self.announce(&lessons)?;
            let (workspace, queries) = ((self.open)()?, std::mem::take(&mut announced.queries));
            if **workspace.schema() != *announced.schema {
                continue;
            }
            let (_one_time, layouts) =
                (clock::stop(Some(clock::time())), workspace.layouts().to_vec());
            // A round replaces effects by the statements that made them.
            let statements =
                if announced.has_rounds { Statements::Apart } else { Statements::Mingled };
            let (request, limits, began) = (self.request, &self.limits, Instant::now());
            match workspace.run_once_with(request, limits, self.cancel, &queries, statements) {
                Err(error) if queries.are_in_doubt(&error) => lessons.cannot_query = true,
                local => {
                    let first = (local?, began.elapsed());
                    match self.go_on(first, layouts, announced, shadows, &mut lessons) {
                        Ok(Some(local)) => return Ok(local),
                        Ok(None) => {}
                        Err(Error::Client(error)) if error.error == SCHEMA_CHANGED => {}
                        Err(Error::Blocked) => lessons.cannot_redo = true,
                        Err(error) => return Err(error),
                    }
                    shadows.forget();
                    lessons.setbacks += 1;
                }
            }
        }
    }

    /// Tells the writer what may pass.
    fn announce(&self, lessons: &Lessons) -> Result<Announced> {
        let mut workspace = Workspace::open(self.path)?;
        let (schema, mut parts) = (workspace.schema().clone(), None);
        workspace.attempt(&self.limits, self.cancel, |runner| {
            parts = self.parts(runner, &schema).ok();
            Ok(Vec::new())
        })?;
        let (lines, is_last_try) = (self.lines(), lessons.setbacks >= MAX_SETBACKS);
        let redoes = self.passing.is_heeded() && !is_last_try && !lessons.cannot_redo;
        let own = if is_last_try { Own::Any } else { Own::Guessed(lessons.own.clone()) };
        let whole = Arc::new(plan(workspace.layouts(), parts.as_deref()));
        let is_known = |parts: &Vec<Part>| parts.iter().all(|it| !it.access.reads_unreplicated);
        let premises = Premises {
            catalog: schema.catalog().clone(),
            tables: parts.as_ref().is_some_and(is_known).then(|| whole.keys().copied().collect()),
            redoes,
            may_start_again: !is_last_try,
            keeps_old: self.limits.before_bytes > 0,
        };
        let (mut parts, mut queries) = (parts.unwrap_or_default(), Planner::new(schema.catalog()));
        for (at, part) in parts.iter().enumerate().filter(|_| !lessons.cannot_query) {
            match lines.get(at) {
                Some((line, _)) if line.memo.is_kept() => queries.skip(&part.access),
                _ => queries.add(&self.statement(&lines, at, &schema)?.sql, &part.access),
            }
        }
        let quick = Quick::find(if redoes { &parts } else { &[] }, |at| {
            let statement = self.statement(&lines, at, &schema)?;
            try_out(&mut workspace, &statement, &self.limits, self.cancel)
        })?;

        let scope = Scope { plan: whole.clone(), own: own.clone(), quick_tables: Arc::default() };
        let narrower = quick.as_ref().map(|quick| {
            (0..parts.len()).filter(|at| quick.has(*at)).for_each(|at| parts[at] = Part::default());
            let plan = Arc::new(plan(workspace.layouts(), Some(&parts)));
            Scope { plan, own, quick_tables: quick.tables[..].into() }
        });
        let has_rounds =
            quick.is_some() || redoes && whole.values().any(|it| !it.redone.is_empty());
        self.passing.await_tables(&whole);
        self.passing.begin(Judge::new(scope, narrower, premises));
        Ok(Announced { queries: queries.finish(), schema, plan: whole, quick, has_rounds })
    }

    /// A script's statements that run, and whether each has been rehearsed.
    pub(super) fn lines(&self) -> Vec<(&Line, bool)> {
        let Request::Script(script) = self.request else { return Vec::new() };
        let rehearsed = Step::last_stage(&script.steps).iter().filter_map(|step| match step {
            Step::Line(line, _) => Some((&**line, true)),
            Step::Mark | Step::Undo | Step::Stage(_) => None,
        });
        rehearsed.chain(script.new.iter().map(|line| (&**line, false))).collect()
    }

    pub(super) fn statement<'a>(
        &'a self,
        lines: &[(&'a Line, bool)],
        at: usize,
        schema: &Schema,
    ) -> Result<Cow<'a, Statement>> {
        let fitted = match self.request {
            Request::Statements(statements) => statements.fit(at, schema),
            Request::Script(_) => {
                let (line, _) = lines[at];
                schema.fit(&line.statement, line.made_for.as_deref(), &line.caller)
            }
        };
        fitted.map_err(Error::Client)
    }

    fn parts(&self, runner: &mut Runner, schema: &Schema) -> Result<Vec<Part>> {
        let lines = self.lines();
        let (count, has_undone) = match self.request {
            Request::Statements(statements) => (statements.given().len(), false),
            Request::Script(_) => (lines.len(), self.request.has_savepoints()),
        };
        let part = |at| {
            let (statement, line) = (self.statement(&lines, at, schema)?, lines.get(at));
            let is_confirmed = line.is_some_and(|(_, is_rehearsed)| *is_rehearsed);
            let is_plain = line.is_none_or(|(line, _)| line.input.is_none())
                && !has_undone
                && can_be_restricted(&statement);
            Ok(Part {
                access: runner.access(&statement.sql)?,
                may_be_redone: is_plain && line.is_none_or(|(line, _)| !line.copies),
                may_run_again: is_plain && !is_confirmed,
                is_confirmed,
                may_be_undone: has_undone,
            })
        };
        (0..count).map(part).collect()
    }

    /// Takes the first run, with the time that it took. Gives nothing if it must start again.
    fn go_on(
        &self,
        (mut local, took): (Local, Duration),
        layouts: Vec<Arc<Layout>>,
        Announced { schema, plan, quick, .. }: Announced,
        shadows: &mut dyn ShadowMaker,
        lessons: &mut Lessons,
    ) -> Result<Option<Local>> {
        let keyed =
            plan.values().filter(|it| it.read_by_key != Columns::NONE).map(|it| it.layout.clone());
        let (keyed, Local { rows, ends, .. }) = (Vec::from_iter(keyed), &local);
        let effects_of = |at: usize| ends[at] - at.checked_sub(1).map_or(0, |it| ends[it]);
        let without = |quick: &Quick| {
            key_hashes_of(rows, &keyed, |it| !quick.has(ends.partition_point(|end| *end <= it)))
        };
        let narrow =
            quick.as_ref().filter(|it| it.is_short(effects_of)).map(without).transpose()?;
        lessons.own = key_hashes_of(rows, &keyed, |_| true)?.into();
        if !self.judge(|judge| judge.settle(lessons.own.clone(), narrow.map(Arc::from)))? {
            return Ok(None);
        }
        let repeats = lessons.own.windows(2).filter(|it| it[0] == it[1]).count();
        shadows.begin(&mut local, repeats > lessons.own.len() / 16);
        let confirmed = self.lines().iter().filter(|(_, is_rehearsed)| *is_rehearsed).count();
        let splice = Splice::new(layouts);
        Rounds { write: self, shadows, local, took, confirmed, schema, splice, quick }
            .run()
            .map(Some)
    }

    pub(super) fn judge<T>(&self, look: impl FnOnce(&mut Judge) -> T) -> Result<T> {
        self.passing.with(look)
    }
}
