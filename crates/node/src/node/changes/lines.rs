//! Writes a transaction as lines of [`FeedLine`], a few at a time.

use std::borrow::Cow;

use meshrow_api::{ApiError, ChangeKind, FeedLine, TransactionHead, ValueRef};
use meshrow_core::rows::{EffectReader, Op, TableId, Value};
use meshrow_history::feed::Step;
use meshrow_history::unreadable;
use meshrow_schema::{Catalog, Table};
use meshrow_store::Caller;
use serde::{Serialize, Serializer};

/// The tables that a consumer gets.
pub struct Audience {
    pub caller: Caller,
    /// Those that it has asked for. None stand for all.
    pub tables: Vec<TableId>,
}

impl Audience {
    /// A table that has been dropped has no name that a grant could cover.
    fn gets(&self, id: TableId, table: Option<&Table>) -> bool {
        (self.tables.is_empty() || self.tables.contains(&id))
            && (self.caller.reads_all() || table.is_some_and(|it| self.caller.may_read(&it.name)))
    }
}

pub fn put_line(out: &mut Vec<u8>, line: &impl Serialize) {
    serde_json::to_writer(&mut *out, line).expect("a line has only string keys");
    out.push(b'\n');
}

/// The lines of one transaction. There are none if the audience gets none of its rows.
pub struct Lines<'a> {
    /// Until it is written.
    head: Option<TransactionHead>,
    effects: EffectReader<'a>,
    catalog: &'a Catalog,
    audience: &'a Audience,
    rows: u64,
    dropped: u64,
}

/// The borrowed twin of [`FeedLine::Row`].
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Line<'a, K, V> {
    Row { table: &'a str, op: ChangeKind, key: K, values: V },
}

/// Columns' names with their values.
struct Object<I>(I);

impl<'a, I: Iterator<Item = (&'a str, &'a Value)>, F: Fn() -> I> Serialize for Object<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0().map(|(name, value)| (name, Cell(value))))
    }
}

struct Cell<'a>(&'a Value);

impl Serialize for Cell<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let text: Cow<str>;
        match self.0 {
            Value::Null => ValueRef::Null,
            Value::Integer(number) => ValueRef::Integer(*number),
            Value::Real(number) => ValueRef::Real(*number),
            Value::Blob(bytes) => ValueRef::Blob(bytes),
            Value::Text(bytes) => {
                text = String::from_utf8_lossy(bytes);
                ValueRef::Text(&text)
            }
        }
        .serialize(serializer)
    }
}

impl<'a> Lines<'a> {
    pub fn new(step: &'a Step, catalog: &'a Catalog, audience: &'a Audience) -> Self {
        let Step { stamp, version, .. } = *step;
        let (token, origin) = (stamp.to_string(), stamp.origin.to_string());
        let head = Some(TransactionHead { token, origin, version, time: stamp.time });
        Self {
            head,
            effects: EffectReader::new(&step.rows),
            catalog,
            audience,
            rows: 0,
            dropped: 0,
        }
    }

    /// Adds lines until `out` has this many bytes. Says whether the transaction has ended.
    pub fn fill(&mut self, out: &mut Vec<u8>, bytes: usize) -> Result<bool, ApiError> {
        // Rows that the audience does not get take time too.
        for _ in 0..bytes / 16 {
            if out.len() >= bytes {
                break;
            }
            let Some(effect) = self.effects.read().map_err(unreadable)? else {
                if self.head.is_none() {
                    put_line(out, &FeedLine::Commit { rows: self.rows, dropped: self.dropped });
                }
                return Ok(true);
            };
            let table = self.catalog.table_by_id(effect.table);
            if !self.audience.gets(effect.table, table) {
                continue;
            }
            self.head.take().into_iter().for_each(|head| put_line(out, &FeedLine::Begin(head)));
            let Some(table) = table else {
                self.dropped += 1;
                continue;
            };
            let op = match effect.op {
                Op::Insert => ChangeKind::Insert,
                Op::Update => ChangeKind::Update,
                Op::Delete => ChangeKind::Delete,
            };
            let key = Object(|| table.key_columns().map(|it| &*it.name).zip(&effect.key));
            let values = Object(|| {
                effect
                    .cells
                    .iter()
                    .filter_map(|(id, value)| Some((&*table.column_by_id(*id)?.name, value)))
            });
            put_line(out, &Line::Row { table: &table.name, op, key, values });
            self.rows += 1;
        }
        Ok(false)
    }
}
