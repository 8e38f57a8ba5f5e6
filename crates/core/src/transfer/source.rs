//! Feeding one image to other nodes: admission, windows and pacing.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use super::{Ask, Budget, CHUNK_BYTES, ImageId, Manifest, Message, Output, Outputs};
use crate::ids::{MILLI, Micros, SECOND};
use crate::ledger::Base;

/// Even those who insist are turned away past this many.
const MAX_CLIENTS: usize = 4;
/// ...or this many abroad, unless they resume. They share a budget, and all whom they feed go at
/// their pace.
const MAX_FAR_CLIENTS: usize = 2;
const CLIENT_SILENCE: Micros = 4 * SECOND;
/// An image is deleted once nobody has used it for this long.
const IDLE_LIFE: Micros = 10 * SECOND;
/// ...or this long after a client fell silent, since it may be starting again.
const AWAIT_RESTART: Micros = 45 * SECOND;
/// An older image takes no new clients, since the logs may not reach back to it for long.
const FRESH: Micros = 60 * SECOND;
/// A client may have this much unconfirmed, plus what it confirmed in about the last few round
/// trips. So a long link is filled, and on one that is slower than the budget, live changes find
/// only a short queue.
const FIRST_WINDOW: u64 = 512 << 10;
const MAX_WINDOW: u64 = 12 << 20;
const WINDOW_TRIPS: u64 = 3;
const WINDOW_SPAN: RangeInclusive<Micros> = 5 * MILLI..=800 * MILLI;
/// How far a late tick may catch up with the budget.
const BURST: Micros = 3 * MILLI;
const CHECK: Micros = SECOND;

/// Spaces out the chunks of all of a node's images.
pub struct Pacer {
    budget: Budget,
    free_at: Micros,
    far_free_at: Micros,
}

impl Pacer {
    pub fn new(budget: Budget) -> Self {
        Self { budget, free_at: 0, far_free_at: 0 }
    }

    fn free_at(&self, far: bool) -> Micros {
        self.free_at.max(if far { self.far_free_at } else { 0 })
    }

    fn spend(&mut self, now: Micros, far: bool, bytes: u64) {
        let after = |free_at: Micros, rate| {
            free_at.max(now.saturating_sub(BURST)) + (bytes * SECOND).checked_div(rate).unwrap_or(0)
        };
        self.free_at = after(self.free_at, self.budget.total);
        if far {
            self.far_free_at = after(self.far_free_at, self.budget.far);
        }
    }
}

struct Client {
    address: SocketAddr,
    region: String,
    far: bool,
    heard_at: Micros,
    /// The chunks that it has confirmed and that were sent, once it has begun to fetch.
    sending: Option<(usize, usize)>,
    /// A fading sum of the bytes that it confirmed.
    lately: u64,
    /// A chunk that is being timed and when it was sent, and the least time that any has taken.
    timed: Option<(usize, Micros)>,
    round_trip: Micros,
}

impl Client {
    fn on_confirmed(&mut self, now: Micros, have: usize, gained: u64) {
        if let Some((_, sent_at)) = self.timed.take_if(|(index, _)| *index < have) {
            self.round_trip = self.round_trip.min(now - sent_at);
        }
        let span = (self.round_trip * WINDOW_TRIPS).clamp(*WINDOW_SPAN.start(), *WINDOW_SPAN.end());
        self.lately = self.lately * span.saturating_sub(now - self.heard_at) / span + gained;
        self.heard_at = now;
    }
}

pub struct Source {
    pub id: ImageId,
    manifest: Option<Box<Manifest>>,
    /// What it leaves out, if it is an image of changes.
    pub base: Option<Base>,
    /// The compressed bytes before each stored chunk, and after the last.
    offsets: Vec<u64>,
    fresh_until: Micros,
    keep_until: Micros,
    ticked_at: Micros,
    clients: Vec<Client>,
    finished: Vec<Client>,
}

impl Source {
    pub fn new(now: Micros, id: ImageId, base: Option<Base>) -> Self {
        Self {
            id,
            manifest: None,
            base,
            offsets: vec![0],
            fresh_until: now + FRESH,
            keep_until: now + IDLE_LIFE,
            ticked_at: now,
            clients: Vec::new(),
            finished: Vec::new(),
        }
    }

    pub fn describe(&mut self, manifest: Manifest, out: &mut Outputs) {
        self.manifest = Some(Box::new(manifest));
        out.extend(self.clients.iter().map(|client| Output::Send(client.address, self.offer())));
    }

    fn offer(&self) -> Message {
        self.manifest.clone().map_or(Message::Wait, Message::Offer)
    }

    pub fn add_chunk(&mut self, bytes: usize) {
        self.offsets.push(self.offsets[self.offsets.len() - 1] + bytes as u64);
    }

    /// The next chunk is the last.
    pub fn end(&mut self) {
        let bytes = (self.stored() + 1) * CHUNK_BYTES as u64;
        self.manifest.iter_mut().for_each(|it| (it.db_bytes, it.total_bytes) = (bytes, bytes));
    }

    pub fn stored(&self) -> u64 {
        self.offsets.len() as u64 - 1
    }

    pub fn is_whole(&self) -> bool {
        self.manifest.as_ref().is_some_and(|manifest| manifest.chunks() == self.stored())
    }

    pub fn suits(&self, now: Micros, ask: &Ask) -> bool {
        let has_base = |base| ask.held.as_ref().is_some_and(|held| held.covers(base));
        now < self.fresh_until && ask.avoid != Some(self.id) && self.base.iter().all(has_base)
    }

    /// Takes no new clients from now on.
    pub fn retire(&mut self) {
        self.fresh_until = 0;
    }

    /// Whether `peer` is a client that still waits for the image to be made.
    pub fn feeds(&self, peer: SocketAddr) -> bool {
        self.manifest.is_none() && self.clients.iter().any(|client| client.address == peer)
    }

    pub fn feeds_none_but(&self, peer: SocketAddr) -> bool {
        self.manifest.is_some() && self.clients.iter().all(|client| client.address == peer)
    }

    pub fn admit(&mut self, now: Micros, from: SocketAddr, ask: Ask) -> Message {
        if let Some(client) = self.clients.iter_mut().find(|client| client.address == from) {
            client.heard_at = now;
            return self.offer();
        }
        self.finished.retain(|client| client.address != from);
        // Chaining keeps each link to one copy. Inside a region, a finished client is no better
        // placed than this node.
        let holders = self.clients.iter().chain(self.finished.iter().filter(|_| ask.far));
        let (near, far): (Vec<_>, Vec<_>) = holders.partition(|client| client.region == ask.region);
        let abroad = self.clients.iter().filter(|client| client.far && ask.far).count();
        let busy = !near.is_empty() || abroad > 0;
        let full = abroad >= MAX_FAR_CLIENTS && ask.resume.is_none();
        if self.clients.len() >= MAX_CLIENTS || full || (busy && !ask.insist) {
            let list = |clients: Vec<&Client>| clients.iter().take(8).map(|c| c.address).collect();
            return Message::Elsewhere { near: list(near), far: list(far) };
        }
        let Ask { region, far, .. } = ask;
        self.clients.push(Client {
            address: from,
            region,
            far,
            heard_at: now,
            sending: None,
            lately: 0,
            timed: None,
            round_trip: SECOND,
        });
        self.offer()
    }

    /// Gives the answer, if chunks are not it.
    pub fn on_fetch(
        &mut self,
        now: Micros,
        from: SocketAddr,
        have: u64,
        rewind: bool,
    ) -> Option<Message> {
        let Some(at) = self.clients.iter().position(|client| client.address == from) else {
            return Some(Message::No);
        };
        if self.manifest.as_ref().is_some_and(|manifest| have >= manifest.chunks()) {
            self.finished.insert(0, self.clients.remove(at));
            return None;
        }
        let (have, client) = (have.min(self.stored()) as usize, &mut self.clients[at]);
        let (confirmed, sent) = client.sending.unwrap_or((have, have));
        let gained = self.offsets[have].saturating_sub(self.offsets[confirmed]);
        client.on_confirmed(now, have, gained);
        client.sending = Some((have, if rewind { have } else { sent.max(have) }));
        (rewind || gained == 0).then_some(Message::Wait)
    }

    pub fn leave(&mut self, peer: SocketAddr) {
        self.clients.retain(|client| client.address != peer);
    }

    /// The client's next chunk, if it is stored and fits in the window.
    fn next_for(&self, client: &Client) -> Option<usize> {
        let (confirmed, sent) = client.sending?;
        let window = MAX_WINDOW.min(FIRST_WINDOW + client.lately);
        (self.offsets.get(sent + 1)? - self.offsets[confirmed] <= window).then_some(sent)
    }

    /// `needed` says that this node itself still uses the image.
    pub fn tick(&mut self, now: Micros, needed: bool, pacer: &mut Pacer, out: &mut Outputs) {
        self.ticked_at = now;
        let silent = |client: &mut Client| now >= client.heard_at + CLIENT_SILENCE;
        if self.clients.extract_if(.., silent).count() > 0 {
            self.keep_until = now + AWAIT_RESTART;
        }
        if needed || !self.clients.is_empty() {
            self.keep_until = self.keep_until.max(now + IDLE_LIFE);
        }
        while let Some((at, index)) = self.clients.iter().enumerate().find_map(|(at, client)| {
            Some((at, self.next_for(client).filter(|_| pacer.free_at(client.far) <= now)?))
        }) {
            // The client goes to the back, so that all take turns.
            let mut client = self.clients.remove(at);
            pacer.spend(now, client.far, self.offsets[index + 1] - self.offsets[index]);
            let (to, image) = (client.address, self.id);
            out.push_back(Output::SendChunk { to, image, index: index as u64 });
            client.sending = client.sending.map(|(confirmed, _)| (confirmed, index + 1));
            client.timed.get_or_insert((index, now));
            self.clients.push(client);
        }
    }

    pub fn is_unused(&self, now: Micros) -> bool {
        now >= self.keep_until
    }

    pub fn deadline(&self, pacer: &Pacer) -> Micros {
        let waiting = self.clients.iter().filter(|client| self.next_for(client).is_some());
        waiting.map(|client| pacer.free_at(client.far)).fold(self.ticked_at + CHECK, Micros::min)
    }
}
