//! Makes sure that a member is really silent, before a decree takes its seat or retires it.
//!
//! A node that hears nothing from a member may itself be the one that is cut off. So it holds a
//! *roll call*: it asks the voters and other peers to pass a question on to that member. The
//! silence counts only while a majority of the voters keeps answering that same question.
//!
//! The question is the one that `meshrow wait` sends, with an empty token, so any running member
//! answers at once. One whose storage has failed has no engine. It may lose its seat, but it is not
//! gone, so its host [answers](answer_roll_call) the calls that would retire it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::consensus::Consensus;
use crate::consensus::{Condition, Refusal};
use crate::control::Decree;
use crate::engine::acks::reach::routing::{GROUP, ask_through};
use crate::engine::acks::reach::witnesses::Witnesses;
use crate::engine::acks::strict::strands_none;
use crate::engine::admin::maintenance::Maintenance;
use crate::engine::node::Node;
use crate::engine::{Action, CHORE};
use crate::fleet_state::FleetState;
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::token::Token;
use crate::wire::reach::{self, Subject, TO_RETIRE, is_to_retire};
use crate::wire::{Envelope, Message};

const ROUND: Micros = 250 * MILLI;
/// A roll call fails once it has gone this long without answers from a majority of the voters.
const LIMIT: Micros = 8 * SECOND;
/// Stalls, of this node or of the voters, prolong a roll call to at most this.
const LONGEST: Micros = 60 * SECOND;
/// The most members that one roll call can be for, since a witness passes its question to no more.
pub const MAX_CALLED: usize = GROUP;
/// How many peers are asked besides the voters: of the member's region, and as many of this node's nearest.
const PEERS: usize = 16;

/// What a process that holds the directory of `member`, and has no engine, answers to a frame.
pub fn answer_roll_call(member: MemberId, frame: &[u8]) -> Option<Bytes> {
    let Envelope { fleet, message, .. } = Envelope::decode(frame).ok()?;
    let Message::Reach(reach::Message::Ask { subject, .. }) = message else { return None };
    let is_called =
        is_to_retire(subject.ticket) && subject.token()? == Token { write: None, found: None };
    let held = reach::Message::Held { ticket: subject.ticket, by: vec![member], admission: 0 };
    is_called.then(|| Envelope { fleet, member, message: Message::Reach(held) }.encode())
}

/// What goes to the voters if the members prove silent.
#[derive(Debug)]
pub struct Proposal {
    pub request: u64,
    pub decree: Decree,
    pub condition: Condition,
    pub timeout: Micros,
}

impl Proposal {
    /// A retirement that an operator has asked for, without force.
    pub fn retirement(request: u64, decree: Decree, is_disk_lost: bool, timeout: Micros) -> Self {
        // A disk that is on its way to another address is lost only once its successor is.
        let is_at_rest: Condition =
            |held, decree| !decree.retirees().into_iter().any(|it| held.is_in_transit(it));
        let condition = if is_disk_lost { is_at_rest } else { strands_none };
        Self { request, decree, condition, timeout }
    }

    fn submit(self, consensus: &mut Consensus, now: Micros) {
        consensus.propose_if(now, self.request, self.decree, self.timeout, self.condition);
        if self.request != CHORE {
            consensus.outwait_slow_voters(self.request);
        }
    }
}

/// By ticket.
#[derive(Debug, Default)]
pub struct RollCalls(BTreeMap<u64, RollCall>);

#[derive(Debug)]
struct RollCall {
    proposal: Proposal,
    voters: Vec<MemberId>,
    /// The members that must be silent, each with the time of its newest transaction here.
    called: BTreeMap<MemberId, Micros>,
    /// One of them of which a transaction has come since the call began.
    has_written: Option<MemberId>,
    asked: BTreeSet<MemberId>,
    witnesses: Witnesses,
    began: Micros,
    ask_at: Micros,
    /// When a majority of the voters was last answering, or this node last came out of a stall.
    hopeful_at: Micros,
}

impl RollCall {
    fn verdict(
        &mut self,
        now: Micros,
        me: MemberId,
        fleet_state: &FleetState,
    ) -> Option<Result<(), Refusal>> {
        let is_outdated = matches!(self.proposal.decree, Decree::Voters(_))
            && self.voters != fleet_state.voters();
        if is_outdated || !fleet_state.allows(&self.proposal.decree) {
            return Some(Err(Refusal::Stale));
        }
        for (member, newest) in &mut self.called {
            if std::mem::replace(newest, last_heard(fleet_state, *member)) != *newest {
                self.has_written = Some(*member);
                self.witnesses = Witnesses::default();
            }
        }
        let deciders = fleet_state.deciders(me, &self.proposal.decree);
        let Err(silent) = self.witnesses.prove_silence(now, &deciders) else {
            return Some(Ok(()));
        };
        // While this node was stalled it asked nobody, so that time says nothing about the voters.
        let has_stalled = now >= self.ask_at + SECOND;
        if has_stalled || self.witnesses.hears_majority(now, &deciders) {
            self.hopeful_at = now;
        }
        let refusal = match self.has_written {
            Some(member) if now >= self.began + LIMIT => Refusal::Running(member),
            _ if now >= self.hopeful_at + LIMIT => {
                Refusal::NoMajority { silent, recovering: Vec::new() }
            }
            _ if now >= self.began + LONGEST => Refusal::Busy,
            _ => return None,
        };
        Some(Err(refusal))
    }
}

fn last_heard(fleet_state: &FleetState, id: MemberId) -> Micros {
    fleet_state.member(id).map_or(0, |member| fleet_state.last_heard(member))
}

impl RollCalls {
    pub fn deadline(&self) -> Option<Micros> {
        self.0.values().map(|call| call.ask_at).min()
    }

    /// Proposes a decree once the `called` members have proved silent.
    pub fn propose_if_silent(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        now: Micros,
        proposal: Proposal,
        called: Vec<MemberId>,
    ) {
        if called.is_empty() {
            return proposal.submit(consensus, now);
        }
        node.refresh_nearest(now);
        let fleet_state = &node.durable;
        let regions: BTreeSet<_> = called
            .iter()
            .filter_map(|id| Some(&fleet_state.member(*id)?.member_info.region))
            .collect();
        let nearest: BTreeSet<_> = node.nearest.iter().take(PEERS).collect();
        let theirs = fleet_state
            .members()
            .filter(|it| regions.contains(&it.1.member_info.region))
            .take(PEERS);
        let ours = fleet_state.members().filter(|it| nearest.contains(&it.1.member_info.address));
        let call = RollCall {
            proposal,
            voters: fleet_state.voters().to_vec(),
            asked: theirs.chain(ours).map(|(id, _)| id).chain(called.iter().copied()).collect(),
            called: called.into_iter().map(|id| (id, last_heard(fleet_state, id))).collect(),
            has_written: None,
            witnesses: Witnesses::default(),
            began: now,
            ask_at: now,
            hopeful_at: now,
        };
        let (ticket, retires) = (node.rng.u64(..), !call.proposal.decree.retirees().is_empty());
        self.0.insert(if retires { TO_RETIRE << 32 | ticket >> 32 } else { ticket }, call);
    }

    /// Whether a chore waits for a roll call.
    pub fn has_chore(&self) -> bool {
        self.0.values().any(|call| call.proposal.request == CHORE)
    }

    pub fn tick(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        maintenance: &mut Maintenance,
        now: Micros,
    ) {
        let due = self.0.extract_if(.., |_, call| call.ask_at <= now);
        for (ticket, mut call) in due.collect::<Vec<_>>() {
            call.witnesses.note(now, node.member);
            if let Some(verdict) = call.verdict(now, node.member, &node.durable) {
                end_roll_call(node, consensus, maintenance, now, call.proposal, verdict);
                continue;
            }
            let subject = Subject::new(ticket, &Token { write: None, found: None });
            let called: Vec<_> = call.called.keys().copied().collect();
            call.asked.extend(node.durable.voters());
            call.asked.remove(&node.member);
            for witness in &call.asked {
                // Each of the called is only asked for itself.
                let others = if call.called.contains_key(witness) { &[][..] } else { &called };
                ask_through(node, *witness, &subject, others);
            }
            call.ask_at = now + ROUND;
            self.0.insert(ticket, call);
        }
    }

    pub fn on_present(
        &mut self,
        node: &mut Node,
        consensus: &mut Consensus,
        maintenance: &mut Maintenance,
        now: Micros,
        ticket: u64,
        present: &[MemberId],
    ) {
        let Some(call) = self.0.get_mut(&ticket) else { return };
        present.iter().for_each(|member| call.witnesses.note(now, *member));
        if let Some(&member) = present.iter().find(|member| call.called.contains_key(member))
            && let Some(call) = self.0.remove(&ticket)
        {
            end_roll_call(
                node,
                consensus,
                maintenance,
                now,
                call.proposal,
                Err(Refusal::Running(member)),
            );
        }
    }
}

fn end_roll_call(
    node: &mut Node,
    consensus: &mut Consensus,
    maintenance: &mut Maintenance,
    now: Micros,
    proposal: Proposal,
    verdict: Result<(), Refusal>,
) {
    let request = proposal.request;
    let retirees = proposal.decree.retirees();
    match verdict {
        Ok(()) if request == CHORE && has_half_fallen_silent(node, &retirees) => {}
        Ok(()) if node.has_voice() => proposal.submit(consensus, now),
        _ if request != CHORE => {
            let result = Err(verdict.err().unwrap_or(Refusal::Busy));
            node.out.act(Action::Decided { request, result });
        }
        Err(Refusal::Running(member)) if !retirees.is_empty() => {
            maintenance.spare(|id| id == member)
        }
        Err(Refusal::Running(member)) => maintenance.forget_silence(|id| id == member),
        Err(Refusal::NoMajority { .. }) => maintenance.forget_silence(|_| true),
        _ => {}
    }
}

/// Whether these would be retired for their silence, though half of the fleet has since fallen silent.
fn has_half_fallen_silent(node: &Node, retirees: &[MemberId]) -> bool {
    let (held, running) = (&node.durable, node.running_members());
    let is_silent = |id: &MemberId| *id != node.member && !running.contains(id);
    let started = held.members().filter(|(_, it)| it.started.is_some()).map(|(id, _)| id);
    retirees.iter().any(|id| !held.is_replaced(*id))
        && !held.keeps_most_without(&Vec::from_iter(started.filter(is_silent)))
}
