//! The queue of this node's requests for decrees, with their timeouts.

use std::collections::BTreeSet;

use super::attempt::Attempt;
use super::barrier::Barrier;
use super::{Consensus, Output, RECENT, Refusal, majority};
use crate::control::Decree;
use crate::fleet_state::FleetState;
use crate::ids::{MemberId, Micros, SECOND};

/// Requests that may wait their turn on one node.
const MAX_REQUESTS: usize = 256;
/// A request that outwaits slow voters lasts this long after one was last seen saving a vote.
/// That is longer than a proposer rests between attempts.
const AFTER_SAVING: Micros = 3 * SECOND;
/// It ends this long after it was made, at the latest.
const LONGEST_WAIT: Micros = 60 * SECOND;

/// What must be true of the fleet state before a decree, or its request is stale.
pub type Condition = fn(&FleetState, &Decree) -> bool;

#[derive(Debug)]
pub(super) struct Request {
    pub id: u64,
    pub decree: Decree,
    began: Micros,
    pub expires: Micros,
    /// When it expires, unless it has been offered.
    offer_by: Micros,
    /// How far slow voters may push `expires` back.
    latest_expiry: Micros,
    pub forced: bool,
    /// The members that a forced request takes to be gone, besides the voters that are silent.
    pub gone: Vec<MemberId>,
    /// It is stale in any slot before which this is false of the fleet state.
    condition: Condition,
    /// The decree went out for acceptance in the current slot.
    pub offered: bool,
    /// A forced request has seen that there is no majority. If one comes back, it uses that.
    pub justified: bool,
}

impl Request {
    pub fn expiry(&self) -> Micros {
        if self.offered { self.expires } else { self.expires.min(self.offer_by) }
    }

    /// The members that must answer before force goes ahead. Once it has, there is no way back.
    pub fn awaited(&self, fleet_state: &FleetState) -> BTreeSet<MemberId> {
        let is_excused = |id: &MemberId| self.justified || self.gone.contains(id);
        fleet_state.members().map(|(id, _)| id).filter(|id| !is_excused(id)).collect()
    }
}

impl Consensus {
    /// Whether no request is waiting.
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    /// Whether some request still awaits its [`Output::Done`].
    pub fn owes_answers(&self) -> bool {
        !self.is_idle() || !self.barriers.is_empty()
    }

    /// Asks for a decree. Exactly one [`Output::Done`] follows, within `timeout`.
    pub fn propose(&mut self, now: Micros, request: u64, decree: Decree, timeout: Micros) {
        self.enqueue(request, decree, now, timeout, false);
    }

    /// Like [`propose`](Self::propose), but refused as stale unless the decrees before it leave
    /// `condition` true.
    pub fn propose_if(
        &mut self,
        now: Micros,
        request: u64,
        decree: Decree,
        timeout: Micros,
        condition: Condition,
    ) {
        self.propose(now, request, decree, timeout);
        self.set_condition(request, condition);
    }

    /// Gives such a condition to a request that has been made.
    pub fn set_condition(&mut self, request: u64, condition: Condition) {
        self.edit(request, |it| it.condition = condition);
    }

    /// From `deadline` on, a request is refused whenever it is not out for acceptance.
    pub fn offer_by(&mut self, request: u64, deadline: Micros) {
        self.edit(request, |it| it.offer_by = deadline);
    }

    /// Lets a request run past its timeout while voters are still saving votes, or this node the decree,
    /// for up to a minute.
    pub fn outwait_slow_voters(&mut self, request: u64) {
        self.edit(request, |it| it.latest_expiry = it.expires.max(it.began + LONGEST_WAIT));
        self.barriers.iter_mut().for_each(|it| it.let_last(request, LONGEST_WAIT));
    }

    fn edit(&mut self, request: u64, edit: impl FnMut(&mut Request)) {
        self.requests.iter_mut().filter(|it| it.id == request).for_each(edit);
    }

    /// Waits until this node holds every decree that has been agreed by now. Exactly one
    /// [`Output::Done`] follows within `timeout`, with the number of the latest.
    pub fn catch_up(&mut self, now: Micros, request: u64, timeout: Micros) {
        if self.barriers.len() >= MAX_REQUESTS {
            return self.out.push(Output::Done { request, result: Err(Refusal::Busy) });
        }
        self.barriers.push(Barrier::new(request, now, timeout));
    }

    pub(super) fn enqueue(
        &mut self,
        id: u64,
        decree: Decree,
        began: Micros,
        timeout: Micros,
        forced: bool,
    ) {
        if self.requests.len() >= MAX_REQUESTS {
            return self.out.push(Output::Done { request: id, result: Err(Refusal::Busy) });
        }
        // No client waits for these, and a new attempt would need the same slow disks again.
        let is_chore = matches!(decree, Decree::Seal(_) | Decree::Term(_));
        let slack = if is_chore { 2 * self.pace.slack(began) } else { 0 };
        let expires = began.saturating_add(timeout).saturating_add(slack);
        let request = Request {
            id,
            decree,
            began,
            expires,
            offer_by: Micros::MAX,
            latest_expiry: expires,
            forced,
            gone: Vec::new(),
            condition: |_, _| true,
            offered: false,
            justified: false,
        };
        if forced {
            // The requests before it are waiting for the majority that it is to restore.
            self.requests.push_front(request);
            self.attempt.take_if(|attempt| !attempt.is_forced());
        } else {
            // A change of voters may be waiting for newcomers that are down, and need not go first.
            let can_wait =
                |r: &Request| matches!(r.decree, Decree::Voters(_)) && !r.offered && !r.forced;
            let place = self.requests.iter().rposition(|r| !can_wait(r)).map_or(0, |last| last + 1);
            self.requests.insert(place, request);
        }
        self.tick_now = true;
    }

    pub(super) fn expire(
        &mut self,
        now: Micros,
        voters: &BTreeSet<MemberId>,
        fleet_state: &FleetState,
    ) {
        self.heard.retain(|id, (at, _)| voters.contains(id) && now < *at + RECENT);
        if let Some(saving_at) = self.saving_at.max(self.publishing_at).filter(|_| !self.blocked) {
            let until = saving_at + AFTER_SAVING + self.pace.slack(now);
            for it in &mut self.requests {
                it.expires = it.expires.max(it.latest_expiry.min(until));
            }
            self.barriers.iter_mut().for_each(|it| it.extend(saving_at + AFTER_SAVING));
        }
        if self.requests.is_empty() {
            return;
        }
        let (heard, blocked) = (self.heard.clone(), self.blocked);
        let lacks_successors = self.attempt.as_ref().is_some_and(Attempt::awaits_successors);
        // An answer from before the request says nothing of why it failed.
        let timed_out = |Request { began: since, decree, .. }: &Request| {
            let which = |state| -> Vec<_> {
                let said = |id: &MemberId| heard.get(id).filter(|it| it.0 >= *since).map(|it| it.1);
                voters.iter().copied().filter(|id| said(id) == state).collect()
            };
            if which(Some(true)).len() < majority(voters.len()) {
                Refusal::NoMajority { silent: which(None), recovering: which(Some(false)) }
            } else if blocked {
                Refusal::Blocked
            } else if lacks_successors && !decree.retirees().is_empty() {
                Refusal::TooFewLeft
            } else {
                Refusal::Busy
            }
        };
        self.end_requests(|request| {
            let expired = now >= request.expiry();
            if request.offered {
                expired.then_some(Err(Refusal::Undecided))
            } else if !fleet_state.allows(&request.decree)
                || !(request.condition)(fleet_state, &request.decree)
            {
                Some(Err(Refusal::Stale))
            } else {
                expired.then(|| Err(timed_out(request)))
            }
        });
    }

    pub(super) fn end_requests(
        &mut self,
        mut outcome: impl FnMut(&mut Request) -> Option<Result<u64, Refusal>>,
    ) {
        self.requests.retain_mut(|request| {
            let Some(result) = outcome(request) else { return true };
            self.out.push(Output::Done { request: request.id, result });
            false
        });
    }
}
