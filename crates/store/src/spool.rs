//! Output of any size in bounded memory.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use meshrow_core::rows::{Effect, EffectWriter};

const MEMORY_BYTES: usize = 1 << 20;

/// The disk that all replies may take while they wait for their clients, so that clients who do not
/// read cannot fill it and stop the node's writes.
static REPLY_ROOM: AtomicUsize = AtomicUsize::new(8 << 30);

/// Bytes taken from an allowance, until this is dropped.
struct Claim {
    room: &'static AtomicUsize,
    bytes: usize,
}

impl Claim {
    fn grow(&mut self, bytes: usize) -> io::Result<()> {
        self.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).map_err(|_| {
            io::Error::new(io::ErrorKind::QuotaExceeded, "too many large replies are still unread")
        })?;
        self.bytes += bytes;
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.room.fetch_add(self.bytes, Relaxed);
    }
}

struct Finished {
    map: memmap2::Mmap,
    _claim: Option<Claim>,
}

impl AsRef<[u8]> for Finished {
    fn as_ref(&self) -> &[u8] {
        &self.map
    }
}

/// Collects bytes in memory, and past 1 MiB in a nameless file that goes when they do.
pub struct Spool {
    dir: Arc<Path>,
    buffer: Vec<u8>,
    file: Option<File>,
    spilled: usize,
    claim: Option<Claim>,
}

impl Spool {
    /// Any file is made in `dir`.
    pub fn new(dir: impl Into<Arc<Path>>) -> Self {
        Self { dir: dir.into(), buffer: Vec::new(), file: None, spilled: 0, claim: None }
    }

    /// A spool whose file counts against the room for replies.
    pub(crate) fn for_reply(dir: Arc<Path>) -> Self {
        Self { claim: Some(Claim { room: &REPLY_ROOM, bytes: 0 }), ..Self::new(dir) }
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

    /// Appends an effect, with no copy of a long value.
    pub(crate) fn add_effect(
        &mut self,
        writer: &mut EffectWriter,
        effect: Effect,
    ) -> io::Result<()> {
        let (mut buffer, mut outcome) = (std::mem::take(&mut self.buffer), Ok(()));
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
        self.buffer = buffer;
        Ok(())
    }

    fn write_out(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let Some(claim) = &mut self.claim {
            claim.grow(bytes.len())?;
        }
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.dir)?),
        };
        file.write_all(bytes)?;
        self.spilled += bytes.len();
        Ok(())
    }

    /// Everything written. If it is large, it is mapped from the file and takes no heap.
    #[allow(unsafe_code)]
    pub fn finish(mut self) -> io::Result<Bytes> {
        let Some(file) = &mut self.file else { return Ok(self.buffer.into()) };
        file.write_all(&self.buffer)?;
        // SAFETY: the file has no name and this was its only writer, so it never changes again.
        let map = unsafe { memmap2::Mmap::map(&*file) }?;
        Ok(Bytes::from_owner(Finished { map, _claim: self.claim }))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_holds_its_room_until_its_bytes_are_dropped() {
        static ROOM: AtomicUsize = AtomicUsize::new(3 * MEMORY_BYTES);
        let dir = tempfile::tempdir().unwrap();
        let reply = |bytes| {
            let mut spool =
                Spool { claim: Some(Claim { room: &ROOM, bytes: 0 }), ..Spool::new(dir.path()) };
            spool.write_all(&vec![0; bytes]).and_then(|()| spool.finish())
        };
        let unread = reply(2 * MEMORY_BYTES).unwrap();
        assert_eq!(reply(2 * MEMORY_BYTES).unwrap_err().kind(), io::ErrorKind::QuotaExceeded);
        assert_eq!(reply(100).unwrap().len(), 100);
        drop(unread);
        assert_eq!(reply(3 * MEMORY_BYTES).unwrap().len(), 3 * MEMORY_BYTES);
    }
}
