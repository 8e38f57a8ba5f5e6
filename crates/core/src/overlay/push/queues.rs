//! Where fragments wait: to fill a batch, and to see whether a spare copy is needed.

use std::collections::VecDeque;

use foldhash::HashSet;

use super::abroad::UPLINK;
use super::message::{Batch, Beat, DATAGRAM_BATCH_BYTES, PLANES, Plane, size};
use super::timing::{LONGEST_PACING, SPARE_MARGIN, TICK};
use crate::ids::{Address, MILLI, Micros, SECOND};
use crate::overlay::directory::mix;
use crate::txn::{FRAGMENT_BYTES, Fragment};

/// A fragment, and the peer that brought it.
pub type Arrival = (Address, Fragment);

/// More than this at once is cheaper to send as a stream than in datagrams.
const STREAM_BYTES: usize = 24 << 10;

/// Gathers fragments into batches, one in each `gap` on average. After a lull they go at once.
#[derive(Default)]
pub struct Batcher {
    pub gap: Micros,
    /// How much of a lull may be made up for, by batches that follow each other sooner.
    credit: Micros,
    next: Micros,
    first_came: Micros,
    fragments: Vec<Fragment>,
}

impl Batcher {
    pub fn new(gap: Micros, credit: Micros) -> Self {
        Self { gap, credit, ..Self::default() }
    }

    pub fn push(&mut self, now: Micros, fragment: Fragment) {
        if self.fragments.is_empty() {
            self.first_came = now;
        }
        self.fragments.push(fragment);
    }

    pub fn deadline(&self) -> Option<Micros> {
        (!self.fragments.is_empty()).then(|| self.next.max(self.first_came))
    }

    pub fn retain(&mut self, keep: impl FnMut(&Fragment) -> bool) {
        self.fragments.retain(keep);
    }

    /// The earliest that another batch could go.
    pub fn next_chance(&self) -> Micros {
        self.next
    }

    /// What is due, cut to fit datagrams.
    pub fn take(&mut self, now: Micros) -> Vec<Batch> {
        if self.deadline().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.next = self.next.max(now.saturating_sub(self.credit)) + self.gap;
        let room = match size(&self.fragments) {
            ..STREAM_BYTES => DATAGRAM_BATCH_BYTES,
            _ => FRAGMENT_BYTES,
        };
        let (mut batches, mut open, mut bytes) = (Vec::new(), Vec::new(), 0);
        for fragment in self.fragments.drain(..) {
            let length = size(std::slice::from_ref(&fragment));
            if fragment.count() > 1 || length > room {
                batches.push([fragment].into());
                continue;
            }
            if bytes + length > room {
                batches.push(std::mem::take(&mut open).into());
                bytes = 0;
            }
            bytes += length;
            open.push(fragment);
        }
        batches.extend((!open.is_empty()).then(|| open.into()));
        batches
    }
}

/// Spaces an exit's fine fragments by the time that its uplink needs for their copies. Sent at
/// once, their datagrams would overflow the uplink's queue, and small batches would wait behind
/// them.
#[derive(Default)]
pub struct Pacer {
    /// Each with when it came.
    waiting: VecDeque<(Micros, Plane, Batch)>,
    next: Micros,
}

impl Pacer {
    pub fn push(&mut self, now: Micros, plane: Plane, batch: Batch) {
        self.waiting.push_back((now, plane, batch));
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.waiting.front().map(|(came, ..)| self.next.clamp(*came, came + LONGEST_PACING))
    }

    /// A batch that is due, of which this many copies will be sent.
    pub fn take(&mut self, now: Micros, copies: usize) -> Option<(Plane, Batch)> {
        self.deadline().filter(|due| *due <= now)?;
        let (_, plane, batch) = self.waiting.pop_front()?;
        self.next = now + (copies * size(&batch)) as Micros / UPLINK;
        Some((plane, batch))
    }
}

/// What is known to have been sent round this region lately.
#[derive(Default)]
pub struct Served {
    /// This generation and the last. Neither is iterated, so their order does not matter.
    keys: [HashSet<u64>; 2],
    turn_at: Micros,
}

/// As long as a batch may be sent again.
const GENERATION: Micros = 3 * SECOND;

pub fn key(fragment: &Fragment) -> u64 {
    mix(mix(fragment.id.origin.0 ^ mix(fragment.id.version)) ^ u64::from(fragment.index))
}

impl Served {
    /// Records a fragment, and returns whether it is the first time.
    pub fn insert(&mut self, now: Micros, fragment: &Fragment) -> bool {
        if now >= self.turn_at {
            self.turn_at = now + GENERATION;
            self.keys.swap(0, 1);
            self.keys[0].clear();
            let expected = self.keys[1].len();
            self.keys[0].shrink_to(expected);
        }
        let key = key(fragment);
        !self.keys[1].contains(&key) && self.keys[0].insert(key)
    }

    pub fn contains(&self, fragment: &Fragment) -> bool {
        self.keys.iter().any(|keys| keys.contains(&key(fragment)))
    }
}

/// The copies that came by one later plane, kept until an entry ahead of this one serves them.
pub struct Spares {
    plane: Plane,
    /// Each with when it came.
    kept: VecDeque<(Micros, Arrival)>,
    /// When an entry ahead last served the region, and its tick.
    ahead: (Micros, Micros),
    /// To the first entry. It matters where a region's nodes are far apart.
    pub round_trip: Micros,
    /// The entries ahead have fallen silent, so nothing is kept for them.
    leads: bool,
}

impl Spares {
    pub fn for_each_plane() -> [Self; 3] {
        PLANES.map(|plane| Self {
            plane,
            kept: VecDeque::new(),
            ahead: (0, *TICK.start()),
            round_trip: 0,
            leads: false,
        })
    }

    pub fn keep(&mut self, now: Micros, arrival: Arrival) {
        self.kept.push_back((now, arrival));
    }

    pub fn on_beat(&mut self, now: Micros, beat: Beat) {
        if beat.plane < self.plane {
            (self.ahead, self.leads) = ((now, Micros::from(beat.tick_millis) * MILLI), false);
        }
    }

    /// When the entry ahead should send its next batch, if this one is waiting for it.
    pub fn next_beat(&self) -> Option<Micros> {
        (!self.leads).then_some(self.ahead.0 + self.ahead.1)
    }

    pub fn deadline(&self) -> Option<Micros> {
        let step = self.ahead.1 * 3 / 2 + SPARE_MARGIN + 2 * self.round_trip;
        let hold = if self.leads { 0 } else { self.plane as Micros * step };
        self.kept.front().map(|(came, _)| came + hold)
    }

    /// Drops the copies that are not needed, and returns one that has waited long enough.
    pub fn next_overdue(&mut self, now: Micros, served: &Served) -> Option<Arrival> {
        while self.kept.pop_front_if(|(_, (_, fragment))| served.contains(fragment)).is_some() {}
        self.deadline().filter(|due| *due <= now)?;
        let (came, arrival) = self.kept.pop_front()?;
        self.leads |= self.ahead.0 < came;
        Some(arrival)
    }
}
