//! 2. Strict: a strict write is acknowledged once two other members have synced it and all that it depends on.
//!
//! It must then be in the final contents whatever became of its origin, and so must that origin's earlier
//! writes. The nemesis takes at most two disks between two times when all nodes agree, so a copy remains.
//!
//! A node shut in with fewer than two others cannot have two copies, so it must not acknowledge a strict
//! write that was sent after the cut and answered before the heal. Nor can one that is shut in with its own
//! region have a copy in another.

use std::collections::HashMap;

use super::Finding;
use crate::{
    history::Write,
    model::{Holder, Model},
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
    finding.needs(orphans, "strict writes outlived their origin's disk or membership");
    finding.note(model.txns().filter(|txn| txn.confirmed().is_some()).count(), "confirmed");
    finding.note(withheld, "rightly unconfirmed with fewer than two peers in reach");
    finding.note(kept_home, "with two, but none in another region");
}

fn is_shut_in_its_region(model: &Model, write: &Write) -> bool {
    let home = &model.regions[write.node];
    let mut groups = model.timeline.enclosures(write.node, write.sent, write.done);
    home.is_some() && groups.any(|group| group.iter().all(|node| model.regions[*node] == *home))
}
