//! The files of page patches.
//!
//! `data.db-patches/` exists while a node runs and after it crashes. It holds journals named 1, 2,
//! 3… A journal is a run of records, and one that does not match its hash ends it. Whether anything
//! is missing then shows in the imprint. Numbers are LEB128 and hashes are XXH3-64, little-endian. The
//! folder also has `wal`, a hard link to `data.db-wal`, which is used if another program deletes
//! that after a crash.
//!
//! A record has these parts:
//!
//! - Head: The format (1); the WAL's two salts as one number, and how many of its frames the record
//!   reaches; the page size; the database's length in pages.
//! - Each patch: The page number; the hash of the patched page; the length of its runs; the runs.
//! - Each run: How many 8-byte words to skip, how many follow, and those words.
//! - End: 0, and the hash of the record so far.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use meshrow_core::rows::{put_varint, take_varint};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::patch;
use super::wal::{Generation, beside};
use crate::integrity::checksums;
use crate::{Error, Result};

const FORMAT: u64 = 1;
const WRITE_BYTES: usize = 256 << 10;

/// The folder of journals beside a database.
#[derive(Clone)]
pub(super) struct Folder {
    dir: PathBuf,
    database: PathBuf,
}

/// The state of the database that a record's patches lead to.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Mark {
    pub generation: Generation,
    /// How far into that generation of the write-ahead log.
    pub frames: u32,
    pub page_size: usize,
    /// The database's length, or zero if no commit has said.
    pub pages: u32,
}

pub(super) struct Patch<'a> {
    pub page: u32,
    /// Of the patched page.
    pub hash: u64,
    pub runs: &'a [u8],
}

impl Folder {
    pub fn of(database: &Path) -> Self {
        Self { dir: beside(database, "-patches"), database: database.to_owned() }
    }

    /// A second name for the write-ahead log. After a crash another program may checkpoint that log
    /// with no sync and delete it, and only the log can then mend what a power cut leaves.
    pub fn wal_link(&self) -> PathBuf {
        self.dir.join("wal")
    }

    /// The file that keeps the checksums of pages whose journals are gone.
    pub fn saved_checksums(&self) -> PathBuf {
        beside(&self.database, "-checksums")
    }

    pub fn path(&self, number: u64) -> PathBuf {
        self.dir.join(number.to_string())
    }

    /// The journals' numbers, in order.
    pub fn list(&self) -> io::Result<Vec<u64>> {
        let Some(entries) = if_there(self.dir.read_dir())? else { return Ok(Vec::new()) };
        let mut numbers = Vec::new();
        for entry in entries {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }

    pub fn create(&self, wal: &Path) -> io::Result<()> {
        fs::create_dir_all(&self.dir)?;
        if_there(fs::remove_file(self.wal_link()))?;
        fs::hard_link(wal, self.wal_link())?;
        sync_parent(&self.dir)
    }

    /// Oldest first, each for good before the next: an old one alone would undo the others' work.
    pub fn remove_before(&self, end: u64) -> io::Result<()> {
        for number in self.list()?.into_iter().filter(|number| *number < end) {
            fs::remove_file(self.path(number))?;
            sync_dir(&self.dir)?;
        }
        Ok(())
    }

    pub fn remove(&self) -> io::Result<()> {
        self.remove_before(u64::MAX)?;
        if_there(fs::remove_dir_all(&self.dir)).map(drop)
    }
}

pub(crate) fn if_there<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    let parent = path.parent().filter(|dir| *dir != Path::new(""));
    sync_dir(parent.unwrap_or(Path::new(".")))
}

fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// The journal being written.
pub(super) struct Journal {
    pub number: u64,
    /// Its length.
    pub bytes: u64,
    pub records: usize,
    file: File,
    buffer: Vec<u8>,
    runs: Vec<u8>,
    hasher: Xxh3Default,
}

impl Journal {
    /// Starts one after all that the folder has.
    pub fn create(folder: &Folder) -> io::Result<Self> {
        let number = folder.list()?.last().map_or(1, |last| last + 1);
        let file = File::create_new(folder.path(number))?;
        sync_dir(&folder.dir)?;
        let (buffer, runs) = Default::default();
        Ok(Self { number, bytes: 0, records: 0, file, buffer, runs, hasher: Xxh3Default::new() })
    }

    pub fn is_missing_from(&self, folder: &Folder) -> bool {
        super::has_lost_name(&self.file, &folder.path(self.number))
    }

    pub fn start_record(&mut self, mark: Mark) {
        let Mark { generation, frames, page_size, pages } = mark;
        for number in [FORMAT, generation, frames.into(), page_size as u64, pages.into()] {
            put_varint(&mut self.buffer, number);
        }
    }

    pub fn add(&mut self, page: u32, older: &[&[u8]], new: &[u8]) -> io::Result<()> {
        self.add_runs(page, checksums::hash(new), |out| patch::diff(older, new, out))
    }

    /// Adds the patch that `write` gives, which leads to a page with this hash.
    pub fn add_runs(
        &mut self,
        page: u32,
        hash: u64,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> io::Result<()> {
        self.runs.clear();
        write(&mut self.runs);
        put_varint(&mut self.buffer, page.into());
        self.buffer.extend_from_slice(&hash.to_le_bytes());
        put_varint(&mut self.buffer, self.runs.len() as u64);
        self.buffer.extend_from_slice(&self.runs);
        if self.buffer.len() < WRITE_BYTES {
            return Ok(());
        }
        self.hasher.update(&self.buffer);
        self.write()
    }

    /// Ends the record and syncs it.
    pub fn finish_record(&mut self) -> io::Result<()> {
        put_varint(&mut self.buffer, 0);
        self.hasher.update(&self.buffer);
        self.buffer.extend_from_slice(&self.hasher.digest().to_le_bytes());
        self.hasher.reset();
        self.write()?;
        self.records += 1;
        self.file.sync_data()
    }

    fn write(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer)?;
        self.bytes += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

/// A journal's whole records, each with its patches. A torn one ends it.
pub(super) fn records(mut journal: &[u8]) -> Result<Vec<(Mark, &[u8])>> {
    let mut records = Vec::new();
    while let Some((format, mark, patches)) = take_record(&mut journal) {
        if format != FORMAT {
            let reason =
                format!("the page journal has format {format}, and this Meshrow reads {FORMAT}");
            return Err(Error::Storage(reason));
        }
        records.push((mark, patches));
    }
    Ok(records)
}

fn take_record<'a>(input: &mut &'a [u8]) -> Option<(u64, Mark, &'a [u8])> {
    let start = *input;
    let [format, generation, frames, page_size, pages] = [(); 5].map(|()| take_varint(input));
    let (frames, pages) = (frames? as u32, pages? as u32);
    let mark = Mark { generation: generation?, frames, page_size: page_size? as usize, pages };
    let body = *input;
    while *input.first()? != 0 {
        take_patch(input)?;
    }
    let patches = &body[..body.len() - input.len()];
    *input = &input[1..];
    let hash = xxh3_64(&start[..start.len() - input.len()]);
    (take_hash(input)? == hash).then_some((format?, mark, patches))
}

pub(super) fn take_patch<'a>(input: &mut &'a [u8]) -> Option<Patch<'a>> {
    let (page, hash) = (take_varint(input)?.try_into().ok()?, take_hash(input)?);
    let len = take_varint(input)? as usize;
    Some(Patch { page, hash, runs: input.split_off(..len)? })
}

fn take_hash(input: &mut &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?))
}
