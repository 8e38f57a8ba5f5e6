//! Output of any size in bounded memory.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

const MEMORY_BYTES: usize = 1 << 20;

/// Collects bytes in memory, and past 1 MiB in a nameless file that goes when they do.
pub struct Spool {
    dir: Arc<Path>,
    buffer: Vec<u8>,
    file: Option<File>,
    spilled: usize,
}

impl Spool {
    /// Any file is made in `dir`.
    pub fn new(dir: impl Into<Arc<Path>>) -> Self {
        Self { dir: dir.into(), buffer: Vec::new(), file: None, spilled: 0 }
    }

    pub fn len(&self) -> usize {
        self.spilled + self.buffer.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Lets `fill` append to the end.
    pub fn append(&mut self, fill: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        fill(&mut self.buffer);
        if self.buffer.len() >= MEMORY_BYTES { self.spill() } else { Ok(()) }
    }

    fn spill(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.dir)?),
        };
        file.write_all(&self.buffer)?;
        self.spilled += self.buffer.len();
        self.buffer.clear();
        Ok(())
    }

    /// Everything written. If it is large, it is mapped from the file and takes no heap.
    #[allow(unsafe_code)]
    pub fn finish(mut self) -> io::Result<Bytes> {
        let Some(file) = &mut self.file else { return Ok(self.buffer.into()) };
        file.write_all(&self.buffer)?;
        // SAFETY: the file has no name and this was its only writer, so it never changes again.
        Ok(Bytes::from_owner(unsafe { memmap2::Mmap::map(&*file) }?))
    }
}

impl Write for Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(|buffer| buffer.extend_from_slice(bytes))?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
