//! Whether this node writes faster than the fleet applies.
//!
//! A node that has written much asks a few members whether its transactions pile up there, and
//! slows down while most of them say so. One slow member therefore slows nobody, and neither does
//! one that is silent.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;

use super::Engine;
use super::outbox::Outbox;
use crate::ids::{MILLI, Micros, OriginId, SECOND};
use crate::wire::Message;

const ASKED: usize = 7;
/// It asks once for this much that it writes, and for as long as most complain.
const ASK_BYTES: usize = 64 << 10;
const ASK_PERIOD: Micros = 25 * MILLI;
const ANSWER_LIFE: Micros = SECOND;
/// Most must have complained for this long, so that no client is refused for a short burst.
const PATIENCE: Micros = SECOND;

#[derive(Debug, Default)]
pub struct Backpressure {
    /// Bytes written since it last asked.
    written: usize,
    written_ever: u64,
    next_ask: Micros,
    /// The members that it last asked, each with the time until which its complaint holds.
    asked: BTreeMap<SocketAddr, Micros>,
    /// Since when most of them have complained.
    since: Option<Micros>,
    is_slowed: bool,
}

impl Backpressure {
    pub fn on_written(&mut self, bytes: usize) {
        self.written += bytes;
        self.written_ever += bytes as u64;
    }

    pub fn deadline(&self) -> Option<Micros> {
        (self.since.is_some() || self.written >= ASK_BYTES).then_some(self.next_ask)
    }

    /// Each origin draws its own few of the live `members`, and keeps to them.
    fn ask(
        &mut self,
        now: Micros,
        origin: OriginId,
        mut members: Vec<SocketAddr>,
        out: &mut Outbox,
    ) {
        members.sort_by_cached_key(|member| {
            let mut hasher = DefaultHasher::new();
            (origin.0, member).hash(&mut hasher);
            hasher.finish()
        });
        members.truncate(ASKED);
        members.iter().for_each(|member| out.send(*member, Message::AskFlooded(origin)));
        let complaint = |member| (member, self.asked.get(&member).copied().unwrap_or(0));
        self.asked = members.into_iter().map(complaint).collect();
        (self.written, self.next_ask) = (0, now + ASK_PERIOD);
        self.review(now);
    }

    pub fn on_answer(&mut self, now: Micros, from: SocketAddr, is_flooded: bool) {
        let until = if is_flooded { now + ANSWER_LIFE } else { 0 };
        self.asked.entry(from).and_modify(|complaint| *complaint = until);
        self.review(now);
    }

    fn review(&mut self, now: Micros) {
        let complaints = self.asked.values().filter(|until| now < **until).count();
        let are_most = complaints > 1 && 2 * complaints > self.asked.len();
        self.since = are_most.then(|| self.since.unwrap_or(now));
        self.is_slowed = self.since.is_some_and(|since| now >= since + PATIENCE);
    }
}

impl Engine {
    /// Whether this node's transactions pile up on most of its peers, so that it should refuse heavy writing.
    pub fn is_outrunning(&self) -> bool {
        self.backpressure.is_slowed
    }

    /// The bytes of all the transactions that this run has made.
    pub fn written_bytes(&self) -> u64 {
        self.backpressure.written_ever
    }

    pub(super) fn tick_backpressure(&mut self, now: Micros) {
        self.refresh_nearest(now);
        let members = self.circle.iter().map(|(member, _)| *member).collect();
        self.backpressure.ask(now, self.origin, members, &mut self.out);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{FleetId, MemberId};

    fn ask(pressure: &mut Backpressure, now: Micros, members: u16) -> Vec<SocketAddr> {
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
            let slows = |member: &SocketAddr| {
                pressure.on_answer(1, *member, true);
                pressure.since.is_some()
            };
            assert_eq!(asked.iter().position(slows).map(|at| at + 1), needed);
        }
    }

    #[test]
    fn a_slowed_node_asks_until_its_peers_have_caught_up_or_fall_silent() {
        let mut pressure = Backpressure::default();
        pressure.on_written(ASK_BYTES - 1);
        assert_eq!(pressure.deadline(), None);
        pressure.on_written(1);
        assert_eq!(pressure.deadline(), Some(0));
        let asked = ask(&mut pressure, 0, 2);
        let complain = |pressure: &mut Backpressure, from: Micros| {
            for now in (from..=from + PATIENCE).step_by(ASK_PERIOD as usize) {
                assert!(!pressure.is_slowed);
                asked.iter().for_each(|member| pressure.on_answer(now, *member, true));
                ask(pressure, now, 2);
                assert_eq!(pressure.deadline(), Some(now + ASK_PERIOD));
            }
            assert!(pressure.is_slowed);
        };
        complain(&mut pressure, 0);
        pressure.on_answer(PATIENCE, asked[0], false);
        assert_eq!((pressure.is_slowed, pressure.deadline()), (false, None));
        complain(&mut pressure, PATIENCE);
        ask(&mut pressure, 2 * PATIENCE + ANSWER_LIFE, 2);
        assert_eq!((pressure.is_slowed, pressure.deadline()), (false, None));
    }
}
