//! Which node of each region is its relay, and the way into a region.
//!
//! Every node ranks a region's members by the same hash, and uses the first that it does not
//! doubt. So there is no election. The hash changes with time, which moves the work around.
//!
//! Main copies from everywhere enter a region through one node, which can then batch them. Spare
//! copies need no batching, so each region of origin picks its own entry and no node gets many.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use super::links::Links;
use super::message::{Offer, Plane};
use crate::ids::{MILLI, Micros, SECOND};
use crate::overlay::directory::{mix, scatter};

/// How long a relay serves. Terms end at different times in each region and on each plane.
const TERM: Micros = 900 * SECOND;
/// Connections for the next term are dialled this long before it.
const HANDOVER: Micros = 3 * SECOND;
const RETRY_GAP: Micros = 500 * MILLI;
/// With this many relays failed, the fault is more likely in the path than in the nodes.
const SUSPICIOUS: usize = 2;
/// How many of the candidates that were passed over are watched for their return.
const WATCHED: usize = 3;
/// How long a region that had no way into another is not asked again.
const REFUSAL_LIFE: Micros = 20 * SECOND;

/// How to reach a region at the moment.
#[derive(Clone, Copy)]
pub enum Way {
    /// Through a relay that there is no reason to doubt.
    Open(SocketAddr),
    /// Worth a try, but the batch should go another way too.
    Unlikely(SocketAddr),
}

/// Picks doubted peers to probe in turn, at a bounded rate however many they are.
#[derive(Default)]
pub struct Retries {
    next: Micros,
    turn: usize,
}

impl Retries {
    pub fn pick(&mut self, now: Micros, doubted: &[SocketAddr]) -> Option<SocketAddr> {
        (!doubted.is_empty() && now >= self.next).then(|| {
            (self.next, self.turn) = (now + RETRY_GAP, self.turn + 1);
            doubted[self.turn % doubted.len()]
        })
    }
}

fn hash(region: &str) -> u64 {
    region.bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte)))
}

pub struct Route {
    pub region: Arc<str>,
    /// A hash of the region that the route starts in.
    source: u64,
    /// Each plane's candidates, best first.
    ranks: [Vec<SocketAddr>; 2],
    retries: [Retries; 2],
    /// The span of wall time for which `ranks` and `successors` hold.
    valid: std::ops::Range<Micros>,
    /// The next term's relays, from shortly before it until somebody asks for them.
    successors: [Option<SocketAddr>; 2],
    /// The regions that had no way here either, and when they said so.
    refusals: BTreeMap<Arc<str>, Micros>,
    /// When this region's uplink should be done with the work that this node has given it.
    pub busy_until: Micros,
}

impl Route {
    /// `members` must not be empty.
    pub fn new(source: &str, region: Arc<str>, members: &[SocketAddr]) -> Self {
        Self {
            region,
            source: hash(source),
            ranks: [members.to_vec(), members.to_vec()],
            retries: Default::default(),
            valid: 0..0,
            successors: [None; 2],
            refusals: BTreeMap::new(),
            busy_until: 0,
        }
    }

    pub fn size(&self) -> usize {
        self.ranks[0].len()
    }

    /// Brings the ranking up to date.
    pub fn rank(&mut self, wall: Micros) {
        if self.valid.contains(&wall) {
            return;
        }
        let left = TERM / 2 - self.local_time(wall) % (TERM / 2);
        self.successors = [None; 2];
        if left <= HANDOVER {
            self.sort(wall.saturating_add(left));
            self.successors = [self.ranks[0][0], self.ranks[1][0]].map(Some);
        }
        self.sort(wall);
        self.valid =
            wall..wall.saturating_add(if left <= HANDOVER { left } else { left - HANDOVER });
    }

    /// Who will be a plane's relay in a moment, once for each term.
    pub fn take_successor(&mut self, plane: Plane) -> Option<SocketAddr> {
        self.successors[plane as usize].take()
    }

    fn local_time(&self, wall: Micros) -> Micros {
        wall.saturating_add(hash(&self.region) % TERM)
    }

    fn sort(&mut self, wall: Micros) {
        let (name, time) = (hash(&self.region), self.local_time(wall));
        let [main, spare] = &mut self.ranks;
        main.sort_by_cached_key(|addr| scatter(*addr, name ^ (time / TERM)));
        let salt = mix(name) ^ self.source ^ (time.saturating_add(TERM / 2) / TERM);
        spare.sort_by_cached_key(|addr| scatter(*addr, salt));
        // The spare plane turns to the main relay last. At home, where one node takes all of a
        // plane, it also keeps clear of the one that would replace it.
        let second = main.get(1).filter(|_| self.source == name);
        spare.sort_by_key(|addr| (*addr == main[0], Some(addr) == second));
    }

    /// The first candidate that is not doubted and, if possible, does not decline. With it, the
    /// doubted ones at the head of the ranking.
    pub fn relay<T>(&self, plane: Plane, links: &Links<T>) -> (Option<SocketAddr>, &[SocketAddr]) {
        let rank = &self.ranks[plane as usize];
        let passed = rank.iter().take_while(|addr| links.is_doubted(**addr)).count();
        (self.available(plane, links).next().or(rank.get(passed).copied()), &rank[..passed])
    }

    /// Who would take over from the main relay.
    pub fn understudy<T>(&self, links: &Links<T>) -> Option<SocketAddr> {
        self.available(Plane::Main, links).nth(1)
    }

    fn available<T>(&self, plane: Plane, links: &Links<T>) -> impl Iterator<Item = SocketAddr> {
        let rank = self.ranks[plane as usize].iter().copied();
        rank.filter(|addr| !links.is_doubted(*addr) && links.offer_of(*addr) != Offer::Declining)
    }

    /// The relay, the first few that were passed over for it and, on the main plane, the understudy.
    pub fn front<T>(&self, plane: Plane, links: &Links<T>) -> Vec<SocketAddr> {
        let relay = self.relay(plane, links).0;
        let passed = self.ranks[plane as usize].iter().take_while(|addr| Some(**addr) != relay);
        let understudy = self.understudy(links).filter(|_| plane == Plane::Main);
        passed.take(WATCHED).copied().chain(relay).chain(understudy).collect()
    }

    pub fn way<T>(&self, plane: Plane, links: &Links<T>) -> Way {
        match self.relay(plane, links) {
            (Some(relay), passed) if passed.len() < SUSPICIOUS => Way::Open(relay),
            (Some(relay), _) if links.proven(relay).is_some() => Way::Open(relay),
            (Some(relay), _) => Way::Unlikely(relay),
            // This node may be the one that cannot hear.
            (None, passed) => Way::Unlikely(passed[0]),
        }
    }

    /// A doubted candidate that is due to be probed.
    pub fn retry<T>(&mut self, now: Micros, plane: Plane, links: &Links<T>) -> Option<SocketAddr> {
        let passed = self.relay(plane, links).1.len();
        self.retries[plane as usize].pick(now, &self.ranks[plane as usize][..passed])
    }

    /// The main relay and its round trip, if it is known to answer.
    pub fn proven<T>(&self, links: &Links<T>) -> Option<(SocketAddr, Micros)> {
        let relay = self.relay(Plane::Main, links).0?;
        Some((relay, links.proven(relay)?))
    }

    pub fn refused_by(&mut self, now: Micros, helper: Arc<str>) {
        self.refusals.insert(helper, now);
    }

    pub fn may_ask(&self, now: Micros, helper: &str) -> bool {
        self.refusals.get(helper).is_none_or(|refused| now >= refused + REFUSAL_LIFE)
    }
}
