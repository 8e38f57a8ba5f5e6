//! Who sends a snapshot to whom, and how fast.
//!
//! A donor makes one *image* of itself for all who ask. A node that fetches an image keeps the
//! compressed chunks and passes them on as they come. Each source feeds one node of a region and
//! sends later askers to that node, so a region's nodes form a chain behind one WAN copy, and all
//! finish at about the same time. That copy crosses on several nodes' links at once: see `stream`.
//!
//! A node leaves a source only for one that has proved better: see `fetch::judge` and `fetch::silence`.
//! And a donor whose clients are slow makes another image for those whom theirs does not suit.
//!
//! A *joiner* must get no value that was deleted before it came. It would replay such a delete on an
//! older image, and find the value in a log. So it takes only an image that has its own admission,
//! and none of the log. Those admitted before an image was begun share it, and the rest go to another donor.
//!
//! The host gives a [`Transfer`] each message and each result of its own work, calls
//! [`Transfer::tick`] when [`Transfer::deadline`] comes, and after each call carries out every
//! [`Output`].

mod accusation;
mod download;
mod fetch;
mod gathering;
mod giving;
mod kept_side;
mod message;
mod meter;
mod pacer;
mod places;
mod sampling;
mod source;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use self::accusation::Accusation;
use self::fetch::{Fetch, REPEAT_ASK};
pub use self::fetch::{Partial, Progress};
use self::gathering::Gathering;
use self::kept_side::{KeptSide, STAND_INS};
pub use self::message::{
    Ask, CHUNK_BYTES, FILLER_BYTES, ImageId, Manifest, Message, Presence, Route, Stock,
};
use self::pacer::Pacer;
use self::sampling::Sampling;
use self::source::Source;
use crate::fleet_state::{Base, FleetState, Install};
use crate::ids::{Address, MemberId, Micros, SECOND, TxnId};
use crate::state::State;

/// An expelled node stops waiting for a write that no donor has once its author has been silent,
/// and the donors have got no nearer to it, for this long.
const AUTHOR_SILENCE: Micros = 10 * SECOND;

/// With the direct path, three fill a source's link. The others stand in for those that fail.
const MAX_DETOURS: usize = 5;

/// Where a node stands, for choosing the sources of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    pub address: Address,
    pub region: String,
    /// The live peers of its region.
    pub neighbours: Vec<Address>,
    /// A member on the other side of a fork, if an operator has ordered this node over to that side.
    pub gives_way_to: Option<MemberId>,
    /// It came empty, has no image yet, and asks to be admitted. A node that rebuilds its files asks
    /// only afterwards.
    pub is_joining: bool,
}

/// The most that a node sends of images, in bytes a second. Zero means no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    pub total: u64,
    /// The part of it that may go to other regions.
    pub far: u64,
}

impl Default for Budget {
    /// Four fifths of a 1 Gbit/s link that carries 300 Mbit/s between regions.
    fn default() -> Self {
        Self { total: 100_000_000, far: 30_000_000 }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Output {
    Send(Address, Message),
    /// Send a stored chunk as a [`Message::Chunk`].
    SendChunk {
        to: Address,
        image: ImageId,
        index: u64,
        route: Route,
    },
    /// Send a [`Message::Probe`], which must not overtake the image's chunks.
    SendProbe {
        to: Address,
        image: ImageId,
        route: Route,
    },
    /// Make an image of this node. Call [`Transfer::on_made`], then [`Transfer::on_stored`] for
    /// each chunk, or [`Transfer::on_broken`].
    ///
    /// Without the log it is for joiners, and must have no other copy of a deleted value either.
    Make {
        image: ImageId,
        with_log: bool,
    },
    /// The same for an image of this node's changes, less the base. Call [`Transfer::on_last`]
    /// before its last chunk is stored, as must a node that fetches it.
    ///
    /// With `or_pages`, which is the bytes a second that could go to the asker, call
    /// [`Transfer::make_pages`] instead if those would be quicker.
    MakeChanges {
        image: ImageId,
        base: Base,
        or_pages: Option<u64>,
    },
    /// Get ready to store this image's chunks, or call [`Transfer::on_broken`]. If it `replaces`
    /// the node's state, nothing is to be merged.
    Receive {
        manifest: Box<Manifest>,
        replaces: bool,
    },
    /// Check and store the next chunk. Call [`Transfer::on_stored`], [`Transfer::on_bad_chunk`]
    /// or [`Transfer::on_broken`].
    Store {
        image: ImageId,
        index: u64,
        data: Bytes,
    },
    /// The image shows that this node's state cannot be kept, so it must stop answering.
    LeftOut,
    /// The node is retired, but its state can be kept: do as for the engine's `Action::JoinAnew`.
    Rejoin,
    /// Every chunk is stored. Install the image, then call [`Transfer::on_finished`].
    Install(ImageId),
    /// No donor gave an image.
    Failed,
    /// Delete the image, and stop making it.
    Drop(ImageId),
}

type Outputs = VecDeque<Output>;

pub struct Transfer {
    me: MemberId,
    state: State,
    load: u8,
    /// Its rows may be wrong, so it gives no image of itself.
    is_suspect: bool,
    /// This node's image of itself.
    own: Option<Source>,
    /// Its older ones, which take no new clients, and are kept for slow or silent ones.
    outdated: Vec<Source>,
    sampling: Sampling,
    /// Another node's image.
    fetched: Option<Source>,
    /// The one before that, which slower nodes are still fetching from here.
    earlier: Option<Source>,
    fetch: Option<Fetch>,
    /// Members who were told to wait until this node has an offer, and when they last asked.
    waiting: BTreeMap<Address, (Ask, Micros)>,
    /// When to look again whether the image is still needed.
    review_at: Micros,
    /// For the next fetch.
    partial: Option<Partial>,
    /// The last image that was installed or found useless.
    avoid: Option<ImageId>,
    /// Until when an expelled node waits for each transaction that an offer lacked, and the most
    /// that an offer has had of its origin.
    awaited: BTreeMap<TxnId, (Micros, u64)>,
    /// An image of changes was begun and never installed, so the next search is for pages.
    changes_failed: bool,
    /// Its last search was a joiner's. Later joiners cannot use that image, but can use one of this node.
    has_joined: bool,
    /// A donor that the last search waited for in vain.
    stuck: Option<Address>,
    accusation: Option<Accusation>,
    kept_side: KeptSide,
    gathering: Gathering,
    /// As of the last search.
    neighbours: Vec<Address>,
    pacer: Pacer,
    rng: fastrand::Rng,
    out: Outputs,
}

impl Transfer {
    pub fn new(me: MemberId, budget: Budget, seed: u64) -> Self {
        Self {
            me,
            state: State::Waiting,
            load: 0,
            is_suspect: false,
            own: None,
            outdated: Vec::new(),
            sampling: Sampling::default(),
            fetched: None,
            earlier: None,
            fetch: None,
            waiting: BTreeMap::new(),
            review_at: 0,
            partial: None,
            avoid: None,
            awaited: BTreeMap::new(),
            changes_failed: false,
            has_joined: false,
            stuck: None,
            accusation: None,
            kept_side: KeptSide::default(),
            gathering: Gathering::default(),
            neighbours: Vec::new(),
            pacer: Pacer::new(budget),
            rng: fastrand::Rng::with_seed(seed),
            out: Outputs::new(),
        }
    }

    pub fn set_state(&mut self, state: State) {
        self.state = state;
        self.offer_install();
    }

    /// Call it with `true` while the node refuses a table. Those who are fetching its image go elsewhere.
    pub fn set_suspect(&mut self, is_suspect: bool) {
        self.is_suspect = is_suspect;
        if is_suspect {
            let own = self.own.take().into_iter().chain(self.outdated.drain(..));
            own.for_each(|own| own.give_up(&mut self.out));
        }
    }

    /// What a replaced node has shown may vanish, so it must have stopped answering first.
    fn offer_install(&mut self) {
        let may_begin = |fetch: &&mut Fetch| !fetch.expelled || self.state == State::Expelled;
        let whole = self.fetch.as_mut().filter(may_begin).and_then(Fetch::begin_install);
        self.out.extend(whole.map(Output::Install));
    }

    /// The share of its machine that this node uses. It is rounded so that nodes which ask at about
    /// the same time choose the same donor.
    pub fn set_load(&mut self, share: f64) {
        self.load = (share * 20.0) as u8;
    }

    /// The next search tries to finish this image. If it does, the host stores the chunks that it
    /// kept after the [`Output::Receive`], as [`Transfer::next_kept`] names them.
    pub fn resume(&mut self, partial: Partial) {
        self.partial = Some(partial);
    }

    pub fn next_kept(&self, image: ImageId) -> Option<u64> {
        self.fetch.as_ref()?.next_kept(image)
    }

    /// Starts to look for an image, as the engine's `Action::Snapshot` asks.
    pub fn start(
        &mut self,
        now: Micros,
        mut donors: Vec<Address>,
        site: Site,
        expelled: bool,
        held: &FleetState,
    ) {
        self.neighbours.clone_from(&site.neighbours);
        self.has_joined = site.is_joining;
        self.kept_side.set_order(site.gives_way_to);
        let is_new = |it: &Address| *it != site.address && !donors.contains(it);
        let stand_ins = self.kept_side.addresses().filter(is_new);
        donors.extend(self.rng.choose_multiple(stand_ins, STAND_INS));
        let takes_any = expelled || held.is_empty();
        let who = self.avoid.map_or(Message::Who, Message::WhoElse);
        let mut fetch = Fetch::new(now, donors, site, expelled, takes_any, &who, &mut self.out);
        // Only a whole image shows a copied disk whether it holds a branch.
        let takes_changes = !std::mem::take(&mut self.changes_failed) && !takes_any;
        fetch.held = (held.has_started(self.me) && takes_changes).then(|| held.base());
        (fetch.partial, fetch.stuck) = (self.partial.take(), self.stuck.take());
        fetch.joiner = fetch.site.is_joining.then_some(self.me);
        self.fetch = Some(fetch);
        self.tick(now);
    }

    pub fn on_message(
        &mut self,
        now: Micros,
        from: Address,
        mut message: Message,
        held: &FleetState,
    ) {
        let is_for_another = message.route_mut().is_some_and(|route| !route.ahead.is_empty());
        match message {
            // A donor needs its link for its own image, so it lets no new detour open.
            Message::Probe(_)
                if is_for_another && self.own.as_ref().is_some_and(Source::is_busy) => {}
            _ if is_for_another => self.pacer.forward(from, message),
            Message::Who => self.on_who(from, None),
            Message::WhoElse(image) => self.on_who(from, Some(image)),
            Message::AreYouReady => {
                if let ready @ Presence::Ready(_) = self.presence() {
                    self.out.push_back(Output::Send(from, Message::Here(ready)));
                }
            }
            Message::Ask(ask) => {
                if let Some(fetch) = self.fetch.as_mut().filter(|_| !ask.far) {
                    fetch.add_helper(from, &mut self.out);
                }
                let answer = self.on_ask(now, from, ask, held);
                self.out.push_back(Output::Send(from, answer));
            }
            Message::Fetch { image, have, got } => self.on_fetch(now, from, image, have, &got),
            Message::Sample { fillers, far } => self.on_sample(now, from, fillers, far, held),
            Message::Helpers(image, theirs) => {
                self.source(image).into_iter().for_each(|s| s.add_detours(from, &theirs));
            }
            Message::Leave(image) => self.source(image).into_iter().for_each(|s| s.leave(from)),
            Message::WillYouSend(id) => {
                let will = self.state != State::Expelled && held.contains(id);
                self.out.push_back(Output::Send(from, Message::WillSend(id, will)));
            }
            // Its silence counts from the next question, however long the next offer takes.
            Message::WillSend(id, true) => drop(self.awaited.remove(&id)),
            Message::WillSend(id, false) => {
                self.awaited.entry(id).and_modify(|it| it.0 = now);
            }
            Message::Offer(manifest) => self.on_offer(now, from, manifest, held),
            reply => {
                if let Some(fetch) = &mut self.fetch {
                    fetch.on_reply(now, from, reply, &mut self.out);
                }
                self.drop_needless(now, held);
            }
        }
        self.tick(now);
    }

    /// Ends a download once pulls have brought all that the image has. Seals wait for as long as it lasts.
    fn drop_needless(&mut self, now: Micros, held: &FleetState) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + SECOND;
        let Some(offer) = self.fetched.as_ref().and_then(Source::manifest) else { return };
        let is_needless = |fetch: &mut Fetch| {
            !fetch.expelled
                && self.state != State::Expelled
                && !offer.fleet_state.is_ahead_anywhere(held)
                && fetch.leave(offer.id, &mut self.out)
        };
        if self.fetch.take_if(is_needless).is_some() {
            (self.avoid, self.changes_failed) = (Some(offer.id), false);
            self.fetched.take().into_iter().for_each(|source| source.give_up(&mut self.out));
            self.out.push_back(Output::Failed);
        }
    }

    fn on_who(&mut self, from: Address, avoid: Option<ImageId>) {
        // After a split of many sides, all still have the image of the last round.
        let is_avoided = self.fetched.as_ref().is_some_and(|it| Some(it.id) == avoid);
        let presence = match self.presence() {
            Presence::Fetching if is_avoided => Presence::Nothing,
            presence => presence,
        };
        self.out.push_back(Output::Send(from, Message::Here(presence)));
        self.fetch.iter_mut().for_each(|fetch| fetch.on_canvassed(from, &mut self.out));
    }

    fn presence(&self) -> Presence {
        let is_ready = self.state == State::Ready && !self.is_suspect;
        match (&self.fetch, &self.fetched) {
            (Some(fetch), _) => fetch.presence(),
            (None, Some(source)) if !is_ready || !self.has_joined || source.is_busy() => {
                Presence::Fetching
            }
            (None, _) if is_ready => Presence::Ready(self.load),
            (None, _) => Presence::Nothing,
        }
    }

    fn source(&mut self, image: ImageId) -> Option<&mut Source> {
        let sources = [&mut self.own, &mut self.fetched, &mut self.earlier];
        sources.into_iter().flatten().chain(&mut self.outdated).find(|source| source.id == image)
    }

    fn sources(&self) -> impl Iterator<Item = &Source> {
        [&self.own, &self.fetched, &self.earlier].into_iter().flatten().chain(&self.outdated)
    }

    fn is_own(&self, image: ImageId) -> bool {
        self.own.iter().chain(&self.outdated).any(|own| own.id == image)
    }

    fn on_offer(&mut self, now: Micros, from: Address, offer: Box<Manifest>, held: &FleetState) {
        let is_own = self.is_own(offer.id);
        let Some(fetch) = self.fetch.as_mut().filter(|fetch| fetch.is_asking(from)) else { return };
        let lacks_part = |begun: &Manifest| begun.fleet_state.is_ahead_anywhere(&offer.fleet_state);
        let begun = self.fetched.as_ref().and_then(Source::manifest);
        if fetch.is_trying_stranger() && begun.is_some_and(lacks_part) {
            return fetch.pass_over(now, offer.id, &mut self.out);
        }
        // The node may have stepped down since the fetch began.
        let may_be_kept = self.kept_side.on_offer(&offer) && offer.fleet_state.is_retired(self.me);
        let is_overruled = may_be_kept
            && fetch.site.gives_way_to.is_some_and(|it| offer.fleet_state.member(it).is_some());
        let expelled = fetch.expelled || self.state == State::Expelled || is_overruled;
        let plan = offer.plan(held, self.me, expelled);
        let is_forked = held.has_forked(&offer.fleet_state);
        // The member that gave the order may have left its side since.
        let is_ordered_side = is_overruled || is_forked && may_be_kept;
        if is_overruled {
            self.kept_side.remember(&offer);
        }
        if plan != Install::Replace {
            self.accusation.iter_mut().for_each(|it| it.on_dissent(now, offer.owner));
        }
        let useful = match plan {
            _ if offer.db_bytes == 0 || offer.db_bytes > offer.total_bytes => false,
            _ if fetch.joiner.is_some_and(|me| !offer.suits_joiner(me)) => false,
            // A relay may offer an expelled node the image that it made itself.
            _ if is_own => false,
            // It would join the side that it has been ordered to leave, as a new member.
            _ if expelled && fetch.site.gives_way_to.is_some() && !is_ordered_side => false,
            Install::Refuse(_) => false,
            Install::Merge(_) => offer.fleet_state.is_ahead_anywhere(held),
            Install::Replace
                if !expelled
                    && held.needs_second_opinion(&offer.fleet_state, self.me)
                    && !Accusation::is_upheld(
                        &mut self.accusation,
                        now,
                        from,
                        &offer,
                        (held, self.me),
                    ) =>
            {
                let others = offer.fleet_state.members().filter(|(id, _)| *id != self.me);
                fetch.ask_also(from, others.map(|(_, it)| it.member_info.address), &mut self.rng);
                false
            }
            Install::Replace if offer.lets_rejoin(held, self.me) => {
                self.out.extend([Output::LeftOut, Output::Rejoin]);
                false
            }
            Install::Replace => {
                self.out.extend((!fetch.expelled).then_some(Output::LeftOut));
                (fetch.expelled, fetch.held) = (true, None);
                // The image may be old, or its donor behind. Taking it would send reads backwards.
                // But no transaction crosses a fork, however willing its author is.
                let mut awaited = held.awaited_by(&offer.fleet_state, self.me);
                awaited.retain(|(_, author)| !is_forked && *author != fetch.site.address);
                awaited.retain(|(id, _)| {
                    let offered = (now + AUTHOR_SILENCE, offer.fleet_state.version(id.origin));
                    let wait = self.awaited.entry(*id).or_insert(offered);
                    if offered.1 > wait.1 {
                        *wait = offered;
                    }
                    now < wait.0
                });
                let ask = |&(id, to): &_| Output::Send(to, Message::WillYouSend(id));
                self.out.extend(awaited.iter().map(ask));
                let rejoins = awaited.is_empty() && offer.lets_rejoin_at_last(held, self.me);
                self.out.extend(rejoins.then_some(Output::Rejoin));
                awaited.is_empty() && !rejoins
            }
        };
        if !useful {
            self.avoid = Some(offer.id);
            // Only a whole image shows a node that it is left out.
            fetch
                .held
                .take_if(|_| offer.base.is_some() && offer.fleet_state.is_ahead_anywhere(held));
            // A donor that has missed a seal can give only its changes. It will not ask a starting
            // node for that seal, so the two would wait for each other.
            let missed_a_seal = offer.fleet_state.prune_point() < held.prune_point();
            if missed_a_seal && offer.base.is_none() && !expelled && held.has_started(self.me) {
                fetch.held.get_or_insert_with(|| held.base());
            }
            return fetch.decline(now, offer.id, &mut self.out);
        }
        if fetch.accept(now, &offer, &mut self.rng, &mut self.out) {
            self.changes_failed = offer.base.is_some();
            let mut source = Source::new(now, offer.id, offer.base.clone());
            source.describe(now, *offer.clone(), &mut self.out);
            let ended = match self.fetched.replace(source) {
                Some(old) if old.is_busy() && old.is_whole() && old.base.is_some() => {
                    self.earlier.replace(old)
                }
                old => old,
            };
            ended.into_iter().for_each(|old| old.give_up(&mut self.out));
            self.out.push_back(Output::Receive { manifest: offer, replaces: fetch.expelled });
            // Or each level of a tree would wait for them to ask again.
            for (asker, (ask, at)) in std::mem::take(&mut self.waiting) {
                if now < at + 2 * REPEAT_ASK {
                    let answer = self.on_ask(now, asker, ask, held);
                    self.out.push_back(Output::Send(asker, answer));
                }
            }
        }
    }

    /// Turns an image of changes, which has yet to be offered, into one of pages.
    pub fn make_pages(&mut self, image: ImageId) {
        if let Some(own) = self.own.as_mut().filter(|own| own.id == image) {
            own.base = None;
            self.out.extend([Output::Drop(image), Output::Make { image, with_log: true }]);
        }
    }

    /// The image of an [`Output::Make`] has been copied, and its chunks follow.
    pub fn on_made(&mut self, now: Micros, manifest: Manifest) {
        if let Some(own) = self.own.as_mut().filter(|own| own.id == manifest.id) {
            own.describe(now, Manifest { owner: self.me, ..manifest }, &mut self.out);
        }
    }

    /// The next chunk of an image of changes is its last.
    pub fn on_last(&mut self, image: ImageId) {
        self.source(image).into_iter().for_each(Source::end);
        self.fetch.iter_mut().for_each(|fetch| fetch.end(image));
    }

    /// The image's next chunk is stored, and has `bytes` when compressed.
    pub fn on_stored(&mut self, now: Micros, image: ImageId, bytes: usize) {
        self.source(image).into_iter().for_each(|source| source.add_chunk(bytes));
        if let Some(fetch) = &mut self.fetch {
            fetch.on_stored(now, image, bytes, &mut self.out);
        }
        self.offer_install();
        self.tick(now);
    }

    /// The chunk of an [`Output::Store`] failed its check.
    pub fn on_bad_chunk(&mut self, now: Micros, image: ImageId) {
        if self.fetch.as_mut().is_some_and(|fetch| !fetch.retry_chunk(now, &mut self.out)) {
            self.avoid = Some(image);
            self.on_broken(image);
        }
    }

    /// This node cannot make, store or read the image.
    pub fn on_broken(&mut self, image: ImageId) {
        for slot in [&mut self.own, &mut self.fetched, &mut self.earlier] {
            slot.take_if(|source| source.id == image);
        }
        self.outdated.retain(|source| source.id != image);
        self.out
            .retain(|output| !matches!(output, Output::Store { image: of, .. } if *of == image));
        self.out.push_back(Output::Drop(image));
        if self.fetch.take_if(|fetch| fetch.is_downloading(image)).is_some() {
            self.out.push_back(Output::Failed);
        }
    }

    /// An [`Output::Install`] has ended. It `has_failed` if the node still lacks what the image has.
    pub fn on_finished(&mut self, image: ImageId, has_failed: bool) {
        // The engine hears of an install first, and may have started the next fetch already.
        self.fetch.take_if(|fetch| fetch.is_installing());
        self.avoid = Some(image);
        self.changes_failed &= has_failed;
        // It lacks what was just installed.
        self.own.iter_mut().for_each(Source::retire);
    }

    pub fn tick(&mut self, now: Micros) {
        if let Some(fetch) = &mut self.fetch
            && let Some(donor) = self.accusation.as_mut().and_then(|it| it.recall(now))
        {
            // Only a whole image can repeat the accusation.
            fetch.held = None;
            fetch.ask_first(donor);
        }
        let (avoid, out) = (self.avoid, &mut self.out);
        if let Some(failed) = self.fetch.take_if(|fetch| !fetch.tick(now, avoid, out)) {
            self.stuck = failed.stuck;
            out.push_back(Output::Failed);
        }
        self.pacer.tick(now, out);
        let needed = self.fetch.as_ref().and_then(Fetch::image);
        for slot in [&mut self.own, &mut self.fetched, &mut self.earlier] {
            let Some(source) = slot else { continue };
            source.tick(now, needed == Some(source.id), &mut self.pacer, out);
            out.extend(slot.take_if(|source| source.is_unused(now)).map(|s| Output::Drop(s.id)));
        }
        self.outdated.iter_mut().for_each(|source| source.tick(now, false, &mut self.pacer, out));
        let unused = self.outdated.extract_if(.., |source| source.is_unused(now));
        out.extend(unused.map(|source| Output::Drop(source.id)));
        // The start of an image that will never be finished would only stall those who took it.
        let abandoned =
            self.fetched.take_if(|source| needed != Some(source.id) && !source.is_whole());
        out.extend(abandoned.map(|source| Output::Drop(source.id)));
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.sources()
            .map(|source| source.deadline(&self.pacer))
            .chain(self.fetch.as_ref().and_then(Fetch::deadline))
            .chain(self.pacer.deadline())
            .min()
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.out.pop_front()
    }

    /// How far the snapshot that this node needs has come.
    pub fn progress(&self, now: Micros) -> Option<Progress> {
        self.fetch.as_ref().map(|fetch| fetch.progress(now))
    }
}
