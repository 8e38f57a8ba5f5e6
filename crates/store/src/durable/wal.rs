//! Reads SQLite's write-ahead log, whose format is described at <https://sqlite.org/fileformat.html>.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::mapped::Mapped;

const HEADER: usize = 32;
pub(crate) const FRAME_HEADER: usize = 24;
const MAGIC: u32 = 0x377f_0682;

/// The salts that tell one pass through the log from the next. Zero for an empty log.
pub(super) type Generation = u64;

/// A file that SQLite, or the store, keeps beside the database.
pub(crate) fn beside(database: &Path, suffix: &str) -> PathBuf {
    let mut path = database.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}

pub(super) struct Wal<'a> {
    file: &'a Mapped,
    header: [u8; HEADER],
    page_size: usize,
}

pub(super) struct Frame<'a> {
    pub page: u32,
    /// The database's length in pages, if this frame ends a commit, and otherwise zero.
    pub commits: u32,
    pub bytes: &'a [u8],
    header: &'a [u8],
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]])
}

impl<'a> Wal<'a> {
    /// Gives `None` unless the file starts with a valid header.
    pub fn open(file: &'a Mapped) -> io::Result<Option<Self>> {
        let Some(header) = file.bytes(0, HEADER)?.and_then(|bytes| bytes.try_into().ok()) else {
            return Ok(None);
        };
        let wal = Self { file, header, page_size: 0 };
        let wal = Self { page_size: word(&wal.header, 8) as usize, ..wal };
        let sum = wal.checksum([0, 0], &wal.header[..24]);
        let valid =
            word(&wal.header, 0) & !1 == MAGIC && sum == [24, 28].map(|at| word(&wal.header, at));
        Ok(valid.then_some(wal))
    }

    pub fn generation(&self) -> Generation {
        u64::from(word(&self.header, 16)) << 32 | u64::from(word(&self.header, 20))
    }

    /// The frame with this number, from 0, unless the generation does not reach it.
    pub fn frame(&self, number: u32) -> io::Result<Option<Frame<'a>>> {
        let len = FRAME_HEADER + self.page_size;
        let frame = self.file.bytes(HEADER + number as usize * len, len)?;
        Ok(frame.filter(|frame| frame[8..16] == self.header[16..24]).map(|frame| {
            let (header, bytes) = frame.split_at(FRAME_HEADER);
            Frame { page: word(header, 0), commits: word(header, 4), bytes, header }
        }))
    }

    /// The page of each frame that SQLite would recover, and the database's length after them.
    pub fn recoverable(&self) -> io::Result<(Vec<u32>, u32)> {
        let mut sum = [24, 28].map(|at| word(&self.header, at));
        let (mut pages, mut committed, mut len) = (Vec::new(), 0, 0);
        while let Some(frame) = self.frame(pages.len() as u32)? {
            sum = self.checksum(self.checksum(sum, &frame.header[..8]), frame.bytes);
            if frame.page == 0 || sum != [16, 20].map(|at| word(frame.header, at)) {
                break;
            }
            pages.push(frame.page);
            if frame.commits > 0 {
                (committed, len) = (pages.len(), frame.commits);
            }
        }
        pages.truncate(committed);
        Ok((pages, len))
    }

    /// Writes a commit of a database's first pages after `frames` frames, of which there must be
    /// some. `len` is the database's length in pages.
    pub fn append_commit(&self, frames: u32, pages: &[u8], len: u32) -> io::Result<()> {
        let last = self.frame(frames.wrapping_sub(1))?.ok_or(io::ErrorKind::NotFound)?;
        let (mut sum, mut out) = ([16, 20].map(|at| word(last.header, at)), Vec::new());
        for (page, bytes) in (1u32..).zip(pages.chunks(self.page_size)) {
            let commits = if page as usize * self.page_size == pages.len() { len } else { 0 };
            let start = [page, commits].map(u32::to_be_bytes);
            sum = self.checksum(self.checksum(sum, start.as_flattened()), bytes);
            out.extend_from_slice(start.as_flattened());
            out.extend_from_slice(&self.header[16..24]);
            out.extend_from_slice(sum.map(u32::to_be_bytes).as_flattened());
            out.extend_from_slice(bytes);
        }
        let end = HEADER + frames as usize * (FRAME_HEADER + self.page_size);
        self.file.file().write_all_at(&out, end as u64)
    }

    fn checksum(&self, [mut a, mut b]: [u32; 2], bytes: &[u8]) -> [u32; 2] {
        let big_endian = self.header[3] & 1 == 1;
        for pair in bytes.chunks_exact(8) {
            let [x, y] = [0, 4].map(|at| word(pair, at));
            let [x, y] = if big_endian { [x, y] } else { [x.swap_bytes(), y.swap_bytes()] };
            a = a.wrapping_add(x).wrapping_add(b);
            b = b.wrapping_add(y).wrapping_add(a);
        }
        [a, b]
    }
}
