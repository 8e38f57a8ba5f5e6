//! The caller's own tables that grow at their end.

use meshrow_core::rows::Value;
use meshrow_pages::{Editor, Found, Outcome, Table, ValueRef};

use super::{Database, Step};
use crate::pager::Pager;
use crate::rows::direct::Plan;
use crate::{Result, bound};

/// A table whose first column is an `INTEGER PRIMARY KEY`, which counts up, and whose second is `UNIQUE`.
pub struct OwnQueue {
    pub table: &'static str,
    /// Adds a row, given its columns but for its number.
    pub add: &'static str,
}

impl Database {
    /// Adds a row as part of the batch.
    pub fn push(&mut self, queue: &OwnQueue, row: Vec<Value>) -> Result<()> {
        let added = self.edit_queue(queue, |editor, pages, table| {
            editor.append(pages, table, (1..).zip(row.iter().map(bound)))
        })?;
        if added.is_none() {
            self.own(queue.add, &row)?;
        }
        self.batch.push(Step::Sql(queue.add, row));
        Ok(())
    }

    /// Says `false` only if no row has this text in the queue's unique column.
    pub fn may_have(&mut self, queue: &OwnQueue, text: &str) -> Result<bool> {
        let found = self.edit_queue(queue, |editor, pages, table| {
            Ok(match editor.get(pages, table, [ValueRef::Text(text.as_bytes())])? {
                Found::Missing => Outcome::Missing,
                Found::Row(_) | Found::Declined => Outcome::Declined,
            })
        })?;
        Ok(found.is_none())
    }

    /// Leaves the work to SQLite if that has the pages, since each change of turns empties its cache.
    fn edit_queue(
        &mut self,
        queue: &OwnQueue,
        work: impl FnOnce(&mut Editor, &mut Pager, &Table) -> meshrow_pages::Result<Outcome>,
    ) -> Result<Option<bool>> {
        if !self.direct.has_pages() {
            return Ok(None);
        }
        let plan = self.queues.entry(queue.table).or_insert_with(Plan::of_queue);
        self.direct.edit((&self.conn, queue.table), plan, work)
    }
}
