//! A member's part in admitting others: passing requests to the voters, and proposing them in
//! batches.

use std::collections::BTreeMap;

use crate::control::{Admission, Candidate, Decree};
use crate::engine::startup::MAX_NEIGHBOURS;
use crate::engine::{ADMISSION, Engine};
use crate::fleet_state::Member;
use crate::ids::{Address, MemberId, Micros, SECOND};
use crate::wire::{Message, Purpose, Reply, Tag};

/// A candidate that still waits has asked again by then.
pub const REQUEST_LIFE: Micros = 3 * SECOND;
/// How long a voter leaves a request to each voter that is ahead of it, so that they do not duel.
const TURN: Micros = 2 * SECOND;
const TIMEOUT: Micros = 5 * SECOND;
const MAX_WAITING: usize = 4096;
pub const MAX_BATCH: usize = 256;

#[derive(Debug, Default)]
pub struct Admissions {
    /// One node runs at an address, so a later request from there takes an earlier one's place.
    waiting: BTreeMap<Address, Request<Candidate>>,
    pub is_proposing: bool,
    /// The latest eviction that this node knew of when it took those requests.
    eviction: u64,
}

#[derive(Debug)]
pub struct Request<T> {
    pub wish: T,
    pub first_at: Micros,
    pub latest_at: Micros,
}

impl Engine {
    /// `sender` is the candidate itself, or a member that passes its request on.
    pub(in crate::engine) fn on_join(
        &mut self,
        now: Micros,
        sender: MemberId,
        candidate: Candidate,
    ) {
        if !self.has_voice() || self.durable.admission(&candidate).is_none() {
            return;
        }
        if sender == candidate.member {
            let others = self.durable.voters().iter().filter(|voter| **voter != self.member);
            let join = |candidate| match self.durable.latest_eviction() {
                0 => Message::Join(candidate),
                eviction => Message::CheckedJoin { candidate, eviction },
            };
            for voter in others.filter_map(|voter| self.durable.member(*voter)) {
                self.out.send(voter.member_info.address, join(candidate.clone()));
            }
        }
        let (waiting, address) = (&mut self.admissions.waiting, candidate.member_info.address);
        let first_at = waiting.get(&address).map_or(now, |known| known.first_at);
        if waiting.len() < MAX_WAITING || first_at < now {
            waiting.insert(address, Request { wish: candidate, first_at, latest_at: now });
        }
        if self.voters_ahead() == Some(0) {
            self.propose_admissions(now);
        }
    }

    pub(in crate::engine) fn propose_admissions(&mut self, now: Micros) {
        // A move may bring back the majority that admissions need.
        let moves = self.waiting_moves(now);
        if !self.admissions.is_proposing
            && self.has_voice()
            && let Some((decree, since)) = moves.or_else(|| self.waiting_admissions(now))
            && self.voters_ahead().is_some_and(|ahead| since + ahead as Micros * TURN <= now)
        {
            self.admissions.is_proposing = true;
            self.consensus.propose(now, ADMISSION, decree, TIMEOUT);
        }
    }

    /// A request from before an eviction may be the evicted machine's. Any other is soon repeated.
    pub(in crate::engine) fn drop_requests_before_eviction(&mut self) {
        let latest = self.durable.latest_eviction();
        if std::mem::replace(&mut self.admissions.eviction, latest) != latest {
            self.admissions.waiting.clear();
            self.consensus.set_condition(ADMISSION, |_, _| false);
        }
    }

    /// The decree for the candidates that still wait, and since when the first has.
    fn waiting_admissions(&mut self, now: Micros) -> Option<(Decree, Micros)> {
        let (mut batch, mut since) = (BTreeMap::new(), now);
        self.admissions.waiting.retain(|_, request| {
            let is_live = now < request.latest_at + REQUEST_LIFE;
            let Some(admission) = self.durable.admission(&request.wish).filter(|_| is_live) else {
                return false;
            };
            since = since.min(request.first_at);
            batch.insert(request.wish.member, admission);
            true
        });
        let batch: Vec<_> = batch.into_values().take(MAX_BATCH).collect();
        (!batch.is_empty()).then_some((Decree::Admit(batch), since))
    }

    /// How many voters that are up come before this node, if it is one.
    fn voters_ahead(&self) -> Option<usize> {
        let voters = self.durable.voters();
        let seat = voters.iter().position(|voter| *voter == self.member)?;
        Some(voters[..seat].iter().filter(|voter| self.is_up(**voter)).count())
    }

    /// Whether a member seems to be running. An address that answers may be a candidate's by now.
    pub(in crate::engine) fn is_up(&self, id: MemberId) -> bool {
        let Some(member) = self.durable.member(id).filter(|it| it.started.is_some()) else {
            return false;
        };
        let tenant = self.admissions.waiting.get(&member.member_info.address);
        // Whoever answers at an address is the member that started there last.
        let is_successor = |it: &Member| {
            it.member_info.address == member.member_info.address && it.started > member.started
        };
        id == self.member
            || self.overlay.is_alive(member.member_info.address)
                && member.member_info.address != self.member_info.address
                && self.moves.address_of(id).is_none()
                && tenant.is_none_or(|request| request.wish.member == id)
                && !self.durable.members().any(|(_, it)| is_successor(it))
    }

    /// Tells newcomers what this node holds, if it is their witness, to save them the round trip.
    pub(in crate::engine) fn welcome(&mut self, batch: &[Admission]) {
        let is_voter = self.durable.voters().contains(&self.member);
        let near =
            self.durable.members().filter(|it| it.1.member_info.region == self.member_info.region);
        let is_small_region = near.filter(|it| it.1.started.is_some()).count() <= MAX_NEIGHBOURS;
        for Admission { candidate, .. } in batch {
            let is_witness = is_voter
                || is_small_region && candidate.member_info.region == self.member_info.region;
            if is_witness && self.is_ready() && !self.durable.has_started(candidate.member) {
                let tag = Tag::new(candidate.origin, Purpose::Witness);
                let reply = Reply::bare(tag);
                self.send_summary(candidate.member_info.address, None, Some(reply));
            }
        }
    }
}
