//! Isolates what a transaction learns about the schema, from the catalog or from an error.
//!
//! Neither can run again at the commit as a read of rows does. So wherever such a read would be
//! checked, the transaction needs the whole schema to keep its version.

use super::Session;
use super::locks::Check;
use crate::error::{Error, Result, fail, state};
use crate::prepared::Prepared;

/// The errors which say that a table, a column or another object is missing, or is there already.
const TELLING: [&str; 6] = ["42P01", "42703", "42704", "42P07", "42701", "42710"];

#[derive(Default)]
pub(super) struct Lookups {
    /// The schema's version at the transaction's first query.
    first: Option<u64>,
    /// The version that the commit must find, and when it checks that.
    pub relied_on: Option<(u64, Check)>,
}

impl Lookups {
    pub fn on_query(&mut self, query: &Prepared) {
        self.first.get_or_insert(query.made_for.catalog().version);
    }

    pub fn note(&mut self, version: u64, check: Check) {
        let (_, kept) = self.relied_on.get_or_insert((version, check));
        if check == Check::Always {
            *kept = check;
        }
    }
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

    /// The client may go on from a savepoint with what an error has told it. Gives the error to send.
    pub(super) async fn note_failure(&mut self, error: Error) -> Error {
        if !TELLING.contains(&error.state) {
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
