//! 8. Stays deleted: a deleted row comes back only by a later insert.
//!
//! Each key of the insert-once table is inserted by one transaction, while all nodes, cut-off ones included,
//! keep updating the rows. A transaction's reply names the rows that it deleted. Whoever holds that
//! transaction must not show them, however much later, and whatever old disk has come back. Nor may
//! a row that has left a live query return to it. A large transaction deletes the rows of its origin's
//! earlier ones.
//!
//! A retry on a disk that forgot its key can insert a key twice, so those keys are left out.

use std::collections::HashMap;

use super::Finding;
use crate::{
    history::Id,
    model::{Fate, Holder, Model, Txn, seconds},
};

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

/// The origin's next one may have found the rows already deleted by a third, which need not have come yet.
fn check_large(model: &Model, finding: &mut Finding) {
    let large: Vec<_> = model.txns().filter(|txn| txn.large && txn.fate != Fate::Refused).collect();
    for view in model.all_views() {
        for txn in view.seen.large.iter().filter_map(|(id, _)| model.txn(*id)) {
            let Some(stamp) = txn.stamp else { continue };
            let follows = |later: &&&Txn| {
                later.stamp.is_some_and(|it| it.origin == stamp.origin && it > stamp)
            };
            let Some(next) = large.iter().filter(follows).min_by_key(|later| later.stamp) else {
                continue;
            };
            let may_lie_between =
                |other: &&&Txn| other.stamp.is_none_or(|it| stamp < it && Some(it) <= next.stamp);
            if large.iter().filter(may_lie_between).all(|other| view.holds(other)) {
                let (view, next) = (view.describe(model), model.describe(next.id));
                finding.violation(format_args!(
                    "{view} has rows of the large {}, and also {next}, which deleted them",
                    txn.id
                ));
            }
        }
    }
}

fn inserted_once(txn: &Txn) -> bool {
    txn.attempts.len() == 1 || txn.life.is_some() || txn.stamp.is_some()
}
