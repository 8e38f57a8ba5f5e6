//! What status says about members that are missing, and what to do about them.

use std::time::Duration;

use std::borrow::Borrow;

use meshrow_core::consensus::FORCE_RISK;
use meshrow_core::engine::Status;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MemberId, SECOND};

use crate::Config;

/// The settings by which the fleet retires members unasked.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    has_grace: bool,
    silence: Option<Duration>,
}

impl Limits {
    pub fn of(config: &Config) -> Self {
        Self { has_grace: config.replaced_grace.is_some(), silence: config.retire_silent }
    }
}

fn name<'a>(fleet_state: &'a FleetState, id: &MemberId) -> &'a str {
    fleet_state.member(*id).map_or("a member", |it| it.member_info.name.as_str())
}

fn names<'a>(fleet_state: &'a FleetState, ids: &[MemberId]) -> Vec<&'a str> {
    ids.iter().map(|id| name(fleet_state, id)).collect()
}

fn retire_as_lost(ids: &[MemberId]) -> String {
    let ids: Vec<_> = ids.iter().map(MemberId::to_string).collect();
    format!("`meshrow member retire {} --disk-lost`", ids.join(" "))
}

/// The one way to advise force against members that are merely silent.
pub(super) fn last_resort(members: &[impl Borrow<str>]) -> String {
    format!(
        "first check the network and their load. Only if they have been destroyed, run \
         `meshrow member retire {} --force` on a member. {FORCE_RISK}",
        members.join(" ")
    )
}

pub(super) fn of_voters(fleet_state: &FleetState, status: &Status, limits: Limits) -> Vec<String> {
    let missing = names(fleet_state, &status.missing_voters);
    let voters = fleet_state.voters();
    // They may then be deciding without this node, and force here would fork the fleet.
    let are_most =
        2 * voters.iter().filter(|it| status.missing_voters.contains(it)).count() > voters.len();
    let stuck = (!missing.is_empty()).then(|| {
        let remedy = match are_most {
            true => "this node may be the one that is cut off, so check the network and their status. If they have been destroyed, follow \"When most voters are gone for good\" in the manual".into(),
            false => last_resort(&missing),
        };
        format!(
            "no majority of the voters can be reached (missing: {}), so joins, schema changes and pruning wait; {remedy}",
            missing.join(", ")
        )
    });
    let at_risk = limits.silence.filter(|_| !missing.is_empty()).map(|limit| {
        format!(
            "if this node is cut off for {} s, the fleet may retire it, and its writes since the cut are then stranded",
            limit.as_secs()
        )
    });
    let doubted = names(fleet_state, &status.doubted_voters);
    let doubted = (!doubted.is_empty()).then(|| {
        format!(
            "this node counts as stale, since voters that were unseated by force may still be running ({}); {}",
            doubted.join(", "),
            last_resort(&doubted)
        )
    });
    [stuck, at_risk, doubted].into_iter().flatten().collect()
}

pub(super) fn leader(fleet_state: &FleetState) -> Option<String> {
    Some(fleet_state.member(fleet_state.term()?.leader.member)?.member_info.name.clone())
}

pub(super) fn of_term(fleet_state: &FleetState, status: &Status) -> Option<String> {
    let awaited = &status.awaited_acceptors;
    if !awaited.is_empty() {
        let old = |id: &MemberId| match fleet_state.is_replaced(*id) {
            true => format!("the old directory of {}", name(fleet_state, id)),
            false => name(fleet_state, id).to_string(),
        };
        return Some(format!(
            "linearizable tables wait for {}, which may have their latest writes; check the network, and start any that is down. If a disk is gone for good, retire its member, which can lose those writes",
            Vec::from_iter(awaited.iter().map(old)).join(", ")
        ));
    }
    let warning = "linearizable tables refuse writes until every member has said how much of them it holds, since a majority of their voters is gone; bring back or retire any member that is down. Their latest writes may be lost";
    fleet_state.is_term_broken().then(|| warning.to_owned())
}

/// The suspended members that the fleet will not retire by itself.
pub(super) fn of_silent(fleet_state: &FleetState) -> Option<String> {
    let is_kept = |id: &MemberId| !fleet_state.is_replaced(*id) && fleet_state.needs_word_on(*id);
    let kept: Vec<_> = fleet_state.suspended().filter(is_kept).collect();
    (!kept.is_empty()).then(|| {
        format!(
            "pruning waits for {}, which fell silent together and may be the only holders of a strict write; bring them back or, if their disks are gone for good, run {}",
            names(fleet_state, &kept).join(", "),
            retire_as_lost(&kept)
        )
    })
}

pub(super) fn of_old_disks(
    fleet_state: &FleetState,
    status: &Status,
    limits: Limits,
) -> Vec<String> {
    let settled = status.replaced.iter().filter(|(id, _)| !fleet_state.is_in_transit(*id));
    let (kept, replaced): (Vec<_>, Vec<_>) =
        settled.partition(|(id, _)| !fleet_state.can_spare(*id));
    let kept: Vec<_> = kept.into_iter().map(|(id, _)| id).collect();
    let kept = (!kept.is_empty()).then(|| {
        format!(
            "pruning waits for the old directories of {}, which were replaced together and may be the only holders of a strict write; start the nodes from them or, if they are gone for good, run {}",
            names(fleet_state, &kept).join(", "),
            retire_as_lost(&kept)
        )
    });
    let replaced = replaced.iter().map(|(id, left)| {
        let wait = match limits.has_grace && fleet_state.can_spare_unasked(*id) {
            true => format!("{} s more for its old one; after that, writes that only the old one holds are stranded", left / SECOND),
            false => "for its old one, which may hold writes that no other node does".into(),
        };
        let name = name(fleet_state, id);
        if fleet_state.is_left_by_move(*id) {
            return format!(
                "{name} has moved to another address, and its disk could be a copy, so pruning waits {wait}; if no other copy is left, run `meshrow member retire {id}`"
            );
        }
        format!(
            "{name} started with another directory, so pruning waits {wait}; if it is gone for good, run `meshrow member retire {id}`"
        )
    });
    kept.into_iter().chain(replaced).collect()
}
