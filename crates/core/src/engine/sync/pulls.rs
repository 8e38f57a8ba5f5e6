//! Tracks the pulls in flight, and estimates each link's speed from their answers.
//!
//! A pull times out only when its answer stops arriving, never for being slow. Its size and its
//! timeout adapt to what the link delivered in the previous pull.

use std::collections::{BTreeMap, BTreeSet};

use crate::engine::Want;
use crate::engine::delivery::inbox::OVERHEAD_BYTES;
use crate::engine::sync::forecast::Speed;
use crate::engine::sync::planner::Answer;
use crate::engine::sync::serve::{MAX_PULL_BYTES, PASSING_BYTES};
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND};
use crate::wire::{Pulled, Rest};

const FIRST_BUDGET: u32 = 256 << 10;
/// Enough that an answer which fills it is a long one.
const LEAST_BUDGET: u32 = 128 << 10;
/// After this many silences in a row, pulls ask for this little. The answers may only be queued
/// behind other traffic, and then so will each repeat be.
const PROBING: (usize, u32) = (2, 16 << 10);
/// An answer should take about this long, so that the round trip before it costs little.
const ANSWER_TIME: Micros = 2 * SECOND;
/// An answer should take no more than this of the inbox's memory.
const ANSWER_WEIGHT: u64 = 8 << 20;
/// The first part of an answer is small, so a peer that is up sends it within this time, or within
/// twice what it took the time before.
const FIRST_PATIENCE: Micros = 800 * MILLI;
/// But not more than this. A jam that made one answer late may have broken the next one's connection.
const LONGEST_FIRST_PATIENCE: Micros = 4 * SECOND;
/// A later part gets four times the longest wait for one in this pull or the last, within these
/// bounds. The upper one is also how long a pull is remembered after it is given up.
const PATIENCE: (Micros, Micros) = (3 * SECOND, 12 * SECOND);
/// An answer that finds room ends within this time of its pull.
const PROMPT: Micros = 500 * MILLI;

/// How an answer shares its link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Crossing {
    Free,
    /// The link is full, and the answer takes the room that pushes leave.
    Yielding,
    /// It is full of other origins' backlog, which a short answer passes.
    Passing,
}

#[derive(Debug)]
pub struct Pulls {
    by_request: BTreeMap<u64, Outstanding>,
    /// The origins of those that are not given up.
    asked: BTreeSet<OriginId>,
    budget: u32,
    /// How often pulls have been given up since an answer last ended.
    silences: usize,
    /// The patience for a first part, of the peers that need more than [`FIRST_PATIENCE`].
    distant: BTreeMap<Address, Micros>,
    /// The patience for later parts that the last long answer called for.
    patience: Micros,
    /// When a part of a long answer last came.
    gained_at: Option<Micros>,
}

#[derive(Debug)]
struct Outstanding {
    peer: Address,
    wants: Vec<Want>,
    /// It has the full budget. Only one at a time does, so that the answers fit in the inbox.
    is_main: bool,
    asked_at: Micros,
    /// When the first part came, and the latest.
    begun_at: Micros,
    heard_at: Micros,
    patience: Micros,
    /// The longest wait between two parts. It is `None` before the first.
    longest_wait: Option<Micros>,
    /// It is remembered for a while, since its answer may only be late.
    is_given_up: bool,
    is_long: bool,
    bytes: u64,
    fragments: u64,
    /// What else its peer has sent of transactions since the first part. The answer has queued with that.
    beside_bytes: u64,
    unserved: Unserved,
}

/// The origins of which an answer has brought nothing, if it crosses a full link.
type Unserved = Option<BTreeSet<OriginId>>;

impl Outstanding {
    fn expires(&self) -> Micros {
        self.heard_at + if self.is_given_up { PATIENCE.1 } else { self.patience }
    }
}

impl Default for Pulls {
    fn default() -> Self {
        Self {
            by_request: BTreeMap::new(),
            asked: BTreeSet::new(),
            budget: FIRST_BUDGET,
            silences: 0,
            distant: BTreeMap::new(),
            patience: PATIENCE.0,
            gained_at: None,
        }
    }
}

impl Pulls {
    fn awaited(&self) -> impl Iterator<Item = &Outstanding> {
        self.by_request.values().filter(|pull| !pull.is_given_up)
    }

    pub fn asks_for(&self, origin: OriginId) -> bool {
        self.asked.contains(&origin)
    }

    pub fn is_awaited(&self, request: u64) -> bool {
        self.by_request.get(&request).is_some_and(|pull| !pull.is_given_up)
    }

    pub fn awaits(&self, peer: Address) -> bool {
        self.awaited().any(|pull| pull.peer == peer)
    }

    /// When the oldest long answer began that has yet to end.
    pub fn long_answer_since(&self) -> Option<Micros> {
        self.awaited().filter(|pull| pull.is_long).map(|pull| pull.begun_at).min()
    }

    /// Whether an answer has begun to cross a full link, and is slow to end.
    pub fn waits_for_room(&self, now: Micros) -> bool {
        let mut begun = self.by_request.values().filter(|it| it.longest_wait.is_some());
        begun.any(|it| it.unserved.is_some() && now > it.asked_at + PROMPT)
    }

    pub fn is_gaining(&self, now: Micros) -> bool {
        self.gained_at.is_some_and(|at| now < at + PATIENCE.1)
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.awaited().map(Outstanding::expires).min()
    }

    /// Records a pull, and returns its budget in bytes.
    pub fn begin(
        &mut self,
        now: Micros,
        request: u64,
        peer: Address,
        wants: Vec<Want>,
        way: Crossing,
    ) -> u32 {
        let is_main = way != Crossing::Passing && !self.awaited().any(|pull| pull.is_main);
        self.asked.extend(wants.iter().map(|want| want.origin));
        let pull = Outstanding {
            unserved: (way != Crossing::Free)
                .then(|| wants.iter().map(|want| want.origin).collect()),
            peer,
            wants,
            is_main,
            asked_at: now,
            begun_at: now,
            heard_at: now,
            patience: self.distant.get(&peer).copied().unwrap_or(FIRST_PATIENCE),
            longest_wait: None,
            is_given_up: false,
            is_long: false,
            bytes: 0,
            fragments: 0,
            beside_bytes: 0,
        };
        if self.by_request.insert(request, pull).is_some() {
            self.list_asked();
        }
        let budget = match way {
            Crossing::Passing => PASSING_BYTES,
            _ if is_main => self.budget,
            _ => self.budget.min(FIRST_BUDGET),
        };
        if self.silences >= PROBING.0 { PROBING.1 } else { budget }
    }

    /// A peer has sent so much of a transaction in some other way.
    pub fn on_unpulled(&mut self, from: Address, bytes: usize) {
        let begun = self.by_request.values_mut().filter(|it| it.longest_wait.is_some());
        begun.filter(|it| it.peer == from).for_each(|it| it.beside_bytes += bytes as u64);
    }

    /// Returns the answer after its last part.
    pub fn on_part(
        &mut self,
        now: Micros,
        from: Address,
        part: &Pulled,
    ) -> Option<(Answer, Unserved)> {
        let pull = self.by_request.get_mut(&part.request).filter(|pull| pull.peer == from)?;
        let wait = now - pull.heard_at;
        if pull.longest_wait.is_none() {
            pull.begun_at = now;
            match (2 * wait).min(LONGEST_FIRST_PATIENCE) {
                patience if patience > FIRST_PATIENCE => self.distant.insert(from, patience),
                _ => self.distant.remove(&from),
            };
        }
        let longest = pull.longest_wait.map_or(0, |longest| longest.max(wait));
        let enough = (4 * longest).clamp(PATIENCE.0, PATIENCE.1);
        if enough > self.patience || part.is_long && part.rest.is_some() {
            self.patience = enough;
        }
        let round_trips = self.distant.get(&from).map_or(0, |first| (2 * first).min(PATIENCE.1));
        let patience = self.patience.max(round_trips);
        (pull.heard_at, pull.patience, pull.longest_wait) = (now, patience, Some(longest));
        pull.bytes += part.fragments.iter().map(|fragment| fragment.data.len() as u64).sum::<u64>();
        if let Some(unserved) = &mut pull.unserved {
            part.fragments.iter().for_each(|it| _ = unserved.remove(&it.id.origin));
        }
        pull.is_long = part.is_long;
        pull.fragments += part.fragments.len() as u64;
        self.gained_at = part.is_long.then_some(now).or(self.gained_at);
        let Some(rest) = part.rest else {
            if std::mem::take(&mut pull.is_given_up) {
                self.list_asked();
            }
            return None;
        };
        let pull = self.by_request.remove(&part.request)?;
        self.silences = 0;
        self.list_asked();
        if matches!(rest, Rest::More(_)) && pull.bytes > 0 {
            let in_time = pull.bytes * ANSWER_TIME / (now - pull.asked_at).max(1);
            let weight = pull.bytes + pull.fragments * OVERHEAD_BYTES as u64;
            let fitting = in_time.min(pull.bytes * ANSWER_WEIGHT / weight);
            let most = MAX_PULL_BYTES.min(4 * self.budget);
            self.budget = fitting.clamp(LEAST_BUDGET.into(), most.into()) as u32;
        }
        let beside_bytes = if part.is_long { pull.beside_bytes } else { 0 };
        let link = Speed { bytes: pull.bytes + beside_bytes, time: now - pull.begun_at };
        Some((Answer { from, wants: pull.wants, rest, link, is_long: part.is_long }, pull.unserved))
    }

    pub fn on_unreachable(&mut self, peer: Address) {
        self.by_request.retain(|_, pull| pull.peer != peer);
        self.distant.remove(&peer);
        self.list_asked();
    }

    /// Gives up the pulls whose answers have fallen silent, and returns their peers.
    pub fn expire(&mut self, now: Micros) -> Vec<Address> {
        self.by_request.retain(|_, pull| !pull.is_given_up || now < pull.expires());
        let mut silent = Vec::new();
        for pull in self.by_request.values_mut().filter(|pull| pull.expires() <= now) {
            pull.is_given_up = true;
            silent.push(pull.peer);
        }
        if !silent.is_empty() {
            self.budget = self.budget.min(FIRST_BUDGET);
            self.silences += 1;
            self.list_asked();
        }
        silent
    }

    fn list_asked(&mut self) {
        self.asked = self.awaited().flat_map(|pull| &pull.wants).map(|want| want.origin).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes pulls in turn, whose parts come after these waits. Says of each whether it was given up.
    fn given_up(pulls: &[&[Micros]]) -> Vec<bool> {
        let (mut state, mut now) = (Pulls::default(), 0);
        let peer = Address::from(([127, 0, 0, 1], 1));
        let pull = |(request, waits): (u64, &&[Micros])| {
            state.begin(now, request, peer, Vec::new(), Crossing::Free);
            let mut was_given_up = false;
            for (index, wait) in waits.iter().enumerate() {
                now += wait;
                was_given_up |= !state.expire(now).is_empty();
                let rest = (index + 1 == waits.len()).then_some(Rest::More(Default::default()));
                state.on_part(
                    now,
                    peer,
                    &Pulled { request, fragments: Vec::new(), is_long: true, rest },
                );
            }
            was_given_up
        };
        (0..).zip(pulls).map(pull).collect()
    }

    #[test]
    fn a_far_peer_or_a_thin_link_is_taken_for_silent_only_once() {
        let quick: &[_] = &[MILLI, MILLI];
        for slow in [&[2 * SECOND, MILLI][..], &[MILLI, 4 * SECOND, 4 * SECOND]] {
            assert_eq!(
                given_up(&[slow, slow, slow, quick, slow]),
                [true, false, false, false, true]
            );
        }
    }
}
