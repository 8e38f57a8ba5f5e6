//! Runs statements directly on the writer if they come in the same query string as their commit.
//!
//! The client cannot act on their results before the commit, so they need no rehearsal, and run
//! only once.

use std::collections::HashSet;
use std::sync::Arc;

use meshrow_node::Role;
use meshrow_schema::lexer::Token;

use super::transaction::Transaction;
use super::{Outcome, Session, unhurried};
use crate::error::{Error, Result, state};
use crate::prepared::Prepared;
use crate::rows::Layout;
use crate::schema::Schema;
use crate::sql::Command;

impl Session {
    /// How many statements from the first on the commit would have the writer run anyway, and
    /// whether any of those writes. With `takes_reads`, that is so for every read.
    pub(super) fn for_the_writer(
        &self,
        statements: &[&[Token]],
        schema: &Schema,
        takes_reads: bool,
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
                    takes_reads
                        || is_locked
                        || self.isolation().is_serializable()
                        || named(tokens).any(|table| updated.contains(&table))
                }
                _ => false,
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
        let (mut prepared, mut lines) = (Vec::new(), Vec::new());
        unhurried(text, || {
            last.iter().try_for_each(|&tokens| {
                let command = Command::parse(tokens, &schema.catalog)?;
                let (statement, values) = self.prepare_simple(command, (text, tokens), schema)?;
                self.enter(&statement, false)?;
                // Which rows an upsert leaves alone, and so locks unwritten, shows only at the commit.
                if statement.locks_rows > 0 && last.len() > 1 {
                    self.begin().locks.tables.extend(statement.writes.clone());
                }
                lines.push(Arc::new(self.line(&statement, values)));
                prepared.push(statement);
                Ok::<_, Error>(())
            })
        })?;
        self.check_may(Role::Write)?;
        let results = self.commit(lines).await.inspect_err(|error| {
            // As if a statement had failed, and so the COMMIT had been skipped.
            if explicit && error.token.is_none() && error.state != state::OUTCOME_UNKNOWN {
                self.begin().explicit = true;
            }
        })?;
        let outcome = |(it, result): (&Arc<Prepared>, _)| self.outcome(it, result, Layout::of(it));
        let end = explicit.then(|| Ok(Outcome::done("COMMIT")));
        prepared.iter().zip(&results).map(outcome).chain(end).collect()
    }
}
