//! Lets any thread read the pages of the last commit, with none of SQLite's locks.
//!
//! Nothing waits for such a read. It copies each page, and then looks whether a checkpoint has begun or the
//! write-ahead log has started over since it chose its commit. Only those overwrite what a commit has shown.

use std::io;
use std::sync::{Arc, Weak};

use meshrow_pages::{Pages, Result};

use super::unshown::Stage;
use super::wal::{FRAME_HEADER, Wal};
use crate::integrity::checksums::{Shown, checksum};
use crate::integrity::seal;

/// The pages that each reader keeps. Any page has one place among those of its kind. Leaves are seldom read
/// again, and would push out the inner pages.
const INNER_PLACES: usize = 512;
const LEAF_PLACES: usize = 32;
const PLACES: usize = INNER_PLACES + LEAF_PLACES;
/// The first byte of an inner page of an index, and of a table.
const INNER_KINDS: [u8; 2] = [2, 5];

/// One thread's view of one commit. A read that is overtaken, or meets damage, fails with
/// [`io::ErrorKind::Interrupted`].
#[derive(Clone)]
pub struct ShownPages {
    stage: Weak<Stage>,
    page_size: usize,
    shown: Option<Shown>,
    /// For each place, its page or zero, and a commit that had those bytes.
    kept: Vec<(u32, u32)>,
    bytes: Vec<u8>,
}

impl ShownPages {
    pub(super) fn new(stage: &Arc<Stage>, page_size: usize) -> Self {
        let (kept, bytes) = Default::default();
        Self { stage: Arc::downgrade(stage), page_size, shown: None, kept, bytes }
    }

    /// Moves to the last commit that shows, and gives its number. `None` if the file has been closed.
    pub fn renew(&mut self) -> Option<u32> {
        self.shown = self.stage.upgrade().and_then(|it| it.shown());
        self.kept.resize(PLACES, (0, 0));
        self.bytes.resize(PLACES * self.page_size, 0);
        self.shown.map(|it| it.commit)
    }

    fn fetch(&mut self, page: u32, place: usize) -> Option<()> {
        let (stage, shown, size) = (self.stage.upgrade()?, self.shown?, self.page_size);
        let (checksums, (kept, since)) = (stage.main.checksums(), self.kept[place]);
        (1..=shown.len).contains(&page).then_some(())?;
        if kept != page || checksums.may_have_changed(page, since) {
            self.kept[place].0 = 0;
            let (expected, frame) = checksums.as_shown(page, shown.frames);
            let (file, at) = match frame {
                Some(frame) => (&stage.wal, Wal::offset_of(frame, size) + FRAME_HEADER),
                None => (&stage.main, (page as usize - 1) * size),
            };
            let out = &mut self.bytes[place * size..][..size];
            (file.copy(at, out) && checksum(out) == expected).then_some(())?;
            if page == 1 {
                seal::remove(out);
            }
        }
        checksums.still_has(shown).then(|| self.kept[place] = (page, shown.commit))
    }
}

impl Pages for ShownPages {
    fn page_size(&self) -> usize {
        self.page_size
    }

    fn read(&mut self, page: u32) -> Result<&[u8]> {
        let hash = (page.wrapping_mul(0x9e37_79b9) >> 16) as usize;
        let (inner, leaf, size) =
            (hash % INNER_PLACES, INNER_PLACES + hash % LEAF_PLACES, self.page_size);
        let mut place =
            if self.kept.get(inner).is_some_and(|it| it.0 == page) { inner } else { leaf };
        let is_kept =
            self.shown.is_some_and(|it| page > 0 && self.kept[place] == (page, it.commit));
        if !is_kept && self.fetch(page, place).is_none() {
            return Err(io::Error::from(io::ErrorKind::Interrupted).into());
        }
        if place == leaf && INNER_KINDS.contains(&self.bytes[leaf * size]) {
            self.bytes.copy_within(leaf * size..(leaf + 1) * size, inner * size);
            (self.kept[inner], place) = (self.kept[leaf], inner);
        }
        Ok(&self.bytes[place * self.page_size..][..self.page_size])
    }
}
