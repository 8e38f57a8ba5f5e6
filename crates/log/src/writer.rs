//! The log's writing end.
//!
//! A batch may be [handed over](Log::hand_over) to another thread for its sync. Later records then wait in
//! memory, so the files never have more than one batch that is not synced.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use meshrow_core::ids::TxnId;
use meshrow_core::mapped;
use parking_lot::MutexGuard;

use crate::flight::{Flight, Shared, Waiting};
use crate::format::{RECORD_HEADER, SEGMENT_HEADER};
use crate::index::Part;
use crate::scan::{self, Findings};
use crate::tail::Tail;
use crate::{Error, Faults, Position, Reader, floor, segment};

/// A batch that would keep more in memory waits for the earlier ones' syncs instead.
const MOST_WAITING_BYTES: usize = 8 << 20;

#[derive(Clone, Debug)]
pub struct Options {
    /// A segment that has reached this size is closed before the next batch.
    pub segment_bytes: u64,
    pub faults: Faults,
}

impl Default for Options {
    fn default() -> Self {
        Self { segment_bytes: 8 << 20, faults: Faults::default() }
    }
}

/// After any error from a write, call [`Log::abandon`] and open the log again.
#[derive(Debug)]
pub struct Log {
    shared: Arc<Shared>,
    dir: PathBuf,
    spare: Option<PathBuf>,
    segment_bytes: u64,
    id: u64,
    reader: Reader,
    /// Where the last segment begins and where it ends, once it has all records.
    start: Position,
    end: Position,
    /// The open batch's records, unless the files have been given them.
    waiting: Waiting,
    has_batch: bool,
}

impl Log {
    /// Starts an empty log in `dir`, removing any log that is there.
    pub fn create(dir: &Path, log_id: u64, options: Options) -> Result<Self, Error> {
        Ok(Self::over(Tail::create(dir, log_id, options.clone())?, dir, &options))
    }

    /// Opens the log in `dir`, if there is one, and cuts a torn tail. All that it then shows is
    /// durable.
    pub fn open(dir: &Path, options: Options) -> Result<Option<(Self, Findings)>, Error> {
        let opened = Tail::open(dir, options.clone())?;
        Ok(opened.map(|(tail, findings)| (Self::over(tail, dir, &options), findings)))
    }

    fn over(tail: Tail, dir: &Path, options: &Options) -> Self {
        Self {
            dir: dir.to_owned(),
            spare: None,
            segment_bytes: options.segment_bytes,
            id: tail.id(),
            reader: tail.reader().clone(),
            start: tail.start(),
            end: tail.end(),
            waiting: Waiting::default(),
            has_batch: false,
            shared: Arc::new(Shared::new(tail)),
        }
    }

    /// The id and the records of the log that `open` would find. This takes no room on the disk.
    pub fn peek(dir: &Path) -> Result<Option<(u64, Reader)>, Error> {
        let Some(scan::Scanned { parts, .. }) = scan::scan(dir)? else { return Ok(None) };
        let Some(log_id) = parts.last().map(|part| part.segment.log_id) else { return Ok(None) };
        Ok(Some((log_id, Reader::new(parts, floor::read(dir, log_id)?))))
    }

    /// The random number that ties this log to its database file.
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// The position after the last appended record, synced or not.
    pub fn end(&self) -> Position {
        self.end
    }

    /// The files, once no batch is in flight.
    fn tail(&self) -> MutexGuard<'_, Tail> {
        self.shared.await_landing()
    }

    /// Gives `work` the files, with all records that have been appended.
    fn with_tail<T, E: From<Error>>(
        &mut self,
        work: impl FnOnce(&mut Tail) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut tail = self.shared.await_landing();
        std::mem::take(&mut self.waiting).append_to(&mut tail)?;
        let outcome = work(&mut tail);
        (self.start, self.end) = (tail.start(), tail.end());
        outcome
    }

    /// Adds a record to the batch and returns its position. Its payload is the given parts joined.
    /// Nothing is durable before `sync`.
    pub fn append(&mut self, id: TxnId, payload: &[&[u8]], note: &[u8]) -> Result<Position, Error> {
        let is_first = !std::mem::replace(&mut self.has_batch, true);
        let body = || payload.iter().copied().chain([note]);
        let len = body().map(<[u8]>::len).sum::<usize>();
        if !self.shared.has_flights() || self.waiting.bytes() + len > MOST_WAITING_BYTES {
            return self.with_tail(|tail| tail.append(id, payload, note));
        }
        if is_first && self.end - self.start >= self.segment_bytes {
            (self.start, self.end) = (self.end, self.end + SEGMENT_HEADER);
            self.waiting.begins_segment = true;
        }
        let at = self.end;
        self.waiting.push(id, at, payload, note);
        self.end += (RECORD_HEADER + len) as u64;
        // Or damage would be written under a checksum that matches it.
        mapped::attempt(|| body().for_each(mapped::confirm)).map_err(io::Error::other)?;
        Ok(at)
    }

    /// Makes the batch durable and shows it to readers.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.has_batch = false;
        self.with_tail(Tail::sync)
    }

    /// Does `work` while the batch is on its way to the disk. If that fails the batch counts as
    /// unsynced, and must be abandoned.
    pub fn sync_with<E: From<Error>>(
        &mut self,
        work: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        self.has_batch = false;
        self.with_tail(|tail| tail.sync_with(Some(work)))
    }

    /// Ends the batch, and leaves its sync to another thread. Most other calls wait for that.
    pub fn hand_over(&mut self) -> Flight {
        self.has_batch = false;
        Flight::new(&self.shared, std::mem::take(&mut self.waiting))
    }

    /// Gives its files second names in `folder` from now on, for [`put_back`](crate::put_back).
    pub fn keep_spare_in(&mut self, folder: PathBuf) {
        self.spare = Some(folder.clone());
        self.tail().keep_spare_in(folder);
    }

    /// How far the file being written can be relied on.
    pub fn names(&self) -> Names {
        Names::of(&self.tail())
    }

    /// Says so if syncs have kept stalling lately, and why that may be.
    pub fn stall_warning(&self) -> Option<String> {
        self.tail().stall_warning()
    }

    /// Checks that the disk would take and sync `bytes` more.
    pub fn probe(&mut self, bytes: usize) -> Result<(), Error> {
        self.sync()?;
        self.with_tail(|tail| tail.probe(bytes))
    }

    /// Drops the unsynced batch and refuses further writes. Returns whether the batch is surely
    /// gone: if not, the next `open` may find any prefix of it.
    pub fn abandon(&mut self) -> bool {
        self.waiting = Waiting::default();
        self.tail().abandon()
    }

    /// Syncs, and starts a new segment. Returns the position before which `trim` can then remove
    /// every record. This needs no room on the disk.
    pub fn close_segment(&mut self) -> Result<Position, Error> {
        self.sync()?;
        self.with_tail(Tail::close_segment)
    }

    /// From the next `open`, no replay passes through the records so far. They can still be read.
    pub fn give_up(&mut self) -> Result<(), Error> {
        self.sync()?;
        self.give_up_to(self.end())
    }

    /// Does the same for the synced records before `position`.
    pub fn give_up_to(&self, position: Position) -> Result<(), Error> {
        self.tail().give_up_to(position)
    }

    /// The position up to which `trim` must go for the log to have at most about `max_bytes`, if
    /// it has more.
    pub fn excess(&self, max_bytes: u64) -> Option<Position> {
        let (parts, end) = (self.reader.parts(), self.end());
        let closed = parts[..parts.len() - 1].iter();
        closed.take_while(|part| end - part.end() >= max_bytes).last().map(Part::end)
    }

    /// Removes the closed segments that end at or before `position`.
    pub fn trim(&mut self, position: Position) -> io::Result<()> {
        self.trim_later(position)()
    }

    /// The same, as work for another thread. It must be over before the log is trimmed or opened again.
    pub fn trim_later(&self, position: Position) -> impl FnOnce() -> io::Result<()> + use<> {
        let (dir, spare, reader) = (self.dir.clone(), self.spare.clone(), self.reader.clone());
        move || {
            let mut parts = reader.parts_mut();
            let count = parts[..parts.len() - 1].partition_point(|part| part.end() <= position);
            let removed: Vec<_> = parts.drain(..count).collect();
            drop(parts);
            let kept = reader.start();
            for dir in [dir].into_iter().chain(spare.filter(|it| it.exists())) {
                for start in segment::list(&dir)?.into_iter().take_while(|&start| start < kept) {
                    fs::remove_file(segment::path(&dir, start))?;
                }
            }
            drop(removed);
            Ok(())
        }
    }
}

/// Of the file being written.
#[derive(Clone, Copy, Debug)]
pub struct Names {
    /// It got a second one. A file on another file system can have none.
    pub has_spare: bool,
    /// It has lost one, so it may not outlast the process.
    pub is_removed: bool,
}

impl Names {
    pub(crate) fn of(tail: &Tail) -> Self {
        Self { has_spare: tail.has_spare(), is_removed: tail.is_removed() }
    }
}
