//! A pool of connections for queries.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use meshrow_api::{ApiError, Code, Digest, Statement};
use parking_lot::Mutex;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::{Connection, OpenFlags};

use crate::drain::{Drain, Lease, ReadKind};
use crate::sandbox::{Interrupt, Sandbox};
use crate::script::{Witness, conflict};
use crate::turn::Turn;
use crate::{Error, Line, Result, RowSink, Seen, Spool, Step, budget, digest, policy, vfs};

/// Connections kept open between queries. Each has 2 MB of page cache.
const IDLE_READERS: usize = 32;

struct Reader {
    sandbox: Sandbox,
    conn: Connection,
}

struct Pool {
    path: PathBuf,
    dir: Arc<Path>,
    connect: fn(&Path) -> Result<Connection>,
    drain: Arc<Drain>,
    withdrawn: Arc<AtomicBool>,
    idle: Mutex<Vec<Reader>>,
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
        let (dir, idle) = (path.parent().unwrap_or(Path::new(".")).into(), Mutex::default());
        Self(Arc::new(Pool {
            path: path.to_owned(),
            dir,
            connect,
            drain: Drain::of(path),
            withdrawn,
            idle,
        }))
    }

    /// Fails every read that has not ended yet. Call it before another file takes this one's name,
    /// since a connection may be opened at any time.
    pub fn withdraw(&self) {
        self.0.withdrawn.store(true, Ordering::SeqCst);
        self.0.idle.lock().clear();
    }

    pub fn is_withdrawn(&self) -> bool {
        self.0.withdrawn.load(Ordering::SeqCst)
    }

    /// Call it after the read that gave `result`.
    fn vouch<T>(&self, result: Result<T>) -> Result<T> {
        let reason = "this node is not ready: it is opening its data directory again";
        if self.is_withdrawn() { Err(Error::client(Code::NotReady, reason)) } else { result }
    }

    /// Runs a client's read-only statement, until it ends, `deadline` passes or `cancel` is set.
    /// After [`Code::StartOver`] it has given way to a checkpoint, and should run again.
    pub fn query(
        &self,
        statement: &Statement,
        deadline: Instant,
        cancel: Option<Arc<AtomicBool>>,
        sink: &mut dyn RowSink,
    ) -> Result<(), ApiError> {
        self.query_again(0, statement, deadline, cancel, sink)
    }

    /// Like [`query`](Self::query), for a statement that has given way `stops` times.
    pub fn query_again(
        &self,
        stops: u32,
        statement: &Statement,
        deadline: Instant,
        cancel: Option<Arc<AtomicBool>>,
        sink: &mut dyn RowSink,
    ) -> Result<(), ApiError> {
        let lease = self.lease(ReadKind::Repeatable);
        let interrupt = interrupt(cancel, move || lease.must_stop(stops));
        self.borrow(|Reader { sandbox, conn }| {
            sandbox.enter(conn, deadline, Some(interrupt))?.run(statement, |_| {}, sink).map(drop)
        })
        .map_err(ApiError::from)
    }

    /// Waits until a long read may begin. Reads on a connection from [`connect`](Self::connect) need one.
    pub fn lease(&self, kind: ReadKind) -> Lease {
        self.0.drain.lease(kind)
    }

    /// Whether long reads are waiting for a checkpoint.
    pub fn is_draining(&self) -> bool {
        self.0.drain.is_closed()
    }

    /// Like [`query`](Self::query), on a thread that others need. It also gives up with
    /// [`Code::Timeout`] at a value so large that one function call could hold the thread.
    pub fn query_briefly(
        &self,
        statement: &Statement,
        deadline: Instant,
        sink: &mut dyn RowSink,
    ) -> Result<(), ApiError> {
        self.borrow(|Reader { sandbox, conn }| {
            let mut visit = sandbox.enter(conn, deadline, None)?;
            // The deadline comes long before the turn's end.
            visit.take_turn(Turn::new(Duration::from_secs(60), Box::new(|| 0)));
            visit.run(statement, |_| {}, sink).map(drop)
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
        crate::members::install(&conn)?;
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

    fn borrow<T>(&self, read: impl FnOnce(&mut Reader) -> Result<T>) -> Result<T> {
        let mut reader = self.take(budget::check_files)?;
        let result = read(&mut reader);
        self.give_back(reader);
        self.vouch(result)
    }

    fn take(&self, may_open: fn() -> Result<(), ApiError>) -> Result<Reader> {
        self.vouch(Ok(()))?;
        if let Some(reader) = self.0.idle.lock().pop() {
            return Ok(reader);
        }
        may_open().map_err(Error::Client)?;
        let mut conn = (self.0.connect)(&self.0.path)?;
        Ok(Reader { sandbox: Sandbox::install(&mut conn, false)?, conn })
    }

    fn give_back(&self, reader: Reader) {
        let mut idle = self.0.idle.lock();
        if idle.len() < IDLE_READERS && reader.conn.is_autocommit() {
            idle.push(reader);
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
    reader: Option<Reader>,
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
        let Reader { sandbox, conn } = self.reader.as_mut().expect("a moment has its reader");
        let lease = self.lease.clone();
        let overdue = "could not serialize access: the transaction's snapshot held back too many newer writes";
        let check = move || lease.is_overdue().then(|| ApiError::new(Code::Conflict, overdue));
        let mut visit =
            sandbox.enter(conn, deadline, Some(interrupt(Some(cancel.clone()), check)))?;
        let mut witness = Witness::new(sink);
        self.readers.vouch(line.pin.during(|| visit.run(&line.statement, |_| {}, &mut witness)))?;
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
            if let Step::Line(line, seen) = step
                && self.query(line, deadline, cancel, None)? != *seen
            {
                return Err(ApiError { statement: Some(index), ..conflict() });
            }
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
