//! One node's connections and link, modelled on the real transport and on TCP.

use std::iter::successors;

use foldhash::HashMap;
use meshrow_core::engine::{Lane, MAX_DATAGRAM_FRAME};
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

/// What TCP may send in the first round trip of a connection.
const FIRST_WINDOW: usize = 10 * PACKET;
/// How long TCP waits before it repeats a packet that no other has followed.
pub const RETRANSMISSION: Micros = 200 * MILLI;
/// How long the transport tries to get a datagram across.
pub const DATAGRAM_LIFE: Micros = SECOND;
/// What it takes beyond a round trip to notice that one was lost.
pub const NOTICE: Micros = 20 * MILLI;
/// The most of a frame that one datagram holds.
const FRAGMENT: usize = 1200;
/// The envelope's fleet and member, which datagrams leave off.
const PREFIX: usize = 16;
/// A datagram's header and authentication tag.
const DATAGRAM_OVERHEAD: usize = 21;
/// On a path that loses this much, the transport copies a frame until it is no likelier than the second
/// to be lost. Over a shorter round trip than the third, it does not.
const COPIES: (f64, f64, Micros) = (0.025, 0.01, 20 * MILLI);
/// So many repeats take longer than a datagram lives, and than a stream may stall.
const TRIES: usize = 64;
const MOST_COPIES: usize = 5;
/// IPv4 and UDP.
const DATAGRAM_HEADERS: usize = 28;

/// How a frame crosses the wire.
#[derive(Clone, Copy)]
pub struct Wire {
    pub lane: Lane,
    /// What the transport counts.
    pub bytes: usize,
    datagrams: usize,
}

impl Wire {
    /// The bytes of IP's headers, and TCP's or UDP's.
    pub fn headers(self) -> usize {
        match self.lane {
            Lane::Datagram | Lane::Spare => self.datagrams * DATAGRAM_HEADERS,
            _ => self.bytes.div_ceil(PACKET) * PACKET_HEADERS,
        }
    }

    /// The CPU that it takes at either end.
    pub fn cost(self, script: &Script) -> Micros {
        let packets = if self.datagrams > 0 { self.datagrams as Micros } else { 3 };
        packets * script.setup.packet_micros + self.bytes as Micros / 1000
    }
}

pub enum Fate {
    Arrives(Micros, Wire),
    Lost(Wire),
    /// The sender hears of the failure at this time, unless it is about to already.
    Fails(Option<Micros>),
}

#[derive(Default)]
struct Connection {
    open_from: Option<Micros>,
    kept_open: bool,
    last_arrival: Micros,
    last_use: Micros,
    /// The most that it has carried in one round trip.
    window: usize,
    /// When the bytes of its latest round trip began to arrive, and how many they are.
    round: (Micros, usize),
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
    /// Nothing depends on its order, so that cannot leak into a run.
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

    /// Whether a frame in a lane other than bulk would now begin a connection.
    pub fn would_dial(&self, now: Micros, to: usize) -> bool {
        let connection = self.connections.get(&(to, Lane::Live));
        connection.is_none_or(|it| it.open_from.is_none() && now >= it.failing_until)
    }

    /// Dials the peers that have no connection, and lets the others' close when they fall idle.
    pub fn keep_open(&mut self, now: Micros, peers: impl Iterator<Item = usize>, script: &Script) {
        for connection in self.connections.values_mut().filter(|it| it.kept_open) {
            (connection.kept_open, connection.last_use) = (false, now);
        }
        for peer in peers {
            let connection = self.connections.entry((peer, Lane::Live)).or_default();
            connection.kept_open = true;
            connection.open_from.get_or_insert(now + 4 * script.delay(self.node, peer));
        }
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
        let stream = if lane == Lane::Bulk { lane } else { Lane::Live };
        let connection = self.connections.entry((to, stream)).or_default();
        // What a short outage swallows goes again once a later packet has shown its loss, and may
        // then meet the next one.
        let blink_ends = |at| script.blink_ends(self.node, to, at);
        let again = |at: &Micros| blink_ends(*at).map(|end| end + 2 * delay + NOTICE);
        let again_at = successors(again(&now), again).take(TRIES).last();
        let failure = match script.ails(to, now + delay) {
            _ if again_at.is_none() && script.is_cut(self.node, to, now) => Some(STALL),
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
        let is_idle = !connection.kept_open && now >= connection.last_use + IDLE;
        let open = connection.open_from.filter(|_| !is_idle);
        let open = *connection.open_from.insert(open.unwrap_or_else(|| {
            (bytes, connection.window) = (bytes + HANDSHAKE_BYTES, 0);
            now + 4 * delay
        }));
        connection.last_use = now;
        let abroad = script.place_of[self.node] != script.place_of[to];
        let loss = script.loss(self.node, to, now);
        let may_be_lost = matches!(lane, Lane::Datagram | Lane::Spare);
        if may_be_lost && len <= MAX_DATAGRAM_FRAME && open <= now && !script.setup.tcp {
            let rest = len - PREFIX;
            let parts = rest.div_ceil(FRAGMENT);
            let is_copied = lane == Lane::Datagram && loss >= COPIES.0 && 2 * delay >= COPIES.2;
            let is_enough = |copies: &usize| parts as f64 * loss.powi(*copies as i32) <= COPIES.1;
            let copies =
                (1..MOST_COPIES).find(|it| !is_copied || is_enough(it)).unwrap_or(MOST_COPIES);
            let wire = Wire {
                lane,
                bytes: copies * (rest + parts * DATAGRAM_OVERHEAD),
                datagrams: copies * parts,
            };
            let arrival = self.sending.book(now, lane, wire.bytes + wire.headers(), abroad) + delay;
            if let Some(at) = again_at {
                let is_kept = lane != Lane::Spare && at < now + DATAGRAM_LIFE;
                return if is_kept { Fate::Arrives(at + delay, wire) } else { Fate::Lost(wire) };
            }
            // What is lost goes again a round trip later.
            let (mut wait, mut lost) = (0, parts);
            while loss > 0.0 && {
                lost = (0..lost).filter(|_| self.rng.f64() < loss.powi(copies as i32)).count();
                lost > 0
            } {
                wait += 2 * delay + NOTICE;
                if lane == Lane::Spare || wait > DATAGRAM_LIFE {
                    return Fate::Lost(wire);
                }
            }
            return Fate::Arrives(arrival + wait, wire);
        }
        let wire = Wire { lane: stream, bytes, datagrams: 0 };
        let mut arrival =
            self.sending.book(now, stream, bytes + wire.headers(), abroad).max(open) + delay;
        // The window doubles in each round trip that fills it.
        connection.window = connection.window.max(FIRST_WINDOW);
        let (began, sent) = &mut connection.round;
        if arrival >= *began + 2 * delay {
            (*began, *sent) = (arrival, 0);
        }
        *sent += bytes;
        while *sent > connection.window {
            (*began, *sent) = (*began + 2 * delay, *sent - connection.window);
            connection.window *= 2;
        }
        arrival = arrival.max(*began);
        if let Some(at) = again_at {
            // A thin stream has only its timer, which doubles.
            let timed = (1..).map(|tries| now + ((1 << tries) - 1) * (2 * delay + RETRANSMISSION));
            let timed =
                timed.take_while(|at| *at < now + STALL).find(|at| blink_ends(*at).is_none());
            arrival = arrival.max(at.max(timed.unwrap_or(now + STALL)) + delay);
        }
        // A thin stream repeats a lost packet on a timer, and waits twice as long if it is lost again.
        let mut chance = 1.0 - (1.0 - loss).powi(bytes.div_ceil(PACKET) as i32);
        let is_thin = connection.last_arrival + 20 * MILLI < arrival;
        let mut stall = 2 * delay + if is_thin { RETRANSMISSION } else { 10 * MILLI };
        while chance > 0.0 && self.rng.f64() < chance {
            arrival += stall;
            (chance, stall) = (loss, 2 * stall);
        }
        connection.last_arrival = arrival.max(connection.last_arrival);
        Fate::Arrives(connection.last_arrival, wire)
    }
}
