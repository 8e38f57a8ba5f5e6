//! After its first run, a slow write repeatedly redoes the parts that passers have changed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use meshrow_core::rows::{Effect, EffectReader};
use meshrow_model::{Code, Statement};
use meshrow_values::clock;

use super::Keys;
use super::judge::Judge;
use super::quick::Quick;
use super::restrict::{replay, restrict};
use super::scope::{Needs, Scope};
use super::slow::{ShadowMaker, SlowWrite};
use super::splice::{Splice, join};
use crate::error::conflict;
use crate::workspace::queried::Queries;
use crate::workspace::sorted::Statements;
use crate::{
    Caller, Error, Limits, Line, Local, Pin, Request, Result, SCHEMA_CHANGED, Schema, Script,
    Workspace,
};

/// Passers wait during the last round, which follows one that took less than this, or so many.
const QUICK_ROUND: Duration = Duration::from_millis(25);
const MAX_ROUNDS: usize = 4;
/// A round may take as long as the first run did, and at least this long. Then a new run is cheaper.
const LEAST_ROUND_TIME: Duration = Duration::from_secs(2);

pub(super) struct Rounds<'a> {
    pub write: &'a SlowWrite<'a>,
    pub shadows: &'a mut dyn ShadowMaker,
    /// What the first run has left.
    pub local: Local,
    /// How long that took.
    pub took: Duration,
    /// How many statements ran before the first that has a result.
    pub confirmed: usize,
    pub schema: Arc<Schema>,
    /// It gets the effects only once a round needs that.
    pub splice: Splice,
    pub quick: Option<Quick>,
}

/// The statements of one round, each with the number of the slow write's own that it stands for.
#[derive(Default)]
struct Round {
    numbers: Vec<usize>,
    lines: Vec<Arc<Line>>,
}

impl Rounds<'_> {
    /// It fails with [`Error::Blocked`] if rounds are not enough.
    pub fn run(mut self) -> Result<Local> {
        let (write, mut befores, mut was_quick) = (self.write, Vec::new(), false);
        for number in 1.. {
            // The first round is the longest, so it comes before the shadow draws level.
            let due = write.judge(|judge| match number {
                1 => judge.take_some_due(),
                _ => judge.take_due(was_quick || number > MAX_ROUNDS),
            })?;
            let started = Instant::now();
            if !due.is_empty() {
                let mut keys = due.rows;
                let Local { before, view, .. } = self.redo(&mut keys)?;
                if let Some((first, later)) = self.local.view.as_mut().zip(view) {
                    first.supersede(keys.into_keys().collect(), later);
                }
                befores.insert(0, before);
            } else if number > 1 {
                break;
            }
            if number == 1 {
                self.shadows.approach();
            }
            was_quick = started.elapsed() < QUICK_ROUND;
        }
        let Self { mut local, splice, quick, .. } = self;
        let (has_redone, dir) = (!befores.is_empty(), Arc::from(write.path.with_file_name("")));
        let (mut replaced, is_narrowed) = write.judge(|it| (it.replaced.take(), it.scope().1))?;
        if let Some((replaced, quick)) = replaced.as_mut().zip(quick.filter(|_| is_narrowed)) {
            // The last round has found the old values of these itself.
            quick.written.iter().for_each(|table| replaced.forget(*table));
        }
        let replaced = replaced.filter(|it| !it.is_empty());
        if has_redone || replaced.is_some() {
            // Of two old values for one cell, the first counts.
            let replaced =
                replaced.map(|it| it.encode(Arc::clone(&dir), write.limits.before_bytes));
            let parts = replaced.into_iter().chain(befores).chain([local.before.take()]);
            local.before =
                parts.collect::<Option<Vec<_>>>().and_then(|it| join(it.iter(), &dir).ok());
        }
        if !has_redone {
            return Ok(local);
        }
        // The rounds may have changed the counts.
        write.request.check(&local.results)?;
        let (rows, row_count) = splice.finish(&dir)?;
        write.request.caller().check_size(row_count).map_err(Error::Client)?;
        write.limits.check(row_count, rows.len())?;
        Ok(Local { rows, row_count, ..local })
    }

    /// A view of the latest commit, with the scope by which it has added peers' rows to `keys`, and whether
    /// that is the narrow one.
    fn open(&mut self, keys: &mut Keys) -> Result<(Workspace, Scope, bool)> {
        let write = self.write;
        let held = write.judge(Judge::take_news)?;
        let workspace = (write.open)()?;
        // The view may hold some of these too. Any that a passer has taken meanwhile are due in a further round.
        let unsure = write.judge(|judge| judge.news())?;
        loop {
            let (scope, is_narrowed) = write.judge(|judge| judge.scope())?;
            let narrows = |judge: &mut Judge| judge.narrow() || judge.scope().1;
            let mut needs = Needs::default();
            if scope.weigh_news(&held, &mut needs)? && scope.weigh_news(&unsure, &mut needs)? {
                keys.append(&mut needs.due.rows);
                return Ok((workspace, scope, is_narrowed));
            }
            if is_narrowed || !write.judge(narrows)? {
                return Err(Error::Blocked);
            }
        }
    }

    /// Replaces the effects on these rows, and any of the quick statements, by those that the latest commit gives.
    /// It adds to `keys` all rows whose effects it replaces.
    fn redo(&mut self, keys: &mut Keys) -> Result<Local> {
        if !self.local.ends.is_empty() {
            self.splice.append(&self.local.rows, self.local.ends.drain(..).enumerate())?;
        }
        let (workspace, scope, is_narrowed) = self.open(keys)?;
        // The quick statements' effects, and those that are replayed for them, must fit the first run's tables.
        let [first, later] = [&self.schema, workspace.schema()].map(|it| it.catalog());
        let mut used = self.quick.iter().filter(|_| is_narrowed).flat_map(|it| &it.tables);
        if used.any(|id| first.table_by_id(*id) != later.table_by_id(*id)) {
            return Err(Error::client(Code::Conflict, SCHEMA_CHANGED));
        }
        let Round { numbers, lines } = self.plan(&scope, is_narrowed, keys)?;
        let (write, splice, confirmed) = (self.write, &mut self.splice, self.confirmed);
        let request = Request::Script(Script { new: lines, ..Script::default() });
        // It must end well before the deadline, which would end the whole write.
        let run_time = self.took.max(LEAST_ROUND_TIME).min(write.limits.run_time / 2);
        let (limits, queries) = (&Limits { run_time, ..write.limits }, &Queries::default());
        let ran =
            workspace.run_once_with(&request, limits, write.cancel, queries, Statements::Apart);
        // These are not the statements that the client wrote. Only a run of those can tell whether they fail.
        let mut new = ran.map_err(|error| match error {
            Error::Client(error) if error.error != SCHEMA_CHANGED => Error::Blocked,
            error => error,
        })?;
        let mut effects = EffectReader::new(if is_narrowed { &new.rows } else { &[] });
        while let Some(effect) = effects.read()? {
            add(keys, splice, effect);
        }
        self.shadows.redo(&mut self.local, &Vec::from_iter(keys.values().cloned()), &mut new);
        let mut touched = numbers.clone();
        touched.dedup();
        let (told, untold) = touched.split_at(touched.partition_point(|at| *at < confirmed));
        let tallies = |splice: &Splice| Vec::from_iter(told.iter().map(|at| splice.tally(*at)));
        let was_told = tallies(splice);
        splice.remove(keys)?;
        splice.append(&new.rows, numbers.iter().copied().zip(new.ends.drain(..)))?;
        if tallies(splice) != was_told {
            return Err(Error::Client(conflict()).in_statement(0));
        }
        let (quick, results) =
            (self.quick.as_ref().filter(|_| is_narrowed), &mut self.local.results);
        for at in untold.iter().filter(|at| scope.plan.values().any(|it| it.redone.contains(at))) {
            results[at - confirmed].rows_affected = splice.tally(*at).0;
        }
        for (at, result) in numbers.into_iter().zip(new.results.drain(..)) {
            if quick.is_some_and(|it| it.has(at)) {
                results[at - confirmed] = result;
            }
        }
        Ok(new)
    }

    fn plan(&mut self, scope: &Scope, is_narrowed: bool, keys: &mut Keys) -> Result<Round> {
        let Self { write, schema, splice, .. } = self;
        let (quick, given) = (self.quick.as_ref().filter(|_| is_narrowed), write.lines());
        if quick.is_some_and(|it| !it.is_short(|at| splice.tally(at).0)) {
            return Err(Error::Blocked);
        }
        let redone = scope.plan.values().flat_map(|it| it.redone.iter().copied());
        let mut numbers = Vec::from_iter(redone.chain(quick.iter().flat_map(|it| it.repeated())));
        numbers.sort_unstable();
        numbers.dedup();
        let (mut round, mut repeated) = (Round::default(), Keys::new());
        for at in numbers {
            let pin = given.get(at).map(|(line, _)| line.pin);
            // A fresh seed, or these rows would get the random values of the first ones.
            let fresh = || Pin::at(pin.map_or_else(clock::now, |it| it.time()));
            let mut push = |statement: Statement, pin| {
                let (made_for, caller) = (Some(schema.clone()), Caller::default());
                let (input, copies, memo) = Default::default();
                let line = Line { statement, made_for, caller, pin, input, copies, memo };
                round.lines.push(Arc::new(line));
                round.numbers.push(at);
            };
            if let Some(table) = scope.plan.values().find(|it| it.redone.contains(&at)) {
                let own = keys.values().filter(|(id, _)| *id == table.layout.id);
                let (statement, own) =
                    (write.statement(&given, at, schema)?, Vec::from_iter(own.map(|it| &it.1[..])));
                restrict(&statement, &table.layout, &own)
                    .into_iter()
                    .for_each(|it| push(it, fresh()));
            }
            let Some(quick) = quick.filter(|it| it.has(at) || it.replayed.contains(&at)) else {
                continue;
            };
            if quick.has(at) {
                push(write.statement(&given, at, schema)?.into_owned(), pin.unwrap_or_else(fresh));
            }
            for effect in splice.effects(at)? {
                if !quick.has(at) && !keys.contains_key(splice.key_of(&effect)) {
                    push(replay(&effect, splice.layout(effect.table)), fresh());
                }
                add(&mut repeated, splice, &effect);
            }
        }
        keys.append(&mut repeated);
        Ok(round)
    }
}

fn add(keys: &mut Keys, splice: &mut Splice, effect: &Effect) {
    keys.insert(splice.key_of(effect).to_vec(), (effect.table, effect.key.clone()));
}
