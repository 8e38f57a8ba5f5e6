//! 2. Strict: a strict write is acknowledged once two other members have synced it and all that it depends on.
//!
//! It must then be in the final contents whatever became of its origin, and so must that origin's earlier
//! writes and all that it found, also if it changed nothing. No retirement or force excuses a loss. The nemesis
//! takes at most two disks between two times when all nodes agree, so a copy remains.
//!
//! A node shut in with fewer than two others cannot have two copies, so it must not acknowledge a strict
//! write that was sent after the cut and answered before the heal. Nor can one that is shut in with its own
//! region have a copy in another. One that changes nothing is held to that once it finds a write
//! that was made inside the cut.

use std::collections::HashMap;

use super::Finding;
use crate::{
    history::{Id, Via, Write},
    model::{Holder, Model, Txn, View},
};

pub fn check(model: &Model, finding: &mut Finding) {
    let timeline = &model.timeline;
    let (mut orphans, mut withheld, mut kept_home) = (0, 0, 0);
    let mut confirmed_up_to = HashMap::new();
    for txn in model.txns() {
        let first = &txn.attempts[0];
        let shut_in = first.strict
            && timeline.confined(txn.node, first.sent, first.done).is_some_and(|size| size < 3);
        let at_home = first.other_region && is_shut_in_its_region(model, first);
        if txn.confirmed().is_none() {
            kept_home += usize::from(at_home && !shut_in && first.token().is_some());
            withheld += usize::from(shut_in && first.token().is_some());
            continue;
        }
        if shut_in {
            finding.violation(format_args!(
                "{} was confirmed with fewer than two peers in reach",
                model.describe(txn.id)
            ));
        }
        if at_home {
            finding.violation(format_args!(
                "{} was confirmed with no other region in reach",
                model.describe(txn.id)
            ));
        }
        check_found(model, txn.id, finding);
        orphans += usize::from(!txn.life.is_some_and(|life| timeline.survived(life)));
        if let Some(stamp) = txn.stamp {
            let latest = confirmed_up_to.entry(stamp.origin).or_insert(stamp);
            *latest = stamp.max(*latest);
        }
    }
    for txn in model.txns() {
        if txn.stamp.is_some_and(|stamp| {
            confirmed_up_to.get(&stamp.origin).is_some_and(|&latest| stamp <= latest)
        }) && let Some(ending) = model.endings.iter().find(|ending| !ending.holds(txn))
        {
            let why = if txn.confirmed().is_some() {
                "was confirmed"
            } else {
                "precedes a confirmed write"
            };
            finding.violation(format_args!(
                "{} lacks {}, which {why}",
                ending.describe(model),
                model.describe(txn.id)
            ));
        }
    }
    let unchanging: Vec<_> = model.all_views().filter(|it| it.via == Via::StrictWrite).collect();
    for view in &unchanging {
        view.id.into_iter().for_each(|id| check_found(model, id, finding));
        if let Some(txn) = found_without_copies(model, view) {
            let (view, txn) = (view.describe(model), model.describe(txn.id));
            finding.violation(format_args!(
                "{view} was confirmed, though two peers cannot hold {txn}"
            ));
        }
    }
    finding.needs(orphans, "strict writes outlived their origin's disk or membership");
    finding.note(model.txns().filter(|txn| txn.confirmed().is_some()).count(), "confirmed");
    finding.note(unchanging.len(), "more that changed nothing");
    finding.note(withheld, "rightly unconfirmed with fewer than two peers in reach");
    finding.note(kept_home, "with two, but none in another region");
}

fn check_found(model: &Model, id: Id, finding: &mut Finding) {
    for ending in &model.endings {
        if let Some(txn) = model.covered_by(id).find(|txn| txn.id != id && !ending.holds(txn)) {
            let (ending, txn) = (ending.describe(model), model.describe(txn.id));
            let write = model.describe_source(id);
            finding
                .violation(format_args!("{ending} lacks {txn}, which the confirmed {write} found"));
        }
    }
}

/// A write that the answer has, and that has been shut in with fewer than three nodes since it was sent.
fn found_without_copies<'a>(model: &'a Model, view: &View) -> Option<&'a Txn> {
    view.listed().filter_map(|id| model.txn(id)).find(|txn| {
        let mut groups = model.timeline.enclosures(txn.node, txn.sent, view.done);
        groups.any(|group| group.len() < 3 && group.contains(&view.node))
    })
}

fn is_shut_in_its_region(model: &Model, write: &Write) -> bool {
    let home = &model.regions[write.node];
    let mut groups = model.timeline.enclosures(write.node, write.sent, write.done);
    home.is_some() && groups.any(|group| group.iter().all(|node| model.regions[*node] == *home))
}
