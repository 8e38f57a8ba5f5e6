//! How a member leaves voluntarily, without losing a write.
//!
//! It first writes a *notice*, a transaction that depends on every row change that it holds. From
//! then on it writes no rows and acknowledges no strict write, even after a restart. So a node that
//! has the notice has all of the member's rows, and a voter accepts [`Decree::Leave`] only then.
//!
//! A voter that gives notice loses its seat before it is retired. That way the remaining voters
//! have applied every decree that it accepted. It also waits for the end of any term that it accepts
//! in, since a notice does not cover the bundles that it has saved.
//!
//! Only a decree can withdraw a notice, since the member's retirement may already be under way.
//!
//! A node that waits for that decree serves no client. So from format 5 a voter first *resigns*, which
//! asks only that it lose its seat, and gives notice once it has none. A resignation binds it to nothing,
//! and ends with its run.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::FleetState;
use crate::control::{Decree, Leaver};
use crate::ids::{HlcTimestamp, MemberId, OriginId};

/// It keeps the decree small enough to travel like any other.
const MAX_BATCH: usize = 512;

/// Each member's latest notice, with the latest decree that the member knew then.
pub(super) type Notices = BTreeMap<MemberId, (HlcTimestamp, u64)>;

/// What the decrees say of members that are on their way out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Departures {
    /// The number of the latest [`Decree::Stay`].
    pub called_off: u64,
    /// The members that were retired by their own notice, until a seal has followed.
    pub left: BTreeSet<MemberId>,
    /// See [`FleetState::suspended`]. A retired member stays here until a seal has followed.
    pub suspended: BTreeMap<MemberId, u64>,
}

impl FleetState {
    /// A member's notice, if that stands.
    pub fn notice_of(&self, member: MemberId) -> Option<HlcTimestamp> {
        let (stamp, decree) = self.notices.get(&member)?;
        (!self.is_called_off(*decree) && !self.is_retired(member)).then_some(*stamp)
    }

    pub fn is_leaving(&self, member: MemberId) -> bool {
        self.notice_of(member).is_some()
    }

    /// Whether a member has given notice or resigned.
    pub fn wants_no_seat(&self, member: MemberId) -> bool {
        self.is_leaving(member) || self.has_resigned(member)
    }

    pub fn has_resigned(&self, member: MemberId) -> bool {
        let run = self.member(member).and_then(|it| self.origins.get(&it.started?.origin));
        run.is_some_and(|it| it.resigns)
    }

    pub fn has_leavers(&self) -> bool {
        self.members.keys().any(|member| self.wants_no_seat(*member))
    }

    pub(super) fn resigning_runs(&self) -> Vec<OriginId> {
        self.origins.iter().filter(|(_, run)| run.resigns).map(|(origin, _)| *origin).collect()
    }

    pub(super) fn set_resigning_runs(&mut self, runs: Vec<OriginId>) {
        for origin in runs {
            self.origins.get_mut(&origin).into_iter().for_each(|run| run.resigns = true);
        }
    }

    /// Whether the notices that were written knowing of no later decree than this are void.
    pub fn is_called_off(&self, decree: u64) -> bool {
        decree < self.decreed.departures.called_off
    }

    /// The decree that voids a member's notice, if that stands.
    pub fn stay(&self, member: MemberId) -> Option<Decree> {
        let (_, after) = *self.notices.get(&member)?;
        self.is_leaving(member).then_some(Decree::Stay { after })
    }

    /// The decree that retires the members that are ready to leave.
    pub fn departure(&self) -> Option<Decree> {
        let leaver = |&member: &MemberId| Some(Leaver { member, notice: self.notice_of(member)? });
        let leavers = self.notices.keys().filter_map(leaver).filter(|it| self.may_leave(it));
        let batch: Vec<_> = leavers.take(MAX_BATCH).collect();
        (!batch.is_empty()).then_some(Decree::Leave(batch))
    }

    /// A member that has started again since its notice means to stay.
    pub(super) fn may_leave(&self, &Leaver { member, notice }: &Leaver) -> bool {
        self.notice_of(member) == Some(notice)
            && self.member(member).is_some_and(|it| it.started <= Some(notice))
            && !self.voters().contains(&member)
            && !self.is_acceptor(member)
            && !self.is_in_transit(member)
    }

    /// Whether a member was retired by its own notice. The next seal forgets that.
    pub(super) fn has_departed(&self, member: MemberId) -> bool {
        self.decreed.departures.left.contains(&member)
    }

    pub(super) fn note_notice(&mut self, member: MemberId, notice: (HlcTimestamp, u64)) {
        if self.members.contains_key(&member) {
            let known = self.notices.entry(member).or_insert(notice);
            *known = notice.max(*known);
        }
    }

    pub(super) fn let_leave(&mut self, batch: &[Leaver]) {
        let decreed = &mut self.decreed;
        decreed.epoch = decreed.number;
        for Leaver { member, .. } in batch {
            decreed.retired.entry(*member).or_insert(decreed.number);
            decreed.departures.left.insert(*member);
        }
    }

    /// A seal has just dropped the retired members.
    pub(super) fn forget_departures(&mut self) {
        let (members, departures) = (&self.members, &mut self.decreed.departures);
        departures.left.clear();
        departures.suspended.retain(|id, _| !self.decreed.retired.contains_key(id));
        self.notices.retain(|id, _| members.contains_key(id));
    }
}
