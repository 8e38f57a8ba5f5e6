//! A shadow that has merged the [preview](meshrow_core::preview) of a peer's transaction, and then gets the real one.

use bytes::Bytes;
use foldhash::HashMap;
use meshrow_core::ids::{HlcTimestamp, OriginId};
use meshrow_core::rows::{Effect, EffectReader, EffectWriter, TableId, Value};
use meshrow_schema::Catalog;

use super::Database;
use crate::rows::layout::Layout;
use crate::versions::UNDATED;
use crate::{Error, Result};

/// With more rows than this to set right, or more bytes of their effects, it is quicker to merge the whole again.
const MOST_AMENDED: (usize, usize) = (50_000, 16 << 20);

/// How a transaction differs from its preview.
pub struct Amendments {
    /// The rows on which the two may have other effects, by their encoded keys.
    keys: HashMap<Vec<u8>, (TableId, Vec<Value>)>,
    /// All of the transaction's effects on those rows.
    pub effects: Bytes,
    /// How many it has on any.
    pub row_count: u64,
}

impl Amendments {
    /// It expects the transaction to lack some of the preview's effects, and to have others at its end. Any
    /// other difference only makes it find more, and nothing if that is too many.
    pub fn find(catalog: &Catalog, preview: &[u8], rows: &[u8]) -> Result<Option<Self>> {
        let layouts: HashMap<_, _> =
            Layout::all(catalog)?.into_iter().map(|it| (it.id, it)).collect();
        let encode_key = |effect: &Effect, key: &mut Vec<u8>| {
            let layout = layouts.get(&effect.table).filter(|it| it.key.len() == effect.key.len());
            let layout = layout.ok_or_else(|| Error::Unappliable("a key fits no table".into()));
            layout.map(|it| it.encode_key(&effect.key, key))
        };
        let (mut keys, mut key, mut row_count) = (HashMap::default(), Vec::new(), 0);
        let (mut old, mut new) = (EffectReader::new(preview), EffectReader::new(rows));
        let mut next = new.read()?;
        loop {
            let (odd, is_used) = match (old.read()?, next) {
                (None, None) => break,
                (Some(old), Some(new)) if old == new => (None, true),
                (Some(old), new) => {
                    (Some(old), new.is_some_and(|it| it.table == old.table && it.key == old.key))
                }
                (None, new) => (new, true),
            };
            if let Some(effect) = odd {
                encode_key(effect, &mut key)?;
                keys.insert(key.clone(), (effect.table, effect.key.clone()));
            }
            if keys.len() > MOST_AMENDED.0 {
                return Ok(None);
            }
            if is_used {
                (next, row_count) = (new.read()?, row_count + 1);
            }
        }
        let mut all = EffectReader::new(if keys.is_empty() { &[] } else { rows });
        let (mut writer, mut effects) = (EffectWriter::default(), Vec::new());
        while let Some(effect) = all.read()? {
            encode_key(effect, &mut key)?;
            if keys.contains_key(&key) {
                writer.write(effect.clone(), &mut effects);
            }
            if effects.len() > MOST_AMENDED.1 {
                return Ok(None);
            }
        }
        Ok(Some(Self { keys, effects: effects.into(), row_count }))
    }

    pub fn keys(&self) -> Vec<(TableId, Vec<Value>)> {
        self.keys.values().cloned().collect()
    }
}

impl Database {
    /// Merges a preview, between batches. Nothing else may be merged until it is [dated](Self::date_preview).
    pub fn merge_preview(&mut self, origin: OriginId, rows: &Bytes) -> Result<()> {
        self.begin()?;
        self.apply_rows(HlcTimestamp { time: UNDATED, origin }, rows)?;
        self.commit()
    }

    /// Gives it its transaction's stamp, which must be later than all else here. Each amended row must then be
    /// [restored](Self::restore), and get its real effects.
    pub fn date_preview(&mut self, stamp: HlcTimestamp, amendments: &Amendments) -> Result<()> {
        self.begin()?;
        for key in amendments.keys.keys() {
            self.replica.versions.restore(key, Default::default())?;
        }
        self.replica.versions.date(stamp.time, true)?;
        self.commit()
    }
}
