//! An image's compressed chunks, kept in a file to be sent on.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use meshrow_core::transfer::{CHUNK_BYTES, ImageId};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zstd::bulk::{Compressor, Decompressor};

/// The fastest of zstd's ordinary levels. It keeps pace with a gigabit link on one core.
const LEVEL: i32 = 1;
/// The room that a snapshot leaves for the node's own writes.
pub const RESERVE: u64 = 32 << 20;

pub struct ChunkSpool {
    file: File,
    /// Where each chunk begins, and the last ends.
    bounds: Mutex<Vec<u64>>,
}

impl ChunkSpool {
    pub fn new(dir: &Path) -> io::Result<Self> {
        Self::after(tempfile::tempfile_in(dir)?)
    }

    /// One that begins at the end of `file`.
    pub fn after(file: File) -> io::Result<Self> {
        Ok(Self { bounds: Mutex::new(vec![file.metadata()?.len()]), file })
    }

    /// Adds the next chunk. Only one thread may call this.
    pub fn push(&self, chunk: &[u8]) -> io::Result<()> {
        let (start, record) = (self.bounds.lock().last().copied().unwrap_or(0), framed(chunk));
        self.file.write_all_at(&record, start)?;
        self.bounds.lock().push(start + record.len() as u64);
        Ok(())
    }

    pub fn check_growth(&self) -> io::Result<()> {
        meshrow_store::budget::check_growth(&self.file)
    }

    pub fn get(&self, index: usize) -> io::Result<Bytes> {
        let bounds = self.bounds.lock();
        let end = *bounds.get(index + 1).ok_or(io::ErrorKind::NotFound)?;
        let start = bounds[index] + size_of::<u32>() as u64;
        drop(bounds);
        let mut chunk = vec![0; (end - start) as usize];
        self.file.read_exact_at(&mut chunk, start)?;
        Ok(chunk.into())
    }
}

/// The bytes after their length.
pub fn framed(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

/// The maker sums the plain bytes together with their place, so one check covers every relay's
/// disk and memory as well as the wire.
fn sum(image: ImageId, index: u64, plain: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(plain, image.wrapping_add(index)).to_le_bytes()
}

pub struct Packer(Compressor<'static>);

impl Packer {
    pub fn new() -> io::Result<Self> {
        Compressor::new(LEVEL).map(Self)
    }

    pub fn pack(&mut self, image: ImageId, index: u64, plain: &[u8]) -> io::Result<Bytes> {
        let mut chunk = self.0.compress(plain)?;
        chunk.extend(sum(image, index, plain));
        Ok(chunk.into())
    }
}

pub struct Unpacker {
    zstd: Decompressor<'static>,
    plain: Vec<u8>,
}

impl Unpacker {
    pub fn new() -> io::Result<Self> {
        Ok(Self { zstd: Decompressor::new()?, plain: Vec::with_capacity(CHUNK_BYTES) })
    }

    /// Gives the plain bytes, or `None` if the chunk fails its check.
    pub fn unpack(&mut self, image: ImageId, index: u64, chunk: &[u8]) -> Option<&[u8]> {
        let (compressed, written) = chunk.split_last_chunk()?;
        self.plain.clear();
        self.zstd.decompress_to_buffer(compressed, &mut self.plain).ok()?;
        (sum(image, index, &self.plain) == *written).then_some(&self.plain)
    }
}

/// Fails if using `bytes` more would leave the node's own writes short of room.
pub fn check_room(dir: &Path, bytes: u64) -> io::Result<()> {
    let disk = rustix::fs::statvfs(dir)?;
    let (free, needed) =
        (disk.f_bavail.saturating_mul(disk.f_frsize), bytes.saturating_add(RESERVE));
    if free < needed {
        let text = format!("it needs {} MiB of disk, and {} MiB is free", needed >> 20, free >> 20);
        return Err(io::Error::new(io::ErrorKind::StorageFull, text));
    }
    Ok(())
}
