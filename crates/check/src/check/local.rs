//! 10. Local: a read never waits on another node, and neither does a write that is not strict.
//!
//! Once a node has answered, it must go on answering until its own process is disturbed or it is retired,
//! whatever happens to the network and to other nodes. `overloaded` is a quick refusal that the manual allows.
//!
//! Waiting shows as time. A cut-off node that waited for a peer would wait until some time limit, so no
//! request may take [`SLOW`], and the typical request on a cut-off node may not be [`MARGIN`] slower than
//! the typical one elsewhere. Both leave room for a busy machine.
//!
//! When somebody else makes the faults, a silent node cannot be told from a stopped one, and nothing is judged.

use super::Finding;
use crate::{
    history::{Failure, NodeId, SECOND, Time, Via},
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
}

pub fn check(model: &Model, finding: &mut Finding) {
    let answered = model.all_views().filter(|view| view.via != Via::File && view.after.is_none());
    let failed =
        model.failed_reads.iter().filter(|(read, _)| read.via != Via::File && read.after.is_none());
    let reads = answered
        .map(|view| Request { node: view.node, sent: view.sent, done: view.done, failure: None })
        .chain(failed.map(|(read, why)| Request {
            node: read.node,
            sent: read.sent,
            done: read.done,
            failure: Some(why),
        }));
    let cut_off = judge(model, "read", reads, finding);
    finding.needs(cut_off, "reads on a cut-off node");

    let plain = model
        .txns()
        .filter(|txn| !txn.large)
        .map(|txn| &txn.attempts[0])
        .filter(|write| !write.strict);
    let writes = plain.map(|write| Request {
        node: write.node,
        sent: write.sent,
        done: write.done,
        failure: write.reply.as_ref().err(),
    });
    let cut_off = judge(model, "write", writes, finding);
    finding.needs(cut_off, "plain writes on a cut-off node");
}

/// Returns how many of the requests went to a node that was cut off alone.
fn judge<'a>(
    model: &Model,
    what: &str,
    requests: impl Iterator<Item = Request<'a>>,
    finding: &mut Finding,
) -> usize {
    let (mut alone, mut others) = (Vec::new(), Vec::new());
    for request in requests.filter(|request| model.sees_faults && was_serving(model, request)) {
        let Request { node, sent, done, failure } = request;
        let failure = failure.filter(|failure| failure.code() != "overloaded");
        if failure.is_some() || done - sent > SLOW {
            let (node, outcome) =
                (&model.names[node], failure.map_or("an answer".into(), |why| format!("{why:?}")));
            let (at, took) = (seconds(sent), seconds(done - sent));
            finding.violation(format_args!(
                "a {what} on the running {node} at {at} got {outcome} after {took}"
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
