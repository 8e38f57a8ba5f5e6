//! 11. No stale answers: a node that starts with an old or empty disk catches up before it answers or votes.
//!
//! It must first get what its peers held when it started. It may ask any of them, so the bar is what *every*
//! peer that it could have asked had shown by then. Its first answer must hold all of that. A peer that was
//! down throughout does not lower the bar, and one that was itself catching up moves it back to that peer's
//! start. The nemesis starts a disk that was rolled back in place only with peers in reach, as the manual asks.
//!
//! A new member must also hold what a majority of the voters held. So its first answer must have each schema
//! change that was acknowledged before it started, and each transaction that too few nodes lacked to make up a
//! majority. And it must not answer at all while it has been shut in with fewer nodes than that.
//!
//! `stale_seconds` names a moment, and the node's next answer is held to the same two bars for that moment.
//!
//! An intact node answers alone only after 4 s. One that answers sooner has heard from a peer, and has the
//! same bar, also if it has been retired.
//!
//! A vote from a stale disk cannot be seen from outside. Its harm, two schemas, is the ninth check's.

use super::Finding;
use crate::{
    history::{FaultKind, NodeId, SECOND, Staleness, Time},
    model::{Holder, Model, Txn, View, seconds},
};

/// A peer that gave no answer this near to the catch-up was down.
const NEAR: Time = 2 * SECOND;
const ALONE: Time = 4 * SECOND;
/// A change of the voters shows in the history within this time.
const VOTERS_SEEN: Time = 5 * SECOND;

const ROUNDING: Time = SECOND / 1000;

struct Arrival<'a> {
    node: NodeId,
    began: Time,
    intact: bool,
    /// The voters had to admit it.
    is_new: bool,
    first: &'a View,
}

pub fn check(model: &Model, finding: &mut Finding) {
    let arrivals = arrivals(model);
    let (mut stale, mut intact) = (0, 0);
    let restarts = restarts(model);
    for arrival in arrivals.iter().chain(&restarts) {
        let overlapping = arrivals.iter().filter(|other| other.first.done >= arrival.began);
        let began = overlapping.map(|other| other.began).fold(arrival.began, Time::min);
        let peers = peers(model, arrival, began);
        let Some(any) = peers.first() else { continue };
        let common = |txn: &&_| peers.iter().all(|peer| peer.holds(txn));
        let listed = peers.iter().flat_map(|peer| peer.listed());
        let bar: Vec<_> = listed.filter_map(|id| model.txn(id)).filter(common).collect();
        *(if arrival.intact { &mut intact } else { &mut stale }) += usize::from(!bar.is_empty());

        let first = arrival.first;
        let changes = peers.iter().map(|peer| peer.schema().changes.len()).min().unwrap_or(0);
        let old_schema = any.schema().changes[..changes].get(first.schema().changes.len());
        let lacking = bar.iter().find(|txn| !first.holds(txn)).map(|txn| model.describe(txn.id));
        if let Some(what) = lacking.or(old_schema.map(|id| format!("schema change {id}"))) {
            let first = first.describe(model);
            finding.violation(format_args!(
                "{first}, its first since it started, lacks {what}, which all its peers had shown"
            ));
        }
    }
    let new = arrivals.iter().filter(|arrival| arrival.is_new);
    let admitted = new.filter(|arrival| check_admission(model, arrival, finding)).count();
    // An empty database answers too, by saying that the run's tables do not exist.
    for (read, failure) in
        model.failed_reads.iter().filter(|(_, failure)| failure.code() == "bad_sql")
    {
        let (node, at) = (&model.names[read.node], seconds(read.sent));
        finding.violation(format_args!("{node} answered at {at} without the tables: {failure:?}"));
    }
    finding.needs(stale, "first answers from an old or empty disk");
    finding.note(admitted, "also held to a majority of the voters");
    finding.note(intact, "from an intact one");
    let judged = model.stalenesses.iter().filter(|claim| check_staleness(model, claim, finding));
    let (judged, high) =
        judged.fold((0, 0), |(all, high), it| (all + 1, high + usize::from(it.stale > ALONE)));
    finding.note(judged, "figures of staleness");
    finding.note(high, "of them over 4 s");
}

/// Says whether the history shows how large a majority was.
fn check_admission(model: &Model, arrival: &Arrival, finding: &mut Finding) -> bool {
    let &Arrival { node, began, first, .. } = arrival;
    let name = first.describe(model);
    let mut agreed = model.migrations.iter().filter(|it| it.reply.is_ok() && it.done < began);
    if let Some(change) = agreed.find(|it| !first.schema().changes.contains(&it.id)) {
        let id = change.id;
        finding.violation(format_args!("{name}, its first, lacks the agreed schema change {id}"));
    }
    let Some(voters) = model.timeline.fewest_voters(began, first.done + VOTERS_SEEN) else {
        return false;
    };
    let majority = voters / 2 + 1;
    if model.timeline.confined(node, began, first.done).is_some_and(|size| size <= majority) {
        finding.violation(format_args!("{name} came with no majority of {voters} voters in reach"));
    }
    if let Some(txn) = held_by_every_majority(model, first, began, majority + 1) {
        let txn = model.describe(txn.id);
        finding
            .violation(format_args!("{name}, its first, lacks {txn}, which every majority held"));
    }
    true
}

/// Says whether the figure was judged.
fn check_staleness(model: &Model, claim: &Staleness, finding: &mut Finding) -> bool {
    let &Staleness { node, sent, done, stale } = claim;
    let moment = sent.saturating_sub(stale + ROUNDING);
    let Some(view) = model.view_after(node, sent, done) else { return false };
    let is_suspect = model.timeline.confined(node, moment, done).is_some()
        || model.lacking(view).any(|txn| txn.sent < moment);
    let voters = is_suspect.then(|| model.timeline.fewest_voters(moment, done + VOTERS_SEEN));
    let Some(majority) = voters.flatten().map(|voters| voters / 2 + 1) else { return !is_suspect };
    let name = format!("{} was {} stale at {}", model.names[node], seconds(stale), seconds(sent));
    if model.timeline.confined(node, moment, done).is_some_and(|size| size < majority) {
        finding.violation(format_args!("{name}, and had been cut off from a majority for longer"));
    } else if let Some(txn) = held_by_every_majority(model, view, moment, majority) {
        let txn = model.describe(txn.id);
        finding.violation(format_args!("{name}, and lacked {txn}, which every majority held"));
    }
    true
}

/// A transaction that the answer lacks, and that fewer than `nodes` nodes, its own included, may have lacked
/// at `moment`. A node counts as a holder only if it kept its disk until the answer. A voter that was not
/// recorded may have lacked anything.
fn held_by_every_majority<'a>(
    model: &'a Model,
    view: &View,
    moment: Time,
    nodes: usize,
) -> Option<&'a Txn> {
    let others = (0..model.names.len()).filter(|&other| other != view.node);
    let holders: Vec<_> = others
        .filter_map(|other| model.view_before(other, moment))
        .filter(|it| model.timeline.life(it.node, it.sent, view.done).is_some())
        .collect();
    let joins = model.timeline.faults.iter().filter(|fault| fault.kind == FaultKind::Join);
    let unseen = model.timeline.unseen_voters(moment, view.done + VOTERS_SEEN);
    let size = model.names.len() + unseen - joins.filter(|fault| fault.began > view.done).count();
    let mut lacking = model.lacking(view).filter(|txn| txn.sent < moment);
    lacking.find(|txn| size < nodes + holders.iter().filter(|it| it.holds(txn)).count())
}

fn arrivals(model: &Model) -> Vec<Arrival<'_>> {
    let mut arrivals = Vec::new();
    for (node, views) in model.views.iter().enumerate() {
        let joins = model.timeline.faults_of(node).filter(|fault| fault.kind == FaultKind::Join);
        let joins = joins.map(|fault| (fault.began, fault.began, true));
        let losses = model.timeline.losses[node].iter().map(|loss| {
            let is_member =
                matches!(loss.kind, Some(FaultKind::RolledBackDisk | FaultKind::ReturnedDisk));
            (loss.from, loss.to, !is_member)
        });
        for (began, reborn, is_new) in joins.chain(losses) {
            arrivals.extend(views.iter().find(|view| view.sent > reborn).map(|first| Arrival {
                intact: false,
                is_new,
                node,
                began,
                first,
            }));
        }
    }
    arrivals
}

fn restarts(model: &Model) -> Vec<Arrival<'_>> {
    let starts = model.timeline.faults.iter().filter(|fault| fault.kind == FaultKind::Start);
    let mut restarts = Vec::new();
    for (node, began) in
        starts.flat_map(|fault| fault.nodes.iter().map(|&node| (node, fault.began)))
    {
        let (before, after) =
            model.views[node].split_at(model.views[node].partition_point(|view| view.sent < began));
        if let (Some(last), Some(first)) = (before.last(), after.first())
            && model.timeline.kept_disk(node, last.sent, first.done)
            && first.done < began + ALONE
        {
            restarts.push(Arrival { node, began, intact: true, is_new: false, first });
        }
    }
    restarts
}

/// The last answer before `began` of each other node that was up while this one caught up.
fn peers<'a>(model: &'a Model, arrival: &Arrival, began: Time) -> Vec<&'a View> {
    let others = model.views.iter().enumerate().filter(|&(node, _)| node != arrival.node);
    others
        .filter_map(|(_, views)| {
            let next = views.get(views.partition_point(|view| view.done + NEAR < began))?;
            let before = views[..views.partition_point(|view| view.done < began)].last();
            before.filter(|_| next.sent < arrival.first.done + NEAR)
        })
        .collect()
}
