//! 4. Forward: reads on a node never go backwards, across restarts too, and include its acknowledged writes.
//!
//! A node's reads are made one after another, whichever way they go in. Within one life, each must hold every
//! transaction and schema change that the one before held, and every write that the node acknowledged before
//! the read was sent. Earlier reads and writes follow by induction. A read with `?after=` that gets an answer
//! must hold that write and all that it found, also if it changed nothing or was a query or a boundary. So must the next
//! answer of each member that `/v1/wait` does not list as missing.

use std::collections::HashSet;

use super::Finding;
use crate::{
    history::Wait,
    model::{Holder, Model, View, seconds},
};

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
            let (view, write) = (view.describe(model), model.describe_source(id));
            finding.violation(format_args!(
                "{view} waited for the token of {write}, and lacks {lacking}"
            ));
        }
    }
    finding.needs(across_restarts, "restarts with reads before and after");
    finding.note(tokens, "reads after a token");
    finding.note(unchanging, "of a query or a write that changed nothing");
    let after = model.all_views().filter_map(|view| model.boundary_of(view.after?));
    finding.note(after.count(), "of those a boundary");
    model.waits.iter().for_each(|wait| check_wait(model, wait, finding));
    finding.note(model.waits.len(), "waits");
    finding.note(model.waits.iter().filter(|wait| !wait.is_enough).count(), "that ran out of time");
}

/// The asked node surely knows of a member once it has shown one of that member's writes.
fn check_wait(model: &Model, wait: &Wait, finding: &mut Finding) {
    let name = format!("{}'s wait at {}", model.names[wait.node], seconds(wait.sent));
    // A count that is too high would shrink the share of the missing. Each life is one member at most.
    let lives = model.names.len() + model.timeline.losses.iter().map(Vec::len).sum::<usize>();
    let members = if model.sees_faults { wait.members.min(lives) } else { wait.members };
    let held = members.saturating_sub(wait.missing.len());
    if wait.is_enough && held * 100 < members * wait.percent {
        finding.violation(format_args!("{name} took {held} of {members} for {}%", wait.percent));
    }
    let before = model.view_before(wait.node, wait.sent);
    let before = before.filter(|it| model.timeline.life(wait.node, it.sent, wait.done).is_some());
    let shown = before.into_iter().flat_map(View::listed);
    let known: HashSet<_> = shown.filter_map(|id| model.txn(id)?.life).collect();
    for life in known.into_iter().filter(|life| !wait.missing.contains(&model.names[life.node])) {
        if let Some(view) = model.view_after(life.node, wait.sent, wait.done)
            && view.life == Some(life)
            && let Some(lacking) = model.uncovered(view, wait.token)
        {
            let (view, source) = (view.describe(model), model.describe_source(wait.token));
            finding.violation(format_args!("{view} lacks {lacking}, after {name} for {source}"));
        }
    }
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
