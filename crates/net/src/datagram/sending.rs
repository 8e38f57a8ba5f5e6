//! The dialler's end of a session. It decides what goes in datagrams, when, and how often.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{
    gauge::Gauge,
    kept::{Kept, Piece},
    packet::{Cipher, HEADER, Header, Kind, MAX_PACKET, REPLAY_RANGE, Stamp, TAG},
    parts::{FEW_PARTS, Label, MOST_PARTS, PART},
    report::{REPORT_GAP, Report},
    tunnel::{Entrance, SPAN},
    window::{self, Window},
};
use crate::Lane;

/// A key is replaced after this many datagrams, well inside the limit of AES-GCM.
const KEY_LIFE: u64 = 1 << 27;
/// What a datagram takes on a link besides its text.
const OVERHEAD: usize = 28 + HEADER + TAG;
/// The most pieces that may wait for a troubled path.
const MOST_WAITING: usize = 1024;
/// So many are half a round trip's worth. A longer wait here would pass for a jam on the path.
const FEW_WAITING: usize = window::SIZE / 2 / PART;
/// A paced sender may be this far ahead of its rate.
const BURST: Duration = Duration::from_millis(10);
/// A piece that has been lost this often may be too large for the path.
const SUSPECT_TRIES: u8 = 3;

/// What a dialler tells the listener, inside the handshake.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub key: [u8; 32],
    /// The bytes that the dialler's frames usually start with, and that are then not sent.
    pub prefix: Vec<u8>,
}

/// What has become of a frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Taken,
    /// It must go by TCP as well.
    Doubted,
    /// It must go by TCP instead.
    Diverted,
    /// The path is too full for it.
    Dropped,
}

/// What bulk needs to know of a path.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Sounding {
    pub queue: Duration,
    /// How much of that may be the path's own, since its delay wanders.
    pub wander: Duration,
    /// That of the empty path.
    pub round_trip: Duration,
}

/// How a session's tunnel stands.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Tunnel {
    /// The path is open and lossy, so the live lane should take it.
    pub is_better: bool,
    /// Chunks have yet to go.
    pub is_full: bool,
    /// Since when the oldest chunk that has not arrived has been tried.
    pub busy_since: Option<Instant>,
}

pub(super) struct Sending {
    pub window: Window,
    pub gauge: Gauge,
    /// Encrypted datagrams, for the caller to take.
    pub out: Vec<Vec<u8>>,
    /// Whether a far path has just proved clear or failed to, for the caller to take.
    pub is_clear: Option<bool>,
    /// The name that reports bring back.
    own_id: u16,
    peer_id: u16,
    is_far: bool,
    cipher: Cipher,
    prefix: Vec<u8>,
    /// The zero of the stamps.
    began: Instant,
    labelled: u16,
    kept: Kept,
    waiting: VecDeque<Piece>,
    tunnel: Entrance,
    /// When what has gone will have passed at the gauge's rate.
    busy_until: Instant,
    /// When to repeat the newest piece if no report has come on it.
    chase_at: Option<Instant>,
}

impl Sending {
    pub fn new(offer: Offer, own_id: u16, peer_id: u16, is_far: bool, now: Instant) -> Sending {
        Sending {
            window: Window::new(now),
            gauge: Gauge::new(now),
            out: Vec::new(),
            is_clear: None,
            own_id,
            peer_id,
            is_far,
            cipher: Cipher::new(&offer.key),
            prefix: offer.prefix,
            began: now,
            labelled: 0,
            kept: Kept::default(),
            waiting: VecDeque::new(),
            tunnel: Entrance::default(),
            busy_until: now,
            chase_at: None,
        }
    }

    pub fn is_worn_out(&self) -> bool {
        self.window.next_number() >= KEY_LIFE
    }

    pub fn send(&mut self, frame: &Bytes, lane: Lane, now: Instant) -> Fate {
        let shortened = frame.starts_with(&self.prefix);
        let body = frame.slice(if shortened { self.prefix.len() } else { 0 }..);
        let count = body.len().div_ceil(PART).max(1);
        let has_room = self.window.has_room(body.len() + count * OVERHEAD)
            && self.waiting.is_empty()
            && self.free_at() <= now;
        // TCP would do worse on a lossy path, and would only add to a full one.
        let may_wait = self.waiting.len() < FEW_WAITING || self.gauge.is_full(now);
        let shuns_stream = self.window.is_lossy || self.gauge.is_queued(now) && may_wait;
        let is_short = frame.len() <= FEW_PARTS * PART;
        let is_spare = lane == Lane::Spare;
        if !self.window.is_open() || count > MOST_PARTS {
            return Fate::Diverted;
        } else if is_spare && !self.gauge.has_room_for_spares(now) {
            return Fate::Dropped;
        } else if !is_short && !self.window.is_lossy {
            // Otherwise a path that has only long frames would never be found lossy.
            self.sound(now);
            return Fate::Diverted;
        } else if !has_room && !shuns_stream {
            return Fate::Diverted;
        } else if !has_room && is_spare || self.waiting.len() + count > MOST_WAITING {
            return Fate::Dropped;
        }
        self.labelled = self.labelled.wrapping_add((count > 1).into());
        for index in 0..count {
            let label = Label { frame: self.labelled, index: index as u8, count: count as u8 };
            let body = body.slice(index * PART..body.len().min((index + 1) * PART));
            let piece = Piece { body, shortened, label: (count > 1).then_some(label), since: now };
            match has_room {
                true => self.send_first(piece, is_spare, now),
                false => self.waiting.push_back(piece),
            }
        }
        match !is_spare && self.window.is_in_doubt() {
            true => Fate::Doubted,
            false => Fate::Taken,
        }
    }

    pub fn tunnel(&self) -> Tunnel {
        let oldest = self.kept.oldest_chunk().map(|piece| piece.since);
        let unsent = self.tunnel.waiting.front().map(|piece| piece.since);
        Tunnel {
            is_better: self.window.is_open() && self.window.is_lossy && self.window.is_proven,
            is_full: unsent.is_some(),
            busy_since: oldest.or(unsent),
        }
    }

    /// Takes the text of a record of the live lane, which follows so many frames on TCP.
    pub fn send_record(&mut self, text: &[u8], streamed: u64, now: Instant) {
        self.tunnel.push(text, streamed, now);
        self.send_due(now);
    }

    fn has_room_for_chunk(&self) -> bool {
        self.tunnel.waiting.front().and_then(Piece::chunk).is_some_and(|next| {
            let oldest = self.kept.oldest_chunk().and_then(Piece::chunk).unwrap_or(next);
            next.wrapping_sub(oldest) < SPAN
        })
    }

    /// A probe shows that the path is open, and a full one that it takes the largest datagram.
    pub fn probe(&mut self, now: Instant) {
        self.send_probe(self.window.needs_full_probe(), now);
    }

    fn send_probe(&mut self, is_full: bool, now: Instant) {
        self.window.probe(now);
        if self.is_far && self.window.is_in_doubt() {
            self.is_clear = Some(false);
        }
        self.send_request(if is_full { MAX_PACKET } else { 0 }, now);
    }

    /// Asks for a report unless one was just asked for, and gives what the last one said.
    pub fn sound(&mut self, now: Instant) -> Option<Sounding> {
        if !self.window.is_open() {
            return None;
        }
        if self.window.is_ask_due(true, now) {
            self.send_request(0, now);
        }
        let (queue, wander) = (self.gauge.queue(now)?, self.window.wander.depth());
        Some(Sounding { queue, wander, round_trip: self.window.round_trip() })
    }

    pub fn on_report(&mut self, header: Header, packet: &mut [u8], now: Instant) -> Option<()> {
        let header = header.near(self.window.next_number());
        let report = Report::read(header.number, self.cipher.open(header, packet)?)?;
        let Some(sample) = self.window.on_report(&report, now) else { return Some(()) };
        self.gauge.add(sample, now);
        if self.gauge.is_overflowing() {
            self.window.baseline.prove_queue();
        }
        self.is_clear = self.is_far.then(|| self.gauge.is_clear(now));
        let is_lossy = self.gauge.is_lossy();
        if !std::mem::replace(&mut self.window.is_lossy, is_lossy) && is_lossy {
            self.window.is_proven = false;
            self.send_probe(true, now);
        }
        self.window.is_wide = is_lossy && !self.gauge.is_queued(now) && !self.gauge.is_full(now);
        let copies = self.gauge.copies(1, self.window.round_trip(), now);
        // On a full path, a repeat only takes the place of a datagram that has left it.
        let is_full = self.gauge.is_queued(now) || self.gauge.is_overwhelmed(now);
        let most = if is_full { sample.sent.saturating_add_signed(-sample.lost) } else { u64::MAX };
        if self.kept.on_report(&report, (most, copies), now) >= SUSPECT_TRIES
            && self.window.may_probe(now)
        {
            self.send_probe(true, now);
        }
        self.chase_at.take_if(|_| self.kept.is_empty());
        self.send_due(now);
        Some(())
    }

    /// When [`Self::send_due`] next has work, unless a report comes first.
    pub fn due(&self) -> Option<Instant> {
        let has_room = |piece: &&Piece| self.window.has_room(piece.body.len() + OVERHEAD);
        let waiting = self.waiting.front().filter(has_room).map(|piece| piece.since);
        let chunk = self.has_room_for_chunk().then_some(self.began);
        let first = [self.kept.due(), waiting, chunk, self.chase_at].into_iter().flatten().min()?;
        Some(first.max(self.free_at()))
    }

    pub fn send_due(&mut self, now: Instant) {
        while self.waiting.pop_front_if(|piece| piece.is_stale(now)).is_some() {}
        if self.chase_at.take_if(|at| *at <= now).is_some() {
            self.kept.chase(now);
        }
        while self.free_at() <= now {
            let number = self.window.next_number();
            let has_room = |piece: &mut Piece| self.window.has_room(piece.body.len() + OVERHEAD);
            if let Some((piece, first)) = self.kept.take_due(number, now) {
                // One from too far back repeats itself. Only a chunk is still taken then.
                let back = Some(number - first).filter(|back| *back < REPLAY_RANGE).unwrap_or(0);
                self.send_piece(&piece, Some(back as u16), now);
                self.plan_chase(now);
            } else if self.has_room_for_chunk()
                && let Some(chunk) = self.tunnel.waiting.pop_front()
            {
                self.send_first(Piece { since: now, ..chunk }, false, now);
                self.plan_chase(now);
            } else if let Some(piece) = self.waiting.pop_front_if(has_room) {
                self.send_first(piece, false, now);
            } else {
                break;
            }
        }
    }

    /// Whether the path is worth a report on almost every datagram.
    fn is_wary(&self, now: Instant) -> bool {
        self.window.is_lossy || self.gauge.is_queued(now)
    }

    fn free_at(&self) -> Instant {
        self.busy_until.checked_sub(BURST).unwrap_or(self.began)
    }

    fn send_first(&mut self, piece: Piece, is_spare: bool, now: Instant) {
        let number = self.send_piece(&piece, None, now);
        if !is_spare {
            let parts = piece.label.map_or(1, |label| label.count.max(1).into());
            self.kept.keep(
                piece,
                number,
                self.gauge.copies(parts, self.window.round_trip(), now),
                now,
            );
            if self.is_wary(now) {
                self.plan_chase(now);
            }
        }
    }

    fn plan_chase(&mut self, now: Instant) {
        self.chase_at = Some(now + self.window.report_time() + REPORT_GAP);
    }

    /// Returns its number. A repeat says how many numbers `back` it first went.
    fn send_piece(&mut self, piece: &Piece, back: Option<u16>, now: Instant) -> u64 {
        let is_last = piece.label.is_none_or(|it| it.is_chunk() || it.index + 1 == it.count);
        let is_wary = back.is_some() || self.is_wary(now);
        let asks = (is_last || back.is_some()) && self.window.is_ask_due(is_wary, now);
        let mut head = Vec::new();
        head.extend(asks.then_some(self.own_id.to_be_bytes()).into_iter().flatten());
        Stamp::new(now - self.began, back).write(&mut head);
        piece.label.iter().for_each(|label| label.write(&mut head));
        let number = self.book(head.len() + piece.body.len(), back.is_none(), asks, now);
        let header = Header {
            shortened: piece.shortened,
            is_part: piece.label.is_some(),
            ..self.header(if asks { Kind::Ask } else { Kind::Frame }, number)
        };
        self.out.push(self.cipher.encrypt(header, &head, &piece.body));
        number
    }

    /// Sends a request for a report by itself, padded to this many bytes.
    fn send_request(&mut self, size: usize, now: Instant) {
        let mut text = self.own_id.to_be_bytes().to_vec();
        Stamp::new(now - self.began, None).write(&mut text);
        text.resize(text.len().max(size.saturating_sub(HEADER + TAG)), 0);
        let number = self.book(text.len(), false, true, now);
        self.out.push(self.cipher.encrypt(self.header(Kind::Probe, number), &text, &[]));
    }

    fn book(&mut self, text: usize, is_first: bool, asks: bool, now: Instant) -> u64 {
        if let Some(rate) = self.gauge.rate() {
            let time = Duration::from_secs_f64((text + OVERHEAD) as f64 / rate);
            self.busy_until = self.busy_until.max(now) + time;
        }
        self.window.book(text + OVERHEAD, is_first, asks, now)
    }

    fn header(&self, kind: Kind, number: u64) -> Header {
        let (patient, session) = (self.is_far, self.peer_id);
        Header { patient, shortened: false, kind, is_part: false, number, session }
    }
}
