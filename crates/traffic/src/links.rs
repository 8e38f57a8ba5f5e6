//! One node's connections and link, modelled as the stand-in fleet shapes real ones.

use std::collections::HashMap;

use meshrow_core::engine::Lane;
use meshrow_core::ids::{MILLI, Micros, SECOND};
use meshrow_geo::{LINK_MBIT, WAN_MBIT};

use super::scenario::{Ailment, Script};

/// A record's length and authentication tag, and a frame's length.
const RECORD_OVERHEAD: usize = 20;
/// Both ways together, each counted once.
const HANDSHAKE_BYTES: usize = 200;
const PACKET: usize = 1448;
/// IPv4 and TCP with timestamps.
const PACKET_HEADERS: usize = 52;
const IDLE: Micros = 120 * SECOND;
/// How long TCP tries before the transport gives up on a connection.
const STALL: Micros = 4 * SECOND;
const REDIAL: Micros = 250 * MILLI;

/// The bytes of TCP and IP headers that carry a record.
pub fn headers(bytes: usize) -> usize {
    bytes.div_ceil(PACKET) * PACKET_HEADERS
}

pub enum Fate {
    /// When, and with how many bytes on the wire.
    Arrives(Micros, usize),
    /// The sender hears of the failure at this time, unless it is about to already.
    Fails(Option<Micros>),
}

#[derive(Default)]
struct Connection {
    open_from: Option<Micros>,
    last_arrival: Micros,
    failing_until: Micros,
}

/// One direction of a link. Live bytes wait only for live bytes, bulk bytes for both.
#[derive(Default)]
pub struct Port {
    /// When the link, and the share of it that may go abroad, are free of live and of all bytes.
    caps: [[Micros; 2]; 2],
}

impl Port {
    /// Returns when the last byte has passed.
    pub fn book(&mut self, now: Micros, lane: Lane, bytes: usize, abroad: bool) -> Micros {
        let caps = self.caps.iter_mut().zip([LINK_MBIT, WAN_MBIT]).take(1 + usize::from(abroad));
        let book = |([live, all], mbit): (&mut [Micros; 2], f64)| {
            let time = (bytes as f64 * 8.0 / mbit).round() as Micros;
            *all = now.max(*all) + time;
            if lane == Lane::Bulk {
                return *all;
            }
            *live = now.max(*live) + time;
            *live
        };
        caps.map(book).fold(now, Micros::max)
    }
}

pub struct Links {
    node: usize,
    /// Never iterated, so its order cannot leak into a run.
    connections: HashMap<(usize, Lane), Connection>,
    sending: Port,
    pub receiving: Port,
    rng: fastrand::Rng,
}

impl Links {
    pub fn new(node: usize, rng: fastrand::Rng) -> Self {
        let (sending, receiving, connections) = Default::default();
        Self { node, connections, sending, receiving, rng }
    }

    pub fn send(
        &mut self,
        now: Micros,
        to: usize,
        lane: Lane,
        len: usize,
        script: &Script,
    ) -> Fate {
        let delay = script.delay(self.node, to);
        let connection = self.connections.entry((to, lane)).or_default();
        let failure = match script.ails(to, now + delay) {
            _ if script.is_cut(self.node, to, now) => Some(STALL),
            Some(Ailment::Killed) if connection.open_from.is_some() => Some(2 * delay),
            Some(Ailment::Killed) => Some(2 * delay + REDIAL),
            _ => None,
        };
        if let Some(after) = failure {
            connection.open_from = None;
            let news = (now >= connection.failing_until).then_some(now + after);
            connection.failing_until = news.unwrap_or(connection.failing_until);
            return Fate::Fails(news);
        }
        let mut bytes = len + RECORD_OVERHEAD;
        let open = connection.open_from.filter(|_| now < connection.last_arrival + IDLE);
        let open = *connection.open_from.insert(open.unwrap_or_else(|| {
            bytes += HANDSHAKE_BYTES;
            now + 4 * delay
        }));
        let abroad = script.place_of[self.node] != script.place_of[to];
        let mut arrival = self.sending.book(now, lane, bytes, abroad).max(open) + delay;
        // TCP sends a lost packet again after two round trips, and twice that if it is lost again.
        let loss = if abroad { script.loss() } else { 0.0 };
        let (mut chance, mut stall) = (1.0 - (1.0 - loss).powi(bytes.div_ceil(PACKET) as i32), 4);
        while chance > 0.0 && self.rng.f64() < chance {
            arrival += (stall * delay).max(10 * MILLI);
            (chance, stall) = (loss, 2 * stall);
        }
        connection.last_arrival = arrival.max(connection.last_arrival);
        Fate::Arrives(connection.last_arrival, bytes)
    }
}
