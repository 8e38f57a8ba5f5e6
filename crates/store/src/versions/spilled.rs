//! The sorted table of versions that pruning did not reach while they were recent.

use meshrow_core::ids::Micros;
use meshrow_core::rows::{RowVersions, ValueRef};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{damaged, decode, join};
use crate::prepared::Prepared;
use crate::{Result, file};

pub(super) const SCHEMA: &str = "CREATE TABLE _meshrow_spilled \
    (key BLOB NOT NULL PRIMARY KEY, versions BLOB NOT NULL) WITHOUT ROWID";

const SUMMARY: &str = "spilled";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Summary {
    entries: u64,
    markers: u64,
    /// No entry has a later time.
    newest: Micros,
    /// Entries with nothing later than this count as gone, whether or not they have been swept.
    expired: Micros,
    /// The value of `expired` when the last whole sweep began.
    swept: Micros,
}

pub(super) struct Spilled {
    summary: Summary,
    /// The value of `expired` when the running sweep began, and the last key that it looked at.
    sweep: Option<(Micros, Vec<u8>)>,
    select: Prepared,
    replace: Prepared,
    delete: Prepared,
    scan: Prepared,
    save: Prepared,
}

impl Spilled {
    pub fn open(conn: &Connection) -> Result<Self> {
        let saved = file::read_meta(conn, SUMMARY)?.map(|bytes| postcard::from_bytes(&bytes));
        let prepare = |sql| Prepared::new(conn, sql);
        Ok(Self {
            summary: saved.transpose().map_err(|_| damaged())?.unwrap_or_default(),
            sweep: None,
            select: prepare("SELECT versions FROM _meshrow_spilled WHERE key = ?")?,
            replace: prepare("INSERT OR REPLACE INTO _meshrow_spilled VALUES (?, ?)")?,
            delete: prepare("DELETE FROM _meshrow_spilled WHERE key = ?")?,
            scan: prepare("SELECT * FROM _meshrow_spilled WHERE key > ? ORDER BY key")?,
            save: prepare(file::PUT_META)?,
        })
    }

    pub fn save(&mut self) -> Result<()> {
        let summary = postcard::to_stdvec(&self.summary).expect("integers always encode");
        self.save.execute([ValueRef::Text(SUMMARY.as_bytes()), ValueRef::Blob(&summary)]).map(drop)
    }

    pub fn markers(&self) -> u64 {
        self.summary.markers
    }

    /// Whether some entry may be as new as `time`.
    pub fn reaches(&self, time: Micros) -> bool {
        self.summary.entries > 0 && self.summary.newest >= time
    }

    pub fn get(&mut self, key: &[u8]) -> Result<Option<RowVersions>> {
        Ok(self.stored(key)?.filter(|versions| !self.is_expired(versions)))
    }

    fn stored(&mut self, key: &[u8]) -> Result<Option<RowVersions>> {
        let mut run = self.select.run([ValueRef::Blob(key)])?;
        run.step()?.then(|| decode(run.get(0).identity().2)).transpose()
    }

    fn is_expired(&self, versions: &RowVersions) -> bool {
        versions.newest().time <= self.summary.expired
    }

    /// Joins a recent entry with what the table has. Call `save` afterwards.
    pub fn add(&mut self, key: &[u8], recent: RowVersions) -> Result<()> {
        let old = self.stored(key)?;
        old.iter().for_each(|old| self.uncount(old));
        let old = old.filter(|old| !self.is_expired(old));
        let (versions, mut encoded) = (join(Some(recent), old).unwrap_or_default(), Vec::new());
        if self.is_expired(&versions) {
            return self.delete.execute([ValueRef::Blob(key)]).map(drop);
        }
        versions.encode(&mut encoded);
        self.replace.execute([ValueRef::Blob(key), ValueRef::Blob(&encoded)])?;
        self.summary.entries += 1;
        self.summary.markers += u64::from(versions.is_marker());
        self.summary.newest = self.summary.newest.max(versions.newest().time);
        Ok(())
    }

    fn uncount(&mut self, versions: &RowVersions) {
        self.summary.entries = self.summary.entries.saturating_sub(1);
        self.summary.markers = self.summary.markers.saturating_sub(versions.is_marker().into());
    }

    pub fn needs_pruning(&self, point: Micros) -> bool {
        self.summary.entries > 0 && point > self.summary.swept
    }

    pub fn expire(&mut self, point: Micros) -> Result<()> {
        if self.summary.entries == 0 || point <= self.summary.expired {
            return Ok(());
        }
        self.summary.expired = point;
        self.save()
    }

    /// Looks at the next `budget` entries, and deletes those that have expired.
    ///
    /// When the prune point moves at last it passes most of the table, so a sweep of all of it
    /// costs less than an index by age would.
    pub fn sweep(&mut self, budget: usize) -> Result<()> {
        if budget == 0 || !self.needs_pruning(self.summary.expired) {
            return Ok(());
        }
        let (began, after) = self.sweep.take().unwrap_or((self.summary.expired, Vec::new()));
        let mut entries = self.page(&after, budget)?;
        for (key, versions) in &entries {
            if self.is_expired(versions) {
                self.delete.execute([ValueRef::Blob(key)])?;
                self.uncount(versions);
            }
        }
        let more = entries.len() == budget && self.summary.entries > 0;
        match entries.pop().filter(|_| more) {
            Some((last, _)) => self.sweep = Some((began, last)),
            None => self.summary.swept = began,
        }
        self.save()
    }

    pub fn for_each(
        &mut self,
        mut visit: impl FnMut(&[u8], &RowVersions) -> Result<()>,
    ) -> Result<()> {
        let mut after = Vec::new();
        loop {
            let mut page = self.page(&after, 1024)?;
            let mut kept = page.iter().filter(|(_, versions)| !self.is_expired(versions));
            kept.try_for_each(|(key, versions)| visit(key, versions))?;
            let Some((last, _)) = page.pop() else { return Ok(()) };
            after = last;
        }
    }

    /// Up to `limit` entries that follow the key `after`.
    fn page(&mut self, after: &[u8], limit: usize) -> Result<Vec<(Vec<u8>, RowVersions)>> {
        let mut run = self.scan.run([ValueRef::Blob(after)])?;
        let mut entries = Vec::new();
        while entries.len() < limit && run.step()? {
            entries.push((run.get(0).identity().2.to_vec(), decode(run.get(1).identity().2)?));
        }
        Ok(entries)
    }
}
