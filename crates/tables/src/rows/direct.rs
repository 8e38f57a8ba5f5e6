//! Shares the open batch's pages between SQLite and the direct editor.
//!
//! Merged rows, and the node's notes of each commit, are written into the B-trees by [`meshrow_pages`].
//! What that cannot do exactly as SQLite would goes through SQL.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use meshrow_core::threshold::{self, Threshold};
use meshrow_pages::{Editor, Indexes, Listing, Outcome, Sorting, Table, Unsupported, ValueRef};
use rusqlite::Connection;

use crate::durable::Unshown;
use crate::pager::{self, Joint, Pager, failure};
use crate::rows::prepared::Prepared;
use crate::{Error, Result, file};

/// Index changes that wait to be sorted may take this much memory.
const MOST_PENDING_BYTES: usize = 8 << 20;
/// If they may wait in a file, they go to its sorter in lots of this size, and that has this much memory.
const LOT_BYTES: Threshold<usize> = threshold::Path::Spilling.at(128 << 10, 32);
const SORTED_BYTES: usize = 16 << 20;

static IS_ON: AtomicBool = AtomicBool::new(true);
static ROWS_THROUGH_SQL: AtomicU64 = AtomicU64::new(0);

/// Turns the direct editor on or off for every database that this process opens from now on.
pub fn set_direct_apply(is_on: bool) {
    IS_ON.store(is_on, Relaxed);
}

pub(crate) fn is_on() -> bool {
    IS_ON.load(Relaxed)
}

/// How many merged row changes this process has written through SQL.
pub fn rows_through_sql() -> u64 {
    ROWS_THROUGH_SQL.load(Relaxed)
}

pub(crate) fn count_row_through_sql() {
    ROWS_THROUGH_SQL.fetch_add(1, Relaxed);
}

/// What the editor knows of one table.
#[derive(Default)]
pub struct Plan {
    /// The pager's count of schema changes when it was made.
    made_at: Option<u64>,
    /// Absent if the editor cannot write the table.
    table: Option<Table>,
    is_queue: bool,
}

impl Plan {
    /// See [`Table::load_queue`].
    pub fn of_queue() -> Self {
        Self { is_queue: true, ..Self::default() }
    }

    pub fn at(&self, schema_changes: u64) -> Option<&Table> {
        self.table.as_ref().filter(|_| self.made_at == Some(schema_changes))
    }
}

/// The node's own tables that most commits use.
#[derive(Clone, Copy)]
pub enum Own {
    Meta,
    Recent,
    Runs,
}

const OWN_NAMES: [&str; 3] = ["_meshrow_meta", "_meshrow_recent", "_meshrow_runs"];

/// One database's batches. It holds statements, so every copy must go before the connection does.
#[derive(Clone)]
pub struct Direct(Joint<State>);

struct State {
    /// A scratch file has none, and its batch is one transaction of SQLite's.
    pager: Option<pager::Shared>,
    begin: Prepared,
    commit: Prepared,
    rollback: Prepared,
    is_on: bool,
    editor: Editor,
    is_bulk: bool,
    /// Where index changes may wait that outgrow their memory.
    scratch: Option<PathBuf>,
    /// Whether they are being left for later.
    are_indexes_last: bool,
    own: [Plan; 3],
    /// With the count of schema changes at which it was read.
    listing: Option<(u64, Listing)>,
}

fn run(statement: &mut Prepared) -> Result<()> {
    statement.execute([]).map(drop).map_err(Error::blame_storage)
}

/// Gives whether the row was found or made, or `None` if SQL must do the work.
fn settle(pager: &mut Pager, outcome: meshrow_pages::Result<Outcome>) -> Result<Option<bool>> {
    match outcome.inspect_err(|_| pager.tear()) {
        Ok(Outcome::Declined) => Ok(None),
        Ok(outcome) => pager.keep_small().map(|()| Some(outcome == Outcome::Done)).map_err(failure),
        Err(error) => Err(failure_of_edit(error)),
    }
}

pub(crate) fn failure_of_edit(error: meshrow_pages::Error) -> Error {
    match error {
        meshrow_pages::Error::Io(error) => failure(error),
        meshrow_pages::Error::Full => Error::full_disk(),
        meshrow_pages::Error::Damaged { .. } => {
            crate::integrity::alarm::raise();
            Error::Damaged(error.to_string())
        }
        _ => Error::Storage(error.to_string()),
    }
}

impl State {
    /// Makes the plan again, if the schema has changed.
    fn renew(&mut self, plan: &mut Plan, conn: &Connection, name: &str) -> Result<()> {
        if self.schema_changes() != plan.made_at {
            self.end_sql()?;
            let table = self.load(conn, name, plan.is_queue);
            let table =
                table.inspect_err(|why| tracing::debug!("{name} is written through SQL: {why}"));
            (plan.made_at, plan.table) = (self.schema_changes(), table.ok());
        }
        Ok(())
    }

    fn load(
        &mut self,
        conn: &Connection,
        name: &str,
        is_queue: bool,
    ) -> Result<Table, Unsupported> {
        let now = self.schema_changes();
        let kept = self.listing.take().filter(|(read_at, _)| Some(*read_at) == now);
        let listing = kept.map_or_else(|| Listing::read(conn), |(_, listing)| Ok(listing))?;
        let table = Table::load_listed(conn, &listing, name, is_queue);
        self.listing = now.map(|now| (now, listing));
        table
    }

    /// `None` if nothing is edited directly.
    fn schema_changes(&self) -> Option<u64> {
        self.pager.as_ref().filter(|_| self.is_on).map(|it| it.lock().schema_changes())
    }

    fn edit(
        &mut self,
        plan: &Plan,
        work: impl FnOnce(&mut Editor, &mut Pager, &Table) -> meshrow_pages::Result<Outcome>,
    ) -> Result<Option<bool>> {
        if plan.table.is_none() {
            return Ok(None);
        }
        self.end_sql()?;
        let Some(pager) = &mut self.pager.as_ref().map(|it| it.lock()) else { return Ok(None) };
        let Some(table) = plan.at(pager.schema_changes()).filter(|_| pager.take_from_sql()) else {
            return Ok(None);
        };
        let outcome = work(&mut self.editor, pager, table);
        settle(pager, outcome)
    }

    fn flush_indexes(&mut self) -> Result<()> {
        let Some(pager) = self.pager.clone().filter(|_| self.editor.has_pending()) else {
            return Ok(());
        };
        self.end_sql()?;
        let pager = &mut *pager.lock();
        assert!(pager.take_from_sql(), "no statement stays open among merged rows");
        let flushed = self.editor.flush(pager);
        settle(pager, flushed.map(|()| Outcome::Done)).map(drop)
    }

    fn end_sql(&mut self) -> Result<()> {
        if self.commit.is_in_transaction() { run(&mut self.commit) } else { Ok(()) }
    }

    fn is_in_batch(&self) -> bool {
        self.pager.as_ref().map_or(self.begin.is_in_transaction(), |it| it.lock().is_in_batch())
    }
}

impl Direct {
    pub fn new(conn: &Connection, pager: Option<pager::Shared>) -> Result<Self> {
        let [begin, commit, rollback] =
            ["BEGIN", "COMMIT", "ROLLBACK"].map(|it| Prepared::new(conn, it));
        let ((editor, own), is_on) = (Default::default(), IS_ON.load(Relaxed));
        let state = State {
            pager,
            begin: begin?,
            commit: commit?,
            rollback: rollback?,
            is_on,
            editor,
            is_bulk: false,
            scratch: None,
            are_indexes_last: false,
            own,
            listing: None,
        };
        Ok(Self(Joint::new(state)))
    }

    pub fn is_in_batch(&self) -> bool {
        self.0.lock().is_in_batch()
    }

    /// Whether the editor can work without ending a transaction of SQLite's.
    pub fn has_pages(&self) -> bool {
        let state = self.0.lock();
        state.is_in_batch() && !state.begin.is_in_transaction()
    }

    /// Whether the editor is used at all.
    pub fn edits_pages(&self) -> bool {
        self.0.lock().schema_changes().is_some()
    }

    pub fn set_on(&self, is_on: bool) {
        self.0.lock().is_on = is_on;
    }

    pub fn begin(&self, conn: &Connection) -> Result<()> {
        let state = &mut *self.0.lock();
        let Some(pager) = &state.pager else { return run(&mut state.begin) };
        pager.lock().begin().map_err(failure)?;
        let mut own = std::mem::take(&mut state.own);
        own.iter_mut().zip(OWN_NAMES).try_for_each(|(plan, name)| state.renew(plan, conn, name))?;
        state.own = own;
        Ok(())
    }

    /// Edits one row of the table with this name. Gives whether it found or made the row, or `None`,
    /// having changed nothing, if SQL must do it.
    pub fn edit(
        &self,
        (conn, name): (&Connection, &str),
        plan: &mut Plan,
        work: impl FnOnce(&mut Editor, &mut Pager, &Table) -> meshrow_pages::Result<Outcome>,
    ) -> Result<Option<bool>> {
        let state = &mut *self.0.lock();
        state.renew(plan, conn, name)?;
        state.edit(plan, work)
    }

    /// Makes the plan of the table with this name again, if the schema has changed.
    pub fn renew(&self, (conn, name): (&Connection, &str), plan: &mut Plan) -> Result<()> {
        self.0.lock().renew(plan, conn, name)
    }

    /// A plan for others to keep. No transaction of SQLite's may be open.
    pub fn load(&self, conn: &Connection, name: &str) -> Option<Table> {
        self.0.lock().load(conn, name, false).ok()
    }

    /// Call it whenever the tables' plans are dropped, as they are for another file.
    pub fn forget_listing(&self) {
        self.0.lock().listing = None;
    }

    /// Lends the pages for edits of any size, with the plan of the table of runs. Gives `None` if SQL must do the work.
    pub fn with_pages<T>(
        &self,
        work: impl FnOnce(&mut Pager, &Table) -> Result<T>,
    ) -> Result<Option<T>> {
        let state = &mut *self.0.lock();
        assert!(!state.editor.has_pending(), "no change of an index waits between transactions");
        state.end_sql()?;
        let Some(pager) = &mut state.pager.as_ref().map(|it| it.lock()) else { return Ok(None) };
        let runs = state.own[Own::Runs as usize].at(pager.schema_changes());
        let Some(runs) = runs.filter(|_| pager.take_from_sql()) else { return Ok(None) };
        state.editor.set_alone(state.is_bulk);
        work(pager, runs).inspect_err(|_| pager.tear()).map(Some)
    }

    /// Like [`edit`](Self::edit), for one of the node's own tables.
    pub fn edit_own(
        &self,
        own: Own,
        work: impl FnOnce(&mut Editor, &mut Pager, &Table) -> meshrow_pages::Result<Outcome>,
    ) -> Result<Option<bool>> {
        let state = &mut *self.0.lock();
        let plan = std::mem::take(&mut state.own[own as usize]);
        let done = state.edit(&plan, work);
        state.own[own as usize] = plan;
        done
    }

    /// Stores a row whose first column is its key, or deletes it if it has no other. Says `false` if SQL
    /// must do it.
    pub fn set(&self, own: Own, row: &[ValueRef<'_>]) -> Result<bool> {
        let done = self.edit_own(own, |editor, pager, table| match *row {
            [key] => editor.delete(pager, table, [key]),
            _ => {
                let cells = || row.iter().copied().enumerate().skip(1);
                match editor.update(pager, table, [row[0]], cells())? {
                    Outcome::Missing => editor.upsert(pager, table, [row[0]], cells()),
                    outcome => Ok(outcome),
                }
            }
        });
        if done?.is_some() { Ok(true) } else { self.begin_sql().map(|()| false) }
    }

    /// Starts to load the pages of rows that are about to be edited.
    pub fn warm<'a, K: IntoIterator<Item = ValueRef<'a>>>(
        &self,
        rows: impl Iterator<Item = (&'a Plan, K)>,
    ) {
        let State { pager: Some(pager), editor, .. } = &mut *self.0.lock() else { return };
        let pager = &mut *pager.lock();
        let schema_changes = pager.schema_changes();
        editor.warm(pager, rows.filter_map(|(plan, key)| Some((plan.at(schema_changes)?, key))));
    }

    /// Does `work`, whose direct edits then reach the indexes together, in order. Any SQL in it that uses
    /// an index must follow [`begin_sql`](Self::begin_sql).
    pub fn with_indexes_last<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        if !self.leave_indexes_for_later() {
            return work();
        }
        let done = work();
        self.end_leaving_indexes(done.is_ok()).and(done)
    }

    /// The same, with the settings of [`set_bulk`](Self::set_bulk).
    pub fn in_bulk<T>(
        &self,
        scratch: Option<&Path>,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.set_bulk(true, scratch);
        let done = self.with_indexes_last(work);
        self.set_bulk(false, None);
        done
    }

    /// Begins such work, or says `false` if it has begun already.
    pub fn leave_indexes_for_later(&self) -> bool {
        let state = &mut *self.0.lock();
        state.editor.set_indexes(Indexes::Later);
        !std::mem::replace(&mut state.are_indexes_last, true)
    }

    /// Ends it. Unless it `applies` the changes that wait, their indexes must be rolled back or built again.
    pub fn end_leaving_indexes(&self, applies: bool) -> Result<()> {
        let state = &mut *self.0.lock();
        let flushed = if applies { state.flush_indexes() } else { Ok(()) };
        state.editor.discard();
        state.editor.set_indexes(Indexes::Now);
        state.are_indexes_last = false;
        flushed
    }

    /// Says whether such work has mostly neighbouring keys, and in which folder, if any, it may keep more
    /// changes than memory takes.
    pub fn set_bulk(&self, is_bulk: bool, scratch: Option<&Path>) {
        let state = &mut *self.0.lock();
        (state.is_bulk, state.scratch) = (is_bulk, scratch.map(Into::into));
        state.editor.set_alone(is_bulk);
    }

    /// Call it now and then during such work.
    pub fn bound_indexes(&self) -> Result<()> {
        let state = &mut *self.0.lock();
        match &state.scratch {
            Some(dir) if state.editor.pending_bytes() >= LOT_BYTES.get() => {
                let sorting =
                    || Sorting { memory: file::run_bytes(SORTED_BYTES, dir), dir: dir.clone() };
                state.editor.set_aside(sorting).map_err(failure)
            }
            None if state.editor.pending_bytes() >= MOST_PENDING_BYTES => state.flush_indexes(),
            _ => Ok(()),
        }
    }

    /// Makes the batch's next statements share one transaction of SQLite's, which lasts until the next
    /// direct edit. Without it each is a transaction by itself, which is slower.
    pub fn begin_sql(&self) -> Result<()> {
        self.0.lock().flush_indexes()?;
        self.begin_own_sql()
    }

    /// The same, for statements that use no index of a user's table.
    pub fn begin_own_sql(&self) -> Result<()> {
        let state = &mut *self.0.lock();
        state.editor.set_alone(state.is_bulk);
        if !state.begin.is_in_transaction() && state.is_in_batch() {
            run(&mut state.begin)?;
            state.pager.iter().for_each(|it| it.lock().expect_commit());
        }
        Ok(())
    }

    /// The same, where no savepoint is open. What SQL has done so far can then be undone only with the batch.
    pub fn begin_sql_step(&self) -> Result<()> {
        self.begin_sql()?;
        self.0.lock().pager.iter().for_each(|it| it.lock().forget_undo());
        Ok(())
    }

    /// A number that differs whenever the schema does, if there is a quick way to tell.
    pub fn schema_changes(&self) -> Result<Option<u64>> {
        let state = &mut *self.0.lock();
        let Some(pager) = state.pager.clone() else { return Ok(None) };
        state.end_sql().map(|()| Some(pager.lock().schema_changes()))
    }

    /// The number of the last commit, whether or not it shows yet.
    pub fn version(&self) -> u32 {
        self.0.lock().pager.as_ref().map_or(0, |it| it.lock().version())
    }

    /// The same for the last commit that changed any page but the first.
    pub fn last_change(&self) -> Option<u32> {
        self.0.lock().pager.as_ref()?.lock().last_change()
    }

    /// The changed pages that are in memory, besides SQLite's.
    pub fn unflushed_bytes(&self) -> u64 {
        self.0.lock().pager.as_ref().map_or(0, |it| it.lock().unflushed_bytes())
    }

    /// Writes the batch's pages so far, and shows nothing.
    pub fn flush(&self) -> Result<()> {
        let state = &mut *self.0.lock();
        let Some(pager) = state.pager.clone() else { return Ok(()) };
        state.end_sql().and_then(|()| pager.lock().flush().map_err(failure))
    }

    /// Gives what is left to do before other connections see the batch.
    pub fn end(&self) -> Result<Option<Unshown>> {
        let state = &mut *self.0.lock();
        state.editor.shrink();
        state.end_sql()?;
        state.pager.as_ref().map_or(Ok(None), |it| it.lock().end().map_err(failure))
    }

    /// Says whether that took back a change of the schema without SQLite's knowledge.
    pub fn roll_back(&self) -> Result<bool> {
        let state = &mut *self.0.lock();
        state.editor.shrink();
        let ended =
            if state.rollback.is_in_transaction() { run(&mut state.rollback) } else { Ok(()) };
        let had_schema = state.pager.as_ref().is_some_and(|pager| {
            let mut pager = pager.lock();
            let had_schema = pager.has_changed_schema();
            pager.roll_back();
            had_schema
        });
        ended.map(|()| had_schema)
    }
}
