//! A database that waits on the disk to take the live one's place.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use crate::durable::Pages;
use crate::file;
use crate::file::mapped::Mapped;
use crate::integrity::checksums::{Checksum, Checksums, checksum};
use crate::integrity::imprint;
use crate::{Error, PageSnapshot, Result};

/// For as long as this lives, each page that is read from the file is checked against what was
/// written there. The file goes when this is dropped.
pub struct StagedFile {
    path: PathBuf,
    main: Mapped,
    len: Arc<AtomicU64>,
}

/// The pages that a staged file has so far, for another thread.
#[derive(Clone)]
pub struct Arrived {
    main: Mapped,
    len: Arc<AtomicU64>,
}

impl StagedFile {
    /// An empty file in `dir`.
    pub fn create(dir: &Path) -> io::Result<Self> {
        let path = dir.join(format!("{:016x}.db", fastrand::u64(..)));
        File::create_new(&path)?;
        Ok(Self { main: Mapped::open(&path)?, path, len: Arc::default() })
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
        let (checksums, len) = (self.main.checksums(), self.len.load(SeqCst));
        let in_header = || imprint::page_size_in_wal_mode(pages.get(..imprint::HEADER_BYTES)?);
        let size = checksums.staged_page_size().or_else(in_header);
        let size = size.ok_or_else(|| io::Error::other("the image is not a node's database"))?;
        checksums.stage(size);
        for (page, bytes) in (len / size as u64 + 1..).zip(pages.chunks_exact(size)) {
            checksums.on_checkpoint([(page as u32, checksum(bytes))]);
        }
        self.main.file().write_all_at(pages, len)?;
        self.len.store(len + pages.len() as u64, SeqCst);
        Ok(())
    }

    pub fn arrived(&self) -> Arrived {
        Arrived { main: self.main.clone(), len: self.len.clone() }
    }

    /// Its pages, once all have arrived.
    pub fn still(&self, scratch: &Path) -> Result<Arc<PageSnapshot>> {
        let conn = file::open(&self.path)?.ok_or_else(|| Error::Damaged("it is blank".into()))?;
        PageSnapshot::of_scratch(&conn, &self.path, scratch)
    }

    /// Frees the disk of the pages that `shadow` has replaced, so that the two take the room of one
    /// file. From now on this one may be read only through that shadow.
    pub fn yield_to(&self, shadow: &dyn Pages) -> Result<()> {
        let (mut replaced, size) = (shadow.written(), shadow.page_bytes());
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

impl Arrived {
    pub fn bytes(&self) -> u64 {
        self.len.load(SeqCst)
    }
}

impl Pages for Arrived {
    fn bytes(&self) -> u64 {
        self.bytes()
    }

    fn page_bytes(&self) -> u64 {
        self.main.checksums().staged_page_size().map_or(file::PAGE_BYTES.into(), |it| it as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        self.main.file().read_exact_at(out, offset)?;
        let size = self.page_bytes();
        let mut pages = ((offset / size) as u32 + 1..).zip(out.chunks(size as usize));
        match pages.all(|(page, bytes)| self.first_checksum(page) == Some(checksum(bytes))) {
            true => Ok(()),
            false => Err(io::Error::other("a staged page does not match its checksum")),
        }
    }

    fn is_free(&self, _: u32) -> bool {
        false
    }

    fn began_as(&self, _: &Checksums) -> Option<u32> {
        None
    }

    fn first_checksum(&self, page: u32) -> Option<Checksum> {
        Some(self.main.checksums().in_file(page))
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}
