//! The tables that this node refuses, and the file `refused` that keeps them through a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use meshrow_core::rows::TableId;
use meshrow_schema::Catalog;
use meshrow_store::refused::{self, EVERY_TABLE};
use serde::{Deserialize, Serialize};

use super::Audit;
use super::message::Key;
use crate::directory::vote::{read_checked, write_checked};
use crate::writer::command::ShowFile;
use crate::{Error, Notice};

const FILE: &str = "refused";

#[derive(Clone, Serialize, Deserialize)]
pub struct Refusal {
    /// It may have keys and values, so it is for status and not for the log.
    pub reason: String,
    /// The row whose sides were counted, if that was the cause.
    pub witness: Option<Key>,
    /// Members that did not answer could have turned that count. The file lists these after all the
    /// refusals, where 0.6.0 does not look.
    #[serde(skip)]
    pub is_tentative: bool,
}

pub struct Refusals {
    path: PathBuf,
    tables: BTreeMap<TableId, Refusal>,
    /// As of the audit's last look at the schema.
    names: BTreeMap<TableId, String>,
    is_saved: bool,
}

fn decode(bytes: &[u8]) -> Option<BTreeMap<TableId, Refusal>> {
    let (mut tables, tentative): (BTreeMap<TableId, Refusal>, Vec<TableId>) =
        read_checked(bytes).or_else(|| Some((read_checked(bytes)?, Vec::new())))?;
    tables.iter_mut().for_each(|(id, it)| it.is_tentative = tentative.contains(id));
    Some(tables)
}

impl Refusals {
    /// A file that cannot be read may have named any table.
    pub fn load(db_path: &Path) -> Self {
        let path = db_path.with_file_name(FILE);
        let tables = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Some(BTreeMap::new()),
            bytes => bytes.ok().and_then(|bytes| decode(&bytes)),
        };
        let tables = tables.unwrap_or_else(|| {
            let reason = format!("{} cannot be read", path.display());
            [(EVERY_TABLE, Refusal { reason, witness: None, is_tentative: false })].into()
        });
        refused::set(tables.keys().copied().collect());
        Self { path, tables, names: BTreeMap::new(), is_saved: true }
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn has(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn tables(&self) -> Vec<TableId> {
        self.tables.keys().copied().collect()
    }

    /// Also says whether each is [tentative](Refusal::is_tentative).
    pub fn witnesses(&self) -> Vec<(TableId, Key, bool)> {
        self.tables
            .iter()
            .filter_map(|(id, it)| Some((*id, it.witness.clone()?, it.is_tentative)))
            .collect()
    }

    /// One for each table.
    pub fn warnings(&self) -> Vec<String> {
        let warning = |(id, Refusal { reason, .. }): (_, &Refusal)| {
            let name = self.names.get(id).map_or("a table", String::as_str);
            format!(
                "this node refuses {name}, whose rows differ from its peers': {reason}. Compare \
                 the nodes with `meshrow verify`, and then run `meshrow choose NODE TABLE`"
            )
        };
        self.tables.iter().map(warning).collect()
    }

    /// Call it once a donor's file has taken the place of all that this node had.
    pub fn clear(&mut self) {
        self.change(BTreeMap::clear);
    }

    /// Follows renames and drops. Says whether the set of tables has changed.
    pub fn fit_to(&mut self, catalog: &Catalog) -> bool {
        let is_gone = |id: &TableId| catalog.table_by_id(*id).is_none();
        let has_changed = self.tables.keys().any(is_gone);
        if has_changed || !self.is_saved {
            self.change(|tables| {
                if let Some(refusal) = tables.remove(&EVERY_TABLE) {
                    tables.extend(catalog.tables.iter().map(|it| (it.id, refusal.clone())));
                }
                tables.retain(|id, _| !is_gone(id));
            });
        }
        let named = self.tables.keys().filter_map(|id| catalog.table_by_id(*id));
        self.names = named.map(|table| (table.id, table.name.clone())).collect();
        has_changed
    }

    /// The change holds even if it cannot be saved. [`Self::fit_to`] then tries again.
    fn change(&mut self, change: impl FnOnce(&mut BTreeMap<TableId, Refusal>)) {
        let was_empty = self.is_empty() && self.is_saved;
        change(&mut self.tables);
        if !(was_empty && self.is_empty()) {
            let tentative = self.tables.iter().filter(|it| it.1.is_tentative).map(|it| *it.0);
            self.is_saved =
                write_checked(&self.path, &(&self.tables, Vec::from_iter(tentative))).is_ok();
            refused::set(self.tables.keys().copied().collect());
        }
    }
}

impl Audit<'_> {
    pub(super) fn refuse(&self, table: TableId, refusal: Refusal) -> Result<(), Error> {
        let (catalog, shared) = (self.catalog()?, &self.run.shared);
        let name = catalog.table_by_id(table).map_or("a table", |it| &it.name);
        tracing::error!("rows of {name} differ from its peers', so this node refuses that table");
        let mut refusals = shared.refusals.lock();
        refusals.change(|tables| _ = tables.insert(table, refusal));
        refusals.fit_to(&catalog);
        drop(refusals);
        shared.notify(Notice::Refusing);
        self.run.ask(ShowFile)
    }

    pub(super) fn accept(&mut self, table: TableId) -> Result<(), Error> {
        self.peers.take_back(table);
        let (catalog, mut refusals) = (self.catalog()?, self.run.shared.refusals.lock());
        refusals.fit_to(&catalog);
        if let Some(name) = refusals.names.get(&table) {
            tracing::info!("this node serves {name} again");
        }
        refusals.change(|tables| _ = tables.remove(&table));
        drop(refusals);
        self.run.ask(ShowFile)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn this_release_and_the_last_read_each_others_files() {
        let dir = tempfile::tempdir().unwrap();
        let (path, reason) = (dir.path().join(FILE), "why".into());
        let tables = BTreeMap::<TableId, _>::from([(
            7,
            Refusal { reason, witness: None, is_tentative: true },
        )]);
        write_checked(&path, &tables).unwrap();
        assert!(!decode(&fs::read(&path).unwrap()).unwrap()[&7].is_tentative);
        write_checked(&path, &(&tables, vec![7 as TableId])).unwrap();
        let bytes = fs::read(&path).unwrap();
        assert!(decode(&bytes).unwrap()[&7].is_tentative);
        assert_eq!(read_checked::<BTreeMap<TableId, Refusal>>(&bytes).unwrap()[&7].reason, "why");
    }
}
