//! Voting on a decree so large that a slow link takes seconds to carry it.
//!
//! Such a decree travels in each accept request, and in the promise of any voter that has accepted
//! it. Resending those on a timer would saturate the link. So each is sent once, and a small probe,
//! the *tracer*, goes in place of each resend. A tracer is a question about slot zero. Lanes
//! deliver in order, so if its answer comes first, the real question or its answer was lost. The
//! question is sent again only then, or if the voter has changed since it answered.
//!
//! A voter does not know of the request until all of it has arrived. Meanwhile it might propose a
//! seal, whose higher ballot would waste the transfer. So a small notice, the *herald*, goes ahead
//! on the live lane and postpones seals.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::doubt::Run;
use super::message::{Answer, Ballot, Message, Question, Vote};
use crate::control::{Decree, Migration, MigrationRows};
use crate::ids::{MemberId, Micros, SECOND};
use crate::lane::Lane;

/// Smaller decrees are simply repeated.
const LARGE: usize = 16 << 10;
/// Claims wait for a handover, and its tail is often over that size. So it is repeated up to this.
const LARGE_TAIL: usize = 256 << 10;
/// How fast a copy is at first expected to travel, while those for other voters share the link.
const BYTES_PER_SECOND: u64 = 256 << 10;
const MAX_CONTESTS: u64 = 8;
/// The nonce of a herald, which is otherwise a read. All other nonces are random.
const HERALD: u64 = 0;
/// How long a herald puts seals off. The next is due well before.
const HERALD_LIFE: Micros = 2 * SECOND;

#[derive(Debug, Default)]
pub(super) struct LargeProposal {
    /// The size of the largest large decree that was seen in this slot, or zero.
    bytes: usize,
    contests: u64,
    contest_until: Micros,
    /// By voter and the question's nonce.
    sent: BTreeMap<(MemberId, u64), Sent>,
    /// By asker and nonce: until when this node's large answer counts as on its way.
    told: BTreeMap<(MemberId, u64), Micros>,
    /// Until then another's offer counts as on its way here.
    pub expected_until: Micros,
}

#[derive(Debug)]
struct Sent {
    /// The nonce of its tracers.
    tracer: u64,
    /// An offer takes the bulk lane, so that pings and strict writes pass it.
    lane: Lane,
    /// How the voter stood when it answered.
    answered: Option<Standing>,
}

type Standing = (Run, u64, u64, bool);

fn standing(answer: &Answer) -> Standing {
    (answer.run, answer.vote.slot, answer.addresses, answer.recovered)
}

/// The bytes that make a decree large, if it is.
fn bulk(decree: &Decree) -> Option<usize> {
    let bytes = match decree {
        Decree::Schema { change, .. } => change.len(),
        Decree::Migration(it) => {
            it.change.len() + it.rows.as_ref().map_or(0, |it| it.effects.len())
        }
        Decree::Term(it) if it.size() >= LARGE_TAIL => it.size(),
        _ => 0,
    };
    (bytes >= LARGE).then_some(bytes)
}

pub(super) fn is_large(decree: &Decree) -> bool {
    bulk(decree).is_some()
}

impl Message {
    /// A large offer is sent once, and a tracer must not overtake what it follows.
    pub fn may_be_relayed(&self) -> bool {
        !matches!(self, Self::Ask(it) if it.slot == 0 || it.value.as_ref().is_some_and(is_large))
    }
}

impl Question {
    /// Whether the asker may go on to offer the value in the answer. After a read or an offer of
    /// its own it looks only at the ballot, and at whether the fleet state allows the value.
    fn needs_value(&self) -> bool {
        self.ballot != Ballot::default() && self.value.is_none()
    }

    /// The answer to it, which leaves out a large decree's bytes unless they are needed.
    pub(super) fn view_of(&self, vote: &Vote) -> Vote {
        let mut vote = vote.clone();
        match &mut vote.accepted {
            Some((_, decree)) if self.needs_value() || !is_large(decree) => {}
            Some((_, Decree::Schema { change, .. })) => change.clear(),
            Some((_, Decree::Migration(migration))) => {
                let Migration { change, rows, .. } = &mut **migration;
                change.clear();
                rows.iter_mut().for_each(|MigrationRows { effects, .. }| effects.clear());
            }
            Some((_, Decree::Term(handover))) => {
                handover.tail.iter_mut().for_each(|it| Arc::make_mut(it).rows.clear())
            }
            _ => {}
        }
        vote
    }
}

impl LargeProposal {
    pub fn note(&mut self, decree: Option<&Decree>) {
        self.bytes = self.bytes.max(decree.and_then(bulk).unwrap_or(0));
    }

    pub fn copy_time(&self) -> Micros {
        self.bytes as u64 * SECOND / BYTES_PER_SECOND
    }

    /// How much longer than usual to wait for others. To finish another's decree takes three
    /// rounds of copies, and each further contest suggests that the links are slower than was thought.
    pub fn delay(&self) -> Micros {
        self.copy_time() * (1 + 3 * self.contests)
    }

    /// A ballot has given way to another. Several in quick succession count as one.
    pub fn on_contest(&mut self, now: Micros) {
        if self.bytes > 0 && now >= self.contest_until {
            self.contests = MAX_CONTESTS.min(self.contests + 1);
            self.contest_until = now + self.copy_time();
        }
    }

    /// An offer for the last slot may still be on its way, and the next must wait for it.
    pub fn enter_slot(&mut self, is_voter: impl Fn(MemberId) -> bool) {
        (self.bytes, self.contests, self.told, self.expected_until) = Default::default();
        self.sent.retain(|(voter, _), sent| sent.is_offer_on_its_way() && is_voter(*voter));
    }

    /// What to send to a voter for whom this question is due, and on which lane.
    pub fn ask(
        &mut self,
        to: MemberId,
        question: &Question,
        rng: &mut fastrand::Rng,
    ) -> (Question, Lane) {
        self.note(question.value.as_ref());
        let is_offer = question.value.as_ref().is_some_and(is_large);
        if !is_offer && (self.bytes == 0 || !question.needs_value()) {
            return (question.clone(), Lane::Live);
        }
        let mut earlier = self.sent.range((to, 0)..=(to, u64::MAX));
        let earlier = earlier.find(|((_, nonce), sent)| {
            *nonce == question.nonce || is_offer && sent.is_offer_on_its_way()
        });
        if let Some((_, &Sent { tracer: nonce, lane, .. })) = earlier {
            let (ballot, value) = Default::default();
            return (Question { nonce, slot: 0, after: 0, ballot, value }, lane);
        }
        let lane = if is_offer { Lane::Bulk } else { Lane::Live };
        self.sent.insert((to, question.nonce), Sent { tracer: rng.u64(..), lane, answered: None });
        (question.clone(), lane)
    }

    /// What to send with a question that was just [asked](Self::ask), if it is an offer that has yet to arrive.
    pub fn herald(&self, to: MemberId, question: &Question) -> Option<Question> {
        let (ballot, value) = Default::default();
        let sent = self.sent.get(&(to, question.nonce));
        sent.is_some_and(Sent::is_offer_on_its_way).then_some(Question {
            nonce: HERALD,
            ballot,
            value,
            ..*question
        })
    }

    /// Takes note of a question about the current slot.
    pub fn on_question(&mut self, now: Micros, question: &Question) {
        if question.nonce == HERALD {
            self.expected_until = now + HERALD_LIFE;
        }
    }

    pub fn on_answer(&mut self, from: MemberId, answer: &Answer, rng: &mut fastrand::Rng) {
        let (key, answered) = ((from, answer.nonce), Some(standing(answer)));
        if let Some(sent) = self.sent.get_mut(&key) {
            sent.answered = answered;
        } else if answer.vote.accepted().is_some_and(is_large) {
            // The question went out before this node knew of the decree.
            self.sent.insert(key, Sent { tracer: rng.u64(..), lane: Lane::Live, answered });
        }
        self.sent.retain(|_, sent| sent.tracer != answer.nonce || sent.answered == answered);
    }

    /// The voter's directory is not at its address, so nothing is on its way there.
    pub fn on_vacant(&mut self, voter: MemberId) {
        self.sent.retain(|(to, _), _| *to != voter);
    }

    /// Whether this node's large answer to that very question is on its way. An asker repeats
    /// questions by the clock until it learns of the large decree.
    pub fn is_repeat(
        &mut self,
        now: Micros,
        from: MemberId,
        question: &Question,
        vote: &Vote,
    ) -> bool {
        // A question that follows a tracer is known to need its answer.
        self.told
            .retain(|(asker, _), until| now < *until && (*asker != from || question.slot != 0));
        let is_large = vote.slot == question.slot && vote.accepted().is_some_and(is_large);
        if !is_large || !question.needs_value() {
            return false;
        }
        let (key, until) = ((from, question.nonce), now + self.copy_time());
        let is_repeat = self.told.contains_key(&key);
        self.told.entry(key).or_insert(until);
        is_repeat
    }
}

impl Sent {
    fn is_offer_on_its_way(&self) -> bool {
        self.lane == Lane::Bulk && self.answered.is_none()
    }
}
