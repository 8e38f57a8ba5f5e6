//! Runs statements directly on the writer if they come in the same query string as their commit.
//!
//! The client cannot act on their results before the commit, so they need no rehearsal, and run
//! only once.

use std::collections::HashSet;
use std::sync::Arc;

use meshrow_api::Value;
use meshrow_node::Role;
use meshrow_schema::lexer::Token;
use meshrow_store::Line;

use super::transaction::Transaction;
use super::{Outcome, Session, unhurried};
use crate::error::{Error, Result, state};
use crate::prepared::Prepared;
use crate::rows::Layout;
use crate::schema::Schema;
use crate::sql::{Argument, Command};

pub(super) fn touches_no_table(command: &Command) -> bool {
    use Command::{Release, ResetAll, RollbackTo, Savepoint, Set, SetConfig, Show};
    match command {
        // That token must cover the reads before it, so it cannot be taken ahead of them.
        Show { name: Argument::Text(name), .. } => !name.eq_ignore_ascii_case("meshrow.read_token"),
        Savepoint(_) | Release(_) | RollbackTo(_) => true,
        _ => matches!(command, Set { .. } | SetConfig { .. } | ResetAll),
    }
}

/// One of the statements that end a transaction.
enum Last {
    ForWriter(Arc<Prepared>, Arc<Line>),
    Done(Outcome),
}

impl Session {
    /// How many statements from the first on the commit would have the writer run anyway, and
    /// whether any of those writes. If it `is_repeated`, that is so for every read, and for the
    /// commands between them that touch no table.
    pub(super) fn for_the_writer(
        &self,
        statements: &[&[Token]],
        schema: &Schema,
        is_repeated: bool,
    ) -> (usize, bool) {
        let named =
            |tokens: &[Token]| schema.catalog.named_in(tokens).0.into_iter().map(|it| it.id);
        let (mut updated, mut unseen, mut writes) = (HashSet::new(), Vec::new(), false);
        let mut is_locked = self.transaction.as_deref().is_some_and(|it| it.locks.held.is_explicit);
        let count = statements
            .iter()
            .take_while(|&&tokens| match Command::parse(tokens, &schema.catalog) {
                Ok(Command::Write(_)) => {
                    writes = true;
                    if tokens.iter().any(|token| token.is_any(&["UPDATE", "REPLACE"])) {
                        unseen.push(tokens);
                    }
                    true
                }
                Ok(Command::Read { locking }) if tokens[0].is_any(&["SELECT", "WITH"]) => {
                    updated.extend(unseen.drain(..).flat_map(named));
                    is_locked |= locking;
                    is_repeated
                        || is_locked
                        || self.isolation().is_serializable()
                        || named(tokens).any(|table| updated.contains(&table))
                }
                Ok(command) => is_repeated && touches_no_table(&command),
                Err(_) => false,
            })
            .count();
        (count, writes)
    }

    /// If the transaction commits right before `next` or with it: how many statements say so.
    pub(super) fn commits_after(&self, next: Option<&&[Token]>, schema: &Schema) -> Option<usize> {
        let transaction = self.transaction.as_deref();
        let explicit = transaction.is_some_and(|transaction| transaction.explicit);
        match next.map(|next| Command::parse(next, &schema.catalog)) {
            _ if !transaction.is_none_or(Transaction::is_plain) => None,
            None if !explicit => Some(0),
            Some(Ok(Command::Commit)) if explicit => Some(1),
            _ => None,
        }
    }

    /// Commits with these as the last statements, and gives their answers.
    pub(super) async fn finish_with(
        &mut self,
        text: &str,
        last: &[&[Token<'_>]],
        schema: &Schema,
        explicit: bool,
    ) -> Result<Vec<Outcome>> {
        let (mut all, mut has_savepoints) = (Vec::new(), false);
        let results = async {
            let mut done = 0;
            while let Some((it, values)) =
                unhurried(text, || self.take_lines(text, last, schema, &mut all))?
            {
                has_savepoints |= matches!(it.command, Command::Savepoint(_));
                self.begin().last_lines = all.len() - done;
                done += 1;
                let timeout = self.settings.timeout;
                let run = self.execute(&it, values, Layout::of(&it), false);
                all.push(Last::Done(Box::pin(run).await?));
                // The writer has one timeout for all lines and their commit. If they need several,
                // the client gets the conflict that led to this second run.
                if self.settings.timeout != timeout
                    && all.iter().any(|it| matches!(it, Last::ForWriter(..)))
                {
                    let message = "could not serialize access due to concurrent update";
                    return Err(Error::new(state::SERIALIZATION, message));
                }
            }
            let lines = all.iter().filter_map(|it| match it {
                Last::ForWriter(prepared, line) => Some((&**prepared, line.clone())),
                Last::Done(_) => None,
            });
            let (prepared, lines): (Vec<_>, _) = lines.unzip();
            self.await_rows(&prepared, true).await?;
            self.commit(lines).await.inspect_err(|error| {
                // As if a statement had failed, and so the COMMIT had been skipped.
                if explicit && has_written_nothing(error) {
                    self.begin().explicit = true;
                }
            })
        };
        let mut results = match results.await {
            // The client could go back to a savepoint, but the statements before that have not run.
            // So it gets the conflict that led to this second run.
            Err(error) if has_savepoints && has_written_nothing(&error) && !error.fatal => {
                self.roll_back();
                self.begin().explicit = explicit;
                let message = format!("could not serialize access, and then: {}", error.message);
                return Err(
                    if error.state == state::CANCELLED || error.state == state::SERIALIZATION {
                        error
                    } else {
                        Error::new(state::SERIALIZATION, message)
                    },
                );
            }
            results => results?.into_iter(),
        };
        let outcome = |last| match last {
            Last::ForWriter(it, _) => {
                self.outcome(&it, &results.next().expect("each line has a result"), Layout::of(&it))
            }
            Last::Done(outcome) => Ok(outcome),
        };
        let end = explicit.then(|| Ok(Outcome::done("COMMIT")));
        all.into_iter().map(outcome).chain(end).collect()
    }

    /// Adds to those of the `last` that have been `taken`, up to one that touches no table. It gives
    /// that one.
    fn take_lines(
        &mut self,
        text: &str,
        last: &[&[Token]],
        schema: &Schema,
        taken: &mut Vec<Last>,
    ) -> Result<Option<(Arc<Prepared>, Vec<Value>)>> {
        for &tokens in &last[taken.len()..] {
            let command = Command::parse(tokens, &schema.catalog)?;
            let (statement, values) = self.prepare_simple(command, (text, tokens), schema)?;
            if touches_no_table(&statement.command) {
                return Ok(Some((statement, values)));
            }
            self.enter(&statement, false)?;
            if matches!(statement.command, Command::Write(_)) {
                self.check_may(Role::Write)?;
                self.begin().has_last_writes = true;
            }
            // Which rows an upsert leaves alone, and so locks unwritten, shows only at the commit.
            if statement.locks_rows > 0 && last.len() > 1 {
                self.begin().locks.take(&statement, &statement.writes);
            }
            let line = Arc::new(self.line(&statement, values)?);
            taken.push(Last::ForWriter(statement, line));
        }
        Ok(None)
    }
}

fn has_written_nothing(error: &Error) -> bool {
    error.token.is_none() && error.state != state::OUTCOME_UNKNOWN
}
