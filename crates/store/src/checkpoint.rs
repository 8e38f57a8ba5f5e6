//! Copies the write-ahead log into the file on a thread of its own.
//!
//! The log starts over only when a write begins with all of it copied, and a thread that runs
//! beside a busy writer never gets that far. So the thread makes passes that each leave less, and
//! the writer copies the last few pages itself.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rusqlite::{Connection, ffi};

use crate::{Error, Result};

/// Pages in the log at which copying starts.
const START_PAGES: i32 = 4000;
/// Pages that the writer is willing to copy.
const TAIL_PAGES: i32 = 200;
/// After this many passes the thread is not gaining, so the writer takes what is left.
const MAX_PASSES: u32 = 4;
/// How long the writer waits for queries that still read from the log.
const READER_WAIT: Duration = Duration::from_millis(2);
pub(crate) const BUSY_WAIT: Duration = Duration::from_secs(5);
const REPORT_AFTER: Duration = Duration::from_secs(60);

pub(crate) fn wal_path(database: &Path) -> PathBuf {
    let mut path = database.as_os_str().to_owned();
    path.push("-wal");
    path.into()
}

pub(crate) struct Checkpointer {
    /// Pages in the log after the last commit.
    pages: Arc<AtomicI32>,
    start_at: i32,
    passes: u32,
    running: bool,
    held_since: Option<Instant>,
    reported: bool,
    requests: Option<Sender<()>>,
    copied: Receiver<Result<i32>>,
    thread: Option<JoinHandle<()>>,
}

impl Checkpointer {
    pub fn start(writer: &mut Connection, path: &Path) -> Result<Self> {
        let pages = Arc::new(AtomicI32::new(0));
        let shared = pages.clone();
        // This takes the place of SQLite's own checkpoints.
        writer.wal_hook(Some(move |_: &mut rusqlite::hooks::Wal, count| {
            shared.store(count, Ordering::Relaxed);
            Ok(())
        }))?;
        let conn = Connection::open(path)?;
        let ((requests, asked), (answers, copied)) = (mpsc::channel(), mpsc::channel());
        let thread = std::thread::Builder::new()
            .name("checkpoint".into())
            .spawn(move || while asked.recv().is_ok() && answers.send(pass(&conn)).is_ok() {})?;
        Ok(Self {
            pages,
            start_at: START_PAGES,
            passes: 0,
            running: false,
            held_since: None,
            reported: false,
            requests: Some(requests),
            copied,
            thread: Some(thread),
        })
    }

    /// How long some reader has kept the log from starting over.
    pub fn held_for(&self) -> Option<Duration> {
        self.held_since.map(|since| since.elapsed())
    }

    /// Called by the writer between transactions.
    pub fn tend(&mut self, writer: &Connection) -> Result<()> {
        let pages = self.pages.load(Ordering::Relaxed);
        if self.running {
            let copied = match self.copied.try_recv() {
                Err(TryRecvError::Empty) => return Ok(()),
                Err(TryRecvError::Disconnected) => {
                    Err(Error::Storage("checkpoints stopped".into()))
                }
                Ok(copied) => copied,
            }?;
            self.running = false;
            if pages - copied <= TAIL_PAGES || self.passes >= MAX_PASSES {
                return self.finish(writer, pages);
            }
        } else if pages < self.start_at {
            if pages < self.start_at - START_PAGES {
                // The reader let go, and the log started over unaided.
                (self.start_at, self.held_since, self.reported) = (START_PAGES, None, false);
            }
            return Ok(());
        }
        self.passes += 1;
        self.running = self.requests.as_ref().is_some_and(|requests| requests.send(()).is_ok());
        Ok(())
    }

    fn finish(&mut self, writer: &Connection, pages: i32) -> Result<()> {
        self.passes = 0;
        writer.busy_timeout(READER_WAIT)?;
        let (held, _) = checkpoint(writer, "RESTART")?;
        writer.busy_timeout(BUSY_WAIT)?;
        if held {
            self.start_at = pages + START_PAGES;
            let held_for = self.held_since.get_or_insert_with(Instant::now).elapsed();
            if held_for > REPORT_AFTER && !std::mem::replace(&mut self.reported, true) {
                tracing::warn!(?held_for, "a read is held open on the file, so its WAL is growing");
            }
        } else {
            self.pages.store(0, Ordering::Relaxed);
            (self.start_at, self.held_since, self.reported) = (START_PAGES, None, false);
        }
        Ok(())
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        self.requests = None;
        self.thread.take().map(JoinHandle::join);
    }
}

/// Says whether a reader was in the way, and how many of the log's pages are now in the file.
fn checkpoint(conn: &Connection, mode: &str) -> Result<(bool, i32)> {
    let sql = format!("PRAGMA main.wal_checkpoint({mode})");
    Ok(conn.query_row(&sql, [], |row| Ok((row.get(0)?, row.get(2)?)))?)
}

fn pass(conn: &Connection) -> Result<i32> {
    let (_, copied) = checkpoint(conn, "PASSIVE")?;
    // SQLite syncs the file only in the pass that reaches the log's end, which is the writer's.
    sync_file(conn)?;
    Ok(copied)
}

#[allow(unsafe_code)]
fn sync_file(conn: &Connection) -> Result<()> {
    let mut file: *mut ffi::sqlite3_file = std::ptr::null_mut();
    // SAFETY: the connection is open and has read its file, so SQLite gives a live handle with its
    // methods set. Only this thread uses the connection.
    let code = unsafe {
        let (op, out) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        ffi::sqlite3_file_control(conn.handle(), c"main".as_ptr(), op, out);
        let sync = file.as_ref().and_then(|file| file.pMethods.as_ref()?.xSync);
        sync.map_or(ffi::SQLITE_MISUSE, |sync| sync(file, ffi::SQLITE_SYNC_NORMAL))
    };
    match code {
        ffi::SQLITE_OK => Ok(()),
        code => Err(Error::Storage(format!("syncing the file: {}", ffi::code_to_str(code)))),
    }
}
