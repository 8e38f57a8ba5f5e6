//! The log's header and its frames.

use std::borrow::Cow;
use std::hash::{BuildHasher, RandomState};
use std::io;

use super::{Term, checksum};
use crate::free::get32;

pub const WAL_HEADER: usize = 32;
pub const FRAME_HEADER: usize = 24;
const MAGIC: u32 = 0x377f_0682;
const VERSION: u32 = 3_007_000;

/// The salts that tell one pass through the log from the next. Zero for an empty log.
pub type Generation = u64;

pub trait WalFile {
    /// The file's bytes, unless it ends before they do.
    fn bytes(&self, offset: usize, len: usize) -> io::Result<Option<&[u8]>>;
    fn write_header(&self, header: &[u8]) -> io::Result<()>;
}

pub struct Wal<'a, F> {
    file: &'a F,
    header: [u8; WAL_HEADER],
    page_size: usize,
}

pub struct Frame<'a> {
    pub page: u32,
    /// The database's length in pages, if this frame ends a commit, and otherwise zero.
    pub commits: u32,
    pub bytes: &'a [u8],
    header: &'a [u8],
}

impl<'a, F: WalFile> Wal<'a, F> {
    /// Gives `None` unless the file starts with a valid header.
    pub fn open(file: &'a F) -> io::Result<Option<Self>> {
        let Some(header) = file.bytes(0, WAL_HEADER)?.and_then(|bytes| bytes.try_into().ok())
        else {
            return Ok(None);
        };
        let wal = Self { file, header, page_size: 0 };
        let wal = Self { page_size: get32(&wal.header, 8) as usize, ..wal };
        let sum = wal.checksum([0, 0], &wal.header[..24]);
        let valid = get32(&wal.header, 0) & !1 == MAGIC && sum == wal.first_sum();
        Ok(valid.then_some(wal))
    }

    /// Gives the file the header of a new generation, which has no frames.
    pub fn start(file: &'a F, page_size: usize) -> io::Result<Self> {
        let wal = Self::with_new_salts(file, MAGIC, page_size);
        file.write_header(&wal.header).map(|()| wal)
    }

    /// A new generation, and the header that the file has yet to be given for it.
    pub fn successor(&self) -> (Self, Vec<u8>) {
        let wal = Self::with_new_salts(self.file, get32(&self.header, 0), self.page_size);
        let header = wal.header.to_vec();
        (wal, header)
    }

    fn with_new_salts(file: &'a F, magic: u32, page_size: usize) -> Self {
        let salts = RandomState::new().hash_one(());
        let words = [magic, VERSION, page_size as u32, 0, (salts >> 32) as u32, salts as u32];
        let mut wal = Self { file, header: [0; WAL_HEADER], page_size };
        wal.header[..24].copy_from_slice(words.map(u32::to_be_bytes).as_flattened());
        let sum = wal.checksum([0, 0], &wal.header[..24]);
        wal.header[24..].copy_from_slice(sum.map(u32::to_be_bytes).as_flattened());
        wal
    }

    /// The checksum that the first frame follows.
    pub fn first_sum(&self) -> [u32; 2] {
        [24, 28].map(|at| get32(&self.header, at))
    }

    pub fn generation(&self) -> Generation {
        u64::from(get32(&self.header, 16)) << 32 | u64::from(get32(&self.header, 20))
    }

    /// The frame with this number, from 0, unless the generation does not reach it.
    pub fn frame(&self, number: u32) -> io::Result<Option<Frame<'a>>> {
        let len = FRAME_HEADER + self.page_size;
        let frame = self.file.bytes(self.offset(number), len)?;
        Ok(frame.filter(|frame| frame[8..16] == self.header[16..24]).map(|frame| {
            let (header, bytes) = frame.split_at(FRAME_HEADER);
            Frame { page: get32(header, 0), commits: get32(header, 4), bytes, header }
        }))
    }

    /// The frames that SQLite would recover.
    pub fn recoverable(&self) -> io::Result<Vec<Frame<'a>>> {
        let mut sum = self.first_sum();
        let (mut frames, mut committed) = (Vec::new(), 0);
        while let Some(frame) = self.frame(frames.len() as u32)? {
            sum = self.checksum(self.checksum(sum, &frame.header[..8]), frame.bytes);
            if frame.page == 0 || sum != frame.sum() {
                break;
            }
            if frame.commits > 0 {
                committed = frames.len() + 1;
            }
            frames.push(frame);
        }
        frames.truncate(committed);
        Ok(frames)
    }

    /// Where the frame with this number begins.
    pub fn offset(&self, number: u32) -> usize {
        Self::offset_of(number, self.page_size)
    }

    pub fn offset_of(number: u32, page_size: usize) -> usize {
        WAL_HEADER + number as usize * (FRAME_HEADER + page_size)
    }

    /// The header of a frame that follows one with the checksum `sum`, which becomes its own.
    pub fn frame_header(
        &self,
        sum: &mut [u32; 2],
        page: u32,
        commits: u32,
        term: Term,
    ) -> [u8; FRAME_HEADER] {
        let mut header = [0; FRAME_HEADER];
        header[..8].copy_from_slice([page, commits].map(u32::to_be_bytes).as_flattened());
        *sum = term.after(self.checksum(*sum, &header[..8]));
        header[8..16].copy_from_slice(&self.header[16..24]);
        header[16..].copy_from_slice(sum.map(u32::to_be_bytes).as_flattened());
        header
    }

    /// Adds to `out` a frame that follows one with the checksum `sum`, and gives its own.
    pub fn encode(
        &self,
        mut sum: [u32; 2],
        page: u32,
        commits: u32,
        bytes: &[u8],
        out: &mut Vec<u8>,
    ) -> [u32; 2] {
        out.extend_from_slice(&self.frame_header(&mut sum, page, commits, self.term(bytes)));
        out.extend_from_slice(bytes);
        sum
    }

    /// A page's bytes with which a frame that follows the checksum `from` gets the checksum `to`.
    pub fn bytes_that_lead(&self, from: [u32; 2], page: u32, to: [u32; 2]) -> Vec<u8> {
        let mut bytes = vec![0; self.page_size - 8];
        let start = [page, 0].map(u32::to_be_bytes);
        let [a, b] = self.checksum(self.checksum(from, start.as_flattened()), &bytes);
        let last = [to[0].wrapping_sub(a), to[1].wrapping_sub(to[0])].map(|it| it.wrapping_sub(b));
        let order = if self.header[3] & 1 == 1 { u32::to_be_bytes } else { u32::to_le_bytes };
        bytes.extend_from_slice(last.map(order).as_flattened());
        bytes
    }

    /// Sets eight of a page's bytes so that its frame gets the checksum `to`, if it follows `from`. They
    /// begin `at` an odd word. `start` is the frame's page number and its count of pages.
    pub fn steer(&self, from: [u32; 2], start: [u32; 2], page: &mut [u8], at: usize, to: [u32; 2]) {
        page[at..at + 8].fill(0);
        let from = self.checksum(from, start.map(u32::to_be_bytes).as_flattened());
        let [a, b] = self.checksum(from, &page[..at + 4]);
        // The recurrence runs backwards too.
        let rest = self.in_own_order(&page[at + 4..]);
        let [c, d] = rest.as_chunks().0.iter().rfold(to, |[earlier, later], word| {
            [later.wrapping_sub(earlier).wrapping_sub(u32::from_ne_bytes(*word)), earlier]
        });
        let order = if self.header[3] & 1 == 1 { u32::to_be_bytes } else { u32::to_le_bytes };
        let words = [d.wrapping_sub(b), c.wrapping_sub(a)].map(order);
        page[at..at + 8].copy_from_slice(words.as_flattened());
    }

    fn checksum(&self, sum: [u32; 2], bytes: &[u8]) -> [u32; 2] {
        checksum(sum, &self.in_own_order(bytes))
    }

    /// What a page adds to the checksum of its frame.
    pub fn term(&self, page: &[u8]) -> Term {
        Term::of(&self.in_own_order(page))
    }

    /// The log's words have the byte order of the machine that started it.
    fn in_own_order<'b>(&self, bytes: &'b [u8]) -> Cow<'b, [u8]> {
        match (self.header[3] & 1 == 1) == cfg!(target_endian = "big") {
            true => bytes.into(),
            false => bytes.chunks(4).flat_map(|word| word.iter().rev()).copied().collect(),
        }
    }
}

impl Frame<'_> {
    pub fn sum(&self) -> [u32; 2] {
        [16, 20].map(|at| get32(self.header, at))
    }
}
