//! Where a statement's rows go.

use std::time::Duration;

use meshrow_model::{ApiError, Code, StatementResult, Value, ValueRef};

use crate::budget;

/// A result column.
#[derive(Clone, Copy, Debug)]
pub struct Column<'a> {
    pub name: &'a str,
    /// Its type in the table's definition, unless it is an expression.
    pub declared_type: Option<&'a str>,
}

/// Takes a statement's rows as they are produced. An error stops the statement.
///
/// It must never wait for a client: the read stays open meanwhile, and that makes the write-ahead
/// log grow. Write into a [`Spool`](crate::Spool) instead.
pub trait RowSink {
    /// Called once, before any row.
    fn columns(&mut self, columns: &[Column<'_>]) -> Result<(), ApiError>;
    /// Bytes of text that are not UTF-8 arrive as U+FFFD.
    fn row(&mut self, cells: &[ValueRef<'_>]) -> Result<(), ApiError>;
    /// Whether a row is to end in two more cells for each such text: its column's number, and its bytes.
    fn wants_text_bytes(&self) -> bool {
        false
    }
}

/// The name of a write's only result, if that is there just to check each row. Its rows are not kept.
pub const CHECK_ONLY: &str = "_meshrow_checked";

/// A sink that keeps the rows in memory, up to a limit.
#[derive(Debug)]
pub struct Collected {
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Value>>,
    limit: usize,
    used: usize,
}

impl Collected {
    pub fn with_limit(bytes: usize) -> Self {
        Self { columns: Vec::new(), rows: Vec::new(), limit: bytes, used: 0 }
    }

    fn count(&mut self, bytes: usize) -> Result<(), ApiError> {
        self.used += bytes;
        if self.used <= self.limit {
            return Ok(());
        }
        let limit = self.limit >> 20;
        let error = format!(
            "the returned rows are over the limit of {limit} MiB, with their column names: use a query"
        );
        Err(ApiError::new(Code::TooLarge, error))
    }

    /// The reply is encoded after the commit, when it is too late to refuse.
    fn check_room(&self) -> Result<(), ApiError> {
        budget::reserve_to_encode(self.used).map(drop)
    }

    /// Ends a statement. Its rows still count towards the limit.
    pub(crate) fn take_result(&mut self, rows_affected: u64, time: Duration) -> StatementResult {
        let columns = std::mem::take(&mut self.columns);
        let rows = (!columns.is_empty()).then(|| std::mem::take(&mut self.rows));
        StatementResult { rows_affected, time: time.as_secs_f64(), columns, rows }
    }
}

impl RowSink for Collected {
    fn columns(&mut self, columns: &[Column<'_>]) -> Result<(), ApiError> {
        self.columns = columns.iter().map(|column| column.name.to_owned()).collect();
        if self.columns.is_empty() || self.columns == [CHECK_ONLY] {
            return Ok(());
        }
        self.count(columns.iter().map(|it| size_of::<String>() + it.name.len()).sum())?;
        self.check_room()
    }

    fn row(&mut self, cells: &[ValueRef<'_>]) -> Result<(), ApiError> {
        if self.columns == [CHECK_ONLY] {
            return Ok(());
        }
        let mut row = Vec::with_capacity(cells.len());
        self.used += size_of::<Vec<Value>>();
        for cell in cells {
            let (value, len) = match *cell {
                ValueRef::Null => (Value::Null, 0),
                ValueRef::Integer(number) => (Value::Integer(number), 0),
                ValueRef::Real(number) => (Value::Real(number), 0),
                ValueRef::Text(text) => (Value::Text(text.to_owned()), text.len()),
                ValueRef::Blob(bytes) => (Value::Blob(bytes.to_vec()), bytes.len()),
            };
            self.count(size_of::<Value>() + len)?;
            row.push(value);
        }
        self.rows.push(row);
        self.check_room()
    }
}
