//! A private, writable view of the database, for clients' work that must not hold the writer.
//!
//! Opening one copies nothing. It reads the pages of one commit, and keeps those that it changes
//! to itself. Meanwhile the write-ahead log cannot start over, as with any open read.

mod detach;
pub(crate) mod memo;
mod paged;
pub mod passing;
pub(crate) mod queried;
mod rehearsal;
pub(crate) mod sequencer;
mod sorted;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use meshrow_core::fleet_state::FleetState;
use meshrow_core::rows::TableId;
use meshrow_model::StatementResult;
use meshrow_schema::Change;
use rusqlite::Connection;

pub use self::memo::Memo;
pub use self::paged::shadow_with_pager;
pub use self::rehearsal::{Rehearsal, Rehearsals};
use self::sorted::Statements;
use crate::View;
use crate::file::cache::Cache;
use crate::rows::layout::Layout;
use crate::rows::unbuilt;
use crate::shadows::snapshot::Snapshot;
use crate::shadows::{Shadow, layer, overlay};
use crate::sql::capture::Capture;
use crate::sql::runner::{Request, Runner};
use crate::sql::sandbox::Sandbox;
use crate::workspace::queried::Queries;
use crate::{Error, Limits, Local, Result, Schema};

pub struct Workspace {
    // This holds statements, so it comes before the connection and is dropped first.
    sandbox: Sandbox,
    conn: Connection,
    capture: Capture,
    overlay: layer::Shared,
    dir: Arc<Path>,
    /// The schema as it is here.
    tables: Arc<Schema>,
    layouts: Vec<Arc<Layout>>,
    /// SQLite's number for the file's schema, unless this has changed its own.
    schema: Option<u32>,
    /// The transactions that it holds, once the writer has said so.
    seen: Option<Arc<FleetState>>,
    /// Counts the work of the next attempt.
    progress: Option<Arc<AtomicU64>>,
}

impl Workspace {
    /// A view of the latest commit to the file at `path`.
    pub fn open(path: &Path) -> Result<Self> {
        crate::budget::check_files().map_err(Error::Client)?;
        let dir: Arc<Path> = path.parent().unwrap_or(Path::new(".")).into();
        let (mut conn, overlay) = layer::connect(&dir)?;
        overlay.lock().base = Some(Snapshot::open(path)?);
        let schema = Some(overlay.lock().renew()?);
        conn.execute_batch("PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF")?;
        let (sandbox, capture) = (Sandbox::install(&mut conn, true)?, Capture::install(&mut conn)?);
        let loaded = Schema::load(&conn)?;
        let (tables, layouts) = Default::default();
        let mut workspace = Self {
            sandbox,
            conn,
            capture,
            overlay,
            dir,
            tables,
            layouts,
            schema,
            seen: None,
            progress: None,
        };
        workspace.adopt(loaded).map(|()| workspace)
    }

    /// Lets go of its commit, and waits until [`Database::show`](crate::Database::show) can give
    /// it another at once.
    pub fn stand_by(&mut self) -> Result<()> {
        let mut overlay = self.overlay.lock();
        overlay.clear()?;
        overlay.base.as_mut().map_or(Ok(()), Snapshot::reserve)
    }

    /// Moves to the latest commit, which holds exactly `seen`. Says `false` if the schema is no
    /// longer the same.
    pub fn move_to(&mut self, seen: Arc<FleetState>) -> Result<bool> {
        self.seen = Some(seen);
        self.renew()
    }

    /// Runs a client's transaction, and keeps its changes here.
    pub fn run(
        &mut self,
        request: &Request,
        limits: &Limits,
        cancel: &Arc<AtomicBool>,
    ) -> Result<Local> {
        self.run_with(request, limits, cancel, &Queries::default())
    }

    fn run_with(
        &mut self,
        request: &Request,
        limits: &Limits,
        cancel: &Arc<AtomicBool>,
        queries: &Queries,
    ) -> Result<Local> {
        Cache::of(&self.conn).widen();
        let mut ends = None;
        let local = self.attempt(limits, cancel, |runner| {
            (runner.ends, runner.queries) = (Some(Vec::new()), queries.clone());
            runner.request(request).inspect(|_| ends = runner.ends.take())
        })?;
        let (alone_since, locks) = (request.alone_since(), request.locks().to_vec());
        Ok(Local { alone_since, locks, ends: ends.unwrap_or_default(), ..local })
    }

    /// Runs a client's transaction, for [`Database::adopt_local`](crate::Database::adopt_local).
    pub fn run_once(
        self,
        request: &Request,
        limits: &Limits,
        cancel: &Arc<AtomicBool>,
    ) -> Result<Local> {
        self.run_once_with(request, limits, cancel, &Queries::default(), Statements::Mingled)
    }

    pub(crate) fn run_once_with(
        mut self,
        request: &Request,
        limits: &Limits,
        cancel: &Arc<AtomicBool>,
        queries: &Queries,
        statements: Statements,
    ) -> Result<Local> {
        if !request.has_savepoints() {
            // After an error all of this is dropped, so no page need be kept for a rollback.
            self.conn.execute_batch("PRAGMA main.journal_mode = OFF")?;
        }
        let mut local = self.run_with(request, limits, cancel, queries)?;
        let are_distinct =
            sorted::sort(&mut local, statements, &self.layouts, limits.bytes, &self.dir)?;
        self.own("BEGIN")?;
        queries.check_inserts(&self.conn, &local.rows, are_distinct)?;
        let view = |seen| View::new(seen, self.dir, Arc::new(Shadow(self.overlay)));
        Ok(Local { view: self.seen.map(view), queried: queries.count(), ..local })
    }

    /// Makes a schema change, and then runs a client's transaction.
    pub fn run_after(
        mut self,
        change: &Change,
        request: &Request,
        limits: &Limits,
    ) -> Result<Local> {
        self.change_schema(change, Some(request))?;
        self.run_once(request, limits, &request.cancel().cloned().unwrap_or_default())
    }

    pub(crate) fn schema(&self) -> &Arc<Schema> {
        &self.tables
    }

    pub(crate) fn layouts(&self) -> &[Arc<Layout>] {
        &self.layouts
    }

    fn layout(&self, table: TableId) -> Option<&Arc<Layout>> {
        self.layouts.binary_search_by_key(&table, |it| it.id).ok().map(|at| &self.layouts[at])
    }

    /// It lasts until the workspace moves to another commit.
    fn enforce_unique(&self) -> Result<()> {
        let enforced = meshrow_schema::enforce_unique(&self.conn, self.tables.catalog());
        enforced.map_err(|error| Error::from(error).blame_storage())
    }

    /// Keeps all that `run` does, or after an error nothing.
    pub(crate) fn attempt(
        &mut self,
        limits: &Limits,
        cancel: &Arc<AtomicBool>,
        run: impl FnOnce(&mut Runner) -> Result<Vec<StatementResult>>,
    ) -> Result<Local> {
        self.begin_for_clients()?;
        self.capture.start(*limits, self.dir.clone(), None);
        let runner = Runner::new(
            &mut self.sandbox,
            (&self.conn, &self.tables),
            &self.capture,
            limits,
            Some(cancel),
            self.progress.take(),
            None,
        );
        let results = runner.and_then(|mut runner| {
            runner.recalls = self.schema.is_some();
            run(&mut runner)
        });
        let captured = self.capture.finish();
        if !self.conn.is_autocommit() {
            self.own(if results.is_ok() { "COMMIT" } else { "ROLLBACK" })?;
        }
        Ok(Local { results: results?, ..captured? })
    }

    fn begin_for_clients(&mut self) -> Result<()> {
        self.sandbox.triggers.settle(&self.conn)?;
        self.own("BEGIN")
    }

    /// Starts again from the latest commit. Says `false` if the schema is no longer the same.
    fn renew(&mut self) -> Result<bool> {
        Ok(Some(self.overlay.lock().renew()?) == self.schema)
    }

    /// If it is told all that `follows`, it builds no large index that is of no use to that.
    fn change_schema(&mut self, change: &Change, follows: Option<&Request>) -> Result<()> {
        self.schema = None;
        self.sandbox.triggers.detach_from(&self.conn, change.altered_tables())?;
        self.own("BEGIN")?;
        let catalog = match follows {
            Some(request) => unbuilt::apply_for(&self.conn, change, request.sql())?,
            None => meshrow_schema::apply(&self.conn, change)?,
        };
        self.own("COMMIT")?;
        self.adopt(Schema::new(catalog))
    }

    fn adopt(&mut self, schema: Arc<Schema>) -> Result<()> {
        self.layouts = schema.layouts()?.to_vec();
        self.sandbox.adopt(&self.layouts);
        self.capture.adopt(&self.layouts);
        self.tables = schema;
        Ok(())
    }

    fn own(&self, sql: &str) -> Result<(), Error> {
        Ok(self.conn.prepare_cached(sql)?.execute([]).map(drop)?)
    }
}
