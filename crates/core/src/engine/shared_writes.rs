//! Whether some peer has shown that it holds this member's writes, for a node that is stopping
//! after its peers have.

use std::collections::{BTreeMap, BTreeSet};

use super::Engine;
use crate::ids::{MemberId, OriginId, TxnId};
use crate::ledger::Ledger;
use crate::txn::Txn;
use crate::wire::Summary;

/// How many peers a stopping node tells what it holds, nearest first.
const TOLD: usize = 32;

/// For each of this member's origins, the last version with rows that no peer is known to hold.
#[derive(Debug)]
pub struct Unshared(BTreeMap<OriginId, u64>);

impl Unshared {
    pub fn new(me: MemberId, ledger: &Ledger) -> Self {
        let own = ledger.origins().iter().filter(|(_, held)| held.member == me);
        Self(own.map(|(origin, held)| (*origin, held.version)).collect())
    }

    pub fn on_own(&mut self, txn: &Txn) {
        if !txn.rows().is_empty() {
            self.0.insert(txn.id().origin, txn.id().version);
        }
    }

    pub fn on_held(&mut self, id: TxnId) {
        self.0.retain(|origin, version| *origin != id.origin || id.version < *version);
    }

    pub fn on_summary(&mut self, summary: &Summary) {
        self.0.retain(|origin, version| summary.version(*origin) < *version);
    }
}

impl Engine {
    /// Peers that stop later cannot ask this node whether it has their writes, so it says so now.
    pub(super) fn on_stopping(&mut self) {
        for peer in self.overlay.nearest().into_iter().take(TOLD) {
            self.send_summary(peer, None, None);
        }
    }

    /// How many other members seem to be running.
    pub fn live_members(&self) -> usize {
        let addresses: BTreeSet<_> =
            self.durable.members().map(|(_, it)| it.card.address).collect();
        addresses
            .into_iter()
            .filter(|it| *it != self.card.address && self.overlay.is_alive(*it))
            .count()
    }

    /// Whether a member seems to be running. Of those at one address, only the last to start can be.
    pub fn is_running(&self, id: MemberId) -> bool {
        self.durable.member(id).is_some_and(|member| {
            let address = member.card.address;
            let mut sharing = self.durable.members().filter(|(_, it)| it.card.address == address);
            self.overlay.is_alive(address) && sharing.all(|(_, it)| it.started <= member.started)
        })
    }

    /// Whether each of this member's writes is sealed or has been seen on a peer, or there is no
    /// other member to have it.
    pub fn has_shared_its_writes(&self) -> bool {
        let ledger = &self.durable;
        let is_sealed = |origin| {
            ledger.origins().get(origin).is_none_or(|it| it.wrote.time <= ledger.prune_point())
        };
        ledger.members().nth(1).is_none() || self.unshared.0.keys().all(is_sealed)
    }
}
