//! The statements of an undo, and the list of what it leaves alone.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::mapped::Watch;
use meshrow_core::rows::{ColumnId, Effect, EffectWriter, Op, TableId, Value};
use meshrow_core::txn::MAX_TXN_BYTES;
use meshrow_model::{
    self as model, ApiError, Code, LeftAlone, Statement, StatementResult, TableChanges,
};
use meshrow_schema::{Table, all_of, quote};
use meshrow_store::{Caller, Input, Limits, Line, Pin, Record, Schema, Spool};

use super::judge::{Change, Left, Verdict, by_key};
use super::{for_each_row, row_id};
use crate::tally::Tally;
use crate::{History, shown, unreadable};

/// About the most bytes of keys and names that it lists as left alone.
const MAX_LISTED_BYTES: usize = 1 << 20;
/// This leaves room for the transaction's head, and for the deletes that its inserts name.
pub(crate) const MAX_UNDO_BYTES: usize = MAX_TXN_BYTES - (68 << 20);

/// The most bytes of effects in an undo. A delete sends only keys, so its undo can be far larger than
/// a client's transaction. But 0.4.0 takes no larger one from a peer.
pub fn max_undo_bytes(fleet_state: &FleetState) -> usize {
    if fleet_state.has_format_5() { MAX_UNDO_BYTES } else { Limits::default().bytes }
}

/// Rows that one statement changes. Its parameters are the values to store, the key, and then the
/// values that the row is expected to have still.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    table: TableId,
    stored: Vec<ColumnId>,
    expected: Vec<ColumnId>,
    /// The parameters that are text but not UTF-8, and so are passed as blobs.
    raw: Vec<usize>,
}

struct Rows {
    op: Op,
    count: u64,
    /// The parameters of each.
    spool: Spool,
}

/// What an undo would do.
pub struct Plan {
    schema: Arc<Schema>,
    dir: Arc<Path>,
    shapes: BTreeMap<Shape, Rows>,
    /// The table and the key of each of their rows.
    keys: Spool,
    /// Measures its effects, which so far take this many bytes.
    size: (EffectWriter, Vec<u8>, usize),
    skip: u64,
    listed_bytes: usize,
    /// How many rows it leaves alone, in whole or in part.
    pub left_rows: u64,
    pub left: Vec<LeftAlone>,
}

impl Plan {
    pub const MAX_LISTED: usize = 10_000;

    pub(super) fn new(schema: Arc<Schema>, dir: Arc<Path>, skip: u64) -> Self {
        let (shapes, size, left) = Default::default();
        Self {
            schema,
            keys: Spool::new(dir.clone()),
            dir,
            shapes,
            size,
            skip,
            listed_bytes: 0,
            left_rows: 0,
            left,
        }
    }

    pub(super) fn add(&mut self, change: &Change, verdict: Verdict) -> io::Result<()> {
        let Change { table, key, .. } = change;
        verdict.left.inspect(|left| self.leave(table, key, left));
        let Some((op, mut stored)) = verdict.write else { return Ok(()) };
        put(&mut self.keys, &(table.id, key))?;
        stored.retain(|id, _| table.column_by_id(*id).is_some());
        let cells = stored.iter().filter(|it| op == Op::Update || !table.is_key(*it.0));
        let cells = cells.map(|(id, value)| (*id, value.clone())).collect();
        let (writer, encoded, bytes) = &mut self.size;
        writer.write(Effect::new(table.id, op, key.clone(), cells), encoded);
        *bytes += encoded.drain(..).len();
        let expected =
            change.all_written().filter(|it| op == Op::Delete || stored.contains_key(it.0));
        let (expected, now): (Vec<ColumnId>, Vec<_>) =
            expected.map(|(id, it)| (*id, it.clone())).unzip();
        let (stored, values): (Vec<_>, Vec<_>) = stored.into_iter().unzip();
        let parts = [values, if op == Op::Insert { Vec::new() } else { key.clone() }, now];
        let is_raw = |it: &Value| matches!(it, Value::Text(text) if str::from_utf8(text).is_err());
        let raw =
            parts.iter().flatten().enumerate().filter(|it| is_raw(it.1)).map(|it| it.0).collect();
        let rows = self
            .shapes
            .entry(Shape { table: table.id, stored, expected, raw })
            .or_insert_with(|| Rows { op, count: 0, spool: Spool::new(self.dir.clone()) });
        rows.count += 1;
        put(&mut rows.spool, &parts)
    }

    /// Refuses it if its effects are over the `limit`, or `history` could not keep them.
    pub fn check_size(&self, limit: usize, history: &History) -> Result<(), ApiError> {
        let bytes = self.size.2;
        let why = if bytes > MAX_UNDO_BYTES {
            format!("an undo may write {} MiB. Use a backup", MAX_UNDO_BYTES >> 20)
        } else if bytes > limit {
            format!("earlier releases take {} MiB. First upgrade every member", limit >> 20)
        } else if !history.can_keep_undo(bytes) {
            "its node's disk lacks the room. First free three times that much".into()
        } else {
            return Ok(());
        };
        let error = format!("the undo would write {} MiB, and {why}", bytes.div_ceil(1 << 20));
        Err(ApiError::new(Code::TooLarge, error))
    }

    fn leave(&mut self, table: &Table, key: &[Value], left: &Left) {
        self.left_rows += 1;
        let has_room = self.left.len() < Self::MAX_LISTED && self.listed_bytes < MAX_LISTED_BYTES;
        if has_room && self.left_rows > self.skip {
            let columns = left.columns.iter().filter_map(|id| table.column_by_id(*id));
            let left = LeftAlone {
                table: table.name.clone(),
                key: key.iter().map(shown).collect(),
                columns: columns.map(|it| it.name.clone()).collect(),
                written_by: left.by.map(|stamp| stamp.to_string()),
            };
            let sizes =
                left.key.iter().map(model::Value::size).chain(left.columns.iter().map(String::len));
            self.listed_bytes += sizes.sum::<usize>();
            self.left.push(left);
        }
    }

    /// Also lists as left alone the rows that its statements found changed, given their `effects`.
    pub fn leave_those_not_in(&mut self, effects: &[u8]) -> Result<(), ApiError> {
        let (schema, mut written) = (self.schema.clone(), HashSet::new());
        for_each_row(schema.catalog(), effects, |row, _, _| {
            written.insert(row);
            Ok(())
        })?;
        let keys = std::mem::replace(&mut self.keys, Spool::new(self.dir.clone())).finish();
        let keys = keys.map_err(unreadable)?;
        let (mut rest, _watch) = (&keys[..], Watch::over(&keys));
        while let Ok(((id, key), after)) = postcard::take_from_bytes::<(_, Vec<Value>)>(rest) {
            let table = schema.catalog().table_by_id(id).expect("its rows were read");
            if !written.contains(&row_id(table, &key)) {
                self.leave(table, &key, &Left::default());
            }
            rest = after;
        }
        Ok(())
    }

    /// Its statements, each of which runs once for each of its rows. Call it once.
    pub fn take_lines(&mut self, caller: &Caller) -> Result<Vec<Arc<Line>>, ApiError> {
        let line = |(shape, rows): (&Shape, &mut Rows)| {
            let table = self.schema.catalog().table_by_id(shape.table).expect("its rows were read");
            let spool = std::mem::replace(&mut rows.spool, Spool::new(self.dir.clone()));
            Ok(Arc::new(Line {
                statement: Statement::new(shape.sql(table, rows.op), []),
                made_for: Some(self.schema.clone()),
                pin: Pin::at(std::time::SystemTime::now()),
                input: Some(Box::new(Parameters(spool.finish().map_err(unreadable)?))),
                copies: false,
                memo: Default::default(),
                caller: caller.clone(),
            }))
        };
        self.shapes.iter_mut().map(line).collect()
    }

    /// The rows that it would change, or those that its statements did change, if these are their `results`.
    pub fn changes(&self, results: Option<&[StatementResult]>) -> Vec<TableChanges> {
        let mut tally = Tally::default();
        for (at, (shape, rows)) in self.shapes.iter().enumerate() {
            tally.add(
                shape.table,
                rows.op,
                results.map_or(rows.count, |all| all[at].rows_affected),
            );
        }
        tally.named(self.schema.catalog(), Caller::unlimited())
    }
}

fn put(spool: &mut Spool, value: &impl serde::Serialize) -> io::Result<()> {
    spool.append(|out| _ = postcard::to_io(value, out).expect("values always encode"))
}

impl Shape {
    fn sql(&self, table: &Table, op: Op) -> String {
        let mut places = 0..;
        let mut parameter = || match places.next().expect("numbers do not run out") {
            at if self.raw.contains(&at) => format!("CAST(?{} AS TEXT)", at + 1),
            at => format!("?{}", at + 1),
        };
        let column = |id: &ColumnId| quote(&table.column_by_id(*id).expect("it was judged").name);
        let mut values: Vec<_> = self.stored.iter().map(|_| parameter()).collect();
        let mut conditions = by_key(table, &mut parameter);
        let is_same = |id| (id, format!("+{} IS {} COLLATE BINARY", column(id), parameter()));
        let same: BTreeMap<_, _> = self.expected.iter().map(is_same).collect();
        if op == Op::Update && same.len() > 1 {
            // A cell that was written after the plan keeps that value, and the others are restored.
            for (id, value) in self.stored.iter().zip(&mut values) {
                if let Some(is_same) = same.get(id) {
                    *value = format!("CASE WHEN {is_same} THEN {value} ELSE {} END", column(id));
                }
            }
            let changed = Vec::from_iter(same.values().map(|is_same| format!("NOT ({is_same})")));
            conditions.push(format!("NOT ({})", all_of(&changed)));
        } else {
            conditions.extend(same.into_values());
        }
        let columns = Vec::from_iter(self.stored.iter().map(column)).join(", ");
        let (name, values, found) = (quote(&table.name), values.join(", "), all_of(&conditions));
        match op {
            Op::Insert => {
                format!("INSERT INTO {name} ({columns}) VALUES ({values}) ON CONFLICT DO NOTHING")
            }
            Op::Update => format!("UPDATE {name} SET ({columns}) = ({values}) WHERE {found}"),
            Op::Delete => format!("DELETE FROM {name} WHERE {found}"),
        }
    }
}

#[derive(Debug)]
struct Parameters(Bytes);

impl Input for Parameters {
    fn records(&self) -> Box<dyn Iterator<Item = Result<Record, ApiError>> + '_> {
        let (mut rest, mut number, watch) = (&self.0[..], 0, Watch::over(&self.0));
        Box::new(std::iter::from_fn(move || {
            let _kept = &watch;
            rest.first()?;
            let read = postcard::take_from_bytes::<[Vec<Value>; 3]>(std::mem::take(&mut rest));
            Some(read.map_err(unreadable).map(|(parts, after)| {
                (rest, number) = (after, number + 1);
                (number, parts.into_iter().flatten().map(parameter).collect())
            }))
        }))
    }
}

fn parameter(value: Value) -> model::Value {
    match value {
        Value::Text(text) => String::from_utf8(text)
            .map_or_else(|raw| model::Value::Blob(raw.into_bytes()), model::Value::Text),
        Value::Blob(bytes) => model::Value::Blob(bytes),
        other => shown(&other),
    }
}
