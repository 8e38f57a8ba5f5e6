//! Whether a row change that was made under another version of the schema fits this one.
//!
//! Only a write that crossed a schema change may lose its dropped parts in silence. Whatever reads
//! old changes for a user must refuse or report those.

use crate::{Catalog, Column, Table, defaults};

/// What has become of the table and the columns that a row change names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit<'a> {
    /// All are there, though perhaps under other names.
    Whole(&'a Table),
    /// This many of the columns have been dropped.
    Part(&'a Table, usize),
    /// The table has been dropped.
    Dropped,
    /// No such id has been given, so the change is of a later schema or of another fleet's.
    Unknown,
}

impl Table {
    /// An expression for what a row has in a column that was added after the row was written.
    pub fn first_default(&self, column: &Column) -> String {
        column.first_default.clone().unwrap_or_else(|| defaults::as_expression(self, column))
    }
}

impl Catalog {
    /// How a change to these columns of that table fits, by their permanent ids.
    pub fn fit(&self, table: u32, columns: impl IntoIterator<Item = u32>) -> Fit<'_> {
        let Some(table) = self.table_by_id(table) else {
            return if table <= self.last_table_id { Fit::Dropped } else { Fit::Unknown };
        };
        let mut dropped = 0;
        for id in columns.into_iter().filter(|id| table.column_by_id(*id).is_none()) {
            if id >= table.next_column_id {
                return Fit::Unknown;
            }
            dropped += 1;
        }
        if dropped == 0 { Fit::Whole(table) } else { Fit::Part(table, dropped) }
    }
}
