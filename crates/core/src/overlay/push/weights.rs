//! How much each origin has lately sent through this node. A heavy one yields to the others.

use foldhash::HashMap;

use super::message::{Batch, DATAGRAM_BATCH_BYTES, Plane, is_bulk, is_large, size};
use crate::ids::{Micros, OriginId, SECOND};
use crate::txn::Fragment;

/// A weight is about the bytes of this long.
const SPAN: Micros = SECOND;
/// An origin over this weight is heavy, if its writes also come too thickly for datagrams. So much
/// may reach a thin link before anything shows that it is thin.
const HEAVY: u64 = 192 << 10;
/// The same for spare copies.
const HEAVY_SPARE: u64 = 64 << 10;
/// The same for short transactions, which come no faster than clients can make them. A burst of those keeps
/// its spare copies, and does not wait for the bulk lane to be dialled.
const HEAVY_SHORT: u64 = 3 << 20;

#[derive(Default)]
pub struct Weights(HashMap<(OriginId, Plane), (Micros, u64)>);

fn decayed(now: Micros, (at, bytes): (Micros, u64)) -> u64 {
    bytes * (at + SPAN).saturating_sub(now) / SPAN
}

impl Weights {
    pub fn of(&self, now: Micros, plane: Plane, fragment: &Fragment) -> u64 {
        self.0.get(&(fragment.id.origin, plane)).map_or(0, |weight| decayed(now, *weight))
    }

    /// Counts a batch, and divides it into the fragments of light origins and those of heavy ones.
    pub fn weigh(&mut self, now: Micros, plane: Plane, batch: Batch) -> [Option<Batch>; 2] {
        for fragment in batch.iter() {
            let weight = self.0.entry((fragment.id.origin, plane)).or_default();
            *weight = (now, decayed(now, *weight) + fragment.data.len() as u64);
        }
        if size(&batch) <= DATAGRAM_BATCH_BYTES && !is_bulk(&batch) {
            return [Some(batch), None];
        }
        let limit = if plane == Plane::First || is_large(&batch) { HEAVY } else { HEAVY_SPARE };
        let limit_of = |it: &Fragment| {
            if it.total as usize > DATAGRAM_BATCH_BYTES { limit } else { HEAVY_SHORT }
        };
        divide(&batch, |it| is_bulk(&batch) || self.of(now, plane, it) > limit_of(it))
    }

    pub fn forget_idle(&mut self, now: Micros) {
        self.0.retain(|_, (at, _)| now < *at + SPAN);
    }
}

/// The fragments that `picks` leaves, and those that it picks.
pub fn divide(batch: &Batch, picks: impl Fn(&Fragment) -> bool) -> [Option<Batch>; 2] {
    [false, true].map(|side| {
        let part = || batch.iter().filter(|it| picks(it) == side);
        match part().count() {
            0 => None,
            count if count == batch.len() => Some(batch.clone()),
            _ => Some(part().cloned().collect()),
        }
    })
}
