//! Random fanout: a node passes what is new to it to about ln N + 2 peers.

mod gossip;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use self::gossip::{PACE, Seen, batches, key};
use super::members::Members;
use crate::ids::{MILLI, Micros};
use crate::txn::Piece;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(Vec<Piece>);

impl Message {
    pub fn pieces(&self) -> &[Piece] {
        &self.0
    }

    pub fn is_bulk(&self) -> bool {
        false
    }
}

pub struct Push {
    /// Targets are kept while they live, since a new connection costs two round trips.
    targets: Vec<SocketAddr>,
    /// Pieces to pass on, each with the peer that it came from.
    queue: Vec<(Option<SocketAddr>, Piece)>,
    arrivals: Vec<(SocketAddr, Piece)>,
    seen: Seen,
    next_push: Micros,
    next_choice: Micros,
    out: Vec<(SocketAddr, Message)>,
    rng: fastrand::Rng,
}

impl Push {
    pub fn new(members: &Members) -> Self {
        let rng = fastrand::Rng::with_seed(super::directory::scatter(members.directory.me(), 1));
        let (targets, queue, arrivals, seen, out) = Default::default();
        Self { targets, queue, arrivals, seen, next_push: 0, next_choice: 0, out, rng }
    }

    pub fn relay(&self, _: &Members) -> Option<super::Relay> {
        None
    }

    pub fn rests_until(&self, _: Micros) -> Option<Micros> {
        None
    }

    pub fn set_health(&mut self, _: Micros, _: super::Health, _: &Members) {}

    pub fn on_roster(&mut self, _: &Members) {}

    pub fn on_unreachable(&mut self, _: Micros, _: SocketAddr, _: &Members) {}

    pub fn broadcast(&mut self, now: Micros, piece: Piece) {
        self.seen.insert(now, key(&piece));
        self.queue.push((None, piece));
    }

    pub fn on_message(&mut self, now: Micros, from: SocketAddr, message: Message, _: &Members) {
        for piece in message.0.into_iter().filter(|piece| self.seen.insert(now, key(piece))) {
            self.queue.push((Some(from), piece.clone()));
            self.arrivals.push((from, piece));
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        (!self.queue.is_empty()).then_some(self.next_push)
    }

    pub fn tick(&mut self, now: Micros, members: &Members) {
        self.flush(now, members);
    }

    pub fn flush(&mut self, now: Micros, members: &Members) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.next_push = now + PACE;
        if now >= self.next_choice {
            self.next_choice = now + 100 * MILLI;
            self.choose(members);
        }
        for &target in &self.targets {
            let news = self.queue.iter().filter(|(from, _)| *from != Some(target));
            let batches = batches(news.map(|(_, piece)| piece));
            self.out.extend(batches.into_iter().map(|batch| (target, Message(batch))));
        }
        self.queue.clear();
    }

    pub fn take_arrivals(&mut self) -> impl Iterator<Item = (SocketAddr, Piece)> {
        self.arrivals.drain(..)
    }

    pub fn take_outgoing(&mut self) -> impl Iterator<Item = (SocketAddr, Message)> {
        self.out.drain(..)
    }

    /// Random targets, and the next peer of the ring so that no node is left out by chance.
    fn choose(&mut self, members: &Members) {
        let directory = &members.directory;
        let usable = |addr: &SocketAddr| directory.is_member(*addr) && members.is_alive(*addr);
        let fanout = ((directory.peer_count() + 1) as f64).ln().ceil() as usize + 2;
        let mut peers = directory.peers().map(|(addr, _)| addr).filter(usable);
        let next = peers.next();
        self.targets.retain(|addr| usable(addr) && Some(*addr) != next);
        self.targets.splice(..0, next);
        self.targets.truncate(fanout);
        if self.targets.len() < fanout {
            let unused: Vec<_> = peers.filter(|addr| !self.targets.contains(addr)).collect();
            let more = self.rng.choose_multiple(unused, fanout - self.targets.len());
            self.targets.extend(more);
        }
    }
}
