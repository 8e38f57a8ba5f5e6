//! What a session remembers between `BEGIN` and `COMMIT`. It holds nothing that others need.
//!
//! A transaction is a list of statements, each with a hash of the result that the client saw. For
//! each new statement the writer rehearses the list and takes it back. `COMMIT` runs the list for
//! good, and fails with SQLSTATE 40001 if a result has changed. `journal/postgres-transactions.md`
//! gives the reasons.

use std::collections::HashSet;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use meshrow_schema::{Catalog, Change, Draft};
use meshrow_store::{Line, Moment, Seen};
use parking_lot::Mutex;
use tokio::task::{JoinSet, block_in_place};

use crate::error::{Result, fail};
use crate::prepared::Prepared;
use crate::schema::Schema;
use crate::settings::{Isolation, Settings};
use crate::sql::{Footprint, Modes};

const MAX_BYTES: usize = 256 << 20;
const MAX_SAVEPOINTS: usize = 10_000;
/// With fewer statements behind it than this, a write is always rehearsed after them all.
const SHORT: usize = 8;
/// An open read makes the write-ahead log grow, so a snapshot is let go after this long.
const MOMENT_LIFE: Duration = Duration::from_secs(5);

pub(super) struct Transaction {
    /// Begun by `BEGIN`, and not just by several statements sent together.
    pub explicit: bool,
    pub failed: bool,
    pub isolation: Isolation,
    pub read_only: bool,
    /// What its statements take the time to be.
    pub time: SystemTime,
    /// The settings after a rollback, and after a commit.
    pub settings_before: Settings,
    pub settings_after: Settings,
    /// The writes, and the reads that must still hold at the commit.
    pub seen: Vec<(Arc<Line>, Seen)>,
    first_write: Option<usize>,
    bytes: usize,
    pub ddl: Vec<String>,
    draft: Option<Drafted>,
    savepoints: Vec<Savepoint>,
    traces: Traces,
    moment: Weak<Mutex<Moment>>,
    /// The one task here owns the moment, so it ends on time even if this session is stuck.
    moment_keeper: JoinSet<()>,
}

struct Drafted {
    base: Arc<Schema>,
    draft: Draft,
    schema: Arc<Schema>,
    change: Change,
}

struct Savepoint {
    name: String,
    seen: usize,
    /// How long `seen` was at the first change after it.
    unchanged: Option<usize>,
    ddl: usize,
    settings: Settings,
    settings_after: Settings,
}

/// What the writes so far may have touched. Rolling back to a savepoint only makes it too wide.
#[derive(Default)]
struct Traces {
    tables: HashSet<String>,
    /// Tables given values that were computed from stored rows.
    computed: HashSet<String>,
    rows: HashSet<u64>,
    /// Some write changed too many rows to list.
    unlisted: bool,
    added_rows: bool,
    altered_rows: bool,
}

impl Transaction {
    pub fn new(settings: &Settings) -> Self {
        Self {
            explicit: false,
            failed: false,
            isolation: settings.isolation,
            read_only: settings.read_only,
            time: SystemTime::now(),
            settings_before: settings.clone(),
            settings_after: settings.clone(),
            seen: Vec::new(),
            first_write: None,
            bytes: 0,
            ddl: Vec::new(),
            draft: None,
            savepoints: Vec::new(),
            traces: Traces::default(),
            moment: Weak::new(),
            moment_keeper: JoinSet::new(),
        }
    }

    pub fn set_modes(&mut self, modes: Modes) -> Result<()> {
        if modes.isolation.is_some_and(|level| level != self.isolation) && !self.seen.is_empty() {
            fail!(ACTIVE_TRANSACTION, "the isolation level must be set before any query");
        }
        self.isolation = modes.isolation.unwrap_or(self.isolation);
        self.read_only = modes.read_only.unwrap_or(self.read_only);
        Ok(())
    }

    pub fn has_writes(&self) -> bool {
        self.first_write.is_some()
    }

    pub fn has_changes(&self) -> bool {
        self.has_writes() || !self.ddl.is_empty()
    }

    /// It has neither failed, nor anything but rows to commit, nor a savepoint to return to.
    pub fn is_plain(&self) -> bool {
        !self.failed && self.ddl.is_empty() && self.savepoints.is_empty()
    }

    /// Whether a read can give the right answer only after this transaction's changes.
    pub fn affects(&self, read: &Prepared) -> bool {
        let wrote = |table| self.traces.tables.contains(table);
        let serializable = self.isolation == Isolation::Serializable;
        !self.ddl.is_empty() || self.has_writes() && (serializable || read.reads.iter().any(wrote))
    }

    /// Whether a read's result must still hold at the commit. In PostgreSQL an updated row stays
    /// locked, so clients rely on what they read back from it.
    pub fn must_hold(&self, read: &Prepared, locking: bool) -> bool {
        locking
            || self.isolation == Isolation::Serializable
            || read.reads.iter().any(|table| self.traces.computed.contains(table))
    }

    pub fn remember(&mut self, line: Arc<Line>, seen: Seen) -> Result<()> {
        self.bytes += line.statement.size();
        if self.bytes > MAX_BYTES {
            fail!(TOO_LARGE, "a transaction's statements are limited to {} MiB", MAX_BYTES >> 20);
        }
        self.seen.push((line, seen));
        Ok(())
    }

    /// Notes a write that is about to be remembered.
    pub fn note_write(&mut self, write: &Prepared, touched: Option<Vec<u64>>) {
        self.first_write.get_or_insert(self.seen.len());
        self.note_change();
        self.moment_keeper.abort_all();
        let (traces, footprint) = (&mut self.traces, write.footprint);
        traces.unlisted |= touched.is_none();
        traces.rows.extend(touched.into_iter().flatten());
        traces.added_rows |= !matches!(footprint, Footprint::Row { .. });
        traces.altered_rows |= !matches!(footprint, Footprint::Insert(_));
        traces.tables.extend(write.writes.clone());
        if !matches!(footprint, Footprint::Insert(_)) && !write.is_delete() {
            traces.computed.extend(write.writes.clone());
        }
    }

    fn note_change(&mut self) {
        let fresh = self.savepoints.iter_mut().rev().take_while(|it| it.unchanged.is_none());
        fresh.for_each(|savepoint| savepoint.unchanged = Some(self.seen.len()));
    }

    /// Whether it is worth rehearsing a write by itself, to keep a long transaction from costing
    /// the square of its length.
    pub fn may_stand_alone(&self, footprint: Footprint) -> bool {
        footprint != Footprint::Wide && self.seen.len() >= SHORT && !self.traces.unlisted
    }

    /// Whether a write that changed these rows by itself would do the same after the others.
    pub fn stands_alone(
        &self,
        footprint: Footprint,
        changed: u64,
        touched: Option<&[u64]>,
    ) -> bool {
        let traces = &self.traces;
        let apart = touched.is_some_and(|rows| rows.iter().all(|row| !traces.rows.contains(row)));
        // A row that it looked at and left alone is not among those touched.
        let rest_is_as_stored = match footprint {
            Footprint::Wide => false,
            Footprint::Insert(rows) => changed == rows || !traces.altered_rows,
            Footprint::Upsert(rows) => changed == rows,
            Footprint::Row { filtered } => changed == 1 || !filtered && !traces.added_rows,
        };
        apart && rest_is_as_stored
    }

    /// The snapshot that its reads share, unless that has been let go.
    pub fn moment(&self) -> Option<Arc<Mutex<Moment>>> {
        self.moment.upgrade()
    }

    pub fn keep_moment(&mut self, moment: Arc<Mutex<Moment>>) {
        if self.moment.strong_count() == 0 || !self.moment.ptr_eq(&Arc::downgrade(&moment)) {
            self.moment = Arc::downgrade(&moment);
            self.moment_keeper = JoinSet::new();
            self.moment_keeper.spawn(async move {
                tokio::time::sleep(MOMENT_LIFE).await;
                drop(moment);
            });
        }
    }

    /// The schema with this transaction's DDL, if it has any.
    pub fn schema(&self) -> Option<&Arc<Schema>> {
        self.draft.as_ref().map(|drafted| &drafted.schema)
    }

    /// The change that a rehearsal must make first.
    pub fn change(&self) -> Option<Change> {
        self.draft.as_ref().map(|drafted| drafted.change.clone()).filter(|it| !it.is_empty())
    }

    /// Checks one more DDL statement. `live` matters only for the first.
    pub fn add_ddl(&mut self, live: &Arc<Schema>, sql: &str) -> Result<()> {
        let (base, draft) = match self.draft.take() {
            Some(drafted) => (drafted.base, Some(drafted.draft)),
            None => (live.clone(), None),
        };
        self.note_change();
        self.ddl.push(sql.to_owned());
        let added = self.redraft(base.clone(), draft);
        if added.is_err() {
            self.ddl.pop();
            self.redraft(base, None)?;
        }
        added
    }

    /// `draft`, if given, lacks only the last statement.
    fn redraft(&mut self, base: Arc<Schema>, draft: Option<Draft>) -> Result<()> {
        self.draft = None;
        let Some(last) = self.ddl.len().checked_sub(1) else { return Ok(()) };
        let build = |catalog: &Catalog| {
            let missing = &self.ddl[if draft.is_some() { last } else { 0 }..];
            let mut draft = draft.map_or_else(|| Draft::new(catalog), Ok)?;
            missing.iter().try_for_each(|sql| draft.add(sql))?;
            draft.preview().map(|preview| (draft, preview))
        };
        let (draft, (change, catalog)) = block_in_place(|| build(&base.catalog))?;
        self.draft = Some(Drafted { base, draft, schema: Schema::new(catalog), change });
        Ok(())
    }

    pub fn savepoint(&mut self, name: &str, settings: &Settings) -> Result<()> {
        if self.savepoints.len() >= MAX_SAVEPOINTS {
            fail!(TOO_LARGE, "a transaction is limited to {MAX_SAVEPOINTS} savepoints");
        }
        self.savepoints.push(Savepoint {
            name: name.to_owned(),
            seen: self.seen.len(),
            unchanged: None,
            ddl: self.ddl.len(),
            settings: settings.clone(),
            settings_after: self.settings_after.clone(),
        });
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        self.savepoints.truncate(self.find(name)?);
        Ok(())
    }

    /// Gives the settings as they were at the savepoint.
    pub fn roll_back_to(&mut self, name: &str) -> Result<Settings> {
        let at = self.find(name)?;
        self.savepoints.truncate(at + 1);
        let savepoint = &mut self.savepoints[at];
        let (settings, ddl) = (savepoint.settings.clone(), savepoint.ddl);
        self.settings_after = savepoint.settings_after.clone();
        // A rollback does not make the client forget what it read. Reads that came after a change
        // cannot be repeated without it.
        let reads = savepoint.unchanged.take().unwrap_or(self.seen.len());
        let kept = if self.isolation == Isolation::Serializable { reads } else { savepoint.seen };
        let dropped = self.seen.drain(kept..);
        self.bytes -= dropped.map(|(line, _)| line.statement.size()).sum::<usize>();
        self.first_write = self.first_write.filter(|&first| first < savepoint.seen);
        self.failed = false;
        if let Some(drafted) = self.draft.take_if(|_| ddl < self.ddl.len()) {
            self.ddl.truncate(ddl);
            self.redraft(drafted.base, None)?;
        }
        Ok(settings)
    }

    fn find(&self, name: &str) -> Result<usize> {
        match self.savepoints.iter().rposition(|savepoint| savepoint.name == name) {
            Some(at) => Ok(at),
            None => fail!(NO_SAVEPOINT, "savepoint \"{name}\" does not exist"),
        }
    }
}
