//! Turns a member's transactions into the rows that they have left behind.
//!
//! A transaction says what its author did, and may have lost to another. So only its keys and columns
//! are used here, and the values come from the merged tables.

use std::collections::BTreeMap;

use super::MAX_BATCH_BYTES;
use super::tree::{Row, Table};
use crate::rows::{ColumnId, DecodeError, Effect, EffectReader, EffectWriter, Op, TableId, Value};

/// For each key, the columns that were updated. `None` if it was also inserted or deleted.
type Keys = BTreeMap<Vec<Value>, Option<Vec<ColumnId>>>;

/// What some transactions may have changed.
#[derive(Default)]
pub struct Touched(BTreeMap<TableId, Keys>);

impl Touched {
    pub fn add(&mut self, effects: &[u8]) -> Result<(), DecodeError> {
        self.add_if(effects, |_| true)
    }

    /// `admits` is asked once for each row change, with its table. A table that it refuses is forgotten.
    pub fn add_if(
        &mut self,
        effects: &[u8],
        mut admits: impl FnMut(TableId) -> bool,
    ) -> Result<(), DecodeError> {
        let mut effects = EffectReader::new(effects);
        while let Some(effect) = effects.read()? {
            if !admits(effect.table) {
                self.0.remove(&effect.table);
                continue;
            }
            let keys = self.0.entry(effect.table).or_default();
            match (keys.entry(effect.key.clone()).or_insert(Some(Vec::new())), effect.op) {
                (Some(columns), Op::Update) => {
                    columns.extend(effect.columns());
                    columns.sort_unstable();
                    columns.dedup();
                }
                (entry, _) => *entry = None,
            }
        }
        Ok(())
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.keys().copied()
    }

    /// The effects that take a copy from before or between the transactions to `table`, which is from
    /// after them. It stops early once they are too long for a batch.
    pub fn section<T: Table>(&self, table: &mut T) -> Result<Vec<u8>, T::Error> {
        let (shape, mut writer, mut out) =
            (table.shape().clone(), EffectWriter::default(), Vec::new());
        for (key, updated) in self.0.get(&shape.table).into_iter().flatten() {
            let mut found = None;
            table.get(key, &mut |row: &dyn Row| {
                let cell = |id: &ColumnId| {
                    let at = shape.columns.binary_search(id).ok()?;
                    Some((*id, row.get(shape.key_len + at).to_value()))
                };
                // An update of a key's spelling, or of a column that was dropped, sends the whole row.
                found = Some(match updated.as_ref().and_then(|it| it.iter().map(cell).collect()) {
                    Some(cells) => Effect::new(shape.table, Op::Update, key.clone(), cells),
                    None => shape.insert(row),
                });
            })?;
            // Updates alone neither make nor remove a row.
            let delete = || Effect::new(shape.table, Op::Delete, key.clone(), Vec::new());
            if let Some(effect) = found.or_else(|| updated.is_none().then(delete)) {
                writer.write(effect, &mut out);
            }
            if out.len() > MAX_BATCH_BYTES {
                break;
            }
        }
        Ok(out)
    }
}
