//! Appending, syncing and trimming.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, mem, panic, thread};

use meshrow_core::ids::TxnId;
use meshrow_core::mapped;

use crate::brake::Brake;
use crate::format::{self, BLOCK, MAX_RECORD, RecordHeader, SEGMENT_HEADER};
use crate::index::Part;
use crate::mark::Mark;
use crate::parity::Parity;
use crate::scan::{self, Findings};
use crate::segment::{self, Segment};
use crate::stalls::Stalls;
use crate::{Cut, Error, Faults, Position, Reader, files, floor, spare};

/// Records are gathered into writes of about this size.
const BUFFER: usize = 256 << 10;
/// Zeros are written this far ahead, so that most syncs only overwrite blocks. Such a sync needs no
/// change to the file system's own records, and so does not wait for its journal.
const PADDING: u64 = 512 << 10;
/// A batch of this size, about 500 rows, leaves its caller enough to do to be worth a thread.
const OVERLAPPED_BYTES: u64 = 32 << 10;

#[derive(Clone, Debug)]
pub struct Options {
    /// A segment that has reached this size is sealed before the next batch.
    pub segment_bytes: u64,
    pub faults: Faults,
}

impl Default for Options {
    fn default() -> Self {
        Self { segment_bytes: 8 << 20, faults: Faults::default() }
    }
}

/// The writing end of the log. After any error from a write, call [`Log::abandon`] and open the
/// log again.
#[derive(Debug)]
pub struct Log {
    dir: PathBuf,
    /// Where its files get [second names](spare), and whether the active segment has one.
    spare: Option<PathBuf>,
    is_linked: bool,
    options: Options,
    reader: Reader,
    active: Arc<Segment>,
    mark: fs::File,
    /// Offsets in the active segment: the ends of what is synced, written and allocated.
    synced: u64,
    written: u64,
    padded: u64,
    buffer: Vec<u8>,
    /// Of the batch.
    parity: Parity,
    /// The id, offset and payload length of each record that awaits a sync.
    batch: Vec<(TxnId, u32, u32)>,
    abandoned: bool,
    stalls: Stalls,
    brake: Brake,
}

impl Log {
    /// Starts an empty log in `dir`, removing any log that is there.
    pub fn create(dir: &Path, log_id: u64, options: Options) -> Result<Self, Error> {
        fs::create_dir_all(dir)?;
        for start in segment::list(dir)? {
            fs::remove_file(segment::path(dir, start))?;
        }
        Mark::open_file(dir)?.set_len(0)?;
        files::sync_dir(dir)?;
        let segment = Segment::create(dir, log_id, 0)?;
        files::sync_dir(dir.parent().unwrap_or(dir))?;
        Ok(Self::resume(dir, options, vec![Part::new(Arc::new(segment))])?)
    }

    /// Opens the log in `dir`, if there is one, and cuts a torn tail. All that it then shows is
    /// durable.
    pub fn open(dir: &Path, options: Options) -> Result<Option<(Self, Findings)>, Error> {
        let Some(scanned) = scan::scan(dir)? else { return Ok(None) };
        let log = Self::resume(dir, options, scanned.parts)?;
        if scanned.findings.torn {
            Cut::save(dir, &log.active, log.synced..scanned.written_to)?;
        }
        log.active.file.set_len(log.synced)?;
        log.write_again(scanned.last_batch)?;
        log.sync_file()?;
        log.write_mark();
        Ok(Some((log, scanned.findings)))
    }

    /// The id and the records of the log that `open` would find. This takes no room on the disk.
    pub fn peek(dir: &Path) -> Result<Option<(u64, Reader)>, Error> {
        let Some(scan::Scanned { parts, .. }) = scan::scan(dir)? else { return Ok(None) };
        let Some(log_id) = parts.last().map(|part| part.segment.log_id) else { return Ok(None) };
        Ok(Some((log_id, Reader::new(parts, floor::read(dir, log_id)?))))
    }

    fn resume(dir: &Path, options: Options, parts: Vec<Part>) -> io::Result<Self> {
        let newest = &parts[parts.len() - 1];
        let (active, len) = (newest.segment.clone(), newest.len);
        Ok(Self {
            mark: Mark::open_file(dir)?,
            dir: dir.to_owned(),
            spare: None,
            is_linked: false,
            options,
            reader: Reader::new(parts, floor::read(dir, active.log_id)?),
            active,
            synced: len,
            written: len,
            padded: len,
            buffer: Vec::new(),
            parity: Parity::new(len),
            batch: Vec::new(),
            abandoned: false,
            stalls: Stalls::default(),
            brake: Brake::default(),
        })
    }

    /// After a failed sync Linux keeps the pages but marks them clean, so they read back well and
    /// no later sync saves them. Writing them again makes them dirty.
    fn write_again(&self, from: u64) -> io::Result<()> {
        let mut block = vec![0; BUFFER];
        for offset in (from..self.synced).step_by(BUFFER) {
            let got = segment::read_up_to(&self.active.file, &mut block, offset)?;
            self.active.file.write_all_at(&block[..got], offset)?;
        }
        Ok(())
    }

    /// The random number that ties this log to its database file.
    pub fn id(&self) -> u64 {
        self.active.log_id
    }

    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// The position after the last appended record, synced or not.
    pub fn end(&self) -> Position {
        self.active.start + self.written + self.buffer.len() as u64
    }

    /// Adds a record to the batch and returns its position. Its payload is the given parts joined.
    /// Nothing is durable before `sync`.
    pub fn append(&mut self, id: TxnId, payload: &[&[u8]], note: &[u8]) -> Result<Position, Error> {
        if self.abandoned {
            return Err(Error::Abandoned);
        }
        if self.batch.is_empty() && self.synced >= self.options.segment_bytes {
            self.roll(Segment::create(&self.dir, self.id(), self.end())?);
        }
        if self.batch.is_empty() {
            if self.synced == SEGMENT_HEADER {
                // It may have been made on a full disk.
                self.active.write_header()?;
            }
            self.parity = Parity::new(self.synced);
        }
        let body = || payload.iter().copied().chain([note]);
        let (at, len) = (self.end(), body().map(<[u8]>::len).sum::<usize>());
        let offset = at - self.active.start;
        if len > MAX_RECORD || offset > 2 * MAX_RECORD as u64 {
            return Err(Error::TooLarge(len));
        }
        let header = RecordHeader {
            id,
            payload_len: (len - note.len()) as u32,
            note_len: note.len() as u32,
            body_crc: format::crc_of(body()),
            synced: self.synced as u32,
        };
        // Or damage would be written under a checksum that matches it.
        mapped::attempt(|| body().for_each(mapped::confirm)).map_err(io::Error::other)?;
        self.batch.push((id, offset as u32, header.payload_len));
        self.push(&header.encode(self.id(), at))?;
        for part in body() {
            self.push(part)?;
            mapped::confirm(part);
        }
        Ok(at)
    }

    fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.parity.add(bytes);
        if self.buffer.len() + bytes.len() > BUFFER {
            self.flush()?;
        }
        if bytes.len() > BUFFER {
            return self.write(bytes);
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        let mut buffer = mem::take(&mut self.buffer);
        self.write(&buffer)?;
        buffer.clear();
        self.buffer = buffer;
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.options.faults.is_full() {
            self.active.file.write_all_at(&bytes[..bytes.len() / 2], self.written)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.active.file.write_all_at(bytes, self.written)?;
        self.written += bytes.len() as u64;
        Ok(())
    }

    /// Makes the batch durable and shows it to readers.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.sync_with(|| Ok(()))
    }

    /// Does `work` while the batch is on its way to the disk. If that fails the batch counts as
    /// unsynced, and must be abandoned.
    pub fn sync_with<E: From<Error>>(
        &mut self,
        work: impl FnOnce() -> Result<(), E>,
    ) -> Result<(), E> {
        if self.abandoned {
            return Err(Error::Abandoned.into());
        }
        if self.batch.is_empty() {
            return work();
        }
        let bytes = self.parity.end - self.synced;
        self.write_batch().map_err(Error::from)?;
        let (began, took) = if bytes < OVERLAPPED_BYTES {
            let since = Instant::now();
            // The kernel counts this as a background write, and those are what the brake holds back.
            if !self.brake.is_on() {
                files::begin_writing_out(&self.active.file, self.synced);
            }
            // That too waits while the disk's queue is full.
            let queued = since.elapsed();
            work()?;
            self.timed_sync().map(|(_, took)| (since, queued + took))
        } else {
            thread::scope(|scope| {
                let thread = thread::Builder::new().name("log-sync".into());
                let syncing = thread.spawn_scoped(scope, || self.timed_sync());
                work().map(|()| match syncing {
                    Ok(thread) => thread.join().unwrap_or_else(|it| panic::resume_unwind(it)),
                    Err(_) => self.timed_sync(),
                })
            })?
        }
        .map_err(Error::from)?;
        // A large batch takes its time on any disk.
        if bytes <= PADDING {
            self.stalls.note(began, took);
            self.brake.note(took, &self.dir);
        }
        self.synced = self.written;
        self.write_mark();
        if let Some(part) = self.reader.parts_mut().last_mut() {
            self.batch.drain(..).for_each(|(id, offset, len)| part.add(id, offset, len));
            part.len = self.synced;
        }
        Ok(())
    }

    fn write_batch(&mut self) -> io::Result<()> {
        self.parity.encode(&self.active, &mut self.buffer);
        self.flush()?;
        self.pad();
        // The next batch takes the parity's place.
        self.written = self.parity.end;
        Ok(())
    }

    fn timed_sync(&self) -> io::Result<(Instant, Duration)> {
        let began = Instant::now();
        self.sync_file().map(|()| (began, began.elapsed()))
    }

    /// Gives its files second names in `folder` from now on, for [`put_back`](crate::put_back).
    pub fn keep_spare_in(&mut self, folder: PathBuf) {
        self.spare = Some(folder);
        self.is_linked = self.link();
    }

    fn link(&self) -> bool {
        self.spare.as_ref().is_some_and(|folder| spare::link(&self.dir, folder).is_ok())
    }

    /// Whether the file being written got a second name. One on another file system can have none.
    pub fn has_spare(&self) -> bool {
        self.is_linked
    }

    /// Whether the file being written has lost a name, so that it may not outlast the process.
    pub fn is_removed(&self) -> bool {
        files::count_names(&self.active.file).is_some_and(|it| it <= self.is_linked.into())
    }

    /// Says so if syncs have kept stalling lately, and why that may be.
    pub fn stall_warning(&self) -> Option<String> {
        self.stalls.warning()
    }

    fn write_mark(&self) {
        // The batch is saved by now, and must not be reported as failed.
        let _ =
            Mark { log_id: self.id(), synced: self.active.start + self.synced }.write(&self.mark);
    }

    /// A large batch gets no padding, since the next would pass it at once.
    fn pad(&mut self) {
        if self.written <= self.padded || self.written - self.synced > PADDING / 8 {
            return;
        }
        self.padded = self.options.segment_bytes.min(self.written + PADDING);
        let mut at = self.written;
        // After a larger write the kernel would cache the file in units that each batch dirties whole.
        while at < self.padded {
            let len = (BLOCK as u64 - at % BLOCK as u64).min(self.padded - at);
            if self.active.file.write_all_at(&[0; BLOCK][..len as usize], at).is_err() {
                // Without padding the log is only slower.
                return;
            }
            at += len;
        }
    }

    fn sync_file(&self) -> io::Result<()> {
        self.options.faults.before_sync()?;
        self.active.file.sync_data()
    }

    /// Checks that the disk would take and sync `bytes` more.
    pub fn probe(&mut self, bytes: usize) -> Result<(), Error> {
        self.sync()?;
        let outcome = self.write(&vec![0; bytes]).and_then(|()| self.sync_file());
        (self.written, self.padded) = (self.synced, self.synced);
        self.active.file.set_len(self.synced)?;
        Ok(outcome?)
    }

    /// Drops the unsynced batch and refuses further writes. Returns whether the batch is surely
    /// gone: if not, the next `open` may find any prefix of it.
    pub fn abandon(&mut self) -> bool {
        self.abandoned = true;
        self.batch.is_empty()
            || self.active.file.set_len(self.synced).and_then(|()| self.sync_file()).is_ok()
    }

    /// Seals the active segment, which must have no batch open, and starts the next.
    fn roll(&mut self, next: Segment) {
        (self.active, self.is_linked) = (Arc::new(next), self.link());
        (self.synced, self.written, self.padded) = (SEGMENT_HEADER, SEGMENT_HEADER, SEGMENT_HEADER);
        let mut parts = self.reader.parts_mut();
        parts.last_mut().map(Part::seal);
        parts.push(Part::new(self.active.clone()));
    }

    /// Syncs, and starts a new segment. Returns the position before which `trim` can then remove
    /// every record. This needs no room on the disk.
    pub fn seal(&mut self) -> Result<Position, Error> {
        self.sync()?;
        let (log_id, start) = (self.id(), self.end());
        let next = match Segment::create(&self.dir, log_id, start) {
            Err(Error::Io(error)) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                // Once the other segments are gone, only the mark has the log's id.
                Mark { log_id, synced: start }.write(&self.mark)?;
                self.mark.sync_all()?;
                Segment::create_empty(&self.dir, log_id, start)?
            }
            other => other?,
        };
        self.roll(next);
        Ok(start)
    }

    /// From the next `open`, no replay passes through the records so far. They can still be read.
    pub fn give_up(&mut self) -> Result<(), Error> {
        self.sync()?;
        self.give_up_to(self.end())
    }

    /// Does the same for the synced records before `position`.
    pub fn give_up_to(&self, position: Position) -> Result<(), Error> {
        floor::write(&self.dir, self.id(), position)?;
        self.link();
        Ok(())
    }

    /// The position up to which `trim` must go for the log to have at most about `max_bytes`, if
    /// it has more.
    pub fn excess(&self, max_bytes: u64) -> Option<Position> {
        let (parts, end) = (self.reader.parts(), self.end());
        let sealed = parts[..parts.len() - 1].iter();
        sealed.take_while(|part| end - part.end() >= max_bytes).last().map(Part::end)
    }

    /// Removes the sealed segments that end at or before `position`.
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
