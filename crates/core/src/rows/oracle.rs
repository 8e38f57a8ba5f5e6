//! The manual's conflict rule, computed from a whole history with no versions and no pruning.
//!
//! Tests and the simulator hold the merge to it. A history is effects with their stamps. In it, an
//! insert or delete says what [`knew`] gave, so nothing rests on what a node sent. `K` is anything
//! that is equal for effects on one row.

use std::collections::BTreeMap;

use super::{ColumnId, Effect, Knew, Op, Row, RowKey};
use crate::ids::HlcTimestamp;

/// The newest delete that a node knows of, given all that it holds of one key. It knows of a
/// delete if it holds it, or an insert that was made knowing it. `stamp` is that of the
/// transaction which it is writing, whose effects so far are among those `held`.
pub fn knew<'a>(
    stamp: HlcTimestamp,
    held: impl Iterator<Item = (HlcTimestamp, &'a Effect)>,
) -> Knew {
    let deletes = held.filter_map(|(at, effect)| match (effect.op, effect.knew) {
        (Op::Delete, _) | (Op::Insert, Knew::Own) => Some(at),
        (Op::Insert, Knew::Delete(named)) => Some(named),
        _ => None,
    });
    match deletes.max() {
        Some(newest) if newest == stamp => Knew::Own,
        Some(newest) => Knew::Delete(newest),
        None => Knew::Nothing { pruned: 0 },
    }
}

/// The effects that one database runs, of a history in stamp order. It skips an insert if another
/// insert of that key knew of a newer delete, or a delete knew of one as new.
pub fn to_run<'a, K: Ord>(
    history: impl Iterator<Item = (HlcTimestamp, &'a Effect)> + Clone,
    key: impl Fn(&Effect) -> K,
) -> impl Iterator<Item = &'a Effect> {
    let rank = |stamp, effect: &Effect| match effect.knew {
        Knew::Own => (stamp, false),
        Knew::Delete(named) => (named, effect.op == Op::Delete),
        Knew::Nothing { .. } => (HlcTimestamp::default(), effect.op == Op::Delete),
    };
    let mut best = BTreeMap::new();
    for (stamp, effect) in history.clone().filter(|(_, effect)| effect.op != Op::Update) {
        let best = best.entry(key(effect)).or_default();
        *best = rank(stamp, effect).max(*best);
    }
    history
        .filter(move |(at, it)| it.op != Op::Insert || rank(*at, it) == best[&key(it)])
        .map(|(_, effect)| effect)
}

/// The rows that a history in stamp order leaves. Keys are equal only when identical.
pub fn rows<'a>(
    history: impl Iterator<Item = (HlcTimestamp, &'a Effect)> + Clone,
) -> BTreeMap<RowKey, Row> {
    let key = |effect: &Effect| (effect.table, effect.key.clone());
    let mut rows = BTreeMap::<_, BTreeMap<ColumnId, _>>::new();
    for effect in to_run(history, key) {
        let cells = effect.cells.iter().cloned();
        match effect.op {
            Op::Insert => drop(rows.insert(key(effect), cells.collect())),
            Op::Update => drop(rows.entry(key(effect)).and_modify(|row| row.extend(cells))),
            Op::Delete => drop(rows.remove(&key(effect))),
        }
    }
    rows
}
