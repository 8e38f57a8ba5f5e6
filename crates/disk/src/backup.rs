//! A backup is the SQLite file as it was at one moment, with its ledger saved inside.

use std::fs::{self, File};
use std::path::Path;
use std::sync::atomic::AtomicBool;

use meshrow_store::Database;
use tempfile::NamedTempFile;

use crate::directory::SCRATCH;
use crate::replica::Bookmarks;
use crate::snapshot::check_room;
use crate::{Directory, Error, Run};

impl Run {
    /// Makes a backup in a file without a name, while writes go on. This blocks.
    pub fn backup(&self) -> Result<File, Error> {
        let scratch = self.shared.db_path.with_file_name(SCRATCH);
        check_room(&scratch, self.shared.stats.lock().db_bytes)?;
        let copy = NamedTempFile::new_in(scratch)?;
        let frozen = self.on_writer(|writer| writer.replica.freeze())?;
        meshrow_store::copy_to_file(&frozen, copy.path(), &AtomicBool::new(false))?;
        Ok(copy.into_file())
    }
}

impl Directory {
    /// Puts a backup in this empty directory. Like any copy, it joins its fleet as a new member.
    pub fn restore(&self, backup: &Path) -> Result<(), Error> {
        if self.db_path().exists() || self.log_path().exists() {
            return Err(Error::Occupied(self.path().to_owned()));
        }
        let staged = self.scratch().join("restored.db");
        let unusable = |cause: String| Error::BadBackup { path: backup.to_owned(), cause };
        fs::copy(backup, &staged).map_err(|error| unusable(error.to_string()))?;
        check(&staged).map_err(|error| unusable(error.to_string()))?;
        File::open(&staged)?.sync_all()?;
        fs::rename(&staged, self.db_path())?;
        Ok(meshrow_log::sync_dir(self.path())?)
    }
}

fn check(path: &Path) -> Result<(), Box<dyn std::error::Error>> {
    let db = Database::open_scratch(path)?;
    let bookmarks = Bookmarks::read(&db)?.ok_or("for another SQLite file, use `meshrow import`")?;
    if bookmarks.applied != bookmarks.saved.position {
        return Err("it was copied from a running node, and not made by `meshrow backup`".into());
    }
    let verdict: String = db.connection().query_row("PRAGMA quick_check(1)", [], |r| r.get(0))?;
    if verdict == "ok" { Ok(()) } else { Err(verdict.into()) }
}
