//! Receipts between a node and those it pushes to. A sender judges its own receivers, within a
//! second, and takes back what they have not confirmed, so no route waits for the fleet's verdict.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::net::SocketAddr;

use super::message::{Batch, Duty, Message, Offer, Receipt, is_bulk, size};
use super::timing::WARM_GAP;
use crate::ids::{MILLI, Micros, SECOND};
use crate::overlay::smooth;

/// Allowed beyond the receipt's delay, the round trip and the link's own unevenness.
const SLACK: Micros = 100 * MILLI;
/// Allowed besides, with three more round trips, where TCP has to dial or to widen its window.
const SLOW_START: Micros = 200 * MILLI;
/// A longer batch does not fit in TCP's first window.
const HEAVY_BYTES: usize = 12 << 10;
/// The most unevenness that a link is excused.
const MAX_JITTER: Micros = 300 * MILLI;
/// The round trip assumed until one is measured, unless the peer is known to be near.
const FAR: Micros = 300 * MILLI;
/// After this long without a receipt the connection may have to be dialled again.
const COLD: Micros = 100 * SECOND;
/// A link that has carried nothing for this long gets a probe if it is to be kept warm.
const QUIET: Micros = 5 * SECOND;
/// Timers fall on this grid, so that many share one wake-up.
const GRID: Micros = 20 * MILLI;
/// A tick this late means that this node stood still, and has unread receipts.
const STALL: Micros = 60 * MILLI;

/// Where a message goes, and whether that is in the sender's own labelled region.
#[derive(Clone, Copy)]
pub struct Target {
    pub addr: SocketAddr,
    pub near: bool,
}

struct Sent<T> {
    number: u32,
    at: Micros,
    due: Micros,
    fallback: Option<T>,
}

struct Link<T> {
    numbered: u32,
    unconfirmed: VecDeque<Sent<T>>,
    confirmed: Option<Micros>,
    /// When the peer last asked for a receipt at once.
    probed: Option<Micros>,
    doubted: bool,
    offer: Offer,
    /// Whether the peer was last told that this node declines.
    told_declining: bool,
    round_trip: Option<Micros>,
    /// The most that a receipt has lately taken beyond `round_trip`.
    jitter: Micros,
    /// Until then a heavy batch may hold up what follows it.
    laden_until: Micros,
    /// The latest number received and not yet confirmed, when it came, and when it must be.
    owed: Option<(u32, Micros, Micros)>,
    /// This link's entry in the timers.
    wake: Micros,
}

impl<T> Default for Link<T> {
    fn default() -> Self {
        Self {
            numbered: 0,
            unconfirmed: VecDeque::new(),
            confirmed: None,
            probed: None,
            doubted: false,
            offer: Offer::Willing,
            told_declining: false,
            round_trip: None,
            jitter: 0,
            laden_until: 0,
            owed: None,
            wake: Micros::MAX,
        }
    }
}

impl<T> Link<T> {
    fn take_receipt(&mut self, now: Micros) -> Option<Receipt> {
        let (number, came, _) = self.owed.take()?;
        Some(Receipt { number, kept: ((now - came) / MILLI).try_into().unwrap_or(u16::MAX) })
    }

    /// The receipt that is owed, as a message of its own.
    fn answer(&mut self, now: Micros, offer: Offer) -> Option<Message> {
        let receipt = self.take_receipt(now)?;
        self.told_declining = offer == Offer::Declining;
        Some(Message::Receipt(receipt, offer))
    }

    fn confirmed_within(&self, span: Micros, now: Micros) -> bool {
        self.confirmed.is_some_and(|confirmed| now < confirmed + span)
    }

    /// When the receipt of a message that is sent now is late, if the receiver does not keep it.
    fn expect(&mut self, now: Micros, near: bool, bytes: usize) -> Micros {
        let round_trip = self.round_trip.unwrap_or(if near { 0 } else { FAR });
        let prompt = now + round_trip + 2 * self.jitter + SLACK;
        if bytes > HEAVY_BYTES || !self.confirmed_within(COLD, now) {
            self.laden_until = prompt + 3 * round_trip + SLOW_START;
        }
        prompt.max(self.laden_until)
    }

    fn time(&mut self, sample: Micros) {
        let round_trip = smooth(self.round_trip, sample);
        self.jitter = (self.jitter - self.jitter / 128).max(sample - round_trip).min(MAX_JITTER);
        self.round_trip = Some(round_trip);
    }

    fn doubt(&mut self) -> impl Iterator<Item = T> {
        (self.doubted, self.confirmed) = (true, None);
        self.unconfirmed.drain(..).filter_map(|sent| sent.fallback)
    }
}

/// `T` is what the sender wants back if a message goes unconfirmed.
pub struct Links<T> {
    links: BTreeMap<SocketAddr, Link<T>>,
    timers: BinaryHeap<Reverse<(Micros, SocketAddr)>>,
    me: SocketAddr,
    /// This node's own.
    pub offer: Offer,
    pub out: Vec<(SocketAddr, Message)>,
}

impl<T> Links<T> {
    pub fn new(me: SocketAddr) -> Self {
        let (links, timers, offer, out) = Default::default();
        Self { links, timers, me, offer, out }
    }

    /// The latest offer of a peer, or of this node.
    pub fn offer_of(&self, addr: SocketAddr) -> Offer {
        match self.links.get(&addr) {
            _ if addr == self.me => self.offer,
            link => link.map(|link| link.offer).unwrap_or_default(),
        }
    }

    pub fn on_offer(&mut self, from: SocketAddr, offer: Offer) {
        self.links.entry(from).or_default().offer = offer;
    }

    /// Whether the peer left something unconfirmed, and has confirmed nothing since.
    pub fn is_doubted(&self, addr: SocketAddr) -> bool {
        self.links.get(&addr).is_some_and(|link| link.doubted)
    }

    /// The round trip to a peer that has confirmed something since it was last doubted.
    pub fn proven(&self, addr: SocketAddr) -> Option<Micros> {
        let link = self.links.get(&addr).filter(|link| link.confirmed.is_some())?;
        Some(link.round_trip.unwrap_or(FAR))
    }

    pub fn send(&mut self, now: Micros, to: Target, duty: Duty, batch: Batch, fallback: Option<T>) {
        if is_bulk(&batch) {
            self.out.push((to.addr, Message::Bulk { duty, batch }));
            return self.send(now, to, Duty::Probe, Batch::default(), fallback);
        }
        let link = self.links.entry(to.addr).or_default();
        link.numbered = link.numbered.wrapping_add(1);
        let number = link.numbered;
        let due = link.expect(now, to.near, size(&batch)) + duty.receipt_delay();
        let receipt = link.take_receipt(now);
        link.told_declining = self.offer == Offer::Declining;
        self.out.push((to.addr, Message::Live { number, offer: self.offer, receipt, duty, batch }));
        link.unconfirmed.push_back(Sent { number, at: now, due, fallback });
        Self::wake_by(&mut self.timers, to.addr, link, due);
    }

    pub fn probe(&mut self, now: Micros, to: Target) {
        self.send(now, to, Duty::Probe, Batch::default(), None);
    }

    /// Probes a link that is not in use, so that it is open and timed when it is needed.
    pub fn keep_warm(&mut self, now: Micros, to: Target) {
        let is_warm = |link: &Link<T>| {
            // A probe and its receipt use both directions, so two peers can take turns.
            let their_turn = link.probed.is_some_and(|probed| now < probed + WARM_GAP);
            link.confirmed_within(if their_turn { 3 * WARM_GAP } else { QUIET }, now)
                && link.told_declining == (self.offer == Offer::Declining)
        };
        if !self.links.get(&to.addr).is_some_and(is_warm) {
            self.probe(now, to);
        }
    }

    /// Promises a receipt within `delay`.
    pub fn owe(&mut self, now: Micros, to: SocketAddr, number: u32, delay: Micros) {
        let link = self.links.entry(to).or_default();
        let due = link.owed.map_or(Micros::MAX, |owed| owed.2).min(now + delay);
        link.owed = Some((number, now, due));
        if delay == 0 {
            link.probed = Some(now);
            self.out.extend(link.answer(now, self.offer).map(|answer| (to, answer)));
        } else {
            Self::wake_by(&mut self.timers, to, link, due);
        }
    }

    pub fn on_receipt(&mut self, now: Micros, from: SocketAddr, receipt: Receipt) {
        let Some(link) = self.links.get_mut(&from) else { return };
        let doubted = std::mem::take(&mut link.doubted);
        link.confirmed = Some(now);
        if let Some(place) = link.unconfirmed.iter().position(|s| s.number == receipt.number) {
            let sent = link.unconfirmed[place].at + Micros::from(receipt.kept) * MILLI;
            link.time(now.saturating_sub(sent));
            link.unconfirmed.drain(..=place);
        } else if doubted {
            // It came too late to be timed. A peer that is always this slow must get longer.
            link.round_trip = link.round_trip.map(|old| SECOND.min(2 * old + GRID)).or(Some(FAR));
            link.jitter = MAX_JITTER.min(2 * link.jitter + SLACK);
        }
    }

    /// Doubts a peer at once, and returns what it has not confirmed.
    pub fn doubt(&mut self, addr: SocketAddr) -> Vec<T> {
        self.links.get_mut(&addr).map_or_else(Vec::new, |link| link.doubt().collect())
    }

    pub fn retain(&mut self, keep: impl Fn(SocketAddr) -> bool) {
        self.links.retain(|addr, _| keep(*addr));
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.timers.peek().map(|next| next.0.0)
    }

    /// Sends the receipts that are due, and returns what peers have failed to confirm in time.
    pub fn tick(&mut self, now: Micros) -> Vec<T> {
        let mut lost = Vec::new();
        while let Some(&Reverse((wake, addr))) = self.timers.peek().filter(|next| next.0.0 <= now) {
            self.timers.pop();
            let Some(link) = self.links.get_mut(&addr).filter(|link| link.wake == wake) else {
                continue;
            };
            link.wake = Micros::MAX;
            if link.owed.is_some_and(|owed| owed.2 <= now) {
                self.out.extend(link.answer(now, self.offer).map(|answer| (addr, answer)));
            }
            if now > wake + STALL {
                link.unconfirmed.iter_mut().for_each(|sent| sent.due = sent.due.max(now + SLACK));
            }
            let due = link.unconfirmed.iter().map(|sent| sent.due).min();
            if due.is_some_and(|due| due <= now) {
                lost.extend(link.doubt());
            }
            for due in [due.filter(|due| *due > now), link.owed.map(|owed| owed.2)] {
                Self::wake_by(&mut self.timers, addr, link, due.unwrap_or(Micros::MAX));
            }
        }
        lost
    }

    fn wake_by(
        timers: &mut BinaryHeap<Reverse<(Micros, SocketAddr)>>,
        addr: SocketAddr,
        link: &mut Link<T>,
        due: Micros,
    ) {
        if due < link.wake && due.next_multiple_of(GRID) < link.wake {
            link.wake = due.next_multiple_of(GRID);
            timers.push(Reverse((link.wake, addr)));
        }
    }
}
