//! Changes rows, and their entries in indexes.

mod ends;
mod subtrees;

use std::io;

use crate::btree::{Position, WINDOW};
use crate::error::{Parsed, damaged};
use crate::index_changes::{IndexChanges, SetAside};
use crate::record::{self, OwnedValues, ValueList};
use crate::{Entry, Kind, Pages, PagesMut, Result, Row, Rows, Sorting, Table, Tree, ValueRef};

/// The room for a record that outlasts [`Editor::shrink`].
const KEPT_BYTES: usize = 1 << 20;

#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    /// No row has the key.
    Missing,
    /// Nothing has changed, and SQL must do it.
    Declined,
}

// A row is made for each lookup, and must not allocate.
#[allow(clippy::large_enum_variant)]
pub enum Found<'a> {
    Row(Row<'a>),
    Missing,
    Declined,
}

/// When an [`Editor`] changes a row's index entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Indexes {
    #[default]
    Now,
    /// At the next [`Editor::flush`], in order of key. That must come before SQLite uses the pages.
    Later,
    /// The caller builds them afterwards.
    Never,
}

/// Does what SQL would, but runs no `CHECK`s. It declines a value that SQLite might convert or would refuse, a
/// default that is not constant, a change of key, and a row on which an expression raises an error.
///
/// A key has the primary key's values. A table without one is keyed by its `UNIQUE` constraint, or else by rowid.
#[derive(Default)]
pub struct Editor {
    position: Position,
    indexes: Indexes,
    /// Those that wait for a flush, and those of the row at hand.
    later: IndexChanges,
    now: IndexChanges,
    /// Those that wait too, and are older.
    aside: Option<SetAside>,
    /// Of the row before its change, and after.
    records: [Vec<u8>; 2],
    computed: [Vec<OwnedValues>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Op {
    Upsert,
    Update,
    Delete,
}

impl Editor {
    /// A rowid table whose key has an index is always changed at once, since lookups need that.
    pub fn set_indexes(&mut self, indexes: Indexes) {
        self.indexes = indexes;
    }

    /// Makes the index changes that were left for later.
    pub fn flush(&mut self, pages: &mut impl PagesMut) -> Result<()> {
        if let Some(aside) = self.aside.take() {
            return aside.apply(&mut self.later, pages, &mut self.position);
        }
        self.later.sort();
        self.later.apply(pages, &mut self.position)
    }

    /// Moves them to a sorter, which takes any number. After a failure they must be discarded.
    pub fn set_aside(&mut self, sorting: impl FnOnce() -> Sorting) -> io::Result<()> {
        self.aside.get_or_insert_with(|| SetAside::new(sorting())).take(&mut self.later)
    }

    pub fn has_pending(&self) -> bool {
        self.later.len() > 0 || self.aside.is_some()
    }

    /// Forgets them, since their rows were rolled back.
    pub fn discard(&mut self) {
        self.later.truncate(0);
        self.aside = None;
    }

    /// The memory that they take, until they are set aside.
    pub fn pending_bytes(&self) -> usize {
        self.later.bytes()
    }

    /// Gives back the memory that a large row took. Call it before the editor lies idle.
    pub fn shrink(&mut self) {
        for record in self.records.iter_mut().filter(|it| it.capacity() > KEPT_BYTES) {
            *record = Vec::new();
        }
    }

    /// Does `work`, during which only this editor may change the pages. A key that is near the one
    /// before it is then found without a search from the root.
    pub fn alone<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        self.position.set_alone(true);
        let outcome = work(self);
        self.position.set_alone(false);
        outcome
    }

    /// The same across calls. Call it again whenever anything else may have changed the pages.
    pub fn set_alone(&mut self, is_alone: bool) {
        self.position.set_alone(is_alone);
    }

    /// Brings the pages of up to 32 keys into the processor's cache.
    pub fn warm<'t, 'k, K: IntoIterator<Item = ValueRef<'k>>>(
        &mut self,
        pages: &impl Pages,
        keys: impl IntoIterator<Item = (impl Into<Rows<'t>>, K)>,
    ) {
        let mut values = smallvec::SmallVec::<[_; 3 * WINDOW]>::new();
        let mut trees = smallvec::SmallVec::<[_; WINDOW]>::new();
        for (table, key) in keys.into_iter().take(WINDOW) {
            let start = values.len();
            values.extend(key);
            trees.push((table.into().key_tree(), start..values.len()));
        }
        let keys = trees.iter().map(|(tree, key)| (*tree, &values[key.clone()]));
        self.position.warm(pages, keys);
    }

    pub fn get<'a, 'k>(
        &'a mut self,
        pages: &mut impl Pages,
        rows: impl Into<Rows<'a>>,
        key: impl IntoIterator<Item = ValueRef<'k>>,
    ) -> Result<Found<'a>> {
        let (rows @ Rows { table, .. }, mut admitted) = (rows.into(), ValueList::new());
        let Some(()) = table.admit_key(key, &mut admitted) else { return Ok(Found::Declined) };
        let Some(rowid) = self.read(pages, rows, &admitted)? else { return Ok(Found::Missing) };
        table.row(Entry { rowid, record: &self.records[0] }).map(Found::Row)
    }

    /// `INSERT OR REPLACE`, except that a row keeps its rowid. A column that has no cell takes its
    /// default, and cells of the key's columns are ignored.
    pub fn upsert<'t, 'k, 'c>(
        &mut self,
        pages: &mut impl PagesMut,
        rows: impl Into<Rows<'t>>,
        key: impl IntoIterator<Item = ValueRef<'k>>,
        cells: impl IntoIterator<Item = (usize, ValueRef<'c>)>,
    ) -> Result<Outcome> {
        self.edit(pages, rows.into(), Op::Upsert, key, cells)
    }

    pub fn update<'t, 'k, 'c>(
        &mut self,
        pages: &mut impl PagesMut,
        rows: impl Into<Rows<'t>>,
        key: impl IntoIterator<Item = ValueRef<'k>>,
        cells: impl IntoIterator<Item = (usize, ValueRef<'c>)>,
    ) -> Result<Outcome> {
        self.edit(pages, rows.into(), Op::Update, key, cells)
    }

    pub fn delete<'t, 'k>(
        &mut self,
        pages: &mut impl PagesMut,
        rows: impl Into<Rows<'t>>,
        key: impl IntoIterator<Item = ValueRef<'k>>,
    ) -> Result<Outcome> {
        self.edit(pages, rows.into(), Op::Delete, key, [])
    }

    /// Goes to the row with this key, copies its record, and gives its rowid.
    fn read(
        &mut self,
        pages: &mut impl Pages,
        rows: Rows<'_>,
        key: &[ValueRef<'_>],
    ) -> Result<Option<i64>> {
        if !self.position.find(pages, rows.key_tree(), key)? {
            return Ok(None);
        }
        self.read_found(pages, rows.table, key).map(Some)
    }

    /// The same, from the entry in the tree of keys at which it is.
    fn read_found(
        &mut self,
        pages: &mut impl Pages,
        table: &Table,
        key: &[ValueRef<'_>],
    ) -> Result<i64> {
        let Self { position, records: [record, _], .. } = self;
        position.read(pages, record)?;
        if table.key_index.is_none() {
            return Ok(rowid_in(&table.tree, key));
        }
        let page = position.page_number();
        match record::values(record).nth(key.len()) {
            Some(key @ ValueRef::Integer(rowid))
                if position.find(pages, &table.tree, &[key])? =>
            {
                position.read(pages, record).map(|()| rowid)
            }
            _ => Err(damaged(page, "an index disagrees with its table")),
        }
    }

    /// Goes to the place for a key that [`read`](Self::read) did not find, and gives the row's rowid.
    fn make_way(
        &mut self,
        pages: &mut impl Pages,
        table: &Table,
        key: &[ValueRef<'_>],
    ) -> Result<Option<i64>> {
        if table.key_index.is_none() {
            return Ok(Some(rowid_in(&table.tree, key)));
        }
        match self.position.last_rowid(pages, &table.tree)?.checked_add(1) {
            Some(next) if self.position.find(pages, &table.tree, &[ValueRef::Integer(next)])? => {
                Err(damaged(self.position.page_number(), "its tree is out of order"))
            }
            next => Ok(next),
        }
    }

    fn edit<'k, 'c>(
        &mut self,
        pages: &mut impl PagesMut,
        rows @ Rows { table, tree }: Rows<'_>,
        op: Op,
        given_key: impl IntoIterator<Item = ValueRef<'k>>,
        cells: impl IntoIterator<Item = (usize, ValueRef<'c>)>,
    ) -> Result<Outcome> {
        if self.indexes != Indexes::Later && self.has_pending() {
            self.flush(pages)?;
        }
        let mut key = ValueList::new();
        let Some(()) = table.admit_key(given_key, &mut key) else { return Ok(Outcome::Declined) };
        let (rowid, exists) = match self.read(pages, rows, &key)? {
            None if op != Op::Upsert => return Ok(Outcome::Missing),
            None => (self.make_way(pages, table, &key)?, false),
            found => (found, true),
        };
        let Some(rowid) = rowid else { return Ok(Outcome::Declined) };
        self.position.keep_warming();
        let waiting = self.later.len();
        if self.prepare(table, (op, exists), (&key, rowid), cells)?.is_none() {
            self.later.truncate(waiting);
            self.now.truncate(0);
            return Ok(Outcome::Declined);
        }
        let (position, entry) = (&mut self.position, Entry { rowid, record: &self.records[1] });
        match (op, table.tree.kind()) {
            (Op::Delete, Kind::Index) => position.remove(pages, tree, &key),
            (Op::Delete, Kind::Rowid) => {
                position.remove(pages, &table.tree, &[ValueRef::Integer(rowid)])
            }
            _ if exists => position.replace(pages, entry),
            _ => position.insert(pages, entry),
        }
        .inspect_err(|_| self.now.truncate(0))?;
        self.now.apply(pages, position).map(|()| Outcome::Done)
    }

    /// Makes the new record and notes the changes to indexes, without touching a page. Gives `None` to decline.
    fn prepare<'c>(
        &mut self,
        table: &Table,
        (op, exists): (Op, bool),
        (key, rowid): (&[ValueRef<'_>], i64),
        cells: impl IntoIterator<Item = (usize, ValueRef<'c>)>,
    ) -> Result<Option<()>> {
        let Self { records: [record, new_record], computed: [for_old, for_new], .. } = self;
        let (indexes, changes) = match self.indexes {
            Indexes::Later if table.key_index.is_none() => (&table.indexes[..], &mut self.later),
            Indexes::Never if table.key_index.is_none() => (&[][..], &mut self.now),
            _ => (&table.indexes[..], &mut self.now),
        };
        let (mut old, mut new) = (ValueList::new(), ValueList::new());
        let (old, new) = (&mut old, &mut new);
        if exists {
            table.decode(Entry { rowid, record }, old).in_page(self.position.page_number())?;
        }
        let filled = match op {
            Op::Upsert => table.new_row(key, cells, new),
            Op::Update => table.updated_row(key, old, cells, new),
            Op::Delete => Some(()),
        };
        Ok(filled.and_then(|()| {
            if op != Op::Delete {
                new[table.rowid_slot()] = ValueRef::Integer(rowid);
                table.compute_new(old, new, for_new)?;
                new_record.clear();
                table.encode_row(new, new_record)?;
            }
            if exists {
                table.compute_old(indexes, [old, new], for_old)?;
            }
            for index in indexes.iter().filter(|index| index.may_differ(old, new)) {
                if exists {
                    changes.push(index, old, false);
                }
                if op != Op::Delete && changes.push(index, new, true) > table.most_bytes {
                    return None;
                }
            }
            Some(())
        }))
    }
}

fn rowid_in(tree: &Tree, key: &[ValueRef<'_>]) -> i64 {
    match (tree.kind(), key) {
        (Kind::Rowid, [ValueRef::Integer(rowid)]) => *rowid,
        _ => 0,
    }
}
