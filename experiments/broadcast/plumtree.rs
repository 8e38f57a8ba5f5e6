//! Plumtree (Leitão, Pereira and Rodrigues, 2007): one tree for all origins over a random graph.
//!
//! A link that brings a duplicate turns lazy and carries only announcements. One that announces
//! what then fails to arrive turns eager again.

mod gossip;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use self::gossip::{Key, PACE, Seen, batches, key};
use super::directory::scatter;
use super::members::Members;
use crate::ids::{MILLI, Micros, SECOND};
use crate::txn::Piece;

/// Each ring gives a node two neighbours.
const RINGS: u64 = 3;
const ANNOUNCE_PACE: Micros = 50 * MILLI;
const GRAFT_AFTER: Micros = 250 * MILLI;
const KEEP: Micros = 2 * SECOND;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Gossip(Vec<Piece>),
    Have(Vec<Key>),
    Graft(Vec<Key>),
    Prune,
}

impl Message {
    pub fn pieces(&self) -> &[Piece] {
        if let Self::Gossip(pieces) = self { pieces } else { &[] }
    }

    pub fn is_bulk(&self) -> bool {
        false
    }
}

#[derive(Default)]
struct Link {
    lazy: bool,
    unannounced: Vec<Key>,
}

#[derive(Default)]
pub struct Push {
    links: BTreeMap<SocketAddr, Link>,
    queue: Vec<(Option<SocketAddr>, Piece)>,
    arrivals: Vec<(SocketAddr, Piece)>,
    seen: Seen,
    kept: HashMap<Key, Piece>,
    kept_order: VecDeque<(Micros, Key)>,
    /// Announced pieces, with when to ask for them and whom.
    missing: VecDeque<(Micros, Key, SocketAddr)>,
    asked: Seen,
    next_push: Micros,
    announce_at: Option<Micros>,
    out: Vec<(SocketAddr, Message)>,
}

impl Push {
    pub fn new(_: &Members) -> Self {
        Self::default()
    }

    pub fn relay(&self, _: &Members) -> Option<super::Relay> {
        None
    }

    pub fn rests_until(&self, _: Micros) -> Option<Micros> {
        None
    }

    pub fn set_health(&mut self, _: Micros, _: super::Health, _: &Members) {}

    pub fn on_roster(&mut self, members: &Members) {
        let (me, mut old) = (members.directory.me(), std::mem::take(&mut self.links));
        let peers: Vec<_> = members.directory.peers().map(|(addr, _)| addr).collect();
        for ring in 1..=RINGS {
            let ahead = |addr: &&SocketAddr| scatter(**addr, ring).wrapping_sub(scatter(me, ring));
            let ends = [peers.iter().min_by_key(ahead), peers.iter().max_by_key(ahead)];
            for &addr in ends.into_iter().flatten() {
                self.links.entry(addr).or_insert_with(|| old.remove(&addr).unwrap_or_default());
            }
        }
    }

    pub fn on_unreachable(&mut self, _: Micros, addr: SocketAddr, _: &Members) {
        self.set_lazy(addr, true);
    }

    pub fn broadcast(&mut self, now: Micros, piece: Piece) {
        self.take(now, None, piece);
    }

    pub fn on_message(&mut self, now: Micros, from: SocketAddr, message: Message, _: &Members) {
        match message {
            Message::Gossip(pieces) => {
                let new = pieces.into_iter().filter(|p| self.take(now, Some(from), p.clone()));
                let useless = new.count() == 0;
                self.set_lazy(from, useless);
                self.out.extend(useless.then_some((from, Message::Prune)));
            }
            Message::Have(keys) => {
                let lacked = keys.into_iter().filter(|key| !self.seen.contains(key));
                self.missing.extend(lacked.map(|key| (now + GRAFT_AFTER, key, from)));
            }
            Message::Graft(keys) => {
                self.set_lazy(from, false);
                let batches = batches(keys.iter().filter_map(|key| self.kept.get(key)));
                self.out.extend(batches.into_iter().map(|batch| (from, Message::Gossip(batch))));
            }
            Message::Prune => self.set_lazy(from, true),
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        let push = (!self.queue.is_empty()).then_some(self.next_push);
        let graft = self.missing.front().map(|missing| missing.0);
        [push, graft, self.announce_at].into_iter().flatten().min()
    }

    pub fn tick(&mut self, now: Micros, members: &Members) {
        let mut grafts = BTreeMap::<_, Vec<_>>::new();
        let over = |(at, key, _): &mut (Micros, Key, _)| *at <= now || self.seen.contains(key);
        while let Some((_, key, holder)) = self.missing.pop_front_if(over) {
            if !self.seen.contains(&key) && self.asked.insert(now, key) {
                grafts.entry(holder).or_default().push(key);
            }
        }
        for (holder, keys) in grafts {
            self.set_lazy(holder, false);
            self.out.push((holder, Message::Graft(keys)));
        }
        if self.announce_at.take_if(|at| *at <= now).is_some() {
            for (addr, link) in self.links.iter_mut().filter(|l| !l.1.unannounced.is_empty()) {
                self.out.push((*addr, Message::Have(std::mem::take(&mut link.unannounced))));
            }
        }
        self.flush(now, members);
    }

    pub fn flush(&mut self, now: Micros, _: &Members) {
        if self.queue.is_empty() || now < self.next_push {
            return;
        }
        self.next_push = now + PACE;
        for (&addr, link) in &mut self.links {
            let news = self.queue.iter().filter(|(from, _)| *from != Some(addr)).map(|q| &q.1);
            if link.lazy {
                link.unannounced.extend(news.map(key));
                self.announce_at.get_or_insert(now + ANNOUNCE_PACE);
            } else {
                self.out.extend(batches(news).into_iter().map(|b| (addr, Message::Gossip(b))));
            }
        }
        self.queue.clear();
    }

    pub fn take_arrivals(&mut self) -> impl Iterator<Item = (SocketAddr, Piece)> {
        self.arrivals.drain(..)
    }

    pub fn take_outgoing(&mut self) -> impl Iterator<Item = (SocketAddr, Message)> {
        self.out.drain(..)
    }

    fn set_lazy(&mut self, addr: SocketAddr, lazy: bool) {
        self.links.entry(addr).and_modify(|link| link.lazy = lazy);
    }

    /// Returns whether the piece is new.
    fn take(&mut self, now: Micros, from: Option<SocketAddr>, piece: Piece) -> bool {
        let new = self.seen.insert(now, key(&piece));
        if new {
            while let Some((_, old)) = self.kept_order.pop_front_if(|(until, _)| *until < now) {
                self.kept.remove(&old);
            }
            self.kept_order.push_back((now + KEEP, key(&piece)));
            self.kept.insert(key(&piece), piece.clone());
            self.arrivals.extend(from.map(|from| (from, piece.clone())));
            self.queue.push((from, piece));
        }
        new
    }
}
