//! Keeps an open file from being read without its write-ahead log.
//!
//! SQLite looks for the log beside the name that it was given. Through a hard link, or a mount of the
//! file alone, it would find none, and show the old and torn pages that checkpoints have left.
//!
//! So the file's own header says that it cannot be read. Connections that have the log never see
//! that, since each commit ends with the first page. The exception is the moment at which a
//! checkpoint has copied the whole log. For that moment the header is readable, and the database is
//! [padded](Padding) to be longer than the file. Connections that have the log's index take the length
//! from there, and all others call the file malformed.
//!
//! A closed file can be read by itself. Its header then tells SQLite to make no log where there is
//! none. Such a connection looks at the header before each read, and so fails once the file is open
//! again. `journal/second-names.md` has the designs that lost.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use meshrow_pages::header::{self, FIRST_TRUNK, FREE_PAGES};
use rusqlite::Connection;

use super::commit::RawCommit;
use super::hold::commit_nothing;
use crate::Result;
use crate::file::mapped::Mapped;
use crate::integrity::checksums::LOCK_BYTE;
use crate::integrity::seal;

pub(super) const PADDING_PAGES: u32 = 2;

/// Of one database.
#[derive(Default)]
pub(crate) struct Guard {
    is_on: AtomicBool,
    /// Where the file ends while the database is padded, and otherwise zero.
    end: AtomicU64,
}

impl Guard {
    pub fn is_on(&self) -> bool {
        self.is_on.load(SeqCst)
    }

    /// Call it as the file is opened, with what its header shows.
    pub fn resume(&self, was_on: bool) {
        self.is_on.store(was_on, SeqCst);
    }

    /// Whether a checkpoint must skip the page at this offset.
    pub fn leaves_out(&self, offset: u64) -> bool {
        self.file_len(u64::MAX) <= offset
    }

    /// How long the file must be for a database of `len` bytes.
    pub fn file_len(&self, len: u64) -> u64 {
        Some(self.end.load(SeqCst)).filter(|end| *end > 0).unwrap_or(len)
    }
}

/// No other program may still need the file's own first page.
pub(super) fn turn_on(main: &Mapped) -> io::Result<()> {
    main.guard().is_on.store(true, SeqCst);
    let header = || main.bytes(0, seal::HEADER_BYTES).map(|it| it.map(<[u8]>::to_vec));
    let found = header()?;
    set_needs_wal(main, true)?;
    // Or a power cut could leave the old header before torn pages.
    if header()? == found { Ok(()) } else { main.sync() }
}

/// Changes the header in the file, if it is guarded.
pub(crate) fn set_needs_wal(main: &Mapped, needs_wal: bool) -> io::Result<()> {
    if !main.guard().is_on() {
        return Ok(());
    }
    let (_writing, mut found) = (main.checksums().writing.lock(), [0; seal::HEADER_BYTES]);
    main.file().read_exact_at(&mut found, 0)?;
    let mut header = found;
    if seal::is_sealed(&header) {
        seal::set_needs_wal(&mut header, needs_wal);
    }
    if header == found { Ok(()) } else { main.file().write_all_at(&header, 0) }
}

/// What a guarded file gets in place of this page, if it is the first.
pub(crate) fn guarded_copy(main: &Mapped, page: &[u8]) -> Option<Vec<u8>> {
    (main.guard().is_on() && seal::is_first_page(page) && seal::is_sealed(page)).then(|| {
        let mut copy = page.to_vec();
        seal::set_needs_wal(&mut copy, true);
        copy
    })
}

/// Adds two free pages at the database's end, and takes them away again. The last is all zeros, so the
/// file can do without it. Where they stay, as after a crash, they are free pages like any other.
pub(super) struct Padding {
    main: Mapped,
    wal: Mapped,
    /// Is idle but for these commits.
    lock: Connection,
    added: Option<Added>,
}

#[derive(Clone, Copy)]
struct Added {
    /// The number of the commit that added them.
    commit: u32,
    pages: [u32; PADDING_PAGES as usize],
    /// The database's length, and its first trunk, from before.
    old_len: u32,
    old_trunk: u32,
}

impl Padding {
    pub fn new(main: &Mapped, wal: &Mapped, lock: Connection) -> Self {
        Self { main: main.clone(), wal: wal.clone(), lock, added: None }
    }

    /// Runs a checkpoint that may reach the log's end. A further try commits nothing unless the pages
    /// were removed meanwhile, so the reads that are in its way can catch up with it.
    pub fn around<T>(
        &mut self,
        writer: &Connection,
        checkpoint: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let added = self.intact().map_or_else(|| self.add(writer), Ok)?;
        let [_, leaf] = self.added.insert(added).pages;
        let size = self.main.checksums().page_size().unwrap_or(0) as u64;
        self.main.guard().end.store(u64::from(leaf - 1) * size, SeqCst);
        let outcome = checkpoint();
        self.main.guard().end.store(0, SeqCst);
        outcome
    }

    /// Call it before a batch, which would use the pages. The file would then grow at each checkpoint.
    pub fn remove(&mut self, writer: &Connection) -> Result<()> {
        let Some(Added { old_len, old_trunk, .. }) = self.intact().and(self.added.take()) else {
            return Ok(());
        };
        let (commit, mut first) = self.begin(writer)?;
        let free = header::get(&first, FREE_PAGES) - PADDING_PAGES;
        put_words(&mut first, FIRST_TRUNK.start, [old_trunk, free]);
        commit.end_with(first, old_len).map(drop)
    }

    fn add(&self, writer: &Connection) -> Result<Added> {
        let (mut commit, mut first) = self.begin(writer)?;
        let (size, old_len, old_trunk) =
            (first.len(), seal::pages(&first), header::get(&first, FIRST_TRUNK));
        let after = |page: u32| page + 1 + u32::from(page as usize * size == LOCK_BYTE);
        let (trunk, leaf, mut page) = (after(old_len), after(after(old_len)), vec![0; size]);
        commit.add(leaf, &page)?;
        // A trunk has the next trunk's number, a count of leaves, and their numbers.
        put_words(&mut page, 0, [old_trunk, 1, leaf]);
        commit.add(trunk, &page)?;
        let free = header::get(&first, FREE_PAGES) + PADDING_PAGES;
        put_words(&mut first, FIRST_TRUNK.start, [trunk, free]);
        commit.end_with(first, leaf)?;
        let commit = self.main.checksums().last_shown();
        Ok(Added { commit, pages: [trunk, leaf], old_len, old_trunk })
    }

    /// The pages, if every commit since theirs has been empty.
    fn intact(&self) -> Option<Added> {
        self.added.filter(|it| self.main.checksums().last_change() == it.commit)
    }

    /// Also gives the first page.
    fn begin(&self, writer: &Connection) -> Result<(RawCommit<'_>, Vec<u8>)> {
        // Only a commit of SQLite's own starts the log over, or clears what a failed one left in the index.
        commit_nothing(writer)?;
        let frames = self.main.checksums().committed_frames();
        let commit = RawCommit::unsynced(&self.lock, (&self.main, &self.wal), frames)?;
        let first = commit.old_first.to_vec();
        Ok((commit, first))
    }
}

fn put_words<const N: usize>(page: &mut [u8], at: usize, words: [u32; N]) {
    page[at..][..4 * N].copy_from_slice(words.map(u32::to_be_bytes).as_flattened());
}
