//! Builds the indexes that schema changes have left [unbuilt](crate::rows::unbuilt).

use meshrow_schema::Change;

use super::Database;
use crate::Result;
use crate::rows::unbuilt::mark_only;

impl Database {
    /// The indexes that no query uses yet.
    pub fn unbuilt_indexes(&self) -> &[String] {
        &self.unbuilt
    }

    /// Builds them, between batches. It stops once its sort has taken half of the free disk.
    pub fn build_indexes(&mut self) -> Result<()> {
        if self.unbuilt.is_empty() {
            return Ok(());
        }
        self.begin()?;
        self.unbuilt.clone().iter().try_for_each(|it| self.rebuild_index(it))?;
        self.direct.begin_sql()?;
        self.unbuilt.clear();
        mark_only(&self.conn, &[])?;
        self.commit()?;
        self.reload_schema()
    }

    /// See [`Change::is_heavy`].
    pub fn is_heavy_change(&self, change: &[u8]) -> bool {
        let is_heavy = |it: Change| Ok(it.base == self.catalog.version && it.is_heavy(&self.conn)?);
        // Applying it will report any error.
        Change::decode(change).and_then(is_heavy).unwrap_or(false)
    }
}
