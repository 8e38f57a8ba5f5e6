//! What one statement did to one row.

use super::Value;

/// A table's permanent id, which outlives renames and is never reused.
pub type TableId = u32;
/// A column's permanent id.
pub type ColumnId = u32;
/// A column and the value assigned to it.
pub type Cell = (ColumnId, Value);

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

/// One row change. A transaction's effects apply in order, and several may touch one key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effect {
    pub table: TableId,
    pub op: Op,
    /// The primary key's values, in the key's order.
    pub key: Vec<Value>,
    /// A key column is among them only when an update respells it: `'A'` for `'a'` under `NOCASE`.
    pub cells: Vec<Cell>,
}
