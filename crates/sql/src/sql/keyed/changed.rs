//! The rows that a transaction has changed so far, which the tables do not show yet.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::HashSet;
use meshrow_core::rows::TableId;
use rusqlite::types::ValueRef;
use smallvec::SmallVec;

use crate::rows::cells::borrowed;
use crate::rows::layout::Layout;

/// Fewer rows are quicker to go through than to hash.
const FEWEST_HASHED: usize = 32;
/// A transaction may go through this many in all, which takes about a millisecond.
const MOST_PASSED: usize = 1 << 17;

/// A value for each column of a layout.
pub(super) type Row<'a> = &'a [ValueRef<'a>];
pub(super) type Rows<'a> = SmallVec<[Row<'a>; 4]>;

#[derive(Default)]
pub struct Changed<'a> {
    /// Each with whether it is still there.
    rows: Vec<(&'a Layout, Row<'a>, bool)>,
    /// Of the keys of all of them, once they are many.
    hashes: HashSet<u64>,
    passed: usize,
}

impl<'a> Changed<'a> {
    pub fn add(&mut self, table: &'a Layout, row: Row<'a>, is_there: bool) {
        self.rows.push((table, row, is_there));
        let unhashed = match self.rows.len() {
            ..FEWEST_HASHED => 0,
            FEWEST_HASHED => FEWEST_HASHED,
            _ => 1,
        };
        for (table, row, _) in self.rows.iter().rev().take(unhashed) {
            let hash = self.hash(table.id, table.key.iter().map(|part| row[part.position]));
            self.hashes.insert(hash);
        }
    }

    /// Brings up to date the rows whose keys begin with these parts. Gives nothing if that takes too long.
    pub fn correct(&mut self, table: &Layout, key: Row<'_>, rows: &mut Rows<'a>) -> Option<()> {
        let is_ruled_out = || {
            key.len() == table.key.len()
                && !self.hashes.contains(&self.hash(table.id, key.iter().copied()))
        };
        if self.rows.len() >= FEWEST_HASHED && is_ruled_out() {
            return Some(());
        }
        self.passed = Some(self.passed + self.rows.len()).filter(|it| *it <= MOST_PASSED)?;
        for (layout, changed, is_there) in &self.rows {
            if layout.id == table.id && begins_with(table, changed, key) {
                rows.retain(|row| {
                    table.key.iter().any(|it| row[it.position] != changed[it.position])
                });
                rows.extend(is_there.then_some(*changed));
            }
        }
        Some(())
    }

    fn hash<'k>(&self, table: TableId, key: impl Iterator<Item = ValueRef<'k>>) -> u64 {
        let mut hasher = self.hashes.hasher().build_hasher();
        table.hash(&mut hasher);
        key.for_each(|part| borrowed(part).identity().hash(&mut hasher));
        hasher.finish()
    }
}

pub(super) fn begins_with(table: &Layout, row: Row<'_>, key: Row<'_>) -> bool {
    table.key.iter().zip(key).all(|(part, value)| row[part.position] == *value)
}
