//! What a report promises, so that no seal can leave out anything that its author holds.
//!
//! A report depends on all that a seal could leave out, so the seal's proposer holds it too. And
//! until the term ends, its author takes no more of that. Only a disk that was rolled back, or
//! whose sponsor was lost, offers more. The fleet takes it after a `Reopen` decree.

use std::collections::BTreeSet;
use std::iter::successors;

use super::{Ledger, Origin};
use crate::control::{Control, Report};
use crate::ids::{MemberId, Micros, OriginId, Stamp};
use crate::txn::Txn;

impl Ledger {
    /// The number of the latest seal, retirement or reopening. Promises last until the next.
    pub fn term(&self) -> u64 {
        self.decreed.epoch.max(self.decreed.seal_number)
    }

    /// What a report of having heard this far must depend on: where each origin that a seal could
    /// close has ended, and the start that ended it.
    pub fn vouched(&self, heard: Micros) -> Vec<Stamp> {
        let (mut deps, mut restarted) = (Vec::new(), BTreeSet::new());
        for (&origin, held) in self.origins.iter().filter(|(origin, _)| self.is_ended(**origin)) {
            if held.started <= heard || held.time > held.claimed || self.is_retired(held.member) {
                deps.push(Stamp { time: held.time, origin });
                restarted.insert(held.member);
            }
        }
        deps.extend(restarted.into_iter().filter_map(|member| self.member(member)?.started));
        deps
    }

    /// How far `member` has reported history as settled in this term.
    pub fn settled_by(&self, member: MemberId) -> Micros {
        let report = self.members.get(&member).map(|member| member.report.1);
        report.filter(|report| report.decree >= self.term()).map_or(0, |r| r.settled)
    }

    /// Whether `member` has taken back its reports of this term.
    pub fn has_withdrawn(&self, member: MemberId) -> bool {
        let withdraws = |(at, report): (Stamp, Report)| {
            at.time > 0 && report.heard == 0 && report.decree >= self.term()
        };
        self.members.get(&member).is_some_and(|member| withdraws(member.report))
    }

    /// The report that takes back those before it.
    pub fn withdrawal(&self) -> Report {
        Report { decree: self.decree_number(), ..Report::default() }
    }

    /// The latest point up to which history may be sealed without hearing more from `me`.
    pub fn promise(&self, me: MemberId) -> Micros {
        match self.member(me) {
            Some(member) if member.joined.time <= self.prune_point() => self.settled_by(me),
            _ if self.has_withdrawn(me) => 0,
            // The seal's proposer may not know of a new member, so that keeps its sponsor's word.
            _ => self.promise_of_any().max(self.settled_by(me)),
        }
    }

    fn promise_of_any(&self) -> Micros {
        let promised = self.members().map(|(_, member)| {
            let report = member.report.1;
            match report.decree {
                earlier if earlier < self.term() => 0,
                // It may belong to a later term, and hide a promise of this one.
                later if later > self.decree_number() => Micros::MAX,
                _ => report.settled,
            }
        });
        promised.max().unwrap_or(0).min(self.heard())
    }

    /// What this node holds that some member has promised to take no more of. A sponsor must hold
    /// it too, or a newcomer would bring in what the sponsor has refused.
    pub fn fixed_holdings(&self) -> impl Iterator<Item = (OriginId, u64)> {
        let promise = Some(self.promise_of_any()).filter(|at| *at > self.prune_point());
        self.origins.iter().filter_map(move |(&origin, held)| {
            let version = || if self.is_ended(origin) { held.version } else { 1 };
            self.falls_under(origin, promise?).then(|| (origin, version()))
        })
    }

    /// Whether one of these origins is `member`'s, or with `sponsors`, that of a member through
    /// which it joined.
    pub fn descends_from(&self, member: MemberId, origins: &[OriginId], sponsors: bool) -> bool {
        let owner = |origin: OriginId| Some(self.origins.get(&origin)?.member);
        let sponsor = |id: &MemberId| owner(self.members.get(id)?.joined.origin);
        let line = successors(Some(member), sponsor);
        let line: BTreeSet<_> = line.take(if sponsors { self.members.len() } else { 1 }).collect();
        origins.iter().filter_map(|origin| owner(*origin)).any(|id| line.contains(&id))
    }

    /// The highest version held of each of a member's origins that is not closed.
    pub fn holdings_of(&self, member: MemberId) -> Vec<(OriginId, u64)> {
        let own = self.origins.iter().filter(|(_, held)| held.member == member);
        own.map(|(origin, held)| (*origin, held.version)).collect()
    }

    /// Whether a seal at or before `promise` could leave out a transaction that is ready.
    pub fn is_late(&self, txn: &Txn, promise: Micros) -> bool {
        let Stamp { time, origin } = txn.stamp();
        match (txn.control(), self.origins.get(&origin)) {
            (Some(Control::Start { member, .. }), _) => {
                self.is_more_late(origin, *member, time, promise)
            }
            (_, Some(held)) => self.is_more_late(origin, held.member, held.started, promise),
            _ => false,
        }
    }

    /// Whether the donor holds what `me` has promised not to take. One in a later term holds
    /// nothing that this term's seal left out. A newcomer takes any, and its sponsor judges it.
    pub(super) fn is_late_in(&self, donor: &Self, me: MemberId) -> bool {
        let promise = self.promise(me);
        self.member(me).is_some()
            && donor.term() <= self.term()
            && donor.origins.iter().any(|(&origin, held)| {
                held.version > self.version(origin)
                    && self.is_more_late(origin, held.member, held.started, promise)
            })
    }

    /// Whether what is held of an origin began early enough for a seal at `promise` to cover it.
    pub fn falls_under(&self, origin: OriginId, promise: Micros) -> bool {
        let covered = |held: &Origin| held.started <= promise || self.is_retired(held.member);
        self.origins.get(&origin).is_some_and(covered)
    }

    /// Whether more of an origin could be late. One that is unknown could.
    pub fn may_be_late(&self, origin: OriginId, promise: Micros) -> bool {
        let late = |held: &Origin| self.is_more_late(origin, held.member, held.started, promise);
        self.origins.get(&origin).map_or(!self.is_closed(origin), late)
    }

    fn is_more_late(&self, id: OriginId, member: MemberId, start: Micros, promise: Micros) -> bool {
        let stops_short = self.origins.get(&id).map_or(start <= promise, |o| o.time < promise);
        promise > self.prune_point() && (stops_short || self.is_retired(member))
    }
}
