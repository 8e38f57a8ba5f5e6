//! Keeps a partial download across a restart, so that the node need not fetch those chunks again.
//!
//! Nothing here is synced. Each chunk has a checksum, and the download resumes at the first bad
//! one.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use meshrow_core::ids::Address;
use meshrow_core::transfer::{CHUNK_BYTES, ImageId, Partial};

use super::chunk_spool::{ChunkSpool, framed};
use crate::Directory;
use crate::directory::if_there;

/// The start of a file of this format. Any other file is ignored.
const FORMAT: u8 = 1;

pub struct PartialDownload {
    pub partial: Partial,
    file: BufReader<File>,
}

fn path(dir: &Directory) -> PathBuf {
    dir.path().join("incoming")
}

/// A chunk spool that outlasts the process, in place of any earlier one.
pub fn chunk_spool(dir: &Directory, image: ImageId, source: Address) -> io::Result<ChunkSpool> {
    if_there(fs::remove_file(path(dir)))?;
    let mut file = File::options().read(true).write(true).create_new(true).open(path(dir))?;
    let header = postcard::to_stdvec(&(FORMAT, image, source)).map_err(io::Error::other)?;
    file.write_all(&framed(&header))?;
    ChunkSpool::after(file)
}

/// Those who have it open can go on reading.
pub fn forget(dir: &Directory) {
    let _ = fs::remove_file(path(dir));
}

impl PartialDownload {
    pub fn find(dir: &Directory) -> Option<Self> {
        let (mut partial, mut file) = open(&path(dir))?;
        let len = file.get_ref().metadata().ok()?.len();
        while let Some(chunk) = next_len(&mut file)
            && file.seek_relative(chunk as i64).is_ok()
            && io::Seek::stream_position(&mut file).is_ok_and(|end| end <= len)
        {
            partial.chunks += 1;
        }
        Some(Self { partial, file: open(&path(dir))?.1 })
    }

    /// An unreadable chunk comes out empty, and so fails its check.
    pub fn next_chunk(&mut self) -> Vec<u8> {
        next(&mut self.file).unwrap_or_default()
    }
}

fn open(path: &Path) -> Option<(Partial, BufReader<File>)> {
    let mut file = BufReader::with_capacity(64, File::open(path).ok()?);
    let (format, image, source): (u8, _, _) = postcard::from_bytes(&next(&mut file)?).ok()?;
    (format == FORMAT).then_some((Partial { image, source, chunks: 0 }, file))
}

fn next_len(file: &mut impl Read) -> Option<usize> {
    let mut len = [0; 4];
    file.read_exact(&mut len).ok()?;
    Some(u32::from_le_bytes(len) as usize).filter(|len| (1..2 * CHUNK_BYTES).contains(len))
}

fn next(file: &mut impl Read) -> Option<Vec<u8>> {
    let mut bytes = vec![0; next_len(file)?];
    file.read_exact(&mut bytes).ok().map(|()| bytes)
}
