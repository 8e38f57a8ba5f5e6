//! Finding a source for an image, and fetching its chunks in order.

mod candidates;
mod judge;
mod silence;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use self::judge::Judge;
pub use self::judge::LONG;
use self::silence::Silence;
pub use self::silence::awaited_for;
use super::download::Download;
use super::{
    Ask, CHUNK_BYTES, ImageId, MAX_DETOURS, Manifest, Message, Output, Outputs, Presence, Site,
    Stock,
};
use crate::fleet_state::Base;
use crate::ids::{Address, MILLI, MemberId, Micros, SECOND};

/// How long the region's nodes have to say what they could give, and how many are asked.
const QUORUM_ROUND: Micros = 200 * MILLI;
const CANVASSED: usize = 32;
pub const REPEAT_ASK: Micros = 300 * MILLI;
/// A candidate is given up after this long without a word. A new connection takes two round trips.
const ASK_SILENCE: Micros = 2 * SECOND;
/// ...or after this long without an offer.
const ASK_PATIENCE: Micros = 120 * SECOND;
/// ...or after this long, if it keeps a joiner waiting. Another donor may be free.
const JOINER_PATIENCE: Micros = 10 * SECOND;
/// A few regions can pass an offer on in this time.
const FAR_CIRCLE: Micros = 4 * SECOND;
/// The source hears from its client at least this often.
const REPEAT_FETCH: Micros = SECOND;
/// A source that answers is given up after this long without a chunk, and all the time that a new
/// start would waste.
const SOURCE_STALL: Micros = 20 * SECOND;
/// The same, while the source says that chunks are on their way: one chunk at 3.5 kbit/s.
const LINK_STALL: Micros = 600 * SECOND;
/// How many witnesses are called at once.
const CALLED: usize = 3;
/// An image whose chunk fails its check this often in a row is damaged at its source.
const MAX_BAD_CHUNKS: u32 = 3;

/// Where a node is with the snapshot that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Looking,
    /// Sizes are before compression. The total is zero while it is not known.
    Fetching {
        from: Address,
        done: u64,
        total: u64,
        left: Option<Micros>,
    },
    Installing {
        total: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    address: Address,
    far: bool,
    relay: bool,
    insist: bool,
}

/// The start of an image, which the host kept over a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Partial {
    pub image: ImageId,
    pub source: Address,
    pub chunks: u64,
}

/// The node that is being asked or fetched from.
struct Contact {
    to: Candidate,
    silence: Silence,
    /// When it was first asked, or last gave a chunk.
    gained_at: Micros,
    repeat_at: Micros,
}

impl Contact {
    fn new(now: Micros, to: Candidate) -> Self {
        Self { to, silence: Silence::since(now), gained_at: now, repeat_at: now }
    }
}

enum Stage {
    Canvassing {
        until: Micros,
        answers: BTreeMap<Address, Presence>,
        asked: usize,
    },
    Asking(Contact),
    Downloading(Contact),
    /// Every chunk is stored.
    Whole,
    Installing,
    Exhausted,
}

pub struct Fetch {
    pub expelled: bool,
    /// What this node holds, while it would take an image of changes.
    pub held: Option<Base>,
    pub partial: Option<Partial>,
    /// See [`Ask::joiner`].
    pub joiner: Option<MemberId>,
    /// The last node that kept answering and made no offer. It is asked after the others.
    pub stuck: Option<Address>,
    /// Whether any running node's image would do, since this node has nothing to keep.
    takes_any: bool,
    pub site: Site,
    donors: Vec<Address>,
    candidates: VecDeque<Candidate>,
    tried: BTreeSet<Candidate>,
    /// Those who pointed elsewhere, the latest last. They hold the image too.
    referrers: Vec<Candidate>,
    /// Those who could take the source's place, and whether each has its image.
    rivals: Vec<(Candidate, bool)>,
    /// Those that were admitted and had yet to start when a joiner's image was made. Any may since
    /// have become a donor, while the first few are still busy with the crowd.
    fellows: VecDeque<Candidate>,
    judge: Judge,
    /// See [`silence`]. The last that answered is first, and the others take turns.
    witnesses: Vec<Address>,
    /// Those of them that are neighbours, while the source is far. They show nothing of the link to
    /// it, so each counts only if it could give an image itself.
    bystanders: Vec<Address>,
    /// The rival that has won its trial, until an offer is taken.
    winner: Option<Address>,
    /// The source that it has turned away from. It is told once another has taken its place.
    former: Option<(Address, ImageId)>,
    /// When the host was given the chunk that it is storing.
    storing_since: Micros,
    /// Neighbours for detours.
    helpers: Vec<Address>,
    /// It leaves one slow donor at most, since all of them may be slow.
    has_left_slow: bool,
    stall: Micros,
    stage: Stage,
    download: Option<Download>,
}

impl Fetch {
    pub fn new(
        now: Micros,
        donors: Vec<Address>,
        site: Site,
        expelled: bool,
        takes_any: bool,
        who: &Message,
        out: &mut Outputs,
    ) -> Self {
        let has_near_donor = donors.iter().any(|donor| site.neighbours.contains(donor));
        // An empty node can take any neighbour's image, so it looks for the least busy.
        let is_settled = has_near_donor && (expelled || !takes_any);
        let asked = if is_settled { 0 } else { site.neighbours.len().min(CANVASSED) };
        out.extend(site.neighbours[..asked].iter().map(|peer| Output::Send(*peer, who.clone())));
        Self {
            expelled,
            held: None,
            partial: None,
            joiner: None,
            stuck: None,
            takes_any,
            helpers: site.neighbours.iter().copied().take(MAX_DETOURS).collect(),
            site,
            donors,
            candidates: VecDeque::new(),
            tried: BTreeSet::new(),
            referrers: Vec::new(),
            rivals: Vec::new(),
            fellows: VecDeque::new(),
            judge: Judge::default(),
            witnesses: Vec::new(),
            bystanders: Vec::new(),
            winner: None,
            former: None,
            storing_since: 0,
            has_left_slow: false,
            stall: SOURCE_STALL,
            stage: Stage::Canvassing { until: now + QUORUM_ROUND, answers: BTreeMap::new(), asked },
            download: None,
        }
    }

    pub fn presence(&self) -> Presence {
        match &self.stage {
            Stage::Downloading(_) | Stage::Whole | Stage::Installing => Presence::Fetching,
            Stage::Asking(contact) if !contact.to.relay || contact.to.far => Presence::Asking,
            _ => Presence::Looking,
        }
    }

    pub fn image(&self) -> Option<ImageId> {
        self.download.as_ref().map(|download| download.image)
    }

    pub fn is_downloading(&self, image: ImageId) -> bool {
        self.image() == Some(image) && !self.is_installing()
    }

    /// See [`Judge::stock_for_client`].
    pub fn stock_for_client(&self) -> Stock {
        self.judge.stock_for_client()
    }

    pub fn is_installing(&self) -> bool {
        matches!(self.stage, Stage::Installing)
    }

    pub fn is_asking(&self, peer: Address) -> bool {
        matches!(&self.stage, Stage::Asking(contact) if contact.to.address == peer)
    }

    /// Whether this node could be waiting, through other relays, for `asker`. Every such circle either
    /// leaves a region or has a step from a lower address to a higher one, so refusing those steps breaks it.
    pub fn may_wait_for(&self, now: Micros, asker: Address, is_far: bool) -> bool {
        let Stage::Asking(Contact { to, gained_at, .. }) = &self.stage else { return false };
        to.relay
            && match is_far {
                true => now >= gained_at + FAR_CIRCLE,
                false => !to.far && asker < self.site.address && now >= gained_at + ASK_SILENCE,
            }
    }

    /// A neighbour that asks is looking too, though it may just have said that it was not.
    pub fn on_canvassed(&mut self, by: Address, out: &mut Outputs) {
        self.add_helper(by, out);
        if let Stage::Canvassing { answers, asked, .. } = &mut self.stage
            && answers.insert(by, Presence::Looking).is_none()
            && !self.site.neighbours.contains(&by)
        {
            *asked += 1;
        }
    }

    pub fn add_helper(&mut self, neighbour: Address, out: &mut Outputs) {
        if self.helpers.len() < MAX_DETOURS && !self.helpers.contains(&neighbour) {
            self.helpers.push(neighbour);
            self.name_helpers(out);
        }
    }

    fn name_helpers(&self, out: &mut Outputs) {
        if let (Stage::Downloading(contact), Some(image)) = (&self.stage, self.image())
            && contact.to.far
        {
            let helpers = Message::Helpers(image, self.helpers.clone());
            out.push_back(Output::Send(contact.to.address, helpers));
        }
    }

    pub fn on_reply(&mut self, now: Micros, from: Address, mut reply: Message, out: &mut Outputs) {
        let from = reply.route_mut().and_then(|route| route.source).unwrap_or(from);
        let contact = match (&mut self.stage, &reply) {
            (Stage::Canvassing { answers, .. }, Message::Here(presence)) => {
                answers.insert(from, *presence);
                return;
            }
            (Stage::Downloading(contact), Message::Here(presence))
                if contact.to.address != from =>
            {
                let counts =
                    matches!(presence, Presence::Ready(_)) || !self.bystanders.contains(&from);
                let witness = self.witnesses.iter().position(|it| *it == from);
                if let Some(at) = witness.filter(|_| counts && contact.silence.is_quiet(now)) {
                    self.witnesses.swap(0, at);
                    contact.silence.on_witness(now);
                }
                if matches!(presence, Presence::Ready(_)) {
                    self.on_ready(now, from);
                }
                return;
            }
            (Stage::Downloading(contact), Message::Filler(_)) => {
                let slow = contact.to;
                if let Some(rival) = self.judge.on_filler(now, from, out) {
                    self.turn_to(now, rival, slow);
                }
                return;
            }
            (Stage::Asking(contact) | Stage::Downloading(contact), _) => contact,
            _ => return,
        };
        if contact.to.address != from {
            return;
        }
        // An outage is neither a stall nor a low rate.
        if let Some((length, recovery)) = contact.silence.end(now) {
            contact.gained_at = now.min(contact.gained_at + length);
            self.judge.begin_at(now + recovery);
        }
        let (to, since, asking) = (contact.to, contact.gained_at, self.is_asking(from));
        match reply {
            Message::No if asking => self.ask_next(now),
            Message::NotYet if asking && now >= since + JOINER_PATIENCE => self.ask_next(now),
            Message::No => {
                self.lose_source(to);
                // A relay that has changed donors has another image, and is still the best placed.
                if to.relay {
                    self.tried.remove(&to);
                    self.candidates.push_front(to);
                }
                self.ask_next(now);
            }
            Message::Wait => self.stall = SOURCE_STALL,
            Message::Sending => self.stall = LINK_STALL,
            Message::Stock(stock) => self.judge.on_stock(stock),
            Message::Slow if !asking => self.leave_slow(now, to, out),
            Message::Elsewhere { near, far } if asking => self.follow(now, to, near, far),
            Message::Chunk { image, index, data, route } if !asking => {
                if let Some(download) = self.download.as_mut().filter(|it| it.image == image) {
                    download.got.push(route.serial);
                    self.judge.on_chunk(data.len());
                    download.on_chunk(index, data);
                    self.go_on(now, out);
                }
            }
            Message::Probe(route) if !asking => {
                self.download.iter_mut().for_each(|download| download.got.push(route.serial));
                self.go_on(now, out);
            }
            _ => {}
        }
    }

    /// Starts to fetch from the node that was being asked. Says whether the image is a new one.
    pub fn accept(
        &mut self,
        now: Micros,
        offer: &Manifest,
        rng: &mut fastrand::Rng,
        out: &mut Outputs,
    ) -> bool {
        let Stage::Asking(Contact { to, .. }) = self.stage else { return false };
        self.stage = Stage::Downloading(Contact::new(now, to));
        let former = self.former.take().filter(|(former, _)| *former != to.address);
        out.extend(former.map(|(former, image)| Output::Send(former, Message::Leave(image))));
        self.list_rivals(to, offer, rng);
        self.judge.on_new_source(now);
        self.winner = None;
        let is_new = self.image() != Some(offer.id);
        if is_new {
            // With all of them the source would take this node for finished.
            let partial = self.partial.take().filter(|partial| partial.image == offer.id);
            let kept = partial.map_or(0, |partial| partial.chunks.min(offer.chunks() - 1));
            self.download = Some(Download::new(now, offer, kept));
        }
        self.download.iter_mut().for_each(|download| download.got.clear());
        self.name_helpers(out);
        self.go_on(now, out);
        is_new
    }

    /// Stores the next chunk if it has come, and otherwise tells the source that it has not.
    fn go_on(&mut self, now: Micros, out: &mut Outputs) {
        if let (Stage::Downloading(contact), Some(download)) = (&mut self.stage, &mut self.download)
        {
            contact.repeat_at = now + REPEAT_FETCH;
            self.storing_since = now;
            let store = download.next_store().filter(|_| download.have < download.chunks);
            out.push_back(
                store.unwrap_or_else(|| Output::Send(contact.to.address, download.receipt())),
            );
        }
    }

    pub fn on_stored(&mut self, now: Micros, image: ImageId, bytes: usize, out: &mut Outputs) {
        let Some(download) = self.download.as_mut().filter(|d| d.image == image) else { return };
        download.bytes += bytes as u64;
        self.judge.on_stored(now.saturating_sub(self.storing_since));
        (download.have, download.bad_chunks) = (download.have + 1, 0);
        let is_whole = download.have == download.chunks;
        download.has_gained = download.have > download.kept;
        self.go_on(now, out);
        if is_whole {
            self.stage = Stage::Whole;
        } else if let Stage::Downloading(contact) = &mut self.stage {
            (contact.silence, contact.gained_at) = (Silence::since(now), now);
        }
    }

    /// Tells the source that no more of `image` is wanted, if that is being fetched.
    pub fn leave(&self, image: ImageId, out: &mut Outputs) -> bool {
        let Stage::Downloading(contact) = &self.stage else { return false };
        let is_fetched = self.image() == Some(image);
        out.extend(is_fetched.then_some(Output::Send(contact.to.address, Message::Leave(image))));
        is_fetched
    }

    /// Gives the image once, when it is whole.
    pub fn begin_install(&mut self) -> Option<ImageId> {
        matches!(self.stage, Stage::Whole).then(|| self.stage = Stage::Installing)?;
        self.image()
    }

    /// The next chunk of `image`, if it is one that the host kept.
    pub fn next_kept(&self, image: ImageId) -> Option<u64> {
        let download = self.download.as_ref().filter(|download| download.image == image)?;
        (download.have < download.kept).then_some(download.have)
    }

    /// The next chunk is the last.
    pub fn end(&mut self, image: ImageId) {
        if let Some(download) = self.download.as_mut().filter(|d| d.image == image) {
            download.chunks = download.have + 1;
            download.total_bytes = download.chunks * CHUNK_BYTES as u64;
        }
    }

    /// Asks for a bad chunk again, unless it has been bad too often.
    pub fn retry_chunk(&mut self, now: Micros, out: &mut Outputs) -> bool {
        self.download.iter_mut().for_each(|download| download.kept = 0);
        self.go_on(now, out);
        self.download.as_mut().is_some_and(|download| {
            download.bad_chunks += 1;
            download.bad_chunks < MAX_BAD_CHUNKS
        })
    }

    /// Returns false when nobody is left to ask.
    pub fn tick(&mut self, now: Micros, avoid: Option<ImageId>, out: &mut Outputs) -> bool {
        match &mut self.stage {
            Stage::Canvassing { until, answers, asked }
                if now >= *until || answers.len() >= *asked =>
            {
                let answers = std::mem::take(answers);
                self.choose(&answers);
                self.ask_next(now);
            }
            Stage::Asking(c)
                if now >= (c.silence.heard_at() + ASK_SILENCE).min(c.gained_at + ASK_PATIENCE) =>
            {
                if now >= c.gained_at + ASK_PATIENCE {
                    self.stuck = Some(c.to.address);
                }
                self.ask_next(now);
            }
            Stage::Downloading(_) => self.watch_source(now, out),
            _ => {}
        }
        if let Stage::Asking(contact) = &mut self.stage
            && now >= contact.repeat_at
        {
            contact.repeat_at = now + REPEAT_ASK;
            let Candidate { address, far, relay, insist } = contact.to;
            let resume = self.download.as_ref().map(|download| (download.image, download.have));
            let resume = resume.or(self.partial.map(|partial| (partial.image, partial.chunks)));
            let (region, held) = (self.site.region.clone(), self.held.clone());
            let helpers = if far { self.helpers.clone() } else { Vec::new() };
            let joiner = self.joiner;
            let ask = Ask { region, far, relay, insist, avoid, resume, held, helpers, joiner };
            out.push_back(Output::Send(address, Message::Ask(ask)));
        }
        !matches!(self.stage, Stage::Exhausted)
    }

    fn watch_source(&mut self, now: Micros, out: &mut Outputs) {
        let (Stage::Downloading(contact), Some(download)) = (&mut self.stage, &self.download)
        else {
            return;
        };
        let Contact { to, silence, gained_at, repeat_at } = *contact;
        let spent = gained_at - download.began;
        if silence.is_gone(now, spent) || silence.heard_at() >= gained_at + self.stall + spent {
            self.lose_source(to);
            return self.ask_next(now);
        }
        if contact.silence.take_call(now) {
            let called = self.witnesses.iter().take(CALLED);
            out.extend(called.map(|witness| Output::Send(*witness, Message::Who)));
            if let Some(others) = self.witnesses.get_mut(1..).filter(|it| it.len() >= CALLED) {
                others.rotate_left(CALLED - 1);
            }
        } else if !silence.is_quiet(now) && self.judge.tick(now, download, &self.rivals, out) {
            self.call_fellows(out);
        }
        if now >= repeat_at {
            self.go_on(now, out);
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        match &self.stage {
            Stage::Canvassing { until, .. } => Some(*until),
            Stage::Asking(contact) => Some(contact.repeat_at),
            Stage::Downloading(contact) => Some(contact.repeat_at.min(contact.silence.call_at())),
            Stage::Whole | Stage::Installing => None,
            Stage::Exhausted => Some(0),
        }
    }

    pub fn progress(&self, now: Micros) -> Progress {
        match (&self.stage, &self.download) {
            (Stage::Downloading(contact), Some(download)) if download.total_bytes == u64::MAX => {
                let done = download.have * CHUNK_BYTES as u64;
                Progress::Fetching { from: contact.to.address, done, total: 0, left: None }
            }
            (Stage::Downloading(contact), Some(download)) => Progress::Fetching {
                from: contact.to.address,
                done: download.have * CHUNK_BYTES as u64,
                total: download.total_bytes,
                left: (now - download.began)
                    .saturating_mul(download.chunks - download.have)
                    .checked_div(download.have),
            },
            (Stage::Whole | Stage::Installing, Some(download)) => {
                Progress::Installing { total: download.total_bytes }
            }
            _ => Progress::Looking,
        }
    }
}
