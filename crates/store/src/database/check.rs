//! Checks the file's structure, and mends its indexes.

use super::Database;
use crate::{Error, Result, check_structure, check_trees};

impl Database {
    /// Checks the file, between batches. If only indexes are wrong it builds them again, and gives
    /// what it found.
    pub fn check_and_reindex(&mut self) -> Result<Option<String>> {
        let fault = match check_structure(self.connection()) {
            Err(Error::Damaged(fault)) => fault,
            other => return other.map(|()| None),
        };
        check_trees(self.connection())?;
        self.begin()?;
        if let Err(error) = self.connection().execute_batch("REINDEX") {
            let is_duplicate =
                error.sqlite_error_code() == Some(rusqlite::ErrorCode::ConstraintViolation);
            return Err(if is_duplicate { Error::Damaged(fault) } else { error.into() });
        }
        check_structure(self.connection())?;
        self.commit()?;
        Ok(Some(fault))
    }
}
