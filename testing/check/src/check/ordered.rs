//! 5. Ordered: one node's transactions apply everywhere in the order that it committed them.
//!
//! Transaction A certainly precedes B if both have one origin and A's stamp is lower, or if both ran in one
//! life of one node, restarts included, and A was acknowledged before B was sent. Whoever holds B must hold A.
//! It is enough to test the first transaction that each stream lacks against the newest that are held.
//!
//! A read lists only a stream's newest transactions, so it also counts one stream's to find deeper holes.
//!
//! Whoever holds a write that was made after a token must hold the token's write or, if that changed nothing,
//! all that it found. Each answer is tested for the writes that its node's previous one did not have.

use std::collections::HashMap;

use super::Finding;
use crate::{
    history::{Id, NEWEST},
    model::{Holder, Life, Model, Txn, View},
};

pub fn check(model: &Model, finding: &mut Finding) {
    let mut behind = 0;
    for view in model.all_views() {
        let lacking: Vec<_> = model.lacking(view).collect();
        behind += usize::from(lacking.iter().any(|txn| txn.acknowledged < Some(view.sent)));
        check_holder(model, view, view.listed().filter_map(|id| model.txn(id)), &lacking, finding);
        check_count(model, view, finding);
    }
    for ending in &model.endings {
        let lacking: Vec<_> =
            model.txns().filter(|txn| txn.acknowledged.is_some() && !ending.holds(txn)).collect();
        check_holder(
            model,
            ending,
            model.txns().filter(|txn| ending.holds(txn)),
            &lacking,
            finding,
        );
    }
    finding.needs(behind, "reads on a node that lacked an acknowledged write");
    check_causes(model, finding);
}

fn check_causes(model: &Model, finding: &mut Finding) {
    let mut streams = vec![Vec::new(); model.streams.len()];
    for txn in model.txns().filter(|txn| txn.after.is_some()) {
        streams[txn.stream].push(txn);
    }
    for views in &model.views {
        for (at, view) in views.iter().enumerate() {
            let previous =
                views[..at].last().filter(|it| it.life.is_some() && it.life == view.life);
            for (stream, txns) in streams.iter().enumerate() {
                let up_to = |newest: Id| txns.partition_point(|txn| txn.id <= newest);
                let from = previous.map_or(0, |it| up_to(it.newest_of(stream)[0]));
                let new = txns.get(from..up_to(view.newest_of(stream)[0])).unwrap_or_default();
                new.iter().for_each(|txn| check_cause(model, view, txn, finding));
            }
        }
    }
    for ending in &model.endings {
        streams.iter().flatten().for_each(|txn| check_cause(model, ending, txn, finding));
    }
    let made = streams.iter().flatten().filter(|txn| txn.acknowledged.is_some());
    finding.note(made.count(), "writes made after a token");
}

fn check_cause(model: &Model, holder: &dyn Holder, txn: &Txn, finding: &mut Finding) {
    let Some(cause) = txn.after.filter(|_| holder.holds(txn)) else { return };
    let lacking = match model.txn(cause) {
        Some(write) => (!holder.holds(write)).then(|| "that write".into()),
        None => model.uncovered(holder, cause),
    };
    if let Some(lacking) = lacking {
        let (holder, txn) = (holder.describe(model), model.describe(txn.id));
        let cause = model.describe_source(cause);
        finding
            .violation(format_args!("{holder} has {txn}, made after {cause}, and lacks {lacking}"));
    }
}

fn check_holder<'a>(
    model: &Model,
    holder: &dyn Holder,
    held: impl Iterator<Item = &'a Txn>,
    lacking: &[&Txn],
    finding: &mut Finding,
) {
    let mut by_life: HashMap<Life, &Txn> = HashMap::new();
    let mut by_origin: HashMap<u64, &Txn> = HashMap::new();
    for txn in held {
        if let Some(life) = txn.life {
            let latest = by_life.entry(life).or_insert(txn);
            *latest = std::cmp::max_by_key(*latest, txn, |txn| txn.sent);
        }
        if let Some(stamp) = txn.stamp {
            let latest = by_origin.entry(stamp.origin).or_insert(txn);
            *latest = std::cmp::max_by_key(*latest, txn, |txn| txn.stamp);
        }
    }
    let overtaken = lacking.iter().find_map(|txn| {
        let in_origin = txn
            .stamp
            .and_then(|stamp| by_origin.get(&stamp.origin))
            .filter(|later| later.stamp > txn.stamp);
        let in_life = txn
            .life
            .and_then(|life| by_life.get(&life))
            .filter(|later| Some(later.sent) > txn.acknowledged);
        Some((txn.id, in_origin.or(in_life)?.id))
    });
    if let Some((earlier, later)) = overtaken {
        let (earlier, later) = (model.describe(earlier), model.describe(later));
        finding.violation(format_args!(
            "{} has {later} but not the earlier {earlier}",
            holder.describe(model)
        ));
    }
}

fn check_count(model: &Model, view: &View, finding: &mut Finding) {
    let newest = view.newest_of(view.counted);
    let older = model
        .streams
        .get(view.counted)
        .map_or(0, |ids| ids.partition_point(|&id| id < newest[NEWEST - 1]));
    let expected = older + newest.iter().filter(|&&id| id != 0).count();
    if view.seen.count < expected {
        finding.violation(format_args!(
            "{} has {} transactions of stream {}, and {expected} lead up to its newest",
            view.describe(model),
            view.seen.count,
            view.counted
        ));
    }
}
