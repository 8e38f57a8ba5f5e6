//! What was cut from the end of the log.
//!
//! A last batch with holes was either never synced, or synced, acknowledged and then damaged. The log
//! cannot tell which. So its bytes go into a file of their own, for a caller that may know more.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use crate::mark::Mark;
use crate::segment::{self, Segment};
use crate::{Error, Position, Record, files, format, scan};

const NEW: &str = "cut";
const KEPT: &str = "lost";

/// A file that is laid out like the segment that it was cut from, with a hole in place of the rest.
#[derive(Debug)]
pub struct Cut(PathBuf);

impl Cut {
    /// Saves these bytes of the segment. On a full disk the file may have only its name.
    pub(crate) fn save(dir: &Path, segment: &Segment, bytes: Range<u64>) -> io::Result<()> {
        let name = format!("{:016x}-{:08x}.{NEW}", segment.start, bytes.start);
        let (mut from, mut to) = (&segment.file, File::create(dir.join(name))?);
        let mut copy = || {
            to.write_all(&format::encode_segment_header(segment.log_id, segment.start))?;
            from.seek(SeekFrom::Start(bytes.start))?;
            to.seek(SeekFrom::Start(bytes.start))?;
            io::copy(&mut from.take(bytes.end - bytes.start), &mut to)?;
            to.sync_all()
        };
        copy().unwrap_or_else(|error| tracing::warn!("cannot keep the log's end: {error}"));
        files::sync_dir(dir)
    }

    /// Drops the newest segment's records from `position` on, for a caller that knows them to be only
    /// a part of their batch. The log must then be opened again.
    pub fn drop_from(dir: &Path, position: Position) -> io::Result<()> {
        let Some(&start) = segment::list(dir)?.last() else { return Ok(()) };
        // The mark may never say too much, so it goes first.
        let mark = Mark::open_file(dir)?;
        mark.set_len(0).and_then(|()| mark.sync_all())?;
        let file = File::options().write(true).open(segment::path(dir, start))?;
        file.set_len(position.saturating_sub(start).max(format::SEGMENT_HEADER))?;
        file.sync_all()
    }

    /// Those of the log in `dir`, oldest first.
    pub fn list(dir: &Path) -> Vec<Self> {
        let paths = dir.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
        let is_cut = |path: &PathBuf| path.extension().is_some_and(|it| it == NEW || it == KEPT);
        let mut paths: Vec<_> = paths.filter(is_cut).collect();
        paths.sort();
        paths.into_iter().map(Self).collect()
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Whether it has yet to be [kept](Self::keep) or removed.
    pub fn is_new(&self) -> bool {
        self.0.extension().is_some_and(|it| it == NEW)
    }

    pub fn keep(self) -> io::Result<()> {
        fs::rename(&self.0, self.0.with_extension(KEPT))
    }

    /// The records in it that are whole.
    pub fn records(&self) -> Result<Vec<Record>, Error> {
        let name = self.0.file_name().and_then(|name| name.to_str()?.get(..16));
        let start = name.and_then(|start| u64::from_str_radix(start, 16).ok()).unwrap_or(0);
        let segment = match Segment::of(File::open(&self.0)?, start) {
            Err(Error::Damaged(_)) => return Ok(Vec::new()),
            other => other?,
        };
        let offsets = scan::whole_records(&segment)?.into_iter();
        offsets.map(|offset| Ok(segment.read(offset)?.0)).collect()
    }
}
