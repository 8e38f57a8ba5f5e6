//! Lets any thread read the pages of the last commit, with none of SQLite's locks.
//!
//! Nothing waits for such a read. It copies each page, and then looks whether a checkpoint has begun or the
//! write-ahead log has started over since it chose its commit. Only those overwrite what a commit has shown.

use std::io;
use std::sync::{Arc, Weak};

use meshrow_core::threshold::{Path, Threshold};
use meshrow_pages::{Pages, Result, Signposts};

use super::unshown::Stage;
use super::wal::{FRAME_HEADER, Wal};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::{Shown, checksum};
use crate::integrity::imprint;

/// The pages that each reader keeps. Any page has one place among those of its kind. Leaves are seldom read
/// again, and would push out the inner pages.
const INNER_PLACES: usize = 128;
const LEAF_PLACES: usize = 32;
const PLACES: usize = INNER_PLACES + LEAF_PLACES;
/// The first byte of an inner page of an index, and of a table.
const INNER_KINDS: [u8; 2] = [2, 5];
/// About what the signposts of tables with five million rows take.
const MOST_SIGNPOST_BYTES: usize = 4 << 20;
/// A page that has changed gets a new signpost only after a look at all of them, once in so many commits.
const REVIEW_EVERY: Threshold<u32> = Path::Spilling.at(16, 2);

/// What one thread keeps from one commit to the next.
#[derive(Clone)]
pub struct ShownPages {
    stage: Weak<Stage>,
    page_size: usize,
    /// For each place, its page or zero, and a commit that had those bytes.
    kept: Vec<(u32, u32)>,
    bytes: Vec<u8>,
    signposts: Signposts,
    /// Each of those is of its page as this commit had it.
    reviewed: Option<u32>,
}

/// Its view of one commit. A read that is overtaken, or meets damage, fails with [`io::ErrorKind::Interrupted`].
pub struct ShownCommit<'a> {
    pages: &'a mut ShownPages,
    main: Mapped,
    shown: Shown,
    reviewed: u32,
}

impl ShownPages {
    pub(super) fn new(stage: &Arc<Stage>, page_size: usize) -> Self {
        let (kept, bytes, signposts) = Default::default();
        Self { stage: Arc::downgrade(stage), page_size, kept, bytes, signposts, reviewed: None }
    }

    /// The last commit that shows, unless the file has been closed.
    pub fn latest(&mut self) -> Option<ShownCommit<'_>> {
        let stage = self.stage.upgrade()?;
        let (shown, checksums) = (stage.shown()?, stage.main.checksums());
        self.kept.resize(PLACES, (0, 0));
        self.bytes.resize(PLACES * self.page_size, 0);
        let is_due = |last: &mut u32| shown.commit.wrapping_sub(*last) >= REVIEW_EVERY.get();
        if let Some(last) = self.reviewed.take_if(is_due) {
            self.signposts.retain(|page| !checksums.may_have_changed(page, last));
        }
        let reviewed = *self.reviewed.get_or_insert(shown.commit);
        Some(ShownCommit { pages: self, main: stage.main.clone(), shown, reviewed })
    }
}

impl ShownCommit<'_> {
    pub fn number(&self) -> u32 {
        self.shown.commit
    }

    fn fetch(&mut self, page: u32, place: usize) -> Option<()> {
        let (stage, shown) = (self.pages.stage.upgrade()?, self.shown);
        let ShownPages { kept, bytes, page_size: size, .. } = &mut *self.pages;
        let (checksums, (other, since)) = (stage.main.checksums(), kept[place]);
        (1..=shown.len).contains(&page).then_some(())?;
        if other != page || checksums.may_have_changed(page, since) {
            kept[place].0 = 0;
            let (expected, frame) = checksums.as_shown(page, shown.frames);
            let (file, at) = match frame {
                Some(frame) => (&stage.wal, Wal::offset_of(frame, *size) + FRAME_HEADER),
                None => (&stage.main, (page as usize - 1) * *size),
            };
            let out = &mut bytes[place * *size..][..*size];
            (file.copy(at, out) && checksum(out) == expected).then_some(())?;
            if page == 1 {
                imprint::remove(out);
            }
        }
        checksums.still_has(shown).then(|| kept[place] = (page, shown.commit))
    }
}

impl Pages for ShownCommit<'_> {
    fn page_size(&self) -> usize {
        self.pages.page_size
    }

    fn read(&mut self, page: u32) -> Result<&[u8]> {
        let hash = (page.wrapping_mul(0x9e37_79b9) >> 16) as usize;
        let (inner, leaf) = (hash % INNER_PLACES, INNER_PLACES + hash % LEAF_PLACES);
        let mut place = if self.pages.kept[inner].0 == page { inner } else { leaf };
        let is_kept = page > 0 && self.pages.kept[place] == (page, self.shown.commit);
        if !is_kept && self.fetch(page, place).is_none() {
            return Err(io::Error::from(io::ErrorKind::Interrupted).into());
        }
        let ShownPages { kept, bytes, page_size: size, .. } = &mut *self.pages;
        let size = *size;
        if place == leaf && INNER_KINDS.contains(&bytes[leaf * size]) {
            bytes.copy_within(leaf * size..(leaf + 1) * size, inner * size);
            (kept[inner], place) = (kept[leaf], inner);
        }
        Ok(&bytes[place * size..][..size])
    }

    #[inline]
    fn signposts(&self) -> Option<&Signposts> {
        Some(&self.pages.signposts)
    }

    #[inline]
    fn trusts_signpost(&self, page: u32) -> bool {
        !self.main.checksums().may_have_changed(page, self.reviewed)
    }

    fn signposts_for(&mut self, page: u32) -> Option<&mut Signposts> {
        let has_room = self.pages.signposts.bytes() < MOST_SIGNPOST_BYTES;
        (has_room && self.trusts_signpost(page)).then_some(&mut self.pages.signposts)
    }
}
