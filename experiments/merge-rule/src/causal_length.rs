//! Causal length with per-column edit counts, as cr-sqlite describes its rule.
//!
//! A key counts its inserts and deletes, and is live when the count is odd. A longer count wins
//! outright. Within one count, the column edited more often wins, and then the larger value.

use std::collections::BTreeMap;

use meshrow_core::ids::Stamp;
use meshrow_core::rows::{ColumnId, Effect, Op, RowKey, Value};

use crate::{Replica, Rows};

#[derive(Clone, Default)]
pub struct Entry {
    length: u64,
    cells: BTreeMap<ColumnId, (u64, Value)>,
}

#[derive(Default)]
pub struct CausalLength(BTreeMap<RowKey, Entry>);

impl Replica for CausalLength {
    type Message = Vec<(RowKey, Entry)>;

    fn write(&mut self, _: Stamp, effects: &[Effect]) -> Self::Message {
        let run = |effect: &Effect| {
            let key = (effect.table, effect.key.clone());
            let entry = self.0.entry(key.clone()).or_default();
            if effect.op != Op::Update {
                *entry = Entry { length: entry.length + 1, cells: BTreeMap::new() };
            }
            let mut delta = Entry { length: entry.length, cells: BTreeMap::new() };
            for (column, value) in &effect.cells {
                let cell = entry.cells.entry(*column).or_default();
                *cell = (cell.0 + 1, value.clone());
                delta.cells.insert(*column, cell.clone());
            }
            (key, delta)
        };
        effects.iter().map(run).collect()
    }

    fn receive(&mut self, _: Stamp, message: &Self::Message) {
        for (key, delta) in message {
            let entry = self.0.entry(key.clone()).or_default();
            if delta.length > entry.length {
                *entry = delta.clone();
            } else if delta.length == entry.length {
                for (column, theirs) in &delta.cells {
                    let ours = entry.cells.entry(*column).or_default();
                    *ours = ours.clone().max(theirs.clone());
                }
            }
        }
    }

    fn prune(&mut self, _: u64) {}

    fn rows(&self) -> Rows {
        let live = self.0.iter().filter(|(_, entry)| entry.length % 2 == 1);
        let row = |entry: &Entry| entry.cells.iter().map(|(id, c)| (*id, c.1.clone())).collect();
        live.map(|(key, entry)| (key.clone(), row(entry))).collect()
    }

    fn remembered(&self) -> usize {
        self.0.len()
    }
}
