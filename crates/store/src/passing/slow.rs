//! Runs a slow write while others pass it.

use std::borrow::Cow;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant, SystemTime};

use meshrow_api::Statement;
use meshrow_core::rows::{TableId, Value};
use meshrow_values::clock;

use super::access::Columns;
use super::later::News;
use super::plan::{Part, plan};
use super::restrict::{can_be_restricted, restrict};
use super::splice::{Splice, join, key_hashes};
use super::{Inserted, Judge, Keys, Passing, Place};
use crate::layout::Layout;
use crate::queried::{Planner, Queries};
use crate::runner::Runner;
use crate::script::conflict;
use crate::{
    Caller, Error, Limits, Line, Local, Pin, Request, Result, SCHEMA_CHANGED, Schema, Script, Step,
    Workspace, timed_out,
};

/// Passers wait during the last round, which follows one that took less than this, or so many.
const QUICK_ROUND: Duration = Duration::from_millis(25);
const MAX_ROUNDS: usize = 4;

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

/// Takes a large outcome into a fork of the file, and keeps that up to date.
pub trait Forker {
    /// Gets the first run. If it takes that, its rows then say what they knew.
    fn begin(&mut self, _local: &mut Local) {}
    /// The effects on the rows with these keys are now those of `new`, which it may change alike.
    fn redo(&mut self, _local: &mut Local, _keys: &[(TableId, Vec<Value>)], _new: &mut Local) {}
    /// Does all that it can before the last round, during which some writes wait.
    fn approach(&mut self) {}
    /// The write is about to run again from its start.
    fn forget(&mut self) {}
}

/// It takes nothing.
impl Forker for () {}

/// A statement that is run again for the rows that passers change.
struct Redone {
    /// Its number among those that run.
    at: usize,
    statement: Statement,
    layout: Arc<Layout>,
    time: Option<SystemTime>,
}

/// What is known before the view is opened.
struct Announced {
    schema: Arc<Schema>,
    redone: Vec<Redone>,
    /// Present if any row may have to be done again.
    news: Option<News>,
    queries: Queries,
}

/// What the first run has left.
struct Outcome {
    local: Local,
    schema: Arc<Schema>,
    splice: Splice,
    news: Option<News>,
    /// How many statements ran before the first that has a result.
    confirmed: usize,
}

impl Outcome {
    fn splice(&mut self) -> Result<&mut Splice> {
        if !self.local.ends.is_empty() {
            self.splice.append(&self.local.rows, self.local.ends.drain(..).enumerate())?;
        }
        Ok(&mut self.splice)
    }
}

impl SlowWrite<'_> {
    /// Gives what [`Database::adopt_local`](crate::Database::adopt_local) needs. From then on only
    /// writes pass that leave it as it is.
    pub fn run(&self) -> Result<Local> {
        self.run_with(&mut ())
    }

    pub fn run_with(&self, forker: &mut dyn Forker) -> Result<Local> {
        let (mut is_first, mut may_query) = (true, !self.request.has_savepoints());
        loop {
            let mut announced = self.announce(is_first, may_query)?;
            let (workspace, queries) = ((self.open)()?, std::mem::take(&mut announced.queries));
            if **workspace.schema() != *announced.schema {
                continue;
            }
            let (_one_time, layouts) =
                (clock::stop(Some(SystemTime::now())), workspace.layouts().to_vec());
            match workspace.run_once_with(self.request, &self.limits, self.cancel, &queries) {
                Err(error) if queries.are_in_doubt(&error) => may_query = false,
                local => match self.go_on(local?, layouts, announced, forker)? {
                    Some(local) => return Ok(local),
                    None => is_first = false,
                },
            }
        }
    }

    /// Tells the writer what may pass. Unless this run `is_first`, nothing may that could spoil it.
    fn announce(&self, is_first: bool, may_query: bool) -> Result<Announced> {
        let mut workspace = Workspace::open(self.path)?;
        let (schema, mut parts) = (workspace.schema().clone(), None);
        workspace.attempt(&self.limits, self.cancel, |runner| {
            parts = self.parts(runner, &schema).ok();
            Ok(Vec::new())
        })?;
        let plan = Arc::new(plan(workspace.layouts(), parts.as_deref()));
        let (lines, mut redone) = (self.lines(), Vec::new());
        for (table, &at) in plan.values().flat_map(|it| it.redone.iter().map(move |at| (it, at))) {
            let statement = self.statement(&lines, at, &schema)?.into_owned();
            let time = lines.get(at).map(|(line, _)| line.pin.time());
            redone.push(Redone { at, statement, layout: table.layout.clone(), time });
        }
        let mut queries = Planner::new(schema.catalog());
        for (at, part) in parts.iter().flatten().enumerate().filter(|_| may_query) {
            queries.add(&self.statement(&lines, at, &schema)?.sql, &part.access);
        }
        let queries = queries.finish();
        let feed = self.passing.1.get().filter(|_| is_first && !redone.is_empty());
        let news = feed.map(|feed| News::new(feed.follow(), plan.clone()));
        self.passing.begin(Judge {
            plan,
            place: if self.may_come_early() { Place::Open } else { Place::Last },
            keeps_old: self.limits.before_bytes > 0,
            replaced: Some(Default::default()),
            to_redo: is_first.then(Keys::new),
            inserted: if is_first { Inserted::Unknown(Vec::new()) } else { Inserted::Any },
        });
        Ok(Announced { schema, redone, news, queries })
    }

    /// Whether it may count as earlier than writes that readers see before it.
    fn may_come_early(&self) -> bool {
        let Request::Script(script) = self.request else { return true };
        !script.is_serializable && script.steps.is_empty() && script.locks.is_empty()
    }

    /// A script's statements that run, and whether each has been rehearsed.
    fn lines(&self) -> Vec<(&Line, bool)> {
        let Request::Script(script) = self.request else { return Vec::new() };
        let rehearsed = Step::last_stage(&script.steps).iter().filter_map(|step| match step {
            Step::Line(line, _) => Some((&**line, true)),
            Step::Mark | Step::Undo | Step::Stage(_) => None,
        });
        rehearsed.chain(script.new.iter().map(|line| (&**line, false))).collect()
    }

    fn statement<'a>(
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
            Request::Script(it) => {
                (lines.len(), it.steps.iter().any(|it| matches!(it, Step::Mark)))
            }
        };
        let part = |at| {
            let (statement, line) = (self.statement(&lines, at, schema)?, lines.get(at));
            let is_plain = line.is_none_or(|(line, _)| line.input.is_none() && !line.copies);
            Ok(Part {
                access: runner.access(&statement.sql)?,
                may_be_redone: is_plain && !has_undone && can_be_restricted(&statement),
                is_confirmed: line.is_some_and(|(_, is_rehearsed)| *is_rehearsed),
            })
        };
        (0..count).map(part).collect()
    }

    /// Takes the first run. Gives nothing if it must start again.
    fn go_on(
        &self,
        mut local: Local,
        layouts: Vec<Arc<Layout>>,
        Announced { schema, redone, mut news, .. }: Announced,
        forker: &mut dyn Forker,
    ) -> Result<Option<Local>> {
        let keyed: Vec<_> = self.judge(|judge| {
            let keyed = judge.plan.values().filter(|table| table.read_by_key != Columns::NONE);
            keyed.map(|table| table.layout.clone()).collect()
        })?;
        if !keyed.is_empty() {
            let own: Arc<[_]> = key_hashes(&local.rows, &keyed)?.into();
            news.iter_mut().for_each(|news| news.own = own.clone());
            if !self.judge(|judge| judge.settle_inserted(own))? {
                return Ok(None);
            }
        }
        forker.begin(&mut local);
        let confirmed = local.ends.len() - local.results.len();
        let outcome = Outcome { local, schema, splice: Splice::new(layouts), news, confirmed };
        match self.follow_passers(outcome, &redone, forker) {
            Err(Error::Client(error)) if error.error == SCHEMA_CHANGED => {}
            Err(Error::Blocked) => {}
            local => return local.map(Some),
        }
        forker.forget();
        Ok(None)
    }

    fn follow_passers(
        &self,
        mut outcome: Outcome,
        redone: &[Redone],
        forker: &mut dyn Forker,
    ) -> Result<Local> {
        let (mut befores, mut was_quick) = (Vec::new(), false);
        for number in 1.. {
            // The first round is the longest, so it comes before the fork draws level.
            let mut keys = self.judge(|judge| match number {
                1 => judge.take_some_to_redo(),
                _ => judge.take_to_redo(was_quick || number > MAX_ROUNDS),
            })?;
            let started = Instant::now();
            if !keys.is_empty() {
                let Local { before, view, .. } =
                    self.redo(&mut outcome, redone, &mut keys, forker)?;
                if let Some((first, later)) = outcome.local.view.as_mut().zip(view) {
                    first.supersede(keys.into_keys().collect(), later);
                }
                befores.insert(0, before);
            } else if number > 1 {
                break;
            }
            if number == 1 {
                forker.approach();
            }
            was_quick = started.elapsed() < QUICK_ROUND;
        }
        let Outcome { mut local, splice, confirmed, .. } = outcome;
        let (has_redone, dir) = (!befores.is_empty(), Arc::from(self.path.with_file_name("")));
        let replaced = self.judge(|judge| judge.replaced.take())?.filter(|it| !it.is_empty());
        if has_redone || replaced.is_some() {
            // Of two old values for one cell, the first counts.
            let replaced = replaced.map(|it| it.encode(Arc::clone(&dir), self.limits.before_bytes));
            let parts = replaced.into_iter().chain(befores).chain([local.before.take()]);
            local.before =
                parts.collect::<Option<Vec<_>>>().and_then(|it| join(it.iter(), &dir).ok());
        }
        if !has_redone {
            return Ok(local);
        }
        for Redone { at, .. } in redone.iter().filter(|it| it.at >= confirmed) {
            local.results[at - confirmed].rows_affected = splice.tally(*at).0;
        }
        let (rows, row_count) = splice.finish(&dir)?;
        self.request.caller().check_size(row_count).map_err(Error::Client)?;
        self.limits.check(row_count, rows.len())?;
        Ok(Local { rows, row_count, ..local })
    }

    /// Replaces the effects on these rows by those that the latest commit gives.
    fn redo(
        &self,
        outcome: &mut Outcome,
        redone: &[Redone],
        keys: &mut Keys,
        forker: &mut dyn Forker,
    ) -> Result<Local> {
        let workspace = outcome.news.as_mut().ok_or(Error::Blocked)?.open(self.open, keys)?;
        let (mut numbers, mut new) = (Vec::new(), Vec::new());
        for Redone { at, statement, layout, time } in redone {
            let own = keys.values().filter(|(table, _)| *table == layout.id);
            for statement in restrict(statement, layout, &Vec::from_iter(own.map(|it| &it.1[..]))) {
                // A fresh seed, or these rows would get the random values of the first ones.
                let pin = Pin::at(time.unwrap_or_else(clock::now));
                let (made_for, caller) = (Some(outcome.schema.clone()), Caller::default());
                new.push(Arc::new(Line {
                    statement,
                    made_for,
                    caller,
                    pin,
                    input: None,
                    copies: false,
                }));
                numbers.push(*at);
            }
        }
        let (request, confirmed) =
            (Request::Script(Script { new, ..Script::default() }), outcome.confirmed);
        outcome.splice()?;
        let ran = workspace.run_once(&request, &self.limits, self.cancel);
        let mut local = ran.map_err(|mut error| {
            if let Error::Client(error) = &mut error {
                let number =
                    |line: usize| numbers[line].checked_sub(confirmed).unwrap_or(numbers[line]);
                error.statement = error.statement.map(number);
            }
            error
        })?;
        forker.redo(&mut outcome.local, &Vec::from_iter(keys.values().cloned()), &mut local);
        let splice = &mut outcome.splice;
        let told = |splice: &Splice| {
            Vec::from_iter(
                redone.iter().filter(|it| it.at < confirmed).map(|it| splice.tally(it.at)),
            )
        };
        let was_told = told(splice);
        splice.remove(keys)?;
        splice.append(&local.rows, numbers.iter().copied().zip(local.ends.drain(..)))?;
        if told(splice) == was_told {
            Ok(local)
        } else {
            Err(Error::Client(conflict()).in_statement(0))
        }
    }

    fn judge<T>(&self, look: impl FnOnce(&mut Judge) -> T) -> Result<T> {
        self.passing.with(look).ok_or_else(|| Error::Client(timed_out()))
    }
}
