//! A query's reply, as lines of `meshrow_api::QueryEvent` written straight from SQLite's values.

use std::time::Instant;

use bytes::Bytes;
use meshrow_api::{ApiError, Code, ValueRef};
use meshrow_store::{Column, RowSink, Spool};
use serde::Serialize;

const MAX_RESULT_BYTES: usize = 4 << 30;

/// Collects the whole reply before any of it is sent. A slow client then holds no read open, and
/// every failure gets its own status.
pub(super) struct Lines {
    spool: Spool,
    rows: u64,
    started: Instant,
}

/// The borrowed twin of the `QueryEvent`s of a query.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Line<'a> {
    Columns(Vec<&'a str>),
    Row(u64, &'a [ValueRef<'a>]),
    Eoq {
        time: f64,
        #[serde(skip_serializing_if = "Option::is_none")]
        token: Option<&'a str>,
    },
}

impl Lines {
    pub fn new(spool: Spool) -> Self {
        Self { spool, rows: 0, started: Instant::now() }
    }

    pub fn finish(mut self, token: Option<&str>) -> Result<Bytes, ApiError> {
        let time = self.started.elapsed().as_secs_f64();
        self.push(&Line::Eoq { time, token })?;
        self.spool.finish().map_err(no_room)
    }

    fn push(&mut self, line: &impl Serialize) -> Result<(), ApiError> {
        let appended = self.spool.append(|buffer| {
            buffer.reserve(1024);
            serde_json::to_writer(&mut *buffer, line).expect("a line has only string keys");
            buffer.push(b'\n');
        });
        if self.spool.len() > MAX_RESULT_BYTES {
            let message = format!("the result is over the limit of {} GiB", MAX_RESULT_BYTES >> 30);
            return Err(ApiError::new(Code::TooLarge, message));
        }
        appended.map_err(no_room)
    }
}

impl RowSink for Lines {
    fn columns(&mut self, columns: &[Column<'_>]) -> Result<(), ApiError> {
        self.push(&Line::Columns(columns.iter().map(|column| column.name).collect()))
    }

    fn row(&mut self, cells: &[ValueRef<'_>]) -> Result<(), ApiError> {
        self.rows += 1;
        self.push(&Line::Row(self.rows, cells))
    }
}

fn no_room(error: std::io::Error) -> ApiError {
    error.downcast().unwrap_or_else(|error| {
        ApiError::new(Code::Overloaded, format!("cannot keep a large result on disk: {error}"))
    })
}
