//! How far the fleet is behind this node's writes.
//!
//! A node that writes much asks a few members how much of that they hold, and goes by what most of
//! them have reached. One slow member therefore slows nobody. Neither do members that are down or
//! that apply nothing, since waiting would not help them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use crate::engine::node::Node;
use crate::engine::node::Outbox;
use crate::ids::{Address, MILLI, Micros, OriginId, SECOND, TxnId};
use crate::wire::Message;
use crate::writer::{Backlog, LARGE_BYTES, TARGET_EXCESS};

const ASKED: usize = 7;
/// A member that is busy with a large transaction is not late until this much more has been written.
const AFTER_LARGE_BYTES: u64 = 2 << 20;
/// It asks once for this much that it writes, and for as long as most are late.
const ASK_BYTES: u64 = 8 << 10;
const ASK_PERIOD: Micros = 40 * MILLI;
/// A member behind a thin link is asked only this often. The questions would keep it late.
const SPARING_PERIOD: Micros = 500 * MILLI;
/// The members to ask are drawn again after this long.
const DRAW_LIFE: Micros = SECOND;
/// A member counts until its answers show that it has applied none of this node's writes for this long.
const STALLED: Micros = 5 * SECOND;
/// ...or until it is down, or has given no answer for this long. Questions queue behind those writes, so
/// the further behind a member is, the longer its silences are.
const SILENT: Micros = 30 * SECOND;
/// The round trip to a region in which no node has been timed.
const LONGEST_ROUND_TRIP: Micros = 300 * MILLI;
const MARK_EVERY: Micros = 5 * MILLI;
const MAX_MARKS: usize = 4096;

#[derive(Debug, Default)]
pub struct Backpressure {
    written_bytes: u64,
    /// What that was at the last question.
    asked_bytes: u64,
    marks: VecDeque<Mark>,
    next_ask: Micros,
    next_full_ask: Micros,
    next_draw: Micros,
    asked: BTreeMap<Address, Member>,
    /// With the time at which it was found.
    backlog: (Micros, Backlog),
}

/// This origin's transactions after the mark before, up to `version`.
#[derive(Clone, Copy, Debug)]
struct Mark {
    version: u64,
    /// When the first of them was committed.
    at: Micros,
    /// If they are one large transaction, the bytes written up to its end.
    large_ends_at: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Member {
    round_trip: Micros,
    answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug)]
struct Answer {
    version: u64,
    at: Micros,
    moved_at: Micros,
}

impl Backpressure {
    pub fn on_written(&mut self, now: Micros, version: u64, bytes: usize) {
        self.written_bytes += bytes as u64;
        let large_ends_at = (bytes >= LARGE_BYTES).then_some(self.written_bytes);
        let is_open = |last: &&mut Mark| {
            now < last.at + MARK_EVERY && last.large_ends_at.or(large_ends_at).is_none()
        };
        match self.marks.back_mut().filter(is_open) {
            Some(last) => last.version = version,
            None => {
                self.marks.drain(..self.marks.len().saturating_sub(MAX_MARKS));
                self.marks.push_back(Mark { version, at: now, large_ends_at });
            }
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        let has_news = self.written_bytes >= self.asked_bytes + ASK_BYTES;
        (has_news || self.backlog.1.excess > TARGET_EXCESS).then_some(self.next_ask)
    }

    /// Pings queue behind this node's writes too. So a member that was far behind may be up though it seems down.
    fn may_be_slow(&self, member: &Member, now: Micros) -> bool {
        let late = member.answer.zip(self.backlog_of(member, now));
        late.is_some_and(|(answer, it)| now < answer.at + 2 * it.excess.as_micros() as Micros)
    }

    /// Each origin draws its own few of the live `members`, and keeps to them.
    fn draw(
        &mut self,
        now: Micros,
        origin: OriginId,
        mut members: Vec<Address>,
        round_trip: impl Fn(Address) -> Micros,
    ) {
        for (address, member) in &self.asked {
            if self.may_be_slow(member, now) && !members.contains(address) {
                members.push(*address);
            }
        }
        members.sort_by_cached_key(|member| {
            let mut hasher = DefaultHasher::new();
            (origin.0, member).hash(&mut hasher);
            hasher.finish()
        });
        let member = |address| {
            let answer = self.asked.get(&address).and_then(|it| it.answer);
            (address, Member { round_trip: round_trip(address), answer })
        };
        self.asked = members.into_iter().take(ASKED).map(member).collect();
    }

    fn ask(
        &mut self,
        now: Micros,
        origin: OriginId,
        is_spared: impl Fn(Address) -> bool,
        out: &mut Outbox,
    ) {
        // No member holds this version, so each says which it does hold.
        let due = TxnId { origin, version: u64::MAX };
        let asks_all = now >= self.next_full_ask;
        if asks_all {
            self.next_full_ask = now + SPARING_PERIOD;
        }
        let members = self.asked.keys().filter(|member| asks_all || !is_spared(**member));
        members.for_each(|member| out.send(*member, Message::AskBehind(due)));
        (self.asked_bytes, self.next_ask) = (self.written_bytes, now + ASK_PERIOD);
        self.review(now);
    }

    /// `held` is the version that the member holds, unless it has reasons of its own to be behind.
    pub fn on_answer(&mut self, now: Micros, from: Address, held: Option<u64>) {
        let lacks_since = held.and_then(|version| Some(self.mark_after(version)?.at));
        let Some(Member { answer, .. }) = self.asked.get_mut(&from) else { return };
        *answer = held.map(|version| {
            let moved_at = match *answer {
                Some(last) if last.version >= version => last.moved_at,
                Some(_) => now,
                // One that is back from a partition applies nothing until it has merged a snapshot.
                None => lacks_since.filter(|at| at + STALLED <= now).unwrap_or(now),
            };
            Answer { version, at: now, moved_at }
        });
        self.review(now);
    }

    fn review(&mut self, now: Micros) {
        let mut all = Vec::from_iter(self.asked.values().filter_map(|it| self.backlog_of(it, now)));
        all.sort_by_key(|backlog| Reverse((backlog.excess, backlog.age)));
        let most = (self.asked.len() / 2 + 1).max(2);
        self.backlog = (now, all.get(most - 1).copied().unwrap_or_default());
    }

    fn mark_after(&self, version: u64) -> Option<&Mark> {
        self.marks.get(self.marks.partition_point(|it| it.version <= version))
    }

    fn backlog_of(&self, member: &Member, now: Micros) -> Option<Backlog> {
        let counts = |it: &Answer| it.at < it.moved_at + STALLED && now < it.at + SILENT;
        let answer = member.answer.filter(counts)?;
        let next = self.mark_after(answer.version)?;
        let is_excused =
            next.large_ends_at.is_some_and(|end| self.written_bytes < end + AFTER_LARGE_BYTES);
        (!is_excused).then(|| Backlog {
            age: Duration::from_micros(now.saturating_sub(next.at)),
            excess: Duration::from_micros(answer.at.saturating_sub(next.at + member.round_trip)),
        })
    }
}

/// A node that is still joining or starting is behind for reasons of its own. So is one that
/// `is_merging`: it leaves the asker's writes to a snapshot, or installs one, as its whole side does at once.
pub fn on_ask_behind(node: &mut Node, from: Address, due: TxnId, is_merging: bool) {
    let is_behind = node.is_ready() && !is_merging && !node.durable.contains(due);
    node.out.send(from, Message::Behind(is_behind.then(|| node.durable.version(due.origin))));
}

impl Backpressure {
    pub fn backlog(&self) -> (Micros, Backlog) {
        self.backlog
    }

    pub fn tick(&mut self, node: &mut Node, now: Micros) {
        if now >= self.next_draw {
            node.refresh_nearest(now);
            let peers = node.overlay.peers();
            // The least in its region, since a busy member answers pings late too.
            let round_trip = |member| {
                let region = peers.iter().find(|it| it.addr == member).map(|it| &it.region);
                let there = peers.iter().filter(|it| Some(&it.region) == region);
                there.filter_map(|it| it.round_trip).min().unwrap_or(LONGEST_ROUND_TRIP)
            };
            let members = node.circle.iter().map(|(member, _)| *member).collect();
            self.draw(now, node.origin, members, round_trip);
            self.next_draw = now + DRAW_LIFE;
        }
        self.ask(now, node.origin, |member| node.overlay.is_thin(now, member), &mut node.out);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::{FleetId, MemberId};

    const ROUND_TRIP: Micros = 100 * MILLI;

    /// It has written a version each 10 ms for a second, and version 10 has this size.
    fn after_a_second(members: u16, tenth: usize) -> (Backpressure, Vec<Address>) {
        let mut pressure = Backpressure::default();
        for version in 1..=100 {
            let bytes = if version == 10 { tenth } else { 1000 };
            pressure.on_written(version * 10 * MILLI, version, bytes);
        }
        let members = (0..members).map(|port| ([127, 0, 0, 1], port).into()).collect();
        pressure.draw(0, OriginId(1), members, |_| ROUND_TRIP);
        let asked = pressure.asked.keys().copied().collect();
        (pressure, asked)
    }

    fn excess_millis(pressure: &Backpressure) -> u128 {
        pressure.backlog.1.excess.as_millis()
    }

    #[test]
    fn only_most_of_those_asked_and_never_one_alone_slow_a_node() {
        for (members, needed) in [(1, None), (2, Some(2)), (4, Some(3)), (899, Some(4))] {
            let (mut pressure, asked) = after_a_second(members, 1000);
            assert_eq!(asked.len(), ASKED.min(members.into()));
            let slows = |member: &Address| {
                pressure.on_answer(SECOND, *member, Some(0));
                excess_millis(&pressure) > 0
            };
            assert_eq!(asked.iter().position(slows).map(|at| at + 1), needed);
        }
    }

    #[test]
    fn members_are_late_by_the_age_of_what_they_lack_less_the_round_trip() {
        for (held, excess) in [(100, 0), (95, 0), (89, 0), (79, 100), (9, 800)] {
            let (mut pressure, asked) = after_a_second(2, 1000);
            asked.iter().for_each(|from| pressure.on_answer(SECOND, *from, Some(held)));
            assert_eq!(excess_millis(&pressure), excess, "{held}");
        }
    }

    #[test]
    fn a_large_transaction_makes_nobody_late_until_two_more_megabytes_are_written() {
        let (mut pressure, asked) = after_a_second(2, 100 << 20);
        for (version, bytes, excess) in [(101, 1 << 20, 0), (102, 1 << 20, 800)] {
            pressure.on_written(SECOND, version, bytes);
            asked.iter().for_each(|from| pressure.on_answer(SECOND, *from, Some(9)));
            assert_eq!(excess_millis(&pressure), excess);
        }
    }

    #[test]
    fn a_slowed_node_asks_until_its_peers_have_caught_up_fall_silent_or_stall() {
        let (mut pressure, asked) = after_a_second(2, 1000);
        let mut answer = |after, held: &[Option<u64>]| {
            let now = SECOND + after;
            asked.iter().zip(held).for_each(|(from, at)| pressure.on_answer(now, *from, *at));
            pressure.ask(now, OriginId(1), |_| false, &mut Outbox::new(FleetId(1), MemberId(1)));
            let is_slowed = excess_millis(&pressure) > 0;
            assert_eq!(pressure.deadline(), is_slowed.then_some(now + ASK_PERIOD));
            is_slowed
        };
        assert!(answer(0, &[Some(1); 2]) && !answer(0, &[None]));
        assert!(answer(0, &[Some(1); 2]) && answer(STALLED - 1, &[Some(1); 2]));
        assert!(!answer(STALLED, &[Some(1); 2]));
        assert!(answer(STALLED, &[Some(2); 2]) && answer(STALLED + SILENT - 1, &[]));
        let later = STALLED + SILENT;
        assert!(!answer(later, &[]));
        assert!(answer(later, &[Some(3); 2]) && !answer(later, &[Some(100); 2]));
    }

    #[test]
    fn members_that_return_from_a_partition_slow_nobody_until_they_apply_this_nodes_writes() {
        let (mut pressure, asked) = after_a_second(2, 1000);
        for (after, held, is_slowed) in [(0, 9, false), (SECOND, 9, false), (2 * SECOND, 10, true)]
        {
            asked
                .iter()
                .for_each(|from| pressure.on_answer(60 * SECOND + after, *from, Some(held)));
            assert_eq!(excess_millis(&pressure) > 0, is_slowed);
        }
    }

    #[test]
    fn late_members_whose_answers_are_far_apart_slow_a_node_until_they_are_down() {
        let (mut pressure, asked) = after_a_second(2, 1000);
        asked.iter().for_each(|from| pressure.on_answer(SECOND, *from, Some(9)));
        for (second, live, excess) in [(2, Vec::new(), 800), (12, asked, 800), (13, Vec::new(), 0)]
        {
            pressure.draw(second * SECOND, OriginId(1), live, |_| ROUND_TRIP);
            pressure.review(second * SECOND);
            assert_eq!(excess_millis(&pressure), excess);
        }
    }
}
