//! The plan of a table: where each column's value lies in its records and in its indexes' entries.
//!
//! A row is worked on as a list of *slots*. The columns that are not generated come first, then the rowid,
//! and then what is computed: generated columns, and the conditions and expressions of indexes.

mod column;
mod computed;
mod load;

use std::cell::RefCell;

use self::column::Column;
use self::computed::Computer;
pub use self::load::Unsupported;
use crate::error::Parsed;
use crate::record::{self, OwnedValues, ValueList};
use crate::{Entry, Kind, Outcome, Result, Tree, ValueRef};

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
    /// The slots whose change needs the computed ones: those that they may depend on, those that share an
    /// index with a virtual one, and the key's.
    pub(crate) computed_from: Vec<usize>,
    pub(crate) indexes_virtual_slots: bool,
    computer: Option<RefCell<Computer>>,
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
}

impl Index {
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
        let (mut computed, start) = (OwnedValues::default(), out.len());
        let (mut admitted, mut row) = (ValueList::new(), ValueList::new());
        let done = (self.admit_key(key, &mut admitted))
            .and_then(|()| self.new_row(&admitted, cells, &mut row))
            .and_then(|()| self.compute(&mut row, &mut computed, |_| true))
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

    /// Whether an entry alone does not give this slot.
    pub(crate) fn is_virtual(&self, slot: usize) -> bool {
        slot > self.rowid_slot() && !self.stored.contains(&slot)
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
        self.key_index.as_ref().unwrap_or(&self.tree)
    }

    /// Whether the row has this key, however it spells it.
    fn has_key(&self, row: &[ValueRef<'_>], key: &[ValueRef<'_>]) -> bool {
        let mut parts = self.key_tree().parts.iter().zip(self.key.iter().zip(key));
        parts.all(|(part, (slot, value))| part.compare(row[*slot], *value).is_eq())
            && self.alias().is_none_or(|slot| row[slot] == key[0])
    }

    /// Fills the slots that are not virtual. Gives `None` if the record is malformed.
    pub(crate) fn decode<'a>(&'a self, entry: Entry<'a>, row: &mut ValueList<'a>) -> Option<()> {
        row.resize(self.slots, ValueRef::Null);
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
        // No column admits this, so it can mark those that have no value yet.
        row.resize(self.columns.len(), ValueRef::Real(f64::NAN));
        let is_unset = |value: &ValueRef<'_>| matches!(value, ValueRef::Real(it) if it.is_nan());
        row.resize(self.slots, ValueRef::Null);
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

    /// Fills those of the computed slots that are wanted.
    pub(crate) fn compute<'a>(
        &self,
        row: &mut [ValueRef<'a>],
        computed: &'a mut OwnedValues,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Option<()> {
        let Some(computer) = &self.computer else { return Some(()) };
        computer.borrow_mut().run(&row[..self.columns.len()], computed)?;
        for (at, slot) in (self.rowid_slot() + 1..self.slots).enumerate() {
            let value = computed.get(at)?;
            if is_wanted(slot) {
                row[slot] = self.generated.get(at).map_or(Some(value), |it| it.admit(value))?;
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
