//! 7. Same winner: concurrent edits resolve the same way everywhere.
//!
//! The manual says which way, and [`contest`](crate::model::contest) works that out for every contested row
//! of every read. Where the history leaves more than one value, reads that hold the same edits must still
//! agree. A key is skipped only where the reader holds an edit of it whose stamp or effect is unknown.
//!
//! The manual adds that no clock loses an edit to one that its node had seen, so a transaction's stamp must
//! be above those of the cells that it found. And one node's transactions run in series, so a transaction must
//! not find a cell that an earlier one of its origin had overwritten, unless that was an insert which the
//! rule may since have skipped.

use std::collections::{BTreeMap, HashMap};

use super::Finding;
use crate::{
    history::Edit,
    model::{
        Model, Txn,
        contest::{Edits, Effect, Known},
    },
    workload::hash,
};

pub fn check(model: &Model, finding: &mut Finding) {
    for txn in model.txns().filter(|txn| txn.edit != Edit::Nothing) {
        let Some(results) = &txn.results else { continue };
        let found = results.found.iter().flat_map(|&(a, b)| [a, b]);
        if let Some(seen) =
            found.filter_map(|id| model.txn(id)).find(|seen| seen.stamp >= txn.stamp)
        {
            let (txn, seen) = (model.describe(txn.id), model.describe(seen.id));
            finding.violation(format_args!("{txn} is stamped before {seen}, which it had seen"));
        }
    }
    let keys = model.contested();
    keys.values().for_each(|edits| check_series(model, edits, finding));

    let (mut compared, mut skipped) = (0, 0);
    let (mut open, mut first_shown) = (0, HashMap::new());
    for holder in model.holders() {
        let ((first, last), rows) = holder.contest();
        for (&key, edits) in keys.range(first..=last) {
            let Some(ruling) = edits.ruling(holder) else {
                skipped += 1;
                continue;
            };
            compared += 1;
            let shown = rows.iter().find(|row| row.0 == key).map(|&(_, a, b)| (a, b));
            if !ruling.rows.contains(&shown) {
                let (holder, expected) = (holder.describe(model), ruling.rows);
                finding.violation(format_args!(
                    "{holder} has {shown:?} for key {key}, and the conflict rule gives {expected:?}"
                ));
            } else if ruling.rows.len() > 1 {
                open += 1;
                let (other, theirs) =
                    *first_shown.entry(hash(&ruling.edits)).or_insert((holder, shown));
                if theirs != shown {
                    let (holder, other) = (holder.describe(model), other.describe(model));
                    finding.violation(format_args!(
                        "{holder} has {shown:?} for key {key}, and {other} {theirs:?} from the same edits"
                    ));
                }
            }
        }
    }
    finding.needs(
        keys.values().map(conflicts).sum(),
        "edits were unaware of the one stamped just before",
    );
    finding.needs(compared, "rows compared with a replay");
    finding.note(open, "of them left a choice");
    finding.note(skipped, "skipped for a write in doubt");
}

fn check_series(model: &Model, edits: &Edits, finding: &mut Finding) {
    let mut previous = BTreeMap::new();
    for known @ &Known { txn, .. } in &edits.known {
        let origin = txn.stamp.map(|stamp| stamp.origin);
        let Some(before) = previous.insert(origin, known) else { continue };
        let Known { txn: earlier, effect, .. } = *before;
        let Some((a, b)) = txn.results.as_ref().and_then(|results| results.found) else { continue };
        let overwritten = match effect {
            Effect::Update { a, b } => [a, b],
            _ => [true; 2],
        };
        let is_missed = |cell: &Txn| {
            cell.stamp.is_some_and(|it| Some(it) < earlier.stamp)
                && !(effect == Effect::Insert && edits.may_give_way(before, cell, txn))
        };
        let is_older = |id| model.txn(id).is_some_and(is_missed);
        if overwritten[0] && is_older(a) || overwritten[1] && is_older(b) {
            let (txn, earlier) = (model.describe(txn.id), model.describe(earlier.id));
            finding.violation(format_args!("{txn} found a cell that {earlier} had overwritten"));
        }
    }
}

fn conflicts(edits: &Edits) -> usize {
    let unaware = |pair: &&[Known]| {
        let (earlier, effect, later) = (pair[0].txn, pair[0].effect, pair[1].txn);
        let found = later.results.as_ref().and_then(|results| results.found);
        match effect {
            Effect::Delete => found.is_some(),
            _ => found.is_some_and(|(a, b)| a != earlier.id && b != earlier.id),
        }
    };
    edits.known.windows(2).filter(unaware).count()
}
