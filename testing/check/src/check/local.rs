//! 10. Local: a read never waits on another node, and neither does a write that is not strict.
//!
//! Once a node has answered, it must go on answering until its own process is disturbed or it is retired,
//! whatever happens to the network and to other nodes. `overloaded` is a quick refusal that the manual allows.
//! So is a write's `no_majority` after a fault, while its own node may not know the outcome of a migration.
//!
//! Waiting shows as time. A cut-off node that waited for a peer would wait until some time limit, so no
//! request may take [`SLOW`], and the typical request on a cut-off node may not be [`MARGIN`] slower than
//! the typical one elsewhere. Both leave room for a busy machine. One that is far too busy still fails, and
//! the finding says how much it slowed the recorder.
//!
//! A `BEGIN … COMMIT` block that gets `40001` has had its answer, and the client's next try is a new
//! transaction. So each try is timed by itself, but only up to [`BLOCK_TRIES`] of them: a query string cannot
//! get `40001`. On a node that is cut off alone, where a wait for a peer would show, all the tries still count
//! as one request, as they do for the medians.
//!
//! When somebody else makes the faults, a silent node cannot be told from a stopped one. Nothing is judged then,
//! unless `--fault` lists them.

use super::Finding;
use crate::{
    history::{BLOCK_TRIES, Failure, FaultKind, Migration, NodeId, Route, SECOND, Time, Via},
    model::{Model, seconds},
};

const SLOW: Time = 5 * SECOND;
const MARGIN: Time = SECOND / 10;
/// A median of fewer requests than this says little.
const ENOUGH: usize = 10;

struct Request<'a> {
    node: NodeId,
    sent: Time,
    done: Time,
    failure: Option<&'a Failure>,
    /// When each earlier try was refused with a `40001` that the manual allows.
    conflicts: &'a [Time],
}

impl Request<'_> {
    fn longest_try(&self) -> Time {
        let times = [&[self.sent], self.conflicts, &[self.done]].concat();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
    }
}

pub fn check(model: &Model, finding: &mut Finding) {
    let is_query = |via| !matches!(via, Via::File | Via::Write | Via::StrictWrite);
    let cut_off = judge(model, "read", reads(model, is_query), finding);
    finding.needs(cut_off, "reads on a cut-off node");
    let empty = reads(model, |via| via == Via::Write).filter(|it| !is_barricaded(model, it));
    judge(model, "write of nothing", empty, finding);

    let plain = model
        .txns()
        .filter(|txn| !txn.large)
        .map(|txn| &txn.attempts[0])
        .filter(|write| !write.strict && write.after.is_none());
    let writes = plain.map(|write| Request {
        node: write.node,
        sent: write.sent,
        done: write.done,
        failure: write.reply.as_ref().err(),
        conflicts: match write.route {
            Route::Http | Route::Batch | Route::Statement => &[],
            _ => &write.conflicts[..write.conflicts.len().min(BLOCK_TRIES)],
        },
    });
    let cut_off = judge(model, "write", writes.filter(|it| !is_barricaded(model, it)), finding);
    finding.needs(cut_off, "plain writes on a cut-off node");
}

/// Whether the write got the one refusal that its node's undecided migration allows.
fn is_barricaded(model: &Model, write: &Request) -> bool {
    write.failure.is_some_and(|it| matches!(it.code(), "no_majority" | "57000"))
        && write.done - write.sent <= SLOW
        && model.timeline.faults.iter().any(|fault| fault.began <= write.done)
        && may_await_vote(model, write.node, write.sent, write.done)
}

/// Whether the node had a migration under way, or one whose outcome its client never learnt.
fn may_await_vote(model: &Model, node: NodeId, sent: Time, done: Time) -> bool {
    model.migrations.iter().chain(&model.claims_altered).any(|it| {
        let is_unknown = it.reply.as_ref().is_err_and(Failure::may_have_committed);
        let is_open = || it.done >= sent || is_unknown && !has_learnt(model, it, sent, done);
        it.node == node && it.sent <= done && is_open()
    })
}

/// Whether the process that got a request at these times had taken a write since the migration.
fn has_learnt(model: &Model, migration: &Migration, sent: Time, done: Time) -> bool {
    let (node, timeline) = (migration.node, &model.timeline);
    // A node that never answered may still have been about to begin its vote.
    let was_over = |at: Time| {
        let mut kills = timeline.faults_of(node).filter(|it| it.kind == FaultKind::Kill);
        matches!(migration.reply, Err(Failure::Error { .. }))
            || kills.any(|kill| migration.sent < kill.began && kill.done < at)
    };
    model.txns().map(|txn| &txn.attempts[0]).any(|write| {
        (write.node == node && write.reply.is_ok())
            && (migration.done < write.sent && write.done < sent)
            && was_over(write.sent)
            && timeline.undisturbed(node, write.sent, done)
    })
}

fn reads(model: &Model, wanted: fn(Via) -> bool) -> impl Iterator<Item = Request<'_>> {
    let answered = model.all_views().map(|it| (it.via, it.after, it.node, it.sent, it.done, None));
    let failed = model.failed_reads.iter();
    let failed = failed.map(|(it, why)| (it.via, it.after, it.node, it.sent, it.done, Some(why)));
    answered.chain(failed).filter(move |&(via, after, ..)| wanted(via) && after.is_none()).map(
        |(_, _, node, sent, done, failure)| Request { node, sent, done, failure, conflicts: &[] },
    )
}

/// Returns how many of the requests went to a node that was cut off alone.
fn judge<'a>(
    model: &Model,
    what: &str,
    requests: impl Iterator<Item = Request<'a>>,
    finding: &mut Finding,
) -> usize {
    let (mut alone, mut others, mut split) = (Vec::new(), Vec::new(), 0);
    for request in requests.filter(|request| model.knows_faults && was_serving(model, request)) {
        let Request { node, sent, done, failure, .. } = request;
        let is_cut =
            [sent, done].iter().any(|&at| model.timeline.confined(node, at, at) == Some(1));
        let took = if is_cut { done - sent } else { request.longest_try() };
        split += usize::from(took <= SLOW && done - sent > SLOW);
        let failure = failure.filter(|failure| failure.code() != "overloaded");
        if failure.is_some() || took > SLOW {
            let (node, outcome) =
                (&model.names[node], failure.map_or("an answer".into(), |why| format!("{why:?}")));
            let (at, took) = (seconds(sent), seconds(took));
            let slowdown = model.slowdown(sent, done);
            finding.violation(format_args!(
                "a {what} on the running {node} at {at} got {outcome} after {took}, at 1/{slowdown} of the machine's speed"
            ));
        }
        let times = if model.timeline.confined(node, sent, sent) == Some(1) {
            &mut alone
        } else {
            &mut others
        };
        times.push(done - sent);
    }
    let (cut_off, usual) = (median(&mut alone), median(&mut others));
    if alone.len() >= ENOUGH && cut_off > usual + MARGIN {
        let (cut_off, usual) = (seconds(cut_off), seconds(usual));
        finding.violation(format_args!(
            "the median {what} took {cut_off} on cut-off nodes and {usual} on others"
        ));
    }
    finding
        .note(seconds(alone.last().copied().unwrap_or(0)), &format!("for the slowest such {what}"));
    if split > 0 {
        finding.note(split, "blocks took over 5 s only by running again");
    }
    alone.len()
}

/// Whether the node had answered a read, and was then left alone until this request ended. The file
/// has no gate, so reading it shows nothing of that.
fn was_serving(model: &Model, request: &Request) -> bool {
    let views = &model.views[request.node];
    let earlier = &views[..views.partition_point(|view| view.done < request.sent)];
    earlier.iter().rfind(|view| view.via != Via::File).is_some_and(|view| {
        model.timeline.undisturbed(request.node, view.sent, request.done)
            && model.timeline.life(request.node, view.sent, request.done).is_some()
    })
}

fn median(times: &mut [Time]) -> Time {
    times.sort_unstable();
    times.get(times.len() / 2).copied().unwrap_or(0)
}
