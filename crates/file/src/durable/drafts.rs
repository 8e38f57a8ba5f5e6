//! Frames that the write-ahead log has, and that no reader can see yet.
#![allow(unsafe_code)]

use std::io;
use std::os::unix::fs::FileExt;

use foldhash::HashMap;
use meshrow_pages::wal::Term;

use super::notes::Note;
use super::patch::Mask;
use super::wal::{FRAME_HEADER, Wal};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::{Checksums, from_hash, hash};
use crate::pager::Changed;

/// Frames that cannot go through the map are gathered into writes of this size.
const WRITE_BYTES: usize = 60 << 10;

#[derive(Clone, Copy)]
pub(super) struct Draft {
    pub page: u32,
    pub frame: u32,
    pub term: Term,
    pub note: Note,
}

/// Of one batch, or of one lane's round in it. Each page has one at most.
#[derive(Default)]
pub(super) struct Drafts {
    pub list: Vec<Draft>,
    /// By page, its place in the list.
    places: HashMap<u32, u32>,
}

/// Where the pages of one write go.
pub(super) struct Target<'a> {
    pub file: &'a Mapped,
    pub wal: &'a Wal<'a>,
    pub checksums: &'a Checksums,
    /// The batch's drafts, if those being written are a lane's.
    pub batch: Option<&'a Drafts>,
    /// The first of the frames that have been set aside for the pages that have none.
    pub next: u32,
    /// The checksum of the frame before that, if the new ones can get their headers at once.
    pub sum: Option<&'a mut [u32; 2]>,
}

impl Drafts {
    pub fn with_capacity(capacity: usize) -> Self {
        let places = HashMap::with_capacity_and_hasher(capacity, Default::default());
        Self { list: Vec::with_capacity(capacity), places }
    }

    #[inline]
    pub fn get(&self, page: u32) -> Option<&Draft> {
        self.places.get(&page).map(|at| &self.list[*at as usize])
    }

    /// Puts it in the place of its page's earlier one, or else at the end.
    pub fn put(&mut self, draft: Draft) {
        let end = self.list.len();
        match *self.places.entry(draft.page).or_insert(end as u32) as usize {
            at if at == end => self.list.push(draft),
            at => self.list[at] = draft,
        }
    }

    pub fn clear(&mut self) {
        let needed = 2 * self.list.len() + 100;
        self.list.clear();
        self.list.shrink_to(needed);
        self.places.clear();
        self.places.shrink_to(needed);
    }

    /// Gives the first frame that it has written over, whose header is now wrong, as all later ones are.
    pub fn write(&mut self, to: Target<'_>, changed: &[Changed<'_>]) -> io::Result<Option<u32>> {
        let Target { file, wal, checksums, batch, mut next, mut sum } = to;
        let (mut out, mut rewritten) = (Output::to(file), None::<u32>);
        for &Changed { page, bytes, lent } in changed {
            // The next frame's place arrives from memory a part at a time, between the passes over this page.
            let (later, part) = (wal.offset(next + 1), (FRAME_HEADER + bytes.len()).div_ceil(3));
            let fetch = |at| file.prefetch(later + at * part, part);
            fetch(0);
            let (earlier, term) = (self.get(page).or_else(|| batch?.get(page)), wal.term(bytes));
            fetch(1);
            let (hash, frame) = (hash(bytes), earlier.map_or(next, |it| it.frame));
            fetch(2);
            let place = wal.offset(frame) + FRAME_HEADER;
            let mask = if let Some(earlier) = earlier {
                rewritten = Some(rewritten.map_or(frame, |it| it.min(frame)));
                let before = file.bytes(place, bytes.len())?;
                earlier.note.changed.and_then(|it| Some(it | Mask::between(before?, bytes)?))
            } else {
                let header = sum.as_mut().map(|sum| wal.frame_header(sum, page, 0, term));
                out.put(wal.offset(frame), &header.unwrap_or_default())?;
                next += 1;
                lent.and_then(|old| Mask::between(old, bytes))
            };
            self.put(Draft { page, frame, term, note: Note::of(bytes, hash, mask) });
            checksums.on_checked_frame(frame, from_hash(hash));
            out.put(place, bytes)?;
        }
        out.flush().map(|()| rewritten)
    }
}

/// Writes through the log's map as far as that reaches, which takes no system call.
pub(super) struct Output<'a> {
    wal: &'a Mapped,
    at: usize,
    waiting: Vec<u8>,
}

impl<'a> Output<'a> {
    pub fn to(wal: &'a Mapped) -> Self {
        Self { wal, at: 0, waiting: Vec::new() }
    }

    pub fn put(&mut self, at: usize, bytes: &[u8]) -> io::Result<()> {
        if let Some(place) = self.wal.place(at, bytes.len()) {
            // SAFETY: the place is that long, and its frame is the caller's, under the write lock.
            unsafe { place.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
            return Ok(());
        }
        if at != self.at + self.waiting.len() || self.waiting.len() >= WRITE_BYTES {
            self.flush()?;
            self.at = at;
        }
        self.waiting.extend_from_slice(bytes);
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.wal.file().write_all_at(&self.waiting, self.at as u64)?;
        self.waiting.clear();
        Ok(())
    }
}
