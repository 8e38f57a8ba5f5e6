//! A batch between its end and its commit.

use super::{Step, summarise};
use crate::Result;
use crate::durable::Unshown;
use crate::read::feed::Feed;

/// Only the writer sees it. If it is dropped, no later batch shows either, and the file must be opened again.
#[must_use]
pub struct Ended {
    /// Absent if it changed nothing, or if the file is a private one.
    pages: Option<Unshown>,
    feed: Feed,
    steps: Vec<Step>,
}

impl Ended {
    pub(super) fn new(pages: Option<Unshown>, feed: Feed, steps: Vec<Step>) -> Self {
        Self { pages, feed, steps }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pages.is_none()
    }

    /// Makes it visible, on any thread, once all earlier batches are.
    pub fn show(self) -> Result<()> {
        self.pages.iter().try_for_each(Unshown::await_turn)?;
        self.feed
            .around(|| self.pages.iter().try_for_each(Unshown::show), || summarise(&self.steps))
    }
}
