//! Reads and writes on the node, alone or as part of a [`Transaction`].

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use meshrow_api::{ApiError, Code, Params, Statement, StatementResult, Value};
use meshrow_node::{ReadOptions, Role};
use meshrow_store::{Line, Pin, Seen};
use tokio::time::Instant;

use super::lease::Lease;
use super::locks::Check;
use super::lookups::is_lookup;
use super::{Outcome, Session, Tag, doom};
use crate::error::Result;
use crate::prepared::Prepared;
use crate::rows::{Layout, RowWriter};
use crate::sql::Command;

/// An open read makes the write-ahead log grow, so a snapshot is let go after this long.
const SNAPSHOT_LIFE: Duration = Duration::from_secs(5);
/// A client may send its statements without waiting. After this many, others get the thread.
const STEPS_IN_A_ROW: usize = 8;

impl Session {
    /// The time that this session's statements take it to be.
    pub(super) fn time(&self) -> SystemTime {
        self.transaction.as_deref().map_or_else(meshrow_values::clock::time, |it| it.time)
    }

    /// The statement's last value, if it takes the time.
    pub(super) fn time_for(prepared: &Prepared, time: SystemTime) -> Result<Option<Value>> {
        if prepared.takes_time && !meshrow_values::clock::is_known(time) {
            return Err(meshrow_store::unknown_time().into());
        }
        Ok(prepared.takes_time.then(|| meshrow_values::timestamp_of(time)))
    }

    fn statement(
        prepared: &Prepared,
        mut values: Vec<Value>,
        time: SystemTime,
    ) -> Result<Statement> {
        values.extend(Self::time_for(prepared, time)?);
        Ok(Statement::with_params(prepared.sql.clone(), Params::Positional(values)))
    }

    pub(super) async fn read(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
    ) -> Result<Outcome> {
        self.await_rows(&[prepared], false).await?;
        let check = self.transaction.as_ref().and_then(|it| it.check_for(prepared));
        // After DDL it can claim nothing, and its reads are kept for `ROLLBACK TO` to judge.
        let has_ddl = self.transaction.as_ref().is_some_and(|it| it.schema().is_some());
        let is_lookup = check.is_some() && !has_ddl && is_lookup(prepared);
        if is_lookup {
            Box::pin(self.note_lookup()).await?;
        }
        if let Some(transaction) = &mut self.transaction {
            transaction.has_looked = true;
            let check = check.filter(|_| !is_lookup);
            if transaction.affects(prepared) {
                return Box::pin(self.read_own_changes(prepared, values, layout, check)).await;
            }
            if let Some(check) = check {
                let line = Arc::new(self.line(prepared, values)?);
                return Box::pin(self.read_and_remember(line, layout, check, false)).await;
            }
        }
        let (time, timeout) = (self.time(), self.settings.timeout);
        let options = ReadOptions {
            listed_from: None,
            caller: self.caller.clone(),
            after: Vec::new(),
            timeout,
            time: Some(time),
        };
        let writer = |spool| RowWriter::new(layout.clone(), spool);
        let query = self.server.node.query(
            Self::statement(prepared, values, time)?,
            Some(&prepared.made_for),
            &options,
            writer,
        );
        Ok(Outcome { rows: self.link.attend(pin!(query)).await?.finish()?, tag: Tag::Select })
    }

    async fn read_own_changes(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
        check: Option<Check>,
    ) -> Result<Outcome> {
        let line = Arc::new(self.line(prepared, values)?);
        let (result, seen) = match self.rehearse(Some(&line)).await? {
            Ok(outcome) => outcome,
            Err(error) => return self.fail_with(line, error),
        };
        if let Some(check) = check {
            self.begin().remember_read(line, seen, check)?;
        }
        self.outcome(prepared, &result, layout)
    }

    /// Reads committed rows, and keeps a hash of them. A serializable transaction's reads share a
    /// snapshot, and move to a newer one only if they all give the same there.
    async fn read_and_remember(
        &mut self,
        line: Arc<Line>,
        layout: Layout,
        check: Check,
        has_waited: bool,
    ) -> Result<Outcome> {
        let (began, same_layout) = (Instant::now(), layout.clone());
        let transaction = self.begin();
        let shares = transaction.isolation.is_serializable();
        let (kept, ends) = transaction.moment.take().and_then(Lease::take).unzip();
        let earlier = (shares && kept.is_none()).then(|| transaction.steps.clone());
        let read =
            self.server.node.read_aside(self.settings.timeout, move |readers, deadline, cancel| {
                let mut moment = kept.map_or_else(|| readers.moment(), Ok)?;
                let mut writer = RowWriter::new(layout, readers.spool());
                moment.confirm(&earlier.unwrap_or_default(), deadline, &cancel)?;
                let (seen, writer) = match moment.query(&line, deadline, &cancel, Some(&mut writer))
                {
                    Ok(seen) => (Ok(seen), Ok(writer)),
                    // The rows may only have been unfit to send, which the commit would not find.
                    Err(error) if Seen::of_failure(&error).is_some() => {
                        (moment.query(&line, deadline, &cancel, None), Err(error))
                    }
                    Err(error) => return Err(error),
                };
                Ok((moment, line, seen, writer))
            });
        let (moment, line, seen, writer) = self.link.attend(read).await?;
        let seen = match seen {
            Ok(seen) => seen,
            Err(error) => {
                drop((moment, writer));
                if !has_waited && self.await_index(&error, began).await? {
                    return Box::pin(self.read_and_remember(line, same_layout, check, true)).await;
                }
                return self.fail_with(line, error);
            }
        };
        self.begin().remember_read(line, seen, check)?;
        if shares {
            let ends = ends.unwrap_or_else(|| Instant::now() + SNAPSHOT_LIFE);
            self.begin().moment = Some(Lease::new(moment, ends));
        }
        Ok(Outcome { rows: writer?.finish()?, tag: Tag::Select })
    }

    /// See [`meshrow_node::Node::await_index`].
    async fn await_index(&mut self, error: &ApiError, began: Instant) -> Result<bool> {
        let wait = self.server.node.await_index(error, began.into_std(), self.settings.timeout);
        Box::pin(self.link.attend(wait)).await
    }

    /// The client may go on from a savepoint with what a failure has told it about the rows.
    fn fail_with<T>(&mut self, line: Arc<Line>, error: ApiError) -> Result<T> {
        if let Some(seen) = Seen::of_failure(&error) {
            self.begin().remember_failure(line, seen)?;
        }
        Err(error.into())
    }

    pub(super) async fn write(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
        last: bool,
    ) -> Result<Outcome> {
        self.check_may(Role::Write)?;
        let line = Arc::new(self.line(prepared, values)?);
        // Rows in a promised type may turn out not to fit it, and that must come before the commit.
        let may_not_fit =
            (layout.announced || layout.formats.contains(&1)) && !prepared.fields.is_empty();
        if may_not_fit && self.commits(last) {
            return Box::pin(self.commit_if_it_fits(prepared, line, layout)).await;
        }
        let result = self.write_line(prepared, line, last).await?;
        self.outcome(prepared, &result, layout)
    }

    /// Whether the transaction ends with a statement that is `last` before the client waits.
    pub(super) fn commits(&self, last: bool) -> bool {
        last && !self.transaction.as_deref().is_some_and(|it| it.explicit)
    }

    /// Commits a write, or adds it to the open transaction.
    pub(super) async fn write_line(
        &mut self,
        prepared: &Prepared,
        line: Arc<Line>,
        last: bool,
    ) -> Result<StatementResult> {
        if self.commits(last) {
            self.await_rows(&[prepared], true).await?;
            return Ok(self.commit(vec![line]).await?.pop().unwrap_or_default());
        }
        self.await_rows(&[prepared], false).await?;
        let before = self.server.node.committed_time();
        match Box::pin(self.rehearse(Some(&line))).await? {
            Ok((result, seen)) => {
                self.begin().locks.on_write(prepared, result.rows_affected, before);
                self.begin().note_write(prepared);
                if !prepared.fields.is_empty() && !self.commit_follows {
                    self.begin().note_read(prepared);
                }
                self.begin().remember(line, seen).map(|()| result)
            }
            Err(error) if prepared.rolls_back => Err(error.into()),
            Err(error) => self.fail_with(line, error),
        }
    }

    async fn commit_if_it_fits(
        &mut self,
        prepared: &Prepared,
        line: Arc<Line>,
        layout: Layout,
    ) -> Result<Outcome> {
        self.await_rows(&[prepared], false).await?;
        let (trial, _) = self.rehearse(Some(&line)).await??;
        self.outcome(prepared, &trial, layout.clone())?;
        let result = self.commit(vec![line]).await?.pop().unwrap_or_default();
        self.outcome(prepared, &result, layout)
    }

    /// Runs `line` where only this transaction's changes are added to what is committed. The inner
    /// result is the line's own.
    pub(super) async fn rehearse(
        &mut self,
        line: Option<&Arc<Line>>,
    ) -> Result<Result<(StatementResult, Seen), ApiError>> {
        let began = Instant::now();
        match self.rehearse_once(line).await? {
            Err(error)
                if error.error.starts_with("no such index") && self.begin().use_own_indexes() =>
            {
                self.rehearse_once(line).await
            }
            Err(error) if self.await_index(&error, began).await? => self.rehearse_once(line).await,
            outcome => Ok(outcome),
        }
    }

    async fn rehearse_once(
        &mut self,
        line: Option<&Arc<Line>>,
    ) -> Result<Result<(StatementResult, Seen), ApiError>> {
        let (rehearsals, line) = (self.server.node.rehearsals()?, line.cloned());
        let (readers, transaction) = (self.server.node.readers()?, self.begin());
        let (steps, change) = (transaction.steps.clone(), transaction.change());
        let follows = !transaction.isolation.is_serializable();
        let kept = transaction.rehearsal.take().and_then(Lease::take);
        if !follows {
            transaction.keys.forget();
        }
        if let Some(line) = line.as_ref().filter(|_| kept.is_none() && change.is_none())
            && let Some(outcome) =
                rehearsals.try_by_key(&readers, (&steps, &mut transaction.keys), line)
        {
            if (steps.len() + 1).is_multiple_of(STEPS_IN_A_ROW) {
                tokio::task::yield_now().await;
            }
            return Ok(Ok(outcome));
        }
        let watched = transaction.has_writes() && change.is_none();
        let progress = Arc::<AtomicU64>::default();
        let doomed =
            doom::conflict(&self.server.node, rehearsals.clone(), steps.clone(), progress.clone());
        let run = self.server.node.read_aside(self.settings.timeout, move |_, deadline, cancel| {
            let kept = match kept {
                Some((rehearsal, ends)) if follows => rehearsal.follow()?.map(|it| (it, ends)),
                kept => kept,
            };
            let (mut rehearsal, ends) = match kept {
                Some(kept) => kept,
                None => {
                    let rehearsal =
                        rehearsals.begin(change.as_deref(), &steps, deadline, &cancel)?;
                    // This is a later moment, and a serializable transaction must not notice.
                    if !follows {
                        rehearsals.confirm_earlier_stages(&steps, deadline, &cancel)?;
                    }
                    // However long the transaction grows, beginning again is a small part of it.
                    let ends = Instant::now() + SNAPSHOT_LIFE + 2 * rehearsal.cost();
                    (rehearsal, ends)
                }
            };
            rehearsal.report_to(progress);
            let result = line.map(|line| rehearsal.run(&line, deadline, &cancel));
            let result = result.transpose().map(Option::unwrap_or_default).map_err(ApiError::from);
            let is_sound = result.as_ref().err().is_none_or(|it| it.code == Code::Constraint);
            let keeps = is_sound && rehearsal.reserve(steps.len());
            Ok((result, keeps.then_some((rehearsal, ends))))
        });
        let run = async {
            tokio::select! {
                biased;
                outcome = run => outcome,
                conflict = doomed, if watched => Err(conflict),
            }
        };
        let (result, kept) = self.link.attend(run).await?;
        if result.as_ref().is_ok_and(|it| it.0.rows_affected > 0) {
            self.begin().keys.forget();
        }
        self.begin().rehearsal = kept.map(|(rehearsal, ends)| Lease::new(rehearsal, ends));
        Ok(result)
    }

    pub(super) fn line(&self, prepared: &Prepared, values: Vec<Value>) -> Result<Line> {
        let time = self.time();
        Ok(Line {
            statement: Self::statement(prepared, values, time)?,
            made_for: Some(prepared.made_for.clone()),
            caller: self.caller.clone(),
            pin: Pin::at(time),
            input: None,
            copies: prepared.copies && !self.commit_follows,
            memo: Default::default(),
        })
    }

    pub(super) fn outcome(
        &self,
        prepared: &Prepared,
        result: &StatementResult,
        layout: Layout,
    ) -> Result<Outcome> {
        // A write that has no results may still have a column that checks its rows.
        let rows = match result.rows.as_ref().filter(|_| !prepared.fields.is_empty()) {
            Some(rows) => {
                RowWriter::new(layout, self.server.node.spool()).write_all(&result.columns, rows)?
            }
            None => Default::default(),
        };
        let tag = match prepared.command {
            Command::Write(verb) => Tag::Text(format!("{verb} {}", result.rows_affected)),
            _ => Tag::Select,
        };
        Ok(Outcome { rows, tag })
    }
}
