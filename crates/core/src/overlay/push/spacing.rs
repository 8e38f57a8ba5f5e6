//! Spaces a busy relay's batches to each region by the time that the region has to spare.
//!
//! Every packet costs a relay CPU at both ends. The slowest writes are those that cross the world,
//! so a batch for a nearer region can wait for company and still arrive before them.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::message::Batch;
use super::timing::{LONG_WAY, SPACING, SPACING_GRID};
use crate::ids::{Micros, SECOND};
use crate::txn::Piece;

/// The time between batches to a region with this round trip.
pub fn gap(round_trip: Option<Micros>) -> Micros {
    let to_spare = round_trip.map_or(0, |round_trip| LONG_WAY.saturating_sub(round_trip / 2));
    to_spare.clamp(*SPACING.start(), *SPACING.end())
}

/// About how many frames a second a relay would send and get, with one for each piece.
#[derive(Default)]
pub struct Load {
    second: Micros,
    /// In this second and the last.
    frames: [usize; 2],
}

impl Load {
    pub fn add(&mut self, now: Micros, frames: usize) {
        if now / SECOND != self.second {
            let last = if now / SECOND == self.second + 1 { self.frames[0] } else { 0 };
            (self.second, self.frames) = (now / SECOND, [0, last]);
        }
        self.frames[0] += frames;
    }

    pub fn per_second(&self) -> usize {
        self.frames[0].max(self.frames[1])
    }
}

#[derive(Default)]
struct Queue {
    next: Micros,
    gap: Micros,
    pieces: Vec<Piece>,
}

/// What waits for each region. After a lull the first piece goes at once.
#[derive(Default)]
pub struct Spacing {
    queues: BTreeMap<Arc<str>, Queue>,
    deadline: Option<Micros>,
}

impl Spacing {
    pub fn push(&mut self, region: Arc<str>, gap: Micros, batch: &[Piece]) {
        let queue = self.queues.entry(region).or_default();
        queue.gap = gap;
        queue.pieces.extend_from_slice(batch);
        self.deadline = Some(self.deadline.map_or(queue.next, |due| due.min(queue.next)));
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.deadline
    }

    /// The batches that are due by `horizon`.
    pub fn take(&mut self, now: Micros, horizon: Micros) -> Vec<(Arc<str>, Batch)> {
        let mut batches = Vec::new();
        if self.deadline.is_some_and(|due| due <= horizon) {
            for (region, queue) in &mut self.queues {
                if !queue.pieces.is_empty() && queue.next <= horizon {
                    queue.next = (now + queue.gap) / SPACING_GRID * SPACING_GRID;
                    batches.push((region.clone(), queue.pieces.drain(..).collect()));
                }
            }
            let waiting = self.queues.values().filter(|queue| !queue.pieces.is_empty());
            self.deadline = waiting.map(|queue| queue.next).min();
        }
        batches
    }
}
