//! Carries consensus's messages, and tells a silent voter from one that was given no time.
//!
//! Voters recover their votes from each other, so one missing link could stop every decree. A question
//! that gets no direct answer therefore also goes through another voter, and its answer comes back
//! the same way. To consensus that is only a network which repeats and reorders messages.

use std::collections::BTreeMap;

use crate::consensus::{self, Refusal, majority};
use crate::engine::{Engine, Lane};
use crate::ids::{Address, MILLI, MemberId, Micros, SECOND};
use crate::wire::{Message, Purpose, Relayed};

/// A voter that runs, and is in reach, has answered a question by then.
const ANSWER_TIME: Micros = 700 * MILLI;
/// How long answers follow a question that was relayed. Its asker repeats it well before.
const RELAY_LIFE: Micros = 2 * SECOND;

#[derive(Debug, Default)]
pub struct VoterLinks {
    /// When each member was first asked since its last answer.
    unanswered: BTreeMap<MemberId, Micros>,
    /// The same, if only answers that came directly count.
    unlinked: BTreeMap<MemberId, Micros>,
    /// Who last relayed each member's question, and when.
    relays: BTreeMap<MemberId, (Address, Micros)>,
}

impl VoterLinks {
    fn on_direct(&mut self, from: MemberId, message: &consensus::Message) {
        if message.nonce().is_none() {
            self.unanswered.remove(&from);
            self.unlinked.remove(&from);
        }
    }
}

fn is_overdue(asked: &BTreeMap<MemberId, Micros>, member: MemberId, now: Micros) -> bool {
    asked.get(&member).is_some_and(|since| since + ANSWER_TIME <= now)
}

impl Engine {
    /// If this node runs under the voter's name and address, the voter's directory is not there.
    pub(in crate::engine) fn send_to_voter(
        &mut self,
        now: Micros,
        to: MemberId,
        lane: Lane,
        message: consensus::Message,
    ) {
        let Some(member_info) = self.durable.member(to).map(|voter| &voter.member_info) else {
            return;
        };
        if let Some(address) = self.moves.address_of(to) {
            self.out.send_on(lane, address, Message::Consensus { to, message: message.clone() });
        }
        if member_info.address != self.member_info.address {
            let address = member_info.address;
            if let Some(relay) = self.relay_for(now, to, &message) {
                let (from, to) = ((self.member, self.member_info.address), (to, address));
                self.out
                    .send(relay, Message::Relayed(Relayed { from, to, message: message.clone() }));
            }
            self.out.send_on(lane, address, Message::Consensus { to, message });
        } else if let Some(nonce) =
            message.nonce().filter(|_| member_info.name == self.member_info.name)
        {
            self.consensus.on_vacant(now, to, nonce, &self.durable);
        }
    }

    /// Notes that a message goes out, and gives the voter that should carry a copy.
    fn relay_for(
        &mut self,
        now: Micros,
        to: MemberId,
        message: &consensus::Message,
    ) -> Option<Address> {
        let VoterLinks { unanswered, unlinked, relays } = &mut self.voter_links;
        if message.nonce().is_none() {
            relays.retain(|_, (_, at)| now < *at + RELAY_LIFE);
            return relays.get(&to).map(|(relay, _)| *relay);
        }
        for asked in [unanswered, unlinked] {
            if !asked.contains_key(&to) {
                asked.retain(|id, _| self.durable.member(*id).is_some());
                asked.insert(to, now);
            }
        }
        let is_unlinked = |id| is_overdue(&self.voter_links.unlinked, id, now);
        if !self.durable.has_format_4() || !is_unlinked(to) || !message.may_be_relayed() {
            return None;
        }
        let mut voters = self.durable.voters().to_vec();
        voters.retain(|id| *id != self.member && !is_unlinked(*id));
        Some(self.durable.member(self.rng.choice(voters)?)?.member_info.address)
    }

    pub(in crate::engine) fn on_consensus_message(
        &mut self,
        now: Micros,
        (from, member): (Address, MemberId),
        message: consensus::Message,
    ) {
        if member == self.member {
            return;
        }
        let has_moved =
            self.durable.member(member).is_some_and(|it| it.member_info.address != from);
        if !has_moved {
            self.voter_links.on_direct(member, &message);
        } else if message.nonce().is_some() {
            // It has started there, and gets no answer until this node holds that start.
            self.send_summary(from, Some(Purpose::Exchange), None);
        }
        if self.is_moving() {
            self.consensus.answer_as_moved(now, member, message, &self.durable);
        } else if self.has_voice() && has_moved {
            self.consensus.on_message_of_moved(now, member, message, &self.durable);
        } else if self.has_voice() {
            self.consensus.on_message(now, member, message, &self.durable);
        }
    }

    pub(in crate::engine) fn on_relayed(&mut self, now: Micros, relay: Address, relayed: Relayed) {
        // A member's id at another address may be a clone's.
        let is_at_home = |(id, address): (MemberId, Address)| {
            self.durable.member(id).is_some_and(|it| it.member_info.address == address)
        };
        if !is_at_home(relayed.from) || !is_at_home(relayed.to) {
            return;
        }
        if relay == relayed.from.1 && relayed.to.1 != self.member_info.address {
            return self.out.send(relayed.to.1, Message::Relayed(relayed));
        }
        let Relayed { from: (sender, _), to, message } = relayed;
        if to != (self.member, self.member_info.address) || !self.has_voice() {
            return;
        }
        if message.nonce().is_some() {
            self.voter_links.relays.insert(sender, (relay, now));
        } else {
            self.voter_links.unanswered.remove(&sender);
        }
        self.consensus.on_message(now, sender, message, &self.durable);
    }

    /// Consensus names each voter that did not answer during a request. That may have been too
    /// short for a round trip, or for the voter's disk.
    pub(in crate::engine) fn excuse_running_voters(
        &self,
        now: Micros,
        refusal: Refusal,
    ) -> Refusal {
        let Refusal::NoMajority { mut silent, recovering } = refusal else { return refusal };
        silent.retain(|id| !self.is_up(*id) || is_overdue(&self.voter_links.unanswered, *id, now));
        let voters = self.durable.voters().len();
        match silent.len() + recovering.len() + majority(voters) > voters {
            true => Refusal::NoMajority { silent, recovering },
            false => Refusal::Busy,
        }
    }
}
