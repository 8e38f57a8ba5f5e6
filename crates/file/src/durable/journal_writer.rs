//! Journals the write-ahead log's frames, and only then lets SQLite copy them into the file.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rusqlite::Connection;

use super::copying::Copying;
use super::loans::Loans;
use super::parking::Parking;
use super::recorder::Recorder;
use super::still::Stills;
use super::wal::{Generation, Wal, beside};
use crate::file::mapped::Mapped;
use crate::integrity::checksums::Shown;
use crate::{Error, Result, file};

const PAUSE: Duration = Duration::from_micros(50);

pub(super) struct JournalWriter {
    /// The first holds a read open at a point that is journalled. No checkpoint can pass an open
    /// read.
    pins: [Connection; 2],
    /// The commit at which the second does, and the log that it was in.
    planned: Option<(Shown, Generation)>,
    /// Runs checkpoints, which a connection cannot do while it reads.
    conn: Connection,
    pub recorder: Arc<Mutex<Recorder>>,
    main: Mapped,
    wal: Mapped,
    /// The number of a commit that the journal has.
    pub journalled: Arc<AtomicU32>,
    pub loans: Loans,
    /// After a failure no read may be open to stop a checkpoint, so nothing more is tried.
    failure: Option<Error>,
}

impl JournalWriter {
    pub fn start(path: &Path, stills: Stills, unsynced: &[u32]) -> Result<Self> {
        let pins = [file::connect_unsynced(path)?, file::connect_unsynced(path)?];
        pin(&pins[0])?;
        let (conn, main) = (file::connect_unsynced(path)?, Mapped::open(path)?);
        let journalled = Arc::new(main.checksums().last_shown().into());
        let recorder = Arc::new(Mutex::new(Recorder::start(&conn, path, stills, unsynced)?));
        let wal = Mapped::open(&beside(path, "-wal"))?;
        let loans = Loans::default();
        Ok(Self {
            pins,
            planned: None,
            conn,
            recorder,
            main,
            wal,
            journalled,
            loans,
            failure: None,
        })
    }

    /// Makes the next [`pass`](Self::pass) stop at the commit that is now the last. No other may come meanwhile.
    pub fn plan_pass(&mut self) -> Result<()> {
        self.guarded(|Self { pins, planned, main, wal, .. }| {
            *planned = Wal::open(wal)?.map(|wal| (main.checksums().shown(), wal.generation()));
            unpin(&pins[1]).and_then(|()| pin(&pins[1]))
        })
    }

    /// Copies what it can beside a running writer, and says how many frames are now in the file.
    pub fn pass(&mut self) -> Result<u32> {
        self.guarded(|journal_writer| {
            let (commit, frames) = journal_writer.last_commit()?;
            if journal_writer.pins[1].is_autocommit() || journal_writer.loans.are_out() {
                // `finish` has overtaken the plan, or that commit has.
                return Ok(checkpoint(&journal_writer.conn, "NOOP")?.copied);
            }
            let generation = Wal::open(&journal_writer.wal)?.map(|it| it.generation());
            let planned = journal_writer.planned.filter(|it| Some(it.1) == generation);
            let planned = planned.map(|it| it.0).filter(|it| it.frames > 0);
            match planned {
                Some(Shown { commit, frames, .. }) => journal_writer.record_to(commit, frames)?,
                None => journal_writer.record_to(commit, frames)?,
            }
            journal_writer.pins.swap(0, 1);
            unpin(&journal_writer.pins[1])?;
            let Self { main, wal, conn, .. } = journal_writer;
            if let Some((Shown { frames, .. }, page_size)) =
                planned.zip(main.checksums().page_size())
                && (Copying { main, wal, page_size }).copy_record(conn, frames)?
            {
                return Ok(frames);
            }
            Ok(checkpoint(conn, "PASSIVE")?.copied)
        })
    }

    /// Copies the rest while the writer waits. The log will now start over, unless a reader was in
    /// the way.
    pub fn finish(&mut self, patience: Option<Duration>) -> Result<Outcome> {
        self.guarded(|journal_writer| {
            journal_writer.record()?;
            journal_writer.pins.iter().try_for_each(unpin)?;
            let outcome = journal_writer.copy_rest(patience);
            // With all of the log copied, this read does not keep it from starting over.
            pin(&journal_writer.pins[0])?;
            outcome
        })
    }

    fn copy_rest(&mut self, patience: Option<Duration>) -> Result<Outcome> {
        let Self { main, wal, conn, .. } = self;
        let began = Instant::now();
        if !(Parking { main, wal, conn }).is_parked()? {
            match patience {
                Some(time) => conn.busy_timeout(time)?,
                None => conn.busy_handler(Some(wait_for_readers))?,
            }
            main.guard().take_copied_all();
            let outcome = checkpoint(conn, "RESTART");
            conn.busy_timeout(file::BUSY_WAIT)?;
            if outcome.is_err() || !main.guard().take_copied_all() {
                return outcome;
            }
        }
        let waits =
            |tries| wait_for_readers(tries) || patience.is_some_and(|it| began.elapsed() < it);
        let (copied, mut tries) = (main.checksums().committed_frames(), 0);
        loop {
            let held = !Parking { main, wal, conn }.park()?;
            if !held || !waits(tries) {
                return Ok(Outcome { held, frames: Some(copied), copied });
            }
            tries += 1;
        }
    }

    /// Cuts off the pages that no read can reach, once so many frames are `copied`. SQLite does that only
    /// when all are, which reads that overlap never allow. Call it on the writer's thread.
    pub fn cut_unreachable(&self, copied: u32) -> Result<()> {
        let (checksums, found) = (self.main.checksums(), self.main.file().metadata()?.len());
        let (Some(wal), Some(size), 1..) = (Wal::open(&self.wal)?, checksums.page_size(), copied)
        else {
            return Ok(());
        };
        // No read is older than the commit that the last copied frame ends.
        let (mut frames, mut len) =
            (copied - 1..checksums.committed_frames(), checksums.committed_bytes());
        while len < found
            && let Some(number) = frames.next()
        {
            let frame = wal.frame(number)?;
            len = len.max(frame.map_or(found, |it| u64::from(it.commits) * size as u64));
        }
        if len < found {
            let _writing = checksums.writing.lock();
            checksums.on_cut(found, len);
            self.main.shrink(len as usize, || self.main.file().set_len(len))?;
        }
        Ok(())
    }

    /// Leaves the file as any SQLite would, with no journals.
    pub fn close(&mut self) -> Result<()> {
        self.recorder.lock().close(|verified| {
            self.pins.iter().try_for_each(unpin)?;
            self.main.guard().on_close();
            verified.copy(&self.conn)
        })
    }

    /// Journals all that has been committed.
    pub fn record(&self) -> Result<()> {
        self.last_commit().and_then(|(commit, frames)| self.record_to(commit, frames))
    }

    /// Its number, and how many frames the log has after it or after a later one.
    fn last_commit(&self) -> Result<(u32, u32)> {
        Ok((self.main.checksums().last_shown(), committed_frames(&self.conn)?))
    }

    fn record_to(&self, commit: u32, frames: u32) -> Result<()> {
        self.recorder.lock().record_between_checkpoints(frames)?;
        self.journalled.store(commit, Ordering::Release);
        Ok(())
    }

    fn guarded<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.failure.clone().map_or(Ok(()), Err)?;
        // SQLite says only that the file is malformed.
        let outcome = work(self).map_err(|error| match error {
            Error::Damaged(_) if self.main.checksums().met_damage() => damaged(),
            error => error,
        });
        outcome.inspect_err(|error| self.failure = Some(error.clone()))
    }
}

pub(super) fn damaged() -> Error {
    Error::Damaged("a page does not match its checksum".into())
}

pub(super) fn pin(conn: &Connection) -> Result<()> {
    Ok(conn.execute_batch("BEGIN; PRAGMA schema_version")?)
}

fn unpin(conn: &Connection) -> Result<()> {
    if conn.is_autocommit() { Ok(()) } else { Ok(conn.execute_batch("COMMIT")?) }
}

/// Gives queries that still read from the log about 2 ms to end.
fn wait_for_readers(tries: i32) -> bool {
    std::thread::sleep(PAUSE);
    tries < 20
}

pub(super) struct Outcome {
    /// A reader was in the way.
    pub held: bool,
    /// Unknown if the log's index was busy.
    frames: Option<u32>,
    pub copied: u32,
}

pub(super) fn checkpoint(conn: &Connection, mode: &str) -> Result<Outcome> {
    let mut pragma = conn.prepare_cached(&format!("PRAGMA main.wal_checkpoint({mode})"))?;
    let (held, frames, copied): (bool, i64, i64) = pragma.query_row([], |row| row.try_into())?;
    Ok(Outcome { held, frames: frames.try_into().ok(), copied: copied.max(0) as u32 })
}

/// SQLite does not try again when it catches the writer halfway through updating the log's index.
pub(super) fn committed_frames(conn: &Connection) -> Result<u32> {
    let started = Instant::now();
    loop {
        match checkpoint(conn, "NOOP")?.frames {
            Some(frames) => return Ok(frames),
            None if started.elapsed() < file::BUSY_WAIT => std::thread::sleep(PAUSE),
            None => return Err(Error::Storage("the write-ahead log's index is locked".into())),
        }
    }
}
