//! What the writer knows of its frames, handed on to the page journal and then to the checkpoint.
//!
//! By the time that those see a page it has left the processor's cache, and each pass over it costs as
//! much as changing a row. With these notes the journal reads only the words that have changed, and
//! the checkpoint writes only those. A frame without a note is compared and written whole.

use std::collections::VecDeque;
use std::ops::Range;

use super::patch::Mask;

/// About 7 MB of notes.
const MOST_NOTES: usize = 100_000;
/// How many pages early a checkpoint asks for the memory of each.
pub(super) const PAGES_AHEAD: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct Note {
    pub hash: u64,
    /// At least the words in which the frame differs from its page's last commit, if they are known.
    pub changed: Option<Mask>,
    /// The [`Mask::hash`] of those.
    pub words_hash: u64,
}

impl Note {
    pub fn of(page: &[u8], hash: u64, changed: Option<Mask>) -> Self {
        Self { hash, changed, words_hash: changed.map_or(0, |it| it.hash(page, || hash)) }
    }
}

/// A page that the next checkpoint should copy.
#[derive(Clone, Copy)]
pub struct Upcoming {
    pub page: u32,
    pub frame: u32,
    /// Outside these words, that frame and the page's earlier ones are all just as the file has them.
    pub changed: Option<Mask>,
    /// Those words have just been found to be as the writer left them.
    pub is_checked: bool,
}

/// Of one generation of the write-ahead log.
#[derive(Default)]
pub struct Notes {
    /// With their frames' numbers, in order.
    frames: VecDeque<(u32, Note)>,
    /// The first is last.
    upcoming: Vec<Upcoming>,
    /// While that has the page of each of some frames, those frames.
    covered: Option<Range<u32>>,
}

impl Notes {
    /// Takes those of a commit whose first frame is `start`.
    pub(super) fn add(&mut self, start: u32, notes: impl Iterator<Item = Note>) {
        let room = MOST_NOTES.saturating_sub(self.frames.len());
        self.frames.extend((start..).zip(notes).take(room));
    }

    /// Removes those of the frames before `end`.
    pub(super) fn take(&mut self, end: u32) -> VecDeque<(u32, Note)> {
        let later = self.frames.split_off(self.frames.partition_point(|(frame, _)| *frame < end));
        std::mem::replace(&mut self.frames, later)
    }

    /// The next checkpoint should copy these pages, which are in order, and are all those of these frames.
    pub(super) fn expect(&mut self, mut pages: Vec<Upcoming>, frames: Option<Range<u32>>) {
        pages.reverse();
        (self.upcoming, self.covered) = (pages, frames);
    }

    /// Time has passed since those pages were checked, in which a bit may have flipped.
    pub(super) fn doubt(&mut self) {
        self.upcoming.iter_mut().for_each(|it| it.is_checked = false);
    }

    /// Takes the pages of just these frames, if it still has them all, and none is past a database of `len`.
    pub(super) fn take_pages(&mut self, frames: Range<u32>, len: u32) -> Option<Vec<Upcoming>> {
        let fits = self.upcoming.first().is_some_and(|it| it.page <= len);
        self.covered.take_if(|it| *it == frames && fits)?;
        let mut pages = std::mem::take(&mut self.upcoming);
        pages.reverse();
        Some(pages)
    }

    /// What is known of the page that a checkpoint has reached, and of one that it soon will.
    pub fn reach(&mut self, page: u32) -> [Option<Upcoming>; 2] {
        self.covered = None;
        let passed = std::iter::from_fn(|| self.upcoming.pop_if(|it| it.page <= page)).last();
        [passed.filter(|it| it.page == page), self.upcoming.iter().nth_back(PAGES_AHEAD).copied()]
    }
}
