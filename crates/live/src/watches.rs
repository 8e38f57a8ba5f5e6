//! An index of the subscriptions that a change may affect.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;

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

/// What one subscription waits for.
#[derive(Clone, Default, PartialEq)]
pub struct Watched {
    pub tables: Vec<TableId>,
    /// Any change to these matters. To the others, only one that has one of the `marks` does.
    pub wide: Vec<TableId>,
    pub marks: Vec<u64>,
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
        self.marks.extend(&other.marks);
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
        Self(HashMap::new())
    }
}

impl<K: Hash + Eq + Clone> Index<K> {
    fn set(&mut self, keys: &[K], slot: Slot, present: bool) {
        for key in keys {
            let slots = self.0.entry(key.clone()).or_default();
            if present {
                slots.insert(slot);
            } else {
                slots.remove(&slot);
            }
            if slots.is_empty() {
                self.0.remove(key);
            }
        }
    }

    fn get(&self, key: &K) -> impl Iterator<Item = &Slot> + use<'_, K> {
        self.0.get(key).into_iter().flatten()
    }
}

#[derive(Default)]
pub struct Watches {
    all: BTreeMap<Slot, Watched>,
    tables: Index<TableId>,
    wide: Index<TableId>,
    marks: Index<u64>,
    probes: Index<(TableId, Vec<ColumnId>)>,
    columns: Index<Columns>,
}

impl Watches {
    /// Replaces what a subscription waits for.
    pub fn set(&mut self, slot: Slot, watched: Option<&Watched>) {
        if self.all.get(&slot) == watched {
            return;
        }
        let old = self.all.remove(&slot);
        for (watched, present) in [(old.as_ref(), false), (watched, true)] {
            let Some(Watched { tables, wide, marks, probes, columns }) = watched else { continue };
            self.tables.set(tables, slot, present);
            self.wide.set(wide, slot, present);
            self.marks.set(marks, slot, present);
            self.probes.set(probes, slot, present);
            self.columns.set(columns, slot, present);
        }
        self.all.extend(watched.map(|watched| (slot, watched.clone())));
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.tables.0.keys().copied().collect()
    }

    pub fn wants(&self, Effect { table, op, cells, .. }: &Effect) -> bool {
        let is_read = |column| self.columns.0.contains_key(&(*table, column));
        self.tables.0.contains_key(table)
            && (*op != Op::Update || is_read(None) || cells.iter().any(|it| is_read(Some(it.0))))
    }

    pub fn reached(&self, changes: &Changes, view: &View) -> Result<BTreeSet<Slot>> {
        let mut reached = BTreeSet::new();
        for (id, keys) in &changes.tables {
            match (keys, view.catalog.table_by_id(*id)) {
                (Some(keys), Some(table)) => {
                    reached.extend(self.wide.get(id));
                    reached.extend(keys.keys().flat_map(|key| self.marks.get(&key_mark(key))));
                    for (_, columns) in self.probes.0.keys().filter(|probe| probe.0 == *id) {
                        probe(view, table, columns, keys, |mark| {
                            reached.extend(self.marks.get(&mark))
                        })?;
                    }
                }
                _ => reached.extend(self.tables.get(id)),
            }
        }
        Ok(reached)
    }
}

/// Gives the mark of each changed row's values in `columns`, from its key alone if it can.
fn probe(
    view: &View,
    table: &Table,
    columns: &[ColumnId],
    keys: &Keys,
    mut found: impl FnMut(u64),
) -> Result<()> {
    let part = |id: &ColumnId| table.key.iter().position(|part| part.column == *id);
    if let Some(parts) = columns.iter().map(part).collect::<Option<Vec<_>>>() {
        for key in keys.values() {
            let values: Vec<_> = parts.iter().map(|part| key[*part].clone()).collect();
            found(value_mark(table.id, &values));
        }
        return Ok(());
    }
    let names = columns.iter().map(|id| Some(quote(&table.column_by_id(*id)?.name)));
    // A subscription whose column has been dropped is planned again anyway.
    let Some(names) = names.collect::<Option<Vec<_>>>() else { return Ok(()) };
    let sql = select_by_key(table, &names.join(", "));
    for key in keys.values() {
        view.rows(&sql, key, 1)?.iter().for_each(|values| found(value_mark(table.id, values)));
    }
    Ok(())
}
