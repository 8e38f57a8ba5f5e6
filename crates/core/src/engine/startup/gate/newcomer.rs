//! Whom a new member must hear from before it answers.
//!
//! Its machine may have served clients before its disk was emptied, and must not show them older
//! rows now. So once a decree has admitted it, it catches up with its *witnesses*: a majority of
//! the voters, and the peers of its region. It needs more voters if some are starting, since those may be images.

use super::{Gate, Obstacle, Passage};
use crate::consensus::majority;
use crate::engine::node::MAX_NEIGHBOURS;
use crate::engine::startup::doubt::may_miss_a_write;
use crate::fleet_state::{FleetState, Member};
use crate::ids::{Address, MemberId, Micros, SECOND};

/// How long after its admission a newcomer waits for a silent peer of its region. One that seems
/// to be down may only be paused, so it gets as long as any other.
const NEIGHBOUR_PATIENCE: Micros = 3 * SECOND;

impl Gate {
    pub(super) fn as_newcomer(&mut self, now: Micros, held: &FleetState) -> Passage {
        if !self.is_admitted(held) {
            return Passage::Closed(Obstacle::Unadmitted);
        }
        if self.admitted_at.is_none() {
            self.absent.clear();
        }
        let waited = now - *self.admitted_at.get_or_insert(now);
        if let Some(silent) = self.short_of_voters(held) {
            return Passage::Closed(silent);
        }
        let is_awaited = |member: &Member| !self.absent.contains(&member.member_info.address);
        let mut unheard = self.neighbours(held).filter(|it| !self.has_testified(it, held));
        if waited < NEIGHBOUR_PATIENCE && unheard.any(|(_, member)| is_awaited(member)) {
            return Passage::Closed(Obstacle::Neighbours);
        }
        Passage::Open { alone: false }
    }

    pub fn is_admitted(&self, held: &FleetState) -> bool {
        held.admits_run(self.me.member, self.me.origin)
    }

    /// The witnesses that have yet to answer, or whose word would be enough if they ran.
    pub fn unheard_by_newcomer(&self, held: &FleetState) -> Vec<Address> {
        let asks = self.is_admitted(held);
        let all = self.voters(held).chain(self.neighbours(held));
        let unheard = all.take_while(|_| asks).filter(|it| !self.has_testified(it, held));
        let starting =
            self.starting_witnesses(held).filter(|_| self.short_of_voters(held).is_some());
        unheard.chain(starting).map(|(_, member)| member.member_info.address).collect()
    }

    /// Names the silent voters, unless enough have answered. A seat that it has inherited counts as an image's.
    fn short_of_voters(&self, held: &FleetState) -> Option<Obstacle> {
        let (heard, silent): (Vec<_>, Vec<_>) =
            self.voters(held).partition(|it| self.has_testified(it, held));
        let own = usize::from(held.voters().contains(&self.me.member));
        let doubted = own + self.starting_witnesses(held).count();
        // A seat whose member has never started has held nothing.
        let spoken_for = held.voters().len() - silent.len();
        let may_miss =
            !silent.is_empty() && may_miss_a_write(held.voters().len(), spoken_for, doubted);
        let names = silent.into_iter().map(|(_, member)| member.member_info.name.clone());
        (heard.len() < self.voters_needed(held) || may_miss)
            .then(|| Obstacle::Voters(names.collect()))
    }

    /// The voters that have testified from disks that may be images.
    fn starting_witnesses<'a>(
        &self,
        held: &'a FleetState,
    ) -> impl Iterator<Item = (MemberId, &'a Member)> {
        let is_doubted = move |id| !self.has_heard_sound(id, held, false);
        self.voters(held).filter(move |(id, _)| self.witness_for(*id, held).is_some_and(is_doubted))
    }

    pub(super) fn voters_needed(&self, held: &FleetState) -> usize {
        let (seats, most) = (held.voters().len(), majority(held.voters().len()));
        // Of an even number, half meet every majority. That leaves no room for an image, so it is enough only
        // for a successor, whose own seat is the unsound one.
        let needed = if held.voters().contains(&self.me.member) { seats + 1 - most } else { most };
        needed.min(self.voters(held).count())
    }

    fn has_testified(&self, (id, _): &(MemberId, &Member), held: &FleetState) -> bool {
        self.witness_for(*id, held).is_some()
    }

    /// The id under which a member's disk has testified.
    pub(super) fn witness_for(&self, id: MemberId, held: &FleetState) -> Option<MemberId> {
        let has_spoken = |id: &_| self.targets.values().any(|it| it.member == *id && it.is_witness);
        Some(id).filter(has_spoken).or_else(|| held.stand_in_for(id).filter(has_spoken))
    }

    /// The peers of its region that were admitted before it. One may be answering clients while its
    /// start has yet to spread, so only its own word shows that it holds nothing.
    fn neighbours<'a>(&self, held: &'a FleetState) -> impl Iterator<Item = (MemberId, &'a Member)> {
        let number = move |id| held.admitted(id).map_or(0, |it| it.number);
        let (own, region) = (number(self.me.member), &self.me.member_info.region);
        let near =
            held.answerable().filter(move |(_, member)| member.member_info.region == *region);
        near.filter(move |(id, _)| number(*id) < own).take(MAX_NEIGHBOURS)
    }
}
