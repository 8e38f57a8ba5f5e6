//! A subscription's last result: in memory while it is small, and then in a nameless file.

mod blocks;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::path::Path;

use meshrow_store::budget;

use self::blocks::Blocks;
use crate::error::Result;

const MEMORY_BYTES: usize = 2 << 20;
/// A result may grow to this size even while memory is short.
const SMALL_BYTES: usize = 8 << 10;
/// About what a row costs in memory besides its bytes.
const ROW_OVERHEAD: usize = 96;

#[derive(Clone, Copy)]
pub struct Row<Cells = Vec<u8>> {
    /// The number by which listeners know it.
    pub id: u64,
    pub cells: Cells,
}

impl Row {
    fn as_ref(&self) -> Row<&[u8]> {
        Row { id: self.id, cells: &self.cells }
    }
}

impl Row<&[u8]> {
    pub fn to_owned(self) -> Row {
        Row { id: self.id, cells: self.cells.to_vec() }
    }
}

/// Rows by their identity. No identity goes on from a prefix, or begins, with the byte 0xff.
#[derive(Default)]
pub struct Rows {
    memory: BTreeMap<Vec<u8>, Row>,
    file: Option<Box<Blocks>>,
    pub bytes: usize,
    pub count: usize,
}

impl Rows {
    pub fn is_on_disk(&self) -> bool {
        self.file.is_some()
    }

    /// About how much memory it takes, or for one on disk, its thread and connection do.
    pub fn memory(&self) -> usize {
        self.bytes.min(MEMORY_BYTES)
    }

    pub fn get(&mut self, identity: &[u8]) -> Result<Option<Row>> {
        match &mut self.file {
            Some(file) => Ok(file.get(identity)?),
            None => Ok(self.memory.get(identity).cloned()),
        }
    }

    /// Stores a row in place of `old`, moving to a file in `dir` if there are too many.
    pub fn put(
        &mut self,
        identity: &[u8],
        old: Option<&Row>,
        row: Row<&[u8]>,
        dir: &Path,
    ) -> Result<()> {
        let grows = old.is_none_or(|old| old.cells.len() < row.cells.len());
        if grows && self.bytes + row.cells.len() > SMALL_BYTES {
            budget::check_to_keep()?;
        }
        self.count += usize::from(old.is_none());
        self.bytes += size(identity, row);
        self.bytes -= old.map_or(0, |old| size(identity, old.as_ref()));
        if self.file.is_none() && self.bytes > MEMORY_BYTES {
            let file = self.file.insert(Box::new(Blocks::new(dir)?));
            for (identity, row) in std::mem::take(&mut self.memory) {
                file.put(&identity, row.as_ref())?;
            }
        }
        match &mut self.file {
            Some(file) => file.put(identity, row)?,
            None => drop(self.memory.insert(identity.to_vec(), row.to_owned())),
        }
        Ok(())
    }

    /// Visits the rows in order of identity.
    pub fn each(&mut self, visit: impl FnMut(Row<&[u8]>) -> Result<()>) -> Result<()> {
        self.each_under(&[], visit)
    }

    /// The same for those whose identity starts with `prefix`.
    pub fn each_under(
        &mut self,
        prefix: &[u8],
        mut visit: impl FnMut(Row<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let end = [prefix, &[0xff]].concat();
        match &mut self.file {
            Some(file) => file.retain(prefix, &end, |_, row| visit(row).map(|()| true)),
            None => self.memory.range(prefix.to_vec()..end).try_for_each(|it| visit(it.1.as_ref())),
        }
    }

    /// Removes the rows under `prefix` whose ids `keep` refuses, and shows each to `removed`.
    pub fn sweep(
        &mut self,
        prefix: &[u8],
        keep: impl Fn(u64) -> bool,
        mut removed: impl FnMut(Row<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let end = [prefix, &[0xff]].concat();
        let mut remove = |identity: &[u8], row: Row<&[u8]>| {
            self.bytes -= size(identity, row);
            self.count -= 1;
            removed(row)
        };
        let Some(file) = &mut self.file else {
            let range = (Bound::Included(prefix.to_vec()), Bound::Excluded(end));
            let mut old = self.memory.extract_if(range, |_, row| !keep(row.id));
            return old.try_for_each(|(identity, row)| remove(&identity, row.as_ref()));
        };
        file.retain(prefix, &end, |identity, row| match keep(row.id) {
            true => Ok(true),
            false => remove(identity, row).map(|()| false),
        })
    }
}

fn size(identity: &[u8], row: Row<&[u8]>) -> usize {
    identity.len() + row.cells.len() + ROW_OVERHEAD
}
