//! When history may be sealed, and what a seal does. `docs/internals/pruning.md` has an example.
//!
//! Three rounds of reports lead to a seal at time T:
//!
//! 1. Every member writes something after T. A member that holds all of those has *heard* up to T.
//! 2. Every member reports that it has heard. A member that holds all of those reports is
//!    *settled*: it holds all that anyone holds up to T, ended origins included.
//! 3. Every member reports that it is settled. A voter then proposes the seal.
//!
//! So every member already holds what a seal covers, and nothing older that it leaves out. Only a
//! disk that was rolled back or retired can hold such a write, and its node is then *closed out*.

use std::collections::BTreeMap;

use super::{End, FleetState, Member};
use crate::control::{Report, Seal};
use crate::ids::{HlcTimestamp, MemberId, Micros, OriginId};

/// How many closed origins, and how many retired members, are remembered.
const REMEMBERED: usize = 16_384;

impl FleetState {
    /// The time of the newest transaction held from a member.
    pub fn last_heard(&self, member: &Member) -> Micros {
        let newest = member.started.and_then(|start| self.origins.get(&start.origin));
        newest.map_or(member.joined.time, |origin| origin.time)
    }

    /// The latest time T such that this node holds, from every member, a transaction made at T or
    /// later. A term counts as one more member.
    pub fn heard(&self) -> Micros {
        let members = self.unretired().map(|(_, member)| self.last_heard(member));
        members.chain(self.heard_from_term()).min().unwrap_or(0)
    }

    /// The lowest `heard` in the members' reports.
    fn heard_by_all(&self) -> Micros {
        let counted = |r: Report| if r.decree >= self.decreed.epoch { r.heard } else { 0 };
        self.unretired().map(|(_, member)| counted(member.report.1)).min().unwrap_or(0)
    }

    /// How far `member` has reported history as settled since the last seal, and since the members
    /// last changed in a way that voids reports.
    pub fn settled_by(&self, member: MemberId) -> Micros {
        let since = self.decreed.epoch.max(self.decreed.seal_number);
        let report = self.members.get(&member).map(Member::report);
        report.filter(|report| report.decree >= since).map_or(0, |report| self.settled_in(report))
    }

    fn settled_by_all(&self) -> Micros {
        self.unretired().map(|(id, _)| self.settled_by(id)).min().unwrap_or(0)
    }

    /// What this node would report now.
    pub fn report(&self) -> Report {
        let heard = self.heard();
        let settled = self.heard_by_all().min(heard);
        Report { decree: self.decree_number(), heard, settled, behind: 0 }
    }

    /// Lowers a drafted report to what this fleet state supports. A report is drafted before the
    /// writer has applied the transactions that it counts, and the writer may fail to apply them.
    pub fn borne_out(&self, member: MemberId, draft: Report) -> Report {
        let held = self.report();
        Report {
            decree: draft.decree.min(held.decree),
            heard: draft.heard.min(held.heard),
            settled: draft.settled.min(held.settled.max(self.settled_by(member))),
            behind: draft.behind,
        }
    }

    /// Whether this node holds more of an ended origin than any start or report vouches for.
    pub fn is_unclaimed(&self, origin: OriginId) -> bool {
        self.origins.get(&origin).is_some_and(|o| o.time > o.claimed) && self.is_ended(origin)
    }

    /// Whether a seal would free anything. While none would, members need not report.
    pub fn awaits_seal(&self) -> bool {
        self.last_rows > self.prune_point()
            || self.decreed.epoch > self.decreed.seal_number
            || self.has_ended_origins()
            || self.prunable() < self.prune_point()
    }

    /// Whether any origin has ended. Counting is enough, since each started member has exactly one
    /// that has not, and so has a term with a bundle.
    pub fn has_ended_origins(&self) -> bool {
        let started = self.unretired().filter(|(_, member)| member.started.is_some()).count();
        self.origins.len() > started + usize::from(self.slot() > 0)
    }

    /// The members that have written nothing for `silence` while others wait to prune, with the
    /// time that each was last heard, longest silent first.
    pub fn holding_back(&self, silence: Micros) -> Vec<(MemberId, Micros)> {
        if !self.awaits_seal() {
            return Vec::new();
        }
        let heard = self.unretired().map(|(id, member)| (id, self.last_heard(member)));
        let mut late: Vec<_> = heard.filter(|(_, time)| time + silence < self.clock).collect();
        late.sort_by_key(|(_, time)| *time);
        late
    }

    /// The latest seal that the reports allow, if it moves the prune point.
    pub fn next_seal(&self) -> Option<Seal> {
        // It would forget the move of a member whose original has reported, and awaits its admission.
        let has_original = self.replaced().any(|(id, _)| self.moved_to(id).is_some());
        self.seal_at(self.settled_by_all()).filter(|_| !has_original)
    }

    pub(super) fn seal_at(&self, point: Micros) -> Option<Seal> {
        let limit = self.settled_by_all().min(self.report().settled);
        if point <= self.prune_point() || point > limit || self.closed_out {
            return None;
        }
        if self.has_overlap_at(point) {
            return None;
        }
        let mut seal = Seal { point, born: Vec::new(), ends: Vec::new() };
        for (&origin, held) in &self.origins {
            if self.prune_point() < held.started && held.started <= point {
                seal.born.push(HlcTimestamp { time: held.started, origin });
            }
            // Nothing older than the point is taken after the seal, so an origin that stops short
            // of it must be closed. A disk that holds more of it can then tell that it is left out.
            let stops_short = held.time < point && self.is_ended(origin);
            if self.is_retired(held.member) || stops_short {
                seal.ends.push(HlcTimestamp { time: held.time, origin });
            }
        }
        Some(seal)
    }

    /// Whether an origin that stops short of `point` began after another of its member's that does
    /// not. Members may have heard that far through the earlier one, and not know of its end.
    fn has_overlap_at(&self, point: Micros) -> bool {
        let mut latest_short = BTreeMap::new();
        for (&origin, held) in self.origins.iter().filter(|(_, held)| held.time < point) {
            let start = latest_short.entry(held.member).or_default();
            *start = HlcTimestamp { time: held.started, origin }.max(*start);
        }
        self.origins.iter().filter(|(_, held)| held.time >= point).any(|(&origin, held)| {
            latest_short.get(&held.member) > Some(&HlcTimestamp { time: held.started, origin })
        })
    }

    /// Whether this node holds all that a seal covers, or can tell that it never will.
    pub(super) fn has_reached(&self, seal: &Seal) -> bool {
        let whole = self.heard() >= seal.point
            && self.short_of(seal).next().is_none()
            && seal.born.iter().chain(&seal.ends).all(|stamp| self.holds(*stamp));
        whole || self.exceeds(seal)
    }

    /// The origins that a seal leaves open, of which this node holds too little. A member that
    /// was rolled back and started again looks heard from, whatever is missing before that start.
    pub fn short_of(&self, seal: &Seal) -> impl Iterator<Item = OriginId> {
        let short = self.origins.iter().filter(|(_, held)| held.time < seal.point);
        short.map(|(origin, _)| *origin).filter(|origin| find(&seal.ends, *origin).is_none())
    }

    /// Whether this node holds something that a seal leaves out.
    pub(super) fn exceeds(&self, seal: &Seal) -> bool {
        self.origins.iter().any(|(&origin, held)| {
            let find = |stamps| find(stamps, origin);
            let unborn = self.prune_point() < held.started
                && held.started <= seal.point
                && find(&seal.born).is_none();
            unborn || find(&seal.ends).map_or(self.is_retired(held.member), |e| held.time > e.time)
        })
    }

    pub(super) fn seal(&mut self, seal: &Seal) {
        if self.closed_out || self.exceeds(seal) {
            // Its state is no longer the fleet's, so it must not prune by the fleet's history.
            self.closed_out = true;
            return;
        }
        self.keep_names_of_retired();
        self.keep_last_starts(seal.point);
        self.keep_addresses_of_forced_out(seal.point);
        let decreed = &mut self.decreed;
        decreed.prune_point = decreed.prune_point.max(seal.point);
        // The reports that this seal rests on are only known to follow the seal before it.
        decreed.unseated.retain(|_, number| *number > decreed.seal_number);
        decreed.seal_number = decreed.number;
        decreed.admitted.clear();
        decreed.moves.clear();
        for end in &seal.ends {
            if let Some(held) = self.origins.remove(&end.origin) {
                decreed.closed.insert(end.origin, End { version: held.version, time: held.time });
            }
        }
        self.members.retain(|id, _| !decreed.retired.contains_key(id));
        decreed.replaced.retain(|id, _| !decreed.retired.contains_key(id));

        if let Some(cut) = oldest_beyond_memory(decreed.closed.values().map(|end| end.time)) {
            decreed.forgotten = decreed.forgotten.max(cut.min(decreed.prune_point));
            decreed.closed.retain(|_, end| end.time > decreed.forgotten);
        }
        if let Some(cut) = oldest_beyond_memory(decreed.retired.values().copied()) {
            decreed.retired.retain(|_, number| *number > cut);
            self.forget_keys();
        }
        self.forget_departures();
        self.forget_starts();
        self.namers.keep_only(|origin| self.origins.contains_key(origin));
    }

    /// Whether a member was retired and a seal has since closed all its origins.
    pub(super) fn is_sealed_away(&self, id: MemberId) -> bool {
        self.decreed.retired.get(&id).is_some_and(|number| *number < self.decreed.seal_number)
    }
}

/// A seal's stamps are in the order of their origins.
fn find(stamps: &[HlcTimestamp], origin: OriginId) -> Option<HlcTimestamp> {
    stamps.binary_search_by_key(&origin, |stamp| stamp.origin).ok().map(|at| stamps[at])
}

/// The newest of the ages that do not fit in what is remembered.
fn oldest_beyond_memory(ages: impl ExactSizeIterator<Item = u64>) -> Option<u64> {
    let index = ages.len().checked_sub(REMEMBERED + 1)?;
    Some(*ages.collect::<Vec<_>>().select_nth_unstable(index).1)
}
