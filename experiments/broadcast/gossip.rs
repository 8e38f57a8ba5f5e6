//! What random fanout and Plumtree share.

use std::collections::HashSet;

use crate::ids::{MILLI, Micros, SECOND, TxnId};
use crate::txn::Piece;

/// The least time between two pushes, so that a busy node sends batches.
pub const PACE: Micros = 5 * MILLI;

pub type Key = (TxnId, u32);

pub fn key(piece: &Piece) -> Key {
    (piece.id, piece.index)
}

/// The pieces of the last four to eight seconds.
#[derive(Default)]
pub struct Seen {
    keys: [HashSet<Key>; 2],
    turn_at: Micros,
}

impl Seen {
    pub fn contains(&self, key: &Key) -> bool {
        self.keys.iter().any(|keys| keys.contains(key))
    }

    /// Returns whether the piece is new.
    pub fn insert(&mut self, now: Micros, key: Key) -> bool {
        if now >= self.turn_at {
            self.turn_at = now + 4 * SECOND;
            self.keys = [HashSet::new(), std::mem::take(&mut self.keys[0])];
        }
        !self.keys[1].contains(&key) && self.keys[0].insert(key)
    }
}

/// Cuts pieces into batches that fit a frame.
pub fn batches<'a>(pieces: impl Iterator<Item = &'a Piece>) -> Vec<Vec<Piece>> {
    let (mut batches, mut bytes) = (Vec::<Vec<Piece>>::new(), usize::MAX);
    for piece in pieces {
        if bytes >= 256 << 10 {
            batches.push(Vec::new());
            bytes = 0;
        }
        bytes += piece.data.len();
        batches.last_mut().into_iter().for_each(|batch| batch.push(piece.clone()));
    }
    batches
}
