//! What one statement did to one row.

use super::{Value, ValueRef};
pub use crate::ids::TableId;
use crate::ids::{HlcTimestamp, Micros};

/// A column's permanent id.
pub type ColumnId = u32;
/// A column and the value assigned to it.
pub type Cell = (ColumnId, Value);
pub type CellRef<'a> = (ColumnId, ValueRef<'a>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Op {
    /// Overwrites the row, or creates it. Columns without a cell take their defaults.
    #[default]
    Insert,
    /// Assigns cells if the row exists, and does nothing otherwise.
    Update,
    /// Has no cells.
    Delete,
}

/// The newest delete of its key that the node which made an insert or delete knew of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Knew {
    /// One in its own transaction. A fleet of format 1 says this of every insert and delete, which
    /// leaves them in stamp order. So does a captured effect, until the store has looked it up.
    #[default]
    Own,
    Delete(HlcTimestamp),
    /// None after `pruned`, up to which that node may have forgotten deletes.
    Nothing {
        pruned: Micros,
    },
}

/// One row change. A transaction's effects apply in order, and several may touch one key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effect {
    pub table: TableId,
    pub op: Op,
    /// The primary key's values, in the key's order.
    pub key: Vec<Value>,
    /// A key column is among them only in an update that assigned it, and then gives its spelling:
    /// `'A'` for `'a'` under `NOCASE`.
    pub cells: Vec<Cell>,
    /// It means nothing in an update.
    pub knew: Knew,
}

/// An effect that borrows its cells, and whose table and key are known already.
#[derive(Clone, Copy, Debug)]
pub struct EffectRef<'a, V = ValueRef<'a>> {
    pub op: Op,
    pub knew: Knew,
    pub cells: &'a [(ColumnId, V)],
}

impl<'a> From<&'a Effect> for EffectRef<'a, Value> {
    fn from(effect: &'a Effect) -> Self {
        Self { op: effect.op, knew: effect.knew, cells: &effect.cells }
    }
}

impl Effect {
    /// An effect that does not yet say what its node knew.
    pub fn new(table: TableId, op: Op, key: Vec<Value>, cells: Vec<Cell>) -> Self {
        Self { table, op, key, cells, knew: Knew::Own }
    }

    /// The columns that it has cells for.
    pub fn columns(&self) -> impl Iterator<Item = ColumnId> {
        self.cells.iter().map(|cell| cell.0)
    }
}
