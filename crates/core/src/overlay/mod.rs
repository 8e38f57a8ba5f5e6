//! Membership and epidemic broadcast (*push*).
//!
//! The engine drives an [`Overlay`] as follows:
//!
//! - It reports every frame with [`Overlay::heard`], and passes on the overlay's own messages.
//! - It calls [`Overlay::tick`] at [`Overlay::deadline`].
//! - After any call, it drains [`Overlay::take_outgoing`] and [`Overlay::take_arrivals`].
//!
//! Push is best effort: it may lose, repeat and reorder fragments. Anti-entropy fetches what is
//! lost.

mod clocks;
mod directory;
mod far_links;
mod members;
mod push;
mod rumours;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::clocks::Reading;
pub use self::clocks::{ClockWarning, Clocks, JUMP_LIMIT};
pub use self::members::EXCUSE;
use self::members::Members;
use self::push::Push;
use crate::ids::{Address, Micros};
use crate::lane::{Lane, if_present};
use crate::txn::Fragment;

type Outbox = Vec<(Address, Message)>;

/// Blends a new round trip into an estimate. Dialling and queues only ever add, so a lower sample
/// is believed at once.
fn smooth(estimate: Option<Micros>, sample: Micros) -> Micros {
    estimate.map_or(sample, |old| sample.min(old + sample.saturating_sub(old) / 8))
}

/// What one node's overlay says to another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Push(push::Message),
    Ping(Ping),
    Pong(Pong),
    /// Who is said to be down, and whether the sender wants to hear what it lacks.
    Rumours {
        counts: Vec<(Address, u32)>,
        answer: bool,
        /// They are only those that changed within so long, and so should the answer's be. Version
        /// 0.6.0 ignores this. It must end its frame, since `None` is left out.
        #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "if_present")]
        within: Option<Micros>,
    },
}

impl Message {
    /// The transactions that it carries.
    pub fn fragments(&self) -> &[Fragment] {
        if let Self::Push(message) = self { message.fragments() } else { &[] }
    }

    /// What a push asks of its receiver, as a word for a log.
    pub fn duty_name(&self) -> Option<&'static str> {
        if let Self::Push(push::Message::Work { duty, .. }) = self {
            Some(duty.name())
        } else {
            None
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Self::Push(message) => message.lane(),
            // On a lossy link, a stream would stall for longer than a ping may take.
            Self::Ping(_) | Self::Pong(_) => Lane::Datagram,
            Self::Rumours { .. } => Lane::Live,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's timer, to be echoed.
    sent: Micros,
    region: String,
    /// The sender counts the receiver among its neighbours.
    chosen: bool,
    wants_peers: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pong {
    sent: Micros,
    clock: Reading,
    region: String,
    /// A digest of the sender's rumours.
    rumours: u32,
    peers: Vec<(Address, String)>,
    /// It must end its frame, since the default is left out.
    #[serde(skip_serializing_if = "Setting::is_default", deserialize_with = "if_present")]
    setting: Setting,
}

/// Where the sender of a pong runs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Setting {
    /// Its region has a thin link.
    has_thin_link: bool,
    /// The same for all nodes that have one clock. Earlier releases end the frame before it.
    #[serde(skip_serializing_if = "is_zero", deserialize_with = "if_present")]
    machine: u32,
}

impl Setting {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

/// Another node, as this one sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub addr: Address,
    pub region: String,
    pub alive: bool,
    /// Known only for the peers that this node probes.
    pub round_trip: Option<Micros>,
}

/// What a member, or whichever node has its address, seems to be doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Serving,
    /// It answers pings, but no client, and does no work for the fleet. It may be starting or joining.
    Waiting,
    Silent,
}

/// Word that the link from another region into this one is full.
#[derive(Clone, Debug)]
pub struct FullLink {
    pub region: String,
    /// It cannot carry even one copy of the writes, so some are not pushed.
    pub is_overloaded: bool,
    pub from: Address,
    /// It comes from that region, so this node is to fetch from there. Otherwise its sender does.
    pub is_mine: bool,
}

/// Which of its region's entries a node is this term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relay {
    /// That of the first plane.
    Main,
    Spare,
}

/// How much room a node has for a relay's work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Well,
    /// Its writer has lately been late.
    Behind,
    /// Its writer has been late for a while.
    Worn,
    Starting,
}

pub struct Overlay {
    members: Members,
    push: Push,
    out: Outbox,
}

impl Overlay {
    /// `now` is a timer that never goes back. Wherever `wall` is asked for, it is the machine's
    /// own clock, without correction.
    pub fn new(me: Address, region: &str, seed: u64, now: Micros) -> Self {
        let members = Members::new(me, region, fastrand::Rng::with_seed(seed), now);
        Self { push: Push::new(&members), members, out: Vec::new() }
    }

    /// Addresses to try when no peer answers.
    pub fn set_seeds(&mut self, seeds: Vec<Address>) {
        self.members.set_seeds(seeds);
    }

    /// Every member's address and region, this node's too once it has joined. It takes time in
    /// proportion to the fleet, so call it only when they change.
    pub fn set_roster(&mut self, roster: Vec<(Address, String)>) {
        self.members.set_roster(roster);
        self.push.on_roster(&self.members);
    }

    /// Lets a node that is short of time leave a relay's work to others. It starts as `Well`.
    pub fn set_health(&mut self, now: Micros, health: Health) {
        self.push.set_health(now, health, &self.members);
    }

    /// Says whether this node speaks for a member, and whether every member tells the fleet so.
    pub fn set_voice(&mut self, now: Micros, has_voice: bool, all_declare: bool) {
        self.members.set_voice(now, has_voice, all_declare);
    }

    /// Names the far peers by which to tell whether this node's own far links work, and says whether it
    /// is in touch with the voters. Without any, it accuses every peer that fails.
    pub fn set_bearings(&mut self, landmarks: Vec<Address>, is_in_touch: bool) {
        self.members.far_links.set_bearings(landmarks, is_in_touch);
    }

    /// Says where the members are that the voters have found dead, if they have lately said.
    pub fn set_condemned(&mut self, condemned: Option<BTreeSet<Address>>) {
        self.members.condemned = condemned;
    }

    /// Whether this node probes every peer itself.
    pub fn is_small(&self) -> bool {
        self.members.is_small()
    }

    /// How long this node usually takes to commit what is pushed. Its region's tick follows that.
    pub fn set_commit_time(&mut self, time: Micros) {
        self.push.set_commit_time(time);
    }

    /// What the transport has just seen of the path to a far peer. While that is clear, late answers only
    /// show that one of the two nodes is busy, and missing batches that they took different ways.
    pub fn set_clear(&mut self, now: Micros, peer: Address, is_clear: bool) {
        self.push.set_clear(now, peer, is_clear);
    }

    /// Whether this node is far behind with what it fetches for its region over a full link.
    pub fn set_behind(&mut self, is_behind: bool) {
        self.push.set_behind(is_behind);
    }

    /// A frame of any kind arrived.
    pub fn heard(&mut self, now: Micros, from: Address) {
        self.members.heard(now, from, &mut self.out);
    }

    /// A connection could not be made, or broke.
    pub fn on_unreachable(&mut self, now: Micros, addr: Address) {
        self.members.fail(now, addr);
        self.push.on_unreachable(now, addr, &self.members);
    }

    pub fn on_message(&mut self, now: Micros, wall: Micros, from: Address, message: Message) {
        // A seed's name may resolve to this very node.
        if from == self.members.directory.me() {
            return;
        }
        self.heard(now, from);
        self.members.clocks.read_own(now, wall);
        match message {
            Message::Push(message) => self.push.on_message(now, from, message, &self.members),
            Message::Ping(ping) => {
                let has_thin_link = self.has_thin_link(now);
                self.members.on_ping((wall, has_thin_link), from, ping, &mut self.out);
            }
            Message::Pong(pong) => {
                self.push.on_pong(from);
                self.members.on_pong(from, pong, &mut self.out);
            }
            Message::Rumours { counts, answer, within } => {
                let counts = self.members.on_rumours(&counts, within);
                if answer && !counts.is_empty() {
                    self.out.push((from, Message::Rumours { counts, answer: false, within: None }));
                }
            }
        }
    }

    /// Spreads a fragment of one of this node's own transactions.
    pub fn broadcast(&mut self, now: Micros, fragment: Fragment) {
        self.push.broadcast(now, fragment);
    }

    pub fn tick(&mut self, now: Micros, wall: Micros) {
        self.members.clocks.read_own(now, wall);
        let is_round = now >= self.members.deadline();
        self.members.tick(now, &mut self.out);
        if is_round {
            self.push.on_round(&self.members);
        }
        self.push.tick(now, &self.members);
    }

    /// When [`Self::tick`] is next due.
    pub fn deadline(&self) -> Micros {
        self.members.deadline().min(self.push.deadline())
    }

    /// Until when nothing that comes from another region would be passed on.
    pub fn rests_until(&self, now: Micros) -> Option<Micros> {
        self.push.rests_until(now)
    }

    pub fn take_outgoing(&mut self) -> Vec<(Address, Message)> {
        self.out
            .extend(self.push.take_outgoing().map(|(to, message)| (to, Message::Push(message))));
        std::mem::take(&mut self.out)
    }

    /// The peers whose links should be kept open, if they have changed.
    pub fn take_open(&mut self) -> Option<Vec<Address>> {
        self.push.take_open()
    }

    /// Whether a link on the way to a peer has lately been full.
    pub fn is_thin(&self, now: Micros, peer: Address) -> bool {
        self.sharers_towards(now, peer) > 1
            || self.members.directory.region_of(peer).is_some_and(|it| self.push.is_thin(now, it))
    }

    /// Whether the link that this node's region shares has lately been full.
    pub fn has_thin_link(&self, now: Micros) -> bool {
        self.push.has_thin_link(now)
    }

    /// How many nodes share this region's link if it is thin, and otherwise one. A routine question that each
    /// could send abroad should go so many times less often.
    pub fn sharers(&self, now: Micros) -> usize {
        let directory = &self.members.directory;
        if self.has_thin_link(now) { directory.regions()[directory.region()].len() } else { 1 }
    }

    /// The same for any thin link on the way to a neighbour.
    pub fn sharers_towards(&self, now: Micros, peer: Address) -> usize {
        let directory = &self.members.directory;
        let abroad = directory.region_of(peer).filter(|it| *it != directory.region());
        abroad.map_or(1, |region| {
            let theirs =
                directory.regions().get(region).filter(|_| self.members.has_thin_link(peer));
            theirs.map_or(1, Vec::len).max(self.sharers(now))
        })
    }

    /// Whether the link from that region has just been said to be full.
    pub fn is_link_full(&self, region: &str) -> bool {
        self.members.is_link_full(region)
    }

    pub fn region_count(&self) -> usize {
        self.members.directory.regions().len()
    }

    pub fn take_full_links(&mut self, now: Micros) -> Vec<FullLink> {
        let links = self.push.take_full_links();
        links.iter().for_each(|it| self.members.on_full_link(now, &it.region));
        links
    }

    /// Sends round the region a fragment that this node has fetched for it.
    pub fn pass_on(&mut self, now: Micros, fragment: &Fragment) {
        self.push.pass_on(now, fragment);
    }

    /// The fragments for this node itself, each with the peer that brought it.
    pub fn take_arrivals(&mut self) -> impl Iterator<Item = (Address, Fragment)> {
        self.push.take_arrivals()
    }

    /// The peers that answer neither pushes nor pings, and whether pushes seem to reach each all the same.
    pub fn unanswered(&self, now: Micros) -> BTreeMap<Address, bool> {
        self.push.unanswered(now).filter(|(peer, _)| !self.is_alive(*peer)).collect()
    }

    /// Whether this node is one of its region's relays, as far as it can tell.
    pub fn relay(&self) -> Option<Relay> {
        self.push.relay(&self.members)
    }

    /// The node of this region whose links to each [`spare_entry`](Self::spare_entry) are open.
    /// Those two are on the second plane, so work that is given to them seldom delays a write.
    pub fn spare_exit(&mut self) -> Option<Address> {
        self.push.spare_exit(&self.members.directory)
    }

    /// `None` for this node's own region, and for one whose nodes all seem to be down.
    pub fn spare_entry(&mut self, region: &str) -> Option<Address> {
        self.push.spare_entry(region, &self.members.directory)
    }

    /// Every other node that this one knows of.
    pub fn peers(&self) -> Vec<Peer> {
        self.members.peers()
    }

    /// Live peers, nearest first. It sorts the whole fleet, so keep the result for a while.
    pub fn nearest(&self) -> Vec<Address> {
        self.members.nearest()
    }

    /// The few peers, near and far, to swap summaries with. Each has just answered a ping, and
    /// counts this node among its own neighbours.
    pub fn neighbours(&self) -> Vec<Address> {
        self.members.neighbours()
    }

    /// Whoever gives a peer work, or takes it for a working member, must go by this.
    pub fn conduct(&self, addr: Address) -> Conduct {
        self.members.conduct(addr)
    }

    /// Whether a peer answers this node or, if this node does not probe it, those that do. It may
    /// only be [waiting](Conduct::Waiting).
    pub fn is_alive(&self, addr: Address) -> bool {
        self.members.is_alive(addr)
    }

    /// Whether a peer has just answered this node itself.
    pub fn has_answered(&self, addr: Address) -> bool {
        self.members.has_answered(addr)
    }

    /// Pings a peer that may not be a neighbour, unless it has failed already. Says whether it did.
    pub fn probe(&mut self, now: Micros, addr: Address) -> bool {
        self.members.probe(now, addr, &mut self.out)
    }

    /// How often a member is known to have denied that it is down.
    pub fn denials(&self, addr: Address) -> u32 {
        self.members.denials(addr)
    }

    pub fn clocks(&self) -> &Clocks {
        &self.members.clocks
    }

    pub fn clocks_mut(&mut self) -> &mut Clocks {
        &mut self.members.clocks
    }

    /// Microseconds by which this node's wall clock is ahead of the median clock, once two peers
    /// have been read.
    pub fn clock_offset(&self) -> Option<i64> {
        self.members.clocks.offset()
    }
}
