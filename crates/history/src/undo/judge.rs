//! Decides what an undo does to one row.
//!
//! An undo aims at the row as it would be without the transaction. So it keeps what others have
//! written, even if they wrote the same value, and brings back what lost to the transaction:
//!
//! - A deleted row is inserted again, as the writes that were made without seeing the delete would
//!   have left it. The key is left alone if another transaction also deleted it, or has inserted it
//!   since.
//! - An updated cell gets its old value, or that of an unseen write that lost to this one. It is
//!   left alone if another transaction has written it since, or deleted the row.
//! - An inserted row is deleted, unless another transaction has written it since. If another also
//!   inserted it and lost, it gets that one's values.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry::{Occupied, Vacant};

use foldhash::HashMap;
use meshrow_core::ids::HlcTimestamp;
use meshrow_core::rows::{ColumnId, Effect, Op, TableId, Value};
use meshrow_schema::{Affinity, Table, all_of, quote};
use meshrow_store::{OldRow, bound, owned};
use rusqlite::{Connection, OptionalExtension, Statement, params_from_iter};

use super::rivals::{Event, Outcome};

pub(super) type Cells = BTreeMap<ColumnId, Value>;

/// All that the transaction did to one row.
pub(super) struct Change<'c> {
    pub table: &'c Table,
    pub key: Vec<Value>,
    /// The key and the cells that it replaced, unless there was no row.
    before: Option<Cells>,
    /// The cells that it wrote, unless it left no row.
    pub after: Option<Cells>,
    /// What a row that it inserted has in the columns that were added later.
    unwritten: Cells,
    pub events: Vec<Event>,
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
        let mut change = Self::finding(table, first, None);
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

    /// The same, given the cells that it found.
    pub fn finding(table: &'c Table, first: &Effect, before: Option<Cells>) -> Self {
        let (after, unwritten, events) = Default::default();
        Self { table, key: first.key.clone(), before, after, unwritten, events }
    }

    /// `stamp` is the transaction's.
    pub fn follow(&mut self, stamp: HlcTimestamp, effect: &Effect) {
        let Effect { op, knew, .. } = *effect;
        self.events.extend((op != Op::Update).then_some(Event { stamp, op, knew }));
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

    /// Gives each whole row, its own or a rival's, a value in the columns that were added later.
    pub fn complete(&mut self, rivals: &mut Outcome, tables: &mut Tables) -> rusqlite::Result<()> {
        let table = self.table;
        if rivals.by(Op::Insert).is_some() {
            let lacked = tables.first_defaults(table, |id| rivals.cell(id).is_none())?;
            lacked.into_iter().for_each(|cell| rivals.insert(cell));
        }
        if self.events.is_empty() {
            return Ok(());
        }
        if let Some(before) = &mut self.before {
            before.extend(tables.first_defaults(table, |id| !before.contains_key(&id))?);
        }
        if let Some(after) = &self.after {
            self.unwritten = tables.first_defaults(table, |id| !after.contains_key(&id))?;
        }
        Ok(())
    }

    /// The value that it left in a cell, if it left one.
    fn written(&self, id: ColumnId) -> Option<&Value> {
        self.after.as_ref()?.get(&id).or(self.unwritten.get(&id))
    }

    /// All the values that it left.
    pub fn all_written(&self) -> impl Iterator<Item = (&ColumnId, &Value)> {
        let is_added = |it: &(_, _)| self.after.as_ref().is_some_and(|row| !row.contains_key(it.0));
        self.after.iter().flatten().chain(self.unwritten.iter().filter(is_added))
    }

    /// `stamp` is the transaction's, and `now` is the row as the table has it.
    pub fn judge(&self, stamp: HlcTimestamp, rivals: &Outcome, now: Option<&Cells>) -> Verdict {
        let event = rivals.event.map(|it| it.stamp);
        let would_exist = rivals.event.map_or(self.before.is_some(), |it| it.op == Op::Insert);
        match (&self.after, now) {
            (None, None) if would_exist => self.restore(rivals),
            (None, _) if self.before.is_none() => Verdict::default(),
            (None, _) | (_, None) => leave(event),
            (Some(_), Some(now)) if would_exist => match self.restore_cells(stamp, rivals, now) {
                Verdict { write: None, left: None } if self.before.is_none() => leave(event),
                verdict => verdict,
            },
            (Some(_), Some(now)) => {
                let latest = rivals.cells.iter().map(|it| it.stamp).max().filter(|at| *at > stamp);
                let is_same = self.all_written().all(|(id, value)| now.get(id) == Some(value));
                if !is_same || latest.is_some() || self.events.is_empty() {
                    return leave(latest);
                }
                // If it found a row, this one goes by a rival's delete.
                let left = self.before.as_ref().and_then(|_| leave(event).left);
                Verdict { write: Some((Op::Delete, Cells::new())), left }
            }
        }
    }

    /// For a row that is there, and would be so without the transaction.
    fn restore_cells(&self, stamp: HlcTimestamp, rivals: &Outcome, now: &Cells) -> Verdict {
        let (mut cells, mut left) = (Cells::new(), Left::default());
        for (id, written) in self.all_written() {
            let (rival, is_same) = (rivals.cell(*id), now.get(id) == Some(written));
            // An insert that had won would have overruled the transaction.
            let later = rival.filter(|it| it.op == Op::Update && it.stamp > stamp);
            let (later, found) = (later.map(|it| it.stamp), self.found(*id));
            let old = match later {
                None => rival.map(|it| &it.value).or(found),
                Some(_) => found,
            };
            match old {
                Some(old) if old == written => {}
                Some(old) if is_same && later.is_none() => _ = cells.insert(*id, old.clone()),
                _ => left.add(*id, later),
            }
        }
        update(cells, left)
    }

    /// A deleted row comes back with the writes that lost to its delete.
    fn restore(&self, rivals: &Outcome) -> Verdict {
        let (mut cells, mut left) = (self.before.clone().unwrap_or_default(), Left::default());
        for rival in &rivals.cells {
            if cells.insert(rival.column, rival.value.clone()).as_ref() != Some(&rival.value) {
                left.add(rival.column, Some(rival.stamp));
            }
        }
        Verdict { write: Some((Op::Insert, cells)), left: left.if_any() }
    }

    fn found(&self, id: ColumnId) -> Option<&Value> {
        self.before.as_ref()?.get(&id)
    }

    /// For an undo that has been written. It puts back what rivals wrote between its plan and its
    /// stamp, as if it had come first. `has_raced` tells those from the ones that its plan knew.
    /// `revives` tells which of their updates bring back a row that it deleted. A row that they
    /// deleted `stays` if it may have been edited since it came back.
    pub fn give_way(
        &self,
        (stamp, has_raced): (HlcTimestamp, impl Fn(HlcTimestamp) -> bool),
        (rivals, revives): (&Outcome, impl Fn(HlcTimestamp) -> bool),
        (now, stays): (Option<&Cells>, bool),
    ) -> Verdict {
        let event = rivals.event.map(|it| it.stamp);
        let raced = || rivals.cells.iter().filter(|it| has_raced(it.stamp));
        let is_deleted = rivals.by(Op::Delete).is_some();
        let is_edited = raced().any(|it| revives(it.stamp));
        match (&self.before, &self.after, now) {
            (_, Some(_), Some(_)) if is_deleted && !stays => {
                Verdict { write: Some((Op::Delete, Cells::new())), ..leave(event) }
            }
            (_, Some(_), Some(now)) => {
                let (mut cells, mut left) = (Cells::new(), Left::default());
                for rival in raced().filter(|it| it.stamp < stamp || it.op == Op::Insert) {
                    let written = self.written(rival.column);
                    if written.is_some() && written == now.get(&rival.column) {
                        let is_lost = written != Some(&rival.value);
                        cells.extend(is_lost.then(|| (rival.column, rival.value.clone())));
                        if is_lost || !self.table.is_key(rival.column) {
                            left.add(rival.column, Some(rival.stamp));
                        }
                    }
                }
                update(cells, left)
            }
            (Some(_), None, None) if !is_deleted && (event.is_some() || is_edited) => {
                let by = raced().map(|it| it.stamp).max().max(event);
                Verdict { write: self.restore(rivals).write, ..leave(by) }
            }
            _ => Verdict::default(),
        }
    }

    /// What to say of a row that a later transaction has replaced or deleted.
    pub fn overruled(&self, by: HlcTimestamp) -> Verdict {
        if self.before.is_none() && self.after.is_none() {
            Verdict::default()
        } else {
            leave(Some(by))
        }
    }
}

fn update(cells: Cells, left: Left) -> Verdict {
    Verdict { write: (!cells.is_empty()).then_some((Op::Update, cells)), left: left.if_any() }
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

/// An expression for what a column with this affinity stores of the value `it`.
fn stored(affinity: Affinity) -> &'static str {
    // A comparison with a cast converts text only if all of it is a number, as a column does.
    match affinity {
        Affinity::None => "it",
        Affinity::Text => "iif(typeof(it) = 'blob', it, CAST(it AS TEXT))",
        Affinity::Real => "iif(CAST(it AS NUMERIC) = it, CAST(it AS REAL), it)",
        Affinity::Numeric => {
            "CASE WHEN CAST(it AS NUMERIC) <> it THEN it
                  WHEN CAST(it + 0 AS INTEGER) = it THEN CAST(it + 0 AS INTEGER) ELSE it + 0 END"
        }
    }
}

/// Reads rows as they are now.
pub(super) struct Tables<'c> {
    conn: &'c Connection,
    selects: HashMap<TableId, Statement<'c>>,
    first_defaults: HashMap<(TableId, ColumnId), Value>,
}

impl<'c> Tables<'c> {
    pub fn new(conn: &'c Connection) -> Self {
        Self { conn, selects: HashMap::default(), first_defaults: HashMap::default() }
    }

    /// What a row has in the columns that it `lacks`, which were added after it was written.
    fn first_defaults(
        &mut self,
        table: &Table,
        lacks: impl Fn(ColumnId) -> bool,
    ) -> rusqlite::Result<Cells> {
        let mut cells = Cells::new();
        for column in table.stored_columns().filter(|it| lacks(it.id)) {
            let value = match self.first_defaults.entry((table.id, column.id)) {
                Occupied(value) => value.into_mut(),
                Vacant(place) => {
                    let sql = format!(
                        "SELECT {} FROM (SELECT {} AS it)",
                        stored(table.affinity(column)),
                        table.first_default(column)
                    );
                    place.insert(self.conn.query_row(&sql, [], |row| row.get_ref(0).map(owned))?)
                }
            };
            cells.insert(column.id, value.clone());
        }
        Ok(cells)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_default_is_converted_as_its_column_would() {
        let values = "1|1.0|-1.5|1e30|'7'|' 7 '|'7.0'|'1e2'|'2.5'|'7a'|'0x10'|''|x'37'|NULL";
        for declared in ["INTEGER", "NUMERIC", "REAL", "TEXT", "BLOB"] {
            for value in values.split('|') {
                let conn = Connection::open_in_memory().unwrap();
                let fill = format!("CREATE TABLE t (c {declared}); INSERT INTO t VALUES ({value})");
                conn.execute_batch(&fill).unwrap();
                let ours = stored(Affinity::of(declared));
                let sql = format!("SELECT quote(c), quote({ours}) FROM t, (SELECT {value} AS it)");
                let both: (String, String) = conn.query_row(&sql, [], |it| it.try_into()).unwrap();
                assert_eq!(both.0, both.1, "{value} as {declared}");
            }
        }
    }
}
