//! Lets a node write a transaction that has seen every write with an earlier stamp. An undo needs
//! that: each write is then either among those that it weighs, or later, and later writes win.
//!
//! 1. The node writes a [marker](crate::control::Control::Reservation), which reserves the stamp
//!    just after it. Whoever holds the marker stamps beyond that.
//! 2. Each member [answers](Answer) once it holds the marker, and the node fetches what they name.
//!    A term's older bundles may still be pending then, so it also waits for a [later one](end_of_term).
//! 3. The node commits under the reserved stamp, if its [`Basis`] is still what it planned on.
//!
//! Meanwhile the [schedule](crate::writer::Schedule::reserve) holds back all that would spoil step 3.
//! That only makes it likely to succeed. Safety rests on the checks here, so the schedule may give
//! up at any moment, and a crash needs no repair.

use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::fleet_state::FleetState;
use crate::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use crate::txn::Txn;

/// The stamp that a marker reserves, or any other transaction's own.
pub fn latest_stamp(txn: &Txn) -> HlcTimestamp {
    let is_marker = matches!(txn.control(), Some(Control::Reservation));
    HlcTimestamp { time: txn.stamp().time + u64::from(is_marker), ..txn.stamp() }
}

/// The marker that reserves a stamp.
pub fn marker_of(reserved: HlcTimestamp) -> HlcTimestamp {
    HlcTimestamp { time: reserved.time - 1, ..reserved }
}

/// This node stamps every write that it has yet to commit later than this. Its clock will not do,
/// since that may stand at a reserved stamp.
pub fn used_time(fleet_state: &FleetState) -> Micros {
    let clock = fleet_state.clock();
    let is_used = fleet_state.origins().values().any(|it| it.time == clock);
    clock.saturating_sub(Micros::from(!is_used))
}

/// All that may have reached the fleet through one member. It must not answer while it has drafted
/// a migration, whose rows are stamped long before they commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The start of its run.
    pub started: Option<HlcTimestamp>,
    pub schema_number: u64,
    /// Its own last transaction, and the last write that it holds of each origin that has ended.
    pub ends: Vec<HlcTimestamp>,
}

impl Answer {
    pub fn of(fleet_state: &FleetState, member: MemberId) -> Self {
        let started = fleet_state.member(member).and_then(|it| it.started);
        let own = started.and_then(|HlcTimestamp { origin, .. }| {
            Some(HlcTimestamp { origin, time: fleet_state.origins().get(&origin)?.time })
        });
        let mut ends = fleet_state.frontier();
        ends.retain(|it| fleet_state.is_ended(it.origin));
        ends.extend(own);
        Self { started, schema_number: fleet_state.schema_number(), ends }
    }
}

/// Stands among the [ends](Answer::ends) for the open term, which no member answers for. No node holds it, so only
/// a bundle beyond the reserved stamp passes it. Stamps rise from bundle to bundle, across terms too, and a term
/// that opens after the members' answers stamps later than its decree.
pub fn end_of_term(fleet_state: &FleetState) -> Option<HlcTimestamp> {
    fleet_state.term().map(|term| HlcTimestamp { time: Micros::MAX, origin: term.id })
}

/// What a node held when it planned a transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Basis {
    pub schema_number: u64,
    /// Each member that may write, with the start of its run.
    pub runs: Vec<(MemberId, Option<HlcTimestamp>)>,
    pub writes: Vec<HlcTimestamp>,
}

impl Basis {
    pub fn of(fleet_state: &FleetState) -> Self {
        Self {
            schema_number: fleet_state.schema_number(),
            runs: fleet_state.unretired().map(|(id, member)| (id, member.started)).collect(),
            writes: fleet_state.frontier(),
        }
    }

    /// Whether `origin` may now commit under `reserved` what it planned on this basis.
    pub fn allows(
        &self,
        fleet_state: &FleetState,
        origin: OriginId,
        reserved: HlcTimestamp,
    ) -> bool {
        let last =
            fleet_state.origins().get(&origin).map(|it| HlcTimestamp { time: it.time, origin });
        last == Some(marker_of(reserved))
            && fleet_state.clock() <= reserved.time
            // The transaction may depend on anything that the node holds, so even a tie will not do.
            && fleet_state.origins().values().all(|it| it.time < reserved.time)
            && self.writes.iter().all(|it| it.time < reserved.time)
            && *self == Self::of(fleet_state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::author::Author;
    use crate::bundle::{Bundle, Handover, Run};
    use crate::control::{Decree, MemberInfo};
    use crate::ids::FleetId;

    #[test]
    fn nothing_is_committed_under_a_reserved_stamp_whose_time_an_empty_bundle_has() {
        let (leader, mut held) =
            (Run { member: MemberId(1), origin: OriginId(1) }, FleetState::default());
        let (mut author, (name, region, http)) = (Author::new(leader.origin), Default::default());
        let info = MemberInfo { name, region, address: ([127, 0, 0, 1], 1).into(), http };
        held.apply(&author.clone().found(1, FleetId(1), leader.member, info));
        let (closes, end, tail, is_census) = Default::default();
        let handover = Handover { closes, end, tail, is_census, leader, acceptors: vec![leader] };
        let term = Control::Decree { number: 1, decree: Decree::Term(handover.into()) };
        held.apply(&author.control(&held, 0, term).unwrap());

        let marker = author.control(&held, 0, Control::Reservation).unwrap();
        held.apply(&marker);
        let (reserved, basis) = (latest_stamp(&marker), Basis::of(&held));
        assert!(basis.allows(&held, leader.origin, reserved));
        assert_eq!([used_time(&held), held.clock()], [reserved.time - 1, reserved.time]);
        let stamp = HlcTimestamp { origin: held.term().unwrap().id, ..reserved };
        let (sealed, deps, rows) = Default::default();
        held.apply(&Txn::of_bundle(&Bundle { stamp, slot: 1, sealed, deps, rows }));
        assert!(!basis.allows(&held, leader.origin, reserved));
    }
}
