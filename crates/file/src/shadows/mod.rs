//! A still as a database of its own.

pub mod layer;
pub mod overlay;
pub(crate) mod places;
pub mod snapshot;

use std::io;
use std::path::Path;
use std::sync::Arc;

use rusqlite::Connection;

use crate::durable::Pages;
use crate::integrity::checksums::{Checksum, Checksums};
use crate::{PageSnapshot, Result};

/// A connection to the still's pages. It copies nothing and holds no read open on the file. What it
/// writes is its own, and is kept in a nameless file in `dir`.
pub fn shadow(still: Arc<PageSnapshot>, dir: &Path) -> Result<Connection> {
    Ok(shadow_with_pages(still, dir)?.0)
}

pub fn shadow_with_pages(base: Arc<dyn Pages>, dir: &Path) -> Result<(Connection, Arc<Shadow>)> {
    let (conn, overlay) = layer::connect(dir)?;
    overlay.lock().lay_over(base)?;
    // Otherwise each statement outside a transaction would read the header again.
    conn.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    Ok((conn, Arc::new(Shadow(overlay))))
}

/// The pages of a private database.
pub struct Shadow(pub layer::Shared);

impl Pages for Shadow {
    fn bytes(&self) -> u64 {
        self.0.lock().len
    }

    fn page_bytes(&self) -> u64 {
        self.0.lock().block_bytes()
    }

    /// Two threads may read at once, so the lock is held for one page at a time, and never for the still's.
    fn read(&self, mut offset: u64, mut out: &mut [u8]) -> io::Result<()> {
        while !out.is_empty() {
            let overlay = self.0.lock();
            let below = overlay.left_to_still(offset..offset + out.len() as u64);
            let len = below.as_ref().map_or(overlay.block_bytes() as usize, |it| it.1);
            let run = out.split_off_mut(..len).expect("they are whole pages");
            if let Some((still, _)) = below {
                drop(overlay);
                still.read(offset, run)?;
            } else {
                overlay.read(offset, run)?;
            }
            offset += len as u64;
        }
        Ok(())
    }

    fn is_free(&self, page: u32) -> bool {
        let overlay = self.0.lock();
        !overlay.has_written(u64::from(page) - 1)
            && overlay.still.as_ref().is_some_and(|it| it.is_free(page))
    }

    fn began_as(&self, file: &Checksums) -> Option<u32> {
        self.0.lock().still.as_ref()?.began_as(file)
    }

    fn first_checksum(&self, page: u32) -> Option<Checksum> {
        self.0.lock().still.as_ref()?.first_checksum(page)
    }

    fn written(&self) -> Vec<u32> {
        self.0.lock().written()
    }

    fn take_fresh(&self) -> Vec<u32> {
        self.0.lock().take_fresh()
    }
}
