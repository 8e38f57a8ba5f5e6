//! A SQLite database, and its journal, as [`Overlay`]s.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rusqlite::Connection;

use super::overlay::Overlay;
use crate::Result;
use crate::file::virtual_file::{self, VirtualFile};

pub type Shared = Arc<Mutex<Overlay>>;

struct File {
    overlay: Shared,
    dir: PathBuf,
}

/// An empty database, and the overlay that holds it. What outgrows memory is kept in `dir`.
pub fn connect(dir: &Path) -> Result<(Connection, Shared)> {
    let file = File::new(dir);
    let overlay = file.overlay.clone();
    Ok((virtual_file::connect(&dir.join("workspace"), file)?, overlay))
}

impl File {
    fn new(dir: &Path) -> Self {
        Self { overlay: Arc::new(Mutex::new(Overlay::new(dir.to_owned()))), dir: dir.to_owned() }
    }
}

impl VirtualFile for File {
    fn len(&self) -> u64 {
        self.overlay.lock().len
    }

    fn read(&mut self, at: u64, out: &mut [u8]) -> io::Result<()> {
        // Whoever finds damage in the file itself raises the alarm.
        self.overlay.lock().read(at, out).map_err(io::Error::other)
    }

    fn write(&mut self, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.overlay
            .lock()
            .write(at, bytes)
            .map_err(|it| io::Error::new(io::ErrorKind::StorageFull, it))
    }

    fn truncate(&mut self, len: u64) {
        self.overlay.lock().len = len;
    }

    fn journal(&self) -> Option<Box<dyn VirtualFile>> {
        Some(Box::new(Self::new(&self.dir)))
    }
}
