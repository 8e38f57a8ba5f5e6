//! An upstream's tables, frozen for followers to compare theirs with.

use std::path::PathBuf;
use std::sync::Arc;

use meshrow_core::fleet_state::FleetState;
use meshrow_core::follow::{Answer, Answers, Ask, Place, Scope, Tree};
use meshrow_schema::{Catalog, Table};
use meshrow_store::{KeyedTable, PageSnapshot, Schema, budget};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::patches::{Past, Patches};
use crate::Error;

/// What it remembers of its answers takes one part in this many of the memory budget.
const ANSWERS_PART: usize = 64;

/// It holds no read open, and costs the disk only the pages that change while it lives.
pub struct Moment {
    pub place: Place,
    pub outline: FleetState,
    pub scope: Scope,
    pub schema: Arc<Schema>,
    pages: Arc<PageSnapshot>,
    scratch: PathBuf,
    answers: Answers,
    idle: Mutex<Vec<Connection>>,
    /// A follower's moments have none.
    pub(super) past: Option<Past>,
    /// Keeps a member making batches.
    _interest: Arc<()>,
}

impl Moment {
    pub(super) fn new(
        (pages, scratch): (Arc<PageSnapshot>, PathBuf),
        (place, outline, scope): (Place, FleetState, Scope),
        interest: Arc<()>,
    ) -> Result<Self, Error> {
        let conn = meshrow_store::shadow(pages.clone(), &scratch)?;
        let schema = Schema::new(Catalog::load(&conn).map_err(meshrow_store::Error::from)?);
        let (idle, answers) =
            (Mutex::new(vec![conn]), Answers::new(budget::memory() / ANSWERS_PART));
        Ok(Self {
            place,
            outline,
            scope,
            schema,
            pages,
            scratch,
            answers,
            idle,
            past: None,
            _interest: interest,
        })
    }

    /// This blocks while it reads the whole table.
    pub fn tree(&self, table: &Table) -> meshrow_store::Result<Tree> {
        self.read(table, |table| Tree::of(table))
    }

    /// This blocks.
    pub fn answer(&self, table: &Table, tree: &Tree, ask: &Ask) -> meshrow_store::Result<Answer> {
        self.read(table, |table| self.answers.answer(table, tree, ask))
    }

    /// The changes since that place, to the tables for which it knows them. This blocks.
    pub fn patches(&self, since: Place) -> Patches {
        let Some(past) = &self.past else { return Vec::new() };
        let make = |conn: &_| past.patches((since, self.place.at), (conn, self.schema.catalog()));
        self.with_connection(make).unwrap_or_else(|error| {
            tracing::debug!("a follower must compare all its tables: {error}");
            Vec::new()
        })
    }

    fn read<T>(
        &self,
        table: &Table,
        read: impl FnOnce(&mut KeyedTable<&Connection>) -> meshrow_store::Result<T>,
    ) -> meshrow_store::Result<T> {
        self.with_connection(|conn| read(&mut KeyedTable::new(conn, table)))
    }

    fn with_connection<T, E: From<meshrow_store::Error>>(
        &self,
        read: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Result<T, E> {
        let idle = self.idle.lock().pop();
        let conn =
            idle.map_or_else(|| meshrow_store::shadow(self.pages.clone(), &self.scratch), Ok)?;
        let outcome = read(&conn);
        self.idle.lock().push(conn);
        outcome
    }
}
