//! Admitting a new member, which may replace an old one.

use serde::{Deserialize, Serialize};

use super::{FleetState, Member};
use crate::control::{Admission, Candidate};
use crate::ids::{HlcTimestamp, MemberId, OriginId};

/// A member's latest admission. The next seal forgets it, since the member has started by then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admitted {
    /// The decree's number.
    pub number: u64,
    /// The only run that may be the member's first, unless it is a moved disk's successor.
    pub origin: OriginId,
    pub has_data: bool,
    /// It was a member already, so another run of it may have started too.
    pub again: bool,
}

impl FleetState {
    pub fn admitted(&self, member: MemberId) -> Option<Admitted> {
        self.decreed.admitted.get(&member).copied()
    }

    /// Whether it has ever been a member.
    pub fn has_admitted(&self, member: MemberId) -> bool {
        self.members.contains_key(&member) || self.is_retired(member)
    }

    /// Whether this is the state of a joiner that has yet to get a row. It may have replayed the fleet's
    /// first transactions, from a peer that had no rows yet.
    pub fn is_bare_for(&self, member: MemberId) -> bool {
        !self.has_had_rows() && !self.has_history(member)
    }

    /// Whether this run may be the first of a member.
    pub fn admits_run(&self, member: MemberId, origin: OriginId) -> bool {
        self.admitted(member).is_some_and(|it| it.origin == origin)
            || self.moved_from(member).is_some()
    }

    /// A decree's number that is no less than the latest admission's, or zero if every member knows
    /// of that. A seal shows as much only for those up to its point.
    pub fn last_admission(&self) -> u64 {
        let latest = self.decreed.admitted.values().map(|it| it.number).max();
        let is_recent = |member: &Member| member.joined.time > self.prune_point();
        let seal = || self.members.values().any(is_recent).then_some(self.decreed.seal_number);
        latest.or_else(seal).unwrap_or(0)
    }

    /// Whether a member may have been admitted after that decree. Once every member knows of its
    /// admission, it counts as not.
    pub fn is_admitted_after(&self, member: MemberId, decree: u64) -> bool {
        let is_recent =
            || self.member(member).is_some_and(|it| it.joined.time > self.prune_point());
        match self.admitted(member) {
            Some(admitted) => admitted.number > decree,
            None => self.decreed.seal_number > decree && is_recent(),
        }
    }

    /// Whether a member has written its first transaction, and is not retired.
    pub fn has_started(&self, member: MemberId) -> bool {
        self.member(member).is_some_and(|member| member.started.is_some())
    }

    /// The members whose place another has taken, each with the number of that decree. Pruning
    /// waits for them until they are retired, so their disks can return with nothing lost.
    pub fn replaced(&self) -> impl Iterator<Item = (MemberId, u64)> {
        let replaced = self.decreed.replaced.iter().map(|(member, number)| (*member, *number));
        replaced.filter(|(member, _)| !self.is_retired(*member))
    }

    pub fn is_replaced(&self, member: MemberId) -> bool {
        self.decreed.replaced.contains_key(&member) && !self.is_retired(member)
    }

    /// The members, and any replaced one that has started again at an address of its own. That one
    /// answers clients before it is admitted again. At its old address, its successor is missed instead.
    /// One whose disk has moved counts too, since that disk may be a clone.
    pub fn answerable(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        let is_apart = |it: &Member| {
            self.members().all(|(_, m)| m.member_info.address != it.member_info.address)
        };
        let may_run = |id| self.has_moved(id) || self.moved_to(id).is_some();
        self.unretired()
            .filter(move |(id, it)| !self.is_replaced(*id) || may_run(*id) && is_apart(it))
    }

    /// What a decree must say to give a node its place, unless it has that or is retired.
    pub fn admission(&self, candidate: &Candidate) -> Option<Admission> {
        let Candidate { member: id, member_info, origin, has_data } = candidate;
        // A newcomer that moves before its first start passes for a clone, and asks under a new id.
        let may_have_moved = *has_data && !self.members.contains_key(id);
        let twin = self.idle_twin(*id);
        let is_predecessor = |(other, member): &(MemberId, &Member)| {
            let is_left_behind = may_have_moved && member.started.is_none();
            other != id
                && member.member_info.name == member_info.name
                && (member.member_info.address == member_info.address || is_left_behind)
                || twin == Some(*other)
        };
        let replaces: Vec<_> = self.members().filter(is_predecessor).map(|it| it.0).collect();
        let may_run = self.has_started(*id) || self.admits_run(*id, *origin);
        let has_place = may_run && !self.is_replaced(*id) && replaces.is_empty();
        // A member's id at another address is a clone's, until a start has moved the member there.
        let is_clone =
            self.member(*id).is_some_and(|it| it.member_info.address != member_info.address);
        (!has_place && !is_clone && !self.is_retired(*id))
            .then(|| Admission { candidate: candidate.clone(), replaces })
    }

    pub(super) fn allows_admissions(&self, batch: &[Admission]) -> bool {
        !batch.is_empty()
            && batch.iter().all(|it| self.admission(&it.candidate).as_ref() == Some(it))
    }

    pub(super) fn admit(&mut self, admission: &Admission, stamp: HlcTimestamp) {
        let Candidate { member: id, ref member_info, origin, has_data } = admission.candidate;
        let (number, again) = (self.decreed.number, self.members.contains_key(&id));
        self.join(id, member_info, stamp);
        let decreed = &mut self.decreed;
        decreed.admitted.insert(id, Admitted { number, origin, has_data, again });
        decreed.replaced.remove(&id);
        if again {
            // Reports must now say which of its runs their authors know.
            decreed.epoch = number;
        }
        for predecessor in &admission.replaces {
            decreed.replaced.insert(*predecessor, number);
        }
    }
}
