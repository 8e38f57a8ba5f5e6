//! 1. Saved: a write is on its node's disk once that node acknowledges it.
//!
//! If the disk and its membership lasted to the end of the run, the write must be in the final contents,
//! whatever crashes came between. `unconfirmed` also says "committed here". If the node was retired with its
//! disk intact, a write that the fleet lacks must be counted as stranded. Other lost disks excuse plain writes,
//! unless the node had stopped and exited with 0, or its disk came back within the grace.
//!
//! The converse is checked here too. A refused write leaves nothing behind, and a retry under the same
//! `Idempotency-Key` never runs again while the first run stands. On the same disk it gets that run's token.

use std::collections::{HashMap, HashSet};

use super::Finding;
use crate::{
    history::{Failure, Fault, FaultKind},
    model::{Fate, Holder, Model, Txn},
};

const BOOTED: &str = "its machine booted";

pub fn check(model: &Model, finding: &mut Finding) {
    let timeline = &model.timeline;
    let restarts: Vec<_> = (0..model.names.len()).map(|node| timeline.restarts(node)).collect();
    let (mut crashed, mut excused, mut spared) = (0, 0, 0);
    let mut stranded = HashMap::new();
    for txn in model.txns().filter(|txn| txn.fate == Fate::Committed) {
        let lacking = model.endings.iter().find(|ending| !ending.holds(txn));
        let is_spared = txn.life.is_some_and(|life| timeline.was_spared(life));
        spared += usize::from(is_spared);
        match (txn.life.filter(|&life| is_spared || timeline.survived(life)), lacking) {
            (Some(_), Some(ending)) => finding.violation(format_args!(
                "{} lacks the acknowledged {}",
                ending.describe(model),
                model.describe(txn.id)
            )),
            (Some(_), None) if is_spared => {}
            (Some(_), None) => {
                crashed += usize::from(restarts[txn.node].last() > txn.acknowledged.as_ref())
            }
            (None, Some(_)) => {
                excused += 1;
                txn.life.into_iter().for_each(|life| *stranded.entry(life).or_insert(0) += 1);
            }
            (None, None) => {}
        }
        check_retries(model, txn, finding);
    }
    for (life, missing) in stranded {
        let losses = &timeline.losses[life.node][life.number..];
        let Some(loss) = losses.first().filter(|loss| loss.kind == Some(FaultKind::Retire)) else {
            continue;
        };
        let returned = losses.get(1).map_or(u64::MAX, |next| next.from) > loss.to;
        let since = timeline.statuses_of(life.node).filter(|status| status.at > loss.from);
        let shown = since.map(|status| status.stranded).max().unwrap_or(0);
        if returned && shown < missing {
            let node = &model.names[life.node];
            finding.violation(format_args!("the fleet lacks {missing} writes of the retired {node}, which shows {shown} stranded"));
        }
    }
    check_refusals(model, finding);
    finding.needs(crashed, "writes outlived a restart of their node");
    finding.note(excused, "plain writes went with a lost disk or a retirement");
    finding.note(spared, "were handed over, or on a disk that came back");
}

fn check_retries(model: &Model, txn: &Txn, finding: &mut Finding) {
    let tokens: HashSet<_> = txn.attempts.iter().filter_map(|write| write.token()).collect();
    if txn.life.is_some() && tokens.len() > 1 {
        finding.violation(format_args!(
            "{} ran twice under one key: {tokens:?}",
            model.describe(txn.id)
        ));
    }
}

fn check_refusals(model: &Model, finding: &mut Finding) {
    let listed = model.all_views().flat_map(|view| view.listed());
    let mut shown = vec![false; model.txns().last().map_or(0, |txn| txn.id as usize + 1)];
    for id in
        listed.chain(model.endings.iter().flat_map(|ending| ending.contents.opened.iter().copied()))
    {
        let first_time =
            shown.get_mut(id as usize).is_none_or(|shown| !std::mem::replace(shown, true));
        if first_time && model.txn(id).is_none_or(|txn| txn.fate == Fate::Refused) {
            finding.violation(format_args!("a node shows the refused {}", model.describe(id)));
        }
    }
    // Only a transaction's own first row can collide with it, so the retry ran as if it were new.
    for txn in model.txns() {
        let last = &txn.attempts[txn.attempts.len() - 1];
        let collided = last
            .reply
            .as_ref()
            .is_err_and(|failure| matches!(failure.code(), "constraint" | "conflict"));
        // The manual lets a node that has booted refuse an older key.
        // A write that survived the power cut has kept its key too.
        let is_since = |it: &&Fault| txn.sent < it.done && it.done < last.done;
        let mut since = model.timeline.faults_of(txn.node).filter(is_since);
        let is_in_doubt = since.any(|it| it.kind == FaultKind::PowerCut)
            && !shown[txn.id as usize]
            && matches!(&last.reply, Err(Failure::Error { message, .. }) if message.contains(BOOTED));
        if collided
            && !is_in_doubt
            && txn.attempts.len() > 1
            && model.timeline.life(txn.node, txn.sent, last.done).is_some()
        {
            finding
                .violation(format_args!("the node forgot the key of {}", model.describe(txn.id)));
        }
    }
}
