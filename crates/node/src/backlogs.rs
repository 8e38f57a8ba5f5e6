//! Estimates how far behind each peer is.
//!
//! A member states its backlog in its reports. But reports go through its writer. If that hangs,
//! the member still answers pings, and its last report looks healthy. So once a report is overdue,
//! everything that this node has committed since counts towards that member's backlog.

use std::collections::BTreeMap;

use meshrow_core::engine::report_period;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MemberId, Micros};
use meshrow_core::txn::Txn;

#[derive(Default)]
pub(crate) struct Backlogs {
    /// Transactions of rows that this node has committed, its own and peers'.
    committed: u64,
    /// The same at the last review.
    reviewed: u64,
    members: BTreeMap<MemberId, Silence>,
    next_review: Micros,
}

/// The time since a member's latest transaction.
#[derive(Clone, Copy)]
struct Silence {
    last_heard: Micros,
    /// The counts at the reviews before and after that transaction came.
    committed_before: u64,
    committed_then: u64,
    /// Since when there has been something to report. An idle fleet writes no reports.
    owed_since: Option<Micros>,
    is_overdue: bool,
}

impl Backlogs {
    pub fn count(&mut self, txns: &[Txn]) {
        self.committed += txns.iter().filter(|txn| txn.control().is_none()).count() as u64;
    }

    pub fn review(&mut self, now: Micros, fleet_state: &FleetState) {
        if now >= self.next_review {
            let period = report_period(fleet_state);
            self.next_review = now + period / 3;
            let heard =
                fleet_state.members().map(|(id, member)| (id, fleet_state.last_heard(member)));
            self.note(now, period, heard);
        }
    }

    fn note(
        &mut self,
        now: Micros,
        period: Micros,
        heard: impl IntoIterator<Item = (MemberId, Micros)>,
    ) {
        let committed_then = self.committed;
        let committed_before = std::mem::replace(&mut self.reviewed, committed_then);
        let update = |(id, last_heard)| {
            let fresh = Silence {
                last_heard,
                committed_before,
                committed_then,
                owed_since: None,
                is_overdue: false,
            };
            let known = self.members.get(&id).filter(|it| it.last_heard == last_heard);
            let mut silence = known.copied().unwrap_or(fresh);
            if silence.committed_then < self.committed {
                silence.is_overdue = now > *silence.owed_since.get_or_insert(now) + 2 * period;
            }
            (id, silence)
        };
        self.members = heard.into_iter().map(update).collect();
    }

    /// The transactions that a member with an overdue report is not known to hold.
    pub fn unreported(&self, member: MemberId) -> u64 {
        let overdue = self.members.get(&member).filter(|silence| silence.is_overdue);
        overdue.map_or(0, |silence| self.committed - silence.committed_before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_member_that_owes_a_report_is_charged_with_what_came_since_its_last() {
        let (mut backlogs, members) = (Backlogs::default(), [MemberId(1), MemberId(2)]);
        let mut at = |now, committed, heard: [Micros; 2]| {
            backlogs.committed = committed;
            backlogs.note(now, 3, members.into_iter().zip(heard));
            members.map(|member| backlogs.unreported(member))
        };
        assert_eq!(at(0, 10, [0, 0]), [0, 0]);
        // A burst after a long calm finds both silent, and neither late.
        assert_eq!(at(1000, 5010, [0, 0]), [0, 0]);
        assert_eq!(at(1007, 9010, [1006, 0]), [0, 9010]);
        assert_eq!(at(1008, 9010, [1006, 1008]), [0, 0]);
        // What came between a last report and the review after it counts too.
        assert_eq!(at(1009, 9510, [1009, 1009]), [0, 0]);
        assert_eq!(at(1010, 9511, [1009, 1009]), [0, 0]);
        assert_eq!(at(1017, 9511, [1016, 1009]), [0, 501]);
    }
}
