//! 7. Same winner: concurrent edits resolve the same way everywhere.
//!
//! The manual says which way: a node's tables equal a replay, in stamp order, of the row effects of the
//! transactions that it holds. A read shows what it holds, a token gives a stamp, and the row that a
//! transaction found gives its effect. So every contested row of every read has exactly one right value.
//! A key is skipped only where the reader holds an edit of it whose stamp or effect is unknown.
//!
//! The manual adds that no clock loses an edit to one that its node had seen, so a transaction's stamp must
//! be above those of the cells that it found. And one node's transactions run in series, so a transaction must
//! not find a cell that an earlier one of its origin had overwritten.

use std::collections::BTreeMap;

use super::Finding;
use crate::{
    history::{Edit, Id},
    model::{Fate, Holder, Model, Txn},
};

#[derive(Clone, Copy)]
enum Effect {
    Insert,
    Update { a: bool, b: bool },
    Delete,
}

#[derive(Default)]
struct Edits<'a> {
    /// In stamp order.
    known: Vec<(&'a Txn, Effect)>,
    unknown: Vec<&'a Txn>,
}

pub fn check(model: &Model, finding: &mut Finding) {
    let mut keys: BTreeMap<u32, Edits> = BTreeMap::new();
    for txn in model.txns().filter(|txn| txn.fate != Fate::Refused && txn.edit != Edit::Nothing) {
        let edits = keys.entry(txn.key).or_default();
        let Some(results) = &txn.results else {
            edits.unknown.push(txn);
            continue;
        };
        edits.known.extend(effect(txn.edit, results.found.is_some()).map(|effect| (txn, effect)));
        let found = results.found.iter().flat_map(|&(a, b)| [a, b]);
        if let Some(seen) =
            found.filter_map(|id| model.txn(id)).find(|seen| seen.stamp >= txn.stamp)
        {
            let (txn, seen) = (model.describe(txn.id), model.describe(seen.id));
            finding.violation(format_args!("{txn} is stamped before {seen}, which it had seen"));
        }
    }
    keys.values_mut().for_each(|edits| edits.known.sort_by_key(|(txn, _)| txn.stamp));

    keys.values().for_each(|edits| check_series(model, &edits.known, finding));

    let (mut compared, mut skipped) = (0, 0);
    for holder in model.holders() {
        let ((first, last), rows) = holder.contest();
        for (&key, edits) in keys.range(first..=last) {
            if edits.unknown.iter().any(|txn| holder.holds(txn)) {
                skipped += 1;
                continue;
            }
            compared += 1;
            let shown = rows.iter().find(|row| row.0 == key).map(|&(_, a, b)| (a, b));
            let expected = replay(holder, &edits.known);
            if shown != expected {
                let holder = holder.describe(model);
                finding.violation(format_args!(
                    "{holder} has {shown:?} for key {key}, and the conflict rule gives {expected:?}"
                ));
            }
        }
    }
    finding.needs(
        keys.values().map(conflicts).sum(),
        "edits were unaware of the one stamped just before",
    );
    finding.needs(compared, "rows compared with a replay");
    finding.note(skipped, "skipped for a write in doubt");
}

fn check_series(model: &Model, edits: &[(&Txn, Effect)], finding: &mut Finding) {
    let mut previous = BTreeMap::new();
    for &(txn, effect) in edits {
        let origin = txn.stamp.map(|stamp| stamp.origin);
        let Some((earlier, effect)) = previous.insert(origin, (txn, effect)) else { continue };
        let Some((a, b)) = txn.results.as_ref().and_then(|results| results.found) else { continue };
        let overwritten = match effect {
            Effect::Update { a, b } => [a, b],
            Effect::Insert | Effect::Delete => [true; 2],
        };
        let is_older =
            |id| model.txn(id).and_then(|it| it.stamp).is_some_and(|it| Some(it) < earlier.stamp);
        if overwritten[0] && is_older(a) || overwritten[1] && is_older(b) {
            let (txn, earlier) = (model.describe(txn.id), model.describe(earlier.id));
            finding.violation(format_args!("{txn} found a cell that {earlier} had overwritten"));
        }
    }
}

/// What other nodes get, by the manual's page on SQL.
fn effect(edit: Edit, found: bool) -> Option<Effect> {
    match (edit, found) {
        (Edit::DeleteAndInsert, _)
        | (Edit::InsertIfAbsent | Edit::UpsertA | Edit::Replace, false) => Some(Effect::Insert),
        (Edit::SetA | Edit::UpsertA, true) => Some(Effect::Update { a: true, b: false }),
        (Edit::SetB, true) => Some(Effect::Update { a: false, b: true }),
        (Edit::SetBoth | Edit::Replace, true) => Some(Effect::Update { a: true, b: true }),
        (Edit::Delete, true) => Some(Effect::Delete),
        (Edit::Nothing, _)
        | (Edit::InsertIfAbsent, true)
        | (Edit::SetA | Edit::SetB | Edit::SetBoth | Edit::Delete, false) => None,
    }
}

/// Works backwards, since nothing before the last insert or delete matters.
fn replay(holder: &dyn Holder, edits: &[(&Txn, Effect)]) -> Option<(Id, Id)> {
    let (mut last_a, mut last_b) = (None, None);
    for &(txn, effect) in edits.iter().rev().filter(|(txn, _)| holder.holds(txn)) {
        match effect {
            Effect::Delete => return None,
            Effect::Insert => return Some((last_a.unwrap_or(txn.id), last_b.unwrap_or(txn.id))),
            Effect::Update { a, b } => {
                last_a = last_a.or(a.then_some(txn.id));
                last_b = last_b.or(b.then_some(txn.id));
            }
        }
    }
    None
}

fn conflicts(edits: &Edits) -> usize {
    let unaware = |pair: &&[(&Txn, Effect)]| {
        let ((earlier, effect), (later, _)) = (pair[0], pair[1]);
        let found = later.results.as_ref().and_then(|results| results.found);
        match effect {
            Effect::Delete => found.is_some(),
            _ => found.is_some_and(|(a, b)| a != earlier.id && b != earlier.id),
        }
    };
    edits.known.windows(2).filter(unaware).count()
}
