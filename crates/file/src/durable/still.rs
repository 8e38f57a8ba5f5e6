//! A *still*: a copy-on-write snapshot of the file's pages at one commit, which holds no read open.
//!
//! An open read would make the write-ahead log grow, and slow every lookup. Instead, a page's old
//! version is saved just before a checkpoint first overwrites it. So a still costs only the pages
//! that change while it lives.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};

use meshrow_pages::{Trunk, header};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::hold::Hold;
use super::state::ask_for;
use crate::file::cold::{Passage, ask_for_pages};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::{Checksum, Checksums, checksum};
use crate::integrity::{alarm, imprint};
use crate::{Error, Result};

const WRITE_BYTES: usize = 256 << 10;
/// Little, so that a check of a cold file keeps no lookup waiting for long at the disk.
const READ_AHEAD: usize = 2 * WRITE_BYTES;
/// The place of a page that holds nothing. It reads as zeros, which cost nothing to send.
const FREE: u32 = u32::MAX;

/// Reading takes no lock, so a thread of the lowest priority cannot hold up a checkpoint.
pub struct PageSnapshot {
    main: Mapped,
    page_size: usize,
    /// The number of its commit, if the file is a live one.
    commit: u32,
    /// For each page, its place in `aside` from 1, or 0 while the file itself has it.
    places: Box<[AtomicU32]>,
    /// For each page. A scratch file has none.
    checksums: OnceLock<Box<[Checksum]>>,
    aside: File,
    /// The pages in `aside`.
    count: AtomicU32,
    spoiled: OnceLock<String>,
    /// For a file that does not fit in memory. Only those who read the still take this lock.
    passage: Option<Mutex<Passage>>,
}

impl PageSnapshot {
    pub(super) fn new(conn: &Connection, path: &Path, scratch: &Path) -> Result<Self> {
        let number = |pragma| conn.pragma_query_value(None, pragma, |row| row.get::<_, u32>(0));
        let main = Mapped::open(path)?;
        Ok(Self {
            passage: Passage::of(&main, main.file().metadata()?.len()).map(Mutex::new),
            checksums: OnceLock::new(),
            commit: main.checksums().last_shown(),
            main,
            page_size: number("page_size")? as usize,
            places: zeros(number("page_count")? as usize),
            aside: tempfile::tempfile_in(scratch)?,
            count: AtomicU32::new(0),
            spoiled: OnceLock::new(),
        })
    }

    /// For a file that has no write-ahead log, and that nobody changes meanwhile.
    pub fn of_scratch(conn: &Connection, path: &Path, scratch: &Path) -> Result<Arc<Self>> {
        let still = Self::new(conn, path, scratch)?;
        let checksums = still.main.checksums();
        let staged = checksums.of_staged(still.places.len() as u32);
        still.checksums.get_or_init(|| staged.unwrap_or_else(|| checksums.of_last_commit()));
        still.blank_free_pages()?;
        Ok(Arc::new(still))
    }

    pub(super) fn page(&self, page: u32) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.page_size];
        self.read(u64::from(page - 1) * self.page_size as u64, &mut bytes).map(|()| bytes)
    }

    pub fn is_free(&self, page: u32) -> bool {
        self.place(page).is_some_and(|place| place.load(SeqCst) == FREE)
    }

    pub(super) fn checksum_of(&self, page: u32) -> Option<Checksum> {
        self.checksums.get()?.get(page as usize - 1).copied().filter(|it| *it != 0)
    }

    /// Its commit's number, if it is of the file that has these checksums.
    pub(super) fn commit_of(&self, file: &Checksums) -> Option<u32> {
        std::ptr::eq(self.main.checksums(), file).then_some(self.commit)
    }

    /// Makes every further read fail.
    fn spoil(&self) {
        self.spoiled.get_or_init(|| "the file has been closed".into());
    }

    pub fn bytes(&self) -> u64 {
        (self.places.len() * self.page_size) as u64
    }

    pub fn page_bytes(&self) -> u64 {
        self.page_size as u64
    }

    /// How much has had to be set aside.
    pub fn bytes_aside(&self) -> u64 {
        u64::from(self.count.load(SeqCst)) * self.page_size as u64
    }

    /// Fills `out` with whole pages, from the one at `offset`. They are those of a file with no
    /// imprint. One that does not match its checksum gives [`io::ErrorKind::InvalidData`].
    pub fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        if let Some(mut passage) = self.passage.as_ref().and_then(Mutex::try_lock) {
            passage.before_read(offset as usize..offset as usize + out.len());
        }
        // The file comes first: a page that a checkpoint was writing meanwhile is aside by now.
        read_or_zero(self.main.file(), offset, out)?;
        let places = self.places.iter().skip(offset as usize / self.page_size);
        for (page, place) in out.chunks_exact_mut(self.page_size).zip(places) {
            match place.load(SeqCst) {
                0 => {}
                FREE => page.fill(0),
                at => self.aside.read_exact_at(page, u64::from(at - 1) * self.page_size as u64)?,
            }
        }
        self.spoiled.get().map_or(Ok(()), |why| Err(io::Error::other(why.clone())))?;
        let first = (offset / self.page_size as u64) as u32 + 1;
        for (page, bytes) in (first..).zip(out.chunks_exact_mut(self.page_size)) {
            let expected = self.checksum_of(page);
            if !self.is_free(page) && expected.is_some_and(|it| it != checksum(bytes)) {
                alarm::raise();
                let message = format!("page {page} does not match its checksum");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            if page == 1 {
                imprint::remove(bytes);
            }
        }
        Ok(())
    }

    /// Checks every page. `pause` is called after each part, and may end the check
    /// by giving false.
    pub fn verify(&self, mut pause: impl FnMut() -> bool) -> Result<()> {
        let (mut part, mut asked) = (vec![0; WRITE_BYTES], 0);
        for offset in (0..self.bytes()).step_by(WRITE_BYTES).take_while(|_| pause()) {
            let until = offset as usize + READ_AHEAD;
            if self.passage.is_none() {
                ask_for(&self.main, std::mem::replace(&mut asked, until)..until);
            }
            self.read(offset, &mut part).map_err(|error| self.blame(error))?;
            let pages =
                ((offset / self.page_bytes()) as u32 + 1..).take(part.len() / self.page_size);
            pages.filter(|page| self.is_free(*page)).try_for_each(|page| self.verify_free(page))?;
        }
        Ok(())
    }

    /// A free page is not set aside, so it is checked as the file has it now.
    fn verify_free(&self, page: u32) -> Result<()> {
        // A checkpoint may have been writing it. Those wait for the lock, so only a second look takes that.
        self.look_at_free(page).or_else(|_| {
            let _writing = self.main.checksums().writing.lock();
            let looked = self.look_at_free(page);
            self.main.checksums().judge(!matches!(looked, Err(Error::Damaged(_))));
            looked
        })
    }

    fn look_at_free(&self, page: u32) -> Result<()> {
        let (checksums, mut bytes) = (self.main.checksums(), vec![0; self.page_size]);
        let at = u64::from(page - 1) * self.page_bytes();
        match self.main.file().read_exact_at(&mut bytes, at) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
            other => other?,
        }
        let is_sound = checksums.is_page_sound(page, Some(&bytes), None);
        if is_sound || self.spoiled.get().is_some() || self.checksum_of(page).is_none() {
            return Ok(());
        }
        Err(Error::Damaged(format!("the free page {page} does not match its checksum")))
    }

    /// Damage makes its node stop using the file, which must then keep the journals that may mend it.
    fn blame(&self, error: io::Error) -> Error {
        match self.main.checksums().judge(error.kind() != io::ErrorKind::InvalidData) {
            true => error.into(),
            false => Error::Damaged(error.to_string()),
        }
    }

    /// Fails if a copy of this many of the log's pages would take room that their checkpoint needs.
    /// That writes each page that the file still lacks twice: to the journal, and to the file.
    fn check_room_for(&self, pages: usize) -> io::Result<()> {
        let (copy, main) = (pages as u64 * self.page_bytes(), self.main.file().metadata()?);
        let growth = self.bytes().saturating_sub(main.len().min(main.blocks() * 512)).min(copy);
        crate::budget::check_room(&self.aside, copy + 2 * growth)
    }

    /// Sets aside the file's version of these pages, unless they have one aside.
    fn keep(&self, pages: impl Iterator<Item = u32>) -> io::Result<()> {
        let mut lot = Lot::default();
        let pages = pages.filter(|page| self.place(*page).is_some_and(|it| it.load(SeqCst) == 0));
        let pages = Vec::from_iter(pages);
        // The journal comes next, and may need as much.
        crate::budget::check_room(&self.aside, 2 * pages.len() as u64 * self.page_bytes())?;
        let ask = |pages: &&[u32]| ask_for_pages(&self.main, pages, self.page_size);
        for &page in pages.chunks(READ_AHEAD / self.page_size).inspect(ask).flatten() {
            let bytes = self.main.bytes((page as usize - 1) * self.page_size, self.page_size)?;
            lot.add(self, page, bytes.unwrap_or_default())?;
        }
        lot.write(self)
    }

    /// Pruning leaves up to a third of a file free, and full of old bytes.
    pub(super) fn blank_free_pages(&self) -> io::Result<()> {
        let mut next = header::get(&self.page(1)?, header::FIRST_TRUNK);
        let mut seen = foldhash::HashSet::default();
        while self.place(next).is_some() && seen.insert(next) {
            let trunk = Trunk(&self.page(next)?);
            trunk
                .leaves()
                .filter_map(|leaf| self.place(leaf))
                .for_each(|it| it.store(FREE, SeqCst));
            next = trunk.next();
        }
        Ok(())
    }

    fn place(&self, page: u32) -> Option<&AtomicU32> {
        self.places.get(page.wrapping_sub(1) as usize)
    }
}

/// It takes no time that grows with `len`, since the memory is not touched.
#[allow(unsafe_code)]
fn zeros(len: usize) -> Box<[AtomicU32]> {
    // SAFETY: zero bytes are a valid number.
    unsafe { Box::new_zeroed_slice(len).assume_init() }
}

/// Pages on their way aside.
#[derive(Default)]
struct Lot {
    pages: Vec<u32>,
    bytes: Vec<u8>,
    /// Whether they take the place of versions that are aside already.
    overrides: bool,
}

impl Lot {
    fn add(&mut self, still: &PageSnapshot, page: u32, bytes: &[u8]) -> io::Result<()> {
        self.pages.push(page);
        self.bytes.extend_from_slice(bytes);
        self.bytes.resize(self.pages.len() * still.page_size, 0);
        if self.bytes.len() >= WRITE_BYTES { self.write(still) } else { Ok(()) }
    }

    fn write(&mut self, still: &PageSnapshot) -> io::Result<()> {
        crate::budget::check_growth(&still.aside)?;
        let first = still.count.fetch_add(self.pages.len() as u32, SeqCst);
        still.aside.write_all_at(&self.bytes, u64::from(first) * still.page_size as u64)?;
        self.bytes.clear();
        for (page, next) in self.pages.drain(..).zip(first + 1..) {
            let fill = |old| (old == 0 || self.overrides).then_some(next);
            still.place(page).map(|place| place.fetch_update(SeqCst, SeqCst, fill));
        }
        Ok(())
    }
}

/// A still that lacks the pages that were in the write-ahead log. It holds a read open.
pub struct Exposure {
    still: Arc<PageSnapshot>,
    hold: Hold,
}

impl Exposure {
    /// How many frames the log has got since.
    pub fn newer_frames(&self) -> u32 {
        self.hold.main.checksums().committed_frames().saturating_sub(self.hold.frames)
    }

    /// Copies those pages, and all pages' checksums, which is better done off the writer's thread.
    pub fn finish(self) -> Result<Arc<PageSnapshot>> {
        let PageSnapshot { main, commit, checksums, .. } = &*self.still;
        checksums
            .get_or_init(|| main.checksums().of_commit(*commit, self.hold.pages, self.hold.frames));
        let mut lot = Lot { overrides: true, ..Lot::default() };
        let (mut seen, mut frames) = (foldhash::HashSet::default(), Vec::new());
        for frame in self.hold.latest()? {
            frames.extend(Some(frame?).filter(|frame| seen.insert(frame.page)));
        }
        self.still.check_room_for(frames.len())?;
        for frame in frames {
            lot.add(&self.still, frame.page, frame.bytes)?;
        }
        lot.write(&self.still)?;
        drop(self.hold);
        self.still.blank_free_pages().map_err(|error| self.still.blame(error))?;
        Ok(self.still)
    }
}

/// Pages that only the log has may lie past the file's end.
fn read_or_zero(file: &File, mut offset: u64, mut out: &mut [u8]) -> io::Result<()> {
    while !out.is_empty() {
        let len = file.read_at(out, offset)?;
        if len == 0 {
            break;
        }
        (offset, out) = (offset + len as u64, &mut out[len..]);
    }
    out.fill(0);
    Ok(())
}

/// The stills of one file.
#[derive(Clone, Default)]
pub struct Stills(Arc<Mutex<Vec<Weak<PageSnapshot>>>>);

impl Stills {
    /// Call it on the writer's thread, between transactions.
    pub fn take(&self, writer: &Connection, path: &Path, scratch: &Path) -> Result<Exposure> {
        let hold = Hold::begin(writer, path)?;
        let still = Arc::new(PageSnapshot::new(writer, path, scratch)?);
        self.0.lock().push(Arc::downgrade(&still));
        Ok(Exposure { still, hold })
    }

    /// Call it before a checkpoint may write these pages, or cut the file after `last`.
    pub fn before_change(&self, pages: impl Iterator<Item = u32> + Clone, last: u32) {
        for still in self.living() {
            let cut = (last..still.places.len() as u32).map(|page| page + 1);
            // A full disk costs the still, and not the checkpoint.
            if let Err(error) = still.keep(pages.clone().chain(cut)) {
                still.spoiled.get_or_init(|| error.to_string());
                // Its owner may be slow to let go. A read looks whether it is spoiled after it has read.
                let _ = still.aside.set_len(0);
            }
        }
    }

    /// From now on the file changes unannounced.
    pub fn spoil(&self) {
        self.living().iter().for_each(|still| still.spoil());
    }

    fn living(&self) -> Vec<Arc<PageSnapshot>> {
        let mut stills = self.0.lock();
        stills.retain(|still| still.upgrade().is_some_and(|it| it.spoiled.get().is_none()));
        stills.iter().filter_map(Weak::upgrade).collect()
    }
}
