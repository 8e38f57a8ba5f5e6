//! An index of the subscriptions that a change may affect.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use foldhash::HashMap;
use meshrow_core::rows::{ColumnId, Effect, Op, TableId, Value};
use meshrow_schema::{Table, quote};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::changes::{Changes, Keys};
use crate::error::Result;
use crate::view::{View, select_by_key};

/// A subscription's number in its lane.
pub type Slot = u64;

/// One column of a table, or with `None` all of them.
pub type Columns = (TableId, Option<ColumnId>);

/// In order, and each only once.
#[derive(Clone, Default, PartialEq)]
pub struct Marks(Vec<u64>);

impl Marks {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u64> + 'a {
        self.0.iter().copied().filter(|mark| other.0.binary_search(mark).is_err())
    }
}

impl Extend<u64> for Marks {
    fn extend<I: IntoIterator<Item = u64>>(&mut self, marks: I) {
        for mark in marks {
            if let Err(at) = self.0.binary_search(&mark) {
                self.0.insert(at, mark);
            }
        }
    }
}

/// A change, on its way to a subscription that it may affect.
#[derive(Clone, Copy)]
pub enum Routed<'a> {
    /// Some to a table that it watches whole.
    Wide,
    /// One to a row with one of its marks. It has the key's spelling, and the key.
    Row(TableId, &'a [u8], &'a [Value]),
    /// Too many to list, to a table that it watches in either way.
    Table(TableId),
}

/// What one subscription waits for.
#[derive(Clone, Default, PartialEq)]
pub struct Watched {
    pub tables: Vec<TableId>,
    /// Any change to these matters. To the others, only one that has one of the `marks` does.
    pub wide: Vec<TableId>,
    pub marks: Marks,
    /// The columns whose values in a changed row give a [`value_mark`].
    pub probes: Vec<(TableId, Vec<ColumnId>)>,
    /// An update matters only if it assigns one of these.
    pub columns: Vec<Columns>,
}

impl Watched {
    pub fn whole(tables: Vec<TableId>) -> Self {
        Self { wide: tables.clone(), tables, ..Self::default() }
    }

    pub fn add(&mut self, other: &Self) {
        self.tables.extend(&other.tables);
        self.wide.extend(&other.wide);
        self.marks.extend(other.marks.0.iter().copied());
        self.probes.extend_from_slice(&other.probes);
    }
}

/// Marks the row with this key, as spelt by `key_bytes`.
pub fn key_mark(key: &[u8]) -> u64 {
    xxh3_64(key)
}

/// Marks rows with these values. Values that any collation finds equal have one mark.
pub fn value_mark(table: TableId, values: &[Value]) -> u64 {
    values.iter().fold(u64::from(table), |mark, value| {
        let number = |number: f64| xxh3_64_with_seed(&(number + 0.0).to_le_bytes(), mark);
        match value {
            Value::Null => mark,
            Value::Integer(integer) => number(*integer as f64),
            Value::Real(real) => number(*real),
            Value::Text(text) => {
                let text = text.split(|byte| *byte == 0).next().unwrap_or_default();
                xxh3_64_with_seed(&text.trim_ascii_end().to_ascii_lowercase(), mark)
            }
            Value::Blob(bytes) => xxh3_64_with_seed(bytes, mark),
        }
    })
}

/// Slots by key, with no key left empty.
struct Index<K>(HashMap<K, BTreeSet<Slot>>);

impl<K> Default for Index<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Hash + Eq + Clone> Index<K> {
    fn replace(&mut self, slot: Slot, old: &[K], new: &[K]) {
        if old == new {
            return;
        }
        for key in old {
            if self.0.get_mut(key).is_some_and(|slots| slots.remove(&slot) && slots.is_empty()) {
                self.0.remove(key);
            }
        }
        new.iter().for_each(|key| _ = self.0.entry(key.clone()).or_default().insert(slot));
    }

    fn get(&self, key: &K) -> impl Iterator<Item = &Slot> + use<'_, K> {
        self.0.get(key).into_iter().flatten()
    }
}

/// The same by mark. Each watched row has one, and few marks have a second slot.
#[derive(Default)]
struct ByMark {
    first: HashMap<u64, Slot>,
    others: BTreeSet<(u64, Slot)>,
}

impl ByMark {
    fn others(&self, mark: u64) -> impl Iterator<Item = Slot> {
        self.others.range((mark, 0)..=(mark, Slot::MAX)).map(|it| it.1)
    }

    fn get(&self, mark: u64) -> impl Iterator<Item = Slot> {
        self.first.get(&mark).into_iter().flat_map(move |first| self.others(mark).chain([*first]))
    }

    fn insert(&mut self, mark: u64, slot: Slot) {
        match self.first.entry(mark) {
            Entry::Vacant(place) => _ = place.insert(slot),
            Entry::Occupied(_) => _ = self.others.insert((mark, slot)),
        }
    }

    /// The mark must have that slot.
    fn remove(&mut self, mark: u64, slot: Slot) {
        if !self.others.remove(&(mark, slot)) {
            let next = self.others(mark).next();
            self.first.remove(&mark);
            self.first.extend(next.and_then(|next| self.others.take(&(mark, next))));
        }
    }
}

#[derive(Default)]
pub struct Watches {
    all: HashMap<Slot, Watched>,
    tables: Index<TableId>,
    wide: Index<TableId>,
    marks: ByMark,
    probes: Index<(TableId, Vec<ColumnId>)>,
    columns: Index<Columns>,
}

impl Watches {
    /// Replaces what a subscription waits for.
    pub fn set(&mut self, slot: Slot, watched: Option<Watched>) {
        if self.all.get(&slot) == watched.as_ref() {
            return;
        }
        let (old, nothing) = (self.all.remove(&slot).unwrap_or_default(), Watched::default());
        let new = watched.as_ref().unwrap_or(&nothing);
        self.tables.replace(slot, &old.tables, &new.tables);
        self.wide.replace(slot, &old.wide, &new.wide);
        self.probes.replace(slot, &old.probes, &new.probes);
        self.columns.replace(slot, &old.columns, &new.columns);
        old.marks.without(&new.marks).for_each(|mark| self.marks.remove(mark, slot));
        new.marks.without(&old.marks).for_each(|mark| self.marks.insert(mark, slot));
        self.all.extend(watched.map(|watched| (slot, watched)));
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.tables.0.keys().copied().collect()
    }

    pub fn wants(&self, Effect { table, op, cells, .. }: &Effect) -> bool {
        let is_read = |column| self.columns.0.contains_key(&(*table, column));
        self.tables.0.contains_key(table)
            && (*op != Op::Update || is_read(None) || cells.iter().any(|it| is_read(Some(it.0))))
    }

    /// Gives each change to the subscriptions that it may affect, perhaps more than once.
    pub fn route(
        &self,
        changes: &Changes,
        view: &View,
        mut give: impl FnMut(Slot, Routed),
    ) -> Result<()> {
        for (id, keys) in &changes.tables {
            self.wide.get(id).for_each(|slot| give(*slot, Routed::Wide));
            let Some((keys, table)) = keys.as_ref().zip(view.catalog.table_by_id(*id)) else {
                self.tables.get(id).for_each(|slot| give(*slot, Routed::Table(*id)));
                continue;
            };
            let mut found = |mark: u64, spelling: &[u8], key: &[Value]| {
                self.marks.get(mark).for_each(|slot| give(slot, Routed::Row(*id, spelling, key)));
            };
            keys.iter().for_each(|(spelling, key)| found(key_mark(spelling), spelling, key));
            for (_, columns) in self.probes.0.keys().filter(|probe| probe.0 == *id) {
                probe(view, table, columns, keys, &mut found)?;
            }
        }
        Ok(())
    }
}

/// Gives the mark of each changed row's values in `columns`, from its key alone if it can.
fn probe(
    view: &View,
    table: &Table,
    columns: &[ColumnId],
    keys: &Keys,
    mut found: impl FnMut(u64, &[u8], &[Value]),
) -> Result<()> {
    let part = |id: &ColumnId| table.key.iter().position(|part| part.column == *id);
    if let Some(parts) = columns.iter().map(part).collect::<Option<Vec<_>>>() {
        for (spelling, key) in keys {
            let values: Vec<_> = parts.iter().map(|part| key[*part].clone()).collect();
            found(value_mark(table.id, &values), spelling, key);
        }
        return Ok(());
    }
    let names = columns.iter().map(|id| Some(quote(&table.column_by_id(*id)?.name)));
    // A subscription whose column has been dropped is planned again anyway.
    let Some(names) = names.collect::<Option<Vec<_>>>() else { return Ok(()) };
    let sql = select_by_key(table, &names.join(", "));
    for (spelling, key) in keys {
        for values in view.rows(&sql, key, 1)? {
            found(value_mark(table.id, &values), spelling, key);
        }
    }
    Ok(())
}
