//! The file `synced`, which says how far the log has been synced.
//!
//! A later record proves that of every batch but the last, and this file proves it of the last. It
//! is written after each sync and is not synced itself, so it may say too little, never too much.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};

use crate::Position;

const FILE: &str = "synced";
const BYTES: usize = 20;

#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub log_id: u64,
    pub synced: Position,
}

impl Mark {
    /// Gives `None` if the file is missing or damaged.
    pub fn read(dir: &Path) -> Option<Self> {
        let bytes = fs::read(dir.join(FILE)).ok()?;
        let mut fields = bytes.get(..BYTES)?;
        let mark = Self { log_id: fields.get_u64_le(), synced: fields.get_u64_le() };
        bytes.starts_with(&mark.encode()).then_some(mark)
    }

    /// Every release that writes a parity also makes this file, and 0.1.0 does neither.
    pub fn has_file(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    pub fn open_file(dir: &Path) -> io::Result<File> {
        File::options().write(true).create(true).truncate(false).open(dir.join(FILE))
    }

    pub fn write(self, file: &File) -> io::Result<()> {
        file.write_all_at(&self.encode(), 0)
    }

    fn encode(self) -> [u8; BYTES] {
        let mut bytes = [0; BYTES];
        let (mut fields, crc) = bytes.split_at_mut(16);
        let whole = [self.log_id, self.synced].map(u64::to_le_bytes);
        fields.put_slice(whole.as_flattened());
        crc.copy_from_slice(&crc32fast::hash(whole.as_flattened()).to_le_bytes());
        bytes
    }
}
