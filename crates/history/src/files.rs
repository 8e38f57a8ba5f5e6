//! The folder of numbered files that hold the entries, oldest first.

use std::collections::VecDeque;
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use meshrow_store::budget::free_disk;

use crate::ages::{Age, Ages};
use crate::entry::{self, Encoder};
use crate::{Bounds, Entry, Role};

const SEGMENT_BYTES: u64 = 4 << 20;
/// A file holds at most this part of the bounds, so that little goes early or stays late.
const SEGMENTS: u32 = 24;
/// The ages are saved this often within the age limit: once a minute of a day.
const AGE_SAVES: u32 = 1440;
/// History takes at most this part of the room that the node's other files leave,
const ROOM_DIVISOR: u64 = 8;
/// and none of this much.
const SPARED_BYTES: u64 = 128 << 20;

struct Segment {
    number: u64,
    bytes: u64,
    /// The time since its last entry.
    age: Age,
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
    ages_saved: Instant,
    open: Option<Open>,
    /// Those that were finished since the last sync.
    unsynced: Vec<File>,
}

impl Segment {
    fn path(&self, dir: &Path) -> PathBuf {
        dir.join(format!("{:016x}.history", self.number))
    }

    fn remove(&self, dir: &Path) -> io::Result<()> {
        unless_missing(fs::remove_file(self.path(dir)))
    }
}

/// An operator may remove the files at any time.
fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|it| if it.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(it) })
}

/// It holds deleted values, which readers of the node's group have no claim to.
pub(crate) fn create_folder(dir: &Path) -> io::Result<()> {
    DirBuilder::new()
        .mode(0o700)
        .create(dir)
        .or_else(|it| if dir.is_dir() { Ok(()) } else { Err(it) })
}

/// A segment's entries. One that cannot be read has none, which shows as a gap.
pub(crate) fn read(file: io::Result<File>) -> Vec<Entry> {
    let bytes = file.and_then(|file| match file.metadata()?.len() {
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
        let ages = Ages::read(&dir);
        let describe = |file: fs::DirEntry| {
            let name = file.file_name();
            let number = u64::from_str_radix(name.to_str()?.strip_suffix(".history")?, 16).ok()?;
            let facts = file.metadata().ok()?;
            let (bytes, age) = (facts.len(), ages.of(number, facts.len()));
            Some(Segment { number, bytes, age })
        };
        let found = dir.read_dir().into_iter().flatten().flatten();
        let mut segments = Vec::from_iter(found.filter_map(describe));
        segments.sort_by_key(|it| it.number);
        let last_number = segments.last().map_or(0, |it| it.number).max(ages.last_number());
        Self {
            dir,
            bounds,
            segments: segments.into(),
            last_number,
            ages_saved: Instant::now(),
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

    pub fn open_to_read(&self, number: u64) -> io::Result<File> {
        let at = self.segments.binary_search_by_key(&number, |it| it.number);
        File::open(self.segments[at.or(Err(io::ErrorKind::NotFound))?].path(&self.dir))
    }

    fn bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.bytes).sum()
    }

    fn free_disk(&self) -> u64 {
        free_disk(if self.is_empty() { self.dir.parent().unwrap_or(&self.dir) } else { &self.dir })
    }

    /// The most that the files may take now.
    fn room(&self) -> u64 {
        let left = self.free_disk().saturating_add(self.bytes());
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
        let (room, age) = (self.room(), Age::zero());
        let (mut bytes, full) = (self.bytes(), SEGMENT_BYTES.min(room / u64::from(SEGMENTS)));
        for entry in entries {
            // One transaction must not push out all others.
            if entry.size() as u64 > room / 2 {
                entry.before = None;
                // Only an undo's head counts for later ones.
                if matches!(entry.source.role, Role::Undo(_)) {
                    entry.rows.clear();
                }
            }
            let size = entry.size() as u64;
            if size > room / 2 {
                continue;
            } else if bytes + size > room {
                self.remove_oldest(|files, _| files.bytes() + size > room)?;
                bytes = self.bytes();
            }
            let open = match self.open {
                Some(ref mut open) => open,
                None => self.begin()?,
            };
            let written = open.encoder.write(entry, &mut open.out)? as u64;
            let last = self.segments.back_mut().expect("an open segment is listed");
            (last.bytes, last.age) = (last.bytes + written, age);
            bytes += written;
            if last.bytes >= full {
                self.finish()?;
            }
        }
        self.open.iter_mut().try_for_each(|it| it.out.flush())
    }

    fn begin(&mut self) -> io::Result<&mut Open> {
        create_folder(&self.dir)?;
        self.last_number += 1;
        let segment = Segment { number: self.last_number, bytes: 0, age: Age::zero() };
        let out = BufWriter::with_capacity(64 << 10, File::create_new(segment.path(&self.dir))?);
        self.segments.push_back(segment);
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
        self.remove_oldest(|files, it| files.bytes() > room || room == 0 || it.age.get() > age)
    }

    /// Saves how old each file is, if that is due. A crash forgets only the time since.
    pub fn save_ages(&mut self, is_stopping: bool) -> io::Result<()> {
        let is_due = is_stopping || self.ages_saved.elapsed() > self.bounds.age / AGE_SAVES;
        if !is_due || self.is_empty() || !self.dir.exists() {
            return Ok(());
        }
        self.ages_saved = Instant::now();
        Ages::write(&self.dir, self.segments.iter().map(|it| (it.number, it.bytes, it.age)))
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
            oldest.remove(&self.dir)?;
            self.segments.pop_front();
            self.open.take_if(|_| self.segments.is_empty());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_ages_only_while_its_node_runs_whatever_the_clock_says() {
        let (dir, age) = (tempfile::tempdir().unwrap(), Bounds::default().age);
        let open = || Files::open(dir.path().into(), Bounds::default());
        let mut files = open();
        files.append(&mut [Entry::default()]).unwrap();
        let file = files.open_to_read(1).unwrap();
        for share in [2, 3, 5] {
            assert!(!files.is_empty(), "its history is gone");
            files.segments[0].age = Age::from(files.segments[0].age.get() + age / share);
            files.save_ages(true).unwrap();
            file.set_modified(std::time::SystemTime::now() - age * 2).unwrap();
            files = open();
            files.trim().unwrap();
        }
        assert!(files.is_empty());
    }

    #[test]
    fn a_saved_age_does_not_pass_to_later_entries() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Files::open(dir.path().into(), Bounds::default());
        for is_removed in [false, true] {
            let mut files = open();
            files.purge().unwrap();
            files.append(&mut [Entry::default()]).unwrap();
            files.segments[0].age = Age::from(std::time::Duration::from_hours(48));
            files.save_ages(true).unwrap();
            if is_removed {
                files.purge().unwrap();
                files = open();
            }
            files.append(&mut [Entry::default()]).unwrap();
            files = open();
            files.trim().unwrap();
            assert!(!files.is_empty());
        }
    }
}
