//! Limits how many peers may pull a long backlog from this node at once.
//!
//! If all peers pulled from the only holder, they would advance in step, and none could help
//! another. So the extra ones are turned away, and pull from the peers that are being served.

use std::collections::BTreeMap;

use crate::ids::{Address, MILLI, Micros, SECOND};

/// With one, the fleet would form a chain. With more, each would get too little of the uplink.
const PLACES: usize = 2;
/// After this long, one that has taken under a third of what another has gives its place to one that
/// asks. So a peer that has a thin link, or has died, holds up nobody.
const TRIAL: Micros = 2 * SECOND;
/// After this long the slowest does so anyway, since all of them may have thin links.
const TURN: Micros = 8 * SECOND;
/// One that has had all there is keeps its place for this long, since more may be on its way here.
const LINGER: Micros = 500 * MILLI;
/// Any other is gone if it has not asked for this long.
const SILENCE: Micros = 5 * SECOND;

#[derive(Debug, Default)]
pub struct Feeds {
    places: BTreeMap<Address, Feed>,
    /// When a place was last taken.
    changed_at: Micros,
}

#[derive(Debug)]
struct Feed {
    until: Micros,
    /// Sent since a place was last taken.
    bytes: usize,
}

impl Feeds {
    /// Whether the peer has a place, or could have one.
    pub fn has_place(&mut self, now: Micros, peer: Address) -> bool {
        self.places.retain(|_, feed| now < feed.until);
        self.places.contains_key(&peer)
            || self.places.len() < PLACES
            || self.outstayed(now).is_some()
    }

    fn outstayed(&self, now: Micros) -> Option<Address> {
        let (peer, slowest) = self.places.iter().min_by_key(|(_, feed)| feed.bytes)?;
        let is_slow = self.places.values().any(|feed| feed.bytes > 3 * slowest.bytes);
        let has_had_turn = now >= self.changed_at + if is_slow { TRIAL } else { TURN };
        has_had_turn.then_some(*peer)
    }

    /// Notes an answer. If it `leaves_more`, the peer must have had a place, and now takes it.
    pub fn on_answer(&mut self, now: Micros, peer: Address, bytes: usize, leaves_more: bool) {
        if leaves_more && !self.places.contains_key(&peer) {
            if let Some(slowest) = self.outstayed(now).filter(|_| self.places.len() >= PLACES) {
                self.places.remove(&slowest);
            }
            self.places.values_mut().for_each(|feed| feed.bytes = 0);
            self.places.insert(peer, Feed { until: now, bytes: 0 });
            self.changed_at = now;
        }
        if let Some(feed) = self.places.get_mut(&peer) {
            feed.bytes += bytes;
            feed.until = now + if leaves_more { SILENCE } else { LINGER };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds two peers at these rates. Gives when a third gets a place, and who keeps one.
    fn displaced(rates: [usize; 2]) -> (Micros, [bool; 2]) {
        let peers = [1, 2, 3].map(|port| Address::from(([127, 0, 0, 1], port)));
        let (mut feeds, mut now) = (Feeds::default(), 0);
        while now == 0 || !feeds.has_place(now, peers[2]) {
            (0..2).for_each(|at| feeds.on_answer(now, peers[at], rates[at], true));
            now += SECOND;
        }
        feeds.on_answer(now, peers[2], 1, true);
        (now, [0, 1].map(|at| feeds.places.contains_key(&peers[at])))
    }

    #[test]
    fn a_slow_peer_soon_gives_way_and_the_quickest_never_does() {
        assert_eq!(displaced([10, 100]), (TRIAL, [false, true]));
        assert_eq!(displaced([15, 10]), (TURN, [true, false]));
    }
}
