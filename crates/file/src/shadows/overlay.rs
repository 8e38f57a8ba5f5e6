//! A private file: a snapshot's pages, if any, under whatever has been written over them.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use foldhash::HashSet;
use meshrow_pages::header::{CHANGES, CHANGES_COPY, PAGE_COUNT, VERSIONS};

use super::places::Places;
use super::snapshot::Snapshot;
use crate::Result;
use crate::budget::PageFile;
use crate::durable::Pages;

const JOURNAL_BLOCK_BYTES: u64 = 4 << 10;

pub struct Overlay {
    pub base: Option<Snapshot>,
    /// In place of `base`.
    pub still: Option<Arc<dyn Pages>>,
    still_bytes: u64,
    /// Present while a still of the same commit may take the place of `base`.
    pub may_detach: Option<mpsc::Sender<()>>,
    pub len: u64,
    block_bytes: u64,
    /// For each block that has been written, its number in `written`.
    places: Places,
    /// The pages that have been written since [`take_fresh`](Self::take_fresh), once that is called.
    fresh: Option<HashSet<u32>>,
    written: PageFile,
    change_count: u32,
    is_spoiled: bool,
}

impl Overlay {
    pub fn new(dir: PathBuf) -> Self {
        let (places, written) = (Places::default(), PageFile::new(dir.into()));
        Self {
            base: None,
            still: None,
            still_bytes: 0,
            may_detach: None,
            len: 0,
            block_bytes: JOURNAL_BLOCK_BYTES,
            places,
            fresh: None,
            written,
            change_count: 0,
            is_spoiled: false,
        }
    }

    /// Forgets what was written, and lets go of the snapshot.
    pub fn clear(&mut self) -> Result<()> {
        if self.len > 0 {
            let mut count = [0; 4];
            self.read(CHANGES.start as u64, &mut count)?;
            self.change_count = u32::from_be_bytes(count);
        }
        (self.len, self.places, self.may_detach) = (0, Places::default(), None);
        self.written.clear();
        self.base.as_mut().map_or(Ok(()), Snapshot::end)
    }

    /// Becomes a copy of the latest commit, and gives SQLite's number for its schema.
    pub fn renew(&mut self) -> Result<u32> {
        self.clear()?;
        let Some(base) = &mut self.base else { return Ok(0) };
        let (schema, pages) = (base.begin()?, base.pages);
        self.block_bytes = base.page_bytes;
        self.start(pages).map(|()| schema)
    }

    /// Lets go of the snapshot, and makes every further read fail.
    pub fn spoil(&mut self) {
        (self.base, self.is_spoiled) = (None, true);
    }

    /// Lets go of the snapshot, whose pages the still has too.
    pub fn detach(&mut self, still: Arc<dyn Pages>) {
        if self.may_detach.take().is_some() {
            (self.base, self.still_bytes, self.still) = (None, still.bytes(), Some(still));
        }
    }

    /// Becomes a copy of a still for good.
    pub fn lay_over(&mut self, still: Arc<dyn Pages>) -> Result<()> {
        self.still_bytes = still.bytes();
        let pages = (self.still_bytes / still.page_bytes()) as u32;
        (self.block_bytes, self.still) = (still.page_bytes(), Some(still));
        self.start(pages)
    }

    fn start(&mut self, pages: u32) -> Result<()> {
        self.len = u64::from(pages) * self.block_bytes();
        let mut header = [0; 100];
        self.read(0, &mut header)?;
        // The copy has no write-ahead log. A new count makes SQLite drop the pages in its cache.
        let count = self.change_count.wrapping_add(1).to_be_bytes();
        header[VERSIONS].fill(1);
        header[CHANGES].copy_from_slice(&count);
        header[PAGE_COUNT].copy_from_slice(&pages.to_be_bytes());
        header[CHANGES_COPY].copy_from_slice(&count);
        Ok(self.write(0, &header)?)
    }

    pub fn has_written(&self, block: u64) -> bool {
        self.places.get(block).is_some()
    }

    /// Also those that the still has written.
    pub fn written(&self) -> Vec<u32> {
        let below = self.still.iter().flat_map(|still| still.written());
        self.places.blocks().map(|block| block as u32 + 1).chain(below).collect()
    }

    /// The first call gives nothing.
    pub fn take_fresh(&mut self) -> Vec<u32> {
        self.fresh.replace(HashSet::default()).into_iter().flatten().collect()
    }

    /// If the pages in `bytes` begin with some that are the still's, gives that and their length.
    pub fn left_to_still(&self, bytes: Range<u64>) -> Option<(Arc<dyn Pages>, usize)> {
        let (still, size) = (self.still.as_ref().filter(|_| !self.is_spoiled)?, self.block_bytes());
        let pages = (bytes.start..bytes.end.min(self.still_bytes)).step_by(size as usize);
        let count = pages.take_while(|at| !self.has_written(at >> size.ilog2())).count();
        (count > 0).then(|| (still.clone(), count * size as usize))
    }

    /// Gives zeros where there is nothing.
    pub fn read(&self, at: u64, out: &mut [u8]) -> io::Result<()> {
        if self.is_spoiled {
            return Err(io::Error::other("this private copy has been given up"));
        }
        for (block, offset, part) in fragments(at, out.len(), self.block_bytes()) {
            let out = &mut out[part];
            match (self.places.get(block), &self.base) {
                (Some(place), _) => {
                    let whole = self.written.get(place, self.block_bytes() as usize)?;
                    out.copy_from_slice(&whole[offset as usize..][..out.len()]);
                }
                (None, Some(base)) if block < base.pages.into() => {
                    base.read(block as u32 + 1, offset, out)?;
                }
                _ => self.read_still(block, offset as usize, out)?,
            }
        }
        Ok(())
    }

    fn read_still(&self, block: u64, offset: usize, out: &mut [u8]) -> io::Result<()> {
        let (size, at) = (self.block_bytes() as usize, block * self.block_bytes());
        match self.still.as_ref().filter(|_| at < self.still_bytes) {
            Some(still) if out.len() == size => still.read(at, out)?,
            Some(still) => {
                let mut page = vec![0; size];
                still.read(at, &mut page)?;
                out.copy_from_slice(&page[offset..][..out.len()]);
            }
            None => out.fill(0),
        }
        Ok(())
    }

    pub fn write(&mut self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let size = self.block_bytes();
        for (block, offset, part) in fragments(at, bytes.len(), size) {
            self.fresh.iter_mut().for_each(|fresh| _ = fresh.insert(block as u32 + 1));
            if part.len() as u64 == size {
                self.store(block, &bytes[part])?;
            } else {
                let mut whole = vec![0; size as usize];
                self.read(block * size, &mut whole)?;
                whole[offset as usize..][..part.len()].copy_from_slice(&bytes[part]);
                self.store(block, &whole)?;
            }
        }
        self.len = self.len.max(at + bytes.len() as u64);
        Ok(())
    }

    fn store(&mut self, block: u64, bytes: &[u8]) -> io::Result<()> {
        match self.places.get(block) {
            Some(place) => self.written.set(place, bytes),
            None => self.written.push(bytes).map(|place| self.places.insert(block, place)),
        }
    }

    pub fn block_bytes(&self) -> u64 {
        self.block_bytes
    }
}

/// Cuts `len` bytes from `at` where blocks end, whose size is a power of two. Gives each piece's block, its offset there, and
/// its range in the bytes.
fn fragments(at: u64, len: usize, size: u64) -> impl Iterator<Item = (u64, u64, Range<usize>)> {
    let end = at + len as u64;
    let bits = size.ilog2();
    (at >> bits..(end + size - 1) >> bits).map(move |block| {
        let (from, to) = (at.max(block * size), end.min((block + 1) * size));
        (block, from - block * size, (from - at) as usize..(to - at) as usize)
    })
}
