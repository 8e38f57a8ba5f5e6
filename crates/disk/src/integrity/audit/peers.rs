//! Chooses the peer with which this node compares its rows.
//!
//! The members form a ring, in the order of their regions and addresses, and each compares with the
//! next. However the members split into sides, the ring then crosses between them, so one pass finds
//! the difference. It takes one link for each member, and only one of each region's leaves it.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use meshrow_core::control::MemberInfo;
use meshrow_core::ids::Address;
use meshrow_core::rows::TableId;

/// After this many along the ring, the rest come in random order. A whole region may be down.
const IN_ORDER: usize = 3;
/// A peer that was outnumbered on a table is left out for this long, or each range might need a census.
const LEAVE_OUT: Duration = Duration::from_secs(600);
/// A peer may answer a probe and still fail each comparison, which costs several seconds.
const PROBE_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Peers {
    /// The other members, in the order in which this pass tries them.
    order: Vec<Address>,
    /// Those of them that have failed and not returned, the latest last.
    passed: Vec<Address>,
    probed: Option<Instant>,
    /// Until when each is left out.
    outnumbered: HashMap<(TableId, Address), Instant>,
}

/// The other members' addresses, each once, from the one that follows `me` on the ring.
pub fn ring_after<'a>(
    me: &MemberInfo,
    members: impl Iterator<Item = &'a MemberInfo>,
) -> Vec<Address> {
    let regions: HashMap<_, _> = members.map(|it| (it.address, &it.region)).collect();
    let others = regions.into_iter().filter(|it| it.0 != me.address);
    let mut ring = Vec::from_iter(others.map(|(address, region)| (region, address)));
    ring.sort_unstable_by_key(|&place| (place < (&me.region, me.address), place));
    ring.into_iter().map(|it| it.1).collect()
}

impl Peers {
    /// Each pass starts at the next member again. To stay with one that stood in for it would let
    /// the ring close around one side. Only a second opinion starts one further.
    pub fn begin_pass(&mut self, mut ring: Vec<Address>, is_second_opinion: bool) {
        if is_second_opinion && ring.len() > 1 {
            ring.swap(0, 1);
        }
        fastrand::shuffle(ring.get_mut(IN_ORDER..).unwrap_or_default());
        (self.order, self.passed) = (ring, Vec::new());
        self.outnumbered.retain(|_, until| Instant::now() < *until);
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Gives `None` if all are known to differ on this table.
    pub fn next_for(&self, table: TableId) -> Option<Address> {
        let untried = self.order.iter().filter(|peer| !self.passed.contains(peer));
        untried
            .chain(&self.passed)
            .copied()
            .find(|peer| !self.outnumbered.contains_key(&(table, *peer)))
    }

    /// Tries all the others first, until that peer [returns](Self::on_return).
    pub fn pass_over(&mut self, table: TableId) {
        let next = self.next_for(table);
        self.passed.retain(|peer| Some(*peer) != next);
        self.passed.extend(next);
    }

    /// The first few that have been passed over, if it is time to ask whether they are back.
    pub fn take_due_probes(&mut self) -> Vec<Address> {
        if self.probed.is_some_and(|at| at.elapsed() < PROBE_EVERY) {
            return Vec::new();
        }
        self.probed = Some(Instant::now());
        let passed = self.order.iter().filter(|peer| self.passed.contains(peer));
        passed.take(IN_ORDER).copied().collect()
    }

    /// It takes its place again at once. Otherwise a short cut would close the ring around each side for
    /// the rest of the pass.
    pub fn on_return(&mut self, peer: Address) {
        self.passed.retain(|it| *it != peer);
    }

    pub fn leave_out(&mut self, table: TableId, peers: impl Iterator<Item = Address>) {
        self.outnumbered.extend(peers.map(|peer| ((table, peer), Instant::now() + LEAVE_OUT)));
    }

    /// Call it once the sides of this table are no longer what they were.
    pub fn take_back(&mut self, table: TableId) {
        self.outnumbered.retain(|it, _| it.0 != table);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = 1;

    fn members(count: u16, regions: u16) -> Vec<MemberInfo> {
        let member = |at: u16| MemberInfo {
            name: at.to_string(),
            region: (at % regions).to_string(),
            address: ([127, 0, 0, 1], at).into(),
            http: String::new(),
        };
        (0..count).map(member).collect()
    }

    /// Runs one pass on each member of the bit set `up`, and gives who compared with whom.
    fn pass(members: &[MemberInfo], all: &mut [Peers], up: u32) -> Vec<(usize, usize)> {
        let is_up = |at: usize| up >> at & 1 == 1;
        let compare = |(at, peers): (usize, &mut Peers)| {
            peers.begin_pass(ring_after(&members[at], members.iter()), false);
            loop {
                match usize::from(peers.next_for(TABLE).unwrap().port()) {
                    peer if is_up(peer) => return (at, peer),
                    _ => peers.pass_over(TABLE),
                }
            }
        };
        all.iter_mut().enumerate().filter(|it| is_up(it.0)).map(compare).collect()
    }

    #[test]
    fn one_pass_crosses_between_any_two_sides_whatever_cut_came_before() {
        for (count, regions) in [(4, 1), (6, 1), (6, 2), (7, 3)] {
            let (members, everyone) = (members(count, regions), (1_u32 << count) - 1);
            let mut all = Vec::from_iter(members.iter().map(|_| Peers::default()));
            let sets = || (1..=everyone).filter(|it| it.count_ones() > 1);
            for up in sets().filter(|up| (everyone ^ up).count_ones() < IN_ORDER as u32) {
                for side in sets().filter(|side| side & up == *side && *side != up) {
                    pass(&members, &mut all, side);
                    let pairs = pass(&members, &mut all, up);
                    let crosses = |(a, b): &(usize, usize)| side >> a & 1 != side >> b & 1;
                    assert!(pairs.iter().any(crosses), "{side:b} of {up:b}: {pairs:?}");
                }
            }
        }
    }

    #[test]
    fn one_member_of_each_region_compares_with_another_region() {
        let members = members(30, 3);
        let mut all = Vec::from_iter(members.iter().map(|_| Peers::default()));
        let pairs = pass(&members, &mut all, u32::MAX);
        assert_eq!(pairs.iter().filter(|(a, b)| a % 3 != b % 3).count(), 3);
    }

    #[test]
    fn a_peer_that_was_outnumbered_is_left_out_only_for_that_table_and_until_a_choice() {
        let (members, mut peers) = (members(3, 1), Peers::default());
        let [next, other] = [1, 2].map(|at| members[at].address);
        peers.leave_out(TABLE, [next].into_iter());
        peers.begin_pass(ring_after(&members[0], members.iter()), false);
        assert_eq!([TABLE, TABLE + 1].map(|it| peers.next_for(it)), [Some(other), Some(next)]);
        peers.take_back(TABLE);
        assert_eq!(peers.next_for(TABLE), Some(next));
    }
}
