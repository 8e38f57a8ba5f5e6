//! Finds the members that a starting node need not wait for, because other directories have
//! replaced them.
//!
//! A member is replaced if another directory answers at its address and under its name. The address
//! alone shows nothing, since the member may have moved.

use std::collections::BTreeMap;

use super::Starter;
use crate::consensus;
use crate::fleet_state::Member;
use crate::ids::{Address, MemberId, Micros, OriginId};
use crate::wire::{Message, Reply, Standing, VersionVector};

/// What last answered at each address, if that was not the member there.
pub type Tenants = BTreeMap<Address, Tenant>;

#[derive(Debug, Default)]
pub struct Tenant {
    id: MemberId,
    name: Option<String>,
    /// It holds more decrees than this node, or more of its writes, so there is more to hear.
    is_ahead: bool,
}

impl Starter<'_> {
    pub(super) fn note_tenant(
        &mut self,
        (from, id): (Address, MemberId),
        summary: &VersionVector,
        reply: &Reply,
    ) {
        let (held, tenants) = (&self.node.durable, &mut self.startup.tenants);
        let name = tenants.remove(&from).filter(|it| it.id == id).and_then(|it| it.name);
        let is_lacked = |(origin, version): &(OriginId, u64)| {
            held.version(*origin) < *version && !held.is_closed(*origin)
        };
        let is_ahead = !held.is_retired(id)
            && (summary.decree > held.decree_number() || reply.yours.iter().any(is_lacked));
        let mut there = held.members().filter(|(_, it)| it.member_info.address == from);
        if there.any(|(member, _)| member != id || summary.standing == Standing::Outsider) {
            if name.is_none() {
                let message = consensus::Message::roll_call(self.node.origin.0);
                self.node.out.send(from, Message::Consensus { to: MemberId::default(), message });
            }
            tenants.insert(from, Tenant { id, name, is_ahead });
        }
    }

    pub fn on_tenants_name(&mut self, (from, id): (Address, MemberId), name: &str) {
        if let Some(tenant) = self.startup.tenants.get_mut(&from).filter(|it| it.id == id) {
            tenant.name = Some(name.to_owned());
        }
    }

    /// The peer has passed other decrees than this node, so its holdings cannot be reached.
    pub fn shun(&mut self, now: Micros, peer: Address) {
        let mut members = self.node.durable.members().map(|(_, it)| &it.member_info);
        let name = members.find(|it| it.address == peer).map(|it| it.name.clone());
        self.startup.tenants.insert(peer, Tenant { name, ..Tenant::default() });
        self.startup.gate.iter_mut().for_each(|gate| gate.shun(now, peer));
    }

    pub(super) fn is_vacant(&self, Member { member_info, .. }: &Member) -> bool {
        let tenant = self.startup.tenants.get(&member_info.address);
        (member_info.address, &member_info.name)
            == (self.node.member_info.address, &self.node.member_info.name)
            || tenant.is_some_and(|it| it.name.as_ref() == Some(&member_info.name) && !it.is_ahead)
    }
}
