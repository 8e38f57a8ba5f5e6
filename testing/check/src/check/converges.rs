//! 6. Converges: once partitions heal and writes pause, all live nodes give byte-identical results within 30 s.
//!
//! At each such time the recorder scans every table on every running node, without `ORDER BY`. One scan that
//! began within 30 s must have got the same bytes from all. A running node that gives no answer has not
//! converged, so one that is stuck catching up, or has crashed by itself, fails this check.
//! At the end, every live query must have come to the rows that a scan gives.
//!
//! A node refuses a table whose rows differ from its peers'. The nemesis damages no file, so under it that is a
//! fault of replication, or a false alarm.

use std::collections::BTreeMap;

use super::Finding;
use crate::{
    history::{SECOND, Scan, Time},
    model::{Model, seconds},
};

const LIMIT: Time = 30 * SECOND;

pub fn check(model: &Model, finding: &mut Finding) {
    let mut slowest = 0;
    for settle in &model.settles {
        let quiet = seconds(settle.began);
        let identical = |scan: &&Scan| {
            let groups = groups(model, scan);
            groups.len() == 1 && groups.keys().all(Result::is_ok)
        };
        let Some(scan) = settle.scans.iter().find(identical) else {
            let groups = settle.scans.last().map(|scan| groups(model, scan)).unwrap_or_default();
            finding.violation(format_args!(
                "the nodes never agreed after writes paused at {quiet}: {groups:x?}"
            ));
            continue;
        };
        let took = scan.sent - settle.began;
        slowest = slowest.max(took);
        if took > LIMIT {
            finding.violation(format_args!(
                "the nodes took {} to agree after writes paused at {quiet}",
                seconds(took)
            ));
        }
    }
    if model.endings.is_empty() {
        finding.violation(format_args!(
            "no node gave its rows at the end, so no other check knows what the fleet has kept"
        ));
    }
    check_live_queries(model, finding);
    let diverged = model.timeline.statuses.iter().find(|status| status.diverged);
    if let Some(status) = diverged.filter(|_| model.sees_faults) {
        let (node, at) = (&model.names[status.node], seconds(status.at));
        finding.violation(format_args!("{node} refused a table whose rows differed, by {at}"));
    }
    finding.needs(model.settles.len(), "pauses");
    finding.note(seconds(slowest), "at the slowest");
}

fn check_live_queries(model: &Model, finding: &mut Finding) {
    let ([ending], Some(scan)) =
        (&model.endings[..], model.settles.last().and_then(|settle| settle.scans.last()))
    else {
        return;
    };
    for (node, followed) in model.followed() {
        if scan.hashes.get(&node).is_some_and(Result::is_ok)
            && !followed.rows.iter().eq(&ending.contents.once)
        {
            let (node, rows, scanned) = (&model.names[node], followed.rows, &ending.contents.once);
            finding.violation(format_args!(
                "{node}'s live query ended with {rows:?}, and a scan with {scanned:?}"
            ));
        }
    }
}

/// The live nodes, by their hash or by why they gave none.
fn groups<'a>(model: &'a Model, scan: &'a Scan) -> BTreeMap<Result<u64, &'a str>, Vec<&'a str>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (node, hash) in
        scan.hashes.iter().filter(|(node, _)| !model.timeline.destroyed.contains(node))
    {
        let group = hash.as_ref().copied().map_err(|failure| failure.code());
        groups.entry(group).or_default().push(model.names[*node].as_str());
    }
    groups
}
