//! 4. Forward: reads on a node never go backwards, across restarts too, and include its acknowledged writes.
//!
//! A node's reads are made one after another, whichever way they go in. Within one life, each must hold every
//! transaction and schema change that the one before held, and every write that the node acknowledged before
//! the read was sent. Earlier reads and writes follow by induction. A read with `?after=` that gets an answer
//! must hold that write and all that it found, also if it changed nothing.

use super::Finding;
use crate::model::{Holder, Model, View};

pub fn check(model: &Model, finding: &mut Finding) {
    let (mut across_restarts, mut tokens, mut unchanging) = (0, 0, 0);
    for (node, views) in model.views.iter().enumerate() {
        let restarts = model.timeline.restarts(node);
        for pair in
            views.windows(2).filter(|pair| pair[0].life.is_some() && pair[0].life == pair[1].life)
        {
            check_pair(model, &pair[0], &pair[1], finding);
        }
        for restart in restarts {
            // Status is sampled, so the restart came a little before it was seen.
            let (before, after) = views.split_at(views.partition_point(|view| view.sent < restart));
            let life = after.first().and_then(|view| view.life);
            let earlier = before.iter().rev().take_while(|view| view.life == life).last();
            across_restarts += usize::from(
                life.is_some()
                    && earlier.is_some_and(|view| view.done + crate::history::SECOND < restart),
            );
        }
    }
    for txn in model.txns() {
        let Some(acknowledged) = txn.acknowledged else { continue };
        let views = &model.views[txn.node];
        let next = views.get(views.partition_point(|view| view.sent < acknowledged));
        if let Some(view) =
            next.filter(|view| view.life.is_some() && view.life == txn.life && !view.holds(txn))
        {
            finding.violation(format_args!(
                "{} lacks its own {}",
                view.describe(model),
                model.describe(txn.id)
            ));
        }
    }
    for view in model.all_views() {
        let Some(id) = view.after else { continue };
        tokens += 1;
        unchanging += usize::from(model.txn(id).is_none());
        if let Some(lacking) = model.uncovered(view, id) {
            let (view, write) = (view.describe(model), model.describe_write(id));
            finding.violation(format_args!(
                "{view} waited for the token of {write}, and lacks {lacking}"
            ));
        }
    }
    finding.needs(across_restarts, "restarts with reads before and after");
    finding.note(tokens, "reads after a token");
    finding.note(unchanging, "of a write that changed nothing");
}

fn check_pair(model: &Model, earlier: &View, later: &View, finding: &mut Finding) {
    let changed =
        earlier.newest.iter().enumerate().filter(|&(stream, &ids)| ids != later.newest_of(stream));
    let mut shown = changed.flat_map(|(_, ids)| ids).filter_map(|&id| model.txn(id));
    let lost = shown.find(|txn| !later.holds(txn)).map(|txn| model.describe(txn.id));
    let undone = earlier.schema().changes.get(later.schema().changes.len());
    if let Some(what) = lost.or(undone.map(|id| format!("schema change {id}"))) {
        finding.violation(format_args!(
            "{} lacks {what}, which {} had",
            later.describe(model),
            earlier.describe(model)
        ));
    }
}
