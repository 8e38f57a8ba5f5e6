//! Gives a node's own transactions their versions, stamps and dependencies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use bytes::Bytes;

use crate::control::{Control, Decree, MemberInfo};
use crate::fleet_state::{FORMAT, FleetState, Verdict};
use crate::ids::{FleetId, HlcTimestamp, MemberId, Micros, OriginId, TxnId};
use crate::txn::Txn;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotWritable {
    /// The origin has not started, or has been ended by a retirement or by another copy of its disk.
    #[error("this node is not a running member of its fleet, so it cannot write")]
    NotRunning,
    #[error("this node has asked to leave its fleet, and takes no write until the voters decide")]
    Leaving,
}

/// The writer of one origin.
///
/// Each transaction that it returns is ready in the fleet state it was given. The caller applies it
/// there, like a peer's, before asking for another.
#[derive(Clone, Debug)]
pub struct Author {
    origin: OriginId,
    /// Dependencies of earlier transactions, which later ones inherit through the origin's order.
    declared: BTreeMap<OriginId, Micros>,
    /// What its last report vouched for, in order.
    vouched: Vec<HlcTimestamp>,
    /// How far the node's tables were pruned when it last wrote rows.
    pruned: Micros,
    /// The [`FleetState::lineage`] when it last wrote rows.
    lineage: (u64, u32),
    /// The run before this one, if the disk is known to have lost nothing of it.
    whole_run: Option<OriginId>,
    /// See [`Author::following`].
    has_claimed: Arc<AtomicBool>,
}

impl Author {
    /// `origin` must be random and never used before.
    pub fn new(origin: OriginId) -> Self {
        let (declared, vouched, has_claimed) = (BTreeMap::new(), Vec::new(), Arc::new(true.into()));
        Self { origin, declared, vouched, pruned: 0, lineage: (0, 0), whole_run: None, has_claimed }
    }

    /// Set this flag before a client hears the outcome of a linearizable write. The next plain write then depends on
    /// the node's last bundle, so that no node shows it first. So does a run's first write.
    pub fn following(self, has_claimed: Arc<AtomicBool>) -> Self {
        has_claimed.store(true, SeqCst);
        Self { has_claimed, ..self }
    }

    /// Makes this origin's start record that the disk has lost nothing of that earlier run.
    pub fn after(self, whole_run: Option<OriginId>) -> Self {
        Self { whole_run, ..self }
    }

    /// The first transaction of a new fleet, for an empty fleet state.
    pub fn found(
        self,
        wall: Micros,
        fleet: FleetId,
        member: MemberId,
        member_info: MemberInfo,
    ) -> Txn {
        let id = TxnId { origin: self.origin, version: 1 };
        let found = Control::Found { fleet, member, member_info, format: FORMAT };
        Txn::of_control(id, wall.max(1), Vec::new(), found)
    }

    /// The stamp for the next transaction with rows. `wall` is the corrected wall clock.
    pub fn next_stamp(
        &self,
        fleet_state: &FleetState,
        wall: Micros,
    ) -> Result<HlcTimestamp, NotWritable> {
        match self.running_member(fleet_state) {
            None => Err(NotWritable::NotRunning),
            Some(member) if fleet_state.is_leaving(member) => Err(NotWritable::Leaving),
            Some(_) => Ok(self.stamp_after(fleet_state, wall)),
        }
    }

    fn running_member(&self, fleet_state: &FleetState) -> Option<MemberId> {
        let member = fleet_state.origins().get(&self.origin)?.member;
        (!fleet_state.is_ended(self.origin) && !fleet_state.is_closed_out()).then_some(member)
    }

    /// If the tables have been pruned further since the last transaction with rows, gives the seal
    /// that the next must depend on. Its inserts cannot name deletes whose tombstones are gone. So
    /// a node that is replaying old history must apply those deletes first, and the seal ensures
    /// that.
    pub fn seal_for(&mut self, fleet_state: &FleetState, pruned: Micros) -> Option<HlcTimestamp> {
        (std::mem::replace(&mut self.pruned, pruned) < pruned).then(|| fleet_state.decree_stamp())
    }

    /// Whether an earlier transaction of this origin depends on this much, so that the next does too.
    pub fn follows(&self, dep: HlcTimestamp) -> bool {
        self.declared.get(&dep.origin).is_some_and(|time| *time >= dep.time)
    }

    /// Wraps row effects that were made under `stamp`, the latest from [`Author::next_stamp`].
    /// `causes` are the writes that every node must apply first: the inserts of the rows that they
    /// update, and those that their client named.
    pub fn rows(
        &mut self,
        fleet_state: &FleetState,
        stamp: HlcTimestamp,
        causes: &[HlcTimestamp],
        rows: Bytes,
    ) -> Txn {
        let claim = fleet_state.last_bundle().filter(|_| self.has_claimed.swap(false, SeqCst));
        // Every member holds what is sealed.
        let unsealed =
            causes.iter().copied().chain(claim).filter(|dep| dep.time > fleet_state.prune_point());
        // The other side of a fork refuses a forced decree, and so all the rows that follow it.
        let is_forced = std::mem::replace(&mut self.lineage, fleet_state.lineage()) != self.lineage;
        let decree = is_forced.then(|| fleet_state.decree_stamp());
        let deps =
            self.declare(fleet_state, unsealed.chain([fleet_state.schema_stamp()]).chain(decree));
        Txn::of_rows(self.next_id(fleet_state), stamp.time, deps, rows)
    }

    /// Completes a control transaction, or gives `None` if it is no longer valid or needed.
    pub fn control(
        &mut self,
        fleet_state: &FleetState,
        wall: Micros,
        mut control: Control,
    ) -> Option<Txn> {
        let mut deps = Vec::new();
        match &mut control {
            Control::Start { member, .. } => {
                let record = fleet_state.member(*member)?;
                let is_first = record.started.is_none();
                let admitted = fleet_state.admitted(*member).filter(|_| is_first);
                if admitted.is_some() && !fleet_state.admits_run(*member, self.origin) {
                    return None;
                }
                // A copy may hold writes that it made under another id, which must come first.
                let is_copy = admitted.is_some_and(|it| it.has_data);
                let earlier =
                    fleet_state.origins().iter().filter(|it| is_copy || it.1.member == *member);
                deps.extend(
                    earlier.map(|(&origin, held)| HlcTimestamp { time: held.time, origin }),
                );
                fleet_state.drop_older_runs(&mut deps);
                deps.push(record.joined);
                deps.extend(is_first.then(|| fleet_state.decree_stamp()));
            }
            Control::Report(report) => {
                *report =
                    fleet_state.borne_out(fleet_state.origins().get(&self.origin)?.member, *report);
                deps.extend(fleet_state.vouched_in_brief());
            }
            Control::Decree { number, .. } if *number <= fleet_state.decree_number() => {
                return None;
            }
            Control::Decree { number, decree } if !fleet_state.can_publish(*number, decree) => {
                return None;
            }
            Control::Decree { decree, .. } => {
                deps.push(fleet_state.decree_stamp());
                if let Some((_, Some(rows))) = decree.schema_change() {
                    deps.extend(rows.deps.iter().filter(|dep| fleet_state.holds(**dep)));
                }
                if let Decree::Seal(seal) = decree {
                    deps.extend(seal.born.iter().chain(&seal.ends));
                }
                if let Decree::Term(_) = decree {
                    deps.extend(fleet_state.last_bundle());
                }
                if let Decree::Evict { .. } = decree {
                    deps.extend(fleet_state.unsealed_keys());
                }
                if let Decree::Leave(batch) = decree {
                    deps.extend(batch.iter().map(|it| it.notice));
                }
            }
            Control::Notice { .. } => deps.extend(fleet_state.frontier()),
            // Only a fleet state that has the decree of format 5 saves it.
            Control::Resigns(_) => deps.push(fleet_state.decree_stamp()),
            // A member then knows which origins have ended, and so names them in its answer.
            Control::Reservation => {
                fleet_state.has_format_6().then_some(())?;
                deps.extend(fleet_state.unretired().filter_map(|(_, member)| member.started));
                deps.push(fleet_state.decree_stamp());
            }
            Control::Chosen(_) => fleet_state.has_format_7().then_some(())?,
            // Only a fleet state that has the decree of format 7 saves it.
            Control::Apart(other) => {
                let member = fleet_state.origins().get(&self.origin)?.member;
                fleet_state.may_name_apart([member, *other]).then_some(())?;
                deps.push(fleet_state.decree_stamp());
            }
            Control::Key(key) => {
                let member = fleet_state.origins().get(&self.origin)?.member;
                fleet_state.awaits_key(member, *key).then_some(())?;
            }
            _ => {}
        }
        if !matches!(control, Control::Start { .. }) {
            self.running_member(fleet_state)?;
        }
        let stamp = self.stamp_after(fleet_state, wall);
        if !deps.iter().all(|dep| dep.time < stamp.time) {
            return None;
        }
        deps.retain(|dep| dep.time > 0);
        match (&control, self.whole_run) {
            (Control::Report(_), _) => deps = self.undeclared(fleet_state, deps),
            // Every release takes a dependency on time zero as met. In last place it would be a tag.
            (Control::Start { .. }, Some(origin)) => {
                deps.insert(0, HlcTimestamp { time: 0, origin })
            }
            _ => {}
        }
        let txn = Txn::of_control(self.next_id(fleet_state), stamp.time, deps, control);
        (fleet_state.check(&txn) == Verdict::Ready).then_some(txn)
    }

    /// A report's dependencies: those that this origin does not follow yet, and those that nobody
    /// has claimed.
    fn undeclared(
        &mut self,
        fleet_state: &FleetState,
        deps: Vec<HlcTimestamp>,
    ) -> Vec<HlcTimestamp> {
        let is_new = |dep: &HlcTimestamp| {
            dep.origin != self.origin
                && !self.follows(*dep)
                && self.vouched.binary_search(dep).is_err()
        };
        let mut new = Vec::from_iter(deps.iter().copied().filter(is_new));
        fleet_state.lean(self.origin, &mut new);
        let mut named = self.declare(fleet_state, new.into_iter());
        let unclaimed =
            |dep: &HlcTimestamp| fleet_state.is_unclaimed(dep.origin) && !named.contains(dep);
        let again: Vec<_> = deps.iter().copied().filter(unclaimed).collect();
        named.extend(again);
        self.vouched = deps;
        named
    }

    fn stamp_after(&self, fleet_state: &FleetState, wall: Micros) -> HlcTimestamp {
        HlcTimestamp { time: wall.max(fleet_state.clock() + 1), origin: self.origin }
    }

    fn next_id(&self, fleet_state: &FleetState) -> TxnId {
        TxnId { origin: self.origin, version: fleet_state.version(self.origin) + 1 }
    }

    /// Keeps the latest dependency on each other origin, unless it was declared before.
    fn declare(
        &mut self,
        fleet_state: &FleetState,
        deps: impl Iterator<Item = HlcTimestamp>,
    ) -> Vec<HlcTimestamp> {
        if self.declared.len() > 2 * fleet_state.origins().len() {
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
        fresh.into_iter().map(|(origin, time)| HlcTimestamp { time, origin }).collect()
    }
}
