//! A query's result, read a row at a time.

use meshrow_api::{QueryEvent, Value};

use crate::Error;
use crate::lines::Lines;

/// A query's result, read from the node as it is asked for.
#[derive(Debug)]
pub struct Rows {
    lines: Lines,
    columns: Vec<String>,
    seconds: Option<f64>,
    token: Option<String>,
    /// The cells that followed the last row's own.
    text_bytes: Vec<Value>,
}

impl Rows {
    pub(crate) async fn start(mut lines: Lines) -> Result<Self, Error> {
        match lines.next().await? {
            QueryEvent::Columns(columns) => {
                Ok(Self { lines, columns, seconds: None, token: None, text_bytes: Vec::new() })
            }
            QueryEvent::Error(error) => Err(Error::Query(error)),
            _ => Err(Error::reply(lines.url(), "a result must start with its columns")),
        }
    }

    pub fn columns(&self) -> &[String] {
        &self.columns
    }

    /// The next row. `None` means that the result is complete: one cut short gives an error.
    pub async fn next(&mut self) -> Result<Option<Vec<Value>>, Error> {
        if self.seconds.is_some() {
            return Ok(None);
        }
        match self.lines.next().await? {
            QueryEvent::Row(_, mut cells) => {
                self.text_bytes = cells.split_off(self.columns.len().min(cells.len()));
                Ok(Some(cells))
            }
            QueryEvent::EndOfQuery { time, token, .. } => {
                (self.seconds, self.token) = (Some(time), token);
                self.lines.finish().await;
                Ok(None)
            }
            QueryEvent::Error(error) => Err(Error::Query(error)),
            _ => Err(Error::reply(self.lines.url(), "a result must hold only rows")),
        }
    }

    /// The column and the bytes of each text in the last row that is not UTF-8. The row shows it with U+FFFD.
    pub fn text_bytes(&self) -> impl Iterator<Item = (usize, &[u8])> {
        self.text_bytes.chunks(2).filter_map(|pair| {
            let [Value::Integer(at), Value::Blob(bytes)] = pair else { return None };
            Some((usize::try_from(*at).ok().filter(|at| *at < self.columns.len())?, &bytes[..]))
        })
    }

    /// All the rows that are left.
    pub async fn collect(mut self) -> Result<Vec<Vec<Value>>, Error> {
        let mut rows = Vec::new();
        while let Some(row) = self.next().await? {
            rows.push(row);
        }
        Ok(rows)
    }

    /// Covers all that the rows show, once the last one has been read. A write that is made `after`
    /// it is never seen before them.
    pub fn token(&self) -> Option<&str> {
        self.token.as_deref()
    }

    /// How long the query took on the node, once its last row has been read.
    pub fn seconds(&self) -> Option<f64> {
        self.seconds
    }
}
