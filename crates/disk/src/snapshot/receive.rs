//! The receiver's side: turns chunks back into a SQLite file and a few transactions.

use std::io;

use bytes::{Buf, Bytes};
use meshrow_core::fleet_state::FleetState;
use meshrow_core::transfer::{CHUNK_BYTES, Manifest};
use meshrow_core::txn::Txn;
use meshrow_store::{Arrived, DirectInstall, StagedFile};

use super::Context;
use super::chunk_spool::{self, Unpacker};

/// No donor sends this much log.
pub const MAX_TAIL: u64 = 32 << 20;

pub struct Receiving {
    manifest: Manifest,
    pages: Pages,
    tail: Vec<u8>,
    unpacker: Unpacker,
}

/// Where the SQLite file's pages go.
pub enum Pages {
    Staged(StagedFile),
    Grafted(Box<DirectInstall>),
}

/// A whole image.
pub struct Received {
    pub staged: StagedFile,
    pub recent: Vec<Txn>,
}

impl Receiving {
    pub fn new(
        Context { dir, run, .. }: &Context,
        manifest: Manifest,
        direct_install: Option<DirectInstall>,
    ) -> io::Result<Self> {
        if manifest.total_bytes - manifest.db_bytes > MAX_TAIL {
            return Err(io::Error::other("the donor described its image wrongly"));
        }
        // The chunks and the growth of the live file, and else a staged file and its pages in the WAL.
        let (size, halves) = (manifest.db_bytes, if direct_install.is_some() { 1 } else { 5 });
        let growth = size.saturating_sub(dir.db_path().metadata()?.len());
        let needed = (size / 2).saturating_mul(halves).saturating_add(growth);
        if direct_install.is_none() {
            run.make_room(&dir.scratch(), needed);
        }
        chunk_spool::check_room(&dir.scratch(), needed)?;
        let pages = match direct_install {
            Some(direct_install) => Pages::Grafted(Box::new(direct_install)),
            None => Pages::Staged(StagedFile::create(&dir.scratch())?),
        };
        Ok(Self { manifest, pages, tail: Vec::new(), unpacker: Unpacker::new()? })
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
        match &mut self.pages {
            Pages::Staged(file) => file.push(pages)?,
            Pages::Grafted(direct_install) => direct_install.push(pages)?,
        }
        self.tail.extend_from_slice(tail);
        Ok(true)
    }

    pub fn arrived(&self) -> Option<Arrived> {
        if let Pages::Staged(file) = &self.pages { Some(file.arrived()) } else { None }
    }

    pub fn donor(&self) -> &FleetState {
        &self.manifest.fleet_state
    }

    /// Also gives the donor's latest transactions.
    pub fn finish(self) -> (Pages, Vec<Txn>) {
        (self.pages, recent_txns(self.tail.into()))
    }
}

pub fn recent_txns(mut tail: Bytes) -> Vec<Txn> {
    let next = || {
        let len = tail.try_get_u32_le().ok()? as usize;
        Txn::decode((len <= tail.len()).then(|| tail.split_to(len))?).ok()
    };
    std::iter::from_fn(next).collect()
}
