//! The simple query protocol: a string of statements, whose client waits for all their answers.

use std::mem::take;

use meshrow_schema::lexer::{self, Token};

use super::finish::touches_no_table;
use super::{Outcome, Session, tokens_of, unhurried};
use crate::error::{Result, state};
use crate::rows::Layout;
use crate::sql::{Command, check_ahead};

const WRITES: &[&str] = &["INSERT", "UPDATE", "DELETE", "REPLACE", "WITH"];
/// Besides writes, the statements that leave nothing behind when their transaction is rolled back.
const UNDOABLE: &[&str] = &[
    "BEGIN",
    "START",
    "SET",
    "RESET",
    "SHOW",
    "SAVEPOINT",
    "RELEASE",
    "ROLLBACK",
    "SELECT",
    "COMMIT",
    "END",
];

/// One `Query` message that is being answered.
struct Query<'q> {
    text: &'q str,
    statements: &'q [&'q [Token<'q>]],
    /// The statement whose turn it is.
    at: usize,
    /// A transaction of this string may be run again.
    is_undoable: bool,
    /// Where the open transaction began, if it may still be run again. Its answers then wait.
    start: Option<usize>,
    held: Vec<Outcome>,
    /// It has met a conflict, so this time all of its reads and writes run with its commit.
    is_repeated: bool,
}

impl Session {
    /// Runs the statements of one `Query` message. Outside `BEGIN`, they are one transaction.
    pub(super) async fn query(&mut self, text: &str) -> Result<()> {
        self.link.seat.listed.run(text);
        let tokens = unhurried(text, || tokens_of(text, self.settings.reading.dialect))?;
        let statements: Vec<_> = lexer::statements(&tokens).collect();
        if statements.is_empty() {
            return self.link.answer(Outcome::default()).await;
        }
        let is_several = statements.len() > 1;
        if is_several {
            let schema = self.schema().await?;
            unhurried(text, || check_ahead(text, &statements, &schema.catalog))?;
        }
        let is_undoable = is_several
            && statements.iter().any(|it| it[0].is_any(WRITES))
            && statements.iter().all(|it| it[0].is_any(WRITES) || it[0].is_any(UNDOABLE));
        let (statements, (at, start, held, is_repeated)) = (&statements, Default::default());
        let mut query = Query { text, statements, at, is_undoable, start, held, is_repeated };
        loop {
            match (self.run_statements(&mut query).await, query.start) {
                (Err(error), Some(start)) if error.state == state::SERIALIZATION => {
                    self.roll_back();
                    query.held.clear();
                    (query.at, query.start, query.is_repeated) = (start, None, true);
                }
                (outcome, _) => return self.send_held(&mut query).await.and(outcome),
            }
        }
    }

    async fn send_held(&mut self, query: &mut Query<'_>) -> Result<()> {
        for outcome in take(&mut query.held) {
            self.link.answer(outcome).await?;
        }
        Ok(())
    }

    async fn run_statements(&mut self, query: &mut Query<'_>) -> Result<()> {
        let Query { text, statements, .. } = *query;
        let last_of = |verbs: &[&str]| statements.iter().rposition(|it| it[0].is_any(verbs));
        let (last_begin, last_commit) = (last_of(&["BEGIN", "START"]), last_of(&["COMMIT", "END"]));
        let (mut searched, mut tried) = (0, None);
        while let Some(&statement) = statements.get(query.at) {
            let at = query.at;
            self.begin_statement();
            if at > 0 {
                // Each may leave something in the session.
                meshrow_store::budget::check(0)?;
            }
            if self.transaction.is_none() && query.is_undoable && !query.is_repeated {
                query.start = Some(at);
            }
            let schema = self.schema().await?;
            let explicit = self.transaction.as_deref().is_some_and(|it| it.explicit);
            self.commit_follows = last_commit > Some(at) || !explicit && last_begin < Some(at);
            let command = Command::parse(statement, &schema.catalog)?;
            let is_checked = match command {
                Command::Read { locking } => locking || self.isolation().is_serializable(),
                Command::Write(_) => true,
                _ => query.is_repeated && touches_no_table(&command),
            };
            if is_checked && at >= searched {
                let (run, writes) =
                    self.for_the_writer(&statements[at..], &schema, query.is_repeated);
                searched = at + run;
                if writes
                    && let Some(ending) = self.commits_after(statements.get(searched), &schema)
                {
                    let last = &statements[at..searched];
                    match self.finish_with(text, last, &schema, ending == 1).await {
                        Ok(outcomes) => {
                            (query.at, tried) = (searched + ending, None);
                            query.held.extend(outcomes);
                            self.send_if_settled(query).await?;
                        }
                        Err(error) => {
                            Box::pin(self.try_again(&mut tried, &command, error)).await?;
                            searched = at;
                        }
                    }
                    continue;
                }
            }
            self.check_not_failed(&command)?;
            let (prepared, values) = self.prepare_simple(command, (text, statement), &schema)?;
            let (layout, last) = (Layout::of(&prepared), at + 1 == statements.len());
            let outcome = match self.execute(&prepared, values, layout, last).await {
                Ok(outcome) => outcome,
                Err(error) => {
                    Box::pin(self.try_again(&mut tried, &prepared.command, error)).await?;
                    continue;
                }
            };
            (query.at, tried) = (at + 1, None);
            if last {
                // Success is not reported before the commit, which can fail.
                self.end_implicit_transaction().await?;
            }
            query.held.push(outcome);
            self.send_if_settled(query).await?;
        }
        Ok(())
    }

    /// Sends the answers so far, unless their transaction may be run again.
    async fn send_if_settled(&mut self, query: &mut Query<'_>) -> Result<()> {
        if self.transaction.is_none() {
            (query.start, query.is_repeated) = (None, false);
        }
        if query.start.is_none() { self.send_held(query).await } else { Ok(()) }
    }
}
