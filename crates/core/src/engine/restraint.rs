//! Keeps a member's word: what a seal may be about to leave out waits until the term ends.
//!
//! Nodes must converge without a majority too. So when no decree comes, either a sound member
//! turns out to hold what is withheld, and then no seal can leave it out, or its holders step down.

use std::collections::BTreeMap;

use crate::control::{Control, Report};
use crate::ids::{MemberId, Micros, OriginId, SECOND};
use crate::ledger::Ledger;
use crate::txn::Txn;
use crate::wire::{Standing, Summary, Withheld};

/// How long a decree that a peer has shown may take to arrive by itself.
const DECREE_GRACE: Micros = 5 * SECOND;
/// After this many snapshots have failed, the promise may be what refuses them.
const FAILED_SNAPSHOTS: u32 = 2;
/// How long the voters have to free what is withheld, before its holders are asked to vouch.
const ASK_AFTER: Micros = 3 * SECOND;
/// The same, before those that cannot are told to step down.
const FINAL_AFTER: Micros = 12 * SECOND;
/// What no peer has shown for this long is in no donor's snapshot.
const OFFER_LIFE: Micros = 4 * SECOND;

/// What to do about a peer's summary.
#[derive(Debug)]
pub enum Remedy {
    /// The next decree's publisher took what is withheld here, so the decree waits behind that.
    Snapshot,
    Withdraw,
    Tell(Withheld),
}

#[derive(Debug)]
pub struct Restraint {
    me: MemberId,
    origin: OriginId,
    /// What the disk held of this member's origins when the node started.
    brought: BTreeMap<OriginId, u64>,
    term: Term,
}

/// What holds for one term.
#[derive(Debug, Default)]
struct Term {
    number: u64,
    /// The promise of a report that the writer may not have committed yet.
    drafted: Micros,
    withheld_at: Option<Micros>,
    stopped: BTreeMap<OriginId, Stop>,
    /// How much of each origin may be taken all the same.
    vouched: BTreeMap<OriginId, u64>,
    /// The first decree that a peer has shown and this node lacks, and since when.
    overtaken: Option<(u64, Micros)>,
    failed_snapshots: u32,
}

/// An origin that is kept from growing.
#[derive(Debug)]
struct Stop {
    limit: u64,
    since: Micros,
    /// When a peer last showed more of it.
    shown_at: Micros,
}

impl Restraint {
    pub fn new(me: MemberId, origin: OriginId, ledger: &Ledger) -> Self {
        let brought = ledger.holdings_of(me).into_iter().collect();
        Self { me, origin, brought, term: Term::default() }
    }

    fn term(&mut self, ledger: &Ledger) -> &mut Term {
        if self.term.number < ledger.term() {
            self.term = Term { number: ledger.term(), ..Term::default() };
        }
        &mut self.term
    }

    fn promise(&mut self, ledger: &Ledger) -> Micros {
        let written = ledger.promise(self.me);
        let term = self.term(ledger);
        written.max(term.drafted)
    }

    /// This member is about to write a report. It must cover the earlier ones, since a seal's
    /// proposer may hold only those.
    pub fn bind(&mut self, now: Micros, report: Report, ledger: &Ledger) -> Report {
        let (written, withdrawn) = (ledger.settled_by(self.me), ledger.has_withdrawn(self.me));
        let term = self.term(ledger);
        if withdrawn {
            term.withheld_at.get_or_insert(now);
            return ledger.withdrawal();
        }
        term.drafted = term.drafted.max(written).max(report.settled);
        Report { settled: term.drafted, ..report }
    }

    /// Whether a transaction that would otherwise be applied now must wait.
    pub fn withholds(&mut self, now: Micros, txn: &Txn, ledger: &Ledger) -> bool {
        let origin = txn.id().origin;
        let could_be_late =
            matches!(txn.control(), Some(Control::Start { .. })) || ledger.is_ended(origin);
        let late = could_be_late
            && ledger.is_late(txn, self.promise(ledger))
            && txn.id().version > self.term.limit(origin, ledger);
        if late {
            self.term.stop(now, origin, ledger);
        }
        late
    }

    pub fn on_snapshot_failed(&mut self, now: Micros, ledger: &Ledger) {
        let bound = self.promise(ledger) > ledger.prune_point() && ledger.member(self.me).is_some();
        self.term.failed_snapshots += u32::from(bound);
        if self.term.needs_snapshot() {
            self.term.withheld_at.get_or_insert(now);
        }
    }

    /// When something was first withheld in this term.
    pub fn withheld_at(&self, ledger: &Ledger) -> Option<Micros> {
        self.term.withheld_at.filter(|_| self.term.number == ledger.term())
    }

    pub fn on_summary(
        &mut self,
        now: Micros,
        sender: MemberId,
        summary: &Summary,
        ledger: &Ledger,
    ) -> Option<Remedy> {
        let since = self.withheld_at(ledger).filter(|_| summary.standing != Standing::Outsider)?;
        if self.term.is_overtaken(now, summary.decree, ledger) {
            return Some(Remedy::Snapshot);
        }
        let promise = Some(self.promise(ledger)).filter(|at| *at > ledger.prune_point())?;
        if self.term.needs_snapshot() {
            self.term.stop_suspects(now, summary, promise, ledger);
        }
        let stopped = self.term.stopped_in(now, summary, ledger);
        if stopped.is_empty() {
            // Only a snapshot has what was vouched for, and the writer goes by the ledger alone.
            let vouched = |(origin, version): (&_, &u64)| *version > ledger.version(*origin);
            let stuck = self.term.needs_snapshot() && self.term.vouched.iter().any(vouched);
            let on_offer = self.term.stopped.values().any(|stop| now < stop.shown_at + OFFER_LIFE);
            if !stuck || on_offer || ledger.has_withdrawn(self.me) {
                return None;
            }
            self.term.drafted = promise;
            return Some(Remedy::Withdraw);
        }
        (now >= since + ASK_AFTER).then(|| {
            Remedy::Tell(Withheld {
                term: ledger.term(),
                promise,
                is_final: stopped.iter().any(|(_, since)| now >= since + FINAL_AFTER),
                origins: stopped.into_iter().map(|(origin, _)| origin).collect(),
                member: sender,
                known: ledger.member(sender).map(|_| ledger.holdings_of(sender)),
            })
        })
    }

    /// Whether this member's word counts for what a peer withholds. It does not if its disk was
    /// rolled back, and so may have forgotten a promise, or if it joined through such a disk.
    pub fn can_vouch(&self, withheld: &Withheld, ledger: &Ledger) -> bool {
        let forgot = |(origin, version): &(OriginId, u64)| {
            *origin != self.origin && self.brought.get(origin).is_none_or(|had| had < version)
        };
        let mut late = withheld.origins.clone();
        late.retain(|origin| ledger.falls_under(*origin, withheld.promise));
        late.is_empty()
            || !withheld.known.iter().flatten().any(forgot)
                && !ledger.descends_from(self.me, &late, withheld.known.is_none())
    }

    pub fn on_vouch(&mut self, number: u64, held: &[(OriginId, u64)], ledger: &Ledger) {
        let term = self.term(ledger);
        for (origin, version) in held.iter().filter(|_| number == ledger.term()) {
            if term.stopped.get(origin).is_some_and(|stopped| stopped.limit < *version) {
                term.stopped.remove(origin);
                term.vouched.insert(*origin, *version);
            }
        }
    }
}

impl Term {
    /// Whether a decree that a peer holds has failed to arrive. It says so once for each wait.
    fn is_overtaken(&mut self, now: Micros, decree: u64, ledger: &Ledger) -> bool {
        let next = ledger.decree_number() + 1;
        self.overtaken.take_if(|(awaited, _)| *awaited < next);
        if decree < next {
            return false;
        }
        self.overtaken.get_or_insert((next, now));
        self.overtaken.take_if(|(_, since)| now >= *since + DECREE_GRACE).is_some()
    }

    fn needs_snapshot(&self) -> bool {
        self.failed_snapshots >= FAILED_SNAPSHOTS
    }

    fn limit(&self, origin: OriginId, ledger: &Ledger) -> u64 {
        ledger.version(origin).max(self.vouched.get(&origin).copied().unwrap_or(0))
    }

    fn stop(&mut self, now: Micros, origin: OriginId, ledger: &Ledger) {
        let limit = self.limit(origin, ledger);
        self.withheld_at.get_or_insert(now);
        self.stopped.entry(origin).or_insert(Stop { limit, since: now, shown_at: now });
    }

    /// The origins of which a peer holds more than is taken here, each with since when.
    fn stopped_in(
        &mut self,
        now: Micros,
        peer: &Summary,
        held: &Ledger,
    ) -> Vec<(OriginId, Micros)> {
        self.stopped.retain(|origin, stop| held.version(*origin) <= stop.limit);
        let mut shown = Vec::new();
        for (&origin, stop) in &mut self.stopped {
            if peer.version(origin) > stop.limit {
                stop.shown_at = now;
                shown.push((origin, stop.since));
            }
        }
        shown
    }

    /// A snapshot that is refused shows no single transaction to blame.
    fn stop_suspects(&mut self, now: Micros, peer: &Summary, promise: Micros, held: &Ledger) {
        for &(origin, version) in &peer.held {
            if version > self.limit(origin, held) && held.may_be_late(origin, promise) {
                self.stop(now, origin, held);
            }
        }
    }
}
