//! Sorted rows in a nameless file, in blocks that are read and written whole.
//!
//! One block is open in memory, so rows that come in order cost about as much as appending them.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::{Bound, Range};
use std::path::Path;

use meshrow_store::budget::ScratchFile;

use crate::error::Result;
use crate::result::Row;

/// A block past this is split, unless it has only one row.
const BLOCK_BYTES: usize = 8 << 10;
/// A record has the lengths of the identity and the cells, the id, and then those two.
const HEAD_BYTES: usize = 16;

#[derive(Clone, Copy, Default)]
struct Place {
    at: u64,
    len: usize,
}

pub struct Blocks {
    file: ScratchFile,
    file_len: u64,
    /// Each block by the least identity that belongs in it. The first has the empty one.
    index: BTreeMap<Vec<u8>, Place>,
    /// Unused places, by their size.
    free: HashMap<usize, Vec<u64>>,
    open: Open,
}

#[derive(Default)]
struct Open {
    first: Vec<u8>,
    /// Where the next block begins.
    end: Option<Vec<u8>>,
    bytes: Vec<u8>,
    changed: bool,
    /// The start of the record that was last passed or found.
    hint: usize,
}

/// An identity, its row, and the length of their record.
type Record<'a> = (&'a [u8], Row<&'a [u8]>, usize);

fn record(bytes: &[u8]) -> Option<Record<'_>> {
    let (head, rest) = bytes.split_first_chunk::<HEAD_BYTES>()?;
    let head = u128::from_le_bytes(*head);
    let (identity, cells, id) = (head as u32, (head >> 32) as u32, (head >> 64) as u64);
    let (identity, rest) = rest.split_at(identity as usize);
    let row = Row { id, cells: &rest[..cells as usize] };
    Some((identity, row, HEAD_BYTES + identity.len() + cells as usize))
}

fn records(bytes: &[u8], mut at: usize) -> impl Iterator<Item = (&[u8], Row<&[u8]>, Range<usize>)> {
    std::iter::from_fn(move || {
        let (identity, row, len) = record(&bytes[at..])?;
        at += len;
        Some((identity, row, at - len..at))
    })
}

fn room_for(len: usize) -> usize {
    len.next_power_of_two().max(BLOCK_BYTES)
}

impl Blocks {
    pub fn new(dir: &Path) -> io::Result<Self> {
        let (file, index) = (ScratchFile::new(dir)?, [(Vec::new(), Place::default())].into());
        Ok(Self { file, file_len: 0, index, free: HashMap::new(), open: Open::default() })
    }

    pub fn get(&mut self, identity: &[u8]) -> io::Result<Option<Row>> {
        let place = self.find(identity)?;
        Ok(record(&self.open.bytes[place]).map(|(_, row, _)| row.to_owned()))
    }

    pub fn put(&mut self, identity: &[u8], row: Row<&[u8]>) -> io::Result<()> {
        u32::try_from(identity.len().max(row.cells.len())).map_err(io::Error::other)?;
        let old = self.find(identity)?;
        let open = &mut self.open;
        let after = open.bytes.split_off(old.end);
        open.bytes.truncate(old.start);
        let head =
            identity.len() as u128 | (row.cells.len() as u128) << 32 | u128::from(row.id) << 64;
        open.bytes.extend(head.to_le_bytes());
        [identity, row.cells, &after].into_iter().for_each(|part| open.bytes.extend(part));
        open.changed = true;
        if open.bytes.len() <= BLOCK_BYTES {
            return Ok(());
        }
        // Rows that come in order leave full blocks behind them.
        let is_appended = old.is_empty() && after.is_empty();
        let middle = open.bytes.len() / if is_appended { 1 } else { 2 };
        let cut = records(&open.bytes, 0).skip(1).find(|(.., place)| place.end >= middle);
        match cut.map(|(identity, _, place)| (identity.to_vec(), place.start)) {
            Some((first, at)) => self.split(first, at),
            None => Ok(()),
        }
    }

    /// Visits the rows from `start` and before `end` in order, and removes those that `keep` refuses.
    pub fn retain(
        &mut self,
        start: &[u8],
        end: &[u8],
        mut keep: impl FnMut(&[u8], Row<&[u8]>) -> Result<bool>,
    ) -> Result<()> {
        let mut next = Some(start.to_vec());
        while let Some(from) = next.filter(|from| **from < *end) {
            let mut at = self.find(&from)?.start;
            let open = &mut self.open;
            while let Some((identity, row, len)) = record(&open.bytes[at..]) {
                if identity >= end {
                    break;
                } else if keep(identity, row)? {
                    at += len;
                } else {
                    open.bytes.drain(at..at + len);
                    (open.changed, open.hint) = (true, 0);
                }
            }
            next = open.end.clone();
        }
        Ok(())
    }

    /// Opens the block for `identity`. Gives its record there, or the empty place where that belongs.
    fn find(&mut self, identity: &[u8]) -> io::Result<Range<usize>> {
        let Open { first, end, .. } = &self.open;
        if identity < &first[..] || end.as_deref().is_some_and(|end| identity >= end) {
            self.close()?;
            self.load(identity)?;
        }
        let Open { bytes, hint, .. } = &mut self.open;
        if record(&bytes[*hint..]).is_none_or(|(hinted, ..)| hinted > identity) {
            *hint = 0;
        }
        for (found, _, place) in records(bytes, *hint) {
            if found > identity {
                return Ok(place.start..place.start);
            }
            *hint = place.start;
            if found == identity {
                return Ok(place);
            }
        }
        Ok(bytes.len()..bytes.len())
    }

    fn load(&mut self, identity: &[u8]) -> io::Result<()> {
        let mut before = self.index.range::<[u8], _>((Bound::Unbounded, Bound::Included(identity)));
        let mut after = self.index.range::<[u8], _>((Bound::Excluded(identity), Bound::Unbounded));
        let (first, place) = before.next_back().expect("the first block is never removed");
        let (first, end) = (first.clone(), after.next().map(|(end, _)| end.clone()));
        self.open = Open { first, end, bytes: vec![0; place.len], changed: false, hint: 0 };
        self.file.read_exact_at(&mut self.open.bytes, place.at)
    }

    /// Makes the records from `at` on a block of their own, and leaves that one open.
    fn split(&mut self, first: Vec<u8>, at: usize) -> io::Result<()> {
        let (bytes, end) = (self.open.bytes.split_off(at), self.open.end.take());
        self.close()?;
        self.index.insert(first.clone(), Place::default());
        self.open = Open { first, end, bytes, changed: true, hint: 0 };
        Ok(())
    }

    fn close(&mut self) -> io::Result<()> {
        let Open { first, bytes, changed, .. } = std::mem::take(&mut self.open);
        if !changed {
            return Ok(());
        }
        if let Some(old) = self.index.remove(&first).filter(|old| old.len > 0) {
            self.free.entry(room_for(old.len)).or_default().push(old.at);
        }
        let mut place = Place { at: 0, len: bytes.len() };
        if !bytes.is_empty() {
            let room = room_for(bytes.len());
            place.at = self.free.get_mut(&room).and_then(Vec::pop).unwrap_or(self.file_len);
            self.file_len = self.file_len.max(place.at + room as u64);
        }
        if !bytes.is_empty() || first.is_empty() {
            self.index.insert(first, place);
        }
        self.file.write_all_at(&bytes, place.at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_what_a_map_holds_through_puts_and_removals_in_any_order() {
        let dir = tempfile::tempdir().unwrap();
        let mut blocks = Blocks::new(dir.path()).unwrap();
        let mut map = BTreeMap::<Vec<u8>, (u64, Vec<u8>)>::new();
        let mut rng = fastrand::Rng::with_seed(3);
        for id in 0..60_000_u64 {
            let key = if id < 3000 { id as u16 } else { rng.u16(..4000) };
            let identity = key.to_be_bytes().to_vec();
            let found = blocks.get(&identity).unwrap().map(|row| (row.id, row.cells));
            assert_eq!(found.as_ref(), map.get(&identity));
            if id >= 3000 && rng.u8(..100) == 0 {
                let (end, odds) = ((key + rng.u16(..600)).to_be_bytes().to_vec(), rng.u64(1..4));
                let mut expected: Vec<_> = map.range(identity.clone()..end.clone()).collect();
                expected.reverse();
                let keep = |identity: &[u8], row: Row<&[u8]>| {
                    assert_eq!(
                        expected.pop().map(|(key, it)| (&key[..], it.0)),
                        Some((identity, row.id))
                    );
                    Ok(!row.id.is_multiple_of(odds))
                };
                assert!(blocks.retain(&identity, &end, keep).is_ok() && expected.is_empty());
                map.retain(|key, it| !(&identity..&end).contains(&key) || it.0 % odds != 0);
            } else {
                let longest = if rng.u16(..500) == 0 { 40_000 } else { 200 };
                let cells = vec![id as u8; rng.usize(..longest)];
                blocks.put(&identity, Row { id, cells: &cells }).unwrap();
                map.insert(identity, (id, cells));
            }
        }
        assert!(blocks.file_len < 8 << 20, "unused places are used again");
    }
}
