//! The writer's side of the file: batches of local and peers' transactions.

mod check;
mod ended;
mod evaluated;
mod indexes;
mod keyed;
mod merge;
mod own;
mod pages;
mod preview;
mod queues;
mod recompute;
mod reindex;
mod room;
mod rows;
mod schema_history;
mod settled;
#[cfg(test)]
mod tests;
mod tombstones;
mod zeros;

use std::collections::hash_map::Entry;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{RowVersions, TableId, Value};
use meshrow_core::threshold::{self, Threshold};
use meshrow_core::writer::SORTED_BYTES;
use meshrow_model::{Code, Statement, StatementResult};
use meshrow_schema::{Catalog, Change, Guarding};
use rusqlite::Connection;

pub use self::ended::Ended;
pub use self::merge::Merge;
pub use self::own::Original;
pub use self::preview::Amendments;
pub use self::queues::OwnQueue;
pub use self::schema_history::SchemaHistory;
use crate::durable::{self, Checkpointer, Purpose};
use crate::file::copy;
use crate::file::mapped::Mapped;
use crate::integrity::{imprint, structure};
use crate::pager::{self, Pager};
use crate::read::feed::{Commit, Feed};
use crate::rows::direct::{Direct, Own, Plan};
use crate::rows::layout::Layout;
use crate::rows::prepared::Prepared;
use crate::rows::replica::{Recorded, Replica, Tables};
use crate::rows::unbuilt;
use crate::rows::uncomputable::Review;
use crate::shadows::Shadow;
use crate::sql::capture::Capture;
use crate::sql::keyed::Keyed;
use crate::sql::runner::{Request, Runner};
use crate::sql::sandbox::Sandbox;
use crate::sql::turn::Rivals;
use crate::versions::{self, Versions};
use crate::workspace::passing::Passings;
use crate::{Error, Holds, Limits, Local, Passing, Result, Schema, file};

/// A transaction of this many rows may have neighbouring keys, and gains by sorting its changes to indexes.
const MANY_ROWS: Threshold<usize> = threshold::Path::Sorting.at(64, 2);

/// Work that the open batch has done.
///
/// SQLite abandons the whole transaction when a write is interrupted or says `OR ROLLBACK`. One
/// client must not cost the others their place in the batch, so these steps are then done again.
enum Step {
    Rows(HlcTimestamp, Bytes),
    /// Rows that a follower has got from its upstream, with their conflicts settled.
    Settled(Bytes),
    Schema(Change),
    /// With whether it changed rows.
    Tidy(Guarding, bool),
    Sql(&'static str, Vec<Value>),
    /// Effects from another file, too many to keep.
    Unrepeatable,
}

fn summarise(batch: &[Step]) -> Commit {
    let mut commit = Commit::default();
    for step in batch {
        match step {
            Step::Rows(_, effects) | Step::Settled(effects) => commit.effects.push(effects.clone()),
            Step::Schema(_) => commit.schema = true,
            Step::Sql(..) | Step::Tidy(_, false) => {}
            Step::Tidy(_, true) | Step::Unrepeatable => return Commit::of_anything(),
        }
    }
    commit
}

/// The one connection that writes. All changes happen between `begin` and `commit`.
pub struct Database {
    // These hold statements, so they come before the connection and are dropped first.
    replica: Replica,
    sandbox: Sandbox,
    keyed: Keyed,
    run_by_key: u64,
    lender: evaluated::Lender,
    statements: HashMap<&'static str, Prepared>,
    queues: HashMap<&'static str, Plan>,
    review: Review,
    direct: Direct,
    /// `None` for a scratch file, which need not survive a crash.
    checkpointer: Option<Checkpointer>,
    /// The pages, if this database is a shadow and so has no file.
    shadow: Option<Arc<Shadow>>,
    conn: Connection,
    capture: Capture,
    schema: Arc<Schema>,
    /// The tables, indexes and views of `schema`.
    catalog: Arc<Catalog>,
    /// See [`unbuilt`].
    unbuilt: Vec<String>,
    path: PathBuf,
    dir: Arc<Path>,
    batch: Vec<Step>,
    is_written_ahead: bool,
    /// Nothing has changed the schema since [`tidy_schema`](Self::tidy_schema) was given this.
    tidied: Option<Guarding>,
    /// The size of the effects that this batch has merged in bulk, by which the cache widens.
    bulk_bytes: usize,
    /// The row changes that clients have made or tried in this batch.
    own_rows: u64,
    rivals: Option<Arc<dyn Rivals>>,
    passing: Passings,
    feed: Feed,
    lost_inserts: u64,
    /// The fleet state of each workspace whose rows are yet to be taken in.
    views: Vec<Weak<FleetState>>,
    pruning_limits: Vec<Weak<u64>>,
}

impl Database {
    /// Opens the file at `path`, or creates it. It mends the file after a power cut, and fails with
    /// [`Error::Damaged`] unless every page is then right.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_with(path, durable::PageScan::All)
    }

    /// The same, but it may leave pages [unchecked](Self::is_unchecked).
    pub fn open_with(path: &Path, scan: durable::PageScan) -> Result<Self> {
        // The locks can be taken only on a file that exists, and has a write-ahead log.
        let attempt = |_| -> Result<_> {
            let repaired = durable::lock_and_repair(path, Purpose::Write, scan)?;
            if repaired.is_none() && !path.try_exists()? {
                return file::create(path, Self::fill_draft).map(|()| None);
            }
            Ok(repaired.zip(file::open(path)?))
        };
        let opened = (0..5).map(attempt).find_map(Result::transpose);
        // SQLite opens a file whose start is gone, if its write-ahead log has the first page.
        let no_wal = || match Mapped::open(path)
            .and_then(|it| Ok(it.bytes(0, 512)?.is_some_and(imprint::is_first_page)))
        {
            Ok(true) => Error::Storage("data.db cannot have a write-ahead log here".into()),
            Ok(false) => Error::Damaged("its first page is gone".into()),
            Err(error) => error.into(),
        };
        let (repaired, file) = opened.ok_or_else(no_wal)??;
        let checkpointer = Checkpointer::start(file, path, repaired)?;
        let pager = Pager::new(checkpointer.base());
        let conn = pager::connect(&pager, path)?;
        file::set_up_for_batches(&conn)?;
        let mut database = Self::on(conn, (Some(checkpointer), Some(pager)), path)?;
        // It may have had no imprint.
        durable::commit_nothing(&database.conn)?;
        if database.live()?.checksums().guard.is_on() {
            database.guard_second_names()?;
        }
        database.recompute_old_answers()?;
        Ok(database)
    }

    /// A new file is hidden, or another program would take it for a database with no tables.
    fn fill_draft(draft: &Path) -> Result<()> {
        let mut database = Self::open(draft)?;
        database.set_hidden(true)?;
        database.close()
    }

    /// After a crash, lets other programs connect again. Call it once the file has all that it had.
    /// They check nothing that they read, so they also wait for [`note_checked`](Self::note_checked).
    pub fn admit_readers(&mut self) -> Result<()> {
        let Some(live) = &mut self.checkpointer else { return Ok(()) };
        live.is_recovered = true;
        live.admit_if_fit()
    }

    /// Whether opening the file left some pages unread. This process checks each page that it uses.
    pub fn is_unchecked(&self) -> bool {
        self.checkpointer.as_ref().is_some_and(|it| it.is_unchecked)
    }

    /// Call it once a still has been [verified](crate::PageSnapshot::verify).
    pub fn note_checked(&mut self) -> Result<()> {
        let Some(live) = &mut self.checkpointer else { return Ok(()) };
        live.is_unchecked = false;
        live.admit_if_fit()
    }

    /// Syncs the file, and leaves it as any SQLite would. Dropping it does the same, but cannot tell
    /// of a failure, after which the next `open` is as after a crash.
    pub fn close(mut self) -> Result<()> {
        self.stop()
    }

    fn stop(&mut self) -> Result<()> {
        self.direct.roll_back()?;
        self.checkpointer.take().map_or(Ok(()), |it| it.close())
    }

    /// Opens a file that is thrown away after any failure, so that nothing is journalled or synced.
    pub fn open_scratch(path: &Path) -> Result<Self> {
        durable::repair(path)?;
        let conn = file::open(path)?.ok_or_else(|| Error::Damaged("it is blank".into()))?;
        conn.execute_batch(copy::UNSAFE_AND_FAST)?;
        let mut database = Self::on(conn, (None, None), path)?;
        database.recompute_old_answers()?;
        Ok(database)
    }

    fn on(
        mut conn: Connection,
        (checkpointer, pager): (Option<Checkpointer>, Option<pager::Shared>),
        path: &Path,
    ) -> Result<Self> {
        let direct = Direct::new(&conn, pager)?;
        if checkpointer.as_ref().is_some_and(|it| it.checksums().is_hidden.load(Relaxed)) {
            reindex::fill_own_indexes(&conn)?;
        }
        versions::upgrade(&conn)?;
        file::forget_statistics(&conn)?;
        let mut database = Self {
            sandbox: Sandbox::install(&mut conn, true)?,
            capture: Capture::install(&mut conn)?,
            replica: Replica::new(Versions::sharing(&conn, &direct)?, &direct),
            statements: HashMap::default(),
            queues: HashMap::default(),
            review: Review::default(),
            direct,
            checkpointer,
            shadow: None,
            conn,
            schema: Arc::default(),
            catalog: Arc::default(),
            unbuilt: Vec::new(),
            path: path.to_owned(),
            dir: path.parent().unwrap_or(Path::new(".")).into(),
            batch: Vec::new(),
            is_written_ahead: false,
            tidied: None,
            bulk_bytes: 0,
            own_rows: 0,
            rivals: None,
            passing: Passings::default(),
            keyed: Keyed::default(),
            run_by_key: 0,
            lender: Default::default(),
            feed: Feed::default(),
            lost_inserts: 0,
            views: Vec::new(),
            pruning_limits: Vec::new(),
        };
        database.reload_schema()?;
        Ok(database)
    }

    fn reload_schema(&mut self) -> Result<()> {
        let catalog = structure::load_catalog(&self.conn)?;
        self.sandbox.triggers.detach(&self.conn)?;
        self.adopt(catalog)
    }

    fn adopt(&mut self, catalog: Catalog) -> Result<()> {
        structure::check_catalog(&self.conn, &catalog)?;
        let layouts = Layout::all(&catalog)?;
        self.capture.adopt(&layouts);
        self.replica.set_layouts(&layouts, catalog.last_table_id);
        self.sandbox.adopt(&layouts);
        self.keyed = Keyed::default();
        self.tidied = None;
        self.unbuilt = unbuilt::names(&self.conn)?;
        self.schema = Schema::new(catalog);
        self.catalog = self.schema.catalog().clone();
        Ok(())
    }

    /// Reports every commit from here on to `feed`, which cannot know what came before.
    pub fn report_to(&mut self, feed: Feed) {
        feed.end(Commit::of_anything);
        self.feed = feed;
    }

    /// A change outside a batch would show at once, before the log has it.
    #[track_caller]
    fn assert_is_open(&self) {
        assert!(self.direct.is_in_batch(), "tables change only inside a batch");
        assert!(!self.is_written_ahead, "a batch that is written ahead changes no more");
    }

    /// Comes before any work on the open batch's tables.
    #[track_caller]
    fn enter_batch(&mut self) -> Result<()> {
        self.assert_is_open();
        self.merge_waiting()
    }

    pub fn begin(&mut self) -> Result<()> {
        assert!(self.batch.is_empty(), "the last batch was neither committed nor rolled back");
        self.narrow_cache()?;
        self.checkpointer.iter_mut().try_for_each(|it| it.before_batch(&self.conn))?;
        self.direct.begin(&self.conn)?;
        self.begin_lending()
    }

    /// Does most of a commit's work, and shows nothing. Only the commit or a rollback may follow.
    pub fn write_ahead(&mut self) -> Result<()> {
        self.finish_batch()?;
        self.is_written_ahead = true;
        self.direct.flush()
    }

    pub fn is_written_ahead(&self) -> bool {
        self.is_written_ahead
    }

    fn finish_batch(&mut self) -> Result<()> {
        self.enter_batch()?;
        self.review.run(&self.conn, &self.direct, &self.catalog).map_err(Error::blame_storage)?;
        self.replica.versions.flush().map_err(Error::blame_storage)
    }

    /// Makes the batch visible. It survives a crash of the process, but not yet a power cut.
    pub fn commit(&mut self) -> Result<()> {
        let ended = self.end()?;
        if ended.is_empty() {
            self.checkpointer.iter().try_for_each(Checkpointer::drain)?;
        }
        ended.show()
    }

    /// Ends the batch, and shows nothing. The next may begin at once, and builds on it. Another thread
    /// should show it, since some calls wait for that.
    pub fn end(&mut self) -> Result<Ended> {
        if !std::mem::take(&mut self.is_written_ahead) {
            self.finish_batch()?;
        }
        let steps = std::mem::take(&mut self.batch);
        let pages = self.direct.end()?;
        self.end_lending(&steps);
        let ended = Ended::new(pages, self.feed.clone(), steps);
        self.replica.versions.committed();
        self.lost_inserts += std::mem::take(&mut self.replica.judge.lost_inserts).len() as u64;
        Ok(ended)
    }

    pub fn rollback(&mut self) -> Result<()> {
        self.is_written_ahead = false;
        self.batch.clear();
        self.abandon()
    }

    /// Makes everything committed so far survive a power cut.
    pub fn make_durable(&mut self) -> Result<()> {
        self.checkpointer.as_ref().map_or(Ok(()), Checkpointer::make_durable)
    }

    /// Runs a client's statements as one transaction. `stamp` must be later than all that the
    /// database holds.
    pub fn run_local(
        &mut self,
        statements: &[Statement],
        stamp: HlcTimestamp,
        limits: &Limits,
    ) -> Result<Local> {
        self.run_client(stamp, limits, None, |runner| runner.statements(statements))
    }

    /// Lets the next client's statements outlast their turn while none of these waits.
    pub fn set_rivals(&mut self, rivals: Option<Arc<dyn Rivals>>) {
        self.rivals = rivals;
    }

    /// Makes clients' transactions fail with [`Error::Blocked`] if they may not pass this slow write.
    pub fn heed(&mut self, passing: Arc<Passing>) {
        self.passing.add(passing);
    }

    /// Makes those that change a table which a claim holds fail in the same way.
    pub fn heed_holds(&mut self, holds: Holds) {
        self.passing.1 = holds;
    }

    /// A refusal for what the rows hold is an outcome too, which no slow write may contradict afterwards. So it
    /// becomes [`Error::Blocked`] unless a write with no effects could pass.
    pub fn admit_refusal(&self, error: Error) -> Error {
        match &error {
            Error::Client(it) if matches!(it.code, Code::Constraint | Code::Conflict) => {
                self.passing.admit(&[], &self.catalog).err().unwrap_or(error)
            }
            _ => error,
        }
    }

    /// Adds work that has changed rows, and that no slow write has been asked to let pass.
    fn add_unjudged(&mut self, step: Step) {
        self.passing.hear(if let Step::Rows(_, rows) = &step { Some(rows) } else { None });
        self.batch.push(step);
    }

    /// Like [`run_local`](Self::run_local), for either kind of request.
    pub fn run_request(
        &mut self,
        request: &Request,
        stamp: HlcTimestamp,
        limits: &Limits,
    ) -> Result<Local> {
        if let Some(local) = self.run_by_key(request, stamp, limits)? {
            return Ok(local);
        }
        let ran = self.run_client(stamp, limits, Some(request), |runner| runner.request(request));
        ran.inspect(|_| _ = self.learn_by_key())
    }

    /// Takes in a transaction that ran in a [`Workspace`](crate::Workspace). Peers' changes since
    /// then merge with it as if it had run on another node. Peers must get the rows that this gives.
    pub fn adopt_local(&mut self, local: Local, stamp: HlcTimestamp) -> Result<Local> {
        self.enter_batch()?;
        self.adopt_rows(local, stamp, false)
    }

    /// Which effect a table refused, if [`adopt_local`](Self::adopt_local) has just failed for that.
    pub fn take_refused_effect(&mut self) -> Option<u64> {
        self.replica.refused_effect.take()
    }

    /// If they `wait`, the caller must see to it that they are merged.
    fn adopt_rows(&mut self, mut local: Local, stamp: HlcTimestamp, wait: bool) -> Result<Local> {
        self.replica.check_alone(&local.rows, local.alone_since)?;
        self.check_view(&local)?;
        self.passing.admit(&local.rows, &self.catalog)?;
        let (rows, mut view) = (&local.rows, local.view.take());
        if rows.len() >= SORTED_BYTES {
            self.widen_cache(rows.len())?;
        }
        self.replica.set_checked(local.is_unchecked);
        let lives = &mut self.lender.waiting.lives;
        let tables = if wait { Tables::ChangeLater(lives) } else { Tables::Change(&self.conn) };
        let record = || self.replica.record(tables, view.as_mut(), stamp, rows, &self.dir);
        let is_long = !wait && local.row_count >= MANY_ROWS.get() as u64;
        let recorded = if is_long { self.direct.in_bulk(None, record) } else { record() };
        self.replica.set_checked(false);
        let Recorded { rows, row_count, deps } =
            recorded.map_err(|error| self.undo(error.blame_peer()))?;
        self.batch.push(Step::Rows(stamp, rows.clone()));
        self.note_locks(&local.locks, stamp);
        Ok(Local { rows, row_count, deps, ..local })
    }

    /// Counts every table as locked at this time. See [`Script::locks`](crate::Script::locks).
    pub fn note_all_locked(&mut self, time: Micros) {
        self.replica.locked = self.catalog().tables.iter().map(|table| (table.id, time)).collect();
    }

    fn note_locks(&mut self, names: &[String], stamp: HlcTimestamp) {
        for name in names {
            let id = self.catalog().table(name).map(|table| table.id);
            self.replica.locked.extend(id.map(|id| (id, stamp.time)));
        }
    }

    fn run_client(
        &mut self,
        stamp: HlcTimestamp,
        limits: &Limits,
        request: Option<&Request>,
        run: impl FnOnce(&mut Runner) -> Result<Vec<StatementResult>>,
    ) -> Result<Local> {
        self.enter_batch()?;
        self.sandbox.triggers.settle(&self.conn)?;
        self.direct.begin_sql_step()?;
        self.own("SAVEPOINT client", &[])?;
        self.capture.start(*limits, self.dir.clone(), self.rows_to_widen());
        let cancel = request.and_then(Request::cancel);
        let (conn, rivals) = ((&self.conn, &*self.schema), self.rivals.take());
        let runner =
            Runner::new(&mut self.sandbox, conn, &self.capture, limits, cancel, None, rivals);
        let results = runner.and_then(|mut runner| run(&mut runner));
        self.count_own_rows(self.capture.rows());
        let captured = self.capture.finish();
        let results = results.and_then(|results| match &captured {
            Ok(Local { rows, .. }) => self
                .replica
                .check_alone(rows, request.and_then(Request::alone_since))
                .and_then(|()| self.passing.1.admit(rows, request, &self.schema))
                .and_then(|()| self.passing.admit(rows, &self.catalog))
                .map(|()| results),
            Err(_) => Ok(results),
        });
        // After a rollback to the savepoint, the batch's commit still writes the pages that changed.
        let is_small = captured.as_ref().is_ok_and(|local| local.rows.len() < 1 << 20);
        let results = match results {
            Err(error @ (Error::Client(_) | Error::Slow | Error::Blocked))
                if is_small && !self.conn.is_autocommit() =>
            {
                self.take_back()?;
                return Err(error);
            }
            Err(error) => return Err(self.undo(error)),
            Ok(results) => results,
        };
        self.own("RELEASE client", &[])?;
        let local = captured?;
        let recorded = self.replica.record(Tables::Changed, None, stamp, &local.rows, &self.dir);
        let Recorded { rows, deps, .. } = recorded.map_err(|error| match error {
            Error::Unappliable(reason) => self.undo(Error::client(Code::Internal, reason)),
            error => self.undo(error),
        })?;
        self.batch.push(Step::Rows(stamp, rows.clone()));
        self.note_locks(request.map_or(&[], Request::locks), stamp);
        Ok(Local { results, rows, deps, ..local })
    }

    fn take_back(&mut self) -> Result<()> {
        self.own("ROLLBACK TO client", &[])?;
        self.own("RELEASE client", &[]).map(drop)
    }

    /// Carries out an encoded [`Change`]. Gives `false`, having done nothing, if the schema is not
    /// the one that the change was planned for.
    pub fn apply_schema(&mut self, change: &[u8]) -> Result<bool> {
        self.enter_batch()?;
        let change = Change::decode(change)?;
        if change.base != self.catalog.version {
            return Ok(false);
        }
        self.change_schema(&change).map_err(|error| self.undo(error))?;
        self.batch.push(Step::Schema(change));
        Ok(true)
    }

    fn change_schema(&mut self, change: &Change) -> Result<()> {
        self.direct.begin_sql()?;
        self.sandbox.triggers.detach_from(&self.conn, change.altered_tables())?;
        let catalog = unbuilt::apply(&self.conn, change)?;
        schema_history::note(&self.conn, change)?;
        self.adopt(catalog)
    }

    /// Lets a long absence's versions be kept in a shorter form, which earlier releases cannot read.
    pub fn allow_packed_versions(&mut self) {
        self.replica.versions.may_pack = true;
    }

    /// Does what [`meshrow_schema::tidy`] and [`zeros`] say, as part of the batch.
    pub fn tidy_schema(&mut self, format: Guarding) -> Result<()> {
        if self.tidied != Some(format) {
            self.enter_batch()?;
            let changed_rows = self.tidy(format).map_err(Error::blame_storage)?;
            match Step::Tidy(format, changed_rows) {
                step if changed_rows => self.add_unjudged(step),
                step => self.batch.push(step),
            }
        }
        Ok(())
    }

    fn tidy(&mut self, format: Guarding) -> Result<bool> {
        self.direct.begin_sql()?;
        if let Some(catalog) = meshrow_schema::tidy(&self.conn, &self.catalog, format)? {
            self.adopt(catalog)?;
        }
        self.tidied = Some(format);
        Ok(format >= Guarding::Format6 && self.convert_negative_zeros()?)
    }

    /// Runs the caller's own SQL on its own `_meshrow_` table, as part of the batch, and gives the
    /// number of rows changed.
    pub fn execute(&mut self, sql: &'static str, values: Vec<Value>) -> Result<u64> {
        let changed = self.own(sql, &values)?;
        self.batch.push(Step::Sql(sql, values));
        Ok(changed)
    }

    pub fn meta(&self, key: &str) -> Result<Option<Vec<u8>>> {
        file::read_meta(&self.conn, key)
    }

    /// Keeps `value` in the file, in step with the rows of the batch.
    pub fn put_meta(&mut self, key: &str, value: &[u8]) -> Result<()> {
        let row = [key.into(), Value::Blob(value.to_vec())];
        if !self.direct.set(Own::Meta, &row.each_ref().map(crate::bound))? {
            self.own(file::PUT_META, &row)?;
        }
        self.batch.push(Step::Sql(file::PUT_META, row.into()));
        Ok(())
    }

    /// One key's stored columns, if it has a row, and what is remembered of its changes.
    pub fn inspect(
        &mut self,
        table: TableId,
        key: &[Value],
    ) -> Result<(Option<Vec<Value>>, RowVersions)> {
        self.merge_waiting()?;
        self.replica.inspect(&self.conn, table, key)
    }

    /// Sets a row to what `inspect` should have given. Its versions keep their stamps, unless others
    /// are given. Any later failure loses the whole batch.
    pub fn mend(
        &mut self,
        table: TableId,
        key: &[Value],
        row: Option<Vec<Value>>,
        versions: Option<RowVersions>,
    ) -> Result<()> {
        self.enter_batch()?;
        self.add_unjudged(Step::Unrepeatable);
        self.replica.mend(&self.conn, table, key, row, versions)
    }

    /// How many updates have found that a row which its versions know of is gone. That is always damage.
    pub fn missing_rows(&self) -> u64 {
        self.replica.judge.missing_rows
    }

    /// Which indexes and generated columns raise an error on some row, as of the last commit.
    pub fn uncomputable(&self) -> &[String] {
        &self.review.warnings
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// For reads, and for work between batches. Writes through it are neither captured nor redone.
    pub fn connection(&self) -> &Connection {
        &self.conn
    }

    fn own(&mut self, sql: &'static str, values: &[Value]) -> Result<u64> {
        self.direct.begin_sql()?;
        let prepared = match self.statements.entry(sql) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Prepared::new(&self.conn, sql)?),
        };
        prepared.execute(values.iter().map(Value::as_ref)).map_err(Error::blame_storage)
    }

    /// Returns to the last commit.
    fn abandon(&mut self) -> Result<()> {
        self.lender.abandon(self.batch.len());
        let had_schema = self.direct.roll_back()?;
        if had_schema {
            // SQLite cannot drop a trigger whose table has gone from under it.
            self.edit_schema(|conn| {
                conn.execute_batch("DELETE FROM temp.sqlite_schema WHERE type = 'trigger'")
            })?;
        }
        self.tidied = None;
        self.replica.judge.lost_inserts.clear();
        self.replica.versions.rolled_back(&self.conn)?;
        let same = Catalog::load(&self.conn).is_ok_and(|old| old == *self.catalog);
        if same && !had_schema { Ok(()) } else { self.reload_schema() }
    }

    /// Removes all trace of the work that failed with `error`, keeping the rest of the batch.
    fn undo(&mut self, error: Error) -> Error {
        match error {
            Error::Storage(_) | Error::Damaged(_) => error,
            _ => self.redo().map_or_else(Error::blame_storage, |()| error),
        }
    }

    fn redo(&mut self) -> Result<()> {
        self.abandon()?;
        self.direct.begin(&self.conn)?;
        let batch = std::mem::take(&mut self.batch);
        batch.iter().try_for_each(|step| self.do_again(step))?;
        self.batch = batch;
        Ok(())
    }

    fn do_again(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Rows(stamp, rows) => self.merge(&[(*stamp, rows)]).map(drop),
            Step::Settled(_) => unreachable!("a follower takes nothing back"),
            Step::Schema(change) => self.change_schema(change),
            Step::Tidy(format, _) => self.tidy(*format).map(drop),
            Step::Sql(sql, values) => self.own(sql, values).map(drop),
            Step::Unrepeatable => Err(Error::Storage("a merge was cut short".into())),
        }
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        let closed = self.stop();
        closed.unwrap_or_else(|error| tracing::debug!("the file was not closed cleanly: {error}"));
    }
}
