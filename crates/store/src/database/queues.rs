//! The caller's own tables that keep only their latest rows.

use meshrow_core::rows::Value;
use meshrow_pages::{Editor, Found, Outcome, Table, ValueRef};

use super::{Database, Step};
use crate::pager::Pager;
use crate::rows::direct::Plan;
use crate::{Result, bound};

/// A table whose first column is an `INTEGER PRIMARY KEY`, which grows by each new row's weight. Its second
/// may be `UNIQUE`, if every weight is one.
pub struct OwnQueue {
    pub table: &'static str,
    /// Adds a row, given its weight and then its other columns.
    pub add: &'static str,
    /// Deletes the rows whose numbers are below the highest by at least a parameter, which is `kept`.
    pub trim: &'static str,
    pub kept: i64,
}

impl Database {
    /// Adds a row as part of the batch. The oldest rows go at its end.
    pub fn push(
        &mut self,
        queue: &'static OwnQueue,
        weight: i64,
        mut row: Vec<Value>,
    ) -> Result<()> {
        let added = self.edit_queue(queue, |editor, pages, table| {
            editor.append(pages, table, weight, (1..).zip(row.iter().map(bound)))
        })?;
        row.insert(0, weight.into());
        if self.grown.iter().all(|it| it.table != queue.table) {
            self.grown.push(queue);
        }
        self.finish_step(added, queue.add, row)
    }

    pub(super) fn trim_queues(&mut self) -> Result<()> {
        while let Some(queue) = self.grown.pop() {
            let trimmed = self
                .edit_queue(queue, |editor, pages, table| editor.trim(pages, table, queue.kept))?;
            self.finish_step(trimmed, queue.trim, vec![queue.kept.into()])?;
        }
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

    fn finish_step(
        &mut self,
        edited: Option<bool>,
        sql: &'static str,
        values: Vec<Value>,
    ) -> Result<()> {
        if edited.is_none() {
            self.own(sql, &values)?;
        }
        self.batch.push(Step::Sql(sql, values));
        Ok(())
    }
}
