//! Changes to indexes that have yet to be made.

use std::io;
use std::ops::Range;

use smallvec::SmallVec;

use crate::btree::{Position, WINDOW};
use crate::error::damaged;
use crate::record::{self, ValueList};
use crate::table::Index;
use crate::{Entry, PagesMut, Result, Sorter, Sorting, Tree, ValueRef};

#[derive(Default)]
pub(crate) struct IndexChanges {
    changes: Vec<Change>,
    records: Vec<u8>,
    sort_keys: Vec<u8>,
}

struct Change {
    tree: Tree,
    record: Range<usize>,
    sort_key: Range<usize>,
    adds: bool,
}

/// An entry to add to an index, or to remove.
#[derive(Clone, Copy)]
pub struct IndexChange<'a> {
    pub tree: &'a Tree,
    pub record: &'a [u8],
    pub adds: bool,
}

/// Changes that are too many for memory.
pub(crate) struct SetAside {
    /// Each key is a tree's number here and a sort key. Each value says whether it adds, and has the record.
    sorter: Sorter,
    trees: Vec<Tree>,
}

impl SetAside {
    pub fn new(sorting: Sorting) -> Self {
        Self { sorter: Sorter::new(sorting), trees: Vec::new() }
    }

    pub fn take(&mut self, from: &mut IndexChanges) -> io::Result<()> {
        let pair = &mut from.sort_keys;
        for Change { tree, record, adds, .. } in from.changes.drain(..) {
            let (record, known) =
                (&from.records[record], self.trees.iter().position(|it| it.root == tree.root));
            pair.clear();
            pair.extend((known.unwrap_or(self.trees.len()) as u32).to_be_bytes());
            tree.sort_key(record, pair);
            let split = pair.len();
            pair.push(adds.into());
            pair.extend_from_slice(record);
            self.sorter.push(&pair[..split], &pair[split..])?;
            self.trees.extend(known.is_none().then_some(tree));
        }
        from.truncate(0);
        Ok(())
    }

    /// Makes these changes and the `rest`.
    pub fn apply(
        mut self,
        rest: &mut IndexChanges,
        pages: &mut impl PagesMut,
        position: &mut Position,
    ) -> Result<()> {
        self.take(rest)?;
        let mut sorted = self.sorter.finish()?;
        while let Some((key, value)) = sorted.next()? {
            let (tree, start) = (u32::from_be_bytes(key.as_chunks().0[0]), rest.records.len());
            rest.records.extend_from_slice(&value[1..]);
            let (tree, record) = (self.trees[tree as usize].clone(), start..rest.records.len());
            rest.changes.push(Change { tree, record, sort_key: 0..0, adds: value[0] == 1 });
            if rest.len() == WINDOW {
                rest.apply(pages, position)?;
            }
        }
        rest.apply(pages, position)
    }
}

impl IndexChanges {
    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn bytes(&self) -> usize {
        2 * self.records.len() + size_of_val(&self.changes[..])
    }

    pub fn truncate(&mut self, len: usize) {
        self.changes.truncate(len);
        self.records.truncate(self.changes.last().map_or(0, |last| last.record.end));
    }

    /// Notes that the row's entry, if it has one, is to be added or removed. Gives its length.
    pub fn push(&mut self, index: &Index, row: &[ValueRef<'_>], adds: bool) -> usize {
        let start = self.records.len();
        index.encode(row, &mut self.records);
        let record = start..self.records.len();
        if !record.is_empty() {
            self.changes.push(Change { tree: index.tree.clone(), record, sort_key: 0..0, adds });
        }
        self.records.len() - start
    }

    /// Changes of equal keys keep their order.
    pub fn sort(&mut self) {
        let keys = &mut self.sort_keys;
        keys.clear();
        for change in &mut self.changes {
            let start = keys.len();
            change.tree.sort_key(&self.records[change.record.clone()], keys);
            change.sort_key = start..keys.len();
        }
        self.changes.sort_by_key(|change| (change.tree.root, &keys[change.sort_key.clone()]));
    }

    /// Leaves none, even if it fails.
    pub fn apply(&mut self, pages: &mut impl PagesMut, position: &mut Position) -> Result<()> {
        let outcome = change_entries(pages, position, self.iter());
        self.truncate(0);
        outcome
    }

    pub fn iter(&self) -> impl Iterator<Item = IndexChange<'_>> {
        self.changes.iter().map(|Change { tree, record, adds, .. }| IndexChange {
            tree,
            record: &self.records[record.clone()],
            adds: *adds,
        })
    }
}

pub(crate) fn change_entries<'a>(
    pages: &mut impl PagesMut,
    position: &mut Position,
    changes: impl Iterator<Item = IndexChange<'a>>,
) -> Result<()> {
    let mut changes = changes.peekable();
    while changes.peek().is_some() {
        let window = SmallVec::<[_; WINDOW]>::from_iter(changes.by_ref().take(WINDOW));
        let mut values =
            ValueList::with_capacity(window.iter().map(|it| it.tree.parts.len()).sum());
        window.iter().for_each(|change| values.extend(record::values(change.record)));
        let keys =
            || window.iter().scan(&values[..], |rest, it| rest.split_off(..it.tree.parts.len()));
        position.warm(pages, window.iter().map(|change| change.tree).zip(keys()));
        for (change, key) in window.iter().zip(keys()) {
            match (change.adds, position.find(pages, change.tree, key)?) {
                (true, false) => {
                    position.insert(pages, Entry { rowid: 0, record: change.record })?
                }
                (false, true) => position.remove(pages, change.tree, key)?,
                _ => {
                    return Err(damaged(
                        position.page_number(),
                        "an index disagrees with its table",
                    ));
                }
            }
        }
    }
    Ok(())
}
