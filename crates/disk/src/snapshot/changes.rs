//! Images of changes: the rows, versions and tombstones that a peer lacks, in place of a whole
//! file.
//!
//! The donor reads, the link carries and the receiver merges all at the same time.

use std::io::{self, Read, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Instant;

use bytes::{Buf, Bytes};
use meshrow_core::fleet_state::Base;
use meshrow_core::transfer::{CHUNK_BYTES, ImageId, Manifest};
use meshrow_core::txn::Txn;
use meshrow_store::{Frozen, SchemaHistory};

use super::chunk_spool::{ChunkSpool, Packer, Unpacker};
use super::moment::Moment;
use super::{Context, Input, difference, make, receive};
use crate::Error;
use crate::client::replies::listed;

/// Makes an image of this node's changes, less `base`, and puts its chunks on the chunk spool.
pub fn make(
    context: &Context,
    id: ImageId,
    (base, or_pages): (Base, Option<u64>),
    chunk_spool: &ChunkSpool,
    cancel: &AtomicBool,
) -> Result<(), Error> {
    let (run, began) = (context.run, Instant::now());
    let Moment { pages, fleet_state, .. } = Moment::take(context.run)?;
    let (file, held) = (Frozen::of(pages, &context.dir.scratch())?, base.times());
    if let Some(rate) = or_pages
        && file.are_pages_quicker(|stamp| !held.holds(stamp), rate)?
    {
        run.tell_snapshots(Input::TooMany(id));
        return Ok(());
    }
    let tail = make::recent_log(context.log, &fleet_state);
    let has_format_6 = fleet_state.has_format_6();
    let manifest = Manifest::of_changes(id, fleet_state, base.clone());
    run.tell_snapshots(Input::Made(Box::new(manifest)));

    let mut out = ChunkWriter::new(id, chunk_spool, cancel, |bytes, is_last| {
        run.tell_snapshots(if is_last {
            Input::Ended(id, bytes)
        } else {
            Input::Packed(id, bytes)
        });
    })?;
    out.write_all(&(tail.len() as u32).to_le_bytes())?;
    out.write_all(&tail)?;
    drop(tail);
    if !has_format_6 {
        listed::write_none(&mut out)?;
    }
    SchemaHistory::of(&file)?.write_to(&mut out)?;
    difference::read_out(&file, |stamp| !held.holds(stamp), &mut out)?;
    let megabytes = out.finish()? / 1_000_000;
    tracing::info!(
        "made snapshot {id:016x}, {megabytes} MB of changes, in {:.1?}",
        began.elapsed()
    );
    Ok(())
}

/// The receiver's check of each chunk, before it is shelved for the merge and for other nodes.
pub struct Incoming {
    pub id: ImageId,
    unpacker: Unpacker,
    arrived: Sender<()>,
}

impl Incoming {
    /// Also gives what a [`ChunkReader`] waits on.
    pub fn new(id: ImageId) -> io::Result<(Self, Receiver<()>)> {
        let (arrived, arrivals) = mpsc::channel();
        Ok((Self { id, unpacker: Unpacker::new()?, arrived }, arrivals))
    }

    /// Shelves the next chunk, and says whether it is the last. Gives `None` if it fails its check.
    pub fn take(
        &mut self,
        index: u64,
        chunk: &[u8],
        chunk_spool: &ChunkSpool,
    ) -> io::Result<Option<bool>> {
        let Some(plain) = self.unpacker.unpack(self.id, index, chunk) else { return Ok(None) };
        chunk_spool.check_growth()?;
        chunk_spool.push(chunk)?;
        // A merge that has failed says so itself.
        let _ = self.arrived.send(());
        Ok(Some(plain.len() < CHUNK_BYTES))
    }
}

/// Reads the transactions with which an image of changes begins.
pub fn read_recent(image: &mut impl Read) -> io::Result<Vec<Txn>> {
    let (mut len, mut tail) = ([0; 4], Vec::new());
    image.read_exact(&mut len)?;
    image.take(receive::MAX_TAIL.min(u32::from_le_bytes(len).into())).read_to_end(&mut tail)?;
    Ok(receive::recent_txns(tail.into()))
}

/// Cuts a stream into chunks, of which only the last is short.
pub struct ChunkWriter<'a, F> {
    id: ImageId,
    chunk_spool: &'a ChunkSpool,
    cancel: &'a AtomicBool,
    /// Is told each chunk's compressed size, and whether it is the last.
    on_chunk: F,
    packer: Packer,
    plain: Vec<u8>,
    index: u64,
}

impl<'a, F: FnMut(usize, bool)> ChunkWriter<'a, F> {
    pub fn new(
        id: ImageId,
        chunk_spool: &'a ChunkSpool,
        cancel: &'a AtomicBool,
        on_chunk: F,
    ) -> io::Result<Self> {
        let (packer, plain) = (Packer::new()?, Vec::with_capacity(CHUNK_BYTES));
        Ok(Self { id, chunk_spool, cancel, on_chunk, packer, plain, index: 0 })
    }

    fn shelve(&mut self) -> io::Result<()> {
        if self.cancel.load(Relaxed) {
            return Err(given_up());
        }
        let chunk = self.packer.pack(self.id, self.index, &self.plain)?;
        self.chunk_spool.check_growth()?;
        self.chunk_spool.push(&chunk)?;
        (self.on_chunk)(chunk.len(), self.plain.len() < CHUNK_BYTES);
        self.plain.clear();
        self.index += 1;
        Ok(())
    }

    /// Gives the stream's length.
    pub fn finish(mut self) -> io::Result<u64> {
        let bytes = self.index * CHUNK_BYTES as u64 + self.plain.len() as u64;
        self.shelve().map(|()| bytes)
    }
}

impl<F: FnMut(usize, bool)> Write for ChunkWriter<'_, F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = bytes.len().min(CHUNK_BYTES - self.plain.len());
        self.plain.extend_from_slice(&bytes[..taken]);
        if self.plain.len() == CHUNK_BYTES {
            self.shelve()?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads such a stream from a chunk spool that is still being filled.
pub struct ChunkReader<'a> {
    id: ImageId,
    chunk_spool: &'a ChunkSpool,
    cancel: &'a AtomicBool,
    /// Gets a message for each chunk on the chunk spool.
    arrivals: Receiver<()>,
    unpacker: Unpacker,
    plain: Bytes,
    /// The next chunk, until the last has been taken.
    index: Option<u64>,
}

impl<'a> ChunkReader<'a> {
    pub fn new(
        id: ImageId,
        chunk_spool: &'a ChunkSpool,
        cancel: &'a AtomicBool,
        arrivals: Receiver<()>,
    ) -> io::Result<Self> {
        let (unpacker, plain) = (Unpacker::new()?, Bytes::new());
        Ok(Self { id, chunk_spool, cancel, arrivals, unpacker, plain, index: Some(0) })
    }
}

impl Read for ChunkReader<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        if let Some(index) = self.index.filter(|_| self.plain.is_empty()) {
            if self.arrivals.recv().is_err() || self.cancel.load(Relaxed) {
                return Err(given_up());
            }
            let chunk = self.chunk_spool.get(index as usize)?;
            let plain = self.unpacker.unpack(self.id, index, &chunk);
            let plain = plain.ok_or_else(|| io::Error::other("a chunk read back wrongly"))?;
            self.index = (plain.len() == CHUNK_BYTES).then_some(index + 1);
            self.plain = Bytes::copy_from_slice(plain);
        }
        let len = out.len().min(self.plain.len());
        self.plain.copy_to_slice(&mut out[..len]);
        Ok(len)
    }
}

fn given_up() -> io::Error {
    io::Error::other("the transfer was given up")
}
