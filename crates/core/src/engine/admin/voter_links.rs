//! Sends consensus messages, relays them around broken links, and tracks which voters are overdue.
//!
//! Voters recover their votes from each other, so one broken link could stop every decree. A
//! question that gets no direct answer therefore also goes through another voter, and its answer
//! comes back the same way. Paxos tolerates the duplicates and the reordering that this causes.

use std::collections::BTreeMap;

use crate::consensus::Consensus;
use crate::consensus::{self, Refusal, majority};
use crate::engine::Lane;
use crate::engine::admin::admissions::Admissions;
use crate::engine::node::Node;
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

impl VoterLinks {
    /// If this node runs under the voter's name and address, the voter's directory is not there.
    pub fn send(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        admissions: &Admissions,
        now: Micros,
        (to, lane): (MemberId, Lane),
        message: consensus::Message,
    ) {
        let Some(member_info) = node.durable.member(to).map(|voter| &voter.member_info) else {
            return;
        };
        if let Some(address) = admissions.moves.address_of(to) {
            node.out.send_on(lane, address, Message::Consensus { to, message: message.clone() });
        }
        if member_info.address != node.member_info.address {
            let address = member_info.address;
            if let Some(relay) = self.relay_for(node, now, to, &message) {
                let (from, to) = ((node.member, node.member_info.address), (to, address));
                node.out
                    .send(relay, Message::Relayed(Relayed { from, to, message: message.clone() }));
            }
            node.out.send_on(lane, address, Message::Consensus { to, message });
        } else if let Some(nonce) =
            message.nonce().filter(|_| member_info.name == node.member_info.name)
        {
            consensus.on_vacant(now, to, nonce, &node.durable);
        }
    }

    /// Notes that a message goes out, and gives the voter that should carry a copy.
    fn relay_for(
        &mut self,
        node: &mut Node,
        now: Micros,
        to: MemberId,
        message: &consensus::Message,
    ) -> Option<Address> {
        let VoterLinks { unanswered, unlinked, relays } = self;
        if message.nonce().is_none() {
            relays.retain(|_, (_, at)| now < *at + RELAY_LIFE);
            return relays.get(&to).map(|(relay, _)| *relay);
        }
        for asked in [unanswered, unlinked] {
            if !asked.contains_key(&to) {
                asked.retain(|id, _| node.durable.member(*id).is_some());
                asked.insert(to, now);
            }
        }
        let is_unlinked = |id| is_overdue(&self.unlinked, id, now);
        if !is_unlinked(to) || !message.may_be_relayed() {
            return None;
        }
        let mut voters = node.durable.voters().to_vec();
        voters.retain(|id| *id != node.member && !is_unlinked(*id));
        Some(node.durable.member(node.rng.choice(voters)?)?.member_info.address)
    }

    pub fn on_message(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        now: Micros,
        (from, member): (Address, MemberId),
        message: consensus::Message,
        is_moving: bool,
    ) {
        if member == node.member {
            return;
        }
        let has_moved =
            node.durable.member(member).is_some_and(|it| it.member_info.address != from);
        if !has_moved {
            self.on_direct(member, &message);
        } else if message.nonce().is_some() {
            // It has started there, and gets no answer until this node holds that start.
            node.send_summary(from, Some(Purpose::Exchange), None);
        }
        if is_moving {
            consensus.answer_as_moved(now, member, message, &node.durable);
        } else if node.has_voice() && has_moved {
            consensus.on_message_of_moved(now, member, message, &node.durable);
        } else if node.has_voice() {
            consensus.on_message(now, member, message, &node.durable);
        }
    }

    pub fn on_relayed(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        now: Micros,
        relay: Address,
        relayed: Relayed,
    ) {
        // A member's id at another address may be a clone's.
        let is_at_home = |(id, address): (MemberId, Address)| {
            node.durable.member(id).is_some_and(|it| it.member_info.address == address)
        };
        if !is_at_home(relayed.from) || !is_at_home(relayed.to) {
            return;
        }
        if relay == relayed.from.1 && relayed.to.1 != node.member_info.address {
            return node.out.send(relayed.to.1, Message::Relayed(relayed));
        }
        let Relayed { from: (sender, _), to, message } = relayed;
        if to != (node.member, node.member_info.address) || !node.has_voice() {
            return;
        }
        if message.nonce().is_some() {
            self.relays.insert(sender, (relay, now));
        } else {
            self.unanswered.remove(&sender);
        }
        consensus.on_message(now, sender, message, &node.durable);
    }

    /// Consensus names each voter that did not answer during a request. That may have been too
    /// short for a round trip, or for the voter's disk.
    pub fn excuse_running_voters(
        &self,
        node: &Node,
        admissions: &Admissions,
        now: Micros,
        refusal: Refusal,
    ) -> Refusal {
        let Refusal::NoMajority { mut silent, recovering } = refusal else { return refusal };
        silent.retain(|id| !admissions.is_up(node, *id) || is_overdue(&self.unanswered, *id, now));
        let voters = node.durable.voters().len();
        match silent.len() + recovering.len() + majority(voters) > voters {
            true => Refusal::NoMajority { silent, recovering },
            false => Refusal::Busy,
        }
    }
}
