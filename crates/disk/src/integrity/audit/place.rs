//! Where the audit is, and whether it hurries. A file keeps that, so that restarts starve no table.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use meshrow_core::rows::TableId;
use meshrow_schema::{Catalog, Table};
use meshrow_store::Bound;
use serde::{Deserialize, Serialize};

use crate::directory::vote::{read_checked, write_checked};

const FILE: &str = "audit";
/// A hurry lasts for this many whole passes. Each is with another peer, since one may share the damage.
const QUICK_PASSES: u8 = 2;
/// A pass saves its place this often, so a short one never does.
const SAVE_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Saved {
    /// Ids outlast schema changes, and so do keys. It is 0 until a pass begins.
    table: TableId,
    after: Bound,
    /// With the one that is under way.
    quick_passes: u8,
}

pub struct Place {
    path: PathBuf,
    now: Saved,
    saved: Option<Saved>,
    save_at: Instant,
}

impl Place {
    /// Tables that come without a place, as from a backup, have never been compared, so it hurries.
    pub fn load(db_path: &Path, has_tables: bool) -> Self {
        let path = db_path.with_file_name(FILE);
        let saved = fs::read(&path).ok().and_then(|bytes| read_checked::<Saved>(&bytes));
        let first = Saved { quick_passes: QUICK_PASSES * u8::from(has_tables), ..Saved::default() };
        let now = saved.clone().unwrap_or(first);
        let mut place = Self { path, now, saved, save_at: Instant::now() };
        place.save();
        place
    }

    fn is_at_start(&self) -> bool {
        self.now.table == 0
    }

    pub fn is_quick(&self) -> bool {
        self.now.quick_passes > 0
    }

    /// Whether this is a hurry's last pass.
    pub fn is_second_opinion(&self) -> bool {
        self.now.quick_passes == 1
    }

    /// The table to compare next, and the key after which to begin. Gives `None` at the end of a pass.
    pub fn next<'c>(&mut self, catalog: &'c Catalog) -> Option<(&'c Table, Bound)> {
        if self.is_at_start() {
            self.save_at = Instant::now() + SAVE_EVERY;
        }
        let table = catalog.tables.iter().find(|table| table.id >= self.now.table)?;
        if table.id != self.now.table {
            (self.now.table, self.now.after) = (table.id, Bound::new());
        }
        Some((table, self.now.after.clone()))
    }

    /// Moves past a range. An empty bound is the end of its table.
    pub fn advance(&mut self, until: Bound) {
        self.now.table += TableId::from(until.is_empty());
        self.now.after = until;
        if Instant::now() >= self.save_at {
            self.save();
        }
    }

    pub fn end_pass(&mut self) {
        let quick_passes = self.now.quick_passes.saturating_sub(1);
        self.now = Saved { quick_passes, ..Saved::default() };
        self.save();
    }

    /// Call it on any sign of damage, which seldom stops at one range.
    pub fn hurry(&mut self) {
        self.now.quick_passes = QUICK_PASSES + u8::from(!self.is_at_start());
    }

    /// A failure costs only the place.
    pub fn save(&mut self) {
        self.save_at = Instant::now() + SAVE_EVERY;
        if self.saved.as_ref() != Some(&self.now) && write_checked(&self.path, &self.now).is_ok() {
            self.saved = Some(self.now.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_outlasts_restarts_and_schema_changes_but_not_its_table() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("data.db");
        let ddl = ["a", "b", "c"].map(|name| format!("CREATE TABLE {name} (k PRIMARY KEY)"));
        let mut catalog = Catalog::from_ddl(&ddl).unwrap();
        let mut place = Place::load(&path, false);
        for until in [Vec::new(), vec![7.into()]] {
            place.next(&catalog);
            place.advance(until);
        }
        place.save();

        let mut place = Place::load(&path, true);
        let mut next = |catalog: &Catalog| place.next(catalog).map(|it| (it.0.id, it.1));
        catalog.tables.remove(0);
        assert_eq!(next(&catalog), Some((2, vec![7.into()])));
        catalog.tables.remove(0);
        assert_eq!(next(&catalog), Some((3, Vec::new())));
        assert!(!place.is_quick());

        fs::write(dir.path().join(FILE), "damaged").unwrap();
        assert!(Place::load(&path, true).is_quick());
    }
}
