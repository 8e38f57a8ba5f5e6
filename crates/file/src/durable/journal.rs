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
//! - Head: The format (1 or 2); the WAL's two salts as one number, and how many of its frames the record
//!   reaches; the page size; the database's length in pages.
//! - Each patch: The page number; the hash of the patched page; the length of its runs; the runs.
//! - Each run: How many 8-byte words to skip, how many follow, and those words.
//! - End: 0, and the hash of the record so far.
//!
//! A record of format 2 has [bundles](super::bundle) in the place of patches.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Instant;

use meshrow_core::rows::{put_varint, take_varint};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};
use zstd::bulk::Decompressor;

use super::bundle::{Bundle, Packer, Packing, put_head, take_head};
use super::wal::{Generation, beside};
use crate::{Error, Result};

const PLAIN: u64 = 1;
const PACKED: u64 = 2;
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

pub(super) type Record<'a> = (Mark, Patches<'a>);

/// Those of one record, in order of their pages.
#[derive(Clone, Copy)]
pub(super) struct Patches<'a> {
    bytes: &'a [u8],
    is_packed: bool,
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
    packer: Packer,
    /// Of the open record: where it began, and whether it has bundles.
    start: u64,
    is_packed: bool,
}

impl Journal {
    /// Starts one after all that the folder has.
    pub fn create(folder: &Folder) -> io::Result<Self> {
        let number = folder.list()?.last().map_or(1, |last| last + 1);
        let file = File::create_new(folder.path(number))?;
        sync_dir(&folder.dir)?;
        let (buffer, runs, packer, start, is_packed) = Default::default();
        let hasher = Xxh3Default::new();
        Ok(Self {
            number,
            bytes: 0,
            records: 0,
            file,
            buffer,
            runs,
            hasher,
            packer,
            start,
            is_packed,
        })
    }

    /// Goes on in a new file.
    pub fn turn(&mut self, folder: &Folder) -> io::Result<()> {
        let next = Self::create(folder)?;
        *self = Self { packer: std::mem::take(&mut self.packer), ..next };
        Ok(())
    }

    pub fn is_missing_from(&self, folder: &Folder) -> bool {
        super::has_lost_name(&self.file, &folder.path(self.number))
    }

    pub fn start_record(&mut self, mark: Mark, packing: Packing) {
        (self.start, self.is_packed) = (self.bytes, self.packer.is_wanted(packing));
        let format = if self.is_packed { PACKED } else { PLAIN };
        let Mark { generation, frames, page_size, pages } = mark;
        for number in [format, generation, frames.into(), page_size as u64, pages.into()] {
            put_varint(&mut self.buffer, number);
        }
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
        if !self.is_packed {
            put_head(&mut self.buffer, page, hash, self.runs.len());
            self.buffer.extend_from_slice(&self.runs);
        } else if self.packer.add(page, hash, &self.runs) {
            self.packer.finish(&mut self.buffer)?;
        }
        if self.buffer.len() < WRITE_BYTES {
            return Ok(());
        }
        self.hasher.update(&self.buffer);
        self.write()
    }

    /// Ends the record and syncs it.
    pub fn finish_record(&mut self) -> io::Result<()> {
        self.packer.finish(&mut self.buffer)?;
        put_varint(&mut self.buffer, 0);
        self.hasher.update(&self.buffer);
        self.buffer.extend_from_slice(&self.hasher.digest().to_le_bytes());
        self.hasher.reset();
        self.write()?;
        self.records += 1;
        let began = Instant::now();
        self.file.sync_data()?;
        self.packer.on_synced(self.bytes - self.start, began.elapsed());
        Ok(())
    }

    fn write(&mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer)?;
        self.bytes += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }
}

/// A journal's whole records, each with its patches. A torn one ends it.
pub(super) fn records(mut journal: &[u8]) -> Result<Vec<Record<'_>>> {
    let mut records = Vec::new();
    while let Some((format, mark, bytes)) = take_record(&mut journal) {
        if !matches!(format, PLAIN | PACKED) {
            let reason = format!(
                "the page journal has format {format}, and this Meshrow reads up to {PACKED}"
            );
            return Err(Error::Storage(reason));
        }
        records.push((mark, Patches { bytes, is_packed: format == PACKED }));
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

/// A page, its hash and its runs. A bundle has that form too.
fn take_patch<'a>(input: &mut &'a [u8]) -> Option<(u32, u64, &'a [u8])> {
    let (page, hash, len) = take_head(input)?;
    Some((page, hash, input.split_off(..len)?))
}

impl<'a> Patches<'a> {
    fn parts(mut self) -> impl Iterator<Item = (u32, u64, &'a [u8])> {
        std::iter::from_fn(move || take_patch(&mut self.bytes))
    }
}

/// By page number.
pub(super) fn last_hashes(records: &[Record<'_>]) -> Vec<Option<u64>> {
    let pages = records.last().map_or(0, |(mark, _)| mark.pages);
    let mut hashes = vec![None; pages as usize + 1];
    let mut note = |page: u32, hash| _ = hashes.get_mut(page as usize).map(|it| *it = Some(hash));
    for (_, patches) in records {
        for (page, hash, bytes) in patches.parts() {
            if !patches.is_packed {
                note(page, hash);
            } else if let Some(bundle) = Bundle::read(bytes) {
                bundle.heads().for_each(|(page, hash, _)| note(page, hash));
            }
        }
    }
    hashes
}

/// Gives the page and the runs of each patch of these `pages`, oldest first.
pub(super) fn each_patch(
    records: &[Record<'_>],
    pages: RangeInclusive<u32>,
    mut take: impl FnMut(u32, &[u8]),
) -> io::Result<()> {
    let mut decompressor = Decompressor::new()?;
    for (_, patches) in records {
        for (first, last, bytes) in patches.parts().take_while(|it| it.0 <= *pages.end()) {
            if !patches.is_packed && pages.contains(&first) {
                take(first, bytes);
            } else if patches.is_packed && last >= u64::from(*pages.start()) {
                let bundle = Bundle::read(bytes).ok_or(io::ErrorKind::InvalidData)?;
                let (runs, mut end) = (bundle.unpack(&mut decompressor)?, 0);
                for (page, _, len) in bundle.heads() {
                    end += len;
                    if pages.contains(&page) {
                        take(page, &runs[end - len..end]);
                    }
                }
            }
        }
    }
    Ok(())
}

fn take_hash(input: &mut &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(input.split_off(..8)?.try_into().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_and_plain_records_give_the_same_patches_of_any_range() {
        let read = |packings: [Packing; 3]| {
            let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
            let folder = Folder { dir: dir.path().to_owned(), database: PathBuf::new() };
            let mut journal = Journal::create(&folder).unwrap();
            for (packing, pages) in packings.into_iter().zip([900, 0, 500]) {
                journal.start_record(Mark { pages: 800, ..Mark::default() }, packing);
                for page in (1..pages).filter(|page| page % 7 != pages % 7) {
                    let runs = Vec::from_iter((0..rng.usize(..2000)).map(|_| rng.u8(..4)));
                    journal.add_runs(page, rng.u64(..), |out| out.extend(runs)).unwrap();
                }
                journal.finish_record().unwrap();
            }
            let bytes = fs::read(folder.path(1)).unwrap();
            let (whole, mut patches) = (records(&bytes).unwrap(), Vec::new());
            assert_eq!((whole.len(), records(&bytes[..bytes.len() - 1]).unwrap().len()), (3, 2));
            for pages in (1..=900).step_by(29).map(|it| it..=it).chain([70..=300, 1..=u32::MAX]) {
                each_patch(&whole, pages, |page, runs| patches.push((page, runs.to_vec())))
                    .unwrap();
            }
            (bytes.len(), (last_hashes(&whole), patches))
        };
        let (plain, packed) = (read([Packing::Never; 3]), read([Packing::Always; 3]));
        let mixed = read([Packing::Always, Packing::Never, Packing::Never]);
        assert!(plain.1.1.len() > 1500 && plain.1 == packed.1 && plain.1 == mixed.1);
        assert!(packed.0 < plain.0 / 2);
    }
}
