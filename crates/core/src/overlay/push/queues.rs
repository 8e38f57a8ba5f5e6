//! Where pieces wait: to fill a batch, and to see whether a spare copy is needed.

use std::collections::{BTreeMap, HashSet};

use std::net::SocketAddr;

use super::message::Batch;
use crate::ids::{Micros, SECOND};
use crate::overlay::directory::mix;
use crate::txn::{PIECE_BYTES, Piece};

/// A piece, and the peer that brought it.
pub type Arrival = (SocketAddr, Piece);

/// How often batches go.
#[derive(Clone, Copy)]
pub struct Pace {
    /// The usual time between two.
    pub gap: Micros,
    /// The time between two when a piece cannot wait for that.
    pub hurried_gap: Micros,
    /// How much of a lull may be made up for, by batches that follow each other sooner.
    pub credit: Micros,
}

impl Pace {
    pub const fn even(gap: Micros) -> Self {
        Self { gap, hurried_gap: gap, credit: 0 }
    }
}

/// Gathers pieces into batches. After a lull the first goes at once.
pub struct Batcher {
    pub pace: Pace,
    next: Micros,
    /// When the most pressing piece should go.
    wanted: Micros,
    pieces: Vec<Piece>,
}

impl Batcher {
    pub fn new(pace: Pace) -> Self {
        Self { pace, next: 0, wanted: Micros::MAX, pieces: Vec::new() }
    }

    pub fn push(&mut self, piece: Piece) {
        self.pieces.push(piece);
    }

    /// Brings the next batch forward to `wanted`, as far as the pace allows.
    pub fn hurry(&mut self, wanted: Micros) {
        self.wanted = self.wanted.min(wanted);
    }

    pub fn deadline(&self) -> Option<Micros> {
        (!self.pieces.is_empty()).then(|| self.wanted.clamp(self.earliest(), self.next))
    }

    /// When to look for pieces next, so that one that cannot wait still goes at the hurried pace.
    pub fn next_chance(&self, now: Micros) -> Micros {
        let Some(past) = now.checked_sub(self.earliest()) else { return self.earliest() };
        let beat = self.earliest() + (past + 1).next_multiple_of(self.pace.hurried_gap);
        self.deadline().map_or(now, |deadline| deadline.min(beat))
    }

    fn earliest(&self) -> Micros {
        self.next.saturating_sub(self.pace.gap - self.pace.hurried_gap)
    }

    /// What is due, cut so that no batch is much longer than a piece of a large transaction.
    pub fn take(&mut self, now: Micros) -> Vec<Batch> {
        if self.deadline().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.next = self.next.clamp(now.saturating_sub(self.pace.credit), now) + self.pace.gap;
        self.wanted = Micros::MAX;
        let (mut batches, mut open, mut bytes) = (Vec::new(), Vec::new(), 0);
        for piece in self.pieces.drain(..) {
            if piece.count() > 1 {
                batches.push([piece].into());
                continue;
            }
            bytes += piece.data.len();
            open.push(piece);
            if bytes >= PIECE_BYTES {
                batches.push(std::mem::take(&mut open).into());
                bytes = 0;
            }
        }
        batches.extend((!open.is_empty()).then(|| open.into()));
        batches
    }
}

/// What is known to have been sent round this region lately, and spare copies of what is not.
#[derive(Default)]
pub struct Served {
    /// This generation and the last. Neither is iterated, so their order does not matter.
    keys: [HashSet<u64>; 2],
    turn_at: Micros,
    /// Only relays need to know, so other nodes skip the work.
    relay_until: Micros,
    /// By when they are overdue, and then in the order that they came.
    spares: BTreeMap<(Micros, u64), Arrival>,
    kept: u64,
}

const GENERATION: Micros = 3 * SECOND;

fn key(piece: &Piece) -> u64 {
    mix(mix(piece.id.origin.0 ^ mix(piece.id.version)) ^ u64::from(piece.index))
}

impl Served {
    /// Notes that a piece is entering the region through this node.
    pub fn enter(&mut self, now: Micros) {
        self.relay_until = now + 60 * SECOND;
    }

    /// Records a piece, and returns whether it is the first time.
    pub fn insert(&mut self, now: Micros, piece: &Piece) -> bool {
        if now >= self.turn_at {
            self.turn_at = now + GENERATION;
            self.keys = [HashSet::new(), std::mem::take(&mut self.keys[0])];
        }
        now >= self.relay_until || {
            let key = key(piece);
            !self.keys[1].contains(&key) && self.keys[0].insert(key)
        }
    }

    pub fn keep_spare(&mut self, until: Micros, from: SocketAddr, piece: &Piece) {
        if !self.contains(piece) {
            self.kept += 1;
            self.spares.insert((until, self.kept), (from, piece.clone()));
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.spares.first_key_value().map(|((until, _), _)| *until)
    }

    /// Drops the spares that are not needed, and returns one whose main copy is overdue.
    pub fn next_overdue(&mut self, now: Micros) -> Option<Arrival> {
        while self.spares.first_key_value().is_some_and(|(_, (_, piece))| self.contains(piece)) {
            self.spares.pop_first();
        }
        self.spares.first_entry().filter(|spare| spare.key().0 <= now).map(|spare| spare.remove())
    }

    fn contains(&self, piece: &Piece) -> bool {
        self.keys.iter().any(|keys| keys.contains(&key(piece)))
    }
}
