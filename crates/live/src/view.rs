//! A lane's connection to the database, and the limit on its work.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use meshrow_api::ApiError;
use meshrow_core::rows::Value;
use meshrow_schema::{Catalog, Index, Table, computed, quote};
pub use meshrow_store::budget::cpu_time;
use meshrow_store::{Lease, MemberRow, ReadKind, Readers, Schema, bound, budget, owned};
use parking_lot::Mutex;
use rusqlite::limits::Limit;
use rusqlite::{Connection, Row, StatementStatus};

use crate::error::{Result, Stop, storage};

const CACHED_STATEMENTS: usize = 512;
/// SQLite's instructions between looks at the clock.
const PROGRESS_STEPS: i32 = 500;
/// On a shared lane a value may have from the first size to the second, and its size times that of
/// the query's text may be the third.
const SHARED_VALUE_BYTES: (usize, usize, usize) = (8 << 10, 1 << 20, 1 << 30);

pub struct View {
    pub conn: Connection,
    pub schema: Arc<Schema>,
    /// The schema's, with the members table.
    pub catalog: Catalog,
    /// The catalog's indexes that SQLite cannot use, since they are unbuilt or fail on a row.
    pub suspended: Vec<Index>,
    /// SQLite's schema may have changed since [`View::load_suspended`]. A mere row can do that.
    may_have_new_schema: bool,
    pub readers: Readers,
    /// The snapshot holds all that was committed before this.
    pub moment: Instant,
    /// The rows of `meshrow_members` in the snapshot.
    pub members: Arc<[MemberRow]>,
    /// The thread's CPU time, in microseconds, at which statements stop. Unlike wall time, it
    /// does not run on while the machine is busy with something else.
    limit: Arc<AtomicU64>,
    /// Present while a snapshot is open.
    lease: Arc<Mutex<Option<Lease>>>,
}

/// Reading a `zeroblob` allocates it where SQLite cannot be refused.
fn longest_value() -> i32 {
    (budget::memory() / 32).try_into().unwrap_or(i32::MAX)
}

fn is_past(limit: &AtomicU64) -> bool {
    cpu_time().as_micros() as u64 > limit.load(Relaxed)
}

fn must_stop(lease: &Mutex<Option<Lease>>, earlier_stops: u32) -> Option<ApiError> {
    lease.lock().as_ref()?.must_stop(earlier_stops)
}

impl View {
    pub fn open(readers: &Readers) -> Result<Self> {
        let mut conn = readers.connect().map_err(ApiError::from)?;
        conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, longest_value())?;
        crate::identity::install(&conn)?;
        meshrow_values::install(&mut conn, budget::admit_call, budget::allowance)?;
        conn.set_prepared_statement_cache_capacity(CACHED_STATEMENTS);
        let limit = Arc::new(AtomicU64::new(u64::MAX));
        let lease = Arc::default();
        let (shared, held) = (limit.clone(), Arc::clone(&lease));
        // Only a subscription's own work has a limit, and only that can be taken up again.
        let should_stop = move || {
            is_past(&shared) || shared.load(Relaxed) < u64::MAX && must_stop(&held, 0).is_some()
        };
        conn.progress_handler(PROGRESS_STEPS, Some(should_stop))?;
        Ok(Self {
            conn,
            schema: Arc::default(),
            catalog: Catalog::default(),
            suspended: Vec::new(),
            may_have_new_schema: true,
            readers: readers.clone(),
            moment: Instant::now(),
            members: Arc::default(),
            limit,
            lease,
        })
    }

    /// Waits until the node's checkpoints allow a read. Call it before [`View::snapshot`].
    pub fn take_lease(&self, kind: ReadKind) {
        *self.lease.lock() = Some(self.readers.lease(kind));
    }

    /// Why the snapshot must be given up for a checkpoint, if it must.
    pub fn must_stop(&self, earlier_stops: u32) -> Option<ApiError> {
        must_stop(&self.lease, earlier_stops)
    }

    /// Fixes what every read sees, until [`View::release`].
    pub fn snapshot(&mut self) -> Result<()> {
        (self.moment, self.members) = (Instant::now(), meshrow_store::members());
        meshrow_store::pin_members(self.members.clone());
        self.end_read()?;
        self.conn.prepare_cached("BEGIN")?.execute([])?;
        self.may_have_new_schema |= self.probe_schema()?;
        Ok(())
    }

    /// Reads the file, and says whether SQLite had to compile that read. It does after any change to
    /// the schema. This connection may not ask for the schema's number.
    fn probe_schema(&self) -> Result<bool> {
        let mut probe = self.conn.prepare_cached("SELECT 1 FROM sqlite_schema LIMIT 1 -- probe")?;
        let is_new = probe.reset_status(StatementStatus::Run) == 0;
        probe.exists([])?;
        Ok(probe.reset_status(StatementStatus::RePrepare) > 0 || is_new)
    }

    pub fn release(&self) -> Result<()> {
        self.end_read().inspect(|()| *self.lease.lock() = None)
    }

    fn end_read(&self) -> Result<()> {
        if !self.conn.is_autocommit() {
            self.conn.prepare_cached("COMMIT")?.execute([])?;
        }
        Ok(())
    }

    /// Says whether an index has come into use, or gone out of it.
    pub fn load_suspended(&mut self) -> Result<bool> {
        if !std::mem::take(&mut self.may_have_new_schema) {
            return Ok(false);
        }
        let suspended = computed::indexes(&self.conn, true).map_err(storage)?;
        Ok(std::mem::replace(&mut self.suspended, suspended) != self.suspended)
    }

    pub fn load_catalog(&mut self) -> Result<()> {
        self.catalog = Catalog::load(&self.conn).map_err(storage)?;
        self.schema = Schema::new(self.catalog.clone());
        // SQLite compiles a statement again only if it reads a table, which a view need not.
        self.conn.flush_prepared_statement_cache();
        crate::members::add_to(&mut self.catalog);
        Ok(())
    }

    /// Runs `work` with at most this much CPU time, and no more than any enclosing limit leaves.
    pub fn within<T>(&self, budget: Duration, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let outer = self.limit.fetch_min((cpu_time() + budget).as_micros() as u64, Relaxed);
        let result = work();
        self.limit.store(outer, Relaxed);
        result
    }

    /// Runs `work` for a query of these [sizes](crate::subscription::Subscription::sizes) with calls that are short enough for the lane, since
    /// [`View::within`] cannot stop one. It fails with [`Stop::TooLong`] before any other.
    pub fn with_short_calls<T>(
        &self,
        is_shared: bool,
        (text, size): (usize, usize),
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let _clock = meshrow_values::clock::stop(None);
        if !is_shared {
            return budget::bounded(&self.conn, budget::STEPS_ALONE, size, work);
        }
        let (least, most, product) = SHARED_VALUE_BYTES;
        let longest = (product / text.max(1)).clamp(least, most) as i32;
        self.conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, longest)?;
        let result = budget::bounded(&self.conn, budget::STEPS_SHARED, size, work);
        self.conn.set_limit(Limit::SQLITE_LIMIT_LENGTH, longest_value())?;
        result
    }

    /// Stops `work` even among calls that have no jump between them, once `should_stop` says so or a
    /// checkpoint needs it. It then fails with [`Stop::OverBudget`], and the snapshot may be gone.
    pub fn stoppable<T>(
        &self,
        should_stop: impl Fn() -> bool + Sync,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let (was_due, stopped) = (AtomicBool::new(false), AtomicBool::new(false));
        let lease = &*self.lease;
        // The progress handler spares the snapshot, so it gets its chance first.
        let refuses = || {
            let is_due = should_stop() || must_stop(lease, 0).is_some();
            stopped.fetch_or(was_due.swap(is_due, Relaxed) && is_due, Relaxed);
            stopped.load(Relaxed)
        };
        budget::watched(&self.conn, &refuses, work)
            .map_err(|stop| if stopped.load(Relaxed) { Stop::OverBudget } else { stop })
    }

    /// Fails if statements are being stopped.
    pub fn check_limits(&self) -> Result<()> {
        if is_past(&self.limit) || self.must_stop(0).is_some() {
            Err(Stop::OverBudget)
        } else {
            Ok(())
        }
    }

    /// Visits a statement's rows. Parameters that it does not have are skipped.
    pub fn each<'v>(
        &self,
        sql: &str,
        params: impl IntoIterator<Item = &'v Value>,
        mut visit: impl FnMut(&Row<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut statement = self.conn.prepare_cached(sql)?;
        for (index, value) in (1..=statement.parameter_count()).zip(params) {
            statement.raw_bind_parameter(index, bound(value))?;
        }
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            budget::unconfined(|| {
                let _room = budget::reserve_for_row(row, 2)?;
                visit(row)
            })?;
        }
        Ok(())
    }

    /// The rows of a statement, unless there are more than `most`.
    pub fn rows(&self, sql: &str, params: &[Value], most: usize) -> Result<Vec<Vec<Value>>> {
        let mut rows = Vec::new();
        self.each(sql, params, |row| {
            if rows.len() == most {
                return Err(Stop::OverBudget);
            }
            rows.push(values(row, 0..row.as_ref().column_count()));
            Ok(())
        })?;
        Ok(rows)
    }
}

/// A statement that gives `columns` of the row whose key is its parameters.
pub fn select_by_key(table: &Table, columns: &str) -> String {
    format!("SELECT {columns} FROM {} t WHERE {}", quote(&table.name), key_condition(table, "t", 0))
}

/// Matches the key of `alias` with the parameters that follow the first `skipped`.
pub fn key_condition(table: &Table, alias: &str, skipped: usize) -> String {
    let parts = table.key_columns().zip(&table.key).zip(skipped + 1..);
    let parts = parts.map(|((column, part), number)| {
        format!("{alias}.{} = ?{number} COLLATE {}", quote(&column.name), part.collation)
    });
    meshrow_schema::all_of(&parts.collect::<Vec<_>>())
}

pub fn values(row: &Row<'_>, columns: std::ops::Range<usize>) -> Vec<Value> {
    columns.map(|index| owned(row.get_ref_unwrap(index))).collect()
}
