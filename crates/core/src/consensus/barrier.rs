//! A read barrier: learning, without a decree, that this node holds every decree agreed so far.
//!
//! A decree needs a majority of the voters to accept it. So if a majority says, after the request,
//! that it has accepted nothing in this node's next slot, then no later decree had been agreed.

use std::collections::BTreeSet;

use super::message::{Answer, Ballot};
use super::quorum_round::QuorumRound;
use super::{Outbox, Output, Refusal, majority};
use crate::ids::{MemberId, Micros};

#[derive(Debug)]
pub(super) struct Barrier {
    request: u64,
    began: Micros,
    expires: Micros,
    /// How far slow disks may push `expires` back.
    latest_expiry: Micros,
    quorum_round: Option<QuorumRound>,
}

impl Barrier {
    pub fn new(request: u64, began: Micros, timeout: Micros) -> Self {
        let expires = began.saturating_add(timeout);
        Self { request, began, expires, latest_expiry: expires, quorum_round: None }
    }

    /// If it is that request's, it may be [extended](Self::extend) to this `time` in all.
    pub fn let_last(&mut self, request: u64, time: Micros) {
        if self.request == request {
            self.latest_expiry = self.expires.max(self.began + time);
        }
    }

    pub fn extend(&mut self, until: Micros) {
        self.expires = self.expires.max(self.latest_expiry.min(until));
    }

    pub fn deadline(&self) -> Micros {
        self.quorum_round
            .as_ref()
            .map_or(0, |quorum_round| quorum_round.resend_at.min(self.expires))
    }

    pub fn on_answer(&mut self, from: MemberId, answer: &Answer) {
        self.quorum_round.iter_mut().for_each(|quorum_round| quorum_round.record(from, answer));
    }

    /// Asks whoever is due, and says whether the barrier still waits.
    pub fn step(
        &mut self,
        now: Micros,
        slot: u64,
        voters: &BTreeSet<MemberId>,
        out: &mut Outbox,
    ) -> bool {
        self.quorum_round.take_if(|quorum_round| out.has_outgrown(quorum_round));
        let quorum_round = self.quorum_round.get_or_insert_with(|| {
            out.quorum_round(now, slot, Ballot::default(), None, voters.clone())
        });
        let is_clear = |answer: &&Answer| answer.recovered && answer.vote.accepted.is_none();
        let result =
            if quorum_round.answers.values().filter(is_clear).count() >= majority(voters.len()) {
                Ok(slot - 1)
            } else if now >= self.expires {
                Err(refusal(quorum_round))
            } else {
                out.ask(now, quorum_round);
                return true;
            };
        out.push(Output::Done { request: self.request, result });
        false
    }
}

fn refusal(quorum_round: &QuorumRound) -> Refusal {
    let QuorumRound { asked, answers, elsewhere, .. } = quorum_round;
    let is_silent = |id: &MemberId| !answers.contains_key(id) && !elsewhere.contains_key(id);
    let is_recovering = |id: &MemberId| answers.get(id).is_some_and(|answer| !answer.recovered);
    let silent: Vec<_> = asked.iter().copied().filter(is_silent).collect();
    let recovering: Vec<_> = asked.iter().copied().filter(is_recovering).collect();
    let answering = asked.len() - silent.len() - recovering.len();
    if answering >= majority(asked.len()) {
        Refusal::Busy
    } else {
        Refusal::NoMajority { silent, recovering }
    }
}
