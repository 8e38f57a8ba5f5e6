//! Reads, writes and DDL on the node, alone or as part of a [`Transaction`].

use std::sync::Arc;
use std::time::SystemTime;

use meshrow_api::{Params, Statement, StatementResult, Value};
use meshrow_node::{ReadOptions, Role, WriteOptions};
use meshrow_store::{Ending, Line, Pin, Script, Seen};
use parking_lot::Mutex;
use pgwire::messages::startup::ParameterStatus;

use super::transaction::Transaction;
use super::{Outcome, Session, Tag};
use crate::error::{Error, Result, fail, state};
use crate::prepared::Prepared;
use crate::rows::{Layout, RowWriter};
use crate::settings::{Isolation, Settings, TOKEN};
use crate::sql::Command;

/// What a rehearsal showed of its last statement, and the rows that the whole of it changed.
type Rehearsed = (StatementResult, Option<Vec<u64>>);

fn statement(prepared: &Prepared, values: Vec<Value>) -> Statement {
    Statement { sql: prepared.sql.clone(), params: Params::Positional(values) }
}

impl Session {
    pub(super) async fn read(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
        locking: bool,
    ) -> Result<Outcome> {
        if let Some(transaction) = &self.transaction {
            let must_hold = transaction.must_hold(prepared, locking);
            if transaction.affects(prepared) {
                return Box::pin(self.read_own_changes(prepared, values, layout, must_hold)).await;
            }
            if must_hold {
                return Box::pin(self.read_and_remember(prepared, values, layout)).await;
            }
        }
        let options = ReadOptions { after: Vec::new(), timeout: self.settings.timeout };
        let writer = |spool| RowWriter::new(layout.clone(), spool);
        let query = self.server.node.query(statement(prepared, values), &options, writer);
        Ok(Outcome { rows: self.link.attend(query).await?.finish()?, tag: Tag::Select })
    }

    async fn read_own_changes(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
        must_hold: bool,
    ) -> Result<Outcome> {
        let line = self.line(prepared, values);
        let (result, _) = self.rehearse(Some(&line), true).await?;
        if must_hold {
            self.begin().remember(line, Seen::of(&result))?;
        }
        self.outcome(prepared, &result, layout)
    }

    /// Reads committed rows, and keeps a hash of them. A serializable transaction's reads share a
    /// snapshot, and move to a newer one only if they all give the same there.
    async fn read_and_remember(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
    ) -> Result<Outcome> {
        let line = self.line(prepared, values);
        let transaction = self.begin();
        let shares = transaction.isolation == Isolation::Serializable;
        let kept = transaction.moment();
        let earlier = if shares && kept.is_none() { transaction.seen.clone() } else { Vec::new() };
        let read =
            self.server.node.read_aside(self.settings.timeout, move |readers, deadline, cancel| {
                let fresh = || readers.moment().map(|moment| Arc::new(Mutex::new(moment)));
                let moment = kept.map_or_else(fresh, Ok)?;
                let mut writer = RowWriter::new(layout, readers.spool());
                moment.lock().confirm(&earlier, deadline, &cancel)?;
                let seen = moment.lock().query(&line, deadline, &cancel, Some(&mut writer))?;
                Ok((moment, line, seen, writer))
            });
        let (moment, line, seen, writer) = self.link.attend(read).await?;
        self.begin().remember(line, seen)?;
        if shares {
            self.begin().keep_moment(moment);
        }
        Ok(Outcome { rows: writer.finish()?, tag: Tag::Select })
    }

    pub(super) async fn write(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
        last: bool,
    ) -> Result<Outcome> {
        self.check_may(Role::Write)?;
        let line = self.line(prepared, values);
        let commits = last && !self.transaction.as_deref().is_some_and(|it| it.explicit);
        // Rows in a promised type may turn out not to fit it, and that must come before the commit.
        let may_not_fit = (layout.announced || layout.formats.contains(&1))
            && prepared.fields.as_ref().is_some_and(|fields| !fields.is_empty());
        if commits && !may_not_fit {
            let result = self.commit(vec![line]).await?.pop().unwrap_or_default();
            return self.outcome(prepared, &result, layout);
        }
        if commits {
            return self.commit_if_it_fits(prepared, line, layout).await;
        }
        let (result, touched) = self.rehearse_write(prepared, &line).await?;
        let outcome = self.outcome(prepared, &result, layout)?;
        self.begin().note_write(prepared, touched);
        self.begin().remember(line, Seen::of(&result))?;
        Ok(outcome)
    }

    async fn commit_if_it_fits(
        &mut self,
        prepared: &Prepared,
        line: Arc<Line>,
        layout: Layout,
    ) -> Result<Outcome> {
        let (trial, _) = self.rehearse(Some(&line), true).await?;
        self.outcome(prepared, &trial, layout.clone())?;
        let result = self.commit(vec![line]).await?.pop().unwrap_or_default();
        self.outcome(prepared, &result, layout).map_err(|error| {
            Error::new(
                state::OUTCOME_UNKNOWN,
                format!("the write is committed, but {}", error.message),
            )
        })
    }

    async fn rehearse_write(&mut self, prepared: &Prepared, line: &Arc<Line>) -> Result<Rehearsed> {
        let footprint = prepared.footprint;
        if self.begin().may_stand_alone(footprint) {
            match self.rehearse(Some(line), false).await {
                Ok((result, touched)) => {
                    if self.begin().stands_alone(
                        footprint,
                        result.rows_affected,
                        touched.as_deref(),
                    ) {
                        return Ok((result, touched));
                    }
                }
                Err(error) if error.state == state::CANCELLED => return Err(error),
                // An earlier statement may have deleted the row that is in its way.
                Err(_) => {}
            }
        }
        self.rehearse(Some(line), true).await
    }

    /// Has the writer run `line`, after the transaction's statements or not, and take it all back.
    async fn rehearse(
        &mut self,
        line: Option<&Arc<Line>>,
        after_others: bool,
    ) -> Result<Rehearsed> {
        let transaction = self.begin();
        let script = Script {
            seen: if after_others { transaction.seen.clone() } else { Vec::new() },
            new: line.cloned().into_iter().collect(),
            ending: Ending::Rehearsal(transaction.change()),
            cancel: Arc::default(),
        };
        let cancel = script.cancel.clone();
        let rehearsal = self.server.node.rehearse(script, self.settings.timeout);
        let mut written = self.link.attend_writer(&cancel, rehearsal).await?;
        Ok((written.results.pop().unwrap_or_default(), written.touched))
    }

    pub(super) async fn change_schema(&mut self, sql: &str, last: bool) -> Result<()> {
        self.check_may(Role::Admin)?;
        if last && self.transaction.is_none() {
            return self.migrate(vec![sql.to_owned()]).await;
        }
        // At the commit the schema changes first, which is the same only for what is new.
        let creates = sql.get(..6).is_some_and(|verb| verb.eq_ignore_ascii_case("CREATE"));
        if self.begin().has_writes() && !creates {
            fail!(
                NOT_SUPPORTED,
                "ALTER and DROP cannot follow a write in one transaction: COMMIT first"
            );
        }
        let live = self.live_schema().await?.clone();
        self.begin().add_ddl(&live, sql)
    }

    async fn migrate(&mut self, ddl: Vec<String>) -> Result<()> {
        let reply = self.server.node.migrate(ddl, self.settings.timeout).await;
        let reply = reply.map_err(Error::of_ddl)?;
        for note in reply.notes {
            self.link.wire.send_notice("NOTICE", &Error::new("00000", note))?;
        }
        self.set_token(reply.token)
    }

    /// Ends the transaction, if there is one, with `last` as its last statements. Gives their results.
    pub(super) async fn commit(&mut self, last: Vec<Arc<Line>>) -> Result<Vec<StatementResult>> {
        let outcome = self.save(last).await;
        let saved = outcome.as_ref().map_or_else(|error| error.token.is_some(), |_| true);
        if let Some(transaction) = self.transaction.take() {
            self.settings =
                if saved { transaction.settings_after } else { transaction.settings_before };
        }
        if let Err(Error { token: Some(token), .. }) = &outcome {
            self.set_token(token.clone())?;
        }
        outcome
    }

    async fn save(&mut self, last: Vec<Arc<Line>>) -> Result<Vec<StatementResult>> {
        let transaction = self.transaction.as_deref();
        let writes = !last.is_empty() || transaction.is_some_and(Transaction::has_writes);
        let ddl = transaction.map(|transaction| transaction.ddl.clone()).unwrap_or_default();
        let changes_schema = !ddl.is_empty();
        if changes_schema {
            // The schema and the rows are two commits, so first make sure that the rows will go in.
            if writes {
                self.rehearse(last.first(), true).await?;
            }
            self.migrate(ddl).await?;
        }
        if !writes {
            return Ok(Vec::new());
        }
        let seen = self.transaction.as_mut().map(|it| std::mem::take(&mut it.seen));
        let script = Script { seen: seen.unwrap_or_default(), new: last, ..Script::default() };
        let Settings { strict, other_region, timeout, .. } = self.settings;
        let options =
            WriteOptions { strict: Some(strict), other_region, timeout, ..Default::default() };
        let cancel = script.cancel.clone();
        let reply =
            self.link.attend_writer(&cancel, self.server.node.commit(script, &options)).await;
        let reply = reply.map_err(|error| match Error::from(error) {
            error if changes_schema && error.token.is_none() => Error::new(
                state::OUTCOME_UNKNOWN,
                format!("the schema has changed, but the rows failed: {}", error.message),
            ),
            error => error,
        })?;
        self.set_token(reply.token)?;
        Ok(reply.results)
    }

    fn set_token(&mut self, token: String) -> Result<()> {
        self.token = token;
        self.link.wire.send(ParameterStatus::new(TOKEN.to_owned(), self.token.clone()))
    }

    pub(super) fn line(&self, prepared: &Prepared, values: Vec<Value>) -> Arc<Line> {
        let time = self.transaction.as_deref().map_or_else(SystemTime::now, |it| it.time);
        Arc::new(Line { statement: statement(prepared, values), pin: Pin::at(time) })
    }

    pub(super) fn outcome(
        &self,
        prepared: &Prepared,
        result: &StatementResult,
        layout: Layout,
    ) -> Result<Outcome> {
        let rows = match &result.rows {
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
