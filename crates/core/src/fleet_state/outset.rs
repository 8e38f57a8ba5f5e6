//! Records what each run knew when it began: its *outset*.
//!
//! That shows whether the run is a plain restart or a branch, and whether a branch's writes could
//! bring back a row whose tombstone is pruned. It is kept in the fleet state because a snapshot
//! carries no transactions from which to work it out.

use serde::{Deserialize, Serialize};

use super::{FleetState, Origin};
use crate::control::Control;
use crate::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use crate::txn::Txn;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Outset {
    /// The time of its member's last transaction that its start follows.
    pub follows: Micros,
    /// How far it reported hearing before it wrote a row.
    heard: Micros,
}

impl Outset {
    fn is_after(self, point: Micros) -> bool {
        point <= self.follows.min(self.heard)
    }
}

impl Origin {
    /// Whether it had every write up to `point` before it wrote a row.
    pub(super) fn began_with(&self, point: Micros) -> bool {
        self.outset.is_some_and(|it| it.heard >= point)
    }

    pub(super) fn note_heard(&mut self, heard: Micros) {
        if let (false, Some(outset)) = (self.has_rows(), &mut self.outset) {
            outset.heard = outset.heard.max(heard);
        }
    }
}

impl FleetState {
    /// Whether a frozen start can be taken on its own word. `heard` is what its run reported before
    /// it wrote a row.
    pub fn can_take_branch(&self, start: &Txn, heard: Micros) -> bool {
        let Some(Control::Start { member, .. }) = start.control() else { return false };
        !self.is_superseded(*member, start.stamp())
            && start.deps().iter().all(|dep| self.holds(*dep))
            && self
                .followed(*member, start)
                .is_some_and(|follows| self.is_harmless(Outset { follows, heard }))
    }

    /// The same for the runs of a member that only the donor has.
    pub(super) fn can_take_branch_of(&self, member: MemberId, donor: &Self) -> bool {
        let started = self.members.get(&member).and_then(|it| it.started);
        let mut runs = donor.origins.iter().filter(|(_, run)| run.member == member);
        runs.all(|(&origin, run)| match self.version(origin) {
            0 => {
                Some(HlcTimestamp { time: run.started, origin }) > started
                    && run.outset.is_some_and(|it| self.is_harmless(it))
            }
            version => run.version <= version,
        })
    }

    /// Whether a peer with these versions and this [`Self::sealable`] will take all that it lacks of
    /// this node's.
    pub fn will_be_taken_by(&self, theirs: impl Fn(OriginId) -> u64, sealable: Micros) -> bool {
        self.origins.iter().all(|(&origin, run)| match theirs(origin) {
            // The peer may have closed an ended origin that is this old.
            0 if run.time <= sealable && self.is_ended(origin) => true,
            0 => run.outset.is_some_and(|it| it.is_after(sealable)),
            version => run.version <= version || !self.is_ended(origin),
        })
    }

    /// The most that any seal can cover before this node reports again. This node has never called
    /// more settled than any one member has reported hearing.
    pub fn sealable(&self) -> Micros {
        let reports = self.unretired().map(|(_, it)| it.report().heard).filter(|it| *it > 0);
        reports.min().unwrap_or(Micros::MAX).max(self.prune_point())
    }

    fn is_harmless(&self, outset: Outset) -> bool {
        outset.is_after(self.sealable())
    }

    /// Whether this node has a later run of a member than the other does, which began before `last`,
    /// the other's last transaction of that member.
    pub(super) fn branches_before(&self, last: HlcTimestamp, other: &Self) -> bool {
        let known = &other.origins[&last.origin];
        let mut later = self.origins.values().filter(|it| it.started > known.started);
        later.any(|it| {
            it.member == known.member && it.outset.is_some_and(|it| it.follows < last.time)
        })
    }

    /// Whether a run branches off `origin` too early for a peer with this [`Self::sealable`].
    pub fn has_late_branch(&self, origin: OriginId, sealable: Micros) -> bool {
        let Some(run) = self.origins.get(&origin) else { return false };
        let later =
            self.origins.values().filter(|it| it.member == run.member && it.started > run.started);
        later.filter_map(|it| it.outset).any(|it| it.follows < run.time && !it.is_after(sealable))
    }

    /// Whether this node holds rows of a branch that its own last seal left out. A seal that knew of
    /// that run would have waited for its member to report hearing that far.
    pub fn holds_sealed_off_branch(&self) -> bool {
        let point = self.prune_point();
        self.origins.values().any(|run| {
            let is_line =
                |it: &Origin| it.member == run.member && (it.started..=it.time).contains(&point);
            run.has_rows()
                && run.outset.is_some_and(|it| it.follows < point && point < run.started)
                && self.origins.values().any(is_line)
                && self.member(run.member).is_some_and(|it| it.report().heard < point)
        })
    }

    /// Whether this node holds rows of a branch that left its line before the donor's last seal.
    pub fn holds_branch_sealed_off_by(&self, donor: &Self) -> bool {
        self.origins.iter().any(|(&origin, run)| {
            run.has_rows()
                && donor.version(origin) == 0
                && donor.member(run.member).is_some()
                && run.outset.is_some_and(|it| it.follows < donor.prune_point())
        })
    }

    fn followed(&self, member: MemberId, start: &Txn) -> Option<Micros> {
        let is_own = |dep: &&HlcTimestamp| {
            self.origins.get(&dep.origin).is_some_and(|it| it.member == member)
        };
        start.deps().iter().filter(is_own).map(|dep| dep.time).max()
    }

    pub(super) fn note_outset(&mut self, start: &Txn) {
        let origin = start.id().origin;
        let follows =
            self.followed(self.origins[&origin].member, start).filter(|_| self.has_format_4());
        if let Some(run) = self.origins.get_mut(&origin) {
            run.outset = follows.map(|follows| Outset { follows, heard: 0 });
        }
    }

    /// In the order of the origins.
    pub(super) fn outsets(&self) -> Vec<Option<Outset>> {
        self.origins.values().map(|run| run.outset).collect()
    }

    pub(super) fn set_outsets(&mut self, outsets: Vec<Option<Outset>>) {
        self.origins.values_mut().zip(outsets).for_each(|(run, outset)| run.outset = outset);
    }
}
