//! Converts a write's values before it is queued, so that the writer seldom has to.

use std::sync::Arc;

use meshrow_api::{ApiError, Statement};
use meshrow_store::{Caller, Schema, Statements};
use parking_lot::RwLock;

use super::{Node, aside_if, is_large, unblock};

/// A longer statement takes too long to read on a thread that other clients need.
const INLINE_SQL_BYTES: usize = 8 << 10;

/// The schema of this edition, or a later one.
#[derive(Default)]
pub(super) struct Latest(RwLock<Option<(u64, Arc<Schema>)>>);

impl Node {
    /// What to keep a schema under. See [`meshrow_disk::Disk::schema_edition`].
    pub fn schema_edition(&self) -> u64 {
        self.0.disk.schema_edition()
    }

    /// The schema of the latest commit.
    pub async fn schema(&self) -> Result<Arc<Schema>, ApiError> {
        let readers = self.readers()?;
        unblock(move || Ok(readers.schema()?)).await
    }

    /// The part of that which a caller may see.
    pub async fn schema_for(&self, caller: Caller) -> Result<Arc<Schema>, ApiError> {
        let readers = self.readers()?;
        unblock(move || caller.visible(&readers.schema()?)).await
    }

    /// Like [`schema`](Self::schema), and quick unless that has changed.
    pub(super) async fn latest_schema(&self) -> Result<Arc<Schema>, ApiError> {
        let number = self.schema_edition();
        let known = self.0.normaliser.0.read().clone().filter(|(loaded, _)| *loaded == number);
        if let Some((_, schema)) = known {
            return Ok(schema);
        }
        let schema = Box::pin(self.schema()).await?;
        *self.0.normaliser.0.write() = Some((number, schema.clone()));
        Ok(schema)
    }
}

/// Whether these statements take too long to read on a thread that other clients need.
pub(super) fn is_long<'a>(statements: impl Iterator<Item = &'a str>) -> bool {
    statements.map(str::len).sum::<usize>() > INLINE_SQL_BYTES
}

pub(super) fn normalise(
    given: Vec<Statement>,
    schema: &Arc<Schema>,
    caller: &Caller,
) -> Result<Statements, ApiError> {
    let is_slow =
        is_long(given.iter().map(|it| &*it.sql)) || is_large(given.iter().map(Statement::size));
    aside_if(is_slow, || Statements::new(given, schema.clone(), caller.clone()))
}
