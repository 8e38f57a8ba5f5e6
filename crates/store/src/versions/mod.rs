//! Where versions and delete markers are kept, under the keys of [`crate::key`].
//!
//! Most are pruned within minutes of being written, so filing each in a B-tree would be wasted
//! work. They are appended to a [`recent`] queue, which is indexed in memory. Only when pruning is
//! held back does the queue overflow into the sorted table of [`spilled`] entries.
//!
//! A change that is newer than all that has spilled wins over it anyway, so it is merged without
//! reading that table. A recent entry may therefore be only part of the truth, and is joined with
//! the spilled one when an older change arrives.

mod recent;
mod spilled;

use foldhash::HashMap;
use meshrow_core::ids::{Micros, Stamp};
use meshrow_core::rows::RowVersions;
use rusqlite::Connection;

use self::recent::{Chunk, Recent};
use self::spilled::Spilled;
use crate::{Error, Result};

pub(crate) const SCHEMA: [&str; 2] = [recent::SCHEMA, spilled::SCHEMA];

/// About a million changes: three minutes of a fleet that makes 6,000 a second.
pub(crate) const RECENT_BYTES: usize = 48 << 20;
/// The open batch's entries go to the queue early when there are this many, or this large.
const OPEN_ENTRIES: usize = 4096;
const OPEN_BYTES: usize = 1 << 20;

pub(crate) struct Versions {
    /// What the open batch has changed. A rollback need only clear this, unless `flushed`.
    open: HashMap<Vec<u8>, RowVersions>,
    open_bytes: usize,
    /// Whether the open batch has changed `recent` or `spilled`.
    flushed: bool,
    recent: Recent,
    spilled: Spilled,
    pub recent_limit: usize,
    /// Set for the rest of a batch that merges another file. Its keys come once each and in order,
    /// so the queue would only hold them in memory on their way to the table.
    pub merging: bool,
}

impl Versions {
    pub fn open(conn: &Connection) -> Result<Self> {
        Ok(Self {
            open: HashMap::default(),
            open_bytes: 0,
            flushed: false,
            recent: Recent::open(conn)?,
            spilled: Spilled::open(conn)?,
            recent_limit: RECENT_BYTES,
            merging: false,
        })
    }

    /// Reads them again from the file.
    pub fn reload(&mut self, conn: &Connection) -> Result<()> {
        self.recent.clear();
        *self = Self { recent_limit: self.recent_limit, ..Self::open(conn)? };
        Ok(())
    }

    /// Enough of a key's versions to merge a change at `stamp`. The default stamp gives them all.
    pub fn get(&mut self, key: &[u8], stamp: Stamp) -> Result<Option<RowVersions>> {
        let recent = match self.open.get(key) {
            Some(versions) => Some(versions.clone()),
            None => self.recent.get(key).map(decode).transpose()?,
        };
        if !self.spilled.reaches(stamp.time) {
            return Ok(recent);
        }
        Ok(join(recent, self.spilled.get(key)?))
    }

    pub fn put(&mut self, key: &[u8], versions: RowVersions) -> Result<()> {
        if self.merging && !self.open.contains_key(key) && self.recent.get(key).is_none() {
            self.flushed = true;
            return self.spilled.add(key, versions);
        }
        let hidden = versions.hidden.iter().map(|cell| cell.1.as_ref().identity().2.len());
        self.open_bytes += key.len() + size_of_val(&*versions.assigned) + hidden.sum::<usize>();
        self.open.insert(key.to_vec(), versions);
        if self.open.len() >= OPEN_ENTRIES || self.open_bytes >= OPEN_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Writes the open batch's entries into the file. Call it before each commit.
    pub fn flush(&mut self) -> Result<()> {
        if self.merging {
            self.spilled.save()?;
        }
        if self.open.is_empty() {
            return Ok(());
        }
        (self.flushed, self.open_bytes) = (true, 0);
        self.recent.push(Chunk::of(self.open.drain()))?;
        while self.recent.bytes() > self.recent_limit {
            let mut entries = Vec::new();
            self.recent.pop(|key, versions| entries.push((key.to_vec(), decode(versions))))?;
            entries.sort_unstable_by(|a, b| a.0.cmp(&b.0));
            for (key, versions) in entries {
                self.spilled.add(&key, versions?)?;
            }
            self.spilled.save()?;
        }
        Ok(())
    }

    pub fn committed(&mut self) {
        (self.flushed, self.merging) = (false, false);
    }

    pub fn rolled_back(&mut self, conn: &Connection) -> Result<()> {
        self.open.clear();
        (self.open_bytes, self.merging) = (0, false);
        if self.flushed { self.reload(conn) } else { Ok(()) }
    }

    /// As of the last flush. One that a recent entry has replaced counts until that spills.
    pub fn markers(&self) -> u64 {
        self.recent.markers() + self.spilled.markers()
    }

    pub fn needs_pruning(&self, point: Micros) -> bool {
        self.recent.oldest().is_some_and(|time| time <= point) || self.spilled.needs_pruning(point)
    }

    /// Drops about `budget` of the entries that have nothing newer than `point`.
    pub fn prune(&mut self, point: Micros, mut budget: usize) -> Result<()> {
        self.flushed = true;
        // First, or a spilled entry would show again when the recent one over it goes.
        self.spilled.expire(point)?;
        while budget > 0 && self.recent.oldest().is_some_and(|time| time <= point) {
            budget = budget.saturating_sub(self.recent.pop(|_, _| {})?);
        }
        self.spilled.sweep(budget)
    }

    /// Visits every key's whole versions, in two runs that are each in key order.
    pub fn for_each(
        &mut self,
        mut visit: impl FnMut(&[u8], &RowVersions) -> Result<()>,
    ) -> Result<()> {
        self.flush()?;
        let mut recent: Vec<_> = self.recent.entries().collect();
        recent.sort_unstable();
        for (key, versions) in recent {
            let spilled = if self.spilled.reaches(0) { self.spilled.get(key)? } else { None };
            join(Some(decode(versions)?), spilled).map_or(Ok(()), |whole| visit(key, &whole))?;
        }
        self.spilled.for_each(|key, versions| match self.recent.get(key) {
            Some(_) => Ok(()),
            None => visit(key, versions),
        })
    }
}

fn join(newer: Option<RowVersions>, older: Option<RowVersions>) -> Option<RowVersions> {
    match (newer, older) {
        (Some(newer), Some(older)) => Some(newer.over(older)),
        (newer, older) => newer.or(older),
    }
}

fn decode(bytes: &[u8]) -> Result<RowVersions> {
    RowVersions::decode(bytes).ok_or_else(damaged)
}

fn damaged() -> Error {
    Error::Damaged("a row's versions do not decode".into())
}
