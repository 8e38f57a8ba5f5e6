//! 3. Whole: no reader sees part of a transaction.
//!
//! Each read is one statement. A transaction's first and last rows are in different tables and are never
//! deleted, so both tables must list the same transactions. A row from the middle of a transaction may show
//! only if its first row does. A large transaction's rows are inserted together and deleted together, so all
//! of those probed are there or none, and none only if a transaction that could delete them is held.
//!
//! The table `swept` is filled at once, and each sweep updates all of it. So a node has all of its rows or none, and
//! all show one sweep, even if that one's client hung up.
//!
//! An undo takes back all of a mistake, and nothing of an edit that was made after it.
//!
//! A schema change and the row that its transaction inserts must show together.
//!
//! At a live query's boundary, each middle row must be joined to its last row. A reply that cannot be
//! understood is not a whole result, and would hide from every other check, so it counts here.

use std::collections::HashSet;

use super::Finding;
use crate::{
    history::{LARGE_PROBES, Swept, UNDONE_ROWS, Undone},
    model::{Ending, Holder, Model, Txn, View, seconds},
};

pub fn check(model: &Model, finding: &mut Finding) {
    let large: Vec<_> = model.txns().filter(|txn| txn.large).collect();
    model.all_views().for_each(|view| check_view(model, view, &large, finding));
    model.endings.iter().for_each(|ending| check_ending(model, ending, finding));
    for holder in model.holders() {
        let cells = holder.contest().1.iter().flat_map(|&(_, a, b)| [a, b]);
        let mut writers = cells.chain(holder.once().iter().copied());
        if let Some(id) = writers.find(|&id| !model.txn(id).is_some_and(|txn| holder.holds(txn))) {
            finding.violation(format_args!(
                "{} has a middle row of {} without its first",
                holder.describe(model),
                model.describe(id)
            ));
        }
    }
    check_migrations(model, finding);
    check_sweeps(model, finding);
    check_undos(model, finding);
    let writes = model.txns().flat_map(|txn| &txn.attempts);
    let writes =
        writes.filter_map(|write| Some((write.node, write.sent, write.reply.as_ref().err()?)));
    let reads = model.failed_reads.iter().map(|(read, why)| (read.node, read.sent, why));
    for (node, sent, why) in reads.chain(writes).filter(|(.., why)| why.code() == "malformed") {
        finding.violation(format_args!(
            "{} replied {why:?} at {}",
            model.names[node],
            seconds(sent)
        ));
    }
    for boundary in &model.boundaries {
        for &(id, _) in boundary.added.iter().filter(|(_, whole)| !whole) {
            let (node, at) = (&model.names[boundary.node], seconds(boundary.at));
            finding.violation(format_args!(
                "{node}'s live query at {at} has part of {}",
                model.describe(id)
            ));
        }
    }
    finding.note(model.boundaries.len(), "boundaries of live queries");
    finding.note(model.boundaries.iter().filter(|it| it.resumed).count(), "just after resuming");
    let moving = model
        .views
        .iter()
        .flat_map(|views| views.windows(2))
        .filter(|pair| pair[0].newest != pair[1].newest);
    finding.needs(moving.count(), "reads while transactions were arriving");
    let is_held = |txn: &&&Txn| model.endings.first().is_some_and(|it| it.holds(txn));
    finding.note(large.iter().filter(is_held).count(), "large transactions");
}

fn check_sweeps(model: &Model, finding: &mut Finding) {
    for &Swept { node, at, rows, rows_found, sound, sweeps } in &model.swept {
        if rows_found > 0 && (rows_found, sound, sweeps) != (rows, rows, 1) {
            let (node, at) = (&model.names[node], seconds(at));
            finding.violation(format_args!(
                "{node} had {rows_found} of {rows} swept rows at {at}: {sound} sound, from {sweeps} sweeps"
            ));
        }
    }
    finding.note(model.swept.iter().filter(|it| it.rows_found > 0).count(), "reads after sweeps");
}

fn check_undos(model: &Model, finding: &mut Finding) {
    for &Undone { node, at, rows_found, sound } in &model.undone {
        if (rows_found, sound) != (UNDONE_ROWS, UNDONE_ROWS) {
            let (node, at) = (&model.names[node], seconds(at));
            finding.violation(format_args!(
                "{node} had {rows_found} of {UNDONE_ROWS} rows after an undo at {at}: {sound} sound"
            ));
        }
    }
    finding.note(model.undone.len(), "reads after undos");
}

fn check_migrations(model: &Model, finding: &mut Finding) {
    let with_row: HashSet<_> =
        model.migrations.iter().filter(|it| it.with_row).map(|it| it.id).collect();
    let mut last_whole = None;
    for holder in model.holders() {
        let schema = holder.schema();
        if last_whole == Some(schema) {
            continue;
        }
        let changes = schema.changes.iter().filter(|id| with_row.contains(id));
        let (changes, rows): (HashSet<_>, _) = (changes.collect(), schema.rows.iter().collect());
        match changes.symmetric_difference(&rows).next() {
            Some(id) => finding.violation(format_args!(
                "{} has only one of schema change {id} and its row",
                holder.describe(model)
            )),
            None => last_whole = Some(schema),
        }
    }
    let rows = model.endings.first().map_or(0, |it| it.schema().rows.len());
    finding.note(rows, "schema changes with a row");
}

fn check_view(model: &Model, view: &View, large: &[&Txn], finding: &mut Finding) {
    if let Some((stream, closed)) = view.seen.closed.first() {
        finding.violation(format_args!(
            "{} has the first rows of {:?} and the last rows of {closed:?} in stream {stream}",
            view.describe(model),
            view.newest_of(*stream)
        ));
    }
    for &(id, probes) in &view.seen.large {
        if probes != LARGE_PROBES || !model.txn(id).is_some_and(|txn| view.holds(txn)) {
            finding.violation(format_args!(
                "{} has part of the large {}",
                view.describe(model),
                model.describe(id)
            ));
        }
    }
    let held: Vec<_> = large.iter().filter(|txn| view.holds(txn)).collect();
    // The newest of several has nothing after it to delete its rows, unless one of them ran twice.
    if view.seen.large.is_empty()
        && held.iter().all(|txn| txn.attempts.len() == 1)
        && let Some(txn) = held.last()
    {
        finding.violation(format_args!(
            "{} has none of the large {}",
            view.describe(model),
            model.describe(txn.id)
        ));
    }
}

fn check_ending(model: &Model, ending: &Ending, finding: &mut Finding) {
    let contents = &ending.contents;
    let opened: HashSet<_> = contents.opened.iter().copied().collect();
    let closed =
        contents.closed.iter().filter(|&&(id, echo)| echo == Some(id)).map(|row| row.0).collect();
    let short =
        contents.large.iter().filter(|(_, rows, inserted)| rows != inserted).map(|large| &large.0);
    for &id in opened.symmetric_difference(&closed).chain(short) {
        finding.violation(format_args!(
            "{} has part of {}",
            ending.describe(model),
            model.describe(id)
        ));
    }
}
