//! The [terms](crate::term) of linearizable tables.
//!
//! Terms are recorded as the runs of one more member, [`TERMS`], which has no node. So bundles are spread, fetched,
//! sealed and closed like any member's transactions. They differ in that a decree begins each term, and fixes its end.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{FleetState, Origin};
use crate::bundle::{Bundle, Handover, Term};
use crate::control::Decree;
use crate::ids::{HlcTimestamp, MemberId, Micros, OriginId};
use crate::txn::Txn;

/// The member of every term's origin.
pub const TERMS: MemberId = MemberId(u64::MAX);
/// How many terms' ends are remembered.
const ENDS: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Terms {
    open: Option<Term>,
    is_broken: bool,
    /// The last bundle before the open term.
    last: Option<HlcTimestamp>,
    /// The last slots of the latest terms, oldest first.
    ends: VecDeque<(OriginId, u64)>,
    /// The latest term that was closed as broken, with its last slot.
    cut: Option<(OriginId, u64)>,
}

/// Whose transactions an origin has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OriginKind {
    /// A member's run, whose first transaction has no rows. Or a migration, whose rows come with its decree.
    Member,
    /// Any of its bundles may have rows.
    Term,
    /// It may be a term that is no longer remembered, or not yet.
    Unknown,
}

impl FleetState {
    pub fn kind_of(&self, origin: OriginId) -> OriginKind {
        if let Some(open) = self.origins.get(&origin) {
            return if open.member == TERMS { OriginKind::Term } else { OriginKind::Member };
        }
        let (ends, time_of) = (&self.terms().ends, |id| self.end_of(id).map(|it| it.time));
        // Times rise from term to term.
        let is_later = |time| ends.iter().find_map(|it| time_of(it.0)).is_some_and(|it| it < time);
        match time_of(origin) {
            _ if self.end_of_term(origin).is_some() => OriginKind::Term,
            Some(time) if ends.len() < ENDS || is_later(time) => OriginKind::Member,
            _ => OriginKind::Unknown,
        }
    }

    fn terms(&self) -> &Terms {
        &self.decreed.since_6.terms
    }

    pub fn term(&self) -> Option<&Term> {
        self.terms().open.as_ref()
    }

    pub(super) fn is_open_term(&self, origin: OriginId) -> bool {
        self.term().is_some_and(|term| term.id == origin)
    }

    /// How many bundles of the open term this node holds.
    pub fn slot(&self) -> u64 {
        self.term().map_or(0, |term| self.version(term.id))
    }

    /// Whether an acceptor must still keep this bundle.
    pub fn lacks_bundle(&self, bundle: &Bundle) -> bool {
        self.is_open_term(bundle.term()) && bundle.slot > self.slot()
    }

    /// See [`Ground::is_broken`](crate::term::Ground::is_broken).
    pub fn is_term_broken(&self) -> bool {
        self.terms().is_broken
    }

    /// False if the latest use of force is known to lie before the open term.
    pub fn may_term_be_forced(&self) -> bool {
        let (forced, id) = (self.decreed.forced.0, self.term().map(|it| it.id.0));
        let mut since =
            (forced + 1..=self.decree_number()).rev().map_while(|it| self.decree_digest(it));
        forced > 0 && !since.any(|digest| Some(digest) == id)
    }

    /// Whether the open term may need this member's word to end.
    pub fn is_acceptor(&self, member: MemberId) -> bool {
        self.term().is_some_and(|term| term.acceptors.iter().any(|it| it.member == member))
    }

    /// Whether these are others than the open term's acceptors.
    pub fn would_unseat_term(&self, voters: &[MemberId]) -> bool {
        self.term().is_some_and(|Term { acceptors, .. }| {
            acceptors.len() != voters.len()
                || acceptors.iter().any(|it| !voters.contains(&it.member))
        })
    }

    /// Whether a claim may be only on the disks of this acceptor and of others that have left.
    pub(super) fn may_hold_last_bundle(&self, member: MemberId) -> bool {
        let acceptors = self.term().map_or(&[][..], |it| &it.acceptors);
        let gone = acceptors.iter().filter(|it| it.member == member || self.has_left(it.member));
        !self.is_term_broken() && self.is_acceptor(member) && 2 * gone.count() > acceptors.len()
    }

    /// How far this node has applied a term that it knows. For one that has ended, that is the highest number.
    pub fn slot_of(&self, term: OriginId) -> Option<u64> {
        self.is_open_term(term).then(|| self.slot()).or(self.end_of_term(term).map(|_| u64::MAX))
    }

    /// The last slot of one of the latest terms, if it has ended.
    pub fn end_of_term(&self, term: OriginId) -> Option<u64> {
        self.terms().ends.iter().rfind(|it| it.0 == term).map(|it| it.1)
    }

    /// The latest term that may have lost claims, and the last slot that it kept.
    pub fn cut_term(&self) -> Option<(OriginId, u64)> {
        self.terms().cut
    }

    pub fn last_bundle(&self) -> Option<HlcTimestamp> {
        let open = self.term().and_then(|term| Some((term.id, self.origins.get(&term.id)?)));
        open.map(|(origin, it)| HlcTimestamp { time: it.time, origin }).or(self.terms().last)
    }

    /// Every bundle that is yet to come is later than this, if any can come.
    pub(super) fn heard_from_term(&self) -> Option<Micros> {
        self.term().map(|_| self.last_bundle().map_or(0, |it| it.time).max(self.prune_point()))
    }

    pub(super) fn sealed_for_bundles(&self) -> Option<Micros> {
        self.term().map(|_| self.since_6.sealed_for_bundles)
    }

    pub(super) fn note_sealed_for_bundles(&mut self, point: Micros) {
        self.since_6.sealed_for_bundles = self.since_6.sealed_for_bundles.max(point);
    }

    pub(super) fn note_bundle(&mut self, txn: &Txn) {
        if let Some(sealed) = txn.sealed_by_bundle() {
            self.note_sealed_for_bundles(sealed);
            let first = || Origin { member: TERMS, started: txn.stamp().time, ..Origin::default() };
            self.origins.get_or_insert_with(txn.id().origin, first);
        }
    }

    pub(super) fn allows_handover(&self, handover: &Handover) -> bool {
        let (Handover { closes, leader, acceptors, .. }, voters) = (handover, self.voters());
        let is_seated = |voter: &MemberId| acceptors.iter().any(|it| it.member == *voter);
        let are_voters = acceptors.len() == voters.len() && voters.iter().all(is_seated);
        self.has_format_6()
            && *closes == self.term().map(|it| it.id).unwrap_or_default()
            && handover.is_census == self.is_term_broken()
            && self.version(*closes) <= handover.end
            && (acceptors.is_empty() || are_voters && acceptors.contains(leader))
    }

    /// Whether this node could apply the decree's tail.
    pub(super) fn has_causes_of_tail(&self, handover: &Handover) -> bool {
        let mut deps = handover.tail.iter().flat_map(|bundle| &bundle.deps);
        self.version(handover.closes) + handover.tail.len() as u64 >= handover.end
            && deps.all(|dep| self.satisfies(*dep))
    }

    /// Whether this is the next decree, and ends the term at a bundle that this node has yet to apply.
    pub fn lacks_tail_of(&self, number: u64, decree: &Decree) -> bool {
        number > self.decree_number()
            && matches!(decree, Decree::Term(it) if self.version(it.closes) < it.end)
    }

    /// Whether this node holds bundles that the other's decrees have left out.
    pub(super) fn exceeds_a_term_of(&self, other: &Self) -> bool {
        other.terms().ends.iter().any(|(term, end)| self.version(*term) > *end)
    }

    pub(super) fn hand_over(&mut self, handover: &Handover) {
        let Handover { closes, end, leader, ref acceptors, is_census, .. } = *handover;
        let (id, last) = (OriginId(self.latest_digest()), self.last_bundle());
        self.closed_out |= self.version(closes) > end;
        // The new leader holds the latest seal.
        self.note_sealed_for_bundles(self.prune_point());
        if let Some(origin) = self.origins.get_mut(&closes) {
            origin.claimed = origin.time + 1;
        }
        if self.term().is_none() {
            // The members have heard that far without waiting for any bundle.
            self.decreed.epoch = self.decreed.number;
        }
        let terms = &mut self.decreed.since_6.terms;
        if terms.open.is_some() {
            terms.ends.push_back((closes, end));
            terms.ends.drain(..terms.ends.len().saturating_sub(ENDS));
        }
        terms.cut = is_census.then_some((closes, end)).or(terms.cut);
        let next = Term { id, leader, acceptors: acceptors.clone() };
        (terms.open, terms.is_broken, terms.last) =
            (Some(next).filter(|_| !acceptors.is_empty()), false, last);
    }

    /// Call it before each decree. An acceptor's bundles are on its disk, so its place goes with that to another id.
    pub(super) fn follow_acceptors(&mut self, decree: &Decree) {
        let renamed: Vec<_> = match decree {
            _ if !self.has_format_7() => return,
            Decree::Move(batch) => batch.iter().map(|it| (it.from, it.member)).collect(),
            Decree::Admit(batch) => (batch.iter())
                .flat_map(|it| it.replaces.iter().map(|from| (*from, it.candidate.member)))
                .filter(|(from, to)| self.takes_place_back(*to, *from))
                .collect(),
            _ => return,
        };
        let Some(Term { acceptors, .. }) = &mut self.decreed.since_6.terms.open else { return };
        for (from, to) in renamed {
            if acceptors.iter().all(|it| it.member != to) {
                acceptors.iter_mut().filter(|it| it.member == from).for_each(|it| it.member = to);
            }
        }
    }

    /// Call it after each decree.
    pub(super) fn review_term(&mut self) {
        let Some(Term { acceptors, .. }) = self.term() else { return };
        let gone = acceptors.iter().filter(|it| self.has_left(it.member)).count();
        let is_forced = self.decreed.forced.0 == self.decreed.number;
        // Half of the acceptors meet every majority. And a disk that was replaced may yet return.
        let is_lost = match self.has_format_7() {
            true => {
                2 * gone > acceptors.len()
                    && !acceptors.iter().any(|it| self.is_replaced(it.member))
            }
            false => 2 * gone >= acceptors.len(),
        };
        self.decreed.since_6.terms.is_broken |= is_forced || is_lost;
    }
}
