//! Making sure that a member is silent, before a decree takes its seat or retires it.
//!
//! One node's own links say little: the node may be the one that is cut off. So it asks for the
//! member through the voters and other peers, with the question of a wait for an empty token. The
//! silence counts only while a majority of the voters keeps answering that same question.

use std::collections::{BTreeMap, BTreeSet};

use super::witnesses::Witnesses;
use crate::consensus::{Condition, Refusal};
use crate::control::Decree;
use crate::engine::acks::strict::strands_none;
use crate::engine::{Action, CHORE, Engine};
use crate::fleet_state::FleetState;
use crate::ids::{MILLI, MemberId, Micros, SECOND};
use crate::token::Token;
use crate::wire::reach::Subject;

const ROUND: Micros = 250 * MILLI;
const LIMIT: Micros = 8 * SECOND;
/// The most members that one roll call can be for, since a witness passes its question to no more.
pub const MAX_CALLED: usize = super::routing::GROUP;
/// How many peers are asked besides the voters: of the member's region, and as many of this node's nearest.
const PEERS: usize = 16;

#[derive(Debug)]
pub struct RollCall {
    request: u64,
    decree: Decree,
    /// For the vote that follows.
    condition: Condition,
    timeout: Micros,
    voters: Vec<MemberId>,
    /// The members that must be silent, each with the time of its newest transaction here.
    called: BTreeMap<MemberId, Micros>,
    /// One of them of which a transaction has come since the call began.
    has_written: Option<MemberId>,
    asked: BTreeSet<MemberId>,
    witnesses: Witnesses,
    pub ask_at: Micros,
    expires: Micros,
}

impl RollCall {
    fn verdict(
        &mut self,
        now: Micros,
        me: MemberId,
        fleet_state: &FleetState,
    ) -> Option<Result<(), Refusal>> {
        let is_outdated =
            matches!(self.decree, Decree::Voters(_)) && self.voters != fleet_state.voters();
        if is_outdated || !fleet_state.allows(&self.decree) {
            return Some(Err(Refusal::Stale));
        }
        for (member, newest) in &mut self.called {
            if std::mem::replace(newest, last_heard(fleet_state, *member)) != *newest {
                self.has_written = Some(*member);
                self.witnesses = Witnesses::default();
            }
        }
        let Err(silent) =
            self.witnesses.prove_silence(now, &fleet_state.deciders(me, &self.decree))
        else {
            return Some(Ok(()));
        };
        let no_majority = || Refusal::NoMajority { silent, recovering: Vec::new() };
        (now >= self.expires)
            .then(|| Err(self.has_written.map_or_else(no_majority, Refusal::Running)))
    }
}

fn last_heard(fleet_state: &FleetState, id: MemberId) -> Micros {
    fleet_state.member(id).map_or(0, |member| fleet_state.last_heard(member))
}

impl Engine {
    /// An operator has asked for this, without force.
    pub(in crate::engine) fn retire(
        &mut self,
        now: Micros,
        request: u64,
        decree: Decree,
        is_disk_lost: bool,
        timeout: Micros,
    ) {
        // A disk that is on its way to another address is lost only once its successor is.
        let is_at_rest: Condition =
            |held, decree| !decree.retirees().into_iter().any(|it| held.is_in_transit(it));
        let condition = if is_disk_lost { is_at_rest } else { strands_none };
        let called = decree.retirees();
        self.propose_if_silent(now, request, (decree, called), condition, timeout);
    }

    /// Proposes a decree once the `called` members have proved silent.
    pub(in crate::engine) fn propose_if_silent(
        &mut self,
        now: Micros,
        request: u64,
        (decree, called): (Decree, Vec<MemberId>),
        condition: Condition,
        timeout: Micros,
    ) {
        if called.is_empty() {
            return self.consensus.propose_if(now, request, decree, timeout, condition);
        }
        self.refresh_nearest(now);
        let fleet_state = &self.durable;
        let regions: BTreeSet<_> = called
            .iter()
            .filter_map(|id| Some(&fleet_state.member(*id)?.member_info.region))
            .collect();
        let nearest: BTreeSet<_> = self.nearest.iter().take(PEERS).collect();
        let theirs = fleet_state
            .members()
            .filter(|it| regions.contains(&it.1.member_info.region))
            .take(PEERS);
        let ours = fleet_state.members().filter(|it| nearest.contains(&it.1.member_info.address));
        let call = RollCall {
            request,
            decree,
            condition,
            timeout,
            voters: fleet_state.voters().to_vec(),
            asked: theirs.chain(ours).map(|(id, _)| id).chain(called.iter().copied()).collect(),
            called: called.into_iter().map(|id| (id, last_heard(fleet_state, id))).collect(),
            has_written: None,
            witnesses: Witnesses::default(),
            ask_at: now,
            expires: now + LIMIT,
        };
        self.reach.roll_calls.insert(self.rng.u64(..), call);
    }

    /// Whether a chore waits for a roll call.
    pub(in crate::engine) fn is_calling_roll(&self) -> bool {
        self.reach.roll_calls.values().any(|call| call.request == CHORE)
    }

    pub(super) fn tick_roll_calls(&mut self, now: Micros) {
        let due = self.reach.roll_calls.extract_if(.., |_, call| call.ask_at <= now);
        for (ticket, mut call) in due.collect::<Vec<_>>() {
            call.witnesses.note(now, self.member);
            if let Some(verdict) = call.verdict(now, self.member, &self.durable) {
                self.end_roll_call(now, call, verdict);
                continue;
            }
            let subject = Subject::new(ticket, &Token { write: None, found: None });
            let called: Vec<_> = call.called.keys().copied().collect();
            call.asked.extend(self.durable.voters());
            call.asked.remove(&self.member);
            for witness in &call.asked {
                // Each of the called is only asked for itself.
                let others = if call.called.contains_key(witness) { &[][..] } else { &called };
                self.ask_through(*witness, &subject, others);
            }
            call.ask_at = now + ROUND;
            self.reach.roll_calls.insert(ticket, call);
        }
    }

    pub(super) fn on_present(&mut self, now: Micros, ticket: u64, present: &[MemberId]) {
        let Some(call) = self.reach.roll_calls.get_mut(&ticket) else { return };
        present.iter().for_each(|member| call.witnesses.note(now, *member));
        if let Some(&member) = present.iter().find(|member| call.called.contains_key(member))
            && let Some(call) = self.reach.roll_calls.remove(&ticket)
        {
            self.end_roll_call(now, call, Err(Refusal::Running(member)));
        }
    }

    fn end_roll_call(&mut self, now: Micros, call: RollCall, verdict: Result<(), Refusal>) {
        let RollCall { request, decree, condition, timeout, .. } = call;
        match verdict {
            Ok(()) if self.has_voice() => {
                self.consensus.propose_if(now, request, decree, timeout, condition)
            }
            _ if request != CHORE => {
                let result = Err(verdict.err().unwrap_or(Refusal::Busy));
                self.out.act(Action::Decided { request, result });
            }
            Err(Refusal::Running(member)) => self.maintenance.forget_silence(|id| id == member),
            Err(Refusal::NoMajority { .. }) => self.maintenance.forget_silence(|_| true),
            _ => {}
        }
    }
}
