//! Broadcast: a write reaches every node after one hop between regions, and is batched only once.
//!
//! A write takes three independent routes at once, called *planes*. On each it goes to a relay in
//! its own region, the *exit*. That forwards it at once to a relay in every other region, the
//! *entry*. The first plane's entry sends it to its whole region in the next tick's batch. The
//! other entries hold their copies for a few milliseconds, and send only what the region has not
//! received.
//!
//! This redundancy covers both lost packets and dead relays, without anyone having to detect them
//! first.

mod abroad;
mod duties;
mod exits;
mod full_links;
mod home;
mod links;
mod mending;
mod message;
mod queues;
mod room;
mod routes;
mod timing;
mod tree;
mod trust;
mod uplink;
mod weights;

use std::sync::Arc;

use self::abroad::Abroad;
use self::exits::Exits;
use self::full_links::FullLinks;
use self::home::Tail;
use self::links::{Cargo, Links, Target, Unconfirmed};
pub use self::message::Message;
use self::message::{Batch, Beat, Offer, PLANES, Plane, is_large};
use self::queues::{Arrival, Batcher, Pacer, Served, Spares};
use self::routes::{Retries, Route, first_of, passed_over};
use self::timing::{
    EXIT_GAPS, LEAVE, LOSSY, ORIGIN_CREDIT, ORIGIN_GAP_PER_REGION, REVIEW_GAP, TICK, tick_for,
};
use super::directory::Directory;
use super::members::Members;
use super::{FullLink, Health, Relay};
use crate::ids::{Address, MILLI, Micros};
use crate::txn::Fragment;

/// Up to this size, every node of a region keeps a link to every other.
const CLOSE_KNIT: usize = 40;
/// How many of a rank's nodes that were passed over are watched for their return.
const WATCHED: usize = 3;

/// Where a batch has to get.
#[derive(Clone)]
enum Goal {
    /// This region's entry.
    Home,
    /// This region's exit.
    Exit,
    /// Every other region.
    Abroad,
    Region(Arc<str>),
    Nodes(Beat, Vec<Address>),
}

/// A batch on its way.
#[derive(Clone)]
struct Errand {
    goal: Goal,
    plane: Plane,
    batch: Batch,
    since: Micros,
    /// Its origins send so much that it crosses once, in the room that others leave.
    is_heavy: bool,
    /// This node is a third region's helper.
    is_detour: bool,
}

impl Errand {
    fn new(now: Micros, goal: Goal, plane: Plane, batch: Batch) -> Self {
        Self { goal, plane, batch, since: now, is_heavy: false, is_detour: false }
    }

    fn cargo(&self) -> Cargo {
        Cargo { batch: self.batch.clone(), is_heavy: self.is_heavy, is_detour: self.is_detour }
    }

    /// Whether the first plane carries the same batch.
    fn is_spare(&self) -> bool {
        self.plane != Plane::First && !is_large(&self.batch)
    }

    /// What to do if the next node turns out to be silent. One plane's effort is enough, except
    /// on the way to an exit, whose silence is noticed long before an entry's.
    fn fallback(&self, goal: impl FnOnce() -> Goal) -> Option<Self> {
        (!self.is_spare() || matches!(self.goal, Goal::Exit)).then(|| Self {
            goal: goal(),
            batch: self.batch.clone(),
            ..*self
        })
    }
}

fn local(directory: &Directory, addr: Address) -> Target {
    Target { addr, near: !directory.region().is_empty() }
}

pub struct Push {
    links: Links<Errand>,
    /// Built on first use after the roster changes. Most nodes never need the second.
    home: Option<Route>,
    abroad: Option<Abroad>,
    exits: Exits,
    own: Batcher,
    to_abroad: [Batcher; 3],
    pacer: Pacer,
    /// Until when this node stays ready to be each plane's exit, having been asked to.
    exit_until: [Micros; 3],
    entered_at: [Option<Micros>; 3],
    spares: [Spares; 3],
    served: Served,
    to_home: Batcher,
    /// The earliest plane that brought any of `to_home`.
    serving: Plane,
    /// What `to_home` holds, for this node. Handing it over with the batch, and not as it trickles
    /// in, spares an entry a commit for every transaction.
    with_home: Vec<Arrival>,
    /// When this node will have sent its region's batches so far, at the rate that it allows itself.
    home_busy_until: Micros,
    helper_turn: usize,
    tail: Tail,
    full_links: FullLinks,
    arrivals: Vec<Arrival>,
    retries: Retries,
    review_at: Micros,
    /// The peers that this node may need at any moment, and whether the host has yet to hear so.
    open: (Vec<Address>, bool),
    on_leave_until: Micros,
    wall: Micros,
}

impl Push {
    pub fn new(members: &Members) -> Self {
        Self {
            links: Links::new(members.directory.me()),
            home: None,
            abroad: None,
            exits: Exits::default(),
            own: Batcher::new(0, ORIGIN_CREDIT),
            to_abroad: EXIT_GAPS.map(|gap| Batcher::new(gap, 0)),
            pacer: Pacer::default(),
            exit_until: [0; 3],
            entered_at: [None; 3],
            spares: Spares::for_each_plane(),
            served: Served::default(),
            to_home: Batcher::new(*TICK.start(), *TICK.start()),
            serving: Plane::First,
            with_home: Vec::new(),
            home_busy_until: 0,
            helper_turn: 0,
            tail: Tail::default(),
            full_links: FullLinks::default(),
            arrivals: Vec::new(),
            retries: Retries::default(),
            review_at: 0,
            open: (Vec::new(), false),
            on_leave_until: 0,
            wall: members.clocks.wall(0),
        }
    }

    pub fn on_roster(&mut self, members: &Members) {
        let directory = &members.directory;
        (self.home, self.abroad, self.review_at) = (None, None, 0);
        self.own.gap = ORIGIN_GAP_PER_REGION * (directory.regions().len() as Micros - 1);
        self.links.regions = directory.regions().len();
        self.links.retain(|addr| directory.is_member(addr));
        self.exits.retain(|addr| directory.is_member(addr));
    }

    /// A worn first entry steps down only for an understudy that is well, so a region always keeps
    /// one, and a load that slows every node moves nothing. In a small region it has little to
    /// give up, and two planes would have to share a node.
    pub fn set_health(&mut self, now: Micros, health: Health, members: &Members) {
        if health == Health::Worn && self.is_entry(now, Plane::First) {
            let (home, links) = self.home(&members.directory);
            let is_well =
                |addr| links.proven(addr).is_some() && links.offer_of(addr) == Offer::Willing;
            if home.entry(Plane::First, links) == Some(members.directory.me())
                && !home.is_small()
                && home.understudy(links).is_some_and(is_well)
            {
                self.on_leave_until = now + LEAVE;
            }
        }
        self.links.offer = match health {
            _ if now < self.on_leave_until => Offer::Declining,
            Health::Starting => Offer::Declining,
            Health::Behind | Health::Worn => Offer::Reluctant,
            Health::Well if self.links.hands_over(now) => Offer::Reluctant,
            Health::Well => Offer::Willing,
        };
    }

    pub fn set_behind(&mut self, is_behind: bool) {
        self.links.is_behind = is_behind;
    }

    pub fn set_clear(&mut self, now: Micros, peer: Address, is_clear: bool) {
        self.links.set_clear(now, peer, is_clear);
    }

    pub fn set_commit_time(&mut self, time: Micros) {
        self.links.tick_millis = (tick_for(time) / MILLI) as u8;
    }

    /// Queues a fragment of this node's own until the next tick.
    pub fn broadcast(&mut self, now: Micros, fragment: Fragment) {
        self.own.push(now, fragment);
    }

    pub fn on_unreachable(&mut self, now: Micros, addr: Address, members: &Members) {
        if members.directory.is_member(addr) {
            self.links.miss(addr);
            let lost = self.links.doubt(addr);
            self.resend(now, lost, &members.directory);
        }
    }

    /// Failure detection has had a round.
    pub fn on_round(&mut self, members: &Members) {
        members.silent().for_each(|addr| self.links.miss(addr));
    }

    pub fn on_pong(&mut self, from: Address) {
        self.links.on_pong(from);
    }

    pub fn on_message(&mut self, now: Micros, from: Address, message: Message, members: &Members) {
        let directory = &members.directory;
        match message {
            Message::Work { ask, number, duty, batch, full, .. } => {
                // A node without the roster cannot pass anything on, so it lets itself be doubted.
                if let Some(ask) = ask.filter(|_| directory.is_listed()) {
                    self.links.answer(from, ask);
                }
                if number != 0 && directory.is_member(from) {
                    self.links.on_numbered(from, number);
                }
                if !full.is_empty() {
                    self.on_full_links(now, from, full, directory);
                }
                // Duties never lead in a circle, so they need no check for repeats.
                self.carry_out(now, from, duty, batch, directory);
                self.release_spares(now);
            }
            Message::Answer { ask, offer, tick_millis, is_behind } => {
                self.links.on_answer(now, from, ask, (offer, tick_millis, is_behind));
            }
            Message::Missing(numbers) => {
                if directory.region_of(from) == Some(directory.region()) {
                    self.tail.prompt_until = now + LOSSY;
                }
                self.links.on_missing(now, from, &numbers);
            }
            Message::NoWay(regions) => {
                if let (Some(abroad), Some(helper)) = (&mut self.abroad, directory.region_of(from))
                {
                    abroad.on_no_way(now, helper, &regions);
                }
            }
        }
    }

    pub fn deadline(&self) -> Micros {
        let batchers = self.to_abroad.iter().chain([&self.own, &self.to_home]);
        (batchers.map(Batcher::deadline))
            .chain(self.spares.iter().map(Spares::deadline))
            .chain([self.links.deadline(), self.tail.deadline(), self.pacer.deadline()])
            .flatten()
            .fold(self.review_at, Micros::min)
    }

    /// A first entry has no use for news before its next batch can go. The other entries look at
    /// their copies when the first one's batch wakes them.
    pub fn rests_until(&self, now: Micros) -> Option<Micros> {
        let plane = PLANES.into_iter().find(|plane| self.is_entry(now, *plane))?;
        let until = match self.spares[plane as usize].next_beat() {
            Some(beat) if plane != Plane::First => beat + MILLI,
            _ => self.to_home.next_chance(),
        };
        (now < until).then_some(until)
    }

    /// Does all that is due. Only a tick sends batches, so each has all that was read with its first.
    pub fn tick(&mut self, now: Micros, members: &Members) {
        let directory = &members.directory;
        self.wall = members.clocks.wall(now);
        let Unconfirmed { overdue, lost } = self.links.tick(now);
        self.hedge(now, overdue, directory);
        self.resend(now, lost, directory);
        for batch in self.own.take(now) {
            self.originate(now, batch, directory);
        }
        for plane in PLANES {
            for batch in self.to_abroad[plane as usize].take(now) {
                self.spread(now, plane, batch, directory);
            }
        }
        while let Some((plane, batch)) = self.pacer.take(now, directory.regions().len() - 1) {
            self.spread(now, plane, batch, directory);
        }
        self.release_spares(now);
        self.serve_home(now, directory);
        self.send_tail(now, directory);
        if now >= self.review_at {
            self.review_at = now + REVIEW_GAP;
            self.review(now, directory);
            self.links.weights.forget_idle(now);
        }
    }

    fn release_spares(&mut self, now: Micros) {
        for plane in PLANES {
            while let Some((from, fragment)) =
                self.spares[plane as usize].next_overdue(now, &self.served)
            {
                self.serve(now, plane, from, &fragment);
            }
        }
    }

    /// Looks for the return of this region's entries and exits, and lists the links that this node
    /// would need for the next write.
    fn review(&mut self, now: Micros, directory: &Directory) {
        if !directory.is_listed() {
            return;
        }
        let (me, exit_until, wall) = (directory.me(), self.exit_until, self.wall);
        let (home, links) = self.home(directory);
        let ranks = PLANES.iter().flat_map(|plane| [home.entries(*plane), home.exits(*plane)]);
        let mut open: Vec<_> = ranks.clone().filter_map(|rank| first_of(rank, links)).collect();
        let passed = ranks.flat_map(|rank| passed_over(rank, links).iter().take(WATCHED));
        let mut probed: Vec<_> = passed.copied().collect();
        let first = home.entry(Plane::First, links);
        let round_trip = first.and_then(|first| links.proven(first));
        probed.extend(first.filter(|_| round_trip.is_none()));
        probed.sort_unstable();
        probed.dedup();
        for addr in probed.into_iter().filter(|addr| *addr != me) {
            links.probe(now, local(directory, addr));
        }
        let successor = home.successor(wall);
        let is_exit = PLANES.map(|plane| {
            let mut terms = [&*home].into_iter().chain(&successor);
            let mut next = home.exits(plane).iter().filter(|addr| links.is_available(**addr));
            // A first entry is asked for detours.
            now < exit_until[plane as usize]
                || plane == Plane::First && first == Some(me)
                || terms.any(|route| first_of(route.exits(plane), links) == Some(me))
                || !home.is_small() && next.nth(1) == Some(&me)
        });
        let locals = &directory.regions()[directory.region()];
        if locals.len() <= CLOSE_KNIT || open.contains(&me) {
            open.extend(locals);
        }
        self.spares.iter_mut().for_each(|spares| spares.round_trip = round_trip.unwrap_or(0));
        for plane in PLANES.into_iter().filter(|plane| is_exit[*plane as usize]) {
            let (abroad, links) = self.abroad(directory);
            open.extend(abroad.entries(wall, plane, links));
        }
        open.retain(|addr| *addr != me);
        open.sort_unstable();
        open.dedup();
        if open != self.open.0 {
            self.open = (open, true);
        }
    }

    pub fn unanswered(&self, now: Micros) -> impl Iterator<Item = (Address, bool)> {
        self.links.unanswered(now)
    }

    pub fn relay(&self, members: &Members) -> Option<Relay> {
        let (directory, me) = (&members.directory, members.directory.me());
        let mut home = Route::new(directory, directory.region());
        home.rank(self.wall);
        let main = (home.entry(Plane::First, &self.links) == Some(me)).then_some(Relay::Main);
        let spare = home.spare_entries(&self.links).contains(&me).then_some(Relay::Spare);
        main.or(spare).filter(|_| directory.is_listed())
    }

    pub fn spare_exit(&mut self, directory: &Directory) -> Option<Address> {
        let (home, links) = self.home(directory);
        first_of(home.exits(Plane::Second), links)
    }

    pub fn spare_entry(&mut self, region: &str, directory: &Directory) -> Option<Address> {
        let (abroad, links) = self.abroad(directory);
        abroad.route_to(region)?.entry(Plane::Second, links)
    }

    pub fn take_outgoing(&mut self) -> impl Iterator<Item = (Address, Message)> {
        self.links.out.drain(..)
    }

    pub fn take_arrivals(&mut self) -> impl Iterator<Item = Arrival> {
        self.arrivals.drain(..)
    }

    pub fn is_thin(&self, now: Micros, region: &str) -> bool {
        let Some(route) = self.abroad.as_ref().and_then(|it| it.route_to(region)) else {
            return false;
        };
        PLANES
            .iter()
            .any(|plane| self.links.room(route.key, *plane).is_some_and(|it| it.is_thin(now)))
    }

    pub fn has_thin_link(&self, now: Micros) -> bool {
        self.links.own_link.is_lacking(now)
    }

    pub fn take_full_links(&mut self) -> Vec<FullLink> {
        std::mem::take(&mut self.full_links.heard)
    }

    pub fn take_open(&mut self) -> Option<Vec<Address>> {
        std::mem::take(&mut self.open.1).then(|| self.open.0.clone())
    }

    fn home(&mut self, directory: &Directory) -> (&mut Route, &mut Links<Errand>) {
        let home = self.home.get_or_insert_with(|| Route::new(directory, directory.region()));
        home.rank(self.wall);
        (home, &mut self.links)
    }

    fn abroad(&mut self, directory: &Directory) -> (&mut Abroad, &mut Links<Errand>) {
        let abroad = self.abroad.get_or_insert_with(|| Abroad::new(directory));
        abroad.rank(self.wall);
        (abroad, &mut self.links)
    }
}
