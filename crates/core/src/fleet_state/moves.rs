//! A disk that starts at another address, and may be a clone, goes on as its member's *successor*.
//!
//! One decree admits the successor, hands it the member's seat and replaces the member. Pruning
//! still waits for that member, since its original may be running somewhere with unsent writes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Admitted, FleetState};
use crate::control::Move;
use crate::ids::{Address, HlcTimestamp, MemberId, OriginId};

/// How a successor became a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Moved {
    from: MemberId,
    /// The decree's number.
    number: u64,
}

impl FleetState {
    /// The member whose disk this one came with. The next seal forgets that.
    pub fn moved_from(&self, successor: MemberId) -> Option<MemberId> {
        self.decreed.moves.get(&successor).map(|it| it.from)
    }

    /// Whether a member has started, or came with the disk of one that had.
    pub fn has_history(&self, member: MemberId) -> bool {
        self.has_started(member) || self.moved_from(member).is_some() && !self.is_retired(member)
    }

    /// A member's successor, while that has yet to start.
    pub fn pending_successor(&self, member: MemberId) -> Option<MemberId> {
        self.moved_to(member).filter(|id| self.member(*id).is_some_and(|it| it.started.is_none()))
    }

    /// The id that a starting disk of this member must take, because its place has passed to that. A
    /// successor that has not started turns back if the member that it was has been admitted again.
    pub fn next_id_of(&self, member: MemberId) -> Option<MemberId> {
        let is_called_off = self.is_replaced(member) && !self.has_started(member);
        let former = self.reseated_ancestor(member).filter(|_| is_called_off);
        self.pending_successor(member).or(former)
    }

    /// The member that answers for a voter, which is its [`Self::idle_twin`].
    pub fn stand_in_for(&self, voter: MemberId) -> Option<MemberId> {
        let mut replaced =
            self.replaced().map(|(id, _)| id).take_while(|_| self.voters().contains(&voter));
        replaced.find(|id| self.idle_twin(*id) == Some(voter))
    }

    /// Whether this is the address of a member, or of its stand-in.
    pub fn is_home_of(&self, member: MemberId, address: Address) -> bool {
        let is_there = |id| self.member(id).is_some_and(|it| it.member_info.address == address);
        is_there(member) || self.stand_in_for(member).is_some_and(is_there)
    }

    pub fn stand_ins(&self) -> BTreeSet<MemberId> {
        self.voters().iter().filter_map(|id| self.stand_in_for(*id)).collect()
    }

    /// The successor that replaced a member, unless the member has come back since.
    pub fn moved_to(&self, member: MemberId) -> Option<MemberId> {
        let moved = Moved { from: member, number: *self.decreed.replaced.get(&member)? };
        self.decreed.moves.iter().find(|(_, it)| **it == moved).map(|(id, _)| *id)
    }

    /// The other id of a replaced member's disk, if that id has been given its place and has not run
    /// since. A decree may pass long after it was asked for, when the disk has turned back.
    pub fn idle_twin(&self, member: MemberId) -> Option<MemberId> {
        let start = self.member(member).filter(|_| self.is_replaced(member))?.started?;
        let is_idle =
            |id: &MemberId| self.member(*id).is_some_and(|it| self.last_heard(it) < start.time);
        self.pending_successor(member).or_else(|| self.reseated_ancestor(member).filter(is_idle))
    }

    /// A member that this one's disk has been before, and that has a place again.
    fn reseated_ancestor(&self, member: MemberId) -> Option<MemberId> {
        self.ancestors(member).find(|id| !self.has_left(*id))
    }

    /// Whether the member that an admission replaces is another id of the candidate's disk.
    ///
    /// That decides a seat, so only decrees may bear on it. Some nodes apply the admission before
    /// the other id's start, and some after. Version 0.4.0 goes by that start, and so must its peers.
    pub(super) fn takes_place_back(&self, candidate: MemberId, replaced: MemberId) -> bool {
        if !self.has_format_5() {
            return self.idle_twin(candidate) == Some(replaced);
        }
        self.moved_from(replaced) == Some(candidate)
            || self.ancestors(candidate).any(|id| id == replaced)
    }

    /// The members that this one's disk has been before, the latest first.
    pub(super) fn ancestors(&self, member: MemberId) -> impl Iterator<Item = MemberId> {
        let first = self.moved_from(member);
        std::iter::successors(first, |it| self.moved_from(*it)).take(self.decreed.moves.len())
    }

    /// The members that this one's disk has been since, in order.
    fn successors(&self, member: MemberId) -> impl Iterator<Item = MemberId> {
        let first = self.moved_to(member);
        std::iter::successors(first, |it| self.moved_to(*it)).take(self.decreed.moves.len())
    }

    /// Whether a member's disk has started as a successor. That start depends on all that it held.
    pub fn has_handed_over(&self, member: MemberId) -> bool {
        let mut later = self.successors(member).filter_map(|id| self.members.get(&id));
        later.any(|it| it.started.is_some())
    }

    /// Whether a member's disk has been admitted elsewhere, and has yet to start there.
    pub fn is_in_transit(&self, member: MemberId) -> bool {
        !self.has_handed_over(member) && self.successors(member).any(|id| !self.has_left(id))
    }

    /// Whether a replaced member's place has gone to another id of the same disk.
    pub fn is_left_by_move(&self, member: MemberId) -> bool {
        self.decreed.moves.values().any(|it| it.from == member)
            || self.reseated_ancestor(member).is_some()
    }

    pub fn allows_move(&self, Move { from, after, member, member_info }: &Move) -> bool {
        self.has_format_4()
            && self.member(*from).is_some_and(|it| {
                it.member_info.address != member_info.address && it.started <= *after
            })
            && !self.is_replaced(*from)
            && !self.members.contains_key(member)
            && !self.is_retired(*member)
    }

    pub(super) fn allows_moves(&self, batch: &[Move]) -> bool {
        let ids: BTreeSet<_> = batch.iter().flat_map(|it| [it.from, it.member]).collect();
        !batch.is_empty()
            && ids.len() == 2 * batch.len()
            && batch.iter().all(|it| self.allows_move(it))
    }

    pub(super) fn enact_move(
        &mut self,
        Move { from, member, member_info, .. }: &Move,
        stamp: HlcTimestamp,
    ) {
        self.join(*member, member_info, stamp);
        let (number, decreed) = (self.decreed.number, &mut self.decreed);
        // Any run may be its first, so that a restart needs no second decree.
        let admitted =
            Admitted { number, origin: OriginId::default(), has_data: true, again: true };
        decreed.admitted.insert(*member, admitted);
        decreed.replaced.insert(*from, number);
        decreed.moves.insert(*member, Moved { from: *from, number });
        // A seal forgets the move, so none may pass on what the member reported before it.
        decreed.epoch = number;
    }
}
