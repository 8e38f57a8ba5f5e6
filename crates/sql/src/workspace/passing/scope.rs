//! What a slow write must do so as to come after another transaction, whichever node made that.

use std::sync::Arc;

use meshrow_core::rows::{Effect, EffectReader, Op, TableId};
use xxhash_rust::xxh3::xxh3_64;

use super::access::Columns;
use super::news::News;
use super::plan::Plan;
use super::{Keys, MAX_TO_REDO};
use crate::Result;

/// Some of the slow write's statements, whose first run is to stand.
#[derive(Clone)]
pub(super) struct Scope {
    pub plan: Arc<Plan>,
    pub own: Own,
    /// Those that the other statements use, which run again as a whole.
    pub quick_tables: Arc<[TableId]>,
}

/// The sorted hashes of the keys that they write, in the tables that they
/// [read by key](super::plan::TablePlan::read_by_key).
#[derive(Clone)]
pub(super) enum Own {
    /// Those of an earlier run. It has to start again if it writes another that a passer has relied on.
    Guessed(Arc<[u64]>),
    /// It has started again too often, so any key counts as one of them.
    Any,
    Known(Arc<[u64]>),
}

impl Own {
    pub fn has(&self, key: &u64) -> bool {
        match self {
            Self::Guessed(own) | Self::Known(own) => own.binary_search(key).is_ok(),
            Self::Any => true,
        }
    }
}

/// The work of one round.
#[derive(Default)]
pub(super) struct Due {
    pub rows: Keys,
    /// What the quick statements use has changed.
    pub quick: bool,
}

impl Due {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && !self.quick
    }
}

/// What the slow write must know of the transactions that it is to come after.
#[derive(Default)]
pub(super) struct Needs {
    pub due: Due,
    /// Hashes of the keys that it must not write.
    pub relies_on: Vec<u64>,
    pub replaced: Vec<Effect>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Source {
    /// With whether the node keeps old values for an undo.
    Passer { keeps_old: bool },
    /// Its effects were merged, so any of them may have lost, and an insert may have replaced a row.
    Peer,
}

impl Scope {
    /// Whether these effects of a peer's need nothing.
    pub fn is_indifferent_to(&self, rows: &[u8]) -> bool {
        let mut needs = Needs::default();
        self.weigh(rows, Source::Peer, &mut needs).unwrap_or(false)
            && needs.due.is_empty()
            && needs.relies_on.is_empty()
    }

    /// Adds what these effects need. Says `false` if no round could give that.
    pub fn weigh(&self, rows: &[u8], source: Source, needs: &mut Needs) -> Result<bool> {
        let (mut effects, mut key) = (EffectReader::new(rows), Vec::new());
        while let Some(effect) = effects.read()? {
            needs.due.quick |= self.quick_tables.contains(&effect.table);
            let Some(table) = self.plan.get(&effect.table) else { continue };
            let changed = match source {
                Source::Passer { .. } => Columns::changed_by(effect),
                Source::Peer => Columns::changed_by_merging(effect),
            };
            if changed.meets(table.scanned) {
                return Ok(false);
            }
            if changed.meets(table.read_by_key | table.read_by_row) {
                table.layout.encode_key(&effect.key, &mut key);
            }
            if changed.meets(table.read_by_key) {
                let hash = xxh3_64(&key);
                if self.own.has(&hash) {
                    return Ok(false);
                }
                needs.relies_on.push(hash);
            }
            let replaced = table.written.replaced();
            if source == (Source::Passer { keeps_old: true })
                && replaced != Columns::NONE
                && (effect.op == Op::Insert || changed.meets(replaced))
            {
                needs.replaced.push(effect.clone());
            }
            if changed.meets(table.read_by_row) {
                needs.due.rows.insert(key.clone(), (effect.table, effect.key.clone()));
                if needs.due.rows.len() > 2 * MAX_TO_REDO {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// The same for all of these.
    pub fn weigh_news(&self, news: &News, needs: &mut Needs) -> Result<bool> {
        let Some(all) = news.rows() else { return Ok(false) };
        for rows in all {
            if !self.weigh(rows, Source::Peer, needs)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
