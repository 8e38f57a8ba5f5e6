//! The folder of numbered files that hold the entries, oldest first.

use std::collections::VecDeque;
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use meshrow_store::budget::free_disk;

use crate::entry::{self, Encoder};
use crate::{Bounds, Entry};

const SEGMENT_BYTES: u64 = 4 << 20;
/// A file holds at most this part of the bounds, so that little goes early or stays late.
const SEGMENTS: u32 = 24;
/// History takes at most this part of the room that the node's other files leave,
const ROOM_DIVISOR: u64 = 8;
/// and none of this much.
const SPARED_BYTES: u64 = 128 << 20;

struct Segment {
    number: u64,
    bytes: u64,
    changed: SystemTime,
}

/// The last segment, while it takes entries.
struct Open {
    out: BufWriter<File>,
    encoder: Encoder,
    since: Instant,
}

pub(crate) struct Files {
    dir: PathBuf,
    bounds: Bounds,
    segments: VecDeque<Segment>,
    last_number: u64,
    open: Option<Open>,
    /// Those that were finished since the last sync.
    unsynced: Vec<File>,
}

fn path(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number:016x}.history"))
}

/// It holds deleted values, which readers of the node's group have no claim to.
pub(crate) fn create_folder(dir: &Path) -> io::Result<()> {
    DirBuilder::new()
        .mode(0o700)
        .create(dir)
        .or_else(|it| if dir.is_dir() { Ok(()) } else { Err(it) })
}

/// A segment's entries. One that cannot be read has none, which shows as a gap.
pub(crate) fn read(dir: &Path, number: u64) -> Vec<Entry> {
    let bytes = File::open(path(dir, number)).and_then(|file| match file.metadata()?.len() {
        len if len > 2 * SEGMENT_BYTES => meshrow_log::map(&file, 0, len as usize),
        len => {
            let mut bytes = Vec::with_capacity(len as usize);
            file.take(len).read_to_end(&mut bytes).map(|_| bytes.into())
        }
    });
    entry::decode(bytes.unwrap_or_default()).collect()
}

impl Files {
    pub fn open(dir: PathBuf, bounds: Bounds) -> Self {
        let describe = |file: fs::DirEntry| {
            let name = file.file_name();
            let number = u64::from_str_radix(name.to_str()?.strip_suffix(".history")?, 16).ok()?;
            let facts = file.metadata().ok()?;
            Some(Segment { number, bytes: facts.len(), changed: facts.modified().ok()? })
        };
        let found = dir.read_dir().into_iter().flatten().flatten();
        let mut segments = Vec::from_iter(found.filter_map(describe));
        segments.sort_by_key(|it| it.number);
        let last_number = segments.last().map_or(0, |it| it.number);
        Self {
            dir,
            bounds,
            segments: segments.into(),
            last_number,
            open: None,
            unsynced: Vec::new(),
        }
    }

    pub fn numbers(&self) -> Vec<u64> {
        self.segments.iter().map(|it| it.number).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
    }

    fn bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.bytes).sum()
    }

    /// The most that the files may take now.
    fn room(&self) -> u64 {
        let place =
            if self.is_empty() { self.dir.parent().unwrap_or(&self.dir) } else { &self.dir };
        let left = free_disk(place).saturating_add(self.bytes());
        self.bounds.bytes.min(left.saturating_sub(SPARED_BYTES) / ROOM_DIVISOR)
    }

    /// After a failure, the next entries begin a new file.
    pub fn append(&mut self, entries: &mut [Entry]) -> io::Result<()> {
        self.try_append(entries).inspect_err(|_| self.open = None)
    }

    fn try_append(&mut self, entries: &mut [Entry]) -> io::Result<()> {
        let is_removed = |file: &File| !file.metadata().is_ok_and(|it| it.nlink() > 0);
        let longest = self.bounds.age / SEGMENTS;
        if self
            .open
            .as_ref()
            .is_some_and(|it| it.since.elapsed() > longest || is_removed(it.out.get_ref()))
        {
            self.finish()?;
        }
        let (room, now) = (self.room(), SystemTime::now());
        let mut bytes = self.bytes();
        for entry in entries {
            // One transaction must not push out all others.
            if entry.size() as u64 > room / 2 {
                entry.before = None;
            }
            let size = entry.size() as u64;
            if size > room / 2 {
                continue;
            }
            if bytes + size > room {
                self.remove_oldest(|files, _| files.bytes() + size > room)?;
                bytes = self.bytes();
            }
            let open = match self.open {
                Some(ref mut open) => open,
                None => self.begin()?,
            };
            let written = open.encoder.write(entry, &mut open.out)? as u64;
            let last = self.segments.back_mut().expect("an open segment is listed");
            (last.bytes, last.changed, bytes) = (last.bytes + written, now, bytes + written);
            if last.bytes >= SEGMENT_BYTES.min(room / u64::from(SEGMENTS)) {
                self.finish()?;
            }
        }
        self.open.iter_mut().try_for_each(|it| it.out.flush())
    }

    fn begin(&mut self) -> io::Result<&mut Open> {
        create_folder(&self.dir)?;
        self.last_number += 1;
        let out = BufWriter::with_capacity(
            64 << 10,
            File::create_new(path(&self.dir, self.last_number))?,
        );
        self.segments.push_back(Segment {
            number: self.last_number,
            bytes: 0,
            changed: SystemTime::now(),
        });
        Ok(self.open.insert(Open { out, encoder: Encoder::default(), since: Instant::now() }))
    }

    fn finish(&mut self) -> io::Result<()> {
        self.unsynced.extend(self.open.take().map(|it| it.out.into_inner()).transpose()?);
        Ok(())
    }

    /// The files that may have changed since the last call.
    pub fn take_unsynced(&mut self) -> Vec<File> {
        self.unsynced.extend(self.open.as_ref().and_then(|it| it.out.get_ref().try_clone().ok()));
        std::mem::take(&mut self.unsynced)
    }

    /// Makes all entries so far survive a power cut.
    pub fn sync(&mut self) -> io::Result<()> {
        self.take_unsynced().iter().try_for_each(File::sync_data)?;
        meshrow_log::sync_dir(&self.dir)
    }

    /// Removes what is past the bounds.
    pub fn trim(&mut self) -> io::Result<()> {
        let (room, age) = (self.room(), self.bounds.age);
        let is_old = |it: &Segment| it.changed.elapsed().is_ok_and(|elapsed| elapsed > age);
        self.remove_oldest(|files, oldest| files.bytes() > room || is_old(oldest))
    }

    /// Removes all entries for good, and gives their size.
    pub fn purge(&mut self) -> io::Result<u64> {
        let (bytes, had_any) = (self.bytes(), !self.is_empty());
        self.remove_oldest(|_, _| true)?;
        self.unsynced.clear();
        if had_any && self.dir.exists() {
            meshrow_log::sync_dir(&self.dir)?;
        }
        Ok(bytes)
    }

    fn remove_oldest(&mut self, must_go: impl Fn(&Self, &Segment) -> bool) -> io::Result<()> {
        while let Some(oldest) = self.segments.front().filter(|it| must_go(self, it)) {
            match fs::remove_file(path(&self.dir, oldest.number)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.segments.pop_front(),
            };
            self.open.take_if(|_| self.segments.is_empty());
        }
        Ok(())
    }
}
