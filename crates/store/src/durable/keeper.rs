//! Journals the write-ahead log's frames, and only then lets SQLite copy them into the file.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use rusqlite::Connection;

use super::flush::{self, Flush};
use super::journal::{Folder, Journal, Mark};
use super::repair::{settle, write_again};
use super::still::Stills;
use super::wal::{Wal, beside};
use crate::drain::Drain;
use crate::mapped::{Mapped, prefetch};
use crate::{Error, Result, file};

/// The file is synced, and the journals go, when they reach half its size, within these bounds.
/// More means fewer writes of each page, and a longer repair.
const JOURNAL_BYTES: std::ops::RangeInclusive<u64> = 16 << 20..=1 << 30;

const PAUSE: Duration = Duration::from_micros(50);

pub(super) struct Keeper {
    /// The first holds a read open at a point that is journalled. No checkpoint can pass an open
    /// read.
    pins: [Connection; 2],
    /// Runs checkpoints, which a connection cannot do while it reads.
    conn: Connection,
    main: Mapped,
    wal: Mapped,
    folder: Folder,
    journal: Journal,
    /// What earlier runs left in their journals.
    inherited_bytes: u64,
    /// The pages that those name.
    unsynced: Vec<u32>,
    mark: Mark,
    /// The last journalled frame of each page in this generation of the log.
    frames: HashMap<u32, u32>,
    /// The fewest pages that a commit of this generation has shrunk the database to. A checkpoint
    /// may cut the file there, and with it the versions that patches of later pages would build on.
    shrunk_to: u32,
    flush: Option<Flush>,
    /// Of the journals that it will remove.
    flushing_bytes: u64,
    journal_began: Instant,
    stills: Stills,
    /// The journals keep to its limit too.
    drain: Arc<Drain>,
    /// After a failure the journal may end in a torn record, so nothing more is tried.
    failure: Option<Error>,
}

impl Keeper {
    pub fn start(path: &Path, stills: Stills, unsynced: Vec<u32>) -> Result<Self> {
        let pins = [file::connect_unsynced(path)?, file::connect_unsynced(path)?];
        pin(&pins[0])?;
        let page_size =
            pins[0].pragma_query_value(None, "page_size", |row| row.get::<_, u32>(0))?;
        let pages = pins[0].pragma_query_value(None, "page_count", |row| row.get(0))?;
        let (main, wal) = (Mapped::open(path)?, Mapped::open(&beside(path, "-wal"))?);
        let (folder, mut inherited_bytes) = (Folder::of(path), 0);
        for number in folder.list()? {
            inherited_bytes += folder.path(number).metadata()?.len().max(1 << 20);
        }
        if inherited_bytes == 0 {
            settle(&folder, &main, Some(&wal))?;
        }
        if main.file().metadata()?.len() > u64::from(pages) * u64::from(page_size) {
            // Patches may come to build on what an unfinished graft left there.
            main.sync()?;
        }
        folder.create(&beside(path, "-wal"))?;
        let mut keeper = Self {
            journal: Journal::create(&folder)?,
            mark: Mark { page_size: page_size as usize, pages, ..Mark::default() },
            pins,
            conn: file::connect_unsynced(path)?,
            main,
            wal,
            folder,
            inherited_bytes,
            unsynced,
            frames: HashMap::default(),
            shrunk_to: u32::MAX,
            flush: None,
            flushing_bytes: 0,
            journal_began: Instant::now(),
            stills,
            drain: Drain::of(path),
            failure: None,
        };
        keeper.write_record(true)?;
        Ok(keeper)
    }

    /// Copies what it can beside a running writer, and says how many frames are now in the file.
    pub fn pass(&mut self) -> Result<u32> {
        self.guarded(|keeper| {
            pin(&keeper.pins[1])?;
            keeper.write_record(false)?;
            keeper.pins.swap(0, 1);
            keeper.pins[1].execute_batch("COMMIT")?;
            Ok(checkpoint(&keeper.conn, "PASSIVE")?.copied)
        })
    }

    /// Copies the rest while the writer waits. The log will now start over, unless a reader was in
    /// the way.
    pub fn finish(&mut self, patience: Option<Duration>) -> Result<Outcome> {
        self.guarded(|keeper| {
            keeper.write_record(false)?;
            keeper.pins[0].execute_batch("COMMIT")?;
            match patience {
                Some(time) => keeper.conn.busy_timeout(time)?,
                None => keeper.conn.busy_handler(Some(wait_for_readers))?,
            }
            let outcome = checkpoint(&keeper.conn, "RESTART");
            keeper.conn.busy_timeout(file::BUSY_WAIT)?;
            // With all of the log copied, this read does not use it, so it can start over.
            pin(&keeper.pins[0])?;
            outcome
        })
    }

    /// Leaves the file as any SQLite would, with no journals.
    pub fn close(&mut self) -> Result<()> {
        self.stills.spoil();
        self.flush.iter().for_each(Flush::hurry);
        // A failure of the flush or of the journal matters no more, once the files are synced.
        let _ = self.end_flush();
        if self.main.checksums().met_damage() {
            return Err(damaged());
        }
        write_again(&self.main, self.unsynced.drain(..))?;
        settle(&self.folder, &self.main, Some(&self.wal))
    }

    pub fn has_lost_journal(&self) -> bool {
        self.journal.is_missing_from(&self.folder)
    }

    fn guarded<T>(&mut self, work: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.failure.clone().map_or(Ok(()), Err)?;
        work(self).inspect_err(|error| self.failure = Some(error.clone()))
    }

    /// The first record of a run has whole pages, since it does not know what was journalled last.
    fn write_record(&mut self, first: bool) -> Result<()> {
        if self.flush.as_ref().is_some_and(Flush::is_finished) {
            self.end_flush()?;
        }
        self.hurry_if_short_of_room();
        let (end, file) = (committed_frames(&self.conn)?, self.wal.clone());
        let Some(wal) = Wal::open(&file)? else {
            self.journal.start_record(self.mark);
            return Ok(self.journal.finish_record()?);
        };
        // A new generation means that the file has all of the last, so it can be synced with that.
        let fresh = wal.generation() != self.mark.generation;
        let turn = fresh && !first && self.flush.is_none() && self.is_full();
        if turn {
            self.flushing_bytes = self.inherited_bytes + self.journal.bytes;
            (self.journal, self.inherited_bytes) = (Journal::create(&self.folder)?, 0);
        }
        if fresh {
            self.mark = Mark { generation: wal.generation(), frames: 0, ..self.mark };
            self.frames.clear();
            self.shrunk_to = u32::MAX;
        }
        if fresh || end > self.mark.frames {
            self.write_patches(&wal, end, first)?;
        }
        if turn { self.start_flush() } else { Ok(()) }
    }

    fn write_patches(&mut self, wal: &Wal<'_>, end: u32, whole: bool) -> Result<()> {
        let missing = || Error::Storage("the write-ahead log changed under its journal".into());
        let frame = |number| wal.frame(number)?.ok_or_else(missing);
        let mut changed = Vec::new();
        for number in self.mark.frames..end {
            let frame = frame(number)?;
            changed.push((frame.page, number, frame.bytes));
            if frame.commits > 0 {
                if frame.commits < self.mark.pages {
                    self.shrunk_to = self.shrunk_to.min(frame.commits);
                }
                self.mark = Mark { frames: end, pages: frame.commits, ..self.mark };
            }
        }
        changed.sort_unstable_by_key(|(page, number, _)| (*page, *number));
        self.stills.before_change(changed.iter().map(|(page, ..)| *page), self.shrunk_to);
        let (page_size, mut pages) = (self.mark.page_size, Vec::new());
        for versions in changed.chunk_by(|a, b| a.0 == b.0) {
            let (page, last, _) = versions[versions.len() - 1];
            let old = match self.frames.insert(page, last) {
                _ if whole || page > self.shrunk_to => None,
                Some(earlier) => Some(frame(earlier)?.bytes),
                None => self.main.bytes((page as usize - 1) * page_size, page_size)?,
            };
            pages.push((old, versions));
        }
        self.journal.start_record(self.mark);
        add_patches(&mut self.journal, &pages)?;
        Ok(self.journal.finish_record()?)
    }

    fn is_full(&self) -> bool {
        self.inherited_bytes + self.journal.bytes >= self.limit()
    }

    fn limit(&self) -> u64 {
        let half = u64::from(self.mark.pages) * self.mark.page_size as u64 / 2;
        half.clamp(*JOURNAL_BYTES.start(), *JOURNAL_BYTES.end()).min(self.drain.limit())
    }

    fn start_flush(&mut self) -> Result<()> {
        let job = flush::Job {
            main: self.main.clone(),
            wal: self.wal.clone(),
            folder: self.folder.clone(),
            current: self.journal.number,
            unsynced: std::mem::take(&mut self.unsynced),
            page_size: self.mark.page_size as u64,
            filled_in: std::mem::replace(&mut self.journal_began, Instant::now()).elapsed(),
        };
        self.flush = Some(Flush::start(job)?);
        self.hurry_if_short_of_room();
        Ok(())
    }

    fn hurry_if_short_of_room(&self) {
        let bytes = self.journal.bytes;
        if 2 * bytes >= self.limit() || self.flushing_bytes + bytes >= self.drain.limit() {
            self.flush.iter().for_each(Flush::hurry);
        }
    }

    fn end_flush(&mut self) -> Result<()> {
        Ok(self.flush.take().map_or(Ok(()), Flush::join)?)
    }
}

/// A frame's page number, its own number and its bytes.
type Version<'a> = (u32, u32, &'a [u8]);

/// Takes each page's journalled bytes, if it has any, and its versions since.
fn add_patches(journal: &mut Journal, pages: &[(Option<&[u8]>, &[Version<'_>])]) -> io::Result<()> {
    let mut older = Vec::new();
    for (at, (old, versions)) in pages.iter().enumerate() {
        if let Some((old, versions)) = pages.get(at + 1) {
            old.iter()
                .chain(versions.iter().map(|(.., bytes)| bytes).take(4))
                .for_each(|it| prefetch(it));
        }
        let Some((&(page, _, new), between)) = versions.split_last() else { continue };
        older.clear();
        // A page that was never written reads as zeros, but the disk may hold anything there.
        if let Some(old) = old.filter(|old| old.iter().any(|byte| *byte != 0)) {
            // Another program may checkpoint any commit in between, if a power cut ends the log there.
            older.extend(between.iter().map(|(.., bytes)| *bytes).chain([old]));
        }
        journal.add(page, &older, new)?;
    }
    Ok(())
}

pub(super) fn damaged() -> Error {
    Error::Damaged("a page does not match its checksum".into())
}

pub(super) fn pin(conn: &Connection) -> Result<()> {
    Ok(conn.execute_batch("BEGIN; PRAGMA schema_version")?)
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

fn checkpoint(conn: &Connection, mode: &str) -> Result<Outcome> {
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
