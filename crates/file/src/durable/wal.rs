//! The write-ahead log, read through its map.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub(crate) use meshrow_pages::wal::{FRAME_HEADER, Frame, Generation, WAL_HEADER};

use crate::file::mapped::Mapped;

pub(super) type Wal<'a> = meshrow_pages::wal::Wal<'a, Mapped>;

impl meshrow_pages::wal::WalFile for Mapped {
    fn bytes(&self, offset: usize, len: usize) -> io::Result<Option<&[u8]>> {
        self.bytes(offset, len)
    }

    fn write_header(&self, header: &[u8]) -> io::Result<()> {
        self.file().write_all_at(header, 0)
    }
}

/// A file that SQLite, or the store, keeps beside the database.
pub(crate) fn beside(database: &Path, suffix: &str) -> PathBuf {
    let mut path = database.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}
