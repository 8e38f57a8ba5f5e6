//! Gives times, UUIDs and booleans in clients' statements the forms in which they are stored.

use std::sync::Arc;

use meshrow_api::{ApiError, Statement};
use meshrow_schema::Normaliser;
use meshrow_store::budget;
use parking_lot::RwLock;

use super::{Node, ReadOptions, aside_if};

/// A longer statement takes too long to read on a thread that other clients need.
const INLINE_SQL_BYTES: usize = 8 << 10;
/// The memory for reading one byte of a statement, at worst.
const MEMORY_FOR_BYTE: usize = 40;

/// For the schema with this number.
#[derive(Default)]
pub(super) struct Latest(RwLock<Option<(u64, Arc<Normaliser>)>>);

impl Node {
    /// It first waits for the writes in `options`, since one of them may bring a table.
    pub(crate) async fn normalise(
        &self,
        statements: &mut [Statement],
        options: &ReadOptions,
    ) -> Result<(), ApiError> {
        self.wait_for(&options.after, options.timeout).await?;
        let number = self.schema_number();
        let known = self.0.normaliser.0.read().clone().filter(|(loaded, _)| *loaded == number);
        let normaliser = match known {
            Some((_, normaliser)) => normaliser,
            None => {
                let normaliser = Arc::new(Normaliser::new(&Box::pin(self.catalog()).await?));
                *self.0.normaliser.0.write() = Some((number, normaliser.clone()));
                normaliser
            }
        };
        let bytes: usize = statements.iter().map(|statement| statement.sql.len()).sum();
        aside_if(bytes > INLINE_SQL_BYTES, || {
            for statement in statements.iter_mut().filter(|it| normaliser.concerns(it)) {
                let _room = budget::reserve(statement.sql.len() * MEMORY_FOR_BYTE)?;
                normaliser.apply(statement);
            }
            Ok(())
        })
    }
}
