//! Epidemic push by random fanout: a node passes what is new to it to about ln N + 2 peers.

use std::net::SocketAddr;

use super::members::Members;
use super::{Message, Outbox};
use crate::ids::{MILLI, Micros};
use crate::txn::Piece;

/// The least time between two pushes, so that a busy node sends batches.
const PACE: Micros = 5 * MILLI;
const BATCH_BYTES: usize = 256 << 10;

pub struct Fanout {
    /// Targets are kept while they live, since a new connection costs two round trips.
    targets: Vec<SocketAddr>,
    /// Pieces to pass on, each with the peer that it came from.
    queue: Vec<(Option<SocketAddr>, Piece)>,
    next_push: Micros,
    next_choice: Micros,
    rng: fastrand::Rng,
}

impl Fanout {
    pub fn new(rng: fastrand::Rng) -> Self {
        Self { targets: Vec::new(), queue: Vec::new(), next_push: 0, next_choice: 0, rng }
    }

    pub fn push(&mut self, from: Option<SocketAddr>, piece: Piece) {
        self.queue.push((from, piece));
    }

    pub fn deadline(&self) -> Option<Micros> {
        (!self.queue.is_empty()).then_some(self.next_push)
    }

    pub fn tick(&mut self, now: Micros, members: &Members, out: &mut Outbox) {
        if self.deadline().is_none_or(|due| now < due) {
            return;
        }
        self.next_push = now + PACE;
        if now >= self.next_choice {
            self.next_choice = now + 100 * MILLI;
            self.choose(members);
        }
        for &target in &self.targets {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            for (_, piece) in self.queue.iter().filter(|(from, _)| *from != Some(target)) {
                bytes += piece.data.len();
                batch.push(piece.clone());
                if bytes >= BATCH_BYTES {
                    out.push((target, Message::Push(std::mem::take(&mut batch))));
                    bytes = 0;
                }
            }
            if !batch.is_empty() {
                out.push((target, Message::Push(batch)));
            }
        }
        self.queue.clear();
    }

    /// Random targets, and the next peer of the ring so that no node is left out by chance.
    fn choose(&mut self, members: &Members) {
        let directory = &members.directory;
        let usable = |addr: &SocketAddr| directory.is_member(*addr) && !members.has_failed(*addr);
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
