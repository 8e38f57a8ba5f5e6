//! Writes the lines of a stream, in the shapes of `meshrow_api::QueryEvent`.

use bytes::Bytes;
use meshrow_api::{self as api, ApiError, ChangeKind, Code, QueryEvent};
use meshrow_core::mapped::Watch;
use meshrow_store::Spool;
use meshrow_store::budget::LONG_REPLY_BYTES;
use rusqlite::types::ValueRef;
use serde::Serialize;

use crate::error::Result;

/// One result, or the changes between two boundaries.
const MAX_BYTES: usize = 4 << 30;

pub fn put(out: &mut Vec<u8>, json: &impl Serialize) {
    serde_json::to_writer(out, json).expect("events have only string keys");
}

pub fn put_cell(out: &mut Vec<u8>, cell: ValueRef<'_>) {
    match cell {
        ValueRef::Null => put(out, &api::ValueRef::Null),
        ValueRef::Integer(number) => put(out, &api::ValueRef::Integer(number)),
        ValueRef::Real(number) => put(out, &api::ValueRef::Real(number)),
        ValueRef::Text(bytes) => put(out, &api::ValueRef::Text(&String::from_utf8_lossy(bytes))),
        ValueRef::Blob(bytes) => put(out, &api::ValueRef::Blob(bytes)),
    }
}

/// Replaces `out` with a JSON array.
pub fn cells<'a>(out: &mut Vec<u8>, cells: impl Iterator<Item = ValueRef<'a>>) {
    out.clear();
    out.push(b'[');
    for (index, cell) in cells.enumerate() {
        if index > 0 {
            out.push(b',');
        }
        put_cell(out, cell);
    }
    out.push(b']');
}

pub fn line(event: &QueryEvent) -> Bytes {
    let mut line = Vec::new();
    put(&mut line, event);
    line.push(b'\n');
    line.into()
}

/// Lines in bounded memory.
pub struct Lines {
    spool: Spool,
    pub count: u64,
    /// In a stream of several queries, the one that the next lines belong to.
    pub query: Option<usize>,
}

impl Lines {
    pub fn new(spool: Spool) -> Self {
        Self { spool, count: 0, query: None }
    }

    pub fn row(&mut self, row: u64, cells: &[u8]) -> Result<()> {
        self.push("row", |out| {
            put(out, &row);
            out.push(b',');
            out.extend_from_slice(cells);
        })
    }

    /// The change's id follows `last_id` and those of the lines before it.
    pub fn change(&mut self, kind: ChangeKind, row: u64, cells: &[u8], last_id: u64) -> Result<()> {
        let id = last_id + self.count + 1;
        self.push("change", |out| {
            put(out, &kind);
            out.push(b',');
            put(out, &row);
            out.push(b',');
            out.extend_from_slice(cells);
            out.push(b',');
            put(out, &id);
        })
    }

    pub fn notify(&mut self, kind: ChangeKind, key: &[u8]) -> Result<()> {
        self.push("notify", |out| {
            put(out, &kind);
            out.push(b',');
            out.extend_from_slice(key);
        })
    }

    fn push(&mut self, name: &str, fields: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        if self.spool.len() > MAX_BYTES {
            let message = format!("the result is over the limit of {} GiB", MAX_BYTES >> 30);
            return Err(ApiError::new(Code::TooLarge, message).into());
        }
        self.count += 1;
        Ok(self.spool.append(|out| {
            if let Some(query) = self.query {
                out.extend_from_slice(b"{\"of\":[");
                put(out, &query);
                out.push(b',');
            }
            out.extend([b"{\"", name.as_bytes(), b"\":["].into_iter().flatten());
            fields(out);
            out.extend_from_slice(if self.query.is_some() { b"]}]}\n" } else { b"]}\n" });
        })?)
    }

    /// How far it has come, for [`rewind`](Self::rewind).
    pub fn place(&self) -> (usize, u64) {
        (self.spool.len(), self.count)
    }

    /// Takes back the lines after `place`, by copying the others to `spool`.
    pub fn rewind(&mut self, (len, count): (usize, u64), spool: Spool) -> Result<()> {
        let old = std::mem::replace(&mut self.spool, spool).finish()?;
        self.count = count;
        let _watch = Watch::over(&old[..len]);
        let mut pieces = old[..len].chunks(64 << 10);
        Ok(pieces.try_for_each(|piece| self.spool.append(|out| out.extend_from_slice(piece)))?)
    }

    pub fn finish(self) -> Result<Bytes> {
        let lines = self.spool.finish()?;
        // Small ones are kept in their thousands, and their buffers may be half empty. A copy of a long one
        // would not count against its share of the budget.
        Ok(if lines.len() < LONG_REPLY_BYTES { Bytes::copy_from_slice(&lines) } else { lines })
    }
}
