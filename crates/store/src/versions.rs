//! The side table of versions and delete markers, keyed as in [`crate::key`].

use meshrow_core::ids::Micros;
use meshrow_core::rows::{RowVersions, ValueRef};
use rusqlite::Connection;

use crate::prepared::{Prepared, Run};
use crate::{Error, Result};

pub(crate) const SCHEMA: &str = "CREATE TABLE _meshrow_versions \
    (key BLOB NOT NULL PRIMARY KEY, versions BLOB NOT NULL) WITHOUT ROWID";

/// How far pruning has come.
///
/// It sweeps the whole table whenever the prune point has moved. The table holds little besides
/// what the next few sweeps will remove, so this costs less than an index by age would.
#[derive(Clone, Default)]
struct Sweep {
    /// The point at which the last whole sweep began.
    done: Micros,
    /// The point at which the running sweep began, and the last key that it looked at.
    running: Option<(Micros, Vec<u8>)>,
}

pub(crate) struct Versions {
    select: Prepared,
    replace: Prepared,
    delete: Prepared,
    scan: Prepared,
    sweep: Sweep,
    buffer: Vec<u8>,
    pub markers: u64,
}

impl Versions {
    pub fn open(conn: &Connection, markers: u64) -> Result<Self> {
        let prepare = |sql| Prepared::new(conn, sql);
        Ok(Self {
            select: prepare("SELECT versions FROM _meshrow_versions WHERE key = ?")?,
            replace: prepare("INSERT OR REPLACE INTO _meshrow_versions VALUES (?, ?)")?,
            delete: prepare("DELETE FROM _meshrow_versions WHERE key = ?")?,
            scan: prepare(
                "SELECT key, versions FROM _meshrow_versions WHERE key > ? ORDER BY key",
            )?,
            sweep: Sweep::default(),
            buffer: Vec::new(),
            markers,
        })
    }

    pub fn get(&mut self, key: &[u8]) -> Result<Option<RowVersions>> {
        let mut run = self.select.run([ValueRef::Blob(key)])?;
        run.step()?.then(|| read(&run, 0)).transpose()
    }

    pub fn put(&mut self, key: &[u8], versions: &RowVersions, was_marker: bool) -> Result<()> {
        self.buffer.clear();
        versions.encode(&mut self.buffer);
        self.replace.execute([ValueRef::Blob(key), ValueRef::Blob(&self.buffer)])?;
        self.markers += u64::from(versions.is_marker());
        self.markers = self.markers.saturating_sub(u64::from(was_marker));
        Ok(())
    }

    /// Up to `limit` entries that follow the key `after`.
    pub fn page(&mut self, after: &[u8], limit: usize) -> Result<Vec<(Vec<u8>, RowVersions)>> {
        let mut run = self.scan.run([ValueRef::Blob(after)])?;
        let mut entries = Vec::new();
        while entries.len() < limit && run.step()? {
            entries.push((run.get(0).identity().2.to_vec(), read(&run, 1)?));
        }
        Ok(entries)
    }

    pub fn needs_pruning(&self, point: Micros) -> bool {
        point > self.sweep.done
    }

    /// Looks at up to `budget` entries, and drops those with nothing newer than `point`.
    pub fn prune(&mut self, point: Micros, budget: usize) -> Result<()> {
        let (began, after) = self.sweep.running.take().unwrap_or((point, Vec::new()));
        let mut entries = self.page(&after, budget.max(1))?;
        for (key, versions) in entries.iter().filter(|entry| entry.1.newest().time <= point) {
            self.delete.execute([ValueRef::Blob(key)])?;
            self.markers = self.markers.saturating_sub(u64::from(versions.is_marker()));
        }
        let full = entries.len() >= budget;
        match entries.pop().filter(|_| full) {
            Some((last, _)) => self.sweep.running = Some((began, last)),
            None => self.sweep.done = began,
        }
        Ok(())
    }
}

fn read(run: &Run<'_>, column: usize) -> Result<RowVersions> {
    RowVersions::decode(run.get(column).identity().2)
        .ok_or_else(|| Error::Storage("a row's versions are damaged".into()))
}
