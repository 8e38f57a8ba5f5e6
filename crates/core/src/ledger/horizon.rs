//! When history may be sealed, and what a seal does.
//!
//! Three rounds of reports lead to a seal at time P. After the first, a member has *heard* from
//! everyone up to P. After the second it is *settled*: it holds all that anyone holds up to P,
//! ended origins included. After the third, someone knows that all are settled and proposes the
//! seal. So no member waits for a seal's contents, and none holds anything that it leaves out,
//! unless a disk was rolled back or retired. Such a node finds itself closed out.

use super::{End, Ledger, Member};
use crate::control::{Report, Seal};
use crate::ids::{MemberId, Micros, OriginId, Stamp};

/// How many closed origins, and how many retired members, are remembered.
const REMEMBERED: usize = 16_384;

impl Ledger {
    /// The time of the newest transaction held from a member.
    pub fn last_heard(&self, member: &Member) -> Micros {
        let newest = member.started.and_then(|start| self.origins.get(&start.origin));
        newest.map_or(member.joined.time, |origin| origin.time)
    }

    /// This node holds a transaction this late from every member.
    pub fn heard(&self) -> Micros {
        self.members().map(|(_, member)| self.last_heard(member)).min().unwrap_or(0)
    }

    fn lowest_reported(&self, level: impl Fn(Report) -> Micros) -> Micros {
        let reported = |(_, member): (MemberId, &Member)| {
            let report = member.report.1;
            if report.epoch == self.decreed.epoch { level(report) } else { 0 }
        };
        self.members().map(reported).min().unwrap_or(0)
    }

    /// What this node would report now.
    pub fn report(&self) -> Report {
        let heard = self.heard();
        let settled = self.lowest_reported(|report| report.heard).min(heard);
        Report { epoch: self.decreed.epoch, heard, settled, behind: 0 }
    }

    /// What this node holds of ended origins that no start or report vouches for yet.
    pub fn unclaimed(&self) -> Vec<Stamp> {
        let unclaimed = self.origins.iter().filter(|(_, held)| held.time > held.claimed);
        unclaimed
            .filter(|(origin, _)| self.is_ended(**origin))
            .map(|(origin, held)| Stamp { time: held.time, origin: *origin })
            .collect()
    }

    /// Whether a seal would free anything. While none would, members need not report.
    pub fn awaits_seal(&self) -> bool {
        self.last_rows > self.prune_point()
            || self.decreed.epoch > self.decreed.seal_number
            || self.origins.keys().any(|origin| self.is_ended(*origin))
    }

    /// The members that have written nothing for `silence` while others wait to prune, with the
    /// time that each was last heard, longest silent first.
    pub fn holding_back(&self, silence: Micros) -> Vec<(MemberId, Micros)> {
        if !self.awaits_seal() {
            return Vec::new();
        }
        let heard = self.members().map(|(id, member)| (id, self.last_heard(member)));
        let mut late: Vec<_> = heard.filter(|(_, time)| time + silence < self.clock).collect();
        late.sort_by_key(|(_, time)| *time);
        late
    }

    /// The latest seal that the reports allow, if it moves the prune point.
    pub fn next_seal(&self) -> Option<Seal> {
        self.seal_at(self.lowest_reported(|report| report.settled))
    }

    pub(super) fn seal_at(&self, point: Micros) -> Option<Seal> {
        let limit = self.lowest_reported(|report| report.settled).min(self.report().settled);
        if point <= self.prune_point() || point > limit || self.closed_out {
            return None;
        }
        let mut seal = Seal { point, born: Vec::new(), ends: Vec::new() };
        for (&origin, held) in &self.origins {
            if self.prune_point() < held.started && held.started <= point {
                seal.born.push(Stamp { time: held.started, origin });
            }
            // Nothing older than the point is taken after the seal, so an origin that stops short
            // of it must be closed. A disk that holds more of it can then tell that it is left out.
            let stops_short = held.time < point && self.is_ended(origin);
            if self.is_retired(held.member) || stops_short || self.was_followed_by(origin, point) {
                seal.ends.push(Stamp { time: held.time, origin });
            }
        }
        Some(seal)
    }

    /// Whether the origin's member had started a later origin by `time`.
    fn was_followed_by(&self, origin: OriginId, time: Micros) -> bool {
        let held = &self.origins[&origin];
        self.is_ended(origin)
            && self.origins.iter().any(|(id, later)| {
                later.member == held.member
                    && (later.started, *id) > (held.started, origin)
                    && later.started <= time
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
        short
            .map(|(origin, _)| *origin)
            .filter(|origin| seal.ends.iter().all(|end| end.origin != *origin))
    }

    /// Whether this node holds something that a seal leaves out.
    pub(super) fn exceeds(&self, seal: &Seal) -> bool {
        self.origins.iter().any(|(&origin, held)| {
            let find = |stamps: &[Stamp]| stamps.iter().find(|s| s.origin == origin).copied();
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
        let decreed = &mut self.decreed;
        decreed.prune_point = decreed.prune_point.max(seal.point);
        decreed.seal_number = decreed.number;
        for end in &seal.ends {
            if let Some(held) = self.origins.remove(&end.origin) {
                decreed.closed.insert(end.origin, End { version: held.version, time: held.time });
            }
        }
        self.members.retain(|id, _| !decreed.retired.contains_key(id));

        if let Some(cut) = oldest_beyond_memory(decreed.closed.values().map(|end| end.time)) {
            decreed.forgotten = decreed.forgotten.max(cut.min(decreed.prune_point));
            decreed.closed.retain(|_, end| end.time > decreed.forgotten);
        }
        if let Some(cut) = oldest_beyond_memory(decreed.retired.values().copied()) {
            decreed.retired.retain(|_, number| *number > cut);
        }
    }

    /// Whether a member was retired and a seal has since closed all its origins.
    pub(super) fn is_sealed_away(&self, id: MemberId) -> bool {
        self.decreed.retired.get(&id).is_some_and(|number| *number < self.decreed.seal_number)
    }
}

/// The newest of the ages that do not fit in what is remembered.
fn oldest_beyond_memory(ages: impl ExactSizeIterator<Item = u64>) -> Option<u64> {
    let index = ages.len().checked_sub(REMEMBERED + 1)?;
    Some(*ages.collect::<Vec<_>>().select_nth_unstable(index).1)
}
