//! Gives a node's own transactions their versions, stamps and dependencies.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::control::{Card, Control, Decree};
use crate::ids::{FleetId, MemberId, Micros, OriginId, Stamp, TxnId};
use crate::ledger::{FORMAT, Ledger, Verdict};
use crate::txn::Txn;

/// The origin has not started, or has been ended by a retirement or by another copy of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node is not a running member of its fleet, so it cannot write")]
pub struct NotWritable;

/// The writer of one origin.
///
/// Each transaction that it returns is ready in the ledger it was given. The caller applies it
/// there, like a peer's, before asking for another.
#[derive(Clone, Debug)]
pub struct Author {
    origin: OriginId,
    /// Dependencies of earlier transactions, which later ones inherit through the origin's order.
    declared: BTreeMap<OriginId, Micros>,
    /// How far the node's tables were pruned when it last wrote rows.
    pruned: Micros,
    /// The run before this one, if the disk is known to have lost nothing of it.
    whole_run: Option<OriginId>,
}

impl Author {
    /// `origin` must be random and never used before.
    pub fn new(origin: OriginId) -> Self {
        Self { origin, declared: BTreeMap::new(), pruned: 0, whole_run: None }
    }

    /// Has its start say that nothing of this earlier run is missing.
    pub fn after(self, whole_run: Option<OriginId>) -> Self {
        Self { whole_run, ..self }
    }

    /// The first transaction of a new fleet, for an empty ledger.
    pub fn found(self, wall: Micros, fleet: FleetId, member: MemberId, card: Card) -> Txn {
        let id = TxnId { origin: self.origin, version: 1 };
        let found = Control::Found { fleet, member, card, format: FORMAT };
        Txn::of_control(id, wall.max(1), Vec::new(), found)
    }

    /// The stamp for the next transaction with rows. `wall` is the corrected wall clock.
    pub fn next_stamp(&self, ledger: &Ledger, wall: Micros) -> Result<Stamp, NotWritable> {
        let running = ledger.origins().contains_key(&self.origin)
            && !ledger.is_ended(self.origin)
            && !ledger.is_closed_out();
        running.then(|| self.stamp_after(ledger, wall)).ok_or(NotWritable)
    }

    /// The dependency to add to the next transaction with rows, if the tables have been pruned
    /// further since the last. Its inserts say nothing of deletes up to `pruned`, so a node that is
    /// replaying old history must have them all first. It has once it has applied their seal.
    pub fn seal_for(&mut self, ledger: &Ledger, pruned: Micros) -> Option<Stamp> {
        (std::mem::replace(&mut self.pruned, pruned) < pruned).then(|| ledger.decree_stamp())
    }

    /// Whether an earlier transaction of this origin depends on this much, so that the next does too.
    pub fn follows(&self, dep: Stamp) -> bool {
        self.declared.get(&dep.origin).is_some_and(|time| *time >= dep.time)
    }

    /// Wraps row effects that were made under `stamp`, the latest from [`Author::next_stamp`].
    /// `causes` are the writes that every node must apply first: the inserts of the rows that they
    /// update, and those that their client named.
    pub fn rows(&mut self, ledger: &Ledger, stamp: Stamp, causes: &[Stamp], rows: Bytes) -> Txn {
        // Every member holds what is sealed.
        let unsealed = causes.iter().copied().filter(|dep| dep.time > ledger.prune_point());
        let deps = self.declare(ledger, unsealed.chain([ledger.schema_stamp()]));
        Txn::of_rows(self.next_id(ledger), stamp.time, deps, rows)
    }

    /// Completes a control transaction, or gives `None` if the ledger has overtaken it.
    pub fn control(&mut self, ledger: &Ledger, wall: Micros, mut control: Control) -> Option<Txn> {
        let mut deps = Vec::new();
        match &mut control {
            Control::Start { member, .. } => {
                let record = ledger.member(*member)?;
                let is_first = record.started.is_none();
                let admitted = ledger.admitted(*member).filter(|_| is_first);
                if admitted.is_some() && !ledger.admits_run(*member, self.origin) {
                    return None;
                }
                // A copy may hold writes that it made under another id, which must come first.
                let is_copy = admitted.is_some_and(|it| it.has_data);
                let earlier =
                    ledger.origins().iter().filter(|it| is_copy || it.1.member == *member);
                deps.extend(earlier.map(|(&origin, held)| Stamp { time: held.time, origin }));
                deps.push(record.joined);
                deps.extend(is_first.then(|| ledger.decree_stamp()));
            }
            Control::Report(report) => {
                *report = ledger.borne_out(ledger.origins().get(&self.origin)?.member, *report);
                deps.extend(ledger.vouched());
            }
            Control::Decree { number, .. } if *number <= ledger.decree_number() => return None,
            Control::Decree { number, decree } if !ledger.can_publish(*number, decree) => {
                return None;
            }
            Control::Decree { decree, .. } => {
                deps.push(ledger.decree_stamp());
                if let Some((_, Some(rows))) = decree.schema_change() {
                    deps.extend(rows.deps.iter().filter(|dep| ledger.holds(**dep)));
                }
                if let Decree::Seal(seal) = decree {
                    deps.extend(seal.born.iter().chain(&seal.ends));
                }
            }
            _ => {}
        }
        let stamp = match control {
            Control::Start { .. } => self.stamp_after(ledger, wall),
            _ => self.next_stamp(ledger, wall).ok()?,
        };
        if !deps.iter().all(|dep| dep.time < stamp.time) {
            return None;
        }
        deps.retain(|dep| dep.time > 0);
        match (&control, self.whole_run) {
            (Control::Report(_), _) => deps = self.undeclared(ledger, deps),
            // Every release takes a dependency on time zero as met. In last place it would be a tag.
            (Control::Start { .. }, Some(origin)) => deps.insert(0, Stamp { time: 0, origin }),
            _ => {}
        }
        let txn = Txn::of_control(self.next_id(ledger), stamp.time, deps, control);
        (ledger.check(&txn) == Verdict::Ready).then_some(txn)
    }

    /// What a report must name: what this origin has not declared, and what nobody has claimed.
    fn undeclared(&mut self, ledger: &Ledger, deps: Vec<Stamp>) -> Vec<Stamp> {
        let mut named = self.declare(ledger, deps.iter().copied());
        let unclaimed = |dep: &Stamp| ledger.is_unclaimed(dep.origin) && !named.contains(dep);
        let again: Vec<_> = deps.into_iter().filter(unclaimed).collect();
        named.extend(again);
        named
    }

    fn stamp_after(&self, ledger: &Ledger, wall: Micros) -> Stamp {
        Stamp { time: wall.max(ledger.clock() + 1), origin: self.origin }
    }

    fn next_id(&self, ledger: &Ledger) -> TxnId {
        TxnId { origin: self.origin, version: ledger.version(self.origin) + 1 }
    }

    /// Keeps the latest dependency on each other origin, unless it was declared before.
    fn declare(&mut self, ledger: &Ledger, deps: impl Iterator<Item = Stamp>) -> Vec<Stamp> {
        if self.declared.len() > 2 * ledger.origins().len() {
            self.declared.clear();
        }
        let mut fresh = BTreeMap::new();
        for dep in deps.filter(|dep| dep.origin != self.origin && dep.time > 0) {
            let declared = self.declared.entry(dep.origin).or_default();
            if dep.time > *declared {
                *declared = dep.time;
                fresh.insert(dep.origin, dep.time);
            }
        }
        fresh.into_iter().map(|(origin, time)| Stamp { time, origin }).collect()
    }
}
