//! When the vote of a disk that has moved may count.
//!
//! Such a disk may be a clone, whose original goes on voting. So its vote counts only in a round in
//! which every voter takes part, and at least half of them have not moved. Any other majority then
//! includes one of those unmoved voters.
//!
//! Such a round sees every voter's record, so nobody needs to have recovered its votes for it.

use std::collections::BTreeSet;

use super::message::Answer;
use super::quorum_round::QuorumRound;
use super::{Consensus, Message, majority};
use crate::fleet_state::FleetState;
use crate::ids::{MemberId, Micros};

impl Consensus {
    /// A disk that has moved answers questions, and asks none.
    pub fn answer_as_moved(
        &mut self,
        now: Micros,
        from: MemberId,
        message: Message,
        fleet_state: &FleetState,
    ) {
        if matches!(message, Message::Ask(_)) && self.takes(&message, fleet_state) {
            self.receive(now, from, message);
        }
    }

    /// Takes what a member's moved disk says. Only a sole voter that has stayed recovers its votes from
    /// that: it may have nobody else to ask, and the move needs its decree.
    pub fn on_message_of_moved(
        &mut self,
        now: Micros,
        voter: MemberId,
        message: Message,
        fleet_state: &FleetState,
    ) {
        if let Message::Tell(answer) = &message
            && self.takes(&message, fleet_state)
        {
            self.out.large_proposal.on_answer(voter, answer, &mut self.out.rng);
            self.note_moved(voter, &message);
            if fleet_state.voters() == [self.out.me] && !fleet_state.has_moved(self.out.me) {
                self.voter.on_answer(voter, answer);
            }
        }
        self.tick(now, fleet_state);
    }

    /// The voter's disk has answered from another address, or under another id.
    pub(super) fn note_moved(&mut self, voter: MemberId, message: &Message) {
        if let Message::Tell(answer) = message
            && let Some(attempt) = self.attempt.as_mut().filter(|it| !it.is_forced())
        {
            attempt.quorum_round.record_moved(voter, answer);
        }
    }
}

impl QuorumRound {
    fn record_moved(&mut self, voter: MemberId, answer: &Answer) {
        if !self.answers.contains_key(&voter) || self.moved.contains(&voter) {
            self.record(voter, &Answer { recovered: false, ..answer.clone() });
            self.moved.insert(voter);
        }
    }

    /// Whether every voter has answered, and some have moved, but too few to decide by themselves.
    pub fn is_full_house(&self, voters: &BTreeSet<MemberId>) -> bool {
        (1..majority(voters.len())).contains(&self.moved.intersection(voters).count())
            && voters.iter().all(|id| self.answers.contains_key(id))
    }
}
