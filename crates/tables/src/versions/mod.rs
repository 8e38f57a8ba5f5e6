//! Where versions and tombstones are kept, under the keys of [`crate::rows::key`].
//!
//! Most are pruned within minutes of being written, so filing each in a B-tree would be wasted
//! work. They are appended to a [`recent`] queue, which is indexed in memory. Only when pruning is
//! held back does the queue overflow into the sorted runs of [`spilled`] entries.
//!
//! An update that is newer than all that has spilled wins over it anyway, so it is merged without
//! reading those runs. A recent entry may therefore be only part of the truth, and is joined with
//! the spilled one when an older change arrives. An insert or delete can lose to an older one, so
//! it reads every run that holds more than bare inserts.

mod blocks;
mod bulk;
mod filter;
mod known;
mod open;
mod packing;
mod recent;
mod sample;
mod scan;
mod spilled;
mod undated;
mod upgrade;
mod view;

use meshrow_core::ids::{HlcTimestamp, Micros};
use meshrow_core::rows::{Op, RowVersions, ValueRef};
use meshrow_core::threshold::{Path, Threshold};
use rusqlite::Connection;

use self::bulk::Bulk;
pub(crate) use self::known::{Known, RunReader};
pub(crate) use self::open::{Entries, Open};
pub use self::recent::Ordered;
use self::recent::Recent;
pub(crate) use self::sample::sample;
pub(crate) use self::scan::{Scan, dividers};
use self::spilled::Spilled;
pub use self::undated::UNDATED;
pub use self::upgrade::upgrade;
pub use self::view::View;
use crate::rows::direct::Direct;
use crate::rows::prepared::Prepared;
use crate::{Error, Result, file};

/// The key in `_meshrow_meta` of the time up to which versions may have been forgotten.
const PRUNED: &str = "pruned";
/// About a million changes: three minutes of a fleet that makes 6,000 a second.
pub(crate) const RECENT_BYTES: Threshold<usize> = Path::Spilling.at(48 << 20, 512);
/// The open batch's entries go to the queue early when they are this large.
const OPEN_BYTES: Threshold<usize> = Path::Spilling.at(1 << 20, 128);
/// This part of a full queue spills at a time, which takes the writer 3 to 12 ms.
const SPILL_DIVISOR: usize = 64;
/// A join packs its run if that is this many times the queue's size. Packed entries take half the room,
/// and longer to read, so an absence of a few hours makes none.
const PACKED_QUEUES: usize = 5;
/// For each byte that enters the queue, this many are joined if any wait. An entry is joined once
/// each time that the runs treble.
const JOIN_RATE: usize = 8;
/// Small batches share a step. One for each would take most of the writer's time while a join lasts.
const LEAST_JOIN_STEP: usize = 64 << 10;
/// Pruning counts this many recent entries as one, since it reads none of them. A step must drop more than a
/// batch adds, or a busy writer would never catch up.
const RECENT_PER_EFFORT: usize = 16;

pub struct Versions {
    /// What the open batch has changed. A rollback need only clear this, unless `flushed`.
    open: Open,
    /// Whether the open batch has changed `recent` or `spilled`.
    flushed: bool,
    recent: Recent,
    spilled: Spilled,
    /// The bytes that the next step of a join is to move.
    join_owed: usize,
    bulk: Option<Bulk>,
    pruned: Option<Micros>,
    save: Prepared,
    direct: Direct,
    pub recent_limit: usize,
    /// Whether every node that may get this file can read packed runs.
    pub may_pack: bool,
}

impl Versions {
    pub fn open(conn: &Connection) -> Result<Self> {
        Self::sharing(conn, &Direct::new(conn, None)?)
    }

    /// For versions that are written in these batches.
    pub fn sharing(conn: &Connection, direct: &Direct) -> Result<Self> {
        Ok(Self {
            open: Open::default(),
            flushed: false,
            recent: Recent::open(conn, direct)?,
            direct: direct.clone(),
            spilled: Spilled::open(conn)?.sharing(direct),
            join_owed: 0,
            bulk: None,
            pruned: read_pruned(conn)?,
            save: Prepared::new(conn, file::PUT_META)?,
            recent_limit: RECENT_BYTES.get(),
            may_pack: false,
        })
    }

    /// Reads them again from the file.
    pub fn reload(&mut self, conn: &Connection) -> Result<()> {
        self.recent.clear();
        let (recent_limit, may_pack) = (self.recent_limit, self.may_pack);
        *self = Self { recent_limit, may_pack, ..Self::sharing(conn, &self.direct)? };
        Ok(())
    }

    /// Exchanges what is in memory with the versions of a file whose pages this one has taken.
    pub fn swap(&mut self, other: &mut Self) {
        std::mem::swap(&mut self.recent.queue, &mut other.recent.queue);
        self.spilled.swap(&mut other.spilled);
        std::mem::swap(&mut self.pruned, &mut other.pruned);
    }

    /// Enough of a key's versions to merge an `op` at `stamp`. The default stamp gives them all.
    pub fn get(&mut self, key: &[u8], stamp: HlcTimestamp, op: Op) -> Result<Option<RowVersions>> {
        let mut versions = RowVersions::default();
        Ok(self.read(key, stamp, op, &mut versions)?.then_some(versions))
    }

    /// The same, in the memory that `out` has. Says `false` if there are none.
    pub fn read(
        &mut self,
        key: &[u8],
        stamp: HlcTimestamp,
        op: Op,
        out: &mut RowVersions,
    ) -> Result<bool> {
        let is_recent = self.known().read_recent(key, out)?;
        self.pass(key, is_recent)?;
        let is_in_order = self.bulk.as_ref().is_some_and(Bulk::is_in_order);
        Ok(lay_over(is_recent, out, self.spilled.get(key, stamp.time, op, is_in_order)?))
    }

    /// The stamp of a key's winning insert or delete, however old, or else the default. `known` is what
    /// [`read`](Self::read) has just given for the key.
    pub fn since(&mut self, key: &[u8], known: &RowVersions) -> Result<HlcTimestamp> {
        if known.life.since != HlcTimestamp::default() {
            return Ok(known.life.since);
        }
        self.spilled.since(key, self.bulk.as_ref().is_some_and(Bulk::is_in_order))
    }

    pub fn put(&mut self, key: &[u8], versions: RowVersions) -> Result<()> {
        self.set(key, &versions)
    }

    /// The same for borrowed versions.
    pub fn set(&mut self, key: &[u8], versions: &RowVersions) -> Result<()> {
        check(versions);
        if !self.put_in_run(key, versions)? {
            self.open.put(key, versions);
        }
        self.bound()
    }

    /// For entries that lanes have made. Call [`bound`](Self::bound) afterwards.
    pub fn of_batch(&mut self) -> &mut Open {
        assert!(self.bulk.is_none(), "work in bulk has no lanes");
        &mut self.open
    }

    /// Keeps the open batch's entries within their memory.
    pub fn bound(&mut self) -> Result<()> {
        if self.open.bytes() >= OPEN_BYTES.get() { self.flush() } else { Ok(()) }
    }

    /// Lays a key's whole encoded versions over what it has. Keys must come in order, with no
    /// `put` between them, and `get` sees them only after the next flush.
    pub fn append(&mut self, key: &[u8], versions: &[u8]) -> Result<()> {
        if !self.spilled.has_open_run() {
            self.spill_all()?;
        }
        self.spilled.add(key, versions)
    }

    /// Makes one run of the whole queue, and frees its memory.
    pub fn spill_all(&mut self) -> Result<()> {
        self.flush()?;
        self.flushed = true;
        self.spill_to(0)?;
        self.recent.clear();
        Ok(())
    }

    /// Writes the open batch's entries into the file. Call it before each commit.
    pub fn flush(&mut self) -> Result<()> {
        self.close_run()?;
        let Some(chunk) = self.open.take() else { return Ok(()) };
        self.flushed = true;
        self.join_owed += JOIN_RATE * chunk.len();
        // A shadow may have left the queue far over its limit.
        let floor = self.recent.bytes().saturating_sub(chunk.len()).max(self.recent_limit);
        self.recent.push(chunk)?;
        if self.recent.bytes() > self.recent_limit {
            self.spill_to(floor - self.recent_limit / SPILL_DIVISOR)?;
        }
        if self.join_owed < LEAST_JOIN_STEP.min(self.recent_limit) {
            return Ok(());
        }
        let step = std::mem::take(&mut self.join_owed);
        if self.spilled.is_joining() {
            self.direct.begin_own_sql()?;
        }
        self.spilled
            .join_step(step, self.may_pack.then(|| self.recent_limit.saturating_mul(PACKED_QUEUES)))
    }

    /// Makes a run of the queue's oldest entries, leaving at most `bytes`.
    fn spill_to(&mut self, bytes: usize) -> Result<()> {
        let mut entries = self.recent.pop_sorted(bytes)?;
        self.direct.begin_own_sql()?;
        self.spilled.open_run(entries.count());
        while let Some((key, versions)) = entries.entry() {
            self.spilled.add(key, versions)?;
            entries.advance();
        }
        self.spilled.close_run()
    }

    pub fn committed(&mut self) {
        self.flushed = false;
    }

    pub fn rolled_back(&mut self, conn: &Connection) -> Result<()> {
        self.open.clear();
        if self.flushed { self.reload(conn) } else { Ok(()) }
    }

    /// As of the last flush. One that a recent entry has replaced counts until their runs are joined.
    pub fn tombstones(&self) -> u64 {
        self.recent.tombstones() + self.spilled.tombstones()
    }

    /// Versions up to this time may have been forgotten. It is kept in the file, so that it stays
    /// true of a snapshot.
    pub fn pruned(&self) -> Micros {
        self.pruned.unwrap_or(0)
    }

    pub fn knows_pruned(&self) -> bool {
        self.pruned.is_some()
    }

    pub fn set_pruned(&mut self, point: Micros) -> Result<()> {
        (self.flushed, self.pruned) = (true, Some(point));
        let (key, value) = (ValueRef::Text(PRUNED.as_bytes()), point.to_le_bytes());
        self.save.execute([key, ValueRef::Blob(&value)]).map(drop)
    }

    pub fn needs_pruning(&self, point: Micros) -> bool {
        self.recent.oldest().is_some_and(|time| time <= point) || self.spilled.needs_pruning(point)
    }

    /// Drops entries that have nothing newer than `point`, with the effort of about `budget` spilled ones.
    pub fn prune(&mut self, point: Micros, mut budget: usize) -> Result<()> {
        self.flushed = true;
        if point > self.pruned() {
            self.set_pruned(point)?;
        }
        // First, or a spilled entry would show again when the recent one over it goes.
        self.spilled.expire(point)?;
        while budget > 0 && self.recent.oldest().is_some_and(|time| time <= point) {
            budget = budget.saturating_sub(self.recent.pop()?.div_ceil(RECENT_PER_EFFORT));
        }
        self.spilled.sweep(budget)
    }
}

/// How far a file's versions may have been forgotten, if it says so.
/// The time up to which a file says that it may have forgotten versions and tombstones.
pub fn pruned_in(conn: &Connection) -> Result<Micros> {
    Ok(read_pruned(conn)?.unwrap_or(0))
}

pub(crate) fn read_pruned(conn: &Connection) -> Result<Option<Micros>> {
    let bytes = file::read_meta(conn, PRUNED)?.map(|bytes| bytes.try_into());
    Ok(bytes.transpose().map_err(|_| damaged())?.map(Micros::from_le_bytes))
}

fn join(newer: Option<RowVersions>, older: Option<RowVersions>) -> Option<RowVersions> {
    match (newer, older) {
        (Some(newer), Some(older)) => Some(newer.over(older)),
        (newer, older) => newer.or(older),
    }
}

/// Does as [`join`] in place, and says whether either had any.
fn lay_over(has_newer: bool, newer: &mut RowVersions, older: Option<RowVersions>) -> bool {
    match older {
        None => return has_newer,
        Some(older) if has_newer => newer.lay_over(&older),
        Some(older) => *newer = older,
    }
    true
}

fn check(versions: &RowVersions) {
    assert!(versions.is_well_formed(), "a merge went wrong: {:?}", versions.life);
}

fn decode(bytes: &[u8]) -> Result<RowVersions> {
    RowVersions::decode(bytes).ok_or_else(damaged)
}

pub(crate) fn damaged() -> Error {
    Error::Damaged("a row's versions do not decode".into())
}

#[cfg(test)]
mod tests;
