//! Notices that one of the node's open files has been removed or replaced. The node could go on
//! writing to it, and nothing that it wrote would outlast the process. It also looks for damage in the
//! log and the patches, which are seldom read until a recovery needs them.

use std::os::unix::fs::MetadataExt;

use meshrow_log::{Position, Reader, Record};
use meshrow_store::{Companions, has_lost_name};

use crate::directory::{LOG, if_there};
use crate::writer::Writer;
use crate::writer::command::{FailWithoutLog, Settle, WatchFiles};
use crate::{Error, Run};

pub struct Removals<'a> {
    run: &'a Run,
    /// The open file keeps its number from being used again.
    inode: Option<u64>,
    log: Reader,
    companions: Companions,
    /// The last damage in the log that the tables no longer depend on.
    settled: Position,
}

impl<'a> Removals<'a> {
    pub fn watch(run: &'a Run) -> Result<Self, Error> {
        let inode = inode(run).flatten();
        let (log, companions) = run.ask(WatchFiles)?;
        Ok(Self { run, inode, log, companions, settled: 0 })
    }

    /// Fails if the directory must be opened again.
    pub fn check(&self) -> Result<(), Error> {
        let lost =
            |what| Error::Damaged(format!("{what} was removed or replaced while the node ran"));
        if inode(self.run).is_some_and(|now| now.is_none() || now != self.inode) {
            return Err(lost("data.db"));
        }
        let log_path = self.run.shared.db_path.with_file_name(LOG);
        let error = if self.log.any_segment(&log_path, has_lost_name) {
            lost("a file of the log")
        } else if self.companions.has_lost_patches() {
            lost("data.db-patches")
        } else {
            self.companions.restart_if_index_is_lost();
            return Ok(());
        };
        self.run.ask(FailWithoutLog(error))
    }

    /// Makes the tables do without whichever is damaged. Fails if the directory must be opened again.
    pub fn read_log_and_patches(&mut self) -> Result<(), Error> {
        let records = self.log.intact().take_while(|_| self.run.is_current());
        if let Some(at) = records.filter_map(damage).last().filter(|at| *at > self.settled) {
            let warning = format!("the log is damaged at {at}; that part is not served");
            tracing::warn!("{warning}");
            self.run.ask(Settle)?;
            (self.settled, self.run.shared.stats.lock().log_damage) = (at, Some(warning));
        }
        // Closing the file syncs it, and removes its patches.
        match self.companions.has_damaged_patches() {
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
fn inode(run: &Run) -> Option<Option<u64>> {
    if_there(run.shared.db_path.metadata()).map(|it| it.map(|it| it.ino())).ok()
}
