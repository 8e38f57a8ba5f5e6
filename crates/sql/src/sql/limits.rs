//! How much one client may ask for. `docs/reference/limits.md` states these.

use std::time::Duration;

use meshrow_model::Code;

use crate::{Error, Result};

/// The SQL text of one statement. Parsing takes many times this much memory.
pub const MAX_STATEMENT_BYTES: usize = 8 << 20;
/// Limits on one transaction.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// For all of its statements together.
    pub run_time: Duration,
    /// The same, as a [`Quota`](crate::budget::Quota), which does not count waits for a core.
    pub work: Option<Duration>,
    /// How long it may go on without changing rows, before it fails with
    /// [`Error::Slow`](crate::Error::Slow).
    pub turn: Option<Duration>,
    /// Row changes. A changed key counts twice.
    pub rows: u64,
    /// Its encoded effects.
    pub bytes: usize,
    /// The [values that it replaces](crate::Local::before). Past this it goes on, and keeps none.
    pub before_bytes: usize,
    /// The memory that its `RETURNING` and `SELECT` rows take.
    pub result_bytes: usize,
    /// Whether it may change linearizable tables, as the leader and rehearsals may.
    pub is_linearizable: bool,
}

impl Limits {
    /// Refuses a transaction with this many row changes, of this size.
    pub(crate) fn check(&self, rows: u64, bytes: usize) -> Result<()> {
        let limit = if rows > self.rows {
            format!("{} rows", self.rows)
        } else if bytes > self.bytes {
            format!("{} MiB", self.bytes >> 20)
        } else {
            return Ok(());
        };
        let message = format!("the transaction changes more than {limit}: split it up");
        Err(Error::client(Code::TooLarge, message))
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            run_time: Duration::from_secs(30),
            work: None,
            turn: None,
            rows: 2_000_000,
            bytes: 256 << 20,
            before_bytes: 512 << 20,
            result_bytes: 64 << 20,
            is_linearizable: false,
        }
    }
}
