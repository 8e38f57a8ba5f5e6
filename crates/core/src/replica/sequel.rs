//! Adds to a snapshot's draft the transactions that the donor's side made after the snapshot.
//!
//! Those were pushed to this node during the merge, and are blocked in the inbox. Applied after the
//! install, they would keep the writer busy for seconds, and each node of a side would finish at a
//! different time. So they go into the draft, and become visible with it.

use std::collections::BTreeMap;

use crate::control::Control;
use crate::fleet_state::{FleetState, Verdict};
use crate::ids::OriginId;
use crate::txn::Txn;
use crate::writer::LARGE_BYTES;

#[derive(Default)]
pub struct Sequel {
    /// What the draft held when it was merged, and `taken`.
    held: FleetState,
    /// By version, for each origin of which the image brought something. The log brings the others.
    waiting: BTreeMap<OriginId, BTreeMap<u64, Txn>>,
    taken: Vec<Txn>,
}

impl Sequel {
    /// For a draft that has gone from `local` to `merged`.
    pub fn new(local: &FleetState, merged: FleetState) -> Self {
        let brought = merged.origins().iter().filter(|(id, it)| it.version > local.version(**id));
        let waiting = brought.map(|(origin, _)| (*origin, BTreeMap::new())).collect();
        Self { held: merged, waiting, taken: Vec::new() }
    }

    /// Takes transactions in any order, and gives those that are now due. The draft must get their
    /// rows, or be thrown away.
    pub fn take(&mut self, txns: Vec<Txn>) -> Vec<Txn> {
        // Whatever else changes the fleet state is left to the writer, and so is all that follows it.
        let is_plain = |txn: &Txn| {
            matches!(txn.control(), None | Some(Control::Report(_)))
                && txn.encoded_len() < LARGE_BYTES
        };
        for txn in txns.into_iter().filter(|it| is_plain(it) && !self.held.contains(it.id())) {
            let id = txn.id();
            self.waiting.entry(id.origin).and_modify(|queue| _ = queue.insert(id.version, txn));
        }
        let first = self.taken.len();
        while self.take_round() {}
        self.taken[first..].to_vec()
    }

    /// Says whether any was due.
    fn take_round(&mut self) -> bool {
        let before = self.taken.len();
        for queue in self.waiting.values_mut() {
            while let Some(next) = queue.first_entry().filter(|it| is_due(&self.held, it.get())) {
                self.held.apply(next.get());
                self.taken.push(next.remove());
            }
        }
        self.taken.len() > before
    }

    pub fn taken(&self) -> &[Txn] {
        &self.taken
    }

    /// Adds them to the state that the install would give without them. The node has gone on since
    /// they were taken, so each is judged again.
    pub fn add_to(&self, mut merged: FleetState) -> Result<FleetState, &'static str> {
        for txn in &self.taken {
            if is_due(&merged, txn) {
                merged.apply(txn);
            // One that the log has too was merged twice, which is harmless unless it has been pruned.
            } else if !merged.contains(txn.id()) || txn.stamp().time <= merged.prune_point() {
                return Err("the fleet has closed out a write that was merged with the snapshot");
            }
        }
        Ok(merged)
    }
}

fn is_due(held: &FleetState, txn: &Txn) -> bool {
    held.check(txn) == Verdict::Ready && !held.is_frozen(txn)
}
