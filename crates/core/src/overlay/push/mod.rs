//! Epidemic push through region relays.
//!
//! A write goes from its origin to its region's relay, from there to the relay of every other
//! region, and from each relay down a shallow tree in batches. A spare copy takes the same steps
//! through other relays, and is passed down only if the main one does not come. Every hop is
//! confirmed, and what goes unconfirmed is sent again by another way.

mod abroad;
mod links;
mod message;
mod queues;
mod routes;
mod tree;

use std::net::SocketAddr;
use std::sync::Arc;

use self::abroad::Abroad;
use self::links::{Links, Target};
pub use self::message::Message;
use self::message::{Batch, Duty, Plane, is_large};
use self::queues::{Arrival, Batcher, Served};
use self::routes::{Retries, Route};
use super::Relay;
use super::directory::Directory;
use super::members::Members;
use crate::ids::{MILLI, Micros, SECOND};
use crate::txn::Piece;

const PLANES: &[Plane] = &[Plane::Main, Plane::Spare];
/// The least time between a relay's batches to other regions, on each plane.
const ABROAD_PACE: [Micros; 2] = [10 * MILLI, 100 * MILLI];
/// The least time between a relay's batches to its region. Each costs every node a wake-up, a
/// commit and a sync.
const HOME_PACE: Micros = 20 * MILLI;
/// How long a spare copy waits for the main one, besides the region's own round trips.
const SPARE_WAIT: Micros = 60 * MILLI;
/// An older batch is left to repair, which sends only what is missing.
const WORTH_RESENDING: Micros = 3 * SECOND;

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

pub struct Push {
    links: Links<Errand>,
    /// Built on first use after the roster changes. Most nodes never need the second.
    home: Option<Route>,
    abroad: Option<Abroad>,
    own: Batcher,
    to_abroad: [Batcher; 2],
    to_home: Batcher,
    /// What `to_home` holds, for this node. Handing it over with the batch, and not as it trickles
    /// in, spares a relay a commit for every transaction.
    with_home: Vec<Arrival>,
    arrivals: Vec<Arrival>,
    served: Served,
    retries: Retries,
    wall: Micros,
}

impl Push {
    pub fn new(members: &Members) -> Self {
        Self {
            links: Links::new(),
            home: None,
            abroad: None,
            own: Batcher::new(0),
            to_abroad: ABROAD_PACE.map(Batcher::new),
            to_home: Batcher::new(HOME_PACE),
            with_home: Vec::new(),
            arrivals: Vec::new(),
            served: Served::default(),
            retries: Retries::default(),
            wall: members.clocks.wall(0),
        }
    }

    pub fn on_roster(&mut self, members: &Members) {
        (self.home, self.abroad) = (None, None);
        self.links.retain(|addr| members.directory.is_member(addr));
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
            Message::Live { number, receipt, duty, batch } => {
                receipt.into_iter().for_each(|receipt| self.links.on_receipt(now, from, receipt));
                // A node without the roster cannot do a relay's work, so it lets itself be doubted.
                if directory.is_listed() {
                    self.links.owe(now, from, number, duty.receipt_delay());
                }
                (duty, batch)
            }
            Message::Bulk { duty, batch } => (duty, batch),
            Message::Receipt(receipt) => return self.links.on_receipt(now, from, receipt),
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
        batchers.into_iter().chain([self.links.deadline(), self.served.deadline()]).flatten().min()
    }

    /// Doubts those who are late, and sends what is due.
    pub fn tick(&mut self, now: Micros, members: &Members) {
        let lost = self.links.tick(now);
        self.resend(now, lost, &members.directory);
        self.flush(now, members);
        for &plane in PLANES {
            let directory = &members.directory;
            if self.home(directory).0.take_successor(plane) == Some(directory.me()) {
                let (abroad, links) = self.abroad(directory);
                abroad.dial(now, plane, links);
            }
        }
    }

    /// Sends the batches that are due.
    pub fn flush(&mut self, now: Micros, members: &Members) {
        let directory = &members.directory;
        self.wall = members.clocks.wall(now);
        let errand = |goal, batch| Errand { goal, batch, since: now };
        for batch in self.own.take(now) {
            for &plane in PLANES.iter().take(if is_large(&batch) { 1 } else { 2 }) {
                self.run(now, errand(Goal::Relay(plane), batch.clone()), directory);
            }
        }
        for &plane in PLANES {
            for batch in self.to_abroad[plane as usize].take(now) {
                let (abroad, links) = self.abroad(directory);
                abroad.spread(now, plane, errand(Goal::Abroad, batch), links);
            }
        }
        while let Some((from, piece)) = self.served.next_overdue(now) {
            self.serve(now, from, &piece);
        }
        for batch in self.to_home.take(now) {
            self.arrivals.append(&mut self.with_home);
            let nodes = self.locals(directory);
            self.run(now, errand(Goal::Nodes(nodes), batch), directory);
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

    fn carry_out(
        &mut self,
        now: Micros,
        from: SocketAddr,
        duty: Duty,
        batch: Batch,
        directory: &Directory,
    ) {
        let errand = Errand { goal: Goal::Abroad, batch: batch.clone(), since: now };
        match duty {
            Duty::Spread(plane) => {
                batch.iter().for_each(|piece| self.to_abroad[plane as usize].push(piece.clone()));
                self.enter(now, from, plane, &batch, directory);
            }
            Duty::Share => {
                let (source, (abroad, links)) = (directory.region_of(from), self.abroad(directory));
                abroad.enter(now, Plane::Main, &errand, |r| Some(&r.region) != source, links);
                self.enter(now, from, Plane::Main, &batch, directory);
            }
            Duty::Enter(plane) => self.enter(now, from, plane, &batch, directory),
            Duty::Detour(regions) => {
                let (abroad, links) = self.abroad(directory);
                let asked = |route: &Route| regions.iter().any(|name| *name == *route.region);
                let cut = abroad.enter_directly(now, Plane::Main, &errand, asked, links);
                if !cut.is_empty() {
                    let cut = cut.iter().map(|name| name.to_string()).collect();
                    links.out.push((from, Message::NoWay(cut)));
                }
            }
            Duty::Down(mut nodes) => {
                batch.iter().for_each(|piece| _ = self.served.insert(now, piece));
                self.arrivals.extend(batch.iter().map(|piece| (from, piece.clone())));
                nodes.retain(|addr| *addr != directory.me());
                self.run(now, errand.towards(Goal::Nodes(nodes)), directory);
            }
            Duty::Probe => {}
        }
    }

    fn enter(
        &mut self,
        now: Micros,
        from: SocketAddr,
        plane: Plane,
        batch: &[Piece],
        directory: &Directory,
    ) {
        self.served.enter(now);
        match plane {
            Plane::Main => batch.iter().for_each(|piece| self.serve(now, from, piece)),
            Plane::Spare => {
                let (home, links) = self.home(directory);
                let round_trip = match home.proven(links) {
                    Some((_, round_trip)) => round_trip,
                    None if directory.region().is_empty() => 150 * MILLI,
                    None => 0,
                };
                let until = now + SPARE_WAIT + 2 * round_trip;
                batch.iter().for_each(|piece| self.served.keep_spare(until, from, piece));
            }
        }
    }

    /// Queues a piece for this region, unless the region has had it.
    fn serve(&mut self, now: Micros, from: SocketAddr, piece: &Piece) {
        if self.served.insert(now, piece) {
            self.to_home.push(piece.clone());
            self.with_home.push((from, piece.clone()));
        }
    }

    fn resend(&mut self, now: Micros, lost: Vec<Errand>, directory: &Directory) {
        for errand in lost.into_iter().filter(|errand| now < errand.since + WORTH_RESENDING) {
            self.run(now, errand, directory);
        }
    }

    /// Takes an errand one hop, by the best way there is now.
    fn run(&mut self, now: Micros, errand: Errand, directory: &Directory) {
        let local = |addr| Target { addr, near: !directory.region().is_empty() };
        match errand.goal.clone() {
            Goal::Relay(plane) => {
                let (home, links) = self.home(directory);
                if let Some(doubted) = home.retry(now, plane, links) {
                    links.probe(now, local(doubted));
                }
                let (duty, batch, me) = (Duty::Spread(plane), errand.batch.clone(), directory.me());
                match home.relay(plane, links).0.filter(|relay| *relay != me) {
                    Some(relay) => links.send(now, local(relay), duty, batch, Some(errand)),
                    None => self.carry_out(now, me, duty, batch, directory),
                }
            }
            Goal::Abroad => {
                let (abroad, links) = self.abroad(directory);
                abroad.spread(now, Plane::Main, errand, links);
            }
            Goal::Region(region, plane) => {
                let (abroad, links) = self.abroad(directory);
                abroad.enter(now, plane, &errand, |route| route.region == region, links);
            }
            Goal::Nodes(nodes) => {
                let (doubted, trusted): (Vec<_>, Vec<_>) =
                    nodes.into_iter().partition(|addr| self.links.is_doubted(*addr));
                if let Some(addr) = self.retries.pick(now, &doubted) {
                    self.links.probe(now, local(addr));
                }
                for branch in tree::branches(&trusted, &doubted) {
                    let (head, duty) = (local(branch[0]), Duty::Down(branch[1..].to_vec()));
                    let fallback =
                        (!trusted.is_empty()).then(|| errand.towards(Goal::Nodes(branch)));
                    self.links.send(now, head, duty, errand.batch.clone(), fallback);
                }
            }
        }
    }

    /// The other members of this region, the relays first: those are nearest the root.
    fn locals(&mut self, directory: &Directory) -> Vec<SocketAddr> {
        let (home, links) = self.home(directory);
        let relays = [Plane::Main, Plane::Spare].map(|plane| home.relay(plane, links).0);
        let mut nodes = directory.regions()[directory.region()].clone();
        nodes.retain(|addr| *addr != directory.me());
        nodes.sort_by_key(|addr| !relays.contains(&Some(*addr)));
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
