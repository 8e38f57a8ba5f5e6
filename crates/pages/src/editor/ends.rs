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

    /// Adds a row to a [queue](Table::load_queue), with a rowid that is `step` above the last. It declines a
    /// key that is there already.
    pub fn append<'c>(
        &mut self,
        pages: &mut impl PagesMut,
        table: &Table,
        step: i64,
        cells: impl Iterator<Item = (usize, ValueRef<'c>)> + Clone,
    ) -> Result<Outcome> {
        let key: Option<ValueList> = if table.key_index.is_some() {
            let part = |slot: &usize| cells.clone().find(|it| it.0 == *slot && step == 1);
            table.key.iter().map(|slot| Some(part(slot)?.1)).collect()
        } else {
            let rowid = self.position.last_rowid(pages, &table.tree)?.checked_add(step);
            [rowid.map(ValueRef::Integer)].into_iter().collect()
        };
        match key {
            Some(key) if !self.position.find(pages, table.key_tree(), &key)? => {
                self.upsert(pages, table, key.iter().copied(), cells)
            }
            _ => Ok(Outcome::Declined),
        }
    }

    /// Deletes a queue's rows whose rowids are below the last by `kept` or more. It may decline after some.
    pub fn trim(&mut self, pages: &mut impl PagesMut, table: &Table, kept: i64) -> Result<Outcome> {
        let last = self.position.last_rowid(pages, &table.tree)?;
        let mut record = Vec::new();
        while let Some(rowid) = self.position.first_rowid(pages, &table.tree)?
            && last.saturating_sub(rowid) >= kept
        {
            self.position.read(pages, &mut record)?;
            let row = table.row(Entry { rowid, record: &record })?;
            if self.delete(pages, table, row.key())? != Outcome::Done {
                return Ok(Outcome::Declined);
            }
        }
        Ok(Outcome::Done)
    }
}
