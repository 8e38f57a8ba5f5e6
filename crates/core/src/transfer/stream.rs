//! Sends a snapshot's chunks to one node: which chunk goes next, by which path, and what to resend.
//!
//! Each path delivers in order. So once a chunk is acknowledged, any earlier chunk on that path has
//! either arrived or been lost. There is no retransmission timer, so a slow link carries each chunk
//! only once.
//!
//! One node's link to other regions is narrow. So a far node also gets chunks by *detours*, each
//! through one neighbour of the sender and one of the receiver.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use super::Route;
use super::pacer::Pacer;
use crate::ids::{Address, MILLI, Micros, SECOND};

/// A path may carry this much, plus what it delivered in about the last few round trips. So a long
/// link is filled, and on one that is slower than the budget, live changes find only a short queue.
const FIRST_WINDOW: u64 = 512 << 10;
pub const MAX_WINDOW: u64 = 12 << 20;
const WINDOW_TRIPS: u64 = 3;
const WINDOW_SPAN: RangeInclusive<Micros> = 5 * MILLI..=800 * MILLI;
/// The most that is sent beyond the first chunk that the client lacks. It may have to hold all of it.
pub const MAX_AHEAD: u64 = 24 << 20;
/// An image of fewer chunks is not worth new connections.
const DETOURS_FROM: usize = 16;
/// A path that has been given nothing for this long is given a probe.
const PROBE_EVERY: Micros = 500 * MILLI;
/// A path is closed once another overtakes it by this much, and by twice the time that a chunk takes.
const LATE: Micros = 400 * MILLI;
/// It is tried again after this long, doubled each time, or once no path has delivered for `STALLED`.
const FIRST_REST: Micros = 10 * SECOND;
const STALLED: Micros = 2 * SECOND;

/// The source's neighbour and the client's.
pub type Detour = [Address; 2];

/// A chunk, or a probe, for which no receipt has come.
struct Flight {
    serial: u64,
    index: Option<usize>,
    sent_at: Micros,
}

#[derive(Default)]
struct Path {
    detour: Option<Detour>,
    /// A closed path gets only probes, and the receipt for one opens it.
    is_open: bool,
    flights: VecDeque<Flight>,
    flying_bytes: u64,
    /// A fading sum of the bytes that it delivered, as of `delivered_at`.
    lately: u64,
    delivered_at: Micros,
    /// The least time that a chunk has taken, and the latest.
    round_trip: Option<Micros>,
    last_trip: Micros,
    /// When a detour's share of the budget allows its next chunk.
    free_at: Micros,
    probe_at: Micros,
    closings: u32,
    rests_until: Micros,
}

impl Path {
    fn on_delivered(&mut self, now: Micros, sent_at: Micros, bytes: u64) {
        self.last_trip = now - sent_at;
        let trip = *self.round_trip.insert(self.last_trip.min(self.round_trip.unwrap_or(SECOND)));
        let span = (trip * WINDOW_TRIPS).clamp(*WINDOW_SPAN.start(), *WINDOW_SPAN.end());
        self.lately = self.lately * span.saturating_sub(now - self.delivered_at) / span + bytes;
        self.delivered_at = now;
    }

    fn has_room(&self, bytes: u64) -> bool {
        self.is_open && self.flying_bytes + bytes <= MAX_WINDOW.min(FIRST_WINDOW + self.lately)
    }

    /// Gives the chunks that were on their way.
    fn close(&mut self, now: Micros) -> impl Iterator<Item = usize> {
        self.rests_until = now + (FIRST_REST << self.closings.min(8));
        (self.is_open, self.flying_bytes, self.lately) = (false, 0, 0);
        self.closings += 1;
        self.flights.drain(..).filter_map(|flight| flight.index)
    }
}

/// `offsets` are the compressed bytes before each stored chunk, and after the last.
pub struct Stream {
    client: Address,
    far: bool,
    /// The first chunk that the client lacks, and the first that has not been sent.
    have: usize,
    next: usize,
    lost: BTreeSet<usize>,
    paths: Vec<Path>,
    serial: u64,
    gained_at: Micros,
}

fn size(offsets: &[u64], index: usize) -> u64 {
    offsets[index + 1] - offsets[index]
}

impl Stream {
    pub fn new(now: Micros, client: Address, far: bool, detours: &[Detour], have: usize) -> Self {
        let direct = Path { is_open: true, probe_at: now + PROBE_EVERY, ..Path::default() };
        let detours = detours.iter().map(|it| Path { detour: Some(*it), ..Path::default() });
        Self {
            client,
            far,
            have,
            next: have,
            lost: BTreeSet::new(),
            paths: [direct].into_iter().chain(detours).collect(),
            // Later than any of an earlier stream's, whose receipts may still come.
            serial: now << 8,
            gained_at: now,
        }
    }

    pub fn add_detour(&mut self, detour: Detour) {
        self.paths.push(Path { detour: Some(detour), ..Path::default() });
    }

    /// The first chunk that the client lacks.
    pub fn have(&self) -> usize {
        self.have
    }

    pub fn is_sending(&self) -> bool {
        self.paths.iter().any(|path| path.flying_bytes > 0)
    }

    /// Whether it has sent every chunk that is stored.
    pub fn is_starved(&self, offsets: &[u64]) -> bool {
        self.lost.is_empty() && self.next + 1 >= offsets.len()
    }

    /// The client lacks chunk `have`, though these have arrived. Says whether it is any further.
    pub fn on_fetch(&mut self, now: Micros, have: usize, got: &[u64], offsets: &[u64]) -> bool {
        got.iter().for_each(|serial| self.on_receipt(now, *serial, offsets));
        let gained = have > self.have;
        self.next = if have < self.have { have } else { self.next.max(have) };
        self.have = have;
        self.lost.retain(|index| (have..self.next).contains(index));
        // It failed its check, or the client had no room for it.
        let mut flights = self.paths.iter().flat_map(|path| &path.flights);
        if have < self.next && !flights.any(|flight| flight.index == Some(have)) {
            self.lost.insert(have);
        }
        gained
    }

    fn on_receipt(&mut self, now: Micros, serial: u64, offsets: &[u64]) {
        let Some((path, at)) = self.paths.iter_mut().find_map(|path| {
            let at = path.flights.binary_search_by_key(&serial, |flight| flight.serial).ok()?;
            Some((path, at))
        }) else {
            return;
        };
        let Flight { index, sent_at, .. } = path.flights[at];
        for earlier in path.flights.drain(..=at).filter_map(|flight| flight.index) {
            path.flying_bytes -= size(offsets, earlier);
            self.lost.extend(Some(earlier).filter(|_| Some(earlier) != index));
        }
        path.is_open = true;
        if let Some(index) = index {
            path.on_delivered(now, sent_at, size(offsets, index));
            self.gained_at = now;
        }
        let allowed = LATE + 2 * path.last_trip;
        let is_late =
            |flight: &Flight| flight.index.is_some() && flight.sent_at + allowed < sent_at;
        for other in &mut self.paths {
            if other.flights.iter().find(|flight| flight.index.is_some()).is_some_and(is_late) {
                self.lost.extend(other.close(now));
            }
        }
    }

    /// The next chunk if it is stored, the path that can take it soonest, and when.
    fn choose(&self, offsets: &[u64], pacer: &Pacer) -> Option<(usize, usize, Micros)> {
        let index = self.lost.first().copied().unwrap_or(self.next);
        if offsets.get(index + 1)? - offsets[self.have] > MAX_AHEAD {
            return None;
        }
        let paths = self.paths.iter().enumerate();
        let (at, path) = paths.filter(|(_, path)| path.has_room(size(offsets, index))).min_by_key(
            |(_, path)| (self.free_at(path, pacer), path.flights.back().map(|it| it.serial)),
        )?;
        Some((index, at, self.free_at(path, pacer)))
    }

    fn free_at(&self, path: &Path, pacer: &Pacer) -> Micros {
        pacer.free_at(self.far && path.detour.is_none()).max(path.free_at)
    }

    pub fn deadline(&self, offsets: &[u64], pacer: &Pacer) -> Option<Micros> {
        let probes = (0..self.paths.len()).filter_map(|at| self.probe_at(at, offsets));
        probes.chain(self.choose(offsets, pacer).map(|(.., due)| due)).min()
    }

    /// A chunk that is due, and where it goes first.
    pub fn next_chunk(
        &mut self,
        now: Micros,
        offsets: &[u64],
        pacer: &mut Pacer,
    ) -> Option<(u64, Address, Route)> {
        let (index, at, _) = self.choose(offsets, pacer).filter(|(.., due)| *due <= now)?;
        if !self.lost.remove(&index) {
            self.next += 1;
        }
        let (path, bytes) = (&mut self.paths[at], size(offsets, index));
        pacer.spend(now, self.far && path.detour.is_none(), bytes);
        if path.detour.is_some() {
            path.free_at = pacer.after_far(now, path.free_at, bytes);
        }
        path.flying_bytes += bytes;
        let (to, route) = self.launch(now, at, Some(index));
        Some((index as u64, to, route))
    }

    fn probe_at(&self, at: usize, offsets: &[u64]) -> Option<Micros> {
        let path = &self.paths[at];
        let is_needed = match path.is_open {
            true => self.have < self.next || path.flying_bytes > 0,
            false => offsets.len() > DETOURS_FROM,
        };
        is_needed.then(|| path.probe_at.max(path.rests_until.min(self.gained_at + STALLED)))
    }

    /// The same for a probe.
    pub fn next_probe(&mut self, now: Micros, offsets: &[u64]) -> Option<(Address, Route)> {
        let is_due = |at: &usize| self.probe_at(*at, offsets).is_some_and(|due| due <= now);
        let at = (0..self.paths.len()).find(is_due)?;
        Some(self.launch(now, at, None))
    }

    fn launch(&mut self, now: Micros, at: usize, index: Option<usize>) -> (Address, Route) {
        self.serial += 1;
        let (path, serial) = (&mut self.paths[at], self.serial);
        path.flights.push_back(Flight { serial, index, sent_at: now });
        path.probe_at = now + PROBE_EVERY;
        match path.detour {
            None => (self.client, Route { serial, source: None, ahead: Vec::new() }),
            Some([ours, theirs]) => {
                (ours, Route { serial, source: None, ahead: vec![theirs, self.client] })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transfer::Budget;

    #[test]
    fn a_window_that_is_full_of_chunks_whose_receipts_were_lost_opens_again() {
        let offsets: Vec<_> = (0..10).map(|index| index * FIRST_WINDOW / 2).collect();
        let mut pacer = Pacer::new(Budget { total: 0, far: 0 });
        let mut stream = Stream::new(0, ([127, 0, 0, 1], 1).into(), false, &[], 0);
        assert_eq!(std::iter::from_fn(|| stream.next_chunk(0, &offsets, &mut pacer)).count(), 2);
        stream.on_fetch(SECOND, 2, &[], &offsets);
        let (_, probe) = stream.next_probe(SECOND, &offsets).unwrap();
        stream.on_fetch(SECOND, 2, &[probe.serial], &offsets);
        assert_eq!(stream.next_chunk(SECOND, &offsets, &mut pacer).unwrap().0, 2);
    }
}
