//! Writes a transaction as lines of [`FeedLine`], a few at a time.

use std::borrow::Cow;

use meshrow_api::{ApiError, ChangeKind, FeedLine, TransactionHead, ValueRef};
use meshrow_core::rows::{EffectReader, Op, Value};
use meshrow_history::feed::Step;
use meshrow_history::unreadable;
use meshrow_schema::{Catalog, Fit};
use serde::{Serialize, Serializer};

use super::audience::{Audience, Share};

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
    Row {
        table: &'a str,
        op: ChangeKind,
        key: K,
        values: V,
        #[serde(skip_serializing_if = "Option::is_none")]
        dropped: Option<usize>,
    },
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
            let (table, dropped) = match self.catalog.fit(effect.table, effect.columns()) {
                Fit::Whole(table) => (Some(table), None),
                Fit::Part(table, dropped) => (Some(table), Some(dropped)),
                Fit::Dropped => (None, None),
                Fit::Unknown => return Err(unreadable("a change is ahead of this node's schema")),
            };
            let table = match self.audience.share(effect.table, table) {
                Share::Row => table,
                Share::Count => None,
                Share::Nothing => continue,
            };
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
            put_line(out, &Line::Row { table: &table.name, op, key, values, dropped });
            self.dropped += u64::from(dropped.is_some());
            self.rows += 1;
        }
        Ok(false)
    }
}
