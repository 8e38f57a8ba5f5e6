//! Chooses the exit: the node of the origin's region that forwards a batch to the other regions.
//!
//! Usually that is the plane's regular exit. An origin that writes often acts as its own first
//! exit, which saves a hop. One that would overload an exit spreads its batches over several.

use std::collections::BTreeMap;

use super::links::Links;
use super::message::Plane;
use super::routes::{Route, first_of};
use super::timing::READINESS;
use crate::ids::{Address, MILLI, Micros, SECOND};

/// What an origin lets one node send for it, in bytes a millisecond: 28 Mbit/s.
const BUDGET: u64 = 3500;
/// How far ahead of that budget a node may get.
const BURST: Micros = 200 * MILLI;
/// The time that a node is given to open its links, before it is first used.
const NOTICE: Micros = SECOND;
/// How many nodes are given notice for one batch.
const NOTICES: usize = 4;
/// An origin is frequent while its batches come closer together than this.
const FREQUENT: Micros = 200 * MILLI;
/// For how many batches that must have held.
const FREQUENT_RUN: u64 = 10;

#[derive(Default)]
pub struct Exits {
    /// When each node will have worked off what it was given, at the budget's rate.
    busy_until: BTreeMap<Address, Micros>,
    /// The nodes that were given notice, and the span in which they are ready.
    ready: BTreeMap<(Address, Plane), std::ops::Range<Micros>>,
    /// Runs ahead of the clock while the origin is frequent.
    eagerness: Micros,
    /// Those to give notice to.
    pub notices: Vec<Address>,
}

impl Exits {
    pub fn on_batch(&mut self, now: Micros) {
        self.eagerness =
            (self.eagerness.max(now) + FREQUENT).min(now + 2 * FREQUENT_RUN * FREQUENT);
    }

    /// Picks a node to send `bytes` in all, and not one of `taken` if that can be helped.
    pub fn choose<T: Clone>(
        &mut self,
        now: Micros,
        (plane, bytes): (Plane, u64),
        (me, taken): (Address, &[Address]),
        home: &Route,
        links: &Links<T>,
    ) -> Address {
        let rank = home.exits(plane);
        let standing = first_of(rank, links).unwrap_or(me);
        let is_frequent = plane == Plane::First && self.eagerness > now + FREQUENT_RUN * FREQUENT;
        let first_entry = home.entry(Plane::First, links);
        let has_room = home.is_small() || first_entry != Some(me) && links.is_available(me);
        let goes_direct = is_frequent && has_room;
        let helpers = rank.iter().copied().filter(|addr| {
            links.is_available(*addr) && Some(*addr) != first_entry && *addr != standing
        });
        let candidates = goes_direct.then_some(me).into_iter().chain([standing]).chain(helpers);
        let mut best = None;
        for addr in candidates.filter(|addr| !taken.contains(addr)) {
            if addr == standing || self.is_ready(now, addr, plane) {
                let busy_until = self.busy_until.get(&addr).copied().unwrap_or(0);
                best = [best, Some((busy_until, addr))].into_iter().flatten().min();
                if busy_until < now + BURST {
                    break;
                }
            }
        }
        let (busy_until, exit) = best.unwrap_or((0, standing));
        let booked = busy_until.max(now) + bytes * MILLI / BUDGET;
        self.busy_until.insert(exit, booked.min(now + 10 * BURST));
        exit
    }

    /// Whether a node has had its notice. If it has had none lately, it gets one.
    fn is_ready(&mut self, now: Micros, addr: Address, plane: Plane) -> bool {
        let is_noticed = self.ready.get(&(addr, plane)).is_some_and(|span| now < span.end);
        let waiting = self.ready.iter().filter(|((_, of), span)| *of == plane && now < span.start);
        if !is_noticed && waiting.count() < NOTICES {
            self.ready.insert((addr, plane), now + NOTICE..now + READINESS / 2);
            self.notices.push(addr);
        }
        let Some(span) = self.ready.get_mut(&(addr, plane)).filter(|span| span.contains(&now))
        else {
            return false;
        };
        span.end = now + READINESS / 2;
        true
    }

    pub fn retain(&mut self, keep: impl Fn(Address) -> bool) {
        self.busy_until.retain(|addr, _| keep(*addr));
        self.ready.retain(|(addr, _), _| keep(*addr));
    }
}
