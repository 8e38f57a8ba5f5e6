//! The versions of a large transaction that only a shadow holds, and that has no stamp yet.
//!
//! They have the time [`UNDATED`], which beats every other. In a run, that stands for the run's newest
//! time. So the transaction gets its stamp in one short step, however many rows it has.

use meshrow_core::ids::Micros;
use meshrow_core::rows::RowVersions;
use meshrow_core::threshold::{Path, Threshold};

use super::{Versions, decode};
use crate::Result;

/// No transaction that can be decoded has this time.
pub const UNDATED: Micros = Micros::MAX / 2 + 1;
/// This much of the queue takes a few milliseconds to write again.
const QUICK_BYTES: Threshold<usize> = Path::Spilling.at(1 << 20, 64);

/// Gives one entry after another a time in place of [`UNDATED`].
pub(super) struct Dater {
    time: Micros,
    /// The last entry's versions, before and after. Most neighbours have the same.
    last: [Vec<u8>; 2],
    /// The latest time in any entry so far.
    pub newest: Micros,
}

impl Dater {
    pub fn new(time: Micros) -> Self {
        Self { time, last: Default::default(), newest: 0 }
    }

    pub fn date(&mut self, encoded: &[u8]) -> Result<&[u8]> {
        let [before, after] = &mut self.last;
        if *before != *encoded {
            let mut versions = decode(encoded)?;
            let RowVersions { life, assigned, .. } = &mut versions;
            let of_life = [&mut life.since, &mut life.era, &mut life.deleted];
            let stamps = assigned.iter_mut().map(|(_, stamp)| stamp).chain(of_life);
            let times = stamps.map(|stamp| &mut stamp.time).chain([&mut life.displaced]);
            times.filter(|time| **time == UNDATED).for_each(|time| *time = self.time);
            self.newest = versions.newest().max(self.newest);
            encoded.clone_into(before);
            after.clear();
            versions.encode(after);
        }
        Ok(after)
    }
}

/// Whether these entries may have that time.
pub(super) fn may_be_in(entries: &[u8]) -> bool {
    memchr::memmem::find(entries, &UNDATED.to_le_bytes()).is_some()
}

impl Versions {
    /// Whether [`date`](Self::date) would take long, unless the queue is spilled first.
    pub fn is_slow_to_date(&self) -> bool {
        self.recent.undated_bytes() > QUICK_BYTES.get()
    }

    /// Gives the transaction a time that is later than all others. Releases before the fleet's format 4
    /// must find it in each entry, so unless `has_format_4` the runs are written again.
    pub fn date(&mut self, time: Micros, has_format_4: bool) -> Result<()> {
        self.flush()?;
        self.flushed = true;
        self.direct.begin_own_sql()?;
        self.recent.date(time)?;
        self.spilled.date(time, !has_format_4)
    }

    /// Replaces all that is known of a key, whatever the transaction has done to it.
    pub fn restore(&mut self, key: &[u8], versions: RowVersions) -> Result<()> {
        self.flushed = true;
        self.direct.begin_own_sql()?;
        self.spilled.remove_undated(key)?;
        self.put(key, versions)
    }
}
