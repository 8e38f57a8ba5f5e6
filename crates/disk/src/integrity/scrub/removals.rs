//! Notices that one of the node's open files has been removed or replaced. The node could go on
//! writing to it, and nothing that it wrote would outlast the process. It also looks for damage in the
//! log and the patches, which are seldom read until a recovery needs them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use meshrow_log::{Position, Reader, Record};
use meshrow_store::{Companions, has_lost_name};

use crate::directory::{LOG, if_there};
use crate::writer::Writer;
use crate::writer::command::{FailWithoutLog, Settle, WatchFiles};
use crate::{Error, Run};

/// The files of a member or a follower, as it opened them.
pub struct OpenFiles {
    db_path: PathBuf,
    /// The open file keeps its number from being used again.
    inode: Option<u64>,
    log: Reader,
    companions: Companions,
}

fn lost(what: &str) -> Result<(), Error> {
    Err(Error::Damaged(format!("{what} was removed or replaced while the node ran")))
}

impl OpenFiles {
    pub fn new(db_path: PathBuf, log: Reader, companions: Companions) -> Self {
        Self { inode: inode(&db_path).flatten(), db_path, log, companions }
    }

    pub fn check_tables(&self) -> Result<(), Error> {
        let is_lost = inode(&self.db_path).is_some_and(|now| now.is_none() || now != self.inode);
        if is_lost { lost("data.db") } else { Ok(()) }
    }

    pub fn check_others(&self) -> Result<(), Error> {
        if self.log.any_segment(&self.db_path.with_file_name(LOG), has_lost_name) {
            lost("a file of the log")
        } else if self.companions.has_lost_patches() {
            lost("data.db-patches")
        } else {
            self.companions.restart_if_index_is_lost();
            Ok(())
        }
    }
}

pub struct Removals<'a> {
    run: &'a Run,
    files: OpenFiles,
    /// The last damage in the log that the tables no longer depend on.
    settled: Position,
}

impl<'a> Removals<'a> {
    pub fn watch(run: &'a Run) -> Result<Self, Error> {
        let db_path = run.shared.db_path.clone();
        let inode = inode(&db_path).flatten();
        let (log, companions) = run.ask(WatchFiles)?;
        Ok(Self { run, files: OpenFiles { db_path, inode, log, companions }, settled: 0 })
    }

    /// Fails if the directory must be opened again.
    pub fn check(&self) -> Result<(), Error> {
        self.files.check_tables()?;
        self.files.check_others().or_else(|error| self.run.ask(FailWithoutLog(error)))
    }

    /// Makes the tables do without whichever is damaged. Fails if the directory must be opened again.
    pub fn read_log_and_patches(&mut self) -> Result<(), Error> {
        let records = self.files.log.intact().take_while(|_| self.run.is_current());
        if let Some(at) = records.filter_map(damage).last().filter(|at| *at > self.settled) {
            let warning = format!("the log is damaged at {at}; that part is not served");
            tracing::warn!("{warning}");
            self.run.ask(Settle)?;
            (self.settled, self.run.shared.stats.lock().log_damage) = (at, Some(warning));
        }
        // Closing the file syncs it, and removes its patches.
        match self.files.companions.has_damaged_patches() {
            Ok(true) => Err(Error::Storage("data.db-patches is damaged".into())),
            _ => Ok(()),
        }
    }
}

fn damage(read: Result<Record, meshrow_log::Error>) -> Option<Position> {
    if let Err(meshrow_log::Error::Damaged(at)) = read { Some(at) } else { None }
}

pub fn files(Writer { replica, .. }: &mut Writer) -> Result<(Reader, Companions), Error> {
    Ok((replica.log.reader().clone(), replica.db.companions()?))
}

/// No write comes between its two steps.
pub fn fail_without_log(writer: &mut Writer, error: Error) -> Result<(), Error> {
    stand_alone(writer).and(Err(error))
}

/// Syncs the tables, which have every write, and gives the log a new file that continues them.
fn stand_alone(writer: &mut Writer) -> Result<(), Error> {
    writer.replica.settle()?;
    writer.dir.check_in_place()?;
    std::fs::create_dir_all(writer.dir.log_path())?;
    meshrow_log::sync_dir(writer.dir.path())?;
    writer.replica.log.close_segment()?;
    writer.replica.settle()
}

/// Gives `None` if the disk does not say.
fn inode(db_path: &Path) -> Option<Option<u64>> {
    if_there(db_path.metadata()).map(|it| it.map(|it| it.ino())).ok()
}
