//! A session's state between `BEGIN` and `COMMIT`. Concurrency control is optimistic, so it holds
//! no locks.
//!
//! A transaction is a list of statements, each with a hash of the result that the client saw. They
//! run on a private view (a *rehearsal*), which can be rebuilt from the list. At `COMMIT` the
//! writer runs the list again, and fails with SQLSTATE 40001 if a result has changed.
//! `journal/postgres-transactions.md` gives the reasons.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use meshrow_node::WriteOptions;
use meshrow_node::block_in_place;
use meshrow_schema::lexer::tokenize;
use meshrow_schema::{Catalog, Change, Draft};
use meshrow_store::{ChangedKeys, Line, Moment, Rehearsal, Seen, Step, Touch, budget};

use super::cursors::Cursors;
use super::lease::Lease;
use super::locks::{Check, Held, Locks};
use super::lookups::{Lookups, names_schema};
use super::sources::Sources;
use crate::error::{Result, fail};
use crate::prepared::Prepared;
use crate::schema::Schema;
use crate::settings::{Isolation, Settings};
use crate::sql::Modes;

const MAX_BYTES: usize = 256 << 20;
const MAX_SAVEPOINTS: usize = 10_000;
/// More than these are refused early, as is all that a session may keep.
const USUAL_SAVEPOINTS: usize = 16;

pub(super) struct Transaction {
    /// Begun by `BEGIN`, and not just by several statements sent together.
    pub explicit: bool,
    pub failed: bool,
    pub isolation: Isolation,
    pub read_only: bool,
    /// A statement has used the database, so the modes can no longer be loosened.
    pub has_queried: bool,
    /// The client has seen results that may not be among its steps.
    pub has_looked: bool,
    /// What its statements take the time to be.
    pub time: SystemTime,
    /// The settings after a rollback, and after a commit.
    pub settings_before: Settings,
    pub settings_after: Settings,
    /// What the settings asked for when it made its changes, if they have since been changed.
    asked: Option<WriteOptions>,
    /// The writes, and the reads that must still hold at the commit.
    pub steps: Arc<Vec<Step>>,
    /// How many of them are writes that have not been rolled back.
    writes: usize,
    /// It has further writes, which will first run at the commit.
    pub has_last_writes: bool,
    /// How many statements so far will first run at the commit, and which of them are rolled back.
    pub last_lines: usize,
    pub last_undone: Vec<Range<usize>>,
    /// Some steps are writes that have been rolled back.
    has_undone: bool,
    /// How many reads have been remembered.
    reads: usize,
    bytes: usize,
    pub ddl: Vec<String>,
    /// The client had an answer to some of those, or to a read, before it asked for the commit.
    pub has_answered_ddl: bool,
    /// What came before each of those.
    before_ddl: Vec<Place>,
    /// Which of them is the first that followed a write.
    first_late_ddl: Option<usize>,
    draft: Option<Drafted>,
    /// A statement has said `INDEXED BY` one of its own indexes, so rehearsals must build them.
    needs_own_indexes: bool,
    savepoints: Vec<Savepoint>,
    traces: Traces,
    pub keys: ChangedKeys,
    pub sources: Sources,
    pub lookups: Lookups,
    pub locks: Locks,
    pub cursors: Cursors,
    /// The snapshot that a serializable transaction's reads share until it changes something.
    pub moment: Option<Lease<Moment>>,
    /// Where all of its steps have been taken.
    pub rehearsal: Option<Lease<Rehearsal>>,
    /// Those two have every linearizable write that was acknowledged before it began.
    pub has_awaited_claims: bool,
}

struct Drafted {
    base: Arc<Schema>,
    draft: Draft,
    schema: Arc<Schema>,
    change: Arc<Change>,
}

/// How many steps, guarded steps and reads a transaction had at some point.
#[derive(Clone, Copy)]
struct Place {
    steps: usize,
    guarded: usize,
    reads: usize,
}

struct Savepoint {
    name: String,
    place: Place,
    held: Held,
    read_only: bool,
    writes: usize,
    last_lines: usize,
    cursors: u64,
    ddl: usize,
    /// The schema with that much of the DDL, if there was any.
    schema: Option<Arc<Schema>>,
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
            has_queried: false,
            has_looked: false,
            time: meshrow_values::clock::time(),
            settings_before: settings.clone(),
            settings_after: settings.clone(),
            asked: None,
            steps: Arc::default(),
            writes: 0,
            has_last_writes: false,
            last_lines: 0,
            last_undone: Vec::new(),
            has_undone: false,
            reads: 0,
            bytes: 0,
            ddl: Vec::new(),
            has_answered_ddl: false,
            before_ddl: Vec::new(),
            first_late_ddl: None,
            draft: None,
            needs_own_indexes: false,
            savepoints: Vec::new(),
            traces: Traces::default(),
            keys: ChangedKeys::default(),
            sources: Sources::default(),
            lookups: Lookups::default(),
            locks: Locks::default(),
            cursors: Cursors::default(),
            moment: None,
            rehearsal: None,
            has_awaited_claims: false,
        }
    }

    pub fn set_modes(&mut self, modes: Modes) -> Result<()> {
        if self.has_queried || !self.savepoints.is_empty() {
            let when = "must be set before any query, and outside any savepoint";
            if modes.isolation.is_some_and(|level| level != self.isolation) {
                fail!(ACTIVE_TRANSACTION, "the isolation level {when}");
            }
            if self.read_only && modes.read_only == Some(false) {
                fail!(ACTIVE_TRANSACTION, "READ WRITE {when}");
            }
        }
        self.isolation = modes.isolation.unwrap_or(self.isolation);
        self.read_only = modes.read_only.unwrap_or(self.read_only);
        Ok(())
    }

    pub fn has_writes(&self) -> bool {
        self.writes > 0
    }

    pub fn has_changes(&self) -> bool {
        self.has_writes() || !self.ddl.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.ddl.is_empty()
    }

    /// Call it before the session's settings change. `SET meshrow.strict = on; UPDATE …; RESET
    /// meshrow.strict` commits after the `RESET`, and must still be strict.
    pub fn keep_options(&mut self, settings: &Settings) {
        if self.has_changes() || self.has_last_writes {
            self.asked = Some(self.options(settings));
        }
    }

    /// How it is to commit.
    pub fn options(&self, settings: &Settings) -> WriteOptions {
        let mut options = settings.write_options();
        let Some(asked) = &self.asked else { return options };
        // The node's own setting, which `None` stands for, may be strict.
        let strictness = |strict: &Option<bool>| strict.map_or(1, |it| 2 * u8::from(it));
        options.strict = std::cmp::max_by_key(asked.strict, options.strict, strictness);
        options.other_region |= asked.other_region;
        let dropped = asked.after.iter().filter(|token| !options.after.contains(token));
        options.after.extend(dropped.cloned().collect::<Vec<_>>());
        options
    }

    /// It has neither failed, nor anything but rows to commit, nor a savepoint to return to.
    pub fn is_plain(&self) -> bool {
        !self.failed && self.ddl.is_empty() && self.savepoints.is_empty()
    }

    /// Whether a read can give the right answer only after this transaction's changes.
    pub fn affects(&self, read: &Prepared) -> bool {
        let wrote = |table| self.traces.tables.contains(table);
        let serializable = self.isolation.is_serializable();
        !self.ddl.is_empty()
            || self.has_undone
            || self.has_writes() && (serializable || read.reads.iter().any(wrote))
    }

    /// Whether a write that it commits may depend on what its client reads now.
    pub fn may_act_on_reads(&self) -> bool {
        self.explicit && !self.read_only || self.has_writes()
    }

    /// When a read's result must still hold at the commit. In PostgreSQL an updated row stays
    /// locked, so clients rely on what they read back from it.
    pub fn check_for(&self, read: &Prepared) -> Option<Check> {
        let always = self.isolation.is_serializable()
            || self.may_act_on_reads() && read.touch > Touch::Nothing
            || read.reads.iter().any(|table| self.traces.computed.contains(table));
        if always { Some(Check::Always) } else { self.locks.held.check() }
    }

    /// When what the client learns about the schema must still hold at the commit.
    pub fn check_for_lookup(&self) -> Option<Check> {
        self.isolation.is_serializable().then_some(Check::Always).or(self.locks.held.check())
    }

    pub fn remember_read(&mut self, line: Arc<Line>, seen: Seen, check: Check) -> Result<()> {
        self.remember(line, seen)?;
        self.reads += 1;
        if check == Check::IfContended {
            let steps = Arc::make_mut(&mut self.steps);
            let read = steps.pop();
            self.locks.guard(steps.len(), read, check);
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

    /// A statement that failed is checked as one that was rolled back.
    pub fn remember_failure(&mut self, line: Arc<Line>, seen: Seen) -> Result<()> {
        if self.savepoints.is_empty() {
            return Ok(());
        }
        let place = self.place();
        let outcome = self.remember(line, seen);
        self.undo(place, self.locks.held);
        outcome
    }

    /// Notes a statement whose columns the client sees before it asks for the commit. After DDL the
    /// transaction keeps one schema, by which the commit judges its statements.
    pub fn note_read(&mut self, read: &Prepared) {
        if self.draft.is_none() {
            self.sources.note(read);
        }
    }

    /// Refuses a write that names what has been replaced since this transaction read it.
    pub fn check_write(&self, write: &Prepared) -> Result<()> {
        let committed = self.draft.as_ref().map_or(&write.made_for, |it| &it.base.stored);
        self.sources.check_write(write, committed.catalog())
    }

    /// Notes a write that is about to be remembered.
    pub fn note_write(&mut self, write: &Prepared) {
        (self.writes, self.moment) = (self.writes + 1, None);
        self.traces.tables.extend(write.writes.clone());
        if write.computes {
            self.traces.computed.extend(write.writes.clone());
        }
    }

    /// The next statement gets a newer one, which is checked against what the client has seen.
    pub fn leave_snapshot(&mut self) {
        (self.moment, self.rehearsal) = (None, None);
    }

    /// Gives the steps for the commit, and lets go of the rest.
    pub fn finish(&mut self) -> Arc<Vec<Step>> {
        self.leave_snapshot();
        std::mem::take(&mut self.steps)
    }

    /// The schema with this transaction's DDL, if it has any.
    pub fn schema(&self) -> Option<&Arc<Schema>> {
        self.draft.as_ref().map(|drafted| &drafted.schema)
    }

    /// The schema that its DDL ran on, if the client may rely on what it reached there.
    pub fn base(&self) -> Option<Arc<meshrow_store::Schema>> {
        self.draft.as_ref().filter(|_| self.has_answered_ddl).map(|it| it.base.stored.clone())
    }

    /// The version of the committed schema from which its own was made.
    pub fn drafted_on(&self) -> Option<u64> {
        self.draft.as_ref().map(|drafted| drafted.base.catalog.version)
    }

    /// The change that a rehearsal must make first.
    pub fn change(&self) -> Option<Arc<Change>> {
        self.previewed().filter(|it| !it.is_empty())
    }

    /// The same, even if it does nothing.
    pub fn previewed(&self) -> Option<Arc<Change>> {
        self.draft.as_ref().map(|drafted| drafted.change.clone())
    }

    /// Makes rehearsals build the indexes that it has created. Says whether they lacked any.
    pub fn use_own_indexes(&mut self) -> bool {
        let Some(drafted) = &mut self.draft else { return false };
        let whole = Arc::new(drafted.draft.with_all_indexes());
        (self.needs_own_indexes, self.rehearsal) = (true, None);
        std::mem::replace(&mut drafted.change, whole) != drafted.change
    }

    /// Checks one more DDL statement. `live` matters only for the first.
    pub fn add_ddl(&mut self, live: &Arc<Schema>, sql: &str) -> Result<()> {
        let committed = &self.draft.as_ref().map_or(live, |it| &it.base).catalog;
        self.sources.check_ddl(sql, committed)?;
        self.sources.check_columns(sql, committed, self.check_for_lookup().is_some())?;
        let before = self.change();
        let (base, draft) = match self.draft.take() {
            Some(drafted) => (drafted.base, Some(drafted.draft)),
            None => (live.clone(), None),
        };
        self.leave_snapshot();
        if self.has_writes() {
            self.first_late_ddl.get_or_insert(self.ddl.len());
        }
        self.ddl.push(sql.to_owned());
        let added = self.redraft(base.clone(), draft).and_then(|()| self.check_order(sql));
        if added.is_err() {
            self.ddl.pop();
            self.redraft(base, None)?;
        } else {
            self.before_ddl.push(self.place());
            let has_steps = !Step::last_stage(&self.steps).is_empty() || self.locks.guarded() > 0;
            if has_steps && !self.has_writes() && (before.is_some() || self.change().is_some()) {
                Arc::make_mut(&mut self.steps).push(Step::Stage(before));
            }
        }
        added
    }

    /// At the commit the schema changes first. That comes to the same if the DDL only creates, or
    /// leaves alone all that the statements before it named. They [keep their indexes](Draft::keep_indexes).
    fn check_order(&self, sql: &str) -> Result<()> {
        let creates = sql.get(..6).is_some_and(|verb| verb.eq_ignore_ascii_case("CREATE"));
        let mut earlier = Step::last_stage(&self.steps).iter().chain(self.locks.guarded_from(0));
        let is_kept = |new: &Arc<Schema>| earlier.all(|step| means_the_same(step, &new.catalog));
        if self.has_writes() && !creates && !self.schema().is_some_and(is_kept) {
            fail!(
                NOT_SUPPORTED,
                "a transaction that has written cannot ALTER or DROP what it has used: COMMIT first"
            );
        }
        Ok(())
    }

    /// `draft`, if given, lacks only the last statement.
    fn redraft(&mut self, base: Arc<Schema>, draft: Option<Draft>) -> Result<()> {
        self.draft = None;
        self.first_late_ddl.take_if(|at| *at >= self.ddl.len());
        let Some(last) = self.ddl.len().checked_sub(1) else { return Ok(()) };
        let build = |catalog: &Catalog| {
            let missing = self.ddl.iter().enumerate().skip(if draft.is_some() { last } else { 0 });
            let mut draft = draft.map_or_else(|| Draft::new(catalog), Ok)?;
            for (at, sql) in missing {
                if Some(at) == self.first_late_ddl {
                    draft.keep_indexes()?;
                }
                draft.add(sql)?;
            }
            draft.preview().map(|preview| (draft, preview))
        };
        let (draft, (change, catalog)) =
            block_in_place(|| budget::confine(|| build(&base.catalog)))??;
        let change = if self.needs_own_indexes { draft.with_all_indexes() } else { change };
        let schema = Schema::new(base.stored.drafted(catalog));
        self.draft = Some(Drafted { base, draft, schema, change: Arc::new(change) });
        Ok(())
    }

    pub fn savepoint(&mut self, name: &str, settings: &Settings) -> Result<()> {
        if self.savepoints.len() >= MAX_SAVEPOINTS {
            fail!(TOO_LARGE, "a transaction is limited to {MAX_SAVEPOINTS} savepoints");
        }
        if self.savepoints.len() >= USUAL_SAVEPOINTS {
            budget::check_to_keep()?;
        }
        self.savepoints.push(Savepoint {
            name: name.to_owned(),
            place: self.place(),
            held: self.locks.held,
            read_only: self.read_only,
            writes: self.writes,
            last_lines: self.last_lines,
            cursors: self.cursors.declared,
            ddl: self.ddl.len(),
            schema: self.schema().cloned(),
            settings: settings.clone(),
            settings_after: self.settings_after.clone(),
        });
        Ok(())
    }

    pub fn release(&mut self, name: &str) -> Result<()> {
        let at = self.find(name)?;
        self.read_only = self.savepoints[at].read_only;
        self.savepoints.truncate(at);
        Ok(())
    }

    /// Gives the settings as they were at the savepoint.
    pub fn roll_back_to(&mut self, name: &str) -> Result<Settings> {
        let at = self.find(name)?;
        let Savepoint { place, held, read_only, writes, ddl, .. } = self.savepoints[at];
        let is_serializable = self.isolation.is_serializable();
        // What depends on the DDL cannot be checked without it.
        if let Some(&before) = self.before_ddl.get(ddl) {
            let followed = self.steps[before.steps..].iter().any(|it| matches!(it, Step::Line(..)));
            let is_checked = held.check().is_some() && before.reads < self.reads;
            if is_serializable && followed || is_checked && !self.holds_at(at, before) {
                fail!(
                    NOT_SUPPORTED,
                    "a transaction that is serializable or holds locks cannot roll back a schema \
                     change that other statements have followed: ROLLBACK all of it"
                );
            }
            if is_checked {
                let mut steps = self.cut(before);
                steps.retain(|step| !matches!(step, Step::Stage(_)));
                Arc::make_mut(&mut self.steps).extend(steps);
            } else {
                self.forget(before);
            }
        }
        if !is_serializable || writes < self.writes {
            self.undo(place, held);
        }
        if writes < self.writes || ddl < self.ddl.len() {
            self.rehearsal = None;
        }
        (self.writes, self.failed, self.has_looked) = (writes, false, true);
        (self.locks.held, self.read_only) = (held, read_only);
        if let Some(drafted) = self.draft.take_if(|_| ddl < self.ddl.len()) {
            // The client has learnt that this DDL fits the schema.
            let check = is_serializable.then_some(Check::Always).or(held.check());
            if let Some(check) = check.filter(|_| self.has_answered_ddl) {
                self.lookups.note(drafted.base.catalog.version, check);
            }
            self.ddl.truncate(ddl);
            self.before_ddl.truncate(ddl);
            self.redraft(drafted.base, None)?;
        }
        let last = self.savepoints[at].last_lines..self.last_lines;
        self.last_undone.extend(Some(last).filter(|it| !it.is_empty()));
        self.savepoints[at].last_lines = self.last_lines;
        self.cursors.roll_back_to(self.savepoints[at].cursors);
        self.savepoints.truncate(at + 1);
        self.savepoints[at].place = self.place();
        self.settings_after = self.savepoints[at].settings_after.clone();
        Ok(self.savepoints[at].settings.clone())
    }

    /// Whether the statements since `from` name only what is the same in the savepoint's schema.
    fn holds_at(&self, savepoint: usize, from: Place) -> bool {
        let base = self.draft.as_ref().map(|drafted| &drafted.base);
        let Some(earlier) = self.savepoints[savepoint].schema.as_ref().or(base) else {
            return false;
        };
        let mut steps =
            self.steps[from.steps..].iter().chain(self.locks.guarded_from(from.guarded));
        steps.all(|step| means_the_same(step, &earlier.catalog))
    }

    fn place(&self) -> Place {
        Place { steps: self.steps.len(), guarded: self.locks.guarded(), reads: self.reads }
    }

    fn cut(&mut self, from: Place) -> Vec<Step> {
        self.locks.cut(Arc::make_mut(&mut self.steps), from.steps, from.guarded)
    }

    fn forget(&mut self, from: Place) {
        self.bytes -= self.cut(from).iter().map(Step::size).sum::<usize>();
    }

    /// A rollback does not make the client forget what it saw. So if the transaction is serializable,
    /// or locks from before are `held`, the steps are still taken and checked, and then undone.
    fn undo(&mut self, from: Place, held: Held) {
        let marked = |steps: Vec<Step>| [Step::Mark].into_iter().chain(steps).chain([Step::Undo]);
        if self.isolation.is_serializable() {
            let undone = marked(self.cut(from));
            Arc::make_mut(&mut self.steps).extend(undone);
            (self.has_undone, self.moment) = (true, None);
        } else if let Some(check) = held.check() {
            let undone = Some(self.cut(from)).filter(|steps| !steps.is_empty());
            self.locks.guard(from.steps, undone.into_iter().flat_map(marked), check);
        } else {
            self.forget(from);
        }
    }

    fn find(&self, name: &str) -> Result<usize> {
        match self.savepoints.iter().rposition(|savepoint| savepoint.name == name) {
            Some(at) => Ok(at),
            None => fail!(NO_SAVEPOINT, "savepoint \"{name}\" does not exist"),
        }
    }
}

/// Whether a step names only what is in `catalog` as it was when the step was taken.
fn means_the_same(step: &Step, catalog: &Catalog) -> bool {
    let Step::Line(line, _) = step else { return true };
    let tokens = tokenize(&line.statement.sql);
    let named = line.made_for.as_ref().map(|schema| schema.catalog().named_in(&tokens));
    !tokens.iter().any(names_schema) && named == Some(catalog.named_in(&tokens))
}
