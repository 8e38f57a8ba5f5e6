//! Output of any size in bounded memory.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::mapped;
use meshrow_core::rows::{Effect, EffectWriter};
use meshrow_core::threshold::{self, Threshold};

use crate::budget::{self, ScratchFile};

const MEMORY_BYTES: Threshold<usize> = threshold::Path::Spilling.at(1 << 20, 48);
/// While memory is short, a reply moves to a file at this size already.
const LEAST_MEMORY_BYTES: Threshold<usize> = threshold::Path::Spilling.at(32 << 10, 48);
/// Most effects are shorter.
const EFFECT_BYTES: usize = 128;

/// Collects bytes in memory, and past 1 MiB in a nameless file that goes when they do.
pub struct Spool {
    dir: Arc<Path>,
    buffer: Vec<u8>,
    file: Option<ScratchFile>,
    spilled: usize,
    for_reply: bool,
}

impl Spool {
    /// Any file is made in `dir`.
    pub fn new(dir: impl Into<Arc<Path>>) -> Self {
        Self { dir: dir.into(), buffer: Vec::new(), file: None, spilled: 0, for_reply: false }
    }

    /// A spool whose file counts against the room for clients' temporary files.
    pub(crate) fn for_reply(dir: Arc<Path>) -> Self {
        Self { for_reply: true, ..Self::new(dir) }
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
        let len = self.buffer.len();
        let has_room = || !self.for_reply || budget::check_to_keep().is_ok();
        let is_kept = len < LEAST_MEMORY_BYTES.get() || len < MEMORY_BYTES.get() && has_room();
        if is_kept { Ok(()) } else { self.spill() }
    }

    /// Appends an effect, with no copy of a long value.
    pub(crate) fn add_effect(
        &mut self,
        writer: &mut EffectWriter,
        effect: &mut Effect,
    ) -> io::Result<()> {
        let (mut buffer, mut outcome) = (std::mem::take(&mut self.buffer), Ok(()));
        buffer.reserve(EFFECT_BYTES);
        writer.write_around(effect, &mut buffer, |buffer, long| {
            if outcome.is_ok() {
                outcome = self.write_out(buffer).and_then(|()| self.write_out(long));
            }
            buffer.clear();
        });
        self.buffer = buffer;
        outcome.and_then(|()| self.append(|_| {}))
    }

    fn spill(&mut self) -> io::Result<()> {
        let mut buffer = std::mem::take(&mut self.buffer);
        self.write_out(&buffer)?;
        buffer.clear();
        buffer.shrink_to(2 * MEMORY_BYTES.get());
        self.buffer = buffer;
        Ok(())
    }

    fn write_out(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None if self.for_reply => self.file.insert(ScratchFile::new(&self.dir)?),
            None => self.file.insert(ScratchFile::unlimited(&self.dir)?),
        };
        file.write_all_at(bytes, self.spilled as u64)?;
        self.spilled += bytes.len();
        Ok(())
    }

    /// Everything written. If it is large, it is [mapped] from the file and takes no heap.
    pub fn finish(mut self) -> io::Result<Bytes> {
        let Some(mut file) = self.file.take() else { return Ok(self.buffer.into()) };
        file.write_all_at(&self.buffer, self.spilled as u64)?;
        file.into_map()
    }
}

impl Write for Spool {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(|buffer| buffer.extend_from_slice(bytes))?;
        mapped::confirm(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
