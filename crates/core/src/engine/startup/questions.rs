//! Paces the summaries that a node asks for while it is starting, or short of peers.
//!
//! A question and its answer each carry a version vector, and after a power cut every node asks the voters.
//! So a peer has one question at a time, and is asked less often the longer that goes on. Being late thus adds
//! no work. The pauses grow with the vectors, so a small fleet hardly has any.

use std::collections::BTreeMap;

use super::Starter;
use crate::engine::State;
use crate::ids::{Address, MILLI, Micros, SECOND};
use crate::wire::{Purpose, VersionVector};

/// How often such a node looks for something to ask.
pub const ASK: Micros = 300 * MILLI;
/// The longest pause is this much for each origin in a vector.
const PAUSE_PER_ORIGIN: Micros = 50 * MILLI;
const MAX_PAUSE: Micros = 5 * SECOND;
/// A question is lost only if its connection breaks, which the host mostly reports.
const MAX_TIMEOUT: Micros = 20 * SECOND;
/// A question that found no connection has cost no vector.
const MAX_PAUSE_AFTER_REFUSAL: Micros = SECOND;
const ROUNDS_WITHOUT_SEEDS: u32 = 3;
/// How many of the nearest peers are asked, since catching up is cheapest from those.
const NEAREST_ASKED: usize = 2;
/// How many of the peers that have answered are asked again in one round.
pub(super) const ASKED_AGAIN: usize = 3;

#[derive(Debug, Default)]
pub struct Questions {
    asked: BTreeMap<Address, Question>,
    rounds: Backoff,
    turn: usize,
    /// The most origins that a vector has had.
    origins: usize,
    /// Whether the fleet is large, and a voter had answered by the time of the start.
    pub began_with_voters: bool,
}

#[derive(Debug)]
struct Question {
    tries: Backoff,
    is_witness: bool,
    fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    /// So many before it have had no answer either.
    Open(u32),
    Refused,
    Answered,
}

/// When something was last done, and how often.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Backoff {
    at: Micros,
    count: u32,
}

impl Backoff {
    /// The pause doubles until it is the `longest`.
    pub fn is_due(self, now: Micros, longest: Micros) -> bool {
        let Some(repeats) = self.count.checked_sub(1) else { return true };
        now >= self.at + doubled((longest / 8).max(ASK / 2), repeats).min(longest)
    }

    pub fn note(&mut self, now: Micros) {
        *self = Self { at: now, count: self.count.saturating_add(1) };
    }
}

fn doubled(time: Micros, times: u32) -> Micros {
    time << times.min(8)
}

impl Questions {
    /// The longest wait for what is likely to come unasked.
    pub(super) fn patience(&self) -> Micros {
        (PAUSE_PER_ORIGIN * self.origins as Micros).clamp(ASK / 2, MAX_TIMEOUT)
    }

    pub(super) fn longest_pause(&self) -> Micros {
        self.patience().min(MAX_PAUSE)
    }

    /// What it `is_urgent` to know is asked again as soon as it has been answered.
    fn is_due(&self, now: Micros, peer: Address, purpose: Purpose, is_urgent: bool) -> bool {
        let Some(Question { tries, is_witness, fate }) = self.asked.get(&peer) else { return true };
        let longest = self.longest_pause();
        match fate {
            _ if purpose == Purpose::Witness && !is_witness => true,
            Fate::Open(misses) => now >= tries.at + doubled(longest, *misses).min(self.patience()),
            Fate::Refused => tries.is_due(now, longest.min(MAX_PAUSE_AFTER_REFUSAL)),
            Fate::Answered => tries.is_due(now, if is_urgent { ASK / 2 } else { longest }),
        }
    }

    /// Whether to ask a peer that has just shown that it is there. It may have missed the last question.
    pub(super) fn may_ask_back(&self, now: Micros, peer: Address, purpose: Purpose) -> bool {
        self.is_due(now, peer, purpose, true)
            || self.asked.get(&peer).is_some_and(|it| match it.fate {
                Fate::Open(misses) => now >= it.tries.at + doubled(ASK, misses),
                fate => fate == Fate::Refused,
            })
    }

    fn note(&mut self, now: Micros, peer: Address, purpose: Purpose) {
        let new = Question { tries: Backoff::default(), is_witness: false, fate: Fate::Answered };
        let question = self.asked.entry(peer).or_insert(new);
        question.tries.note(now);
        question.is_witness |= purpose == Purpose::Witness;
        question.fate = Fate::Open(if let Fate::Open(it) = question.fate { it + 1 } else { 0 });
    }

    pub fn on_answer(&mut self, peer: Address, summary: &VersionVector) {
        self.origins = self.origins.max(summary.held.len());
        self.asked.entry(peer).and_modify(|it| it.fate = Fate::Answered);
    }

    pub(super) fn on_unreachable(&mut self, peer: Address) {
        self.asked.entry(peer).and_modify(|it| it.fate = Fate::Refused);
    }

    /// The node has made a step, so that earlier answers say little.
    pub(super) fn start_afresh(&mut self, origins: usize) {
        self.asked.retain(|_, it| it.fate != Fate::Answered);
        (self.rounds, self.origins) = (Backoff::default(), origins);
    }
}

impl Starter<'_> {
    /// Asks a peer for its summary, unless it is too early to ask that one again.
    pub(super) fn ask(&mut self, now: Micros, peer: Address, purpose: Purpose) {
        if self.startup.questions.is_due(now, peer, purpose, self.is_urgent(now)) {
            self.ask_now(now, peer, purpose);
        }
    }

    pub(super) fn ask_now(&mut self, now: Micros, peer: Address, purpose: Purpose) {
        if peer != self.node.member_info.address {
            self.note_question(now, peer, purpose);
            self.node.send_summary(peer, Some(purpose), None);
        }
    }

    pub(super) fn note_question(&mut self, now: Micros, peer: Address, purpose: Purpose) {
        self.startup.questions.note(now, peer, purpose);
        self.startup.gate.iter_mut().for_each(|gate| gate.on_question(now, peer));
    }

    /// Asks those of the peers that have waited longest.
    pub(super) fn ask_some(&mut self, now: Micros, mut peers: Vec<Address>, most: usize) {
        let (questions, is_urgent) = (&self.startup.questions, self.is_urgent(now));
        peers.retain(|peer| questions.is_due(now, *peer, Purpose::Exchange, is_urgent));
        peers.sort_by_key(|peer| questions.asked.get(peer).map(|it| it.tries.at));
        peers.into_iter().take(most).for_each(|peer| self.ask(now, peer, Purpose::Exchange));
    }

    /// Whether it may give up its disk for lack of a better answer.
    fn is_urgent(&self, now: Micros) -> bool {
        self.node.is_in_doubt(now)
            || self.startup.gate.as_ref().is_some_and(|gate| gate.counts_unshared())
    }

    /// The questions of a node that cannot rely on one neighbour.
    pub fn ask_around(&mut self, now: Micros, neighbour: Option<Address>, purpose: Purpose) {
        let questions = &mut self.startup.questions;
        questions.origins = questions.origins.max(self.node.durable.origins().len());
        questions.asked.retain(|_, it| now < it.tries.at + 2 * MAX_TIMEOUT);
        for witness in self.unheard_witnesses() {
            self.ask(now, witness, Purpose::Witness);
        }
        if let Some(former) = self.node.clone_detector.former_address() {
            self.ask_now(now, former, purpose);
        }
        if self.node.is_in_doubt(now) {
            self.ask_some(now, self.node.overlay.neighbours(), usize::MAX);
        }
        let (is_urgent, questions) = (self.is_urgent(now), &self.startup.questions);
        let is_due = questions.rounds.is_due(now, questions.longest_pause());
        if let Some(gate) = self.startup.gate.as_ref().filter(|_| is_due || is_urgent) {
            let most = if is_urgent { usize::MAX } else { ASKED_AGAIN };
            let peers = gate.peers(self.inbox).chain(self.voters_yet_to_start());
            self.ask_some(now, peers.collect(), most);
        }
        if is_due {
            self.startup.questions.rounds.note(now);
            for peer in self.strangers(now, neighbour) {
                self.ask(now, peer, purpose);
            }
        }
        if self.needs_everyone() {
            self.startup.questions.turn += 1;
            let next = self.members_at(self.startup.questions.turn, 1);
            self.ask_some(now, next, 1);
        }
    }

    /// A few members, in a sweep of all that each run begins elsewhere.
    pub(super) fn members_at(&self, turn: usize, count: usize) -> Vec<Address> {
        let all = Vec::from_iter(self.node.durable.members().map(|it| it.1.member_info.address));
        let turn = turn.wrapping_add(self.node.origin.0 as usize);
        all.iter().cycle().skip(turn % all.len().max(1)).take(count).copied().collect()
    }

    /// Liveness is not known yet, so it tries a little of everything, until enough running peers have answered.
    /// A member of a large fleet that is in touch with the voters has no need to. But nothing is pushed to a
    /// newcomer, which learns of later decrees only by asking.
    fn strangers(&mut self, now: Micros, neighbour: Option<Address>) -> Vec<Address> {
        self.node.refresh_nearest(now);
        let (node, gate) = (&mut *self.node, self.startup.gate.as_ref());
        let still_is = self.startup.questions.began_with_voters && node.state == State::Announcing;
        let is_led_by_voters = self.startup.is_member
            && gate.map_or(still_is, |it| it.has_heard_a_voter_of_many(&node.durable));
        let mut peers = Vec::from_iter(node.nearest.iter().take(NEAREST_ASKED).copied());
        peers.extend(neighbour);
        if is_led_by_voters {
            peers.retain(|peer| gate.is_none_or(|it| it.wants_word_of(*peer, None)));
        } else if !gate.is_some_and(|it| it.has_enough_opinions()) {
            let members = node.durable.members().map(|(_, it)| it.member_info.address);
            peers.extend(node.rng.choice(Vec::from_iter(members)));
            // All have the same few seeds, so a large fleet's members first give their other peers time.
            let is_early = self.startup.questions.rounds.count <= ROUNDS_WITHOUT_SEEDS;
            if !(is_early && gate.is_some_and(|it| it.knows_many())) {
                peers.extend(node.rng.choice(&self.startup.seeds.addresses));
            }
        }
        peers
    }
}
