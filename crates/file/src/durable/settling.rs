//! Ends the journals of a file, which are all that can mend it.
//!
//! The steps have one order: verify the write-ahead log, copy it into the file, sync both, and only then
//! remove the journals. Each step takes what the one before it gives. If one fails, the files are as a kill
//! would leave them.

use rusqlite::Connection;

use super::journal::Folder;
use super::journal_writer::{checkpoint, damaged};
use super::saved_checksums;
use super::wal::Wal;
use crate::Result;
use crate::file::mapped::Mapped;
use crate::integrity::checksums::checksum;

/// A file in which nobody has met damage, and whose log would give back every commit that has shown.
pub(super) struct Verified<'a> {
    main: &'a Mapped,
    wal: Option<&'a Mapped>,
}

/// The same, once both would also survive a power cut with no journals.
pub(super) struct Synced<'a>(&'a Mapped);

impl<'a> Verified<'a> {
    /// Nothing may commit from now on.
    pub fn check(main: &'a Mapped, wal: Option<&'a Mapped>) -> Result<Self> {
        let checksums = main.checksums();
        let log = wal.map(Wal::open).transpose()?.flatten();
        let frames = log.as_ref().map(Wal::recoverable).transpose()?.unwrap_or_default();
        let is_intact = |number: u32| {
            let frame = frames.get(number as usize);
            frame.is_some_and(|it| checksum(it.bytes) == checksums.of_frame(number))
        };
        if checksums.met_damage() || !checksums.judge((0..checksums.shown().frames).all(is_intact))
        {
            return Err(damaged());
        }
        Ok(Self { main, wal })
    }

    /// Gives the file as much of the log as reads and the disk's room allow. The log keeps the rest.
    pub fn copy(self, conn: &Connection) -> Result<Self> {
        let checksums = self.main.checksums();
        // The journals may lack its last frames.
        self.wal.map(Mapped::sync).transpose()?;
        let (frames, (pages, len)) = (checksums.committed_frames(), checksums.committed_from(0));
        if checkpoint(conn, "PASSIVE").is_ok_and(|it| it.copied == frames) {
            // SQLite goes by the log's index, which has no checksums.
            let is_in_file =
                |page| checksums.in_file(page) == checksums.last_committed(page, frames).0;
            checksums.judge(pages.into_iter().filter(|it| (2..=len).contains(it)).all(is_in_file));
        }
        if checksums.met_damage() { Err(damaged()) } else { Ok(self) }
    }

    pub fn sync(self) -> Result<Synced<'a>> {
        self.wal.map(Mapped::sync).transpose()?;
        self.main.sync()?;
        Ok(Synced(self.main))
    }
}

impl Synced<'_> {
    pub fn remove_journals(self, folder: &Folder) -> Result<()> {
        saved_checksums::save(&folder.saved_checksums(), &self.0.checksums().of_last_commit());
        Ok(folder.remove()?)
    }
}
