//! Adds a commit to SQLite's shared index of its write-ahead log, whose format is described at
//! <https://sqlite.org/walformat.html>.
#![allow(unsafe_code)]

use std::io::{Error, Result};
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU16, AtomicU32, fence};
use std::{iter, ptr};

use rusqlite::{Connection, ffi};

use super::{Generation, by_pairs};

/// Of a region: the words that hold frames' pages, and the slots of its hash table.
const WORDS: usize = 4096;
const SLOTS: usize = 2 * WORDS;
const HASH_FACTOR: usize = 383;
/// The first region's words begin with two copies of the header, and the readers' marks.
const HEADER_WORDS: usize = 12;
const RESERVED_WORDS: usize = 34;
pub const HEADER_BYTES: usize = 2 * HEADER_WORDS * size_of::<u32>();
/// The header's words.
const VERSION: usize = 0;
const IS_MADE: usize = 3;
const CHANGES: usize = 2;
const FRAMES: usize = 4;
const PAGES: usize = 5;
const FRAME_SUM: usize = 6;
const SALTS: usize = 8;
const OWN_SUM: usize = 10;
/// The word that counts the frames which checkpoints have copied.
const COPIED: usize = 2 * HEADER_WORDS;
/// ...and those that they have begun to.
const ATTEMPTED: usize = 32;
/// The marks that reads of the log hold. Each says how far checkpoints may go.
pub const MARKS: Range<usize> = 1..5;
/// The word and the lock of mark 0, which is for reads of the file alone.
const FIRST_MARK: (usize, usize) = (COPIED + 1, 3);

#[derive(Clone, Copy, PartialEq)]
pub struct Header([u32; HEADER_WORDS]);

impl Header {
    pub fn frames(&self) -> u32 {
        self.0[FRAMES]
    }

    /// The same database, from a log whose only frame has the checksum `sum`.
    pub fn with_one_frame(mut self, generation: Generation, sum: [u32; 2]) -> Self {
        let salts = [(generation >> 32) as u32, generation as u32].map(u32::to_be);
        self.0[FRAMES] = 1;
        self.0[FRAME_SUM..][..2].copy_from_slice(&sum);
        self.0[SALTS..][..2].copy_from_slice(&salts);
        self
    }
}

#[repr(C)]
struct Region {
    words: [AtomicU32; WORDS],
    slots: [AtomicU16; SLOTS],
}

/// It goes through SQLite's own map, since closing a descriptor of the index's file would drop
/// this process's locks.
pub struct Index<'a> {
    file: *mut ffi::sqlite3_file,
    first: &'a Region,
}

impl<'a> Index<'a> {
    /// While this changes the header or the frames' pages, `lock` must be in a write transaction, or its write lock be held for it.
    pub fn of(lock: &'a Connection) -> Result<Self> {
        let mut file = ptr::null_mut::<ffi::sqlite3_file>();
        let (op, out) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        // SAFETY: the call stores one pointer, which is good while the connection is open.
        unsafe { ffi::sqlite3_file_control(lock.handle(), ptr::null(), op, out) };
        Ok(Self { file, first: map(file, 0)? })
    }

    /// Whether the log has this many frames, and no writer that crashed has left more here.
    pub fn ends_at(&self, frames: u32) -> Result<bool> {
        let (region, word) = place(frames);
        let is_clean = word == 0 || map(self.file, region)?.words[word].load(Relaxed) == 0;
        Ok(is_clean && self.first.words[FRAMES].load(Relaxed) == frames)
    }

    /// The same, and whether the header is sound and gives the last frame this checksum.
    pub fn ends_with(&self, frames: u32, sum: [u32; 2]) -> Result<bool> {
        let Header(mut header) = self.header();
        header[FRAME_SUM..][..2].copy_from_slice(&sum);
        sum_up(&mut header);
        let is_right = |at| self.word(at).load(Relaxed) == header[at % HEADER_WORDS];
        Ok((0..2 * HEADER_WORDS).all(is_right) && self.ends_at(frames)?)
    }

    /// Whether the file has all of the log, which can then start over.
    pub fn is_copied(&self) -> bool {
        self.word(COPIED).load(Relaxed) == self.word(FRAMES).load(Relaxed)
    }

    /// Shows readers a commit of frames with these pages. `sum` is its last frame's checksum, and
    /// `len` the database's length in pages.
    pub fn append(&self, pages: &[u32], len: u32, sum: [u32; 2]) -> Result<()> {
        let Header(mut header) = self.header();
        let mut region = map(self.file, place(header[FRAMES]).0)?;
        for (frame, &page) in (header[FRAMES]..).zip(pages) {
            let (number, word) = place(frame);
            if word == 0 {
                region = map(self.file, number)?;
                region.words.iter().for_each(|word| word.store(0, Relaxed));
                region.slots.iter().for_each(|slot| slot.store(0, Relaxed));
            }
            let start = (page as usize).wrapping_mul(HASH_FACTOR) % SLOTS;
            let mut slots = region.slots[start..].iter().chain(&region.slots[..start]);
            let slot = slots.find(|slot| slot.load(Relaxed) == 0).ok_or_else(unusable)?;
            region.words[word].store(page, Relaxed);
            slot.store((word + 1 - if number == 0 { RESERVED_WORDS } else { 0 }) as u16, Release);
        }
        (header[FRAMES], header[PAGES]) = (header[FRAMES] + pages.len() as u32, len);
        header[FRAME_SUM..][..2].copy_from_slice(&sum);
        self.show(Header(header));
        Ok(())
    }

    pub fn header(&self) -> Header {
        Header(std::array::from_fn(|at| self.word(at).load(Relaxed)))
    }

    /// Makes it the header, with a new count of changes, and gives it as it then is.
    pub fn show(&self, Header(mut header): Header) -> Header {
        header[CHANGES] = self.word(CHANGES).load(Relaxed).wrapping_add(1);
        sum_up(&mut header);
        // Readers take the copies in the other order, and try again if they differ.
        for copy in [HEADER_WORDS, 0] {
            fence(Release);
            iter::zip(copy.., header).for_each(|(at, word)| self.word(at).store(word, Relaxed));
        }
        Header(header)
    }

    /// New reads look in the file for the pages of this many frames.
    pub fn set_copied(&self, frames: u32) {
        self.word(COPIED).store(frames, SeqCst);
    }

    /// Call it once the log has started over.
    pub fn forget_checkpoints(&self) {
        [COPIED, ATTEMPTED].into_iter().for_each(|at| self.word(at).store(0, SeqCst));
    }

    /// Unless a read holds this mark, moves it to the first frame, and does `work` before any can take it.
    /// The index's own connection must be idle.
    pub fn rewind_mark<T>(&self, mark: usize, work: impl FnOnce() -> T) -> Option<T> {
        self.without_reads_at(mark, || {
            self.word(FIRST_MARK.0 + mark).store(1, SeqCst);
            work()
        })
    }

    /// How many frames checkpoints have copied.
    pub fn copied(&self) -> u32 {
        self.word(COPIED).load(SeqCst)
    }

    /// Lets checkpoints go as far as these committed `frames`, unless a read holds this mark before them.
    pub fn advance_mark(&self, mark: usize, frames: u32) -> bool {
        let word = self.word(FIRST_MARK.0 + mark);
        word.load(SeqCst) >= frames
            || self.without_reads_at(mark, || word.store(frames, SeqCst)).is_some()
    }

    /// Has `copy` give the file so many frames, unless a read uses the file alone. The caller holds the
    /// checkpoint lock, and has advanced every mark.
    pub fn checkpoint<E>(
        &self,
        frames: u32,
        copy: impl FnOnce() -> std::result::Result<(), E>,
    ) -> Option<std::result::Result<(), E>> {
        self.without_reads_at(0, || {
            self.word(ATTEMPTED).store(frames, SeqCst);
            copy().map(|()| self.set_copied(frames))
        })
    }

    fn without_reads_at<T>(&self, mark: usize, work: impl FnOnce() -> T) -> Option<T> {
        // SAFETY: the file is an open database's, and has mapped its index.
        let lock = |how| unsafe {
            let (number, flags) = ((FIRST_MARK.1 + mark) as i32, how | ffi::SQLITE_SHM_EXCLUSIVE);
            (*(*self.file).pMethods).xShmLock.map(|lock| lock(self.file, number, 1, flags))
        };
        lock(ffi::SQLITE_SHM_LOCK).filter(|code| *code == ffi::SQLITE_OK)?;
        let outcome = work();
        lock(ffi::SQLITE_SHM_UNLOCK);
        Some(outcome)
    }

    fn word(&self, at: usize) -> &AtomicU32 {
        &self.first.words[at]
    }
}

/// Both copies of a sound header in a version that no SQLite knows, and so will not replace.
pub fn unusable_header() -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_WORDS];
    (header[VERSION], header[IS_MADE]) = (u32::MAX, u32::from_ne_bytes([1, 0, 0, 0]));
    sum_up(&mut header);
    std::array::from_fn(|at| header[at / 4 % HEADER_WORDS].to_ne_bytes()[at % 4])
}

/// How many frames an index with this header shows. An unusable one may have shown any number.
pub fn frames_shown(header: &[u8; HEADER_BYTES]) -> u32 {
    let frames = u32::from_ne_bytes(header.as_chunks().0[FRAMES]);
    if *header == unusable_header() { u32::MAX } else { frames }
}

fn sum_up(header: &mut [u32; HEADER_WORDS]) {
    let own = by_pairs([0, 0], header[..OWN_SUM].as_chunks().0.iter().copied());
    header[OWN_SUM..].copy_from_slice(&own);
}

/// The region and the word for the frame with this number, from 0.
fn place(frame: u32) -> (usize, usize) {
    let at = frame as usize + RESERVED_WORDS;
    (at / WORDS, at % WORDS)
}

fn map<'a>(file: *mut ffi::sqlite3_file, number: usize) -> Result<&'a Region> {
    let mut region = ptr::null_mut();
    // SAFETY: the file is an open database's. A region stays mapped until that is closed, it is
    // aligned, and any bytes are valid atomics.
    unsafe {
        let map = file.as_ref().and_then(|file| (*file.pMethods).xShmMap).ok_or_else(unusable)?;
        map(file, number as i32, size_of::<Region>() as i32, 1, &raw mut region);
        region.cast::<Region>().as_ref().ok_or_else(unusable)
    }
}

fn unusable() -> Error {
    Error::other("the write-ahead log's index cannot be extended")
}
