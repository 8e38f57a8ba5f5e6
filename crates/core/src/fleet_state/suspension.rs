//! Suspends silent members, in a fleet that retires those by itself.
//!
//! A *suspended* member is still a member. But peers no longer confirm its strict writes, or count
//! it as a copy of their own. They then all report, and each report depends on all that its author
//! holds of the suspended member's writes.
//!
//! That shows early that the fleet has every strict write of that member. So members that fall
//! silent a minute apart can later all be retired safely. See [`super::retirement`].

use super::FleetState;
use crate::control::Decree;
use crate::ids::MemberId;

impl FleetState {
    /// The members that are suspended, and not retired.
    pub fn suspended(&self) -> impl Iterator<Item = MemberId> {
        self.decreed.departures.suspended.keys().copied().filter(|id| !self.is_retired(*id))
    }

    pub fn is_suspended(&self, member: MemberId) -> bool {
        self.suspended_at(member).is_some()
    }

    /// The number of that decree.
    pub(super) fn suspended_at(&self, member: MemberId) -> Option<u64> {
        self.decreed.departures.suspended.get(&member).copied()
    }

    /// Whether most members would be left without the suspended and these. If not, the silent ones
    /// are likelier to be the fleet than those who miss them.
    pub fn keeps_most_without(&self, silent: &[MemberId]) -> bool {
        let is_left = |id: &MemberId| !self.is_suspended(*id) && !silent.contains(id);
        2 * self.members().filter(|(id, _)| is_left(id)).count() > self.members().count()
    }

    /// The decree for the suspended members that have reported since.
    pub fn resumption(&self) -> Option<Decree> {
        let back: Vec<_> = self.suspended().filter(|id| self.is_back(*id)).collect();
        (!back.is_empty()).then_some(Decree::Resume(back))
    }

    pub(super) fn is_back(&self, member: MemberId) -> bool {
        let report = self.member(member).map(|it| it.report().decree);
        self.suspended_at(member).is_some_and(|since| report >= Some(since))
    }

    pub(super) fn allows_suspension(&self, silent: &[MemberId]) -> bool {
        self.has_format_4()
            && silent.iter().all(|id| self.member(*id).is_some() && !self.is_suspended(*id))
            && self.keeps_most_without(silent)
    }
}
