//! Which peers seem to be running, and which are nearest.

use std::collections::BTreeSet;

use crate::engine::node::Node;
use crate::ids::{Address, MemberId, Micros, SECOND};
use crate::overlay::Conduct;

/// How long the order of peers by distance is kept.
const NEAREST_LIFE: Micros = SECOND;
/// A newcomer asks no more peers of its region than this.
pub const MAX_NEIGHBOURS: usize = 64;
/// A region with more members has several groups.
const GROUP: usize = 32;

/// Live members, nearest first, and whether each is in another region.
pub type Circle<'a> = &'a [(Address, bool)];

impl Node {
    pub fn refresh_nearest(&mut self, now: Micros) {
        if now < self.nearest_until {
            return;
        }
        self.nearest = self.overlay.nearest();
        // A node that knows few peers is starting or cut off, and learns of more at any moment.
        self.nearest_until = if self.nearest.len() < 8 { now } else { now + NEAREST_LIFE };
        let member_infos = self.durable.members().map(|(_, member)| &member.member_info);
        let elsewhere: foldhash::HashMap<_, _> = member_infos
            .map(|member_info| {
                (member_info.address, self.member_info.is_in_other_region(member_info))
            })
            .collect();
        let member = |peer: &Address| Some((*peer, *elsewhere.get(peer)?));
        self.circle = self.nearest.iter().filter_map(member).collect();
    }

    /// What each member is doing. Whoever answers at an address is the member that started there last.
    pub fn conducts(&self) -> impl Iterator<Item = (MemberId, Conduct)> {
        let mut tenants = foldhash::HashMap::default();
        for (_, member) in self.durable.members() {
            let started = tenants.entry(member.member_info.address).or_insert(member.started);
            *started = member.started.max(*started);
        }
        self.durable.members().map(move |(id, member)| {
            let address = member.member_info.address;
            let is_tenant =
                address != self.member_info.address && tenants[&address] == member.started;
            match id == self.member {
                true => (id, Conduct::Serving),
                false if is_tenant => (id, self.overlay.conduct(address)),
                false => (id, Conduct::Silent),
            }
        })
    }

    pub fn members_that_are(&self, conduct: Conduct) -> BTreeSet<MemberId> {
        self.conducts().filter(|it| it.1 == conduct).map(|it| it.0).collect()
    }

    pub fn is_running(&self, id: MemberId) -> bool {
        self.durable.member(id).is_some_and(|member| {
            let address = member.member_info.address;
            let mut sharing =
                self.durable.members().filter(|(_, it)| it.member_info.address == address);
            self.overlay.is_alive(address) && sharing.all(|(_, it)| it.started <= member.started)
        })
    }

    /// Those that may have a process, whether or not it serves.
    pub fn running_members(&self) -> BTreeSet<MemberId> {
        self.conducts().filter(|it| it.1 != Conduct::Silent).map(|it| it.0).collect()
    }

    /// The first member of this node's group that serves.
    pub fn head_of_group(&self) -> Option<MemberId> {
        let region = self
            .durable
            .members()
            .filter(|(_, it)| it.member_info.region == self.member_info.region);
        let region: Vec<_> = region.map(|(id, member)| (id, member.member_info.address)).collect();
        let group = region.chunks(GROUP).find(|it| it.iter().any(|it| it.0 == self.member))?;
        let serves = |at| self.overlay.conduct(at) == Conduct::Serving;
        let head = group.iter().find(|(id, at)| *id == self.member || serves(*at));
        head.map(|(id, _)| *id)
    }
}
