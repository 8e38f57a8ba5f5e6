//! A database that waits on the disk to take the live one's place.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use crate::file::mapped::Mapped;
use crate::integrity::seal;
use crate::{Database, Result};

/// For as long as this lives, each page that is read from the file is checked against what was
/// written there. The file goes when this is dropped.
pub struct StagedFile {
    path: PathBuf,
    main: Mapped,
    len: u64,
}

impl StagedFile {
    /// An empty file in `dir`.
    pub fn create(dir: &Path) -> io::Result<Self> {
        let path = dir.join(format!("{:016x}.db", fastrand::u64(..)));
        File::create_new(&path)?;
        Ok(Self { main: Mapped::open(&path)?, path, len: 0 })
    }

    /// Whether this is the name of such a file, or of one that SQLite keeps beside it.
    pub fn has_made(name: &str) -> bool {
        let is_id = |id: &str| id.len() == 16 && id.bytes().all(|it| it.is_ascii_hexdigit());
        name.split_once(".db").is_some_and(|(id, _)| is_id(id))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// For a file that SQLite fills, through the store's own file layer.
    pub fn expect_pages_of(&self, size: usize) {
        self.main.checksums().stage(size);
    }

    /// Takes the database's next pages.
    pub fn push(&mut self, pages: &[u8]) -> io::Result<()> {
        let checksums = self.main.checksums();
        let in_header = || seal::page_size_in_wal_mode(pages.get(..seal::HEADER_BYTES)?);
        let size = checksums.staged_page_size().or_else(in_header);
        let size = size.ok_or_else(|| io::Error::other("the image is not a node's database"))?;
        checksums.stage(size);
        for (page, bytes) in (self.len / size as u64 + 1..).zip(pages.chunks_exact(size)) {
            checksums.on_checkpoint(page as u32, crate::integrity::checksums::checksum(bytes));
        }
        self.main.file().write_all_at(pages, self.len)?;
        self.len += pages.len() as u64;
        Ok(())
    }

    /// Frees the disk of the pages that `fork` has replaced, so that the two take the room of one
    /// file. From now on this one may be read only through that fork.
    pub fn yield_to(&self, fork: &Database) -> Result<()> {
        let pages = fork.pages()?;
        let (mut replaced, size) = (pages.written(), pages.page_bytes());
        replaced.retain(|page| *page > 1);
        replaced.sort_unstable();
        for run in replaced.chunk_by(|a, b| a + 1 == *b) {
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let (at, len) = (u64::from(run[0] - 1) * size, run.len() as u64 * size);
            match fallocate(self.main.file(), hole, at, len) {
                // The install checks for room again before it writes.
                Err(Errno::OPNOTSUPP) => break,
                outcome => outcome.map_err(io::Error::from)?,
            }
        }
        Ok(())
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}
