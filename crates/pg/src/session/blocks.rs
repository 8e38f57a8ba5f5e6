//! When a session's transaction begins, fails and ends.

use meshrow_node::Role;

use super::Session;
use super::transaction::Transaction;
use crate::error::{Result, fail, state};
use crate::prepared::Prepared;
use crate::settings::{Isolation, Settings};
use crate::sql::Command;

impl Session {
    /// The open transaction. If there is none, one begins that lasts until the client waits.
    pub(super) fn begin(&mut self) -> &mut Transaction {
        self.transaction.get_or_insert_with(|| Box::new(Transaction::new(&self.settings)))
    }

    /// Every statement comes through here before it runs. Only one that is `last` before the client
    /// waits, and is the first too, and changes no table, does without a transaction.
    pub(super) fn enter(&mut self, statement: &Prepared, last: bool) -> Result<()> {
        use Command::{Catalog, Copy, Ddl, Read, Write};
        self.link.seat.signals.check_user()?;
        let changes = matches!(statement.command, Write(_) | Ddl(_) | Copy(_));
        if statement.locking && self.is_read_only() {
            fail!(READ_ONLY, "cannot lock or write rows in a read-only transaction");
        }
        if last && !changes && self.transaction.is_none() {
            return Ok(());
        }
        let transaction = self.begin();
        if changes || matches!(statement.command, Read { .. } | Catalog) {
            transaction.has_queried = true;
            transaction.lookups.on_query(statement);
        }
        transaction.locks.on_statement(statement);
        if matches!(statement.command, Write(_)) {
            transaction.check_write(statement)?;
        }
        Ok(())
    }

    /// The transaction that `BEGIN` opened.
    pub(super) fn block(&mut self) -> Result<&mut Transaction> {
        match &mut self.transaction {
            Some(transaction) if transaction.explicit => Ok(transaction),
            _ => fail!(NO_TRANSACTION, "savepoints can only be used in transaction blocks"),
        }
    }

    pub(super) fn savepoint(&mut self, name: &str) -> Result<()> {
        let settings = self.settings.clone();
        self.block()?.savepoint(name, &settings)
    }

    pub(super) fn warn_unless_in_block(&mut self) -> Result<()> {
        match self.block() {
            Ok(_) => Ok(()),
            Err(_) => self.warn(state::NO_TRANSACTION, "there is no transaction in progress"),
        }
    }

    /// Carries out `COMMIT`, and gives its tag.
    pub(super) async fn commit_or_roll_back(&mut self) -> Result<&'static str> {
        self.warn_unless_in_block()?;
        if self.transaction.as_ref().is_some_and(|transaction| transaction.failed) {
            self.roll_back();
            return Ok("ROLLBACK");
        }
        self.commit(Vec::new()).await.map(|_| "COMMIT")
    }

    pub(super) async fn end_implicit_transaction(&mut self) -> Result<()> {
        if self.transaction.as_ref().is_some_and(|transaction| !transaction.explicit) {
            Box::pin(self.commit(Vec::new())).await?;
        }
        Ok(())
    }

    pub(super) fn roll_back(&mut self) {
        if let Some(transaction) = self.transaction.take() {
            self.settings = transaction.settings_before;
            self.extended.close_portals();
        }
    }

    /// After an error, a block waits for its `ROLLBACK`.
    pub(super) fn fail_transaction(&mut self) {
        match &mut self.transaction {
            Some(transaction) if transaction.explicit => transaction.failed = true,
            _ => self.roll_back(),
        }
    }

    pub(super) fn check_not_failed(&self, command: &Command) -> Result<()> {
        if self.transaction.as_ref().is_some_and(|it| it.failed) && !command.ends_failure() {
            fail!(
                FAILED_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block"
            );
        }
        Ok(())
    }

    /// Refuses a change that takes this role, if the user lacks it or the transaction is read-only.
    pub(super) fn check_may(&self, needed: Role) -> Result<()> {
        self.caller.check_role(needed)?;
        if self.is_read_only() {
            fail!(READ_ONLY, "cannot write in a read-only transaction");
        }
        Ok(())
    }

    fn is_read_only(&self) -> bool {
        self.transaction.as_ref().map_or(self.settings.read_only, |it| it.read_only)
    }

    pub(super) fn isolation(&self) -> Isolation {
        self.transaction.as_ref().map_or(self.settings.isolation, |it| it.isolation)
    }

    /// A `local` change ends with the transaction. Any other ends only with a rollback.
    pub(super) fn change_settings(
        &mut self,
        local: bool,
        change: impl Fn(&mut Settings) -> Result<()>,
    ) -> Result<()> {
        if local {
            self.begin();
        }
        if let Some(transaction) = &mut self.transaction {
            transaction.keep_options(&self.settings);
            if !local {
                change(&mut transaction.settings_after)?;
            }
        }
        change(&mut self.settings)
    }
}
