//! This run's identity, randomness and outgoing queue, shared by the voter and the proposer.

use std::collections::{BTreeSet, VecDeque};

use super::Output;
use super::doubt::Run;
use super::large_proposal::LargeProposal;
use super::message::{Ballot, Message, Question};
use super::quorum_round::QuorumRound;
use crate::control::Decree;
use crate::ids::{MemberId, Micros};
use crate::lane::Lane;

#[derive(Debug)]
pub(super) struct Outbox {
    pub me: MemberId,
    pub run: Run,
    /// The digest of the decrees before the current slot.
    pub after: u64,
    /// The digest of the voters' addresses.
    pub addresses: u64,
    pub rng: fastrand::Rng,
    pub large_proposal: LargeProposal,
    pub outputs: VecDeque<Output>,
    pub to_self: VecDeque<Message>,
}

impl Outbox {
    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, to: MemberId, message: Message) {
        if to == self.me {
            self.to_self.push_back(message);
        } else {
            self.push(Output::Send(to, Lane::Live, message));
        }
    }

    pub fn ask(&mut self, now: Micros, quorum_round: &mut QuorumRound) {
        for member in quorum_round.due(now) {
            if member == self.me {
                self.to_self.push_back(Message::Ask(quorum_round.question.clone()));
            } else {
                let (question, lane) =
                    self.large_proposal.ask(member, &quorum_round.question, &mut self.rng);
                if let Some(herald) = self.large_proposal.herald(member, &quorum_round.question) {
                    self.send(member, Message::Ask(herald));
                }
                self.push(Output::Send(member, lane, Message::Ask(question)));
            }
        }
    }

    pub fn quorum_round(
        &mut self,
        now: Micros,
        slot: u64,
        ballot: Ballot,
        value: Option<Decree>,
        asked: BTreeSet<MemberId>,
    ) -> QuorumRound {
        QuorumRound::new(
            now,
            Question { nonce: self.rng.u64(..), slot, after: self.after, ballot, value },
            self.addresses,
            asked,
        )
    }

    /// Whether a quorum round is about an earlier slot, or a voter has moved since it began.
    pub fn has_outgrown(&self, quorum_round: &QuorumRound) -> bool {
        (quorum_round.question.after, quorum_round.addresses) != (self.after, self.addresses)
    }

    /// A ballot above `other` that this run has never used.
    pub fn ballot_above(&mut self, other: Ballot) -> Ballot {
        Ballot { round: other.round.saturating_add(1), draw: self.rng.u64(..) }
    }
}
