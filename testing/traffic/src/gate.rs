//! A region's bad link, in one direction. All of the region's nodes share it.
//!
//! Frames pass through one bounded queue, in the order in which they come. The transport's part is a
//! model: it sends a datagram again if the queue had no room, drops spare copies once it has heard of a
//! queue, and lets bulk take only what is left. A live stream fills the queue, as TCP does.

use std::collections::{BTreeMap, VecDeque};

use meshrow_core::engine::Lane;
use meshrow_core::ids::{MILLI, Micros};

use super::links::{DATAGRAM_LIFE, NOTICE, RETRANSMISSION};

/// Bulk is sent while the queue is shorter than this.
const BULK_QUEUE: Micros = 20 * MILLI;
/// However long it is, some stream sends a packet in this time.
const FLOOR: Micros = 100 * MILLI;
/// What the transport holds for one lane to one peer.
const STREAM_BYTES: usize = 16 << 20;
const PACKET: usize = 1500;
/// The transport drops spare copies once it has heard of a longer queue.
const SPARE_QUEUE: Micros = 25 * MILLI;

/// A frame on its way through a gate.
pub struct Passage<T> {
    pub from: usize,
    pub to: usize,
    pub lane: Lane,
    /// With all headers.
    pub bytes: usize,
    pub round_trip: Micros,
    pub since: Micros,
    pub load: T,
}

pub enum Outcome<T> {
    Passes(Micros, Passage<T>),
    /// It is to be offered again then.
    Again(Micros, Passage<T>),
    /// It is lost, or waits for [`Gate::pump`].
    Gone,
}

/// What one sender has for one receiver in one lane.
struct Stream<T> {
    frames: VecDeque<Passage<T>>,
    bytes: usize,
    /// Of the first frame.
    passed: usize,
    /// It has lost a packet, and waits until then.
    stalls_until: Micros,
}

type Ends = (bool, usize, usize);

pub struct Gate<T> {
    micros_per_byte: f64,
    longest_queue: Micros,
    busy_until: Micros,
    /// When the queue was last short enough for spare copies.
    short_at: Micros,
    /// By whether they are bulk, and their two ends.
    streams: BTreeMap<Ends, Stream<T>>,
    /// The stream that last had its turn, and when.
    turn: (Ends, Micros),
    pub is_pumping: bool,
}

impl<T> Gate<T> {
    pub fn new(mbit: f64, longest_queue: Micros) -> Self {
        let (busy_until, short_at, streams, turn, is_pumping) = Default::default();
        let micros_per_byte = 8.0 / mbit;
        Self { micros_per_byte, longest_queue, busy_until, short_at, streams, turn, is_pumping }
    }

    fn book(&mut self, now: Micros, bytes: usize) -> Micros {
        let time = (bytes as f64 * self.micros_per_byte).round() as Micros;
        self.busy_until = self.busy_until.max(now) + time;
        self.busy_until
    }

    pub fn offer(&mut self, now: Micros, frame: Passage<T>) -> Outcome<T> {
        let has_room = self.busy_until <= now + self.longest_queue;
        if self.busy_until <= now + SPARE_QUEUE {
            self.short_at = now;
        }
        let ends = (frame.lane == Lane::Bulk, frame.from, frame.to);
        let is_prompt = frame.bytes <= PACKET && !self.streams.contains_key(&ends);
        let again_at = now + frame.round_trip + NOTICE;
        match frame.lane {
            Lane::Spare if now > self.short_at + frame.round_trip || !has_room => Outcome::Gone,
            Lane::Datagram if !has_room => match again_at < frame.since + DATAGRAM_LIFE {
                true => Outcome::Again(again_at, frame),
                false => Outcome::Gone,
            },
            Lane::Spare | Lane::Datagram => Outcome::Passes(self.book(now, frame.bytes), frame),
            Lane::Live if has_room && is_prompt => {
                Outcome::Passes(self.book(now, frame.bytes), frame)
            }
            Lane::Live | Lane::Bulk => {
                let stalls_until =
                    if has_room { 0 } else { now + frame.round_trip + RETRANSMISSION };
                let empty =
                    || Stream { frames: VecDeque::new(), bytes: 0, passed: 0, stalls_until };
                let stream = self.streams.entry(ends).or_insert_with(empty);
                if stream.bytes + frame.bytes <= STREAM_BYTES {
                    stream.bytes += frame.bytes;
                    stream.frames.push_back(frame);
                }
                Outcome::Gone
            }
        }
    }

    pub fn has_streams(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Lets the streams send a packet each in turn. Gives the frames that are through, each with when.
    pub fn pump(&mut self, now: Micros) -> Vec<(Micros, Passage<T>)> {
        let mut through = Vec::new();
        while let Some(ends) = self.next_turn(now) {
            self.turn = (ends, now);
            let mut stream = self.streams.remove(&ends).expect("it was just found");
            let bytes = stream.frames.front().map_or(0, |it| PACKET.min(it.bytes - stream.passed));
            let at = self.book(now, bytes);
            (stream.passed, stream.bytes) = (stream.passed + bytes, stream.bytes - bytes);
            if let Some(frame) = stream.frames.pop_front_if(|it| it.bytes == stream.passed) {
                stream.passed = 0;
                through.push((at, frame));
            }
            self.streams.extend((!stream.frames.is_empty()).then_some((ends, stream)));
        }
        through
    }

    fn next_turn(&self, now: Micros) -> Option<Ends> {
        let (last, at) = self.turn;
        let later = self.streams.range(last..).filter(|it| *it.0 != last);
        let may_send = |((is_bulk, ..), stream): &(&Ends, &Stream<T>)| {
            let queue = if *is_bulk { BULK_QUEUE } else { self.longest_queue };
            now >= stream.stalls_until && (self.busy_until <= now + queue || now >= at + FLOOR)
        };
        later.chain(self.streams.range(..=last)).find(may_send).map(|it| *it.0)
    }
}
