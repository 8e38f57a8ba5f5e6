//! Runs a client's transaction in the sandbox, on the writer's connection or in a workspace.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use meshrow_core::ids::Micros;
use meshrow_core::rows::{EffectReader, ValueRef};
use meshrow_model::{ApiError, Code, Params, Statement, StatementResult};
use rusqlite::Connection;

use crate::error::conflict;
use crate::sql::capture::Capture;
use crate::sql::members::OWN_VIEW;
use crate::sql::sandbox::{Interrupt, Sandbox, Visit};
use crate::sql::script::{Touched, Witness};
use crate::sql::turn::{Rivals, Turn};
use crate::workspace::memo::Uses;
use crate::workspace::passing::{Access, replay};
use crate::workspace::queried::Queries;
use crate::{
    Caller, Collected, Error, Input, Limits, Line, Need, Result, Route, RowSink, Schema, Script,
    Seen, Statements, Step, Touch,
};

/// A client's transaction.
#[derive(Debug)]
pub enum Request {
    Statements(Statements),
    Script(Script),
}

impl Request {
    pub(crate) fn has_savepoints(&self) -> bool {
        let is_mark = |step: &Step| matches!(step, Step::Mark);
        matches!(self, Self::Script(it) if !it.undone.is_empty() || it.steps.iter().any(is_mark))
    }

    /// About how much memory it takes that its client does not hold anyway.
    pub fn size(&self) -> usize {
        match self {
            Self::Statements(statements) => statements.size(),
            Self::Script(script) => script.new.iter().map(|it| it.statement.size()).sum(),
        }
    }

    /// The text of each of its statements.
    pub fn sql(&self) -> Box<dyn Iterator<Item = &str> + '_> {
        match self {
            Self::Statements(statements) => {
                Box::new(statements.given().iter().map(|it| it.sql.as_str()))
            }
            Self::Script(script) => Box::new(script.lines().map(|it| it.statement.sql.as_str())),
        }
    }

    /// The records that its statements run for, as far as that is known.
    pub fn records(&self) -> usize {
        let Self::Script(script) = self else { return 0 };
        script.lines().filter_map(|it| it.input.as_ref()).map(|it| it.known_len()).sum()
    }

    /// Who sent it.
    pub fn caller(&self) -> &Caller {
        match self {
            Self::Statements(statements) => &statements.caller,
            Self::Script(script) => {
                script.lines().next().map_or(Caller::unlimited(), |it| &it.caller)
            }
        }
    }

    /// Its statements, as SQLite will get them.
    pub(crate) fn statements(&self) -> Box<dyn Iterator<Item = &Statement> + '_> {
        match self {
            Self::Statements(statements) => Box::new(statements.converted()),
            Self::Script(script) => Box::new(script.lines().map(|it| &it.statement)),
        }
    }

    /// Where it commits.
    pub fn route(&self, schema: &Schema) -> Result<Route, ApiError> {
        let routing = schema.routing();
        if !routing.has_any() {
            return Ok(Route::Local);
        }
        let locked = routing.touch_of(&[], self.locks(), None);
        let touch = self.statements().try_fold(locked, |most, it| match most {
            Touch::Writes => Ok(most),
            _ => routing.touch(it).map(|touch| touch.max(most)),
        })?;
        Ok(touch.route(Need::Any, true))
    }

    /// Fails if a result is not what its statement [expects](Statement::expecting).
    pub fn check(&self, results: &[StatementResult]) -> Result<()> {
        let Self::Statements(statements) = self else { return Ok(()) };
        results.iter().enumerate().try_for_each(|(at, it)| check(statements.given(), at, it))
    }

    /// See [`Script::paid`].
    pub fn paid(&self) -> &AtomicU64 {
        match self {
            Self::Statements(statements) => &statements.paid,
            Self::Script(script) => &script.paid,
        }
    }

    /// See [`Script::alone_since`].
    pub fn alone_since(&self) -> Option<Micros> {
        match self {
            Self::Statements(_) => None,
            Self::Script(script) => script.alone_since,
        }
    }

    /// See [`Script::locks`].
    pub fn locks(&self) -> &[String] {
        match self {
            Self::Statements(_) => &[],
            Self::Script(script) => &script.locks,
        }
    }

    /// The flag by which its client can stop it, if it has one.
    pub fn cancel(&self) -> Option<&Arc<AtomicBool>> {
        match self {
            Self::Statements(_) => None,
            Self::Script(script) => Some(&script.cancel),
        }
    }
}

pub struct Runner<'a> {
    visit: Visit<'a>,
    /// The one that the connection sees.
    schema: &'a Schema,
    capture: &'a Capture,
    result_bytes: usize,
    is_leader: bool,
    /// If present, it gets the count of row changes at the end of each of a request's statements.
    pub ends: Option<Vec<u64>>,
    /// They need `ends`.
    pub queries: Queries,
    /// Whether [memos](crate::Memo) hold: the connection saw one commit, and nothing else, before the first step.
    pub recalls: bool,
}

impl<'a> Runner<'a> {
    pub fn new(
        sandbox: &'a mut Sandbox,
        (conn, schema): (&'a Connection, &'a Schema),
        capture: &'a Capture,
        limits: &Limits,
        cancel: Option<&Arc<AtomicBool>>,
        progress: Option<Arc<AtomicU64>>,
        rivals: Option<Arc<dyn Rivals>>,
    ) -> Result<Self> {
        let interrupt = cancel.cloned().map(|cancel| {
            let cancelled = || ApiError::new(Code::Timeout, "the statement was cancelled");
            Box::new(move || {
                progress.iter().for_each(|polls| _ = polls.fetch_add(1, Relaxed));
                cancel.load(Relaxed).then(cancelled)
            }) as Interrupt
        });
        let mut visit = sandbox.enter(conn, Instant::now() + limits.run_time, interrupt)?;
        if let Some(length) = limits.turn {
            let capture = capture.clone();
            visit.take_turn(
                Turn::new(length, Box::new(move || capture.rows())).unless_alone(rivals),
            );
        }
        limits.work.into_iter().for_each(|work| visit.limit_work_aside(work));
        let result_bytes = limits.result_bytes;
        Ok(Self {
            visit,
            schema,
            capture,
            result_bytes,
            is_leader: limits.is_linearizable,
            ends: None,
            queries: Queries::default(),
            recalls: false,
        })
    }

    pub fn request(&mut self, request: &Request) -> Result<Vec<StatementResult>> {
        // Only the leader can tell whether such a lock has held.
        let is_unseen = |it: &&String| !self.is_leader && self.schema.routing().is_linearizable(it);
        if let Some(table) = request.locks().iter().find(is_unseen) {
            return Err(Error::Client(crate::only_the_leader_writes(table)));
        }
        self.capture.hold_to(request.caller());
        let results = match request {
            Request::Statements(statements) => {
                self.each_of(statements.given(), |runner, at, sink| {
                    let statement = statements.fit(at, runner.schema).map_err(Error::Client)?;
                    let queried = runner.run_as_query(&statement, None, sink);
                    queried
                        .unwrap_or_else(|| runner.run(&statement, sink))
                        .inspect(|_| runner.note_end())
                })
            }
            Request::Script(script) => {
                self.repeat(&script.steps)?;
                self.run_new(script)
            }
        }?;
        request.caller().charge(self.capture.rows(), request.paid()).map_err(Error::Client)?;
        Ok(results)
    }

    /// What a statement would read and write.
    pub fn access(&mut self, sql: &str) -> Result<Arc<Access>> {
        self.visit.access(self.schema.catalog(), sql)
    }

    fn note_end(&mut self) {
        self.ends.iter_mut().for_each(|ends| ends.push(self.capture.rows()));
    }

    /// Runs them as they are, with no values converted.
    pub fn statements(&mut self, statements: &[Statement]) -> Result<Vec<StatementResult>> {
        self.each_of(statements, |runner, at, sink| runner.run(&statements[at], sink))
    }

    pub fn line(&mut self, line: &Line) -> Result<(StatementResult, Seen)> {
        self.capture.hold_to(&line.caller);
        let (results, touched) = (self.capture)
            .watching(line, || self.each([line], |runner, line, sink| runner.run_line(line, sink)));
        let result = results?.pop().unwrap_or_default();
        let seen = Seen::of(&result).with(touched);
        Ok((result, seen))
    }

    /// Fails with [`Code::Conflict`] unless every statement of the last stage gives what it gave before.
    pub fn repeat(&mut self, steps: &[Step]) -> Result<()> {
        let (steps, mut marks) = (Step::last_stage(steps), 0_usize);
        for (index, step) in steps.iter().enumerate() {
            match step {
                Step::Line(line, seen) => {
                    let taken = self.recall(line, *seen, &steps[..=index]).and_then(|is_done| {
                        if is_done { Ok(()) } else { self.confirm(line, *seen, marks > 0) }
                    });
                    taken.map_err(|error| error.in_statement(index))?;
                }
                Step::Mark => self.mark(&mut marks)?,
                Step::Undo => self.undo(&mut marks)?,
                Step::Stage(_) => {}
            }
        }
        Ok(())
    }

    fn run_new(&mut self, script: &Script) -> Result<Vec<StatementResult>> {
        let mut marks = 0;
        self.each(script.new.iter().enumerate(), |runner, (at, line), sink| {
            for _ in script.undone.iter().filter(|it| it.start == at) {
                runner.mark(&mut marks)?;
            }
            let changed = runner.run_line(line, sink)?;
            for _ in script.undone.iter().filter(|it| it.end == at + 1) {
                runner.undo(&mut marks)?;
            }
            Ok(changed)
        })
    }

    /// Begins statements that will be rolled back. `marks` counts the open runs of those.
    fn mark(&mut self, marks: &mut usize) -> Result<()> {
        self.visit.step_out("SAVEPOINT mark")?;
        *marks += 1;
        self.capture.pause(true);
        Ok(())
    }

    fn undo(&mut self, marks: &mut usize) -> Result<()> {
        self.visit.step_out("ROLLBACK TO mark")?;
        self.visit.step_out("RELEASE mark")?;
        *marks = marks.saturating_sub(1);
        self.capture.pause(*marks > 0);
        Ok(())
    }

    /// Makes the effects of `line`, the last of these steps, without running it. Says whether it could.
    fn recall(&mut self, line: &Line, seen: Seen, steps: &[Step]) -> Result<bool> {
        if !self.recalls || !line.memo.is_kept() {
            return Ok(false);
        }
        let (schema, mut uses) = (self.schema, Vec::new());
        for step in steps {
            let Step::Line(line, _) = step else { continue };
            let fitted = schema.fit(&line.statement, line.made_for.as_deref(), &line.caller);
            let sql = &fitted.map_err(Error::Client)?.sql;
            let Ok(access) = self.access(sql) else { return Ok(false) };
            uses.push(Uses::of(&access));
        }
        let Some(outcome) = line.memo.recall(&uses) else { return Ok(false) };
        let mut effects = EffectReader::new(&outcome.effects);
        while let Some(effect) = effects.read()? {
            let statement = replay(effect, &self.capture.layout(effect.table));
            match self.run(&statement, &mut Witness::new(None)) {
                Ok(1) => {}
                Ok(_) => return Err(Error::Client(conflict())),
                Err(Error::Client(error)) => {
                    return Err(Error::Client(seen.on_rerun(error, Touched::default())));
                }
                Err(error) => return Err(error),
            }
        }
        if uses.last().is_some_and(|it| it.written.is_some()) {
            self.visit.set_changes(outcome.rows_affected);
        }
        self.note_end();
        Ok(true)
    }

    fn confirm(&mut self, line: &Line, seen: Seen, undone: bool) -> Result<()> {
        let mut witness = Witness::new(None);
        let (outcome, touched) = self.capture.watching(line, || self.run_line(line, &mut witness));
        match outcome {
            Ok(changed) if witness.finish(changed).with(touched) == seen => Ok(()),
            Err(Error::Client(error)) if Seen::of_failure(&error) == Some(seen) => {
                // Otherwise the tables and the captured effects would part ways here.
                let is_contained = undone && !self.visit.is_rolled_back();
                if is_contained { Ok(()) } else { Err(Error::Client(error)) }
            }
            // No write changes how a node sees its peers, so a mere look at that needs no check.
            Err(Error::Client(error)) if error.error.contains(OWN_VIEW) => {
                let uses_rows = self.access_of(line)?.tables().next().is_some();
                if uses_rows { Err(Error::Client(error)) } else { Ok(()) }
            }
            Err(Error::Client(error)) => Err(Error::Client(seen.on_rerun(error, touched))),
            Ok(_) => Err(Error::Client(conflict())),
            Err(error) => Err(error),
        }
    }

    fn access_of(&mut self, line: &Line) -> Result<Arc<Access>> {
        let fitted = self.schema.fit(&line.statement, line.made_for.as_deref(), &line.caller);
        self.access(&fitted.map_err(Error::Client)?.sql)
    }

    /// Stops at the first that misses its count, since later ones may fail because of that.
    fn each_of(
        &mut self,
        given: &[Statement],
        run: impl FnMut(&mut Self, usize, &mut dyn RowSink) -> Result<u64>,
    ) -> Result<Vec<StatementResult>> {
        let checked =
            |(at, result): (_, Result<_>)| result.and_then(|it| check(given, at, &it).map(|()| it));
        self.results(0..given.len(), run).enumerate().map(checked).collect()
    }

    fn each<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        run: impl FnMut(&mut Self, T, &mut dyn RowSink) -> Result<u64>,
    ) -> Result<Vec<StatementResult>> {
        self.results(items, run).collect()
    }

    /// Runs each item only when its result is asked for.
    fn results<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        mut run: impl FnMut(&mut Self, T, &mut dyn RowSink) -> Result<u64>,
    ) -> impl Iterator<Item = Result<StatementResult>> {
        let mut sink = Collected::with_limit(self.result_bytes);
        let result = move |(index, item)| {
            let started = Instant::now();
            let rows_affected = run(self, item, &mut sink).map_err(|it| it.in_statement(index))?;
            Ok(sink.take_result(rows_affected, started.elapsed()))
        };
        items.into_iter().enumerate().map(result)
    }

    fn run_line(&mut self, line: &Line, sink: &mut dyn RowSink) -> Result<u64> {
        let outcome = self.run_records(line, sink);
        self.note_end();
        outcome
    }

    fn run_records(&mut self, line: &Line, sink: &mut dyn RowSink) -> Result<u64> {
        let statement = self.schema.fit(&line.statement, line.made_for.as_deref(), &line.caller);
        let statement = statement.map_err(Error::Client)?;
        line.pin.during(|| {
            if let Some(outcome) = self.run_as_query(&statement, line.input.as_deref(), sink) {
                return outcome;
            }
            let Some(input) = &line.input else { return self.run(&statement, sink) };
            let (mut statement, mut changed) = (statement.into_owned(), 0);
            let shared = match &line.statement.params {
                Params::Positional(values) => &values[..],
                _ => &[],
            };
            for record in input.records() {
                let (place, mut values) = record.map_err(Error::Client)?;
                values.extend_from_slice(shared);
                statement.params = Params::Positional(values);
                changed += self.run(&statement, sink).map_err(|error| match error {
                    Error::Client(error) if error.code == Code::Constraint => {
                        Error::client(error.code, format!("{error}, in line {place}"))
                    }
                    Error::Client(error) if error.code == Code::BadSql => {
                        // A function's SQLSTATE must stay at the end.
                        let end = error.error.rfind(" (SQLSTATE ").unwrap_or(error.error.len());
                        let (message, state) = error.error.split_at(end);
                        Error::client(error.code, format!("{message}, in line {place}{state}"))
                    }
                    error => error,
                })?;
            }
            Ok(changed)
        })
    }

    /// Records the next statement's effects and changes nothing, if it has a query.
    fn run_as_query(
        &mut self,
        statement: &Statement,
        input: Option<&dyn Input>,
        sink: &mut dyn RowSink,
    ) -> Option<Result<u64>> {
        let (query, capture) = (self.queries.of(self.ends.as_ref()?.len())?, self.capture);
        let statement = Statement::with_params(query.sql.clone(), statement.params.clone());
        let take = |row: &[ValueRef]| capture.record(|recorder| query.record(row, recorder));
        Some(
            sink.columns(&[]).map_err(Error::Client).and_then(|()| {
                self.visit.scan(&statement, input, |it| query.only_echoes(it), take)
            }),
        )
    }

    fn run(&mut self, statement: &Statement, sink: &mut dyn RowSink) -> Result<u64> {
        let capture = self.capture;
        self.visit.guard(&statement.sql)?;
        let outcome = self.visit.run(statement, |facts| capture.start_statement(facts), sink);
        capture.end_statement(outcome.map_err(|error| capture.failure().unwrap_or(error))?)
    }
}

fn check(given: &[Statement], at: usize, result: &StatementResult) -> Result<()> {
    given[at].check(result).map_err(|error| Error::Client(error).in_statement(at))
}
