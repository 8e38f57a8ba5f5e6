//! A schema with just enough in it to go wrong: tables and columns with permanent ids.

use std::collections::{BTreeMap, BTreeSet};

use meshrow_core::rows::{ColumnId, Effect, TableId, Tables};
use serde::{Deserialize, Serialize};

/// The table of witness rows, which no change touches.
pub const WITNESSES: TableId = 0;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Schema {
    pub tables: BTreeMap<TableId, BTreeSet<ColumnId>>,
    next_id: u32,
}

/// Ids are given out when a change is applied, so nodes that differ in order differ in ids.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Change {
    CreateTable,
    DropTable(TableId),
    AddColumn(TableId),
    DropColumn(TableId, ColumnId),
}

impl Default for Schema {
    fn default() -> Self {
        Self { tables: [(1, [0, 1].into())].into(), next_id: 2 }
    }
}

impl Schema {
    pub fn random_change(&self, rng: &mut fastrand::Rng) -> Change {
        let Some((&table, columns)) = rng.choice(&self.tables) else { return Change::CreateTable };
        match (rng.u8(..4), rng.choice(columns)) {
            (0, _) if self.tables.len() < 3 => Change::CreateTable,
            (1, _) if self.tables.len() > 1 => Change::DropTable(table),
            (2, Some(&column)) if columns.len() > 1 => Change::DropColumn(table, column),
            _ => Change::AddColumn(table),
        }
    }

    pub fn apply(&mut self, change: Change) {
        let id = self.next_id;
        self.next_id += 1;
        match change {
            Change::CreateTable => drop(self.tables.insert(id, [0, 1].into())),
            Change::DropTable(table) => drop(self.tables.remove(&table)),
            Change::AddColumn(table) => self.edit(table, |columns| columns.insert(id)),
            Change::DropColumn(table, id) => self.edit(table, |columns| columns.remove(&id)),
        }
    }

    fn edit(&mut self, table: TableId, edit: impl FnOnce(&mut BTreeSet<ColumnId>) -> bool) {
        self.tables.get_mut(&table).map(edit);
    }

    /// What is left of an effect once tables and columns that are not here are skipped.
    pub fn fit(&self, mut effect: Effect) -> Option<Effect> {
        if effect.table != WITNESSES {
            let columns = self.tables.get(&effect.table)?;
            effect.cells.retain(|(column, _)| columns.contains(column));
        }
        Some(effect)
    }

    /// Removes what belongs to dropped tables and columns.
    pub fn trim(&self, tables: &mut Tables) {
        let known = |table: &TableId| *table == WITNESSES || self.tables.contains_key(table);
        let kept = |table: &TableId, column: &ColumnId| {
            self.tables.get(table).is_none_or(|columns| columns.contains(column))
        };
        tables.rows.retain(|(table, _), row| {
            row.retain(|column, _| kept(table, column));
            known(table)
        });
        tables.versions.retain(|(table, _), versions| {
            versions.hidden.retain(|(column, _)| kept(table, column));
            known(table)
        });
    }
}
