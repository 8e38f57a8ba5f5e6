//! Dispatches each statement by its kind, and runs those that affect only the session.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use meshrow_api::Value;
use meshrow_node::Role;

use super::{Outcome, Session, Tag};
use crate::catalog::{self, Context};
use crate::error::{Error, Result, fail, state};
use crate::prepared::Prepared;
use crate::rows::{Layout, RowWriter};
use crate::settings::{Settings, TOKEN};
use crate::sql::{Argument, Command};

impl Session {
    /// `last` says that no other statement follows before the client waits.
    pub(super) async fn execute(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
        last: bool,
    ) -> Result<Outcome> {
        self.enter(prepared, last)?;
        match &prepared.command {
            Command::Read { .. } => {
                let outcome = self.read(prepared, values, layout).await?;
                self.check_lookups().await?;
                if let Some(transaction) =
                    self.transaction.as_mut().filter(|_| !self.commit_follows)
                {
                    transaction.note_read(prepared);
                }
                Ok(outcome)
            }
            // The rarer paths are boxed, so that every session need not have room for them.
            Command::Write(_) => Box::pin(self.write(prepared, values, layout, last)).await,
            _ => Box::pin(self.command(prepared, values, layout, last)).await,
        }
    }

    async fn command(
        &mut self,
        prepared: &Prepared,
        values: Vec<Value>,
        layout: Layout,
        last: bool,
    ) -> Result<Outcome> {
        let text = |argument: &Argument| match argument {
            Argument::Text(text) => Ok(text.clone()),
            Argument::Parameter(at) => match values.get(*at) {
                None | Some(Value::Null) => fail!(BAD_SETTING, "${} has no value", at + 1),
                Some(value) => Ok(value.to_string()),
            },
        };
        let tag = match &prepared.command {
            Command::Empty | Command::Read { .. } | Command::Write(_) => {
                return Ok(Outcome::default());
            }
            Command::Ddl(tag) => {
                let outcome = self.change_schema(prepared, last).await;
                let reworded = |error: Error| match prepared.refusal {
                    Some(_) => error,
                    None => error.of_ddl_in(prepared.reading.dialect),
                };
                outcome.map_err(reworded).map(|()| &**tag)?
            }
            Command::Catalog => return self.read_catalog(prepared, values, layout).await,
            Command::Cursor(it) => return self.cursor(it, prepared, values, layout, last).await,
            Command::Copy(copy) => return self.copy(copy, last).await,
            Command::Show { name, column } => {
                return self.one_value(column, self.show(&text(name)?)?, layout);
            }
            Command::SetConfig { name, value, local, column } => {
                let is_null = |it: &&Argument| matches!(it, Argument::Parameter(at) if values.get(*at) == Some(&Value::Null));
                let value = value.as_ref().filter(|it| !is_null(it)).map(text).transpose()?;
                let shown = self.set(&text(name)?, value.as_deref(), *local, last).await?;
                return self.one_value(column, shown, layout);
            }
            Command::Set { name, value, local } => {
                self.set(name, value.as_deref(), *local, last).await?;
                if *local && self.transaction.is_none() {
                    let message = "SET LOCAL can only be used in transaction blocks";
                    self.warn(state::NO_TRANSACTION, message)?;
                }
                if value.is_some() { "SET" } else { "RESET" }
            }
            Command::Commit => self.commit_or_roll_back().await?,
            other => self.control(other)?,
        };
        Ok(Outcome::done(tag))
    }

    /// Runs a command that waits for nothing, and gives its tag.
    fn control(&mut self, command: &Command) -> Result<&'static str> {
        Ok(match command {
            Command::Begin(modes) => {
                self.begin().set_modes(*modes)?;
                if std::mem::replace(&mut self.begin().explicit, true) {
                    self.warn(
                        state::ACTIVE_TRANSACTION,
                        "there is already a transaction in progress",
                    )?;
                }
                "BEGIN"
            }
            Command::SetTransaction(modes) => {
                if self.transaction.is_none() {
                    let message = "SET TRANSACTION can only be used in transaction blocks";
                    self.warn(state::NO_TRANSACTION, message)?;
                }
                self.begin().set_modes(*modes).map(|()| "SET")?
            }
            Command::SetDefaultTransaction(modes) => {
                self.change_settings(false, |settings| {
                    settings.isolation = modes.isolation.unwrap_or(settings.isolation);
                    settings.read_only = modes.read_only.unwrap_or(settings.read_only);
                    Ok(())
                })?;
                "SET"
            }
            Command::Rollback => {
                self.warn_unless_in_block()?;
                self.roll_back();
                "ROLLBACK"
            }
            Command::Savepoint(name) => self.savepoint(name).map(|()| "SAVEPOINT")?,
            Command::Release(name) => self.block()?.release(name).map(|()| "RELEASE")?,
            Command::RollbackTo(name) => {
                self.settings = self.block()?.roll_back_to(name)?;
                let count = self.block()?.cursors.declared;
                self.extended.roll_back_to(count);
                "ROLLBACK"
            }
            Command::Deallocate(name) => {
                self.extended.deallocate(name.as_deref())?;
                if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" }
            }
            Command::ResetAll => self.reset_settings().map(|()| "RESET")?,
            Command::DiscardAll => {
                if self.block().is_ok() {
                    fail!(ACTIVE_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
                }
                self.extended.deallocate(None)?;
                self.close_cursors(None);
                self.extended.close_portals();
                self.token.clear();
                self.reading = self.server.node.begin_reading();
                self.reset_settings().map(|()| "DISCARD ALL")?
            }
            Command::Nothing(tag) => tag,
            other => return Err(Error::new("XX000", format!("{other:?} was not carried out"))),
        })
    }

    pub(super) fn warn(&mut self, state: &'static str, message: &str) -> Result<()> {
        self.notify("WARNING", &Error::new(state, message))
    }

    pub(super) fn notify(&mut self, severity: &str, notice: &Error) -> Result<()> {
        match self.settings.hears(severity) {
            true => self.link.wire.send_notice(severity, notice),
            false => Ok(()),
        }
    }

    fn show(&self, name: &str) -> Result<String> {
        if name.eq_ignore_ascii_case(TOKEN) {
            Ok(self.token.clone())
        } else if name.eq_ignore_ascii_case("meshrow.read_token") {
            match self.server.node.read_token(self.reading) {
                Ok(Some(token)) => Ok(token.to_string()),
                // It would fail for good, so a pool must not keep this connection.
                Err(error) => Err(Error { fatal: true, ..error.into() }),
                Ok(None) => {
                    fail!(NOT_READY, "this node has no read token while its storage has failed")
                }
            }
        } else if name.eq_ignore_ascii_case("transaction_isolation") {
            Ok(self.isolation().name().to_owned())
        } else if name.eq_ignore_ascii_case("transaction_read_only") {
            let may_write = self.check_may(Role::Write).is_ok() && !self.settings.node_is_follower;
            Ok(if may_write { "off" } else { "on" }.to_owned())
        } else {
            self.settings.get(name)
        }
    }

    /// Gives the new value as it is shown.
    async fn set(
        &mut self,
        name: &str,
        value: Option<&str>,
        local: bool,
        last: bool,
    ) -> Result<String> {
        let initial = self.initial.clone();
        let change = |settings: &mut Settings| match value {
            Some(value) => settings.set(name, value),
            None => settings.reset(name, &initial),
        };
        let mut changed = self.settings.clone();
        change(&mut changed)?;
        if changed.after != self.settings.after {
            // Reads never go backwards, so waiting once is enough.
            self.link.attend(self.server.node.wait_for(&changed.after, changed.timeout)).await?;
            // A snapshot may be older.
            if let Some(transaction) = &mut self.transaction {
                transaction.leave_snapshot();
            }
        }
        if !(local && last && self.transaction.is_none()) {
            let server = self.server.clone();
            self.change_settings(local, |settings| {
                change(settings).map(|()| settings.bound_unfollowed(&server.node))
            })?;
        }
        changed.get(name)
    }

    fn reset_settings(&mut self) -> Result<()> {
        let initial = self.initial.clone();
        self.change_settings(false, |settings| {
            settings.clone_from(&initial);
            Ok(())
        })
    }

    fn one_value(&self, column: &str, value: String, layout: Layout) -> Result<Outcome> {
        let writer = RowWriter::new(layout, self.server.node.spool());
        Ok(Outcome { rows: writer.write_all(&[column], &[vec![value.into()]])?, tag: Tag::Select })
    }

    async fn read_catalog(
        &mut self,
        prepared: &Prepared,
        mut values: Vec<Value>,
        layout: Layout,
    ) -> Result<Outcome> {
        let (schema, sql) = (self.visible_schema().await?, prepared.sql.clone());
        let computed = [TOKEN, "transaction_isolation", "transaction_read_only"];
        let computed =
            computed.into_iter().map(|name| Ok((name, self.show(name)?))).collect::<Result<_>>()?;
        let (settings, caller, pid) =
            (self.settings.clone(), self.caller.clone(), self.link.seat.pid);
        let context = Arc::new(Context {
            schema,
            settings,
            caller,
            pid,
            activities: self.server.node.activities().clone(),
            computed,
            failure: Default::default(),
            has_inspected: Default::default(),
        });
        values.extend(Self::time_for(prepared, self.time())?);
        let (asked, references) = (context.clone(), prepared.references.clone());
        let read =
            self.server.node.read_aside(self.settings.timeout, move |readers, deadline, cancel| {
                let mut writer = RowWriter::new(layout, readers.spool());
                catalog::query(
                    &asked,
                    (&references, &sql),
                    &values,
                    deadline,
                    cancel,
                    &mut writer,
                )?;
                Ok(writer)
            });
        let outcome = self.link.attend(read).await;
        if context.has_inspected.load(Relaxed) {
            self.note_lookup().await?;
        }
        let writer = outcome.map_err(|error| context.failure.get().cloned().unwrap_or(error))?;
        Ok(Outcome { rows: writer.finish()?, tag: Tag::Select })
    }
}
