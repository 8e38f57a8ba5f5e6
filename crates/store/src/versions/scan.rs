//! Reading many layers of versions as one, in key order.

use meshrow_core::ids::Micros;
use rusqlite::Connection;

use super::blocks::{Blocks, Cursor, RunId};
use super::recent::Sorted;
use super::{decode, spilled};
use crate::Result;

/// Some runs, joined.
pub(super) struct Joined {
    /// Newest first, each with the time up to which its entries have expired.
    cursors: Vec<(Cursor, Micros)>,
    key: Vec<u8>,
    versions: Vec<u8>,
}

impl Joined {
    /// Stands before the first key at or after `from`. The runs come newest first.
    pub fn open(
        blocks: &mut Blocks,
        runs: impl Iterator<Item = (RunId, Micros)>,
        from: &[u8],
    ) -> Result<Self> {
        let open = |(run, expired)| {
            let mut cursor = Cursor::new(run);
            cursor.seek(blocks, from)?;
            cursor.skip_expired(blocks, expired)?;
            Ok((cursor, expired))
        };
        let cursors = runs.map(open).collect::<Result<_>>()?;
        Ok(Self { cursors, key: Vec::new(), versions: Vec::new() })
    }

    fn next_key(&self) -> Option<&[u8]> {
        self.cursors.iter().filter_map(|(cursor, _)| Some(cursor.entry()?.0)).min()
    }

    /// The next key and its encoded versions.
    pub fn next(&mut self, blocks: &mut Blocks) -> Result<Option<(&[u8], &[u8])>> {
        let keys = self.cursors.iter().filter_map(|(cursor, _)| Some(cursor.entry()?.0));
        let Some(least) = keys.min() else { return Ok(None) };
        least.clone_into(&mut self.key);
        self.versions.clear();
        self.gather(blocks).map(Some)
    }

    /// Puts what the runs have of `key` under `versions`, and moves past it.
    fn gather(&mut self, blocks: &mut Blocks) -> Result<(&[u8], &[u8])> {
        for (cursor, expired) in &mut self.cursors {
            let Some((_, older)) = cursor.entry().filter(|entry| *entry.0 == *self.key) else {
                continue;
            };
            if self.versions.is_empty() {
                self.versions.extend_from_slice(older);
            } else {
                let whole = decode(&self.versions)?.over(decode(older)?);
                self.versions.clear();
                whole.encode(&mut self.versions);
            }
            cursor.advance(blocks)?;
            cursor.skip_expired(blocks, *expired)?;
        }
        Ok((&self.key, &self.versions))
    }
}

/// Every key of a file that has versions, in key order. It only reads, and must be dropped
/// before its connection.
pub(crate) struct Scan {
    blocks: Blocks,
    runs: Joined,
    recent: Sorted,
}

impl Scan {
    /// The file must not change meanwhile, as `conn` sees it.
    pub fn open(conn: &Connection) -> Result<Self> {
        let mut blocks = Blocks::open(conn)?;
        let runs = spilled::read_runs(conn)?;
        let runs = Joined::open(&mut blocks, spilled::layers(runs.iter()), &[])?;
        Ok(Self { blocks, runs, recent: Sorted::read(conn)? })
    }

    /// The next key and its whole encoded versions.
    pub fn next(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        let is_next = |entry: &(&[u8], _)| self.runs.next_key().is_none_or(|key| entry.0 <= key);
        let Some((key, versions)) = self.recent.entry().filter(is_next) else {
            return self.runs.next(&mut self.blocks);
        };
        key.clone_into(&mut self.runs.key);
        versions.clone_into(&mut self.runs.versions);
        self.recent.advance();
        self.runs.gather(&mut self.blocks).map(Some)
    }
}
