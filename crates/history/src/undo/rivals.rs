//! What other transactions have done to one row, in whatever order they are shown.

use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{ColumnId, Effect, Knew, Op, Value};

/// An insert or a delete.
#[derive(Clone, Copy)]
pub(super) struct Event {
    pub stamp: HlcTimestamp,
    pub op: Op,
    knew: Knew,
}

/// The latest value given to a cell.
pub(super) struct Assigned {
    pub column: ColumnId,
    pub stamp: HlcTimestamp,
    pub op: Op,
    pub value: Value,
}

#[derive(Default)]
pub(super) struct Rivals {
    /// The latest.
    pub event: Option<Event>,
    /// The latest delete.
    deleted: HlcTimestamp,
    pub cells: Vec<Assigned>,
}

impl Rivals {
    /// `target` is the stamp of the transaction that is being undone.
    pub fn add(&mut self, stamp: HlcTimestamp, effect: &Effect, target: HlcTimestamp) {
        let Effect { op, knew, .. } = *effect;
        if op != Op::Update && self.event.is_none_or(|it| it.stamp <= stamp) {
            self.event = Some(Event { stamp, op, knew });
            self.cells.retain(|it| it.stamp > stamp);
        }
        if op == Op::Delete {
            self.deleted = self.deleted.max(stamp);
        }
        // These values are an earlier row's, or the row is left alone whatever its values.
        if self.event.is_some_and(|it| it.stamp > stamp.min(target)) {
            return;
        }
        for (column, value) in &effect.cells {
            let new = || Assigned { column: *column, stamp, op, value: value.clone() };
            match self.cells.binary_search_by_key(column, |it| it.column) {
                Ok(at) if self.cells[at].stamp <= stamp => self.cells[at] = new(),
                Ok(_) => {}
                Err(at) => self.cells.insert(at, new()),
            }
        }
    }

    /// Whether their inserts and deletes leave a row, if they have any. An insert loses to a
    /// delete that its node had not seen.
    pub fn leave_a_row(&self) -> Option<bool> {
        self.event.map(|event| match event.knew {
            _ if event.op == Op::Delete => false,
            Knew::Own => true,
            Knew::Delete(known) => self.deleted <= known,
            Knew::Nothing { pruned } => self.deleted.time <= pruned,
        })
    }

    pub fn cell(&self, column: ColumnId) -> Option<&Assigned> {
        self.cells.binary_search_by_key(&column, |it| it.column).ok().map(|at| &self.cells[at])
    }
}
