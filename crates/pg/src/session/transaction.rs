//! What a session remembers between `BEGIN` and `COMMIT`. It holds nothing that others need.
//!
//! A transaction is a list of statements, each with a hash of the result that the client saw. They
//! run in a private rehearsal, which can be made again from the list. `COMMIT` has the writer run the
//! list for good, and fails with SQLSTATE 40001 if a result has changed. `journal/postgres-transactions.md`
//! gives the reasons.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::SystemTime;

use meshrow_schema::{Catalog, Change, Draft};
use meshrow_store::{Line, Moment, Rehearsal, Seen, Step, budget};
use tokio::task::block_in_place;

use super::lease::Lease;
use super::locks::{Check, Locks};
use crate::error::{Result, fail};
use crate::prepared::Prepared;
use crate::schema::Schema;
use crate::settings::{Isolation, Settings};
use crate::sql::Modes;

const MAX_BYTES: usize = 256 << 20;
const MAX_SAVEPOINTS: usize = 10_000;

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
    pub steps: Arc<Vec<Step>>,
    /// How many of them are writes that have not been rolled back.
    writes: usize,
    /// Some are writes that have been.
    has_undone: bool,
    bytes: usize,
    pub ddl: Vec<String>,
    /// How many steps came before each of those.
    steps_before_ddl: Vec<usize>,
    draft: Option<Drafted>,
    savepoints: Vec<Savepoint>,
    traces: Traces,
    pub locks: Locks,
    /// The snapshot that a serializable transaction's reads share until it changes something.
    pub moment: Option<Lease<Moment>>,
    /// Where all of its steps have been taken.
    pub rehearsal: Option<Lease<Rehearsal>>,
}

struct Drafted {
    base: Arc<Schema>,
    draft: Draft,
    schema: Arc<Schema>,
    change: Arc<Change>,
}

struct Savepoint {
    name: String,
    steps: usize,
    guarded: usize,
    writes: usize,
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
            steps: Arc::default(),
            writes: 0,
            has_undone: false,
            bytes: 0,
            ddl: Vec::new(),
            steps_before_ddl: Vec::new(),
            draft: None,
            savepoints: Vec::new(),
            traces: Traces::default(),
            locks: Locks::default(),
            moment: None,
            rehearsal: None,
        }
    }

    pub fn set_modes(&mut self, modes: Modes) -> Result<()> {
        if modes.isolation.is_some_and(|level| level != self.isolation) && !self.steps.is_empty() {
            fail!(ACTIVE_TRANSACTION, "the isolation level must be set before any query");
        }
        self.isolation = modes.isolation.unwrap_or(self.isolation);
        self.read_only = modes.read_only.unwrap_or(self.read_only);
        Ok(())
    }

    pub fn has_writes(&self) -> bool {
        self.writes > 0
    }

    /// It has neither failed, nor anything but rows to commit, nor a savepoint to return to.
    pub fn is_plain(&self) -> bool {
        !self.failed && self.ddl.is_empty() && self.savepoints.is_empty()
    }

    /// Whether a read can give the right answer only after this transaction's changes.
    pub fn affects(&self, read: &Prepared) -> bool {
        let wrote = |table| self.traces.tables.contains(table);
        let serializable = self.isolation == Isolation::Serializable;
        !self.ddl.is_empty()
            || self.has_undone
            || self.has_writes() && (serializable || read.reads.iter().any(wrote))
    }

    /// When a read's result must still hold at the commit. In PostgreSQL an updated row stays
    /// locked, so clients rely on what they read back from it.
    pub fn check_for(&mut self, read: &Prepared, locking: bool) -> Option<Check> {
        if locking {
            self.locks.on_locking_read(read);
        }
        let always = self.isolation == Isolation::Serializable
            || read.reads.iter().any(|table| self.traces.computed.contains(table));
        if always { Some(Check::Always) } else { self.locks.check() }
    }

    pub fn remember_read(&mut self, line: Arc<Line>, seen: Seen, check: Check) -> Result<()> {
        self.remember(line, seen)?;
        if check == Check::IfContended {
            let steps = Arc::make_mut(&mut self.steps);
            let read = steps.pop().expect("it was just remembered");
            self.locks.guard(steps.len(), read);
        }
        Ok(())
    }

    pub fn remember(&mut self, line: Arc<Line>, seen: Seen) -> Result<()> {
        self.bytes += line.statement.size();
        Arc::make_mut(&mut self.steps).push(Step::Line(line, seen));
        budget::check_rest(self.bytes, self.bytes)?;
        if self.bytes > MAX_BYTES {
            fail!(TOO_LARGE, "a transaction's statements are limited to {} MiB", MAX_BYTES >> 20);
        }
        Ok(())
    }

    /// A write that broke a constraint has read rows too, and the client may go on from a savepoint.
    pub fn remember_failure(&mut self, line: Arc<Line>, seen: Seen) -> Result<()> {
        if self.isolation != Isolation::Serializable {
            return Ok(());
        }
        let outcome = self.remember(line, seen);
        self.keep_undone(self.steps.len() - 1);
        outcome
    }

    /// Notes a write that is about to be remembered.
    pub fn note_write(&mut self, write: &Prepared) {
        (self.writes, self.moment) = (self.writes + 1, None);
        self.traces.tables.extend(write.writes.clone());
        if write.computes {
            self.traces.computed.extend(write.writes.clone());
        }
    }

    /// Gives the steps for the commit, and lets go of the rest.
    pub fn finish(&mut self) -> Arc<Vec<Step>> {
        (self.moment, self.rehearsal) = (None, None);
        std::mem::take(&mut self.steps)
    }

    /// The schema with this transaction's DDL, if it has any.
    pub fn schema(&self) -> Option<&Arc<Schema>> {
        self.draft.as_ref().map(|drafted| &drafted.schema)
    }

    /// The change that a rehearsal must make first.
    pub fn change(&self) -> Option<Arc<Change>> {
        self.draft.as_ref().map(|drafted| drafted.change.clone()).filter(|it| !it.is_empty())
    }

    /// Checks one more DDL statement. `live` matters only for the first.
    pub fn add_ddl(&mut self, live: &Arc<Schema>, sql: &str) -> Result<()> {
        let (base, draft) = match self.draft.take() {
            Some(drafted) => (drafted.base, Some(drafted.draft)),
            None => (live.clone(), None),
        };
        (self.moment, self.rehearsal) = (None, None);
        self.ddl.push(sql.to_owned());
        let added = self.redraft(base.clone(), draft);
        if added.is_err() {
            self.ddl.pop();
            self.redraft(base, None)?;
        } else {
            self.steps_before_ddl.push(self.steps.len());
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
        let (draft, (change, catalog)) =
            block_in_place(|| budget::confine(|| build(&base.catalog)))??;
        self.draft =
            Some(Drafted { base, draft, schema: Schema::new(catalog), change: Arc::new(change) });
        Ok(())
    }

    pub fn savepoint(&mut self, name: &str, settings: &Settings) -> Result<()> {
        if self.savepoints.len() >= MAX_SAVEPOINTS {
            fail!(TOO_LARGE, "a transaction is limited to {MAX_SAVEPOINTS} savepoints");
        }
        self.savepoints.push(Savepoint {
            name: name.to_owned(),
            steps: self.steps.len(),
            guarded: self.locks.guarded(),
            writes: self.writes,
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
        let Savepoint { steps, guarded, writes, ddl, .. } = self.savepoints[at];
        if self.isolation != Isolation::Serializable {
            let dropped = Arc::make_mut(&mut self.steps).drain(steps..);
            let dropped = dropped.chain(self.locks.forget_from(guarded));
            self.bytes -= dropped.map(|step| step.size()).sum::<usize>();
        } else if self.steps_before_ddl.get(ddl).is_some_and(|&before| before < self.steps.len()) {
            fail!(
                NOT_SUPPORTED,
                "a serializable transaction cannot roll back a schema change that other \
                 statements have followed: ROLLBACK all of it"
            );
        } else if writes < self.writes {
            self.keep_undone(steps);
        }
        if writes < self.writes || ddl < self.ddl.len() {
            self.rehearsal = None;
        }
        (self.writes, self.failed) = (writes, false);
        if let Some(drafted) = self.draft.take_if(|_| ddl < self.ddl.len()) {
            self.ddl.truncate(ddl);
            self.steps_before_ddl.truncate(ddl);
            self.redraft(drafted.base, None)?;
        }
        self.savepoints.truncate(at + 1);
        let savepoint = &mut self.savepoints[at];
        savepoint.steps = self.steps.len();
        self.settings_after = savepoint.settings_after.clone();
        Ok(savepoint.settings.clone())
    }

    /// A rollback does not make the client forget what it saw. So the steps from `first` on are
    /// still taken and checked, and then undone.
    fn keep_undone(&mut self, first: usize) {
        let steps = Arc::make_mut(&mut self.steps);
        steps.insert(first, Step::Mark);
        steps.push(Step::Undo);
        (self.has_undone, self.moment) = (true, None);
    }

    fn find(&self, name: &str) -> Result<usize> {
        match self.savepoints.iter().rposition(|savepoint| savepoint.name == name) {
            Some(at) => Ok(at),
            None => fail!(NO_SAVEPOINT, "savepoint \"{name}\" does not exist"),
        }
    }
}
