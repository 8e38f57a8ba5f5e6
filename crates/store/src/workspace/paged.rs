//! A fork under a [`Pager`], so that the direct editor can change it too.
#![allow(unsafe_code)]

use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use super::Fork;
use super::overlay::Overlay;
use crate::Result;
use crate::durable::Pages;
use crate::integrity::seal;
use crate::pager::{self, Base, Changed, Pager};

/// A batch that has changed more cannot be rolled back.
const MOST_UNWRITTEN: usize = 16 << 20;

pub(crate) fn fork_with_pager(
    base: Arc<dyn Pages>,
    dir: &Path,
) -> Result<(pager::Shared, Arc<Fork>)> {
    let mut overlay = Overlay::new(dir.to_owned());
    overlay.lay_over(base)?;
    let fork = Arc::new(Fork(Arc::new(Mutex::new(overlay))));
    Ok((Pager::new(Batches { fork: fork.clone(), commits: 0, has_written: false }), fork))
}

struct Batches {
    fork: Arc<Fork>,
    commits: u32,
    /// Whether the fork has some of the open batch.
    has_written: bool,
}

// SAFETY: it lends nothing.
unsafe impl Base for Batches {
    fn page_size(&self) -> usize {
        self.fork.page_bytes() as usize
    }

    fn most_unwritten(&self) -> usize {
        MOST_UNWRITTEN
    }

    fn version(&self) -> u32 {
        self.commits
    }

    fn lend(&self, _: u32) -> io::Result<Option<&[u8]>> {
        Ok(None)
    }

    fn peek(&self, _: u32) -> Option<&[u8]> {
        None
    }

    fn read(&self, page: u32, out: &mut [u8]) -> io::Result<()> {
        self.fork.0.lock().read(u64::from(page.wrapping_sub(1)) * out.len() as u64, out)
    }

    fn begin(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn write(&mut self, pages: &[Changed<'_>]) -> io::Result<()> {
        self.has_written = true;
        let mut overlay = self.fork.0.lock();
        pages.iter().try_for_each(|it| {
            overlay.write(u64::from(it.page - 1) * it.bytes.len() as u64, it.bytes)
        })
    }

    fn has_written(&self, page: u32) -> bool {
        self.fork.0.lock().has_written(u64::from(page - 1))
    }

    fn commit(&mut self, first: &[u8]) -> io::Result<()> {
        let mut overlay = self.fork.0.lock();
        overlay.write(0, first)?;
        overlay.len = u64::from(seal::pages(first)) * first.len() as u64;
        (self.commits, self.has_written) = (self.commits.wrapping_add(1), false);
        Ok(())
    }

    fn roll_back(&mut self) {
        if self.has_written {
            self.fork.0.lock().spoil();
        }
    }
}
