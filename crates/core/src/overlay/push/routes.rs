//! Which nodes of a region are its entries and exits, and the way into a region.
//!
//! For each plane, every node ranks a region's members by the same hash, and uses the first that
//! it does not doubt. So there is no election. The hash changes with time, which moves the work
//! around, and for one plane at a time, so the other two cover the change.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::links::Links;
use super::message::{PLANES, Plane};
use super::room::RegionKey;
use crate::ids::{Address, MILLI, Micros, SECOND};
use crate::overlay::directory::{Directory, mix, scatter};

/// How long an entry serves. Terms end at different times in each region and on each plane.
const TERM: Micros = 900 * SECOND;
const STAGGER: Micros = TERM / PLANES.len() as Micros;
/// The links of the next term are opened this long before it.
const HANDOVER: Micros = 5 * SECOND;
const RETRY_GAP: Micros = 500 * MILLI;
/// With this many entries failed, the fault is more likely in the path than in the nodes.
const SUSPICIOUS: usize = 2;
/// How long a region that had no way into another is not asked again.
const REFUSAL_LIFE: Micros = 20 * SECOND;

/// From this size on, a region has two entries on each later plane.
const HALVED: usize = 12;

/// Each plane's candidates, best first.
type Ranks = [Vec<Address>; PLANES.len()];

/// How to reach a region at the moment.
#[derive(Clone, Copy)]
pub enum Way {
    /// Through an entry that there is no reason to doubt.
    Open(Address),
    /// Through an entry, over a link that may be failing. A batch that has no other copy should go
    /// another way too.
    Shaky(Address),
    /// Worth a try, but the batch should go another way too.
    Unlikely(Address),
}

/// Picks peers that were passed over to probe in turn, at a bounded rate however many they are.
#[derive(Default)]
pub struct Retries {
    next: Micros,
    turn: usize,
}

impl Retries {
    pub fn pick(&mut self, now: Micros, passed: &[Address]) -> Option<Address> {
        (!passed.is_empty() && now >= self.next).then(|| {
            (self.next, self.turn) = (now + RETRY_GAP, self.turn + 1);
            passed[self.turn % passed.len()]
        })
    }
}

fn hash(region: &str) -> u64 {
    region.bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte)))
}

/// Sorts the ranks by `key`, but so that the planes begin with different nodes, and go on with
/// different ones, as far as there are enough. They turn to each other's first nodes last.
fn deal<K: Ord>(ranks: &mut Ranks, key: impl Fn(usize, Address) -> K) {
    for (plane, rank) in ranks.iter_mut().enumerate() {
        rank.sort_by_cached_key(|addr| key(plane, *addr));
    }
    let mut dealt = Vec::new();
    for rank in ranks.iter().chain(ranks.iter()) {
        dealt.push(*rank.iter().find(|addr| !dealt.contains(*addr)).unwrap_or(&rank[0]));
    }
    let (heads, seconds) = dealt.split_at(PLANES.len());
    for ((rank, head), second) in ranks.iter_mut().zip(heads).zip(seconds) {
        rank.sort_by_key(|addr| (addr != head, heads.contains(addr), addr != second));
    }
}

/// The first of a rank that is available, or else the first that is not doubted.
pub fn first_of<T: Clone>(rank: &[Address], links: &Links<T>) -> Option<Address> {
    let available = rank.iter().find(|addr| links.is_available(**addr));
    available.or_else(|| rank.iter().find(|addr| !links.is_doubted(**addr))).copied()
}

/// Those at the head of a rank that are not available.
pub fn passed_over<'a, T: Clone>(rank: &'a [Address], links: &Links<T>) -> &'a [Address] {
    &rank[..rank.iter().take_while(|addr| !links.is_available(**addr)).count()]
}

pub struct Route {
    pub region: Arc<str>,
    pub key: RegionKey,
    /// The region that this node is in.
    from: Arc<str>,
    entries: Ranks,
    /// Known only for the node's own region.
    exits: Option<Ranks>,
    retries: [Retries; PLANES.len()],
    /// The span of wall time for which the ranks hold.
    valid: std::ops::Range<Micros>,
    /// The regions that had no way here either, and when they said so.
    refusals: BTreeMap<Arc<str>, Micros>,
    /// When this region's uplink should be done with the work that this node has given it.
    pub busy_until: Micros,
}

impl Route {
    pub fn new(directory: &Directory, region: &Arc<str>) -> Self {
        Self::between(directory.region().clone(), region.clone(), &directory.regions()[region])
    }

    fn between(from: Arc<str>, region: Arc<str>, members: &[Address]) -> Self {
        let ranks = || PLANES.map(|_| members.to_vec());
        Self {
            entries: ranks(),
            exits: (from == region).then(ranks),
            from,
            key: hash(&region),
            region,
            retries: Default::default(),
            valid: 0..0,
            refusals: BTreeMap::new(),
            busy_until: 0,
        }
    }

    /// Whether every node of the region is an entry.
    pub fn is_small(&self) -> bool {
        self.entries[0].len() <= PLANES.len()
    }

    /// Whether a plane brings small transactions here. Even a lone node gets two copies, for loss.
    pub fn has_plane(&self, plane: Plane) -> bool {
        plane != Plane::Third || self.entries[0].len() >= PLANES.len()
    }

    /// Brings the ranks up to date.
    pub fn rank(&mut self, wall: Micros) {
        if self.valid.contains(&wall) {
            return;
        }
        let name = self.key;
        let time = wall.saturating_add(name % TERM);
        self.valid = wall..wall.saturating_add(STAGGER - time % STAGGER);
        // In a small region a change would move every plane at once, and relieve nobody.
        let step = if self.is_small() { 0 } else { time / STAGGER };
        let salt = |plane: usize| {
            mix(name.wrapping_add(plane as u64)) ^ ((step + plane as u64) / PLANES.len() as u64)
        };
        deal(&mut self.entries, |plane, addr| scatter(addr, salt(plane)));
        let (first, spares) = (self.entries[0][0], self.spare_heads());
        if let Some(exits) = &mut self.exits {
            let load = |addr| (addr == first, spares.contains(&addr));
            deal(exits, |plane, addr| (load(addr), scatter(addr, !salt(plane))));
        }
        if self.is_halved() && hash(&self.from) % 2 == 1 {
            self.entries[1..].iter_mut().for_each(|rank| rank.swap(0, 1));
        }
    }

    /// Whether each later plane has an entry for each half of the fleet's regions. A spare entry
    /// gets every write once more than other nodes do, and these get half of that.
    fn is_halved(&self) -> bool {
        self.entries[0].len() >= HALVED
    }

    fn spare_heads(&self) -> Vec<Address> {
        let count = 1 + usize::from(self.is_halved());
        self.entries[1..].iter().flat_map(|rank| &rank[..count]).copied().collect()
    }

    /// The entries of the later planes, for all regions' writes.
    pub fn spare_entries<T: Clone>(&self, links: &Links<T>) -> Vec<Address> {
        let ways = self.entries[1..]
            .iter()
            .flat_map(|rank| [Some(&rank[..]), rank.get(1..).filter(|_| self.is_halved())]);
        ways.flatten().filter_map(|rank| first_of(rank, links)).collect()
    }

    /// The route as it will be in a moment, if a term is about to end. In a region of few nodes
    /// one change can move every plane.
    pub fn successor(&self, wall: Micros) -> Option<Self> {
        (self.valid.end < wall.saturating_add(HANDOVER) && !self.is_small()).then(|| {
            let mut next = Self::between(self.from.clone(), self.region.clone(), &self.entries[0]);
            next.rank(self.valid.end);
            next
        })
    }

    pub fn entries(&self, plane: Plane) -> &[Address] {
        &self.entries[plane as usize]
    }

    /// Entries come last, since they have work enough.
    pub fn exits(&self, plane: Plane) -> &[Address] {
        self.exits.as_ref().map_or(&[], |exits| &exits[plane as usize])
    }

    pub fn entry<T: Clone>(&self, plane: Plane, links: &Links<T>) -> Option<Address> {
        first_of(self.entries(plane), links)
    }

    /// Who would take over from the first entry.
    pub fn understudy<T: Clone>(&self, links: &Links<T>) -> Option<Address> {
        self.entries[0].iter().copied().filter(|addr| links.is_available(*addr)).nth(1)
    }

    pub fn way<T: Clone>(&self, now: Micros, plane: Plane, links: &Links<T>) -> Way {
        let rank = self.entries(plane);
        let failed = rank.iter().take_while(|addr| links.is_doubted(**addr)).count();
        match first_of(rank, links) {
            Some(entry) if failed >= SUSPICIOUS && links.proven(entry).is_none() => {
                Way::Unlikely(entry)
            }
            // An entry shares the distrust of those that it has replaced.
            Some(entry)
                if links.is_shaky(now, entry)
                    || failed > 0 && links.proven(entry).is_none()
                    || rank[..failed].iter().any(|it| links.is_shaky(now, *it)) =>
            {
                Way::Shaky(entry)
            }
            Some(entry) => Way::Open(entry),
            // This node may be the one that cannot hear.
            None => Way::Unlikely(rank[0]),
        }
    }

    /// An entry that was passed over and is due to be probed.
    pub fn retry<T: Clone>(
        &mut self,
        now: Micros,
        plane: Plane,
        links: &Links<T>,
    ) -> Option<Address> {
        self.retries[plane as usize].pick(now, passed_over(&self.entries[plane as usize], links))
    }

    /// A plane's entry and its round trip, if it is known to answer.
    pub fn proven<T: Clone>(&self, plane: Plane, links: &Links<T>) -> Option<(Address, Micros)> {
        let entry = self.entry(plane, links)?;
        Some((entry, links.proven(entry)?))
    }

    pub fn refused_by(&mut self, now: Micros, helper: Arc<str>) {
        self.refusals.insert(helper, now);
    }

    pub fn may_ask(&self, now: Micros, helper: &str) -> bool {
        self.refusals.get(helper).is_none_or(|refused| now >= refused + REFUSAL_LIFE)
    }
}
