//! Finds out whether peers take the transactions that only this disk holds.

use std::collections::BTreeMap;

use super::{Gate, Target};
use crate::engine::delivery::inbox::Inbox;
use crate::engine::startup::Starter;
use crate::fleet_state::{FleetState, Hindrance, Origin};
use crate::ids::{MemberId, Micros, OriginId};
use crate::wire::VersionVector;

impl Gate {
    /// Whether a peer has yet to fetch something that the disk came with, and that it takes from anyone.
    pub fn has_backlog_for(&self, peer: &VersionVector, held: &FleetState) -> bool {
        let is_open =
            |origin| held.origins().get(origin).is_some_and(|it| !held.is_retired(it.member));
        let mut brought = self.brought.iter();
        brought.any(|(origin, version)| {
            (1..*version).contains(&peer.version(*origin)) && is_open(origin)
        })
    }

    /// Notes how much is lacked by the last of the `takers` peers that lack the least.
    pub(super) fn review_unshared(
        &mut self,
        now: Micros,
        takers: usize,
        held: &FleetState,
        inbox: &Inbox,
    ) {
        if takers == 0 {
            self.unshared = None;
            return;
        }
        let asks_all = takers == usize::MAX;
        // Copies of one disk count as one.
        let (mut by_member, mut awaits_count) = (BTreeMap::new(), false);
        for target in self.targets.values() {
            let least = by_member.entry(target.member).or_insert(u64::MAX);
            let is_outdated = |lacks: &u64| *lacks == 0 && target.misses_a_restart(held);
            let lacks = target.lacks.filter(|it| !is_outdated(it));
            awaits_count |= asks_all && lacks != target.lacks;
            *least = lacks.unwrap_or(u64::MAX).min(*least);
        }
        let of_voters = self.lacked_by_voters(&by_member, held);
        let mut lacks: Vec<_> = by_member.into_values().collect();
        lacks.sort_unstable();
        if asks_all {
            // A peer that is in doubt itself gives no count.
            lacks.truncate(lacks.partition_point(|it| *it < u64::MAX).max(1));
        }
        let lacked = lacks.into_iter().take(takers).next_back().max(of_voters).filter(|it| *it > 0);
        let lacked = lacked.or(awaits_count.then_some(u64::MAX));
        // This node may be taking a run that such a peer knows to be over. Growth is then no progress.
        let is_mutual =
            self.targets.values().any(|it| it.lacks > Some(0) && !it.is_reached(held, inbox));
        let is_stalled =
            |then| lacked.is_some_and(|it| it < u64::MAX && (it == then || is_mutual && it > then));
        let stalled = self.unshared.filter(|(then, _)| is_stalled(*then));
        let since = stalled.map_or(now, |(_, since)| since);
        self.unshared = lacked.map(|lacked| (lacked, since));
    }

    /// How much is lacked by the last of the majority of the voters that lack the least, once so many
    /// have testified. A newcomer's reports would bring that to everyone. If the majority lacks nothing
    /// and another voter that keeps up refuses something, it is too early to say.
    fn lacked_by_voters(&self, lacks: &BTreeMap<MemberId, u64>, held: &FleetState) -> Option<u64> {
        let admitted =
            held.admitted(self.me.member).filter(|_| !held.has_started(self.me.member))?.number;
        let heard = self.voters(held).filter_map(|(id, _)| self.witness_for(id, held));
        let mut counts: Vec<_> = heard.map(|id| lacks[&id]).collect();
        counts.sort_unstable();
        let lacked = *counts.get(self.voters_needed(held).checked_sub(1)?)?;
        let is_refusing = |it: &Target| {
            held.voters().contains(&it.member)
                && it.latest.decree >= admitted
                && (1..u64::MAX).contains(&lacks[&it.member])
        };
        Some(if lacked == 0 && self.targets.values().any(is_refusing) { u64::MAX } else { lacked })
    }
}

impl Target {
    /// Whether this node holds a member's restart that the peer lacked when it last answered. That may
    /// be a branch, and have come since the summary that the peer judged. One that lacks some of a
    /// retired member's line may take nothing until this node has started.
    fn misses_a_restart(&self, held: &FleetState) -> bool {
        let is_missed = |(origin, run): (&OriginId, &Origin)| {
            self.latest.version(*origin) == 0
                && run.started > self.latest.prune_point
                && held.admitted(run.member).is_none_or(|first| first.origin != *origin)
        };
        held.origins().iter().any(is_missed)
            && !held.has_more_of_retired(|origin| self.latest.version(origin))
    }
}

impl Starter<'_> {
    /// How much this node lacks of what a starting peer could bring in late. It gives no count while
    /// its writer holds that up.
    pub fn judge_holdings(&self, peer: MemberId, summary: &VersionVector) -> Option<u64> {
        let lacks = self.node.durable.lacks_late(peer, &summary.held);
        let untaken = || self.inbox.admitted().lacks_late(peer, &summary.held);
        (lacks == 0 || untaken() >= lacks && !self.inbox.is_writer_busy()).then_some(lacks)
    }

    /// Makes a peer's count of what it lacks of a new member's directory into a count of what it may be
    /// refusing. Gives `None` while it is still fetching, which may take any time.
    pub fn refused_by(
        &self,
        peer: MemberId,
        summary: &VersionVector,
        lacks: Option<u64>,
    ) -> Option<u64> {
        let held = &self.node.durable;
        if lacks.is_none_or(|it| it == 0) || held.has_started(self.node.member) {
            return lacks;
        }
        let may_be_closed = summary.prune_point > held.prune_point();
        let theirs = |origin| Some(summary.version(origin)).filter(|it| *it > 0 || !may_be_closed);
        let unknown = || summary.held.iter().filter(|(origin, _)| held.version(*origin) == 0);
        let has_backlog =
            self.startup.gate.as_ref().is_some_and(|gate| gate.has_backlog_for(summary, held));
        let needs_snapshot = self.server.falls_short_of(summary, held);
        // A disk that has just changed its id knows that a remaining member held what it brings.
        // Once it has been admitted with that, a later report does not make it give up its place.
        let is_anyones = self.startup.came_with_data
            && self.startup.former_member.is_none()
            && !held.admits_run(self.node.member, self.node.origin);
        let may_be_discarded =
            is_anyones && !has_backlog && held.has_spare_of_retired(peer, |it| summary.version(it));
        match held.hindrance(theirs) {
            _ if unknown().any(|(origin, _)| self.inbox.is_ended(*origin)) => lacks,
            Hindrance::Branch => lacks,
            _ if may_be_closed || unknown().next().is_some() => None,
            Hindrance::None if may_be_discarded => lacks,
            Hindrance::None => Some(0),
            // A snapshot would bring the peer the same starts, but it takes none before this one's.
            _ if needs_snapshot && held.has_more_of_retired(|it| summary.version(it)) => Some(0),
            Hindrance::Backlog => None,
        }
    }
}
