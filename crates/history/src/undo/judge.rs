//! Decides what an undo does to one row.
//!
//! An undo keeps what others have written, even if they wrote the same value:
//!
//! - A deleted row is inserted again, with any update that was made before its node saw the delete.
//!   The key is left alone if another transaction also deleted it, or has inserted it since.
//! - An updated cell gets its old value, or that of an unseen write that lost to this one. It is
//!   left alone if another transaction has written it since, or deleted the row.
//! - An inserted row is deleted, unless another transaction has written or deleted it since, or
//!   also inserted it.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry::{Occupied, Vacant};

use foldhash::HashMap;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{ColumnId, Effect, Op, TableId, Value};
use meshrow_schema::{Table, all_of, quote};
use meshrow_store::{OldRow, bound, owned};
use rusqlite::{Connection, OptionalExtension, Statement, params_from_iter};

use super::rivals::Rivals;

pub(super) type Cells = BTreeMap<ColumnId, Value>;

/// All that the transaction did to one row.
pub(super) struct Change<'c> {
    pub table: &'c Table,
    pub key: Vec<Value>,
    /// The key and the cells that it replaced, unless there was no row.
    before: Option<Cells>,
    /// The cells that it wrote, unless it left no row.
    pub after: Option<Cells>,
}

#[derive(Default)]
pub(super) struct Verdict {
    /// A delete has no cells.
    pub write: Option<(Op, Cells)>,
    pub left: Option<Left>,
}

/// What stays as another transaction made it.
#[derive(Default)]
pub(super) struct Left {
    /// None stand for the whole row.
    pub columns: Vec<ColumnId>,
    /// Absent if only its values show that it has changed.
    pub by: Option<HlcTimestamp>,
}

fn leave(by: Option<HlcTimestamp>) -> Verdict {
    Verdict { write: None, left: Some(Left { columns: Vec::new(), by }) }
}

impl<'c> Change<'c> {
    /// The row as its `first` effect found it. `old` is what each of its effects replaced, in order.
    pub fn new<'a>(
        table: &'c Table,
        first: &Effect,
        old: impl Iterator<Item = OldRow<'a>>,
    ) -> Option<Self> {
        let mut change = Self { table, key: first.key.clone(), before: None, after: None };
        if first.op != Op::Insert {
            let before = change.before.insert(Cells::new());
            for (id, value) in
                old.flat_map(|it| it.cells).filter(|it| table.column_by_id(it.0).is_some())
            {
                before.entry(id).or_insert_with(|| value.to_value());
            }
        }
        change.before.as_ref().is_none_or(|it| !it.is_empty()).then_some(change)
    }

    pub fn follow(&mut self, effect: &Effect) {
        if effect.op == Op::Delete {
            self.after = None;
            return;
        }
        let after = self.after.get_or_insert_default();
        if effect.op == Op::Insert {
            after.extend(self.table.key.iter().map(|part| part.column).zip(effect.key.clone()));
        }
        after.extend(
            effect.cells.iter().filter(|it| self.table.column_by_id(it.0).is_some()).cloned(),
        );
    }

    /// The bytes of its text and blobs.
    pub fn size(&self) -> usize {
        let cells = self.before.iter().chain(&self.after).flatten();
        cells.map(|(_, value)| value.as_ref().identity().2.len()).sum()
    }

    /// `stamp` is the transaction's, and `now` is the row as the table has it.
    pub fn judge(&self, stamp: HlcTimestamp, rivals: &Rivals, now: Option<&Cells>) -> Verdict {
        let event = rivals.event.map(|it| it.stamp);
        let latest = rivals.cells.iter().map(|it| it.stamp).max().filter(|at| *at > stamp);
        match (&self.before, &self.after, now) {
            (None, None, _) => Verdict::default(),
            _ if event > Some(stamp) || !self.has_seen(rivals) => leave(event),
            (_, Some(_), None) | (_, None, Some(_)) => leave(None),
            (None, Some(after), Some(now)) => {
                let is_same = after.iter().all(|(id, value)| now.get(id) == Some(value));
                match is_same && latest.is_none() {
                    true => Verdict { write: Some((Op::Delete, Cells::new())), left: None },
                    false => leave(latest),
                }
            }
            (Some(before), None, None) => restore(before, rivals),
            (Some(before), Some(after), Some(now)) => {
                let (mut cells, mut left) = (Cells::new(), Left::default());
                for (id, written) in after {
                    let (rival, is_same) = (rivals.cell(*id), now.get(id) == Some(written));
                    let later = rival.map(|it| it.stamp).filter(|at| *at > stamp);
                    let old =
                        rival.filter(|_| later.is_none()).map(|it| &it.value).or(before.get(id));
                    match old.filter(|old| *old != written) {
                        Some(old) if is_same && later.is_none() => {
                            _ = cells.insert(*id, old.clone())
                        }
                        Some(_) => left.add(*id, later),
                        None => {}
                    }
                }
                update(cells, left)
            }
        }
    }

    /// For an undo that has been written. It puts back what rivals wrote between its plan and its
    /// stamp, as if it had come first. `has_raced` tells those from the ones that its plan knew.
    pub fn give_way(
        &self,
        (stamp, has_raced): (HlcTimestamp, impl Fn(HlcTimestamp) -> bool),
        rivals: &Rivals,
        now: Option<&Cells>,
    ) -> Verdict {
        let event = rivals.event.map(|it| it.stamp).filter(|at| has_raced(*at));
        let raced = || rivals.cells.iter().filter(|it| has_raced(it.stamp));
        let is_deleted = event.is_some() && rivals.leave_a_row() == Some(false);
        match (&self.before, &self.after, now) {
            _ if event > Some(stamp) => Verdict::default(),
            (_, Some(_), Some(_)) if is_deleted && raced().all(|it| it.stamp < stamp) => {
                Verdict { write: Some((Op::Delete, Cells::new())), ..leave(event) }
            }
            (_, Some(after), Some(now)) => {
                let (mut cells, mut left) = (Cells::new(), Left::default());
                for rival in raced().filter(|it| it.stamp < stamp) {
                    let written = after.get(&rival.column);
                    if written.is_some() && written == now.get(&rival.column) {
                        let is_lost = written != Some(&rival.value);
                        cells.extend(is_lost.then(|| (rival.column, rival.value.clone())));
                        left.add(rival.column, Some(rival.stamp));
                    }
                }
                update(cells, left)
            }
            (Some(before), None, None)
                if !is_deleted && (event.is_some() || raced().count() > 0) =>
            {
                let by = raced().map(|it| it.stamp).max().max(event);
                Verdict { write: restore(before, rivals).write, ..leave(by) }
            }
            _ => Verdict::default(),
        }
    }

    /// Whether it found the row as the rivals' inserts and deletes had left it.
    fn has_seen(&self, rivals: &Rivals) -> bool {
        let found = |id| self.before.as_ref()?.get(&id);
        let mut inserted = rivals.cells.iter().filter(|it| it.op == Op::Insert);
        rivals.leave_a_row().is_none_or(|is_there| is_there == self.before.is_some())
            && inserted.all(|it| found(it.column).is_none_or(|value| *value == it.value))
    }
}

fn update(cells: Cells, left: Left) -> Verdict {
    Verdict { write: (!cells.is_empty()).then_some((Op::Update, cells)), left: left.if_any() }
}

/// A deleted row comes back with the updates that raced with its delete.
fn restore(before: &Cells, rivals: &Rivals) -> Verdict {
    let (mut cells, mut left) = (before.clone(), Left::default());
    for rival in &rivals.cells {
        if cells.insert(rival.column, rival.value.clone()).as_ref() != Some(&rival.value) {
            left.add(rival.column, Some(rival.stamp));
        }
    }
    Verdict { write: Some((Op::Insert, cells)), left: left.if_any() }
}

impl Left {
    fn add(&mut self, column: ColumnId, by: Option<HlcTimestamp>) {
        self.columns.push(column);
        self.by = self.by.max(by);
    }

    fn if_any(self) -> Option<Self> {
        (!self.columns.is_empty()).then_some(self)
    }
}

/// The conditions that find a row by its key. `parameter` gives the SQL for each value in turn.
pub(super) fn by_key(table: &Table, mut parameter: impl FnMut() -> String) -> Vec<String> {
    let parts = table.key_columns().zip(&table.key);
    parts
        .map(|(column, part)| {
            format!("{} = {} COLLATE {}", quote(&column.name), parameter(), part.collation)
        })
        .collect()
}

/// Reads rows as they are now.
pub(super) struct Tables<'c> {
    conn: &'c Connection,
    selects: HashMap<TableId, Statement<'c>>,
}

impl<'c> Tables<'c> {
    pub fn new(conn: &'c Connection) -> Self {
        Self { conn, selects: HashMap::default() }
    }

    pub fn read(&mut self, Change { table, key, .. }: &Change) -> rusqlite::Result<Option<Cells>> {
        let select = match self.selects.entry(table.id) {
            Occupied(select) => select.into_mut(),
            Vacant(place) => {
                let columns =
                    Vec::from_iter(table.stored_columns().map(|it| quote(&it.name))).join(", ");
                let (name, found) = (quote(&table.name), all_of(&by_key(table, || "?".into())));
                place.insert(
                    self.conn.prepare(&format!("SELECT {columns} FROM {name} WHERE {found}"))?,
                )
            }
        };
        let key = params_from_iter(key.iter().map(bound));
        let cells = |row: &rusqlite::Row| {
            table
                .stored_columns()
                .enumerate()
                .map(|(at, it)| Ok((it.id, owned(row.get_ref(at)?))))
                .collect()
        };
        select.query_row(key, cells).optional()
    }
}
