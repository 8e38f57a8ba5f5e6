//! A query's reply, as lines of `meshrow_api::QueryEvent` written straight from SQLite's values.

use std::time::Instant;

use bytes::Bytes;
use meshrow_api::{ApiError, Code, ValueRef};
use meshrow_store::{Column, RowSink, Spool};
use serde::Serialize;

const MAX_RESULT_BYTES: usize = 4 << 30;
/// Room for most replies.
const FIRST_BYTES: usize = 2048;

/// Collects the whole reply before any of it is sent. A slow client then holds no read open, and
/// every failure gets its own status.
pub(super) struct Lines {
    spool: Spool,
    rows: u64,
    started: Instant,
    wants_text_bytes: bool,
}

impl Lines {
    pub fn new(spool: Spool) -> Self {
        Self { spool, rows: 0, started: Instant::now(), wants_text_bytes: false }
    }

    pub fn with_text_bytes(self, wants_text_bytes: bool) -> Self {
        Self { wants_text_bytes, ..self }
    }

    pub fn finish(mut self, token: Option<&str>) -> Result<Bytes, ApiError> {
        let time = self.started.elapsed().as_secs_f64();
        self.push(|out| {
            out.extend_from_slice(br#"{"eoq":{"time":"#);
            put_other(out, &time);
            if let Some(token) = token {
                out.extend_from_slice(br#","token":"#);
                put_text(out, token);
            }
            out.extend_from_slice(b"}}\n");
        })?;
        self.spool.finish().map_err(no_room)
    }

    fn push(&mut self, line: impl FnOnce(&mut Vec<u8>)) -> Result<(), ApiError> {
        let appended = self.spool.append(|buffer| {
            buffer.reserve(if buffer.is_empty() { FIRST_BYTES } else { 0 });
            line(buffer);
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
        self.push(|out| {
            out.extend_from_slice(br#"{"columns":"#);
            put_list(out, columns, |out, column| put_text(out, column.name));
            out.extend_from_slice(b"}\n");
        })
    }

    fn wants_text_bytes(&self) -> bool {
        self.wants_text_bytes
    }

    fn row(&mut self, cells: &[ValueRef<'_>]) -> Result<(), ApiError> {
        self.rows += 1;
        let number = self.rows;
        self.push(|out| {
            out.extend_from_slice(br#"{"row":["#);
            put_other(out, &number);
            out.push(b',');
            put_list(out, cells, |out, cell| match *cell {
                ValueRef::Text(text) => put_text(out, text),
                ValueRef::Blob(bytes) => put_blob(out, bytes),
                _ => put_other(out, cell),
            });
            out.extend_from_slice(b"]}\n");
        })
    }
}

fn put_other(out: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(out, value).expect("a value is plain data");
}

fn put_list<T>(out: &mut Vec<u8>, items: &[T], put: impl Fn(&mut Vec<u8>, &T)) {
    out.push(b'[');
    for (at, item) in items.iter().enumerate() {
        if at > 0 {
            out.push(b',');
        }
        put(out, item);
    }
    out.push(b']');
}

fn put_text(out: &mut Vec<u8>, text: &str) {
    // With no early end, this looks at many bytes at once.
    let needs_escape = |any, byte| any | (byte < b' ') | (byte == b'"') | (byte == b'\\');
    if text.bytes().fold(false, needs_escape) {
        return put_other(out, text);
    }
    out.push(b'"');
    out.extend_from_slice(text.as_bytes());
    out.push(b'"');
}

/// Each byte's digits and a comma, and their length.
static DIGITS: [([u8; 4], u8); 256] = {
    let (mut table, mut at) = ([([0; 4], 0); 256], 0);
    while at < table.len() {
        let byte = at as u8;
        let [high, middle, low] = [b'0' + byte / 100, b'0' + byte / 10 % 10, b'0' + byte % 10];
        table[at] = match byte {
            ..10 => ([low, b',', 0, 0], 2),
            10..100 => ([middle, low, b',', 0], 3),
            100.. => ([high, middle, low, b','], 4),
        };
        at += 1;
    }
    table
};

/// Keys and certificates are random bytes, so a branch on each one's length would mostly be guessed wrong.
fn put_blob(out: &mut Vec<u8>, bytes: &[u8]) {
    out.push(b'[');
    let start = out.len();
    out.resize(start + 4 * bytes.len(), 0);
    let (room, mut len) = (&mut out[start..], 0);
    for (digits, count) in bytes.iter().map(|byte| DIGITS[usize::from(*byte)]) {
        room[len..len + 4].copy_from_slice(&digits);
        len += usize::from(count);
    }
    out.truncate(start + len.saturating_sub(1));
    out.push(b']');
}

fn no_room(error: std::io::Error) -> ApiError {
    error.downcast().unwrap_or_else(|error| {
        ApiError::new(Code::Overloaded, format!("cannot keep a large result on disk: {error}"))
    })
}

#[cfg(test)]
mod tests {
    use meshrow_api::{QueryEvent, Value};

    use super::*;

    #[test]
    fn lines_are_just_what_the_events_serialise_to() {
        let texts = (0..=255).map(|code| Value::Text(format!("é{}x", char::from(code))));
        let blobs = [vec![], vec![7], vec![255], (0..=255).collect()].map(Value::Blob);
        let numbers = [Value::Integer(i64::MIN), Value::Real(1.0), Value::Real(f64::INFINITY)];
        let cells: Vec<_> = texts.chain(blobs).chain(numbers).chain([Value::Null]).collect();
        let (names, mut lines) = (["a\"", ""], Lines::new(Spool::new(std::env::temp_dir())));
        lines.columns(&names.map(|name| Column { name, declared_type: None })).unwrap();
        lines.row(&cells.iter().map(Value::as_ref).collect::<Vec<_>>()).unwrap();
        lines.row(&[]).unwrap();
        let reply = lines.finish(Some("t")).unwrap();
        let lines: Vec<_> = str::from_utf8(&reply).unwrap().lines().collect();
        let events = [
            QueryEvent::Columns(names.map(Into::into).into()),
            QueryEvent::Row(1, cells),
            QueryEvent::Row(2, Vec::new()),
            serde_json::from_str(lines[3]).unwrap(),
        ];
        assert_eq!(lines, events.map(|event| serde_json::to_string(&event).unwrap()));
        assert!(lines[3].ends_with(r#","token":"t"}}"#));
    }
}
