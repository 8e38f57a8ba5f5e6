//! A read barrier: learning, without a decree, that this node holds every decree agreed so far.
//!
//! A decree needs a majority of the voters to accept it. So if a majority says, after the request,
//! that it has accepted nothing in this node's next slot, then no later decree had been agreed.

use std::collections::BTreeSet;

use super::canvass::Canvass;
use super::message::{Answer, Ballot};
use super::{Outbox, Output, Refusal, majority};
use crate::ids::{MemberId, Micros};

#[derive(Debug)]
pub(super) struct Barrier {
    request: u64,
    expires: Micros,
    canvass: Option<Canvass>,
}

impl Barrier {
    pub fn new(request: u64, expires: Micros) -> Self {
        Self { request, expires, canvass: None }
    }

    pub fn deadline(&self) -> Micros {
        self.canvass.as_ref().map_or(0, |canvass| canvass.resend_at.min(self.expires))
    }

    pub fn on_answer(&mut self, from: MemberId, answer: &Answer) {
        self.canvass.iter_mut().for_each(|canvass| canvass.record(from, answer));
    }

    /// Asks whoever is due, and says whether the barrier still waits.
    pub fn step(
        &mut self,
        now: Micros,
        slot: u64,
        voters: &BTreeSet<MemberId>,
        out: &mut Outbox,
    ) -> bool {
        self.canvass.take_if(|canvass| out.has_outgrown(canvass));
        let canvass = self
            .canvass
            .get_or_insert_with(|| out.canvass(now, slot, Ballot::default(), None, voters.clone()));
        let is_clear = |answer: &&Answer| answer.recovered && answer.vote.accepted.is_none();
        let result = if canvass.answers.values().filter(is_clear).count() >= majority(voters.len())
        {
            Ok(slot - 1)
        } else if now >= self.expires {
            Err(refusal(canvass))
        } else {
            out.ask(now, canvass);
            return true;
        };
        out.push(Output::Done { request: self.request, result });
        false
    }
}

fn refusal(canvass: &Canvass) -> Refusal {
    let Canvass { asked, answers, elsewhere, .. } = canvass;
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
