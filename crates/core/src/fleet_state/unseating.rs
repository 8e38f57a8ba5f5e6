//! The aftermath of a forced decree: the removed voters may still run, and may have passed other
//! decrees.

use super::seats::majority;
use super::{Decreed, FleetState, Line};
use crate::ids::{Address, MemberId, Micros, SECOND};

/// How long a fleet looks out for voters that it has forced out and retired.
const LOOKOUT: Micros = 30 * 24 * 3600 * SECOND;

impl Decreed {
    /// Force always seats a single voter. The others are then noted, if they are enough to go on
    /// without it. So is the other voter of a pair, which may have been forced too.
    pub(super) fn note_unseated(&mut self, voters: &[MemberId]) {
        let others: Vec<_> = self.voters.iter().filter(|id| !voters.contains(id)).collect();
        let is_pair = self.voters.len() == 2 && self.format >= 4;
        if voters.len() == 1 && (is_pair || others.len() >= majority(self.voters.len())) {
            self.unseated.extend(others.into_iter().map(|id| (*id, self.number)));
            self.forced_before.extend((self.format >= 5).then_some(self.forced));
            self.forced = (self.number, self.digests.back().map_or(0, |digest| *digest as u32));
        }
    }
}

impl FleetState {
    /// Names the latest use of force. The two sides of a fork never have the same.
    pub fn lineage(&self) -> (u64, u32) {
        self.decreed.forced
    }

    /// Whether a member is known to have applied the latest forced decree, if there is any. It can then
    /// have forked only by force of its own side.
    pub fn has_followed_force(&self, member: MemberId) -> bool {
        self.members.get(&member).map_or(0, |it| it.report().decree) >= self.decreed.forced.0
    }

    /// The members that force may have unseated since the seal before last, with those decrees' numbers.
    pub fn unseated(&self) -> impl Iterator<Item = (MemberId, u64)> {
        let unseated = self.decreed.unseated.iter().map(|(id, number)| (*id, *number));
        unseated.filter(|(id, _)| !self.has_left(*id))
    }

    /// A seal at `point` is about to drop the records of retired members.
    pub(super) fn keep_addresses_of_forced_out(&mut self, point: Micros) {
        if self.has_format_5() {
            let Decreed { forced_out, unseated, retired, .. } = &mut self.decreed;
            forced_out.retain(|_, (_, until)| point < *until);
            for (id, number) in unseated.iter().filter(|(id, _)| retired.contains_key(id)) {
                let address = self.members.get(id).map(|it| it.member_info.address);
                forced_out.extend(address.map(|it| (it, (*number, point + LOOKOUT))));
            }
        }
    }

    /// The addresses of such voters that no member has now, each with the decrees up to that force.
    pub fn forced_out(&self, time: Micros) -> impl Iterator<Item = (Address, Line)> {
        self.decreed.forced_out.iter().filter_map(move |(&address, &(number, until))| {
            let is_vacant = self.members().all(|(_, it)| it.member_info.address != address);
            Some((address, self.line_at(number).filter(|_| is_vacant && time < until)?))
        })
    }
}
