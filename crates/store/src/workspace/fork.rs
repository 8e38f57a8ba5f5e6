//! A still as a database of its own.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rusqlite::Connection;

use super::layer;
use crate::durable::Pages;
use crate::{PageSnapshot, Result};

/// A connection to the still's pages. It copies nothing and holds no read open on the file. What it
/// writes is its own, and is kept in a nameless file in `dir`.
pub fn fork(still: Arc<PageSnapshot>, dir: &Path) -> Result<Connection> {
    Ok(fork_with_pages(still, dir)?.0)
}

pub(crate) fn fork_with_pages(
    still: Arc<PageSnapshot>,
    dir: &Path,
) -> Result<(Connection, Arc<dyn Pages + Send + Sync>)> {
    let (conn, overlay) = layer::connect(dir)?;
    overlay.lock().lay_over(still.clone())?;
    // Otherwise each statement outside a transaction would read the header again.
    conn.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    Ok((conn, Arc::new(Fork { still, overlay })))
}

struct Fork {
    still: Arc<PageSnapshot>,
    overlay: layer::Shared,
}

impl Pages for Fork {
    fn bytes(&self) -> u64 {
        self.overlay.lock().len
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        let (overlay, size) = (self.overlay.lock(), self.still.page_bytes());
        if out.len() as u64 > size || !overlay.has_written(offset / size) {
            // One read for all the pages that have not been written.
            self.still.read(offset, out)?;
        }
        let pages = (offset / size..).zip(out.chunks_exact_mut(size as usize));
        let mut written = pages.filter(|(block, _)| overlay.has_written(*block));
        written.try_for_each(|(block, page)| overlay.read(block * size, page))
    }

    fn is_free(&self, page: u32) -> bool {
        self.still.is_free(page) && !self.is_written(page)
    }

    fn is_written(&self, page: u32) -> bool {
        self.overlay.lock().has_written(u64::from(page) - 1)
    }
}
