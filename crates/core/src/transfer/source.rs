//! The sending side of a snapshot: which nodes are served, and in which order.

use super::fetch::{LONG, awaited_for};
use super::meter::Meter;
use super::pacer::Pacer;
use super::places::Places;
use super::stream::{Detour, Stream};
use super::{Ask, CHUNK_BYTES, ImageId, MAX_DETOURS, Manifest, Message, Output, Outputs, Stock};
use crate::fleet_state::Base;
use crate::ids::{Address, MILLI, Micros, SECOND};

/// Even those who insist are turned away past this many.
const MAX_CLIENTS: usize = 4;
/// ...or this many abroad, unless they resume. They share a budget, and all whom they feed go at
/// their pace.
const MAX_FAR_CLIENTS: usize = 2;
/// How many other sources it names to one that it turns away.
const MOST_NAMED: usize = 8;
const CLIENT_SILENCE: Micros = 4 * SECOND;
/// An image is deleted once nobody has used it for this long.
const IDLE_LIFE: Micros = 10 * SECOND;
/// An older image takes no new clients, since the logs may not reach back to it for long.
const FRESH: Micros = 60 * SECOND;
const CHECK: Micros = SECOND;
/// An offer has a whole fleet state, which a thin link needs seconds for. So it is repeated only
/// after this long, doubled each time.
const REPEAT_OFFER: Micros = SECOND;
/// A donor judges its packing after this long. It is slow if a chunk takes it four times as long as
/// is usual, and the rest would take longer than all of a sound donor's 4M rows.
const PACKING_TRIAL: Micros = 1500 * MILLI;
const SLOW_CHUNK: Micros = 4 * MILLI;
const SLOW_REST: Micros = 10 * SECOND;

struct Client {
    address: Address,
    region: String,
    far: bool,
    heard_at: Micros,
    /// How many offers it has been sent since it last fetched, and when it may have another.
    offers: u32,
    offer_at: Micros,
    detours: Vec<Detour>,
    /// This node's neighbours that have no partner yet, the best last.
    unpaired: Vec<Address>,
    /// Once it has begun to fetch.
    stream: Option<Stream>,
    meter: Option<Meter>,
}

impl Client {
    fn offer(&mut self, now: Micros, manifest: &Option<Box<Manifest>>) -> Message {
        let Some(manifest) = manifest.as_ref().filter(|_| now >= self.offer_at) else {
            return Message::Wait;
        };
        self.offer_at = now + (REPEAT_OFFER << self.offers.min(5));
        self.offers += 1;
        Message::Offer(manifest.clone())
    }
}

/// Whether a donor's clients wait for its packing, and not for their links.
struct Packing {
    /// When the first client began to fetch.
    since: Micros,
    receipts: u64,
    /// How many of them came when every chunk that was packed had been sent.
    starved: u64,
}

pub struct Source {
    pub id: ImageId,
    manifest: Option<Box<Manifest>>,
    /// What it leaves out, if it is an image of changes.
    pub base: Option<Base>,
    /// The compressed bytes before each stored chunk, and after the last.
    offsets: Vec<u64>,
    packing: Option<Packing>,
    fresh_until: Micros,
    keep_until: Micros,
    /// The same for the sake of silent clients, which may be starting again or cut off.
    awaits_until: Micros,
    ticked_at: Micros,
    clients: Vec<Client>,
    finished: Vec<Client>,
    /// They make room for others, but go on where they were if they are heard again.
    silent: Vec<Client>,
    /// Only the donor of an image of changes gives any out.
    places: Places,
}

impl Source {
    pub fn new(now: Micros, id: ImageId, base: Option<Base>) -> Self {
        Self {
            id,
            manifest: None,
            base,
            offsets: vec![0],
            packing: None,
            fresh_until: now + FRESH,
            keep_until: now + IDLE_LIFE,
            awaits_until: 0,
            ticked_at: now,
            clients: Vec::new(),
            finished: Vec::new(),
            silent: Vec::new(),
            places: Places::default(),
        }
    }

    pub fn describe(&mut self, now: Micros, manifest: Manifest, out: &mut Outputs) {
        self.manifest = Some(Box::new(manifest));
        for client in &mut self.clients {
            out.push_back(Output::Send(client.address, client.offer(now, &self.manifest)));
        }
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

    /// An ask may be a repeat that crossed the offer, so that one is not too late.
    pub fn suits(&self, now: Micros, from: Address, ask: &Ask) -> bool {
        let is_repeat = self.clients.iter().any(|it| it.address == from && it.stream.is_none());
        let has_base = |base| ask.held.as_ref().is_some_and(|held| held.covers(base));
        (now < self.fresh_until || is_repeat)
            && ask.avoid != Some(self.id)
            && self.base.iter().all(has_base)
            && ask
                .joiner
                .is_none_or(|id| self.manifest.as_ref().is_some_and(|it| it.suits_joiner(id)))
    }

    /// Whether it is an image of pages, and too early to tell whether it suits this joiner.
    pub fn is_in_the_making_for_others(&self, joiner: Address) -> bool {
        self.base.is_none() && self.manifest.is_none() && !self.feeds(joiner)
    }

    /// Whether a lone client uses under a quarter of the budget, and will for long. Its own link may be
    /// thin. Two slow clients point to this node's link instead, which must then be given no more to carry.
    pub fn dawdles(&self, now: Micros, pacer: &Pacer) -> bool {
        let is_slow = |client: &Client| {
            let rate = client.meter.as_ref().filter(|it| !it.is_starved(now))?.rate?;
            let left = self.known_chunks().saturating_sub(client.stream.as_ref()?.have() as u64);
            let bytes = left.saturating_mul(self.offsets.last()?.checked_div(self.stored())?);
            Some(4 * rate < pacer.rate(None) && bytes > rate * (LONG / SECOND))
        };
        matches!(&self.clients[..], [client] if is_slow(client) == Some(true))
    }

    /// Whether it keeps the image for a client, other than `peer`, that has fallen silent.
    pub fn awaits_other_than(&self, peer: Address) -> bool {
        self.silent.iter().any(|client| client.address != peer)
    }

    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_deref()
    }

    /// The size of an image of changes is not known until its end.
    fn known_chunks(&self) -> u64 {
        self.manifest().filter(|it| it.base.is_none()).map_or(self.stored(), Manifest::chunks)
    }

    /// A report for a client, if one is due. `upstream` is for one that has had all there is.
    pub fn take_stock(&mut self, now: Micros, client: Address, upstream: Stock) -> Option<Stock> {
        self.manifest().filter(|it| it.fleet_state.has_format_7())?;
        let chunks = self.known_chunks().max(upstream.chunks);
        let meter = self.clients.iter_mut().find(|it| it.address == client)?.meter.as_mut()?;
        let turns = upstream.turns.filter(|_| meter.is_starved(now));
        meter.take_report(now).then_some(Stock { chunks, turns })
    }

    /// Takes no new clients from now on.
    pub fn retire(&mut self) {
        self.fresh_until = 0;
    }

    /// Whether `peer` is a client that still waits for the image to be made.
    pub fn feeds(&self, peer: Address) -> bool {
        self.manifest.is_none() && self.clients.iter().any(|client| client.address == peer)
    }

    pub fn feeds_none_but(&self, peer: Address) -> bool {
        self.manifest.is_some() && self.clients.iter().all(|client| client.address == peer)
    }

    /// `helpers` are neighbours of this node, for detours.
    pub fn admit(&mut self, now: Micros, from: Address, ask: Ask, helpers: &[Address]) -> Message {
        if let Some(client) = self.clients.iter_mut().find(|client| client.address == from) {
            if client.stream.take().is_some() {
                (client.offers, client.offer_at) = (0, now);
            }
            client.heard_at = now;
            return client.offer(now, &self.manifest);
        }
        self.silent.retain(|client| client.address != from);
        self.finished.retain(|client| client.address != from);
        // Chaining keeps each link to one copy. Inside a region, a finished client is no better
        // placed than this node.
        let holders = self.clients.iter().chain(self.finished.iter().filter(|_| ask.far));
        let (near, mut far): (Vec<_>, Vec<_>) = holders.partition(|it| it.region == ask.region);
        let mut near = Vec::from_iter(near.iter().take(MOST_NAMED).map(|it| it.address));
        let has_places = ask.far && !ask.relay && self.base.is_some();
        if has_places && near.is_empty() {
            near.extend(self.places.head_for(from, &ask.region));
        }
        let abroad = self.clients.iter().filter(|client| client.far && ask.far).count();
        // Pages come as fast as the link allows, so another donor's link is better than half of this one.
        let busy = !near.is_empty() || abroad > 0 && self.base.is_none();
        let full = abroad >= MAX_FAR_CLIENTS && ask.resume.is_none();
        if self.clients.len() >= MAX_CLIENTS || full || (busy && !ask.insist) {
            let place = has_places.then(|| self.places.assign(from, &ask.region, &ask.helpers));
            // This node's neighbours are the likeliest to have a free link.
            far.sort_by_key(|client| client.far);
            let far = place.flatten().into_iter().flatten().chain(far.iter().map(|it| it.address));
            return Message::Elsewhere { near, far: far.take(MOST_NAMED).collect() };
        }
        if has_places {
            self.places.on_admitted(from, &ask.region, &ask.helpers);
        }
        let Ask { region, far, helpers: theirs, .. } = ask;
        // Each far client has helpers of its own, as far as they go round.
        let is_taken = |ours: &&Address| {
            self.clients.iter().flat_map(|client| &client.detours).any(|it| it[0] == **ours)
        };
        let mut ours: Vec<_> = helpers.iter().filter(|ours| far && **ours != from).collect();
        ours.sort_by_key(is_taken);
        let unpaired = ours.into_iter().take(MAX_DETOURS).rev().copied().collect();
        let (address, detours) = (from, Vec::new());
        let mut client = Client {
            address,
            region,
            far,
            heard_at: now,
            offers: 0,
            offer_at: now,
            detours,
            unpaired,
            stream: None,
            meter: None,
        };
        let answer = client.offer(now, &self.manifest);
        self.clients.push(client);
        self.add_detours(from, &theirs);
        answer
    }

    /// Pairs a client's helpers with this node's.
    pub fn add_detours(&mut self, client: Address, helpers: &[Address]) {
        let Some(client) = self.clients.iter_mut().find(|it| it.address == client) else { return };
        for &theirs in helpers {
            if client.detours.iter().all(|it| it[1] != theirs)
                && let Some(ours) = client.unpaired.pop()
            {
                client.detours.push([ours, theirs]);
                client.stream.iter_mut().for_each(|stream| stream.add_detour([ours, theirs]));
            }
        }
    }

    /// Gives the answer, if chunks are not it.
    pub fn on_fetch(
        &mut self,
        now: Micros,
        from: Address,
        have: u64,
        got: &[u64],
    ) -> Option<Message> {
        self.clients.extend(self.silent.extract_if(.., |client| client.address == from));
        let Some(at) = self.clients.iter().position(|client| client.address == from) else {
            return Some(Message::No);
        };
        if self.manifest.as_ref().is_some_and(|manifest| have >= manifest.chunks()) {
            self.finished.insert(0, self.clients.remove(at));
            return None;
        }
        let is_whole = self.is_whole();
        let (have, client) = (have.min(self.stored()) as usize, &mut self.clients[at]);
        let Client { far, detours, stream, heard_at, meter, .. } = client;
        *heard_at = now;
        let stream = stream.get_or_insert_with(|| Stream::new(now, from, *far, detours, have));
        let gained = stream.on_fetch(now, have, got, &self.offsets);
        let is_starved = !is_whole && stream.is_starved(&self.offsets);
        let meter = meter.get_or_insert_with(|| Meter::new(now, self.offsets[have]));
        meter.on_receipt(now, self.offsets[have], is_starved);
        let packing = self.packing.get_or_insert(Packing { since: now, receipts: 0, starved: 0 });
        packing.receipts += 1;
        packing.starved += u64::from(stream.is_starved(&self.offsets));
        let excuse = if stream.is_sending() { Message::Sending } else { Message::Wait };
        (!gained && got.is_empty()).then_some(excuse)
    }

    /// Whether a client of this node's own image would do better to start again elsewhere.
    pub fn packs_slowly(&self, now: Micros) -> bool {
        let (Some(packing), Some(manifest), None) = (&self.packing, &self.manifest, &self.base)
        else {
            return false;
        };
        let (spent, left) = (now - packing.since, manifest.chunks() - self.stored());
        let each = spent / self.stored().max(1);
        spent >= PACKING_TRIAL
            && 2 * packing.starved > packing.receipts
            && each > SLOW_CHUNK
            && each.saturating_mul(left) > SLOW_REST
            && left > 2 * self.stored()
    }

    /// Its clients hear at once, or a chain would take a second for each node to follow.
    pub fn give_up(self, out: &mut Outputs) {
        out.extend(self.clients.iter().map(|client| Output::Send(client.address, Message::No)));
        out.push_back(Output::Drop(self.id));
    }

    pub fn leave(&mut self, peer: Address) {
        self.clients.retain(|client| client.address != peer);
        self.silent.retain(|client| client.address != peer);
    }

    /// `needed` says that this node itself still uses the image.
    pub fn tick(&mut self, now: Micros, needed: bool, pacer: &mut Pacer, out: &mut Outputs) {
        self.ticked_at = now;
        let silent = |client: &mut Client| now >= client.heard_at + CLIENT_SILENCE;
        for client in self.clients.extract_if(.., silent) {
            let spent =
                client.meter.as_ref().map_or(0, |it| client.heard_at.saturating_sub(it.began));
            self.awaits_until = self.awaits_until.max(now + awaited_for(spent));
            self.silent.insert(0, client);
            self.silent.truncate(MAX_CLIENTS);
        }
        self.silent.retain(|_| now < self.awaits_until);
        if needed || self.is_busy() {
            self.keep_until = self.keep_until.max(now + IDLE_LIFE);
        }
        while let Some((at, (index, to, route))) =
            self.clients.iter_mut().enumerate().find_map(|(at, it)| {
                Some((at, it.stream.as_mut()?.next_chunk(now, &self.offsets, pacer)?))
            })
        {
            out.push_back(Output::SendChunk { to, image: self.id, index, route });
            // The client goes to the back, so that all take turns.
            self.clients[at..].rotate_left(1);
        }
        for stream in self.clients.iter_mut().filter_map(|client| client.stream.as_mut()) {
            while let Some((to, route)) = stream.next_probe(now, &self.offsets) {
                out.push_back(Output::SendProbe { to, image: self.id, route });
            }
        }
    }

    #[cfg(test)]
    pub fn clients(&self) -> usize {
        self.clients.len()
    }

    pub fn is_busy(&self) -> bool {
        !self.clients.is_empty()
    }

    pub fn is_unused(&self, now: Micros) -> bool {
        now >= self.keep_until && self.silent.is_empty()
    }

    pub fn deadline(&self, pacer: &Pacer) -> Micros {
        let streams = self.clients.iter().filter_map(|client| client.stream.as_ref());
        let due = streams.filter_map(|stream| stream.deadline(&self.offsets, pacer));
        due.fold(self.ticked_at + CHECK, Micros::min)
    }
}
