//! Notices that a file beside the database has been removed or damaged while the node still uses it.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::journal::{self, Folder, if_there};
use super::lockout::{has_lost_name, spoil_index};
use super::recorder::Recorder;
use super::repair::map;
use super::wal::beside;
use crate::Result;
use crate::integrity::unreadable;

/// The files beside an open database, for any thread to look at.
pub struct Companions {
    pub(super) database: PathBuf,
    pub(super) index: Option<Arc<File>>,
    pub(super) recorder: Weak<Mutex<Recorder>>,
    /// How many records each journal is known to have had.
    pub(super) records: BTreeMap<u64, usize>,
}

impl Companions {
    /// Reads all of the patches, and says whether any have become unreadable.
    pub fn has_damaged_patches(&mut self) -> Result<bool> {
        let (folder, mut known) = (Folder::of(&self.database), std::mem::take(&mut self.records));
        known.extend(self.recorder.upgrade().map(|it| it.lock().progress()));
        for number in folder.list()? {
            if let Some(bytes) = if_there(map(&folder.path(number)))? {
                self.records.insert(number, journal::records(&bytes)?.len());
            }
        }
        Ok(self.records.iter().any(|(number, count)| Some(count) < known.get(number)))
    }

    /// Whether the patches that would mend the file after a power cut go to a file without a name.
    pub fn has_lost_patches(&self) -> bool {
        let recorder = self.recorder.upgrade();
        recorder.is_some_and(|it| it.try_lock().is_some_and(|it| it.has_lost_journal()))
    }

    /// Starts the program again if the index of the write-ahead log has lost its name. Other
    /// programs would make a new one, which shows them no later commit. Opening the database again
    /// is not enough, since SQLite keeps the old index while any connection of this process is open.
    pub fn restart_if_index_is_lost(&self) {
        let path = beside(&self.database, "-shm");
        if let Some(index) = self.index.as_ref().filter(|it| has_lost_name(it, &path)) {
            let cause = format!("error: {} was removed while the node ran", path.display());
            // The programs that have the old one would see no later commit either.
            unreadable::restart(&cause, || drop(spoil_index(index)));
        }
    }
}
