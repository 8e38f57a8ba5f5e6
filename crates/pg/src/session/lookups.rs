//! Isolates what a transaction learns about the schema, from the catalog, from an error, or from a
//! statement that it prepares and does not run.
//!
//! None of those can run again at the commit as a read of rows does. So wherever such a read would be
//! checked, the transaction needs the whole schema to keep its version.

use std::collections::HashMap;
use std::sync::Arc;

use meshrow_schema::lexer::{Token, tokens};
use meshrow_store::MEMBERS_TABLE;

use super::Session;
use super::locks::Check;
use super::prepare::Source;
use crate::error::{Error, Result, fail, state};
use crate::prepared::Prepared;

/// The classes of errors that say nothing of the schema, and 23, whose statement runs again at the
/// commit. Any other may tell a name, a type or the number of columns.
const UNTELLING: [&str; 11] = ["08", "23", "25", "26", "34", "3B", "40", "53", "55", "57", "72"];

#[derive(Default)]
pub(super) struct Lookups {
    /// The schema's version at the transaction's first query.
    first: Option<u64>,
    /// The version that the commit must find, and when it checks that.
    pub relied_on: Option<(u64, Check)>,
    /// The same for each statement that has been prepared or described, and has not run since.
    described: HashMap<Arc<Source>, (u64, Check)>,
}

impl Lookups {
    pub fn on_query(&mut self, query: &Prepared) {
        self.first.get_or_insert(query.made_for.catalog().version);
    }

    pub fn note(&mut self, version: u64, check: Check) {
        let (oldest, kept) = self.relied_on.get_or_insert((version, check));
        *oldest = version.min(*oldest);
        if check == Check::Always {
            *kept = check;
        }
    }

    /// The commit checks a statement that runs, on only the tables that it names.
    pub fn on_run(&mut self, source: &Arc<Source>) {
        if !self.described.is_empty() {
            self.described.remove(source);
        }
    }

    pub fn on_commit(&mut self) {
        for (version, check) in std::mem::take(&mut self.described).into_values() {
            self.note(version, check);
        }
    }
}

/// Whether the word may lead to SQLite's account of the schema.
pub(super) fn names_schema(token: &Token) -> bool {
    let name = token.unquoted().to_ascii_lowercase();
    name.starts_with("sqlite_") || name.starts_with("pragma") || token.is("INDEXED")
}

/// Whether a query reads that account and no rows. Its result differs from node to node, and in the leader's copy.
pub(super) fn is_lookup(read: &Prepared) -> bool {
    let names_members = |it: Token| it.unquoted().eq_ignore_ascii_case(MEMBERS_TABLE);
    read.reads.is_empty()
        && read.views.is_empty()
        && tokens(&read.sql).any(|it| names_schema(&it))
        && !tokens(&read.sql).any(names_members)
}

impl Session {
    /// Call it before the client is told what the session's schema has or lacks.
    pub(super) async fn note_lookup(&mut self) -> Result<()> {
        let Some(transaction) = &mut self.transaction else { return Ok(()) };
        let drafted_on = transaction.drafted_on();
        let live = self.live.as_ref().map(|(_, schema)| schema.catalog.version);
        let Some(version) = drafted_on.or(live) else { return Ok(()) };
        if transaction.isolation.is_serializable() {
            let first = *transaction.lookups.first.get_or_insert(version);
            transaction.lookups.note(first, Check::Always);
            return self.check_version(first).await;
        }
        if let Some(check) = transaction.locks.held.check() {
            transaction.lookups.note(version, check);
        }
        // A draft lacks what others have changed since it was begun.
        if drafted_on.is_some() { self.check_version(version).await } else { Ok(()) }
    }

    /// Call it before the client is told that a statement fits the schema, or what its types are.
    pub(super) fn note_description(&mut self, source: &Arc<Source>, statement: &Prepared) {
        let Some(transaction) = self.transaction.as_mut().filter(|it| it.explicit) else { return };
        if !statement.fields.is_empty() {
            transaction.note_read(statement);
        }
        let names_table = !statement.reads.is_empty() || !statement.views.is_empty();
        if let Some(check) = transaction.check_for_lookup().filter(|_| names_table) {
            let version = transaction.drafted_on().unwrap_or(statement.made_for.catalog().version);
            transaction.lookups.described.entry(source.clone()).or_insert((version, check));
        }
    }

    /// The client may go on from a savepoint with what an error has told it. Gives the error to send.
    pub(super) async fn note_failure(&mut self, error: Error) -> Error {
        if UNTELLING.contains(&&error.state[..2]) {
            return error;
        }
        self.note_lookup()
            .await
            .err()
            .filter(|it| it.state == state::SERIALIZATION)
            .unwrap_or(error)
    }

    /// Call it after a read. Its rows must be of the same moment as a serializable transaction's lookups.
    pub(super) async fn check_lookups(&mut self) -> Result<()> {
        let serializable = self.transaction.as_ref().filter(|it| it.isolation.is_serializable());
        match serializable.and_then(|it| it.lookups.relied_on) {
            Some((version, _)) => Box::pin(self.check_version(version)).await,
            None => Ok(()),
        }
    }

    async fn check_version(&mut self, version: u64) -> Result<()> {
        if self.server.node.schema().await?.catalog().version != version {
            fail!(
                SERIALIZATION,
                "could not serialize access: the schema has changed during this transaction, so \
                 run it again"
            );
        }
        Ok(())
    }
}
