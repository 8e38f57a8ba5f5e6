//! A table of a plain map, as the followers' protocol reads and writes it.

use std::collections::BTreeMap;

use meshrow_core::follow::{self, Malformed, Shape};
use meshrow_core::rows::{self, Op, Row, RowKey, TableId, Value, ValueRef};

pub type Rows = BTreeMap<RowKey, Row>;

pub const COLUMNS: [u32; 2] = [1, 2];

pub struct MapTable<'a> {
    rows: &'a mut Rows,
    shape: Shape,
}

struct Cells<'a>(&'a RowKey, &'a Row);

impl follow::Row for Cells<'_> {
    fn get(&self, at: usize) -> ValueRef<'_> {
        at.checked_sub(1).map_or(&self.0.1[0], |at| &self.1[&COLUMNS[at]]).as_ref()
    }
}

impl<'a> MapTable<'a> {
    pub fn new(rows: &'a mut Rows, table: TableId) -> Self {
        Self { rows, shape: Shape { table, key_len: 1, columns: COLUMNS.into() } }
    }
}

impl follow::Table for MapTable<'_> {
    type Error = Malformed;

    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn get(
        &mut self,
        key: &[Value],
        visit: &mut dyn FnMut(&dyn follow::Row),
    ) -> Result<(), Malformed> {
        let found = self.rows.get_key_value(&(self.shape.table, key.to_vec()));
        found.into_iter().for_each(|(key, row)| visit(&Cells(key, row)));
        Ok(())
    }

    fn scan(
        &mut self,
        from: &[Value],
        visit: &mut dyn FnMut(&dyn follow::Row) -> bool,
    ) -> Result<(), Malformed> {
        let table = self.shape.table;
        let _ = self
            .rows
            .range((table, from.to_vec())..(table + 1, Vec::new()))
            .all(|(key, row)| visit(&Cells(key, row)));
        Ok(())
    }
}

impl follow::Draft for MapTable<'_> {
    fn write(&mut self, effects: Vec<u8>) -> Result<(), Malformed> {
        write(self.rows, &effects);
        Ok(())
    }
}

pub fn write(rows: &mut Rows, effects: &[u8]) {
    for effect in rows::decode(effects).expect("an upstream encodes its effects") {
        let key = (effect.table, effect.key);
        match effect.op {
            Op::Insert => drop(rows.insert(key, effect.cells.into_iter().collect())),
            Op::Update => {
                rows.get_mut(&key).into_iter().for_each(|row| row.extend(effect.cells.clone()))
            }
            Op::Delete => drop(rows.remove(&key)),
        }
    }
}
