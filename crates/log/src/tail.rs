//! The end of the log's files: appending and syncing.

use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, mem};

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
use crate::{Cut, Error, Options, Position, Reader, files, floor, spare};

/// Records are gathered into writes of about this size.
const BUFFER: usize = 256 << 10;
/// Zeros are written this far ahead, so that most syncs only overwrite blocks. Such a sync needs no
/// change to the file system's own records, and so does not wait for its journal.
const PADDING: u64 = 512 << 10;

#[derive(Debug)]
pub(crate) struct Tail {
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
    /// The parity of the open batch.
    parity: Parity,
    /// The id, offset and payload length of each record that awaits a sync.
    batch: Vec<(TxnId, u32, u32)>,
    abandoned: bool,
    stalls: Stalls,
    brake: Brake,
}

impl Tail {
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

    pub fn id(&self) -> u64 {
        self.active.log_id
    }

    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// Where the segment being written begins.
    pub fn start(&self) -> Position {
        self.active.start
    }

    pub fn end(&self) -> Position {
        self.active.start + self.written + self.buffer.len() as u64
    }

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

    pub fn sync(&mut self) -> Result<(), Error> {
        self.sync_with(None::<fn() -> _>)
    }

    pub fn sync_with<E: From<Error>>(
        &mut self,
        work: Option<impl FnOnce() -> Result<(), E>>,
    ) -> Result<(), E> {
        if self.abandoned {
            return Err(Error::Abandoned.into());
        }
        if self.batch.is_empty() {
            return work.map_or(Ok(()), |work| work());
        }
        let bytes = self.parity.end - self.synced;
        self.write_batch().map_err(Error::from)?;
        let (began, mut took) = (Instant::now(), Duration::ZERO);
        if let Some(work) = work {
            // The kernel counts this as a background write, and those are what the brake holds back.
            if !self.brake.is_on() {
                files::begin_writing_out(&self.active.file, self.synced);
            }
            // That too waits while the disk's queue is full.
            took = began.elapsed();
            work()?;
        }
        let since = Instant::now();
        self.sync_file().map_err(Error::from)?;
        took += since.elapsed();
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

    pub fn keep_spare_in(&mut self, folder: PathBuf) {
        self.spare = Some(folder);
        self.is_linked = self.link();
    }

    fn link(&self) -> bool {
        self.spare.as_ref().is_some_and(|folder| spare::link(&self.dir, folder).is_ok())
    }

    pub fn has_spare(&self) -> bool {
        self.is_linked
    }

    pub fn is_removed(&self) -> bool {
        files::count_names(&self.active.file).is_some_and(|it| it <= self.is_linked.into())
    }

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

    pub fn probe(&mut self, bytes: usize) -> Result<(), Error> {
        self.sync()?;
        let outcome = self.write(&vec![0; bytes]).and_then(|()| self.sync_file());
        (self.written, self.padded) = (self.synced, self.synced);
        self.active.file.set_len(self.synced)?;
        Ok(outcome?)
    }

    pub fn abandon(&mut self) -> bool {
        self.abandoned = true;
        std::mem::take(&mut self.batch).is_empty()
            || self.active.file.set_len(self.synced).and_then(|()| self.sync_file()).is_ok()
    }

    /// Closes the active segment, which must have no batch open, and starts the next.
    fn roll(&mut self, next: Segment) {
        (self.active, self.is_linked) = (Arc::new(next), self.link());
        (self.synced, self.written, self.padded) = (SEGMENT_HEADER, SEGMENT_HEADER, SEGMENT_HEADER);
        let mut parts = self.reader.parts_mut();
        parts.last_mut().map(Part::shrink);
        parts.push(Part::new(self.active.clone()));
    }

    pub fn close_segment(&mut self) -> Result<Position, Error> {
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

    pub fn give_up_to(&self, position: Position) -> Result<(), Error> {
        floor::write(&self.dir, self.id(), position)?;
        self.link();
        Ok(())
    }
}
