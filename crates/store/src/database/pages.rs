//! The file as a run of pages, for snapshots.

use std::path::Path;
use std::sync::Arc;

use super::Database;
use crate::durable::Checkpointer;
use crate::{Error, Result, Still};

impl Database {
    /// The pages as they are now, between batches. Those that change are kept in `scratch`.
    pub fn still(&self, scratch: &Path) -> Result<Arc<Still>> {
        self.live()?.stills.take(&self.conn, &self.path, scratch)
    }

    fn live(&self) -> Result<&Checkpointer> {
        self.checkpointer.as_ref().ok_or_else(|| Error::Storage("this is a scratch file".into()))
    }
}
