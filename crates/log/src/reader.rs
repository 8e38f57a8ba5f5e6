//! Reading synced records, from any thread.

use std::collections::VecDeque;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use meshrow_core::engine::Want;
use meshrow_core::ids::OriginId;

use crate::format::SEGMENT_HEADER;
use crate::index::{self, Part};
use crate::segment::{self, Segment};
use crate::{Error, Position, Record};

/// A view of the log's synced records. Clones share it.
#[derive(Clone, Debug)]
pub struct Reader {
    parts: Arc<RwLock<Vec<Part>>>,
    floor: Position,
}

/// The answer to a pull.
#[derive(Debug, Default)]
pub struct Pulled {
    /// In log order, which is an order in which they can be applied.
    pub records: Vec<Record>,
    /// About how many wanted bytes did not fit. Zero only if nothing remains.
    pub remaining: u64,
}

impl Reader {
    pub(crate) fn new(parts: Vec<Part>, floor: Position) -> Self {
        Self { parts: Arc::new(RwLock::new(parts)), floor }
    }

    /// The segments, oldest first. There is always one.
    pub(crate) fn parts(&self) -> RwLockReadGuard<'_, Vec<Part>> {
        self.parts.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn parts_mut(&self) -> RwLockWriteGuard<'_, Vec<Part>> {
        self.parts.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// Where the oldest kept segment begins.
    pub fn start(&self) -> Position {
        self.parts().first().map_or(0, |part| part.segment.start)
    }

    /// Where the synced records end.
    pub fn end(&self) -> Position {
        self.parts().last().map_or(0, Part::end)
    }

    /// Whether `test` holds for the open file of any segment, and the path that it should have in `dir`.
    pub fn any_segment(&self, dir: &Path, test: impl Fn(&File, &Path) -> bool) -> bool {
        let parts = self.parts();
        parts.iter().any(|it| test(&it.segment.file, &segment::path(dir, it.segment.start)))
    }

    /// The newest version of `origin` that the log has.
    pub fn last_version(&self, origin: OriginId) -> Option<u64> {
        self.parts().iter().rev().find_map(|part| part.last_version(origin))
    }

    /// Where the oldest segment begins that has a version of some origin later than `held` gives.
    pub fn first_beyond(&self, held: impl Fn(OriginId) -> u64) -> Option<Position> {
        let parts = self.parts();
        let is_beyond = |part: &&Part| part.last_versions().any(|(it, last)| last > held(it));
        parts.iter().find(is_beyond).map(|part| part.segment.start)
    }

    /// The last record of each run of versions that goes beyond what `held` gives, with the position
    /// after it. It leaves out those that are given up or damaged.
    pub fn last_beyond(
        &self,
        held: impl Fn(OriginId) -> u64,
    ) -> impl Iterator<Item = (Position, Record)> {
        let ends = Vec::from_iter(self.parts().iter().flat_map(|part| part.ends_beyond(&held)));
        ends.into_iter().filter_map(|at| self.replay(at).ok()?.next()?.ok())
    }

    /// Reads wanted records until their payloads reach `budget` bytes.
    ///
    /// Returns `None` if any wanted version is gone: trimmed, never logged here, or damaged.
    pub fn pull(&self, wants: &[Want], budget: u64) -> Option<Pulled> {
        let plan = index::plan(&self.parts(), wants, budget)?;
        let (mut records, mut bytes) = (Vec::new(), 0);
        for (segment, mut offsets) in plan.stops {
            offsets.sort_unstable();
            offsets.dedup();
            for offset in offsets {
                if bytes >= budget {
                    break;
                }
                let (record, _) = segment
                    .read(offset.into())
                    .inspect_err(|error| tracing::error!("cannot serve a peer: {error}"))
                    .ok()?;
                bytes += record.payload.len() as u64;
                records.push(record);
            }
        }
        let left = plan.count - records.len() as u64;
        let remaining = if left == 0 { 0 } else { plan.bytes.saturating_sub(bytes).max(left) };
        Some(Pulled { records, remaining })
    }

    /// The record at a position that [`crate::Log::append`] returned.
    pub fn read(&self, at: Position) -> Result<Record, Error> {
        self.history(at)?.next().ok_or(Error::OutOfRange(at))?.map(|(_, record)| record)
    }

    /// Every record from `from`, a position between records, to the present end. None of them may
    /// have been [given up](crate::Log::give_up).
    pub fn replay(&self, from: Position) -> Result<Replay, Error> {
        if from < self.floor { Err(Error::OutOfRange(from)) } else { self.history(from) }
    }

    /// The same, for records that are only looked at. They may have been given up.
    pub fn history(&self, from: Position) -> Result<Replay, Error> {
        if from < self.start() || from > self.end() {
            return Err(Error::OutOfRange(from));
        }
        let parts = self.parts();
        let ahead = parts.iter().filter(|part| part.end() > from);
        Ok(Replay { ahead: ahead.map(|part| (part.segment.clone(), part.len)).collect(), at: from })
    }

    /// Every record that was found when the log was opened or added since, stepping over damage.
    pub fn intact(&self) -> impl Iterator<Item = Result<Record, Error>> + use<> {
        self.intact_with_standing().map(|(_, record)| record)
    }

    /// The same, each with whether it was [given up](crate::Log::give_up).
    pub fn intact_with_standing(
        &self,
    ) -> impl Iterator<Item = (bool, Result<Record, Error>)> + use<> {
        let floor = self.floor;
        self.each().map(move |(at, read)| (at < floor, read.map(|(record, _)| record)))
    }

    /// Every record that can be read, each with the position after it.
    pub fn readable(&self) -> impl Iterator<Item = (Position, Record)> + use<> {
        self.each().filter_map(|(at, read)| read.ok().map(|(record, len)| (at + len, record)))
    }

    /// Each record that the index knows, with its position and its length.
    fn each(&self) -> impl Iterator<Item = (Position, Result<(Record, u64), Error>)> + use<> {
        let stops: Vec<_> = self.parts().iter().map(|p| (p.segment.clone(), p.offsets())).collect();
        stops.into_iter().flat_map(|(segment, offsets)| {
            let offsets = offsets.into_iter().map(u64::from);
            offsets.map(move |offset| (segment.start + offset, segment.read(offset)))
        })
    }

    /// The position before which records had been [given up](crate::Log::give_up) when the log was opened.
    pub fn floor(&self) -> Position {
        self.floor
    }

    /// The records of the newest segments that together have at least `bytes`.
    pub fn recent(&self, bytes: u64) -> Replay {
        let from = self.end().saturating_sub(bytes);
        let parts = self.parts();
        let ahead = parts.iter().filter(|part| part.end() > from);
        Replay { ahead: ahead.map(|part| (part.segment.clone(), part.len)).collect(), at: 0 }
    }
}

/// Records in log order, each with the position after it. It ends after the first error, and
/// trimming does not disturb it.
#[derive(Debug)]
pub struct Replay {
    ahead: VecDeque<(Arc<Segment>, u64)>,
    at: Position,
}

impl Iterator for Replay {
    type Item = Result<(Position, Record), Error>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (segment, len) = self.ahead.front()?;
            let offset = self.at.saturating_sub(segment.start).max(SEGMENT_HEADER);
            if offset >= *len {
                self.ahead.pop_front();
                continue;
            }
            return Some(match segment.read(offset) {
                Ok((record, record_len)) => {
                    self.at = segment.start + offset + record_len;
                    Ok((self.at, record))
                }
                Err(error) => {
                    self.ahead.clear();
                    Err(error)
                }
            });
        }
    }
}
