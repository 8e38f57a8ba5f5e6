//! Merges a large transaction into a fork of the file, on another thread, while commits go on.
//!
//! The fork then repeats those commits, and its changed pages become one commit of the file. Only
//! that last step needs the writer.

use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meshrow_core::ids::HlcTimestamp;
use parking_lot::Mutex;

use super::{Database, Step};
use crate::budget::STACK_BYTES;
use crate::{Commit, Error, PageSnapshot, Result, durable};

/// The thread follows the file until one round takes less than this, or for this many rounds.
const CAUGHT_UP: Duration = Duration::from_millis(5);
const MOST_ROUNDS: usize = 8;

/// The steps of the file's commits that the fork has yet to repeat.
type Missed = Arc<Mutex<Vec<Step>>>;

pub(super) struct Preparation {
    missed: Missed,
    still: Arc<PageSnapshot>,
    /// The number of the commit that the fork began at.
    began: u32,
    schema: u32,
    rows: Bytes,
    thread: Option<JoinHandle<Result<(Database, u64)>>>,
}

/// A fork that holds the file's last commit and the large transaction.
pub struct PreparedRows {
    fork: Database,
    preparation: Preparation,
    pub row_count: u64,
}

impl Preparation {
    pub fn on_commit(&self, steps: Vec<Step>) {
        self.missed.lock().extend(steps);
    }
}

impl Drop for Preparation {
    fn drop(&mut self) {
        if let Some(thread) = self.thread.take() {
            // It stops at its next read.
            self.still.spoil();
            let _ = thread.join();
        }
    }
}

/// Calls its function when it is dropped, so after a panic too.
struct Finally<F: FnOnce()>(Option<F>);

impl<F: FnOnce()> Drop for Finally<F> {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(|call| call());
    }
}

impl Database {
    /// Begins to merge a peer's transaction, between batches. `when_over` is called exactly once,
    /// however that goes. Until then nothing should be pruned, which would waste the work.
    pub fn prepare_rows(
        &mut self,
        (stamp, rows): (HlcTimestamp, Bytes),
        scratch: &Path,
        when_over: impl FnOnce() + Send + 'static,
    ) -> Result<()> {
        let when_over = Finally(Some(when_over));
        let (exposure, missed) = (self.still(scratch)?, Missed::default());
        let (still, schema) = (exposure.still().clone(), self.schema_cookie()?);
        let job = (missed.clone(), rows.clone(), scratch.to_owned());
        let recent_limit = self.replica.versions.recent_limit;
        let work = move || {
            let (_when_over, (missed, rows, scratch)) = (when_over, job);
            let mut fork = Self::fork(exposure.finish()?, &scratch)?;
            fork.set_recent_versions_limit(recent_limit);
            fork.begin()?;
            let row_count = fork.apply_rows(stamp, &rows)?;
            fork.commit()?;
            let lost_inserts = fork.lost_inserts;
            for _ in 0..MOST_ROUNDS {
                let started = Instant::now();
                fork.repeat(&missed)?;
                if started.elapsed() < CAUGHT_UP {
                    break;
                }
            }
            fork.lost_inserts = lost_inserts;
            Ok((fork, row_count))
        };
        let thread = thread::Builder::new().name("prepare".into()).stack_size(STACK_BYTES);
        let (began, thread) = (self.live()?.last_commit(), Some(thread.spawn(work)?));
        self.preparation = Some(Preparation { missed, still, began, schema, rows, thread });
        Ok(())
    }

    fn repeat(&mut self, missed: &Missed) -> Result<()> {
        let steps = std::mem::take(&mut *missed.lock());
        self.begin()?;
        steps.iter().try_for_each(|step| self.do_again(step))?;
        self.commit()
    }

    fn schema_cookie(&self) -> Result<u32> {
        Ok(self.conn.pragma_query_value(None, "schema_version", |row| row.get(0))?)
    }

    pub fn is_preparing(&self) -> bool {
        self.preparation.is_some()
    }

    /// Ends what [`prepare_rows`](Self::prepare_rows) began, between batches. Without a result the
    /// transaction must be applied like any other. With one, commit nothing else before it.
    pub fn take_prepared(&mut self) -> Option<PreparedRows> {
        let preparation = self.preparation.take()?;
        let failed = |error: &Error| tracing::debug!("a prepared transaction is lost: {error}");
        self.catch_up(preparation).inspect_err(failed).ok()
    }

    fn catch_up(&mut self, mut preparation: Preparation) -> Result<PreparedRows> {
        let outcome = preparation.thread.take().and_then(|thread| thread.join().ok());
        let (mut fork, row_count) = outcome.ok_or(Error::Storage("it met a bug".into()))??;
        let lost_inserts = fork.lost_inserts;
        fork.repeat(&preparation.missed)?;
        fork.lost_inserts = lost_inserts;
        // Building or suspending an index changes the schema, and so do rows that it cannot hold.
        let is_same = [self.schema_cookie()?, fork.schema_cookie()?] == [preparation.schema; 2]
            && self.pruned() == fork.pruned();
        if !is_same {
            return Err(Error::Storage("the schema or the prune point has changed".into()));
        }
        Ok(PreparedRows { fork, preparation, row_count })
    }

    /// Commits the prepared transaction, together with what `also` adds to its batch.
    pub fn commit_prepared(
        &mut self,
        prepared: PreparedRows,
        also: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let PreparedRows { mut fork, preparation, .. } = prepared;
        fork.begin()?;
        also(&mut fork)?;
        fork.commit()?;
        let pages = fork.fork.clone().ok_or_else(|| Error::Storage("it is no fork".into()))?;
        let patch = || durable::patch(&self.conn, &self.path, &*pages, preparation.began);
        let commit = || Commit { effects: vec![preparation.rows.clone()], ..Commit::default() };
        let frames = self.feed.around(patch, commit)?;
        self.checkpointer.iter_mut().for_each(|it| it.on_patch(frames));
        self.replica.versions.swap(&mut fork.replica.versions);
        self.lost_inserts += fork.lost_inserts;
        // Freeing its memory and its files takes a while. Without a thread that happens here.
        let _ = thread::Builder::new().name("prepare".into()).spawn(move || drop(fork));
        Ok(())
    }
}
