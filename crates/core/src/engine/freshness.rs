//! How stale a node is: the latest moment for which it holds all that a majority of the voters then held.
//!
//! A node asks a peer for its position. Once it has reached that position, it holds all that the
//! peer held when the question was sent. Only its own steady clock is used.
//!
//! So that the voters need not answer every node, one node of each group asks them, and the others
//! ask that one, which says how stale it is itself. A node that is not kept fresh in that way asks
//! the voters too.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use super::Engine;
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::ledger::{Awaited, Ledger};
use crate::token::Position;
use crate::wire::Message;

const PERIOD: Micros = SECOND;
/// How often positions that have not been reached are looked at again.
const LOOK: Micros = 100 * MILLI;
/// A node that is staler than this no longer relies on its group alone.
const RELIES_WITHIN: Micros = 2500 * MILLI;
/// A region with more members has several groups.
const GROUP: usize = 32;
/// The most positions of one peer that are kept until they are reached.
const MAX_AHEAD: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Question {
    /// With `asked_at`, it means something only to the run that asked.
    run: u32,
    asked_at: Micros,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    question: Question,
    position: Position,
    /// The asker's idea of who the voters are counts only once it knows this decree.
    decree: u64,
    stale: Option<Micros>,
}

#[derive(Debug, Default)]
pub struct Freshness {
    fresh_at: Option<Micros>,
    /// For each voter, the latest moment for which this node holds all that the voter then held.
    voters: BTreeMap<MemberId, Micros>,
    /// Answers whose positions have not been reached, oldest first.
    ahead: BTreeMap<MemberId, VecDeque<Mark>>,
    ask_at: Micros,
    look_at: Option<Micros>,
}

#[derive(Debug)]
struct Mark {
    asked_at: Micros,
    position: Awaited,
    decree: u64,
    stale: Option<Micros>,
}

impl Freshness {
    pub fn deadline(&self) -> Micros {
        self.look_at.map_or(self.ask_at, |at| at.min(self.ask_at))
    }

    fn look(&mut self, now: Micros, me: Option<MemberId>, ledger: &Ledger) {
        self.ahead.retain(|peer, marks| {
            let is_reached = |mark: &mut Mark| {
                mark.decree <= ledger.decree_number() && mark.position.is_held_by(ledger)
            };
            // A peer's disk may have been replaced, and an early position so never be reached.
            if let Some(last) = marks.iter_mut().rposition(is_reached) {
                let Mark { asked_at, stale, .. } = marks[last];
                marks.drain(..=last);
                let held_at = self.voters.entry(*peer).or_default();
                *held_at = asked_at.max(*held_at);
                self.fresh_at = self.fresh_at.max(stale.and_then(|it| asked_at.checked_sub(it)));
            }
            !marks.is_empty() && ledger.member(*peer).is_some()
        });
        self.voters.retain(|voter, _| ledger.voters().contains(voter));
        self.fresh_at = self.fresh_at.max(self.by_voters(now, me, ledger));
        self.look_at = (!self.ahead.is_empty()).then_some(now + LOOK);
    }

    fn by_voters(&self, now: Micros, me: Option<MemberId>, ledger: &Ledger) -> Option<Micros> {
        let held_at =
            |id: &MemberId| if Some(*id) == me { Some(now) } else { self.voters.get(id).copied() };
        let mut times: Vec<_> = ledger.voters().iter().filter_map(held_at).collect();
        times.sort_unstable();
        times.into_iter().rev().nth(ledger.voters().len() / 2)
    }
}

impl Engine {
    /// How long ago it last held all that a majority of the voters did. `None` if it has not since
    /// it started.
    pub fn staleness(&self, now: Micros) -> Option<Micros> {
        let by_voters = self.freshness.by_voters(now, self.as_witness(), &self.durable);
        let fresh_at = self.freshness.fresh_at.max(by_voters).filter(|_| self.is_ready())?;
        Some(now.saturating_sub(fresh_at))
    }

    /// This member, unless the voters may have changed without its knowing. Every majority of the
    /// old voters includes one that accepted the change, so none can vouch for a later moment.
    fn as_witness(&self) -> Option<MemberId> {
        (!self.council.may_change_voters(&self.durable)).then_some(self.member)
    }

    pub(super) fn tick_freshness(&mut self, now: Micros) {
        self.freshness.look(now, self.as_witness(), &self.durable);
        if now < self.freshness.ask_at {
            return;
        }
        self.freshness.ask_at = now + if self.is_ready() { PERIOD } else { LOOK };
        if !self.is_ready() {
            return;
        }
        let head = self.head_of_group().filter(|head| *head != self.member);
        let relies = head.is_some() && self.staleness(now).is_some_and(|it| it < RELIES_WITHIN);
        let voters = self.durable.voters().iter().filter(|it| !relies && Some(**it) != head);
        let question = Question { run: self.origin.0 as u32, asked_at: now };
        for id in voters.chain(&head).filter(|id| **id != self.member) {
            if let Some(member) = self.durable.member(*id) {
                self.out.send(member.card.address, Message::AskPosition(question));
            }
        }
    }

    /// The first live member of this node's group.
    fn head_of_group(&self) -> Option<MemberId> {
        let region = self.durable.members().filter(|(_, it)| it.card.region == self.card.region);
        let region: Vec<_> = region.map(|(id, member)| (id, member.card.address)).collect();
        let group = region.chunks(GROUP).find(|it| it.iter().any(|it| it.0 == self.member))?;
        let head = group.iter().find(|(id, at)| *id == self.member || self.overlay.is_alive(*at));
        head.map(|(id, _)| *id)
    }

    pub(super) fn position_for(&self, now: Micros, question: Question) -> Option<Message> {
        (self.is_ready() && self.as_witness().is_some()).then(|| {
            let (position, decree) = (self.durable.position(), self.durable.decree_number());
            Message::Position(Answer { question, position, decree, stale: self.staleness(now) })
        })
    }

    pub(super) fn on_position(&mut self, now: Micros, peer: MemberId, answer: Answer) {
        let Answer { question: Question { run, asked_at }, position, decree, stale } = answer;
        if run != self.origin.0 as u32 || asked_at > now || self.durable.member(peer).is_none() {
            return;
        }
        let marks = self.freshness.ahead.entry(peer).or_default();
        if marks.len() == MAX_AHEAD {
            // Those that are left stay spread over all the time for which the node is behind.
            let gap = |at: &usize| marks[at + 1].asked_at.abs_diff(marks[at - 1].asked_at);
            (1..MAX_AHEAD - 1).min_by_key(gap).and_then(|at| marks.remove(at));
        }
        let position = Awaited::new(position.into());
        marks.push_back(Mark { asked_at, position, decree, stale });
        self.freshness.look(now, self.as_witness(), &self.durable);
    }
}
