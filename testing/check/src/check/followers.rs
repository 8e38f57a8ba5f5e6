//! Followers are held to the promises about reads, by the same checks as members. Two differ.
//!
//! *Forward.* A follower may go back if its status counts that as a setback, and then only by writes that the
//! fleet has lost.
//!
//! *No stale answers.* A follower's first answer from an empty or old disk, or after a boot, must hold all that
//! every member had shown when it started. Its next answer after a figure of staleness is held to the same bar.
//! A disk is old only if the follower has gained something since its image was taken. Otherwise the rollback
//! changed nothing, and the follower must have all that it had shown, as after any restart.

use super::{Finding, Promise};
use crate::{
    history::{Fault, FaultKind, NodeId, SECOND, Staleness, Time},
    model::{Holder, Model, Txn, View, seconds},
};

pub const PROMISES: [Promise; 7] = [
    Promise::Whole,
    Promise::Forward,
    Promise::Ordered,
    Promise::Converges,
    Promise::StaysDeleted,
    Promise::Local,
    Promise::NoStaleAnswers,
];

const ROUNDING: Time = SECOND / 1000;

/// `model` has the members too, and its followers begin at `first`.
pub fn check(promise: Promise, model: &Model, first: NodeId) -> Finding {
    let followers = first..model.names.len();
    let views = || model.views[followers.clone()].iter().flatten();
    let mut finding = match promise {
        Promise::NoStaleAnswers => Finding::new(promise),
        _ => promise.check(model),
    };
    // Those counted the members' answers too.
    (finding.is_of_followers, finding.needs, finding.notes) = (true, Vec::new(), Vec::new());
    finding.needs(views().count(), "answers");
    match promise {
        Promise::Forward => {
            let restarts = model.timeline.faults.iter().filter(|it| it.kind == FaultKind::Start);
            let restarts = restarts.flat_map(|it| &it.nodes).filter(|it| followers.contains(it));
            finding.note(restarts.count(), "restarts");
            finding.note(views().filter(|it| it.after.is_some()).count(), "reads after a token");
            let setbacks =
                followers.map(|node| check_setbacks(model, node, &mut finding)).sum::<usize>();
            finding.note(setbacks, "setbacks");
        }
        Promise::Ordered => {
            let lacks = |it: &&View| model.lacking(it).any(|txn| txn.acknowledged < Some(it.sent));
            finding.needs(views().filter(lacks).count(), "that lacked an acknowledged write");
        }
        Promise::Local => {
            let is_cut = |it: &&View| model.timeline.confined(it.node, it.sent, it.done).is_some();
            finding.note(views().filter(is_cut).count(), "while cut off");
        }
        Promise::NoStaleAnswers => check_freshness(model, first, &mut finding),
        _ => {}
    }
    finding
}

/// Gives their number.
fn check_setbacks(model: &Model, node: NodeId, finding: &mut Finding) -> usize {
    let setbacks =
        Vec::from_iter(model.timeline.losses[node].iter().filter(|it| it.kind.is_none()));
    for setback in &setbacks {
        let Some(before) = model.view_before(node, setback.from) else { continue };
        let after = model.views[node].iter().find(|it| it.sent > setback.to);
        let is_other_loss = |view: &View| {
            let losses = model.timeline.losses[node].iter();
            losses
                .filter(|it| it.kind.is_some())
                .any(|it| before.sent <= it.to && it.from <= view.done)
        };
        if let Some(after) = after.filter(|it| !is_other_loss(it))
            && let Some(txn) =
                model.lacking(after).find(|it| before.holds(it) && is_kept(model, it))
        {
            let (after, txn) = (after.describe(model), model.describe(txn.id));
            finding
                .violation(format_args!("{after} has gone back from {txn}, which the fleet kept"));
        }
    }
    setbacks.len()
}

fn is_kept(model: &Model, txn: &Txn) -> bool {
    !model.endings.is_empty() && model.endings.iter().all(|ending| ending.holds(txn))
}

/// Whether `last` holds something that the follower still lacked after the image was taken.
fn has_outgrown_image(model: &Model, rollback: &Fault, last: &View) -> bool {
    let images = model.timeline.faults_of(last.node).filter(|it| it.kind == FaultKind::Imaged);
    let taken = images.map(|it| it.done).filter(|at| *at <= rollback.began).max();
    let next = taken.and_then(|at| model.views[last.node].iter().find(|it| it.sent > at));
    next.filter(|it| it.done < rollback.began)
        .is_some_and(|it| model.lacking(it).any(|txn| last.holds(txn)))
}

fn check_freshness(model: &Model, first: NodeId, finding: &mut Finding) {
    let mut judge = |view: &View, moment: Time, when: &str| {
        let shown =
            Vec::from_iter((0..first).filter_map(|member| model.view_before(member, moment)));
        // One that has since lost its disk has lost those writes too.
        let have_disks =
            || shown.iter().all(|it| model.timeline.life(it.node, it.sent, view.done).is_some());
        let was_everywhere = |txn: &&Txn| txn.sent < moment && shown.iter().all(|it| it.holds(txn));
        if let Some(txn) = model.lacking(view).filter(was_everywhere).find(|it| is_kept(model, it))
            && !shown.is_empty()
            && have_disks()
        {
            let (view, txn, moment) =
                (view.describe(model), model.describe(txn.id), seconds(moment));
            finding.violation(format_args!(
                "{view} lacks {txn}, which every member had by {moment}, {when}"
            ));
        }
    };
    let (mut arrivals, mut claims, mut restarts) = (0, 0, Vec::new());
    for node in first..model.names.len() {
        let is_doubtful =
            |kind| matches!(kind, FaultKind::Wipe | FaultKind::RolledBackDisk | FaultKind::Boot);
        for fault in model.timeline.faults_of(node).filter(|it| is_doubtful(it.kind)) {
            let Some(view) = model.views[node].iter().find(|it| it.sent > fault.done) else {
                continue;
            };
            // That one is judged. It may have put back the disk that this one took.
            let rolls_back = |it: &Fault| {
                it.kind == FaultKind::RolledBackDisk && (fault.done..view.sent).contains(&it.began)
            };
            if fault.kind != FaultKind::Boot && model.timeline.faults_of(node).any(rolls_back) {
                continue;
            }
            if fault.kind == FaultKind::RolledBackDisk
                && let Some(last) = model.view_before(node, fault.began)
                && !has_outgrown_image(model, fault, last)
            {
                restarts.push((last, view));
            } else {
                judge(view, fault.began, "when it lost its disk or booted");
                arrivals += 1;
            }
        }
    }
    for &Staleness { node, sent, done, stale } in
        model.stalenesses.iter().filter(|it| it.node >= first)
    {
        if let Some(view) = model.view_after(node, sent, done) {
            judge(
                view,
                sent.saturating_sub(stale + ROUNDING),
                "as of which it called itself fresh",
            );
            claims += 1;
        }
    }
    for (last, view) in restarts {
        if let Some(txn) = model.lacking(view).find(|it| last.holds(it) && is_kept(model, it)) {
            let (view, txn) = (view.describe(model), model.describe(txn.id));
            finding
                .violation(format_args!("{view} lacks {txn}, which it showed before a rollback"));
        }
    }
    finding.note(arrivals, "first answers from an old or empty disk, or after a boot");
    finding.needs(claims, "figures of staleness");
}
