//! The round trip to each region, for `rtt_ms` in `meshrow_members`.
//!
//! In a large fleet the overlay pings only a few peers. So one member at a time is pinged for a whole
//! region: at once if its distance is unknown, and otherwise now and then.

use std::collections::{BTreeMap, VecDeque};

use meshrow_core::ids::{Address, MILLI, Micros};
use meshrow_core::overlay::Peer;

/// The first ping waits for a connection, so a member is pinged in this many rounds.
const PINGS: usize = 3;
/// The rounds from one measurement to the next, once every region has had one.
const GAP: u64 = 20;
/// With no more peers than this, the overlay pings them all by itself.
const SMALL_FLEET: usize = 12;

#[derive(Default)]
pub(super) struct Distances {
    regions: BTreeMap<String, Distance>,
    /// Who was chosen in each of the latest rounds, and for which region.
    pinged: VecDeque<Option<(Address, String)>>,
    round: u64,
}

struct Distance {
    millis: u32,
    round: u64,
}

impl Distances {
    pub fn millis(&self, region: &str) -> Option<u32> {
        self.regions.get(region).map(|it| it.millis)
    }

    /// Takes in what the overlay knows, about once a second, and gives the peers to ping.
    pub fn survey(&mut self, peers: &[Peer]) -> Vec<Address> {
        self.round += 1;
        let mut least = BTreeMap::<&str, Micros>::new();
        for peer in peers.iter().filter(|it| it.alive) {
            if let Some(time) = peer.round_trip {
                least.entry(&peer.region).and_modify(|it| *it = time.min(*it)).or_insert(time);
            }
        }
        let done = self.pinged.drain(..self.pinged.len().saturating_sub(PINGS - 1));
        let done: Vec<_> = done.flatten().map(|it| it.1).collect();
        for (region, time) in least {
            // One stray ping may have waited for its connection. That can only make it longer.
            let is_settled = peers.len() <= SMALL_FLEET || done.iter().any(|it| it == region);
            self.note(region, time, is_settled);
        }
        let next = self.choose(peers).map(|it| (it.addr, it.region.clone()));
        self.pinged.push_back(next);
        self.pinged.iter().flatten().map(|it| it.0).collect()
    }

    /// A figure stays until it is off by a fifth, or each subscriber would hear of every ping.
    fn note(&mut self, region: &str, time: Micros, is_settled: bool) {
        let millis = u32::try_from(time.div_ceil(MILLI).max(1)).unwrap_or(u32::MAX);
        let round = self.round;
        match self.regions.get_mut(region) {
            Some(known) if is_settled || millis < known.millis => {
                known.round = round;
                if millis.abs_diff(known.millis) > (known.millis / 5).max(1) {
                    known.millis = millis;
                }
            }
            None if is_settled => {
                _ = self.regions.insert(region.into(), Distance { millis, round })
            }
            _ => {}
        }
    }

    fn choose<'a>(&self, peers: &'a [Peer]) -> Option<&'a Peer> {
        let is_pinged = |region| self.pinged.iter().flatten().any(|it| it.1 == region);
        let mut others =
            Vec::from_iter(peers.iter().filter(|it| it.alive && !is_pinged(&*it.region)));
        fastrand::shuffle(&mut others);
        let measured = |peer: &&Peer| self.regions.get(&peer.region).map(|it| it.round);
        let oldest = others.into_iter().min_by_key(measured).filter(|_| peers.len() > SMALL_FLEET);
        oldest.filter(|it| measured(it).is_none() || self.round.is_multiple_of(GAP))
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// Runs some rounds on 60 regions of 15, and gives the number of pings.
    fn run(distances: &mut Distances, rounds: u64, delay: impl Fn(u16) -> Micros) -> usize {
        let (mut pings, mut count) = (BTreeMap::<Address, u64>::new(), 0);
        for _ in 0..rounds {
            let peer = |port: u16| {
                let addr = Address::from((Ipv4Addr::LOCALHOST, port));
                let dialling = |times: &u64| if *times == 1 { 3 } else { 1 };
                let round_trip = pings.get(&addr).map(|it| dialling(it) * delay(port / 15));
                Peer { addr, region: format!("r{}", port / 15), alive: true, round_trip }
            };
            let asked = distances.survey(&Vec::from_iter((0..900).map(peer)));
            count += asked.len();
            pings = asked.iter().map(|it| (*it, pings.get(it).unwrap_or(&0) + 1)).collect();
        }
        count
    }

    #[test]
    fn a_large_fleet_is_measured_in_a_minute_and_then_followed_cheaply() {
        let (mut distances, delay) = (Distances::default(), |it| 50_000 + u64::from(it) * 1000);
        let all = |it: &Distances| Vec::from_iter((0..60).map(|at| it.millis(&format!("r{at}"))));
        run(&mut distances, 64, delay);
        assert_eq!(all(&distances), Vec::from_iter((50..110).map(Some)));
        assert!(run(&mut distances, 1300, |it| delay(it) + 4000) <= 200);
        assert_eq!(all(&distances), Vec::from_iter((50..110).map(Some)), "jitter does not show");
        run(&mut distances, 1300, |it| 2 * delay(it));
        assert_eq!(all(&distances), Vec::from_iter((50..110).map(|it| Some(2 * it))));
    }
}
