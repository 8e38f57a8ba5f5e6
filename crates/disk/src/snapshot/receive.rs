//! The receiver's side: turns chunks back into a SQLite file and a few transactions.

use std::fs::File;
use std::io::{self, Write};

use bytes::{Buf, Bytes};
use meshrow_core::ledger::Ledger;
use meshrow_core::transfer::{CHUNK_BYTES, Manifest};
use meshrow_core::txn::Txn;

use super::ScratchFile;
use super::shelf::{self, Unpacker};
use crate::Directory;

/// No donor sends this much log.
const MAX_TAIL: u64 = 32 << 20;

pub struct Receiving {
    manifest: Manifest,
    staged: ScratchFile,
    file: File,
    tail: Vec<u8>,
    unpacker: Unpacker,
}

/// A whole image.
pub struct Received {
    pub staged: ScratchFile,
    pub recent: Vec<Txn>,
}

impl Receiving {
    pub fn new(dir: &Directory, manifest: Manifest, own_db_bytes: u64) -> io::Result<Self> {
        if manifest.total_bytes - manifest.db_bytes > MAX_TAIL {
            return Err(io::Error::other("the donor described its image wrongly"));
        }
        // The chunks, the staged file, its pages in the WAL, and the growth of the live file.
        let size = manifest.db_bytes;
        let room = size.saturating_mul(5) / 2;
        shelf::check_room(&dir.scratch(), room.saturating_add(size.saturating_sub(own_db_bytes)))?;
        let staged = ScratchFile::new(dir)?;
        let file = File::create(staged.path())?;
        Ok(Self { manifest, staged, file, tail: Vec::new(), unpacker: Unpacker::new()? })
    }

    /// Takes the next chunk, and says whether it passed its check.
    pub fn take(&mut self, index: u64, chunk: &[u8]) -> io::Result<bool> {
        let Manifest { id, db_bytes, total_bytes, .. } = self.manifest;
        let start = index * CHUNK_BYTES as u64;
        let len = (total_bytes - start).min(CHUNK_BYTES as u64);
        let Some(plain) = self.unpacker.unpack(id, index, chunk).filter(|p| p.len() as u64 == len)
        else {
            return Ok(false);
        };
        let (pages, tail) = plain.split_at(db_bytes.saturating_sub(start).min(len) as usize);
        self.file.write_all(pages)?;
        self.tail.extend_from_slice(tail);
        Ok(true)
    }

    pub fn donor(&self) -> &Ledger {
        &self.manifest.ledger
    }

    pub fn finish(self) -> Received {
        let mut tail = Bytes::from(self.tail);
        let next = || {
            let len = tail.try_get_u32_le().ok()? as usize;
            Txn::decode((len <= tail.len()).then(|| tail.split_to(len))?).ok()
        };
        let recent = std::iter::from_fn(next).collect();
        Received { staged: self.staged, recent }
    }
}
