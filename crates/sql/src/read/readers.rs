//! A pool of connections for queries.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use meshrow_core::rows::ValueRef;
use meshrow_model::{ApiError, Code, Digest, Statement};
use parking_lot::Mutex;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::{Connection, OpenFlags};

use crate::budget::{Idle, Quota};
use crate::durable::drain::{Drain, Lease, ReadKind};
use crate::error::conflict;
use crate::file::vfs;
use crate::rows::digest::digest;
use crate::rows::prepared::Prepared;
use crate::sql::policy;
use crate::sql::sandbox::{Interrupt, Sandbox, Visit};
use crate::sql::script::Witness;
use crate::{Caller, Error, Line, Result, RowSink, Schema, Seen, Spool, Step, budget};

/// Connections kept open between queries. Each has 2 MB of page cache.
const IDLE_READERS: usize = 32;

struct Reader {
    // These hold statements, so they come before the connection and are dropped first.
    sandbox: Sandbox,
    /// Gives SQLite's number for the schema.
    probe: Prepared,
    conn: Connection,
    /// The schema that the connection and the sandbox know, and its number.
    schema: Arc<Schema>,
    number: Option<i64>,
}

impl Reader {
    /// Does `read` on one commit, and by that commit's schema. SQLite would look for a newer schema
    /// only if the statement, as it compiles under the old one, reads a table.
    fn read<T>(
        &mut self,
        pool: &Pool,
        read: impl FnOnce(&mut Sandbox, &Connection, &Arc<Schema>) -> Result<T>,
    ) -> Result<T> {
        // It is the schema with that number only if the number is still the same afterwards.
        let mut loaded = None;
        loop {
            // The connection stays at this commit until the probe is dropped.
            let mut probe = self.probe.run([])?;
            probe.step()?;
            let ValueRef::Integer(number) = probe.get(0) else {
                return Err(Error::Storage("the schema has no number".into()));
            };
            if let Some((_, schema)) = loaded.take().filter(|(loaded, _)| *loaded == number) {
                *pool.schema.lock() = Some((number, Arc::clone(&schema)));
                (self.schema, self.number) = (schema, Some(number));
            }
            if self.number == Some(number) {
                return read(&mut self.sandbox, &self.conn, &self.schema);
            }
            // SQLite reads the schema again only while no statement runs.
            drop(probe);
            self.sandbox.forget();
            self.conn.execute_batch("SELECT 1 FROM sqlite_schema LIMIT 0")?;
            let latest = pool.schema.lock().clone().filter(|(loaded, _)| *loaded == number);
            loaded = match latest {
                None => Some((number, Schema::load(&self.conn)?)),
                latest => latest,
            };
        }
    }
}

/// A client's statement, the schema that it was translated for if any, and who sent it.
pub type Query<'a> = (&'a Statement, Option<&'a Schema>, &'a Caller);

fn run(
    visit: &mut Visit,
    schema: &Schema,
    (statement, made_for, caller): Query,
    sink: &mut dyn RowSink,
) -> Result<()> {
    let statement = schema.fit(statement, made_for, caller).map_err(Error::Client)?;
    visit.run(&statement, |_| {}, sink).map(drop)
}

struct Pool {
    path: PathBuf,
    dir: Arc<Path>,
    connect: fn(&Path) -> Result<Connection>,
    drain: Arc<Drain>,
    withdrawn: Arc<AtomicBool>,
    /// The file's, when the pool was made. Another one withdraws it.
    setbacks: u64,
    idle: Arc<Idle<Box<Reader>>>,
    /// The last schema that a reader took up, with SQLite's number for it.
    schema: Mutex<Option<(i64, Arc<Schema>)>>,
}

/// Runs queries on the calling thread. They never wait for a write, but a long one may wait for
/// a checkpoint.
#[derive(Clone)]
pub struct Readers(Arc<Pool>);

impl std::fmt::Debug for Readers {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Readers").field(&self.0.path).finish()
    }
}

impl Readers {
    /// The indexes that no query uses yet.
    pub fn unbuilt_indexes(&self) -> Result<Vec<String>> {
        self.with(crate::rows::unbuilt::names)
    }

    /// Connections open as they are needed, so the file need not exist yet.
    pub fn open(path: &Path) -> Self {
        Self::with_pool(path, connect, Arc::default())
    }

    /// Readers that need no room on the disk, of a file that nothing writes to. Withdraw them
    /// before anything does.
    pub fn as_found(path: &Path) -> Result<Self> {
        crate::repair(path)?;
        Ok(Self::with_pool(path, vfs::connect_unshared, Arc::default()))
    }

    /// Readers with fresh connections, which are withdrawn together with these.
    pub fn renewed(&self) -> Self {
        Self::with_pool(&self.0.path, self.0.connect, self.0.withdrawn.clone())
    }

    fn with_pool(
        path: &Path,
        connect: fn(&Path) -> Result<Connection>,
        withdrawn: Arc<AtomicBool>,
    ) -> Self {
        let (dir, idle) = (path.parent().unwrap_or(Path::new(".")).into(), Idle::new(IDLE_READERS));
        let drain = Drain::of(path);
        Self(Arc::new(Pool {
            path: path.to_owned(),
            dir,
            connect,
            setbacks: drain.setbacks(),
            drain,
            withdrawn,
            idle,
            schema: Mutex::default(),
        }))
    }

    /// Fails every read that has not ended yet. Call it before another file takes this one's name,
    /// since a connection may be opened at any time.
    pub fn withdraw(&self) {
        self.0.withdrawn.store(true, Ordering::SeqCst);
        self.0.idle.clear();
    }

    pub fn is_withdrawn(&self) -> bool {
        self.0.withdrawn.load(Ordering::SeqCst) || self.0.drain.setbacks() != self.0.setbacks
    }

    /// Call it after the read that gave `result`.
    fn vouch<T>(&self, result: Result<T>) -> Result<T> {
        let reason = "this node is not ready: it is opening its data directory again";
        if self.is_withdrawn() { Err(Error::client(Code::NotReady, reason)) } else { result }
    }

    /// Runs a client's read-only statement, until it ends, `deadline` passes or `cancel` is set.
    /// It never gives way to a checkpoint, so use it for statements that end soon.
    pub fn query(
        &self,
        statement: &Statement,
        deadline: Instant,
        cancel: Option<Arc<AtomicBool>>,
        sink: &mut dyn RowSink,
    ) -> Result<(), ApiError> {
        let _lease = self.lease(ReadKind::Firm);
        let query = (statement, None, Caller::unlimited());
        self.query_until(query, deadline, interrupt(cancel, || None), sink)
    }

    /// Like [`query`](Self::query), for a statement that may take long. After [`Code::StartOver`] it
    /// has given way to a checkpoint, and should run again. `stops` is how often it has done so.
    pub fn query_again(
        &self,
        stops: u32,
        query: Query,
        deadline: Instant,
        cancel: Option<Arc<AtomicBool>>,
        sink: &mut dyn RowSink,
    ) -> Result<(), ApiError> {
        let lease = self.lease(ReadKind::Repeatable);
        self.query_until(query, deadline, interrupt(cancel, move || lease.must_stop(stops)), sink)
    }

    fn query_until(
        &self,
        query: Query,
        deadline: Instant,
        interrupt: Interrupt,
        sink: &mut dyn RowSink,
    ) -> Result<(), ApiError> {
        self.borrow(|sandbox, conn, schema| {
            run(&mut sandbox.enter(conn, deadline, Some(interrupt))?, schema, query, sink)
        })
        .map_err(ApiError::from)
    }

    /// The schema of the latest commit.
    pub fn schema(&self) -> Result<Arc<Schema>> {
        self.borrow(|_, _, schema| Ok(schema.clone()))
    }

    /// Waits until a long read may begin. Reads on a connection from [`connect`](Self::connect) need one.
    pub fn lease(&self, kind: ReadKind) -> Lease {
        self.0.drain.lease(kind)
    }

    /// Whether long reads are waiting for a checkpoint.
    pub fn is_draining(&self) -> bool {
        self.0.drain.is_closed()
    }

    /// Like [`query_again`](Self::query_again), on a thread that others need. It gives up with
    /// [`Code::Timeout`] once its quota is spent, or at a value so large that one function call could
    /// hold the thread. If it finishes, it says whether it [kept within](Quota::was_kept) the quota.
    pub fn query_briefly(
        &self,
        query: Query,
        quota: impl FnOnce() -> Quota,
        sink: &mut dyn RowSink,
    ) -> Result<Option<bool>, ApiError> {
        /// The work runs out long before this time does.
        const AMPLE: Duration = Duration::from_secs(60);
        self.borrow(|sandbox, conn, schema| {
            let quota = quota();
            let mut visit = sandbox.enter(conn, quota.began() + AMPLE, None)?;
            visit.limit_work(quota);
            run(&mut visit, schema, query, sink)?;
            Ok(visit.has_kept_quota())
        })
        .map_err(ApiError::from)
    }

    /// Lends a connection, outside the sandbox, on which all reads see one moment.
    pub fn with<T>(&self, read: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        let mut reader = self.take(|| Ok(()))?;
        let result = reader.conn.transaction().map_err(Error::from).and_then(|txn| read(&txn));
        self.give_back(reader);
        self.vouch(result)
    }

    /// Opens a read that goes on seeing this moment. It keeps the write-ahead log from starting
    /// over, so drop it soon.
    pub fn moment(&self) -> Result<Moment> {
        let lease = Arc::new(self.lease(ReadKind::Firm));
        let reader = self.take(budget::check_files)?;
        let began = reader.conn.execute_batch("BEGIN; SELECT 1 FROM sqlite_schema LIMIT 0");
        self.vouch(began.map_err(Error::from))?;
        Ok(Moment { reader: Some(reader), readers: self.clone(), lease })
    }

    pub fn digest(&self) -> Result<Digest> {
        let _lease = self.lease(ReadKind::Firm);
        self.with(digest)
    }

    /// A read-only connection for the caller to keep, and for statements that the sandbox has
    /// compiled. It guards only against pragmas, which a statement can reach as it runs.
    pub fn connect(&self) -> Result<Connection> {
        budget::check_files().map_err(Error::Client)?;
        let mut conn = (self.0.connect)(&self.0.path)?;
        policy::require_known_names(&conn)?;
        crate::sql::members::install(&conn)?;
        budget::bound_functions(&mut conn)?;
        conn.authorizer(Some(|context: AuthContext<'_>| match context.action {
            AuthAction::Pragma { .. } if policy::refusal(&context).is_some() => Authorization::Deny,
            _ => Authorization::Allow,
        }))?;
        Ok(conn)
    }

    /// The database's directory.
    pub fn dir(&self) -> &Path {
        &self.0.dir
    }

    /// An empty spool for a reply, which overflows beside the database.
    pub fn spool(&self) -> Spool {
        Spool::for_reply(self.0.dir.clone())
    }

    pub(crate) fn borrow<T>(
        &self,
        read: impl FnOnce(&mut Sandbox, &Connection, &Arc<Schema>) -> Result<T>,
    ) -> Result<T> {
        let mut reader = self.take(budget::check_files)?;
        let result = reader.read(&self.0, read);
        self.give_back(reader);
        self.vouch(result)
    }

    fn take(&self, may_open: fn() -> Result<(), ApiError>) -> Result<Box<Reader>> {
        self.vouch(Ok(()))?;
        if let Some(reader) = self.0.idle.take() {
            return Ok(reader);
        }
        may_open().map_err(Error::Client)?;
        let mut conn = (self.0.connect)(&self.0.path)?;
        let sandbox = Sandbox::install(&mut conn, false)?;
        let probe = Prepared::new(&conn, "PRAGMA schema_version")?;
        Ok(Box::new(Reader { sandbox, probe, conn, schema: Arc::default(), number: None }))
    }

    fn give_back(&self, reader: Box<Reader>) {
        if reader.conn.is_autocommit() {
            self.0.idle.keep(reader);
        }
    }
}

/// Stops a statement once `cancel` is set, or `check` gives a reason.
fn interrupt(
    cancel: Option<Arc<AtomicBool>>,
    mut check: impl FnMut() -> Option<ApiError> + Send + 'static,
) -> Interrupt {
    Box::new(move || match &cancel {
        Some(cancel) if cancel.load(Ordering::Relaxed) => {
            Some(ApiError::new(Code::Timeout, "the query was cancelled"))
        }
        _ => check(),
    })
}

/// The database as it was at one moment.
pub struct Moment {
    /// Present until the drop.
    reader: Option<Box<Reader>>,
    readers: Readers,
    lease: Arc<Lease>,
}

impl Moment {
    /// Like [`Readers::query`], and gives a hash of the result.
    pub fn query(
        &mut self,
        line: &Line,
        deadline: Instant,
        cancel: &Arc<AtomicBool>,
        sink: Option<&mut dyn RowSink>,
    ) -> Result<Seen, ApiError> {
        let reader = self.reader.as_mut().expect("a moment has its reader");
        let lease = self.lease.clone();
        let overdue = "could not serialize access: the transaction's snapshot held back too many newer writes";
        let check = move || lease.is_overdue().then(|| ApiError::new(Code::Conflict, overdue));
        let (interrupt, mut witness) = (interrupt(Some(cancel.clone()), check), Witness::new(sink));
        self.readers.vouch(reader.read(&self.readers.0, |sandbox, conn, schema| {
            let (mut visit, made_for) =
                (sandbox.enter(conn, deadline, Some(interrupt))?, line.made_for.as_deref());
            line.pin.during(|| {
                run(&mut visit, schema, (&line.statement, made_for, &line.caller), &mut witness)
            })
        }))?;
        Ok(witness.finish(0))
    }

    /// Fails with [`Code::Conflict`] unless these reads give at this moment what they gave before.
    pub fn confirm(
        &mut self,
        reads: &[Step],
        deadline: Instant,
        cancel: &Arc<AtomicBool>,
    ) -> Result<(), ApiError> {
        for (index, step) in reads.iter().enumerate() {
            let Step::Line(line, seen) = step else { continue };
            let error = match self.query(line, deadline, cancel, None) {
                Ok(again) if again == *seen => continue,
                Ok(_) => conflict(),
                Err(error) => seen.on_rerun(error, Default::default()),
            };
            return Err(ApiError { statement: Some(index), ..error });
        }
        Ok(())
    }
}

impl Drop for Moment {
    fn drop(&mut self) {
        if let Some(reader) = self.reader.take() {
            // The pool takes it only if this worked.
            let _ = reader.conn.execute_batch("ROLLBACK");
            self.readers.give_back(reader);
        }
    }
}

fn connect(path: &Path) -> Result<Connection> {
    vfs::connect(path, OpenFlags::SQLITE_OPEN_READ_ONLY)
}
