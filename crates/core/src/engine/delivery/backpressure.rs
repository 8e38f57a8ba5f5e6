//! Whether this node writes faster than the fleet applies.
//!
//! A node that has written much asks a few members whether they hold all but its latest writes, and
//! slows its heavy clients while most of them do not. One slow member therefore slows nobody.
//! Neither do members that are silent or that apply nothing, since waiting would not help them.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use crate::engine::Engine;
use crate::engine::outbox::Outbox;
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND, TxnId};
use crate::wire::Message;

const ASKED: usize = 7;
/// A member may lack this much. It keeps that member's writer busy until this node goes on.
const BACKLOG_BYTES: u64 = 2 << 20;
/// It asks once for this much that it writes, and for as long as most are behind.
const ASK_BYTES: u64 = 64 << 10;
const ASK_PERIOD: Micros = 25 * MILLI;
/// A member counts for this long after it last said that it had applied more of this node's writes.
/// Questions queue behind those writes, so a slow member's answers can be seconds apart.
const STALLED: Micros = 5 * SECOND;

#[derive(Debug, Default)]
pub struct Backpressure {
    written_bytes: u64,
    /// Versions of this origin, about [`ASK_BYTES`] apart, each with the bytes written up to it.
    marks: VecDeque<(u64, u64)>,
    /// The version that a member must hold, or it is behind.
    due: u64,
    has_news: bool,
    next_ask: Micros,
    asked: BTreeMap<Address, Option<Laggard>>,
    is_slowed: bool,
}

/// A member whose last answer was that it is behind.
#[derive(Clone, Copy, Debug)]
struct Laggard {
    version: u64,
    moved_at: Micros,
}

impl Backpressure {
    pub fn on_written(&mut self, version: u64, bytes: usize) {
        self.written_bytes += bytes as u64;
        let written = self.written_bytes;
        if self.marks.back().is_none_or(|(_, at)| written >= at + ASK_BYTES) {
            self.marks.push_back((version, written));
        }
        while let Some((due, _)) = self.marks.pop_front_if(|(_, at)| written >= *at + BACKLOG_BYTES)
        {
            (self.due, self.has_news) = (due, true);
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        (self.is_slowed || self.has_news).then_some(self.next_ask)
    }

    /// Each origin draws its own few of the live `members`, and keeps to them.
    fn ask(&mut self, now: Micros, origin: OriginId, mut members: Vec<Address>, out: &mut Outbox) {
        members.sort_by_cached_key(|member| {
            let mut hasher = DefaultHasher::new();
            (origin.0, member).hash(&mut hasher);
            hasher.finish()
        });
        members.truncate(ASKED);
        let due = TxnId { origin, version: self.due };
        members.iter().for_each(|member| out.send(*member, Message::AskBehind(due)));
        let last_answer = |member| (member, self.asked.get(&member).copied().flatten());
        self.asked = members.into_iter().map(last_answer).collect();
        (self.has_news, self.next_ask) = (false, now + ASK_PERIOD);
        self.review(now);
    }

    /// `behind_at` is the version that the member holds, if that is less than it was asked for.
    pub fn on_answer(&mut self, now: Micros, from: Address, behind_at: Option<u64>) {
        self.asked.entry(from).and_modify(|last| {
            *last = behind_at.map(|version| {
                let unmoved = last.filter(|last| last.version >= version);
                unmoved.unwrap_or(Laggard { version, moved_at: now })
            });
        });
        self.review(now);
    }

    fn review(&mut self, now: Micros) {
        let behind = self.asked.values().flatten().filter(|it| now < it.moved_at + STALLED).count();
        self.is_slowed = behind > 1 && 2 * behind > self.asked.len();
    }
}

impl Engine {
    /// Whether most peers are far behind this node's writes, so that it should slow its heavy clients.
    pub fn is_outrunning(&self) -> bool {
        self.backpressure.is_slowed
    }

    pub(in crate::engine) fn tick_backpressure(&mut self, now: Micros) {
        self.refresh_nearest(now);
        let members = self.circle.iter().map(|(member, _)| *member).collect();
        self.backpressure.ask(now, self.origin, members, &mut self.out);
    }

    /// A node that is still joining or starting is behind for reasons of its own.
    pub(in crate::engine) fn on_ask_behind(&mut self, from: Address, due: TxnId) {
        let is_behind = self.is_ready() && !self.durable.contains(due);
        self.out.send(from, Message::Behind(is_behind.then(|| self.durable.version(due.origin))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{FleetId, MemberId};

    fn ask(pressure: &mut Backpressure, now: Micros, members: u16) -> Vec<Address> {
        let members = (0..members).map(|port| ([127, 0, 0, 1], port).into()).collect();
        pressure.ask(now, OriginId(1), members, &mut Outbox::new(FleetId(1), MemberId(1)));
        pressure.asked.keys().copied().collect()
    }

    #[test]
    fn only_most_of_those_asked_and_never_one_alone_slow_a_node() {
        for (members, needed) in [(1, None), (2, Some(2)), (4, Some(3)), (899, Some(4))] {
            let mut pressure = Backpressure::default();
            let asked = ask(&mut pressure, 0, members);
            assert_eq!(asked.len(), ASKED.min(members.into()));
            let slows = |member: &Address| {
                pressure.on_answer(1, *member, Some(0));
                pressure.is_slowed
            };
            assert_eq!(asked.iter().position(slows).map(|at| at + 1), needed);
        }
    }

    #[test]
    fn members_must_hold_all_but_the_last_two_megabytes_and_the_transaction_before_those() {
        let mut pressure = Backpressure::default();
        pressure.on_written(1, 100 << 20);
        (2..=2048).for_each(|version| pressure.on_written(version, 1024));
        assert_eq!(pressure.deadline(), None);
        for version in 2049..10_000 {
            pressure.on_written(version, 1024);
            assert!((2048..2048 + 64).contains(&(version - pressure.due)), "{version}");
            assert!(pressure.marks.len() <= 32 && pressure.deadline() == Some(0));
        }
    }

    #[test]
    fn a_slowed_node_asks_until_its_peers_have_caught_up_fall_silent_or_stall() {
        let mut pressure = Backpressure::default();
        let asked = ask(&mut pressure, 0, 2);
        let mut answer = |now, behind_at: &[Option<u64>]| {
            asked.iter().zip(behind_at).for_each(|(from, at)| pressure.on_answer(now, *from, *at));
            ask(&mut pressure, now, 2);
            assert_eq!(pressure.deadline(), pressure.is_slowed.then_some(now + ASK_PERIOD));
            pressure.is_slowed
        };
        assert!(answer(0, &[Some(1); 2]) && !answer(0, &[None]));
        assert!(answer(0, &[Some(1); 2]) && answer(STALLED - 1, &[Some(1); 2]));
        assert!(!answer(STALLED, &[Some(1); 2]));
        assert!(answer(STALLED, &[Some(2); 2]) && answer(2 * STALLED - 1, &[]));
        assert!(!answer(2 * STALLED, &[]));
    }
}
