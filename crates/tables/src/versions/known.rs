//! The versions as several threads may read them at once, while none changes them.

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{Op, RowVersions};
use meshrow_pages::{Editor, Outcome, Pages, Table};

use super::blocks::{RunId, Source, read_directly};
use super::open::Open;
use super::packing::Words;
use super::recent::Queue;
use super::spilled::{Cursors, Runs};
use super::{Versions, damaged, lay_over};
use crate::Result;
use crate::rows::direct::failure_of_edit;

#[derive(Clone, Copy)]
pub struct Known<'a> {
    open: &'a Open,
    queue: &'a Queue,
    runs: Runs<'a>,
    words: &'a Words,
}

/// What one thread needs to read spilled versions.
#[derive(Default)]
pub struct RunReader {
    editor: Editor,
    cursors: Cursors,
}

/// The table of runs in some pages.
struct InPages<'a, P> {
    editor: &'a mut Editor,
    pages: &'a mut P,
    table: &'a Table,
    words: &'a Words,
}

impl<P: Pages> Source for InPages<'_, P> {
    fn read(&mut self, run: RunId, key: &[u8], mut out: [&mut Vec<u8>; 2]) -> Result<bool> {
        let read = read_directly((self.editor, self.pages, self.table), (run, key), &mut out);
        match read.map_err(failure_of_edit)? {
            Outcome::Declined => Err(damaged()),
            outcome => Ok(outcome == Outcome::Done),
        }
    }

    fn words(&self) -> &Words {
        self.words
    }
}

impl Versions {
    pub fn known(&self) -> Known<'_> {
        let (runs, words) = (self.spilled.runs(), self.spilled.words());
        Known { open: &self.open, queue: &self.recent.queue, runs, words }
    }
}

impl Known<'_> {
    /// A hint that these keys are about to be merged.
    pub fn warm<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        self.queue.warm(keys);
    }

    pub(super) fn read_recent(&self, key: &[u8], out: &mut RowVersions) -> Result<bool> {
        let Some(encoded) = self.open.get(key).or_else(|| self.queue.get(key)) else {
            return Ok(false);
        };
        out.decode_from(encoded).map(|()| true).ok_or_else(damaged)
    }

    /// Like [`Versions::read`]. `table` is the plan of the table of runs.
    pub fn read(
        &self,
        (RunReader { editor, cursors }, pages, table): (&mut RunReader, &mut impl Pages, &Table),
        (key, stamp, op): (&[u8], HlcTimestamp, Op),
        out: &mut RowVersions,
    ) -> Result<bool> {
        let (is_recent, words) = (self.read_recent(key, out)?, self.words);
        let blocks = &mut InPages { editor, pages, table, words };
        Ok(lay_over(is_recent, out, self.runs.get((blocks, cursors), key, stamp.time, op, false)?))
    }
}
