//! What passers have written that the slow write may replace without reading it.
//!
//! It need not do those rows again. But an undo of it must bring back these values, and not its view's.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use meshrow_core::rows::{Cell, Effect, Op, TableId};

use crate::bound;
use crate::rows::layout::Layout;
use crate::sql::before::Before;

/// Past about this much, further passers wait.
const MAX_BYTES: usize = 32 << 20;
const BYTES_FOR_CELL: usize = 64;

#[derive(Default)]
pub(super) struct Replaced {
    /// The latest cells of each row, its key's among them, by its encoded key.
    rows: HashMap<Vec<u8>, (TableId, Vec<Cell>)>,
    bytes: usize,
}

impl Replaced {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.bytes < MAX_BYTES
    }

    /// Takes an update, or an insert. The slow write sees an inserted row, so that only outdates updates.
    pub fn note(&mut self, layout: &Layout, effect: Effect) {
        let mut key = Vec::new();
        layout.encode_key(&effect.key, &mut key);
        if effect.op != Op::Update {
            self.rows.remove(&key);
            return;
        }
        let (_, cells) = self.rows.entry(key).or_insert((effect.table, Vec::new()));
        for cell in layout.key_columns().map(|it| it.id).zip(effect.key).chain(effect.cells) {
            self.bytes += BYTES_FOR_CELL + cell.1.as_ref().identity().2.len();
            cells.retain(|old| old.0 != cell.0);
            cells.push(cell);
        }
    }

    pub fn forget(&mut self, table: TableId) {
        self.rows.retain(|_, row| row.0 != table);
    }

    /// In the form of [`Local::before`](crate::Local::before).
    pub fn encode(self, dir: Arc<Path>, limit: usize) -> Option<Bytes> {
        let mut before = Before::new(dir, limit);
        for (table, mut cells) in self.rows.into_values() {
            cells.sort_by_key(|cell| cell.0);
            before.begin_row(table);
            cells.iter().for_each(|(column, value)| before.add_cell(*column, bound(value)));
            before.end_row();
        }
        before.finish()
    }
}
