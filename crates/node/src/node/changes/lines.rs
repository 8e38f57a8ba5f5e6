//! Writes a consumer's lines of [`FeedLine`], in little memory however long a row is.

use bytes::Bytes;
use meshrow_api::{ChangeKind, FeedLine, TransactionHead, ValueRef};
use meshrow_core::rows::{Effect, EffectReader, LongValue, Op, Value};
use meshrow_history::feed::Step;
use meshrow_history::unreadable;
use meshrow_schema::{Catalog, Fit, Table};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::{coop::consume_budget, yield_now};

use super::End;
use super::audience::{Audience, Share};

const CHUNK_BYTES: usize = 32 << 10;
/// How much of a long value is written at once. Its JSON takes up to six times that.
const PIECE_BYTES: usize = 4 << 10;

pub struct Lines {
    chunks: mpsc::Sender<Bytes>,
    unsent: Vec<u8>,
}

impl Lines {
    pub fn new(chunks: mpsc::Sender<Bytes>) -> Self {
        Self { chunks, unsent: Vec::new() }
    }

    /// Resolves once the consumer has gone.
    pub async fn closed(&self) {
        self.chunks.closed().await;
    }

    pub fn put_line(&mut self, line: &FeedLine) {
        self.put("", line);
        self.unsent.push(b'\n');
    }

    pub async fn flush(&mut self) -> Result<(), End> {
        if self.unsent.is_empty() {
            return if self.chunks.is_closed() { Err(End::Left) } else { Ok(()) };
        }
        self.chunks.send(std::mem::take(&mut self.unsent).into()).await.map_err(|_| End::Left)
    }

    /// It writes nothing if the audience gets none of the rows.
    pub async fn put_transaction(
        &mut self,
        step: &Step,
        catalog: &Catalog,
        audience: &Audience,
    ) -> Result<(), End> {
        let Step { stamp, version, .. } = *step;
        let (token, origin) = (stamp.to_string(), stamp.origin.to_string());
        let mut head = Some(TransactionHead { token, origin, version, time: stamp.time });
        let (mut effects, mut long) = (EffectReader::new(&step.rows), Vec::new());
        let (mut rows, mut dropped) = (0, 0);
        while let Some(effect) = effects.read_around(&mut long).map_err(unreadable)? {
            // Rows that the audience does not get take time too.
            consume_budget().await;
            let (table, lacked) = match catalog.fit(effect.table, effect.columns()) {
                Fit::Whole(table) => (Some(table), None),
                Fit::Part(table, lacked) => (Some(table), Some(lacked)),
                Fit::Dropped => (None, None),
                Fit::Unknown => Err(unreadable("a change is ahead of this node's schema"))?,
            };
            let table = match audience.share(effect.table, table) {
                Share::Row => table,
                Share::Count => None,
                Share::Nothing => continue,
            };
            head.take().into_iter().for_each(|head| self.put_line(&FeedLine::Begin(head)));
            dropped += u64::from(table.is_none() || lacked.is_some());
            if let Some(table) = table {
                self.put_row(table, effect, &long, lacked).await?;
                rows += 1;
            }
        }
        if head.is_none() {
            self.put_line(&FeedLine::Commit { rows, dropped });
        }
        self.flush_if_full().await
    }

    /// Writes [`FeedLine::Row`]. `long` has the values that the effect was read around.
    async fn put_row(
        &mut self,
        table: &Table,
        effect: &Effect,
        long: &[(usize, LongValue<'_>)],
        dropped: Option<usize>,
    ) -> Result<(), End> {
        let op = match effect.op {
            Op::Insert => ChangeKind::Insert,
            Op::Update => ChangeKind::Update,
            Op::Delete => ChangeKind::Delete,
        };
        self.put(r#"{"row":{"table":"#, &table.name);
        self.put(r#","op":"#, &op);
        let key = Vec::from_iter(table.key_columns().zip(&effect.key).enumerate());
        let cells = (effect.key.len()..).zip(&effect.cells);
        let cells =
            cells.filter_map(|(at, (id, value))| Some((at, (table.column_by_id(*id)?, value))));
        for (name, fields) in [("key", key), ("values", cells.collect())] {
            self.put(",", name);
            self.unsent.extend(b":{");
            for (index, (at, (column, value))) in fields.into_iter().enumerate() {
                self.put(if index == 0 { "" } else { "," }, &column.name);
                self.unsent.push(b':');
                match long.binary_search_by_key(&at, |it| it.0) {
                    Ok(found) => self.put_long(long[found].1).await?,
                    Err(_) => self.put_short(value),
                }
                self.flush_if_full().await?;
            }
            self.unsent.push(b'}');
        }
        dropped.iter().for_each(|count| self.put(r#","dropped":"#, count));
        self.unsent.extend(b"}}\n");
        Ok(())
    }

    fn put_short(&mut self, value: &Value) {
        match value {
            Value::Null => self.put("", &ValueRef::Null),
            Value::Integer(number) => self.put("", number),
            Value::Real(number) => self.put("", &ValueRef::Real(*number)),
            Value::Blob(bytes) => self.put("", bytes),
            Value::Text(bytes) => self.put("", &String::from_utf8_lossy(bytes)),
        }
    }

    /// Joins the JSON of its pieces, each without its own quotes or brackets.
    async fn put_long(&mut self, value: LongValue<'_>) -> Result<(), End> {
        let (open, between, close) = if value.is_text { ("\"", "", "\"") } else { ("[", ",", "]") };
        for (index, piece) in value.pieces(PIECE_BYTES).enumerate() {
            let json = match value.is_text {
                true => serde_json::to_vec(&String::from_utf8_lossy(&piece)),
                false => serde_json::to_vec(&piece),
            };
            let json = json.expect("a value is plain data");
            self.unsent.extend(if index == 0 { open } else { between }.as_bytes());
            self.unsent.extend(&json[1..json.len() - 1]);
            self.flush_if_full().await?;
        }
        self.unsent.extend(close.as_bytes());
        Ok(())
    }

    fn put(&mut self, before: &str, json: &(impl Serialize + ?Sized)) {
        self.unsent.extend(before.as_bytes());
        serde_json::to_writer(&mut self.unsent, json).expect("a line has only string keys");
    }

    async fn flush_if_full(&mut self) -> Result<(), End> {
        if self.unsent.len() >= CHUNK_BYTES {
            self.flush().await?;
            yield_now().await;
        }
        Ok(())
    }
}
