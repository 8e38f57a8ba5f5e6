//! How far this node's wall clock is from its peers'.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use crate::ids::{Micros, SECOND};

const SAMPLE_LIFE: Micros = 120 * SECOND;
/// A reading is uncertain by half its round trip, so slower ones are ignored.
const MAX_ROUND_TRIP: Micros = 2 * SECOND;

/// Wall clocks, each kept as its lead over this node's timer, so that a jump of the local wall
/// clock shows at once.
#[derive(Default)]
pub struct Clocks {
    own: i64,
    peers: BTreeMap<SocketAddr, (i64, Micros)>,
    sorted: Vec<i64>,
}

impl Clocks {
    pub fn read_own(&mut self, now: Micros, wall: Micros) {
        self.own = wall.wrapping_sub(now) as i64;
    }

    /// The wall clock, corrected by the peers'.
    pub fn wall(&self, now: Micros) -> Micros {
        now.wrapping_add_signed(self.own.saturating_sub(self.offset().unwrap_or(0)))
    }

    pub fn read_peer(&mut self, now: Micros, peer: SocketAddr, wall: Micros, round_trip: Micros) {
        if round_trip <= MAX_ROUND_TRIP {
            self.peers.insert(peer, (wall.wrapping_sub(now - round_trip / 2) as i64, now));
            self.peers.retain(|_, (_, read)| *read + SAMPLE_LIFE > now);
            self.sorted = self.peers.values().map(|(lead, _)| *lead).collect();
            self.sorted.sort_unstable();
        }
    }

    /// This clock minus the median of all, its own included. Of two middle clocks the nearer
    /// counts, so it takes a majority to overrule this one.
    pub fn offset(&self) -> Option<i64> {
        let peers = self.sorted.len();
        (peers >= 2).then(|| {
            let (low, high) = (self.sorted[peers / 2 - 1], self.sorted[peers.div_ceil(2)]);
            self.own.saturating_sub(self.own.clamp(low, high))
        })
    }
}
