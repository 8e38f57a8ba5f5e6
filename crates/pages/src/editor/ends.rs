//! Rows that are found by their place in a tree, and not by a whole key.

use super::{Editor, Found, Outcome};
use crate::record::ValueList;
use crate::{Entry, Pages, PagesMut, Result, Table, ValueRef};

impl Editor {
    /// The first row whose key is not before this one, in a table whose key has an index.
    pub fn get_from<'a>(
        &'a mut self,
        pages: &mut impl Pages,
        table: &'a Table,
        key: &[ValueRef<'_>],
    ) -> Result<Found<'a>> {
        let Some(index) = &table.key_index else { return Ok(Found::Declined) };
        if !self.position.find(pages, index, key)? && !self.position.go_to_next(pages)? {
            return Ok(Found::Missing);
        }
        let rowid = self.read_found(pages, table, key)?;
        table.row(Entry { rowid, record: &self.records[0] }).map(Found::Row)
    }

    /// Adds a row to a [queue](Table::load_queue). It declines a key that is there already.
    pub fn append<'c>(
        &mut self,
        pages: &mut impl PagesMut,
        table: &Table,
        cells: impl Iterator<Item = (usize, ValueRef<'c>)> + Clone,
    ) -> Result<Outcome> {
        let part = |slot: &usize| Some(cells.clone().find(|it| it.0 == *slot)?.1);
        match table.key.iter().map(part).collect::<Option<ValueList>>() {
            Some(key) if !self.position.find(pages, table.key_tree(), &key)? => {
                self.upsert(pages, table, key.iter().copied(), cells)
            }
            _ => Ok(Outcome::Declined),
        }
    }
}
