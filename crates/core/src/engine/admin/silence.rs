//! A voter's part in retiring the members that have been silent for a set time.

use std::collections::BTreeMap;

use crate::control::Decree;
use crate::engine::MAX_CALLED;
use crate::fleet_state::FleetState;
use crate::ids::{MemberId, Micros, SECOND};

/// A restart takes less. Members that fall silent within about this long of each other may share a
/// strict write that no other has, so a longer wait would leave more of them to an operator.
const SUSPEND_AFTER: Micros = 10 * SECOND;

#[derive(Debug)]
pub struct Silence {
    /// How long a member may be silent. Without it, this node suspends and retires nobody.
    limit: Option<Micros>,
    /// Since when nothing has answered for each member, and its latest transaction then.
    since: BTreeMap<MemberId, (Micros, Micros)>,
}

impl Silence {
    pub fn new(limit: Option<Micros>) -> Self {
        Self { limit, since: BTreeMap::new() }
    }

    /// Takes all the members that are silent now.
    pub fn note(&mut self, now: Micros, silent: impl Iterator<Item = MemberId>, held: &FleetState) {
        let timed = |id| {
            let heard = held.last_heard(held.member(id)?);
            let known = self.since.get(&id).filter(|(_, then)| *then == heard);
            Some((id, known.copied().unwrap_or((now, heard))))
        };
        self.since = silent.take_while(|_| self.limit.is_some()).filter_map(timed).collect();
        if !held.keeps_most_without(&Vec::from_iter(self.since.keys().copied())) {
            // This node may be on the side that is cut off, so the time counts against nobody.
            self.since.clear();
        }
    }

    pub fn forget(&mut self, of: impl Fn(MemberId) -> bool) {
        self.since.retain(|member, _| !of(*member));
    }

    fn silent_for(&self, now: Micros, time: Micros) -> impl Iterator<Item = MemberId> {
        self.since.iter().filter(move |(_, (since, _))| since + time <= now).map(|(id, _)| *id)
    }

    pub fn suspension(&self, now: Micros, held: &FleetState) -> Option<Decree> {
        let due = self.silent_for(now, SUSPEND_AFTER.min(self.limit? / 2));
        let due: Vec<_> = due.filter(|id| !held.is_suspended(*id)).take(MAX_CALLED).collect();
        let is_due = !due.is_empty();
        Some(Decree::Suspend(due)).filter(|it| is_due && held.allows(it))
    }

    /// A member that has been silent for too long, and that the fleet can do without.
    pub fn overdue(&self, now: Micros, held: &FleetState) -> Option<MemberId> {
        self.silent_for(now, self.limit?).find(|id| held.can_spare_silent(*id))
    }
}
