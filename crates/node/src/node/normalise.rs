//! Converts a write's values before it is queued, so that the writer seldom has to.

use std::sync::Arc;

use meshrow_api::{ApiError, Statement};
use meshrow_store::{Caller, Schema, Statements};
use parking_lot::RwLock;

use super::{Node, aside_if, is_large, unblock};

/// A longer statement takes too long to read on a thread that other clients need.
const INLINE_SQL_BYTES: usize = 8 << 10;

/// The schema with this number, or a later one.
#[derive(Default)]
pub(super) struct Latest(RwLock<Option<(u64, Arc<Schema>)>>);

impl Node {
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
        let number = self.schema_number();
        let known = self.0.normaliser.0.read().clone().filter(|(loaded, _)| *loaded == number);
        if let Some((_, schema)) = known {
            return Ok(schema);
        }
        let schema = Box::pin(self.schema()).await?;
        *self.0.normaliser.0.write() = Some((number, schema.clone()));
        Ok(schema)
    }
}

pub(super) fn normalise(
    given: Vec<Statement>,
    schema: &Arc<Schema>,
    caller: &Caller,
) -> Result<Statements, ApiError> {
    let bytes: usize = given.iter().map(|statement| statement.sql.len()).sum();
    let is_slow = bytes > INLINE_SQL_BYTES || is_large(given.iter().map(Statement::size));
    aside_if(is_slow, || Statements::new(given, schema.clone(), caller.clone()))
}
