//! Epidemic push through region relays.
//!
//! A write goes from its origin to its region's relay, from there to the relay of every other
//! region, and from each relay down a shallow tree in batches. A spare copy takes the same steps
//! through other relays, and is passed down only if the main one does not come. Every hop is
//! confirmed, and what goes unconfirmed is sent again by another way.

mod abroad;
mod duties;
mod links;
mod message;
mod queues;
mod routes;
mod spacing;
mod timing;
mod tree;

use std::net::SocketAddr;
use std::sync::Arc;

use self::abroad::Abroad;
use self::links::{Links, Target};
pub use self::message::Message;
use self::message::{Batch, Offer, Plane, is_large, size};
use self::queues::{Arrival, Batcher, Pace, Served};
use self::routes::{Retries, Route};
use self::spacing::{Load, Spacing};
use self::timing::{
    ABROAD_PACE, BUSY, CLOSE_KNIT, HOME_PACE, LEAVE, MAX_SPACED_BYTES, WARM_GAP, WIDE,
    WIDE_HOME_PACE,
};
use super::directory::Directory;
use super::members::Members;
use super::{Health, Relay};
use crate::ids::Micros;
use crate::txn::Piece;

const PLANES: &[Plane] = &[Plane::Main, Plane::Spare];

/// Where a batch has to get.
#[derive(Clone)]
enum Goal {
    /// This region's relay.
    Relay(Plane),
    /// Every other region.
    Abroad,
    Region(Arc<str>, Plane),
    Nodes(Vec<SocketAddr>),
}

/// A batch that this node is answerable for until the next one confirms it.
#[derive(Clone)]
struct Errand {
    goal: Goal,
    batch: Batch,
    since: Micros,
}

impl Errand {
    fn towards(&self, goal: Goal) -> Self {
        Self { goal, batch: self.batch.clone(), since: self.since }
    }
}

fn local(directory: &Directory, addr: SocketAddr) -> Target {
    Target { addr, near: !directory.region().is_empty() }
}

pub struct Push {
    links: Links<Errand>,
    /// Built on first use after the roster changes. Most nodes never need the second.
    home: Option<Route>,
    abroad: Option<Abroad>,
    own: Batcher,
    to_abroad: [Batcher; 2],
    load: Load,
    spacing: Spacing,
    to_home: Batcher,
    /// What `to_home` holds, for this node. Handing it over with the batch, and not as it trickles
    /// in, spares a relay a commit for every transaction.
    with_home: Vec<Arrival>,
    arrivals: Vec<Arrival>,
    served: Served,
    retries: Retries,
    wide: bool,
    warm_at: Micros,
    on_leave_until: Micros,
    /// Until then this node counts as a main relay, having done one's work.
    main_until: Micros,
    /// The relay's next batch is expected by then.
    served_until: Micros,
    wall: Micros,
}

impl Push {
    pub fn new(members: &Members) -> Self {
        Self {
            links: Links::new(members.directory.me()),
            home: None,
            abroad: None,
            own: Batcher::new(Pace::even(0)),
            to_abroad: ABROAD_PACE.map(Batcher::new),
            to_home: Batcher::new(HOME_PACE),
            load: Load::default(),
            spacing: Spacing::default(),
            with_home: Vec::new(),
            arrivals: Vec::new(),
            served: Served::default(),
            retries: Retries::default(),
            wide: false,
            warm_at: 0,
            on_leave_until: 0,
            main_until: 0,
            served_until: 0,
            wall: members.clocks.wall(0),
        }
    }

    pub fn on_roster(&mut self, members: &Members) {
        (self.home, self.abroad) = (None, None);
        self.wide = members.directory.regions().len() >= WIDE;
        self.to_home.pace = if self.wide { WIDE_HOME_PACE } else { HOME_PACE };
        self.links.retain(|addr| members.directory.is_member(addr));
    }

    /// A worn relay steps down only for an understudy that is well, so a region always keeps one,
    /// and a load that slows every node moves nothing.
    pub fn set_health(&mut self, now: Micros, health: Health, members: &Members) {
        if health == Health::Worn && now < self.main_until {
            let (home, links) = self.home(&members.directory);
            let is_well =
                |addr| links.proven(addr).is_some() && links.offer_of(addr) == Offer::Willing;
            if home.relay(Plane::Main, links).0 == Some(members.directory.me())
                && home.understudy(links).is_some_and(is_well)
            {
                self.on_leave_until = now + LEAVE;
            }
        }
        let offer = match health {
            _ if now < self.on_leave_until => Offer::Declining,
            Health::Starting => Offer::Declining,
            Health::Behind | Health::Worn => Offer::Reluctant,
            Health::Well => Offer::Willing,
        };
        if (offer == Offer::Declining) != (self.links.offer == Offer::Declining) {
            // The probes bring the news to those who hear nothing else from this node.
            self.warm_at = now;
        }
        self.links.offer = offer;
    }

    /// Queues a piece of this node's own until the next flush.
    pub fn broadcast(&mut self, _: Micros, piece: Piece) {
        self.own.push(piece);
    }

    pub fn on_unreachable(&mut self, now: Micros, addr: SocketAddr, members: &Members) {
        let lost = self.links.doubt(addr);
        self.resend(now, lost, &members.directory);
    }

    pub fn on_message(
        &mut self,
        now: Micros,
        from: SocketAddr,
        message: Message,
        members: &Members,
    ) {
        let directory = &members.directory;
        let (duty, batch) = match message {
            Message::Live { number, offer, receipt, duty, batch } => {
                self.links.on_offer(from, offer);
                receipt.into_iter().for_each(|receipt| self.links.on_receipt(now, from, receipt));
                // A node without the roster cannot do a relay's work, so it lets itself be doubted.
                if directory.is_listed() {
                    self.links.owe(now, from, number, duty.receipt_delay());
                }
                (duty, batch)
            }
            Message::Bulk { duty, batch } => (duty, batch),
            Message::Receipt(receipt, offer) => {
                self.links.on_offer(from, offer);
                return self.links.on_receipt(now, from, receipt);
            }
            Message::NoWay(regions) => {
                if let (Some(abroad), Some(helper)) = (&mut self.abroad, directory.region_of(from))
                {
                    abroad.on_no_way(now, helper, &regions);
                }
                return;
            }
        };
        // Duties never lead in a circle, so they need no check for repeats.
        self.carry_out(now, from, duty, batch, directory);
    }

    pub fn deadline(&self) -> Option<Micros> {
        let [main, spare] = &self.to_abroad;
        let batchers = [&self.own, main, spare, &self.to_home].map(Batcher::deadline);
        // Receipts can wait for the next batch, which wakes the node anyway.
        let next_batch = self.served_until.max(self.to_home.deadline().unwrap_or(0));
        let links = self.links.deadline().map(|due| due.max(next_batch));
        batchers
            .into_iter()
            .chain([links, self.served.deadline(), self.spacing.deadline()])
            .flatten()
            .min()
    }

    /// A relay has no use for news before its next batch can go. Other nodes get only spare copies
    /// from abroad, and look at those when the relay's batches wake them.
    pub fn rests_until(&self, now: Micros) -> Option<Micros> {
        let until = match now < self.main_until {
            true => self.to_home.next_chance(now),
            false => self.served_until,
        };
        (now < until && self.wide).then_some(until)
    }

    /// Does all that is due.
    pub fn tick(&mut self, now: Micros, members: &Members) {
        self.flush(now, members);
        self.serve_home(now, &members.directory);
        for &plane in PLANES {
            let directory = &members.directory;
            if self.home(directory).0.take_successor(plane) == Some(directory.me()) {
                let (abroad, links) = self.abroad(directory);
                abroad.keep_warm(now, plane, links);
            }
        }
        if now >= self.warm_at && members.directory.is_listed() {
            self.warm_at = now + WARM_GAP;
            self.keep_warm(now, members);
        }
    }

    /// Opens the links that this node would need for its next write, or if another node failed.
    fn keep_warm(&mut self, now: Micros, members: &Members) {
        let directory = &members.directory;
        if directory.regions()[directory.region()].len() <= CLOSE_KNIT {
            for addr in self.locals(directory) {
                self.links.keep_warm(now, local(directory, addr));
            }
        }
        for &plane in PLANES {
            let (home, links) = self.home(directory);
            if home.front(plane, links).contains(&directory.me()) {
                let (abroad, links) = self.abroad(directory);
                abroad.keep_warm(now, plane, links);
            }
        }
    }

    /// Doubts those who are late, and sends what is due, other than the region's batch.
    pub fn flush(&mut self, now: Micros, members: &Members) {
        let directory = &members.directory;
        self.wall = members.clocks.wall(now);
        let lost = self.links.tick(now);
        self.resend(now, lost, directory);
        let errand = |goal, batch| Errand { goal, batch, since: now };
        for batch in self.own.take(now) {
            for &plane in PLANES.iter().take(if is_large(&batch) { 1 } else { 2 }) {
                self.run(now, errand(Goal::Relay(plane), batch.clone()), directory);
            }
        }
        for &plane in PLANES {
            for batch in self.to_abroad[plane as usize].take(now) {
                self.spread(now, plane, errand(Goal::Abroad, batch), directory);
            }
        }
        self.send_spaced(now, now, directory);
        while let Some((from, piece)) = self.served.next_overdue(now) {
            self.serve(now, now, from, &piece);
        }
    }

    fn spread(&mut self, now: Micros, plane: Plane, errand: Errand, directory: &Directory) {
        self.load.add(now, errand.batch.len() * directory.regions().len());
        let busy = self.wide && self.load.per_second() > BUSY[plane as usize];
        let small = !is_large(&errand.batch) && size(&errand.batch) <= MAX_SPACED_BYTES;
        if plane == Plane::Main && busy && small {
            let (abroad, links) = self.abroad(directory);
            for (region, gap) in abroad.gaps(links) {
                self.spacing.push(region, gap, &errand.batch);
            }
            return;
        }
        if plane == Plane::Main {
            // What waits must not be overtaken.
            self.send_spaced(now, Micros::MAX, directory);
        }
        let (abroad, links) = self.abroad(directory);
        abroad.main_is_spaced = busy;
        abroad.spread(now, plane, errand, links);
    }

    fn send_spaced(&mut self, now: Micros, horizon: Micros, directory: &Directory) {
        for (region, batch) in self.spacing.take(now, horizon) {
            let goal = Goal::Region(region, Plane::Main);
            self.run(now, Errand { goal, batch, since: now }, directory);
        }
    }

    /// Only a tick does this, so that the batch has all the frames that were read with its first.
    fn serve_home(&mut self, now: Micros, directory: &Directory) {
        for batch in self.to_home.take(now) {
            self.load.add(now, batch.len());
            self.arrivals.append(&mut self.with_home);
            let nodes = self.locals(directory);
            self.run(now, Errand { goal: Goal::Nodes(nodes), batch, since: now }, directory);
        }
    }

    pub fn relay(&self, members: &Members) -> Option<Relay> {
        let (directory, region) = (&members.directory, members.directory.region());
        let mut home = Route::new(region, region.clone(), &directory.regions()[region]);
        home.rank(self.wall);
        let is_mine = |plane| home.relay(plane, &self.links).0 == Some(directory.me());
        let role = PLANES.iter().zip([Relay::Main, Relay::Spare]).find(|it| is_mine(*it.0));
        role.map(|(_, role)| role).filter(|_| directory.is_listed())
    }

    pub fn take_outgoing(&mut self) -> impl Iterator<Item = (SocketAddr, Message)> {
        self.links.out.drain(..)
    }

    pub fn take_arrivals(&mut self) -> impl Iterator<Item = Arrival> {
        self.arrivals.drain(..)
    }

    /// The other members of this region, first those that should have no work in its tree.
    fn locals(&mut self, directory: &Directory) -> Vec<SocketAddr> {
        let (home, links) = self.home(directory);
        let relays = [Plane::Main, Plane::Spare].map(|plane| home.relay(plane, links).0);
        let understudy = home.understudy(links);
        let spared = |addr: SocketAddr| {
            relays.contains(&Some(addr))
                || understudy == Some(addr)
                || links.offer_of(addr) == Offer::Declining
        };
        let mut nodes = directory.regions()[directory.region()].clone();
        nodes.retain(|addr| *addr != directory.me());
        nodes.sort_by_cached_key(|addr| !spared(*addr));
        nodes
    }

    fn home(&mut self, directory: &Directory) -> (&mut Route, &mut Links<Errand>) {
        let region = directory.region();
        let build = || Route::new(region, region.clone(), &directory.regions()[region]);
        let home = self.home.get_or_insert_with(build);
        home.rank(self.wall);
        (home, &mut self.links)
    }

    fn abroad(&mut self, directory: &Directory) -> (&mut Abroad, &mut Links<Errand>) {
        let abroad = self.abroad.get_or_insert_with(|| Abroad::new(directory));
        abroad.rank(self.wall);
        (abroad, &mut self.links)
    }
}
