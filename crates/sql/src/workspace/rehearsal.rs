//! An open transaction's statements, run in a [`Workspace`] that follows others' commits.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use meshrow_core::rows::{Effect, EffectReader, TableId};
use meshrow_model::{Code, StatementResult};
use meshrow_schema::Change;
use rusqlite::{Connection, OpenFlags};

use super::Workspace;
use super::memo::{Kept, Memo, Outcome};
use crate::budget::{Idle, cpu_time};
use crate::error::conflict;
use crate::file::vfs;
use crate::rows::table::Table;
use crate::sql::keyed::{Calculator, ChangedKeys, Ground, Trials};
use crate::sql::runner::Runner;
use crate::{Commit, Error, Feed, Follower, Limits, Line, Readers, Result, Seen, Step};

/// Opening a workspace costs far more than a statement.
const IDLE_WORKSPACES: usize = 16;
/// Rehearsals that may be kept between statements. Each takes a few megabytes.
const MAX_RESERVED: usize = 16;
/// With fewer steps than this, and a lower cost, beginning again is as quick as following.
const WORTH_KEEPING: (usize, Duration) = (8, Duration::from_millis(1));
/// About what following others' commits costs for each byte of their effects.
const TIME_TO_FOLLOW: Duration = Duration::from_nanos(200);
/// Each memo keeps the news of commits until its transaction ends.
const MAX_MEMOS: usize = 16;

struct Pool {
    path: PathBuf,
    feed: Feed,
    limits: Limits,
    idle: Arc<Idle<Box<Workspace>>>,
    trials: Arc<Idle<Box<Trials>>>,
    /// Each reserved rehearsal holds a clone.
    seats: Arc<()>,
    /// And each memo one of this.
    memos: Arc<()>,
}

/// Begins rehearsals on one file. Clones share its idle workspaces.
#[derive(Clone)]
pub struct Rehearsals(Arc<Pool>);

/// The database as a transaction's statements have left it. Nobody else sees their changes.
pub struct Rehearsal {
    /// Dropped before the workspace, on whose connection it has statements.
    copier: Option<Copier>,
    /// Present until the drop. It takes kilobytes, and each statement moves its rehearsal many times.
    workspace: Option<Box<Workspace>>,
    pool: Arc<Pool>,
    follower: Follower,
    /// Hashes of the keys that the transaction has changed.
    changed: HashSet<u64>,
    /// The tables of the commits that it has followed.
    followed: BTreeSet<TableId>,
    step_count: usize,
    row_count: u64,
    spent: Duration,
    seat: Option<Arc<()>>,
    /// It has written a linearizable table, so the unique indexes are in force.
    is_unique: bool,
}

/// Copies rows from the file to a workspace.
struct Copier {
    /// Each table in the file, and in the workspace.
    tables: HashMap<TableId, (Table, Table)>,
    file: Connection,
}

impl Rehearsals {
    pub fn new(path: &Path, feed: Feed, limits: Limits) -> Self {
        Self(Arc::new(Pool {
            path: path.to_owned(),
            feed,
            limits,
            idle: Idle::new(IDLE_WORKSPACES),
            trials: Idle::new(IDLE_WORKSPACES),
            seats: Arc::default(),
            memos: Arc::default(),
        }))
    }

    /// What a rehearsal of `steps` would give for `line`, if it names its rows by key.
    /// That takes microseconds.
    pub fn try_by_key(
        &self,
        readers: &Readers,
        steps: (&Arc<Vec<Step>>, &mut ChangedKeys),
        line: &Arc<Line>,
    ) -> Option<(StatementResult, Seen)> {
        let mut trials = self.0.trials.take().unwrap_or_default();
        let outcome = readers.borrow(|sandbox, conn, schema| {
            let (calculator, dir) = (Calculator { sandbox, conn }, readers.dir().into());
            Ok(trials.run(Ground { calculator, schema, limits: &self.0.limits, dir }, steps, line))
        });
        self.0.trials.keep(trials);
        outcome.ok()?
    }

    /// Makes `change` and then takes `steps`, on the latest commit. It fails with
    /// [`Code::Conflict`] if they no longer give what they gave.
    pub fn begin(
        &self,
        change: Option<&Change>,
        steps: &[Step],
        deadline: Instant,
        cancel: &Arc<AtomicBool>,
    ) -> Result<Rehearsal> {
        let (pool, started) = (self.0.clone(), Instant::now());
        // It comes first, so that no commit falls between the view and the news.
        let follower = pool.feed.follow();
        let idle = pool.idle.take();
        let renewed = idle.and_then(|mut idle| idle.renew().ok()?.then_some(idle));
        let mut workspace =
            renewed.map_or_else(|| Workspace::open(&pool.path).map(Box::new), Ok)?;
        let mut spent = Duration::ZERO;
        if let Some(change) = change {
            workspace.change_schema(change, None).map_err(|error| match error {
                // It was planned for a schema that another change has since replaced.
                Error::Unappliable(_) => Error::Client(conflict()).in_statement(0),
                error => error,
            })?;
            spent = started.elapsed();
        }
        let (workspace, changed) = (Some(workspace), HashSet::default());
        let mut rehearsal = Rehearsal {
            copier: None,
            workspace,
            pool,
            follower,
            changed,
            followed: BTreeSet::new(),
            step_count: steps.len(),
            row_count: 0,
            spent,
            seat: None,
            is_unique: false,
        };
        for step in steps {
            if let Step::Line(line, _) = step {
                rehearsal.enforce_unique_for(line)?;
            }
        }
        if !steps.is_empty() {
            rehearsal.attempt(deadline, cancel, |runner| runner.repeat(steps))?;
        }
        // The reads from before any DDL are cheap to check now. The commit checks every stage.
        if let Some((None, first)) = Step::earlier_stages(steps).next() {
            self.begin(None, first, deadline, cancel)?;
        }
        Ok(rehearsal)
    }

    /// Fails with [`Code::Conflict`] unless the steps that DDL has followed give what they gave.
    pub fn confirm_earlier_stages(
        &self,
        steps: &[Step],
        deadline: Instant,
        cancel: &Arc<AtomicBool>,
    ) -> Result<()> {
        Step::earlier_stages(steps)
            .try_for_each(|(change, steps)| self.begin(change, steps, deadline, cancel).map(drop))
    }
}

impl Rehearsal {
    /// Runs one more statement. After an error other than [`Code::Constraint`], drop the rehearsal.
    pub fn run(
        &mut self,
        line: &Line,
        deadline: Instant,
        cancel: &Arc<AtomicBool>,
    ) -> Result<(StatementResult, Seen)> {
        self.enforce_unique_for(line)?;
        let (mut outcome, began) = (None, cpu_time());
        let run = |runner: &mut Runner| runner.line(line).map(|it| outcome = Some(it));
        let local = self.attempt(deadline, cancel, run)?;
        let (result, seen) = outcome.expect("an attempt that succeeds has run the line");
        if Memo::is_worth_keeping(&local, cpu_time() - began, self.step_count)
            && self.workspace.as_ref().is_some_and(|it| it.schema.is_some())
            && Arc::strong_count(&self.pool.memos) <= MAX_MEMOS
        {
            line.memo.keep(Kept {
                outcome: Outcome { effects: local.rows, rows_affected: result.rows_affected },
                changed: self.followed.clone(),
                follower: self.follower.twin(),
                _seat: self.pool.memos.clone(),
            });
        }
        self.step_count += 1;
        Ok((result, seen))
    }

    /// Has the next statement count up `progress` as it works. Unlike time, that does not pass while
    /// it waits for a processor.
    pub fn report_to(&mut self, progress: Arc<AtomicU64>) {
        self.workspace.as_mut().expect("a rehearsal has its workspace").progress = Some(progress);
    }

    /// How long its statements have run, and so about what it would cost to begin again.
    pub fn cost(&self) -> Duration {
        self.spent
    }

    /// Says whether to keep it for the next statement: it is worth that, and there is room.
    pub fn reserve(&mut self, steps: usize) -> bool {
        let is_worth_it = steps >= WORTH_KEEPING.0 || self.spent >= WORTH_KEEPING.1;
        if self.seat.is_none() && is_worth_it {
            let seat = Some(self.pool.seats.clone());
            self.seat = seat.filter(|seat| Arc::strong_count(seat) <= MAX_RESERVED + 1);
        }
        self.seat.is_some()
    }

    /// Brings in what others have committed. Gives nothing if they have changed one of this
    /// transaction's rows or the schema, or if beginning again is quicker.
    pub fn follow(mut self) -> Result<Option<Self>> {
        let workspace = self.workspace.as_ref().expect("a rehearsal has its workspace");
        let copier = match &mut self.copier {
            Some(copier) => copier,
            None => self.copier.insert(Copier::open(&self.pool.path, workspace)?),
        };
        let commits = self.follower.between_commits(|| copier.begin())?;
        let bytes: usize = commits.iter().flat_map(|it| &it.effects).map(|it| it.len()).sum();
        let worthwhile = commits.iter().all(|commit| !commit.schema && !commit.anything)
            && TIME_TO_FOLLOW.mul_f64(bytes as f64) <= self.spent
            // Copying rows one by one could break a unique index.
            && (bytes == 0 || !self.is_unique)
            // With a schema of its own, its tables may not be the file's.
            && (bytes == 0 || workspace.schema.is_some());
        let followed = worthwhile && copier.copy(&commits, workspace, &self.changed)?;
        copier.file.prepare_cached("ROLLBACK")?.execute([])?;
        self.followed.extend(commits.iter().filter(|_| followed).flat_map(|it| it.tables()));
        Ok(followed.then_some(self))
    }

    fn enforce_unique_for(&mut self, line: &Line) -> Result<()> {
        let workspace = self.workspace.as_ref().expect("a rehearsal has its workspace");
        let touch =
            || workspace.tables.routing().touch(&line.statement).map_err(crate::Error::Client);
        if !self.is_unique && touch()? == crate::Touch::Writes {
            workspace.enforce_unique()?;
            self.is_unique = true;
        }
        Ok(())
    }

    fn attempt(
        &mut self,
        deadline: Instant,
        cancel: &Arc<AtomicBool>,
        run: impl FnOnce(&mut Runner) -> Result<()>,
    ) -> Result<crate::Local> {
        let workspace = self.workspace.as_mut().expect("a rehearsal has its workspace");
        let (started, limits) = (Instant::now(), self.pool.limits);
        let run_time = limits.run_time.min(deadline.saturating_duration_since(started));
        let run = |runner: &mut Runner| run(runner).map(|()| Vec::new());
        // With a schema change, the commit would refuse to write a linearizable table.
        let is_linearizable = workspace.schema.is_some();
        let local =
            workspace.attempt(&Limits { run_time, is_linearizable, ..limits }, cancel, run)?;
        self.row_count += local.row_count;
        if self.row_count > limits.rows {
            let message = format!("the transaction changes more than {} rows", limits.rows);
            return Err(Error::client(Code::TooLarge, message + ": split it up"));
        }
        let (mut effects, mut key) = (EffectReader::new(&local.rows), Vec::new());
        while let Some(effect) = effects.read()? {
            self.changed.insert(key_hash(workspace, &self.changed, effect, &mut key));
        }
        self.spent += started.elapsed();
        Ok(local)
    }
}

impl Drop for Rehearsal {
    fn drop(&mut self) {
        self.copier = None;
        let Some(workspace) = self.workspace.take() else { return };
        let is_clean = workspace.conn.is_autocommit() && workspace.schema.is_some();
        if is_clean && workspace.overlay.lock().clear().is_ok() {
            self.pool.idle.keep(workspace);
        }
    }
}

impl Copier {
    fn open(path: &Path, workspace: &Workspace) -> Result<Self> {
        let layouts = workspace.layouts.iter();
        let tables = layouts.map(|it| (it.id, (Table::new(it.clone()), Table::new(it.clone()))));
        let file = vfs::connect(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        Ok(Self { tables: tables.collect(), file })
    }

    fn begin(&self) -> Result<()> {
        if !self.file.is_autocommit() {
            self.file.prepare_cached("ROLLBACK")?.execute([])?;
        }
        self.file.prepare_cached("BEGIN")?.execute([])?;
        crate::shadows::snapshot::number(&self.file, "PRAGMA schema_version").map(drop)
    }

    /// Copies the rows that `commits` name, since an effect that lost a conflict changed nothing.
    /// Stops with `false` at one that is among the `changed`.
    fn copy(
        &mut self,
        commits: &[Arc<Commit>],
        workspace: &Workspace,
        changed: &HashSet<u64>,
    ) -> Result<bool> {
        let (mut key, mut apart) = (Vec::new(), true);
        workspace.own("BEGIN")?;
        for rows in commits.iter().flat_map(|commit| &commit.effects) {
            let mut effects = EffectReader::new(rows);
            while apart && let Some(effect) = effects.read()? {
                let Some((from, to)) = self.tables.get_mut(&effect.table) else { continue };
                apart = !changed.contains(&key_hash(workspace, changed, effect, &mut key));
                to.set(&workspace.conn, &effect.key, from.read(&self.file, &effect.key)?)?;
            }
        }
        workspace.own("COMMIT").map(|()| apart)
    }
}

/// Keys that SQLite finds equal get the same hash.
fn key_hash(workspace: &Workspace, set: &HashSet<u64>, effect: &Effect, key: &mut Vec<u8>) -> u64 {
    key.clear();
    if let Some(layout) = workspace.layout(effect.table) {
        layout.encode_key(&effect.key, key);
    }
    set.hasher().hash_one(key)
}
