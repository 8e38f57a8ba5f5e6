//! Whether retiring a member might strand a strict write.
//!
//! A strict write has three copies: on its author and on two other *holders*. All three were
//! running when it was acknowledged. A member *leaves* when it is suspended, replaced or retired.
//! The fleet is sure to have the write in either of these cases:
//!
//! - The author has reported since a holder left. The write came before that report.
//! - A holder has reported since the author left. That report depends on all of the author's writes
//!   that the holder had.
//!
//! So a write is at risk only if three members left with no report from them in between.
//!
//! A member that started with no mark may have booted from an older image, so its reports prove
//! nothing about its earlier run. It counts as one of the three, together with any two that were
//! silent meanwhile.
//!
//! Two kinds of departure do not count. If a disk has moved, its successor takes its place. And a
//! member that gave notice has handed over all that it held.

use std::collections::BTreeSet;

use super::{FleetState, Member};
use crate::ids::{MemberId, OriginId};

/// How many other members must hold a strict write.
pub const STRICT_COPIES: usize = 2;

impl FleetState {
    /// Whether `member` can be retired, even if the disks of all who have left survive.
    /// It takes the operator's word that disks which have moved left no copy.
    pub fn can_spare(&self, member: MemberId) -> bool {
        self.has_handed_over(member)
            || !self.is_in_transit(member)
                && self.holds_no_last_copy(member, |it| self.has_handed_over(it))
    }

    /// The same without that word. A disk that has moved may be a clone, whose original is cut off.
    pub fn can_spare_unasked(&self, member: MemberId) -> bool {
        !self.is_left_by_move(member)
            && self.holds_no_last_copy(member, |_| false)
            && !self.may_hold_last_bundle(member)
    }

    /// Whether the fleet can retire a suspended member on no other ground than its silence.
    pub fn can_spare_silent(&self, member: MemberId) -> bool {
        self.is_suspended(member)
            && !self.is_back(member)
            && self.keeps_most_without(&[])
            && self.is_outlived_by_all(member)
            && !self.needs_word_on(member)
            && !self.may_hold_last_bundle(member)
    }

    /// Whether only an operator's word that its disk is lost can let a silent member go.
    pub fn needs_word_on(&self, member: MemberId) -> bool {
        self.is_in_transit(member) || !self.holds_no_last_copy(member, |_| false)
    }

    fn holds_no_last_copy(&self, member: MemberId, goes_on: impl Fn(MemberId) -> bool) -> bool {
        let Some((id, record)) = self.members.get_key_value(&member) else { return true };
        let is_gone = |(other, _): &(&MemberId, &Member)| {
            let is_gone = self.gone_at(**other).is_some() && !self.has_departed(**other);
            *other == id || is_gone && !goes_on(**other)
        };
        let gone: Vec<_> = self.members.iter().filter(is_gone).collect();
        let may_be_author = |(author, its): (&MemberId, &Member)| {
            let together = gone.iter().filter(|(other, _)| self.left_together(*author, **other));
            are_enough_for_strict(together.map(|(_, it)| *it).chain([its]))
        };
        let others = gone.iter().copied().filter(|(other, _)| self.left_together(member, **other));
        let may_have_forgotten = |booted: &Member| {
            let silent = others.clone().map(|(_, it)| it).filter(|it| missed_start(it, booted));
            missed_start(record, booted) && are_enough_for_strict(silent.chain([record, booted]))
        };
        !others.clone().chain([(id, record)]).any(may_be_author)
            && !self.booted().any(may_have_forgotten)
    }

    /// The members with an earlier run that is neither closed nor known to be whole, or whose
    /// disk has moved.
    fn booted(&self) -> impl Iterator<Item = &Member> {
        self.origins
            .iter()
            .filter(|(_, held)| held.claimed <= held.time)
            .filter_map(|(origin, held)| {
                let member = self.members.get(&held.member)?;
                member.started.is_some_and(|start| start.origin != *origin).then_some(member)
            })
            .chain(self.decreed.moves.keys().filter_map(|id| self.members.get(id)))
    }

    /// Whether every remaining member has reported since `member` left. Until then, those that are
    /// silent may yet prove to have left with it, and they hold pruning back anyway.
    pub fn is_outlived_by_all(&self, member: MemberId) -> bool {
        self.members().all(|(other, _)| self.is_suspended(other) || self.outlived(other, member))
    }

    /// Whether a member that has left may share a strict write with two others, neither of whom has
    /// been heard from since. `present` is known not to be one of them.
    pub fn may_hold_last_copy(&self, member: MemberId, present: MemberId) -> bool {
        let others = self.members.keys().filter(|id| ![member, present].contains(id));
        let others = others.filter(|id| !self.has_departed(**id) && !self.has_departed(member));
        others.filter(|other| self.left_together(member, **other)).count() >= STRICT_COPIES
    }

    /// Whether this node has more of retired members' lines than `peer` does, and none of that can be
    /// a strict write's last copy. Their own disks would strand it, so it may have been discarded.
    pub fn has_spare_of_retired(&self, peer: MemberId, theirs: impl Fn(OriginId) -> u64) -> bool {
        let lacked = self.origins.iter().filter(|(origin, held)| held.version > theirs(**origin));
        let authors = lacked.map(|(_, held)| held.member).filter(|it| self.is_retired(*it));
        let mut authors = authors.peekable();
        authors.peek().is_some() && !authors.any(|it| self.may_hold_last_copy(it, peer))
    }

    pub fn has_left(&self, member: MemberId) -> bool {
        self.left_at(member).is_some()
    }

    /// Whether a member has yet to report since the last one left.
    pub fn awaits_word_from(&self, member: MemberId) -> bool {
        let unsealed = self.members.keys().filter_map(|id| self.gone_at(*id));
        unsealed.max().is_some_and(|left| self.last_word(member) < left)
    }

    fn left_together(&self, one: MemberId, other: MemberId) -> bool {
        !self.outlived(one, other) && !self.outlived(other, one)
    }

    fn outlived(&self, survivor: MemberId, other: MemberId) -> bool {
        self.gone_at(other).is_some_and(|left| self.last_word(survivor) >= left)
    }

    /// The number of the decree since which a member has had no part in strict writes.
    fn gone_at(&self, member: MemberId) -> Option<u64> {
        self.left_at(member).into_iter().chain(self.suspended_at(member)).min()
    }

    /// The number of the decree by which a member lost its place.
    fn left_at(&self, member: MemberId) -> Option<u64> {
        self.decreed.replaced.get(&member).or(self.decreed.retired.get(&member)).copied()
    }

    /// The latest decree that a member knew when it last reported, or when it began.
    fn last_word(&self, member: MemberId) -> u64 {
        let began = self.admitted(member).filter(|it| !it.again).map_or(0, |it| it.number);
        self.members.get(&member).map_or(0, |it| it.report().decree).max(began)
    }
}

/// Whether these could be all the holders of a strict write. The directories of one node are one copy.
fn are_enough_for_strict<'a>(members: impl Iterator<Item = &'a Member>) -> bool {
    let nodes: BTreeSet<_> =
        members.map(|it| (&it.member_info.name, it.member_info.address)).collect();
    nodes.len() > STRICT_COPIES
}

/// Whether `member` was there before the latest start of `booted`, and no report shows that it
/// knows of that start.
fn missed_start(member: &Member, booted: &Member) -> bool {
    let knows = member.joined.time.max(member.report().heard);
    member.started.is_some() && booted.started.is_some_and(|start| knows < start.time)
}
