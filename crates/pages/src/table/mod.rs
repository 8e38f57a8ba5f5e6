//! The plan of a table: where each column's value lies in its records and in its indexes' entries.
//!
//! A row is worked on as a list of *slots*. The columns that are not generated come first, then the rowid,
//! and then what is computed: generated columns, and the conditions and expressions of indexes.

mod column;
mod computed;
mod load;

use self::column::Column;
use self::computed::{Computer, Group};
pub use self::load::{Listing, Unsupported};
use crate::error::Parsed;
use crate::record::{self, OwnedValues, ValueList, is_identical};
use crate::{Entry, Kind, Outcome, Result, Tree, ValueRef};

/// Stands in a slot that has no value yet. No column admits it, and SQLite never computes it.
const UNSET: ValueRef<'static> = ValueRef::Real(f64::NAN);

fn is_unset(value: &ValueRef<'_>) -> bool {
    matches!(value, ValueRef::Real(number) if number.is_nan())
}

/// It is good until the schema changes. A column's number is its place among those that are not generated.
pub struct Table {
    pub(crate) tree: Tree,
    pub(crate) columns: Vec<Column>,
    generated: Vec<Column>,
    /// The slot of each of a record's values.
    stored: Vec<usize>,
    pub(crate) key: Vec<usize>,
    pub(crate) indexes: Vec<Index>,
    /// The index that leads from a key to its rowid, if one must.
    pub(crate) key_index: Option<Tree>,
    slots: usize,
    pub(crate) groups: Vec<Group>,
    computer: Option<Computer>,
    /// SQLite refuses a longer record.
    pub(crate) most_bytes: usize,
}

pub(crate) struct Index {
    pub name: String,
    pub tree: Tree,
    /// The slot of each of an entry's values.
    slots: Vec<usize>,
    /// The slot that is 1 for the rows of a partial index.
    condition: Option<usize>,
    /// The groups that compute what it reads and records lack.
    groups: Vec<usize>,
}

#[inline]
fn differ(
    old: &[ValueRef<'_>],
    new: &[ValueRef<'_>],
    mut slots: impl Iterator<Item = usize>,
) -> bool {
    old.len() != new.len() || slots.any(|slot| !is_identical(old[slot], new[slot]))
}

impl Index {
    /// Whether the two rows may have different entries. A row that does not exist has no slots.
    #[inline]
    pub fn may_differ(&self, old: &[ValueRef<'_>], new: &[ValueRef<'_>]) -> bool {
        differ(old, new, self.reads())
    }

    pub fn reads(&self) -> impl Iterator<Item = usize> {
        self.slots.iter().copied().chain(self.condition)
    }

    /// Appends the row's entry, if it has one.
    pub fn encode(&self, row: &[ValueRef<'_>], out: &mut Vec<u8>) {
        if self.condition.is_none_or(|slot| row[slot] == ValueRef::Integer(1)) {
            record::encode(self.slots.iter().map(|slot| row[*slot]), out);
        }
    }
}

/// Whatever gives an `Option` here, and does not say otherwise, gives `None` to decline.
impl Table {
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The tree of the index with this name, if there is one.
    pub fn index(&self, name: &str) -> Option<&Tree> {
        self.index_named(name).map(|index| &index.tree)
    }

    /// The trees of all its indexes.
    pub fn index_trees(&self) -> impl ExactSizeIterator<Item = &Tree> {
        self.indexes.iter().map(|index| &index.tree)
    }

    /// Its rows in one subtree of a [`Cut`](crate::Cut) of its own tree.
    pub fn within<'a>(&'a self, tree: &'a Tree) -> Rows<'a> {
        Rows { table: self, tree }
    }

    /// Whether SQLite must work out anything for an entry of the index with this name.
    pub fn computes_for(&self, index: &str) -> bool {
        self.index_named(index).is_some_and(|index| !index.groups.is_empty())
    }

    pub(crate) fn index_named(&self, name: &str) -> Option<&Index> {
        self.indexes.iter().find(|index| index.name.eq_ignore_ascii_case(name))
    }

    /// An entry of the table's own tree, as a row.
    pub fn row<'a>(&'a self, entry: Entry<'a>) -> Result<Row<'a>> {
        let mut row = Row { table: self, record: entry.record, slots: ValueList::new() };
        self.decode(entry, &mut row.slots).in_page(self.tree.root)?;
        Ok(row)
    }

    /// Appends the record that [`Editor::upsert`](crate::Editor::upsert) would store.
    pub fn encode<'k, 'c>(
        &self,
        key: impl IntoIterator<Item = ValueRef<'k>>,
        cells: impl IntoIterator<Item = (usize, ValueRef<'c>)>,
        out: &mut Vec<u8>,
    ) -> Outcome {
        let (mut computed, start) = (Vec::new(), out.len());
        let (mut admitted, mut row) = (ValueList::new(), ValueList::new());
        let done = (self.admit_key(key, &mut admitted))
            .and_then(|()| self.new_row(&admitted, cells, &mut row))
            .and_then(|()| self.compute_new(&[], &mut row, &mut computed))
            .and_then(|()| self.encode_row(&row, out));
        out.truncate(done.map_or(start, |()| out.len()));
        done.map_or(Outcome::Declined, |()| Outcome::Done)
    }

    #[inline]
    pub(crate) fn rowid_slot(&self) -> usize {
        self.columns.len()
    }

    /// The slot of an `INTEGER PRIMARY KEY`, for which records have NULL.
    #[inline]
    fn alias(&self) -> Option<usize> {
        (self.tree.kind() == Kind::Rowid && self.key_index.is_none()).then(|| self.key[0])
    }

    pub(crate) fn admit_key<'a, 'k: 'a>(
        &self,
        key: impl IntoIterator<Item = ValueRef<'k>>,
        out: &mut ValueList<'a>,
    ) -> Option<()> {
        for value in key {
            out.push(match (self.alias(), value) {
                (Some(_), ValueRef::Integer(_)) => value,
                (Some(_), _) | (_, ValueRef::Null) => return None,
                (None, _) => self.columns[*self.key.get(out.len())?].admit(value)?,
            });
        }
        (out.len() == self.key.len()).then_some(())
    }

    /// The tree in which keys are looked up.
    #[inline]
    pub(crate) fn key_tree(&self) -> &Tree {
        Rows::from(self).key_tree()
    }

    /// Whether the row has this key, however it spells it.
    fn has_key(&self, row: &[ValueRef<'_>], key: &[ValueRef<'_>]) -> bool {
        let mut parts = self.key_tree().parts.iter().zip(self.key.iter().zip(key));
        parts.all(|(part, (slot, value))| part.compare(row[*slot], *value).is_eq())
            && self.alias().is_none_or(|slot| row[slot] == key[0])
    }

    /// Fills the slots that an entry holds. Gives `None` if the record is malformed.
    pub(crate) fn decode<'a>(&'a self, entry: Entry<'a>, row: &mut ValueList<'a>) -> Option<()> {
        row.resize(self.slots, UNSET);
        let (mut values, row) = (record::values(entry.record), &mut row[..]);
        for &slot in &self.stored {
            row[slot] = values.next().or_else(|| self.columns.get(slot)?.in_older_rows())?;
        }
        row[self.rowid_slot()] = ValueRef::Integer(entry.rowid);
        if let Some(slot) = self.alias() {
            row[slot] = ValueRef::Integer(entry.rowid);
        }
        values.is_finished().then_some(())
    }

    /// Fills the columns' slots as an `INSERT` would.
    pub(crate) fn new_row<'a, 'c: 'a>(
        &'a self,
        key: &[ValueRef<'a>],
        cells: impl IntoIterator<Item = (usize, ValueRef<'c>)>,
        row: &mut ValueList<'a>,
    ) -> Option<()> {
        row.resize(self.slots, UNSET);
        self.key.iter().zip(key).for_each(|(slot, value)| row[*slot] = *value);
        for (slot, value) in cells {
            let column = self.columns.get(slot)?;
            if is_unset(&row[slot]) {
                row[slot] = column.admit(value)?;
            }
        }
        for (value, column) in row.iter_mut().zip(&self.columns).filter(|(it, _)| is_unset(it)) {
            *value = column.admit(column.default()?)?;
        }
        Some(())
    }

    /// Fills them as an `UPDATE` of `old` would.
    pub(crate) fn updated_row<'a, 'c: 'a>(
        &self,
        key: &[ValueRef<'_>],
        old: &[ValueRef<'a>],
        cells: impl IntoIterator<Item = (usize, ValueRef<'c>)>,
        row: &mut ValueList<'a>,
    ) -> Option<()> {
        row.extend_from_slice(old);
        let mut assigns_key = false;
        for (slot, value) in cells {
            row[slot] = self.columns.get(slot)?.admit(value)?;
            assigns_key |= self.key.contains(&slot);
        }
        (!assigns_key || self.has_key(row, key)).then_some(())
    }

    /// Gives `new` the computed slots of `old`, if that exists, and computes those whose inputs differ.
    pub(crate) fn compute_new<'a>(
        &self,
        old: &[ValueRef<'a>],
        new: &mut [ValueRef<'a>],
        room: &'a mut Vec<OwnedValues>,
    ) -> Option<()> {
        new.iter_mut().zip(old).skip(self.rowid_slot()).for_each(|(new, old)| *new = *old);
        for (group, room) in self.groups_with(room) {
            if differ(old, new, group.inputs.iter().copied()) {
                group.outputs.iter().for_each(|slot| new[*slot] = UNSET);
                self.compute(group, [new, &mut []], room)?;
            }
        }
        Some(())
    }

    /// Then computes what these indexes still need of both rows, unless their entries must be the same.
    pub(crate) fn compute_old<'a>(
        &self,
        indexes: &[Index],
        [old, new]: [&mut [ValueRef<'a>]; 2],
        room: &'a mut Vec<OwnedValues>,
    ) -> Option<()> {
        for (at, (group, room)) in self.groups_with(room).enumerate() {
            if indexes.iter().any(|index| index.groups.contains(&at) && index.may_differ(old, new))
            {
                self.compute(group, [old, new], room)?;
            }
        }
        Some(())
    }

    fn groups_with<'a>(
        &self,
        room: &'a mut Vec<OwnedValues>,
    ) -> impl Iterator<Item = (&Group, &'a mut OwnedValues)> {
        room.resize_with(room.len().max(self.groups.len()), OwnedValues::default);
        self.groups.iter().zip(room)
    }

    /// Runs a group on the first row, and fills those of its slots that are unset in either.
    fn compute<'a>(
        &self,
        group: &Group,
        mut rows: [&mut [ValueRef<'a>]; 2],
        results: &'a mut OwnedValues,
    ) -> Option<()> {
        self.computer.as_ref()?.run(group, rows[0], results)?;
        for (at, &slot) in group.outputs.iter().enumerate() {
            let (value, column) =
                (results.get(at)?, self.generated.get(slot - self.rowid_slot() - 1));
            for place in
                rows.iter_mut().filter_map(|row| row.get_mut(slot)).filter(|it| is_unset(it))
            {
                *place = column.map_or(Some(value), |column| column.admit(value))?;
            }
        }
        Some(())
    }

    pub(crate) fn encode_row(&self, row: &[ValueRef<'_>], out: &mut Vec<u8>) -> Option<()> {
        let (start, alias) = (out.len(), self.alias());
        let value = |&slot| if Some(slot) == alias { ValueRef::Null } else { row[slot] };
        record::encode(self.stored.iter().map(value), out);
        (out.len() - start <= self.most_bytes).then_some(())
    }
}

/// A table's rows: all, or those of one subtree.
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    pub(crate) table: &'a Table,
    pub(crate) tree: &'a Tree,
}

impl<'a> From<&'a Table> for Rows<'a> {
    fn from(table: &'a Table) -> Self {
        table.within(&table.tree)
    }
}

impl<'a> Rows<'a> {
    /// The tree in which keys are looked up.
    #[inline]
    pub(crate) fn key_tree(self) -> &'a Tree {
        self.table.key_index.as_ref().unwrap_or(self.tree)
    }
}

/// The columns of a row that are not generated, as a `SELECT` gives them.
pub struct Row<'a> {
    table: &'a Table,
    record: &'a [u8],
    slots: ValueList<'a>,
}

impl<'a> Row<'a> {
    #[inline]
    pub fn get(&self, column: usize) -> Option<ValueRef<'a>> {
        Some(self.table.columns.get(column)?.shown(self.slots[column]))
    }

    #[inline]
    pub fn values(&self) -> impl Iterator<Item = ValueRef<'a>> + Clone {
        self.table.columns.iter().zip(&self.slots).map(|(column, value)| column.shown(*value))
    }

    pub fn record(&self) -> &'a [u8] {
        self.record
    }
}
