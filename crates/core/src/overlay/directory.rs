//! Who is in the fleet, and where.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use foldhash::fast::FixedState;
use indexmap::IndexMap;

use crate::control::digest;
use crate::ids::{Address, Micros, SECOND};

/// How long a peer outside the roster is remembered after the last news of it.
const GUEST_STAY: Micros = 30 * SECOND;
const MAX_GUESTS: usize = 1024;

/// The roster's members, this node, and guests: peers that are known only from the network,
/// because they or this node have not joined yet.
pub struct Directory {
    me: Address,
    region: Arc<str>,
    /// Members by region, this node included. Each list is sorted.
    regions: BTreeMap<Arc<str>, Vec<Address>>,
    /// The same members and their regions, sorted by [`scatter`].
    ring: IndexMap<Address, Arc<str>, FixedState>,
    guests: BTreeMap<Address, (Arc<str>, Micros)>,
    listed: bool,
}

impl Directory {
    pub fn new(me: Address, region: &str) -> Self {
        let mut directory = Self {
            me,
            region: region.into(),
            regions: BTreeMap::new(),
            ring: IndexMap::default(),
            guests: BTreeMap::new(),
            listed: false,
        };
        directory.set_roster(Vec::new());
        directory
    }

    pub fn me(&self) -> Address {
        self.me
    }

    pub fn region(&self) -> &Arc<str> {
        &self.region
    }

    pub fn regions(&self) -> &BTreeMap<Arc<str>, Vec<Address>> {
        &self.regions
    }

    /// Whether the roster names this node.
    pub fn is_listed(&self) -> bool {
        self.listed
    }

    /// Replaces the members. Of two entries for one address, the later counts.
    pub fn set_roster(&mut self, roster: Vec<(Address, String)>) {
        let mut members: BTreeMap<_, _> = roster.into_iter().collect();
        self.listed = members.insert(self.me, self.region.to_string()).is_some();
        self.guests.retain(|addr, _| !members.contains_key(addr));
        self.regions.clear();
        self.ring.clear();
        for (addr, region) in members {
            let known = self.regions.get_key_value(region.as_str()).map(|(name, _)| name.clone());
            let region = known.unwrap_or_else(|| region.into());
            self.regions.entry(region.clone()).or_default().push(addr);
            self.ring.insert(addr, region);
        }
        self.ring.sort_by_cached_key(|addr, _| (scatter(*addr, 0), *addr));
    }

    /// Remembers a peer for a while, unless the roster has it. Returns whether it is new.
    pub fn welcome(&mut self, now: Micros, addr: Address, region: &str) -> bool {
        let full = self.guests.len() >= MAX_GUESTS && !self.guests.contains_key(&addr);
        !full
            && !self.is_member(addr)
            && self.guests.insert(addr, (region.into(), now + GUEST_STAY)).is_none()
    }

    pub fn expire_guests(&mut self, now: Micros) {
        self.guests.retain(|_, (_, until)| *until > now);
    }

    pub fn is_member(&self, addr: Address) -> bool {
        self.ring.contains_key(&addr)
    }

    pub fn region_of(&self, addr: Address) -> Option<&Arc<str>> {
        self.ring.get(&addr).or_else(|| self.guests.get(&addr).map(|(region, _)| region))
    }

    /// How many peers [`Self::peers`] yields.
    pub fn peer_count(&self) -> usize {
        self.ring.len() - 1 + self.guests.len()
    }

    /// Every other node: the members in ring order from this node on, then the guests.
    pub fn peers(&self) -> impl Iterator<Item = (Address, &Arc<str>)> {
        let place = self.ring.get_index_of(&self.me).expect("the ring always has this node");
        let members = self.ring[place + 1..].iter().chain(&self.ring[..place]);
        let guests = self.guests.iter().map(|(addr, (region, _))| (*addr, region));
        members.map(|(addr, region)| (*addr, region)).chain(guests)
    }

    /// The other nodes of this region: members in address order from this node on, then guests.
    pub fn locals(&self) -> impl Iterator<Item = Address> {
        let members = &self.regions[&self.region];
        let (Ok(place) | Err(place)) = members.binary_search(&self.me);
        let guests = self.guests.iter().filter(|(_, (region, _))| *region == self.region);
        members[place + 1..].iter().chain(&members[..place]).chain(guests.map(|g| g.0)).copied()
    }
}

/// A hash of an address that every node computes alike.
pub fn scatter(addr: Address, salt: u64) -> u64 {
    let ip = match addr {
        Address::Ip(SocketAddr::V4(socket)) => socket.ip().to_bits().into(),
        Address::Ip(SocketAddr::V6(socket)) => socket.ip().to_bits(),
        Address::Name(name, _) => digest(&name.as_str()).into(),
    };
    [(ip >> 64) as u64, ip as u64, addr.port().into()]
        .into_iter()
        .fold(mix(salt), |h, x| mix(h ^ x))
}

/// SplitMix64's step.
pub fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
