//! One file of the log.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use meshrow_core::mapped;

use crate::format::{self, RECORD_HEADER, RecordHeader, SEGMENT_HEADER};
use crate::{Error, Position, Record, files};

/// Bodies from this size up are mapped and not copied.
const MAP_FROM: usize = 1 << 20;
/// Most records fit in this, and so take one system call to read.
const FIRST_READ: usize = 1024;

#[derive(Debug)]
pub struct Segment {
    pub file: File,
    pub log_id: u64,
    pub start: Position,
}

pub fn path(dir: &Path, start: Position) -> PathBuf {
    dir.join(format!("{start:016x}.log"))
}

/// The starts of the segments in `dir`, in order.
pub fn list(dir: &Path) -> io::Result<Vec<Position>> {
    let mut starts = Vec::new();
    for entry in dir.read_dir()? {
        let name = entry?.file_name();
        let stem = name.to_str().and_then(|name| name.strip_suffix(".log"));
        starts.extend(stem.and_then(|stem| u64::from_str_radix(stem, 16).ok()));
    }
    starts.sort_unstable();
    Ok(starts)
}

impl Segment {
    pub fn create(dir: &Path, log_id: u64, start: Position) -> Result<Self, Error> {
        files::replace_file(&path(dir, start), &format::encode_segment_header(log_id, start))?;
        Self::open(dir, start)
    }

    /// Takes no room on the disk. Until it [gets its header](Self::write_header), it counts as one whose
    /// header is damaged.
    pub fn create_empty(dir: &Path, log_id: u64, start: Position) -> io::Result<Self> {
        File::create(path(dir, start))?.sync_all()?;
        files::sync_dir(dir)?;
        Self::open_as(dir, start, log_id)
    }

    pub fn write_header(&self) -> io::Result<()> {
        self.file.write_all_at(&format::encode_segment_header(self.log_id, self.start), 0)
    }

    pub fn open(dir: &Path, start: Position) -> Result<Self, Error> {
        Self::of(OpenOptions::new().read(true).write(true).open(path(dir, start))?, start)
    }

    pub fn of(file: File, start: Position) -> Result<Self, Error> {
        let mut header = [0; SEGMENT_HEADER as usize];
        let got = read_up_to(&file, &mut header, 0)?;
        let log_id = format::decode_segment_header(&header[..got], start)?;
        Ok(Self { file, log_id, start })
    }

    /// For a segment whose header is damaged. Each record's checksum shows whether it is this log's.
    pub fn open_as(dir: &Path, start: Position, log_id: u64) -> io::Result<Self> {
        let file = OpenOptions::new().read(true).write(true).open(path(dir, start))?;
        Ok(Self { file, log_id, start })
    }

    /// Reads and checks the record at `offset`, and returns it with its length on disk.
    pub fn read(&self, offset: u64) -> Result<(Record, u64), Error> {
        let at = self.start + offset;
        let mut front = [0; FIRST_READ];
        let got = read_up_to(&self.file, &mut front, offset)?;
        let header =
            RecordHeader::decode(&front[..got], self.log_id, at).ok_or(Error::Damaged(at))?;
        let mut payload = match front[RECORD_HEADER..got].get(..header.body_len()) {
            Some(body) => Bytes::copy_from_slice(body),
            None => match self.read_body(offset + RECORD_HEADER as u64, header.body_len()) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    return Err(Error::Damaged(at));
                }
                other => other?,
            },
        };
        if crc32fast::hash(&payload) != header.body_crc {
            return Err(Error::Damaged(at));
        }
        let note = mapped::into_memory(payload.split_off(header.payload_len as usize));
        Ok((Record { id: header.id, payload, note }, header.record_len()))
    }

    fn read_body(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        if len >= MAP_FROM {
            return files::map(&self.file, offset, len);
        }
        let mut body = vec![0; len];
        self.file.read_exact_at(&mut body, offset)?;
        Ok(body.into())
    }
}

/// Fills as much of `buffer` as the file has.
pub fn read_up_to(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
    let mut got = 0;
    while got < buffer.len() {
        match file.read_at(&mut buffer[got..], offset + got as u64) {
            Ok(0) => break,
            Ok(more) => got += more,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(got)
}
