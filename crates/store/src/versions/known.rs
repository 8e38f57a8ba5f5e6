//! The versions as several threads may read them at once, while none changes them.

use meshrow_core::rows::RowVersions;

use super::open::Open;
use super::recent::Queue;
use super::{Versions, damaged};
use crate::Result;

#[derive(Clone, Copy)]
pub(crate) struct Known<'a> {
    open: &'a Open,
    queue: &'a Queue,
}

impl Versions {
    pub fn known(&self) -> Known<'_> {
        Known { open: &self.open, queue: &self.recent.queue }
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
}
