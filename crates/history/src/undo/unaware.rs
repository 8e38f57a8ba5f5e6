//! Proves from a log that an update was not made to the row of a certain insert.
//!
//! An update depends on the insert of its row. It leaves that unsaid only if an earlier transaction of
//! its origin depends on as much, or if the insert is sealed. And no seal passes the insert before the
//! updater's member has reported it as settled. So it is enough to see none of these in all that the
//! origin made since the insert.

use foldhash::HashMap;
use meshrow_core::control::Control;
use meshrow_core::ids::{HlcTimestamp, Micros, OriginId};
use meshrow_core::txn::Txn;

/// The origins that have surely not built on one insert, as far as a log has been read.
pub(super) struct Unaware {
    insert: HlcTimestamp,
    /// Each with the version and the time of its last transaction.
    origins: HashMap<OriginId, (u64, Micros)>,
}

impl Unaware {
    pub fn of(insert: HlcTimestamp) -> Self {
        Self { insert, origins: HashMap::default() }
    }

    /// Takes the log's next transaction, and says whether it surely updated no row of the insert.
    pub fn follow(&mut self, txn: &Txn) -> bool {
        let (id, time) = (txn.id(), txn.stamp().time);
        let is_unaware = time < self.insert.time || self.stays_unaware(txn);
        match is_unaware {
            true => self.origins.insert(id.origin, (id.version, time)),
            false => self.origins.remove(&id.origin),
        };
        is_unaware
    }

    fn stays_unaware(&self, txn: &Txn) -> bool {
        let (id, insert) = (txn.id(), self.insert);
        let mut later_deps = txn.deps().iter().filter(|dep| dep.time >= insert.time);
        match txn.control() {
            Some(Control::Start { .. }) => self.follows_whole_run(txn),
            Some(Control::Report(report)) if report.settled >= insert.time => false,
            _ => {
                id.origin != insert.origin
                    && self.origins.get(&id.origin).is_some_and(|last| last.0 + 1 == id.version)
                    && later_deps.all(|dep| dep.origin != insert.origin)
            }
        }
    }

    /// Whether this start follows a run that was unaware to its end, and of which the disk lost nothing.
    fn follows_whole_run(&self, start: &Txn) -> bool {
        let Some(&HlcTimestamp { time: 0, origin }) = start.deps().first() else { return false };
        let Some(&(_, time)) = self.origins.get(&origin) else { return false };
        start.deps().contains(&HlcTimestamp { time, origin })
            && start.deps().iter().all(|dep| dep.origin == origin || dep.time < self.insert.time)
    }
}

#[cfg(test)]
mod tests {
    use meshrow_core::control::{MemberInfo, Report};
    use meshrow_core::ids::{MemberId, TxnId};

    use super::*;

    const INSERT: HlcTimestamp = HlcTimestamp { time: 15, origin: OriginId(9) };

    fn write(origin: u64, version: u64, deps: &[HlcTimestamp]) -> Txn {
        let id = TxnId { origin: OriginId(origin), version };
        Txn::of_rows(id, 100 * origin + 10 * version, deps.into(), Default::default())
    }

    fn proves_the_last(log: &[Txn]) -> bool {
        let mut unaware = Unaware::of(INSERT);
        log.iter().fold(false, |_, txn| unaware.follow(txn))
    }

    #[test]
    fn a_dependency_a_settled_report_or_a_gap_ends_the_proof() {
        let [first, second, third] = [1, 2, 3].map(|version| write(0, version, &[]));
        let report = |settled| {
            let report = Control::Report(Report { settled, ..Report::default() });
            Txn::of_control(second.id(), 20, Vec::new(), report)
        };
        let proves_with = |between| proves_the_last(&[first.clone(), between, third.clone()]);
        assert!(proves_with(second.clone()) && proves_with(report(14)));
        assert!(!proves_with(write(0, 2, &[INSERT])) && !proves_with(report(15)));
        assert!(!proves_the_last(&[first, third.clone()]) && !proves_the_last(&[second, third]));
    }

    #[test]
    fn the_proof_outlasts_a_restart_only_if_the_disk_lost_nothing() {
        let (last, address) = (write(0, 1, &[]), ([127, 0, 0, 1], 1).into());
        let whole = HlcTimestamp { time: 0, ..last.stamp() };
        for (deps, is_proven) in [(vec![whole, last.stamp()], true), (vec![last.stamp()], false)] {
            let (name, region, http) = Default::default();
            let member_info = MemberInfo { name, region, address, http };
            let start = Control::Start { member: MemberId(1), member_info };
            let start = Txn::of_control(write(1, 1, &[]).id(), 110, deps, start);
            assert_eq!(proves_the_last(&[last.clone(), start, write(1, 2, &[])]), is_proven);
        }
    }
}
