//! A read that keeps the write-ahead log's frames where they are.

use std::path::Path;

use rusqlite::Connection;

use super::journal_writer::pin;
use super::wal::{Frame, Wal, beside};
use crate::file::mapped::Mapped;
use crate::{Error, Result, file};

/// While it lives no checkpoint reaches the log's end. So the log does not start over, and the
/// file is not cut to the database's length.
pub(super) struct Hold {
    _read: Connection,
    pub main: Mapped,
    pub file: Mapped,
    /// The log's length when it began. The last of these frames is the first page.
    pub frames: u32,
    pub page_size: usize,
    pub pages: u32,
}

impl Hold {
    /// Call it on the writer's thread, between transactions.
    pub fn begin(writer: &Connection, path: &Path) -> Result<Self> {
        let number = |pragma| writer.pragma_query_value(None, pragma, |row| row.get::<_, u32>(0));
        let read = file::connect_unsynced(path)?;
        pin(&read)?;
        // So that the log ends after the read.
        commit_nothing(writer)?;
        let main = Mapped::open(path)?;
        Ok(Self {
            _read: read,
            frames: main.checksums().committed_frames(),
            main,
            file: Mapped::open(&beside(path, "-wal"))?,
            page_size: number("page_size")? as usize,
            pages: number("page_count")?,
        })
    }

    pub fn wal(&self) -> Result<Wal<'_>> {
        Wal::open(&self.file)?.ok_or_else(wal_changed)
    }

    /// The frame of the first page.
    pub fn last(&self) -> Result<Frame<'_>> {
        self.latest()?.next().ok_or_else(wal_changed)?
    }

    /// The frames that the log had, newest first.
    pub fn latest(&self) -> Result<impl Iterator<Item = Result<Frame<'_>>>> {
        let wal = self.wal()?;
        Ok((0..self.frames).rev().map(move |number| wal.frame(number)?.ok_or_else(wal_changed)))
    }
}

/// Adds one frame to the log: the first page, with a new imprint.
pub fn commit_nothing(writer: &Connection) -> Result<()> {
    let id: u32 = writer.pragma_query_value(None, "application_id", |row| row.get(0))?;
    Ok(writer.pragma_update(None, "application_id", id)?)
}

pub(super) fn wal_changed() -> Error {
    Error::Storage("another program changed the write-ahead log under a snapshot".into())
}
