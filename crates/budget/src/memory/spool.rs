//! Output of any size in bounded memory.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::mapped;
use meshrow_core::rows::{Effect, EffectWriter};
use meshrow_core::threshold::{self, Threshold};

use crate::budget::{self, LONG_REPLY_BYTES, ScratchFile, Waiting};

const MEMORY_BYTES: Threshold<usize> = threshold::Path::Spilling.at(1 << 20, 48);
/// While memory is short, a reply moves to a file at this size already.
const LEAST_MEMORY_BYTES: Threshold<usize> = threshold::Path::Spilling.at(LONG_REPLY_BYTES, 48);
/// Most effects are shorter.
const EFFECT_BYTES: usize = 128;

/// Collects bytes in memory, and past 1 MiB in a nameless file that goes when they do.
pub struct Spool {
    dir: Arc<Path>,
    buffer: Vec<u8>,
    file: Option<ScratchFile>,
    spilled: usize,
    for_reply: bool,
    is_step: bool,
    /// Present if the bytes will last for as long as a client likes.
    waiting: Option<Waiting>,
}

impl Spool {
    /// Any file is made in `dir`.
    pub fn new(dir: impl Into<Arc<Path>>) -> Self {
        Self {
            dir: dir.into(),
            buffer: Vec::new(),
            file: None,
            spilled: 0,
            for_reply: false,
            is_step: false,
            waiting: None,
        }
    }

    /// A spool whose file counts against the room for clients' temporary files.
    pub fn for_reply(dir: Arc<Path>) -> Self {
        Self { for_reply: true, waiting: Some(Waiting::reply()), ..Self::new(dir) }
    }

    /// For a subscription's step, which lasts until its slowest listener has read it.
    #[must_use]
    pub fn shared(self) -> Self {
        Self { is_step: true, waiting: Some(Waiting::step()), ..self }
    }

    /// Gives what an empty spool would make of these bytes, with no copy on the heap. If the disk does not
    /// take them, they stay where they are.
    pub fn park(mut self, bytes: Bytes) -> Bytes {
        if mapped::is_mapped(&bytes) {
            return bytes;
        }
        if self.may_keep(bytes.len()) && self.is_within_share(bytes.len()) {
            return counted(bytes, self.waiting);
        }
        self.write_out(&bytes).and_then(|()| self.finish()).unwrap_or(bytes)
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
        if !self.may_keep(len) {
            return self.spill();
        }
        if self.is_within_share(len) {
            return Ok(());
        }
        if self.spilled > 0 {
            return self.spill();
        }
        // Steps are kept for long, and must not take the room of results that need a file.
        let must_stay = self.is_step && !budget::is_half_unclaimed(&self.dir);
        if must_stay || budget::optionally(|| self.spill()).is_err() {
            // The heap has the room that the disk lacks.
            (self.file, self.waiting) = (None, None);
        }
        Ok(())
    }

    fn may_keep(&self, len: usize) -> bool {
        let has_room = || !self.for_reply || budget::check_to_keep().is_ok();
        len < LEAST_MEMORY_BYTES.get() || len < MEMORY_BYTES.get() && has_room()
    }

    fn is_within_share(&mut self, len: usize) -> bool {
        len < LONG_REPLY_BYTES || self.waiting.as_mut().is_none_or(|it| it.cover(len))
    }

    /// Appends an effect, with no copy of a long value.
    pub fn add_effect(&mut self, writer: &mut EffectWriter, effect: &mut Effect) -> io::Result<()> {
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
        let buffer = std::mem::take(&mut self.buffer);
        let (written, len) = (self.write_out(&buffer), buffer.len());
        self.buffer = buffer;
        written?;
        self.buffer.clear();
        let keeps_room = self.is_within_share(len.min(MEMORY_BYTES.get()));
        self.buffer.shrink_to(if keeps_room { 2 * MEMORY_BYTES.get() } else { 0 });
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
        let Some(mut file) = self.file.take() else {
            if self.is_step && self.buffer.len() >= LONG_REPLY_BYTES {
                // The buffer may be half empty, and the allocator would not shrink it.
                self.buffer = self.buffer.clone();
            }
            return Ok(counted(self.buffer.into(), self.waiting));
        };
        file.write_all_at(&self.buffer, self.spilled as u64)?;
        file.into_map()
    }
}

fn counted(bytes: Bytes, waiting: Option<Waiting>) -> Bytes {
    match waiting {
        Some(waiting) => waiting.attach(bytes),
        None => bytes,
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
