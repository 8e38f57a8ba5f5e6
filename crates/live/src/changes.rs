//! The keys that changed between two of a lane's snapshots.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use meshrow_core::rows::{Effect, EffectReader, TableId, Value};
use meshrow_schema::Catalog;
use meshrow_store::{Commit, budget, key_bytes};

/// The memory for changed keys. Past it, only the table is noted.
const KEYS_BYTES: usize = 32 << 20;
/// The same, while memory is short.
const LEAST_KEYS_BYTES: usize = 256 << 10;
/// About what a noted key costs besides its two spellings.
const KEY_OVERHEAD: usize = 160;

/// Keys, under the one spelling that all equal keys share.
pub type Keys = BTreeMap<Vec<u8>, Vec<Value>>;

#[derive(Default)]
pub struct Changes {
    /// `None` for a table with too many to list.
    pub tables: HashMap<TableId, Option<Keys>>,
    pub schema: bool,
    pub anything: bool,
    bytes: usize,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty() && !self.schema && !self.anything
    }

    /// Adds the keys of other changes.
    pub fn include(&mut self, other: &Self) {
        for (id, keys) in &other.tables {
            match (self.tables.entry(*id).or_insert_with(|| Some(Keys::new())), keys) {
                (Some(listed), Some(keys)) => listed.extend(keys.clone()),
                (listed, _) => *listed = None,
            }
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes + KEY_OVERHEAD
    }

    /// Notes the changes that are `wanted`. A table's key never changes, so an older
    /// catalog serves.
    pub fn add(
        &mut self,
        commits: &[Arc<Commit>],
        catalog: &Catalog,
        wanted: impl Fn(&Effect) -> bool,
    ) {
        for commit in commits {
            self.schema |= commit.schema;
            self.anything |= commit.anything;
            for effects in &commit.effects {
                let mut reader = EffectReader::new(effects);
                // The writer has applied these, so they decode.
                while let Ok(Some(effect)) = reader.read() {
                    if wanted(effect) {
                        self.add_key(catalog, effect.table, &effect.key);
                    }
                }
            }
        }
    }

    /// Notes one of another round's keys, or only its table if that would take over `room` bytes.
    pub fn add_spelt(&mut self, id: TableId, (spelling, key): (&[u8], &[Value]), room: usize) {
        let listed = self.tables.entry(id).or_insert_with(|| Some(Keys::new()));
        let Some(keys) = listed.as_mut().filter(|it| !it.contains_key(spelling)) else { return };
        self.bytes += key_cost(spelling);
        if self.bytes > room {
            *listed = None;
        } else {
            keys.insert(spelling.to_vec(), key.to_vec());
        }
    }

    pub fn add_key(&mut self, catalog: &Catalog, id: TableId, key: &[Value]) {
        let has_room = self.bytes < KEYS_BYTES
            && (self.bytes < LEAST_KEYS_BYTES || budget::check_to_keep().is_ok());
        let listed = self.tables.entry(id).or_insert_with(|| Some(Keys::new()));
        match (listed.as_mut(), catalog.table_by_id(id)) {
            (Some(keys), Some(table)) if has_room => {
                keys.entry(key_bytes(table, key)).or_insert_with_key(|spelling| {
                    self.bytes += key_cost(spelling);
                    key.to_vec()
                });
            }
            _ => *listed = None,
        }
    }
}

fn key_cost(spelling: &[u8]) -> usize {
    2 * spelling.len() + KEY_OVERHEAD
}
