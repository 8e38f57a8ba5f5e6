//! 8. Stays deleted: only a node that knew of a key's delete can create it again.
//!
//! No read may show a contested row's insert beside a delete that the inserter did not know of, unless the
//! conflict rule leaves that open.
//!
//! Each key of the insert-once table is inserted by one transaction, while all nodes, cut-off ones included,
//! keep updating the rows. A transaction's reply names the rows that it deleted. Whoever holds that
//! transaction must not show them, however much later, and whatever old disk has come back. Nor may
//! a row that has left a live query return to it. A large transaction deletes the rows of its origin's
//! earlier ones.
//!
//! A retry on a disk that forgot its key can insert a key twice, so those keys are left out.

use std::collections::{HashMap, HashSet};

use super::Finding;
use crate::{
    history::{Id, SECOND, Time},
    model::{Fate, Holder, Model, Txn, seconds},
};

/// How long after its client gave up a write may yet commit.
const STILL_RUNNING: Time = 60 * SECOND;

pub fn check(model: &Model, finding: &mut Finding) {
    let mut deleters: HashMap<Id, Vec<&Txn>> = HashMap::new();
    for txn in model.txns() {
        let deleted = txn.results.iter().flat_map(|results| &results.deleted);
        for &row in deleted.filter(|&&row| model.txn(row).is_some_and(inserted_once)) {
            deleters.entry(row).or_default().push(txn);
        }
    }
    for holder in model.holders() {
        let deleter =
            |row: &Id| Some((*row, deleters.get(row)?.iter().find(|txn| holder.holds(txn))?.id));
        if let Some((row, deleter)) = holder.once().iter().find_map(deleter) {
            let (holder, deleter) = (holder.describe(model), model.describe(deleter));
            finding.violation(format_args!(
                "{holder} has row {row}, and also {deleter}, which deleted it"
            ));
        }
    }
    for (node, followed) in model.followed() {
        for &(row, at) in
            followed.returned.iter().filter(|(row, _)| model.txn(*row).is_some_and(inserted_once))
        {
            finding.violation(format_args!(
                "row {row} returned to {}'s live query at {}",
                model.names[node],
                seconds(at)
            ));
        }
    }
    check_large(model, finding);
    check_contested(model, finding);
    let pruned_past = model.timeline.pruned_past();
    let pruned = |txns: &&Vec<&Txn>| {
        txns.iter().any(|txn| txn.stamp.and_then(|stamp| pruned_past(stamp.time)).is_some())
    };
    finding.needs(
        deleters.values().filter(pruned).count(),
        "deleted rows fell behind the prune point",
    );
    finding.note(deleters.len(), "deleted");
}

fn check_contested(model: &Model, finding: &mut Finding) {
    let (keys, mut lost) = (model.contested(), HashSet::new());
    for holder in model.holders() {
        let ((first, last), rows) = holder.contest();
        for (&key, edits) in keys.range(first..=last) {
            let Some(insert) = edits.ruling(holder).and_then(|it| it.skipped) else { continue };
            lost.insert(insert);
            if rows.iter().any(|&(at, a, b)| at == key && [a, b].contains(&insert)) {
                let (holder, insert) = (holder.describe(model), model.describe(insert));
                finding.violation(format_args!(
                    "{holder} has key {key} from {insert}, which did not know of its delete"
                ));
            }
        }
    }
    finding.note(lost.len(), "inserts lost to a delete that was stamped before them");
}

fn check_large(model: &Model, finding: &mut Finding) {
    let large: Vec<_> = model.txns().filter(|txn| txn.large && txn.fate != Fate::Refused).collect();
    let mut judged = 0;
    for txn in &large {
        let Some(deleters) = possible_deleters(txn, &large) else { continue };
        let mut views =
            model.all_views().filter(|view| deleters.iter().all(|it| view.holds(it))).peekable();
        judged += usize::from(views.peek().is_some());
        for view in views.filter(|view| view.seen.large.iter().any(|(id, _)| *id == txn.id)) {
            let (view, txn) = (view.describe(model), model.describe(txn.id));
            finding.violation(format_args!(
                "{view} has rows of the large {txn}, and also what deleted them"
            ));
        }
    }
    finding.note(judged, "large transactions' rows stayed away");
}

/// Its origin's next large transaction, and all that may have deleted its rows before that one ran.
fn possible_deleters<'a>(txn: &Txn, large: &[&'a Txn]) -> Option<Vec<&'a Txn>> {
    let stamp = txn.stamp?;
    let follows =
        |later: &&&Txn| later.stamp.is_some_and(|it| it.origin == stamp.origin && it > stamp);
    let next = large.iter().filter(follows).min_by_key(|later| later.stamp)?;
    let may_lie_between = |other: &&Txn| match other.stamp {
        Some(it) => stamp < it && Some(it) <= next.stamp,
        None => {
            Some(other.sent) < next.acknowledged
                && other.attempts.iter().any(|write| write.done + STILL_RUNNING > txn.sent)
        }
    };
    Some(large.iter().copied().filter(may_lie_between).collect())
}

fn inserted_once(txn: &Txn) -> bool {
    txn.attempts.len() == 1 || txn.life.is_some() || txn.stamp.is_some()
}
